package backup

import (
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// maxExpiryDelay is how long a backup can list a part that is past the retention of its cluster.
const maxExpiryDelay = 24 * time.Hour

// checkRetention fails if the cluster of state would delete records earlier than the cluster of s, which can be only
// down and still list their objects.
func (s *source) checkRetention(state *catalog.State) error {
	ownPolicy := state.GetRetention().Current
	for index := range s.parts {
		entry := &s.parts[index]
		for _, segment := range entry.Segments {
			ownPeriod := ownPolicy.GetPeriods(segment.Tenant)[segment.Signal]
			if period := s.getPeriod(entry, &segment); ownPeriod < period && entry.Kind != catalog.BatchIndex {
				return model.Errorf(model.CodeConflict, "the backup retains signal=%s of tenant=%q for period=%s or "+
					"longer, but this cluster would delete it after period=%s; configure the retention of the old "+
					"cluster, and shorten it only after the restore",
					segment.Signal, catalog.GetOwningTenant(segment.Tenant), period, ownPeriod)
			}
		}
	}
	return nil
}

// getPeriod returns the retention of a segment of entry. For a backup that does not state it, that is a lower bound.
func (s *source) getPeriod(entry *catalog.Part, segment *model.Segment) time.Duration {
	switch {
	case s.point == nil:
		return 0
	case s.point.Retention != nil:
		return s.point.Retention.GetPeriods(segment.Tenant)[segment.Signal]
	}
	return (time.Duration(s.point.Metadata.Sharding.EndTime-entry.Times.End) - maxExpiryDelay).Truncate(time.Hour)
}
