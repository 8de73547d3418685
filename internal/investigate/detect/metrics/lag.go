package metrics

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
)

// getMinLagRise returns the least rise of the backlog f that matters, in its unit.
func getMinLagRise(f *family) float64 {
	const minAddedMessages, minAddedSeconds = 50, 5
	if f.IsTime {
		return minAddedSeconds / f.Scale
	}
	return minAddedMessages
}

// detectLag tests the mean of all queues of f. If that has no shift, it tests each queue, because the constant backlog of
// one can hide the rise of another.
func (d *detector) detectLag(f *family) {
	if d.scanLag(f, getMinLagRise(f), 1) {
		return
	}
	queues, minRise := d.splitQueues(f)
	for _, queue := range queues {
		d.scanLag(queue, minRise, len(queues))
	}
}

// scanLag adds a rise of the backlog f, which is one of queueCount, by at least minRise. It reports whether that is significant.
func (d *detector) scanLag(f *family, minRise float64, queueCount int) bool {
	test := changepoint.Test{MinRatio: detect.RateRatio, MinDifference: minRise, BurstFactor: detect.LongBurstFactor}
	means, measure := d.buildMeans(f)
	// A fault can have lasted for all of a short history, so only a longer one shows that large stalls are usual.
	const minScheduleAge = 2 * time.Hour
	all := changepoint.Interval{End: len(means)}
	if means.CountCells(changepoint.Interval{End: d.timeline.FindCell(all, d.timeline.GetTimes(all).End-int64(minScheduleAge))}) == 0 &&
		d.timeline.IsOpen {
		test.RecurrenceEvidence = detect.FailureTest.RecurrenceEvidence + changepoint.TailIndex
	}
	shift := d.scan(f, means, test)
	if shift.IsSignificant() || shift.CanBeChronic {
		d.addSymptom(f, detect.Lag, shift, measure, means).PayForSearch(queueCount)
	}
	return shift.IsSignificant()
}

// splitQueues returns a family for each queue of f if it has several, and the least rise of one that matters. That is the
// usual variation of their total: the sum of the greatest backlog that each has drained, or of getMinLagRise.
func (d *detector) splitQueues(f *family) (queues []*family, minRise float64) {
	for _, m := range f.members {
		labels := slices.Concat(f.labels, m.meaning.queueLabels)
		index := slices.IndexFunc(queues, func(queue *family) bool { return slices.Equal(queue.labels, labels) })
		switch {
		case len(m.meaning.queueLabels) == 0: // No filter selects only this series.
		case index < 0:
			queue := new(family)
			queue.reset(m.Metric, m.meaning)
			queue.labels, queue.members, queues = labels, []member{m}, append(queues, queue)
		default:
			queues[index].addCells(m.Cells)
			queues[index].members = append(queues[index].members, m)
		}
	}
	if len(queues) == 0 || len(queues[0].members) == len(f.members) {
		return nil, 0
	}
	for _, queue := range queues {
		minRise += max(getMinLagRise(f), d.measureDrainedBacklog(queue))
	}
	return queues, minRise
}

// measureDrainedBacklog returns the greatest fall of the mean of f from one cell to a later one.
func (d *detector) measureDrainedBacklog(f *family) (maxFall float64) {
	means, _ := d.buildMeans(f)
	var maxLevel float64
	for _, sample := range means {
		if sample.Weight > 0 {
			maxLevel = max(maxLevel, sample.GetLevel())
			maxFall = max(maxFall, maxLevel-sample.GetLevel())
		}
	}
	return maxFall
}
