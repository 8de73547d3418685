package avoidance

import (
	"maps"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
)

// A read of many nodes waits for the busiest. A node leaves its first reads to others at a load of minSheddingLoad, and
// of minLoadExcess above the median, and all of them at sheddingRange more. The other nodes keep their cached values.
const minSheddingLoad, minLoadExcess, sheddingRange = 0.3, 0.1, 0.2

// ShedShare is the share, from 0 to 1, of a node's reads that should go to another replica.
type ShedShare float64

// Contains selects that share of all keys. A greater share contains the same keys, so few change between caches.
func (s ShedShare) Contains(key uint64) bool {
	const goldenRatio = 0x9e3779b97f4a7c15 // It spreads consecutive keys evenly.
	return float64(key*goldenRatio>>11) < math.Ldexp(float64(s), 53)
}

// SetLoads replaces the loads of the nodes, each an admission.Load.GetTotal.
func (l *List) SetLoads(loads map[model.NodeID]float64) {
	shares, sortedLoads := make(map[model.NodeID]ShedShare, len(loads)), slices.Sorted(maps.Values(loads))
	for node, load := range loads {
		threshold := max(minSheddingLoad, sortedLoads[len(sortedLoads)/2]+minLoadExcess)
		shares[node] = ShedShare(min(max((load-threshold)/sheddingRange, 0), 1))
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.shedShares = shares
}

// GetShedShare returns 0 and false for a node that the last SetLoads has omitted.
func (l *List) GetShedShare(node model.NodeID) (_ ShedShare, hasLoad bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	share, hasLoad := l.shedShares[node]
	return share, hasLoad
}
