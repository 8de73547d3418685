package ingest

import (
	"math"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/exact"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// A tenant is guaranteed guaranteedRateFactor times its established rate, and at least minGuaranteedRate bytes of
	// decoding memory per second. Above that, it bursts.
	guaranteedRateFactor   = 2
	minGuaranteedRate      = 2 << 20
	recentRateSeconds      = 1
	establishedRateSeconds = 120
	// minEstablishedRate is the rate below which an idle tenant is forgotten.
	minEstablishedRate = 16

	// An interval ends after minSampleInterval and minIntervalSamples, or after maxSampleInterval.
	minSampleInterval  = 100 * time.Millisecond
	maxSampleInterval  = time.Second
	minIntervalSamples = 32
	// maxSampledBytes excludes the batches whose own size, and not a queue, determines their commit latency.
	maxSampledBytes = 1 << 20
	// No tenant counts as bursting until a term has lasted learningTime and has minBaselineSamples.
	learningTime       = 2 * time.Second
	minBaselineSamples = 64
	// baselineGenerationSamples is half the number of latencies that the baseline remembers.
	baselineGenerationSamples = 8192
	// A shard is contended while the p90 of an interval exceeds contentionFactor times the p95 of the baseline.
	contentionFactor = 1.25

	// maxLastingDelay is the most by which a burst can keep the p90 above the baseline, and still become the normal load.
	maxLastingDelay = 25 * time.Millisecond

	limitGrowthPerSecond = 0.2
	limitBucketSeconds   = 1
	// limitTimeout is the time without a refusal after which a limit ends.
	limitTimeout = 10 * time.Second
)

// burstLimiter limits the rate of a tenant that bursts in one shard, while that raises the commit latency and another
// tenant is active. The latency is the signal because it crosses the processors, connections and disks of two nodes.
//
// The limit drops to the guaranteed rate at once, and grows while the latency is normal. The established rate follows
// what is stored, so a lasting burst becomes the normal load, unless it costs more than maxLastingDelay.
// journal/admission.md has the measurements.
type burstLimiter struct {
	mutex                    sync.Mutex
	term                     uint64
	termStart, intervalStart time.Time
	tenants                  map[string]*tenantRate
	interval                 latencySamples
	// baselines has the current and the previous generation of the latencies of intervals without a burst.
	baselines   [2]latencySamples
	history     *loadHistory // The newest of any leader of the shard, or nil.
	historyTime time.Time
}

type latencySamples struct {
	seconds exact.Histogram
	count   int
}

func (s *latencySamples) merge(other *latencySamples) {
	s.seconds.Merge(&other.seconds)
	s.count += other.count
}

// tenantRate has rates in bytes per second.
type tenantRate struct {
	intervalBytes       float64
	recent, established float64
	beforeBurst         float64 // The established rate at the start of the limit.
	limit               float64 // Zero if there is none.
	// tokens can be negative: a batch of any size is admitted while it is not, and charged when it commits.
	tokens                float64
	refilledAt, refusedAt time.Time
}

func (r *tenantRate) getGuaranteedRate() float64 {
	return max(guaranteedRateFactor*r.established, minGuaranteedRate)
}

// check returns a CodeRateLimited error if tenant has a limit and exceeds it.
func (l *burstLimiter) check(tenant string) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	rate := l.tenants[tenant]
	if rate == nil || rate.limit == 0 {
		return nil
	}
	now := time.Now()
	rate.tokens = min(rate.tokens+now.Sub(rate.refilledAt).Seconds()*rate.limit, limitBucketSeconds*rate.limit)
	rate.refilledAt = now
	if rate.tokens >= 0 {
		return nil
	}
	rate.refusedAt = now
	refusal := model.AsError(model.Errorf(model.CodeRateLimited,
		"tenant=%q sends over %d times its usual rate, which delays other tenants; its limit rises as the load allows",
		tenant, guaranteedRateFactor))
	refusal.RetryAfter = time.Duration(-rate.tokens / rate.limit * float64(time.Second))
	return refusal
}

func (l *burstLimiter) observeCommit(tenant string, commit commitSample) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	if elapsedTime := now.Sub(l.intervalStart); commit.term != l.term {
		// The time in which another node led the shard would make the normal load look like a burst.
		l.term, l.termStart, l.intervalStart, l.tenants = commit.term, now, now, map[string]*tenantRate{}
		l.interval, l.baselines = latencySamples{}, [2]latencySamples{}
		l.resumeHistoryLocked(now)
	} else if elapsedTime >= maxSampleInterval ||
		(elapsedTime >= minSampleInterval && l.interval.count >= minIntervalSamples) {
		l.endIntervalLocked(now, commit.isShared)
	}
	rate := l.tenants[tenant]
	if rate == nil {
		rate = &tenantRate{}
		l.tenants[tenant] = rate
	}
	rate.intervalBytes += float64(commit.sizeBytes)
	rate.tokens -= float64(commit.sizeBytes)
	if commit.sizeBytes <= maxSampledBytes {
		l.interval.seconds.Add(commit.latency.Seconds())
		l.interval.count++
	}
}

func (l *burstLimiter) endIntervalLocked(now time.Time, isShared bool) {
	elapsedSeconds, termAge := now.Sub(l.intervalStart).Seconds(), now.Sub(l.termStart)
	isLearning := termAge < learningTime || l.baselines[0].count+l.baselines[1].count < minBaselineSamples
	var largestBurst *tenantRate
	hasLimit := false
	for name, rate := range l.tenants {
		intervalRate := rate.intervalBytes / elapsedSeconds
		rate.intervalBytes = 0
		rate.recent += (intervalRate - rate.recent) * -math.Expm1(-elapsedSeconds/recentRateSeconds)
		isBursting := !isLearning && rate.recent > rate.getGuaranteedRate()
		gain := -math.Expm1(-elapsedSeconds / establishedRateSeconds)
		if !isBursting && rate.limit == 0 {
			gain = max(gain, elapsedSeconds/termAge.Seconds()) // The mean of a young term.
		}
		rate.established += (intervalRate - rate.established) * gain
		if !isShared || now.Sub(rate.refusedAt) > limitTimeout {
			rate.limit = 0
		}
		switch {
		case rate.limit != 0:
			hasLimit = true
		case isBursting &&
			(largestBurst == nil || rate.recent-rate.established > largestBurst.recent-largestBurst.established):
			largestBurst = rate
		case rate.established < minEstablishedRate:
			delete(l.tenants, name)
		}
	}
	if !hasLimit && largestBurst == nil {
		if l.baselines[0].merge(&l.interval); l.baselines[0].count >= baselineGenerationSamples {
			l.baselines = [2]latencySamples{{}, l.baselines[0]}
		}
	} else if isShared {
		l.adjustLimitsLocked(now, largestBurst)
	}
	l.interval, l.intervalStart = latencySamples{}, now
}

// getBaselineLocked returns the normal p95 of the commit latency, in seconds.
func (l *burstLimiter) getBaselineLocked() float64 {
	var baseline latencySamples
	baseline.merge(&l.baselines[0])
	baseline.merge(&l.baselines[1])
	return baseline.seconds.GetQuantile(0.95)
}

// adjustLimitsLocked halves the limits and adds one for largestBurst, if any, or raises them.
func (l *burstLimiter) adjustLimitsLocked(now time.Time, largestBurst *tenantRate) {
	baseline, latency := l.getBaselineLocked(), l.interval.seconds.GetQuantile(0.9)
	isContended := l.interval.count > 0 && latency > contentionFactor*baseline
	factor := 1 + limitGrowthPerSecond*min(now.Sub(l.intervalStart), maxSampleInterval).Seconds()
	if isContended {
		factor = 0.5
	}
	for _, rate := range l.tenants {
		if rate.limit != 0 {
			if isContended && latency > baseline+maxLastingDelay.Seconds() {
				rate.established = min(rate.established, max(rate.established*factor, rate.beforeBurst))
			}
			rate.limit = max(rate.limit*factor, rate.getGuaranteedRate())
		} else if rate == largestBurst && isContended {
			rate.limit, rate.beforeBurst = rate.getGuaranteedRate(), rate.established
			rate.tokens, rate.refilledAt, rate.refusedAt = limitBucketSeconds*rate.limit, now, now
		}
	}
}
