package ruler

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/rules"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/ruler/rulefile"
)

// listEditedAlerts returns, by formatAlertKey, the unresolved alerts of the rules of previous that an edit has changed.
func (g *group) listEditedAlerts(previous *groupState) map[string]alert {
	queries, edited := map[string]string{}, map[string]alert{}
	for index, key := range g.listRuleKeys() {
		queries[key] = g.Rules[index].Expr
	}
	for _, rule := range previous.Rules {
		for _, current := range rule.Alerts {
			if queries[rule.Key] != rule.Query && current.ResolvedAt == 0 {
				edited[formatAlertKey(&current)] = current
			}
		}
	}
	return edited
}

// continueEditedAlerts returns previous with each of edited that is in active, so that the alert keeps its start.
func continueEditedAlerts(edited map[string]alert, previous []alert, active map[string]*alert) []alert {
	if len(edited) == 0 {
		return previous
	}
	isUnresolved := indexUnresolvedAlerts(previous)
	previous = slices.Clip(previous) // It is immutable.
	for key := range active {
		if earlier, exists := edited[key]; exists && !isUnresolved[key] {
			previous = append(previous, earlier)
		}
	}
	return previous
}

// endRule ends the alerts and series of a rule that has left the group, except those that another rule continues.
func (e *evaluation) endRule(ctx context.Context, state *groupState, removed ruleState) error {
	markers, err := listStaleMarkers(removed.Samples, e.series, e.getQueryTime().UnixMilli())
	e.staleMarkers = append(e.staleMarkers, slices.DeleteFunc(markers, e.listMovedSeries(ctx, markers).contains)...)
	removed.Samples, removed.Error = nil, ""
	moved, movedErr := e.findMovedAlerts(ctx, removed.Alerts)
	if movedErr != nil {
		return movedErr
	}
	removed.Alerts = endAlerts(removed.Alerts, moved, state.Time)
	if removed.Alerts = e.pruneAlerts(removed.Alerts, false); len(removed.Alerts) > 0 {
		state.Rules = append(state.Rules, removed)
	}
	return err
}

// endAlerts takes the result of findMovedAlerts. An alert that is pending elsewhere fires until that fires or ends.
func endAlerts(alerts []alert, moved map[string]rules.AlertState, timeMillis int64) []alert {
	alerts = slices.DeleteFunc(slices.Clone(alerts), func(current alert) bool {
		return current.ResolvedAt == 0 && moved[formatAlertKey(&current)] == rules.StateFiring
	})
	return advanceAlerts(&rulefile.Rule{}, alerts, nil, timeMillis, func(unresolved []*alert) {
		for _, current := range unresolved {
			if current.WaitingFor = nil; moved[formatAlertKey(current)] == rules.StatePending {
				current.WaitingFor = []string{"its rule in another group"}
			}
		}
	})
}

// findMovedAlerts returns, by formatAlertKey, the state that other groups have for the firing ones of alerts. It is
// pending for a group that can have the alert, and that has not answered, or not yet evaluated its last edit, or
// whose keep_firing_for still applies.
func (e *evaluation) findMovedAlerts(ctx context.Context, alerts []alert) (map[string]rules.AlertState, error) {
	alerts = slices.DeleteFunc(slices.Clone(alerts), func(other alert) bool {
		return other.getState() != rules.StateFiring
	})
	var candidates []*group
	for _, other := range e.group.set.groups {
		if other.key != e.group.key && slices.ContainsFunc(alerts, other.canHaveAlert) {
			candidates = append(candidates, other)
		}
	}
	ctx, request := admission.StartChild(ctx)
	defer request.Finish()
	statuses, err := e.fetchStatuses(ctx, e.group.tenant, candidates)
	if err != nil {
		return nil, err
	}
	moved := map[string]rules.AlertState{}
	for _, other := range candidates {
		state, isAwaited := &groupState{}, true
		if status := statuses[other.key]; status != nil {
			state = &status.State
			isAwaited = !other.hasEvaluatedEdit(state) &&
				e.getTime().Before(other.updatedAt.Add(other.Interval+e.options.Config.MaxWait+upstreamTimeout))
		}
		for _, current := range alerts {
			if isAwaited && other.canHaveAlert(current) || other.keepsFiring(current, e.time) {
				key := formatAlertKey(&current)
				moved[key] = max(moved[key], rules.StatePending)
			}
		}
		rulesByKey := state.indexRules()
		for _, ruleKey := range other.listRuleKeys() { // Its removed rules could be waiting for this group.
			for _, current := range rulesByKey[ruleKey].Alerts {
				key := formatAlertKey(&current)
				moved[key] = max(moved[key], current.getState())
			}
		}
	}
	return moved, nil
}

// hasEvaluatedEdit reports whether state is a result of the current rules of g. Its owner learns of them with a delay.
func (g *group) hasEvaluatedEdit(state *groupState) bool {
	byKey := state.indexRules()
	return state.Time > g.updatedAt.Add(reconcileInterval).UnixMilli() &&
		!slices.ContainsFunc(g.listRuleKeys(), func(key string) bool { return byKey[key].Key == "" })
}

// canHaveAlert reports whether a rule of g can produce current.
func (g *group) canHaveAlert(current alert) bool {
	return slices.ContainsFunc(g.Rules, current.matchesRule)
}

// keepsFiring reports whether the condition of current has ended within the keep_firing_for of its rule in g. That
// group cannot learn of the alert from its own evaluations.
func (g *group) keepsFiring(current alert, now time.Time) bool {
	return current.KeepFiringSince != 0 && slices.ContainsFunc(g.Rules, func(rule *rulefile.Rule) bool {
		return current.matchesRule(rule) &&
			now.Sub(time.UnixMilli(current.KeepFiringSince)) < time.Duration(rule.KeepFiringFor)
	})
}

// matchesRule reports whether rule has the name of a, and no constant label that differs.
func (a *alert) matchesRule(rule *rulefile.Rule) bool {
	if rule.Alert != a.Labels[labels.AlertName] {
		return false
	}
	for name, text := range rule.Labels {
		if !isTemplate(text) && text != a.Labels[name] {
			return false
		}
	}
	return true
}

// listMovedSeries returns the series that the rules of other groups now record, for those that can have one of markers.
func (e *evaluation) listMovedSeries(ctx context.Context, markers promql.Vector) seriesSet {
	moved := seriesSet{}
	if len(markers) == 0 {
		return moved
	}
	for _, source := range e.group.set.producers[markers[0].Metric.Get(nameLabel)] {
		if source.group.key == e.group.key || !slices.ContainsFunc(markers, source.canRecordSeries) {
			continue
		}
		// After an error the series ends, and resumes with that group's next sample, as in Prometheus.
		samples, _ := e.recordSamples(ctx, source.rule)
		for _, sample := range samples {
			moved.add(sample)
		}
	}
	return moved
}

// canRecordSeries is false if the constant labels of the rule, or each of its selectors, contradict sample.
func (p producer) canRecordSeries(sample promql.Sample) bool {
	for name, value := range p.rule.Labels {
		if sample.Metric.Get(name) != value {
			return false
		}
	}
	if len(p.rule.Selectors) == 0 || p.rule.CreatesLabels {
		return true
	}
	return slices.ContainsFunc(p.rule.Selectors, func(selector rulefile.Selector) bool {
		return !slices.ContainsFunc(selector.Matchers, func(matcher *labels.Matcher) bool {
			value := sample.Metric.Get(matcher.Name)
			return matcher.Name != nameLabel && value != "" && p.rule.Labels[matcher.Name] == "" && !matcher.Matches(value)
		})
	})
}
