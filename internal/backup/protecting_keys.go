package backup

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// The copy of an abandoned backup, and the marker of another cluster that uses the same objects, each protect objects
// until the operator deletes their key. Stale listings look the same as that deletion, so the catalog remembers each
// key, and no object is deleted until a key has been missing for long. See
// journal/bugs/stale-read-releases-abandoned-backup.md.

// maxKeyAbsence is the time after which a missing key counts as deleted, unless tiers.retention_grace is shorter.
const maxKeyAbsence = 24 * time.Hour

// recordProtectingKeys updates catalog.BackupState.ProtectingKeys with a listing of prefix.
func (s *Service) recordProtectingKeys(ctx context.Context, prefix string, listedKeys []string) error {
	state := s.catalog.State()
	previous, next := state.GetBackupState().ProtectingKeys, catalog.ProtectingKeys{}
	leaseTime, timeout := max(state.GetLeaseTime(), 1), min(state.GetRetention().Current.Grace, maxKeyAbsence)
	if slices.ContainsFunc(state.ListErasures(), isDeletingCopies) {
		timeout = min(timeout, listingTimeoutFactor*s.objects.GetRetryTimeout())
	}
	for key, missedAt := range previous {
		switch {
		case !strings.HasPrefix(key, prefix), missedAt != 0 && leaseTime-missedAt < timeout:
			next[key] = missedAt
		case missedAt == 0:
			next[key] = leaseTime
		}
	}
	for _, key := range listedKeys {
		next[key] = 0
	}
	if maps.Equal(next, previous) {
		return nil
	}
	return s.catalog.UpdateRestorePoint(ctx, catalog.RestorePointCommand{ProtectingKeys: &next})
}

// isDeletingCopies reports whether erasure waits for the deletion of objects, for which it has the operator delete the
// keys.
func isDeletingCopies(erasure catalog.Erasure) bool { return erasure.Phase == catalog.DeletingCopies }

func (s *Service) recordRetainedFiles(ctx context.Context, retainedFiles []file) error {
	var keys []string
	for _, retainedFile := range retainedFiles {
		keys = append(keys, abandonedKeyPrefix+retainedFile.getKey())
	}
	return s.recordProtectingKeys(ctx, abandonedKeyPrefix, keys)
}

// checkProtectingKeys fails while a key that protects objects is missing, but does not count as deleted yet.
func (s *Service) checkProtectingKeys() error {
	for key, missedAt := range s.catalog.State().GetBackupState().ProtectingKeys {
		if missedAt != 0 {
			return model.Errorf(model.CodeUnavailable, "no object is deleted until key=%s has been missing for up to "+
				"duration=%s, because the listings that lack it can be stale", key, maxKeyAbsence)
		}
	}
	return nil
}
