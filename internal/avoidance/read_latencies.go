package avoidance

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// All nodes prefer the same replica, so that each value is cached once, and a node deviates only for a large
// difference. Reads differ in size, so a node's fastest call is compared with the other nodes' mean.
const (
	comparisonInterval = time.Second
	minCallCount       = 3
	minSlowLatency     = 50 * time.Millisecond
	minSlowRatio       = 4
)

// readLatencies summarizes the calls since startedAt.
type readLatencies struct {
	startedAt time.Time
	byMethod  map[string]map[model.NodeID]callSummary
}

type callSummary struct {
	count        int
	sum, minimum time.Duration
}

func (r *readLatencies) addCall(node model.NodeID, method string, latency time.Duration) {
	if r.byMethod == nil {
		r.startedAt, r.byMethod = time.Now(), map[string]map[model.NodeID]callSummary{}
	}
	if r.byMethod[method] == nil {
		r.byMethod[method] = map[model.NodeID]callSummary{}
	}
	calls := r.byMethod[method][node]
	r.byMethod[method][node] = callSummary{
		count: calls.count + 1, sum: calls.sum + latency, minimum: min(cmp.Or(calls.minimum, latency), latency),
	}
}

func (r *readLatencies) listSlowNodes() (nodes []model.NodeID) {
	for _, byNode := range r.byMethod {
		var means []time.Duration
		for _, calls := range byNode {
			means = append(means, calls.sum/time.Duration(calls.count))
		}
		slices.Sort(means)
		threshold := max(minSlowLatency, minSlowRatio*means[(len(means)-1)/2])
		for node, calls := range byNode {
			if calls.count >= minCallCount && calls.minimum > threshold {
				nodes = append(nodes, node)
			}
		}
	}
	return nodes
}
