package detect

import (
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/portable"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// discountLateHosts removes from shift, which is one of spans, what the hosts that have delivered account for by their
// usual levels. In uncovered cells, each host is thus compared only with itself.
func (d *detector) discountLateHosts(symptom *Symptom, shift *changepoint.Shift) {
	late := d.Progress.FindUncoveredCells(d.Timeline, model.Traces)
	late.First, late.End = max(late.First, shift.Cells.First), min(late.End, shift.Cells.End)
	if late.IsEmpty() || !symptom.IsTraceable() || symptom.Host != "" {
		return
	}
	getSample := func(requests summary.InstanceCell) changepoint.Sample {
		sum := map[Kind]int64{
			Failures: requests.FailureCount, Rejections: requests.RejectionCount, Latency: requests.LevelSum,
		}[symptom.Kind]
		return changepoint.Sample{Sum: float64(sum), Weight: float64(requests.RequestCount)}
	}
	hosts := groupInstances(d.Summary.Instances, func(instance *summary.Instance) string { return instance.Host })
	var all summary.InstanceCell
	for index := range hosts {
		all.Add(new(sumInstanceCells(&hosts[index], shift.BaselineCells)))
	}
	usual, excess := getSample(all).GetLevel(), 0.0
	for index := range hosts {
		if own := getSample(sumInstanceCells(&hosts[index], shift.BaselineCells)); own.Weight > 0 {
			excess += float64(float64(sumInstanceCells(&hosts[index], late).RequestCount) * (own.GetLevel() - usual))
		}
	}
	rise := excess / float64(max(sumCells(d.Summary.Requests, shift.Cells).Count, 1))
	if rise <= 0 {
		return
	}
	// The rollups lack the operations and the calls of each host, so those are taken to differ by the same ratio.
	ratio := portable.Exp(rise / levelsPerLog)
	if symptom.Kind != Latency {
		ratio = 1 + rise/usual
	}
	shift.Discount(shift.Baseline * ratio)
}
