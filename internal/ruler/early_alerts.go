package ruler

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/ruler/rulefile"
)

// A group waits for the coverage of each time. If late records can only add alerts to a rule, what is true of the
// present records is final. While the group waits, it previews such rules at its later times, and commits their firings
// as groupState.EarlyRules. The evaluation of that time replaces an early alert by its own, or else resolves it.

const (
	// minPreviewWait is the wait for coverage from which a preview is worth its queries.
	minPreviewWait = time.Second
	// The newest time is previewed at each previewInterval until previewPeriod after it, as its last records arrive.
	previewInterval, previewPeriod = 5 * time.Second, 12 * time.Second
	// maxPreviewCount bounds the times of one preview. It omits the earlier ones.
	maxPreviewCount = 16
)

// activeTimes has, by the hash of a rule's key and an alert's labels, the first of the consecutive previewed times at
// which the condition is true, in Unix milliseconds.
type activeTimes map[xxh3.Uint128]int64

// preview is the progress of the previews of one version of a group.
type preview struct {
	group       *group
	ruleIndexes []int     // Of the rules that late records can only make true.
	time, ranAt time.Time // The last previewed time, and the wall time of that preview.
	// active is of time, and previous of the time before.
	active, previous activeTimes
}

func (r *runner) newPreview(current *group) preview {
	result := preview{group: current, time: time.Unix(0, 0)}
	for index, rule := range current.Rules {
		if rule.Alert != "" && rulefile.FindMonotonicity(rule, r.options.PromQL.GetParser()) > 0 {
			result.ruleIndexes = append(result.ruleIndexes, index)
		}
	}
	return result
}

// fireEarlyAlerts previews the due times from pendingTime on, for whose coverage current waits. It returns the delay
// before the next preview.
func (r *runner) fireEarlyAlerts(
	ctx context.Context, current *group, snapshot catalog.Snapshot, pendingTime time.Time,
) (delay time.Duration, _ error) {
	if r.preview.group != current {
		r.preview = r.newPreview(current)
	}
	p, now := &r.preview, r.getTime()
	// A node of release 0.6.0 would drop an early alert without its resolution.
	if len(p.ruleIndexes) == 0 || snapshot.Epoch.ClusterVersion < model.Version070 {
		return maxPollInterval, nil
	}
	next := current.getTimeAfter(p.time)
	if oldest := current.getTimeAfter(now.Add(-maxPreviewCount * current.Interval)); next.Before(oldest) || next.Before(pendingTime) {
		next, p.active = pendingTime, nil
		if next.Before(oldest) {
			next = oldest
		}
	} else if next.After(now) && p.ranAt.Sub(p.time) < previewPeriod && now.Sub(p.ranAt) >= previewInterval &&
		!p.time.Before(pendingTime) {
		next, p.active = p.time, p.previous
	}
	for ; !next.After(now); next = current.getTimeAfter(next) {
		e := &evaluation{Service: r.Service, inputs: inputs{snapshot: snapshot}, group: current, time: next}
		state, err := r.evaluate(ctx, e, func(ctx context.Context, committed *groupState) (*groupState, error) {
			return e.previewRules(ctx, p, committed, pendingTime)
		})
		if err == nil && state != nil {
			err = r.commitEarlyAlerts(ctx, current, state)
		}
		if err != nil {
			return 0, err
		}
	}
	return min(next.Sub(now), previewInterval), nil
}

// previewRules advances p to e.time. It returns committed with the new early alerts, or nil without any. A rule that
// fails is left to the evaluation.
func (e *evaluation) previewRules(
	ctx context.Context, p *preview, committed *groupState, pendingTime time.Time,
) (state *groupState, _ error) {
	p.previous, p.active, p.time, p.ranAt = p.active, activeTimes{}, e.time, e.getTime()
	keys, rulesByKey, isFiring := e.group.listRuleKeys(), committed.indexRules(), map[string]bool{}
	for _, rule := range committed.listAllRules() {
		for _, current := range rule.Alerts {
			if current.FiredAt != 0 && current.ResolvedAt == 0 {
				isFiring[formatAlertKey(&current)] = true
			}
		}
	}
	e.freeBytes -= committed.getSizeBytes()
	for _, index := range p.ruleIndexes {
		rule, key := e.group.Rules[index], keys[index]
		pendingSince := map[string]int64{}
		for _, current := range rulesByKey[key].Alerts {
			if current.ResolvedAt == 0 && current.FirstFalseAt == 0 && rulesByKey[key].Query == rule.Expr {
				pendingSince[formatAlertKey(&current)] = current.ActiveAt
			}
		}
		alerts, err := e.expandEarlyAlerts(ctx, rule, func(alertKey string) (activeAt int64, isDue bool) {
			hash := xxh3.HashString128(key + alertKey)
			activeAt = cmp.Or(p.previous[hash], e.time.UnixMilli())
			if p.active[hash] = activeAt; activeAt <= pendingTime.UnixMilli() { // The previews join the evaluations.
				activeAt = cmp.Or(pendingSince[alertKey], pendingTime.UnixMilli())
			}
			return activeAt, !isFiring[alertKey] && e.time.UnixMilli()-activeAt >= time.Duration(rule.For).Milliseconds()
		})
		if err == nil && len(alerts) > 0 {
			state = new(*cmp.Or(state, committed))
			state.EarlyRules = append(slices.Clip(state.EarlyRules), ruleState{Key: key, Query: rule.Expr, Alerts: alerts})
			e.freeBytes -= state.EarlyRules[len(state.EarlyRules)-1].getSizeBytes()
		}
	}
	return state, ctx.Err()
}

// expandEarlyAlerts calls checkAlert with each alert that rule has at e.time, and returns those that are due, as firing.
func (e *evaluation) expandEarlyAlerts(
	ctx context.Context, rule *rulefile.Rule, checkAlert func(alertKey string) (activeAt int64, isDue bool),
) (alerts []alert, _ error) {
	samples, err := e.runRuleQuery(ctx, rule)
	if err != nil {
		return nil, err
	}
	withoutAnnotations := *rule
	withoutAnnotations.Annotations = nil
	active, err := e.expandAlerts(ctx, &withoutAnnotations, samples, e.newAlertQuota(nil))
	maps.DeleteFunc(active, func(key string, current *alert) (isOmitted bool) {
		var isDue bool
		current.ActiveAt, isDue = checkAlert(key)
		return !isDue || current.Labels[overflowLabel] != ""
	})
	if err != nil || len(active) == 0 {
		return nil, err
	}
	expanded, err := e.expandKnownAlerts(ctx, rule, samples, slices.Collect(maps.Values(active)))
	for _, key := range slices.Sorted(maps.Keys(expanded)) {
		current, timeMillis := expanded[key], e.time.UnixMilli()
		current.ActiveAt, current.FiredAt, current.LastTrueAt = active[key].ActiveAt, timeMillis, timeMillis
		current.Fingerprints = []uint32{e.ComputeFingerprint(current.Labels)}
		alerts = append(alerts, *current)
	}
	e.setDelays(alerts, e.getTime())
	return alerts, err
}

// advanceEarlyRules sets state.EarlyRules from those of the previous state, once state.Rules are evaluated.
func (e *evaluation) advanceEarlyRules(state *groupState, previous []ruleState) {
	if len(previous) == 0 {
		return
	}
	firingAlerts, hasFailed := map[string]*alert{}, map[string]bool{}
	for _, rule := range state.Rules {
		hasFailed[rule.Key] = rule.Error != ""
		for index := range rule.Alerts {
			if current := &rule.Alerts[index]; current.FiredAt != 0 && current.ResolvedAt == 0 {
				firingAlerts[formatAlertKey(current)] = current
			}
		}
	}
	for _, rule := range previous {
		var alerts []alert
		for _, early := range rule.Alerts {
			confirmed, isDue := firingAlerts[formatAlertKey(&early)], early.FiredAt <= state.Time
			if early.ResolvedAt == 0 && confirmed != nil && confirmed.FiredAt == state.Time { // Alertmanager keeps its start.
				confirmed.Delay = max(time.Duration(early.FiredAt-state.Time)*time.Millisecond+early.Delay, 0)
				confirmed.KnownAt = early.KnownAt
			}
			switch {
			case early.ResolvedAt != 0:
			case confirmed != nil && isDue:
				continue
			case state.IsDeleted || isDue && !hasFailed[rule.Key]: // An edit, an erasure or a loss has changed the result.
				early.ResolvedAt = max(state.Time, early.FiredAt+1)
			}
			if e.isRequired(&early) {
				alerts = append(alerts, early)
			}
		}
		if rule.Alerts = alerts; len(alerts) > 0 {
			state.EarlyRules = append(state.EarlyRules, rule)
		}
	}
}

// listShownAlerts returns the alerts of rule with its unresolved early ones, which replace the pending ones.
func (s *groupState) listShownAlerts(rule ruleState) []alert {
	alerts := rule.Alerts
	for _, earlyRule := range s.EarlyRules {
		for _, early := range earlyRule.Alerts {
			hasLabels := func(other alert) bool { return other.ResolvedAt == 0 && maps.Equal(other.Labels, early.Labels) }
			if earlyRule.Key == rule.Key && early.ResolvedAt == 0 {
				alerts = append(slices.DeleteFunc(slices.Clone(alerts), hasLabels), early)
			}
		}
	}
	return alerts
}
