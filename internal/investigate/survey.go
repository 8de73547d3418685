package investigate

import (
	"cmp"
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
)

// surveyScope screens the services in scope and loads their coverage.
func (r reader) surveyScope(ctx context.Context, symptom string, compared windows) (*scope, error) {
	s := &scope{windows: compared, byName: map[string]*service{}, graph: newCallGraph(), isTenantWide: symptom == ""}
	err := runTogether(ctx, func(ctx context.Context) error { return r.findAndScreenScope(ctx, s, symptom) }, func(ctx context.Context) (err error) {
		if symptom != "" {
			return r.prefetchStreamTables(ctx, symptom, compared)
		}
		// The coverage of the whole tenant does not depend on the screenings.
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

// streamTablesTask is the cache key of prefetchStreamTables.
type streamTablesTask struct{}

// prefetchStreamTables checks the coverage of one service, once for each epoch. That builds the stream tables of all
// shards, which is most of the cost of the check that follows the screenings.
func (r reader) prefetchStreamTables(ctx context.Context, service string, compared windows) error {
	_, err := getCached(ctx, r, streamTablesTask{}, func(ctx context.Context) (struct{}, int64, error) {
		_, err := r.getCoverage(ctx, r.snapshot, []string{service}, compared.getCoverageWindow())
		return struct{}{}, 0, err
	})
	return err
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
	s.size = getFleetSize(len(s.names))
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
	known := []string{symptom}
	if s.isTenantWide {
		known = s.names
	}
	// A probe reads from every part, and a sample of a large fleet has few of its edges. So there the peer attributes come
	// first, and a probe follows only if they are missing.
	if s.size.isLarge() {
		if err := r.screenReachable(ctx, s, symptom, known); err != nil || !s.lacksPeerNames() {
			return err
		}
		known = nil
	}
	if err := r.probeAndScreen(ctx, s, symptom, known); err != nil {
		return err
	}
	return r.screenReachable(ctx, s, symptom, s.listUnscreened(symptom))
}

// probeAndScreen sets the graph of s and screens the services that it predicts. The known services are in scope with any
// graph, so they are screened during the probe.
func (r reader) probeAndScreen(ctx context.Context, s *scope, symptom string, known []string) error {
	var knownScreenings, predictedScreenings []screening
	err := runTogether(ctx, func(ctx context.Context) (err error) {
		knownScreenings, err = r.screenOnHomeNodes(ctx, known, s.windows, s.size)
		return err
	}, func(ctx context.Context) (err error) {
		if s.graph, err = r.probeGraph(ctx, s.windows, s.names); err != nil || s.isTenantWide {
			return err
		}
		predicted := slices.DeleteFunc(s.predictDependencies(symptom), func(name string) bool { return name == symptom || s.byName[name] != nil })
		predictedScreenings, err = r.screenOnHomeNodes(ctx, predicted, s.windows, s.size)
		return err
	})
	s.addServices(knownScreenings)
	s.addServices(predictedScreenings)
	return err
}

// screenReachable screens pending, and then the services that are reachable by the known edges and have no screening yet.
func (r reader) screenReachable(ctx context.Context, s *scope, symptom string, pending []string) error {
	for ; len(pending) > 0; pending = s.listUnscreened(symptom) {
		screenings, err := r.screenOnHomeNodes(ctx, pending, s.windows, s.size)
		if err != nil {
			return err
		}
		s.addServices(screenings)
	}
	return nil
}

func (s *scope) addServices(screenings []screening) {
	for _, screened := range screenings {
		added := &service{screening: screened}
		s.services, s.byName[added.Service] = append(s.services, added), added
	}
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
