package localize

import (
	"math"

	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/semconv"
)

// LabeledSpan is a span of an origin's population.
type LabeledSpan struct {
	*callgraph.Span
	IsBad bool
}

// Fault describes the bad spans of one Origin.
type Fault struct {
	Origin     Origin                       `cbor:"1,keyasint"`
	Kinds      map[detect.Kind]bool         `cbor:"2,keyasint"`
	Operations map[callgraph.Operation]bool `cbor:"3,keyasint"`
	// SlowNanos is the median own time of the slow ones, rounded so that different samples describe one fault alike.
	SlowNanos int64 `cbor:"4,keyasint,omitempty"`
}

// DescribeFault combines callPaths, which share one Origin.
func DescribeFault(callPaths []*CallPath) Fault {
	fault := Fault{Origin: callPaths[0].Origin, Kinds: map[detect.Kind]bool{}, Operations: map[callgraph.Operation]bool{}}
	slowCount := 0
	for _, callPath := range callPaths {
		fault.Kinds[callPath.Kind] = true
		for _, operation := range callPath.Operations {
			fault.Operations[*operation] = true
		}
		if callPath.Kind == detect.Latency && callPath.SpanCount > slowCount {
			fault.SlowNanos, slowCount = int64(RoundToPowerOfTwo(float64(callPath.MedianOwnNanos))), callPath.SpanCount
		}
	}
	return fault
}

// LabelSpans returns the spans of sample that have the service and the operations of f, and marks those that are bad in
// the same way.
func (f *Fault) LabelSpans(sample *callgraph.Sample) (baseline, current []LabeledSpan) {
	usual, origin, kinds, operations := buildProfile(sample.Baseline), f.Origin, f.Kinds, f.Operations
	isBad := func(span *callgraph.Span) bool {
		if span.Outcome == semconv.OutcomeFailed && kinds[detect.Failures] ||
			span.Outcome == semconv.OutcomeRejected && kinds[detect.Rejections] {
			if origin.Type == OriginTimeout || findLastUnsuccessfulChild(span) == nil {
				return true
			}
		}
		ownTimes := usual.findUsual(span).ownTimes
		midpoint := math.Sqrt(float64(getQuantile(ownTimes, 0.5)) * float64(f.SlowNanos))
		return kinds[detect.Latency] && span.OwnNanos > max(getSlowThreshold(ownTimes), int64(midpoint))
	}
	label := func(spans []*callgraph.Span) (labeledSpans []LabeledSpan) {
		labeledSpans = make([]LabeledSpan, 0, len(spans))
		selections := map[*callgraph.Operation]bool{}
		for _, span := range spans {
			isSelected, isKnown := selections[span.Operation]
			if !isKnown {
				isSelected = span.Service == origin.Service && operations[*span.Operation]
				selections[span.Operation] = isSelected
			}
			if !isSelected || !span.IsComplete {
				continue
			}
			// A successful call without a peer name or a handler went to a service outside the sample.
			isUnrelated := origin.Type == OriginCall && !span.IsEntry && span.Peer.Name == "" &&
				span.Outcome == semconv.OutcomeOK
			if handler := span.GetHandler(); handler != nil {
				isUnrelated = handler.Service != origin.Peer
			}
			if !isUnrelated {
				labeledSpans = append(labeledSpans, LabeledSpan{span, isBad(span)})
			}
		}
		return labeledSpans
	}
	return label(sample.Baseline), label(sample.Current)
}
