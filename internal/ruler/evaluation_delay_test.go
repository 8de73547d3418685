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

// The group is 150 s behind at the firings of a and b, and has caught up 10 s later.
func TestResolutionInACatchUpKeepsTheDelayOfItsFiring(t *testing.T) {
	now := time.UnixMilli(161_000)
	delivery, annotator, alertmanager := newTestDelivery()
	delivery.getTime = func() time.Time { return now }
	newAlert := func(name string, firedAt, resolvedAt int64, delay time.Duration) alert {
		return alert{Labels: map[string]string{"alertname": name}, FiredAt: firedAt, ResolvedAt: resolvedAt, Delay: delay}
	}
	alerts := []alert{newAlert("a", 1000, 71_000, 150*time.Second), newAlert("b", 1000, 0, 150*time.Second), newAlert("c", 66_000, 71_000, 0)}
	(&evaluation{time: time.UnixMilli(71_000)}).setDelays(alerts, now)
	state := groupState{Time: 160_000, Rules: []ruleState{{Alerts: append(alerts, newAlert("a", 150_000, 0, 0))}}}
	sendState := func(count int) (delay time.Duration) {
		for range count {
			delay = delivery.Send(t.Context(), state.listNotifications(), convertMillis(state.Time))
		}
		return delay
	}
	if delay := sendState(3); delay != pendingResendInterval {
		t.Errorf("delay=%s while a resolution waits, expected %s", delay, pendingResendInterval)
	}
	alertmanager.expectCalls(t, "[a+1000 b+1000 c+66000]", "[a+1000 b+1000 c-71000]", "[a+1000 b+1000 c-71000]")
	if expected := "[a+1000 a-71000 a+150000 b+1000 c+66000 c-71000]"; annotator.calls[0] != expected {
		t.Errorf("the incidents got %s, expected %s", annotator.calls[0], expected)
	}

	state.Backlog = findBacklog(state.listNotifications(), delivery.getDelivered())
	delivery = &Delivery{post: delivery.post, annotate: delivery.annotate, getTime: delivery.getTime, delivered: state.getDelivered()}
	sendState(1) // The next owner waits too.
	now = time.UnixMilli(221_000)
	if delay := sendState(2); delay != ResendInterval {
		t.Errorf("delay=%s after the delivery, expected %s", delay, ResendInterval)
	}
	alertmanager.expectCalls(t, "[a+1000 b+1000 c-71000]", "[a-71000 b+1000 c-71000]", "[a+150000 b+1000 c-71000]")
}

func TestAlertsAreNotShiftedBeforeFinalization(t *testing.T) {
	service := &Service{options: Options{Config: config.Rules{MaxWait: 150 * time.Second}}}
	for canRollBack, expectedDelay := range map[bool]time.Duration{true: 0, false: time.Minute} {
		e := &evaluation{Service: service, time: time.Unix(1e9, 0), isUnshifted: canRollBack}
		alerts := []alert{{FiredAt: e.time.UnixMilli()}}
		if e.setDelays(alerts, e.time.Add(time.Minute)); alerts[0].Delay != expectedDelay {
			t.Errorf("can_roll_back=%v gives delay=%s, expected %s", canRollBack, alerts[0].Delay, expectedDelay)
		}
	}
}
