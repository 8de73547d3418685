package investigate

import (
	"math"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/report"
)

// setInstanceRates sets the levels and changes of instances for the total rate of a counter. Each rate is that of the
// time in which the instance has points. The baseline of a new instance is the mean of all, and one that has stopped
// without a successor has the rate 0.
func setInstanceRates(instances []*instanceLevels, queries [2]report.MetricQuery) {
	const minBaselineShare, minExplainedShare, minEndedChange, maxOverlapNanos = 0.25, 1.0 / 3, 0.4, 2 * minute
	totalChange := queries[0].Symptom.Current - queries[0].Symptom.Baseline
	var baseline changepoint.Sample
	var maxBaselineSeconds float64
	var lastStartNanos int64
	for _, instance := range instances {
		for window, rows := range instance.rows {
			instance.levels[window], instance.weights[window] = queries[window].ComputeInstanceRate(rows)
		}
		baseline.Sum += instance.levels[0] * instance.weights[0]
		baseline.Weight += instance.weights[0]
		maxBaselineSeconds = max(maxBaselineSeconds, instance.weights[0])
		lastStartNanos = max(lastStartNanos, report.GetPointTimes(instance.rows[:]...).Start)
	}
	for _, instance := range instances {
		if instance.weights[0] <= minBaselineShare*maxBaselineSeconds {
			instance.levels[0] = baseline.GetLevel()
		}
		hasSuccessor := lastStartNanos >
			max(queries[0].Times.Start, report.GetPointTimes(instance.rows[:]...).End-maxOverlapNanos)
		if totalChange < 0 && !hasSuccessor && !queries[0].HasEnded(instance.rows[0]) && queries[1].HasEnded(instance.rows[1]) {
			instance.levels[1], instance.weights[1] = 0, instance.weights[0]
		}
	}
	// A change is noise if the number of instances accounts for that of the total, or if it is small and from few points.
	isExplained := normalizeChanges(instances, math.Copysign(1, totalChange)) >= minExplainedShare*math.Abs(totalChange)
	for _, instance := range instances {
		if !isExplained || instance.change < minEndedChange && queries[1].HasEnded(instance.rows[1]) {
			instance.change = 0
		}
	}
}
