package report

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/investigate/attribution"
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
	// IsCurrentChosen means that the request had no current window.
	IsCurrentChosen bool
	Coverage        []coverage.Coverage
	Plans           []*CausePlan // In rank order, with the rows of their queries.
	// Unexplained is harm without a cause in the covered data, and Ended is harm that was over before the request.
	Unexplained, Ended []*detect.Symptom
	// Notes are gaps that permit the verdict no_anomaly, and Omissions are gaps that do not.
	Notes, Omissions []string
}

// BuildResult returns the result of a, without an ID.
func (a *Analysis) BuildResult() (*Result, error) {
	result := &Result{
		Snapshot: a.SnapshotID, Service: a.Scope.Root, Current: NewWindow(a.Current), Baseline: NewWindow(a.Baseline),
		Symptoms: []Symptom{}, Causes: []Cause{}, Coverage: a.listIncompleteCoverage(),
		ScopeServiceCount: len(a.Scope.Services),
	}
	var causeSentence string
	var diagnoses []*attribution.Diagnosis
	for _, plan := range a.Plans {
		cause, impact, err := plan.BuildCause(a.SnapshotID)
		if err != nil {
			return nil, err
		}
		if plan.isRefuted() {
			continue
		}
		if len(cause.Evidence) == 0 {
			a.Unexplained = append(a.Unexplained, plan.impactSymptom)
			continue
		}
		causeSentence, diagnoses = cmp.Or(causeSentence, plan.describeOnset(&cause)), append(diagnoses, plan.diagnosis)
		cause.Rank, impact.CauseRank = len(result.Causes)+1, len(result.Causes)+1
		result.Causes, result.Symptoms = append(result.Causes, cause), append(result.Symptoms, impact)
	}
	causeSentence += a.describeCommonSlowdown(diagnoses)
	ruledOut, undecidedReleases := a.listRuledOut(diagnoses)
	result.RuledOut, result.Observations = ruledOut, a.listObservations(undecidedReleases)
	result.Gaps = a.listGaps(result.Coverage)
	result.Verdict, result.Summary = a.conclude(result, causeSentence)
	omittedCount := a.countIncomplete() - min(len(result.Coverage), maxCoverageLength)
	if omittedCount > 0 && result.Verdict != VerdictNoAnomaly { // That verdict ends the window where coverage ends.
		slices.SortStableFunc(result.Coverage, func(left, right Coverage) int {
			getRank := func(entry Coverage) int {
				return strings.Count(entry.Status, coverage.StatusNotYetDue.String())
			}
			return cmp.Or(cmp.Compare(getRank(left), getRank(right)),
				left.CoveredThrough.Compare(right.CoveredThrough))
		})
		result.Coverage = result.Coverage[:min(len(result.Coverage), maxCoverageLength)]
		result.Gaps = append(result.Gaps, fmt.Sprintf("%d more signals, which lag less, are incomplete.", omittedCount))
	}
	if result.Verdict == VerdictInconclusive && len(result.Gaps) == 0 {
		result.Gaps = []string{result.Summary}
	}
	return result, nil
}

// describeCommonSlowdown returns a space and a sentence if the first of diagnoses and others are slowdowns without a
// mechanism that start together, and otherwise "".
func (a *Analysis) describeCommonSlowdown(diagnoses []*attribution.Diagnosis) string {
	slowdowns := slices.DeleteFunc(slices.Clone(diagnoses), func(d *attribution.Diagnosis) bool {
		return d.Kind != attribution.KindService && d.Kind != attribution.KindDependency || d.Separator != nil ||
			d.GetSymptom().Kind != detect.Latency || !a.Scope.HaveSameOnset(d.GetSymptom(), diagnoses[0].GetSymptom())
	})
	if len(slowdowns) < 2 || slowdowns[0] != diagnoses[0] {
		return ""
	}
	return fmt.Sprintf(" %d causes became slow at that time, so they can share a machine or a network.", len(slowdowns))
}

// countIncomplete returns the number of incomplete signals, including those that a.Coverage omits.
func (a *Analysis) countIncomplete() (signalCount int) {
	for index := range a.Coverage {
		if signalCoverage := &a.Coverage[index]; !signalCoverage.Complete {
			signalCount += 1 + signalCoverage.OmittedCount
		}
	}
	return signalCount
}

func (a *Analysis) listIncompleteCoverage() []Coverage {
	entries := []Coverage{}
	for _, signalCoverage := range a.Coverage {
		if signalCoverage.Complete {
			continue
		}
		entry := Coverage{
			Service: signalCoverage.Service, Signal: convertSignal(signalCoverage.Signal),
			Status:         signalCoverage.Status.String(),
			LaggingSources: []string{},
			CoveredThrough: model.Time(signalCoverage.CoveredThrough).UTC(),
			LagSeconds: RoundFigure(max(0,
				float64(a.Current.End)-float64(signalCoverage.CoveredThrough)) / float64(time.Second)),
		}
		for _, source := range slices.Concat(signalCoverage.Lagging, signalCoverage.Silent, signalCoverage.NotYetDue) {
			entry.LaggingSources = append(entry.LaggingSources, source.Source)
		}
		entries = append(entries, entry)
	}
	return entries
}

// listGaps returns a sentence for each thing that the investigation could not see.
func (a *Analysis) listGaps(incomplete []Coverage) []string {
	gaps, dueTime := append([]string{}, slices.Concat(a.Omissions, a.Notes)...), a.Current.End
	for _, entry := range incomplete {
		if entry.Status == coverage.StatusNotYetDue.String() {
			dueTime = min(dueTime, entry.CoveredThrough.UnixNano())
			continue
		}
		reason := "a shard has not reported since"
		if len(entry.LaggingSources) > 0 {
			reason = "waiting for " + formatList(entry.LaggingSources)
		}
		gaps = append(gaps, fmt.Sprintf(
			"The %s of %s are covered only through %s, %s s before the end of the window (%s).",
			entry.Signal, entry.Service, formatClock(entry.CoveredThrough.UnixNano()),
			formatQuantity(entry.LagSeconds, ""),
			reason))
	}
	if dueTime < a.Current.End {
		gaps = append(gaps, fmt.Sprintf("Records after %s were searched, but more of them can still arrive.",
			formatClock(dueTime)))
	}
	for _, name := range a.Scope.ListServices() {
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
			gaps = append(gaps, fmt.Sprintf("Most spans of %s are missing from %s, although its other signals go on.",
				name, formatClock(service.MissingSpans.Start)))
		}
	}
	if len(gaps) > maxListLength {
		gaps = append(gaps[:maxListLength], fmt.Sprintf("%d more gaps are not listed.", len(gaps)-maxListLength))
	}
	return gaps
}

func (a *Analysis) listObservations(undecidedReleases []Event) []Event {
	events := append([]Event{}, undecidedReleases...)
	for _, symptom := range a.Ended {
		events = append(events, newEvent(a.Scope, symptom))
	}
	for _, name := range a.Scope.ListServices() {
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

// conclude returns the verdict and its summary. It ends a chosen window without an anomaly where coverage ends.
func (a *Analysis) conclude(result *Result, causeSentence string) (verdict, summary string) {
	if len(result.Causes) > 0 {
		return VerdictCauseFound, result.Symptoms[0].Summary + " " + causeSentence
	}
	if obstacle := a.findObstacle(); obstacle != "" {
		return VerdictInconclusive, obstacle
	}
	summary = fmt.Sprintf("No harm in the %d services in scope", len(a.Scope.Services))
	coveredThrough := a.Current.End
	for _, entry := range result.Coverage {
		if !a.IsCurrentChosen || entry.Status != coverage.StatusNotYetDue.String() ||
			entry.CoveredThrough.UnixNano() <= a.Current.Start {
			return VerdictInconclusive, fmt.Sprintf(
				"No harm was found, but %d signals in scope have not covered the window. Run again once they have.",
				a.countIncomplete())
		}
		coveredThrough = min(coveredThrough, entry.CoveredThrough.UnixNano())
	}
	if coveredThrough < a.Current.End {
		summary += fmt.Sprintf(" through %s, where coverage ends. The newer data that has arrived shows none either.",
			formatClock(coveredThrough))
	} else {
		summary += ", whose sources have all covered the window."
	}
	if len(a.Ended) > 0 {
		summary += " Earlier, " + newEvent(a.Scope, a.Ended[0]).Summary
	}
	result.Current.End, result.Coverage = model.Time(coveredThrough).UTC(), []Coverage{}
	return VerdictNoAnomaly, summary
}

// findObstacle returns the reason, other than coverage, for which the absence of a cause proves nothing, or "".
func (a *Analysis) findObstacle() string {
	if len(a.Unexplained) > 0 {
		event := newEvent(a.Scope, a.Unexplained[0])
		reason := "No cause has evidence in the covered data."
		if a.Unexplained[0].IsSilence() {
			reason = "No other service shows whether it is down."
		} else if a.Unexplained[0].IsTooRecent {
			reason = "That is too recent to tell from a burst. Run again in 30 s."
		}
		return fmt.Sprintf("From %s, %s %s", formatClock(event.Time.UnixNano()), event.Summary, reason)
	}
	if root := a.Scope.Services[a.Scope.Root]; a.Scope.Root != "" && (root == nil || root.Extent.IsEmpty()) {
		return fmt.Sprintf("No record of either window has the service name %q.", a.Scope.Root)
	}
	isComparable, hasMissingSpans := false, false
	for name, service := range a.Scope.Services {
		hasMissingSpans = hasMissingSpans || !service.MissingSpans.IsEmpty()
		for _, signal := range model.Signals {
			hasBoth := service.BaselineRecords[signal] > 0 && service.CurrentRecords[signal] > 0
			isComparable = isComparable || hasBoth && (a.Scope.Root == "" || name == a.Scope.Root)
		}
	}
	switch {
	case !isComparable:
		return "The windows cannot be compared, because no signal has data in both."
	case hasMissingSpans:
		return "No harm was found, but traces in scope are missing from part of the window."
	case len(a.Omissions) > 0:
		return "No harm was found, but not everything was examined. " + a.Omissions[0]
	default:
		return ""
	}
}
