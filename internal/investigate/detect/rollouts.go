package detect

import (
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// Rollout is a version that appeared after another of the same signal. Each signal of a process can have its own.
type Rollout struct {
	Version string `cbor:"1,keyasint"`
	// Times is the first cell with a record of the version.
	Times model.TimeRange `cbor:"2,keyasint"`
	// HasOnset is false if the version can have started in a gap of the Timeline before Times.
	HasOnset bool `cbor:"3,keyasint,omitempty"`
	// OthersEnd is the end of the last cell with a record of a version that preceded it, and End that of its own.
	OthersEnd int64 `cbor:"4,keyasint,omitempty"`
	End       int64 `cbor:"5,keyasint,omitempty"`
	// LacksRequests means that no request span has the version. The spans of its processes can have another.
	LacksRequests bool `cbor:"6,keyasint,omitempty"`
}

func (d *detector) findRollouts() {
	var versions []string
	firstCells, endCells, totals := map[string]int{}, map[string]int{}, map[string]summary.InstanceCell{}
	for _, instance := range d.Summary.Instances {
		cell := instance.FirstCell
		if instance.Version == "" {
			continue
		}
		endCells[instance.Version] = max(endCells[instance.Version], instance.EndCell)
		if knownFirstCell, isKnown := firstCells[instance.Version]; isKnown {
			cell = min(cell, knownFirstCell)
		} else {
			versions = append(versions, instance.Version)
		}
		total := sumInstanceCells(&instance, changepoint.Interval{End: instance.EndCell})
		total.Add(new(totals[instance.Version]))
		firstCells[instance.Version], totals[instance.Version] = cell, total
	}
	// listOthers returns the versions that share a signal with version, and have started before the cell end.
	listOthers := func(version string, end int) []string {
		return slices.DeleteFunc(slices.Clone(versions), func(other string) bool {
			return other == version || firstCells[other] >= end || !haveCommonSignal(totals[version], totals[other])
		})
	}
	activity := d.fillSeries(func(cell int) (float64, float64) {
		counts := d.getRecordCounts(cell)
		return 0, float64(slices.Max(counts[:]))
	})
	addRollout := func(version string, cell int, hasOnset bool) {
		cells := d.Timeline.Cells
		rollout := Rollout{
			Version: version, Times: cells[cell], HasOnset: hasOnset, End: cells[endCells[version]-1].End,
			LacksRequests: totals[version].RequestCount == 0,
		}
		for _, other := range listOthers(version, cell) {
			rollout.OthersEnd = max(rollout.OthersEnd, cells[endCells[other]-1].End)
		}
		d.findings.Rollouts = append(d.findings.Rollouts, rollout)
	}
	for _, version := range versions {
		if cell := firstCells[version]; len(listOthers(version, cell)) > 0 {
			addRollout(version, cell, d.Timeline.HasDataBefore(activity, cell))
		}
	}
	for _, version := range versions {
		if len(listOthers(version, len(d.series))) > 0 && len(listOthers(version, firstCells[version])) == 0 {
			if shift := d.findPromotion(version); shift.IsSignificant() {
				addRollout(version, shift.Cells.First, shift.HasOnset)
			}
		}
	}
}

// haveCommonSignal is also true if a version has only spans other than requests, which the instances do not count.
func haveCommonSignal(first, second summary.InstanceCell) bool {
	return first == summary.InstanceCell{} || second == summary.InstanceCell{} ||
		min(first.RequestCount, second.RequestCount)+min(first.LogCount, second.LogCount)+min(first.PointCount,
			second.PointCount) > 0
}

// findPromotion returns the shift in which version, which has run from the start, takes over many more of the requests.
func (d *detector) findPromotion(version string) changepoint.Shift {
	return d.Timeline.Scan(d.fillSeries(func(cell int) (requestCount, total float64) {
		for _, instance := range d.Summary.Instances {
			if instance.Version == version {
				requestCount += float64(instance.Cells[cell].RequestCount)
			}
		}
		return requestCount, float64(d.Summary.Requests[cell].Count)
	}), changepoint.Test{Distribution: changepoint.Binomial, MinRatio: 1.5, MinDifference: 0.2})
}
