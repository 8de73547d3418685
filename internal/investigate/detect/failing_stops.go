package detect

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/model"
)

// findFailingStops sets FailingStops if the instances that have recently stopped had far more failures at their end
// than those that still run, and none has followed for clearly longer than the time between them.
func (d *detector) findFailingStops() {
	const maxAge, lastDuration, minIdleDuration = int64(20 * time.Minute), int64(2 * time.Minute), int64(time.Minute)
	const minZ = 3.5
	delivered := changepoint.Interval{End: len(d.series)}
	for delivered.End > 0 && (!d.isDelivered(model.Traces, delivered.End-1) || d.Summary.Requests[delivered.End-1].Count == 0) {
		delivered.End--
	}
	end := d.Timeline.GetTimes(delivered).End
	recent := changepoint.Interval{First: d.Timeline.FindCell(delivered, end-maxAge), End: len(d.series)}
	var stopped, running changepoint.Sample
	var stopTimes []int64
	for _, instance := range d.Summary.Instances {
		if instance.EndCell <= recent.First {
			continue
		}
		cells, sample, stopTime := recent, &running, d.Timeline.Cells[instance.EndCell-1].End
		if stopTime+minIdleDuration <= end {
			cells.First, sample = d.Timeline.FindCell(recent, stopTime-lastDuration), &stopped
		}
		total := sumInstanceCells(&instance, cells)
		sample.Sum, sample.Weight = sample.Sum+float64(total.FailureCount), sample.Weight+float64(total.RequestCount)
		if sample == &stopped && total.RequestCount > 0 {
			stopTimes = append(stopTimes, stopTime)
		}
	}
	shift := changepoint.CompareSamples(running, stopped, failureTest)
	if shift.Effect < 1 || shift.Z < minZ {
		return
	}
	slices.Sort(stopTimes)
	lastStop := stopTimes[len(stopTimes)-1]
	for index := 1; index < len(stopTimes); index++ {
		if 2*(stopTimes[index]-stopTimes[index-1]) > end-lastStop {
			return
		}
	}
	d.findings.FailingStops = model.TimeRange{Start: stopTimes[0] - lastDuration, End: lastStop}
}
