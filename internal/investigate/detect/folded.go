package detect

import (
	"time"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// The tests of an overflow series accept a small change, because it dilutes the degradation of one of its members.
var (
	foldedShareTest = changepoint.Test{Distribution: changepoint.Binomial, MinRatio: 1.05}
	foldedRateTest  = changepoint.Test{Distribution: changepoint.Poisson, MinRatio: 1.02}
)

// FoldedTable has the cells in which to compare the members of the overflow series of one table.
type FoldedTable struct {
	// Shift is the clearest change of their sum, if that has any.
	Shift changepoint.Shift
	// EarlyCells, if not empty, are compared with the current window, for degradation that does not move the sum.
	EarlyCells changepoint.Interval
}

// examineFoldedGroups sets Folded and IsFolded.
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
	shift := d.Timeline.Scan(series, test)
	folded := d.findings.Folded[table]
	if shift.GetStrength() >= MinSuspectScore && shift.Z > folded.Shift.Z {
		folded.Shift = shift
	}
	if table != summary.Instances && series.Sum(d.Timeline.GetCurrent()).Sum > 0 {
		folded.EarlyCells = d.selectEarlyCells(series)
	}
	if folded != (FoldedTable{}) {
		if d.findings.Folded == nil {
			d.findings.Folded = map[summary.Tables]FoldedTable{}
		}
		d.findings.Folded[table] = folded
	}
}

// selectEarlyCells returns the baseline or, on an open Timeline, the first minutes of series in the last hour. It is
// empty if series has no data there.
func (d *detector) selectEarlyCells(series changepoint.Series) changepoint.Interval {
	const lookback, minDuration = int64(time.Hour), 5 * time.Minute
	baseline := changepoint.Interval{End: d.Timeline.CurrentStart}
	if d.Timeline.IsOpen {
		baseline.First = d.Timeline.FindCell(baseline, d.Timeline.Cells[baseline.End].Start-lookback)
		for baseline.First < baseline.End && series[baseline.First].Weight == 0 {
			baseline.First++
		}
		// The first cell can be partial.
		for baseline.End > baseline.First+2 &&
			d.Timeline.GetDuration(changepoint.Interval{First: baseline.First + 1, End: baseline.End - 1}) >= minDuration {
			baseline.End--
		}
	}
	if series.Sum(baseline).Weight == 0 {
		return changepoint.Interval{}
	}
	return baseline
}
