package detect

import (
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// FindTransitDelay returns the clearest rise in cellsByCallee, whose durations are those of the calls of one service
// less those of their handlers. The result has no Service.
func FindTransitDelay(timeline *changepoint.Timeline, cellsByCallee map[string][]summary.SpanCell) Symptom {
	symptom := Symptom{Kind: Latency, Signal: model.Traces, IsOutbound: true, Unit: UnitMillis}
	for _, callee := range slices.Sorted(maps.Keys(cellsByCallee)) {
		cells, levels := cellsByCallee[callee], make(changepoint.Series, len(timeline.Cells))
		for cell := range levels {
			levels[cell] = changepoint.Sample{Sum: float64(cells[cell].LevelSum), Weight: float64(cells[cell].Count)}
		}
		shift := FindDurationShift(timeline, levels, EstimateLevelVariance(cells[:timeline.CurrentStart]),
			degradedRatio, degradedMillis)
		if shift.PayForSearch(len(cellsByCallee)); shift.IsClearerThan(&symptom.Shift) {
			symptom.Shift, symptom.Callee, symptom.Severity = shift, callee, ComputeSeverity(&shift, requestSeverity)
			symptom.BadRate = levels.Sum(shift.Cells).Weight / timeline.GetDuration(shift.Cells).Seconds()
		}
	}
	return symptom
}
