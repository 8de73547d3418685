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

// findPause returns the end of the current window if a throughput is zero there, unlike most of its baseline. Its Z is
// zero otherwise.
func (c *comparison) findPause() Change {
	if c.Kind != detect.Throughput || !c.IsOngoing {
		return Change{}
	}
	current := c.Timeline.GetCurrent()
	cells := changepoint.Interval{First: current.End, End: current.End}
	for cells.First > current.First && c.Samples[cells.First-1].Sum == 0 {
		cells.First--
	}
	for !cells.IsEmpty() && c.Samples[cells.End-1].Weight == 0 {
		cells.End--
	}
	if cells.IsEmpty() || c.Timeline.GetDuration(cells) < max(time.Minute, 2*c.Interval) {
		return Change{}
	}
	usual := c.measureReference(c.Samples, changepoint.Interval{End: current.First}).usual
	z := math.Sqrt(c.getGrossLevel(usual) * c.sumCells(cells).Weight)
	if z < changeZ {
		return Change{}
	}
	return Change{
		Kind: c.Kind, Signal: c.Signal, Name: c.Name, Times: c.Timeline.GetTimes(cells), Unit: c.Unit, Usual: usual,
		HasBaseline: true, Z: z,
	}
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
	return current.Sum >= grossCount && grossCount-successCount >= boundZ*math.Sqrt(grossCount)
}
