// Package callgraph joins spans into traces, and services into the graph of their calls. It does no I/O.
package callgraph

import (
	"slices"

	"github.com/epochstore/epochstore/internal/semconv"
)

// Graph is the calls between services and their dependencies. The zero value is empty. Its lists are sorted.
type Graph struct {
	callees, callers map[string][]string
	// handlers has the services that have handled the calls to each peer name.
	handlers map[string][]string
}

// AddCall adds an edge.
func (g *Graph) AddCall(caller, callee string) {
	if g.callees == nil {
		g.callees, g.callers = map[string][]string{}, map[string][]string{}
	}
	index, isKnown := slices.BinarySearch(g.callees[caller], callee)
	if isKnown || caller == callee {
		return
	}
	g.callees[caller] = slices.Insert(g.callees[caller], index, callee)
	index, _ = slices.BinarySearch(g.callers[callee], caller)
	g.callers[callee] = slices.Insert(g.callers[callee], index, caller)
}

// ListCallees returns what service calls directly. The caller must not modify the result.
func (g *Graph) ListCallees(service string) []string { return g.callees[service] }

// ListCallers returns the services that call service directly. The caller must not modify the result.
func (g *Graph) ListCallers(service string) []string { return g.callers[service] }

// ListDownstream returns services and all that they call, directly or not, the nearest first.
func (g *Graph) ListDownstream(services ...string) []string {
	reached, _ := traverse(g.callees, services)
	return reached
}

// ListUpstream returns services and all that call them, directly or not, the nearest first.
func (g *Graph) ListUpstream(services ...string) []string {
	reached, _ := traverse(g.callers, services)
	return reached
}

// FindPath returns a shortest chain of calls from caller to callee, both included, or nil.
func (g *Graph) FindPath(caller, callee string) (path []string) {
	_, predecessors := traverse(g.callees, []string{caller})
	if _, isReached := predecessors[callee]; !isReached {
		return nil
	}
	for ; callee != caller; callee = predecessors[callee] {
		path = append(path, callee)
	}
	path = append(path, caller)
	slices.Reverse(path)
	return path
}

// traverse searches edges breadth-first.
func traverse(edges map[string][]string, roots []string) (reached []string, predecessors map[string]string) {
	predecessors = map[string]string{}
	visit := func(predecessor string, services []string) {
		for _, service := range services {
			if _, isReached := predecessors[service]; !isReached {
				predecessors[service], reached = predecessor, append(reached, service)
			}
		}
	}
	visit("", roots)
	for index := 0; index < len(reached); index++ { //nolint:intrange // visit extends reached.
		visit(reached[index], edges[reached[index]])
	}
	return reached, predecessors
}

// Call is an edge that a sample shows.
type Call struct {
	Caller string `cbor:"1,keyasint"`
	Callee string `cbor:"2,keyasint"`
	// Peer is the name by which Caller knows Callee. It is empty for a message.
	Peer string `cbor:"3,keyasint,omitempty"`
}

// ListCalls returns the distinct calls between the services of s.
func (s *Sample) ListCalls() (calls []Call) {
	isVisited, isListed := map[[2]*Operation]bool{}, map[Call]bool{}
	for _, spans := range [...][]*Span{s.Baseline, s.Current} {
		for _, span := range spans {
			if !span.IsEntry || span.Parent == nil || isVisited[[2]*Operation{span.Parent.Operation, span.Operation}] {
				continue
			}
			isVisited[[2]*Operation{span.Parent.Operation, span.Operation}] = true
			call := Call{Caller: span.Parent.Service, Callee: span.Service}
			if span.Kind != semconv.KindConsumer {
				call.Peer = span.Parent.Peer.Name
			}
			if !isListed[call] {
				isListed[call], calls = true, append(calls, call)
			}
		}
	}
	return calls
}

// AddCalls adds the result of Sample.ListCalls.
func (g *Graph) AddCalls(calls []Call) {
	if g.handlers == nil {
		g.handlers = map[string][]string{}
	}
	for _, call := range calls {
		g.AddCall(call.Caller, call.Callee)
		if call.Peer != "" && !slices.Contains(g.handlers[call.Peer], call.Callee) {
			g.handlers[call.Peer] = append(g.handlers[call.Peer], call.Callee)
		}
	}
}

// FindHandler returns the only service that has handled sampled calls to peer, or "".
func (g *Graph) FindHandler(peer string) string {
	if handlers := g.handlers[peer]; len(handlers) == 1 {
		return handlers[0]
	}
	return ""
}
