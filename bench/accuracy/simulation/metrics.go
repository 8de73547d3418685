package simulation

import (
	"cmp"
	"math"
	"net/http"
	"slices"
	"strconv"

	"go.opentelemetry.io/collector/pdata/pmetric"
)

// MetricNames is one convention for metrics. A metric without a name is not exported.
type MetricNames struct {
	Convention                   string
	routeKey, statusKey, peerKey string
	// If isAggregated, the two durations are prefixes of gauges instead of histograms.
	serverDuration, clientDuration      string
	isAggregated                        bool
	requestCount                        string
	cpuShare, cpuTime                   string
	memory, memoryLimit                 string
	restarts, up, backlog               string
	poolUsage, poolLimit, poolWaitCount string
}

// GetServerDuration returns the name of the histogram of requests, or "".
func (m *MetricNames) GetServerDuration() string { return m.serverDuration }

// OpenTelemetryMetrics follows the semantic conventions.
var OpenTelemetryMetrics = &MetricNames{
	Convention: "opentelemetry", routeKey: "http.route", statusKey: "http.response.status_code", peerKey: "server.address",
	serverDuration: "http.server.request.duration", clientDuration: "http.client.request.duration",
	cpuShare: "k8s.pod.cpu_limit_utilization", memory: "container.memory.usage", memoryLimit: "k8s.container.memory_limit",
	restarts: "k8s.container.restarts", backlog: "kafka.consumer_group.lag", poolUsage: "db.client.connection.count",
	poolLimit: "db.client.connection.max", poolWaitCount: "db.client.connection.pending_requests",
}

// PrometheusMetrics follows common exporters.
var PrometheusMetrics = &MetricNames{
	Convention: "prometheus", routeKey: "handler", statusKey: "code", peerKey: "destination_service_name",
	serverDuration: "http_request_duration_seconds", clientDuration: "http_client_request_duration_seconds",
	requestCount: "http_requests_total", cpuTime: "container_cpu_usage_seconds_total",
	memory: "container_memory_working_set_bytes", memoryLimit: "container_spec_memory_limit_bytes",
	restarts: "kube_pod_container_status_restarts_total", up: "up", backlog: "kafka_consumergroup_lag",
	poolUsage: "hikaricp_connections_active", poolLimit: "hikaricp_connections_max",
	poolWaitCount: "hikaricp_connections_pending",
}

// AggregateMetrics has gauges without routes, as a monitoring service exports them.
var AggregateMetrics = &MetricNames{
	Convention: "aggregates", peerKey: "peer.service", clientDuration: "client_", isAggregated: true,
	cpuShare: "cpu_utilization", memory: "memory_usage_bytes", memoryLimit: "memory_limit_bytes",
	restarts: "restarts_total", backlog: "queue_depth",
	poolUsage: "db_pool_connections_in_use", poolLimit: "db_pool_connections_max",
}

// OutcomeMetric is the counter of Visit.Outcome.
const OutcomeMetric = "transactions_total"

const memoryLimitBytes = 1 << 30

var histogramBounds = []float64{0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10}

// durationKey identifies the requests to a route, or the calls to a peer, with one status.
type durationKey struct {
	route, peer string
	status      int
}

type histogram struct {
	durationKey
	count        uint64
	sum          float64
	bucketCounts []uint64
}

type outcomeCounter struct {
	name       string
	attributes []string
	count      float64
}

// instruments are the cumulative metrics of a process since startTime.
type instruments struct {
	startTime  float64
	durations  []*histogram
	outcomes   []*outcomeCounter
	cpuSeconds float64
}

func (i *instruments) observeDuration(key durationKey, seconds float64) {
	index := slices.IndexFunc(i.durations, func(h *histogram) bool { return h.durationKey == key })
	if index < 0 {
		index = len(i.durations)
		i.durations = append(i.durations, &histogram{durationKey: key, bucketCounts: make([]uint64, len(histogramBounds)+1)})
	}
	bucketIndex, _ := slices.BinarySearch(histogramBounds, seconds)
	h := i.durations[index]
	h.count++
	h.sum += seconds
	h.bucketCounts[bucketIndex]++
}

func (s *simulator) measureVisit(v *Visit) {
	i := &v.Instance.instruments
	i.observeDuration(durationKey{route: v.Operation.GetRoute(), status: v.Status}, s.now-v.Time)
	if v.Outcome != nil {
		index := slices.IndexFunc(i.outcomes, func(c *outcomeCounter) bool {
			return c.name == v.OutcomeName && slices.Equal(c.attributes, v.Outcome)
		})
		if index < 0 {
			index, i.outcomes = len(i.outcomes), append(i.outcomes, &outcomeCounter{name: v.OutcomeName, attributes: v.Outcome})
		}
		i.outcomes[index].count++
	}
}

func (s *simulator) measureAttempt(a *runningAttempt, status int) {
	if s.Telemetry.HasClientMetrics && !a.IsUnrecorded {
		a.Caller.Instance.instruments.observeDuration(durationKey{peer: a.Callee.GetAddress(), status: status}, s.now-a.Time)
	}
}

func (s *simulator) startExports(instance *Instance, random *Random) {
	interval := s.Telemetry.ExportInterval
	idleCPU, heapShare := s.random.DrawUniform(0.02, 0.2), s.random.DrawUniform(0.2, 0.5)
	collectionPeriod, garbageShare := s.random.DrawLogUniform(20, 400), s.random.DrawUniform(0, 0.15)
	instance.instruments.startTime = instance.Lifetime.Start
	for _, outage := range instance.Outages {
		s.scheduleAfter(outage.End, func() { instance.instruments = instruments{startTime: s.now} })
	}
	s.scheduleEvery(Interval{instance.Lifetime.Start + interval*random.Float64(), instance.Lifetime.End}, interval, func() {
		reading := Reading{
			Time: s.now, Instance: instance, RequestCount: instance.workers.usedCount,
			CPU:    idleCPU*random.DrawLogNormal(0.3) + instance.busySeconds/interval/float64(instance.cores.capacity),
			Memory: heapShare + garbageShare*math.Mod(s.now/collectionPeriod+100*heapShare, 1),
		}
		instance.busySeconds = 0
		for _, hook := range instance.Service.OnScrape {
			hook(&reading)
		}
		s.exportMetrics(reading)
	})
}

func (s *simulator) exportMetrics(reading Reading) {
	instance, names := reading.Instance, s.Telemetry.Metrics
	s.emitCounter(instance, names.restarts, instance.Lifetime.Start, float64(instance.Outages.CountEnded(s.now)))
	s.emitGauge(instance, names.up, 1-instance.Outages.GetIndicator(s.now))
	if instance.Outages.Contains(s.now) {
		return
	}
	i := &instance.instruments
	i.cpuSeconds += min(1, reading.CPU) * float64(instance.cores.capacity) * min(s.Telemetry.ExportInterval, s.now-i.startTime)
	s.emitGauge(instance, names.cpuShare, min(1, reading.CPU))
	s.emitCounter(instance, names.cpuTime, i.startTime, i.cpuSeconds)
	s.emitGauge(instance, names.memory, math.Round(min(1, reading.Memory)*memoryLimitBytes))
	s.emitGauge(instance, names.memoryLimit, memoryLimitBytes)
	if instance.Service.Role == RoleConsumer {
		s.emitGauge(instance, names.backlog, float64(len(instance.workers.waiters)))
	}
	if instance.Service.CallsRole(RoleDatabase) {
		s.emitGauge(instance, names.poolUsage, float64(instance.pool.usedCount), "state", "used")
		s.emitGauge(instance, names.poolLimit, float64(instance.pool.capacity))
		s.emitGauge(instance, names.poolWaitCount, float64(instance.poolWaitCount))
	}
	for _, gauge := range reading.Gauges {
		s.emitGauge(instance, gauge.Name, gauge.Value)
	}
	for _, outcome := range i.outcomes {
		s.emitCounter(instance, cmp.Or(outcome.name, OutcomeMetric), i.startTime, outcome.count, outcome.attributes...)
	}
	if names.isAggregated {
		s.exportAggregates(instance)
		return
	}
	for _, h := range i.durations {
		attributes := []string{names.routeKey, h.route, names.peerKey, h.peer, names.statusKey, strconv.Itoa(h.status)}
		if h.peer != "" {
			s.emitHistogram(instance, names.clientDuration, h, attributes)
			continue
		}
		s.emitHistogram(instance, names.serverDuration, h, attributes)
		s.emitCounter(instance, names.requestCount, i.startTime, float64(h.count), attributes...)
	}
}

// exportAggregates emits the rate, error rate and mean latency since the last export, of the requests and for each peer.
func (s *simulator) exportAggregates(instance *Instance) {
	names, durations := s.Telemetry.Metrics, instance.instruments.durations
	for len(durations) > 0 {
		peer, prefix := durations[0].peer, names.serverDuration
		if peer != "" {
			prefix = names.clientDuration
		}
		var count, failedCount, sum float64
		durations = slices.DeleteFunc(durations, func(h *histogram) bool {
			if h.peer == peer {
				count, sum = count+float64(h.count), sum+h.sum
				if h.status >= http.StatusInternalServerError {
					failedCount += float64(h.count)
				}
			}
			return h.peer == peer
		})
		s.emitGauge(instance, prefix+"requests_per_second", count/s.Telemetry.ExportInterval, names.peerKey, peer)
		s.emitGauge(instance, prefix+"error_rate", failedCount/count, names.peerKey, peer)
		s.emitGauge(instance, prefix+"latency_average_seconds", sum/count, names.peerKey, peer)
	}
	instance.instruments.durations = durations
}

// reserveMetric returns the metric for the next point of name. Its type is empty if it is new.
func (s *simulator) reserveMetric(instance *Instance, name string) pmetric.Metric {
	buffers := s.reserveRecord(instance)
	metric, exists := buffers.byName[name]
	if !exists {
		metric = buffers.metricSlice.AppendEmpty()
		metric.SetName(name)
		buffers.byName[name] = metric
	}
	return metric
}

func (s *simulator) appendPoint(points pmetric.NumberDataPointSlice, value float64, attributes []string) pmetric.NumberDataPoint {
	point := points.AppendEmpty()
	point.SetTimestamp(s.getTimestamp(s.now))
	point.SetDoubleValue(value)
	putAttributes(point.Attributes(), attributes...)
	return point
}

func (s *simulator) emitGauge(instance *Instance, name string, value float64, attributes ...string) {
	if name == "" {
		return
	}
	metric := s.reserveMetric(instance, name)
	if metric.Type() == pmetric.MetricTypeEmpty {
		metric.SetEmptyGauge()
	}
	s.appendPoint(metric.Gauge().DataPoints(), value, attributes)
}

func (s *simulator) emitCounter(instance *Instance, name string, start, value float64, attributes ...string) {
	if name == "" {
		return
	}
	metric := s.reserveMetric(instance, name)
	if metric.Type() == pmetric.MetricTypeEmpty {
		metric.SetEmptySum().SetIsMonotonic(true)
		metric.Sum().SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
	}
	s.appendPoint(metric.Sum().DataPoints(), value, attributes).SetStartTimestamp(s.getTimestamp(start))
}

func (s *simulator) emitHistogram(instance *Instance, name string, h *histogram, attributes []string) {
	metric := s.reserveMetric(instance, name)
	if metric.Type() == pmetric.MetricTypeEmpty {
		metric.SetUnit("s")
		metric.SetEmptyHistogram().SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
	}
	point := metric.Histogram().DataPoints().AppendEmpty()
	point.SetStartTimestamp(s.getTimestamp(instance.instruments.startTime))
	point.SetTimestamp(s.getTimestamp(s.now))
	point.SetCount(h.count)
	point.SetSum(h.sum)
	point.ExplicitBounds().FromRaw(histogramBounds)
	point.BucketCounts().FromRaw(h.bucketCounts)
	putAttributes(point.Attributes(), attributes...)
}
