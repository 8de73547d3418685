// Package callgraph joins spans into traces, and services into the graph of their calls. It does no I/O.
package callgraph

import (
	"slices"

	"github.com/epochstore/epochstore/internal/semconv"
)

// Graph is the calls between services and their dependencies. The zero value is empty. Its lists are sorted.
type Graph struct {
	vertices       map[string]*vertex
	unusedVertices []vertex
	// handlers has the services that have handled the calls to each peer name.
	handlers map[string][]string
}

// direction indexes the edges of a vertex.
type direction int

const (
	toCallees direction = iota
	toCallers
)

type vertex struct {
	edges   [2][]string
	storage [2][2]string // For the first edges.
}

// Reserve prepares an empty g for about serviceCount services.
func (g *Graph) Reserve(serviceCount int) {
	if g.vertices == nil {
		g.vertices = make(map[string]*vertex, 2*serviceCount) // Their dependencies are vertices too.
	}
}

func (g *Graph) addVertex(name string) *vertex {
	const batchSize = 32
	added := g.vertices[name]
	if added != nil {
		return added
	}
	if len(g.unusedVertices) == 0 {
		g.Reserve(0)
		g.unusedVertices = make([]vertex, batchSize)
	}
	added, g.unusedVertices = &g.unusedVertices[0], g.unusedVertices[1:]
	added.edges, g.vertices[name] = [...][]string{added.storage[0][:0], added.storage[1][:0]}, added
	return added
}

// AddCall adds an edge.
func (g *Graph) AddCall(caller, callee string) {
	insertName := func(names *[]string, name string) {
		if index, isKnown := slices.BinarySearch(*names, name); !isKnown {
			*names = slices.Insert(*names, index, name)
		}
	}
	if caller != callee {
		insertName(&g.addVertex(caller).edges[toCallees], callee)
		insertName(&g.addVertex(callee).edges[toCallers], caller)
	}
}

func (g *Graph) listEdges(service string, selected direction) []string {
	if found := g.vertices[service]; found != nil {
		return slices.Clip(found.edges[selected])
	}
	return nil
}

// ListCallees returns what service calls directly. The caller must not modify the result.
func (g *Graph) ListCallees(service string) []string { return g.listEdges(service, toCallees) }

// ListCallers returns the services that call service directly. The caller must not modify the result.
func (g *Graph) ListCallers(service string) []string { return g.listEdges(service, toCallers) }

// ListDownstream returns services and all that they call, directly or not, the nearest first.
func (g *Graph) ListDownstream(services ...string) []string {
	reached, _ := g.traverse(toCallees, services)
	return reached
}

// ListUpstream returns services and all that call them, directly or not, the nearest first.
func (g *Graph) ListUpstream(services ...string) []string {
	reached, _ := g.traverse(toCallers, services)
	return reached
}

// FindPath returns a shortest chain of calls from caller to callee, both included, or nil.
func (g *Graph) FindPath(caller, callee string) (path []string) {
	reached, predecessors := g.traverse(toCallees, []string{caller})
	for index := slices.Index(reached, callee); index >= 0; index = predecessors[index] {
		path = append(path, reached[index])
	}
	slices.Reverse(path)
	return path
}

// traverse searches breadth-first. predecessors has, for each of reached, an index into it, or -1 for a root.
func (g *Graph) traverse(selected direction, roots []string) (reached []string, predecessors []int) {
	const maxScannedCount = 32 // A linear search of so few is faster than filling a map.
	reached, predecessors = make([]string, 0, maxScannedCount), make([]int, 0, maxScannedCount)
	isReached := map[string]bool{}
	visit := func(predecessor int, services []string) {
		for _, service := range services {
			if slices.Contains(reached[:min(len(reached), maxScannedCount)], service) || isReached[service] {
				continue
			}
			if len(reached) >= maxScannedCount {
				isReached[service] = true
			}
			reached, predecessors = append(reached, service), append(predecessors, predecessor)
		}
	}
	visit(-1, roots)
	for index := 0; index < len(reached); index++ { //nolint:intrange // visit extends reached.
		visit(index, g.listEdges(reached[index], selected))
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
