package family

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"

	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/epochstore/epochstore/bench/accuracy/score"
	sim "github.com/epochstore/epochstore/bench/accuracy/simulation"
	"github.com/epochstore/epochstore/client"
)

// The levels of log records.
const (
	Debug = plog.SeverityNumberDebug
	Info  = plog.SeverityNumberInfo
	Warn  = plog.SeverityNumberWarn
	Error = plog.SeverityNumberError
)

// Scenario is a case while its family plans it.
type Scenario struct {
	*sim.Fleet
	*sim.Random
	Entry *sim.Service
	Onset float64
	Label score.Label
	// MinAffectedCount is the least simulation.Output.AffectedCount with which the fault is decidable.
	MinAffectedCount int

	// The request. A nil Scope selects the whole tenant.
	Scope      *sim.Service
	HasWindows bool
	Symptom    client.NamedSymptom

	// current and baseline, if not zero, are the windows of the request.
	current, baseline sim.Interval

	isRejected, isGradual bool
	// planAddedGraph, if set, changes each added healthy call graph.
	planAddedGraph func(*Scenario)
	// reservedServices have been drawn, so that no other fault or rollout changes them.
	reservedServices []*sim.Service
}

// Describe adds drawn parameters to the label.
func (s *Scenario) Describe(format string, arguments ...any) {
	s.Label.Description += fmt.Sprintf(format, arguments...) + " "
}

// Require discards the scenario unless condition holds.
func (s *Scenario) Require(condition bool) { s.isRejected = s.isRejected || !condition }

// Expect adds a true cause. The result is valid until the next call.
func (s *Scenario) Expect(location string, kinds ...string) *score.Expected {
	s.Label.Causes = append(s.Label.Causes, score.Expected{Locations: []string{location}, Kinds: kinds})
	return &s.Label.Causes[len(s.Label.Causes)-1]
}

// HasTraces reports whether the fleet sends spans.
func (s *Scenario) HasTraces() bool { return s.Telemetry.SamplingRatio > 0 }

// GetAge returns the time from the onset to the request.
func (s *Scenario) GetAge() float64 { return s.Duration - s.Onset }

// GetVisibleRate returns the requests per second of service that its spans show or, without traces, its metrics.
func (s *Scenario) GetVisibleRate(service *sim.Service) float64 {
	return service.GetRate() * cmp.Or(s.Telemetry.SamplingRatio, 1)
}

// DrawService reserves a service for which isMatch is true. If there is none, it discards the scenario and returns Entry.
func (s *Scenario) DrawService(isMatch func(*sim.Service) bool) *sim.Service {
	candidates := s.FilterServices(func(service *sim.Service) bool {
		return isMatch(service) && !slices.Contains(s.reservedServices, service) &&
			s.GetVisibleRate(service)*s.GetAge() >= 2*defaultMinAffectedCount
	})
	if s.Require(len(candidates) > 0); s.isRejected {
		return s.Entry
	}
	service := sim.DrawElement(s.Random, candidates...)
	s.reservedServices = append(s.reservedServices, service)
	return service
}

// DrawRole is DrawService for any of roles.
func (s *Scenario) DrawRole(roles ...sim.Role) *sim.Service {
	return s.DrawService(func(service *sim.Service) bool { return slices.Contains(roles, service.Role) })
}

// DrawServer is DrawService for any server.
func (s *Scenario) DrawServer() *sim.Service { return s.DrawRole(sim.RoleServer) }

// DrawEdge reserves a callee with any of roles, and one of its callers.
func (s *Scenario) DrawEdge(roles ...sim.Role) (caller, callee *sim.Service) {
	callee = s.DrawService(func(c *sim.Service) bool { return c != s.Entry && slices.Contains(roles, c.Role) })
	return s.DrawService(func(c *sim.Service) bool { return len(c.ListCalls(callee)) > 0 }), callee
}

// GetStep is 0 before the onset, and then 1.
func (s *Scenario) GetStep(at float64) float64 {
	return sim.Interval{Start: s.Onset, End: s.Onset}.GetProgress(at)
}

// DrawShape returns the intensity of a fault: a step or a ramp from 0 to 1.
func (s *Scenario) DrawShape() sim.Curve {
	if s.DrawBool(0.75) {
		return s.GetStep
	}
	s.Describe("ramp")
	s.isGradual = true
	return sim.Interval{Start: s.Onset, End: s.Onset + s.GetAge()*s.DrawUniform(0.2, 0.7)}.GetProgress
}

var errorMessages = []string{
	"NullPointerException in RuleEvaluator.apply", "index out of range", "illegal state transition",
	"KeyError: 'currency'", "assertion failed: balance is negative",
}

// Harm changes a visit. Its intensity is in (0, 1].
type Harm func(visit *sim.Visit, intensity float64)

// DrawFailures returns a harm that fails between minShare and 90% of the requests.
func (s *Scenario) DrawFailures(minShare float64) Harm {
	share, message := s.DrawLogUniform(minShare, 0.9), sim.DrawElement(s.Random, errorMessages...)
	s.Describe("failures=%.2f", share)
	return func(visit *sim.Visit, intensity float64) {
		if s.DrawBool(share * intensity) {
			visit.Fail(http.StatusInternalServerError, message)
		}
	}
}

// DrawDelay returns a delay that at least triples the latency of service.
func (s *Scenario) DrawDelay(service *sim.Service) float64 {
	delay := max(service.GetLatency(), 0.015) * s.DrawLogUniform(2, 25)
	s.Describe("delay=%.0fms latency=%.0fms", 1000*delay, 1000*service.GetLatency())
	return delay
}

// DrawSlowdown returns a harm that delays all requests of service, or a few by much more.
func (s *Scenario) DrawSlowdown(service *sim.Service) Harm {
	delay, share := s.DrawDelay(service), sim.DrawElement(s.Random, 1, 1, 1, s.DrawUniform(0.1, 0.4))
	s.Describe("slow_share=%.2f", share)
	return func(visit *sim.Visit, intensity float64) {
		if s.DrawBool(share) {
			visit.AddWait(intensity * delay / share * s.DrawLogNormal(0.3))
		}
	}
}

// DrawHarm returns failures or a slowdown.
func (s *Scenario) DrawHarm(service *sim.Service) Harm {
	if s.DrawBool(0.5) {
		return s.DrawFailures(0.08)
	}
	return s.DrawSlowdown(service)
}

// Inject applies harm to the requests of service for which isSelected, if set, is true. It spares health checks.
func (s *Scenario) Inject(service *sim.Service, shape sim.Curve, harm Harm, isSelected func(*sim.Visit) bool) {
	service.OnVisit = append(service.OnVisit, func(visit *sim.Visit) {
		intensity := shape(visit.Time)
		if intensity > 0 && visit.Operation != sim.HealthCheck && (isSelected == nil || isSelected(visit)) {
			harm(visit, intensity)
		}
	})
}

// ChangeVisits applies change to all requests of service from a time on, except health checks.
func (s *Scenario) ChangeVisits(service *sim.Service, start float64, change func(*sim.Visit)) {
	s.Inject(service, sim.Interval{Start: start, End: start}.GetProgress, func(v *sim.Visit, _ float64) { change(v) }, nil)
}

// ChangeCalls applies change from the onset on to the calls from caller to callee. Nil selects all services.
func (s *Scenario) ChangeCalls(caller, callee *sim.Service, change func(*sim.Attempt)) {
	for _, service := range s.FilterServices(func(c *sim.Service) bool { return caller == nil || c == caller }) {
		service.OnCall = append(service.OnCall, func(attempt *sim.Attempt) {
			if attempt.Time >= s.Onset && (callee == nil || attempt.Callee == callee) {
				change(attempt)
			}
		})
	}
}

// ScaleDemand multiplies the demand by factor where shape is 1.
func (s *Scenario) ScaleDemand(shape sim.Curve, factor float64) {
	s.Describe("demand=x%.2f", factor)
	s.Loads[0].Factors = append(s.Loads[0].Factors, func(at float64) float64 { return 1 + (factor-1)*shape(at) })
}

// SetUtilization scales the work of service, so that its usual demand uses share of one core on each instance.
// From the onset on, the requests that find a long queue count as affected.
func (s *Scenario) SetUtilization(service *sim.Service, share float64) {
	for _, operation := range service.Operations {
		operation.Work, operation.WorkSigma = share*float64(len(service.Instances))/service.GetRate(), 0.3
		s.Require(operation.Work < 1)
	}
	s.SetRate(s.Loads[0].Rate)
	service.CoreCount = 1
	const longQueueLength = 5
	s.ChangeVisits(service, s.Onset, func(visit *sim.Visit) {
		visit.Request.IsAffected = visit.Request.IsAffected || visit.Instance.CountQueued() >= longQueueLength
	})
}

// AddKubernetesEvent logs an event of a pod or deployment as the Collector's k8s_events receiver does.
func (s *Scenario) AddKubernetesEvent(at float64, kind, name, reason, message string) {
	s.AddLog(s.GetReporter("kubernetes-events"), at, Info, message,
		"k8s.event.reason", reason, "k8s.object.kind", kind, "k8s.object.name", name)
}

// StartInstance adds an instance, which logs its start and is slower until it has warmed up.
func (s *Scenario) StartInstance(service *sim.Service, version string, at float64) *sim.Instance {
	instance := s.AddInstance(service, version, at)
	s.AddLog(instance, at, Info, "starting "+service.Name+" "+version+", listening on :8080")
	s.AddKubernetesEvent(at, "Pod", instance.GetName(), "Started", "Started container "+service.Name)
	warmup, extraWork := sim.Interval{Start: at, End: at + s.DrawUniform(3, 20)}, s.DrawUniform(0, 1.5)
	service.OnVisit = append(service.OnVisit, func(visit *sim.Visit) {
		if visit.Instance == instance {
			visit.Work *= 1 + extraWork*(1-warmup.GetProgress(visit.Time))
		}
	})
	return instance
}

// ReplaceInstances replaces instances one by one, over length, by instances of version.
func (s *Scenario) ReplaceInstances(instances []*sim.Instance, version string, start, length float64) {
	for index, instance := range instances {
		at := start + length*float64(index)/float64(len(instances))
		instance.Lifetime.End = min(instance.Lifetime.End, at+1)
		s.StartInstance(instance.Service, version, at)
	}
}

// DrawVersion returns a version that no instance has had.
func (s *Scenario) DrawVersion() string { return fmt.Sprintf("6.%d.%d", s.IntN(100), s.IntN(100)) }

// RollOut releases a new version of service, and returns it.
func (s *Scenario) RollOut(service *sim.Service, start, length float64) string {
	version := s.DrawVersion()
	s.ReplaceInstances(service.ListInstances(start), version, start, length)
	return version
}

// DrawRelease starts a canary or a rolling release of service at the onset, and returns its version.
func (s *Scenario) DrawRelease(service *sim.Service) string {
	if s.DrawBool(0.65) {
		s.Describe("rolling")
		return s.RollOut(service, s.Onset, s.GetAge()*s.DrawUniform(0.1, 1.2))
	}
	s.Describe("canary")
	version := s.DrawVersion()
	s.ReplaceInstances(service.Instances[:1], version, s.Onset, 0)
	return version
}

// PushConfiguration logs a new revision in a configuration server and in the instances of service, and returns it.
func (s *Scenario) PushConfiguration(service *sim.Service, at float64) string {
	revision := fmt.Sprintf("%07x", 1<<24+s.IntN(1<<27))
	formats := sim.DrawElement(s.Random,
		[2]string{"published revision %s for %s", "configuration reloaded, revision=%s"},
		[2]string{"commit %s applied to settings of %s by deploy-bot", "applied new settings from commit %s"},
		[2]string{"config version %s is now active for app=%s", "Refreshed config: version %s"})
	s.AddLog(s.GetReporter("config-server"), at-s.DrawUniform(1, 4), Info, fmt.Sprintf(formats[0], revision, service.Name))
	for _, instance := range service.ListInstances(at) {
		s.AddLog(instance, at-s.Float64(), Info, fmt.Sprintf(formats[1], revision))
	}
	return revision
}

// AddLogs logs a numbered statement about once in each interval of times.
func (s *Scenario) AddLogs(instance *sim.Instance, times sim.Interval, interval float64, severity plog.SeverityNumber, format string) {
	for at := times.Start; at < min(times.End, s.Duration); at += interval * s.DrawUniform(0.8, 1.2) {
		s.AddLog(instance, at, severity, fmt.Sprintf(format, s.IntN(90000)))
	}
}

// GetFaultTimes returns the time from the onset on.
func (s *Scenario) GetFaultTimes() sim.Interval {
	return sim.Interval{Start: s.Onset, End: sim.Forever}
}

// MakeRequired lets every failed call to callee fail its caller.
func (s *Scenario) MakeRequired(callee *sim.Service) {
	for _, service := range s.Services {
		for _, call := range service.ListCalls(callee) {
			call.IsOptional, call.AttemptCount = false, 1
		}
	}
}
