package mover

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/model"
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
	var nextTime time.Time
	m.repeat(ctx, acceptancePollFactor*m.options.PollInterval, "state the loss of objects", func(ctx context.Context) error {
		state := m.Catalog.State()
		if !m.hasBucket || !m.isPlanner() || state.GetClusterVersion() < model.Version060 {
			return nil
		}
		isAccepted, err := m.bucket.IsLossAccepted(ctx)
		if err != nil || isAccepted == wasAccepted && time.Now().Before(nextTime) {
			return nil //nolint:nilerr // The probes report an outage of the bucket.
		}
		objectCount, err := m.store.UpdateAbsences(ctx, isAccepted)
		pause := pausePerObject
		if err != nil {
			pause = pausePerObjectAfterFailure
		}
		wasAccepted, nextTime = isAccepted, time.Now().Add(time.Duration(objectCount)*pause)
		return err
	})
}
