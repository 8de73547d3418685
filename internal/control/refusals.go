package control

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// maxReportedRetryAfter is the time after which a Collector drops a batch instead of retrying it.
	maxReportedRetryAfter = 5 * time.Minute
	// maxReportedBatches bounds the fingerprints of a heartbeat, apart from reservedBatchesPerKey.
	maxReportedBatches = 256
)

// refusalSet collects refusals on their way to a seal. The zero value is empty. It is safe for concurrent use.
type refusalSet struct {
	mutex       sync.Mutex
	lastTimes   map[catalog.RefusalKey]time.Time
	batchTimes  map[refusedBatch]time.Time // Empty on the leader.
	batchCounts batchCounts                // Of batchTimes.
}

// ReportRefusal tells the catalog that this node has refused a batch that its sender will retry. The silence of that
// tenant and signal is then no evidence for coverage. The report lasts as long as retryAfter exceeds the first backoff.
// fingerprint is the same for each retry of the batch, or zero if it is unknown. burstDuration is the time since the
// tenant's token bucket was full, or zero without one.
func (c *Client) ReportRefusal(
	tenant string, signal model.Signal, fingerprint uint64, retryAfter, burstDuration time.Duration,
) {
	duration := max(min(retryAfter, maxReportedRetryAfter)-catalog.MaxFirstBackoff, 0)
	c.refusals.addBatch(time.Now().Add(duration),
		refusedBatch{catalog.RefusalKey{Tenant: tenant, Signal: signal}, fingerprint,
			min(burstDuration, maxBurstDuration).Round(time.Second)})
}

func (s *refusalSet) addBatch(lastTime time.Time, batch refusedBatch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.batchTimes == nil {
		s.batchTimes, s.batchCounts = map[refusedBatch]time.Time{}, batchCounts{}
	}
	batch.Key = s.addKeyLocked(lastTime, batch.Key)
	_, isReported := s.batchTimes[batch]
	if !isReported && !s.batchCounts.hasRoom(batch.Key, len(s.batchTimes), maxReportedBatches) {
		batch.Fingerprint, batch.BurstDuration = 0, 0
	}
	if _, exists := s.batchTimes[batch]; !exists {
		s.batchCounts[batch.Key]++
	}
	if lastTime.After(s.batchTimes[batch]) {
		s.batchTimes[batch] = lastTime
	}
}

func (s *refusalSet) addKeys(lastTime time.Time, keys ...catalog.RefusalKey) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, key := range keys {
		s.addKeyLocked(lastTime, key)
	}
}

// addKeyLocked returns key, or the key of all tenants if that stands for it.
func (s *refusalSet) addKeyLocked(lastTime time.Time, key catalog.RefusalKey) catalog.RefusalKey {
	if s.lastTimes == nil {
		s.lastTimes = map[catalog.RefusalKey]time.Time{}
	}
	if _, exists := s.lastTimes[key]; !exists {
		key = key.Limit(len(s.lastTimes), catalog.MaxRefusalKeys)
	}
	if lastTime.After(s.lastTimes[key]) {
		s.lastTimes[key] = lastTime
	}
	return key
}

func (s *refusalSet) listKeys() []catalog.RefusalKey {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.lastTimes))
}

func (s *refusalSet) listBatches() []refusedBatch {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.batchTimes))
}

func (s *refusalSet) removeKeysBefore(limit time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.lastTimes, func(_ catalog.RefusalKey, lastTime time.Time) bool { return lastTime.Before(limit) })
	for batch, lastTime := range s.batchTimes {
		if lastTime.Before(limit) {
			delete(s.batchTimes, batch)
			s.batchCounts.removeBatch(batch.Key)
		}
	}
}
