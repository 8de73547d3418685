package control

import (
	"maps"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
)

const (
	// maxTrackedBatches bounds the memory of a retryTracker, apart from reservedBatchesPerKey.
	maxTrackedBatches = 16 << 10
	// reservedBatchesPerKey is the number of fingerprints of a tenant and signal that other tenants cannot displace.
	reservedBatchesPerKey = 8
	// maxDrainDuration is how long a sender with a backlog takes from a successful retry to its next refusal, apart
	// from the time in which it uses up its tenant's burst.
	maxDrainDuration = 2 * time.Second
	// maxBurstDuration bounds refusedBatch.BurstDuration. After a longer pause, a period of refusals has ended.
	maxBurstDuration = catalog.OutageRecoveryTime
)

// refusedBatch identifies a refused batch across its retries, whichever nodes get them.
type refusedBatch struct {
	Key catalog.RefusalKey `cbor:"1,keyasint"`
	// Fingerprint is zero for batches that can be any others. Batches that share one count as retries of the first.
	Fingerprint uint64 `cbor:"2,keyasint,omitempty"`
	// BurstDuration is how long the tenant had been using its burst. It does not identify the batch.
	BurstDuration time.Duration `cbor:"3,keyasint,omitempty"`
}

// batchCounts has the number of batches of each key in a set.
type batchCounts map[catalog.RefusalKey]int

func (c batchCounts) hasRoom(key catalog.RefusalKey, totalCount, maxTotalCount int) bool {
	return totalCount < maxTotalCount || c[key] < reservedBatchesPerKey
}

func (c batchCounts) removeBatch(key catalog.RefusalKey) {
	if c[key]--; c[key] == 0 {
		delete(c, key)
	}
}

// retryTracker knows since when each batch that can still be in backoff has waited. Without that, any refusal can
// be the retry of the first one of its period. The zero value is empty.
type retryTracker struct {
	batches     map[refusedBatch]refusalTimes
	batchCounts batchCounts
	backlogs    map[catalog.RefusalKey]backlogPeriod
	deliveries  deliverySet // Within deliveryWindow.
	// blindAt is the last time at which a batch of any tenant can have been refused without being tracked.
	blindAt time.Time
}

type refusalTimes struct {
	firstAt  time.Time // Zero if the batch can have had an untracked refusal.
	lastAt   time.Time
	queuedAt time.Time // The start of the earliest backlogPeriod that the batch has been refused in.
	// predecessorQueuedAt is the earliest queuedAt of the deliveries around firstAt, or firstAt.
	predecessorQueuedAt time.Time
}

// backlogPeriod is a time without a pause in which a sender can have been blocked by a refused batch. The store has not
// seen the batches in that sender's queue, so any batch that is refused within it can have waited since startAt.
type backlogPeriod struct{ startAt, endAt time.Time }

// getBacklogEnd returns the latest time at which the batches that are queued behind this one are first refused.
func (t refusalTimes) getBacklogEnd() time.Time {
	refusedAt := t.lastAt.Add(-livenessTimeout) // A node repeats a report for that long.
	return refusedAt.Add(catalog.GetMaxBackoff(max(refusedAt.Sub(t.firstAt), 0)) + maxDrainDuration)
}

func (t refusalTimes) canBeInBackoff(now time.Time) bool {
	return now.Sub(t.lastAt) <= catalog.GetMaxRetryDelay(t.lastAt.Sub(t.firstAt))
}

func (t *retryTracker) isBlind(now time.Time) bool {
	return refusalTimes{lastAt: t.blindAt}.canBeInBackoff(now)
}

func (t *retryTracker) addBatches(now time.Time, batches []refusedBatch) {
	if t.batches == nil {
		t.batches, t.backlogs = map[refusedBatch]refusalTimes{}, map[catalog.RefusalKey]backlogPeriod{}
		t.batchCounts = batchCounts{}
	}
	for _, batch := range batches {
		burstStart := now.Add(-batch.BurstDuration)
		batch.BurstDuration = 0
		if batch.Key.Tenant == "" {
			t.blindAt = now
			continue
		}
		if _, exists := t.batches[batch]; !exists && !t.batchCounts.hasRoom(batch.Key, len(t.batches), maxTrackedBatches) {
			batch.Fingerprint = 0
		}
		times, exists := t.batches[batch]
		if !exists {
			t.batchCounts[batch.Key]++
		}
		_, hasUnidentified := t.batches[refusedBatch{Key: batch.Key}]
		if !exists && batch.Fingerprint != 0 && !hasUnidentified && !t.isBlind(now) {
			times.firstAt, times.queuedAt, times.predecessorQueuedAt = now, now, now
		}
		times.lastAt = now
		// Its sender can drop it now, and go on with the next.
		t.deliveries.addAges(now, catalog.RefusalAge{Key: batch.Key, Age: min(now.Sub(times.firstAt), catalog.MaxRetryAge)})
		backlog := t.backlogs[batch.Key]
		if !burstStart.After(backlog.endAt) && backlog.startAt.Before(times.queuedAt) {
			times.queuedAt = backlog.startAt
		}
		backlog.startAt = times.queuedAt
		if endAt := times.getBacklogEnd(); endAt.After(backlog.endAt) {
			backlog.endAt = endAt
		}
		t.batches[batch], t.backlogs[batch.Key] = times, backlog
	}
}

// listAges returns an upper bound of the age of each period of refusals in epoch, or none. epoch can be nil.
func (t *retryTracker) listAges(now time.Time, epoch *catalog.Epoch) (ages []catalog.RefusalAge) {
	for batch, times := range t.batches {
		// Attempts that no node has seen can have lengthened its backoff, which only its retry shows.
		if now.Sub(times.lastAt) > catalog.OutageRecoveryTime {
			delete(t.batches, batch)
			t.batchCounts.removeBatch(batch.Key)
		} else if now.Sub(times.firstAt) <= livenessTimeout { // Another node can report the predecessor later.
			times.predecessorQueuedAt = t.deliveries.getQueueTime(batch.Key, times.predecessorQueuedAt)
			t.batches[batch] = times
		}
	}
	t.deliveries.removeBefore(now.Add(-deliveryWindow))
	maps.DeleteFunc(t.backlogs, func(_ catalog.RefusalKey, backlog backlogPeriod) bool {
		return now.Sub(backlog.endAt) > maxBurstDuration
	})
	if epoch == nil || epoch.IsRecovering() { // No node reports the attempts that an outage has failed.
		t.blindAt = now
	}
	if t.isBlind(now) {
		return nil
	}
	maxAges := map[catalog.RefusalKey]time.Duration{}
	for batch, times := range t.batches {
		if !times.canBeInBackoff(now) {
			continue
		}
		age := min(now.Sub(times.queuedAt), now.Sub(t.deliveries.getQueueTime(batch.Key, times.predecessorQueuedAt)))
		maxAges[batch.Key] = max(maxAges[batch.Key], age)
	}
	for _, entry := range epoch.Refusals {
		if entry.Key.Tenant != "" {
			ages = append(ages, catalog.RefusalAge{Key: entry.Key, Age: maxAges[entry.Key]})
		}
	}
	return ages
}
