package investigate

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/report"
)

// setInstanceRates sets the levels and changes of instances for the total rate of a counter. Each rate is that of the
// time in which the instance has points. The baseline of a new instance is the mean of all, and one that has stopped
// without a successor has the rate 0.
func setInstanceRates(instances []*instanceLevels, queries [2]report.MetricQuery) {
	const minBaselineShare, minExplainedShare, minEndedChange = 0.25, 1.0 / 3, 0.4
	totalChange := queries[0].Symptom.Current - queries[0].Symptom.Baseline
	var baseline changepoint.Sample
	var maxBaselineSeconds float64
	for _, instance := range instances {
		for window, rows := range instance.rows {
			instance.levels[window], instance.weights[window] = queries[window].ComputeInstanceRate(rows)
		}
		instance.times = report.GetPointTimes(instance.rows[:]...)
		baseline.Sum += float64(instance.levels[0] * instance.weights[0])
		baseline.Weight += instance.weights[0]
		maxBaselineSeconds = max(maxBaselineSeconds, instance.weights[0])
	}
	for _, instance := range instances {
		if instance.weights[0] <= minBaselineShare*maxBaselineSeconds {
			instance.levels[0] = baseline.GetLevel()
		}
	}
	if totalChange < 0 {
		for _, instance := range listLostInstances(instances, queries) {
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

// listLostInstances returns the instances that have stopped since the baseline without a successor. Each new instance
// succeeds one: that whose stop is nearest to its start. After a distant baseline, the times of the stops are unknown.
func listLostInstances(instances []*instanceLevels, queries [2]report.MetricQuery) []*instanceLevels {
	const maxGapNanos, maxOverlapNanos = 10 * minute, 2 * minute
	baseline := queries[0].Times
	stopped := slices.DeleteFunc(slices.Clone(instances), func(instance *instanceLevels) bool {
		return !queries[1].HasEnded(instance.rows[1]) ||
			len(instance.rows[1]) == 0 && queries[1].Times.Start-baseline.End > maxGapNanos
	})
	for _, instance := range instances {
		start := instance.times.Start
		if len(stopped) == 0 || start <= baseline.Start {
			continue
		}
		getDistance := func(other *instanceLevels) time.Duration {
			return time.Duration(other.times.End - start).Abs()
		}
		index := slices.Index(stopped, slices.MinFunc(stopped, func(left, right *instanceLevels) int {
			return cmp.Compare(getDistance(left), getDistance(right))
		}))
		if start > stopped[index].times.End-maxOverlapNanos {
			stopped = slices.Delete(stopped, index, index+1)
		}
	}
	return slices.DeleteFunc(stopped, func(instance *instanceLevels) bool {
		return instance.times.End < baseline.End-queries[0].Symptom.IntervalNanos-maxOverlapNanos
	})
}
