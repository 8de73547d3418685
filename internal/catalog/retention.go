package catalog

import (
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

const (
	// retentionGainDivisor limits the retention clock to 110% of the monotonic rate.
	retentionGainDivisor = 10
	// clockTolerance is how far wall time may be behind the retention clock and still agree with it.
	clockTolerance = time.Minute
	// The retention clock steps back once wall time has been behind it for minClockDisagreement plus the time for which
	// they had agreed, counted up to maxClockAgreement.
	minClockDisagreement = time.Hour
	maxClockAgreement    = 7 * 24 * time.Hour
)

type replacedPolicy struct {
	Policy     RetentionPolicy
	ReplacedAt time.Duration // Reading of the lease clock.
}

// Retention is the current policy, and the earlier ones whose grace period has not ended. It is immutable.
type Retention struct {
	Current  RetentionPolicy
	Replaced []replacedPolicy `cbor:",omitempty"`

	// extendsReports retains reports for at least the default period, as 0.3.0 does. Only getRetention sets it.
	extendsReports bool
}

// getRetention treats the upgrade to model.Version040 as a shortening of the retention of reports.
func (s scalars) getRetention() Retention {
	retention := s.Retention
	retention.extendsReports = s.ClusterVersion < model.Version040 ||
		(s.Version040Time != 0 && s.LeaseTime-s.Version040LeaseTime < retention.Current.Grace)
	return retention
}

// GetPeriod returns the age at which the last records of tenant are deleted now.
func (r Retention) GetPeriod(tenant string) time.Duration {
	if strings.HasPrefix(tenant, RuleStateTenantPrefix) {
		return min(r.GetPeriod(GetOwningTenant(tenant)), ruleStateRetention)
	}
	period := r.Current.GetPeriod(tenant)
	for _, oldPolicy := range r.Replaced {
		period = max(period, oldPolicy.Policy.GetPeriod(tenant))
	}
	if r.extendsReports && GetOwningTenant(tenant) != tenant {
		period = max(period, r.GetPeriod(""))
	}
	return period
}

// GetPeriods returns the age at which each signal of tenant is deleted now.
func (r Retention) GetPeriods(tenant string) SignalPeriods {
	if GetOwningTenant(tenant) != tenant {
		period := r.GetPeriod(tenant)
		return SignalPeriods{period, period, period}
	}
	periods := r.Current.GetPeriods(tenant)
	for _, oldPolicy := range r.Replaced {
		periods = selectLongerPeriods(periods, oldPolicy.Policy.GetPeriods(tenant))
	}
	return periods
}

func (r Retention) getLongestPeriod() time.Duration {
	period := r.Current.getLongestPeriod()
	for _, oldPolicy := range r.Replaced {
		period = max(period, oldPolicy.Policy.getLongestPeriod())
	}
	return period
}

// Expiry decides which parts retention deletes at one moment.
type Expiry struct {
	retention Retention
	wallTime  int64
	// A wall time past retention needs the confirmation of one of these clocks.
	retentionTime int64
	leaseTime     time.Duration
}

// Includes reports whether all rows of part are past retention.
func (e Expiry) Includes(part *Part) bool {
	if part.Times.IsEmpty() {
		return false
	}
	if part.Kind != Flushed && (part.Kind == BatchIndex || len(part.Segments) == 0) {
		return e.isPast(part, part.Times.End, e.retention.getLongestPeriod()) // It covers the batches of every tenant.
	}
	return !slices.ContainsFunc(part.Segments, func(segment model.Segment) bool { return !e.IncludesSegment(part, &segment) })
}

// IncludesSegment reports whether the rows of a segment of part are past retention.
func (e Expiry) IncludesSegment(part *Part, segment *model.Segment) bool {
	endTime := part.Times.End
	if part.Kind == Flushed {
		endTime = segment.Times.End
	}
	return e.isPast(part, endTime, e.retention.GetPeriods(segment.Tenant)[segment.Signal])
}

// ListExpiredTenants returns the tenants all of whose rows in a flushed part are past retention.
func (e Expiry) ListExpiredTenants(part *Part) (tenants []string) {
	isRetained := map[string]bool{}
	for _, segment := range part.Segments {
		isRetained[segment.Tenant] = isRetained[segment.Tenant] || !e.IncludesSegment(part, &segment)
	}
	maps.DeleteFunc(isRetained, func(_ string, isRetained bool) bool { return isRetained })
	return slices.Sorted(maps.Keys(isRetained))
}

// isPast reports whether the rows of part before endTime are older than period. A part that has been stored for that
// long needs no retention clock, which can be far behind.
func (e Expiry) isPast(part *Part, endTime int64, period time.Duration) bool {
	return endTime <= max(e.wallTime, 0)-int64(period) &&
		(endTime <= max(e.retentionTime, 0)-int64(period) || e.leaseTime-part.CreatedAt >= period)
}

func (c *contents) setRetention(policy RetentionPolicy) {
	c.recordRetention(len(policy.ShorterPeriods) > 0)
	if len(c.shards) > 0 {
		c.startGracePeriod(c.Retention.Current)
	}
	c.Retention.Current = policy
	if c.ClusterVersion >= model.Version070 {
		c.RetentionChangeCount++
	}
}

// startGracePeriod keeps the data that policy retains for Retention.Current.Grace.
func (c *contents) startGracePeriod(policy RetentionPolicy) {
	c.recordRetention(false)
	c.deleteReplacedPolicies(func(oldPolicy replacedPolicy) bool { return oldPolicy.Policy.Equal(policy) })
	c.Retention.Replaced = append(c.Retention.Replaced, replacedPolicy{Policy: policy, ReplacedAt: c.LeaseTime})
}

func (c *contents) deleteReplacedPolicies(isDeleted func(replacedPolicy) bool) {
	if slices.ContainsFunc(c.Retention.Replaced, isDeleted) {
		c.recordRetention(false)
	}
	c.Retention.Replaced = slices.DeleteFunc(slices.Clone(c.Retention.Replaced), isDeleted)
}

// advanceRetention moves the retention clock toward wallTime, and ends the grace periods that have elapsed.
func (c *contents) advanceRetention(wallTime int64, elapsedTime time.Duration) {
	gain := elapsedTime / retentionGainDivisor
	if c.ClockAheadDuration > 0 && c.ClockAheadDuration < maxClockAgreement {
		gain = 0 // Downtime looks the same as clocks that are ahead.
	}
	step := min(time.Duration(max(wallTime-c.RetentionTime, 0)), elapsedTime+gain)
	c.RetentionTime += int64(step)
	if c.ClockAheadDuration > 0 {
		c.RetentionGain += max(step-elapsedTime, 0)
	}
	if c.ClusterVersion < model.Version030 {
		return
	}
	if wallTime >= c.RetentionTime-int64(clockTolerance) {
		c.ClockAgreement = min(c.ClockAgreement+elapsedTime, maxClockAgreement)
	} else {
		c.ClockAgreement -= elapsedTime
	}
	// While c.epochs is empty there is no data, and the clock may be that of the one node that created the cluster.
	// Until there are records, it also yields to a clock that has outlasted it, because ingest refuses older ones.
	if len(c.epochs) == 0 || c.ClockAgreement < -minClockDisagreement ||
		(c.ClusterVersion >= model.Version040 && c.ClockAgreement < 0 && !c.hasRecords()) {
		c.RetentionTime, c.ClockAgreement, c.RetentionGain = wallTime, 0, 0
	}
	if c.ClusterVersion >= model.Version040 {
		c.trackClockAhead(wallTime, elapsedTime)
	}
	c.deleteReplacedPolicies(func(oldPolicy replacedPolicy) bool {
		return c.LeaseTime-oldPolicy.ReplacedAt >= c.Retention.Current.Grace
	})
}

func (c *contents) hasRecords() bool {
	return c.parts.byID.Len() > 0 || slices.Min(c.getNewestEpoch().OldestUnflushed) != math.MaxInt64
}

// trackClockAhead steps the retention clock forward if wall time has been ahead for most of the cluster's life, as after
// a wrong clock at its creation, provided that the step expires no part.
func (c *contents) trackClockAhead(wallTime int64, elapsedTime time.Duration) {
	if wallTime <= c.RetentionTime+int64(clockTolerance) {
		c.ClockAheadDuration = 0
		return
	}
	isNewPeriod := c.ClockAheadDuration/minClockDisagreement != (c.ClockAheadDuration+elapsedTime)/minClockDisagreement
	c.ClockAheadDuration += elapsedTime
	if !isNewPeriod || c.ClockAheadDuration <= c.LeaseTime/2 {
		return
	}
	if epoch := c.getNewestEpoch(); epoch != nil &&
		slices.Min(epoch.OldestUnflushed) < wallTime-int64(minClockDisagreement) {
		return // The log has records that can expire.
	}
	current := Expiry{
		retention: Retention{Current: c.Retention.Current}, // A grace period would only postpone the loss.
		wallTime:  wallTime, retentionTime: c.RetentionTime - int64(c.RetentionGain), leaseTime: c.LeaseTime,
	}
	stepped := current
	stepped.retentionTime = wallTime
	for _, part := range c.parts.byID.Scan {
		if part.IsLive() && stepped.Includes(part) && !current.Includes(part) {
			return
		}
	}
	c.RetentionTime, c.ClockAgreement, c.ClockAheadDuration, c.RetentionGain = wallTime, 0, 0, 0
}

// GetUnconfirmedClockJump returns how far wallTime is ahead of the retention clock, if that is over an hour and has
// lasted for less than an hour, and else 0.
func (s *State) GetUnconfirmedClockJump(wallTime int64) time.Duration {
	current := s.getScalars()
	jump := time.Duration(wallTime - current.RetentionTime)
	if current.ClusterVersion < model.Version040 || jump <= minClockDisagreement ||
		current.ClockAheadDuration >= minClockDisagreement {
		return 0
	}
	return jump
}

// GetEarlyClockJump returns how far the newest seal is ahead of the retention clock, if that is over an hour and has
// lasted for most of the cluster's life, and else 0. Either the clocks at the creation or the current ones are wrong.
func (s *State) GetEarlyClockJump() time.Duration {
	current, epoch := s.getScalars(), s.GetNewestEpoch()
	if epoch == nil || current.ClockAheadDuration <= current.LeaseTime/2 {
		return 0
	}
	if jump := time.Duration(epoch.SealedAt - current.RetentionTime); jump > minClockDisagreement {
		return jump
	}
	return 0
}

// GetRetentionTime returns the retention clock in Unix nanoseconds. It follows wall time forward at a bounded rate, and
// backward only after a delay, so a temporary jump of all clocks barely moves it.
func (s *State) GetRetentionTime() int64 { return s.getScalars().RetentionTime }

// GetRetention returns the retention policies in effect.
func (s *State) GetRetention() Retention { return s.getScalars().getRetention() }

// GetExpiry returns the Expiry at the earlier of the newest seal and localTimeNanos.
func (s *State) GetExpiry(localTimeNanos int64) Expiry {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	epoch := s.getNewestEpoch()
	if epoch == nil {
		return Expiry{}
	}
	expiry := Expiry{retention: s.getRetention(), wallTime: min(epoch.SealedAt, localTimeNanos), leaseTime: s.LeaseTime}
	if s.ClockAgreement >= 0 { // Otherwise the retention clock is likelier to be wrong than right.
		expiry.retentionTime = s.RetentionTime - int64(s.RetentionGain)
	}
	return expiry
}
