package catalog

import (
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// The series that rules record have another signal, service or time than the rows from which they have their labels, and
// can have those under other names. An erasure therefore scans them once it knows the values of its rows.

// maxResultDelay is how long after a row the result of a rule is taken to come from it.
const maxResultDelay = 2 * time.Hour

// GetResultSelector returns a superset of the rows that rules have computed from those of e.
func (e *Erasure) GetResultSelector() *Selector {
	times := e.Selector.Times
	times.End = min(times.End, math.MaxInt64-int64(maxResultDelay)) + int64(maxResultDelay)
	return &Selector{Tenant: e.Selector.Tenant, Signals: []model.Signal{model.Metrics}, Times: times}
}

// GetScanSelector returns the selector of the latest scan of ErasingRows.
func (e *Erasure) GetScanSelector() *Selector {
	if e.MasksResults {
		return e.GetResultSelector()
	}
	return &e.Selector
}

// GetExpiredLogsEnd returns the time before which a result of a rule can come from logs of s that have expired, or
// math.MinInt64. expiredTimes is those of its tenant.
func (s *Selector) GetExpiredLogsEnd(expiredTimes SignalTimes) int64 {
	if !s.HasSignal(model.Logs) || expiredTimes[model.Logs] <= s.Times.Start {
		return math.MinInt64
	}
	return expiredTimes[model.Logs] + int64(maxResultDelay)
}

// IsLimited reports whether s lacks any signal, service or time of its tenant.
func (s *Selector) IsLimited() bool {
	return len(s.Signals) > 0 || len(s.Services) > 0 || s.Times != model.AllTime
}

func (c *contents) needsResultScan(erasure *Erasure) bool {
	selector := &erasure.Selector
	// Without a limit, the first scan has masked all that needs no key and no collected value.
	canHaveCopies := len(erasure.AttributeHashes) > 0 || len(erasure.SealedValues) > 0
	if selector.IsLimited() {
		canHaveCopies = erasure.MaskedRows > 0 || erasure.HasOmittedMatches ||
			selector.GetExpiredLogsEnd(c.getExpiredTimes(selector.Tenant)) > math.MinInt64
	}
	if c.ClusterVersion < model.Version060 || erasure.Phase != ErasingRows || erasure.MasksResults || !canHaveCopies {
		return false
	}
	ruleState := Selector{Tenant: RuleStateTenantPrefix + selector.Tenant, Times: model.AllTime}
	for _, part := range c.parts.byID.Scan {
		if ruleState.Matches(part) {
			return true
		}
	}
	return slices.ContainsFunc(c.RuleFiles, func(file RuleFile) bool { return file.Tenant == selector.Tenant })
}
