package main

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/loadgen"
)

const (
	// visibilityDelay is the age of a span that a new snapshot is sure to have: a flush of 5 s, and 2 s of freshness.
	visibilityDelay = 7 * time.Second
	// windowRounding is how far outside its window an investigation can read, because rollups have cells of 10 s.
	windowRounding = 10 * time.Second
	// recoveryDelay is how long after its end a fault may still be named. A wide one has wideRecoveryDelay, because it
	// reaches services whose requests are too sparse to show its end soon.
	recoveryDelay     = 2 * time.Minute
	wideRecoveryDelay = 10 * time.Minute
	// plainFailureCount is the expected failures in one service from which a wide fault must be found, and
	// minWideOverlap the least time for that.
	plainFailureCount = 30
	minWideOverlap    = 5 * time.Second
	// plainSegmentCount is the expected bad requests from which the fault of a loadgen.Segment must be found. Below it,
	// the actual number is often within what chance gives in one of thousands of services.
	plainSegmentCount = 10
	neverRequired     = time.Duration(math.MaxInt64)
)

// injectedFault is an incident with one cause.
type injectedFault struct {
	*loadgen.Incident
	start, end time.Time // A zero end means that it persists.
	// minOverlap is the time of a window from which the cause must be found. A wide fault derives it from FailureRates.
	minOverlap time.Duration
}

func (f *injectedFault) isWide() bool { return f.FailureRates != nil }

// isTooSparse reports whether f is that of a segment, and has under plainSegmentCount expected bad requests in overlap.
func (f *injectedFault) isTooSparse(overlap time.Duration) bool {
	return f.Segment != nil && f.Segment.GetBadRate()*overlap.Seconds() < plainSegmentCount
}

func (f *injectedFault) hasEnded(now time.Time) bool { return !f.end.IsZero() && f.end.Before(now) }

func (f *injectedFault) isActive(now time.Time) bool { return f.start.Before(now) && !f.hasEnded(now) }

// getMinOverlap returns minOverlap for the records of service. isAffected is false if the fault does not act there.
func (f *injectedFault) getMinOverlap(service loadgen.ServiceInfo) (minOverlap time.Duration, isAffected bool) {
	if !f.isWide() {
		name := f.Causes[0].Service
		return f.minOverlap, service.Name == name || slices.Contains(service.Dependencies, name)
	}
	rate, isAffected := f.FailureRates[service.Name]
	if seconds := plainFailureCount / rate; seconds < time.Hour.Seconds() {
		return max(minWideOverlap, time.Duration(seconds*float64(time.Second))), isAffected
	}
	return neverRequired, isAffected
}

// scopedFault is a fault that acts in the scope of a service.
type scopedFault struct {
	*injectedFault
	scopeMinOverlap time.Duration // The least of the services in scope.
	ownMinOverlap   time.Duration // For a named symptom of the service itself.
}

// groundTruth decides which answers are correct. It is immutable.
type groundTruth struct {
	load            *workload
	faultsByService map[string][]scopedFault // The empty name is the whole fleet.
}

func newGroundTruth(load *workload) groundTruth {
	truth := groundTruth{load, map[string][]scopedFault{}}
	services := load.fleet.ListServices()
	for _, fault := range load.faults {
		minOverlaps, fleetMinOverlap := map[string]time.Duration{}, neverRequired
		for _, service := range slices.Backward(services) { // Callees precede their callers.
			own, isInScope := fault.getMinOverlap(service)
			if !isInScope {
				own = neverRequired
			}
			scoped := scopedFault{fault, own, neverRequired}
			if fault.isWide() { // Another fault need not fail requests, which a named symptom asks about.
				scoped.ownMinOverlap = own
			}
			for _, callee := range service.Callees {
				if minOverlap, ok := minOverlaps[callee]; ok {
					scoped.scopeMinOverlap, isInScope = min(scoped.scopeMinOverlap, minOverlap), true
				}
			}
			if isInScope {
				minOverlaps[service.Name], fleetMinOverlap = scoped.scopeMinOverlap, min(fleetMinOverlap, own)
				truth.faultsByService[service.Name] = append(truth.faultsByService[service.Name], scoped)
			}
		}
		truth.faultsByService[""] = append(truth.faultsByService[""],
			scopedFault{fault, fleetMinOverlap, neverRequired})
	}
	return truth
}

// expectation is the causes that an answer can name.
type expectation struct {
	required []loadgen.Cause
	// optional causes are in scope, but too young, too sparse or over. Any verdict is then correct.
	optional []loadgen.Cause
	// sparse causes are optional only because they have too few bad requests.
	sparse []loadgen.Cause
	// tolerated causes are wide faults that have ended recently, or that can change the traffic into the scope. An
	// answer without them must be that of a healthy scope.
	tolerated []loadgen.Cause
}

// getOverlap returns the time of fault that counts towards its minimum overlap, and whether an answer to request that
// arrives at now can name it at all.
func getOverlap(fault *injectedFault, request plannedRequest, now time.Time) (overlap time.Duration, canName bool) {
	window := request.Current
	if window.IsZero() {
		if fault.hasEnded(now) {
			return 0, !fault.hasEnded(request.drawnAt.Add(-recoveryDelay))
		}
		return request.drawnAt.Sub(fault.start) - visibilityDelay, fault.start.Before(now)
	}
	start, end := slices.MaxFunc([]time.Time{window.Start, fault.start}, time.Time.Compare), window.End
	if fault.hasEnded(end) {
		end = fault.end
	}
	if overlap = end.Sub(start); fault.hasEnded(window.End) && 2*overlap < window.End.Sub(window.Start) {
		overlap = 0
	}
	return overlap, fault.start.Before(window.End.Add(windowRounding)) &&
		!fault.hasEnded(window.Start.Add(-windowRounding))
}

func (t groundTruth) getExpectation(request plannedRequest, now time.Time) (expected expectation) {
	for _, fault := range t.faultsByService[request.Service] {
		minOverlap := fault.scopeMinOverlap
		if !request.Symptom.IsZero() {
			minOverlap = fault.ownMinOverlap
		}
		switch overlap, canName := getOverlap(fault.injectedFault, request, now); {
		case overlap > minOverlap && !fault.isTooSparse(overlap):
			expected.required = append(expected.required, fault.Causes[0])
		case overlap > minOverlap:
			expected.optional, expected.sparse = append(expected.optional, fault.Causes[0]), append(expected.sparse, fault.Causes[0])
		case canName:
			expected.optional = append(expected.optional, fault.Causes[0])
		}
	}
	for _, fault := range t.load.faults {
		_, canName := getOverlap(fault, request, now)
		isRecent := request.Current.IsZero() && fault.start.Before(now) && !fault.hasEnded(now.Add(-wideRecoveryDelay))
		if fault.isWide() && (canName || isRecent) {
			expected.tolerated = append(expected.tolerated, fault.Causes[0])
		}
	}
	return expected
}

// hasHealthyVerdict reports whether result is correct for a scope without an incident. With --log-delay, no_anomaly
// must not extend over logs that have not been sent, and a result may wait for them instead.
func (t groundTruth) hasHealthyVerdict(result client.Investigation, now time.Time) bool {
	if t.load.logDelay == 0 {
		return result.Verdict == client.VerdictNoAnomaly
	}
	if result.Verdict == client.VerdictNoAnomaly {
		return now.Sub(result.Current.End) >= t.load.logDelay
	}
	return slices.ContainsFunc(result.Coverage, func(coverage client.WindowCoverage) bool {
		return coverage.Signal == client.Logs
	})
}

// omitsSparseCause reports whether result lacks a cause that is optional only because it has too few bad requests.
func (t groundTruth) omitsSparseCause(request plannedRequest, result client.Investigation, now time.Time) bool {
	return request.earlierResult == nil && slices.ContainsFunc(t.getExpectation(request, now).sparse,
		func(cause loadgen.Cause) bool { return !slices.ContainsFunc(result.Causes, cause.MatchesReported) })
}

// statesDetectionLimit reports whether result gives the size of a fault that can be missing from it.
func statesDetectionLimit(result client.Investigation) bool {
	hasLimit := func(text string) bool {
		return strings.Contains(text, "smallest detectable") && !strings.Contains(text, "detectable change is unknown")
	}
	return hasLimit(result.Summary) || slices.ContainsFunc(result.Gaps, hasLimit)
}

// checkAnswer requires every required cause, and no cause in a service without an expected one that the answer names
// correctly. An answer without a cause needs an optional cause or hasHealthyVerdict. One without a sparse cause
// must state its detection limit.
func (t groundTruth) checkAnswer(request plannedRequest, result client.Investigation, now time.Time) error {
	if request.earlierResult != nil {
		return compareBodies(*request.earlierResult, result)
	}
	expected := t.getExpectation(request, now)
	isNamed := func(cause loadgen.Cause) bool { return slices.ContainsFunc(result.Causes, cause.MatchesReported) }
	missing := slices.DeleteFunc(slices.Clone(expected.required), isNamed)
	var unexpectedCauses []string
	for _, reported := range result.Causes {
		if !slices.ContainsFunc(slices.Concat(expected.required, expected.optional, expected.tolerated),
			func(cause loadgen.Cause) bool {
				return cause.MatchesReported(reported) || (cause.Service == reported.Service && isNamed(cause))
			}) {
			unexpectedCauses = append(unexpectedCauses,
				fmt.Sprintf("%s in %s: %s", reported.Kind, reported.Service, reported.Summary))
		}
	}
	if !statesDetectionLimit(result) {
		missing = append(missing, slices.DeleteFunc(expected.sparse, isNamed)...)
	}
	if len(missing)+len(unexpectedCauses) == 0 &&
		(len(result.Causes)+len(expected.optional) > 0 || t.hasHealthyVerdict(result, now)) {
		return nil
	}
	return fmt.Errorf("id=%s kind=%q service=%q: verdict=%s, missing=%v, unexpected=%.300q, gaps=%.300q",
		result.ID, request.kind, request.Service, result.Verdict, missing, unexpectedCauses, result.Gaps)
}
