package incident

import (
	"cmp"
	"time"
)

// Groups and senders have different delays, so an alert can arrive after a later one of its key. It then moves the start
// of their episode. If it turns out to have ended before that began, it becomes an episode of its own.

// getInitialStart returns the start with which a was created. It identifies a among the episodes of its key.
func (a *alertState) getInitialStart() time.Time { return cmp.Or(a.InitialStartsAt, a.StartsAt) }

// extendStart moves the start of s.Alerts[index], a latest episode, back to startTime, but into no earlier episode.
func (s *state) extendStart(index int, startTime time.Time) {
	episode := &s.Alerts[index]
	if !startTime.Before(episode.StartsAt) {
		return
	}
	for _, other := range s.Alerts[index+1:] {
		if other.getKey() == episode.getKey() && other.EndsAt.After(startTime) {
			startTime = other.EndsAt
		}
	}
	if startTime.Before(episode.StartsAt) {
		episode.InitialStartsAt, episode.StartsAt = episode.getInitialStart(), startTime
	}
}

// splitLateAlerts takes a resolution that s.Alerts[index] has recorded.
func (s *state) splitLateAlerts(index int, source *observation) {
	episode := &s.Alerts[index]
	if !episode.StartsAt.Before(episode.getInitialStart()) || !source.StartsAt.Before(episode.InitialStartsAt) {
		return
	}
	if source.EndsAt.After(episode.LateEndsAt) {
		episode.LateEndsAt = source.EndsAt
	}
	for _, startMillis := range episode.StartTimes {
		if startMillis < episode.InitialStartsAt.UnixMilli() {
			return
		}
	}
	if !episode.LateEndsAt.Before(episode.InitialStartsAt) {
		return
	}
	late := alertState{IncidentAlert: episode.IncidentAlert}
	late.EndsAt, late.Labels, late.Summary, late.Cause = episode.LateEndsAt, "", "", "" // Those are of another label set.
	episode.StartsAt, episode.LateEndsAt = episode.InitialStartsAt, time.Time{}
	if late.EndsAt.After(late.StartsAt) {
		s.addEarlierEpisodes(late)
	}
}
