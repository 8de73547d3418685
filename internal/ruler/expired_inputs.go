package ruler

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/ruler/rulefile"
)

// Expired records are missing, not absent. If their removal can have changed a condition, the alert keeps its state
// until the rule's ranges have passed the times that had expired by then.

const expiredRecordsName = "records of its range that have expired"

// findExpiryDelay returns the time until the range of selector begins after all records that have expired. It is not
// positive if the range has none.
func (e *evaluation) findExpiryDelay(selector rulefile.Selector) time.Duration {
	length := selector.Range
	if selector.Signal == model.Metrics && selector.Range == selector.Offset {
		length += rulefile.LookbackDelta
	}
	startTime := e.getQueryTime().Add(-length)
	if !e.snapshot.HasExpired(selector.Signal, startTime.UnixNano()) {
		return 0
	}
	return time.Unix(0, e.snapshot.RetainedFrom[selector.Signal]).Sub(startTime)
}

// delayAbsenceAlerts sets UndecidedUntil of those of active that do not fire, and that expiry can have caused.
func (e *evaluation) delayAbsenceAlerts(rule *rulefile.Rule, previous []alert, active map[string]*alert, isEdited bool) {
	var delay time.Duration
	isWhollyExpired := false // Such a range never shows the records, so waiting decides nothing.
	for _, selector := range rule.Selectors {
		if selector.DetectsAbsence {
			delay = max(delay, e.findExpiryDelay(selector))
			isWhollyExpired = isWhollyExpired ||
				e.snapshot.HasExpired(selector.Signal, e.getQueryTime().Add(-selector.Offset).UnixNano())
		}
	}
	if delay <= 0 {
		return
	}
	for _, current := range active {
		current.UndecidedUntil = e.time.Add(delay).UnixMilli()
	}
	for index := range previous {
		earlier := &previous[index]
		switch current := active[formatAlertKey(earlier)]; {
		case current == nil || earlier.ResolvedAt != 0:
		case earlier.FiredAt != 0:
			current.UndecidedUntil = 0
		case !isWhollyExpired && !isEdited:
			current.UndecidedUntil = earlier.UndecidedUntil
		}
	}
}

// holdExpiredAlerts sets WaitingFor of those of unresolved whose condition has become false through expiry: without
// the expired records, it would not have been true at its last true evaluation either. expandAlertsAt repeats that.
func (e *evaluation) holdExpiredAlerts(
	rule *rulefile.Rule, unresolved []*alert, isEdited bool, expandAlertsAt func(timeMillis int64) (map[string]*alert, error),
) (err error) {
	var delay time.Duration
	for _, selector := range rule.Selectors {
		if !selector.DetectsAbsence { // Only records that have arrived late make that false.
			delay = max(delay, e.findExpiryDelay(selector))
		}
	}
	activeByTime, timeMillis := map[int64]map[string]*alert{}, e.time.UnixMilli()
	for _, current := range unresolved {
		if current.FirstFalseAt == 0 {
			continue
		}
		if current.FirstFalseAt == timeMillis || isEdited {
			current.UndecidedUntil = 0
		}
		if current.FirstFalseAt == timeMillis && !isEdited && delay > 0 {
			if _, isKnown := activeByTime[current.LastTrueAt]; !isKnown {
				if activeByTime[current.LastTrueAt], err = expandAlertsAt(current.LastTrueAt); err != nil {
					return err
				}
			}
			if activeByTime[current.LastTrueAt][formatAlertKey(current)] == nil {
				current.UndecidedUntil = e.time.Add(delay).UnixMilli()
			}
		}
		if current.UndecidedUntil > timeMillis {
			current.WaitingFor = append(current.WaitingFor, expiredRecordsName)
		}
	}
	return nil
}

// expandEarlierAlerts is expandAlerts for the evaluation of rule at timeMillis, with the present records.
func (e *evaluation) expandEarlierAlerts(
	ctx context.Context, rule *rulefile.Rule, previous []alert, timeMillis int64,
) (map[string]*alert, error) {
	earlier := *e
	earlier.time = time.UnixMilli(timeMillis)
	samples, err := earlier.runRuleQuery(ctx, rule)
	if err != nil {
		return nil, err
	}
	return earlier.expandAlerts(ctx, rule, samples, e.newAlertQuota(previous))
}
