package catalog

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// SignalTimes has a time for each signal, in Unix nanoseconds.
type SignalTimes [model.SignalCount]int64

func repeatTime(timeNanos int64) SignalTimes { return SignalTimes{timeNanos, timeNanos, timeNanos} }

// GetLatest returns the maximum of t.
func (t SignalTimes) GetLatest() int64 { return slices.Max(t[:]) }

func (t SignalTimes) selectLater(others SignalTimes) SignalTimes {
	for signal, other := range others {
		t[signal] = max(t[signal], other)
	}
	return t
}

// formerValue is what a variable was for the epochs before EndEpoch, back to the EndEpoch of its predecessor.
type formerValue[Value any] struct {
	EndEpoch model.EpochNumber
	Value    Value
}

// findFormerValue returns the value that a variable with the ascending history had for epoch.
func findFormerValue[Value any](history []formerValue[Value], epoch model.EpochNumber, current Value) Value {
	if index := slices.IndexFunc(history, func(former formerValue[Value]) bool { return epoch < former.EndEpoch }); index >= 0 {
		return history[index].Value
	}
	return current
}

// appendFormerValue returns a copy of history in which value ends with the next epoch. It keeps only the values of
// readable epochs.
func appendFormerValue[Value any](c *contents, history []formerValue[Value], value Value) (kept []formerValue[Value]) {
	previousCount := 0
	for _, former := range append(slices.Clip(history), formerValue[Value]{c.getNextEpochNumber(), value}) {
		if epochCount, _ := c.searchEpochs(former.EndEpoch); epochCount > previousCount {
			kept, previousCount = append(kept, former), epochCount
		}
	}
	return kept
}

// signalExpiry is what retention has removed of a tenant. It exists from model.Version050.
type signalExpiry struct {
	Through SignalTimes                // See GetExpiredTimes.
	History []formerValue[SignalTimes] `cbor:",omitempty"`
}

// expiryUpdate changes the records of expiry. It copies each at most once, because that takes time in proportion to
// the tenants.
type expiryUpdate struct {
	*contents
	isCopied bool
}

// recordExpiry raises the expired times to the end of the rows of parts.
func (c *contents) recordExpiry(parts []Part) {
	if c.ClusterVersion < model.Version030 { // A checkpoint of version 2 lacks the record, so a replay starts none.
		return
	}
	update, retention := expiryUpdate{contents: c}, c.getRetention()
	for index := range parts {
		for _, segment := range parts[index].Segments {
			if parts[index].Kind == BatchIndex {
				continue
			}
			times, allThrough := repeatTime(math.MinInt64), segment.Times.End
			times[segment.Signal] = segment.Times.End
			if longest := retention.GetPeriod(segment.Tenant); retention.GetPeriods(segment.Tenant)[segment.Signal] < longest {
				allThrough = min(allThrough, max(c.RetentionTime, 0)-int64(longest))
			}
			update.raiseTimes(segment.Tenant, allThrough, times)
		}
	}
}

// importExpiry adds what retention has removed in the cluster of a backup.
func (c *contents) importExpiry(metadata *BackupMetadata) {
	update := expiryUpdate{contents: c}
	for tenant, through := range metadata.ExpiredThrough {
		times, exists := metadata.ExpiredTimes[tenant]
		if !exists {
			times = repeatTime(through)
		}
		update.raiseTimes(tenant, through, times)
	}
}

func (u *expiryUpdate) raiseTimes(tenant string, allThrough int64, times SignalTimes) {
	previous := u.getExpiredTimes(tenant)
	times = times.selectLater(previous)
	if allThrough <= u.getExpiredThrough(tenant) && times == previous {
		return
	}
	if !u.isCopied {
		u.ExpiredThrough, u.SignalExpiries, u.isCopied = cloneMap(u.ExpiredThrough), cloneMap(u.SignalExpiries), true
	}
	u.ExpiredThrough[tenant] = max(allThrough, u.getExpiredThrough(tenant))
	if u.ClusterVersion >= model.Version050 {
		u.SignalExpiries[tenant] = signalExpiry{times, appendFormerValue(u.contents, u.SignalExpiries[tenant].History, previous)}
	}
}

// cloneMap never returns nil.
func cloneMap[Value any](original map[string]Value) map[string]Value {
	copied := make(map[string]Value, len(original))
	maps.Copy(copied, original)
	return copied
}

// recordRetention precedes each change of c.Retention. hasShorterPeriods is true if that adds a policy with any.
func (c *contents) recordRetention(hasShorterPeriods bool) {
	hasShorterPeriods = hasShorterPeriods || len(c.Retention.Current.ShorterPeriods) > 0 ||
		slices.ContainsFunc(c.Retention.Replaced, func(old replacedPolicy) bool { return len(old.Policy.ShorterPeriods) > 0 })
	if hasShorterPeriods {
		c.RetentionHistory = appendFormerValue(c, c.RetentionHistory, c.Retention)
	}
}

func (s *scalars) getExpiredThrough(tenant string) int64 {
	if through, exists := s.ExpiredThrough[tenant]; exists {
		return through
	}
	return math.MinInt64
}

func (s *scalars) getExpiredTimes(tenant string) SignalTimes {
	if expiry, exists := s.SignalExpiries[tenant]; exists {
		return expiry.Through
	}
	return repeatTime(s.getExpiredThrough(tenant))
}

func (s *scalars) listExpiredTimes() map[string]SignalTimes {
	timesByTenant := map[string]SignalTimes{}
	for tenant, expiry := range s.SignalExpiries {
		timesByTenant[tenant] = expiry.Through
	}
	return timesByTenant
}

// GetExpiredTimes returns, for each signal of tenant, a time from which retention has removed no row since the cluster
// reached model.Version030, or math.MinInt64. None ever decreases.
func (s *State) GetExpiredTimes(tenant string) SignalTimes {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.getExpiredTimes(tenant)
}

// ListExpiredTimes returns GetExpiredTimes for each tenant that has had an expiry.
func (s *State) ListExpiredTimes() map[string]SignalTimes {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	timesByTenant := s.listExpiredTimes()
	for tenant := range s.ExpiredThrough {
		timesByTenant[tenant] = s.getExpiredTimes(tenant)
	}
	return timesByTenant
}

// GetExpiredThrough returns a time before which every signal of tenant has been past retention, or math.MinInt64 if no
// row was removed. It never decreases.
func (s *State) GetExpiredThrough(tenant string) int64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.getExpiredThrough(tenant)
}

// getRetainedFrom returns Snapshot.RetainedFrom. The result for a readable epoch never changes, and is zero before
// model.Version050.
//
// A signal with a shorter period than others counts as expired at that age whether or not a row was removed, because a
// backfill stores only the others there.
func (s *State) getRetainedFrom(epoch *Epoch, tenant string) SignalTimes {
	if epoch.ClusterVersion < model.Version050 {
		return SignalTimes{}
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	times := findFormerValue(s.SignalExpiries[tenant].History, epoch.Number, s.getExpiredTimes(tenant))
	periods := findFormerValue(s.RetentionHistory, epoch.Number, s.Retention).GetPeriods(tenant)
	for signal, period := range periods {
		if period < slices.Max(periods[:]) {
			times[signal] = max(times[signal], epoch.SealedAt-int64(period))
		}
	}
	return times.selectLater(SignalTimes{})
}

// HasExpired reports whether s can lack rows of signal from startNanos on because of retention.
func (s Snapshot) HasExpired(signal model.Signal, startNanos int64) bool {
	return max(startNanos, 0) < s.RetainedFrom[signal]
}

// FormatExpiredRange returns a noun phrase for the rows of signal that s can lack.
func (s Snapshot) FormatExpiredRange(signal model.Signal) string {
	return signal.String() + " before " + s.FormatRetainedFrom(signal)
}

// FormatRetainedFrom returns s.RetainedFrom of signal in RFC 3339, rounded up to a second.
func (s Snapshot) FormatRetainedFrom(signal model.Signal) string {
	return time.Unix(0, s.RetainedFrom[signal]+int64(time.Second)-1).UTC().Format(time.RFC3339)
}

// DescribeExpiry returns a sentence for users if s.HasExpired, and otherwise "".
func (s Snapshot) DescribeExpiry(signal model.Signal, startNanos int64) string {
	if !s.HasExpired(signal, startNanos) {
		return ""
	}
	return "The " + s.FormatExpiredRange(signal) + " have expired."
}

// GetReacceptedTimes returns the range of the times at which retention has removed rows of a tenant, but would keep
// new ones, as after its raise.
func (s *State) GetReacceptedTimes() (times model.TimeRange) {
	current := s.getScalars()
	retention := current.getRetention()
	for tenant := range current.ExpiredThrough {
		expiredTimes := current.getExpiredTimes(tenant)
		for signal, period := range retention.GetPeriods(tenant) {
			if start := max(current.RetentionTime, 0) - int64(period); start < expiredTimes[signal] {
				times = times.Union(model.TimeRange{Start: start, End: expiredTimes[signal]})
			}
		}
	}
	return times
}
