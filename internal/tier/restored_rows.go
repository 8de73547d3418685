package tier

import (
	"context"
	"sync"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// RestoredRows finds rows among those of restored backups, which have no batch index. It is safe for concurrent use.
type RestoredRows struct {
	Store *Store

	mutex       sync.Mutex
	importCount int
	times       model.TimeRange // Includes the rows of importCount imports.
}

// CanInclude reports whether the restored rows span times. It is false in a cluster without a restore.
func (r *RestoredRows) CanInclude(times model.TimeRange) bool {
	state := r.Store.catalog.State()
	importCount := state.CountImports()
	if importCount == 0 || times.IsEmpty() {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if importCount > r.importCount {
		r.importCount = importCount
		for _, entry := range state.ListParts(canBeRestored) {
			r.times = r.times.Union(entry.Times)
		}
	}
	return r.times.Intersect(times) == times
}

// Includes reports whether each of rows equals a restored row of its own. A corrupt or lost object has no rows.
func (r *RestoredRows) Includes(ctx context.Context, rows *block.Block) (bool, error) {
	storedCount, err := r.Store.countStoredRows(ctx, rows, true, canBeRestored)
	if model.HasCode(err, model.CodeCorrupt) { // A manifest file is corrupt.
		return false, nil
	}
	return err == nil && storedCount == rows.RowCount, err
}

// checkObjectsExist spares a batch the retry timeout of a missing object. The objects of a backup have long been visible.
func (s *Store) checkObjectsExist(ctx context.Context, restoredParts []*catalog.Part) error {
	if s.objects == nil {
		return nil
	}
	for _, entry := range restoredParts {
		key := GetObjectKey(entry.Locations[0].Copy)
		if exists, err := s.objects.HasKeyPerURL(ctx, []string{key}); err != nil {
			return err
		} else if !exists {
			return model.Errorf(model.CodeUnavailable, "the object with key=%s is missing; correct object_store.url, "+
				"restore the object, or accept its loss by creating key=%s", key, s.formatClusterKey(acceptLossKeyFormat))
		}
	}
	return nil
}

// canBeRestored includes each manifest file, because one of this cluster can list restored parts.
func canBeRestored(entry *catalog.Part) bool {
	return entry.GetTier() == model.Cold && (entry.Level == catalog.FinalLevel || entry.Kind == catalog.Manifest)
}
