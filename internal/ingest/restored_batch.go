package ingest

import (
	"context"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/shard"
)

// RestoredRows is *tier.RestoredRows.
type RestoredRows interface {
	CanInclude(times model.TimeRange) bool
	Includes(ctx context.Context, rows *block.Block) (bool, error)
}

// removeRestoredRows empties a batch whose rows a restored backup has, all of them. After an error, it discards batch.
func (s *Service) removeRestoredRows(ctx context.Context, batch *shard.Batch) (isRestored bool, err error) {
	restoredRows := s.options.RestoredRows
	if restoredRows == nil || !restoredRows.CanInclude(batch.GetTimes()) || !batch.HasUniqueRows() {
		return false, nil
	}
	batch.BeforeWait()
	if isRestored, err = restoredRows.Includes(ctx, batch.GetBlock()); err != nil {
		batch.Discard()
		return false, model.Errorf(model.CodeUnavailable, "search the restored records for the batch: %v", err)
	}
	if isRestored {
		batch.RemoveRows()
	}
	return isRestored, nil
}
