package investigate

import (
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// hasDegradedBaseline reports whether the current level of a series is worse than in some part of the baseline. The
// symptom index compares whole hours, of which a request can name only the healthy minutes. It overwrites rollups.
func (r reader) hasDegradedBaseline(timeline *changepoint.Timeline, task servicesTask, rollups summary.Summary) bool {
	cellCount := timeline.CurrentStart
	open := &changepoint.Timeline{Cells: slices.Clone(timeline.Cells), CurrentStart: cellCount, IsOpen: true}
	hasOnsetInBaseline := func() bool {
		return slices.ContainsFunc(r.screenService(open, task, &rollups).Symptoms, func(symptom detect.Symptom) bool {
			// Cells without data look like lost throughput.
			return symptom.Kind != detect.Throughput && symptom.IsOngoing && symptom.Cells.First < cellCount &&
				(symptom.IsSignificant() || symptom.CanBeChronic)
		})
	}
	if hasOnsetInBaseline() {
		return true
	}
	// In the reverse order, a recovery is an onset.
	times := timeline.GetTimes(changepoint.Interval{End: cellCount})
	for cell, cellTimes := range timeline.Cells[:cellCount] {
		open.Cells[cellCount-1-cell] = model.TimeRange{
			Start: times.Start + (times.End - cellTimes.End), End: times.Start + (times.End - cellTimes.Start),
		}
	}
	reverseCells(&rollups, cellCount)
	return hasOnsetInBaseline()
}

// reverseCells reverses the first cellCount cells of each series. It removes the instances, whose cells are sparse.
func reverseCells(rollups *summary.Summary, cellCount int) {
	slices.Reverse(rollups.Activity[:cellCount])
	slices.Reverse(rollups.Requests[:cellCount])
	slices.Reverse(rollups.Calls[:cellCount])
	for _, metric := range rollups.HealthMetrics {
		slices.Reverse(metric.Cells[:cellCount])
	}
	for _, operation := range rollups.Operations {
		slices.Reverse(operation.Cells[:cellCount])
	}
	for _, template := range rollups.Templates {
		slices.Reverse(template.Cells[:cellCount])
	}
	rollups.Instances = nil
}
