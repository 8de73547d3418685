package catalog

import (
	"bytes"
	"sync/atomic"
	"weak"
)

// twinState refers to another State of the same process that applies the same commands. A voter has two, and their parts
// are most of its memory.
type twinState struct {
	state atomic.Pointer[weak.Pointer[State]]
}

// ShareParts lets a and b, from now on, use one allocation for the parts that are equal in both.
func ShareParts(a, b *State) {
	a.twin.state.Store(new(weak.Make(b)))
	b.twin.state.Store(new(weak.Make(a)))
}

// findEqualPart returns the twin's entry if that equals part, and otherwise part. It does not wait for the twin's lock,
// because each State calls it under its own.
func (t *twinState) findEqualPart(part *Part) *Part {
	reference := t.state.Load()
	if reference == nil {
		return part
	}
	twin := reference.Value()
	if twin == nil || !twin.mutex.TryRLock() {
		return part
	}
	other := twin.parts.get(part.ID)
	twin.mutex.RUnlock()
	var buffers [2][2 * usualPackedPartBytes]byte
	if other != nil && bytes.Equal(appendPart(buffers[0][:0], part), appendPart(buffers[1][:0], other)) {
		return other
	}
	return part
}
