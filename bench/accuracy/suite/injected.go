package suite

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/epochstore/epochstore/bench/accuracy/score"
	"github.com/epochstore/epochstore/bench/accuracy/simulation"
	"github.com/epochstore/epochstore/bench/accuracy/store"
	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/model"
)

// minInjectedRequestCount is the number of requests after the onset from which a service can get a fault.
const minInjectedRequestCount = 60

// recordedTrace has the spans of one trace.
type recordedTrace map[pcommon.SpanID]recordedSpan

type recordedSpan struct {
	ptrace.Span
	service string
	trace   recordedTrace
}

// injections change one request, whose service has the median duration usualNanos.
var injections = []struct {
	name     string
	minShare float64
	apply    func(request recordedSpan, usualNanos, factor float64)
}{
	{"failures", 0.25, func(request recordedSpan, _, _ float64) {
		for _, span := range request.listAncestry() {
			span.Status().SetCode(ptrace.StatusCodeError)
			span.Attributes().RemoveIf(func(key string, _ pcommon.Value) bool { return strings.HasSuffix(key, "status_code") })
		}
	}},
	{"slowdown", 1, delayRequest},
	{"partial_slowdown", 0.25, func(request recordedSpan, usualNanos, factor float64) {
		delayRequest(request, usualNanos, 3*factor)
	}},
}

// listAncestry returns s and its ancestors.
func (s recordedSpan) listAncestry() (spans []ptrace.Span) {
	for exists := true; exists && len(spans) < len(s.trace); s, exists = s.trace[s.ParentSpanID()] {
		spans = append(spans, s.Span)
	}
	return spans
}

// delayRequest prolongs request and its ancestors, and postpones the spans that follow it.
func delayRequest(request recordedSpan, usualNanos, factor float64) {
	delay := pcommon.Timestamp(factor * max(usualNanos, float64(15*time.Millisecond)))
	end, ancestry := request.EndTimestamp(), request.listAncestry()
	for _, span := range request.trace {
		isAncestor := slices.Contains(ancestry, span.Span)
		if !isAncestor && span.StartTimestamp() < end {
			continue
		}
		if span.SetEndTimestamp(span.EndTimestamp() + delay); !isAncestor {
			span.SetStartTimestamp(span.StartTimestamp() + delay)
		}
	}
}

// listInjected adds faults to the traces of the second half of recorded baselines.
func (o Options) listInjected() (cases []Case, _ error) {
	recordings, err := o.readRecordings()
	baselines := map[string]recording{}
	for _, r := range recordings {
		if r.Baseline.Counts.Spans > 0 && r.RootCauseService != "" { // A control can use only a part of its directory.
			baselines[path.Base(r.Baseline.Directory)] = r
		}
	}
	names := slices.Sorted(maps.Keys(baselines))
	for index, injection := range injections {
		for _, name := range names {
			for seed := o.FirstSeed; seed < o.FirstSeed+o.SeedCount; seed++ {
				cases = append(cases, Case{
					Family: injection.name, ID: fmt.Sprintf("%s/%d", name, seed),
					Load: func() (*store.Input, score.Label, error) {
						return baselines[name].injectFault(index, simulation.NewRandom(seed, xxh3.HashString(injection.name+name)))
					},
				})
			}
		}
	}
	return cases, err
}

// injectFault omits the metrics, which would contradict the changed spans.
func (r recording) injectFault(injectionIndex int, random *simulation.Random) (*store.Input, score.Label, error) {
	onset := r.Baseline.Start.Add(r.Baseline.End.Sub(r.Baseline.Start) / 2)
	input := &store.Input{Now: fixedTime, Request: client.InvestigationRequest{
		Baseline: client.Window{Start: r.Baseline.Start, End: onset}, Current: client.Window{Start: onset, End: r.Baseline.End},
	}}
	if err := r.loadWindow(input, r.Baseline, model.Traces); err != nil {
		return nil, score.Label{}, err
	}
	batches := make([]ptrace.Traces, len(input.Batches))
	for index, batch := range input.Batches {
		var err error
		if batches[index], err = new(ptrace.ProtoUnmarshaler).UnmarshalTraces(batch.Payload); err != nil {
			return nil, score.Label{}, err
		}
	}
	requests := groupRequests(batches, pcommon.NewTimestampFromTime(onset))
	if len(requests) == 0 {
		return nil, score.Label{}, fmt.Errorf("no service has request_count=%d", minInjectedRequestCount)
	}
	service := simulation.DrawElement(random, slices.Sorted(maps.Keys(requests))...)
	var durations []float64
	for _, request := range requests[service] {
		durations = append(durations, float64(request.EndTimestamp()-request.StartTimestamp()))
	}
	slices.Sort(durations)
	injection := injections[injectionIndex]
	share, factor := random.DrawLogUniform(injection.minShare, 1), random.DrawLogUniform(3, 30)
	for _, request := range requests[service] {
		if random.DrawBool(share) {
			injection.apply(request, durations[len(durations)/2], factor)
		}
	}
	for index, batch := range batches {
		var err error
		if input.Batches[index].Payload, err = new(ptrace.ProtoMarshaler).MarshalTraces(batch); err != nil {
			return nil, score.Label{}, err
		}
	}
	return input, score.Label{
		Causes:      []score.Expected{{Locations: []string{service}, IsServiceOnly: true}},
		Description: fmt.Sprintf("requests=%d share=%.2f factor=%.1f", len(durations), share, factor),
	}, r.loadWindow(input, r.Baseline, model.Logs)
}

// groupRequests returns, for each service with enough of them, the spans from onset on by which requests enter it.
func groupRequests(batches []ptrace.Traces, onset pcommon.Timestamp) map[string][]recordedSpan {
	var spans []recordedSpan
	traces := map[pcommon.TraceID]recordedTrace{}
	for _, batch := range batches {
		for _, resource := range batch.ResourceSpans().All() {
			service, _ := resource.Resource().Attributes().Get("service.name")
			for _, scope := range resource.ScopeSpans().All() {
				for _, span := range scope.Spans().All() {
					if traces[span.TraceID()] == nil {
						traces[span.TraceID()] = recordedTrace{}
					}
					spans = append(spans, recordedSpan{span, service.Str(), traces[span.TraceID()]})
					traces[span.TraceID()][span.SpanID()] = spans[len(spans)-1]
				}
			}
		}
	}
	requests := map[string][]recordedSpan{}
	for _, span := range spans {
		isRequest := span.Kind() != ptrace.SpanKindClient && span.trace[span.ParentSpanID()].service != span.service
		if isRequest && span.StartTimestamp() >= onset {
			requests[span.service] = append(requests[span.service], span)
		}
	}
	maps.DeleteFunc(requests, func(_ string, spans []recordedSpan) bool { return len(spans) < minInjectedRequestCount })
	return requests
}
