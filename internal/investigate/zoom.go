package investigate

import (
	"cmp"
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// zoomMarginNanos is the least time on each side of a long cell that is read with it, in shorter cells.
const zoomMarginNanos = 15 * minute

// zoomPrecision divides three cells of a day, of 6 hours or of an hour, or a shorter cell with its margins.
var zoomPrecision = precision{cellsPerWindow: 220}

// refineOnsets dates to 10 s the symptom of each of candidates, and the rollouts around it, if they start in a longer
// cell.
func (a *onsetStage) refineOnsets(ctx context.Context, candidates []*localize.Candidate) error {
	var symptoms []*detect.Symptom
	rollouts := map[*detect.Rollout]string{}
	var steps []func(context.Context) error
	for _, candidate := range candidates {
		symptom := candidate.GetSymptom()
		if candidate.IsProvisional() || !symptom.HasOnset && symptom.Onset.IsEmpty() {
			continue
		}
		if !slices.Contains(symptoms, symptom) {
			symptoms = append(symptoms, symptom)
			steps = append(steps, func(ctx context.Context) error { return a.refineSymptom(ctx, symptom) })
		}
		onset := widenTimes(cmp.Or(symptom.Onset, a.scope.Timeline.GetOnsetTimes(symptom.Cells.First)))
		for _, name := range append([]string{candidate.Service}, a.scope.Graph.ListCallers(candidate.Service)...) {
			service := cmp.Or(a.scope.Services[name], &detect.Findings{})
			for index := range service.Rollouts {
				if rollout := &service.Rollouts[index]; rollout.HasOnset && rollout.Times.Overlaps(onset) &&
					rollouts[rollout] == "" {
					rollouts[rollout] = name
					steps = append(steps, func(ctx context.Context) error {
						return a.refineRollout(ctx, name, rollout)
					})
				}
			}
		}
	}
	return admission.ForEach(ctx, len(steps), readConcurrency, func(ctx context.Context, index int) error {
		return steps[index](ctx)
	})
}

func widenTimes(times model.TimeRange) model.TimeRange {
	margin := max(times.End-times.Start, zoomMarginNanos)
	return model.TimeRange{Start: times.Start - margin, End: times.End + margin}
}

// refineSymptom sets the OnsetBounds of symptom, and its Onset if shorter cells show that.
func (a *onsetStage) refineSymptom(ctx context.Context, symptom *detect.Symptom) error {
	known := cmp.Or(symptom.Onset, a.scope.Timeline.GetOnsetTimes(symptom.Cells.First))
	symptom.OnsetBounds = a.scope.GetOnsetBounds(symptom)
	findCell := func(findings *detect.Findings, timeline *changepoint.Timeline) model.TimeRange {
		// The margins can contain an earlier or a later change of the series.
		length := known.End - known.Start
		limits := symptom.OnsetBounds.Union(model.TimeRange{Start: known.Start - length, End: known.End + length})
		var best *detect.Symptom
		for _, other := range slices.Concat(findings.Symptoms, findings.Observations) {
			if other.HasOnset && timeline.Cells[other.Cells.First].Overlaps(limits) && other.CanDate(symptom) &&
				(best == nil || other.HasSameSeries(symptom) || !best.HasSameSeries(symptom) && other.Z > best.Z) {
				best = &other
			}
		}
		if best == nil || symptom.IsAfterGap && !best.IsAfterGap {
			return model.TimeRange{}
		}
		known = timeline.GetLikelyOnset(&best.Shift)
		symptom.Onset, symptom.OnsetBounds = known, timeline.GetOnsetBounds(&best.Shift)
		return known
	}
	baseline := cmp.Or(symptom.BeforeOnset, a.scope.GetBaselineTimes(symptom))
	return a.zoomIn(ctx, symptom.Service, selectTables(symptom), known, baseline, findCell)
}

func (a *onsetStage) refineRollout(ctx context.Context, service string, rollout *detect.Rollout) error {
	return a.zoomIn(ctx, service, summary.Instances, rollout.Times, model.TimeRange{},
		func(findings *detect.Findings, timeline *changepoint.Timeline) model.TimeRange {
			index := slices.IndexFunc(findings.Rollouts, func(other detect.Rollout) bool {
				return other.HasOnset && other.Version == rollout.Version
			})
			if index < 0 {
				return model.TimeRange{}
			}
			refined := findings.Rollouts[index]
			if rollout.Times = refined.Times; refined.OthersEnd < timeline.GetTimes(timeline.GetCurrent()).End-minute {
				rollout.OthersEnd = refined.OthersEnd
			}
			return refined.Times
		})
}

// zoomIn examines the tables of service around times in ever shorter cells. findCell returns the next times, or an
// empty range. An empty baseline selects the first margin.
func (a *onsetStage) zoomIn(
	ctx context.Context, service string, tables summary.Tables, times, baseline model.TimeRange,
	findCell func(*detect.Findings, *changepoint.Timeline) model.TimeRange,
) error {
	for times.End-times.Start > summary.BucketNanos {
		windows := windowPair{current: widenTimes(times), baseline: baseline}
		windows.current.End = min(windows.current.End, a.windows.current.End)
		if baseline.IsEmpty() {
			windows.baseline = model.TimeRange{Start: windows.current.Start, End: times.Start - minute}
			windows.current.Start = windows.baseline.End
		} else if baseline.Start < times.Start {
			middle := model.FloorTime(baseline.Start/2+min(baseline.End, times.Start)/2, summary.BucketNanos)
			windows.current.Start = max(windows.current.Start, middle)
			windows.baseline.End = min(baseline.End, windows.current.Start)
		}
		layout := cellLayout{Grids: detailPrecision.divideWindow(summary.AlignTimes(windows.baseline,
			summary.BucketNanos))}
		layout.CurrentStart = layout.Grids.CountCells()
		layout.Grids = append(layout.Grids,
			zoomPrecision.divideWindow(summary.AlignTimes(windows.current, summary.BucketNanos))...)
		services, err := a.readDetails(ctx, servicesTask{
			Services: []string{service}, Layout: layout, ObservedFromNanos: a.findObservedStart(),
			Omitted: map[string]summary.Tables{service: optionalTables &^ tables},
		})
		if err != nil || len(services) == 0 {
			return err
		}
		cell := findCell(services[0], layout.buildTimeline())
		if cell.End-cell.Start >= times.End-times.Start {
			break
		}
		times = cell
	}
	return nil
}
