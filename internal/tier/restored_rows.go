package tier

import (
	"sync"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

type tenantSignal struct {
	tenant string
	signal model.Signal
}

// restoredTimes has the time ranges that include the rows of importCount imports.
type restoredTimes struct {
	mutex       sync.Mutex
	importCount int
	ranges      map[tenantSignal]model.TimeRange
}

// CanHaveRestoredRows reports whether restored rows of a signal of tenant can lie in times. It is false in a cluster
// without a restore.
func (s *Store) CanHaveRestoredRows(tenant string, signal model.Signal, times model.TimeRange) bool {
	state, restored := s.Catalog.State(), &s.restoredTimes
	importCount := state.CountImports()
	if importCount == 0 {
		return false
	}
	restored.mutex.Lock()
	defer restored.mutex.Unlock()
	if importCount > restored.importCount {
		restored.importCount, restored.ranges = importCount, map[tenantSignal]model.TimeRange{}
		for _, entry := range state.ListParts(canBeRestored) {
			for _, segment := range entry.Segments {
				key := tenantSignal{segment.Tenant, segment.Signal}
				restored.ranges[key] = restored.ranges[key].Union(segment.Times)
			}
		}
	}
	return restored.ranges[tenantSignal{tenant, signal}].Overlaps(times)
}

// canBeRestored includes each manifest file, because one of this cluster can list restored parts. A merge gives
// catalog.FinalLevel to the outputs of an imported flush.
func canBeRestored(entry *catalog.Part) bool {
	return entry.Level == catalog.FinalLevel || entry.Kind == catalog.Manifest || entry.IsImportedFlush()
}
