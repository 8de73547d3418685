package localize

import (
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// FindTransitDelays scans the time that the successful calls without a peer name spend outside their handlers, for
// each pair of services in sample. It returns at most one symptom for each caller.
func FindTransitDelays(timeline *changepoint.Timeline, sample *callgraph.Sample) (symptoms []detect.Symptom) {
	spansByCaller := groupByService(slices.Concat(sample.Baseline, sample.Current))
	for _, caller := range slices.Sorted(maps.Keys(spansByCaller)) {
		cellsByCallee := map[string][]summary.SpanCell{}
		for _, call := range spansByCaller[caller] {
			handler, cell := call.GetHandler(), timeline.FindCell(changepoint.Interval{End: len(timeline.Cells)}, call.EndNanos)
			if handler == nil || call.Role != semconv.RoleOutbound || call.Peer.Name != "" || !call.IsComplete ||
				call.Outcome != semconv.OutcomeOK || cell == len(timeline.Cells) {
				continue
			}
			if cellsByCallee[handler.Service] == nil {
				cellsByCallee[handler.Service] = make([]summary.SpanCell, len(timeline.Cells))
			}
			cellsByCallee[handler.Service][cell].AddSpan(call.OwnNanos, call.Outcome)
		}
		if symptom := detect.FindTransitDelay(timeline, cellsByCallee); symptom.IsSignificant() {
			symptom.Service = caller
			symptoms = append(symptoms, symptom)
		}
	}
	return symptoms
}
