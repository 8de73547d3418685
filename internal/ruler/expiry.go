package ruler

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql"

	"github.com/epochstore/epochstore/internal/redact"
	"github.com/epochstore/epochstore/internal/ruler/rulefile"
)

// A range above the retention loses records that are still within it. If further records can change a condition in only
// one direction, the present records decide it for a later time too: an evaluation at that time reads a subset of the
// records of every evaluation until then. Such a projection is kept in the state as a time, and replaces the result
// once those records can have expired.

// expiryProjection is the projection of one alerting rule in one evaluation.
type expiryProjection struct {
	*evaluation
	rule *rulefile.Rule
	// direction is that of rulefile.FindMonotonicity, or zero if no range exceeds its retention. It affects only new
	// projections, so the stored ones outlast a change of the retention.
	direction rulefile.Direction
	// horizon is the query time at which the longest range starts with the oldest records that outlast the next evaluation.
	horizon time.Time
}

func (e *evaluation) newExpiryProjection(rule *rulefile.Rule) expiryProjection {
	projection, interval := expiryProjection{evaluation: e, rule: rule}, e.group.Interval
	// The current policy can be shorter than the one that still applies in its grace period.
	periods := e.options.Control.State().GetRetention().Current.GetPeriods(e.group.tenant)
	var excess time.Duration
	for _, selector := range rule.Selectors {
		if period := periods[selector.Signal]; 0 < period && period < selector.Range {
			excess = max(excess, selector.Range-period+min(interval+e.options.Config.MaxWait+upstreamTimeout, period/2))
		}
	}
	if excess > 0 {
		projection.direction = rulefile.FindMonotonicity(rule, e.options.PromQL.GetParser())
		projection.horizon = e.getQueryTime().Add((excess + interval - 1).Truncate(interval))
	}
	return projection
}

// isDecided reports whether a projection through untilMillis replaces the result of the remaining records. While none of
// its own records can have expired, only a change of them, as by an erasure, can contradict it.
func (p expiryProjection) isDecided(untilMillis int64) bool {
	return p.getQueryTime().UnixMilli() <= untilMillis && readsExpiredTimes(p.rule, p.snapshot, time.UnixMilli(untilMillis))
}

// projectAbsence returns the corrected result of a rule that records can only make false, and its ruleState.FalseUntil.
// A failure of the projection keeps previousUntil.
func (p expiryProjection) projectAbsence(ctx context.Context, samples promql.Vector, previousUntil int64) (promql.Vector, int64) {
	if len(samples) > 0 && !p.isDecided(previousUntil) {
		return samples, 0
	}
	if len(samples) == 0 && p.direction < 0 {
		if projected, err := p.runRuleQueryAt(ctx, p.rule, p.horizon); err == nil && len(projected) == 0 {
			return nil, max(previousUntil, p.horizon.UnixMilli())
		}
	}
	return nil, previousUntil
}

// projectPresence returns active with the alerts of previous that expired records keep true, and sets alert.TrueUntil.
// A failure of the projection keeps the previous times.
func (p expiryProjection) projectPresence(ctx context.Context, active map[string]*alert, previous []alert) map[string]*alert {
	if len(active) == 0 {
		active = map[string]*alert{}
	} else if p.direction > 0 {
		samples, _ := p.runRuleQueryAt(ctx, p.rule, p.horizon)
		withoutAnnotations := *p.rule
		withoutAnnotations.Annotations = nil
		projected, _ := p.expandKnownAlerts(ctx, &withoutAnnotations, samples, slices.Collect(maps.Values(active)))
		for key := range projected {
			active[key].TrueUntil = p.horizon.UnixMilli()
		}
	}
	for index := range previous {
		earlier := &previous[index]
		if earlier.ResolvedAt != 0 || earlier.TrueUntil == 0 {
			continue
		}
		if key := formatAlertKey(earlier); active[key] != nil {
			active[key].TrueUntil = max(active[key].TrueUntil, earlier.TrueUntil)
		} else if p.isDecided(earlier.TrueUntil) {
			active[key] = &alert{
				Labels: earlier.Labels, Annotations: earlier.Annotations, Value: earlier.Value,
				LastTrueAt: earlier.LastTrueAt, TrueUntil: earlier.TrueUntil,
			}
		}
	}
	return active
}

// removeMaskedProjections removes from active the alerts that only a projection keeps, if one of maskers changes their
// labels, and masks the annotations of the others. No query replaces their values by masks, and an erasure reloads the
// masked state only at its end.
func removeMaskedProjections(maskers []*redact.Masker, active map[string]*alert) {
	for key, current := range active {
		if current.LastTrueAt == 0 {
			continue
		}
		masked := alert{Labels: current.Labels, Annotations: maps.Clone(current.Annotations)}
		for _, masker := range maskers {
			masked.maskValues(masker.ForResult(current.LastTrueAt * int64(time.Millisecond)))
		}
		if current.Annotations = masked.Annotations; !maps.Equal(masked.Labels, current.Labels) {
			delete(active, key)
		}
	}
}

// clearProjections is for the previous state of a rule whose expression has changed. It does not modify s.Alerts in place.
func (s *ruleState) clearProjections() {
	s.FalseUntil, s.Alerts = 0, slices.Clone(s.Alerts)
	for index := range s.Alerts {
		s.Alerts[index].TrueUntil = 0
	}
}
