package ruler

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/config"
)

func TestAlertmanagerGetsAnOldStartOnlyInACatchUp(t *testing.T) {
	service := &Service{options: Options{Config: config.Rules{MaxWait: 150 * time.Second}}}
	for name, testCase := range map[string]struct{ lag, coverageLead, expectedAge time.Duration }{
		"watermarks":             {0, 0, 0},
		"estimated coverage":     {65 * time.Second, 2 * time.Second, 2 * time.Second},
		"after max_wait":         {150 * time.Second, -time.Hour, 0},
		"catch-up":               {140 * time.Second, 80 * time.Second, 80 * time.Second},
		"catch-up with max_wait": {10 * time.Minute, -time.Hour, 450 * time.Second},
	} {
		e := &evaluation{Service: service, inputs: inputs{coverageLead: testCase.coverageLead}, time: time.Unix(1e9, 0)}
		state, now := groupState{Rules: []ruleState{{Alerts: []alert{{FiredAt: e.time.UnixMilli()}}}}}, e.time.Add(testCase.lag)
		e.setDelays(state.Rules[0].Alerts, now)
		firing := state.listNotifications()[0].addDelay(now)
		if age := now.Sub(firing.StartsAt); age != testCase.expectedAge || !firing.RemoveDelay().StartsAt.Equal(e.time) {
			t.Errorf("%s: alert=%+v has age=%s, expected %s", name, firing, age, testCase.expectedAge)
		}
		// The resolution can follow at once.
		state.Rules[0].Alerts[0].ResolvedAt = e.time.Add(testCase.lag / 2).UnixMilli()
		resolved := state.listNotifications()[0].addDelay(now)
		if !resolved.StartsAt.Equal(firing.StartsAt) || resolved.EndsAt.After(now) || resolved.EndsAt.Before(resolved.StartsAt) {
			t.Errorf("%s: resolution=%+v of firing=%+v is invalid at time=%s", name, resolved, firing, now)
		}
		later := state.listNotifications()[0].addDelay(now.Add(time.Hour)).RemoveDelay()
		if !later.EndsAt.Equal(e.time.Add(testCase.lag / 2)) {
			t.Errorf("%s: a webhook has resolution=%+v, expected the times of the evaluations", name, later)
		}
	}
}
