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

// Includes reports whether each of rows equals a restored row of its own. A corrupt or missing object has no rows.
func (r *RestoredRows) Includes(ctx context.Context, rows *block.Block) (bool, error) {
	storedCount, err := r.Store.countStoredRows(ctx, rows, true, canBeRestored)
	if model.HasCode(err, model.CodeCorrupt) {
		return false, nil
	}
	return err == nil && storedCount == rows.RowCount, err
}

// removeMissingParts needs no retry timeout, because the objects of a backup have long been visible.
func (s *Store) removeMissingParts(ctx context.Context, restoredParts []*catalog.Part) ([]*catalog.Part, error) {
	if s.objects == nil {
		return restoredParts, nil
	}
	var parts []*catalog.Part
	for _, entry := range restoredParts {
		exists, err := s.objects.HasKeyPerURL(ctx, []string{GetObjectKey(entry.Locations[0].Copy)})
		if err != nil {
			return nil, err
		} else if exists {
			parts = append(parts, entry)
		}
	}
	return parts, nil
}

// canBeRestored includes each manifest file, because one of this cluster can list restored parts.
func canBeRestored(entry *catalog.Part) bool {
	return entry.GetTier() == model.Cold && (entry.Level == catalog.FinalLevel || entry.Kind == catalog.Manifest)
}
