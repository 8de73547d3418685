package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
)

// waitReason is why a service is inconclusive. A higher value is stronger evidence of missing records.
type waitReason int

const (
	waitNone      waitReason = iota
	waitUndecided            // It has too few records to bound the traffic of its unaccounted instances.
	waitUncovered
	waitLagging
)

// maxWaitingShares has the share of all services that can wait for each reason, or a stronger one, in a result with no_anomaly.
var maxWaitingShares = [...]float64{waitUndecided: 0.3, waitUncovered: 0.1, waitLagging: 0.02}

// ServiceVerdict is a message of the HTTP API.
type ServiceVerdict = client.ServiceVerdict

// serviceCoverage is the coverage of all signals of a service that waits for records, or has unaccounted instances.
type serviceCoverage struct {
	ServiceVerdict
	reason         waitReason
	coveredThrough int64
	lastStopTime   int64
	// settledBound is without the instances that stopped after coveredThrough, and bound is with them.
	settledBound, bound coverage.TrafficBound
}

// scopeCoverage is the coverage of the current window for all services in scope.
type scopeCoverage struct {
	services            []*serviceCoverage // By descending waitReason.
	waitingCount        int
	hasUnlistedWaiting  bool  // Further services wait, whose names are unknown.
	coveredThrough      int64 // By the services that do not wait.
	pendingFrom         int64 // The lowest coverage.Coverage.PendingFrom, or the window's end.
	isEstimated         bool
	oldUnaccountedCount int
}

// isAwaited reports whether entry forbids no_anomaly for its service. An open-ended window ends where records are not yet due.
func (a *Analysis) isAwaited(entry *coverage.Coverage) bool {
	return !entry.Complete && (entry.Status != coverage.StatusNotYetDue || !a.IsOpenEnded || entry.CoveredThrough <= a.Current.Start)
}

func (a *Analysis) summarizeCoverage() *scopeCoverage {
	result, servicesByName := &scopeCoverage{coveredThrough: a.Current.End, pendingFrom: a.Current.End}, map[string]*serviceCoverage{}
	hasLateSource := false
	for index := range a.Coverage {
		entry := &a.Coverage[index]
		result.isEstimated = result.isEstimated || entry.IsEstimated
		result.pendingFrom = min(result.pendingFrom, cmp.Or(entry.PendingFrom, a.Current.End))
		hasLateSource = hasLateSource || entry.LateSource != ""
		result.oldUnaccountedCount += entry.OldUnaccountedCount
		result.hasUnlistedWaiting = result.hasUnlistedWaiting || entry.OmittedCount > 0 && a.isAwaited(entry)
		if entry.Complete && entry.UnaccountedCount == 0 {
			continue
		}
		if entry.OmittedCount > 0 { // It stands for other services, also if its own waits.
			result.coveredThrough = min(result.coveredThrough, entry.CoveredThrough)
		}
		service := servicesByName[entry.Service]
		if service == nil {
			service = &serviceCoverage{coveredThrough: a.Current.End, ServiceVerdict: ServiceVerdict{
				Service: entry.Service, WaitingFor: []string{}, Unaccounted: []string{},
			}}
			servicesByName[entry.Service], result.services = service, append(result.services, service)
		}
		service.addSignal(entry, a.isAwaited(entry))
	}
	for _, service := range result.services {
		if service.isWaiting() {
			result.waitingCount++
		} else {
			result.coveredThrough = min(result.coveredThrough, service.coveredThrough)
		}
	}
	// While the hosts of other services are on time, a few seconds less make an open-ended window complete.
	if a.IsOpenEnded && !hasLateSource && result.pendingFrom > a.Current.Start {
		result.coveredThrough = min(result.coveredThrough, result.pendingFrom)
	}
	result.services = slices.DeleteFunc(result.services, func(s *serviceCoverage) bool { return !s.isWaiting() && s.UnaccountedCount == 0 })
	slices.SortFunc(result.services, func(left, right *serviceCoverage) int {
		return cmp.Or(cmp.Compare(right.getRank(), left.getRank()), cmp.Compare(left.Service, right.Service))
	})
	return result
}

func (s *serviceCoverage) isWaiting() bool { return s.reason != waitNone }

func (s *serviceCoverage) getRank() float64 { return 2*float64(s.reason) + s.settledBound.MissingShare }

func getWaitReason(awaited *coverage.Coverage) waitReason {
	var evidentShare float64
	for _, stop := range awaited.Stops {
		if !stop.IsUndecided {
			evidentShare += stop.Bound.MissingShare
		}
	}
	switch {
	case awaited.Status == coverage.StatusLagging:
		return waitLagging
	case awaited.Status == coverage.StatusUnaccounted && evidentShare <= coverage.MaxMissingShare && awaited.TimelyCount > 0:
		return waitUndecided
	default:
		return waitUncovered
	}
}

func (s *serviceCoverage) addSignal(entry *coverage.Coverage, isAwaited bool) {
	if !entry.Complete {
		s.coveredThrough = min(s.coveredThrough, entry.CoveredThrough)
	}
	if isAwaited {
		s.reason = max(s.reason, getWaitReason(entry))
		s.WaitingFor = appendSources(s.WaitingFor, entry.Lagging, entry.Unaccounted, entry.NotYetDue)
	}
	s.Unaccounted, s.lastStopTime = appendSources(s.Unaccounted, entry.Unaccounted), max(s.lastStopTime, entry.LastStopTime)
	s.UnaccountedCount = max(s.UnaccountedCount, entry.UnaccountedCount, len(s.Unaccounted))
	raiseBound := func(bound *coverage.TrafficBound, other coverage.TrafficBound) {
		bound.EarlierShare, bound.MissingShare = max(bound.EarlierShare, other.EarlierShare), max(bound.MissingShare, other.MissingShare)
	}
	raiseBound(&s.settledBound, entry.SumBounds(false))
	raiseBound(&s.bound, entry.SumBounds(true))
}

// appendSources appends the names of the origins that names lacks.
func appendSources(names []string, origins ...[]coverage.SourceProgress) []string {
	for _, list := range origins {
		for _, origin := range list {
			if !slices.Contains(names, origin.Source) {
				names = append(names, origin.Source)
			}
		}
	}
	return names
}

// permitsNoAnomaly reports whether few enough services wait. A result for one service needs all in its scope.
func (a *Analysis) permitsNoAnomaly(scope *scopeCoverage) bool {
	if a.Scope.Root != "" {
		return scope.waitingCount == 0
	}
	for index, service := range scope.services[:scope.waitingCount] {
		if float64(index+1) > maxWaitingShares[service.reason]*float64(len(a.Scope.Services)) {
			return false
		}
	}
	return !scope.hasUnlistedWaiting
}

// describeHealthyScope returns the summary of the verdict no_anomaly.
func (a *Analysis) describeHealthyScope(scope *scopeCoverage) string {
	summary := fmt.Sprintf("No degradation in the %d services in scope", len(a.Scope.Services))
	if scope.waitingCount > 0 {
		summary = fmt.Sprintf("No degradation in %d of the %d services in scope", len(a.Scope.Services)-scope.waitingCount, len(a.Scope.Services))
	}
	accepted := scope.services[scope.waitingCount:]
	switch {
	case scope.coveredThrough < a.Current.End:
		summary += fmt.Sprintf(" through %s, where coverage ends", FormatClock(scope.coveredThrough))
	case len(accepted) > 0:
	case scope.pendingFrom < a.Current.End:
		summary += ", whose known sources have covered the window"
	case scope.isEstimated:
		summary += ", whose sources are estimated to have covered the window"
	default:
		summary += ", whose sources have all covered the window"
	}
	if len(accepted) > 0 {
		summary += fmt.Sprintf("; at most %s of a service's traffic can be missing with %s, unless the demand or the unaccounted share has risen",
			formatShare(accepted[0].settledBound.MissingShare), describeUnaccounted(accepted))
	}
	summary += "."
	if scope.coveredThrough < a.Current.End {
		summary += " The records that have arrived for the time until " + FormatClock(a.Current.End) + " show none either."
	}
	if scope.waitingCount > 0 {
		summary += " The others are inconclusive: " + scope.describeWaiting() + "."
	}
	return summary
}

func describeUnaccounted(services []*serviceCoverage) string {
	instanceCount := 0
	for _, service := range services {
		instanceCount += service.UnaccountedCount
	}
	if instanceCount == 1 {
		return "1 unaccounted instance"
	}
	return fmt.Sprintf("%d unaccounted instances", instanceCount)
}

// describeWaiting returns a list such as "ledger waits for ledger-3, tax waits for tax-1 and 4 more".
func (s *scopeCoverage) describeWaiting() string {
	clauses := make([]string, s.waitingCount)
	for index, service := range s.services[:s.waitingCount] {
		switch names := service.WaitingFor; len(names) {
		case 0:
			clauses[index] = service.Service + " waits for records"
		case 1:
			clauses[index] = service.Service + " waits for " + names[0]
		default:
			clauses[index] = service.Service + " waits for instances such as " + names[0]
		}
	}
	return formatList(clauses)
}

// roundShare rounds up to a tenth of a percent, so that a bound stays one.
func roundShare(share float64) float64 {
	const tolerance = 1e-9 // Of floating-point arithmetic.
	return max(math.Ceil(1000*share-tolerance), 0) / 1000
}

func formatShare(share float64) string { return formatQuantity(roundShare(share), detect.UnitRatio) }

// listIncompleteCoverage returns the signals that have not covered the window. With only awaited ones, it omits those that
// end an open-ended window earlier.
func (a *Analysis) listIncompleteCoverage(hasOnlyAwaited bool) (entries []Coverage, omittedCount int) {
	entries = []Coverage{}
	for index := range a.Coverage {
		entry := &a.Coverage[index]
		if entry.Complete || hasOnlyAwaited && !a.isAwaited(entry) {
			continue
		}
		omittedCount += entry.OmittedCount
		entries = append(entries, Coverage{
			Service: entry.Service, Signal: convertSignal(entry.Signal), Status: entry.Status.String(),
			LaggingSources: appendSources([]string{}, entry.Lagging, entry.Unaccounted, entry.NotYetDue),
			CoveredThrough: model.Time(entry.CoveredThrough).UTC(),
			LagSeconds:     RoundFigure(max(0, float64(a.Current.End)-float64(entry.CoveredThrough)) / float64(time.Second)),
		})
	}
	if len(entries) > maxCoverageLength || omittedCount > 0 {
		statuses := []string{coverage.StatusLagging.String(), coverage.StatusUnaccounted.String(), coverage.StatusNotYetDue.String()}
		slices.SortStableFunc(entries, func(left, right Coverage) int {
			return cmp.Or(slices.Index(statuses, left.Status)-slices.Index(statuses, right.Status),
				left.CoveredThrough.Compare(right.CoveredThrough))
		})
	}
	return entries[:min(len(entries), maxCoverageLength)], omittedCount + max(len(entries)-maxCoverageLength, 0)
}

// addCoverage adds scope to a result that has its verdict, and returns the gaps that state it. hasOtherDoubt means that no
// service can have the verdict no_anomaly.
func (a *Analysis) addCoverage(result *Result, scope *scopeCoverage, hasOtherDoubt bool) (gaps []string) {
	isHealthy := result.Verdict == VerdictNoAnomaly
	if isHealthy {
		result.Current.End = model.Time(scope.coveredThrough).UTC()
	}
	var omittedCount int
	if result.Coverage, omittedCount = a.listIncompleteCoverage(isHealthy); omittedCount > 0 {
		gaps = append(gaps, fmt.Sprintf("%d more signals, which lag less, are incomplete.", omittedCount))
	}
	switch {
	case len(result.Coverage) > 0 || a.Expiry != "" || scope.pendingFrom < result.Current.End.UnixNano():
		result.Completeness = client.CompletenessIncomplete
	case scope.isEstimated || len(a.Scope.Services) == 0:
		result.Completeness = client.CompletenessEstimated
	default:
		result.Completeness = client.CompletenessComplete
	}
	if scope.oldUnaccountedCount > 0 {
		gaps = append(gaps, fmt.Sprintf("%d origins have been unaccounted since over an hour before the window, and count in "+
			"no bound. If their instances still run, their records are missing.", scope.oldUnaccountedCount))
	}
	if unlisted := scope.services[min(len(scope.services), max(maxCoverageLength, scope.getListedWaitingCount(isHealthy))):]; len(unlisted) > 0 {
		scope.services = scope.services[:len(scope.services)-len(unlisted)]
		gaps = append(gaps, fmt.Sprintf("%d more services, with %s, are not listed. The origins of the snapshot have all.",
			len(unlisted), describeUnaccounted(unlisted)))
	}
	gaps = append(gaps, a.describeIncompleteSignals(result.Coverage, scope)...)
	result.Services = []ServiceVerdict{}
	for _, service := range scope.services {
		bound := service.bound
		if isHealthy && !service.isWaiting() {
			bound = service.settledBound
		}
		service.EarlierShare, service.MissingShare = roundShare(bound.EarlierShare), roundShare(bound.MissingShare)
		service.Verdict = selectServiceVerdict(result, service, hasOtherDoubt)
		service.CoveredThrough = model.Time(service.coveredThrough).UTC()
		result.Services, result.MissingShare = append(result.Services, service.ServiceVerdict), max(result.MissingShare, service.MissingShare)
		if service.UnaccountedCount > 0 {
			gaps = append(gaps, service.describeStops(bound))
		}
	}
	return gaps
}

// getListedWaitingCount returns the number of waiting services that a result must name whatever its length.
func (s *scopeCoverage) getListedWaitingCount(isHealthy bool) int {
	if isHealthy {
		return s.waitingCount
	}
	return 0
}

func selectServiceVerdict(result *Result, service *serviceCoverage, hasOtherDoubt bool) string {
	switch {
	case slices.ContainsFunc(result.Causes, func(cause Cause) bool { return cause.Service == service.Service }):
		return VerdictCauseFound
	case service.isWaiting() || hasOtherDoubt:
		return VerdictInconclusive
	default:
		return VerdictNoAnomaly
	}
}

// describeStops does not assert a stop, because the first deliveries of a late instance equal the backlog of a stopped one.
func (s *serviceCoverage) describeStops(bound coverage.TrafficBound) string {
	names := slices.Grow(slices.Clone(s.Unaccounted), s.UnaccountedCount)[:s.UnaccountedCount] // Only the first are printed.
	text := fmt.Sprintf("%s of %s can have ended or be late: records after %s have not arrived, and no fact accounts for that.",
		formatList(names), s.Service, FormatClock(s.lastStopTime))
	if bound.EarlierShare == 0 {
		return text
	}
	return text + fmt.Sprintf(" That was up to %s of the traffic. Unless the demand or that share has risen, at most %s is missing.",
		formatShare(bound.EarlierShare), formatShare(bound.MissingShare))
}

func (a *Analysis) describeIncompleteSignals(incomplete []Coverage, scope *scopeCoverage) (gaps []string) {
	dueTime := min(scope.coveredThrough, scope.pendingFrom)
	for _, entry := range incomplete {
		if entry.Status == coverage.StatusNotYetDue.String() {
			dueTime = min(dueTime, entry.CoveredThrough.UnixNano())
			continue
		}
		if entry.Status == coverage.StatusLost.String() { // An omission states that.
			continue
		}
		reason := "a shard has not reported since"
		if len(entry.LaggingSources) > 0 {
			reason = "waiting for " + formatList(entry.LaggingSources)
		}
		gaps = append(gaps, fmt.Sprintf("The %s of %s are covered only through %s, %s s before the end of the window (%s).",
			entry.Signal, entry.Service, FormatClock(entry.CoveredThrough.UnixNano()), formatQuantity(entry.LagSeconds, ""), reason))
	}
	if dueTime < a.Current.End {
		gaps = append(gaps, fmt.Sprintf("Records after %s were searched, but more of them can still arrive.", FormatClock(dueTime)))
	}
	return gaps
}
