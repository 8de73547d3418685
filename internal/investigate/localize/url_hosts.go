package localize

import (
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/semconv"
)

// isNamedByURL reports whether only the URL or the address of its calls gives t its Peer.
func (t *CallPath) isNamedByURL() bool {
	return (t.Type == OriginDependency || t.Type == OriginRepeats) && t.Peer != "" && findURLHost(t.spans[0]) == t.Peer
}

// findURLHost returns the host of the URL or the address of call, or "" if call has a peer's name or a handler.
func findURLHost(call *callgraph.Span) (host string) {
	if call.Peer.Name == "" && call.GetHandler() == nil {
		_, host = call.FindHost()
	}
	return host
}

// poolURLHosts merges the call paths that isNamedByURL into those without a Peer, except for a host that has nearly all
// of the excess of those calls, and not just because it has most calls. The subdomains, shards or addresses of one dependency
// each have a small part of it. baselineCount and currentCount are the numbers of the spans that were traced for before and
// after. current has the current spans of each service.
func poolURLHosts(
	before, after []*CallPath, baselineCount, currentCount float64, current map[string][]*callgraph.Span,
) (pooledBefore, pooledAfter []*CallPath) {
	const minHostShare = 0.8
	poolHosts := func(callPaths []*CallPath, isPooled func(*CallPath) bool) (pooled []*CallPath) {
		for _, callPath := range callPaths {
			origin := callPath.Origin
			if callPath.isNamedByURL() && isPooled(callPath) {
				origin.Peer = ""
			}
			target := findCallPath(pooled, origin, callPath.Kind)
			if target == nil {
				target = &CallPath{Origin: origin, Kind: callPath.Kind, Request: callPath.Request}
				pooled = append(pooled, target)
			}
			target.spans, target.harm = append(target.spans, callPath.spans...), target.harm+callPath.harm
			target.delayedCount += callPath.delayedCount
			target.hasPooledHosts = target.hasPooledHosts || origin != callPath.Origin
		}
		return pooled
	}
	if !slices.ContainsFunc(after, (*CallPath).isNamedByURL) {
		return before, after
	}
	// The keys have the Peer of a host, or none for the sum of the hosts that one service calls.
	excesses, badCounts := map[Origin]float64{}, [2]map[Origin]float64{{}, {}}
	for window, callPaths := range [...][]*CallPath{before, after} {
		for _, callPath := range callPaths {
			if callPath.isNamedByURL() {
				level := callPath.harm / [...]float64{-baselineCount, currentCount}[window]
				for _, key := range [...]Origin{callPath.Origin, {Type: callPath.Type, Service: callPath.Service}} {
					excesses[key] += level
					badCounts[window][key] += float64(len(callPath.spans))
				}
			}
		}
	}
	isMinor := func(callPath *CallPath) bool {
		own, all := callPath.Origin, Origin{Type: callPath.Type, Service: callPath.Service}
		if excesses[own] < minHostShare*excesses[all] {
			return true
		}
		// The other hosts fail alike if they have an excess beyond chance, which for each call is over half of that of own.
		expected := changepoint.Sample{Sum: badCounts[0][all] - badCounts[0][own], Weight: cmp.Or(baselineCount, currentCount)}
		observed := changepoint.Sample{Sum: badCounts[1][all] - badCounts[1][own], Weight: currentCount}
		if observed.GetLevel() <= expected.GetLevel() || changepoint.ComputeBinomialDeviance(expected, observed) < minOriginDeviance {
			return false
		}
		ownCount, otherCount := countURLCalls(current[callPath.Service], callPath.Peer)
		return 2*(excesses[all]-excesses[own])*ownCount > excesses[own]*otherCount
	}
	return poolHosts(before, isMinor), poolHosts(after, isMinor)
}

// countURLCalls returns the numbers of the calls among spans that only their URL or address names, to host and to other hosts.
func countURLCalls(spans []*callgraph.Span, host string) (ownCount, otherCount float64) {
	for _, span := range spans {
		if span.Role != semconv.RoleOutbound {
			continue
		} else if name := findURLHost(span); name == host {
			ownCount++
		} else if name != "" {
			otherCount++
		}
	}
	return ownCount, otherCount
}

// removePooledHosts makes the example spans of t stand for the calls to all of its hosts in the queries of the evidence.
func (t *CallPath) removePooledHosts() {
	removeHost := func(span *callgraph.Span) *callgraph.Span {
		copied, operation := *span, *span.Operation
		operation.Host, copied.Operation = "", &operation
		return &copied
	}
	if t.hasPooledHosts {
		t.Example, t.Request = removeHost(t.Example), removeHost(t.Request)
	}
}
