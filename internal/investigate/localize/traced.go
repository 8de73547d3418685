package localize

import (
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

const (
	// minShare is the part of a symptom's excess bad requests that an origin must account for.
	minShare = 0.25
	// From minOwnFailureCount spans, failures outside any call are an origin whatever their share.
	minOwnFailureCount = 10
	// minOriginDeviance is the squared z-score that the excess of an origin needs in the sample.
	minOriginDeviance = 7
)

// TraceSymptoms returns the origins of r.Symptoms in sample. One with too few bad requests in it gets none.
func (r *TraceRequest) TraceSymptoms(sample *callgraph.Sample) (callPaths []*CallPath) {
	usual, unrecordedCallees := buildProfile(sample.Baseline), listUnrecordedCallees(sample)
	baseline, current := groupByService(sample.Baseline), groupByService(sample.Current)
	for symptomIndex := range r.Symptoms {
		symptom := &r.Symptoms[symptomIndex]
		before, baselineCount := r.collectCallPaths(usual, baseline[symptom.Service], symptom, sample.Windows.Baseline)
		if symptom.Host != "" && symptom.Kind == detect.Failures { // Another host can always have been worse.
			own, ownCount := r.collectCallPaths(usual, symptom.selectGroup(baseline[symptom.Service]), symptom,
				sample.Windows.Baseline)
			if isHealthier(own, ownCount, before, baselineCount) {
				before, baselineCount = own, ownCount
			}
		}
		after, currentCount := r.collectCallPaths(usual, symptom.selectGroup(current[symptom.Service]), symptom, symptom.Times)
		before, after = poolURLHosts(before, after, baselineCount, currentCount, current)
		var totalExcess float64
		var significant []*CallPath
		for _, callPath := range after {
			expected, usualHarm := changepoint.Sample{Weight: baselineCount}, 0.0
			if earlier := findCallPath(before, callPath.Origin, callPath.Kind); earlier != nil {
				expected.Sum, usualHarm = float64(len(earlier.spans)), earlier.harm/baselineCount
			} else if baselineCount == 0 {
				expected.Weight = currentCount
			}
			observedSample := changepoint.Sample{Sum: float64(len(callPath.spans)), Weight: currentCount}
			callPath.Requests = [...]changepoint.Sample{expected, observedSample}
			callPath.Share = max(0, callPath.harm/currentCount-usualHarm)
			totalExcess += callPath.Share
			if callPath.Share > 0 && observedSample.GetLevel() > expected.GetLevel() &&
				changepoint.ComputeBinomialDeviance(expected, observedSample) >= minOriginDeviance {
				significant = append(significant, callPath)
			}
		}
		slices.SortStableFunc(significant, func(left, right *CallPath) int { return cmp.Compare(right.Share, left.Share) })
		for index, callPath := range significant {
			callPath.SymptomIndex, callPath.Share = symptomIndex, callPath.Share/totalExcess
			isOwnFailure := callPath.Type == OriginOwn && callPath.Kind == detect.Failures &&
				(len(callPath.spans) >= minOwnFailureCount || symptom.IsOwn)
			if index == 0 || callPath.Share >= minShare || isOwnFailure {
				callPath.summarizeSpans()
				r.followConnectionHolders(callPath, usual, baseline[callPath.Service], current[callPath.Service])
				callPath.UnrecordedCallees = unrecordedCallees[callPath.Service]
				callPath.setStoppedCallee(baseline[callPath.Service], symptom.StoppedServices)
				callPath.setIsHandlerMissing(baseline[callPath.Service], current[callPath.Service])
				callPath.setIsCallerSlow(baseline[callPath.Service], current[callPath.Service])
				callPath.IsNamespaceCalled = symptom.IsShared && isNamespaceCalled(current[symptom.Service], callPath.Request)
				callPath.removePooledHosts()
				callPaths = append(callPaths, callPath)
			}
		}
	}
	return callPaths
}

// selectGroup returns those of spans that have the host and the version of s, if it has any.
func (s *tracedSymptom) selectGroup(spans []*callgraph.Span) []*callgraph.Span {
	if s.Host+s.Version == "" {
		return spans
	}
	return slices.DeleteFunc(slices.Clone(spans), func(span *callgraph.Span) bool {
		origin := span.GetOrigin()
		return origin.Host != cmp.Or(s.Host, origin.Host) || origin.Version != cmp.Or(s.Version, origin.Version)
	})
}

// isHealthier reports whether the bad share of ownCount spans is below that of allCount spans beyond chance.
func isHealthier(own []*CallPath, ownCount float64, all []*CallPath, allCount float64) bool {
	samples := [...]changepoint.Sample{{Weight: ownCount}, {Weight: allCount}}
	for index, callPaths := range [...][]*CallPath{own, all} {
		for _, callPath := range callPaths {
			samples[index].Sum += float64(len(callPath.spans))
		}
	}
	return samples[0].GetLevel() < samples[1].GetLevel() &&
		changepoint.ComputeBinomialDeviance(samples[0], samples[1]) >= minOriginDeviance
}

func groupByService(spans []*callgraph.Span) map[string][]*callgraph.Span {
	groups := map[string][]*callgraph.Span{}
	for _, span := range spans {
		groups[span.Service] = append(groups[span.Service], span)
	}
	return groups
}

func findCallPath(callPaths []*CallPath, origin Origin, kind detect.Kind) *CallPath {
	for _, callPath := range callPaths {
		if callPath.Origin == origin && callPath.Kind == kind {
			return callPath
		}
	}
	return nil
}

// collectCallPaths traces each bad one of the spans in times that symptom measures. It also counts all of those spans.
func (r *TraceRequest) collectCallPaths(
	usual profile, spans []*callgraph.Span, symptom *tracedSymptom, times model.TimeRange,
) (callPaths []*CallPath, spanCount float64) {
	for _, span := range spans {
		isMeasured := span.IsEntry && (symptom.Name == "" || span.Name == symptom.Name)
		if symptom.IsOutbound {
			isMeasured = span.Role == semconv.RoleOutbound && span.Peer.Name == symptom.Peer &&
				(symptom.Callee == "" || cmp.Or(span.GetHandler(), span).Service == symptom.Callee)
		} else if span.Role == semconv.RoleEntry && span.Name == symptom.Name {
			isMeasured = true // A call without a span kind counts as a request in rollups.
		}
		if !isMeasured || !span.IsComplete || !times.Contains(span.EndNanos) {
			continue
		}
		spanCount++
		var source contribution
		switch {
		case symptom.Kind == detect.Latency && (symptom.IsOwn || symptom.Callee != ""):
			if span.OwnNanos <= getSlowThreshold(usual.findUsual(span).ownTimes) {
				continue
			}
			source = newContribution(span, detect.Latency)
		case symptom.Kind == detect.Latency && usual.isSlow(span):
			source = usual.traceLatency(span)
		case symptom.Kind != detect.Latency && span.Outcome == getOutcome(symptom.Kind):
			source = usual.traceFailure(span)
		default:
			continue
		}
		origin := r.resolveOrigin(usual, source)
		callPath := findCallPath(callPaths, origin, source.kind)
		if callPath == nil {
			callPath = &CallPath{Origin: origin, Kind: source.kind, Request: span}
			callPaths = append(callPaths, callPath)
		}
		callPath.spans, callPath.harm = append(callPath.spans, source.span), callPath.harm+usual.measureHarm(span, symptom.Kind)
		if source.kind == detect.Failures && usual.isSlow(source.span) && usual.measureHarm(source.span, detect.Latency) >= 1 &&
			usual.traceLatency(source.span).span != source.span {
			callPath.delayedCount++
		}
	}
	return callPaths, spanCount
}

func getOutcome(kind detect.Kind) semconv.Outcome {
	if kind == detect.Rejections {
		return semconv.OutcomeRejected
	}
	return semconv.OutcomeFailed
}

func (r *TraceRequest) resolveOrigin(usual profile, source contribution) Origin {
	origin := Origin{Type: source.originType, Service: source.span.Service}
	if callee := usual.findAwaitedCallee(source); callee != "" {
		return Origin{OriginCall, origin.Service, callee}
	}
	if origin.Type == OriginOwn || origin.Type == OriginPool {
		return origin
	}
	var isTraced bool
	origin.Peer, isTraced = r.findCallee(usual, source.span)
	if origin.Type == OriginCall && !isTraced {
		origin.Type = OriginDependency
	}
	return origin
}

// findCallee names the target of call by its handler, by its usual handler, by its peer attribute, or by its URL.
func (r *TraceRequest) findCallee(usual profile, call *callgraph.Span) (name string, isTraced bool) {
	if callee := r.Callees[call.Peer.Name]; callee.CanHideCalls {
		return callee.Service, false // A handler is that of its callee, to which it has passed the trace context.
	}
	if handler := call.GetHandler(); handler != nil {
		return handler.Service, true
	}
	if callee := usual.findUsualCallee(call); callee != "" {
		return callee, true
	}
	callee := r.Callees[call.Peer.Name]
	_, host := call.FindHost()
	return cmp.Or(callee.Service, call.Peer.Name, host), callee.IsTraced
}
