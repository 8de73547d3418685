package summary

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
)

// keyTable numbers distinct byte strings from 0.
type keyTable struct {
	keys    block.Dictionary
	indexes codeMap  // From a hash to the number plus 1.
	order   []uint32 // After sortKeys: the numbers in key order.
	ranks   []uint32 // After sortKeys: the inverse of order.
}

func (t *keyTable) reset() {
	t.keys.Data, t.keys.Ends = t.keys.Data[:0], t.keys.Ends[:0]
	t.indexes.reset()
}

// addKey returns the number of key, which it does not retain.
func (t *keyTable) addKey(key []byte) uint32 {
	for hash := xxh3.Hash(key); ; hash++ {
		slot := t.indexes.findSlot(hash)
		if *slot == 0 {
			*slot = int(t.keys.Append(key)) + 1
		}
		if number := uint32(*slot - 1); bytes.Equal(t.keys.Get(number), key) {
			return number
		}
	}
}

func (t *keyTable) sortKeys() {
	t.order = append(t.order[:0], block.GetRowSequence(t.keys.Len())...)
	slices.SortFunc(t.order, func(left, right uint32) int { return bytes.Compare(t.keys.Get(left), t.keys.Get(right)) })
	t.ranks = block.Resize(t.ranks, len(t.order))
	for rank, number := range t.order {
		t.ranks[number] = uint32(rank)
	}
}

// accumulator holds decoded cells of BucketNanos. Several can have the same position; encodeCells adds those.
type accumulator struct {
	keyTable
	fields  []int64 // The first is unused, so that each offset is positive.
	encoder rowEncoder
}

// cellSlot is a cell of an accumulator. Slots of different tables can share fields.
type cellSlot struct {
	table  Tables
	key    uint32
	number int64
	offset int // Into accumulator.fields.
}

func (a *accumulator) reset() {
	a.keyTable.reset()
	a.fields = append(a.fields[:0], 0)
}

// addCell appends an empty cell to slots and returns its offset.
func (a *accumulator) addCell(slots *[]cellSlot, table Tables, key uint32, number int64) int {
	offset := len(a.fields)
	a.fields = append(a.fields, make([]int64, table.getSchema().fieldCount)...)
	*slots = append(*slots, cellSlot{table, key, number, offset})
	return offset
}

// getCell returns the cell at offset. It is valid until the next addCell.
func getCell[Cell any](a *accumulator, offset int) *Cell {
	return &getCells[Cell](a.fields[offset:])[0]
}

// encodeCells calls visit with the encoding of each table of slots, which is valid during the call. It requires
// sortKeys.
func (a *accumulator) encodeCells(slots []cellSlot, visit func(table Tables, data []byte)) {
	slices.SortFunc(slots, func(left, right cellSlot) int {
		if left.table == right.table && left.key == right.key {
			return cmp.Compare(left.number, right.number)
		}
		return (int(left.table)-int(right.table))<<32 + int(a.ranks[left.key]) - int(a.ranks[right.key])
	})
	var sums [64]int64
	a.encoder.reset()
	for index, slot := range slots {
		layout, next := slot.table.getSchema(), cellSlot{}
		if index+1 < len(slots) {
			next = slots[index+1]
		}
		layout.addFields(sums[:], a.fields[slot.offset:])
		isLastOfKey := next.table != slot.table || next.key != slot.key
		if isLastOfKey || next.number != slot.number {
			a.encoder.addCell(slot.number, layout, sums[:])
			clear(sums[:layout.fieldCount])
		}
		if isLastOfKey {
			a.encoder.finishRow(a.keys.Get(slot.key))
		}
		if next.table != slot.table {
			visit(slot.table, a.encoder.encoded)
			a.encoder.reset()
		}
	}
}
