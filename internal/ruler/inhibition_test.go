package ruler

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/knownbugtest"
)

// newCatchUpDelivery returns a Delivery at 90 s whose destinations have all transitions through 5 s.
func newCatchUpDelivery() (_ *Delivery, alertmanager *destination) {
	delivery, _, alertmanager := newTestDelivery()
	delivery.delivered, delivery.getTime = deliveryTimes{5000, 5000}, func() time.Time { return convertMillis(90_000) }
	return delivery, alertmanager
}

func isTargetUninhibited(call string) bool {
	return strings.Contains(call, "target+") && !strings.Contains(call, "source+")
}

func TestKnownBugSourceOfInhibitionResolvesBeforeItsTarget(t *testing.T) {
	deferredTarget := newEpisode("target", 2000, 65_000)
	deferredTarget.resolutionDueAt = 125_000
	for _, target := range []Notification{newEpisode("target", 10_000, 65_000), deferredTarget} {
		delivery, alertmanager := newCatchUpDelivery()
		delivery.Send(t.Context(), []Notification{newEpisode("source", 1000, 75_000), target}, convertMillis(90_000))
		var violation error
		if slices.ContainsFunc(alertmanager.calls, isTargetUninhibited) {
			violation = fmt.Errorf("calls=%v have the target without the source that outlasts it", alertmanager.calls)
		}
		knownbugtest.ExpectFailure(t, "catch_up_pages_inhibited_alert", violation)
	}
}

// The source ends within the group_wait of the target, but the first post precedes the evaluation of that end.
func TestKnownBugTargetThatOutlastsItsSourceStaysInhibited(t *testing.T) {
	delivery, alertmanager := newCatchUpDelivery()
	delivery.Send(t.Context(), []Notification{newEpisode("source", 1000, 0), newEpisode("target", 10_000, 0)}, convertMillis(10_000))
	episodes := []Notification{newEpisode("source", 1000, 30_000), newEpisode("target", 10_000, 80_000)}
	for range 3 {
		delivery.Send(t.Context(), episodes, convertMillis(90_000))
	}
	var violation error
	if !slices.ContainsFunc(alertmanager.calls, isTargetUninhibited) {
		violation = fmt.Errorf("calls=%v have the target only with its source", alertmanager.calls)
	}
	knownbugtest.ExpectFailure(t, "catch_up_loses_page_after_inhibition", violation)
}

func TestKnownBugNextOwnerRepeatsFiringsBesideADeferredResolution(t *testing.T) {
	delivery, alertmanager := newCatchUpDelivery()
	episodes := []Notification{newEpisode("deferred", 2000, 65_000), newEpisode("other", 70_000, 80_000)}
	episodes[0].resolutionDueAt = 125_000
	for range 2 {
		delivery.Send(t.Context(), episodes, convertMillis(90_000))
	}
	alertmanager.expectCalls(t, "[deferred+2000 other+70000]", "[deferred+2000 other-80000]")
	state := groupState{Time: 90_000, Backlog: findBacklog(episodes, delivery.getDelivered())}
	delivery = &Delivery{post: delivery.post, annotate: delivery.annotate, getTime: delivery.getTime, delivered: state.getDelivered()}
	delivery.Send(t.Context(), episodes, convertMillis(90_000))
	var violation error
	if call := alertmanager.calls[0]; strings.Contains(call, "other+") {
		violation = fmt.Errorf("call=%s repeats the firing of a resolved alert", call)
	}
	knownbugtest.ExpectFailure(t, "deferred_resolution_repeats_pages", violation)
}
