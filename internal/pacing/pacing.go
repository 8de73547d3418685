// Package pacing derives the ingest rates that merges sustain. It is the last limit on their backlog.
// docs/overload.md describes the policy, and journal/gradual-backpressure.md the alternatives.
//
// Invariants:
//   - Each limit is a continuous function of the backlogs, and positive.
//   - A tenant that writes less than a quarter of the largest tenant's rate and of the limit has no limit.
package pacing

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// A wait is measured in multiples of the normal one. Above freeWait, ingest is limited to a multiple of the rate of
	// merges. That multiple is 1 at targetWait, and at least minRateFactor.
	freeWait, targetWait = 2, 5
	minRateFactor        = 0.5
	// A merge is measured only at its commit, so merges are assumed to sustain at least this fraction of the flushes.
	minMergedFraction = 0.25

	minNormalMergeWait = 10 * time.Second
	// flushAveragingTime is the time constant of each tenantRate.
	flushAveragingTime = 30 * time.Second
	// smallTenantDivisor is the quarter of the package's second invariant.
	smallTenantDivisor = 4
)

// Limits is the result of Estimator.Update. It is sent between nodes, and immutable.
type Limits struct {
	RowsPerSecond map[string]int64 `cbor:",omitempty"` // By tenant, for the whole cluster.
}

// Sample is the state of the cluster at one time. Rates are in model.Segment.RawBytes.
type Sample struct {
	LeaseTime  time.Duration
	MergeDelay time.Duration
	// UnmergedParts has the flushed parts that a merge can replace, in the order of their commits.
	UnmergedParts []*catalog.Part
	// ToleratedBytes is the stored size of UnmergedParts that causes no limit.
	ToleratedBytes    int64
	MinBytesPerSecond float64 // Of all tenants together.
	// IsDeferring means that merges wait for ingest. Up to MaxDeferral of that time causes no limit, also afterwards.
	IsDeferring bool
	MaxDeferral time.Duration
}

// tenantRate is a moving average of the flushes of one tenant.
type tenantRate struct{ bytesPerSecond, rowsPerSecond float64 }

// Estimator measures the rates of flushes and merges. Its zero value has no history. It is not safe for concurrent use.
type Estimator struct {
	hasSample           bool
	leaseTime           time.Duration
	lastPart            model.PartID
	flushRates          map[string]tenantRate
	mergeBytesPerSecond float64
	mergedBytes         float64       // Since the last sample.
	deferredTime        time.Duration // The part of the oldest unmerged part's age for which merges were deferred.
}

// ObserveMerge records that a task has merged a fraction of the flushed parts inputs.
func (e *Estimator) ObserveMerge(inputs []*catalog.Part, fraction float64) {
	e.mergedBytes += fraction * sumRawBytes(inputs)
}

// Update records sample and returns the limits for it.
func (e *Estimator) Update(sample Sample) Limits {
	normalSeconds := max(sample.MergeDelay, minNormalMergeWait).Seconds()
	unmergedBytes, wait := sumRawBytes(sample.UnmergedParts), sample.measureMergeWait()
	if !e.hasSample { // By Little's law, this is the rate of merges if the backlog has been constant.
		*e = Estimator{
			hasSample: true, leaseTime: sample.LeaseTime, flushRates: map[string]tenantRate{},
			mergeBytesPerSecond: unmergedBytes / max(wait.Seconds(), normalSeconds),
			deferredTime:        wait, // The previous planner can have deferred them.
		}
	}
	if sample.IsDeferring {
		e.deferredTime = wait
	}
	e.deferredTime = min(e.deferredTime, wait, sample.MaxDeferral)
	waitSeconds := (wait - e.deferredTime).Seconds()
	elapsedSeconds, averagingSeconds := (sample.LeaseTime - e.leaseTime).Seconds(), freeWait*normalSeconds
	e.mergeBytesPerSecond *= math.Exp(-elapsedSeconds / averagingSeconds)
	e.mergeBytesPerSecond += e.mergedBytes / averagingSeconds
	e.leaseTime, e.mergedBytes = sample.LeaseTime, 0
	e.updateFlushRates(sample, elapsedSeconds)

	var flushRate float64
	for _, rate := range e.flushRates {
		flushRate += rate.bytesPerSecond
	}
	// Old parts are no reason to slow ingest if the merges would soon be done with all parts, as beside one slow job.
	mergeRate := max(e.mergeBytesPerSecond, minMergedFraction*flushRate, sample.MinBytesPerSecond)
	drainSeconds := unmergedBytes * sample.measureExcessFraction() / mergeRate
	limit := mergeRate * computeRateFactor(min(waitSeconds, drainSeconds)/normalSeconds)
	return Limits{RowsPerSecond: e.divideRate(max(limit, sample.MinBytesPerSecond))}
}

// measureMergeWait returns the age of the oldest part, or zero.
func (s *Sample) measureMergeWait() time.Duration {
	if len(s.UnmergedParts) == 0 {
		return 0
	}
	return s.LeaseTime - s.UnmergedParts[0].CreatedAt
}

// measureExcessFraction returns the fraction of the unmerged bytes that is beyond s.ToleratedBytes.
func (s *Sample) measureExcessFraction() float64 {
	var sizeBytes int64
	for _, entry := range s.UnmergedParts {
		sizeBytes += entry.SizeBytes
	}
	return float64(max(sizeBytes-s.ToleratedBytes, 0)) / float64(max(sizeBytes, 1))
}

// computeRateFactor falls from infinity at freeWait.
func computeRateFactor(wait float64) float64 {
	return max((targetWait-freeWait)/max(wait-freeWait, 0), minRateFactor)
}

func (e *Estimator) updateFlushRates(sample Sample, elapsedSeconds float64) {
	averagingSeconds := flushAveragingTime.Seconds()
	decay := math.Exp(-elapsedSeconds / averagingSeconds)
	for tenant, rate := range e.flushRates {
		e.flushRates[tenant] = tenantRate{rate.bytesPerSecond * decay, rate.rowsPerSecond * decay}
	}
	for _, entry := range sample.UnmergedParts {
		if entry.ID <= e.lastPart {
			continue
		}
		e.lastPart = entry.ID
		weight := math.Exp((entry.CreatedAt-sample.LeaseTime).Seconds()/averagingSeconds) / averagingSeconds
		for _, segment := range entry.Segments {
			rate := e.flushRates[segment.Tenant]
			rate.bytesPerSecond += weight * float64(segment.RawBytes)
			rate.rowsPerSecond += weight * float64(segment.RowCount)
			e.flushRates[segment.Tenant] = rate
		}
	}
	// The reports of investigations are stored under any load.
	maps.DeleteFunc(e.flushRates, func(tenant string, rate tenantRate) bool {
		return rate.bytesPerSecond < 1 || catalog.GetOwningTenant(tenant) != tenant
	})
}

// divideRate gives the tenants max-min fair shares of bytesPerSecond, in rows of each one's mean size.
func (e *Estimator) divideRate(bytesPerSecond float64) map[string]int64 {
	if math.IsInf(bytesPerSecond, 1) || len(e.flushRates) == 0 {
		return nil
	}
	demands := make([]float64, 0, len(e.flushRates))
	for _, rate := range e.flushRates {
		demands = append(demands, rate.bytesPerSecond)
	}
	slices.Sort(demands)
	var share float64
	for index, demand := range demands {
		if share = bytesPerSecond / float64(len(demands)-index); demand >= share {
			break
		}
		bytesPerSecond -= demand
	}
	rowRates := map[string]int64{}
	for tenant, rate := range e.flushRates {
		if rate.bytesPerSecond >= min(share, demands[len(demands)-1])/smallTenantDivisor {
			rowRates[tenant] = int64(min(math.Ceil(share*rate.rowsPerSecond/rate.bytesPerSecond), math.MaxInt32))
		}
	}
	return rowRates
}

func sumRawBytes(parts []*catalog.Part) (sizeBytes float64) {
	for _, entry := range parts {
		for _, segment := range entry.Segments {
			sizeBytes += float64(segment.RawBytes)
		}
	}
	return sizeBytes
}
