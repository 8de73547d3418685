package catalog

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

const (
	// MaxRefusalKeys bounds the refusals of a heartbeat, a seal and an epoch. Further ones count for all tenants.
	MaxRefusalKeys = 4096
	// MaxRareRefusalShare is the share of refused batches below which results state refusals, and coverage does not wait.
	MaxRareRefusalShare = 0.01
	// defaultMaxRefusalKeys applies to a logged seal without SealCommand.MaxRefusalKeys.
	defaultMaxRefusalKeys = 48
	// MaxFirstBackoff is the longest delay before the first retry of an OpenTelemetry Collector, without Retry-After.
	MaxFirstBackoff = 7500 * time.Millisecond
	// MaxRetryAge is the time after which a Collector drops a request that it could not deliver.
	MaxRetryAge = 5 * time.Minute
	// maxAttemptDuration is the timeout of one attempt of a Collector, and the delay of a refusal's report.
	maxAttemptDuration = 7500 * time.Millisecond
)

// RefusalKey names the batches of which a node has refused one with a retryable error.
type RefusalKey struct {
	Tenant string       `cbor:"1,keyasint,omitempty"` // Empty stands for all tenants.
	Signal model.Signal `cbor:"2,keyasint,omitempty"`
	// IsRare means that the node has refused under MaxRareRefusalShare of those batches. It needs model.Version050.
	IsRare bool `cbor:"3,keyasint,omitempty"`
}

// Limit returns k if keyCount is below maxKeyCount, and otherwise the key of all tenants.
func (k RefusalKey) Limit(keyCount, maxKeyCount int) RefusalKey {
	if keyCount >= maxKeyCount {
		k.Tenant = ""
	}
	return k
}

func (k RefusalKey) selects(tenant string, signal model.Signal) bool {
	return k.Signal == signal && (k.Tenant == tenant || k.Tenant == "")
}

// Refusals is a period of refusals that can all be those of one batch and its retries.
type Refusals struct {
	Key    RefusalKey `cbor:"1,keyasint"`
	Period Outage     `cbor:"2,keyasint"`
}

// RefusalAge is the longest time for which any batch of Key that can still be in backoff has waited for the store.
// Only leaders of release 0.4.0 seal it.
type RefusalAge struct {
	Key RefusalKey    `cbor:"1,keyasint"`
	Age time.Duration `cbor:"2,keyasint,omitempty"`
}

// canIncludeRetry reports whether a batch that is refused at leaseTime can be the retry of one that r has refused.
// Backoff is exponential, so it exceeds MaxFirstBackoff by at most 1.5 times the time for which a batch has been retried.
func (r Refusals) canIncludeRetry(leaseTime time.Duration) bool {
	maxBackoff := min(r.Period.End-r.Period.Start, OutageRecoveryTime)*3/2 + MaxFirstBackoff
	return leaseTime-r.Period.End <= min(maxBackoff+maxAttemptDuration, OutageRecoveryTime)
}

// FindRefusals returns the period of refusals after which the senders of tenant can still be retrying batches.
func (e *Epoch) FindRefusals(tenant string, signal model.Signal) (period Outage, exists bool) {
	for _, entry := range e.Refusals {
		if entry.Key.selects(tenant, signal) && !entry.Key.IsRare && (!exists || entry.Period.Start < period.Start) {
			period, exists = entry.Period, true
		}
	}
	return period, exists
}

// HasRareRefusals reports whether senders of tenant can still be retrying batches that FindRefusals omits.
func (e *Epoch) HasRareRefusals(tenant string, signal model.Signal) bool {
	return slices.ContainsFunc(e.Refusals, func(entry Refusals) bool { return entry.Key.IsRare && entry.Key.selects(tenant, signal) })
}

// trackRefusals sets e.Refusals. It must follow trackOutage. previous is nil for the first epoch.
func (e *Epoch) trackRefusals(previous *Epoch, command *SealCommand) {
	if previous == nil {
		return
	}
	for _, entry := range previous.Refusals {
		entry.Period.End = max(entry.Period.End, e.Outage.End) // An outage refuses the retries too.
		if e.isRecoveringFrom(entry.Period) {
			e.Refusals = append(e.Refusals, entry)
		}
	}
	indexes := make(map[RefusalKey]int, len(e.Refusals))
	for index, entry := range e.Refusals {
		indexes[entry.Key] = index
	}
	newPeriod := Outage{Start: previous.LeaseTime, StartTime: previous.SealedAt}
	if e.IsRecovering() { // The refused batch can be a retry from the outage.
		newPeriod.Start, newPeriod.StartTime = e.Outage.Start, e.Outage.StartTime
	}
	for _, key := range command.Refusals {
		if _, exists := indexes[key]; !exists {
			key = key.Limit(len(indexes), cmp.Or(command.MaxRefusalKeys, defaultMaxRefusalKeys))
		}
		index, exists := indexes[key]
		if !exists {
			index, indexes[key] = len(e.Refusals), len(e.Refusals)
			e.Refusals = append(e.Refusals, Refusals{key, newPeriod})
		} else if !e.Refusals[index].canIncludeRetry(previous.LeaseTime) {
			e.Refusals[index].Period = newPeriod
		}
		e.Refusals[index].Period.End = e.LeaseTime
	}
}

// trimRefusals keeps, in each epoch that the newest seal has aged beyond RecentEpochLifetime, only the refusals of the
// tenants that can still read it. previous precedes the newest epoch, and is nil if that is the first.
func (c *contents) trimRefusals(previous *Epoch) {
	recentIndex := sort.Search(len(c.epochs), func(index int) bool { return c.isRecent(c.epochs[index]) })
	for index, epoch := range slices.Backward(c.epochs[:recentIndex]) {
		if previous.LeaseTime-epoch.LeaseTime > RecentEpochLifetime {
			return
		}
		if len(epoch.Refusals) <= defaultMaxRefusalKeys+model.SignalCount || c.pinGroupCounts[epoch.Number] == 0 {
			continue
		}
		trimmedEpoch := *epoch
		trimmedEpoch.Refusals = nil
		for _, entry := range epoch.Refusals {
			if entry.Key.Tenant == "" || c.isPinned(entry.Key.Tenant, epoch.Number) {
				trimmedEpoch.Refusals = append(trimmedEpoch.Refusals, entry)
			}
		}
		c.epochs[index] = &trimmedEpoch
	}
}

// applyRefusalAges starts each period of e at the oldest batch that can still be retried. That precedes the period if a
// retry has come later than expected.
func (e *Epoch) applyRefusalAges(command *SealCommand) {
	const maxKnownAge = 2 * MaxRetryAge
	ages := command.RefusalAges
	agesByKey := make(map[RefusalKey]time.Duration, len(ages))
	for _, age := range ages {
		agesByKey[age.Key] = age.Age
	}
	for index := range e.Refusals {
		entry := &e.Refusals[index]
		age, exists := agesByKey[entry.Key]
		if !exists || e.IsRecovering() {
			continue
		}
		canExtend := command.MaxRefusalKeys != 0 && age <= maxKnownAge // Logged seals without that field only shorten.
		if start := min(e.LeaseTime-age, entry.Period.End); start > entry.Period.Start || canExtend {
			entry.Period.Start, entry.Period.StartTime = start, e.SealedAt-int64(e.LeaseTime-start)
		}
	}
}

// GetFaultStartTime returns the wall time since which the store itself can have delayed a batch that it receives at
// receiveTime, or else receiveTime. e is the newest epoch, or nil.
func (e *Epoch) GetFaultStartTime(tenant string, signal model.Signal, receiveTime int64) int64 {
	startTime := receiveTime
	if e == nil {
		return startTime
	}
	if refusals, exists := e.FindRefusals(tenant, signal); exists {
		startTime = min(startTime, max(e.GetStartTime(refusals), receiveTime-int64(MaxRetryAge)))
	}
	if e.IsRecovering() {
		startTime = min(startTime, e.GetStartTime(e.Outage))
	}
	for _, reportedAt := range e.ReportedAt { // The first retries can precede the first seal after an outage.
		if reportedAt != 0 && reportedAt < receiveTime-int64(minOutageDuration) {
			startTime = min(startTime, reportedAt)
		}
	}
	return startTime
}
