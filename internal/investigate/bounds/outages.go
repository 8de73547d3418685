package bounds

import (
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// ListLogSeries returns the share of errors among the logs of a service, unless one of others measures its failures.
func ListLogSeries(rollups *summary.Summary, others []Series) []Series {
	if slices.ContainsFunc(others, func(s Series) bool { return s.IsOfRequests && s.Kind == detect.Failures }) {
		return nil
	}
	shares := make(changepoint.Series, len(rollups.Activity))
	for cell, activity := range rollups.Activity {
		shares[cell] = changepoint.Sample{Sum: float64(activity.ErrorLogCount), Weight: float64(activity.LogCount)}
	}
	return []Series{{
		Kind: detect.ErrorLogs, Signal: model.Logs, Unit: detect.UnitRatio, Samples: shares, CanBeHarmless: true,
	}}
}

// findPause returns the longest time of the current window in which a throughput is zero, unlike most of its baseline.
// With IsOngoing, that time must reach the end of the data. The Z of the result is zero if there is none.
func (c *comparison) findPause() Change {
	if c.Kind != detect.Throughput {
		return Change{}
	}
	current := c.Timeline.GetCurrent()
	var cells, run changepoint.Interval
	for cell := current.First; cell < current.End; cell++ {
		switch sample := c.Samples[cell]; {
		case sample.Sum > 0:
			run = changepoint.Interval{}
		case sample.Weight > 0 && run.IsEmpty():
			run = changepoint.Interval{First: cell, End: cell + 1}
		case sample.Weight > 0:
			run.End = cell + 1
		}
		if c.IsOngoing || c.sumCells(run).Weight > c.sumCells(cells).Weight {
			cells = run
		}
	}
	if !c.isLasting(cells) {
		return Change{}
	}
	r := c.measureReference(c.Samples, changepoint.Interval{End: current.First})
	z := math.Sqrt(c.getGrossLevel(r.usual) * c.sumCells(cells).Weight)
	if z < changeZ {
		return Change{}
	}
	return c.newChange(cells, r, z)
}

// findPartialLoss returns the end of the current window if a throughput has fallen there by the ratio of
// detect.LossTest from its least usual level. Demand follows the time of day, so the baseline must precede a window of
// at most an hour. The Z of the result is zero otherwise.
func (c *comparison) findPartialLoss() (loss Change) {
	current, cells := c.Timeline.GetCurrent(), c.Timeline.Cells
	if c.Kind != detect.Throughput || current.First == 0 || cells[current.First-1].End != cells[current.First].Start ||
		c.Timeline.GetDuration(current) > time.Hour {
		return Change{}
	}
	r := c.measureReference(c.Samples, changepoint.Interval{End: current.First})
	leastUsual := detect.RateRatio * r.gross
	r.gross = leastUsual / detect.LossTest.MinRatio
	for part := current; c.isLasting(part); part.First++ {
		if sample := c.sumCells(part); sample.Weight > 0 && sample.GetLevel() < r.gross {
			z := (leastUsual - sample.GetLevel()) / c.getStandardError(leastUsual, sample.Weight)
			if z >= max(changeZ, loss.Z) && (!c.IsOngoing || !c.hasEnded(part, r)) {
				loss = c.newChange(part, r, z)
			}
		}
	}
	return loss
}

// hasReplacedSuccesses reports whether the good records of part have grossly fallen, and bad ones have replaced them. A
// crawler only adds bad records, and a pause or a new log level only removes good ones.
func (c *comparison) hasReplacedSuccesses(part changepoint.Interval) bool {
	baseline := changepoint.Interval{End: c.Timeline.CurrentStart}
	usual, current := c.sumCells(baseline), c.sumCells(part)
	usualCount, successCount := usual.Weight-usual.Sum, current.Weight-current.Sum
	if usualCount <= 0 { // A service can log only its errors.
		return c.Kind == detect.Rejections && successCount <= 0
	}
	for c.Samples[baseline.First].Weight == 0 {
		baseline.First++
	}
	grossCount := usualCount * c.Timeline.GetDuration(part).Seconds() / c.Timeline.GetDuration(baseline).Seconds() /
		detect.RateRatio
	return current.Sum >= grossCount && grossCount-successCount >= changeZ*math.Sqrt(grossCount)
}
