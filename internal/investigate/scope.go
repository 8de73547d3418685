package investigate

import (
	"cmp"
	"context"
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

// surveyScope screens the services in scope and loads their coverage.
func (r reader) surveyScope(ctx context.Context, symptom string, compared windows) (*scope, error) {
	s := &scope{windows: compared, byName: map[string]*service{}, isTenantWide: symptom == ""}
	// The coverage of the whole tenant does not depend on the screenings, so it is read beside them.
	stepCount := 1
	if s.isTenantWide {
		stepCount++
	}
	err := runConcurrently(ctx, stepCount, func(ctx context.Context, step int) (err error) {
		if step == 0 {
			return r.findAndScreenScope(ctx, s, symptom)
		}
		s.coverage, err = r.getCoverage(ctx, r.snapshot, nil, compared.getCoverageWindow())
		return err
	})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(s.services, func(left, right *service) int { return cmp.Compare(left.Service, right.Service) })
	if s.symptom = s.byName[symptom]; symptom == "" {
		s.assignCoverage()
		return s, nil
	}
	timer := r.startSteps()
	defer timer.endStep("coverage")
	return s, r.loadCoverage(ctx, s)
}

// findAndScreenScope sets the names, size, graph and services of s.
func (r reader) findAndScreenScope(ctx context.Context, s *scope, symptom string) error {
	timer := r.startSteps()
	var names [2][]string
	var isBusy bool
	err := runConcurrently(ctx, len(names)+1, func(ctx context.Context, window int) (err error) {
		if window == len(names) {
			isBusy, err = r.isBusy(ctx, s.windows)
			return err
		}
		names[window], err = r.queries.ListServices(ctx, r.snapshot, s.windows.list()[window])
		return err
	})
	if err != nil {
		return err
	}
	if s.names = names[current]; !slices.Equal(names[baseline], names[current]) {
		s.names = slices.Compact(slices.Sorted(slices.Values(slices.Concat(names[:]...))))
	}
	s.size, s.graph = getFleetSize(len(s.names)), newCallGraph()
	timer.endStep("list")
	defer timer.endStep("screen")
	if s.size.isLarge() && s.isTenantWide {
		select {
		case r.largeSurveys <- struct{}{}:
			defer func() { <-r.largeSurveys }()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if isBusy {
		s.size = max(s.size, busySize)
	}
	// A probe reads from every part, and a sample of a large fleet has few of its edges. So there the peer attributes come
	// first, and a probe follows only if they are missing.
	if s.size.isLarge() {
		if err := r.screenScope(ctx, s, symptom); err != nil || !s.lacksPeerNames() {
			return err
		}
	}
	recent, err := r.probeWindow(ctx, s.windows.Current)
	if err != nil {
		return err
	}
	if s.graph, err = r.completeGraph(ctx, recent, s.windows.Baseline, s.names); err != nil {
		return err
	}
	return r.screenScope(ctx, s, symptom)
}

// screenScope screens the services that are reachable by the known edges and have no screening yet.
func (r reader) screenScope(ctx context.Context, s *scope, symptom string) error {
	pending := slices.Clone([]string(s.names))
	if !s.isTenantWide {
		pending = s.predictDependencies(symptom)
	}
	if pending = slices.DeleteFunc(pending, func(name string) bool { return s.byName[name] != nil }); len(pending) == 0 {
		pending = s.listUnscreened(symptom)
	}
	for len(pending) > 0 {
		screenings, err := r.screenOnHomeNodes(ctx, pending, s.windows, s.size)
		if err != nil {
			return err
		}
		for _, screened := range screenings {
			added := &service{screening: screened}
			s.services, s.byName[added.Service] = append(s.services, added), added
		}
		pending = s.listUnscreened(symptom)
	}
	return nil
}

// lacksPeerNames reports whether a call in scope names no peer, or an anomalous service has spans but no outbound ones
// anywhere in scope, as in a fleet that records only server spans.
func (s *scope) lacksPeerNames() bool {
	hasCalls, hasAnomaly := false, false
	for _, member := range s.services {
		if slices.ContainsFunc(member.Spans.Calls, func(made call) bool { return made.Peer == "" }) {
			return true
		}
		hasCalls = hasCalls || len(member.Spans.Calls) > 0
		hasAnomaly = hasAnomaly || member.Spans.Entry.Errors.isSignificant() || member.Spans.Entry.Latency.isSignificant()
	}
	return hasAnomaly && !hasCalls
}

// predictDependencies returns the services that the probed graph reaches from symptom. Screening them together saves
// one round trip for each level of the graph.
func (s *scope) predictDependencies(symptom string) []string {
	callees := map[string][]string{}
	for target, names := range s.graph.callees {
		callees[target.service] = append(callees[target.service], names...)
	}
	reached, isReached := []string{symptom}, map[string]bool{symptom: true}
	for index := 0; index < len(reached); index++ {
		for _, callee := range slices.Concat(callees[reached[index]], s.graph.directCallees[reached[index]]) {
			if !isReached[callee] {
				reached, isReached[callee] = append(reached, callee), true
			}
		}
	}
	slices.Sort(reached)
	return reached
}

// listUnscreened returns the services in scope that have no screening yet.
func (s *scope) listUnscreened(symptom string) (pending []string) {
	if root := s.byName[symptom]; root != nil && !root.hasSpans(baseline) && !root.hasSpans(current) && len(root.MetricPeers) == 0 {
		s.isTenantWide = slices.ContainsFunc(root.Anomalies, func(found anomaly) bool { return found.Type.isPropagated() })
	}
	if s.isTenantWide {
		return slices.DeleteFunc(slices.Clone(s.names), func(name string) bool { return s.byName[name] != nil })
	}
	for _, member := range s.services {
		pending = append(pending, s.graph.directCallees[member.Service]...)
		for index := range member.Spans.Calls {
			made := &member.Spans.Calls[index]
			pending = append(pending, s.graph.listCallees(s.names, callTarget{member.Service, made.Peer, made.Name})...)
		}
		for _, peer := range member.MetricPeers {
			pending = append(pending, s.names.findService(peer))
		}
	}
	pending = slices.DeleteFunc(pending, func(name string) bool { return name == "" || s.byName[name] != nil })
	slices.Sort(pending)
	return slices.Compact(pending)
}

// listCoverageServices returns the argument of GetWindowCoverage for the scope. It includes the peers without data in
// either window, since all of their sources can lag.
func (s *scope) listCoverageServices() []string {
	if s.isTenantWide {
		return nil
	}
	names := s.listNames()
	for _, member := range s.services {
		for index := range member.Spans.Calls {
			if peer := member.Spans.Calls[index].Peer; peer != "" {
				names = append(names, peer)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// getCoverageWindow extends the current window to the end of the baseline. Coverage of the later implies that of the earlier.
func (w windows) getCoverageWindow() model.TimeRange {
	return model.TimeRange{Start: w.Current.Start, End: max(w.Current.End, w.Baseline.End)}
}

func (r reader) loadCoverage(ctx context.Context, s *scope) (err error) {
	s.coverage, err = r.getCoverage(ctx, r.snapshot, s.listCoverageServices(), s.windows.getCoverageWindow())
	s.assignCoverage()
	return err
}

func (s *scope) assignCoverage() {
	for index := range s.coverage {
		if member := s.byName[s.coverage[index].Service]; member != nil {
			member.coverage[s.coverage[index].Signal] = &s.coverage[index]
		}
	}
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
