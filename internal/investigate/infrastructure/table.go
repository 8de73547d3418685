// Package infrastructure finds the node, zone or other shared value that explains the degradation of several services.
// It does no I/O.
//
// Within one service, the pod, the node and the zone divide the records alike. Across services they do not: each also
// predicts degradation in the other services that have it. A shared value therefore competes with the best set of
// faults of single services, by the likelihood of all records.
//
// Invariant: a result is a function of the Table, and is the same on every CPU.
package infrastructure

import (
	"maps"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/investigate/portable"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

// Edge identifies the requests of Service or, with IsCall, its calls to Callee.
type Edge struct {
	Service, Callee string
	IsCall          bool
}

// instance is a process. That of a callee without spans has no attributes.
type instance struct {
	service    string
	attributes map[string]string
}

// unknownInstance is the index of the instance at an end that no span shows.
const unknownInstance = 0

// ends has the indexes of the instances that send and that handle a request.
type ends struct{ client, server int }

// cell is the current records between two instances. In each Sample, Sum counts the bad records and Weight all.
type cell struct {
	ends
	changepoint.Sample
}

// group is the records of one Edge.
type group struct {
	Edge
	calleeClass CalleeClass
	baseline    changepoint.Sample
	cells       []cell
	cellIndexes map[ends]int
	servers     []int // The instances that have handled a call in either window, and were not drained before the fault.
	// baselineEnds has the end times of the calls of the baseline by server. Those of unknownInstance have failed.
	baselineEnds map[int][]int64
	// failedCount and slowCount divide the bad spans of the current window.
	failedCount, slowCount int
	// lostNanos is the duration of the longest current call without a handler.
	lostNanos int64
}

// CalleeClass is a set of kinds of callees.
type CalleeClass uint8

// The kinds of callees.
const (
	InternalServices CalleeClass = 1 << iota
	ExternalServices
	Datastores
)

// Table has the bad and the good records of several services. The zero value is empty.
type Table struct {
	instances       []instance
	groups          []*group
	instanceIndexes map[uint64]int // By a hash of the instance.
	groupsByEdge    map[Edge]*group
}

func (t *Table) internInstance(service string, attributes map[string]string) int {
	if t.instanceIndexes == nil {
		t.instances, t.instanceIndexes = []instance{unknownInstance: {}}, map[uint64]int{}
	}
	key := xxh3.HashString(service)
	for name, value := range attributes {
		key += xxh3.HashStringSeed(value, xxh3.HashString(name))
	}
	if t.instanceIndexes[key] == unknownInstance {
		t.instanceIndexes[key], t.instances = len(t.instances), append(t.instances, instance{service, attributes})
	}
	return t.instanceIndexes[key]
}

func (t *Table) internGroup(edge Edge) *group {
	if t.groupsByEdge == nil {
		t.groupsByEdge = map[Edge]*group{}
	}
	if t.groupsByEdge[edge] == nil {
		t.groupsByEdge[edge] = &group{Edge: edge, cellIndexes: map[ends]int{}, baselineEnds: map[int][]int64{}}
		t.groups = append(t.groups, t.groupsByEdge[edge])
	}
	return t.groupsByEdge[edge]
}

func addSample(total *changepoint.Sample, sample changepoint.Sample) {
	total.Sum, total.Weight = total.Sum+sample.Sum, total.Weight+sample.Weight
}

func (g *group) addRecords(key ends, sample changepoint.Sample) {
	index, isKnown := g.cellIndexes[key]
	if !isKnown {
		index, g.cellIndexes[key], g.cells = len(g.cells), len(g.cells), append(g.cells, cell{ends: key})
	}
	addSample(&g.cells[index].Sample, sample)
}

// AddInstance adds the requests of one process of service, whose resource has attributes.
func (t *Table) AddInstance(service string, attributes map[string]string, baseline, current changepoint.Sample) {
	g := t.internGroup(Edge{Service: service})
	addSample(&g.baseline, baseline)
	g.addRecords(ends{server: t.internInstance(service, attributes)}, current)
}

// AddSpans adds the spans of the baseline and of the current window. answeredCalls are those of the baseline by callee.
func (t *Table) AddSpans(windows [2][]localize.ResolvedSpan, answeredCalls map[string]localize.AnsweredCalls) {
	indexesByOrigin := map[*block.Origin]int{}
	findInstance := func(span *callgraph.Span) int {
		if span == nil {
			return unknownInstance
		}
		origin := span.GetOrigin()
		if indexesByOrigin[origin] == unknownInstance {
			indexesByOrigin[origin] = t.internInstance(span.Service, listTextAttributes(origin))
		}
		return indexesByOrigin[origin]
	}
	for window, spans := range windows {
		for _, span := range spans {
			g, sample := t.internGroup(Edge{span.Service, span.Callee, !span.IsEntry}), changepoint.Sample{Weight: 1}
			if span.IsBad {
				sample.Sum = 1
			}
			if span.IsBad && window > 0 && span.Outcome != semconv.OutcomeOK {
				g.failedCount++
			} else if span.IsBad && window > 0 {
				g.slowCount++
			}
			key := ends{findInstance(span.Span), findInstance(span.GetHandler())}
			switch g.calleeClass = classifyCallee(&span); {
			case span.IsEntry:
				key = ends{findInstance(span.Parent), key.client}
			case !span.IsCalleeTraced && len(g.servers) > 0:
				key.server = g.servers[0]
			case !span.IsCalleeTraced:
				key.server = t.internInstance(span.Callee, nil)
			}
			if key.server != unknownInstance && !slices.Contains(g.servers, key.server) {
				g.servers = append(g.servers, key.server)
			}
			if window == 0 {
				if addSample(&g.baseline, sample); key.server != unknownInstance || span.IsBad {
					g.baselineEnds[key.server] = append(g.baselineEnds[key.server], span.EndNanos)
				}
			} else if g.addRecords(key, sample); key.server == unknownInstance {
				g.lostNanos = max(g.lostNanos, span.Duration)
			}
		}
	}
	for _, g := range t.groups {
		g.removeDrainedServers(answeredCalls[g.Callee])
		g.assignLostCalls()
	}
}

func listTextAttributes(origin *block.Origin) map[string]string {
	attributes := map[string]string{}
	for _, attribute := range origin.Attributes {
		if attribute.Value.Type == block.String && len(attribute.Value.Bytes) > 0 {
			attributes[attribute.Key] = string(attribute.Value.Bytes)
		}
	}
	return attributes
}

func classifyCallee(span *localize.ResolvedSpan) CalleeClass {
	if span.IsEntry {
		return 0
	}
	return ClassifyCallee(span.Callee, span.Peer.Kind, span.IsCalleeTraced)
}

// ClassifyCallee returns the class of the callee with name, which its callers name as a peer of kind.
func ClassifyCallee(name string, kind semconv.PeerKind, isTraced bool) CalleeClass {
	switch {
	case kind == semconv.PeerDatabase || kind == semconv.PeerMessaging:
		return Datastores
	case !isTraced && semconv.IsPublicAddress(name):
		return ExternalServices
	default:
		return InternalServices
	}
}

// isIdle reports whether no current call has reached server.
func (g *group) isIdle(server int) bool {
	return !slices.ContainsFunc(g.cells, func(c cell) bool { return c.server == server && c.Weight > 0 })
}

// removeDrainedServers removes the idle servers that the clients had stopped calling before they lost a call.
func (g *group) removeDrainedServers(calls localize.AnsweredCalls) {
	var baseline model.TimeRange
	for _, times := range g.baselineEnds {
		baseline = baseline.Union(model.TimeRange{Start: slices.Min(times), End: slices.Max(times) + 1})
	}
	g.servers = slices.DeleteFunc(g.servers, func(server int) bool {
		times := g.baselineEnds[server]
		if len(times) == 0 || !g.isIdle(server) {
			return false
		}
		active, lossNanos := model.TimeRange{Start: baseline.Start, End: slices.Max(times)}, baseline.End
		for _, endNanos := range g.baselineEnds[unknownInstance] {
			if endNanos > active.End {
				lossNanos = min(lossNanos, endNanos)
			}
		}
		return localize.IsDrained(float64(len(times)), active, lossNanos-g.lostNanos) &&
			!calls.HasLostSpans(float64(len(times)), active, g.baseline.Weight/float64(baseline.End-baseline.Start))
	})
}

// findIdleServers returns the servers that no call has reached, and the probability that the lostCount of all callCount
// calls were those to some of them, instead of a share of the calls to each server.
func (g *group) findIdleServers(callCount, lostCount float64) (idleServers []int, downProbability float64) {
	idleServers = slices.DeleteFunc(slices.Clone(g.servers), func(server int) bool { return !g.isIdle(server) })
	if lostCount == 0 || len(idleServers) == 0 || len(idleServers) == len(g.servers) {
		return nil, 0
	}
	// If downCount servers are down, each call goes to any server alike. Otherwise it is first lost with lostShare.
	serverCount, lostShare := float64(len(g.servers)), lostCount/callCount
	downCount := min(max(math.Round(lostShare*serverCount), 1), float64(len(idleServers)))
	logOdds := float64(lostCount*portable.Log(downCount/serverCount/lostShare)) -
		float64((callCount-lostCount)*portable.Log(1-lostShare)) - float64(downCount*portable.Log(serverCount/downCount))
	return idleServers, 1 / (1 + portable.Exp(-logOdds))
}

// assignLostCalls divides the failed calls that reached no handler among the servers, by the number of calls that each
// lacks from an even share of those of the client. The less that number can exceed its noise, the more it divides them
// like the calls that have arrived. As far as the servers without any call are likely to be down, they get them instead.
func (g *group) assignLostCalls() {
	var totalCount, totalLostCount float64
	counts := map[int]float64{}
	for _, c := range g.cells {
		if counts[c.client], totalCount = counts[c.client]+c.Weight, totalCount+c.Weight; c.server == unknownInstance {
			totalLostCount += c.Weight
		}
	}
	reliability := totalLostCount / (totalLostCount + totalCount/totalLostCount)
	idleServers, downProbability := g.findIdleServers(totalCount, totalLostCount)
	for _, client := range slices.Sorted(maps.Keys(counts)) {
		index, hasLostCalls := g.cellIndexes[ends{client: client}]
		if !hasLostCalls || len(g.servers) == 0 {
			continue
		}
		serverCount := float64(len(g.servers))
		lostCount, arrivedCounts, totalDeficit := g.cells[index].Weight, make([]float64, len(g.servers)), 0.0
		g.cells[index].Sample = changepoint.Sample{}
		for position, server := range g.servers {
			if index, isKnown := g.cellIndexes[ends{client, server}]; isKnown {
				arrivedCounts[position] = g.cells[index].Weight
			}
			totalDeficit += max(counts[client]/serverCount-arrivedCounts[position], 0)
		}
		for position, server := range g.servers {
			share := reliability*max(counts[client]/serverCount-arrivedCounts[position], 0)/totalDeficit +
				(1-reliability)*(arrivedCounts[position]+1)/(counts[client]-lostCount+serverCount)
			if share = float64(share * (1 - downProbability)); slices.Contains(idleServers, server) {
				share += downProbability / float64(len(idleServers))
			}
			count := float64(lostCount * share)
			g.addRecords(ends{client, server}, changepoint.Sample{Sum: count, Weight: count})
		}
	}
}
