package shard

import (
	"slices"
	"sync"
	"weak"

	"github.com/epochstore/epochstore/internal/block"
)

// maxSpareBuilderCount bounds the search for a builder on a node with many tenants.
const maxSpareBuilderCount = 256

// spareBuilders passes the buffers of flushed rows to the next segment of any shard of the node. It does not keep them
// from the garbage collector. It is safe for concurrent use.
type spareBuilders struct {
	mutex  sync.Mutex
	spares []spareBuilder // Oldest first.
}

type spareBuilder struct {
	key           builderKey
	builder       weak.Pointer[block.Builder]
	capacityBytes int
}

// addBuilder takes a builder that nothing refers to.
func (s *spareBuilders) addBuilder(key builderKey, builder *block.Builder) {
	addedBuilder := spareBuilder{key, weak.Make(builder), builder.GetCapacityBytes()}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.spares = append(s.spares[max(0, len(s.spares)+1-maxSpareBuilderCount):], addedBuilder)
}

// createBuilderLike returns an empty builder for key, with about the capacity that previous needed.
func (s *spareBuilders) createBuilderLike(key builderKey, previous *block.Builder) *block.Builder {
	const capacityScale = 1.1
	if spare := s.takeBuilder(key, previous.SizeBytes()); spare != nil {
		spare.Reset()
		return spare
	}
	return block.NewBuilderLike(previous, capacityScale)
}

// takeBuilder returns nil unless a spare has at most the capacity that growing to about sizeBytes could give it.
func (s *spareBuilders) takeBuilder(key builderKey, sizeBytes int) *block.Builder {
	const maxCapacityFactor, slackBytes = 3, 4 << 10
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, spare := range slices.Backward(s.spares) {
		if spare.key == key && spare.capacityBytes <= maxCapacityFactor*sizeBytes+slackBytes {
			s.spares = slices.Delete(s.spares, index, index+1)
			return spare.builder.Value() // If the newest was collected, so were the others.
		}
	}
	return nil
}
