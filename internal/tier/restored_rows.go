package tier

import (
	"context"
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// RestoredRows finds the rows of a resend whose identity no restored backup has, because the backup lacks batch
// indexes or the sender has changed the identity. It is safe for concurrent use.
type RestoredRows struct {
	Store *Store

	mutex       sync.Mutex
	importCount int
	times       model.TimeRange // Includes the rows of importCount imports.
}

// CanInclude reports whether the restored rows overlap times. It is false in a cluster without a restore.
func (r *RestoredRows) CanInclude(times model.TimeRange) bool {
	state := r.Store.Catalog.State()
	importCount := state.CountImports()
	if importCount == 0 || times.IsEmpty() {
		return false
	}
	// One restored row from a fast clock must not make every current batch a possible resend.
	if through := state.GetRestoredThrough(); through != 0 && times.Start >= through && !state.HasUnindexedRows() {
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
	return r.times.Overlaps(times)
}

// Find returns the ascending rows of each origin and shortest time window all of whose rows equal a restored row of
// their own. A damaged object has no rows.
func (r *RestoredRows) Find(ctx context.Context, rows *block.Block) (restoredRows []uint32, err error) {
	groups, err := r.Store.findStoredRows(ctx, rows, true, canBeRestored)
	if err != nil {
		return nil, err
	}
	for _, group := range groups {
		if group.missingCount == 0 {
			restoredRows = append(restoredRows, group.foundRows...)
		}
	}
	slices.Sort(restoredRows)
	return restoredRows, nil
}

// canBeRestored includes each manifest file, because one of this cluster can list restored parts.
func canBeRestored(entry *catalog.Part) bool {
	return entry.HasObject() && (entry.Level == catalog.FinalLevel || entry.Kind == catalog.Manifest)
}
