package model

import "math/bits"

// HashRange is one of Count equal parts of the 64-bit routing hashes. The zero value contains every hash.
type HashRange struct {
	Index int `cbor:"1,keyasint,omitempty"`
	Count int `cbor:"2,keyasint,omitempty"`
}

// FindHashRange returns the one of count ranges that contains hash.
func FindHashRange(hash uint64, count int) HashRange {
	index, _ := bits.Mul64(hash, uint64(count))
	return HashRange{int(index), count}
}

// Contains reports whether hash is in r.
func (r HashRange) Contains(hash uint64) bool { return FindHashRange(hash, r.Count) == r }

// GetFirstHash returns the lowest hash in r, whose Count must be positive.
func (r HashRange) GetFirstHash() uint64 {
	hash, _ := bits.Div64(uint64(r.Index), uint64(r.Count-1), uint64(r.Count))
	return hash
}

// GetPart returns the one at index of partCount equal parts of r.
func (r HashRange) GetPart(index, partCount int) HashRange {
	return HashRange{r.Index*partCount + index, r.Count * partCount}
}
