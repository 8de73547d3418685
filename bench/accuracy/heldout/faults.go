// Package heldout has the families that measure how the engine generalizes. Do not read it if you change the engine's
// decisions, and do not fit on it. The scorer prints only its totals.
package heldout

import (
	"net/http"

	"github.com/epochstore/epochstore/bench/accuracy/family"
	sim "github.com/epochstore/epochstore/bench/accuracy/simulation"
)

// Faults are scored like family.Faults.
var Faults = []family.Family{
	{Name: "hanging_workers", Plan: planHangingWorkers},
	{Name: "broken_resolver", Plan: planBrokenResolver, Needs: family.Traces},
	{Name: "port_exhaustion", Plan: planPortExhaustion},
	{Name: "throttled_instance", Plan: planThrottledInstance, Needs: family.Metrics},
	{Name: "full_disk", Plan: planFullDisk, Needs: family.Metrics},
	{Name: "poison_message", Plan: planPoisonMessage, Needs: family.Metrics},
	{Name: "panic_loop", Plan: planPanicLoop, Needs: family.Metrics},
	{Name: "masked_by_retries", Plan: planMaskedByRetries},
	{Name: "unbalanced_load", Plan: planUnbalancedLoad},
	{
		Name: "slow_degradation", Plan: planSlowDegradation,
		History: family.Range{Low: 4 * sim.Hour, High: 6 * sim.Hour}, Age: family.Range{Low: sim.Hour, High: 2 * sim.Hour},
	},
}

func planHangingWorkers(s *family.Scenario) {
	service, share, delay := s.DrawServer(), s.DrawLogUniform(0.05, 0.4), s.DrawLogUniform(10, 60)
	s.ChangeVisits(service, s.Onset, func(visit *sim.Visit) {
		if s.DrawBool(share) {
			visit.AddWait(delay)
		}
	})
	s.Expect(service.Name, "service", "resource")
}

func failAttempt(attempt *sim.Attempt, message string) {
	attempt.Error = message
	attempt.Caller.Request.IsAffected = true
}

// planBrokenResolver fails the calls of one service to all its callees, which are healthy.
func planBrokenResolver(s *family.Scenario) {
	service := s.DrawService(func(c *sim.Service) bool {
		callees := map[*sim.Service]bool{}
		for _, call := range c.ListCalls(nil) {
			if call.Callee.Role != sim.RoleConsumer {
				callees[call.Callee] = true
			}
		}
		return len(callees) >= 3
	})
	share, isSlow := s.DrawUniform(0.3, 0.8), s.DrawBool(0.5)
	s.Telemetry.HasClientSpans = true
	s.ChangeCalls(service, nil, func(attempt *sim.Attempt) {
		switch {
		case !s.DrawBool(share):
		case isSlow:
			attempt.AddDelay(0.4)
		default:
			failAttempt(attempt, "lookup: no such host")
		}
	})
	s.Expect(service.Name)
}

func planPortExhaustion(s *family.Scenario) {
	service, _ := s.DrawEdge(sim.RoleServer, sim.RoleExternal)
	instance, share := service.Instances[0], s.DrawUniform(0.4, 1)
	s.ChangeCalls(service, nil, func(attempt *sim.Attempt) {
		if attempt.Caller.Instance == instance && s.DrawBool(share) {
			attempt.IsOptional, attempt.AttemptCount = false, 1
			failAttempt(attempt, "cannot assign requested address")
		}
	})
	s.Expect(service.Name).Values = []string{instance.GetName()}
}

func planThrottledInstance(s *family.Scenario) {
	service := s.DrawServer()
	s.SetUtilization(service, s.DrawUniform(0.1, 0.2))
	instance, factor := service.Instances[0], s.DrawUniform(7, 12)
	s.ChangeVisits(service, s.Onset, func(visit *sim.Visit) {
		if visit.Instance == instance {
			visit.Work, visit.Request.IsAffected = visit.Work*factor, true
		}
	})
	s.DrawCallMetrics()
	s.Expect(service.Name, "host", "resource")
}

func planFullDisk(s *family.Scenario) {
	service := s.DrawServer()
	growth := sim.Interval{Start: s.Onset * s.DrawUniform(0, 0.8), End: s.Onset}
	for _, server := range s.ListServers() {
		usualShare := s.DrawUniform(0.3, 0.8)
		server.OnScrape = append(server.OnScrape, func(reading *sim.Reading) {
			share := usualShare
			if server == service {
				share += (1 - share) * growth.GetProgress(reading.Time)
			}
			reading.Gauges = append(reading.Gauges, sim.Gauge{Name: "system.filesystem.utilization", Value: share})
		})
	}
	operation := sim.DrawElement(s.Random, service.Operations...)
	s.ChangeVisits(service, s.Onset, func(visit *sim.Visit) {
		if visit.Operation == operation {
			visit.Fail(http.StatusInternalServerError, "write /var/spool/data: no space left on device")
		}
	})
	s.Expect(service.Name).Triggers = []string{"filesystem", "no space left"}
}

func planPoisonMessage(s *family.Scenario) {
	consumer := s.DrawRole(sim.RoleConsumer)
	instance := consumer.Instances[0]
	s.ChangeVisits(consumer, s.Onset, func(visit *sim.Visit) {
		if visit.Instance == instance {
			visit.AddWait(sim.Forever)
		}
	})
	s.AddLogs(instance, s.GetFaultTimes(), 3, family.Error, "cannot deserialize record, seeking back, attempt %d")
	s.Require(s.GetAge() > 3*s.Telemetry.ExportInterval)
	s.Scope = nil
	s.Expect(consumer.Name)
}

func planPanicLoop(s *family.Scenario) {
	_, service := s.DrawEdge(sim.RoleServer)
	for _, instance := range service.Instances {
		backoff := 10.0
		for at := s.Onset + s.DrawUniform(0, 15); at < s.Duration; backoff = min(2*backoff, 300) {
			s.AddLog(instance, at-0.01, family.Error, "panic: assignment to entry in nil map")
			instance.Outages = append(instance.Outages, sim.Interval{Start: at, End: at + backoff})
			at += backoff + s.DrawUniform(10, 40)
		}
	}
	s.DrawCallMetrics()
	s.Expect(service.Name)
}

func planMaskedByRetries(s *family.Scenario) {
	_, callee := s.DrawEdge(sim.RoleServer, sim.RoleExternal)
	for _, caller := range s.ListCallers(callee) {
		for _, call := range caller.ListCalls(callee) {
			call.AttemptCount = 8
		}
	}
	share := s.DrawUniform(0.3, 0.6)
	s.ChangeVisits(callee, s.Onset, func(visit *sim.Visit) {
		if s.DrawBool(share) {
			visit.Fail(http.StatusServiceUnavailable, "shard is unavailable")
		}
	})
	s.Expect(callee.Name, "service", "dependency")
}

func planUnbalancedLoad(s *family.Scenario) {
	_, service := s.DrawEdge(sim.RoleServer)
	s.Require(len(service.Instances) >= 3)
	s.SetUtilization(service, s.DrawUniform(0.33, 0.4))
	s.ChangeCalls(nil, service, func(attempt *sim.Attempt) {
		attempt.Target = service.Instances[0]
	})
	s.Expect(service.Name).Triggers = []string{service.Instances[0].GetName(), "cpu"}
}

func planSlowDegradation(s *family.Scenario) {
	service := s.DrawRole(sim.RoleServer, sim.RoleDatabase)
	delay := 2 * s.DrawDelay(service)
	s.Inject(service, sim.Interval{Start: s.Onset, End: s.Duration}.GetProgress,
		func(visit *sim.Visit, progress float64) { visit.AddWait(delay * progress) }, nil)
	s.Expect(service.Name, "service", "dependency")
}
