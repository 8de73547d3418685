package bounds

import (
	"math"
	"slices"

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
