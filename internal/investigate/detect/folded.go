package detect

import (
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// The tests of an overflow series accept a small change, because it dilutes the harm of one of its members.
var (
	foldedShareTest = changepoint.Test{Distribution: changepoint.Binomial, MinRatio: 1.05, MinZ: 3}
	foldedRateTest  = changepoint.Test{Distribution: changepoint.Poisson, MinRatio: 1.02, MinZ: 3}
)

// examineFoldedGroups sets FoldedShifts and IsFolded.
func (d *detector) examineFoldedGroups() {
	for _, operation := range d.Summary.Operations {
		if operation.IsOverflow && operation.Role == semconv.RoleEntry {
			d.examineFoldedSpans(summary.Operations, operation.Cells)
		}
	}
	for _, instance := range d.Summary.Instances {
		if instance.IsOverflow && d.Summary.Requests != nil {
			d.examineFoldedSpans(summary.Instances, d.Summary.Requests)
			break
		}
	}
	for _, template := range d.Summary.Templates {
		if template.IsOverflow && template.Severity == summary.SeverityError {
			d.examineFoldedSeries(summary.Templates, foldedRateTest, func(cell int) (float64, float64) {
				return float64(template.Cells[cell]), d.logExposures[cell].seconds
			})
		}
	}
}

func (d *detector) examineFoldedSpans(table summary.Tables, cells []summary.SpanCell) {
	examineShare := func(getCount func(*summary.SpanCell) int64) {
		d.examineFoldedSeries(table, foldedShareTest, func(cell int) (float64, float64) {
			return float64(getCount(&cells[cell])), float64(cells[cell].Count)
		})
	}
	examineShare(func(cell *summary.SpanCell) int64 { return cell.FailureCount })
	examineShare(func(cell *summary.SpanCell) int64 { return cell.RejectionCount })
	for octave := range summary.SlowOctaveCount {
		examineShare(func(cell *summary.SpanCell) (slowCount int64) {
			for _, count := range cell.SlowCounts[octave:] {
				slowCount += count
			}
			return slowCount
		})
	}
}

func (d *detector) examineFoldedSeries(
	table summary.Tables, test changepoint.Test, getSample func(cell int) (sum, weight float64),
) {
	series := d.fillSeries(getSample)
	d.findings.IsFolded = d.findings.IsFolded || series.Sum(d.Timeline.GetCurrent()).Sum > 0
	shift := d.Timeline.FindShift(series, test)
	if shift.IsSignificant() && shift.Z > d.findings.FoldedShifts[table].Z {
		if d.findings.FoldedShifts == nil {
			d.findings.FoldedShifts = map[summary.Tables]changepoint.Shift{}
		}
		d.findings.FoldedShifts[table] = shift
	}
}
