package localize

import (
	"cmp"
	"math"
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
	// minOriginDeviance is the squared z-score that the excess of an origin needs in the sample.
	minOriginDeviance = 7
)

// Trail is the sampled evidence that a symptom comes from one Origin.
type Trail struct {
	Origin
	Symptom *detect.Symptom
	Share   float64 // Of the symptom's excess bad requests.
	// Kind is what is wrong with the spans of the origin. A timeout turns their latency into failures.
	Kind detect.Kind
	// Spans are the spans of the origin to which bad requests led, by ascending own time.
	Spans []*callgraph.Span
	// Request is one of the bad spans that Symptom measures.
	Request *callgraph.Span
	Sample  *callgraph.Sample

	delayedCount int
}

// IsDeadline reports whether nearly all failed spans had first waited for a slow call, so that they can have timed out.
func (t *Trail) IsDeadline() bool { return 5*t.delayedCount >= 4*len(t.Spans) }

// GetExample returns the span with the median own time among those of the most frequent operation.
func (t *Trail) GetExample() *callgraph.Span {
	var largest []*callgraph.Span
	groups := map[*callgraph.Operation][]*callgraph.Span{}
	for _, span := range t.Spans {
		groups[span.Operation] = append(groups[span.Operation], span)
		if len(groups[span.Operation]) > len(largest) {
			largest = groups[span.Operation]
		}
	}
	return largest[len(largest)/2]
}

// ListServices returns the services whose spans determine the own time and the own failures of the origin's spans.
func (t *Trail) ListServices() []string {
	services := []string{t.Service}
	if t.Type == OriginCall || t.Type == OriginTimeout {
		services = append(services, t.Peer)
	}
	for _, span := range slices.Concat(t.Sample.Baseline, t.Sample.Current) {
		isUnrecordedCall := span.IsEntry && span.Kind != semconv.KindConsumer && span.Parent != nil &&
			span.Parent.Service == t.Service && (span.Parent.IsEntry || span.Parent.Role != semconv.RoleOutbound)
		if isUnrecordedCall && !slices.Contains(services, span.Service) {
			services = append(services, span.Service)
		}
	}
	return services
}

// HasUnrecordedCalls reports whether harm counts as the service's own only because no callee's span shows it.
func (t *Trail) HasUnrecordedCalls() bool {
	return t.Type == OriginOwn && len(t.ListServices()) > 1 || t.Type == OriginDependency && t.Peer == ""
}

// IsTraceable reports whether traces can show the origin of symptom.
func IsTraceable(symptom *detect.Symptom) bool {
	return symptom.Signal == model.Traces &&
		(symptom.Kind == detect.Failures || symptom.Kind == detect.Rejections || symptom.Kind == detect.Latency)
}

// TraceSymptoms returns the origins of symptoms in sample. A symptom with too few bad requests in it gets none.
func (s *Scope) TraceSymptoms(sample *callgraph.Sample, symptoms []*detect.Symptom) (trails []*Trail) {
	usual := buildProfile(sample.Baseline)
	baseline, current := groupByService(sample.Baseline), groupByService(sample.Current)
	for _, symptom := range symptoms {
		before, baselineCount := s.collectTrails(usual, baseline[symptom.Service], symptom, sample.Windows.Baseline)
		spans := current[symptom.Service]
		if symptom.Host != "" {
			spans = slices.DeleteFunc(slices.Clone(spans), func(span *callgraph.Span) bool {
				return span.Block.GetOrigin(span.Row).Host != symptom.Host
			})
		}
		after, currentCount := s.collectTrails(usual, spans, symptom, s.Timeline.GetTimes(symptom.Cells))
		var totalExcess float64
		var significant []*Trail
		for _, trail := range after {
			expected := changepoint.Sample{Weight: baselineCount}
			if earlier := findTrail(before, trail.Origin, trail.Kind); earlier != nil {
				expected.Sum = float64(len(earlier.Spans))
			} else if baselineCount == 0 {
				expected.Weight = currentCount
			}
			observed := changepoint.Sample{Sum: float64(len(trail.Spans)), Weight: currentCount}
			trail.Share = max(0, observed.GetLevel()-expected.GetLevel())
			totalExcess += trail.Share
			if trail.Share > 0 && changepoint.ComputeBinomialDeviance(expected, observed) >= minOriginDeviance {
				significant = append(significant, trail)
			}
		}
		slices.SortStableFunc(significant, func(left, right *Trail) int { return cmp.Compare(right.Share, left.Share) })
		for index, trail := range significant {
			trail.Sample, trail.Share = sample, trail.Share/totalExcess
			if index == 0 || trail.Share >= minShare {
				slices.SortStableFunc(trail.Spans, func(left, right *callgraph.Span) int {
					return cmp.Compare(left.OwnNanos, right.OwnNanos)
				})
				trails = append(trails, trail)
			}
		}
	}
	return trails
}

func groupByService(spans []*callgraph.Span) map[string][]*callgraph.Span {
	groups := map[string][]*callgraph.Span{}
	for _, span := range spans {
		groups[span.Service] = append(groups[span.Service], span)
	}
	return groups
}

func findTrail(trails []*Trail, origin Origin, kind detect.Kind) *Trail {
	for _, trail := range trails {
		if trail.Origin == origin && trail.Kind == kind {
			return trail
		}
	}
	return nil
}

// collectTrails traces each bad one of the spans in times that symptom measures. It also counts all of those spans.
func (s *Scope) collectTrails(
	usual profile, spans []*callgraph.Span, symptom *detect.Symptom, times model.TimeRange,
) (trails []*Trail, spanCount float64) {
	for _, span := range spans {
		isMeasured := span.IsEntry && (symptom.Name == "" || span.Name == symptom.Name)
		if symptom.IsOutbound {
			isMeasured = span.Role == semconv.RoleOutbound && span.Peer.Name == symptom.Peer
		} else if span.Role == semconv.RoleEntry && span.Name == symptom.Name {
			isMeasured = true // A call without a span kind counts as a request in rollups.
		}
		if !isMeasured || !span.IsComplete || !times.Contains(span.EndNanos) {
			continue
		}
		spanCount++
		var source contribution
		switch {
		case symptom.Kind == detect.Latency && usual.isSlow(span):
			source = usual.traceLatency(span)
		case symptom.Kind != detect.Latency && span.Outcome == getOutcome(symptom.Kind):
			source = usual.traceFailure(span)
		default:
			continue
		}
		origin := s.resolveOrigin(usual, source)
		trail := findTrail(trails, origin, source.kind)
		if trail == nil {
			trail = &Trail{Origin: origin, Symptom: symptom, Kind: source.kind, Request: span}
			trails = append(trails, trail)
		}
		trail.Spans = append(trail.Spans, source.span)
		if source.kind == detect.Failures && usual.isSlow(source.span) && usual.traceLatency(source.span).span != source.span {
			trail.delayedCount++
		}
	}
	return trails, spanCount
}

func getOutcome(kind detect.Kind) semconv.Outcome {
	if kind == detect.Rejections {
		return semconv.OutcomeRejected
	}
	return semconv.OutcomeFailed
}

func (s *Scope) resolveOrigin(usual profile, source contribution) Origin {
	origin := Origin{Type: source.originType, Service: source.span.Service}
	if callee := usual.findAwaitedCallee(source); callee != "" {
		return Origin{OriginCall, origin.Service, callee}
	}
	if origin.Type == OriginOwn || origin.Type == OriginPool {
		return origin
	}
	var isTraced bool
	origin.Peer, isTraced = s.findCallee(usual, source.span)
	if origin.Type == OriginCall && !isTraced {
		origin.Type = OriginDependency
	}
	return origin
}

// findCallee names the target of call by its handler, by its usual handler, or by its peer attribute.
func (s *Scope) findCallee(usual profile, call *callgraph.Span) (name string, isTraced bool) {
	if handler := call.GetHandler(); handler != nil {
		return handler.Service, true
	}
	if callee := usual.findUsualCallee(call); callee != "" {
		return callee, true
	}
	name = s.ResolvePeer(call.Peer)
	return name, s.Services[name] != nil && s.Services[name].BaselineRecords[model.Traces] > 0
}

// LabeledSpan is a span of an origin's population.
type LabeledSpan struct {
	*callgraph.Span
	IsBad bool
}

// LabelSpans returns the spans of sample that have the service and the operations of trails, which share one Origin, and
// marks those that are bad in the same way.
func (s *Scope) LabelSpans(sample *callgraph.Sample, trails []*Trail) (baseline, current []LabeledSpan) {
	usual, origin := buildProfile(sample.Baseline), trails[0].Origin
	kinds, operations := map[detect.Kind]bool{}, map[callgraph.Operation]bool{}
	var slowTimes []int64
	for _, trail := range trails {
		kinds[trail.Kind] = true
		for _, span := range trail.Spans {
			operations[*span.Operation] = true
			if trail.Kind == detect.Latency {
				slowTimes = append(slowTimes, span.OwnNanos)
			}
		}
	}
	slices.Sort(slowTimes)
	isBad := func(span *callgraph.Span) bool {
		if span.Outcome == semconv.OutcomeFailed && kinds[detect.Failures] ||
			span.Outcome == semconv.OutcomeRejected && kinds[detect.Rejections] {
			if origin.Type == OriginTimeout || findLastUnsuccessfulChild(span) == nil {
				return true
			}
		}
		ownTimes := usual.findUsual(span).ownTimes
		midpoint := math.Sqrt(float64(getQuantile(ownTimes, 0.5)) * float64(getQuantile(slowTimes, 0.5)))
		return kinds[detect.Latency] && span.OwnNanos > max(getSlowThreshold(ownTimes), int64(midpoint))
	}
	label := func(spans []*callgraph.Span) (labeled []LabeledSpan) {
		for _, span := range spans {
			if span.Service != origin.Service || !span.IsComplete || !operations[*span.Operation] {
				continue
			}
			if handler := span.GetHandler(); handler == nil || handler.Service == origin.Peer {
				labeled = append(labeled, LabeledSpan{span, isBad(span)})
			}
		}
		return labeled
	}
	return label(sample.Baseline), label(sample.Current)
}
