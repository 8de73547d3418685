package catalog

import (
	"slices"

	"github.com/epochstore/epochstore/internal/model"
)

// ChangesRowsIn reports whether an epoch in (after, through] can have other rows than its predecessor because of e.
func (e *Erasure) ChangesRowsIn(after, through model.EpochNumber) bool {
	return e.FirstChangeEpoch != 0 && e.FirstChangeEpoch <= through && e.LastChangeEpoch > after
}

// SelectChangedRows returns a superset of the rows that e has changed so far.
func (e *Erasure) SelectChangedRows() Selector {
	selector := e.Selector
	selector.Times = selector.Times.Intersect(e.ChangedTimes)
	return selector
}

// ListRowChanges returns the erasures that pass ChangesRowsIn.
func (s *State) ListRowChanges(after, through model.EpochNumber) (erasures []*Erasure) {
	all := s.ListErasures()
	for index := range slices.Backward(all) {
		if all[index].ChangesRowsIn(after, through) {
			erasures = append(erasures, &all[index])
		}
	}
	return erasures
}

// FindLastMaskEpoch returns an epoch after which, up to epoch, no erasure has changed a row of tenant. It is zero if none
// ever has. A cache that identifies rows by their number needs it in its keys.
func (s *State) FindLastMaskEpoch(tenant string, epoch model.EpochNumber) (lastEpoch model.EpochNumber) {
	for _, erasure := range s.ListRowChanges(0, epoch) {
		if erasure.Selector.Tenant == tenant {
			lastEpoch = max(lastEpoch, min(erasure.LastChangeEpoch, epoch))
		}
	}
	return lastEpoch
}
