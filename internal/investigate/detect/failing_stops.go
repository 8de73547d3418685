package detect

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// findFailingStops sets FailingStops if the last instances of a version had far more failures at their end than
// those that still run, and none has followed for clearly longer than the time between such stops.
func (d *detector) findFailingStops() {
	const maxAge, minIdleDuration, minZ = int64(20 * time.Minute), int64(time.Minute), 3.5
	delivered := changepoint.Interval{End: len(d.series)}
	for delivered.End > 0 &&
		(!d.isDelivered(model.Traces, delivered.End-1) || d.Summary.Requests[delivered.End-1].Count == 0) {
		delivered.End--
	}
	end := d.Timeline.GetTimes(delivered).End
	recent := changepoint.Interval{First: d.Timeline.FindCell(delivered, end-maxAge), End: len(d.series)}
	getStopTime := func(instance summary.Instance) int64 { return d.Timeline.Cells[instance.EndCell-1].End }
	var stopped, running []summary.Instance
	for _, instance := range d.Summary.Instances {
		switch {
		case sumInstanceCells(&instance, recent).RequestCount == 0:
		case getStopTime(instance)+minIdleDuration <= end:
			stopped = append(stopped, instance)
		default:
			running = append(running, instance)
		}
	}
	if len(stopped) == 0 {
		return
	}
	slices.SortFunc(stopped, func(left, right summary.Instance) int { return cmp.Compare(left.EndCell, right.EndCell) })
	first, lastStop := len(stopped)-1, getStopTime(stopped[len(stopped)-1])
	for first > 0 && 2*(getStopTime(stopped[first])-getStopTime(stopped[first-1])) <= end-lastStop {
		first--
	}
	sumFailures := func(instances []summary.Instance, lastDuration int64) (sum changepoint.Sample) {
		for _, instance := range instances {
			cells := changepoint.Interval{First: d.Timeline.FindCell(recent, getStopTime(instance)-lastDuration), End: recent.End}
			total := sumInstanceCells(&instance, cells)
			sum.Sum, sum.Weight = sum.Sum+float64(total.FailureCount), sum.Weight+float64(total.RequestCount)
		}
		return sum
	}
	// An instance fails just before its stop, or in bursts.
	for _, lastDuration := range [...]int64{int64(2 * time.Minute), int64(6 * time.Minute)} {
		hasFailed := func(instances []summary.Instance) bool {
			shift := changepoint.CompareSamples(sumFailures(running, maxAge), sumFailures(instances, lastDuration), failureTest)
			return shift.Effect >= 1 && shift.Z >= minZ
		}
		if hasFailed(stopped[:first]) {
			return // The next stop can be due.
		} else if hasFailed(stopped[first:]) && !d.canRestart(stopped[first:], running) {
			d.findings.FailingStops = model.TimeRange{Start: getStopTime(stopped[first]) - lastDuration, End: lastStop}
			return
		}
	}
}

// canRestart reports whether one of stopped has a version that still runs, or has paused before, as in a crash loop.
func (d *detector) canRestart(stopped, running []summary.Instance) bool {
	const minPause = 20 * time.Second
	return slices.ContainsFunc(stopped, func(instance summary.Instance) bool {
		pause := changepoint.Interval{First: instance.FirstCell, End: instance.FirstCell}
		for ; pause.End < instance.EndCell; pause.End++ {
			if d.Timeline.GetDuration(pause) >= minPause {
				return true
			} else if instance.Cells[pause.End] != (summary.InstanceCell{}) {
				pause.First = pause.End + 1
			}
		}
		return slices.ContainsFunc(running, func(other summary.Instance) bool { return other.Version == instance.Version })
	})
}
