// Package localize finds where symptoms originate. It does no I/O.
//
// A symptom of requests is followed down each sampled trace to the span that adds the failure or the time.
package localize

import (
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/semconv"
)

// OriginType is the way in which a span adds degradation.
type OriginType uint8

// The origin types.
const (
	OriginOwn        OriginType = iota // A request fails or is slow outside its calls.
	OriginPool                         // The service waits for its own connection pool.
	OriginDependency                   // A call to a peer without traces fails or is slow.
	OriginCall                         // A call fails or is slow outside its handler, or reaches none.
	OriginRepeats                      // A request makes more calls than usual.
	OriginTimeout                      // The service abandons a call that is no slower than usual.
)

// Origin is where degradation enters traces.
type Origin struct {
	Type    OriginType
	Service string // The service that recorded the span.
	Peer    string // The callee or dependency. It is empty for OriginOwn and OriginPool, or if it has no name.
}

// contribution is the span that one bad request is due to.
type contribution struct {
	originType OriginType // OriginCall also stands for OriginDependency.
	span       *callgraph.Span
	kind       detect.Kind // What is wrong with span.
}

func newContribution(span *callgraph.Span, kind detect.Kind) contribution {
	switch {
	case span.IsEntry:
		return contribution{OriginOwn, span, kind}
	case span.IsPoolWait:
		return contribution{OriginPool, span, kind}
	default:
		return contribution{OriginCall, span, kind}
	}
}

// traceLatency follows the largest excess over the baseline: own time, slower calls, or additional calls.
func (p profile) traceLatency(span *callgraph.Span) contribution {
	usual := p.findUsual(span)
	largestExcess := span.OwnNanos - getQuantile(usual.ownTimes, 0.5)
	largest, isSlower := newContribution(span, detect.Latency), false
	var storage [8]childGroup
	for _, group := range groupChildren(storage[:0], span) {
		var slowest *callgraph.Span
		var excess, slowestExcess, total int64
		for _, child := range span.Children {
			if child.Operation != group.operation {
				continue
			}
			childExcess := p.getExcess(child)
			excess, total = excess+childExcess, total+child.Duration
			if slowest == nil || childExcess > slowestExcess {
				slowest, slowestExcess = child, childExcess
			}
		}
		if excess > largestExcess {
			largestExcess, largest.span, isSlower = excess, slowest, true
		}
		if counts := usual.childCounts[group.operation]; counts[1] > 0 && group.count*counts[1] >= 2*counts[0] {
			addedShare := 1 - float64(counts[0])/float64(counts[1]*group.count)
			if addedNanos := int64(addedShare * float64(min(total, total-excess))); addedNanos > largestExcess {
				largestExcess, largest, isSlower = addedNanos,
					contribution{OriginRepeats, slowest, detect.Traffic}, false
			}
		}
	}
	if isSlower {
		return p.traceLatency(largest.span)
	}
	return largest
}

// traceFailure follows the last failed child. A request that failed because a caller had stopped waiting for it has the
// origin of that timeout.
func (p profile) traceFailure(span *callgraph.Span) contribution {
	for ancestor := span; ancestor != nil && ancestor.Kind != semconv.KindConsumer; ancestor = ancestor.Parent {
		if isAbandoned(ancestor) {
			span = ancestor
		}
	}
	for !isAbandoned(span) {
		child := findLastUnsuccessfulChild(span)
		if child == nil && span.Outcome == semconv.OutcomeRejected {
			return newContribution(span, detect.Rejections)
		} else if child == nil {
			return newContribution(span, detect.Failures)
		}
		span = child
	}
	if p.isSlow(span) {
		return p.traceLatency(span)
	}
	return contribution{OriginTimeout, span, detect.Failures}
}

// findLastUnsuccessfulChild prefers a failed child to a rejected one.
func findLastUnsuccessfulChild(span *callgraph.Span) (worst *callgraph.Span) {
	for _, child := range slices.Backward(span.Children) {
		if child.Outcome != semconv.OutcomeOK && (worst == nil || child.Outcome > worst.Outcome) {
			worst = child
		}
	}
	return worst
}

// isAbandoned reports whether call failed without waiting for the response of its handler.
func isAbandoned(call *callgraph.Span) bool {
	const grpcCancelled, grpcDeadlineExceeded = 1, 4
	handler := call.GetHandler()
	if handler == nil || call.Outcome == semconv.OutcomeOK {
		return false
	}
	httpStatus, grpcCode := call.GetStatusCodes()
	return handler.Duration > call.Duration && (httpStatus == 0 || handler.Outcome != call.Outcome) ||
		grpcCode == grpcCancelled || grpcCode == grpcDeadlineExceeded && handler.Duration > call.Duration*9/10 ||
		httpStatus == 0 && grpcCode == 0 && semconv.IsTimeoutText([]byte(call.GetErrorMessage()))
}
