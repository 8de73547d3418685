package avoidance

import (
	"maps"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
)

// A read of many nodes waits for the busiest. A node leaves its first reads to others at a load of minSheddingLoad, and
// of minLoadExcess above the median, and all of them at sheddingRange more. The other nodes keep their cached values.
const minSheddingLoad, minLoadExcess, sheddingRange = 0.6, 0.15, 0.3

// ShedShare is the share, from 0 to 1, of a node's reads that should go to another replica.
type ShedShare float64

// Contains selects that share of all keys. A greater share contains the same keys, so few change between caches.
func (s ShedShare) Contains(key uint64) bool {
	const goldenRatio = 0x9e3779b97f4a7c15 // It spreads consecutive keys evenly.
	return float64(key*goldenRatio>>11) < math.Ldexp(float64(s), 53)
}

// SetLoads replaces the loads of the nodes, which are the result of admission.Controller.ListReadLoads.
func (l *List) SetLoads(loads map[model.NodeID]float64) {
	shares, sortedLoads := make(map[model.NodeID]ShedShare, len(loads)), slices.Sorted(maps.Values(loads))
	for node, load := range loads {
		threshold := max(minSheddingLoad, sortedLoads[len(sortedLoads)/2]+minLoadExcess)
		shares[node] = ShedShare(min(max((load-threshold)/sheddingRange, 0), 1))
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.loads, l.shedShares = loads, shares
}

// GetLoads returns the argument of the last SetLoads. The caller must not modify it.
func (l *List) GetLoads() map[model.NodeID]float64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.loads
}

// GetShedShare returns 0 for a node that the last SetLoads has omitted.
func (l *List) GetShedShare(node model.NodeID) ShedShare {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.shedShares[node]
}
