package control

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// maxReportedRetryAfter is the time after which a Collector drops a batch instead of retrying it.
const maxReportedRetryAfter = catalog.MaxRetryAge

// refusalSet collects refusals on their way to a seal. The zero value is empty. It is safe for concurrent use.
type refusalSet struct {
	mutex     sync.Mutex
	lastTimes map[catalog.RefusalKey]time.Time
}

// ReportAcceptance counts a batch that this node has acknowledged.
func (c *reporter) ReportAcceptance(tenant string, signal model.Signal) {
	c.acknowledgements.recordBatch(tenant, time.Now())
	c.batches.addBatch(time.Now(), catalog.RefusalKey{Tenant: tenant, Signal: signal}, false)
}

// ReportRefusal tells the catalog that this node has refused a batch that its sender will retry. Unless such refusals are
// rare, the silence of that tenant and signal is then no evidence for coverage. The report lasts as long as retryAfter
// exceeds the first backoff.
func (c *reporter) ReportRefusal(tenant string, signal model.Signal, retryAfter time.Duration) {
	key, now := catalog.RefusalKey{Tenant: tenant, Signal: signal}, time.Now()
	key.IsRare = c.batches.addBatch(now, key, true) < catalog.MaxRareRefusalShare
	c.refusals.addKeys(now.Add(max(min(retryAfter, maxReportedRetryAfter)-catalog.MaxFirstBackoff, 0)), key)
}

func (s *refusalSet) addKeys(lastTime time.Time, keys ...catalog.RefusalKey) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.lastTimes == nil {
		s.lastTimes = map[catalog.RefusalKey]time.Time{}
	}
	for _, key := range keys {
		if _, exists := s.lastTimes[key]; !exists {
			key = key.Limit(len(s.lastTimes), catalog.MaxRefusalKeys)
		}
		if lastTime.After(s.lastTimes[key]) {
			s.lastTimes[key] = lastTime
		}
	}
}

func (s *refusalSet) listKeys() []catalog.RefusalKey {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.lastTimes))
}

func (s *refusalSet) removeKeysBefore(limit time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.lastTimes, func(_ catalog.RefusalKey, lastTime time.Time) bool { return lastTime.Before(limit) })
}
