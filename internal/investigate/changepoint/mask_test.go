package changepoint

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

func TestAFaultAfterMaskedOnesHasItsOwnOnsetAndBaseline(t *testing.T) {
	const cellCount, cellNanos = 150, int64(10 * time.Second)
	faults := []Interval{{60, 75}, {95, 110}, {135, cellCount}}
	timeline, series := &Timeline{CurrentStart: cellCount - 30, IsOpen: true}, make(Series, cellCount)
	for cell := range cellCount {
		timeline.Cells = append(timeline.Cells,
			model.TimeRange{Start: int64(cell) * cellNanos, End: int64(cell+1) * cellNanos})
		series[cell] = Sample{Sum: 1, Weight: 1000}
	}
	for _, fault := range faults {
		for cell := fault.First; cell < fault.End; cell++ {
			series[cell].Sum = 300
		}
	}
	test := Test{Distribution: Binomial, MinRatio: 2, MinDifference: 0.005, MaxDifference: 0.1, IsFailureShare: true}
	if shift := timeline.Scan(series, test); shift.Cells == faults[2] && shift.IsSignificant() {
		t.Fatalf("shift=%+v without masks, expected a relapse or a recurrence", shift)
	}
	timeline.MaskTimes(timeline.GetTimes(faults[0]))
	timeline.MaskTimes(timeline.GetTimes(faults[1]))
	shift := timeline.Scan(series, test)
	if shift.Cells != faults[2] || !shift.IsSignificant() || !shift.HasOnset ||
		series.Sum(shift.BaselineCells).GetLevel() > 0.001 {
		t.Errorf("shift=%+v, expected cells=%v and a baseline without a masked cell", shift, faults[2])
	}
}
