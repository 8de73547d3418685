package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// variation is a property of real fleets that makes a case harder but leaves its answer determined.
type variation string

const (
	weakSymptom     variation = "weak_symptom"     // a third of the errors and added latency
	earlyOnset      variation = "early_onset"      // the fault starts between non-adjacent windows
	olderBaseline   variation = "older_baseline"   // a non-adjacent baseline has other hosts and versions
	replacedHosts   variation = "replaced_hosts"   // an upgrade changes host.name
	exactWindows    variation = "exact_windows"    // no data outside the windows
	toleratedErrors variation = "tolerated_errors" // callers succeed although a call failed
	parallelCalls   variation = "parallel_calls"   // the calls of a request overlap
	retriedCalls    variation = "retried_calls"    // the target's callers make up to three attempts
	callDeadlines   variation = "call_deadlines"   // the target's callers time out
	entryAttribute  variation = "entry_attribute"  // only the entry point and the target record the attribute
	manyValues      variation = "many_values"      // the attribute has 20 values
	// one host is always slow and one attribute value always fails more
	chronicOutliers   variation = "chronic_outliers"
	clockSkew         variation = "clock_skew"         // host clocks differ by up to 300 ms
	noSpanKinds       variation = "no_span_kinds"      // spans have no kind
	databasePeers     variation = "database_peers"     // a dependency's spans also have the lower-priority attributes
	callerPools       variation = "caller_pools"       // pools fill in services whose requests are slow
	fewHosts          variation = "few_hosts"          // a host fault may have a single healthy host as its control
	noisyNeighbor     variation = "noisy_neighbor"     // a service outside the scope has a CPU fault
	internalSpans     variation = "internal_spans"     // an internal span lies between an entry and its calls
	warningLogs       variation = "warning_logs"       // the log fault has severity warn
	symptomAtCaller   variation = "symptom_at_caller"  // the investigation starts at the target's caller
	earlierDeployment variation = "earlier_deployment" // the target was released harmlessly well before the onset
	// services share machines, and a host fault affects all services of one
	sharedHosts     variation = "shared_hosts"
	dailyPeak       variation = "daily_peak"       // a non-adjacent baseline has half or twice the traffic
	processPauses   variation = "process_pauses"   // each host pauses for 300 ms about every 20 s
	driftingGauges  variation = "drifting_gauges"  // memory is a sawtooth and the backlog a random walk
	startupWarnings variation = "startup_warnings" // a new version logs warnings and is slower for its first 3 s
	targetCanary    variation = "target_canary"    // the harmless release is a canary of the faulty service
	transientFault  variation = "transient_fault"  // the fault ends before the window does
	sampledTraces   variation = "sampled_traces"   // a quarter of the traces is kept
	noTraces        variation = "no_traces"        // only logs and metrics are sent
)

var variations = []variation{
	weakSymptom, earlyOnset, olderBaseline, replacedHosts, exactWindows, toleratedErrors, parallelCalls,
	retriedCalls, callDeadlines,
	entryAttribute, manyValues, chronicOutliers, clockSkew, noSpanKinds, databasePeers, callerPools,
	fewHosts, noisyNeighbor,
	internalSpans, warningLogs, symptomAtCaller, earlierDeployment, sharedHosts, dailyPeak,
	processPauses, driftingGauges,
	startupWarnings, targetCanary, transientFault, sampledTraces, noTraces,
}

func drawVariations(random *rand.Rand, probability float64) []variation {
	return slices.DeleteFunc(slices.Clone(variations), func(variation) bool { return random.Float64() >= probability })
}

func (c *incident) hasVariation(v variation) bool { return slices.Contains(c.variations, v) }

func (c *incident) hasAdjacentWindows() bool { return c.baseline.End.Equal(c.current.Start) }

// hasManyRequests reports whether the fault has enough requests to stay detectable when a variation dilutes it.
func (c *incident) hasManyRequests() bool {
	return c.requestRate*c.current.End.Sub(c.onset).Seconds() > 1000
}

// shareHosts puts the n-th host of every service on the n-th machine. The fault of the host scenario spreads to the
// machine.
func (c *incident) shareHosts() {
	machines := map[string]string{}
	for _, s := range c.services {
		for index, h := range s.hosts {
			machines[h.name] = fmt.Sprint("metal-", index)
			h.name = machines[h.name]
		}
	}
	for _, expected := range c.expected {
		if name, exists := expected.Attributes["host.name"]; exists {
			expected.Attributes["host.name"] = machines[name]
		}
	}
	if c.scenario != "host" {
		return
	}
	original := c.faults[0]
	c.expected[0].Services = nil
	isAffected := func(s *service) bool { return len(s.hosts) > slices.Index(c.target.hosts, original.host) }
	for _, s := range c.services {
		if !isAffected(s) {
			continue
		}
		spread := original
		spread.service, spread.host = s, s.hosts[slices.Index(c.target.hosts, original.host)]
		c.faults = append(c.faults, spread)
		if !slices.ContainsFunc(c.services, func(other *service) bool {
			return isAffected(other) && s.isCallerOf(other)
		}) {
			c.expected[0].Services = append(c.expected[0].Services, s.name)
		}
	}
}

// getExtraLatency returns the time that a request to h waits for a pause or a cold start.
func (c *incident) getExtraLatency(h *host, at time.Time) (latency time.Duration) {
	const pause, warmUp = 300 * time.Millisecond, 3 * time.Second
	if period := scaleDuration(20*time.Second, h.latencyFactor); c.hasVariation(processPauses) {
		latency = max(0, pause-time.Duration(at.UnixNano())%period)
	}
	if c.hasVariation(startupWarnings) && h.isUpgraded(at) && at.Sub(h.upgradeTime) < warmUp {
		latency += h.service.latency
	}
	return latency
}

// isFaultOver reports whether a transient fault has ended.
func (c *incident) isFaultOver(at time.Time) bool {
	return c.hasVariation(transientFault) && c.current.End.Sub(at) < c.current.End.Sub(c.current.Start)/4
}

// varyFleet applies the variations that a scenario builds on.
func (c *incident) varyFleet() {
	if c.hasVariation(earlyOnset) && !c.hasAdjacentWindows() {
		c.onset = c.current.Start.Add(-time.Minute)
	}
	if c.hasVariation(manyValues) && c.hasManyRequests() {
		c.domain.attributeValues = nil
		for index := range 20 {
			c.domain.attributeValues = append(c.domain.attributeValues, fmt.Sprint("acct-", 7000+index))
		}
	}
	if c.hasVariation(symptomAtCaller) {
		c.symptomService = c.target.parent.name
	}
	if c.hasVariation(dailyPeak) && !c.hasAdjacentWindows() && c.scenario != "traffic" {
		c.baselineRateRatio = pickElement(c.random, []float64{0.5, 2})
	}
	// Without spans nothing records the attribute, the dependencies or the calls.
	isVisibleWithoutSpans := slices.Contains([]string{"canary_release", "host", "cpu", "memory", "logs_only",
		"metrics_only", "control", "control_release"}, c.scenario)
	c.variations = slices.DeleteFunc(c.variations, func(v variation) bool {
		return (v == noTraces && !isVisibleWithoutSpans) || (v == sampledTraces && !c.hasManyRequests()) ||
			(v == transientFault && (!c.hasManyRequests() || c.scenario == "late_signal"))
	})
	if c.hasVariation(noTraces) {
		c.hasMetrics, c.symptomService = true, ""
	}
}

// varyFaults applies the variations that depend on the scenario.
func (c *incident) varyFaults() {
	if c.hasVariation(symptomAtCaller) &&
		slices.Contains([]string{"zone", "traffic", "two_faults", "late_signal"}, c.scenario) {
		c.symptomService = c.services[0].name
	}
	if c.hasVariation(sharedHosts) {
		c.shareHosts()
	}
	if c.hasVariation(weakSymptom) && c.hasManyRequests() {
		for index := range c.faults {
			f := &c.faults[index]
			f.errorRate, f.addedLatency, f.logRate = f.errorRate/3, f.addedLatency/3, f.logRate/3
		}
	}
	if c.hasVariation(chronicOutliers) {
		for _, s := range c.services {
			pickElement(c.random, s.hosts).latencyFactor = 2.5
		}
	}
	if c.hasVariation(noisyNeighbor) && c.symptomService != "" && c.lateSignal == "" {
		neighbor := &service{name: "report-builder", version: "r1", cpu: 0.2, memoryMebibytes: 300}
		c.growHosts(c.random, neighbor, 2)
		c.services = append(c.services, neighbor)
		c.faults = append(c.faults, fault{service: neighbor, resource: "cpu"})
	}
	isUpgraded := func(h *host) bool { return !h.upgradeTime.IsZero() }
	if c.hasVariation(earlierDeployment) && !slices.ContainsFunc(c.target.hosts, isUpgraded) &&
		c.onset.Sub(c.current.Start) > 45*time.Second {
		for _, h := range c.target.hosts {
			h.upgradeTime = c.current.Start
		}
	}
	if c.hasVariation(clockSkew) {
		for _, s := range c.services {
			for _, h := range s.hosts {
				h.clockOffset = scaleDuration(time.Millisecond, drawUniform(c.random, -150, 150))
			}
		}
	}
}

// getDeadline returns the time after which a call is abandoned, or 0.
func (c *incident) getDeadline(outgoingCall call) time.Duration {
	if !c.hasVariation(callDeadlines) || outgoingCall.callee != c.target || !c.hasClientSpans {
		return 0
	}
	return 5 * c.target.getTypicalLatency()
}

func (s *service) getTypicalLatency() time.Duration {
	latency := s.latency
	for _, outgoingCall := range s.calls {
		if outgoingCall.callee != nil {
			latency += outgoingCall.callee.getTypicalLatency()
		} else {
			latency += outgoingCall.dependency.latency
		}
	}
	return latency
}

// identity is the host name and the version that a record reports.
type identity struct {
	host          *host
	name, version string
}

func (c *incident) getIdentity(h *host, at time.Time) identity {
	switch {
	case c.hasVariation(olderBaseline) && at.Before(c.current.Start.Add(-30*time.Minute)):
		return identity{h, h.name + "-old", "r42"}
	case h.isUpgraded(at) && c.hasVariation(replacedHosts) &&
		!slices.ContainsFunc(c.faults, func(f fault) bool { return f.host == h }):
		return identity{h, h.name + "-new", h.service.nextVersion}
	case h.isUpgraded(at):
		return identity{h, h.name, h.service.nextVersion}
	default:
		return identity{h, h.name, h.service.version}
	}
}
