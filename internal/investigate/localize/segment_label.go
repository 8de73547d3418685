package localize

import (
	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/semconv"
)

// slowQuantile is low, because the added time of a small segment can be within the usual range of all requests.
const slowQuantile = 0.95

// LabelRequests returns the requests in sample, and marks those that have the degradation of kind in their own code.
// Unlike Fault.LabelSpans it needs no call path, and covers all operations.
func LabelRequests(sample *callgraph.Sample, kind detect.Kind) (baseline, current []LabeledSpan) {
	usual := buildProfile(sample.Baseline)
	isBad := func(span *callgraph.Span) bool {
		if kind == detect.Latency {
			ownTimes := usual.findUsual(span).ownTimes
			return len(ownTimes) > 0 && span.OwnNanos > getQuantile(ownTimes, slowQuantile)
		}
		return span.Outcome == semconv.OutcomeFailed && findLastUnsuccessfulChild(span) == nil
	}
	label := func(spans []*callgraph.Span) (labeledSpans []LabeledSpan) {
		for _, span := range spans {
			if span.IsEntry && span.IsComplete {
				labeledSpans = append(labeledSpans, LabeledSpan{span, isBad(span)})
			}
		}
		return labeledSpans
	}
	return label(sample.Baseline), label(sample.Current)
}
