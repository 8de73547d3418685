// Package callgraph joins spans into traces, and services into the graph of their calls. It does no I/O.
package callgraph

import (
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/semconv"
)

// Graph is the calls between services and their dependencies. The zero value is empty. Its lists are sorted.
type Graph struct {
	// ListImpliedEdges, if set, returns further edges of a service. It is called once for each direction, when
	// that is first read, because an investigation of a fleet reads few of them.
	ListImpliedEdges func(service string) (callees, callers []string)

	mutex    sync.Mutex // Lets reads, which can add vertices, run concurrently.
	vertices map[string]*vertex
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
	edges           [2][]string
	hasImpliedEdges [2]bool
}

func (v *vertex) addEdge(selectedDirection direction, name string) {
	if index, isKnown := slices.BinarySearch(v.edges[selectedDirection], name); !isKnown {
		v.edges[selectedDirection] = slices.Insert(v.edges[selectedDirection], index, name)
	}
}

func (g *Graph) addVertex(name string) *vertex {
	if g.vertices == nil {
		g.vertices = map[string]*vertex{}
	}
	addedVertex := g.vertices[name]
	if addedVertex == nil {
		addedVertex = new(vertex)
		g.vertices[name] = addedVertex
	}
	return addedVertex
}

// AddCall adds an edge.
func (g *Graph) AddCall(caller, callee string) {
	if caller != callee {
		g.addVertex(caller).addEdge(toCallees, callee)
		g.addVertex(callee).addEdge(toCallers, caller)
	}
}

func (g *Graph) listEdges(service string, selectedDirection direction) []string {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	foundVertex := g.addVertex(service)
	if g.ListImpliedEdges != nil && !foundVertex.hasImpliedEdges[selectedDirection] {
		foundVertex.hasImpliedEdges[selectedDirection] = true
		var implied [2][]string
		implied[toCallees], implied[toCallers] = g.ListImpliedEdges(service)
		foundVertex.edges[selectedDirection] =
			mergeNames(foundVertex.edges[selectedDirection], implied[selectedDirection], service)
	}
	return slices.Clip(foundVertex.edges[selectedDirection])
}

// mergeNames returns the sorted union of known and added, without excluded. It changes neither, and shares added if
// that is the result, because a common callee has thousands of callers and each projection has its own Graph.
func mergeNames(known, added []string, excluded string) []string {
	isResult := len(known) == 0
	for index := 0; index < len(added) && isResult; index++ {
		isResult = added[index] != excluded && (index == 0 || added[index-1] < added[index])
	}
	if isResult {
		return slices.Clip(added)
	}
	names := slices.DeleteFunc(slices.Concat(known, added), func(name string) bool { return name == excluded })
	slices.Sort(names)
	return slices.Compact(names)
}

// ListCallees returns what service calls directly. The caller must not modify the result.
func (g *Graph) ListCallees(service string) []string { return g.listEdges(service, toCallees) }

// ListCallers returns the services that call service directly. The caller must not modify the result.
func (g *Graph) ListCallers(service string) []string { return g.listEdges(service, toCallers) }

// ListDownstream returns services and all that they call, directly or not, the nearest first.
func (g *Graph) ListDownstream(services ...string) []string {
	reachedServices, _ := g.traverse(toCallees, services)
	return reachedServices
}

// ListUpstream returns services and all that call them, directly or not, the nearest first.
func (g *Graph) ListUpstream(services ...string) []string {
	reachedServices, _ := g.traverse(toCallers, services)
	return reachedServices
}

// ListNeighbours returns, for each number of calls up to maxDistance, what service calls and what calls it.
func (g *Graph) ListNeighbours(service string, maxDistance int) [][]string {
	neighbours := make([][]string, maxDistance+1)
	neighbours[0] = []string{service}
	for _, selectedDirection := range [...]direction{toCallees, toCallers} {
		reachedServices, predecessors := g.traverse(selectedDirection, neighbours[0])
		distances := make([]int, len(reachedServices))
		for index := 1; index < len(reachedServices) && distances[predecessors[index]] < maxDistance; index++ {
			distances[index] = distances[predecessors[index]] + 1
			neighbours[distances[index]] = append(neighbours[distances[index]], reachedServices[index])
		}
	}
	return neighbours
}

// FindPath returns a shortest chain of calls from caller to callee, both included, or nil.
func (g *Graph) FindPath(caller, callee string) (path []string) {
	reachedServices, predecessors := g.traverse(toCallees, []string{caller}, callee)
	for index := slices.Index(reachedServices, callee); index >= 0; index = predecessors[index] {
		path = append(path, reachedServices[index])
	}
	slices.Reverse(path)
	return path
}

// traverse searches breadth-first. predecessors has, for each of reachedServices, an index into it, or -1 for a root.
// It stops once it has reached one of targets.
func (g *Graph) traverse(
	selectedDirection direction, roots []string, targets ...string,
) (reachedServices []string, predecessors []int) {
	const maxScannedCount = 32 // A linear search of so few is faster than filling a map.
	reachedServices, predecessors = make([]string, 0, maxScannedCount), make([]int, 0, maxScannedCount)
	isReached, hasTarget := map[string]bool{}, false
	visit := func(predecessor int, services []string) {
		for _, service := range services {
			if slices.Contains(reachedServices[:min(len(reachedServices), maxScannedCount)], service) ||
				isReached[service] {
				continue
			}
			if len(reachedServices) >= maxScannedCount {
				isReached[service] = true
			}
			reachedServices, predecessors = append(reachedServices, service), append(predecessors, predecessor)
			hasTarget = hasTarget || slices.Contains(targets, service)
		}
	}
	visit(-1, roots)
	for index := 0; index < len(reachedServices) && !hasTarget; index++ {
		visit(index, g.listEdges(reachedServices[index], selectedDirection))
	}
	return reachedServices, predecessors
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
