package ruler

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/knownbugtest"
)

// simulatedAlertmanager has the default group_wait, one notification group for each alert, and no second flush.
type simulatedAlertmanager struct {
	now        time.Time
	firing     map[string]bool
	flushTimes map[string]time.Time // Of the first flush of each alert.
	// inhibitors has, for each alert that fired at its flush, the others that did.
	inhibitors map[string][]string
}

func newSimulatedAlertmanager() *simulatedAlertmanager {
	return &simulatedAlertmanager{firing: map[string]bool{}, flushTimes: map[string]time.Time{}, inhibitors: map[string][]string{}}
}

func (a *simulatedAlertmanager) receiveAlerts(_ context.Context, _ string, alerts []Notification) error {
	for _, current := range alerts {
		name := current.Labels["alertname"]
		if delete(a.firing, name); current.EndsAt.IsZero() {
			a.firing[name] = true
		}
		if _, exists := a.flushTimes[name]; !exists {
			if a.flushTimes[name] = a.now.Add(defaultGroupWait); a.now.Sub(current.addDelay(a.now).StartsAt) >= defaultGroupWait {
				a.flushTimes[name] = a.now
			}
		}
	}
	return nil
}

// simulatedGroup calls Send as a runner does.
type simulatedGroup struct {
	delivery *Delivery
	episodes []Notification
	nextTime time.Time
}

func (a *simulatedAlertmanager) newGroup() *simulatedGroup {
	delivery, _, _ := newTestDelivery()
	delivery.post, delivery.getTime, delivery.canReplay = a.receiveAlerts, func() time.Time { return a.now }, true
	return &simulatedGroup{delivery: delivery}
}

// setEpisodes commits an evaluation at the next step of the simulation.
func (g *simulatedGroup) setEpisodes(episodes ...Notification) {
	g.episodes, g.nextTime = episodes, time.Time{}
}

// simulateDelivery runs from startMillis to endMillis. The state of each of groups has the time of its last transition.
func (a *simulatedAlertmanager) simulateDelivery(t *testing.T, startMillis, endMillis int64, groups ...*simulatedGroup) {
	for a.now = convertMillis(startMillis); a.now.UnixMilli() < endMillis; a.now = a.now.Add(replayInterval) {
		for _, current := range groups {
			if !a.now.Before(current.nextTime) {
				var stateMillis int64
				for _, episode := range current.episodes {
					stateMillis = max(stateMillis, episode.getTransitionTime())
				}
				current.nextTime = a.now.Add(current.delivery.Send(t.Context(), current.episodes, convertMillis(stateMillis)))
			}
		}
		for name, flushTime := range a.flushTimes {
			if flushTime.Equal(a.now) && a.firing[name] {
				a.inhibitors[name] = slices.DeleteFunc(slices.Sorted(maps.Keys(a.firing)), func(other string) bool { return other == name })
			}
		}
	}
}

func (a *simulatedAlertmanager) hasPagedTarget() bool {
	inhibitors, hasFlushed := a.inhibitors["target"]
	return hasFlushed && !slices.Contains(inhibitors, "source")
}

// simulateCatchUp takes two episodes, of which those from before 5 s are delivered on time. The rest is evaluated at 90 s,
// and that of a separate group of the source sourceDelayMillis later.
func simulateCatchUp(t *testing.T, source, target Notification, isSameGroup bool, sourceDelayMillis int64) *simulatedAlertmanager {
	alertmanager := newSimulatedAlertmanager()
	sourceGroup, targetGroup := alertmanager.newGroup(), alertmanager.newGroup()
	if source.StartsAt.UnixMilli() < 5000 {
		sourceGroup.setEpisodes(newEpisode("source", source.StartsAt.UnixMilli(), 0))
	}
	alertmanager.simulateDelivery(t, 1000, 90_000, sourceGroup)
	sourceEpisodes := []Notification{source, target}
	if !isSameGroup {
		sourceEpisodes = sourceEpisodes[:1]
		targetGroup.setEpisodes(target)
	}
	alertmanager.simulateDelivery(t, 90_000, 90_000+sourceDelayMillis, targetGroup)
	sourceGroup.setEpisodes(sourceEpisodes...)
	alertmanager.simulateDelivery(t, 90_000+sourceDelayMillis, 200_000, targetGroup, sourceGroup)
	return alertmanager
}

func TestCatchUpKeepsInhibitions(t *testing.T) {
	for name, testCase := range map[string]struct {
		sourceStart, sourceEnd, targetStart, targetEnd int64 // In seconds.
		isSameGroup, expectsPage                       bool
	}{
		"enclosed":                         {1, 75, 10, 65, true, false},
		"enclosed by a late source":        {6, 75, 10, 65, true, false},
		"enclosed by an unresolved source": {6, 0, 10, 65, true, false},
		"equal starts":                     {10, 75, 10, 65, true, false},
		"equal ends":                       {1, 65, 10, 65, true, false},
		"outlasts":                         {1, 30, 10, 80, true, true},
		"outlasts a late source":           {6, 30, 10, 80, true, true},
		"outlasts and is unresolved":       {1, 75, 10, 0, true, true},
		"precedes":                         {55, 0, 10, 80, true, true},
		"precedes and is unresolved":       {55, 0, 10, 0, true, true},
		"outlasts another group":           {1, 30, 10, 80, false, true},
		"enclosed by another group":        {1, 0, 10, 80, false, false},
	} {
		source := newEpisode("source", 1000*testCase.sourceStart, 1000*testCase.sourceEnd)
		target := newEpisode("target", 1000*testCase.targetStart, 1000*testCase.targetEnd)
		var sourceDelay time.Duration
		if !testCase.isSameGroup {
			sourceDelay = maxPollInterval
		}
		alertmanager := simulateCatchUp(t, source, target, testCase.isSameGroup, sourceDelay.Milliseconds())
		if alertmanager.hasPagedTarget() != testCase.expectsPage || alertmanager.firing["target"] != target.EndsAt.IsZero() ||
			alertmanager.flushTimes["target"].After(convertMillis(92_000).Add(catchUpSpread)) {
			t.Errorf("%s: alertmanager=%+v, expected has_paged=%v", name, alertmanager, testCase.expectsPage)
		}
	}
}

// newCatchUpDelivery returns a Delivery whose destinations have all transitions through 5 s. sendEpisodes calls Send
// count times, from 90 s on, and at the returned delays.
func newCatchUpDelivery(t *testing.T) (sendEpisodes func(count int, stateMillis int64, episodes ...Notification), _ *destination) {
	delivery, _, alertmanager := newTestDelivery()
	now := convertMillis(90_000)
	delivery.delivered, delivery.getTime, delivery.canReplay = deliveryTimes{5000, 5000}, func() time.Time { return now }, true
	return func(count int, stateMillis int64, episodes ...Notification) {
		for range count {
			now = now.Add(delivery.Send(t.Context(), episodes, convertMillis(stateMillis)))
		}
	}, alertmanager
}

func isTargetUninhibited(call string) bool {
	return strings.Contains(call, "target+") && !strings.Contains(call, "source+")
}

// The source ends within the group_wait of the target, but the first post precedes the evaluation of that end.
func TestTargetWaitsForTheEvaluationOfTheEndOfItsSource(t *testing.T) {
	sendEpisodes, alertmanager := newCatchUpDelivery(t)
	sendEpisodes(1, 10_000, newEpisode("source", 1000, 0), newEpisode("target", 10_000, 0))
	sendEpisodes(20, 90_000, newEpisode("source", 1000, 30_000), newEpisode("target", 10_000, 80_000))
	index := slices.IndexFunc(alertmanager.calls, func(call string) bool { return strings.Contains(call, "target+") })
	if index < 0 || !isTargetUninhibited(alertmanager.calls[index]) {
		t.Errorf("calls=%v, expected the first firing of the target without its source", alertmanager.calls)
	}
}

// A second flush can meet the target while its resolution is deferred beyond its group_wait.
func TestKnownBugSourceResolvesBeforeADeferredTarget(t *testing.T) {
	sendEpisodes, alertmanager := newCatchUpDelivery(t)
	target := newEpisode("target", 2000, 65_000)
	target.resolutionDueAt = 125_000
	sendEpisodes(1, 90_000, newEpisode("source", 1000, 75_000), target)
	var violation error
	if slices.ContainsFunc(alertmanager.calls, isTargetUninhibited) {
		violation = fmt.Errorf("calls=%v have the target without the source that outlasts it", alertmanager.calls)
	}
	knownbugtest.ExpectFailure(t, "catch_up_pages_inhibited_alert", violation)
}

func TestReplayedAlertMeetsOnlyThoseThatEncloseIt(t *testing.T) {
	for seed := range uint64(100) {
		random, episodes := rand.New(rand.NewPCG(seed, 0)), map[string]Notification{}
		for index := range 30 {
			name, startMillis := fmt.Sprint(index), 5000*(1+random.Int64N(20))
			endMillis := startMillis + 5000*(1+random.Int64N(20))
			if endMillis > 130_000 {
				endMillis = 0
			}
			episode := newEpisode(name, startMillis, endMillis)
			if seed%2 == 1 {
				episode.ruleKey = fmt.Sprint(index % 3)
			}
			episodes[name] = episode
		}
		alertmanager := newSimulatedAlertmanager()
		group := alertmanager.newGroup()
		group.setEpisodes(slices.Collect(maps.Values(episodes))...)
		alertmanager.simulateDelivery(t, 130_000, 130_000+replayTimeout.Milliseconds(), group)
		for name, episode := range episodes {
			inhibitors, hasFlushed := alertmanager.inhibitors[name]
			if !hasFlushed || alertmanager.firing[name] != episode.EndsAt.IsZero() || slices.ContainsFunc(inhibitors, func(other string) bool {
				end := episodes[other].EndsAt
				return episodes[other].ruleKey != episode.ruleKey &&
					(episodes[other].StartsAt.After(episode.StartsAt) || !end.IsZero() && (episode.EndsAt.IsZero() || end.Before(episode.EndsAt)))
			}) {
				t.Fatalf("seed=%d: episode=%+v has has_flushed=%v and inhibitors=%v", seed, episode, hasFlushed, inhibitors)
			}
		}
	}
}

func TestReplayDelaysAFiringOnlyByItsTimeout(t *testing.T) {
	var episodes []Notification
	for index := range int64(400) {
		episodes = append(episodes, newEpisode(fmt.Sprint(index), 1000+100*index, 1050+100*index))
	}
	alertmanager := newSimulatedAlertmanager()
	group := alertmanager.newGroup()
	group.setEpisodes(append(episodes, newEpisode("last", 50_000, 0))...)
	alertmanager.simulateDelivery(t, 90_000, 92_000+replayTimeout.Milliseconds(), group)
	if len(alertmanager.inhibitors) != len(episodes)+1 || len(alertmanager.firing) != 1 {
		t.Errorf("page_count=%d and firing=%v, expected all pages and one firing", len(alertmanager.inhibitors), alertmanager.firing)
	}
}

func TestFailedPostsDoNotCountTowardsTheReplay(t *testing.T) {
	for name, isDown := range map[string]func(now time.Time, callCount int) bool{
		"outage":            func(now time.Time, _ int) bool { return now.UnixMilli() < 100_000 },
		"every second post": func(_ time.Time, callCount int) bool { return callCount%2 == 0 },
	} {
		alertmanager, callCount := newSimulatedAlertmanager(), 0
		group := alertmanager.newGroup()
		group.delivery.delivered.Alertmanager = 500
		group.delivery.post = func(ctx context.Context, tenant string, alerts []Notification) error {
			if callCount++; isDown(alertmanager.now, callCount) {
				return errors.New("unreachable")
			}
			return alertmanager.receiveAlerts(ctx, tenant, alerts)
		}
		group.setEpisodes(newEpisode("repeated", 500, 0), newEpisode("source", 1000, 2000), newEpisode("target", 3000, 40_000))
		if alertmanager.simulateDelivery(t, 40_000, 200_000, group); !alertmanager.hasPagedTarget() {
			t.Errorf("%s: alertmanager=%+v, expected a page of target", name, alertmanager)
		}
	}
}

// Alertmanager usually notifies of one rule's alerts together, and then waits for group_interval.
func TestConsecutiveEpisodesOfOneRuleAreOnePost(t *testing.T) {
	delivery, _, alertmanager := newTestDelivery()
	delivery.canReplay, delivery.getTime = true, func() time.Time { return convertMillis(25_000) }
	episodes := []Notification{
		newEpisode("a", 1000, 20_000), newEpisode("b", 1000, 0), newEpisode("c", 2000, 20_000), newEpisode("other", 3000, 20_000),
		newEpisode("d", 4000, 20_000),
	}
	for _, index := range []int{0, 1, 2, 4} {
		episodes[index].ruleKey = "shared"
	}
	for range 2 {
		delivery.Send(t.Context(), episodes, convertMillis(25_000))
	}
	alertmanager.expectCalls(t, "[a+1000 b+1000 c+2000]", "[a+1000 b+1000 c+2000 other+3000]")
}

func TestKnownBugReplayDividesANotificationGroup(t *testing.T) {
	alertmanager := newSimulatedAlertmanager()
	group := alertmanager.newGroup()
	group.setEpisodes(newEpisode("a", 1000, 70_000), newEpisode("b", 6000, 0))
	alertmanager.simulateDelivery(t, 90_000, 130_000, group)
	var violation error
	if alertmanager.flushTimes["b"].After(alertmanager.flushTimes["a"]) {
		violation = fmt.Errorf("flush_times=%v differ for alerts that started within one group_wait", alertmanager.flushTimes)
	}
	knownbugtest.ExpectFailure(t, "catch_up_divides_notification_group", violation)
}

func TestKnownBugPausedOwnerRepeatsItsReplay(t *testing.T) {
	alertmanager := newSimulatedAlertmanager()
	paused, next := alertmanager.newGroup(), alertmanager.newGroup()
	paused.setEpisodes(newEpisode("target", 10_000, 55_000))
	next.setEpisodes(paused.episodes...)
	alertmanager.simulateDelivery(t, 70_000, 78_000, paused)
	if alertmanager.simulateDelivery(t, 85_000, 128_000, next); !alertmanager.hasPagedTarget() || len(alertmanager.firing) > 0 {
		t.Fatalf("alertmanager=%+v, expected a page and a resolution from the next owner", alertmanager)
	}
	var violation error
	if alertmanager.simulateDelivery(t, 128_000, 128_250, paused); len(alertmanager.firing) > 0 {
		violation = fmt.Errorf("firing=%v after the resolution by the next owner", alertmanager.firing)
	}
	knownbugtest.ExpectFailure(t, "paused_owner_repeats_replay", violation)
}

func TestTimelyTransitionsAreOnePost(t *testing.T) {
	delivery, _, alertmanager := newTestDelivery()
	delivery.canReplay, delivery.delivered.Alertmanager = true, 89_000
	delivery.getTime = func() time.Time { return convertMillis(92_000) }
	episodes := []Notification{newEpisode("a", 1000, 90_000), newEpisode("b", 90_000, 0), newEpisode("c", 91_000, 0)}
	if delay := delivery.Send(t.Context(), episodes, convertMillis(91_000)); delay != ResendInterval {
		t.Errorf("delay=%s, expected %s", delay, ResendInterval)
	}
	alertmanager.expectCalls(t, "[a-90000 b+90000 c+91000]")
}

// The group is 60 s behind at the firing of the target, and has caught up 10 s later.
func TestSourceOutlastsTheGroupWaitOfADeferredResolution(t *testing.T) {
	for sourceEndMillis, expectsPage := range map[int64]bool{90_000: false, 45_000: true} {
		alertmanager := newSimulatedAlertmanager()
		group, target := alertmanager.newGroup(), newEpisode("target", 30_000, 0)
		group.setEpisodes(newEpisode("source", 1000, 0))
		alertmanager.simulateDelivery(t, 1000, 90_000, group)
		target.delay = time.Minute
		group.setEpisodes(newEpisode("source", 1000, 0), target)
		alertmanager.simulateDelivery(t, 90_000, 100_000, group)
		target.EndsAt, target.resolutionDueAt = convertMillis(80_000), 140_000
		group.setEpisodes(newEpisode("source", 1000, sourceEndMillis), target)
		alertmanager.simulateDelivery(t, 100_000, 150_000, group)
		if alertmanager.hasPagedTarget() != expectsPage || len(alertmanager.firing) > 0 {
			t.Errorf("source_end_millis=%d: alertmanager=%+v, expected has_paged=%v", sourceEndMillis, alertmanager, expectsPage)
		}
	}
}

// The firing is 25 s late, so Alertmanager begins its group_wait only then.
func TestAlertThatOutlastsGroupWaitPagesAfterAShortStall(t *testing.T) {
	for name, testCase := range map[string]struct {
		episodes    []Notification
		expectsPage bool
	}{
		"long":         {[]Notification{newEpisode("target", 1000, 41_000)}, true},
		"short":        {[]Notification{newEpisode("target", 1000, 28_000)}, false},
		"two episodes": {[]Notification{newEpisode("target", 1000, 27_000), newEpisode("target", 29_000, 41_000)}, true},
	} {
		alertmanager := newSimulatedAlertmanager()
		group := alertmanager.newGroup()
		group.setEpisodes(newEpisode("target", 1000, 0))
		alertmanager.simulateDelivery(t, 26_000, 41_000, group)
		group.setEpisodes(testCase.episodes...)
		alertmanager.simulateDelivery(t, 41_000, 70_000, group)
		if alertmanager.hasPagedTarget() != testCase.expectsPage || len(alertmanager.firing) > 0 {
			t.Errorf("%s: alertmanager=%+v, expected has_paged=%v", name, alertmanager, testCase.expectsPage)
		}
	}
}

// The first episode has ended in Alertmanager when the second is evaluated, while the group waits for another alert.
func TestLateSecondEpisodeMeetsTheFlushOfTheFirst(t *testing.T) {
	alertmanager := newSimulatedAlertmanager()
	group, first, other := alertmanager.newGroup(), newEpisode("target", 30_000, 0), newEpisode("other", 30_000, 0)
	first.delay, other.delay = time.Minute, time.Minute
	group.setEpisodes(first, other)
	alertmanager.simulateDelivery(t, 90_000, 100_000, group)
	first.EndsAt = convertMillis(40_000)
	group.setEpisodes(first, other)
	alertmanager.simulateDelivery(t, 100_000, 102_000, group)
	other.EndsAt, other.resolutionDueAt = convertMillis(75_000), 135_000
	group.setEpisodes(first, other, newEpisode("target", 50_000, 95_000))
	if alertmanager.simulateDelivery(t, 102_000, 150_000, group); !alertmanager.hasPagedTarget() || len(alertmanager.firing) > 0 {
		t.Errorf("alertmanager=%+v, expected a page and a resolution of target", alertmanager)
	}
}

func TestFlappingAlertDelaysNoOtherAlert(t *testing.T) {
	alertmanager := newSimulatedAlertmanager()
	group := alertmanager.newGroup()
	group.setEpisodes(newEpisode("flapping", 1000, 0))
	alertmanager.simulateDelivery(t, 3000, 4000, group) // Its resolution is less late than this firing.
	group.setEpisodes(newEpisode("flapping", 1000, 3000), newEpisode("flapping", 4000, 0), newEpisode("other", 4000, 0))
	if alertmanager.simulateDelivery(t, 4000, 4250, group); !alertmanager.firing["other"] {
		t.Errorf("firing=%v, expected other", alertmanager.firing)
	}
}

func TestKnownBugSourceInAnotherGroupResolvesBeforeItsTarget(t *testing.T) {
	var violation error
	if alertmanager := simulateCatchUp(t, newEpisode("source", 1000, 75_000), newEpisode("target", 10_000, 65_000), false, 0); alertmanager.hasPagedTarget() {
		violation = fmt.Errorf("alertmanager=%+v has paged for a target that its source outlasts", alertmanager)
	}
	knownbugtest.ExpectFailure(t, "catch_up_pages_inhibited_alert", violation)
}

func TestKnownBugLaterSourceInAnotherGroupInhibitsItsTarget(t *testing.T) {
	var violation error
	if alertmanager := simulateCatchUp(t, newEpisode("source", 55_000, 0), newEpisode("target", 10_000, 80_000), false, 0); !alertmanager.hasPagedTarget() {
		violation = fmt.Errorf("alertmanager=%+v has not paged for a target that precedes its source", alertmanager)
	}
	knownbugtest.ExpectFailure(t, "catch_up_loses_page_after_inhibition", violation)
}

func TestKnownBugAlertsOfOneRuleInhibitEachOther(t *testing.T) {
	source, target := newEpisode("source", 70_000, 85_000), newEpisode("target", 10_000, 60_000)
	if alertmanager := simulateCatchUp(t, source, target, true, 0); !alertmanager.hasPagedTarget() {
		t.Fatalf("alertmanager=%+v, expected a page of target with separate rules", alertmanager)
	}
	source.ruleKey, target.ruleKey = "shared", "shared"
	var violation error
	if alertmanager := simulateCatchUp(t, source, target, true, 0); !alertmanager.hasPagedTarget() {
		violation = fmt.Errorf("alertmanager=%+v has not paged for a target that ended before its source started", alertmanager)
	}
	knownbugtest.ExpectFailure(t, "catch_up_inhibits_within_one_rule", violation)
}

func TestNextOwnerRepeatsNoFiringBesideADeferredResolution(t *testing.T) {
	delivery, _, alertmanager := newTestDelivery()
	now := convertMillis(90_000)
	delivery.delivered, delivery.getTime = deliveryTimes{5000, 5000}, func() time.Time { return now }
	newAlert := func(name string, firedAt, resolvedAt, dueAt int64) alert {
		return alert{Labels: map[string]string{"alertname": name}, FiredAt: firedAt, ResolvedAt: resolvedAt, ResolutionDueAt: dueAt}
	}
	state := &groupState{Time: 90_000, Rules: []ruleState{{Alerts: []alert{
		newAlert("deferred", 2000, 65_000, 125_000), newAlert("deferred", 85_000, 0, 0), newAlert("other", 70_000, 80_000, 0),
	}}}}
	sendState := func() { delivery.Send(t.Context(), state.listNotifications(), convertMillis(state.Time)) }
	sendState()
	sendState()
	alertmanager.expectCalls(t, "[deferred+2000 other+70000]", "[deferred+2000 other-80000]")
	delivery.storeProgress(state)
	delivery, _, alertmanager = newTestDelivery()
	delivery.getTime = func() time.Time { return now }
	delivery.loadProgress(state)
	sendState()
	now = convertMillis(125_000)
	sendState()
	sendState()
	alertmanager.expectCalls(t, "[deferred+2000 other-80000]", "[deferred-65000 other-80000]", "[deferred+85000 other-80000]")
}
