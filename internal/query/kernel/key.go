package kernel

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
)

// A group key is a concatenation of values, encoded so that the byte order of keys is the order of result rows.
// Each value starts with one of these tags.
const (
	tagNull byte = iota
	tagFalse
	tagTrue
	tagNumber // The float64 in sortable form (8 bytes), its rounding error (2 bytes), and 1 for a float or 0.
	tagString // The bytes, with 0x00 escaped as 0x00 0xff, and then 0x00 0x00.
	tagNested // As tagString.
	tagOmitted

	signBit         = 1 << 63
	errorOffset     = 1 << 15
	numberSizeBytes = 11
)

func appendKeyValue(key []byte, value *block.Value) []byte {
	switch {
	case isNull(value):
		return append(key, tagNull)
	case value.Type == block.Bool:
		return append(key, tagFalse+byte(value.Int&1))
	case isNumber(value.Type):
		return appendKeyNumber(append(key, tagNumber), getNumber(value).normalize())
	case value.Type == block.Nested:
		return appendKeyText(append(key, tagNested), value.Bytes)
	default:
		return appendKeyText(append(key, tagString), value.Bytes)
	}
}

func appendKeyNumber(key []byte, value number) []byte {
	sortable := math.Float64bits(value.toFloat())
	if sortable&signBit != 0 {
		sortable = ^sortable
	} else {
		sortable |= signBit
	}
	key = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(key, sortable),
		uint16(value.getRoundingError()+errorOffset))
	if value.isFloat {
		return append(key, 1)
	}
	return append(key, 0)
}

func appendKeyText(key, text []byte) []byte {
	for index := bytes.IndexByte(text, 0); index >= 0; index = bytes.IndexByte(text, 0) {
		key, text = append(append(key, text[:index]...), 0, 0xff), text[index+1:]
	}
	return append(append(key, text...), 0, 0)
}

// splitKey returns the first encoded value of key and the remainder.
func splitKey(key []byte) (first, remainder []byte) {
	end := 1
	switch {
	case len(key) == 0:
		return nil, nil
	case key[0] == tagNumber:
		end += numberSizeBytes
	case key[0] == tagString || key[0] == tagNested:
		end = bytes.Index(key[1:], []byte{0, 0}) + 3
	}
	end = min(end, len(key))
	return key[:end], key[end:]
}

// decodeKeyValue decodes the first result of splitKey.
func decodeKeyValue(data []byte) block.Value {
	switch {
	case len(data) == 1 && (data[0] == tagFalse || data[0] == tagTrue):
		return block.NewBool(data[0] == tagTrue)
	case len(data) == 1+numberSizeBytes && data[0] == tagNumber:
		return decodeKeyNumber(data[1:])
	case len(data) < 3:
		return null
	}
	value := newString(data[1 : len(data)-2])
	if bytes.IndexByte(value.Bytes, 0) >= 0 {
		value.Bytes = bytes.ReplaceAll(value.Bytes, []byte{0, 0xff}, []byte{0})
	}
	if data[0] == tagNested {
		value.Type = block.Nested
	}
	return value
}

func decodeKeyNumber(data []byte) block.Value {
	sortable := binary.BigEndian.Uint64(data)
	if sortable&signBit == 0 {
		sortable = ^sortable
	} else {
		sortable &^= signBit
	}
	roundedValue, roundingError := math.Float64frombits(sortable),
		int64(binary.BigEndian.Uint16(data[8:]))-errorOffset
	switch {
	case data[10] == 1:
		return block.NewFloat(roundedValue)
	case roundedValue >= 1<<63:
		return block.NewInt(roundingError + 1 + math.MaxInt64)
	default:
		return block.NewInt(int64(roundedValue) + roundingError)
	}
}

// keySet numbers distinct byte strings in insertion order. The zero value is empty.
type keySet struct {
	keys  block.Dictionary
	slots []uint64 // Open addressing: 32 bits of the hash, then the number plus 1. The length is a power of two.

	spareSlots  []uint64
	prefetchSum uint64 // Keeps the compiler from removing the loads of prefetch.
}

const minSlotCount = 64

func (s *keySet) reset() {
	s.keys.Data, s.keys.Ends = s.keys.Data[:0], s.keys.Ends[:0]
	s.slots = resizeAndClear(s.slots, minSlotCount)
}

// find returns the number of key. If there is none, slot is the argument for insert.
func (s *keySet) find(key []byte) (number uint32, slot uint64, exists bool) {
	if s.slots == nil {
		s.reset()
	}
	hash, mask := xxh3.Hash(key)>>32, uint64(len(s.slots)-1)
	for index := hash & mask; ; index = (index + 1) & mask {
		if s.slots[index] == 0 {
			return 0, hash<<32 | index, false
		}
		number = uint32(s.slots[index]) - 1
		if s.slots[index]>>32 == hash && bytes.Equal(s.keys.Get(number), key) {
			return number, 0, true
		}
	}
}

// prefetchCount is the most keys of one prefetch call.
const prefetchCount = 64

// prefetch loads the memory that find reads for keys, and their elements of byNumber. The cache misses of independent
// loads overlap, whereas each find has three in a row.
func (s *keySet) prefetch(keys [][]byte, byNumber []uint64) {
	const minKeyCount = 4096
	if s.keys.Len() < minKeyCount {
		return
	}
	var buffer [prefetchCount]uint32
	offsets, mask, sum := buffer[:len(keys)], uint64(len(s.slots)-1), s.prefetchSum
	for index, key := range keys {
		offsets[index] = uint32(xxh3.Hash(key) >> 32 & mask)
	}
	for index, slot := range offsets {
		offsets[index] = max(uint32(s.slots[slot]), 1) - 1
	}
	for index, number := range offsets {
		offsets[index], sum = max(s.keys.Ends[number], 1)-1, sum+byNumber[number]
	}
	for _, offset := range offsets {
		sum += uint64(s.keys.Data[offset])
	}
	s.prefetchSum = sum
}

func (s *keySet) insert(key []byte, slot uint64) uint32 {
	if cap(s.keys.Data)-len(s.keys.Data) < len(key) { // Doubling copies less than append, which grows by a quarter.
		s.keys.Data = append(make([]byte, 0, 2*cap(s.keys.Data)+len(key)), s.keys.Data...)
	}
	number := s.keys.Append(key)
	s.slots[uint32(slot)] = slot>>32<<32 | uint64(number+1)
	if 2*s.keys.Len() <= len(s.slots) {
		return number
	}
	s.spareSlots = append(s.spareSlots[:0], s.slots...)
	newSlots := resizeAndClear(s.slots, 4*len(s.slots))
	s.keys.Ends = slices.Grow(s.keys.Ends, len(newSlots)/2+1-s.keys.Len())
	mask := uint64(len(newSlots) - 1)
	for _, entry := range s.spareSlots {
		if entry != 0 {
			index := entry >> 32 & mask
			for newSlots[index] != 0 {
				index = (index + 1) & mask
			}
			newSlots[index] = entry
		}
	}
	s.slots = newSlots
	return number
}

func (s *keySet) findOrInsert(key []byte) uint32 {
	number, slot, exists := s.find(key)
	if !exists {
		number = s.insert(key, slot)
	}
	return number
}
