package catalog

import (
	"maps"

	"github.com/epochstore/epochstore/internal/model"
)

// ErasedTimes has, by tenant, the times of the rows that erasures can have masked, for a restore. The
// empty name stands for all tenants. It exists from model.Version060.
type ErasedTimes map[string]model.TimeRange

// addTimes returns a copy of e that includes times.
func (e ErasedTimes) addTimes(tenant string, times model.TimeRange) ErasedTimes {
	if times.IsEmpty() {
		return e
	}
	result := ErasedTimes{}
	maps.Copy(result, e)
	result[tenant] = e[tenant].Union(times)
	return result
}

// listErasedTimes returns those of the restored clusters and of this one.
func (s *scalars) listErasedTimes() ErasedTimes {
	times := s.ErasedTimes
	for index := range s.Erasures {
		times = times.addTimes(s.Erasures[index].Selector.Tenant, s.Erasures[index].ChangedTimes)
	}
	return times
}

// importErasedTimes assumes that an erasure has masked any row of a backup that does not tell. metadata can be nil.
func (c *contents) importErasedTimes(metadata *BackupMetadata) {
	switch {
	case c.ClusterVersion < model.Version060:
	case metadata == nil || !metadata.HasErasedTimes:
		c.ErasedTimes = c.ErasedTimes.addTimes("", model.TimeRange{Start: 1, End: c.getImportTime()})
	default:
		for tenant, times := range metadata.ErasedTimes {
			c.ErasedTimes = c.ErasedTimes.addTimes(tenant, times)
		}
	}
}

// CanHaveErasedRows reports whether an erasure, also of a restored cluster, can have masked rows of tenant in times.
func (s *State) CanHaveErasedRows(tenant string, times model.TimeRange) bool {
	current := s.getScalars()
	erased := current.listErasedTimes()
	return erased[tenant].Overlaps(times) || erased[""].Overlaps(times)
}
