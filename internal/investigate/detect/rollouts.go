package detect

import (
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/model"
)

// Rollout is a version that appeared after another.
type Rollout struct {
	Version string `cbor:"1,keyasint"`
	// Times is the first cell with a record of the version.
	Times model.TimeRange `cbor:"2,keyasint"`
	// HasOnset is false if the version can have started in a gap of the Timeline before Times.
	HasOnset bool `cbor:"3,keyasint,omitempty"`
	// OthersEnd is the end of the last cell with a record of a version that preceded it, and End that of its own.
	OthersEnd int64 `cbor:"4,keyasint,omitempty"`
	End       int64 `cbor:"5,keyasint,omitempty"`
}

func (d *detector) findRollouts() {
	var versions []string
	firstCells, endCells, earliestCell := map[string]int{}, map[string]int{}, len(d.series)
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
		firstCells[instance.Version], earliestCell = cell, min(earliestCell, cell)
	}
	activity := d.fillSeries(func(cell int) (float64, float64) {
		counts := d.getRecordCounts(cell)
		return 0, float64(slices.Max(counts[:]))
	})
	addRollout := func(version string, cell int, hasOnset bool) {
		cells := d.Timeline.Cells
		rollout := Rollout{Version: version, Times: cells[cell], HasOnset: hasOnset,
			End: cells[endCells[version]-1].End}
		for _, other := range versions {
			if other != version && firstCells[other] < cell {
				rollout.OthersEnd = max(rollout.OthersEnd, cells[endCells[other]-1].End)
			}
		}
		d.findings.Rollouts = append(d.findings.Rollouts, rollout)
	}
	for _, version := range versions {
		if cell := firstCells[version]; cell > earliestCell {
			addRollout(version, cell, d.Timeline.HasDataBefore(activity, cell))
		}
	}
	for _, version := range versions {
		if len(versions) > 1 && firstCells[version] == earliestCell {
			if shift := d.findPromotion(version); shift.IsSignificant() {
				addRollout(version, shift.Cells.First, shift.HasOnset)
			}
		}
	}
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
