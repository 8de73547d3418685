package ingest

import (
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	// The pressure of the memtables rises from 0 to 1 between these fractions of their limit.
	minMemtableFraction, maxMemtableFraction = 0.675, 0.825
	// minQueueDelay is the standing delay from which the pressure of a queue rises. It is 1 at the queue's own limit.
	minQueueDelay = 100 * time.Millisecond
	// The pressure of the sustained rate rises while its tokens fall from maxPacedSeconds to signalReserveSeconds.
	maxPacedSeconds = 3
)

// pressure is how close a tenant is to the limit of a resource on the leader. At a level of 0 or less, all its batches
// are admitted, and from 1 none.
type pressure struct {
	level      float64
	newRefusal func() error // Set if level is positive.
}

// measurePressure returns the highest pressure on a batch of tenant that would wait in window.
func (s *Service) measurePressure(tenant string, window *congestionWindow) (highest pressure) {
	delay := max(s.options.Admission.GetIngestDelay(tenant), window.queue.GetStandingDelay(tenant))
	for _, candidate := range [...]pressure{
		measureMemtablePressure(tenant, s.options.Shards.GetBacklog()), measureQueuePressure(tenant, delay),
		s.rowRates.measurePressure(tenant),
	} {
		if candidate.level > highest.level {
			highest = candidate
		}
	}
	return highest
}

// measureMemtablePressure spares a tenant that holds less than what is free.
func measureMemtablePressure(tenant string, backlog *shard.Backlog) pressure {
	tenantBytes, fraction := backlog.BytesByTenant[tenant], float64(backlog.TotalBytes)/float64(backlog.LimitBytes)
	if fraction <= minMemtableFraction || tenantBytes < backlog.LimitBytes-backlog.TotalBytes {
		return pressure{}
	}
	return pressure{(fraction - minMemtableFraction) / (maxMemtableFraction - minMemtableFraction), func() error {
		return model.Errorf(model.CodeRateLimited,
			"tenant=%q writes faster than the shard leader flushes: unflushed_bytes=%d of limit_bytes=%d",
			tenant, tenantBytes, backlog.LimitBytes)
	}}
}

func measureQueuePressure(tenant string, delay time.Duration) pressure {
	if delay <= minQueueDelay {
		return pressure{}
	}
	limits := &admission.IngestQueueLimits
	level := float64(delay-minQueueDelay) / float64(limits.MaxStandingDelay-minQueueDelay)
	return pressure{level, func() error { return limits.NewRefusal(tenant, delay) }}
}

// measurePressure stays below 1, because checkBucket decides which signals get the last tokens.
func (l *rateLimiter) measurePressure(tenant string) (result pressure) {
	const maxLevel = 0.99
	_ = l.update(tenant, func(bucket *tokenBucket) error {
		level, rate := (maxPacedSeconds-bucket.tokens/bucket.rate)/(maxPacedSeconds-signalReserveSeconds), bucket.rate
		result = pressure{min(level, maxLevel), func() error {
			return model.Errorf(model.CodeRateLimited, "tenant=%q "+l.rateFormat, tenant, rate)
		}}
		return nil
	})
	return result
}
