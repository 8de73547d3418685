package shard

import (
	"context"
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
)

// A lost part can return after a resend has stored its rows again. tier/resent_rows.go describes the steps.

const awaitComparisonsMethod = "shard.await_comparisons"

// FlushResends returns once each batch whose search for stored rows began before the call has failed or is in a part.
// It needs model.Version060.
func (m *Manager) FlushResends(ctx context.Context) error {
	if err := m.callAllLeaders(ctx, awaitComparisonsMethod); err != nil {
		return model.Errorf(model.CodeUnavailable, "wait for the resends of all shards: %v", err)
	}
	return m.FlushAll(ctx)
}

func (m *Manager) handleAwaitComparisons(ctx context.Context, shard model.ShardID) (struct{}, error) {
	r, err := m.getLeadingReplica(shard)
	if err == nil {
		err = r.log.ConfirmLeadership(ctx)
	}
	if err != nil {
		return struct{}{}, err
	}
	r.mutex.Lock()
	attempts := slices.Collect(maps.Keys(r.comparingAttempts))
	r.mutex.Unlock()
	for _, done := range attempts {
		select {
		case <-done:
		case <-ctx.Done():
			return struct{}{}, ctx.Err()
		}
	}
	return struct{}{}, nil
}

// trackComparisonLocked makes FlushResends wait until untrackComparisonLocked.
func (a *attempt) trackComparisonLocked() {
	if a.done == nil {
		a.done = make(chan struct{})
		a.comparingAttempts[a.done] = true
	}
}

func (a *attempt) untrackComparisonLocked() {
	if a.done != nil {
		delete(a.comparingAttempts, a.done)
		close(a.done)
	}
}

// recordUntimedRows must precede the storing of the rows that c lacks. One without a time then gets another than in
// its earlier attempt, at which no search has looked for it.
func (m *Manager) recordUntimedRows(ctx context.Context, c *rowComparison, batch *Batch) error {
	var untimedRows []uint32
	receiveTime := batch.entry.header.ReceiveTime
	for row, rowTime := range batch.records.Records.Times {
		if _, isStored := slices.BinarySearch(c.storedRows, uint32(row)); rowTime == receiveTime && !isStored {
			untimedRows = append(untimedRows, uint32(row))
		}
	}
	for _, earlier := range c.attempts {
		// An agent repeats the time. Under a new identity, such rows are stored again even beside an intact part.
		if len(untimedRows) == 0 || earlier.receiveTime.exact == receiveTime || earlier.evidence == hasRestoredTime {
			continue
		}
		rows := batch.GetBlock().Take(untimedRows)
		if err := m.options.Store.RecordUntimedResend(ctx, rows, earlier.receiveTime.getRange(), earlier.lastEpoch); err != nil {
			return err
		}
	}
	return nil
}
