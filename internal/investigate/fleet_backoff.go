package investigate

import (
	"cmp"
	"maps"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

const defaultFleetBackoff, maxFleetBackoff = time.Second, 3 * time.Second

// fleetBackoff repeats a worker's refusal of a fleet-wide investigation for as long as one takes, after which others have
// finished. Each attempt would cost a pin, and a part of the screen on the workers that admit it. The zero value is ready.
type fleetBackoff struct {
	mutex        sync.Mutex
	lastDuration time.Duration
	refusals     map[string]cachedRefusal // By tenant.
}

type cachedRefusal struct {
	message  string
	deadline time.Time
}

// checkTenant returns the refusal that applies to tenant, or nil.
func (b *fleetBackoff) checkTenant(tenant string) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	maps.DeleteFunc(b.refusals, func(_ string, refusal cachedRefusal) bool { return !time.Now().Before(refusal.deadline) })
	if refusal, exists := b.refusals[tenant]; exists {
		return model.Errorf(model.CodeRateLimited, "%s", refusal.message)
	}
	return nil
}

// recordAnalysis adds a fleet-wide analysis that has ended with err after duration.
func (b *fleetBackoff) recordAnalysis(tenant string, duration time.Duration, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if err == nil {
		b.lastDuration = duration
	} else if model.HasCode(err, model.CodeRateLimited) {
		if b.refusals == nil {
			b.refusals = map[string]cachedRefusal{}
		}
		delay := min(cmp.Or(b.lastDuration, defaultFleetBackoff), maxFleetBackoff)
		b.refusals[tenant] = cachedRefusal{model.AsError(err).Message, time.Now().Add(delay)}
	}
}
