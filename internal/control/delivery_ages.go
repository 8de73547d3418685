package control

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// A sender takes a batch from its queue when an earlier one leaves it, and no batch is queued before its records exist.
// So a batch has waited for at most the age of the records that were stored just before its first attempt.

// deliveryWindow is the longest time from the end of a batch to the report of the first refusal of the next in its queue.
const deliveryWindow = catalog.MaxFirstBackoff

// delivery is a batch that left its sender's queue at endedAt, and entered it after queuedAt.
type delivery struct{ endedAt, queuedAt time.Time }

// deliverySet has the recent deliveries of each key, without those for which a later one was queued no later. The zero
// value is empty. It is safe for concurrent use.
type deliverySet struct {
	mutex      sync.Mutex
	deliveries map[catalog.RefusalKey][]delivery // Both times ascend.
}

// ReportDelivery tells the catalog of a stored batch whose oldest record has recordAge, while its tenant and signal have
// refusals.
func (c *Client) ReportDelivery(tenant string, signal model.Signal, recordAge time.Duration) {
	if epoch := c.state.GetNewestEpoch(); epoch != nil {
		if _, exists := epoch.FindRefusals(tenant, signal); exists {
			c.deliveries.addAges(time.Now(), catalog.RefusalAge{
				Key: catalog.RefusalKey{Tenant: tenant, Signal: signal}, Age: min(max(recordAge, 0), catalog.MaxRetryAge),
			})
		}
	}
}

// addAges adds deliveries that have just ended. It merges those that were queued within a second, which bounds their number.
func (s *deliverySet) addAges(now time.Time, ages ...catalog.RefusalAge) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.deliveries == nil {
		s.deliveries = map[catalog.RefusalKey][]delivery{}
	}
	for _, age := range ages {
		added := delivery{now, now.Add(-age.Age)}
		list := slices.DeleteFunc(s.deliveries[age.Key], func(earlier delivery) bool {
			return !earlier.queuedAt.Before(added.queuedAt)
		})
		if last := len(list) - 1; last >= 0 && added.queuedAt.Sub(list[last].queuedAt) < time.Second {
			list[last].endedAt = now
		} else {
			list = append(list, added)
		}
		s.deliveries[age.Key] = list
	}
}

// getQueueTime returns the earliest time at which a delivery of key can have been queued, or limit if that is earlier.
func (s *deliverySet) getQueueTime(key catalog.RefusalKey, limit time.Time) time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if list := s.deliveries[key]; len(list) > 0 && list[0].queuedAt.Before(limit) {
		return list[0].queuedAt
	}
	return limit
}

func (s *deliverySet) listAges(now time.Time) (ages []catalog.RefusalAge) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key, list := range s.deliveries {
		ages = append(ages, catalog.RefusalAge{Key: key, Age: now.Sub(list[0].queuedAt)})
	}
	return ages
}

func (s *deliverySet) removeBefore(limit time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key, list := range s.deliveries {
		s.deliveries[key] = slices.DeleteFunc(list, func(entry delivery) bool { return entry.endedAt.Before(limit) })
	}
	maps.DeleteFunc(s.deliveries, func(_ catalog.RefusalKey, list []delivery) bool { return len(list) == 0 })
}
