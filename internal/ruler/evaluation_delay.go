package ruler

import (
	"maps"
	"time"
)

// Alertmanager skips group_wait, and so the inhibitions that arrive in it, for an alert whose start is older than that.
// A group waits for its data, so Alertmanager gets an alert's times shifted by that wait. The further delay of a group
// that catches up is not added: an alert that has outlasted group_wait pages at once.

// delayAnnotation has the shift, so that a webhook of Alertmanager gives the times of the evaluations.
const delayAnnotation = "evaluation_delay"

// getPostedStart returns the start that Alertmanager gets.
func (n *Notification) getPostedStart() time.Time { return n.StartsAt.Add(n.delay) }

// addDelay returns n with the times that Alertmanager gets at now.
func (n Notification) addDelay(now time.Time) Notification {
	if n.delay == 0 {
		return n
	}
	annotations := map[string]string{}
	maps.Copy(annotations, n.Annotations)
	annotations[delayAnnotation] = n.delay.String()
	n.Annotations, n.StartsAt = annotations, n.getPostedStart()
	if !n.EndsAt.IsZero() { // An end in the future is a firing.
		duration := min(n.EndsAt.Add(n.delay).Sub(n.StartsAt), now.Sub(n.StartsAt))
		n.EndsAt = n.StartsAt.Add(max(duration, 0))
	}
	return n
}

// RemoveDelay returns an alert from Alertmanager with the times of the evaluations that have changed it.
func (n Notification) RemoveDelay() Notification {
	delay, err := time.ParseDuration(n.Annotations[delayAnnotation])
	if err != nil || n.StartsAt.IsZero() {
		return n
	}
	if n.StartsAt = n.StartsAt.Add(-delay); !n.EndsAt.IsZero() {
		n.EndsAt = n.EndsAt.Add(-delay)
	}
	return n
}

// setDelays sets the Delay and KnownAt of those of alerts that begin to fire.
func (e *evaluation) setDelays(alerts []alert, now time.Time) {
	for index := range alerts {
		if alerts[index].FiredAt == e.time.UnixMilli() {
			delay := min(now.Sub(e.time)-e.coverageLead, e.options.Config.MaxWait)
			alerts[index].Delay, alerts[index].KnownAt = max(delay, 0).Truncate(time.Second), now.UnixMilli()
		}
	}
}
