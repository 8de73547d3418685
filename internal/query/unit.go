package query

import (
	"context"
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// unit is a set of rows that one node reads: a part, its rows up to the cuts of an epoch, or a log range.
type unit struct {
	Part model.PartID `cbor:"1,keyasint"` // Zero for a log range.
	// Log is the entries of a log range, or of the prefix of a flushed part. It is zero for a whole part.
	Log model.LogRange `cbor:"2,keyasint"`
	// LastEpoch, unless it is zero, excludes the rows of a merged part with a later commit epoch.
	LastEpoch model.EpochNumber `cbor:"3,keyasint"`
	Times     model.TimeRange   `cbor:"4,keyasint"` // Contains the time of every selected row.
	Blocks    []int             `cbor:"5,keyasint"` // If not empty, only these ascending blocks of the part belong to the unit.
	// Archived is the entry of a part that a manifest file lists. The catalog of each node has all other entries.
	Archived *catalog.Part `cbor:"6,keyasint"`
}

func (u *unit) getMask() rowMask { return rowMask{u.Log, u.LastEpoch} }

func (u *unit) isWholePart() bool { return u.getMask().selectsAll() }

// unitsHash identifies the rows of a set of units. It is the sum of a hash of each.
type unitsHash xxh3.Uint128

// add hashes a part's prefix like the log range that it replaced, because both have the same rows.
func (h *unitsHash) add(u *unit) {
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

// hashUnits returns, for each of the sorted and disjoint ranges, the hash of the units that overlap it.
func hashUnits(units []unit, ranges []model.TimeRange) []unitsHash {
	hashes := make([]unitsHash, len(ranges))
	for index := range units {
		first, end := findOverlappingRanges(ranges, units[index].Times)
		for rangeIndex := first; rangeIndex < end; rangeIndex++ {
			hashes[rangeIndex].add(&units[index])
		}
	}
	return hashes
}

// findOverlappingRanges returns the indexes [first, end) of the sorted and disjoint ranges that overlap times.
func findOverlappingRanges(ranges []model.TimeRange, times model.TimeRange) (first, end int) {
	first = sort.Search(len(ranges), func(index int) bool { return ranges[index].End > times.Start })
	end = sort.Search(len(ranges), func(index int) bool { return ranges[index].Start >= times.End })
	return first, max(first, end)
}

func overlapsAny(ranges []model.TimeRange, times model.TimeRange) bool {
	first, end := findOverlappingRanges(ranges, times)
	return first < end
}

// selectUnits returns the units that overlap one of the sorted and disjoint ranges.
func selectUnits(units []unit, ranges []model.TimeRange) []unit {
	return slices.DeleteFunc(slices.Clone(units), func(u unit) bool { return !overlapsAny(ranges, u.Times) })
}

// pickElements returns the elements with the given indexes.
func pickElements[Element any](elements []Element, indexes []int) []Element {
	picked := make([]Element, len(indexes))
	for position, index := range indexes {
		picked[position] = elements[index]
	}
	return picked
}

// layoutHolder is a Catalog that deletes parts.
type layoutHolder interface {
	HoldLayout(catalog.Layout) (release func())
}

// planHeldUnits returns the units that hold the selected rows of the snapshot, and keeps their files for a read of any
// duration. The caller must call release, also after an error.
func (c *coordinator) planHeldUnits(
	ctx context.Context, selector catalog.Selector,
) (units []unit, release func(), err error) {
	units, layout, err := c.planLayout(ctx, selector)
	if holder, canHold := c.engine.options.Catalog.(layoutHolder); canHold && len(units) > 0 {
		return units, holder.HoldLayout(layout), nil
	}
	return units, func() {}, err
}

func (c *coordinator) planLayout(ctx context.Context, selector catalog.Selector) ([]unit, catalog.Layout, error) {
	if selector.Times.IsEmpty() {
		return nil, catalog.Layout{}, nil
	}
	plan, err := c.engine.options.Catalog.BuildPlan(ctx, c.epoch, selector)
	if err != nil {
		return nil, catalog.Layout{}, err
	}
	state := c.engine.options.Catalog.State()
	units := make([]unit, 0, len(plan.Parts)+len(plan.LogRanges))
	for _, logRange := range plan.LogRanges {
		units = append(units, unit{Log: logRange, Times: model.TimeRange{Start: c.epoch.OldestUnflushed[logRange.Shard], End: math.MaxInt64}})
	}
	for _, planned := range plan.Parts {
		added := unit{Part: planned.ID}
		for _, segment := range planned.Segments {
			if segment.Tenant == selector.Tenant && (len(selector.Signals) == 0 || slices.Contains(selector.Signals, segment.Signal)) {
				added.Times = added.Times.Union(segment.Times)
			}
		}
		if planned.IsPartial && planned.Kind == catalog.Flushed {
			added.Log = planned.Log
			added.Log.Through = c.epoch.Cuts[planned.Log.Shard]
		} else if planned.IsPartial {
			added.LastEpoch = c.epoch.Number
		}
		// Any cold part can move to a manifest file while the query runs.
		if slices.ContainsFunc(planned.Locations, isCold) || state.GetPart(planned.ID) == nil {
			added.Archived = planned.Part
		}
		units = append(units, added)
	}
	return units, plan.Layout, nil
}

func isCold(location catalog.Location) bool { return location.Tier == model.Cold }

// findEntry returns the current manifest entry of the unit's part, or nil if state lacks it.
func (u *unit) findEntry(state *catalog.State) *catalog.Part {
	if entry := state.GetPart(u.Part); entry != nil {
		return entry
	}
	return u.Archived
}
