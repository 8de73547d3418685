package detect

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// maxBackoffDuration is the longest time for which clients are assumed to suspend an operation or a dependency.
const maxBackoffDuration = 5 * time.Minute

// CallCounts has the requests of each cell, for one destination and for all others.
type CallCounts struct{ Peer, Other []float64 }

// NewCallCounts returns zero counts for the cells of timeline.
func NewCallCounts(timeline *changepoint.Timeline) CallCounts {
	return CallCounts{make([]float64, len(timeline.Cells)), make([]float64, len(timeline.Cells))}
}

// AddOperations adds the outbound calls of operations, of which those to peer count for the one destination.
func (c CallCounts) AddOperations(operations []summary.Operation, peer string) {
	for _, operation := range operations {
		if operation.Role == semconv.RoleOutbound {
			c.add(operation.Peer.Name == peer, func(cell int) float64 { return float64(operation.Cells[cell].Count) })
		}
	}
}

func (c CallCounts) add(isPeer bool, getCount func(cell int) float64) {
	counts := c.Other
	if isPeer {
		counts = c.Peer
	}
	for cell := range counts {
		counts[cell] += getCount(cell)
	}
}

// CanBeBackoff reports whether clients can have suspended the calls to the destination in idleCells: those are brief,
// and the other destinations have not gained half of the calls that it had in baselineCells.
func (c CallCounts) CanBeBackoff(timeline *changepoint.Timeline, baselineCells, idleCells changepoint.Interval) bool {
	const maxDemandRatio = 1.1
	sumCells := func(counts []float64, cells changepoint.Interval) (total float64) {
		for _, count := range counts[cells.First:cells.End] {
			total += count
		}
		return total
	}
	failoverCount := float64(maxDemandRatio*sumCells(c.Other, baselineCells)) + sumCells(c.Peer, baselineCells)/2
	return timeline.GetDuration(idleCells) < maxBackoffDuration &&
		sumCells(c.Other, idleCells)*timeline.GetDuration(baselineCells).Seconds() <=
			failoverCount*timeline.GetDuration(idleCells).Seconds()
}

// canBeBackoff reports whether the requests of symptom can be absent from idleCells because their clients are backing
// off. A host or a version has peers that take its requests, but an operation has none.
func (d *detector) canBeBackoff(symptom *Symptom, baselineCells, idleCells changepoint.Interval) bool {
	counts := NewCallCounts(d.Timeline)
	switch {
	case symptom.Host != "" || symptom.Version != "":
		return false
	case symptom.Signal == model.Metrics && (symptom.Measure == MeasureShare ||
		symptom.Measure == MeasureObservationMean && symptom.Kind == Latency):
		d.addMetricCounts(counts, symptom.Name, idleCells)
	case symptom.Signal == model.Traces && symptom.IsOutbound:
		counts.AddOperations(d.Summary.Operations, symptom.Peer)
	case symptom.Signal != model.Traces || symptom.Name == "":
		return false
	}
	return counts.CanBeBackoff(d.Timeline, baselineCells, idleCells)
}

// addMetricCounts adds the events of the metric name. Its series without any in idleCells are the one destination.
func (d *detector) addMetricCounts(counts CallCounts, name string, idleCells changepoint.Interval) {
	for _, metric := range d.Summary.HealthMetrics {
		if metric.Name != name {
			continue
		}
		countEvents := func(cell *summary.MetricCell) float64 { return cmp.Or(float64(cell.Observations), cell.GetSum()) }
		isIdle := !slices.ContainsFunc(metric.Cells[idleCells.First:idleCells.End],
			func(cell summary.MetricCell) bool { return countEvents(&cell) > 0 })
		counts.add(isIdle, func(cell int) float64 { return countEvents(&metric.Cells[cell]) })
	}
}
