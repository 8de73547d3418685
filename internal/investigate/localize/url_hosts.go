package localize

import (
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/callgraph"
)

// isNamedByURL reports whether only the URL or the address of its calls gives t its Peer.
func (t *CallPath) isNamedByURL() bool {
	call := t.spans[0]
	if t.Type != OriginDependency && t.Type != OriginRepeats || t.Peer == "" || call.Peer.Name != "" || call.GetHandler() != nil {
		return false
	}
	_, host := call.FindHost()
	return host == t.Peer
}

// poolURLHosts merges the call paths that isNamedByURL into those without a Peer, except for a host that has nearly all
// of the excess of those calls. The subdomains, shards or addresses of one dependency each have a small part of it.
// baselineCount and currentCount are the numbers of the spans that were traced for before and after.
func poolURLHosts(before, after []*CallPath, baselineCount, currentCount float64) (pooledBefore, pooledAfter []*CallPath) {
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
	excesses := map[Origin]float64{}
	for window, callPaths := range [...][]*CallPath{before, after} {
		for _, callPath := range callPaths {
			if callPath.isNamedByURL() {
				level := callPath.harm / [...]float64{-baselineCount, currentCount}[window]
				excesses[callPath.Origin] += level
				excesses[Origin{Type: callPath.Type, Service: callPath.Service}] += level
			}
		}
	}
	isMinor := func(callPath *CallPath) bool {
		return excesses[callPath.Origin] < minHostShare*excesses[Origin{Type: callPath.Type, Service: callPath.Service}]
	}
	return poolHosts(before, isMinor), poolHosts(after, isMinor)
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
