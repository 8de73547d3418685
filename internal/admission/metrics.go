package admission

import "github.com/prometheus/client_golang/prometheus"

func newDescription(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("epochstore_admission_"+name, help, labels, nil)
}

var (
	slotSecondsMetric  = newDescription("slot_seconds_total", "Time for which CPU slots were held.", "class")
	slotWaitersMetric  = newDescription("slot_waiters", "Goroutines that wait for a CPU slot.", "class")
	expiredSlotsMetric = newDescription("expired_slots_total", "CPU slots taken from work that did not yield.",
		"class")
	poolBytesMetric      = newDescription("pool_bytes", "Size of the memory pool.")
	reservedBytesMetric  = newDescription("reserved_bytes", "Memory reserved from the pool.", "class")
	memoryRefusalsMetric = newDescription("memory_refusals_total", "Reservations refused for lack of memory.", "class")
	budgetRefusalsMetric = newDescription("budget_refusals_total", "Tasks of investigations refused for a limit.", "limit")
	panicsMetric         = newDescription("panics_total", "Panics that ended a request or a step instead of the node.")
	behindMetric         = newDescription("behind", "Is 1 for the cause for which the node is behind.", "cause")
	busyMetric           = newDescription("busy_ratio", "Recent share of the processors that ran other than background work.")
	senderLagMetric      = newDescription("sender_lag_seconds", "Recent mean lag of the batches of the node's shards.")
	extraAttemptsMetric  = newDescription("extra_attempts_total", "Requests to the retry budget.", "kind", "status")
)

// GetReservedBytes returns the sum of all reservations.
func (c *Controller) GetReservedBytes() int64 {
	c.memory.mutex.Lock()
	defer c.memory.mutex.Unlock()
	return c.memory.usedBytes
}

func (c *Controller) collectMetrics(output chan<- prometheus.Metric) {
	addGauge := func(description *prometheus.Desc, value int64, labels ...string) {
		output <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(value), labels...)
	}
	addCounter := func(description *prometheus.Desc, value float64, labels ...string) {
		output <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, value, labels...)
	}
	c.scheduler.mutex.Lock()
	queues := c.scheduler.classes
	c.scheduler.mutex.Unlock()
	c.memory.mutex.Lock()
	memory := c.memory.classes
	c.memory.mutex.Unlock()
	addGauge(poolBytesMetric, c.memory.limitBytes)
	for class, policy := range policies {
		addCounter(slotSecondsMetric, queues[class].busyTime.Seconds(), policy.name)
		addGauge(slotWaitersMetric, int64(queues[class].waiterCount), policy.name)
		addCounter(expiredSlotsMetric, float64(queues[class].expiredCount), policy.name)
		addGauge(reservedBytesMetric, memory[class].usedBytes, policy.name)
		addCounter(memoryRefusalsMetric, float64(memory[class].refusalCount), policy.name)
	}
	load := c.GetLoad()
	output <- prometheus.MustNewConstMetric(busyMetric, prometheus.GaugeValue, load.Busy)
	output <- prometheus.MustNewConstMetric(senderLagMetric, prometheus.GaugeValue, load.SenderLag.Seconds())
	for cause := NotBehind + 1; cause < causeCount; cause++ {
		var value int64
		if cause == load.Cause {
			value = 1
		}
		addGauge(behindMetric, value, cause.String())
	}
	addCounter(panicsMetric, float64(GetPanicCount()))
	addCounter(budgetRefusalsMetric, float64(c.origins.taskRefusalCount.Load()), "tasks")
	addCounter(budgetRefusalsMetric, float64(c.origins.rowRefusalCount.Load()), "rows")
	for kind, budget := range map[string]*tokenBucket{"retry": &c.retries, "hedge": &c.hedges, "node_hedge": &c.nodeHedges} {
		addCounter(extraAttemptsMetric, float64(budget.grantedCount.Load()), kind, "granted")
		addCounter(extraAttemptsMetric, float64(budget.deniedCount.Load()), kind, "denied")
	}
}
