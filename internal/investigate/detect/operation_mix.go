package detect

import (
	"regexp"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// estimateMixRise returns the rise, during shift, of the mean of getSum for each request of the service if each
// operation had kept the mean of its baseline. An operation without a baseline adds nothing.
func (d *detector) estimateMixRise(shift *changepoint.Shift, getSum func(*summary.SpanCell) int64) float64 {
	const minBaselineCount = 10
	var usual, expected changepoint.Sample
	for _, operation := range d.Summary.Operations {
		if operation.Role != semconv.RoleEntry {
			continue
		}
		before := summary.SumSpanCells(operation.Cells[shift.BaselineCells.First:shift.BaselineCells.End])
		if before.Count >= minBaselineCount {
			count := float64(summary.SumSpanCells(operation.Cells[shift.Cells.First:shift.Cells.End]).Count)
			usual.Sum, usual.Weight = usual.Sum+float64(getSum(&before)), usual.Weight+float64(before.Count)
			expected.Sum += count * float64(getSum(&before)) / float64(before.Count)
			expected.Weight += count
		}
	}
	if expected.Weight == 0 {
		return 0
	}
	return expected.GetLevel() - usual.GetLevel()
}

// isMeanDueToMix reports whether a new mix of operations accounts for most of the rise of the mean duration in shift.
func (d *detector) isMeanDueToMix(shift *changepoint.Shift) bool {
	riseMillis := d.estimateMixRise(shift, func(cell *summary.SpanCell) int64 { return cell.DurationMicros }) / 1000
	return riseMillis > 0 && 2*riseMillis > shift.Current-shift.Baseline
}

// isGroupLatencyDueToMix reports whether the typical duration of a host or version in shift is below hostLatencyRatio
// times its baseline, once the service's new mix of operations is accounted for.
func (d *detector) isGroupLatencyDueToMix(shift *changepoint.Shift) bool {
	const minMixRatio = 1.2 // The mix varies less by chance.
	if shift.Strength == 0 {
		return false
	}
	rise := d.estimateMixRise(shift, func(cell *summary.SpanCell) int64 { return cell.LevelSum })
	ratio := summary.GetLevelNanos(rise) / summary.GetLevelNanos(0)
	return ratio >= minMixRatio && shift.Current < hostLatencyRatio*ratio*shift.Baseline
}

// healthCheckPattern matches the usual span names of liveness and readiness checks, and of metric scrapes.
var healthCheckPattern = regexp.MustCompile(`(?i)^/?grpc\.health\.v1\.Health/Check$|^((GET|HEAD) )?` +
	`(/(api|v\d+|actuator|internal|management|q|-|_|health))*` +
	`/_{0,2}(health(z|y|[_-]?check)?|live(z|ness)?|read(y|yz|iness)|ping|metrics|prometheus)/?$`)

// IsHealthCheckName reports whether a span name or a route is that of a health check.
func IsHealthCheckName(name string) bool { return healthCheckPattern.MatchString(name) }

// MinRemainingShare is the share of the other requests from which a fall of the rate is only that of health checks.
const MinRemainingShare = 0.75

func isHealthCheck(operation *summary.Operation) bool {
	return operation.Role == semconv.RoleEntry && IsHealthCheckName(operation.Name)
}

// isHarmlessLoss reports whether the requests that are lost during drop of rates are health checks, or were failed or
// rejected, while the others keep their rate.
func (d *detector) isHarmlessLoss(rates changepoint.Series, drop *changepoint.Shift) bool {
	others := slices.Clone(rates)
	for cell := range others {
		requests := &d.Summary.Requests[cell]
		others[cell].Sum = max(0, others[cell].Sum-float64(requests.FailureCount+requests.RejectionCount))
	}
	for _, operation := range d.Summary.Operations {
		if !isHealthCheck(&operation) {
			continue
		}
		for cell, checks := range operation.Cells {
			others[cell].Sum = max(0, others[cell].Sum-float64(checks.Count-checks.FailureCount-checks.RejectionCount))
		}
	}
	usualRate, rate := others.Sum(drop.BaselineCells).GetLevel(), others.Sum(drop.Cells).GetLevel()
	return usualRate > 0 && rate >= MinRemainingShare*usualRate && 2*(usualRate-rate) < drop.Baseline-drop.Current
}

// canBeDueToHealthChecks reports whether the typical duration of a host or version in shift is no more than it would be
// without any health checks. The rollups do not have the operations of each instance, so only a sample can decide.
func (d *detector) canBeDueToHealthChecks(shift *changepoint.Shift) bool {
	cells := shift.BaselineCells
	all := summary.SumSpanCells(d.Summary.Requests[cells.First:cells.End])
	count, levelSum := all.Count, all.LevelSum
	for _, operation := range d.Summary.Operations {
		if isHealthCheck(&operation) {
			checks := summary.SumSpanCells(operation.Cells[cells.First:cells.End])
			count, levelSum = count-checks.Count, levelSum-checks.LevelSum
		}
	}
	return 0 < count && count < all.Count && shift.Current*float64(time.Millisecond) <
		latencyRatio*summary.GetLevelNanos(float64(levelSum)/float64(count))
}
