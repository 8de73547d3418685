package ingest

import (
	"sync"
	"time"
)

// activityTimeout is the time for which a tenant counts as active after a batch. It is announced twice in that time.
const activityTimeout = 10 * time.Second

// activeTenants holds two tenants that recently wrote anywhere in the cluster, which is enough to tell whether a
// given tenant is alone.
type activeTenants struct {
	mutex   sync.Mutex
	entries [2]struct {
		name   string
		seenAt time.Time
	}
}

// add records a batch of tenant. It reports whether the other nodes must learn of it, and whether another tenant is
// active.
func (a *activeTenants) add(tenant string) (isNewTenant, isShared bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	entry, other := &a.entries[0], &a.entries[1]
	if other.name == tenant || (entry.name != tenant && other.seenAt.Before(entry.seenAt)) {
		entry, other = other, entry
	}
	now := time.Now()
	isNewTenant = now.Sub(entry.seenAt) > activityTimeout/2
	if isNewTenant {
		entry.name, entry.seenAt = tenant, now
	}
	return isNewTenant, now.Sub(other.seenAt) < activityTimeout
}
