package shard

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
)

const syncCatalogMethod = "shard.sync_catalog"

// HasUniqueRows reports whether equal rows can only be from another attempt. See otlp.Batch.IsUnique.
func (b *Batch) HasUniqueRows() bool { return b.records.IsUnique(b.entry.payload.Options.Format) }

// HasIdentity reports whether a shard that this node leads has applied an earlier attempt of batch.
func (m *Manager) HasIdentity(ctx context.Context, route Route, batch *Batch) (bool, error) {
	response, err := m.handleLookup(ctx, newLookupRequest(batch, route))
	return response.IsDuplicate, err
}

// RemoveRestoredRows removes the ascending rows that findRows returns, if those are all, or are unique by themselves.
// The batch keeps its identity, so that it advances its stream and its retries are duplicates.
func (b *Batch) RemoveRestoredRows(
	ctx context.Context, findRows func(context.Context, *block.Block) ([]uint32, error),
) (isEmptied bool, err error) {
	var restoredRows []uint32
	isEmptied, err = b.searchDecodings(ctx, func(rows *block.Block, isCurrent bool) (bool, error) {
		foundRows, err := findRows(ctx, rows)
		if isCurrent {
			restoredRows = foundRows
		}
		return len(foundRows) == rows.RowCount, err
	})
	switch {
	case err != nil:
		return false, err
	case isEmptied:
		b.removeAllRows()
	case b.records.AreRowsUnique(b.entry.payload.Options.Format, restoredRows):
		err = b.removeRows(ctx, restoredRows)
	}
	return isEmptied, err
}

// removeRows lists some ascending rows in the log entry as refused. They do not count as rejected in b.Counts.
func (b *Batch) removeRows(ctx context.Context, rows []uint32) error {
	payload := b.entry.payload
	earlierRows, earlierCount := payload.Options.RefusedRows, 0
	refusedRows := slices.Clone(earlierRows)
	for _, row := range rows { // RefusedRows numbers the rows before any removal.
		for earlierCount < len(earlierRows) && earlierRows[earlierCount] <= row+uint32(earlierCount) {
			earlierCount++
		}
		refusedRows = append(refusedRows, row+uint32(earlierCount))
	}
	slices.Sort(refusedRows)
	payload.Options.RefusedRows = refusedRows
	records, err := payload.decodeAgain(ctx)
	if err != nil {
		return err
	}
	b.records.Release()
	b.records, b.entry.payload, b.entry.header.Times = records, payload, records.Times
	b.sizeBytes, b.Counts.RecordCount = int64(records.Records.SizeBytes()), int64(records.Records.RowCount())
	return nil
}

// SyncLeaders returns once the leader of each shard has applied the catalog's entries from before the call.
func (m *Manager) SyncLeaders(ctx context.Context) error {
	return m.callAllLeaders(ctx, syncCatalogMethod)
}

func (m *Manager) handleSyncCatalog(ctx context.Context, shard model.ShardID) (struct{}, error) {
	r, err := m.getLeadingReplica(shard)
	if err == nil {
		err = m.options.Catalog.Sync(ctx)
	}
	if err == nil {
		err = r.log.ConfirmLeadership(ctx)
	}
	return struct{}{}, err
}
