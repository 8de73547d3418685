package catalog

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

const unlimitedRetention time.Duration = math.MaxInt64

// SignalPeriods has a retention period for each signal.
type SignalPeriods = [model.SignalCount]time.Duration

// RetentionPolicy is the configured retention periods. The zero value retains everything.
type RetentionPolicy struct {
	Default time.Duration            // That of the signal that is retained longest.
	Tenants map[string]time.Duration // Overrides Default.
	Grace   time.Duration            // How long earlier policies keep retaining their data.
	// ShorterPeriods has the periods below the longest of their tenant, and zero for the other signals. The entry of ""
	// applies to the tenants without one. It needs model.Version050.
	ShorterPeriods map[string]SignalPeriods `cbor:",omitempty"`
}

// NewRetentionPolicy returns the policy with the positive periods of each tenant. Those of "" apply to the other tenants.
func NewRetentionPolicy(periodsByTenant map[string]SignalPeriods, grace time.Duration) RetentionPolicy {
	splitPeriods := func(periods SignalPeriods) (longest time.Duration, shorter SignalPeriods) {
		longest = slices.Max(periods[:])
		for signal, period := range periods {
			if period < longest {
				shorter[signal] = period
			}
		}
		return longest, shorter
	}
	policy := RetentionPolicy{Tenants: map[string]time.Duration{}, Grace: grace, ShorterPeriods: map[string]SignalPeriods{}}
	defaultLongest, defaultShorter := splitPeriods(periodsByTenant[""])
	if defaultLongest != unlimitedRetention {
		policy.Default = defaultLongest
	}
	if defaultShorter != (SignalPeriods{}) {
		policy.ShorterPeriods[""] = defaultShorter
	}
	for tenant, periods := range periodsByTenant {
		longest, shorter := splitPeriods(periods)
		if longest != defaultLongest {
			policy.Tenants[tenant] = longest
		}
		if shorter != defaultShorter {
			policy.ShorterPeriods[tenant] = shorter
		}
	}
	return policy
}

// RestrictToVersion returns the shortest policy of a cluster version that retains what p does.
func (p RetentionPolicy) RestrictToVersion(version model.ClusterVersion) RetentionPolicy {
	if version < model.Version050 {
		p.ShorterPeriods = nil
	}
	return p
}

// Equal reports whether p and other have the same settings.
func (p RetentionPolicy) Equal(other RetentionPolicy) bool {
	return p.Default == other.Default && p.Grace == other.Grace && maps.Equal(p.Tenants, other.Tenants) &&
		maps.Equal(p.ShorterPeriods, other.ShorterPeriods)
}

// ListTenants returns "" and the tenants with periods of their own, possibly more than once.
func (p RetentionPolicy) ListTenants() []string {
	return slices.AppendSeq(slices.AppendSeq([]string{""}, maps.Keys(p.Tenants)), maps.Keys(p.ShorterPeriods))
}

// Union returns the policy that retains what p or other does, with the longer Grace.
func (p RetentionPolicy) Union(other RetentionPolicy) RetentionPolicy {
	periodsByTenant := map[string]SignalPeriods{}
	for _, tenant := range append(p.ListTenants(), other.ListTenants()...) {
		periodsByTenant[tenant] = selectLongerPeriods(p.GetPeriods(tenant), other.GetPeriods(tenant))
	}
	return NewRetentionPolicy(periodsByTenant, max(p.Grace, other.Grace))
}

func selectLongerPeriods(periods, others SignalPeriods) SignalPeriods {
	for signal, other := range others {
		periods[signal] = max(periods[signal], other)
	}
	return periods
}

// GetOwningTenant returns the tenant whose settings apply to tenant. The store keeps a tenant's reports under the
// internal tenant "\x00<kind>/<tenant>".
func GetOwningTenant(tenant string) string {
	if _, owner, hasOwner := strings.Cut(tenant, "/"); hasOwner && tenant[0] == 0 {
		return owner
	}
	return tenant
}

// GetPeriod returns the age at which p expires the last records of tenant.
func (p RetentionPolicy) GetPeriod(tenant string) time.Duration {
	if period, exists := p.Tenants[GetOwningTenant(tenant)]; exists {
		return period
	}
	return cmp.Or(p.Default, unlimitedRetention)
}

// GetPeriods returns the age at which p expires each signal of tenant. The records of an internal tenant are no
// telemetry, and have the longest period.
func (p RetentionPolicy) GetPeriods(tenant string) SignalPeriods {
	periods, exists := p.ShorterPeriods[tenant]
	if !exists && !strings.HasPrefix(tenant, "\x00") {
		periods = p.ShorterPeriods[""]
	}
	longest := p.GetPeriod(tenant)
	for signal, period := range periods {
		periods[signal] = cmp.Or(period, longest)
	}
	return periods
}

func (p RetentionPolicy) getLongestPeriod() time.Duration {
	longest := p.GetPeriod("")
	for _, period := range p.Tenants {
		longest = max(longest, period)
	}
	return longest
}
