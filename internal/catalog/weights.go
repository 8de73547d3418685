package catalog

import (
	"cmp"
	"maps"

	"github.com/epochstore/epochstore/internal/model"
)

// Weights has the capacities of the nodes, by which replicas and leaderships are placed. It is immutable, and its zero value
// makes all nodes equal.
type Weights struct {
	CoreCounts map[model.NodeID]int `cbor:",omitempty"`
	// ShardLoads and CoreSpeeds are in the commands and checkpoints of 0.5.0 and 0.6.0. They have no effect.
	ShardLoads map[model.ShardID]float64 `cbor:",omitempty"`
	CoreSpeeds map[model.NodeID]float64  `cbor:",omitempty"`
}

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
