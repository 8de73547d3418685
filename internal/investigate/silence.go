package investigate

import (
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
)

// This file finds a crashed callee when no peer attribute names it.

// computeCallOffsets sets the callOffsets of each service that makes calls without a peer.
func (s *scope) computeCallOffsets(set *spanSet) {
	for index := range set.spans {
		made := &set.spans[index]
		handler := made.handler
		if made.isEntry {
			handler = made
		}
		if !made.isCall || handler == nil || made.operation.Peer != "" {
			continue
		}
		request := made.findCaller()
		if request == nil {
			continue
		}
		caller := s.byName[request.operation.service]
		if caller.callOffsets == nil {
			caller.callOffsets = map[string]cell{}
		}
		// Bounded whole microseconds keep the sum exact, and so independent of the order of the spans.
		const maxOffsetMicros = 1 << 32
		offset := caller.callOffsets[handler.operation.service]
		offset.add(cell{1, float64(min(max((made.endNanos-made.duration-(request.endNanos-request.duration))/1000, 0), maxOffsetMicros))})
		caller.callOffsets[handler.operation.service] = offset
	}
}

// selectCrashedCallee returns the most probable of the silent callees of s. A failed call also silences the callees that
// would have been called after it, so it prefers one whose metrics stopped too, and then the one that is called first.
func (s *service) selectCrashedCallee(silent []*service) *service {
	return slices.MinFunc(silent, func(left, right *service) int {
		switch {
		case left.HasMetricsStopped == right.HasMetricsStopped:
			return cmp.Compare(s.callOffsets[left.Service].getMean(), s.callOffsets[right.Service].getMean())
		case left.HasMetricsStopped:
			return -1
		default:
			return 1
		}
	})
}

// findUnansweringCallee returns the one of callees to which a failed call without a handler most probably went, or "".
func (s *scope) findUnansweringCallee(made *span, callees []string) string {
	var silent []*service
	for _, name := range callees {
		if callee := s.byName[name]; callee != nil && callee.Spans.Drop.isSignificant() && made.endNanos >= callee.Spans.Drop.Times.Start-onsetToleranceNanos {
			silent = append(silent, callee)
		}
	}
	if len(silent) == 0 {
		return ""
	}
	return s.byName[made.operation.service].selectCrashedCallee(silent).Service
}

// hasStoppedWithoutMetrics reports whether the service sends no metrics, and its spans and logs have stopped.
func (s *service) hasStoppedWithoutMetrics() bool {
	const maxRemainingShare = 0.1
	drop := &s.Spans.Drop
	return s.Records[baseline][model.Metrics] == 0 && drop.Current <= maxRemainingShare*drop.Baseline && !s.hasLostOnlySpans()
}

// followSilentCallee handles a caller without outbound spans whose callee's spans are missing during entry, and reports
// whether there is one. A callee that stopped every signal is blamed. If only its traces lag, nobody is.
func (l *localizer) followSilentCallee(entry anomaly, path []*service) bool {
	member, hasLaggingCallee := path[len(path)-1], false
	// A release that fails before it makes its calls silences its callees too.
	isReleased := slices.ContainsFunc(member.Rollouts, func(rolled rollout) bool { return rolled.coincidesWith(entry.Times.Start, 0) })
	var stopped []*service
	for _, outgoing := range member.edges {
		callee := outgoing.callee
		if !outgoing.isDirect || callee == nil || (!callee.Spans.Drop.isSignificant() && callee.isCovered(model.Traces)) {
			continue
		}
		hasOnlyLaggingTraces := !callee.isCovered(model.Traces) && callee.coverage[model.Metrics] == nil && callee.coverage[model.Logs] == nil
		hasStopped := callee.HasMetricsStopped || hasOnlyLaggingTraces || (!isReleased && callee.hasStoppedWithoutMetrics())
		if entry.Type == spanErrors && startsNear(&callee.Spans.Drop, &entry) && hasStopped {
			stopped = append(stopped, callee)
		}
		hasLaggingCallee = hasLaggingCallee || callee.getCoveredThrough(model.Traces) < entry.Times.Start+getLength(entry.Times)/2
	}
	if len(stopped) == 0 {
		return hasLaggingCallee
	}
	crashed := member.selectCrashedCallee(stopped)
	l.victims[member] = cmp.Or(l.victims[member], crashed.Service)
	l.blame(crashed.Service, member, entry, path)
	return true
}
