package loadgen

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/model"
)

// Scenario is a class of incident. By default a fault adds 1.5 to 6 times the service's mean latency, or fails 10 to
// 45% of the affected requests, or both, and callers inherit that. The faulty service is among the busier two thirds,
// and the symptom service is up to three calls above it. Half of the incidents also have a harmless release within 30 s
// of the onset.
type Scenario string

// The scenarios with at least one cause.
const (
	ScenarioCanaryRelease      Scenario = "canary_release" // A new version on a quarter of the hosts.
	ScenarioFullRelease        Scenario = "full_release"
	ScenarioBadHost            Scenario = "bad_host"
	ScenarioBadZone            Scenario = "bad_zone"
	ScenarioCrossServiceZone   Scenario = "cross_service_zone" // One zone of a chain of services.
	ScenarioAttributeValue     Scenario = "attribute_value"    // One merchant, payment method, network or platform.
	ScenarioSlowDependency     Scenario = "slow_dependency"    // Uninstrumented, as is the next.
	ScenarioFailingDependency  Scenario = "failing_dependency"
	ScenarioCPUExhaustion      Scenario = "cpu_exhaustion"
	ScenarioPoolExhaustion     Scenario = "pool_exhaustion"
	ScenarioMemoryLeak         Scenario = "memory_leak"         // Reaches the limit in 3 minutes.
	ScenarioTrafficSurge       Scenario = "traffic_surge"       // 3 to 5 times the requests at an entry service.
	ScenarioRetryAmplification Scenario = "retry_amplification" // The cause repeats each call 3 to 5 times.
	ScenarioCrash              Scenario = "crash"               // No records, but heartbeats.
	ScenarioSilentCrash        Scenario = "silent_crash"        // No heartbeats either.
	ScenarioNewLogTemplate     Scenario = "new_log_template"
	ScenarioMissingLogTemplate Scenario = "missing_log_template"
	ScenarioMetricsOnly        Scenario = "metrics_only" // Only a failure counter changes.
	ScenarioTwoFaults          Scenario = "two_faults"   // Independent, in one scope.
)

// The fault-free scenarios.
const (
	ScenarioNone            Scenario = "none"
	ScenarioHarmlessRelease Scenario = "harmless_release"
	ScenarioNoisyNeighbor   Scenario = "noisy_neighbor"
)

// FaultScenarios lists the scenarios with at least one cause.
var FaultScenarios = []Scenario{
	ScenarioCanaryRelease, ScenarioFullRelease, ScenarioBadHost, ScenarioBadZone, ScenarioCrossServiceZone,
	ScenarioAttributeValue, ScenarioSlowDependency, ScenarioFailingDependency, ScenarioCPUExhaustion,
	ScenarioPoolExhaustion, ScenarioMemoryLeak, ScenarioTrafficSurge, ScenarioRetryAmplification, ScenarioCrash,
	ScenarioSilentCrash, ScenarioNewLogTemplate, ScenarioMissingLogTemplate, ScenarioMetricsOnly, ScenarioTwoFaults,
}

// ControlScenarios lists the fault-free scenarios.
var ControlScenarios = []Scenario{ScenarioNone, ScenarioHarmlessRelease, ScenarioNoisyNeighbor}

// IncidentOptions determines an incident on a fleet.
type IncidentOptions struct {
	Scenario Scenario
	Seed     uint64     // Selects the faulty service, the symptom and its magnitude.
	Onset    model.Time // A rollout takes up to a minute from here, and a leak 3 minutes to saturate.
	// Duration is the time after which the faults end. Zero means that they persist. Releases are not rolled back.
	Duration time.Duration
	// AffectsAllSignals makes a fault raise latency, raise errors and log a new template, instead of a drawn subset.
	AffectsAllSignals bool
}

// Cause is the ground truth of one fault, in the terms of the investigation API. An empty Service or Kind matches any.
type Cause struct {
	Service    string            `json:"service"`
	Kind       string            `json:"kind"`
	Attributes map[string]string `json:"attributes,omitempty"`
}

// Matches reports whether a reported cause has the expected service and kind, and every expected attribute.
func (c Cause) Matches(service, kind string, attributes map[string]string) bool {
	for key, value := range c.Attributes {
		if attributes[key] != value {
			return false
		}
	}
	return service == cmp.Or(c.Service, service) && kind == cmp.Or(c.Kind, kind)
}

// MatchesReported is Matches for a cause that the HTTP API returned.
func (c Cause) MatchesReported(reportedCause client.Cause) bool {
	attributes := map[string]string{}
	for key, value := range reportedCause.Attributes {
		attributes[key] = fmt.Sprint(value)
	}
	return c.Matches(reportedCause.Service, reportedCause.Kind, attributes)
}

// Release is a rollout that changes no behavior.
type Release struct {
	Service string     `json:"service"`
	Version string     `json:"version"`
	Start   model.Time `json:"start"`
}

// Incident is a set of faults and rollouts with their ground truth. It applies only to the fleet that planned it.
type Incident struct {
	Scenario Scenario   `json:"scenario"`
	Onset    model.Time `json:"onset"`
	// SymptomService is where an investigation starts. Every cause is in its scope.
	SymptomService   string    `json:"symptom_service"`
	Causes           []Cause   `json:"causes"` // Empty for a control.
	HarmlessReleases []Release `json:"harmless_releases,omitempty"`
	// FailureRates is set for WideScenarios. It has the mean failures per second that the fault causes in each service
	// directly, without retries and inherited failures. It is 0 for a service that suffers in another way.
	FailureRates map[string]float64 `json:"-"`
	// Segment is set for a fault of one canary, host or attribute value.
	Segment *Segment `json:"-"`

	faults   []hostFault
	restarts []restart
	surges   []surge
}

type resourceKind uint8

const (
	resourceNone resourceKind = iota
	resourceCPU
	resourceMemory
	resourcePool
	resourceFailureCounter // A business counter; no request is affected.
)

// fault is a change in the behavior of a host. Its zero value changes nothing.
type fault struct {
	addedLatencyNanos float64
	errorProbability  float64
	rampNanos         int64 // The intensity rises linearly from 0 to 1 over this time.
	// peerName, if set, applies the latency, errors and repeatCount to the calls to that peer instead of to requests.
	peerName    string
	repeatCount float64 // Mean number of additional attempts per call.
	// attribute, if set, restricts the fault to the requests with that value.
	attribute          *attributeValue
	resource           resourceKind
	isCrash            bool
	stopsHeartbeats    bool
	errorTemplate      *logTemplate // Replaces the usual error line of a request or call that the fault fails.
	requestTemplate    *logTemplate // Is logged by a share of all requests.
	requestLogShare    float64
	suppressedTemplate *logTemplate
	backgroundTemplate *logTemplate // Is logged backgroundLogRate times a second, regardless of requests.
	backgroundLogRate  float64
	// The rest describes a request or call that the fault fails.
	errorType, errorMessage string // Of its span. Default: drawn.
	timeoutNanos            int64  // Replaces addedLatencyNanos, if positive.
	isUnanswered            bool   // The call does not reach its peer.
}

type attributeValue struct {
	attributeIndex int
	valueIndex     uint16
}

type hostFault struct {
	*fault
	host  *host
	times model.TimeRange
}

// getIntensity returns a value in [0, 1], which is 0 while the fault is inactive.
func (f *hostFault) getIntensity(timeNanos int64) float64 {
	if !f.times.Contains(timeNanos) {
		return 0
	}
	return min(1, float64(timeNanos-f.times.Start+1)/float64(f.rampNanos+1))
}

// restart replaces the process of a host. Its time is a metrics flush time of the host.
type restart struct {
	host      *host
	timeNanos int64
	version   string
}

// surge is additional external requests.
type surge struct {
	service         *service
	tracesPerSecond float64
	times           model.TimeRange
}

// incidentPlanner holds the state of one PlanIncident call.
type incidentPlanner struct {
	*random
	fleet    *Fleet
	options  IncidentOptions
	times    model.TimeRange
	incident *Incident
	path     []*service // From the first faulty service up to the symptom service.
	changed  []*service // The services that have a fault or a release.
}

// PlanIncident returns the incident that options determines. Half of the incidents with a cause also contain a harmless
// release in the scope of the symptom service, within 30 s of the onset.
func (f *Fleet) PlanIncident(options IncidentOptions) (*Incident, error) {
	isFault := slices.Contains(FaultScenarios, options.Scenario)
	if all := slices.Concat(FaultScenarios, ControlScenarios, WideScenarios); !slices.Contains(all, options.Scenario) {
		return nil, model.Errorf(model.CodeInvalidArgument, "scenario=%q is not one of %v", options.Scenario, all)
	}
	p := &incidentPlanner{
		random:   newRandom(f.config.Seed, purposeIncident, options.Seed),
		fleet:    f,
		options:  options,
		times:    model.TimeRange{Start: int64(options.Onset), End: math.MaxInt64},
		incident: &Incident{Scenario: options.Scenario, Onset: options.Onset, Causes: []Cause{}},
	}
	if options.Duration > 0 {
		p.times.End = p.times.Start + int64(options.Duration)
	}
	if slices.Contains(WideScenarios, options.Scenario) {
		return p.planWideIncident()
	}
	target := p.drawTarget(options.Scenario, f.services)
	p.drawPath(target)
	symptom := p.path[len(p.path)-1]
	if isFault {
		p.addFault(options.Scenario, target)
	}
	if options.Scenario == ScenarioHarmlessRelease || (isFault && p.drawBool(0.5)) {
		if candidates := p.selectUnchanged(symptom.listScope()); len(candidates) > 0 {
			p.addHarmlessRelease(drawElement(p.random, candidates))
		}
	}
	p.incident.SymptomService = symptom.name
	return p.incident, nil
}

func (p *incidentPlanner) selectUnchanged(services []*service) []*service {
	return selectElements(services, func(s *service) bool { return !slices.Contains(p.changed, s) })
}

// drawTarget draws from the busier two thirds of the candidates that suit the scenario, so that the fault affects
// enough requests to be observable.
func (p *incidentPlanner) drawTarget(scenario Scenario, candidates []*service) *service {
	narrow := func(isSuitable func(*service) bool) {
		if suitable := selectElements(candidates, isSuitable); len(suitable) > 0 {
			candidates = suitable
		}
	}
	hasPeer := func(isSuitable func(*peer) bool) func(*service) bool {
		return func(s *service) bool { return slices.ContainsFunc(s.peers, isSuitable) }
	}
	switch scenario {
	case ScenarioSlowDependency, ScenarioFailingDependency:
		narrow(hasPeer(func(edge *peer) bool { return edge.callee == nil }))
	case ScenarioRetryAmplification:
		narrow(hasPeer(func(edge *peer) bool { return edge.callee != nil }))
	case ScenarioBadZone, ScenarioCrossServiceZone:
		narrow(func(s *service) bool { return len(s.hosts) >= 2*zoneCount })
	case ScenarioNoisyNeighbor:
		narrow(func(s *service) bool { return s.burstPeriodNanos != 0 })
	default:
	}
	narrow(func(s *service) bool { return (len(s.callers) == 0) == (scenario == ScenarioTrafficSurge) })
	candidates = slices.SortedStableFunc(slices.Values(candidates), func(a, b *service) int {
		return cmp.Compare(b.requestRate, a.requestRate)
	})
	return drawElement(p.random, candidates[:(2*len(candidates)+2)/3])
}

// drawPath follows the busiest inbound edge for one to three hops.
func (p *incidentPlanner) drawPath(target *service) {
	p.path = []*service{target}
	for hopCount := 1 + p.IntN(3); hopCount > 0 && len(target.callers) > 0; hopCount-- {
		target = findBusiestEdge(target.callers).caller
		p.path = append(p.path, target)
	}
}

func findBusiestEdge(edges []*peer) *peer {
	return slices.MaxFunc(edges, func(a, b *peer) int { return cmp.Compare(a.callRate, b.callRate) })
}
