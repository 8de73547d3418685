package catalog

import (
	"slices"

	"github.com/epochstore/epochstore/internal/model"
)

// RemovedRows is an object with the hashes of the resent rows that have replaced rows of one returned part. Each
// replaces only one lost row, so the comparisons of other absent parts need them. Only release 0.6.0 writes
// and reads them. This file replays its commands.
type RemovedRows struct {
	// Segments, AllRowsEpoch and ResendEpoch are those of the returned part.
	Segments                  []model.Segment
	AllRowsEpoch, ResendEpoch model.EpochNumber

	Object    Location
	SizeBytes int64
	Checksum  uint64 // XXH3 of the object.
}

// canShareResends reports whether one resent row can equal a row of r and a different record of the absent part other.
// If either part can have the resends of the other, their equal rows are one record.
func (r *RemovedRows) canShareResends(other *Part) bool {
	return r.AllRowsEpoch < other.GetAbsence().ResendEpoch && other.AllRowsEpoch < r.ResendEpoch &&
		slices.ContainsFunc(r.Segments, func(segment model.Segment) bool {
			selector := Selector{Tenant: segment.Tenant, Signals: []model.Signal{segment.Signal}, Times: segment.Times}
			return selector.Matches(other)
		})
}

// ListRemovedRows returns all RemovedRows. The caller must not change the slice.
func (s *State) ListRemovedRows() []RemovedRows { return s.getScalars().RemovedRows }

// checkRemovedRows refuses a comparison that has missed the rows which a concurrent one has removed.
func (c *contents) checkRemovedRows(compared *ComparedPart, input *Part) error {
	for _, removed := range c.RemovedRows {
		if removed.canShareResends(input) && !slices.Contains(compared.KnownRemovals, removed.Object.Copy) {
			return model.Errorf(model.CodeConflict, "part=%d was compared without the removed rows of copy=%d",
				input.ID, removed.Object.Copy)
		}
	}
	if compared.Removed == nil {
		return nil
	}
	return c.validateReserved([]Location{compared.Removed.Object})
}

func (c *contents) addRemovedRows(removed *RemovedRows) {
	if removed != nil {
		delete(c.reservations, removed.Object.Copy)
		c.RemovedRows = append(slices.Clip(c.RemovedRows), *removed)
	}
}

func (c *contents) deleteRemovedRows(copies []model.CopyID) {
	c.RemovedRows = slices.DeleteFunc(slices.Clone(c.RemovedRows), func(removed RemovedRows) bool {
		isDeleted := slices.Contains(copies, removed.Object.Copy)
		if isDeleted {
			c.markCopyObsolete(removed.Object, nil)
		}
		return isDeleted
	})
}

func (c *contents) hasRemovedRows(id model.CopyID) bool {
	return slices.ContainsFunc(c.RemovedRows, func(removed RemovedRows) bool { return removed.Object.Copy == id })
}
