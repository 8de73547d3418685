package control

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// refusalSet collects refusals on their way to a seal. The zero value is empty. It is safe for concurrent use.
type refusalSet struct {
	mutex     sync.Mutex
	lastTimes map[catalog.RefusalKey]time.Time
}

// ReportRefusal tells the catalog that this node has refused a batch that its sender will retry. The silence of that
// tenant and signal is then no evidence for coverage.
func (c *Client) ReportRefusal(tenant string, signal model.Signal) {
	c.refusals.addKeys(catalog.RefusalKey{Tenant: tenant, Signal: signal})
}

func (s *refusalSet) addKeys(keys ...catalog.RefusalKey) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.lastTimes == nil {
		s.lastTimes = map[catalog.RefusalKey]time.Time{}
	}
	for _, key := range keys {
		if _, exists := s.lastTimes[key]; !exists {
			key = key.Limit(len(s.lastTimes))
		}
		s.lastTimes[key] = time.Now()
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
