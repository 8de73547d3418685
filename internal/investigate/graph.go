package investigate

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/summary"
)

// maxProbeSpans bounds the spans that are joined to find the call edges which no attribute names.
const maxProbeSpans = 12_000

// callTarget identifies the outbound spans of a service by their peer or, if they name none, by their name.
type callTarget struct {
	service, peer, name string
}

func getCallTarget(operation *serviceOperation) callTarget {
	if operation.Peer != "" {
		return callTarget{service: operation.service, peer: operation.Peer}
	}
	return callTarget{service: operation.service, name: operation.Name}
}

// callGraph is the call edges that parent and child spans show.
type callGraph struct {
	callees map[callTarget][]string // Sorted.
	// directCallees has, for each service, the sorted services that it calls without recording an outbound span.
	directCallees map[string][]string
}

func newCallGraph() *callGraph { return &callGraph{map[callTarget][]string{}, map[string][]string{}} }

func (g *callGraph) getSizeBytes() int64 {
	const bytesPerEdge = 256
	return bytesPerEdge * int64(len(g.callees)+len(g.directCallees))
}

func insertSorted[Key comparable](lists map[Key][]string, key Key, element string) {
	if index, found := slices.BinarySearch(lists[key], element); !found {
		lists[key] = slices.Insert(lists[key], index, element)
	}
}

func (g *callGraph) addSpans(set *spanSet) {
	for index := range set.spans {
		made := &set.spans[index]
		if made.isCall && made.isEntry {
			insertSorted(g.directCallees, made.parent.operation.service, made.operation.service)
		} else if made.handler != nil {
			insertSorted(g.callees, getCallTarget(made.operation), made.handler.operation.service)
		}
	}
}

func (g *callGraph) addGraph(other *callGraph) {
	for target, callees := range other.callees {
		for _, callee := range callees {
			insertSorted(g.callees, target, callee)
		}
	}
	for service, callees := range other.directCallees {
		for _, callee := range callees {
			insertSorted(g.directCallees, service, callee)
		}
	}
}

// serviceNames is the sorted names of the services that have data.
type serviceNames []string

// findService returns the service that a peer attribute names: exactly, or as a host name such as
// "ledger.prod.svc:8080". It returns "" for an uninstrumented peer.
func (n serviceNames) findService(peer string) string {
	host := peer
	if _, afterScheme, found := strings.Cut(host, "://"); found {
		host = afterScheme
	}
	host, _, _ = strings.Cut(host, ":")
	label, domain, _ := strings.Cut(host, ".")
	// A public name such as "api.example.com" is a third party, even if a service is named "api".
	for _, suffix := range [...]string{"com", "net", "org", "io", "example"} {
		if strings.HasSuffix("."+domain, "."+suffix) && !containsAny(domain, []string{"svc", "internal"}) {
			label = host
		}
	}
	for _, candidate := range [...]string{peer, host, label, strings.ToLower(label)} {
		if _, found := slices.BinarySearch(n, candidate); found && candidate != "" {
			return candidate
		}
	}
	return ""
}

// listCallees returns the instrumented services that handle the calls of target.
func (g *callGraph) listCallees(names serviceNames, target callTarget) []string {
	if callees := g.callees[target]; len(callees) > 0 {
		return callees
	}
	if callee := names.findService(target.peer); callee != "" {
		return []string{callee}
	}
	return nil
}

// isNamedByPeers reports whether the graph has edges and peer attributes name all of them.
func (g *callGraph) isNamedByPeers(names serviceNames) bool {
	return len(g.callees) > 0 && len(g.directCallees) == 0 && !slices.ContainsFunc(slices.Collect(maps.Keys(g.callees)), func(target callTarget) bool {
		return !slices.Equal(g.callees[target], []string{names.findService(target.peer)})
	})
}

// probeGraph returns the graph of a sample of the current window. It adds a sample of the baseline if attributes do not
// name every edge, because a service that has crashed is missing from current traces.
func (r reader) probeGraph(ctx context.Context, compared windows, names serviceNames) (*callGraph, error) {
	recent, err := r.probeWindow(ctx, compared.Current)
	if err != nil || recent.isNamedByPeers(names) {
		return recent, err
	}
	earlier, err := r.probeWindow(ctx, compared.Baseline)
	if err != nil {
		return nil, err
	}
	graph := newCallGraph()
	graph.addGraph(recent)
	graph.addGraph(earlier)
	return graph, nil
}

// probeWindow joins a sample of the traces of one bucket of a busy tenant, and more of a quiet one.
func (r reader) probeWindow(ctx context.Context, times model.TimeRange) (*callGraph, error) {
	// The newest rows are in memtables and small parts. A slice of a merged part costs as much as all of its minutes.
	newest := model.TimeRange{Start: max(times.Start, times.End-minute-summary.BucketNanos), End: times.End}
	slice := selectSlice(newest, summary.BucketNanos)
	probed, err := r.probeSlice(ctx, slice)
	if err == nil && probed.spanCount < maxProbeSpans/4 && slice != times {
		length := getLength(times)
		if probed.spanCount > 0 {
			length = min(length, summary.BucketNanos*int64(maxProbeSpans/probed.spanCount))
		}
		probed, err = r.probeSlice(ctx, selectSlice(times, length))
	}
	return probed.graph, err
}

// probe is the graph of a sample of the spanCount spans of a time range.
type probe struct {
	graph     *callGraph
	spanCount float64
}

// probeTask is the cache key of the graph of a probe.
type probeTask struct {
	times     model.TimeRange
	spanCount float64
}

func (r reader) probeSlice(ctx context.Context, times model.TimeRange) (probe, error) {
	return getCached(ctx, r, times, func(ctx context.Context) (probe, int64, error) {
		counted, err := r.queries.Execute(ctx, r.snapshot, query.Request{
			Signal: model.Traces, Start: model.Time(times.Start), End: model.Time(times.End), Aggregates: []query.Aggregate{{Op: query.OpCount}},
		})
		probed := probe{graph: newCallGraph()}
		if err != nil || len(counted.Rows) == 0 || counted.Rows[0].Values[0] == 0 {
			return probed, 0, err
		}
		probed.spanCount = counted.Rows[0].Values[0]
		probed.graph, err = getCachedAcrossEpochs(ctx, r, probeTask{times, probed.spanCount}, func(ctx context.Context) (*callGraph, int64, error) {
			set, err := r.scanSpans(ctx, times, sampleTraces(maxProbeSpans/probed.spanCount))
			probed.graph.addSpans(set)
			return probed.graph, probed.graph.getSizeBytes(), err
		})
		if err != nil {
			return probe{}, 0, err
		}
		return probed, probed.graph.getSizeBytes(), nil
	})
}

// selectSlice returns lengthNanos of times, as late as possible but ending on the roundest time that fits. Concurrent
// investigations with different windows then select the same slice and share its result.
func selectSlice(times model.TimeRange, lengthNanos int64) model.TimeRange {
	for _, step := range [...]int64{10 * minute, 5 * minute, minute, summary.BucketNanos} {
		if end := model.FloorTime(times.End, step); end-lengthNanos >= times.Start {
			return model.TimeRange{Start: end - lengthNanos, End: end}
		}
	}
	return model.TimeRange{Start: max(times.Start, times.End-lengthNanos), End: times.End}
}
