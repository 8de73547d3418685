package ruler

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// simulateRetention evaluates expression each hour with a retention of 48 hours, and returns the first and last hours
// at which it fires, or -1. isTrue gets the hour of an evaluation and the first hour that is retained.
func simulateRetention(t *testing.T, expression string, isTrue func(hour, retainedHour int) bool) (first, last int) {
	origin := time.Unix(1e9, 0)
	current := parseRuleSet(t, origin, "groups: [{name: a, rules: [{alert: A, expr: '"+expression+"'}]}]").groups[0]
	var alerts []alert
	first, last = -1, -1
	for hour := range 120 {
		e, rule := &evaluation{group: current, time: origin.Add(time.Duration(hour) * time.Hour)}, current.Rules[0]
		for _, signal := range model.Signals {
			e.snapshot.RetainedFrom[signal] = e.time.Add(-48 * time.Hour).UnixNano()
		}
		expandAlertsAt := func(timeMillis int64) (map[string]*alert, error) { //nolint:unparam // A callback.
			active := map[string]*alert{}
			if isTrue(int(time.UnixMilli(timeMillis).Sub(origin).Hours()), hour-48) {
				active[formatAlertKey(&alert{})] = &alert{}
			}
			return active, nil
		}
		active, _ := expandAlertsAt(e.time.UnixMilli())
		e.delayAbsenceAlerts(rule, alerts, active, false)
		alerts = advanceAlerts(rule, alerts, active, e.time.UnixMilli(), func(unresolved []*alert) {
			for _, other := range unresolved {
				if other.FirstFalseAt != 0 {
					other.WaitingFor = nil // As holdAlerts does without late origins.
				}
			}
			if err := e.holdExpiredAlerts(rule, unresolved, false, expandAlertsAt); err != nil {
				t.Fatal(err)
			}
		})
		if len(alerts) > 0 && alerts[len(alerts)-1].FiredAt != 0 && alerts[len(alerts)-1].ResolvedAt == 0 {
			if last = hour; first < 0 {
				first = hour
			}
		}
	}
	return first, last
}

func TestExpiryNeitherFiresNorResolvesAnAlert(t *testing.T) {
	// The only record is just after hour 0.
	isPresent := func(hour, retainedHour int) bool { return hour < 73 && retainedHour <= 0 }
	isAbsent := func(hour, retainedHour int) bool { return !isPresent(hour, retainedHour) }
	isTemporary := func(hour, _ int) bool { return hour >= 10 && hour <= 20 }
	for _, testCase := range []struct {
		expression  string
		isTrue      func(hour, retainedHour int) bool
		first, last int
	}{
		{`absent_over_time(backups[3d])`, isAbsent, 73, 119},
		{`absent_over_time({app="a"} |= "done" [3d])`, isAbsent, 73, 119},
		{`sum(increase(backups_total[3d])) == 0`, isAbsent, 73, 119},
		{`(sum(count_over_time({app="a"} |= "done" [3d])) or vector(0)) < 1`, isAbsent, 73, 119},
		{`up unless up offset 3d`, func(int, int) bool { return true }, -1, -1},
		{`count_over_time({app="a"} |= "panic" [3d]) > 0`, isPresent, 0, 72},
		// Expiry has no part in these changes.
		{`absent_over_time(backups[1d])`, isTemporary, 10, 20},
		{`increase(errors_total[3d]) > 5`, isTemporary, 10, 20},
		{`avg_over_time(up[3d]) < 0.9`, isTemporary, 10, 20},
		{`sum(rate(successes_total[3d])) / sum(rate(requests_total[3d])) < 0.9`, isTemporary, 10, 20},
		{`absent_over_time(backups[3d]) or errors > 5`, isTemporary, 10, 20},
	} {
		if first, last := simulateRetention(t, testCase.expression, testCase.isTrue); first != testCase.first || last != testCase.last {
			t.Errorf("%s fires from hour %d through %d, expected %d and %d", testCase.expression, first, last, testCase.first, testCase.last)
		}
	}
}
