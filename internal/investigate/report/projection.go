package report

import (
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// MinSliceNanos is the length of the shortest slice. A slice lasts a power of two times that, and starts at a multiple
// of its length, so that overlapping windows share their slices and thus their evidence queries.
const MinSliceNanos = minuteNanos / 2

// Projection moves the evidence of a diagnosis from the windows of a standing analysis into those of a request.
type Projection struct {
	// Baseline is the part of the request's baseline that is outside the episode. If it is empty, the evidence keeps
	// the time before the onset.
	Baseline model.TimeRange
	// TickNanos is the end of the analysis. Records are still added near it, which invalidates cached rows.
	TickNanos int64
	// ReadsWholeWindows replaces the slices by the windows that contain them, for a fault that is too sparse for one.
	ReadsWholeWindows bool
	// SettlesCounts ends the request counts that the rollups cannot answer at a settled time, and SlicesCounts also
	// limits them to a slice.
	SettlesCounts, SlicesCounts bool
}

// projectWindows is fitWindows with p.Projection.
func (p *CausePlan) projectWindows(symptom *detect.Symptom, windows callgraph.Windows) callgraph.Windows {
	affected := p.getSymptomTimes(symptom).Intersect(p.Windows.Current)
	if affected.End-affected.Start < summary.BucketNanos {
		affected = p.Windows.Current
	}
	windows.Current = p.moveWindow(windows.Current, affected, symptom)
	beforeOnset := p.scope.GetBaselineTimes(symptom)
	beforeOnset.End = min(beforeOnset.End, p.Windows.Baseline.End)
	if limits := cmp.Or(p.Projection.Baseline, beforeOnset); !limits.IsEmpty() {
		windows.Baseline = p.moveWindow(windows.Baseline, limits, symptom)
	}
	return windows
}

// endAtTick returns the part of times, which is fixed around an onset, that a projection reads.
func (p *CausePlan) endAtTick(times model.TimeRange) model.TimeRange {
	if p.Projection != nil && times.Start < p.Projection.TickNanos {
		times.End = min(times.End, p.Projection.TickNanos)
	}
	return times
}

// moveWindow returns window if it is inside limits, and otherwise a slice of limits that is at most about as long, or
// the shortest if symptom has many records. It prefers settled times. Without a slice that has two points of a metric,
// it returns limits.
func (p *CausePlan) moveWindow(window, limits model.TimeRange, symptom *detect.Symptom) model.TimeRange {
	const wholeWindowFactor, minDenseRate = 8, baselineRecordCount / 60
	minLength := 2 * symptom.IntervalNanos
	maxLength := max(window.End-window.Start, minuteNanos, 2*minLength)
	if p.Projection.ReadsWholeWindows {
		return model.TimeRange{Start: limits.Start, End: min(limits.End, limits.Start+wholeWindowFactor*maxLength)}
	} else if p.scope.SumRates(symptom.Signal, symptom.Service) >= minDenseRate {
		maxLength = max(MinSliceNanos, 2*minLength)
	}
	settled := model.TimeRange{Start: limits.Start, End: min(limits.End, p.Projection.TickNanos-summary.BucketNanos)}
	for _, times := range [...]model.TimeRange{settled, limits} {
		if !window.IsEmpty() && window.Intersect(times) == window {
			return window
		} else if slice := SelectSlice(times, maxLength); slice.End-slice.Start >= max(minLength, MinSliceNanos) {
			return slice
		}
	}
	return limits
}

// MaxSharedSliceNanos is the length of the longest slices that are read ahead of requests.
const MaxSharedSliceNanos = 4 * minuteNanos

// shortenCountTimes returns the part of times, the impact of symptom, in which a scan counts its requests. p can be
// nil.
func (p *Projection) shortenCountTimes(times model.TimeRange, symptom *detect.Symptom) model.TimeRange {
	if p == nil || !p.SettlesCounts {
		return times
	}
	part := model.TimeRange{Start: times.Start, End: min(times.End, p.TickNanos-summary.BucketNanos)}
	if p.SlicesCounts {
		part = cmp.Or(SelectSlice(part, MaxSharedSliceNanos), SelectSlice(times, MaxSharedSliceNanos))
	}
	if part.End-part.Start < max(MinSliceNanos, 2*symptom.IntervalNanos) {
		return times
	}
	return part
}

// SelectSlice returns the longest slice of limits up to maxLength, or an empty range. Of several, it returns the one
// whose start is a multiple of the greatest power of two.
func SelectSlice(limits model.TimeRange, maxLength int64) (slice model.TimeRange) {
	for length := MinSliceNanos; length <= maxLength; length *= 2 {
		for step := length; step <= 2*max(limits.End-limits.Start, 0); step *= 2 {
			if start := -model.FloorTime(-limits.Start, step); start+length <= limits.End {
				slice = model.TimeRange{Start: start, End: start + length}
			}
		}
	}
	return slice
}

// GetDiagnosis returns the argument of PlanCause.
func (p *CausePlan) GetDiagnosis() *attribution.Diagnosis { return p.diagnosis }

// GetTimes returns the time from the onset of the fault to the end of its symptom.
func (p *CausePlan) GetTimes() model.TimeRange { return p.getSymptomTimes(p.diagnosis.GetSymptom()) }

func (p *CausePlan) getSymptomTimes(symptom *detect.Symptom) model.TimeRange {
	return model.TimeRange{Start: getOnsetTime(p.scope, symptom), End: p.scope.Timeline.GetTimes(symptom.Cells).End}
}

// IsCause reports whether a result lists p as a cause. The queries must have their rows.
func (p *CausePlan) IsCause() bool { return !p.isRefuted() && len(p.listEvidenceQueries()) > 0 }

// GetUnexplainedSymptom returns the degradation that remains of a plan that is no cause, or nil.
func (p *CausePlan) GetUnexplainedSymptom() *detect.Symptom {
	if p.isRefuted() && p.diagnosis.IsProvisional() {
		return nil
	}
	return p.impactSymptom
}

// MeasureFault returns the figure of the fault itself, and whether the rows determine both of its levels. The baseline
// of a group without earlier records, such as a new version, is that of the other records.
func (p *CausePlan) MeasureFault() (_ Figure, isKnown bool) {
	figure, clause := p.fault[0].evaluate()
	if figure.IsBaselineUnknown && p.diagnosis.Separator != nil && len(p.fault) > 1 {
		if others, _ := p.fault[1].evaluate(); others.Unit == figure.Unit {
			figure.Baseline, figure.IsBaselineUnknown = others.Baseline, others.IsBaselineUnknown
		}
	}
	return figure, clause != "" && !figure.IsBaselineUnknown
}

// HasFixedWindows reports whether single spans of the analysis measure the fault or its impact, which no window moves.
func (p *CausePlan) HasFixedWindows() bool {
	return slices.ContainsFunc(listQueries(p.fault[0], p.impact), func(q *Query) bool {
		return q != nil && len(q.Request.Aggregates) == 0
	})
}
