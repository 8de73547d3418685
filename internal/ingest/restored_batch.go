package ingest

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	// restoredFileName marks the directory of a node that has seen a restore. It is empty.
	restoredFileName = "restored"
	// minRestoredAge is the age from which a batch can have been in a backup.
	minRestoredAge = 15 * time.Minute
)

// RestoredRows is *tier.RestoredRows.
type RestoredRows interface {
	CanInclude(times model.TimeRange) bool
	Find(ctx context.Context, rows *block.Block) ([]uint32, error)
}

// removeRestoredRows removes the rows of batch that a restored backup has, unless the batch index of its shard decides
// that. After an error, it discards batch.
func (s *Service) removeRestoredRows(
	ctx context.Context, route shard.Route, batch *shard.Batch,
) (isRestored bool, err error) {
	restoredRows := s.options.RestoredRows
	if restoredRows == nil {
		return false, nil
	}
	_ = s.saveRestoredMark() // Run repeats it, and logs the error.
	if err := s.waitForImports(ctx, batch); err != nil {
		batch.Discard()
		return false, err
	}
	if !restoredRows.CanInclude(batch.GetTimes()) || !batch.HasUniqueRows() {
		return false, nil
	}
	batch.BeforeWait()
	isIndexed, err := s.options.Shards.HasIdentity(ctx, route, batch)
	if err == nil && !isIndexed {
		isRestored, err = batch.RemoveRestoredRows(ctx, restoredRows.Find)
	}
	if err != nil {
		batch.Discard()
		return false, model.Errorf(model.CodeUnavailable, "search the restored records for the batch: %v", err)
	}
	return isRestored, nil
}

// waitForImports keeps a restarted leader from taking its empty copy of the catalog for a cluster without a restore.
// Current batches, and those of other clusters, need no catalog.
func (s *Service) waitForImports(ctx context.Context, batch *shard.Batch) error {
	times := batch.GetTimes()
	if !s.isRestored.Load() || s.options.Catalog.CountImports() > 0 || times.IsEmpty() ||
		time.Since(time.Unix(0, times.End)) < minRestoredAge {
		return nil
	}
	batch.BeforeWait()
	return s.waitForCatalog(ctx)
}

func (s *Service) loadRestoredMark() {
	_, err := os.Stat(filepath.Join(s.options.Directory, restoredFileName))
	s.isRestored.Store(err == nil)
}

func (s *Service) saveRestoredMark() error {
	if s.isRestored.Load() || s.options.Directory == "" || s.options.Catalog.CountImports() == 0 {
		return nil
	}
	err := os.MkdirAll(s.options.Directory, 0o700)
	if err == nil {
		err = renameio.WriteFile(filepath.Join(s.options.Directory, restoredFileName), nil, 0o600,
			renameio.WithTempDir(s.options.Directory))
	}
	s.isRestored.Store(err == nil)
	return err
}
