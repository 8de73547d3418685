package dispatch

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// Unit is a set of rows that one node reads: a part, its rows up to the cuts of an epoch, or a log range.
type Unit struct {
	Part model.PartID `cbor:"1,keyasint"` // Zero for a log range.
	// Log is the entries of a log range, or of the prefix of a flushed part. It is zero for a whole part.
	Log model.LogRange `cbor:"2,keyasint"`
	// LastEpoch, unless it is zero, excludes the rows of a merged part with a later commit epoch.
	LastEpoch model.EpochNumber `cbor:"3,keyasint"`
	Times     model.TimeRange   `cbor:"4,keyasint"` // Contains the time of every selected row.
	// If not empty, only these ascending blocks of the part belong to the unit.
	Blocks []int `cbor:"5,keyasint"`
	// Archived is the entry of a part that a manifest file lists. The catalog of each node has all other entries.
	Archived *catalog.Part `cbor:"6,keyasint"`
}

// IsWholePart reports whether the unit has every row of its part.
func (u *Unit) IsWholePart() bool { return u.Log == model.LogRange{} && u.LastEpoch == 0 }

// UnitsHash identifies the rows of a set of units. It is the sum of a hash of each.
type UnitsHash xxh3.Uint128

// add hashes a part's prefix like the log range that it replaced, because both have the same rows.
func (h *UnitsHash) add(u *Unit) {
	var identity [24]byte
	if u.Log.Through == 0 {
		binary.LittleEndian.PutUint64(identity[:], uint64(u.Part))
		binary.LittleEndian.PutUint64(identity[8:], uint64(u.LastEpoch))
	} else {
		binary.LittleEndian.PutUint64(identity[:], uint64(u.Log.Shard))
		binary.LittleEndian.PutUint64(identity[8:], u.Log.After)
		binary.LittleEndian.PutUint64(identity[16:], u.Log.Through)
	}
	hash := xxh3.Hash128(identity[:])
	h.Hi, h.Lo = h.Hi+hash.Hi, h.Lo+hash.Lo
}

// HashUnits returns the UnitsHash of units.
func HashUnits(units []Unit) (hash UnitsHash) {
	for index := range units {
		hash.add(&units[index])
	}
	return hash
}

// FindOverlappingRanges returns the indexes [first, end) of the sorted and disjoint ranges that overlap times.
func FindOverlappingRanges(ranges []model.TimeRange, times model.TimeRange) (first, end int) {
	first = sort.Search(len(ranges), func(index int) bool { return ranges[index].End > times.Start })
	end = sort.Search(len(ranges), func(index int) bool { return ranges[index].Start >= times.End })
	return first, max(first, end)
}

// OverlapsAny reports whether times overlaps one of the sorted and disjoint ranges.
func OverlapsAny(ranges []model.TimeRange, times model.TimeRange) bool {
	first, end := FindOverlappingRanges(ranges, times)
	return first < end
}

// SelectUnits returns the units that overlap one of the sorted and disjoint ranges.
func SelectUnits(units []Unit, ranges []model.TimeRange) []Unit {
	return slices.DeleteFunc(slices.Clone(units), func(u Unit) bool { return !OverlapsAny(ranges, u.Times) })
}

// IsCold reports whether location is in the object store.
func IsCold(location catalog.Location) bool { return location.Tier == model.Cold }

// FindEntry returns the current manifest entry of the unit's part, or nil if state lacks it.
func (u *Unit) FindEntry(state *catalog.State) *catalog.Part {
	if entry := state.GetPart(u.Part); entry != nil {
		return entry
	}
	return u.Archived
}

// String names the unit in errors.
func (u *Unit) String() string {
	if u.Part != 0 {
		return fmt.Sprintf("part=%d", u.Part)
	}
	return fmt.Sprintf("shard=%d entries=(%d, %d]", u.Log.Shard, u.Log.After, u.Log.Through)
}
