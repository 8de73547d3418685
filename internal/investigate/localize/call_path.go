package localize

import (
	"cmp"
	"net/http"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/semconv"
)

// CallPath is the sampled evidence that a symptom comes from one Origin. It does not refer to its sample, which stays
// on another node.
type CallPath struct {
	Origin `cbor:"1,keyasint"`
	// SymptomIndex is that of Symptom in the TraceRequest. The sender of the request sets Symptom.
	SymptomIndex int             `cbor:"2,keyasint"`
	Symptom      *detect.Symptom `cbor:"-"`
	Share        float64         `cbor:"3,keyasint"` // Of the symptom's excess bad requests.
	// Kind is what is wrong with the spans of the origin. A timeout turns their latency into failures.
	Kind detect.Kind `cbor:"4,keyasint"`
	// Operations, SpanCount and MedianOwnNanos describe the spans of the origin to which bad requests led.
	Operations     []*callgraph.Operation `cbor:"5,keyasint"`
	SpanCount      int                    `cbor:"6,keyasint"`
	MedianOwnNanos int64                  `cbor:"7,keyasint"`
	// Example has the median own time among those of the operation with the most degradation.
	Example *callgraph.Span `cbor:"8,keyasint"`
	// Request is one of the bad spans that Symptom measures.
	Request *callgraph.Span `cbor:"9,keyasint"`
	// UnrecordedCallees are the services that the origin's service calls without a client span.
	UnrecordedCallees []string `cbor:"10,keyasint,omitempty"`
	// StoppedCallee no longer gets requests, and the baseline of the origin's service calls it first.
	StoppedCallee string `cbor:"11,keyasint,omitempty"`
	// IsDeadline means that nearly all failed spans had first waited for a slow call, so that they can have timed out.
	IsDeadline bool `cbor:"12,keyasint,omitempty"`
	// IsNamespaceCalled is set only for a service whose name several namespaces use. See isNamespaceCalled.
	IsNamespaceCalled bool `cbor:"13,keyasint,omitempty"`
	// IsHandlerMissing means that the spans are calls without a handler's span, although their callee responds.
	IsHandlerMissing bool `cbor:"14,keyasint,omitempty"`
	// IsCallerSlow means that the origin's service is slow to reach nearly all of its callees, not only Peer.
	IsCallerSlow bool `cbor:"15,keyasint,omitempty"`
	// HasHandler means that Example is a call whose handler has a span. Otherwise the fault can be inside the callee.
	HasHandler bool `cbor:"30,keyasint,omitempty"`
	// Requests has, for the baseline and the current window, the sampled requests and those that have led to the
	// origin.
	Requests [2]changepoint.Sample `cbor:"31,keyasint"`
	// IsTruncated means that the degradation is in calls to a service outside the sample. The sender of the request
	// sets it.
	IsTruncated bool `cbor:"-"`

	spans          []*callgraph.Span
	delayedCount   int
	hasPooledHosts bool    // See poolURLHosts.
	harm           float64 // The sum of profile.measureHarm over the bad requests.
}

// ListEnds returns the services or the dependency that can be responsible for the origin of t. For the time or the
// failures between a call and its handler, those are the callee and then the caller.
func (t *CallPath) ListEnds() []string {
	switch {
	case t.StoppedCallee != "":
		return []string{t.StoppedCallee}
	case t.Type == OriginCall && t.Peer != t.Service:
		return []string{t.Peer, t.Service}
	case t.Type == OriginDependency && t.Peer != "":
		return []string{t.Peer}
	default:
		return []string{t.Service}
	}
}

// summarizeSpans sets the fields that describe t.spans.
func (t *CallPath) summarizeSpans() {
	slices.SortStableFunc(t.spans, func(left, right *callgraph.Span) int {
		return cmp.Compare(left.OwnNanos, right.OwnNanos)
	})
	var largest []*callgraph.Span
	groups, weights := map[*callgraph.Operation][]*callgraph.Span{}, map[*callgraph.Operation]int64{}
	for _, span := range t.spans {
		if groups[span.Operation] == nil {
			t.Operations = append(t.Operations, span.Operation)
		}
		groups[span.Operation] = append(groups[span.Operation], span)
		weights[span.Operation]++
		if t.Kind == detect.Latency {
			weights[span.Operation] += span.OwnNanos
		}
		if largest == nil || weights[span.Operation] >= weights[largest[0].Operation] {
			largest = groups[span.Operation]
		}
	}
	t.SpanCount, t.MedianOwnNanos = len(t.spans), t.spans[len(t.spans)/2].OwnNanos
	t.Example, t.IsDeadline = largest[len(largest)/2], 5*t.delayedCount >= 4*len(t.spans)
	t.HasHandler = t.Example.GetHandler() != nil
}

// setIsHandlerMissing sets that field from the spans of the origin's service. A callee that is down neither has
// successful calls nor returns a status of its own, so the absence of its spans is evidence even if they are not due.
func (t *CallPath) setIsHandlerMissing(baseline, current []*callgraph.Span) {
	const minAddedShare, grpcDeadlineExceeded, grpcUnavailable = 0.2, 4, 14
	if t.Type != OriginCall && t.Type != OriginDependency || t.Example.GetHandler() != nil {
		return
	}
	measureUnhandledShare := func(spans []*callgraph.Span, startNanos int64) (successes changepoint.Sample) {
		for _, span := range spans {
			if span.Operation == t.Example.Operation && span.Outcome == semconv.OutcomeOK && span.IsComplete &&
				span.GetStart() >= startNanos {
				successes.Weight++
				if span.GetHandler() == nil {
					successes.Sum++
				}
			}
		}
		return successes
	}
	httpStatus, grpcCode := t.Example.GetStatusCodes()
	isProxyStatus := httpStatus >= http.StatusBadGateway && httpStatus <= http.StatusGatewayTimeout
	hasResponse := t.Example.Outcome == semconv.OutcomeOK || httpStatus != 0 && !isProxyStatus ||
		grpcCode > 1 && grpcCode != grpcDeadlineExceeded && grpcCode != grpcUnavailable
	// A crash also loses the spans of the last successful calls, so only those among the bad ones count.
	var ends []int64
	for _, span := range t.spans {
		ends = append(ends, span.EndNanos)
	}
	slices.Sort(ends)
	t.IsHandlerMissing = hasResponse || measureUnhandledShare(current, getQuantile(ends, 0.5)).GetLevel() >=
		measureUnhandledShare(baseline, 0).GetLevel()+minAddedShare
}

// setIsCallerSlow sets that field from the spans of the origin's service. A bad request leads only to the callee with
// the most calls, although a starved caller delays all of them alike.
func (t *CallPath) setIsCallerSlow(baseline, current []*callgraph.Span) {
	const minCallCount, minSlowCount = 5, 2
	if t.Type != OriginCall || t.Kind != detect.Latency {
		return
	}
	type callee struct {
		name      string
		isSampled bool
	}
	ownTimes := [2]map[callee][]int64{{}, {}}
	for window, spans := range [...][]*callgraph.Span{baseline, current} {
		for _, span := range spans {
			key := callee{name: cmp.Or(span.Peer.Name, span.Name)}
			if handler := span.GetHandler(); handler != nil {
				key = callee{handler.Service, true}
			}
			if !span.IsEntry && span.IsComplete {
				ownTimes[window][key] = append(ownTimes[window][key], span.OwnNanos)
			}
		}
	}
	computeDelay := func(key callee) int64 {
		return getQuantile(slices.Sorted(slices.Values(ownTimes[1][key])), 0.5) -
			getQuantile(slices.Sorted(slices.Values(ownTimes[0][key])), 0.5)
	}
	peerDelay, slowCount, normalCount := computeDelay(callee{t.Peer, true}), 0, 0
	for key := range ownTimes[1] {
		switch {
		case min(len(ownTimes[0][key]), len(ownTimes[1][key])) < minCallCount:
		case computeDelay(key) < peerDelay/3:
			normalCount++
		case key.isSampled:
			slowCount++
		}
	}
	t.IsCallerSlow = peerDelay >= t.MedianOwnNanos/4 && slowCount >= max(minSlowCount, 3*normalCount)
}

// ListServices returns the services whose spans determine the own time and the own failures of the origin's spans.
func (t *CallPath) ListServices() []string {
	services := append([]string{t.Service}, t.UnrecordedCallees...)
	if (t.Type == OriginCall || t.Type == OriginTimeout) && !slices.Contains(services, t.Peer) {
		services = append(services, t.Peer)
	}
	return services
}

// HasUnrecordedCalls reports whether degradation counts as the service's own only because no callee's span shows it.
func (t *CallPath) HasUnrecordedCalls() bool {
	return t.Type == OriginOwn && len(t.UnrecordedCallees) > 0 || t.Type == OriginDependency && t.Peer == ""
}

// listUnrecordedCallees returns the CallPath.UnrecordedCallees of each service.
func listUnrecordedCallees(sample *callgraph.Sample) map[string][]string {
	callees := map[string][]string{}
	for _, spans := range [...][]*callgraph.Span{sample.Baseline, sample.Current} {
		for _, span := range spans {
			parent := span.Parent
			isUnrecordedCall := span.IsEntry && parent != nil &&
				(parent.IsEntry || parent.Role != semconv.RoleOutbound) &&
				span.Kind != semconv.KindConsumer && span.Service != parent.Service
			if isUnrecordedCall && !slices.Contains(callees[parent.Service], span.Service) {
				callees[parent.Service] = append(callees[parent.Service], span.Service)
			}
		}
	}
	return callees
}

// setStoppedCallee sets t.StoppedCallee if the failures of t can be calls whose target no span names.
func (t *CallPath) setStoppedCallee(baseline []*callgraph.Span, stoppedServices []string) {
	if t.Kind != detect.Failures || len(stoppedServices) == 0 || slices.Contains(stoppedServices, t.Peer) {
		return
	}
	isUnnamedCall := !t.Example.IsEntry && t.Example.Peer.Name == "" && t.Example.GetHandler() == nil
	callee := findStoppedCallee(baseline, stoppedServices)
	if isUnnamedCall || t.Type == OriginOwn && slices.Contains(t.UnrecordedCallees, callee) {
		t.StoppedCallee = callee
	}
}

// findStoppedCallee returns the one of stoppedServices that the requests among baseline most often call first, or "".
func findStoppedCallee(baseline []*callgraph.Span, stoppedServices []string) (stoppedService string) {
	counts := map[string]int{}
	for _, span := range baseline {
		for _, child := range span.Children {
			callee := cmp.Or(child.GetHandler(), child).Service
			if span.IsEntry && callee != span.Service && slices.Contains(stoppedServices, callee) {
				counts[callee]++
				if counts[callee] > counts[stoppedService] {
					stoppedService = callee
				}
				break
			}
		}
	}
	return stoppedService
}
