package query

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/dispatch"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/query/scan"
	"github.com/epochstore/epochstore/internal/wire"
)

// A limited listing first finds the time of its last row from the filter and time columns alone. Only the blocks
// with a row up to that time are then read in full.

// firstRows locates the first page.Limit selected rows, and those that tie with the last in time.
type firstRows struct {
	Times model.TimeRange
	Units []dispatch.Unit
	// RowCount is at most page.Limit. Rows at the time of page.AfterKey are included without being counted.
	RowCount int
}

// narrowToFirstRows is findFirstRows with a cache.
func (c *coordinator) narrowToFirstRows(
	ctx context.Context, times model.TimeRange, units []dispatch.Unit, page kernel.Page,
) (result firstRows, _ error) {
	if len(units) == 0 {
		return result, nil
	}
	work := dispatch.Task{Kind: dispatch.KindFindFirstTimes, Units: units, Ranges: []model.TimeRange{times}, Page: page}
	data, err := getResult(ctx, c, &work, func(ctx context.Context) ([]byte, int64, error) {
		first, err := c.findFirstRows(ctx, times, units, page)
		data := wire.Marshal(first)
		return data, int64(cap(data)), err
	})
	if err == nil {
		err = wire.Unmarshal(data, &result)
	}
	// The cached units are those of an earlier plan, in which a part that is now archived could still be on a disk.
	entries := map[model.PartID]*catalog.Part{}
	for index := range units {
		if units[index].Archived != nil {
			entries[units[index].Part] = units[index].Archived
		}
	}
	for index := range result.Units {
		result.Units[index].Archived = entries[result.Units[index].Part]
	}
	return result, err
}

func (c *coordinator) isReadFromObject(unit dispatch.Unit) bool {
	state := c.engine.catalog.State()
	entry := unit.FindEntry(state)
	return entry != nil && state.IsReadFromObject(entry)
}

// findFirstRows examines the units in time order, in batches of growing size, until the rest cannot contribute.
func (c *coordinator) findFirstRows(
	ctx context.Context, times model.TimeRange, units []dispatch.Unit, page kernel.Page,
) (firstRows, error) {
	const initialBatchSize, batchGrowthFactor = 24, 8
	slices.SortStableFunc(units, func(a, b dispatch.Unit) int {
		return cmp.Compare(page.GetFirstRank(a.Times), page.GetFirstRank(b.Times))
	})
	ranks := scan.NewFirstRanks(page.Limit)
	var matchedUnits []dispatch.Unit
	var matches []scan.BlockMatch
	isFirstColdUnit, rowCount := true, 0
	for batchSize := max(initialBatchSize, len(c.epoch.Cuts)); len(units) > 0; batchSize *= batchGrowthFactor {
		batch := units[:min(batchSize, len(units))]
		// Rows on disks can fill the page, which then does not depend on the object store.
		if coldIndex := slices.IndexFunc(batch, c.isReadFromObject); isFirstColdUnit && coldIndex >= 0 {
			batch, isFirstColdUnit = batch[:cmp.Or(coldIndex, len(batch))], false
		}
		responses, err := c.dispatch(ctx, dispatch.Task{Kind: dispatch.KindFindFirstTimes, Units: batch,
			Ranges: []model.TimeRange{times}, Page: page})
		if err != nil {
			return firstRows{}, err
		}
		for _, response := range responses {
			reader := wire.NewReader(response.Payload)
			for range reader.ReadCount() {
				ranks.Add(int64(reader.ReadUint64()))
			}
			for len(reader.Remaining()) > 0 {
				matches = append(matches, scan.BlockMatch{
					UnitIndex:  len(matchedUnits) + int(reader.ReadUvarint()),
					BlockIndex: int(reader.ReadUvarint()), FirstRank: reader.ReadVarint(),
				})
			}
			if err := reader.Err(); err != nil {
				return firstRows{}, err
			}
			matchedUnits = append(matchedUnits, response.Units...)
		}
		rowCount = len(ranks.List())
		times = page.RestrictRanks(times, math.MinInt64, ranks.GetLast())
		units = dispatch.SelectUnits(units[len(batch):], []model.TimeRange{times})
	}
	firstRank := ranks.GetLast()
	for _, match := range matches {
		if match.FirstRank <= ranks.GetLast() {
			firstRank = min(firstRank, match.FirstRank)
			matchedUnits[match.UnitIndex].Blocks = append(matchedUnits[match.UnitIndex].Blocks, match.BlockIndex)
		}
	}
	matchedUnits = slices.DeleteFunc(matchedUnits, func(u dispatch.Unit) bool { return len(u.Blocks) == 0 })
	for index := range matchedUnits {
		if slices.Sort(matchedUnits[index].Blocks); matchedUnits[index].Part == 0 {
			matchedUnits[index].Blocks = nil // The chunks of a log range differ between replicas.
		}
	}
	return firstRows{page.RestrictRanks(times, firstRank, ranks.GetLast()), matchedUnits, rowCount}, nil
}
