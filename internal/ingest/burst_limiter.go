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
	guaranteedRateFactor = 2
	minGuaranteedRate    = 2 << 20
	recentRateSeconds    = 1
	averageRateSeconds   = 120
	// The established rate is the highest average, which decays in establishedDecaySeconds. An outage or a period of
	// refusals therefore hardly lowers it. Before minAverageAge, it equals the average.
	establishedDecaySeconds = 3600
	minAverageAge           = 10 * time.Second
	// minAverageRate is the rate below which a tenant is forgotten, if its guaranteed rate is the minimum.
	minAverageRate = 16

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
	// A commit above that latency adds 1 to its tenant's slowScore, and any other subtracts fastCommitWeight. From
	// minDelayedScore the tenant is delayed, which takes a slow share of about twice the baseline's 5%.
	fastCommitWeight, minDelayedScore, maxSlowScore = 0.1, 3, 4

	// maxLastingDelay is the most by which a burst can keep delaying other tenants, and still become the normal load.
	// It is the target for acknowledgements. Group commits alone add 30 ms once a node is busy.
	maxLastingDelay = 250 * time.Millisecond

	limitGrowthPerSecond = 0.2
	limitBucketSeconds   = 1
	// limitTimeout is the time without a refusal after which a limit ends.
	limitTimeout = 10 * time.Second
)

// burstLimiter limits the rate of a tenant that bursts in one shard, while the shard is contended and the commits of
// another tenant are delayed. The latency is the signal because it crosses the processors, connections and disks of
// two nodes.
//
// The limit drops at once to the larger of the guaranteed rate and the fair share, and grows while nobody is delayed.
// The established rate follows what is stored, so a lasting burst becomes the normal load, unless it costs more than
// maxLastingDelay. journal/admission.md and journal/catch-up.md have the measurements.
type burstLimiter struct {
	delays *delayedTenants

	mutex                    sync.Mutex
	term                     uint64
	termStart, intervalStart time.Time
	tenants                  map[string]*tenantRate
	interval                 latencySamples
	// capacity is the highest rate of all tenants since the shard last had no burst and no limit.
	capacity float64
	// baselines has the current and the previous generation of the latencies of intervals without a burst.
	baselines       [2]latencySamples
	baselineSeconds float64      // Their p95, or zero while the term is too young.
	history         *loadHistory // The newest of any leader of the shard, or nil.
	historyTime     time.Time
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
	intervalBytes                float64
	recent, average, established float64
	slowScore                    float64
	isBursting                   bool
	// frozenUntil is the time before which average does not rise, because the burst has exceeded maxLastingDelay.
	frozenUntil time.Time
	limit       float64 // Zero if there is none.
	// tokens can be negative: a batch of any size is admitted while it is not, and charged when it commits.
	tokens                float64
	refilledAt, refusedAt time.Time
}

func (r *tenantRate) getGuaranteedRate() float64 {
	return max(guaranteedRateFactor*r.established, minGuaranteedRate)
}

// getEstablishedRate returns zero for an unknown tenant.
func (l *burstLimiter) getEstablishedRate(tenant string) float64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if rate := l.tenants[tenant]; rate != nil {
		return rate.established
	}
	return 0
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

// observeCommit returns the delay of commit if the other nodes must learn of it, and otherwise zero.
func (l *burstLimiter) observeCommit(tenant string, commit commitSample) (reportedDelay time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	if elapsedTime := now.Sub(l.intervalStart); commit.term != l.term {
		// The time in which another node led the shard would make the normal load look like a burst.
		l.term, l.termStart, l.intervalStart, l.tenants = commit.term, now, now, map[string]*tenantRate{}
		l.interval, l.baselines = latencySamples{}, [2]latencySamples{}
		l.resumeHistoryLocked(now)
		l.capacity = 0
		l.updateBaselineLocked(now)
	} else if elapsedTime >= maxSampleInterval ||
		(elapsedTime >= minSampleInterval && l.interval.count >= minIntervalSamples) {
		l.endIntervalLocked(now)
	}
	rate := l.tenants[tenant]
	if rate == nil {
		rate = &tenantRate{}
		l.tenants[tenant] = rate
	}
	rate.intervalBytes += float64(commit.sizeBytes)
	rate.tokens -= float64(commit.sizeBytes)
	if commit.sizeBytes > maxSampledBytes {
		return 0
	}
	l.interval.seconds.Add(commit.latency.Seconds())
	l.interval.count++
	if delay := rate.measureDelay(commit.latency, l.baselineSeconds); delay > 0 && commit.isShared &&
		l.delays.add(tenant, delay) {
		return delay
	}
	return 0
}

// measureDelay returns by how much latency exceeds the baseline, if the tenant is delayed without bursting itself.
func (r *tenantRate) measureDelay(latency time.Duration, baselineSeconds float64) time.Duration {
	if baselineSeconds == 0 || r.isBursting || r.limit != 0 || latency.Seconds() <= contentionFactor*baselineSeconds {
		r.slowScore = max(r.slowScore-fastCommitWeight, 0)
		return 0
	}
	if r.slowScore = min(r.slowScore+1, maxSlowScore); r.slowScore < minDelayedScore {
		return 0
	}
	return latency - time.Duration(baselineSeconds*float64(time.Second))
}

// updateRates ends an interval of elapsedSeconds at now.
func (r *tenantRate) updateRates(now time.Time, elapsedSeconds float64, termAge time.Duration, canBurst bool) {
	intervalRate := r.intervalBytes / elapsedSeconds
	r.intervalBytes = 0
	r.recent += (intervalRate - r.recent) * -math.Expm1(-elapsedSeconds/recentRateSeconds)
	r.isBursting = canBurst && r.recent > r.getGuaranteedRate()
	gain := -math.Expm1(-elapsedSeconds / averageRateSeconds)
	if now.Before(r.frozenUntil) {
		gain = 0
	} else if !r.isBursting && r.limit == 0 {
		gain = max(gain, elapsedSeconds/termAge.Seconds()) // The mean of a young term.
	}
	r.average += (intervalRate - r.average) * gain
	r.established = max(r.average, r.established*math.Exp(-elapsedSeconds/establishedDecaySeconds))
	if termAge < minAverageAge {
		r.established = r.average
	}
	if now.Sub(r.refusedAt) > limitTimeout {
		r.limit = 0
	}
}

func (l *burstLimiter) endIntervalLocked(now time.Time) {
	var largestBurst *tenantRate
	totalRate, burstCount := 0.0, 0
	for name, rate := range l.tenants {
		rate.updateRates(now, now.Sub(l.intervalStart).Seconds(), now.Sub(l.termStart), l.baselineSeconds > 0)
		totalRate += rate.recent
		switch {
		case rate.limit != 0:
			burstCount++
		case rate.isBursting:
			burstCount++
			if largestBurst == nil || rate.recent-rate.established > largestBurst.recent-largestBurst.established {
				largestBurst = rate
			}
		case rate.average < minAverageRate && rate.getGuaranteedRate() == minGuaranteedRate:
			delete(l.tenants, name)
		}
	}
	if burstCount == 0 {
		if l.baselines[0].merge(&l.interval); l.baselines[0].count >= baselineGenerationSamples {
			l.baselines = [2]latencySamples{{}, l.baselines[0]}
		}
		l.capacity = 0
		l.updateBaselineLocked(now)
	} else {
		l.capacity = max(l.capacity, totalRate)
		// The tenants within their usual rates have one share together.
		l.adjustLimitsLocked(now, largestBurst, l.capacity/float64(burstCount+1))
	}
	l.interval, l.intervalStart = latencySamples{}, now
}

func (l *burstLimiter) updateBaselineLocked(now time.Time) {
	var baseline latencySamples
	baseline.merge(&l.baselines[0])
	baseline.merge(&l.baselines[1])
	l.baselineSeconds = 0
	if now.Sub(l.termStart) >= learningTime && baseline.count >= minBaselineSamples {
		l.baselineSeconds = baseline.seconds.GetQuantile(0.95)
	}
}

// adjustLimitsLocked halves the limits and adds one for largestBurst, if any, or raises them.
func (l *burstLimiter) adjustLimitsLocked(now time.Time, largestBurst *tenantRate, fairRate float64) {
	isContended := l.interval.count > 0 && l.interval.seconds.GetQuantile(0.9) > contentionFactor*l.baselineSeconds
	for name, rate := range l.tenants {
		if rate.limit == 0 && rate != largestBurst {
			continue
		}
		delay, minLimit := l.delays.getMaxDelayExcept(name), max(rate.getGuaranteedRate(), fairRate)
		switch {
		case !isContended || delay == 0:
			if rate.limit != 0 {
				growth := limitGrowthPerSecond * min(now.Sub(l.intervalStart), maxSampleInterval).Seconds()
				rate.limit = max(rate.limit*(1+growth), minLimit)
			}
			continue
		case rate.limit != 0:
			rate.limit = max(rate.limit/2, minLimit)
		default:
			rate.limit, rate.tokens, rate.refilledAt, rate.refusedAt = minLimit, limitBucketSeconds*minLimit, now, now
		}
		if delay > maxLastingDelay {
			rate.frozenUntil = now.Add(limitTimeout)
		}
	}
}
