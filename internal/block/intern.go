package block

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"math/rand/v2"
)

// The seeds are random, so that a sender cannot choose colliding values.
var (
	longSeed   = maphash.MakeSeed()
	shortSeeds = [2]uint64{rand.Uint64(), rand.Uint64()}
)

// hashBytes returns a hash of value that is valid only within this process. Most values have at most 16 bytes, and
// take one multiplication.
func hashBytes(value []byte) uint32 {
	var first, last uint64
	switch length := len(value); {
	case length > 16:
		return uint32(maphash.Bytes(longSeed, value))
	case length >= 8:
		first, last = binary.LittleEndian.Uint64(value), binary.LittleEndian.Uint64(value[length-8:])
	case length >= 4:
		first, last = uint64(binary.LittleEndian.Uint32(value)), uint64(binary.LittleEndian.Uint32(value[length-4:]))
	case length > 0:
		first, last = uint64(value[0])<<8|uint64(value[length/2]), uint64(value[length-1])
	}
	high, low := bits.Mul64(first^shortSeeds[0], last^shortSeeds[1])
	return uint32((high ^ low + uint64(len(value))) * 0x9e3779b97f4a7c15 >> 32)
}

// InternTable is a hash index of the entries of one Dictionary. The zero value indexes an empty one.
type InternTable struct {
	slots []uint64 // The hash in the high half, and the code plus 1 in the low half. Zero is free.
}

const minSlotCount = 32

// Reset empties the table and keeps its memory. The table will hold entryCount entries without growing.
func (t *InternTable) Reset(entryCount int) {
	t.slots = Resize(t.slots, max(minSlotCount, 1<<bits.Len(uint(2*entryCount))))
	clear(t.slots)
}

// Intern returns the code of value, and appends it to dictionary if it is new.
func (t *InternTable) Intern(dictionary *Dictionary, value []byte) uint32 {
	if 2*dictionary.Len() >= len(t.slots) {
		t.grow()
	}
	hash, mask := uint64(hashBytes(value)), uint64(len(t.slots)-1)
	for position := hash & mask; ; position = (position + 1) & mask {
		slot := t.slots[position]
		if slot == 0 {
			code := dictionary.appendDoubling(value)
			t.slots[position] = hash<<32 | uint64(code+1)
			return code
		}
		if slot>>32 == hash && bytes.Equal(dictionary.Get(uint32(slot)-1), value) {
			return uint32(slot) - 1
		}
	}
}

// A dictionary of more than maxExactEntryCount entries uses only recentSlotCount slots, which stay in the
// processor's cache.
const (
	maxExactEntryCount = 1000
	recentSlotCount    = 512
)

// internRecent is Intern for a small dictionary. For a larger one the table is direct-mapped, so a value can be
// appended again. A table is used with only one of the two methods between resets.
func (t *InternTable) internRecent(dictionary *Dictionary, value []byte) uint32 {
	if dictionary.Len() <= maxExactEntryCount {
		return t.Intern(dictionary, value)
	}
	// The slots that Intern has left are valid entries, although not all are at their own position.
	hash := uint64(hashBytes(value))
	slot := &t.slots[hash%recentSlotCount]
	if *slot>>32 != hash || *slot == 0 || !bytes.Equal(dictionary.Get(uint32(*slot)-1), value) {
		*slot = hash<<32 | uint64(dictionary.appendDoubling(value)+1)
	}
	return uint32(*slot) - 1
}

// grow places a larger table at the start of the same buffer, and the old one after it while rehashing.
func (t *InternTable) grow() {
	size := max(minSlotCount, 4*len(t.slots))
	buffer := Resize(t.slots, size+len(t.slots))
	old := buffer[size:]
	copy(old, t.slots)
	t.slots = buffer[:size]
	clear(t.slots)
	mask := uint64(size - 1)
	for _, slot := range old {
		if slot == 0 {
			continue
		}
		position := slot >> 32 & mask
		for t.slots[position] != 0 {
			position = (position + 1) & mask
		}
		t.slots[position] = slot
	}
}

// appendDoubling is Append with the growth policy of grow.
func (d *Dictionary) appendDoubling(entry []byte) uint32 {
	if cap(d.Data)-len(d.Data) < len(entry) || cap(d.Ends) == len(d.Ends) {
		d.Data, d.Ends = grow(d.Data, len(entry)), grow(d.Ends, 1)
	}
	return d.Append(entry)
}
