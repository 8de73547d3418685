package catalog

import (
	"slices"

	"github.com/epochstore/epochstore/internal/model"
)

// maxRefusedTenants bounds the refusals of a heartbeat, a seal and an epoch. Further ones count for all tenants.
const maxRefusedTenants = 48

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

// Refusals is a period of refusals that are less than OutageRecoveryTime apart.
type Refusals struct {
	Key    RefusalKey `cbor:"1,keyasint"`
	Period Outage     `cbor:"2,keyasint"`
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
