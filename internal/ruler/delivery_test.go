package ruler

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/knownbugtest"
)

func TestStalledAnnotatorDelaysANotificationOnlyByItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isStalled bool
		var actual map[string]string
		delivery := Delivery{
			getTime: time.Now,
			post: func(_ context.Context, _ string, alerts []Notification) error {
				actual = alerts[0].Annotations
				return nil
			},
			annotate: func(ctx context.Context, _ string, _ []Notification) ([]map[string]string, bool, error) {
				if isStalled {
					<-ctx.Done()
				}
				return []map[string]string{{"cause": "ledger", "summary": "ignored"}}, false, ctx.Err()
			},
		}
		plain, annotated := map[string]string{"summary": "own"}, map[string]string{"summary": "own", "cause": "ledger"}
		for index, expected := range []map[string]string{plain, annotated, annotated} {
			isStalled, actual = index != 1, nil
			startTime := time.Now()
			delivery.Send(t.Context(), []Notification{{Annotations: plain}}, startTime)
			if delay := time.Since(startTime); delay > annotationTimeout || !maps.Equal(actual, expected) {
				t.Errorf("notification %d has annotations=%v after delay=%s, expected %v", index, actual, delay, expected)
			}
		}
	})
}

func newEpisode(name string, startMillis, endMillis int64) Notification {
	return Notification{
		Labels: map[string]string{"alertname": name}, StartsAt: convertMillis(startMillis), EndsAt: convertMillis(endMillis),
	}
}

// destination records each call as the transitions that it has, such as a+1 for a firing, a-2 for a resolution, and a!1
// for the alert of missed episodes.
type destination struct {
	calls []string
	err   error
}

func (d *destination) receiveAlerts(_ context.Context, _ string, alerts []Notification) error {
	var transitions []string
	for _, alert := range alerts {
		sign := map[bool]string{true: "+", false: "-"}[alert.EndsAt.IsZero()]
		if alert.Labels[MissedLabel] != "" {
			sign = "!"
		}
		transitions = append(transitions, fmt.Sprint(alert.Labels["alertname"], sign, alert.getTransitionTime()))
	}
	if d.err == nil {
		d.calls = append(d.calls, fmt.Sprint(transitions))
	}
	return d.err
}

func (d *destination) expectCalls(t *testing.T, expected ...string) {
	t.Helper()
	if !slices.Equal(d.calls, expected) {
		t.Errorf("calls=%v, expected %v", d.calls, expected)
	}
	d.calls = nil
}

func newTestDelivery() (_ *Delivery, annotator, alertmanager *destination) {
	annotator, alertmanager = &destination{}, &destination{}
	annotate := func(ctx context.Context, tenant string, alerts []Notification) ([]map[string]string, bool, error) {
		return make([]map[string]string, len(alerts)), false, annotator.receiveAlerts(ctx, tenant, alerts)
	}
	return &Delivery{post: alertmanager.receiveAlerts, annotate: annotate, getTime: time.Now}, annotator, alertmanager
}

func TestIncidentsGetEachTransitionAndAlertmanagerTheCurrentState(t *testing.T) {
	delivery, annotator, alertmanager := newTestDelivery()
	episodes := []Notification{newEpisode("a", 1, 2), newEpisode("a", 4, 0), newEpisode("b", 3, 5), newEpisode("b", 6, 7)}
	for range 2 {
		if delay := delivery.Send(t.Context(), episodes, convertMillis(7)); delay != ResendInterval {
			t.Errorf("delay=%s, expected %s", delay, ResendInterval)
		}
	}
	alertmanager.expectCalls(t, "[a+4 a!1 b-7 b!3]", "[a+4 b-7]")
	annotator.expectCalls(t, "[a+1 a-2 a+4 b+3 b-5 b+6 b-7]", "[a+4 b-7]")
}

func TestEpisodeIsMissedUnlessAlertmanagerHasHadItForItsDuration(t *testing.T) {
	for name, testCase := range map[string]struct {
		duration, shownDuration time.Duration
		isMissed                bool
	}{
		"timely":                 {time.Minute, time.Minute - time.Second, false},
		"blip":                   {time.Second, time.Second, false},
		"resolved in a catch-up": {time.Minute, time.Second, true},
		"resolved after a stall": {2 * time.Minute, 20 * time.Second, true},
		"half of a long one":     {8 * time.Minute, 4 * time.Minute, true},
		"past every flush":       {time.Hour, 10 * time.Minute, false},
	} {
		for _, hasFailover := range []bool{false, true} {
			delivery, _, alertmanager := newTestDelivery()
			episode := newEpisode("a", 1000, 0)
			episode.knownAt = episode.StartsAt.Add(time.Hour)
			now := episode.knownAt
			delivery.getTime = func() time.Time { return now }
			if delivery.Send(t.Context(), []Notification{episode}, episode.StartsAt); hasFailover {
				delivery.shownAt = nil
			}
			now, episode.EndsAt = now.Add(testCase.shownDuration), episode.StartsAt.Add(testCase.duration)
			delivery.Send(t.Context(), []Notification{episode}, episode.EndsAt)
			if strings.Contains(alertmanager.calls[1], "a!1000") != testCase.isMissed {
				t.Errorf("%s with has_failover=%t: calls=%v, expected is_missed=%t", name, hasFailover, alertmanager.calls, testCase.isMissed)
			}
		}
	}
}

func TestNextOwnerDeliversOnlyWhatADestinationLacks(t *testing.T) {
	for _, isAnnotatorDown := range []bool{true, false} {
		delivery, annotator, alertmanager := newTestDelivery()
		failing, healthy := annotator, alertmanager
		if !isAnnotatorDown {
			failing, healthy = alertmanager, annotator
		}
		failing.err = errors.New("unreachable")
		episodes := []Notification{newEpisode("a", 1, 2)}
		for range 3 {
			delivery.Send(t.Context(), episodes, convertMillis(3))
		}
		state := groupState{Time: 3, Backlog: findBacklog(episodes, delivery.getDelivered())}
		next := &Delivery{post: delivery.post, annotate: delivery.annotate, getTime: time.Now, delivered: state.getDelivered()}
		failing.err, healthy.calls = nil, nil
		next.Send(t.Context(), episodes, convertMillis(3))
		next.Send(t.Context(), episodes, convertMillis(3))
		if healthy.expectCalls(t, "[a-2]", "[a-2]"); isAnnotatorDown {
			failing.expectCalls(t, "[a+1 a-2]", "[a-2]")
		} else {
			failing.expectCalls(t, "[a-2 a!1]", "[a-2]")
		}
	}
}

func TestAlertOfSeveralRulesResolvesWithTheLast(t *testing.T) {
	delivery, _, alertmanager := newTestDelivery()
	for _, episodes := range [][]Notification{
		{newEpisode("a", 1, 0), newEpisode("a", 2, 3)}, {newEpisode("a", 4, 0), newEpisode("a", 1, 4)},
		{newEpisode("a", 4, 6), newEpisode("a", 1, 4)},
	} {
		delivery.Send(t.Context(), episodes, convertMillis(episodes[1].getTransitionTime()))
	}
	alertmanager.expectCalls(t, "[a+1]", "[a+1]", "[a-6]")
}

// The further alert has the labels of its episode, so whatever inhibits those inhibits it.
func TestKnownBugMissedAlertEndsWhileItIsInhibited(t *testing.T) {
	delivery, _, alertmanager := newTestDelivery()
	now := time.Now()
	delivery.getTime = func() time.Time { return now }
	episodes := []Notification{newEpisode("source", 55_000, 0), newEpisode("target", 10_000, 50_000)}
	delivery.Send(t.Context(), episodes, convertMillis(55_000))
	now, episodes[0].EndsAt = now.Add(missedLifetime), convertMillis(55_000).Add(missedLifetime)
	delivery.Send(t.Context(), episodes, episodes[0].EndsAt)
	var violation error
	if !strings.Contains(alertmanager.calls[1], "target!") {
		violation = fmt.Errorf("calls=%v have the missed target only while its source fires", alertmanager.calls)
	}
	knownbugtest.ExpectFailure(t, "inhibition_outlasts_missed_alert", violation)
}

// A sender that delivers every 30 s makes the wait for coverage vary by that much, without any stall.
func TestResolutionWithAShorterWaitIsHeldInsteadOfPagingAgain(t *testing.T) {
	for _, hasFailover := range []bool{false, true} {
		delivery, _, alertmanager := newTestDelivery()
		episode := newEpisode("a", 1000, 0)
		episode.knownAt = episode.StartsAt.Add(90 * time.Second)
		sendAfter := func(elapsed time.Duration) time.Duration {
			delivery.getTime = func() time.Time { return episode.knownAt.Add(elapsed) }
			return delivery.Send(t.Context(), []Notification{episode}, convertMillis(episode.getTransitionTime()))
		}
		sendAfter(0)
		episode.EndsAt = episode.StartsAt.Add(2 * time.Minute)
		for _, elapsed := range []time.Duration{90 * time.Second, 114 * time.Second} {
			if delay := sendAfter(elapsed); delay > pendingResendInterval {
				t.Errorf("delay=%s after elapsed=%s, expected at most %s", delay, elapsed, pendingResendInterval)
			}
			if hasFailover {
				delivery.shownAt, delivery.holdEnds = nil, nil
			}
		}
		alertmanager.expectCalls(t, "[a+1000]")
		sendAfter(115 * time.Second)
		alertmanager.expectCalls(t, "[a-121000]")
	}
}

func TestTimelyResolutionAfterAStallIsNotHeld(t *testing.T) {
	episode := newEpisode("a", 1000, 81_000)
	if _, isHeld := findHoldEnd(&episode, episode.StartsAt.Add(50*time.Second), episode.EndsAt.Add(time.Second)); isHeld {
		t.Error("a resolution that has waited for 1 s is held for 44 s")
	}
}
