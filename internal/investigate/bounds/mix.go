package bounds

import (
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// operationMix is the operations whose sum is requests, which start in baseline.First.
type operationMix struct {
	operations        []summary.Operation
	requests          []summary.SpanCell
	timeline          *changepoint.Timeline
	baseline, current changepoint.Interval
}

func sumSpans(cells []summary.SpanCell, interval changepoint.Interval) summary.SpanCell {
	return summary.SumSpanCells(cells[interval.First:interval.End])
}

func getFailureSample(spans summary.SpanCell) changepoint.Sample {
	return changepoint.Sample{Sum: float64(spans.FailureCount), Weight: float64(spans.Count)}
}

func getRejectionSample(spans summary.SpanCell) changepoint.Sample {
	return changepoint.Sample{Sum: float64(spans.RejectionCount), Weight: float64(spans.Count)}
}

func getLatencySample(spans summary.SpanCell) changepoint.Sample {
	return SumLogMillis(spans.LevelSum, spans.Count)
}

// computeOffsets implements Series.ComputeMixOffsets. selectUsualSpans returns the spans that show the usual level of an
// operation. Without any, that is the level of all requests.
func (m *operationMix) computeOffsets(
	getSample func(summary.SpanCell) changepoint.Sample, selectUsualSpans func(cells []summary.SpanCell) summary.SpanCell,
) []float64 {
	if len(m.operations) < 2 || m.baseline.IsEmpty() {
		return nil
	}
	offsets, usualLevel := make([]float64, len(m.requests)), getSample(sumSpans(m.requests, m.baseline)).GetLevel()
	for _, operation := range m.operations {
		usual := getSample(selectUsualSpans(operation.Cells))
		offset := (usual.Sum - float64(usualLevel*usual.Weight)) / (usual.Weight + detect.PriorSpanCount)
		for cell := range offsets {
			offsets[cell] += offset * float64(operation.Cells[cell].Count) / float64(max(m.requests[cell].Count, 1))
		}
	}
	return offsets
}

func (m *operationMix) computeShareOffsets(getSample func(summary.SpanCell) changepoint.Sample) []float64 {
	return m.computeOffsets(getSample, func(cells []summary.SpanCell) summary.SpanCell {
		usual, current := sumSpans(cells, m.baseline), sumSpans(cells, m.current)
		if current.Count > 0 && !detect.KeepsSuccesses(getSample(usual), getSample(current)) {
			return summary.SpanCell{}
		}
		return usual
	})
}

// computeLatencyOffsets lets an operation that the oldest part of the baseline lacks take any time, unless such
// operations have displaced the others, as after a release that renames them.
func (m *operationMix) computeLatencyOffsets() []float64 {
	if m.baseline.IsEmpty() {
		return nil
	}
	oldest := m.baseline
	oldest.End = 1 + m.timeline.FindCell(oldest,
		m.timeline.GetTimes(oldest).Start+int64(healthyQuantile*float64(m.timeline.GetDuration(oldest))))
	oldest.End = min(oldest.End, m.baseline.End)
	isNew := func(cells []summary.SpanCell) bool { return sumSpans(cells, oldest).Count == 0 }
	before, after := sumSpans(m.requests, oldest), sumSpans(m.requests, m.current)
	var newShare float64
	for _, operation := range m.operations {
		if isNew(operation.Cells) {
			newShare += float64(sumSpans(operation.Cells, m.current).Count) / float64(max(after.Count, 1))
		}
	}
	hasDisplaced := detect.HaveDisplacedOperations(newShare, after.GetAdjustedCount()/before.GetAdjustedCount()*
		m.timeline.GetDuration(oldest).Seconds()/m.timeline.GetDuration(m.current).Seconds())
	return m.computeOffsets(getLatencySample, func(cells []summary.SpanCell) summary.SpanCell {
		if hasDisplaced && isNew(cells) {
			return summary.SpanCell{}
		} else if usual := sumSpans(cells, m.baseline); usual.Count > 0 {
			return usual
		}
		return sumSpans(cells, m.current)
	})
}
