package catalog

import (
	"cmp"
	"maps"

	"github.com/epochstore/epochstore/internal/model"
)

// Weights is what the placement of shards knows about their loads and the nodes' capacities. It is in the catalog so that
// a new leader of that moves nothing. It is immutable, and its zero value makes all shards and all nodes equal.
type Weights struct {
	ShardLoads map[model.ShardID]float64 `cbor:",omitempty"` // Relative to the median.
	CoreCounts map[model.NodeID]int      `cbor:",omitempty"`
	CoreSpeeds map[model.NodeID]float64  `cbor:",omitempty"` // Relative to the median.
}

// GetShardLoad returns the load of a shard, or 1 if that is unknown.
func (w Weights) GetShardLoad(id model.ShardID) float64 { return cmp.Or(w.ShardLoads[id], 1) }

// GetCoreSpeed returns the speed of a node's cores, or 1 if that is unknown.
func (w Weights) GetCoreSpeed(id model.NodeID) float64 { return cmp.Or(w.CoreSpeeds[id], 1) }

// GetCoreCount returns the cores of a node or, if that has not reported them, the fewest of any.
func (w Weights) GetCoreCount(id model.NodeID) (count int) {
	if count = w.CoreCounts[id]; count != 0 {
		return count
	}
	for _, otherCount := range w.CoreCounts {
		count = min(cmp.Or(count, otherCount), otherCount)
	}
	return max(count, 1)
}

// Equal reports whether w and other have the same entries.
func (w Weights) Equal(other Weights) bool {
	return maps.Equal(w.ShardLoads, other.ShardLoads) && maps.Equal(w.CoreCounts, other.CoreCounts) &&
		maps.Equal(w.CoreSpeeds, other.CoreSpeeds)
}

// GetWeights returns the current Weights.
func (s *State) GetWeights() Weights { return s.getScalars().Weights }
