package control

import (
	"maps"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
)

// maxTrackedBatches bounds the memory of a retryTracker.
const maxTrackedBatches = 16 << 10

// refusedBatch identifies a refused batch across its retries, whichever nodes get them.
type refusedBatch struct {
	Key catalog.RefusalKey `cbor:"1,keyasint"`
	// Fingerprint is zero for batches that can be any others. Batches that share one count as retries of the first.
	Fingerprint uint64 `cbor:"2,keyasint,omitempty"`
}

// retryTracker knows since when each batch that can still be in backoff has been refused. Without that, any refusal can
// be the retry of the first one of its period. The zero value is empty.
type retryTracker struct {
	batches map[refusedBatch]refusalTimes
	// blindAt is the last time at which a batch of any tenant can have been refused without being tracked.
	blindAt time.Time
}

type refusalTimes struct {
	firstAt time.Time // Zero if the batch can have had an untracked refusal.
	lastAt  time.Time
}

func (t refusalTimes) canBeInBackoff(now time.Time) bool {
	return now.Sub(t.lastAt) <= catalog.GetMaxRetryDelay(t.lastAt.Sub(t.firstAt))
}

func (t *retryTracker) isBlind(now time.Time) bool {
	return refusalTimes{lastAt: t.blindAt}.canBeInBackoff(now)
}

func (t *retryTracker) addBatches(now time.Time, batches []refusedBatch) {
	if t.batches == nil {
		t.batches = map[refusedBatch]refusalTimes{}
	}
	for _, batch := range batches {
		times, exists := t.batches[batch]
		if batch.Key.Tenant == "" || !exists && len(t.batches) >= maxTrackedBatches {
			t.blindAt = now
			continue
		}
		_, hasUnidentified := t.batches[refusedBatch{Key: batch.Key}]
		if !exists && batch.Fingerprint != 0 && !hasUnidentified && !t.isBlind(now) {
			times.firstAt = now
		}
		times.lastAt = now
		t.batches[batch] = times
	}
}

// listAges returns an upper bound of the age of each period of refusals in epoch, or none. epoch can be nil.
func (t *retryTracker) listAges(now time.Time, epoch *catalog.Epoch) (ages []catalog.RefusalAge) {
	maps.DeleteFunc(t.batches, func(_ refusedBatch, times refusalTimes) bool { return !times.canBeInBackoff(now) })
	if epoch == nil || epoch.IsRecovering() { // No node reports the attempts that an outage has failed.
		t.blindAt = now
	}
	if t.isBlind(now) {
		return nil
	}
	maxAges := map[catalog.RefusalKey]time.Duration{}
	for batch, times := range t.batches {
		maxAges[batch.Key] = max(maxAges[batch.Key], now.Sub(times.firstAt))
	}
	for _, entry := range epoch.Refusals {
		if entry.Key.Tenant != "" {
			ages = append(ages, catalog.RefusalAge{Key: entry.Key, Age: maxAges[entry.Key]})
		}
	}
	return ages
}
