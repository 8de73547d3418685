package catalog

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// A spread sender has batches in several shards, so only an epoch with a recent report of every shard holds a prefix of
// them. While the epochs lack one, the new snapshots of its tenant keep the last epoch that had all: the held epoch.
// So they do from its first spread batch until the leader of every shard knows to fence the tenant's other batches.

// spreadTenantLifetime is the time after its last spread batch for which the epoch of a tenant can become held.
const spreadTenantLifetime = 2 * time.Minute

// spreadTenant is the state of a tenant with a spread sender.
type spreadTenant struct {
	ReportedAt time.Duration     `cbor:"1,keyasint"`           // Reading of the lease clock.
	HeldEpoch  model.EpochNumber `cbor:"2,keyasint,omitempty"` // Zero selects the newest epoch.
	// RegisteredIndex is that of the seal that added the tenant, or zero before cluster version 4.
	RegisteredIndex uint64 `cbor:"3,keyasint,omitempty"`
}

// updateHeldEpochs must follow expirePins. previous precedes the epoch of command, and can be nil.
func (c *contents) updateHeldEpochs(command *SealCommand, previous *Epoch) {
	if len(c.SpreadTenants)+len(command.SpreadTenants) == 0 || previous == nil || c.predatesUpgrade(previous.Number) {
		return
	}
	tenants := map[string]spreadTenant{}
	maps.Copy(tenants, c.SpreadTenants)
	for _, name := range command.SpreadTenants {
		tenant, isRegistered := tenants[name]
		if !isRegistered && c.ClusterVersion >= model.Version040 {
			tenant.RegisteredIndex = c.Index
		}
		tenant.ReportedAt = c.LeaseTime
		tenants[name] = tenant
	}
	for name, tenant := range tenants {
		switch lacksReports := command.LacksReports || command.ReportedIndex < tenant.RegisteredIndex; {
		case lacksReports && tenant.HeldEpoch == 0:
			tenant.HeldEpoch = previous.Number
			// A pinBatch without a live pin retains HeldEpoch, and has neither an ID nor a share of the quota.
			c.addPins(name, pinGroup{Epoch: tenant.HeldEpoch, Deadline: math.MaxInt64}, pinBatch{Index: c.Index})
		case !lacksReports && tenant.HeldEpoch != 0:
			groups := c.pins[name].Groups
			index := slices.IndexFunc(groups, func(group pinGroup) bool { return group.Deadline == math.MaxInt64 })
			groups[index].Deadline, tenant.HeldEpoch = c.LeaseTime+RecentEpochLifetime, 0
		}
		tenants[name] = tenant
		if tenant.HeldEpoch == 0 && c.LeaseTime-tenant.ReportedAt > spreadTenantLifetime {
			delete(tenants, name)
		}
	}
	c.SpreadTenants = tenants
}

// getAge returns the time from e to newest. The lease clock omits the time without a leader.
func (e *Epoch) getAge(newest *Epoch) time.Duration {
	return max(newest.LeaseTime-e.LeaseTime, time.Duration(newest.SealedAt-e.SealedAt))
}

// maxSealAge leaves the rest of the freshness bound of 10 s to the reports of the shards. It exceeds
// model.MaxClockOffset by more than the interval of the seals.
const maxSealAge = 8 * time.Second

// getDelay returns the Snapshot.Delay of e for a request at requestTime, which can be zero. After an outage of the
// catalog, a request can precede the first seal, so that newest is old too.
func (e *Epoch) getDelay(newest *Epoch, requestTime int64) time.Duration {
	if sealAge := time.Duration(requestTime - newest.SealedAt); requestTime != 0 && sealAge > maxSealAge {
		return e.getAge(newest) + sealAge
	}
	return e.getAge(newest)
}

// DescribeDelay returns a sentence for users if s lacks more than the freshness bound permits, and otherwise "".
func (s Snapshot) DescribeDelay() string {
	const maxDelay = 10 * time.Second
	if s.Delay <= maxDelay {
		return ""
	}
	return fmt.Sprintf("The snapshot lacks the last %.0f s, because a shard has not reported since.", s.Delay.Seconds())
}

func (c *contents) getVisibleEpoch(tenant string) *Epoch {
	if number := c.SpreadTenants[tenant].HeldEpoch; number != 0 {
		return c.getEpoch(number)
	}
	return c.getNewestEpoch()
}

// GetVisibleEpoch returns the epoch of a new snapshot of tenant, or nil before the first.
func (s *State) GetVisibleEpoch(tenant string) *Epoch {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.getVisibleEpoch(tenant)
}

// HasSpreadSender reports whether tenant has recently sent a spread batch.
func (s *State) HasSpreadSender(tenant string) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	_, exists := s.SpreadTenants[tenant]
	return exists
}

// HasSpreadSenders reports whether HasSpreadSender is true for any tenant.
func (s *State) HasSpreadSenders() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return len(s.SpreadTenants) > 0
}

// HasHeldEpochs reports whether a new snapshot of some tenant has an earlier epoch than the newest.
func (s *State) HasHeldEpochs() bool { return s.getScalars().hasHeldEpochs() }

func (s scalars) hasHeldEpochs() bool {
	for _, tenant := range s.SpreadTenants {
		if tenant.HeldEpoch != 0 {
			return true
		}
	}
	return false
}
