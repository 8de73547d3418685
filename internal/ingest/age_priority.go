package ingest

import (
	"errors"
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// ageSpread is the distance from the typical lag at which a batch has the lowest or the highest priority.
	ageSpread = 10 * time.Second
	// typicalPriority is that of a batch at the typical lag, or of unknown age.
	typicalPriority = 0.5
	// lagAveragingCount is the number of admitted batches over which the typical lag is averaged.
	lagAveragingCount = 64
	// maxLagJitter bounds the jitter that grows with the lag. A sender that returns later gets several batches admitted.
	maxLagJitter = 6 * time.Second
	// lagLifetime is the time without an admitted batch after which the lag of a tenant can be forgotten.
	lagLifetime = time.Minute
)

// agePriority admits the oldest batches of a tenant under pressure, so that a deficit delays all its senders equally. A
// stream sends in sequence, so refusals at random would let unlucky senders fall behind without bound. See
// journal/oldest-batch-first.md. The zero value is ready for concurrent use.
type agePriority struct {
	mutex    sync.Mutex
	tenants  map[string]typicalLag
	prunedAt time.Time
}

type typicalLag struct {
	lag       time.Duration
	updatedAt time.Time
}

// admitBatch returns a CodeRateLimited error unless the priority of a batch exceeds the level of current.
func (p *agePriority) admitBatch(tenant string, batch batchAge, current pressure) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	lag := p.tenants[tenant].lag
	if current.level <= 0 || current.level < batch.getPriority(lag) {
		if batch.isLive() {
			p.addLagLocked(tenant, batch.lag)
		}
		return nil
	}
	return batch.scheduleRetry(current.newRefusal(), lag)
}

// scheduleQueueRetry times the retry of an admitted batch that a queue has then refused with err, and returns any other err
// unchanged. The jitter of retryJitters would delay the oldest batches most, because only those reach a full queue.
func (p *agePriority) scheduleQueueRetry(tenant string, batch batchAge, err error) error {
	if !errors.Is(err, admission.ErrQueueIsFull) {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return batch.scheduleRetry(err, p.tenants[tenant].lag)
}

// scheduleRetry returns err with the RetryAfter of a live batch. lag is the typical one.
func (a batchAge) scheduleRetry(err error, lag time.Duration) error {
	refusal := model.AsError(err)
	if a.isLive() {
		// lag includes the delays of earlier retries, so a wait for all of the difference would leave the leader idle at
		// times. A batch that is older than is typical gets less jitter. a.age bounds both terms as in an exponential
		// backoff, because other senders can be late for their own reasons, and the pressure can be brief.
		jitter := baseRetryJitter + time.Duration(float64(min(lag, a.age, maxLagJitter))*min(2-2*a.getPriority(lag), 1))
		refusal.RetryAfter = max(min((lag-a.age)/2, a.age/2, ageSpread), minRetryAfter) + rand.N(jitter)
		refusal.HasJitter = true
	}
	return refusal
}

// getPriority returns a value from 0 to 1. lag is the typical one.
func (a batchAge) getPriority(lag time.Duration) float64 {
	switch {
	case a.isBackfill:
		return 0
	case !a.isKnown:
		return typicalPriority
	}
	return min(max(typicalPriority+(a.age-lag).Seconds()/(2*ageSpread.Seconds()), 0), 1)
}

// addLagLocked limits the weight of each sample, so that one sender with a wrong clock does not move the average.
func (p *agePriority) addLagLocked(tenant string, sample time.Duration) {
	now := time.Now()
	if p.tenants == nil {
		p.tenants = map[string]typicalLag{}
	}
	if now.Sub(p.prunedAt) > lagLifetime {
		p.prunedAt = now
		maps.DeleteFunc(p.tenants, func(_ string, entry typicalLag) bool { return now.Sub(entry.updatedAt) > lagLifetime })
	}
	lag := p.tenants[tenant].lag
	p.tenants[tenant] = typicalLag{lag + min(max(sample-lag, -2*ageSpread), 2*ageSpread)/lagAveragingCount, now}
}
