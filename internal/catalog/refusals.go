package catalog

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

const (
	// maxRefusedTenants bounds the refusals of a heartbeat, a seal and an epoch. Further ones count for all tenants.
	maxRefusedTenants = 48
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
}

// Limit returns k if a set of keyCount keys has room for it, and otherwise the key of all tenants.
func (k RefusalKey) Limit(keyCount int) RefusalKey {
	if keyCount >= maxRefusedTenants {
		k.Tenant = ""
	}
	return k
}

// Refusals is a period of refusals that can all be those of one batch and its retries.
type Refusals struct {
	Key    RefusalKey `cbor:"1,keyasint"`
	Period Outage     `cbor:"2,keyasint"`
}

// RefusalAge is the longest time for which any batch of Key that can still be in backoff has waited for the store.
type RefusalAge struct {
	Key RefusalKey    `cbor:"1,keyasint"`
	Age time.Duration `cbor:"2,keyasint,omitempty"`
}

// GetMaxBackoff returns the longest time from a refusal to the next attempt, for a batch that has been retried for
// retryDuration. Backoff is exponential, so it exceeds MaxFirstBackoff by at most 1.5 times that.
func GetMaxBackoff(retryDuration time.Duration) time.Duration {
	return min(min(retryDuration, OutageRecoveryTime)*3/2+MaxFirstBackoff, OutageRecoveryTime)
}

// GetMaxRetryDelay is GetMaxBackoff to the end of that attempt.
func GetMaxRetryDelay(retryDuration time.Duration) time.Duration {
	return min(GetMaxBackoff(retryDuration)+maxAttemptDuration, OutageRecoveryTime)
}

// canIncludeRetry reports whether a batch that is refused at leaseTime can be the retry of one that r has refused.
func (r Refusals) canIncludeRetry(leaseTime time.Duration) bool {
	return leaseTime-r.Period.End <= GetMaxRetryDelay(r.Period.End-r.Period.Start)
}

// FindRefusals returns the period of refusals after which the senders of tenant can still be retrying batches.
func (e *Epoch) FindRefusals(tenant string, signal model.Signal) (period Outage, exists bool) {
	for _, entry := range e.Refusals {
		isSelected := entry.Key.Signal == signal && (entry.Key.Tenant == tenant || entry.Key.Tenant == "")
		if isSelected && (!exists || entry.Period.Start < period.Start) {
			period, exists = entry.Period, true
		}
	}
	return period, exists
}

// trackRefusals sets e.Refusals. It must follow trackOutage. previous is nil for the first epoch.
func (e *Epoch) trackRefusals(previous *Epoch, keys []RefusalKey) {
	if previous == nil {
		return
	}
	for _, entry := range previous.Refusals {
		entry.Period.End = max(entry.Period.End, e.Outage.End) // An outage refuses the retries too.
		if e.isRecoveringFrom(entry.Period) {
			e.Refusals = append(e.Refusals, entry)
		}
	}
	findEntry := func(key RefusalKey) int {
		return slices.IndexFunc(e.Refusals, func(entry Refusals) bool { return entry.Key == key })
	}
	for _, key := range keys {
		if findEntry(key) < 0 {
			key = key.Limit(len(e.Refusals))
		}
		if index := findEntry(key); index >= 0 && !e.Refusals[index].canIncludeRetry(previous.LeaseTime) {
			e.Refusals = slices.Delete(e.Refusals, index, index+1)
		}
		if findEntry(key) < 0 {
			period := Outage{Start: previous.LeaseTime, StartTime: previous.SealedAt}
			if e.IsRecovering() { // The refused batch can be a retry from the outage.
				period.Start, period.StartTime = e.Outage.Start, e.Outage.StartTime
			}
			e.Refusals = append(e.Refusals, Refusals{key, period})
		}
		e.Refusals[findEntry(key)].Period.End = e.LeaseTime
	}
}

// shortenRefusals removes from the periods of e the refusals of the batches that are no longer retried.
func (e *Epoch) shortenRefusals(ages []RefusalAge) {
	for index := range e.Refusals {
		entry := &e.Refusals[index]
		ageIndex := slices.IndexFunc(ages, func(age RefusalAge) bool { return age.Key == entry.Key })
		if ageIndex < 0 || e.IsRecovering() {
			continue
		}
		if start := min(e.LeaseTime-ages[ageIndex].Age, entry.Period.End); start > entry.Period.Start {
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
