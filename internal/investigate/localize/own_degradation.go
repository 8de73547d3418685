package localize

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/semconv"
)

// ResolvedSpan is a request, or a call with its target. It is bad if it adds a failure or time that no child explains.
type ResolvedSpan struct {
	LabeledSpan
	Callee         string
	IsCalleeTraced bool
}

// LabelOwnDegradation returns the requests and calls of the baseline and of the current window of sample, which has the
// spans of services. It omits the calls whose handlers the sample can lack. slowNanos is as in Fault.
func (r *TraceRequest) LabelOwnDegradation(
	sample *callgraph.Sample, services []string, slowNanos int64,
) (windows [2][]ResolvedSpan) {
	usual := buildProfile(sample.Baseline)
	for window, spans := range [...][]*callgraph.Span{sample.Baseline, sample.Current} {
		for _, span := range spans {
			if !span.IsComplete || span.IsPoolWait {
				continue
			}
			resolved := ResolvedSpan{LabeledSpan: LabeledSpan{span, usual.addsDegradation(span, slowNanos)}}
			if !span.IsEntry {
				resolved.Callee, resolved.IsCalleeTraced = r.findCallee(usual, span)
			}
			if !resolved.IsCalleeTraced || span.GetHandler() != nil ||
				span.Outcome == semconv.OutcomeFailed && slices.Contains(services, resolved.Callee) {
				windows[window] = append(windows[window], resolved)
			}
		}
	}
	return windows
}

// addsDegradation reports whether span fails or is slow outside its children.
func (p profile) addsDegradation(span *callgraph.Span, slowNanos int64) bool {
	if span.Outcome != semconv.OutcomeOK && findLastUnsuccessfulChild(span) == nil && !isAbandoned(span) {
		return true
	}
	ownTimes := p.findUsual(span).ownTimes
	median, slowNanos := getQuantile(ownTimes, 0.5), cmp.Or(slowNanos, int64(time.Second))
	midpoint := math.Sqrt(float64(median) * float64(slowNanos))
	// On busy machines, all spans gain some milliseconds.
	margin := min(max(slowNanos/2, int64(10*time.Millisecond)), int64(25*time.Millisecond))
	return len(ownTimes) > 0 && span.OwnNanos > max(getSlowThreshold(ownTimes)*3/2, int64(midpoint), median+margin)
}
