package ruler

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/epochstore/epochstore/internal/admission"
)

// ResendInterval is how often a firing alert is sent again. Alertmanager ends it after four missed intervals.
const ResendInterval = time.Minute

// Notification is a firing or resolved episode of an alert.
type Notification struct {
	Labels, Annotations map[string]string
	StartsAt            time.Time
	EndsAt              time.Time // Zero while it fires.
	Query               string    // The condition.
	// EndedFingerprints has those with which a resolved alert has fired. After a mask, they are not all that of Labels.
	EndedFingerprints []uint32

	delay      time.Duration // See addDelay.
	knownAt    time.Time     // See alert.KnownAt.
	isRepeated bool          // Alertmanager has already got this transition.
}

// getTransitionTime returns the end of n, or its start while it fires, in Unix milliseconds.
func (n *Notification) getTransitionTime() int64 { return cmp.Or(n.EndsAt, n.StartsAt).UnixMilli() }

// alertHistory is the firings and resolutions of one label set, in order. It has at least one.
type alertHistory struct {
	key         string
	transitions []Notification
}

func formatHistoryKey(alertLabels map[string]string) string {
	return labels.FromMap(alertLabels).String()
}

// listHistories identifies an alert by its labels, as Alertmanager does. It joins the episodes of several rules that
// overlap, so that an alert resolves only with the last.
func listHistories(episodes []Notification) (histories []alertHistory) {
	byKey := map[string][]Notification{}
	for _, episode := range slices.SortedStableFunc(slices.Values(episodes), func(a, b Notification) int {
		return a.StartsAt.Compare(b.StartsAt)
	}) {
		key := formatHistoryKey(episode.Labels)
		earlier := byKey[key]
		if len(earlier) == 0 {
			byKey[key] = []Notification{episode}
			continue
		}
		switch last := &earlier[len(earlier)-1]; {
		case last.EndsAt.IsZero():
		case last.EndsAt.Before(episode.StartsAt):
			byKey[key] = append(earlier, episode)
		case episode.EndsAt.IsZero() || episode.EndsAt.After(last.EndsAt):
			episode.StartsAt, episode.delay, episode.knownAt = last.StartsAt, last.delay, last.knownAt
			*last = episode
		}
	}
	for _, key := range slices.Sorted(maps.Keys(byKey)) {
		history := alertHistory{key: key}
		for _, episode := range byKey[key] {
			firing := episode
			firing.EndsAt, firing.EndedFingerprints = time.Time{}, nil
			if history.transitions = append(history.transitions, firing); !episode.EndsAt.IsZero() {
				history.transitions = append(history.transitions, episode)
			}
		}
		histories = append(histories, history)
	}
	return histories
}

// listTransitionsAfter returns those after timeMillis, or else the last.
func (h alertHistory) listTransitionsAfter(timeMillis int64) []Notification {
	remaining := h.transitions
	for len(remaining) > 1 && remaining[0].getTransitionTime() <= timeMillis {
		remaining = remaining[1:]
	}
	return remaining
}

// findTransitionAt returns the last that is not after timeMillis.
func (h alertHistory) findTransitionAt(timeMillis int64) (_ Notification, exists bool) {
	for _, current := range slices.Backward(h.transitions) {
		if current.getTransitionTime() <= timeMillis {
			return current, true
		}
	}
	return Notification{}, false
}

// findBacklog returns the groupState.Backlog of episodes.
func findBacklog(episodes []Notification, delivered deliveryTimes) (backlog deliveryTimes) {
	for index := range episodes {
		transitionTime := episodes[index].getTransitionTime()
		if transitionTime > delivered.Annotator {
			backlog.Annotator = delivered.Annotator + 1
		}
		if transitionTime > delivered.Alertmanager {
			backlog.Alertmanager = delivered.Alertmanager + 1
		}
	}
	return backlog
}

// getDelivered is the inverse of findBacklog.
func (s *groupState) getDelivered() deliveryTimes {
	return deliveryTimes{cmp.Or(s.Backlog.Annotator, s.Time+1) - 1, cmp.Or(s.Backlog.Alertmanager, s.Time+1) - 1}
}

func (s *groupState) containsAlert(isSelected func(alert) bool) bool {
	return slices.ContainsFunc(s.listAllRules(), func(rule ruleState) bool {
		return slices.ContainsFunc(rule.Alerts, isSelected)
	})
}

func (s *groupState) hasAlertTransition() bool {
	return s.containsAlert(func(current alert) bool { return current.FiredAt == s.Time || current.ResolvedAt >= s.Time })
}

// isFinal reports whether the group is deleted, and has nothing left to send.
func (s *groupState) isFinal() bool {
	return s.IsDeleted && s.Backlog == deliveryTimes{} &&
		!s.containsAlert(func(current alert) bool { return current.ResolvedAt == 0 })
}

// convertMillis maps zero to the zero time.
func convertMillis(timeMillis int64) time.Time {
	if timeMillis == 0 {
		return time.Time{}
	}
	return time.UnixMilli(timeMillis).UTC()
}

func (s *groupState) listNotifications() (notifications []Notification) {
	isCurrent := s.indexCurrentFingerprints()
	for _, rule := range s.listAllRules() {
		for _, current := range rule.Alerts {
			if current.FiredAt != 0 {
				notifications = append(notifications, Notification{
					Labels: current.Labels, Annotations: current.Annotations, Query: rule.Query,
					StartsAt: convertMillis(current.FiredAt), EndsAt: convertMillis(current.ResolvedAt),
					EndedFingerprints: current.listEndedFingerprints(isCurrent), delay: current.Delay,
					knownAt: convertMillis(current.KnownAt),
				})
			}
		}
	}
	return notifications
}

// sendAlerts sends the group's alerts at each change and ResendInterval, until ctx ends. It does so
// also while the group cannot be evaluated, so that a fault of the store resolves no alert.
func (r *runner) sendAlerts(ctx context.Context) {
	for delay := ResendInterval; ; {
		select {
		case <-r.alertsChanged:
		case <-time.After(delay - transitionInterval):
		case <-ctx.Done():
			return
		}
		// A node that is cut off cannot resolve its alerts, so they must expire at some time.
		current, last := r.group.Load(), r.progress.Load()
		if delay = ResendInterval; last.state != nil && !last.state.isFinal() &&
			r.getTime().Sub(last.advancedAt) < current.Interval+maxBacklog {
			delay = r.delivery.Send(ctx, last.state.listNotifications(), convertMillis(last.state.Time))
			if admission.Sleep(ctx, transitionInterval) != nil {
				return
			}
		}
	}
}
