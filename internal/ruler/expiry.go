package ruler

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql"

	"github.com/epochstore/epochstore/internal/ruler/rulefile"
)

// A range above the retention loses records that are still within it. If further records can change a condition in only
// one direction, the present records decide it for a later time too: an evaluation at that time reads a subset of the
// records of every evaluation until then. Such a projection is kept in the state as a time, and replaces the result
// while the range reaches expired times.

// expiryProjection is the projection of one alerting rule in one evaluation.
type expiryProjection struct {
	*evaluation
	rule *rulefile.Rule
	// direction is that of rulefile.FindMonotonicity, or zero if no range exceeds its retention.
	direction rulefile.Direction
	// horizon is the query time at which the longest range starts with the oldest records that are retained now.
	horizon time.Time
}

func (e *evaluation) newExpiryProjection(rule *rulefile.Rule) expiryProjection {
	projection, periods := expiryProjection{evaluation: e, rule: rule}, e.options.Control.State().GetRetention().GetPeriods(e.group.tenant)
	var excess time.Duration
	for _, selector := range rule.Selectors {
		if period := periods[selector.Signal]; period > 0 {
			excess = max(excess, selector.Range-period)
		}
	}
	if interval := e.group.Interval; excess > 0 {
		projection.direction = rulefile.FindMonotonicity(rule, e.options.PromQL.GetParser())
		projection.horizon = e.getQueryTime().Add((excess + interval - 1).Truncate(interval))
	}
	return projection
}

// isDecided reports whether a projection through untilMillis replaces the result of the remaining records.
func (p expiryProjection) isDecided(untilMillis int64) bool {
	return p.getQueryTime().UnixMilli() <= untilMillis && readsExpiredTimes(p.rule, p.snapshot, p.getQueryTime())
}

// projectAbsence returns the corrected result of a rule that records can only make false, and its ruleState.FalseUntil.
// A failure of the projection keeps previousUntil.
func (p expiryProjection) projectAbsence(ctx context.Context, samples promql.Vector, previousUntil int64) (promql.Vector, int64) {
	switch {
	case p.direction >= 0:
		return samples, 0
	case len(samples) == 0:
		if projected, err := p.runRuleQueryAt(ctx, p.rule, p.horizon); err == nil && len(projected) == 0 {
			return nil, max(previousUntil, p.horizon.UnixMilli())
		}
	case p.isDecided(previousUntil):
		return nil, previousUntil
	}
	return samples, previousUntil
}

// projectPresence returns active with the alerts of previous that expired records keep true, and sets alert.TrueUntil.
// A failure of the projection keeps the previous times.
func (p expiryProjection) projectPresence(ctx context.Context, active map[string]*alert, previous []alert) map[string]*alert {
	if p.direction <= 0 {
		return active
	}
	if len(active) == 0 {
		active = map[string]*alert{}
	} else if samples, err := p.runRuleQueryAt(ctx, p.rule, p.horizon); err == nil {
		withoutAnnotations := *p.rule
		withoutAnnotations.Annotations = nil
		projected, _ := p.expandKnownAlerts(ctx, &withoutAnnotations, samples, slices.Collect(maps.Values(active)))
		for key := range projected {
			active[key].TrueUntil = p.horizon.UnixMilli()
		}
	}
	for index := range previous {
		earlier := &previous[index]
		if earlier.ResolvedAt != 0 {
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

// clearProjections is for the previous state of a rule whose expression has changed. It does not modify s.Alerts in place.
func (s *ruleState) clearProjections() {
	s.FalseUntil, s.Alerts = 0, slices.Clone(s.Alerts)
	for index := range s.Alerts {
		s.Alerts[index].TrueUntil = 0
	}
}
