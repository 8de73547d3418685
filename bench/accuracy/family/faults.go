package family

import (
	"net/http"
	"slices"
	"strconv"

	sim "github.com/epochstore/epochstore/bench/accuracy/simulation"
)

// Faults are the common faults of one component.
var Faults = []Family{
	{Name: "service_failures", Plan: planServiceFailures},
	{Name: "service_slowdown", Plan: planServiceSlowdown},
	{Name: "operation_fault", Plan: planOperationFault},
	{Name: "bad_release", Plan: planBadRelease},
	{Name: "bad_host", Plan: planBadHost},
	{Name: "feature_flag", Plan: planFeatureFlag, Needs: Traces},
	{Name: "request_attribute", Plan: planRequestAttribute, Needs: Traces},
	{Name: "dependency_fault", Plan: planDependencyFault},
	{Name: "network_delay", Plan: planNetworkDelay},
	{Name: "rejections", Plan: planRejections, Needs: Traces},
	{Name: "service_down", Plan: planServiceDown},
	{Name: "cpu_exhaustion", Plan: planCPUExhaustion, Needs: Metrics},
	{Name: "memory_leak", Plan: planMemoryLeak, Needs: Metrics, History: Range{1500, 3 * sim.Hour}, Age: Range{240, 720}},
	{Name: "pool_leak", Plan: planPoolLeak, Needs: Metrics},
	{Name: "consumer_lag", Plan: planConsumerLag},
	{Name: "traffic_surge", Plan: planTrafficSurge},
	{Name: "retry_storm", Plan: planRetryStorm, Needs: Traces},
	{Name: "repeated_calls", Plan: planRepeatedCalls, Needs: Traces},
	{Name: "error_logs", Plan: planErrorLogs, Needs: Logs | Traces},
	{Name: "skipped_step", Plan: func(s *Scenario) { planSkippedStep(s, s.DrawUniform(0.85, 1)) }, Needs: Logs | Traces},
	{Name: "two_faults", Plan: planTwoFaults},
	{Name: "two_faults_with_one_value", Plan: planTwoFaultsWithOneValue, Needs: Traces},
	{Name: "fault_among_200", Plan: planServiceFault, ServiceCount: 200, History: Range{600, 1200}, Needs: SparsePoints},
}

// Late has faults whose service's records lag behind the onset.
var Late = []Family{{Name: "lagging_service", Plan: func(s *Scenario) {
	service := s.DrawServer()
	s.injectServiceFault(service, s.DrawHarm(service))
	service.TelemetryLag, s.Label.IsLate = s.GetAge()+s.DrawUniform(0, 20), true
}}}

func (s *Scenario) injectServiceFault(service *sim.Service, harm Harm) {
	s.Inject(service, s.DrawShape(), harm, nil)
	s.Expect(service.Name, "service")
}

// planServiceFault makes any server fail or slow down.
func planServiceFault(s *Scenario) {
	service := s.DrawServer()
	s.injectServiceFault(service, s.DrawHarm(service))
}

func planServiceFailures(s *Scenario) { s.injectServiceFault(s.DrawServer(), s.DrawFailures(0.05)) }

func planServiceSlowdown(s *Scenario) {
	service := s.DrawServer()
	s.injectServiceFault(service, s.DrawSlowdown(service))
}

func planOperationFault(s *Scenario) {
	service := s.DrawService(func(c *sim.Service) bool { return c.Role == sim.RoleServer && len(c.Operations) > 1 })
	operation := sim.DrawElement(s.Random, service.Operations...)
	s.Inject(service, s.DrawShape(), s.DrawHarm(service), func(v *sim.Visit) bool { return v.Operation == operation })
	s.Expect(service.Name, "service", "attribute")
}

// InjectRelease releases a version of service that has harm, and expects it.
func (s *Scenario) InjectRelease(service *sim.Service, harm Harm) {
	version := s.DrawRelease(service)
	s.Inject(service, s.GetStep, harm, func(v *sim.Visit) bool { return v.Instance.Version == version })
	s.Expect(service.Name, "release").Values = []string{version}
}

func planBadRelease(s *Scenario) {
	service := s.DrawServer()
	s.InjectRelease(service, s.DrawHarm(service))
}

func planBadHost(s *Scenario) { s.injectHostFault(s.DrawServer().Instances[0]) }

func (s *Scenario) injectHostFault(instance *sim.Instance) {
	service := instance.Service
	s.Inject(service, s.DrawShape(), s.DrawHarm(service), func(v *sim.Visit) bool { return v.Instance == instance })
	s.Expect(service.Name, "host").Values = []string{instance.GetName()}
}

func planFeatureFlag(s *Scenario) {
	service, share := s.DrawServer(), s.DrawUniform(0.15, 0.5)
	key, harm := "feature_flag."+sim.DrawElement(s.Random, "new_engine", "batch_writes", "scoring"), s.DrawHarm(service)
	s.ChangeVisits(service, 0, func(visit *sim.Visit) {
		variant := "control"
		if visit.Time >= s.Onset && s.DrawBool(share) {
			variant = "treatment"
			harm(visit, 1)
		}
		visit.Attributes = append(visit.Attributes, key, variant, "feature_flag.dark_mode", strconv.FormatBool(s.DrawBool(0.5)))
	})
	s.Expect(service.Name).Values = []string{"treatment"}
}

func planRequestAttribute(s *Scenario) {
	service, index := s.DrawServer(), s.IntN(len(s.Dimensions))
	value := sim.DrawElement(s.Random, s.Dimensions[index].Values[:3]...)
	s.Inject(service, s.GetStep, s.DrawHarm(service), func(v *sim.Visit) bool { return v.Request.Values[index] == value })
	s.Expect(service.Name).Values = []string{value}
}

func planDependencyFault(s *Scenario) {
	dependency := s.DrawRole(sim.RoleDatabase, sim.RoleCache, sim.RoleExternal)
	s.Inject(dependency, s.DrawShape(), s.DrawHarm(dependency), nil)
	s.Expect(dependency.Name, "dependency")
}

// planNetworkDelay delays the packets to a service, whose own spans stay fast. With one caller, either end is right.
func planNetworkDelay(s *Scenario) {
	caller, callee := s.DrawEdge(sim.RoleServer)
	delay := s.DrawDelay(callee)
	s.Telemetry.HasClientSpans = true
	s.ChangeCalls(nil, callee, func(attempt *sim.Attempt) { attempt.AddDelay(delay * s.DrawLogNormal(0.2)) })
	if expected := s.Expect(callee.Name); len(s.ListCallers(callee)) == 1 {
		expected.Locations = append(expected.Locations, caller.Name)
	}
}

func planRejections(s *Scenario) {
	status, share := sim.DrawElement(s.Random, http.StatusTooManyRequests, http.StatusForbidden), s.DrawUniform(0.15, 0.7)
	s.injectServiceFault(s.DrawServer(), func(visit *sim.Visit, intensity float64) {
		if s.DrawBool(share * intensity) {
			visit.Fail(status, "")
		}
	})
}

func planServiceDown(s *Scenario) {
	_, service := s.DrawEdge(sim.RoleServer)
	for _, instance := range service.Instances {
		instance.Outages = sim.Intervals{s.GetFaultTimes()}
	}
	s.Telemetry.HasClientSpans = true
	s.Expect(service.Name)
}

// DrawCallMetrics can remove the metrics of calls, for a fault that the service's own resource metrics identify.
func (s *Scenario) DrawCallMetrics() {
	s.Telemetry.HasClientMetrics = s.Telemetry.HasClientMetrics && s.DrawBool(0.5)
	s.Describe("call_metrics=%t", s.Telemetry.HasClientMetrics)
}

func planCPUExhaustion(s *Scenario) {
	service := s.DrawServer()
	delay := s.DrawDelay(service)
	s.ChangeVisits(service, s.Onset, func(visit *sim.Visit) { visit.AddWait(delay * s.ExpFloat64()) })
	service.OnScrape = append(service.OnScrape, func(reading *sim.Reading) {
		busyTimes := sim.Interval{Start: s.Onset, End: s.Onset + s.Telemetry.ExportInterval}
		reading.CPU = max(reading.CPU, s.DrawUniform(0.94, 1)*busyTimes.GetProgress(reading.Time))
	})
	s.DrawCallMetrics()
	s.Expect(service.Name, "resource")
}

// planMemoryLeak fills the heap, so that garbage collection delays more and more requests.
func planMemoryLeak(s *Scenario) {
	service, growth := s.DrawServer(), sim.Interval{Start: s.Onset, End: s.Duration}
	delay, finalShare := s.DrawDelay(service), s.DrawUniform(0.92, 0.99)
	s.Inject(service, growth.GetProgress, func(visit *sim.Visit, progress float64) {
		if s.DrawBool(progress * progress * progress) {
			visit.AddWait(delay * s.ExpFloat64())
		}
	}, nil)
	service.OnScrape = append(service.OnScrape, func(reading *sim.Reading) {
		reading.Memory += (finalShare - reading.Memory) * growth.GetProgress(reading.Time)
	})
	s.DrawCallMetrics()
	s.Expect(service.Name, "resource")
}

func planPoolLeak(s *Scenario) {
	service, database := s.DrawEdge(sim.RoleDatabase)
	share, leakCounts := s.DrawUniform(0.2, 1), map[*sim.Instance]int{}
	s.ChangeCalls(service, database, func(attempt *sim.Attempt) {
		if leakCounts[attempt.Caller.Instance] >= service.PoolSize {
			attempt.Caller.Request.IsAffected = true
		} else if attempt.LeaksConnection = s.DrawBool(share); attempt.LeaksConnection {
			leakCounts[attempt.Caller.Instance]++
		}
	})
	s.Require(s.GetAge() > 3*s.Telemetry.ExportInterval)
	s.Expect(service.Name, "resource")
}

func planConsumerLag(s *Scenario) {
	consumer := s.DrawRole(sim.RoleConsumer)
	delay := s.DrawUniform(1.3, 4) * float64(consumer.WorkerCount*len(consumer.Instances)) / consumer.GetRate()
	s.ChangeVisits(consumer, s.Onset, func(visit *sim.Visit) { visit.AddWait(delay) })
	if s.Scope != nil {
		s.Scope = consumer
	}
	s.Expect(consumer.Name)
}

func planTrafficSurge(s *Scenario) {
	bottleneck := s.DrawServer()
	s.SetUtilization(bottleneck, s.DrawUniform(0.25, 0.35))
	s.ScaleDemand(s.DrawShape(), s.DrawUniform(4, 6))
	s.Expect(s.Entry.Name, "traffic").Locations = []string{s.Entry.Name, bottleneck.Name}
}

// planRetryStorm gives a caller a timeout below its callee's usual latency.
func planRetryStorm(s *Scenario) {
	caller, callee := s.DrawEdge(sim.RoleServer)
	factor, attemptCount := s.DrawUniform(0.3, 0.7), 3+s.IntN(4)
	s.Telemetry.HasClientSpans = true
	s.ChangeCalls(caller, callee, func(attempt *sim.Attempt) {
		attempt.Timeout, attempt.AttemptCount = factor*attempt.Operation.GetLatency(), attemptCount
		attempt.Caller.Request.IsAffected = true
	})
	s.Expect(caller.Name)
}

// planRepeatedCalls replaces one query by one for each row.
func planRepeatedCalls(s *Scenario) {
	caller, callee := s.DrawEdge(sim.RoleDatabase)
	repeatCount := int(s.DrawDelay(caller) / callee.GetLatency())
	s.Require(repeatCount >= 4 && repeatCount <= 30)
	for _, operation := range caller.Operations {
		operation.IsParallel = false
	}
	s.ChangeVisits(caller, s.Onset, func(visit *sim.Visit) {
		for _, call := range visit.Operation.Calls {
			if call.Callee == callee {
				visit.Calls, visit.Request.IsAffected = slices.Concat(visit.Calls, slices.Repeat([]*sim.Call{call}, repeatCount)), true
			}
		}
	})
	s.Expect(caller.Name, "traffic", "service")
}

// planErrorLogs makes requests swallow an error, which only their logs show.
func planErrorLogs(s *Scenario) {
	share := s.DrawLogUniform(0.15, 0.9)
	s.Telemetry.HasLogContext = true
	s.injectServiceFault(s.DrawServer(), func(visit *sim.Visit, intensity float64) {
		if s.DrawBool(share * intensity) {
			visit.Logs = append(visit.Logs, sim.Log{Severity: Error, Body: "journal entry was discarded: checksum mismatch"})
			visit.Request.IsAffected = true
		}
	})
}

// planSkippedStep makes share of the requests omit the second of two statements that all of them used to log.
func planSkippedStep(s *Scenario, share float64) {
	service := s.DrawServer()
	s.Telemetry.HasLogContext = true
	s.ChangeVisits(service, 0, func(visit *sim.Visit) {
		visit.Logs = append(visit.Logs, sim.Log{Severity: Info, Body: "order accepted"})
		if visit.Time >= s.Onset && s.DrawBool(share) {
			visit.Request.IsAffected = true
		} else {
			visit.Logs = append(visit.Logs, sim.Log{Severity: Info, Body: "confirmation was queued for sending"})
		}
	})
	s.Expect(service.Name)
}

func planTwoFaults(s *Scenario) {
	for range 2 {
		service := s.DrawService(func(c *sim.Service) bool {
			return c.Role == sim.RoleServer && !c.CallsRole(sim.RoleServer) && s.GetVisibleRate(c)*s.GetAge() > 200
		})
		delay, isSlow := s.DrawDelay(service), s.DrawBool(0.5)
		s.ChangeVisits(service, s.Onset+s.GetAge()*s.DrawUniform(0, 0.3), func(visit *sim.Visit) {
			if isSlow {
				visit.AddWait(delay)
			} else if s.DrawBool(0.3) {
				visit.Fail(http.StatusInternalServerError, errorMessages[0])
			}
		})
		s.Expect(service.Name, "service")
	}
}

// planTwoFaultsWithOneValue gives two services, of which neither calls the other, faults for the same requests.
func planTwoFaultsWithOneValue(s *Scenario) {
	index := s.IntN(len(s.Dimensions))
	value := sim.DrawElement(s.Random, s.Dimensions[index].Values[:3]...)
	for range 2 {
		service := s.DrawService(func(c *sim.Service) bool {
			return c.Role == sim.RoleServer && !c.CallsRole(sim.RoleServer) && s.GetVisibleRate(c)*s.GetAge() > 400
		})
		s.Inject(service, s.GetStep, s.DrawFailures(0.6), func(v *sim.Visit) bool { return v.Request.Values[index] == value })
		s.Expect(service.Name).Values = []string{value}
	}
}
