package kernel

import (
	"bytes"
	"cmp"
	"math"

	"github.com/epochstore/epochstore/internal/model"
)

// Page is a position and a size within the rows of a result.
type Page struct {
	Limit      int // Zero selects all rows.
	Descending bool
	AfterKey   []byte // The group or record key of the last row of the previous page.
	SkipCount  int    // The number of records with AfterKey on previous pages.
	// RankMeasure, unless zero, is 1 plus the index of the measure that orders the groups. Only the coordinator has it.
	RankMeasure int `cbor:"-"`
}

// CompareKeys compares group or record keys in the order of the result.
func (p *Page) CompareKeys(a, b []byte) int {
	if p.Descending {
		return bytes.Compare(b, a)
	}
	return bytes.Compare(a, b)
}

func (p *Page) isAfterCursor(key []byte) bool {
	return len(p.AfterKey) == 0 || p.CompareKeys(key, p.AfterKey) > 0
}

// ToRank converts a time to a rank, and a rank to a time. A rank ascends in the order of the result: it is the time
// itself, or its complement if p.Descending.
func (p *Page) ToRank(timeNanos int64) int64 {
	if p.Descending {
		return ^timeNanos
	}
	return timeNanos
}

// GetFirstRank returns the lowest rank in times, which is not empty.
func (p *Page) GetFirstRank(times model.TimeRange) int64 {
	return min(p.ToRank(times.Start), p.ToRank(times.End-1))
}

// RestrictRanks returns the times whose rank is in [first, last].
func (p *Page) RestrictRanks(times model.TimeRange, first, last int64) model.TimeRange {
	if p.Descending {
		first, last = ^last, ^first
	}
	return times.Intersect(model.TimeRange{Start: first, End: min(last, math.MaxInt64-1) + 1})
}

// Record is a row and its position in the total order.
type Record struct {
	TimeNanos int64 // That of Key, where comparisons find it without a cache miss.
	Key       []byte
	Encoded   []byte
}

// NewRecordSelection has room for the page and for the records of previous pages that are identical to its first.
func (p *Page) NewRecordSelection() *Selection[Record] {
	return NewSelection(p.Limit+p.SkipCount, p.CompareRecords)
}

// CompareRecords compares records in the order of the result.
func (p *Page) CompareRecords(a, b Record) int {
	if a.TimeNanos != b.TimeNanos {
		return cmp.Compare(p.ToRank(a.TimeNanos), p.ToRank(b.TimeNanos))
	}
	return p.CompareKeys(a.Key, b.Key)
}
