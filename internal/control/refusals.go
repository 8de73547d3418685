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
const maxReportedRetryAfter = 5 * time.Minute

// refusalSet collects refusals on their way to a seal. The zero value is empty. It is safe for concurrent use.
type refusalSet struct {
	mutex     sync.Mutex
	lastTimes map[catalog.RefusalKey]time.Time
}

// ReportRefusal tells the catalog that this node has refused a batch that its sender will retry. The silence of that
// tenant and signal is then no evidence for coverage. The report lasts as long as retryAfter exceeds the first backoff.
func (c *Client) ReportRefusal(tenant string, signal model.Signal, retryAfter time.Duration) {
	duration := max(min(retryAfter, maxReportedRetryAfter)-catalog.MaxFirstBackoff, 0)
	c.refusals.addKeys(time.Now().Add(duration), catalog.RefusalKey{Tenant: tenant, Signal: signal})
}

func (s *refusalSet) addKeys(lastTime time.Time, keys ...catalog.RefusalKey) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.lastTimes == nil {
		s.lastTimes = map[catalog.RefusalKey]time.Time{}
	}
	for _, key := range keys {
		if _, exists := s.lastTimes[key]; !exists {
			key = key.Limit(len(s.lastTimes))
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
