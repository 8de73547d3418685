package report

import (
	"time"

	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// ChooseWindows returns the windows of a result whose request names no baseline. The baseline is that of the first
// cause, and ends before its release and before the current window. That is current if isCurrentRequested, unless the
// baseline needs a part of it, and otherwise starts at the onset.
func ChooseWindows(
	scope *localize.Scope, first *attribution.Diagnosis, current model.TimeRange, isCurrentRequested bool,
) callgraph.Windows {
	baseline := scope.GetBaselineTimes(first.GetSymptom())
	if rollout := first.Rollout; rollout != nil && rollout.Times.Start > baseline.Start {
		baseline.End = min(baseline.End, rollout.Times.Start)
	}
	if !isCurrentRequested {
		current.Start = scope.GetOnset(first.GetSymptom()).Start
	} else if current.Start >= baseline.Start+int64(time.Minute) {
		baseline.End = min(baseline.End, current.Start)
	}
	current.Start = max(current.Start, baseline.End)
	return callgraph.Windows{Baseline: baseline, Current: current}
}

// fitWindows moves the windows of an evidence query for symptom, so that its baseline ends with that of the result at
// the latest, and its anomaly starts in the current window of the result.
func (p *CausePlan) fitWindows(symptom *detect.Symptom, windows callgraph.Windows) callgraph.Windows {
	if p.Projection != nil {
		return p.projectWindows(symptom, windows)
	}
	start, end := model.FloorTime(p.Windows.Current.Start, summary.BucketNanos), p.scope.Timeline.GetTimes(symptom.Cells).End
	if delay := start - windows.Current.Start; delay > 0 && start < end {
		windows.Current = model.TimeRange{Start: start, End: min(windows.Current.End+delay, end)}
	}
	start, end = p.scope.GetBaselineTimes(symptom).Start, p.Windows.Baseline.End
	if lead := windows.Baseline.End - end; lead > 0 && start < end && p.scope.Timeline.IsOpen {
		windows.Baseline = model.TimeRange{Start: max(windows.Baseline.Start-lead, start), End: end}
	}
	return windows
}
