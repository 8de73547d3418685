package heldout

import (
	"github.com/epochstore/epochstore/bench/accuracy/family"
	sim "github.com/epochstore/epochstore/bench/accuracy/simulation"
)

// Healthy have no fault.
var Healthy = []family.Family{
	{Name: "harmless_flags", Plan: func(s *family.Scenario) { addOtherFlagChanges(s); logFlagChange(s, s.DrawServer(), s.Onset) }},
	{Name: "new_slow_route", Plan: planNewSlowRoute, Needs: family.Traces},
	{Name: "reworded_logs", Plan: planRewordedLogs, Needs: family.Logs},
	{Name: "background_compaction", Plan: planBackgroundCompaction, Needs: family.Metrics},
	{Name: "release_fixes_fault", Plan: planReleaseFixesFault},
	{Name: "zone_evacuation", Plan: planZoneEvacuation},
	{Name: "old_hardware", Plan: planOldHardware},
	{Name: "new_customer", Plan: planNewCustomer},
	{Name: "harmless_changes", Plan: planHarmlessChanges},
	{Name: "online_index", Plan: planOnlineIndex},
	{Name: "harmless_crawler", Plan: func(s *family.Scenario) { addCrawler(s, s.DrawUniform(0.3, 1)) }},
}

func planNewSlowRoute(s *family.Scenario) {
	s.Require(s.Telemetry.Metrics != sim.AggregateMetrics)
	operation, delay := &sim.Operation{Name: "GET /v2/export", Work: 0.003}, min(1, s.DrawDelay(s.Entry))
	s.Entry.WorkerCount = 200
	s.ChangeVisits(s.Entry, s.Onset, func(visit *sim.Visit) {
		if visit.Operation == operation {
			visit.Wait += delay * s.DrawLogNormal(0.4)
		}
	})
	s.Loads = append(s.Loads, &sim.Load{
		Service: s.Entry, Operation: operation, Rate: s.Entry.GetRate() * s.DrawUniform(0.1, 0.4), Factors: []sim.Curve{s.GetStep},
	})
}

func planRewordedLogs(s *family.Scenario) {
	service := s.DrawServer()
	version := s.DrawRelease(service)
	s.ChangeVisits(service, 0, func(visit *sim.Visit) {
		body := "stored the record"
		if visit.Instance.Version == version {
			body = "persistence finished successfully for entity"
		}
		visit.Logs = append(visit.Logs, sim.Log{Severity: family.Info, Body: "validated input"}, sim.Log{Severity: family.Info, Body: body})
	})
}

func planBackgroundCompaction(s *family.Scenario) {
	service, cpuShare, memoryShare := s.DrawServer(), s.DrawUniform(0.2, 0.4), s.DrawUniform(0.05, 0.15)
	s.AddLogs(service.Instances[0], s.GetFaultTimes(), 10, family.Info, "rebuilding search index, segment %d")
	service.OnScrape = append(service.OnScrape, func(reading *sim.Reading) {
		reading.CPU += cpuShare * s.GetStep(reading.Time)
		reading.Memory += memoryShare * s.GetStep(reading.Time)
	})
}

func planReleaseFixesFault(s *family.Scenario) {
	service := s.DrawServer()
	version, harm := s.RollOut(service, s.Onset, s.GetAge()*s.DrawUniform(0.05, 0.3)), s.DrawHarm(service)
	s.ChangeVisits(service, 0, func(visit *sim.Visit) {
		if visit.Instance.Version != version {
			harm(visit, 0.3)
		}
	})
}

func planZoneEvacuation(s *family.Scenario) {
	zone := s.DrawSharedNode().Zone
	s.ChangeCalls(nil, nil, func(attempt *sim.Attempt) {
		for _, instance := range attempt.Callee.ListInstances(attempt.Time) {
			if attempt.Target != nil && attempt.Target.Node.Zone == zone && instance.Node.Zone != zone {
				attempt.Target = instance
			}
		}
	})
}

func planOldHardware(s *family.Scenario) {
	node, factor := s.DrawSharedNode(), s.DrawUniform(1.5, 2.2)
	for _, service := range s.ListServers() {
		s.ChangeVisits(service, 0, func(visit *sim.Visit) {
			if visit.Instance.Node == node && visit.Instance.Lifetime.Start == 0 {
				visit.Work *= factor
			}
		})
	}
}

func planNewCustomer(s *family.Scenario) {
	s.Loads = append(s.Loads, &sim.Load{
		Service: s.Entry, Rate: s.Entry.GetRate() * s.DrawUniform(0.5, 1.5), Factors: []sim.Curve{s.DrawShape()},
		Attributes: map[string]string{s.Dimensions[0].Key: "c-00777"},
	})
}
