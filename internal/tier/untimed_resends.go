package tier

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// A resend gives a record without a time another one. Equal lines at different times are usual, so such a row cannot be
// removed from a part that returns. The part returns only if no later row equals one of its own apart from the time.

// RecordUntimedResend must precede the storing of rows that an attempt through lastEpoch can have stored at other times,
// within times. It marks the lost parts that can have that attempt.
func (s *Store) RecordUntimedResend(ctx context.Context, rows *block.Block, times model.TimeRange, lastEpoch model.EpochNumber) error {
	selector := catalog.Selector{Tenant: rows.Tenant, Signals: []model.Signal{rows.Signal}, Times: times}
	parts := s.Catalog.State().ListLiveParts(selector)
	var selectors []catalog.Selector
	origins := &rows.FindColumn(block.ColumnOrigin, block.Bytes).Dictionary
	for code := range uint32(origins.Len()) {
		selector.Services = selectUnmaskedService(origins.Get(code))
		selectors = append(selectors, selector)
	}
	parts = slices.DeleteFunc(parts, func(entry *catalog.Part) bool {
		return !s.Bucket.IsKnownLost(entry) || lastEpoch != 0 && !entry.CanHaveRowsThrough(lastEpoch) ||
			!canHaveRows(entry, selectors)
	})
	return s.recordResend(ctx, lostParts{parts: parts}, true)
}

// CanHaveUntimedResends reports whether a part from the ResendEpoch of an absent one can have one of its rows at any time.
func (s *Store) CanHaveUntimedResends(ctx context.Context, entry *catalog.Part) (canHaveResends bool, _ error) {
	var hashes []uint64
	var selectors []catalog.Selector
	hasMaskedRow := false
	err := s.visitBlocks(ctx, entry, nil, func(rows *block.Block, selector catalog.Selector) {
		hashes, selectors = append(hashes, hashWithoutTimes(rows)...), append(selectors, selector)
		hasMaskedRow = hasMaskedRow || hasMaskedValue(rows)
	})
	if err != nil {
		return false, err
	}
	slices.Sort(hashes)
	parts, losses, err := s.listSurvivingParts(ctx, func(other *catalog.Part) bool {
		return canHaveResentRows(other, entry) && canHaveRows(other, selectors)
	}, s.ListManifestParts)
	canHaveResends = slices.ContainsFunc(losses, func(lost lostParts) bool {
		return slices.ContainsFunc(lost.parts, func(other *catalog.Part) bool { return canHaveRows(other, selectors) })
	})
	for index := 0; index < len(parts) && err == nil && !canHaveResends; index++ {
		err = s.visitBlocks(ctx, parts[index], selectors, func(rows *block.Block, _ catalog.Selector) {
			canHaveResends = canHaveResends || hasMaskedRow || hasMaskedValue(rows) ||
				slices.ContainsFunc(hashWithoutTimes(rows), func(hash uint64) bool {
					_, exists := slices.BinarySearch(hashes, hash)
					return exists
				})
		})
	}
	return canHaveResends, err
}

func hashWithoutTimes(rows *block.Block) []uint64 {
	hashes := make([]uint64, rows.RowCount)
	for row, hash := range addValueHashes(mapOrigins(rows, hashSentOrigin), rows, func(name string) bool {
		return name != block.ColumnOrigin && name != block.ColumnTime && !slices.Contains(versionedColumns, name)
	}) {
		hashes[row] = hash.Lo
	}
	return hashes
}

// visitBlocks reads the blocks of entry that can have rows of selectors, or all if that is nil. It passes each with the
// selector of its services at any time.
func (s *Store) visitBlocks(
	ctx context.Context, entry *catalog.Part, selectors []catalog.Selector, visit func(*block.Block, catalog.Selector),
) error {
	reader, err := s.OpenMergeInput(ctx, entry, nil)
	if err != nil {
		return err
	}
	for index, info := range reader.ListBlocks() {
		selector := catalog.Selector{Tenant: info.Tenant, Signals: []model.Signal{info.Signal}, Times: model.AllTime}
		segment := model.Segment{Tenant: info.Tenant, Signal: info.Signal, Times: info.Times}
		for _, rows := range info.Services {
			selector.Services = append(selector.Services, rows.Service)
		}
		segment.FirstService, segment.LastService = slices.Min(selector.Services), slices.Max(selector.Services)
		if slices.ContainsFunc(selector.Services, isUnknownService) {
			selector.Services = nil
		}
		if selectors != nil && !canHaveRows(&catalog.Part{Segments: []model.Segment{segment}}, selectors) {
			continue
		}
		if err := admission.UseMemory(ctx, estimateBlockSearchBytes(entry), func(ctx context.Context) error {
			rows, err := reader.ReadBlock(ctx, index, nil)
			if err == nil {
				visit(rows, allowMaskedServices(selector))
			}
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}
