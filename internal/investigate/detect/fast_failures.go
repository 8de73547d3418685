package detect

import (
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// OutcomeCell is the requests of one cell. LevelSum adds the logarithms of their durations.
type OutcomeCell struct {
	Count, UnsuccessfulCount, LevelSum float64
	DurationSum                        float64 // In any unit, or zero if unknown.
}

func newOutcomeCell(count, unsuccessfulCount, levelSum, durationSum int64) OutcomeCell {
	return OutcomeCell{float64(count), float64(unsuccessfulCount), float64(levelSum), float64(durationSum)}
}

// minAddedShare is the share of unsuccessful requests, beyond the latest one, from which they can make a cell faster.
const minAddedShare = 0.05

// ListFastFailureCells returns the cells that are faster than the earlier ones because more of their requests are
// unsuccessful than at the end of timeline. They are no baseline for latency, or a recovery would be a slowdown.
func ListFastFailureCells(timeline *changepoint.Timeline, getCell func(cell int) OutcomeCell) (cells []int) {
	const minUnsuccessfulCount = 2
	const minOutageShare = 0.8 // Without earlier cells, only an outage is known to have no usual latency.
	var otherLevel changepoint.Sample
	currentShare := measureLatestShare(timeline, getCell)
	exceedsCurrentShare := func(spans OutcomeCell) bool {
		return spans.UnsuccessfulCount >= max(minUnsuccessfulCount, (currentShare.GetLevel()+minAddedShare)*spans.Count)
	}
	// An outage can also be older than the timeline. Its failures explain its speed if its successes took as long as now.
	var successDuration, currentDuration, currentLevel changepoint.Sample
	for cell := range timeline.Cells {
		spans := getCell(cell)
		if exceedsCurrentShare(spans) {
			successDuration.Sum += spans.DurationSum
			successDuration.Weight += spans.Count - spans.UnsuccessfulCount
		} else if cell >= timeline.CurrentStart {
			currentDuration.Sum += spans.DurationSum
			currentDuration.Weight += spans.Count - spans.UnsuccessfulCount
			currentLevel.Sum, currentLevel.Weight = currentLevel.Sum+spans.LevelSum, currentLevel.Weight+spans.Count
		}
	}
	const minDurationShare = 0.8
	isExplained := currentDuration.Sum > 0 && successDuration.GetLevel() >= minDurationShare*currentDuration.GetLevel()
	// usualLevel is the least mean of the earlier cells, which an earlier slowdown does not raise.
	const minUsualCount, minFailedShare = 100, 0.5
	usualLevel := math.Inf(1)
	for cell := range timeline.Cells {
		spans := getCell(cell)
		hasMoreFailures := exceedsCurrentShare(spans)
		isFaster := otherLevel.Weight > 0 && spans.LevelSum < min(usualLevel, otherLevel.GetLevel())*spans.Count
		isFaster = isFaster || isExplained && spans.LevelSum < currentLevel.GetLevel()*spans.Count
		switch {
		case hasMoreFailures &&
			(isFaster || otherLevel.Weight == 0 && spans.UnsuccessfulCount >= minOutageShare*spans.Count):
			cells = append(cells, cell)
		case !hasMoreFailures || spans.UnsuccessfulCount < minFailedShare*spans.Count:
			otherLevel.Sum, otherLevel.Weight = otherLevel.Sum+spans.LevelSum, otherLevel.Weight+spans.Count
			if otherLevel.Weight >= minUsualCount {
				usualLevel = min(usualLevel, otherLevel.GetLevel())
			}
		}
	}
	return cells
}

// measureLatestShare returns the unsuccessful requests of the current window or, if their share has clearly fallen
// in it, those after that recovery.
func measureLatestShare(timeline *changepoint.Timeline, getCell func(cell int) OutcomeCell) changepoint.Sample {
	const minRecoveryDeviance = 25
	var all, later changepoint.Sample
	for cell := timeline.CurrentStart; cell < len(timeline.Cells); cell++ {
		spans := getCell(cell)
		all.Sum, all.Weight = all.Sum+spans.UnsuccessfulCount, all.Weight+spans.Count
	}
	latest, maxDeviance := all, float64(minRecoveryDeviance)
	for cell := len(timeline.Cells) - 1; cell > timeline.CurrentStart && all.GetLevel() >= minAddedShare; cell-- {
		spans := getCell(cell)
		later.Sum, later.Weight = later.Sum+spans.UnsuccessfulCount, later.Weight+spans.Count
		earlier := changepoint.Sample{Sum: all.Sum - later.Sum, Weight: all.Weight - later.Weight}
		if deviance := changepoint.ComputeBinomialDeviance(earlier, later); later.GetLevel() < earlier.GetLevel() &&
			deviance > maxDeviance {
			latest, maxDeviance = later, deviance
		}
	}
	return latest
}

// findFastFailures sets d.fastFailureCells. A request also gets faster if it tolerates a call that fails fast.
func (d *detector) findFastFailures() {
	d.fastFailureCells = ListFastFailureCells(d.Timeline, func(cell int) OutcomeCell {
		requests, calls := &d.Summary.Requests[cell], &d.Summary.Calls[cell]
		unsuccessfulCount := max(requests.FailureCount+requests.RejectionCount, min(calls.FailureCount, requests.Count))
		return newOutcomeCell(requests.Count, unsuccessfulCount, requests.LevelSum, requests.DurationMicros)
	})
}

// removeFastFailures returns cells, or a copy without its own fast failures and those of the service.
func (d *detector) removeFastFailures(cells []summary.SpanCell) []summary.SpanCell {
	removedCells := append(ListFastFailureCells(d.Timeline, func(cell int) OutcomeCell {
		spans := &cells[cell]
		return newOutcomeCell(spans.Count, spans.FailureCount+spans.RejectionCount, spans.LevelSum, spans.DurationMicros)
	}), d.fastFailureCells...)
	if len(removedCells) > 0 {
		cells = slices.Clone(cells)
	}
	for _, cell := range removedCells {
		cells[cell] = summary.SpanCell{}
	}
	return cells
}

// clearFastFailures removes from levels the fast failures of group and those of the service.
func (d *detector) clearFastFailures(levels changepoint.Series, group *summary.Instance) {
	for _, cell := range append(ListFastFailureCells(d.Timeline, func(cell int) OutcomeCell {
		spans := sumInstanceCells(group, changepoint.Interval{First: cell, End: cell + 1})
		return newOutcomeCell(spans.RequestCount, spans.FailureCount+spans.RejectionCount, spans.LevelSum, 0)
	}), d.fastFailureCells...) {
		levels[cell] = changepoint.Sample{}
	}
}
