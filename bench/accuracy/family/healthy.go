package family

import (
	"math"
	"slices"

	sim "github.com/epochstore/epochstore/bench/accuracy/simulation"
)

// ListHealthy returns the families without an ongoing fault. Most are the harmless opposite of a fault's family.
func ListHealthy() []Family {
	families := []Family{
		{Name: "services_5", Plan: planWholeTenant, ServiceCount: 5},
		{Name: "services_40", Plan: planWholeTenant, ServiceCount: 40, History: Range{600, sim.Hour}},
		{Name: "eight_days", Plan: func(*Scenario) {}, History: Range{8 * sim.Day, 8 * sim.Day}},
		{Name: "unnamed_calls", Plan: planUnnamedCalls, Needs: Traces},
		{Name: "sparse_points", Plan: func(*Scenario) {}, Needs: NoTraces | SparsePoints},
		{Name: "bursty_error_log", Plan: planBurstyErrorLog, Needs: Logs, History: Range{2400, 3 * sim.Hour}},
		{Name: "bursty_log_short_history", Plan: planBurstyInfoLogs, Needs: Logs, History: Range{480, 900}},
		{
			Name: "burst_in_sparse_points", Plan: planShortBurst, Needs: NoTraces | SparsePoints,
			History: Range{1200, sim.Hour}, Age: Range{130, 220}, // Every instance has a later, healthy point.
		},
		{Name: "short_recording", Plan: planShortRecording, Needs: Metrics, History: shortHistory, Age: Range{60, 100}},
		{
			Name: "five_minute_points", Plan: planFiveMinutePoints,
			Needs: NoTraces, History: Range{6 * sim.Hour, sim.Day}, Age: Range{600, 1200}, ServiceCount: 10,
		},
		{Name: "chronic_failures", Plan: planChronicFailures},
		{Name: "readiness_failures", Plan: planReadinessFailures, History: Range{600, sim.Hour}},
		{Name: "periodic_load", Plan: planPeriodicLoad, Needs: Metrics, History: Range{2400, 4 * sim.Hour}},
		{Name: "periodic_pause", Plan: planPeriodicPause, History: Range{2400, 4 * sim.Hour}},
		{Name: "rolled_back_release", Plan: planRollback, History: Range{1800, sim.Hour}, Age: Range{360, 600}},
		{Name: "machine_contention", Plan: planMachineContention, History: Range{900, 2 * sim.Hour}},
		{Name: "daily_decline", Plan: planDailyDecline, History: Range{50 * sim.Hour, 75 * sim.Hour}, Age: Range{900, 3 * sim.Hour}},
		{Name: "end_of_surge", Plan: planEndOfSurge, History: Range{sim.Hour, 3 * sim.Hour}},
		{Name: "fewer_health_checks", Plan: planFewerHealthChecks, Needs: Traces, History: Range{900, sim.Hour}},
		{Name: "release_adds_cache", Plan: planReleaseAddsCache, Needs: Traces | Logs},
		{Name: "growth", Plan: planGrowth, History: Range{sim.Hour, 2 * sim.Hour}},
		{Name: "sale", Plan: func(s *Scenario) { s.ScaleDemand(s.DrawShape(), s.DrawUniform(1.8, 3)) }, History: Range{1800, 3 * sim.Hour}},
		{Name: "deprecation_warning", Plan: planDeprecationWarning, Needs: Logs},
		{Name: "harmless_migration", Plan: func(s *Scenario) { s.addMigration(s.DrawRole(sim.RoleDatabase)) }},
		{Name: "node_drain", Plan: planNodeDrain},
		{Name: "chronic_declines", Plan: planChronicDeclines, Needs: Metrics},
	}
	for _, confounder := range confounders {
		families = append(families, Family{Name: confounder.name, Needs: confounder.needs, Plan: func(s *Scenario) {
			confounder.add(s, s.DrawServer(), s.Onset)
		}})
	}
	return append(families, routine...)
}

// Large are healthy tenants with many services, and the fault that their drift resembles most.
var Large = []Family{
	{Name: "services_400", Plan: planWholeTenant, ServiceCount: 400, History: Range{600, 1800}, Needs: SparsePoints},
	{Name: "services_4000", Plan: planWholeTenant, ServiceCount: 4000, History: Range{600, 720}, Needs: SparsePoints},
	{Name: "slowdown_among_400", Plan: planFleetSlowdown, ServiceCount: 400, History: Range{600, 1800}, Needs: SparsePoints},
}

func planWholeTenant(s *Scenario) { s.Scope = nil }

func planFleetSlowdown(s *Scenario) {
	planWholeTenant(s)
	planServiceSlowdown(s)
}

func planShortRecording(s *Scenario) { s.Telemetry.ExportInterval, s.HasWindows = 5, true }

func planFiveMinutePoints(s *Scenario) {
	s.Telemetry.Metrics, s.Telemetry.ExportInterval = sim.AggregateMetrics, 300
	s.Telemetry.HasRequestLogs, s.HasWindows = false, true
}

func planBurstyErrorLog(s *Scenario) { s.addBurstyLog(s.DrawServer(), backgroundLogs[0]) }

func planBurstyInfoLogs(s *Scenario) {
	for _, service := range s.ListServers() {
		s.addBurstyLog(service, backgroundLogs[1])
	}
}

func planShortBurst(s *Scenario) {
	s.Inject(s.DrawServer(), sim.Intervals{{Start: s.Onset, End: s.Onset + s.DrawUniform(2, 6)}}.GetIndicator, s.DrawFailures(0.5), nil)
	s.HasWindows = false
}

func planChronicFailures(s *Scenario) {
	share := s.DrawLogUniform(0.02, 0.15)
	for _, operation := range s.DrawServer().Operations {
		operation.FailureShare = share
	}
}

func planReadinessFailures(s *Scenario) {
	service := s.DrawServer()
	s.Require(s.Telemetry.Metrics != sim.AggregateMetrics)
	service.HealthCheckInterval, service.StartupTime = s.DrawUniform(1, 3), s.DrawUniform(15, 60)
	s.RollOut(service, s.Onset+service.StartupTime, s.GetAge()*s.DrawUniform(0.8, 1.3))
}

// planPeriodicLoad runs a batch job at irregular times. It fills the consumer's heap, and lets a backlog grow.
func planPeriodicLoad(s *Scenario) {
	consumer := s.DrawRole(sim.RoleConsumer)
	jobs := s.drawRecurrences()
	s.Inject(consumer, jobs.GetIndicator, func(visit *sim.Visit, _ float64) {
		visit.Wait += 1.6 * float64(consumer.WorkerCount*len(consumer.Instances)) / consumer.GetRate()
	}, nil)
	consumer.OnScrape = append(consumer.OnScrape, func(reading *sim.Reading) {
		reading.Memory += (0.8 - reading.Memory) * jobs.GetIndicator(reading.Time)
	})
}

// drawRecurrences returns at least six intervals that are spread over the history, and removes the request's windows.
func (s *Scenario) drawRecurrences() (recurrences sim.Intervals) {
	period := s.Duration / s.DrawUniform(7, 14)
	length := period * s.DrawUniform(0.15, 0.3)
	for at := period * s.Float64(); at < s.Duration; at += period * s.DrawUniform(0.6, 1.4) {
		recurrences = append(recurrences, sim.Interval{Start: at, End: at + length*s.DrawUniform(0.8, 1.2)})
	}
	s.Describe("period=%.0fs", period)
	s.HasWindows = false
	return recurrences
}

func planPeriodicPause(s *Scenario) {
	s.ScaleDemand(s.drawRecurrences().GetIndicator, s.DrawUniform(0, 0.3))
}

func planRollback(s *Scenario) {
	service, rollback := s.DrawServer(), s.Duration-s.DrawUniform(70, 180)
	version := s.RollOut(service, s.Onset, 30)
	s.Inject(service, s.GetStep, s.DrawFailures(0.3), func(v *sim.Visit) bool { return v.Instance.Version == version })
	s.ReplaceInstances(service.ListInstances(rollback), service.Instances[0].Version, rollback, 10)
	s.Require(s.HasTraces() || s.Duration-rollback > 10+2*s.Telemetry.ExportInterval)
	s.HasWindows = false
}

// planMachineContention adds a few milliseconds to all servers from time to time, and also at the end.
func planMachineContention(s *Scenario) {
	episodes, factor := s.drawRecurrences(), s.DrawUniform(1, 1.5)
	lastStart := s.Duration - (episodes[0].End - episodes[0].Start)
	for _, service := range s.ListServers() {
		s.ChangeVisits(service, 0, func(visit *sim.Visit) {
			if visit.Time >= lastStart || episodes.Contains(visit.Time) {
				visit.Wait += min(visit.Work*factor, 0.008)
			}
		})
	}
}

func planDailyDecline(s *Scenario) {
	decline := sim.Interval{End: s.DrawLogUniform(10, 900)}
	s.ScaleDemand(func(at float64) float64 {
		timeOfDay := math.Mod(at-s.Onset+sim.Forever, sim.Day)
		return decline.GetProgress(timeOfDay) - decline.GetProgress(timeOfDay-8*sim.Hour)
	}, s.DrawUniform(0.2, 0.55))
	s.HasWindows = false
}

func planEndOfSurge(s *Scenario) {
	s.ScaleDemand(sim.Intervals{{Start: s.Onset * s.DrawUniform(0.7, 0.9), End: s.Onset}}.GetIndicator, s.DrawUniform(2, 3))
	s.HasWindows = false
}

func planFewerHealthChecks(s *Scenario) {
	s.addFrequentHealthChecks(s.Entry)
	s.Entry.HealthCheckEnd = s.Onset
}

// planReleaseAddsCache releases a version that answers most requests from memory, faster and without a query.
func planReleaseAddsCache(s *Scenario) {
	service, database := s.DrawEdge(sim.RoleDatabase)
	version, hitShare := s.DrawRelease(service), s.DrawUniform(0.4, 0.7)
	s.ChangeVisits(service, 0, func(visit *sim.Visit) {
		body := "loaded entry from the database"
		if visit.Instance.Version == version && s.DrawBool(hitShare) {
			body = "cache hit"
			visit.SkipCalls(database)
		}
		visit.Logs = append(visit.Logs, sim.Log{Severity: Info, Body: body})
	})
}

func planDeprecationWarning(s *Scenario) {
	service := s.DrawServer()
	version, share := s.DrawRelease(service), s.DrawUniform(0.2, 1)
	s.ChangeVisits(service, s.Onset, func(visit *sim.Visit) {
		if visit.Instance.Version == version && s.DrawBool(share) {
			visit.Logs = append(visit.Logs, sim.Log{Severity: Warn, Body: "Money.of(double) is deprecated and will be removed"})
		}
	})
}

func planNodeDrain(s *Scenario) {
	node := s.DrawSharedNode()
	s.AddKubernetesEvent(s.Onset, "Node", node.Name, "NodeNotSchedulable", "Node "+node.Name+" status is now: NodeNotSchedulable")
	otherNodes := slices.DeleteFunc(slices.Clone(s.Nodes), func(other *sim.Node) bool { return other == node })
	for _, service := range s.ListServers() {
		for _, instance := range service.ListInstances(s.Onset) {
			if instance.Node == node {
				s.reservedServices = append(s.reservedServices, service)
				instance.Lifetime.End = s.Onset + s.DrawUniform(5, 40)
				s.StartInstance(service, instance.Version, instance.Lifetime.End-1).Node = sim.DrawElement(s.Random, otherNodes...)
			}
		}
	}
}

func planChronicDeclines(s *Scenario) {
	value := sim.DrawElement(s.Random, s.Dimensions[2].Values...)
	s.AddDeclines(s.DrawServer(), func(v *sim.Visit) bool { return v.Request.Values[2] == value && s.DrawBool(0.4) })
}

func planGrowth(s *Scenario) {
	s.ScaleDemand(sim.Interval{Start: s.Duration - s.DrawUniform(0.5, 1)*sim.Hour, End: s.Duration}.GetProgress, s.DrawUniform(2, 4))
}
