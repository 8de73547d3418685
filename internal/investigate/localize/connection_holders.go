package localize

import (
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/semconv"
)

// peerCalls is the calls of one service to one peer.
type peerCalls struct {
	// ownNanos has their own time in the baseline and in the current window.
	ownNanos [2]changepoint.Sample
	slow     []*callgraph.Span
}

func groupCallsByPeer(usual profile, baseline, current []*callgraph.Span) map[string]*peerCalls {
	callsByPeer := map[string]*peerCalls{}
	for window, spans := range [...][]*callgraph.Span{baseline, current} {
		for _, span := range spans {
			if span.IsEntry || span.IsPoolWait {
				continue
			}
			if callsByPeer[span.Peer.Name] == nil {
				callsByPeer[span.Peer.Name] = &peerCalls{}
			}
			calls := callsByPeer[span.Peer.Name]
			calls.ownNanos[window].Sum += float64(span.OwnNanos)
			calls.ownNanos[window].Weight++
			if window == 1 && span.Peer.Kind == semconv.PeerDatabase &&
				span.OwnNanos > 2*getSlowThreshold(usual.findUsual(span).ownTimes) {
				calls.slow = append(calls.slow, span)
			}
		}
	}
	return callsByPeer
}

// followConnectionHolders moves the origin of callPath from a wait for a pool to the database whose slow calls hold the
// connections. Those calls are few, because the pool limits them. baseline and current are the spans of the origin's
// service.
//
// Without a span of the pool, the wait counts as the service's own time. A service that lacks CPU time has slower calls
// too, but to all of its peers, and by less than its own time grows.
func (r *TraceRequest) followConnectionHolders(callPath *CallPath, usual profile, baseline, current []*callgraph.Span) {
	const minCallCount = 2
	minRatio, minNanos := 5.0, 0.0
	if callPath.Type == OriginOwn && usual.isSlow(callPath.Example) {
		minRatio, minNanos = 20, float64(min(max(callPath.MedianOwnNanos/4, int64(time.Second/4)), int64(time.Second)))
	} else if callPath.Type != OriginPool {
		return
	}
	callsByPeer, holder := groupCallsByPeer(usual, baseline, current), &peerCalls{}
	for _, peer := range slices.Sorted(maps.Keys(callsByPeer)) {
		calls := callsByPeer[peer]
		if len(calls.slow) >= minCallCount && calls.ownNanos[0].Weight > 0 && calls.ownNanos[1].Sum > holder.ownNanos[1].Sum &&
			calls.ownNanos[1].GetLevel() >= max(minRatio*calls.ownNanos[0].GetLevel(), minNanos) {
			holder = calls
		}
	}
	hasUsualPeer := callPath.Type == OriginPool || len(callsByPeer) == 1
	for _, calls := range callsByPeer {
		hasUsualPeer = hasUsualPeer || calls.ownNanos[1].Sum <= calls.ownNanos[1].Weight*holder.ownNanos[1].GetLevel()/3
	}
	if len(holder.slow) == 0 || !hasUsualPeer {
		return
	}
	callPath.Origin = r.resolveOrigin(usual, newContribution(holder.slow[0], detect.Latency))
	callPath.Kind, callPath.spans, callPath.Operations, callPath.delayedCount = detect.Latency, holder.slow, nil, 0
	callPath.summarizeSpans()
}
