package family

import (
	"net/http"
	"slices"

	sim "github.com/epochstore/epochstore/bench/accuracy/simulation"
)

// Obscured are faults that their size, their shape or another change makes hard to find.
var Obscured = []Family{
	{Name: "few_bad_requests", Plan: planFewBadRequests, Needs: Traces, History: Range{900, sim.Hour}, Age: Range{40, 150}},
	{Name: "slightly_slow_dependency", Plan: planSlightlySlowDependency, Needs: Traces},
	{Name: "sudden_loss", Plan: func(s *Scenario) { s.injectLoss(s.GetStep, s.DrawUniform(0.55, 0.95)) }},
	{Name: "gradual_loss", Plan: planGradualLoss, History: Range{sim.Hour, 4 * sim.Hour}, Age: Range{300, 900}},
	{
		Name: "old_partial_loss", Plan: func(s *Scenario) { s.injectLoss(s.GetStep, s.DrawUniform(0.45, 0.7)) },
		History: Range{50 * sim.Hour, 75 * sim.Hour}, Age: Range{sim.Hour, 3 * sim.Hour},
	},
	{Name: "relapse_of_long_loss", Plan: planRelapse, History: Range{28 * sim.Hour, 30 * sim.Hour}, Age: Range{480, 900}},
	{Name: "loss_among_health_checks", Plan: planLossAmongHealthChecks, Needs: Traces, History: Range{900, sim.Hour}},
	{
		Name: "recent_loss_in_sparse_points", Plan: func(s *Scenario) { s.injectLoss(s.GetStep, s.DrawUniform(0.5, 0.7)) },
		Needs: NoTraces | SparsePoints, History: Range{1800, sim.Hour}, Age: Range{130, 300},
	},
	{
		Name: "rollout_before_counter_fall", Plan: planRolloutBeforeCounterFall, Needs: Metrics | SparsePoints,
		History: Range{1800, sim.Hour}, Age: Range{240, 600},
	},
	{Name: "oom_loop", Plan: planOOMLoop, Needs: Metrics, History: Range{4 * sim.Hour, 6 * sim.Hour}, Age: Range{900, 3 * sim.Hour}},
	{Name: "hidden_second_fault", Plan: planHiddenSecondFault, Needs: Traces},
	{Name: "fault_after_ended_fault", Plan: planFaultAfterEndedFault, History: Range{1800, 2 * sim.Hour}},
	{Name: "slow_release_with_rejections", Plan: planSlowReleaseWithRejections, Needs: Traces},
	{Name: "release_drops_calls", Plan: planReleaseDropsCalls, Needs: Traces},
	{Name: "fault_during_growth", Plan: func(s *Scenario) { planGrowth(s); planServiceFailures(s) }, History: Range{sim.Hour, 2 * sim.Hour}},
	{Name: "flapping_fault", Plan: planFlappingFault, History: Range{sim.Hour, 3 * sim.Hour}, Age: Range{480, 1200}},
	{Name: "delay_of_unnamed_calls", Plan: func(s *Scenario) { planUnnamedCalls(s); planNetworkDelay(s) }, Needs: Traces},
	{Name: "unrecorded_call", Plan: planUnrecordedCall, Needs: Traces | Metrics},
	{Name: "fault_after_harmless_change", Plan: planFaultAfterHarmlessChange, History: Range{2400, 2 * sim.Hour}},
	{
		Name: "short_recording", Plan: func(s *Scenario) { planShortRecording(s); planAnyFault(s) }, Needs: Metrics, History: shortHistory, Age: Range{60, 100},
	},
	{
		Name: "five_minute_points", Plan: func(s *Scenario) { planFiveMinutePoints(s); planServiceFault(s) },
		Needs: NoTraces, History: Range{6 * sim.Hour, sim.Day}, Age: Range{600, 1200}, ServiceCount: 10,
	},
}

// shortHistory is that of typical fault injection experiments.
var shortHistory = Range{180, 400}

// planUnnamedCalls records client spans without a peer attribute.
func planUnnamedCalls(s *Scenario) { s.Telemetry.HasClientSpans, s.Telemetry.PeerKey = true, "" }

func planAnyFault(s *Scenario) {
	sim.DrawElement(s.Random, planServiceFault, planCPUExhaustion, planServiceDown, planNetworkDelay)(s)
}

func planFaultAfterHarmlessChange(s *Scenario) {
	service, at := s.DrawServer(), s.Onset-s.DrawUniform(480, 1200)
	if s.DrawBool(0.5) {
		s.RollOut(service, at, 60)
	} else {
		s.PushConfiguration(service, at)
	}
	s.Inject(service, s.GetStep, s.DrawHarm(service), nil)
	s.Expect(service.Name, "service")
}

func planFewBadRequests(s *Scenario) {
	service := s.DrawServer()
	for _, operation := range service.Operations {
		operation.FailureShare = 0
	}
	share := s.DrawUniform(10, 16) / s.GetVisibleRate(service) / s.GetAge()
	s.Require(share > 0.08)
	s.ChangeVisits(service, s.Onset, func(visit *sim.Visit) {
		if s.DrawBool(share) {
			visit.Fail(http.StatusInternalServerError, errorMessages[1])
		}
	})
	s.MinAffectedCount = 9
	s.Expect(service.Name, "service")
}

// planSlightlySlowDependency adds so little to the latency of its callers that only their calls show it.
func planSlightlySlowDependency(s *Scenario) {
	dependency, factor := s.DrawRole(sim.RoleExternal), s.DrawUniform(1.2, 2)
	s.ChangeVisits(dependency, s.Onset, func(visit *sim.Visit) { visit.AddWait(factor * visit.Work) })
	s.MinAffectedCount = 100
	s.Expect(dependency.Name, "dependency")
}

// injectLoss drops share of the requests before the entry. Metrics or weights tell that from a change of sampling.
func (s *Scenario) injectLoss(shape sim.Curve, share float64) {
	s.Describe("loss=%.2f", share)
	s.reservedServices = append(s.reservedServices, s.Entry)
	s.Telemetry.HasSamplingWeights = s.Telemetry.HasSamplingWeights || s.Telemetry.Metrics == nil
	s.OnRequest = append(s.OnRequest, func(request *sim.Request) {
		request.IsDropped = s.DrawBool(share * shape(request.Time))
		request.IsAffected = request.IsDropped && request.Time >= s.Onset
	})
	s.MinAffectedCount = 80
	s.Expect(s.Entry.Name)
}

func planGradualLoss(s *Scenario) {
	s.injectLoss(sim.Interval{Start: s.Onset, End: s.Onset + s.DrawUniform(240, s.GetAge())}.GetProgress, s.DrawUniform(0.65, 0.85))
}

func planRelapse(s *Scenario) {
	recovery := s.Onset - s.DrawUniform(600, 1200)
	losses := sim.Intervals{{Start: recovery - s.DrawUniform(70, 100)*sim.Minute, End: recovery}, s.GetFaultTimes()}
	s.injectLoss(losses.GetIndicator, s.DrawUniform(0.7, 0.9))
	s.HasWindows = false
}

func (s *Scenario) addFrequentHealthChecks(service *sim.Service) {
	service.HealthCheckInterval = float64(len(service.Instances)) / service.GetRate() / s.DrawUniform(2, 3)
}

func planLossAmongHealthChecks(s *Scenario) {
	s.addFrequentHealthChecks(s.Entry)
	s.injectLoss(s.GetStep, s.DrawUniform(0.6, 0.95))
}

func planRolloutBeforeCounterFall(s *Scenario) {
	service, share := s.DrawServer(), s.DrawUniform(0.5, 0.9)
	s.RollOut(service, s.Onset-s.DrawUniform(150, 220), 15)
	s.ChangeVisits(service, 0, func(visit *sim.Visit) {
		if visit.Time >= s.Onset && s.DrawBool(share) {
			visit.Request.IsAffected = true
		} else {
			visit.Outcome = []string{}
		}
	})
	s.Symptom.Metric, s.MinAffectedCount = sim.OutcomeMetric, 150
	s.Expect(service.Name, "service", "traffic")
}

func planOOMLoop(s *Scenario) {
	service, period := s.DrawServer(), s.DrawUniform(240, 600)
	for _, instance := range service.Instances {
		for at := s.Onset + period*s.DrawUniform(0.7, 1.3); at < s.Duration+2*period; at += period * s.DrawUniform(0.9, 1.1) {
			instance.Outages = append(instance.Outages, sim.Interval{Start: at, End: at + s.DrawUniform(20, 60)})
			s.AddKubernetesEvent(at, "Pod", instance.GetName(), "OOMKilled", "Container "+service.Name+" exceeded its memory limit")
		}
	}
	service.OnScrape = append(service.OnScrape, func(reading *sim.Reading) {
		outages := reading.Instance.Outages
		next := outages[outages.CountEnded(reading.Time)].Start
		reading.Memory += (1 - reading.Memory) * sim.Interval{Start: next - 0.7*period, End: next}.GetProgress(reading.Time)
	})
	s.DrawCallMetrics()
	s.MinAffectedCount = 0
	s.Expect(service.Name)
}

func planHiddenSecondFault(s *Scenario) {
	caller, callee := s.DrawEdge(sim.RoleServer)
	s.MakeRequired(callee)
	s.injectServiceFault(callee, s.DrawFailures(0.5))
	share := s.DrawUniform(0.08, 0.15)
	s.Require(share*s.GetVisibleRate(caller)*s.GetAge() > defaultMinAffectedCount)
	s.ChangeVisits(caller, s.Onset, func(visit *sim.Visit) {
		if s.DrawBool(share) {
			visit.Fail(http.StatusInternalServerError, "template is missing")
		}
	})
	s.Expect(caller.Name, "service")
}

func planFaultAfterEndedFault(s *Scenario) {
	caller, callee := s.DrawEdge(sim.RoleServer)
	s.MakeRequired(callee)
	end := s.Onset - s.DrawUniform(0, 120)
	s.Inject(caller, sim.Intervals{{Start: end - s.DrawUniform(120, 400), End: end}}.GetIndicator, s.DrawFailures(0.6), nil)
	s.injectServiceFault(callee, s.DrawFailures(0.15))
	s.HasWindows = false
}

// planSlowReleaseWithRejections releases a slow version while most requests are, as always, rejected quickly.
func planSlowReleaseWithRejections(s *Scenario) {
	service, share := s.DrawServer(), s.DrawUniform(0.55, 0.85)
	s.ChangeVisits(service, 0, func(visit *sim.Visit) {
		if s.DrawBool(share) {
			visit.Status, visit.Work = http.StatusTooManyRequests, visit.Work/20
		}
	})
	slowDown := s.DrawSlowdown(service)
	s.InjectRelease(service, func(visit *sim.Visit, intensity float64) {
		if visit.Status == http.StatusOK {
			slowDown(visit, intensity)
		}
	})
}

// planReleaseDropsCalls releases a version that no longer calls a callee, which has no other caller.
func planReleaseDropsCalls(s *Scenario) {
	caller, callee := s.DrawEdge(sim.RoleServer, sim.RoleConsumer)
	s.Require(len(s.ListCallers(callee)) == 1)
	version := s.RollOut(caller, s.Onset, s.GetAge()*s.DrawUniform(0.05, 0.4))
	s.ChangeVisits(caller, s.Onset, func(visit *sim.Visit) {
		if visit.Instance.Version == version && visit.SkipCalls(callee) {
			visit.Request.IsAffected = true
		}
	})
	s.MinAffectedCount = 80
	s.Expect(caller.Name, "release").Values = []string{version}
}

func planFlappingFault(s *Scenario) {
	service, period := s.DrawServer(), s.DrawUniform(60, 150)
	var bursts sim.Intervals
	for at := s.Onset; at < s.Duration; at += period * s.DrawUniform(0.8, 1.2) {
		bursts = append(bursts, sim.Interval{Start: at, End: at + period*s.DrawUniform(0.25, 0.5)})
	}
	s.Inject(service, bursts.GetIndicator, s.DrawFailures(0.4), nil)
	s.Expect(service.Name, "service")
}

// planUnrecordedCall exhausts the CPU of a service whose callers record no calls to it, and so gain own time.
func planUnrecordedCall(s *Scenario) {
	planCPUExhaustion(s)
	s.Require(s.GetAge() > 3*s.Telemetry.ExportInterval && s.Label.Causes[0].Locations[0] != s.Entry.Name)
	for _, service := range s.Services {
		for _, call := range service.ListCalls(nil) {
			call.IsUnrecorded = slices.Contains(s.reservedServices, call.Callee)
		}
	}
}
