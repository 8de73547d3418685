package logbody

import (
	"iter"

	"github.com/epochstore/epochstore/internal/block"
)

// hintOrder groups indexes by their hint.
type hintOrder struct {
	indexes []uint32
	ends    []uint32 // By hint.
}

// listGroups iterates over the ascending indexes of each hint that occurs in hints.
func (o *hintOrder) listGroups(hints []uint32, hintCount int) iter.Seq[[]uint32] {
	o.indexes, o.ends = block.Resize(o.indexes, len(hints)), block.Resize(o.ends, hintCount+1)
	clear(o.ends)
	for _, hint := range hints {
		o.ends[hint+1]++
	}
	for hint := range hintCount {
		o.ends[hint+1] += o.ends[hint]
	}
	for index, hint := range hints {
		o.indexes[o.ends[hint]] = uint32(index)
		o.ends[hint]++
	}
	return func(yield func([]uint32) bool) {
		var start uint32
		for _, end := range o.ends[:hintCount] {
			if end > start && !yield(o.indexes[start:end]) {
				return
			}
			start = end
		}
	}
}
