package ruler

import (
	"fmt"
	"maps"
	"time"
)

// Alertmanager notifies only of what fires at its flushes, whose times and inhibitions are unknown here. After late data
// or an outage, an episode can end before Alertmanager has had it for its duration. It then gets one further alert with
// the same labels and MissedLabel, which fires for long enough to meet a flush.

const (
	// MissedLabel marks the alert that stands for the missed episodes of its other labels.
	MissedLabel = "epochstore_missed"
	// missedAnnotation has the number and the times of those episodes.
	missedAnnotation = "missed_episodes"
	// missedLifetime is three times Alertmanager's default group_interval.
	missedLifetime = 15 * time.Minute
	// An episode is seen once Alertmanager has had it for its duration less seenTolerance, or for maxSeenDuration, which
	// exceeds the default group_wait and group_interval together.
	seenTolerance, maxSeenDuration = 5 * time.Second, 6 * time.Minute
	// The wait for coverage varies by the interval of the senders. A resolution is held for at most its own wait, within
	// these limits, which suffice for intervals of 30 s and of a minute. A greater difference is that of a stall.
	minHoldLimit, maxHoldLimit = 30*time.Second - seenTolerance, time.Minute
)

// isMissed reports whether Alertmanager can have had no flush within the ended episode. It has had the labels as firing
// from shownAt, which is zero if it has not, until now.
func isMissed(episode *Notification, shownAt, now time.Time) bool {
	return shownAt.IsZero() || now.Before(getSeenTime(episode, shownAt))
}

func getSeenTime(episode *Notification, shownAt time.Time) time.Time {
	return shownAt.Add(min(episode.EndsAt.Sub(episode.StartsAt)-seenTolerance, maxSeenDuration))
}

// findHoldEnd returns the time at which the ended episode is seen if its resolution is posted only then. isHeld is true
// if that replaces the further alert: the time is near, and the firing was not posted in the same catch-up. A resolution
// with an end in the future would not do, because Alertmanager keeps the later end of two firing alerts.
func findHoldEnd(episode *Notification, shownAt, now time.Time) (end time.Time, isHeld bool) {
	end = getSeenTime(episode, shownAt)
	limit := min(max(now.Sub(episode.EndsAt), minHoldLimit), maxHoldLimit)
	return end, now.Sub(shownAt) >= seenTolerance && end.After(now) && end.Sub(now) <= limit
}

// newMissedAlert takes at least one ended episode of one label set, in order. Its start is old, so Alertmanager skips
// group_wait.
func newMissedAlert(episodes []Notification) Notification {
	first, last := episodes[0], episodes[len(episodes)-1]
	alert := Notification{
		Labels: maps.Clone(last.Labels), Annotations: map[string]string{}, StartsAt: first.StartsAt, Query: last.Query,
	}
	maps.Copy(alert.Annotations, last.Annotations)
	alert.Labels[MissedLabel] = "true"
	alert.Annotations[missedAnnotation] = fmt.Sprintf("%d from %s to %s, while data or notifications were late",
		len(episodes), first.StartsAt.Format(time.RFC3339), last.EndsAt.Format(time.RFC3339))
	return alert
}
