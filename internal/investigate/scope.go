package investigate

import (
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/model"
)

// service is one examined service.
type service struct {
	screening
	joined *joinedProfile // Nil unless traces were joined.
	// callOffsets has, by callee, the microseconds from the start of a request to the call in the joined baseline.
	callOffsets map[string]cell
	// entry and edges are the best description available: from joined traces, from summaries or from metrics.
	entry    spanChanges
	edges    []*edge
	callers  []*edge
	coverage [model.SignalCount]*coverage.Coverage // Nil for a signal that the service has never sent.
	// parent is the previous service on a shortest path from the symptom, or from a service without callers.
	parent *service
	depth  int
}

// edge is the calls of a service to one target.
type edge struct {
	call
	caller *service
	callee *service // Nil for an uninstrumented or unknown target.
	// network is the changes that the callee did not record, if traces were joined.
	network spanChanges
	// isDirect marks an edge without outbound spans, whose changes are those of the callee's entry.
	isDirect bool
}

// scope is the symptom's service and all that it depends on, or every service of the tenant.
type scope struct {
	windows   windows
	symptom   *service // Nil if the request names none or it has no data.
	names     serviceNames
	size      fleetSize
	graph     *callGraph
	services  []*service // Sorted by name.
	byName    map[string]*service
	coverage  []coverage.Coverage
	dismissed []dismissal
	// isTenantWide is also set if the symptom's service has a problem but no telemetry that shows its dependencies.
	isTenantWide bool
}

func (s *scope) listNames() []string {
	names := make([]string, len(s.services))
	for index, member := range s.services {
		names[index] = member.Service
	}
	return names
}

// isCovered reports whether all sources of a signal have delivered the current window.
func (s *service) isCovered(signal model.Signal) bool {
	return s.coverage[signal] == nil || s.coverage[signal].Complete
}

func (s *service) getCoveredThrough(signal model.Signal) int64 {
	if s.isCovered(signal) {
		return math.MaxInt64
	}
	return s.coverage[signal].CoveredThrough
}

func (s *service) hasSpans(window int) bool { return s.Records[window][model.Traces] > 0 }

// getDirectCalleeCoverage returns the time up to which all direct callees of a service have delivered their spans.
func (s *scope) getDirectCalleeCoverage(name string) int64 {
	through := int64(math.MaxInt64)
	for _, calleeName := range s.graph.directCallees[name] {
		if callee := s.byName[calleeName]; callee != nil {
			through = min(through, callee.getCoveredThrough(model.Traces))
		}
	}
	return through
}

// connectServices sets the entry, edges, callers, parent and depth of each service.
func (s *scope) connectServices() {
	// A small scope has fewer series that can reach the threshold by chance, so a large rise of errors needs fewer spans.
	const seriesPerService, minSquaredZ = 3, 6.6
	promotion := max(1, aggregateZ/math.Sqrt(minSquaredZ+2*math.Log(seriesPerService*float64(len(s.services)))))
	for _, member := range s.services {
		member.entry = member.Spans.Entry
		if errors := &member.entry.Errors; errors.Current-errors.Baseline >= max(0.05, 2*errors.Baseline) {
			errors.Strength *= promotion
		}
		if member.needsMetricProfile() {
			member.entry = member.findMetricChanges("")
		}
	}
	for _, member := range s.services {
		s.addEdges(member)
	}
	var queue []*service
	isReached := map[*service]bool{}
	for _, member := range s.services {
		if member == s.symptom || (s.symptom == nil && len(member.callers) == 0) {
			queue, isReached[member] = append(queue, member), true
		}
	}
	for ; len(queue) > 0; queue = queue[1:] {
		for _, outgoing := range queue[0].edges {
			if callee := outgoing.callee; callee != nil && !isReached[callee] {
				callee.parent, callee.depth, isReached[callee] = queue[0], queue[0].depth+1, true
				queue = append(queue, callee)
			}
		}
	}
}

// needsMetricProfile reports whether spans are absent, or lag and show nothing yet.
func (s *service) needsMetricProfile() bool {
	return !s.hasSpans(current) || !s.hasSpans(baseline) ||
		(!s.isCovered(model.Traces) && !s.Spans.Entry.Errors.exists() && !s.Spans.Entry.Latency.exists())
}

// findMetricChanges returns the error and latency anomalies of the metrics that name peer.
func (s *service) findMetricChanges(peer string) (changes spanChanges) {
	for _, found := range s.Anomalies {
		if found.Peer != peer || found.IsOutbound != (peer != "") {
			continue
		}
		switch found.Type {
		case metricErrors:
			changes.Errors = found
		case metricLatency:
			changes.Latency = found
		}
	}
	return changes
}

func (s *scope) addEdges(caller *service) {
	addEdge := func(made call) *edge {
		added := &edge{call: made, caller: caller, callee: s.byName[made.Callee]}
		caller.edges = append(caller.edges, added)
		if added.callee != nil && added.callee != caller {
			added.callee.callers = append(added.callee.callers, added)
		}
		return added
	}
	// A sample of joined traces has less statistical power than the summaries, so it replaces their calls only where they
	// cannot tell the callee.
	isAmbiguous := func(made *call) bool {
		return caller.joined != nil && (made.Peer == "" || len(s.graph.callees[callTarget{caller.Service, made.Peer, ""}]) > 1)
	}
	for _, made := range caller.Spans.Calls {
		callees := s.graph.listCallees(s.names, callTarget{caller.Service, made.Peer, made.Name})
		switch {
		case isAmbiguous(&made):
		case len(callees) == 0:
			addEdge(made)
		case len(callees) == 1:
			made.Callee = callees[0]
			addEdge(made)
		default:
			for _, callee := range callees {
				addEdge(call{Callee: callee}).isDirect = true
			}
		}
	}
	if caller.joined != nil {
		for _, made := range caller.joined.own.Calls {
			if isAmbiguous(&made) {
				addEdge(made)
			}
		}
		for _, outgoing := range caller.edges {
			for _, network := range caller.joined.network {
				if network.Callee == outgoing.Callee && network.Peer == outgoing.Peer {
					outgoing.network = network.Changes
				}
			}
		}
	}
	for _, callee := range s.graph.directCallees[caller.Service] {
		addEdge(call{Callee: callee}).isDirect = true
	}
	for _, outgoing := range caller.edges {
		if outgoing.isDirect && outgoing.callee != nil {
			outgoing.Changes = outgoing.callee.entry
		}
	}
	if !caller.needsMetricProfile() {
		return
	}
	for _, peer := range caller.MetricPeers {
		index := slices.IndexFunc(caller.edges, func(outgoing *edge) bool { return outgoing.Peer == peer })
		if changes := caller.findMetricChanges(peer); index < 0 {
			addEdge(call{Peer: peer, Callee: s.names.findService(peer), Changes: changes})
		} else if existing := &caller.edges[index].Changes; !existing.Errors.exists() && !existing.Latency.exists() {
			*existing = changes
		}
	}
}

// listDescendants returns the services that s calls, directly or through others.
func (s *service) listDescendants() map[*service]bool {
	reached := map[*service]bool{}
	for queue := []*service{s}; len(queue) > 0; queue = queue[1:] {
		for _, outgoing := range queue[0].edges {
			if outgoing.callee != nil && !reached[outgoing.callee] {
				reached[outgoing.callee], queue = true, append(queue, outgoing.callee)
			}
		}
	}
	return reached
}
