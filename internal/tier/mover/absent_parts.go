package mover

import (
	"cmp"
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/tier/bucket"
)

const (
	// acceptancePollFactor is the ratio of the interval at which the planner looks for an accepted loss to PollInterval.
	acceptancePollFactor = 10
	// The pause after a pass of UpdateAbsences, for each of its objects. It bounds the cost of a lasting acceptance.
	pausePerObject, pausePerObjectAfterFailure = 500 * time.Millisecond, 10 * time.Millisecond
)

// runAbsenceUpdates calls tier.Store.UpdateAbsences on the planner, and at once after the operator has created or deleted
// the key that accepts a loss.
func (m *Mover) runAbsenceUpdates(ctx context.Context) {
	var wasAccepted bool
	var nextTime, retryTime time.Time // Of the next pass. The latter applies after a failure or a returning part.
	m.repeat(ctx, acceptancePollFactor*m.options.PollInterval, "state the loss of objects", func(ctx context.Context) error {
		if !m.hasBucket || !m.isPlanner() {
			nextTime = time.Time{}
			m.omittedParts.Store(nil)
			return nil
		}
		isAccepted, err := m.bucket.IsLossAccepted(ctx)
		if err != nil {
			return nil //nolint:nilerr // The probes report an outage of the bucket.
		}
		if isAccepted == wasAccepted && time.Now().Before(nextTime) {
			err = m.returnOmittedParts(ctx)
		} else {
			var objectCount int
			objectCount, err = m.updateAbsences(ctx, isAccepted)
			wasAccepted, nextTime = isAccepted, time.Now().Add(time.Duration(objectCount)*pausePerObject)
			retryTime = time.Now().Add(time.Duration(objectCount) * pausePerObjectAfterFailure)
		}
		returningParts := m.listReturningParts()
		if err = cmp.Or(err, m.resolveReturningParts(ctx, returningParts)); err != nil || len(returningParts) > 0 {
			nextTime = retryTime
		}
		return cmp.Or(err, m.deleteRemovedRows(ctx))
	})
}

// updateAbsences is one pass over the objects.
func (m *Mover) updateAbsences(ctx context.Context, isLossAccepted bool) (objectCount int, err error) {
	omittedParts, listError := m.store.ListOmittedParts(ctx)
	if listError == nil {
		m.omittedParts.Store(&omittedParts)
	}
	returnError := m.returnOmittedParts(ctx)
	objectCount, err = m.store.UpdateAbsences(ctx, isLossAccepted)
	return objectCount, cmp.Or(err, listError, returnError)
}

// listOmittedParts returns those of m.omittedParts that are still live and have a final absence.
func (m *Mover) listOmittedParts() (parts []*catalog.Part) {
	if candidates := m.omittedParts.Load(); candidates != nil {
		for _, candidate := range *candidates {
			if entry := m.Catalog.State().GetPart(candidate.ID); entry != nil && entry.IsLive() &&
				entry.GetAbsence().IsFinal {
				parts = append(parts, entry)
			}
		}
	}
	return parts
}

// returnOmittedParts begins their return if the operator has created the object of bucket.AcceptDuplicatesKeyFormat.
func (m *Mover) returnOmittedParts(ctx context.Context) error {
	command := catalog.AbsenceCommand{AcceptsDuplicates: true}
	for _, entry := range m.listOmittedParts() {
		command.Returned = append(command.Returned, entry.ID)
	}
	if len(command.Returned) == 0 {
		return nil
	}
	if isAccepted, err := m.bucket.HasClusterKey(ctx, bucket.AcceptDuplicatesKeyFormat); err != nil || !isAccepted {
		return err
	}
	err := m.Catalog.UpdateAbsences(ctx, command)
	if err == nil {
		m.omittedParts.Store(nil)
	}
	return err
}
