package ruler

import (
	"maps"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// Alertmanager skips group_wait, and so the inhibitions that arrive in it, for an alert whose start is older than that.
// A group waits for its data, so Alertmanager gets an alert's times shifted by that wait. The further delay of a group
// that catches up is not added: an alert that has outlasted group_wait must page before its resolution follows.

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

// maxGroupWait bounds the time that Alertmanager needs to page for an alert. It is the default group_interval.
const maxGroupWait = 5 * time.Minute

// canRollBack reports whether a release before model.Version060 can take over a group. That one posts only the current
// state, so it would resolve a shifted firing within its group_wait, and drop the rest of a replay.
func (s *Service) canRollBack() bool {
	return s.options.Control.State().GetClusterVersion() < model.Version060
}

// setDelays sets the Delay of those of alerts that begin to fire. If the group has caught up since, the resolution keeps
// that shift, or Alertmanager would get it within the group_wait of an alert that has outlasted that.
func (e *evaluation) setDelays(alerts []alert, now time.Time) {
	if e.isUnshifted {
		return
	}
	for index := range alerts {
		if current := &alerts[index]; current.ResolvedAt == e.time.UnixMilli() {
			dueMillis := min(current.ResolvedAt, current.FiredAt+maxGroupWait.Milliseconds()) + current.Delay.Milliseconds()
			if dueMillis > now.UnixMilli() {
				current.ResolutionDueAt = dueMillis
			}
		}
		if alerts[index].FiredAt == e.time.UnixMilli() {
			delay := min(now.Sub(e.time)-e.coverageLead, e.options.Config.MaxWait)
			alerts[index].Delay = max(delay, 0).Truncate(time.Second)
		}
	}
}
