package part

import "github.com/epochstore/epochstore/internal/part/logbody"

// slab hands out slices of one buffer until it is reset.
type slab[Element any] struct {
	buffer    []Element
	usedCount int // Including what did not fit.
}

// take returns a slice whose contents are unspecified.
func (s *slab[Element]) take(length int) []Element {
	s.usedCount += length
	if s.usedCount > len(s.buffer) {
		return make([]Element, length)
	}
	return s.buffer[s.usedCount-length : s.usedCount : s.usedCount]
}

func (s *slab[Element]) getLength() int { return max(len(s.buffer), s.usedCount) }

func (s *slab[Element]) reset() {
	if s.usedCount > len(s.buffer) {
		s.buffer = make([]Element, s.usedCount+s.usedCount/4)
	}
	s.usedCount = 0
}

// reserve is reset, after which length elements fit.
func (s *slab[Element]) reserve(length int) {
	s.usedCount = 0
	if length > len(s.buffer) {
		s.buffer = make([]Element, 2*length)
	}
}

// arena is the memory of decoded columns. One that is never reset allocates each slice separately.
type arena struct {
	integers slab[int64]
	indexes  slab[uint32]
	bytes    slab[byte]

	spareBodies *logbody.Bodies // If set, the next column of bodies takes and overwrites it.
}

// reset invalidates everything that was decoded into the arena.
func (a *arena) reset() {
	a.integers.reset()
	a.indexes.reset()
	a.bytes.reset()
}

// getSizeBytes returns the size of the buffers, or about that after the next reset if it is greater.
func (a *arena) getSizeBytes() int {
	return 8*a.integers.getLength() + 4*a.indexes.getLength() + a.bytes.getLength()
}
