package report

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/bounds"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/model"
)

// The limits of Result.Coverage, and of the other lists apart from the causes.
const maxCoverageLength, maxListLength = 300, 30

// Analysis is what an investigation has found.
type Analysis struct {
	SnapshotID        string
	Scope             *localize.Scope
	Current, Baseline model.TimeRange
	// IsOpenEnded means that Current can end where coverage ends.
	IsOpenEnded bool
	Coverage    []coverage.Coverage
	Plans       []*CausePlan // In rank order, with the rows of their queries.
	// Unexplained is degradation without a cause in the covered data, and Ended is degradation that was over before the request.
	Unexplained, Ended []*detect.Symptom
	// Notes are gaps that permit the verdict no_anomaly, and Omissions are gaps that do not.
	Notes, Omissions []string
	// Bounds are the measurements of the services in scope, sorted by service. A result without a cause needs them.
	Bounds []*bounds.Result
	// BoundedTimes, if not empty, is the window of Bounds, which contains Current.
	BoundedTimes model.TimeRange
	// NamedServices are those in which the symptom of the request was examined.
	NamedServices []string
	// Expiry, if not empty, is the omission that names the signals that have expired in a requested window.
	Expiry string
	// NewestChange, if not empty, is the omission that states degradation since SearchedThroughNanos.
	NewestChange string
	// SearchedThroughNanos is the tick of the standing analysis that the result is a projection of, or 0.
	SearchedThroughNanos int64
}

// BuildResult returns the result of a, without an ID.
func (a *Analysis) BuildResult() (*Result, error) {
	a = new(*a) // The caller can build it again.
	a.Unexplained, a.Omissions, a.Notes = slices.Clone(a.Unexplained), slices.Clone(a.Omissions), slices.Clone(a.Notes)
	for _, omission := range [...]string{a.Expiry, a.NewestChange} {
		if omission != "" {
			a.Omissions = slices.Insert(a.Omissions, 0, omission)
		}
	}
	a.addUntestedServices()
	a.addUndecidedChanges()
	result := &Result{
		Snapshot: a.SnapshotID, Service: a.Scope.Root, Current: NewWindow(a.Current), Baseline: NewWindow(a.Baseline),
		Symptoms: []Symptom{}, Causes: []Cause{}, ScopeServiceCount: len(a.Scope.Services),
	}
	if a.SearchedThroughNanos != 0 {
		result.SearchedThrough = model.Time(a.SearchedThroughNanos).UTC()
	}
	var causeSentence string
	var diagnoses []*attribution.Diagnosis
	var plans []*CausePlan // Of diagnoses.
	for _, plan := range a.Plans {
		if !plan.IsCause() {
			if symptom := plan.GetUnexplainedSymptom(); symptom != nil {
				a.Unexplained = append(a.Unexplained, symptom)
			}
			continue
		}
		cause, impact, err := plan.BuildCause(a.SnapshotID)
		if err != nil {
			return nil, err
		}
		causeSentence, diagnoses = cmp.Or(causeSentence, plan.headline), append(diagnoses, plan.diagnosis)
		plans = append(plans, plan)
		cause.Rank, impact.CauseRank = len(result.Causes)+1, len(result.Causes)+1
		result.Causes, result.Symptoms = append(result.Causes, cause), append(result.Symptoms, impact)
	}
	causeSentence += describeCommonSlowdown(plans)
	ruledOut, undecidedReleases := a.listRuledOut(plans, diagnoses)
	result.RuledOut, result.Observations = ruledOut, a.listObservations(
		append(undecidedReleases, a.listChangeEvents(diagnoses)...))
	if len(result.Causes) == 0 {
		a.Notes = append(a.Notes, a.describeBaselineReleases()...)
	} else {
		a.Notes = append(a.Notes, a.describeFleetLimit()...)
	}
	scope := a.summarizeCoverage()
	reason := cmp.Or(a.findInconclusiveReason(), a.findUncoveredRecovery(scope.coveredThrough))
	result.Verdict, result.Summary = a.selectVerdict(result, scope, causeSentence, reason)
	if result.Verdict == VerdictNoAnomaly {
		result.Summary += a.describeLimits()
	}
	result.Gaps = a.listGaps(a.addCoverage(result, scope, reason != "" || len(result.Causes) > 0))
	if result.Verdict == VerdictInconclusive && len(result.Gaps) == 0 {
		result.Gaps = []string{result.Summary}
	}
	return result, nil
}

// describeCommonSlowdown returns a space and a sentence if the first of plans and others are slowdowns without a
// mechanism that start together, and otherwise "".
func describeCommonSlowdown(plans []*CausePlan) string {
	slowdowns := slices.DeleteFunc(slices.Clone(plans), func(plan *CausePlan) bool {
		d, first := plan.diagnosis, plans[0]
		return d.Kind != attribution.KindService && d.Kind != attribution.KindDependency || d.Separator != nil ||
			d.GetSymptom().Kind != detect.Latency || plan.scope.Timeline != first.scope.Timeline ||
			!plan.scope.HaveSameOnset(d.GetSymptom(), first.diagnosis.GetSymptom())
	})
	if len(slowdowns) < 2 || slowdowns[0] != plans[0] {
		return ""
	}
	return fmt.Sprintf(" %d causes became slow at that time, so they can share a machine or a network.", len(slowdowns))
}

// listGaps returns a sentence for each thing that the investigation could not see.
func (a *Analysis) listGaps(coverageGaps []string) []string {
	gaps := append([]string{}, slices.Concat(a.Omissions, a.describeGrossChanges(), a.Notes, coverageGaps)...)
	for _, name := range a.Scope.SelectServices((*detect.Findings).CanLackSignal) {
		service := a.Scope.Services[name]
		for _, signal := range model.Signals {
			hasBaseline, hasCurrent := service.BaselineRecords[signal] > 0, service.CurrentRecords[signal] > 0
			if hasBaseline && !hasCurrent && signal != model.Logs {
				gaps = append(gaps, fmt.Sprintf("%s has no %s in the current window.", name, signal))
			} else if hasCurrent && !service.HasBaseline(signal) && signal != model.Logs {
				gaps = append(gaps, fmt.Sprintf("%s has no %s in the baseline.", name, signal))
			}
		}
		if !service.MissingSpans.IsEmpty() && service.CurrentRecords[model.Traces] > 0 {
			gaps = append(gaps, fmt.Sprintf("Many spans of %s are missing from %s, although its other signals go on.",
				name, FormatClock(service.MissingSpans.Start)))
		}
	}
	if len(gaps) > maxListLength {
		gaps = append(gaps[:maxListLength], fmt.Sprintf("%d more gaps are not listed.", len(gaps)-maxListLength))
	}
	return gaps
}

func (a *Analysis) listObservations(undecidedReleases []Event) []Event {
	events := append([]Event{}, undecidedReleases...)
	for _, group := range a.groupEndedSymptoms() {
		events = append(events, a.describeEndedGroup(group))
	}
	for _, name := range a.Scope.ListExamined() {
		service := a.Scope.Services[name]
		for _, change := range slices.Concat(service.Observations, service.Mechanisms, service.Symptoms) {
			if change.Kind == detect.Traffic || change.Kind == detect.Usage || change.IsWarning {
				events = append(events, newEvent(a.Scope, &change))
			}
		}
	}
	events = events[:min(len(events), maxListLength)]
	slices.SortFunc(events, func(left, right Event) int {
		return cmp.Or(left.Time.Compare(right.Time), cmp.Compare(left.Summary, right.Summary))
	})
	return slices.Compact(events)
}

// selectVerdict returns the verdict and its summary. inconclusiveReason is the result of findInconclusiveReason.
func (a *Analysis) selectVerdict(
	result *Result, scope *scopeCoverage, causeSentence, inconclusiveReason string,
) (verdict, summary string) {
	switch {
	case len(result.Causes) > 0:
		return VerdictCauseFound, result.Symptoms[0].Summary + " " + causeSentence
	case inconclusiveReason != "":
		return VerdictInconclusive, inconclusiveReason
	case !a.permitsNoAnomaly(scope):
		return VerdictInconclusive, fmt.Sprintf(
			"No degradation was found, but signals in scope have not covered the window: %s. Run again once they have.", scope.describeWaiting())
	case len(a.Ended) > 0:
		return VerdictNoAnomaly, a.describeHealthyScope(scope) + " Earlier, " + a.describeEndedGroup(a.groupEndedSymptoms()[0]).Summary
	default:
		return VerdictNoAnomaly, a.describeHealthyScope(scope)
	}
}

// IsLate reports whether senders that are not known to have stopped owe spans or logs from well before endNanos.
func IsLate(entry *coverage.Coverage, endNanos int64) bool {
	const maxBatchDelayNanos = int64(20 * time.Second)
	hasRunningSender := entry.UnaccountedCount == 0 || entry.LaggingCount > 0
	isBehind := entry.DeliveredWithoutStops > 0 && entry.DeliveredWithoutStops < endNanos-maxBatchDelayNanos
	return !entry.Complete && entry.Signal != model.Metrics && hasRunningSender && isBehind
}

// findInconclusiveReason returns the reason, other than coverage, for which the absence of a cause proves nothing, or "".
func (a *Analysis) findInconclusiveReason() string {
	if a.NewestChange != "" {
		return a.NewestChange
	}
	if len(a.Unexplained) > 0 {
		text := describeSymptom(a.Unexplained[0]) + describeEnd(a.Scope, a.Unexplained[0]) + "."
		reason := "No cause has enough evidence in the covered data."
		if a.Unexplained[0].IsSilence() {
			reason = "No other service shows whether it is down."
			if service := a.Unexplained[0].Service; slices.ContainsFunc(a.Coverage, func(entry coverage.Coverage) bool {
				return entry.Service == service && IsLate(&entry, a.Current.End)
			}) {
				text = "the telemetry of " + service + " has not arrived: its data is late."
			}
		} else if a.Unexplained[0].IsTooRecent {
			reason = "That is too recent to tell from a burst. Run again in 30 s."
		}
		return fmt.Sprintf("From %s, %s %s", formatOnset(a.Scope, a.Unexplained[0]), text, reason)
	}
	if a.Expiry != "" {
		return a.Expiry + " The other records do not show a cause."
	}
	if root := a.Scope.Services[a.Scope.Root]; a.Scope.Root != "" && (root == nil || root.Extent.IsEmpty()) {
		return fmt.Sprintf("No record of either window has the service name %q.", a.Scope.Root)
	}
	isComparable, hasMissingSpans := false, false
	for service := range a.Scope.IterateFindings() {
		hasMissingSpans = hasMissingSpans || !service.MissingSpans.IsEmpty()
		for _, signal := range model.Signals {
			hasBoth := service.BaselineRecords[signal] > 0 && service.CurrentRecords[signal] > 0
			isComparable = isComparable || hasBoth && (a.Scope.Root == "" || service.Service == a.Scope.Root)
		}
	}
	switch changes := a.describeGrossChanges(); {
	case !isComparable:
		return strings.Join(append([]string{"The windows cannot be compared, because no signal has data in both."},
			changes[:min(len(changes), 1)]...), " ")
	case hasMissingSpans:
		return "No degradation was found, but traces in scope are missing from part of the window."
	case len(changes) > 0 && len(a.Omissions) > 0:
		return changes[0] + " " + a.Omissions[0]
	case len(changes) > 0:
		return changes[0] + " No cause of that has enough evidence."
	case len(a.Omissions) > 0:
		return "No degradation was found, but not everything was examined. " + a.Omissions[0]
	default:
		return ""
	}
}
