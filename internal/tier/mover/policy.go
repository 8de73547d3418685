package mover

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// windowDurations are the lengths of time windows. Each divides the next, so windows are nested.
var windowDurations = [...]time.Duration{
	5 * time.Second, 15 * time.Second, time.Minute, 10 * time.Minute, time.Hour, 6 * time.Hour, 24 * time.Hour,
}

// windowsPerAge is the minimum ratio of a window's age to its length. A part moves and expires by its newest record,
// so its oldest record is late by at most the inverse of this ratio.
const windowsPerAge = 4

// agePolicy maps event times to tiers and time windows at one moment.
type agePolicy struct {
	NowNanos int64
	HotAge   time.Duration
	WarmAge  time.Duration
	// ShortestAge is the minimum of the tier ages and the retention. TenantShortestAges overrides it.
	ShortestAge        time.Duration
	TenantShortestAges map[string]time.Duration
	LastTier           model.Tier // Warm without an object store.
	// hasExtendedAges means that HotAge and WarmAge can exceed the cluster's, so that they justify no higher tier.
	hasExtendedAges bool
}

// getTier returns the tier for the newest timestamp in times.
func (p agePolicy) getTier(times model.TimeRange) model.Tier {
	switch {
	case times.IsEmpty() || times.End > p.NowNanos-int64(p.HotAge):
		return model.Hot
	case times.End > p.NowNanos-int64(p.WarmAge):
		return model.Warm
	default:
		return p.LastTier
	}
}

func (p agePolicy) getShortestAge(tenant string) time.Duration {
	return cmp.Or(p.TenantShortestAges[catalog.GetOwningTenant(tenant)], p.ShortestAge)
}

// spansWindows reports whether the rows of one tenant in parts lie in more than one time window.
func (p agePolicy) spansWindows(parts ...*catalog.Part) bool {
	timesByTenant := map[string]model.TimeRange{}
	for _, entry := range parts {
		for _, segment := range entry.Segments {
			timesByTenant[segment.Tenant] = timesByTenant[segment.Tenant].Union(segment.Times)
		}
	}
	for tenant, times := range timesByTenant {
		if times.End > p.getWindow(p.getShortestAge(tenant), times.Start).End {
			return true
		}
	}
	return false
}

// getWindow returns the time window that contains timeNanos for the tenants with shortestAge. No rewritten part spans
// two windows.
func (p agePolicy) getWindow(shortestAge time.Duration, timeNanos int64) (window model.TimeRange) {
	for index, duration := range windowDurations {
		start := model.FloorTime(timeNanos, int64(duration))
		candidate := model.TimeRange{Start: start, End: start + int64(duration)}
		minAge := windowsPerAge * duration
		// Query caches work in minutes, so only a shortestAge below 1 minute justifies a shorter window.
		isMinimum := index == 0 || (duration <= time.Minute && shortestAge >= time.Minute)
		if !isMinimum && minAge > shortestAge && candidate.End > p.NowNanos-int64(minAge) {
			break
		}
		window = candidate
	}
	return window
}

func (m *Mover) getAgePolicy() agePolicy {
	shortestTierAge := time.Duration(math.MaxInt64)
	ages, isKnown := m.getClusterAges()
	for _, age := range []time.Duration{ages.Hot, ages.Warm} {
		// An age below 1 s skips its tier, so no window has to resolve it.
		if age >= time.Second {
			shortestTierAge = min(shortestTierAge, age)
		}
	}
	retention := m.Catalog.State().GetRetention().Current
	getShortestAge := func(tenant string) time.Duration {
		periods := retention.GetPeriods(tenant)
		return min(shortestTierAge, slices.Min(periods[:]))
	}
	policy := agePolicy{
		NowNanos: m.options.GetTime().UnixNano(), HotAge: ages.Hot, WarmAge: ages.Warm,
		LastTier:    model.Cold,
		ShortestAge: getShortestAge(""), TenantShortestAges: map[string]time.Duration{},
	}
	// Rows return to a higher tier only slowly, so clocks that are ahead for a while must not move them.
	jump := m.Catalog.State().GetUnconfirmedClockJump(policy.NowNanos)
	if !isKnown { // Nor must this node's ages, which can be shorter than the cluster's.
		jump = math.MaxInt64
	}
	policy.hasExtendedAges = jump > 0
	policy.HotAge += min(jump, math.MaxInt64-policy.HotAge)
	policy.WarmAge += min(jump, math.MaxInt64-policy.WarmAge)
	for _, tenant := range retention.ListTenants() {
		if age := getShortestAge(tenant); age != policy.ShortestAge {
			policy.TenantShortestAges[tenant] = age
		}
	}
	if m.bucket.Client == nil {
		policy.LastTier = model.Warm
	}
	return policy
}
