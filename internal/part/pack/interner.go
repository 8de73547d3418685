package pack

import (
	"bytes"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
)

// Interner numbers distinct byte strings in order of first appearance. The zero value is empty.
type Interner struct {
	Dictionary block.Dictionary
	slots      []uint64 // Open addressing: the high half of the hash, then code+1. Zero is free.
}

// Reset removes all entries and keeps the capacity.
func (n *Interner) Reset() {
	n.Dictionary.Data, n.Dictionary.Ends, n.slots = n.Dictionary.Data[:0], n.Dictionary.Ends[:0], n.slots[:0]
}

// Intern returns the code of value, and adds a copy of it if it is new.
func (n *Interner) Intern(value []byte) uint32 {
	if 2*n.Dictionary.Len() >= len(n.slots) {
		n.grow()
	}
	hash := xxh3.Hash(value) >> 32
	mask := uint64(len(n.slots) - 1)
	for position := hash & mask; ; position = (position + 1) & mask {
		slot := n.slots[position]
		if slot == 0 {
			code := n.Dictionary.Append(value)
			n.slots[position] = hash<<32 | uint64(code+1)
			return code
		}
		if slot>>32 == hash && bytes.Equal(n.Dictionary.Get(uint32(slot)-1), value) {
			return uint32(slot) - 1
		}
	}
}

// grow places the larger table at the start of the same buffer, and the old one after it while rehashing.
func (n *Interner) grow() {
	oldSize := len(n.slots)
	size := max(32, 4*oldSize)
	buffer := Resize(n.slots, size+oldSize)
	old := buffer[size:]
	copy(old, n.slots)
	n.slots = buffer[:size]
	clear(n.slots)
	mask := uint64(size - 1)
	for _, slot := range old {
		if slot == 0 {
			continue
		}
		position := slot >> 32 & mask
		for n.slots[position] != 0 {
			position = (position + 1) & mask
		}
		n.slots[position] = slot
	}
}
