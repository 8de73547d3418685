package family

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	sim "github.com/epochstore/epochstore/bench/accuracy/simulation"
)

// Components has the faults whose trigger is only in the logs or the metrics of the faulty component.
var Components = []Family{
	{Name: "cluster_datastore", Plan: planDatastoreFault},
	{Name: "cluster_pool_behind_lock", Plan: planPoolBehindLock},
	{Name: "cluster_pool_leak", Plan: planPoolLeakBesideMigration},
	{Name: "cluster_rare_log", Plan: planRareLog},
	{Name: "cluster_untraced_third_party", Plan: planUntracedThirdParty},
	{Name: "cluster_untraced_release", Plan: planUntracedRelease},
	{Name: "cluster_untraced_database", Plan: planUntracedDatabase},
	{Name: "cluster_untraced_own_fault", Plan: planUntracedOwnFault},
}

// HealthyClusters has the harmless opposites of Infrastructure and Components.
var HealthyClusters = []Family{
	{Name: "cluster_busy_node", Plan: planBusyNode},
	{Name: "cluster_harmless_maintenance", Plan: planHarmlessMaintenance},
}

// datastoreFault is what a datastore logs once at the onset, what it logs from then on, and the metric that changes.
// Each can be empty.
type datastoreFault struct {
	system, trigger, consequence, metric string
	level, faultLevel                    float64
	isSlow                               bool
}

var datastoreFaults = []datastoreFault{
	{
		"postgresql", "statement: ALTER TABLE balances ALTER COLUMN amount TYPE numeric",
		"process %d still waiting for RowExclusiveLock on relation 16402 after 1000.1 ms", "pg_locks_count", 12, 400, true,
	},
	{
		"mysql", "Query CREATE INDEX by_account ON entries (account_id)",
		"Thread %d: Waiting for table metadata lock", "mysql.threads.running", 4, 180, true,
	},
	{"postgresql", "received promote request", "cannot execute UPDATE in a read-only transaction, pid %d", "", 0, 0, false},
	{"postgresql", "", "could not extend file base/16384/%d: No space left on device", "pg_volume_free_bytes", 9e9, 4096, false},
	{"postgresql", "statement: DROP INDEX entries_account_idx", "", "pg_stat_user_tables_seq_tup_read_total", 900, 4e6, true},
	{"mongodb", "Starting an election, since we've seen no PRIMARY in election timeout period", "", "", 0, 0, false},
	{"mysql", "", "", "aws_rds_burst_balance_average", 80, 0.5, true},
	{
		"redis", "CONFIG SET maxmemory-policy noeviction", "OOM command not allowed when used memory exceeds maxmemory, client %d",
		"redis.commands.rejected_total", 0, 30, false,
	},
	{"redis", "Background append only file rewriting started", "", "redis_latest_fork_usec", 800, 900000, true},
}

// addDatastoreTelemetry gives each database and cache an address, routine logs and metrics, in one of several conventions.
// It returns their senders. All databases are of system.
func (c *Cluster) addDatastoreTelemetry(system string) (logs, metrics map[*sim.Service]*sim.Instance) {
	logs, metrics = map[*sim.Service]*sim.Instance{}, map[*sim.Service]*sim.Instance{}
	style := c.IntN(6)
	c.Describe("naming=%d", style)
	for index, store := range c.FilterServices(func(service *sim.Service) bool {
		return service.Role == sim.RoleDatabase || service.Role == sim.RoleCache
	}) {
		product := "redis"
		if store.Role == sim.RoleDatabase {
			product = strings.Replace(system, "redis", "postgresql", 1)
		}
		store.System = product
		service, ip := product, fmt.Sprint("10.4.0.", 1+10*index)
		var resource []string
		switch style {
		case 0:
			service, resource = store.Name, []string{"host.name", store.Name + "-0"}
		case 1:
			store.Address = store.Name + ".data.internal"
			resource = []string{"host.name", store.Address}
		case 2:
			store.Address, resource = store.Name+".c9x.rds.example.net", []string{"host.name", store.Name}
		case 3:
			store.Address, resource = store.Name+".data.svc.cluster.local", []string{"k8s.pod.name", store.Name + "-0"}
		case 4:
			store.Address, resource = ip, []string{"host.name", store.Name, "k8s.pod.ip", ip}
		default:
			resource = []string{"service.instance.id", store.Name + ".data.internal:5432"}
		}
		logs[store] = c.AddSender(service, resource...)
		if metrics[store] = logs[store]; c.isPrometheus {
			metrics[store] = c.AddSender(product+"-exporter", "service.instance.id", store.GetAddress()+":9187")
		}
		times := sim.Interval{End: c.Duration}
		c.AddLogs(logs[store], times, 300, Info, "checkpoint complete: wrote %d buffers")
		c.AddLogs(logs[store], times, 15, Info, "connection authorized: user=app pid=%d")
		c.AddLogs(logs[store], times, 120, Error, "duplicate key value violates unique constraint, pid %d")
		c.AddLog(logs[store], c.DrawUniform(0, c.Duration), Info, "automatic analyze of table audit_trail")
		for _, name := range [...]string{"_connections", "_commits_total", "_cache_bytes"} {
			c.addSeries(metrics[store], seriesConvention{name: product + name}, c.DrawLogUniform(10, 1000), func() float64 { return 0 })
		}
	}
	return logs, metrics
}

// addDatastoreFault adds the telemetry of fault to a datastore, which it expects as the cause. Another datastore logs a
// harmless statement at the same time.
func (c *Cluster) addDatastoreFault(fault datastoreFault) *sim.Service {
	role := sim.RoleDatabase
	if fault.system == "redis" {
		role = sim.RoleCache
	}
	store := c.DrawRole(role)
	if c.isRejected {
		return store
	}
	logs, metrics := c.addDatastoreTelemetry(fault.system)
	others := c.FilterServices(func(other *sim.Service) bool { return logs[other] != nil && other != store })
	c.AddLog(logs[others[0]], c.Onset-c.DrawUniform(0, 20), Info, "statement: COMMENT ON TABLE notes IS 'archived'")
	trigger := fault.metric
	if fault.metric != "" {
		c.addSeries(metrics[store], seriesConvention{name: fault.metric}, fault.level, func() float64 { return fault.faultLevel })
	}
	if fault.consequence != "" {
		_, trigger, _ = strings.Cut(fault.consequence, "%d")
		c.AddLogs(logs[store], sim.Interval{Start: c.Onset + 1, End: sim.Forever}, c.DrawLogUniform(0.5, 10),
			sim.DrawElement(c.Random, Info, Warn, Error), fault.consequence)
	}
	if fault.trigger != "" {
		trigger = fault.trigger
		c.AddLog(logs[store], c.Onset-c.DrawLogUniform(0.1, 20), Info, fault.trigger)
	}
	c.MakeRequired(store)
	expected := c.Expect(store.Name)
	expected.Locations, expected.Triggers = []string{store.Name, store.GetAddress()}, []string{trigger}
	return store
}

func planDatastoreFault(s *Scenario) {
	c := s.DrawCluster()
	fault := sim.DrawElement(c.Random, datastoreFaults...)
	store, harm := c.addDatastoreFault(fault), c.DrawFailures(0.3)
	if delay := c.DrawLogUniform(0.15, 3); fault.isSlow {
		harm = func(v *sim.Visit, _ float64) { v.AddWait(delay * c.DrawLogNormal(0.5)) }
	}
	c.Inject(store, c.GetStep, harm, nil)
}

// planPoolBehindLock blocks statements for so long that most requests fail or wait in the pools of the callers.
func planPoolBehindLock(s *Scenario) {
	c := s.DrawCluster()
	store, delay := c.addDatastoreFault(datastoreFaults[c.IntN(2)]), sim.DrawElement(c.Random, c.DrawLogUniform(5, 30), c.DrawLogUniform(5, 3000))
	operation, timeout := sim.DrawElement(c.Random, store.Operations...), delay*c.DrawUniform(1, 2)
	for _, caller := range c.ListCallers(store) {
		caller.PoolSize, caller.WorkerCount = 2, 1000
	}
	c.Describe("pool_spans=%t", c.Telemetry.HasPoolSpans)
	c.Inject(store, c.GetStep, func(v *sim.Visit, _ float64) { v.AddWait(delay * c.DrawUniform(0.5, 1)) },
		func(v *sim.Visit) bool { return v.Operation == operation })
	c.ChangeCalls(nil, store, func(attempt *sim.Attempt) { attempt.Timeout = timeout })
}

// planPoolLeakBesideMigration is the opposite of planPoolBehindLock: the database is as fast as before.
func planPoolLeakBesideMigration(s *Scenario) {
	c := s.DrawCluster()
	caller, store := c.DrawEdge(sim.RoleDatabase)
	if c.isRejected {
		return
	}
	logs, _ := c.addDatastoreTelemetry("postgresql")
	c.AddLog(logs[store], c.Onset-c.DrawUniform(0, 60), Info, datastoreFaults[0].trigger)
	c.MakeRequired(store)
	c.ChangeCalls(caller, store, func(attempt *sim.Attempt) {
		attempt.LeaksConnection, attempt.Caller.Request.IsAffected = true, true
	})
	c.Expect(caller.Name)
}

func planHarmlessMaintenance(s *Scenario) {
	c := s.DrawCluster()
	fault := sim.DrawElement(c.Random, datastoreFaults[:3]...)
	fault.consequence, fault.faultLevel = "", 2*fault.level
	c.addDatastoreFault(fault)
	c.Label.Causes = nil
}

var decisiveMessages = []string{
	"signing key set is empty after refresh, keeping no keys", "CodeCache is full. Compiler has been disabled",
	"rule bundle exceeds the preallocated feature limit", "background refresher thread terminated unexpectedly",
	"native codec not found, falling back to the pure implementation",
}

// addDecisiveLog lets some instances of service log one of decisiveMessages just before the onset, and returns it.
func (c *Cluster) addDecisiveLog(service *sim.Service) string {
	message, severity := sim.DrawElement(c.Random, decisiveMessages...), sim.DrawElement(c.Random, Info, Warn, Error)
	for _, instance := range service.Instances[:1+c.IntN(len(service.Instances))] {
		c.AddLog(instance, c.Onset-c.DrawLogUniform(0.1, 15), severity, message)
	}
	return message
}

func planRareLog(s *Scenario) {
	c := s.DrawCluster()
	service := c.DrawServer()
	c.Inject(service, c.GetStep, c.DrawHarm(service), nil)
	c.Expect(service.Name).Triggers = []string{c.addDecisiveLog(service)}
}

// drawUntracedEdge removes the spans of the only caller of a callee with role. Half of these callers drop the trace context.
func (c *Cluster) drawUntracedEdge(role sim.Role) (untraced, callee *sim.Service) {
	untraced, callee = c.DrawEdge(role)
	c.Require(untraced != c.Entry && len(c.ListCallers(callee)) == 1)
	untraced.IsUntraced = true
	dropsContext := c.DrawBool(0.5)
	for _, call := range untraced.ListCalls(nil) {
		call.IsUnrecorded = dropsContext && call.Callee.Role == sim.RoleServer
	}
	c.Describe("untraced=%s drops_context=%t client_metrics=%t", untraced.Name, dropsContext, c.Telemetry.HasClientMetrics)
	c.MakeRequired(untraced)
	c.MakeRequired(callee)
	return untraced, callee
}

// addUpstreamLogs lets untraced log its calls to callee: all of them as a proxy does, or only the slow ones.
func (c *Cluster) addUpstreamLogs(untraced, callee *sim.Service) {
	format := sim.DrawElement(c.Random, "slow response from https://%s/v2/verify: %.0f ms", "upstream=%s:443 took %.0fms, above the budget",
		"POST /verify upstream_host=%s upstream_ms=%.0f")
	isAccessLog := strings.HasPrefix(format, "POST")
	c.Describe("access_log=%t", isAccessLog)
	c.ChangeVisits(callee, 0, func(v *sim.Visit) {
		log := sim.Log{Severity: Warn, Body: fmt.Sprintf(format, callee.GetAddress(), 1000*(v.Work+v.Wait))}
		isSlow := v.Wait > 4*v.Operation.Work
		if !isSlow {
			log.Severity = Info
		}
		if v.Caller.Instance.Service == untraced && (isSlow || isAccessLog) {
			v.Caller.Logs = append(v.Caller.Logs, log)
		}
	})
}

func planUntracedThirdParty(s *Scenario) {
	c := s.DrawCluster()
	untraced, callee := c.drawUntracedEdge(sim.RoleExternal)
	callee.Address = sim.DrawElement(c.Random, "", "api.", "eu2.api.") + callee.Name
	harm := c.DrawFailures(0.2)
	if delay := c.DrawLogUniform(1, 5); c.DrawBool(0.6) {
		harm = func(v *sim.Visit, _ float64) { v.AddWait(delay * c.DrawLogNormal(0.3)) }
	}
	c.Inject(callee, c.GetStep, harm, nil)
	c.addUpstreamLogs(untraced, callee)
	c.Expect(callee.Address)
}

func planUntracedRelease(s *Scenario) {
	c := s.DrawCluster()
	untraced, callee := c.drawUntracedEdge(sim.RoleServer)
	version := c.DrawRelease(callee)
	c.Inject(callee, c.GetStep, c.DrawHarm(untraced), func(v *sim.Visit) bool { return v.Instance.Version == version })
	c.Expect(callee.Name, "release").Values = []string{version}
}

// planUntracedDatabase locks a database whose only caller has no spans.
func planUntracedDatabase(s *Scenario) {
	c := s.DrawCluster()
	store := c.addDatastoreFault(datastoreFaults[c.IntN(2)])
	callers := c.ListCallers(store)
	if c.Require(len(callers) == 1 && callers[0] != c.Entry); !c.isRejected {
		callers[0].IsUntraced = true
		c.MakeRequired(callers[0])
		c.Inject(store, c.GetStep, func(v *sim.Visit, _ float64) { v.AddWait(10) }, nil)
	}
}

// planUntracedOwnFault is the opposite of the three above. The service names its healthy callee in its logs.
func planUntracedOwnFault(s *Scenario) {
	c := s.DrawCluster()
	untraced, callee := c.drawUntracedEdge(sim.DrawElement(c.Random, sim.RoleServer, sim.RoleExternal))
	c.addUpstreamLogs(untraced, callee)
	c.ChangeVisits(callee, 0, func(v *sim.Visit) {
		if c.DrawBool(0.005) {
			v.Status = http.StatusInternalServerError
		}
	})
	c.Inject(untraced, c.GetStep, c.DrawHarm(untraced), nil)
	expected := c.Expect(untraced.Name)
	expected.Locations = slices.Compact([]string{untraced.Name, untraced.GetAddress()})
	expected.Triggers = []string{c.addDecisiveLog(untraced)}
}
