package ingest

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"github.com/epochstore/epochstore/internal/shard"
)

const (
	// restoredFileName marks the directory of a node that has seen a restore. It is empty.
	restoredFileName = "restored"
	// minRestoredAge is the age from which a batch can have been in a backup.
	minRestoredAge = 15 * time.Minute
)

// waitForImports keeps a restarted leader from taking its empty copy of the catalog for a cluster without a restore.
// Current batches, and those of other clusters, need no catalog. After an error, it discards batch.
func (s *Service) waitForImports(ctx context.Context, batch *shard.Batch) error {
	_ = s.saveRestoredMark() // Run repeats it, and logs the error.
	times := batch.GetTimes()
	if !s.isRestored.Load() || s.options.Catalog.CountImports() > 0 || times.IsEmpty() ||
		time.Since(time.Unix(0, times.End)) < minRestoredAge {
		return nil
	}
	batch.BeforeWait()
	err := s.waitForCatalog(ctx)
	if err != nil {
		batch.Discard()
	}
	return err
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
