package backup

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/tier/bucket"
)

// A cluster is created with catalog.BackupState.AwaitsRestore unless its bucket is known to be unused. A restore, the
// operator, or current listings without another cluster's backup clear that.

const (
	// usedBucketKey is readable once a backup is written, whereas listings can lack that backup for much longer.
	usedBucketKey = "has-backups"
	// creationCheckTimeout is how long the creation of a cluster waits for the bucket.
	creationCheckTimeout = 5 * time.Second
	firstStartInterval   = 2 * time.Second
)

// CanHaveBackup reports whether a new cluster must await a restore. It must if the bucket answers too late.
func (s *Service) CanHaveBackup(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, creationCheckTimeout)
	defer cancel()
	isUsed, err := s.isBucketUsed(ctx)
	return isUsed || err != nil
}

// isBucketUsed reports whether the bucket shows any sign of a cluster. It asks twice, because one answer can be stale.
func (s *Service) isBucketUsed(ctx context.Context) (bool, error) {
	findSigns := []func(context.Context) (bool, error){
		func(ctx context.Context) (bool, error) { return s.objects.HasObject(ctx, usedBucketKey, 0) },
		s.hasOtherBackup,
		func(ctx context.Context) (bool, error) {
			ids, err := bucket.ListClusterIDs(ctx, s.objects)
			return len(ids) > 0, err
		},
	}
	isFound := make([]bool, 2*len(findSigns))
	err := admission.ForEach(ctx, len(isFound), len(isFound), func(ctx context.Context, index int) error {
		err := admission.Sleep(ctx, time.Duration(index%2)*confirmationDelay)
		if err == nil {
			isFound[index], err = findSigns[index/2](ctx)
		}
		return err
	})
	return slices.Contains(isFound, true), err
}

func (s *Service) hasOtherBackup(ctx context.Context) (bool, error) {
	files, _, err := s.listFiles(ctx, keyPrefix)
	return slices.ContainsFunc(files, s.isOfOtherCluster), err
}

func (s *Service) isOfOtherCluster(backupFile file) bool {
	return backupFile.clusterID != s.catalog.State().GetCluster().ID
}

// RunFirstStart returns once the cluster awaits no restore, or ctx ends. It ends that wait while isLeader is true.
func (s *Service) RunFirstStart(ctx context.Context, isLeader func() bool, logger *slog.Logger) {
	for s.catalog.State().GetBackupState().AwaitsRestore {
		if isLeader() {
			if err := s.resolveFirstStart(ctx); err != nil && ctx.Err() == nil {
				logger.Warn("the new cluster takes no writes yet", "error", err)
			}
		}
		if admission.Sleep(ctx, firstStartInterval) != nil {
			return
		}
	}
}

// resolveFirstStart lets the cluster take writes if there is nothing to restore, or the restore was interrupted after
// its import.
func (s *Service) resolveFirstStart(ctx context.Context) error {
	state := s.catalog.State()
	if state.CountImports() > 0 {
		return s.finishRestore(ctx)
	}
	if hasBackup, err := s.hasOtherBackup(ctx); err != nil || hasBackup {
		return err
	}
	isUsed, err := s.isBucketUsed(ctx)
	if err != nil {
		return err
	}
	if isUsed {
		files, _, err := s.listCurrentFiles(ctx)
		if err != nil || slices.ContainsFunc(files, s.isOfOtherCluster) {
			return err
		}
	}
	return AcceptWrites(ctx, s.catalog)
}

// AcceptWrites ends the wait of a new cluster for a restore. It has no effect on any other cluster.
func AcceptWrites(ctx context.Context, cluster Catalog) error {
	if err := cluster.Sync(ctx); err != nil {
		return err
	}
	if cluster.State().GetBackupState().AwaitsRestore {
		if err := cluster.UpdateRestorePoint(ctx, catalog.RestorePointCommand{AcceptsWrites: true}); err != nil {
			return err
		}
	}
	cluster.Propagate(ctx, cluster.State().GetIndex())
	return nil
}
