package tier

import (
	"context"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
)

// hashRowIdentity covers the time, origin, series, body, span ID and attributes. Other columns can be derived, or omit
// a zero.
func hashRowIdentity(rows *block.Block, row int) xxh3.Uint128 {
	var identity []byte
	for _, name := range []string{
		block.ColumnTime, block.ColumnOrigin, block.ColumnSeries, block.ColumnBody, block.ColumnSpanID,
	} {
		if value, exists := rows.FindValue(name, row); exists {
			identity = block.AppendKeyValue(identity, 1, name, value)
		}
	}
	for _, attribute := range rows.ListAttributes(row) {
		identity = block.AppendKeyValue(identity, 2, attribute.Key, attribute.Value)
	}
	return xxh3.Hash128(identity)
}

// rowSearch is the state of CountStoredRows.
type rowSearch struct {
	selector     catalog.Selector
	times        []int64              // Sorted.
	missingCount map[xxh3.Uint128]int // By the identity of the rows that have not been found.
	// isExact compares all columns, lets a stored row match only one, and searches only cold parts.
	isExact bool
}

// CountStoredRows returns how many of rows have the hashRowIdentity of a row in a live part that is not lost.
func (s *Store) CountStoredRows(ctx context.Context, rows *block.Block) (int, error) {
	return s.countStoredRows(ctx, rows, false)
}

func (s *Store) countStoredRows(ctx context.Context, rows *block.Block, isExact bool) (int, error) {
	if rows.RowCount == 0 {
		return 0, nil
	}
	search := rowSearch{
		times: slices.Sorted(slices.Values(rows.GetTimes())), missingCount: map[xxh3.Uint128]int{}, isExact: isExact,
	}
	search.selector = catalog.Selector{
		Tenant: rows.Tenant, Signals: []model.Signal{rows.Signal},
		Times: model.TimeRange{Start: search.times[0], End: search.times[len(search.times)-1] + 1},
	}
	origins := &rows.FindColumn(block.ColumnOrigin, block.Bytes).Dictionary
	for code := range uint32(origins.Len()) {
		search.selector.Services = append(search.selector.Services, string(block.GetOriginService(origins.Get(code))))
	}
	slices.Sort(search.selector.Services)
	for _, hash := range search.hashRows(rows) {
		search.missingCount[hash]++
	}
	parts, err := s.listSurvivingParts(ctx, func(entry *catalog.Part) bool {
		return search.selector.Matches(entry) && search.hasTimeIn(entry.Times) &&
			(!isExact || entry.GetTier() == model.Cold)
	})
	for index := 0; index < len(parts) && err == nil && len(search.missingCount) > 0; index++ {
		var reader *part.Reader
		if reader, err = s.OpenPart(ctx, parts[index]); err == nil {
			err = search.searchPart(ctx, reader)
		}
	}
	storedCount := rows.RowCount
	for _, count := range search.missingCount {
		storedCount -= count
	}
	return storedCount, err
}

func (r *rowSearch) hashRows(rows *block.Block) []xxh3.Uint128 {
	if r.isExact {
		return hashWholeRows(rows)
	}
	hashes := make([]xxh3.Uint128, rows.RowCount)
	for row := range hashes {
		hashes[row] = hashRowIdentity(rows, row)
	}
	return hashes
}

func (r *rowSearch) hasTimeIn(times model.TimeRange) bool {
	index, _ := slices.BinarySearch(r.times, times.Start)
	return index < len(r.times) && r.times[index] < times.End
}

func (r *rowSearch) searchPart(ctx context.Context, reader *part.Reader) error {
	isSelected := func(rows part.ServiceRows) bool {
		_, exists := slices.BinarySearch(r.selector.Services, rows.Service)
		return exists
	}
	for index, info := range reader.ListBlocks() {
		if info.Tenant != r.selector.Tenant || info.Signal != r.selector.Signals[0] || !r.hasTimeIn(info.Times) ||
			!slices.ContainsFunc(info.Services, isSelected) {
			continue
		}
		rows, err := reader.ReadBlock(ctx, index, []string{block.ColumnTime})
		if err != nil {
			return err
		}
		var candidateRows []uint32
		for row, time := range rows.GetTimes() {
			if _, exists := slices.BinarySearch(r.times, time); exists {
				candidateRows = append(candidateRows, uint32(row))
			}
		}
		if len(candidateRows) == 0 {
			continue
		}
		if rows, err = reader.ReadRows(ctx, index, nil, candidateRows); err != nil {
			return err
		}
		for _, hash := range r.hashRows(rows) {
			if r.missingCount[hash]--; !r.isExact || r.missingCount[hash] <= 0 {
				delete(r.missingCount, hash)
			}
		}
	}
	return nil
}
