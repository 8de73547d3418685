package ingest

import (
	"maps"
	"sync"
	"time"
)

const (
	// delayTimeout is the time for which a tenant counts as delayed after a measurement.
	delayTimeout = time.Second
	// delayReportInterval is the least time between two broadcasts of one tenant's delay.
	delayReportInterval = delayTimeout / 4
)

// delayedTenants has the tenants whose usual load has recently met unusual commit latencies, anywhere in the cluster.
type delayedTenants struct {
	mutex    sync.Mutex
	byTenant map[string]measuredDelay
}

type measuredDelay struct {
	delay      time.Duration
	measuredAt time.Time
}

// add records a measurement, and reports whether it is due for a broadcast.
func (d *delayedTenants) add(tenant string, delay time.Duration) (isDue bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	if now.Sub(d.byTenant[tenant].measuredAt) < delayReportInterval {
		return false
	}
	if d.byTenant == nil {
		d.byTenant = map[string]measuredDelay{}
	}
	maps.DeleteFunc(d.byTenant, func(_ string, entry measuredDelay) bool { return now.Sub(entry.measuredAt) >= delayTimeout })
	d.byTenant[tenant] = measuredDelay{delay, now}
	return true
}

// getMaxDelayExcept returns the longest recent delay of another tenant, or zero.
func (d *delayedTenants) getMaxDelayExcept(tenant string) (maxDelay time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for name, entry := range d.byTenant {
		if name != tenant && time.Since(entry.measuredAt) < delayTimeout {
			maxDelay = max(maxDelay, entry.delay)
		}
	}
	return maxDelay
}
