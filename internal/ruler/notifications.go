package ruler

import (
	"context"
	"slices"
	"time"
)

// ResendInterval is how often a firing alert is sent again. Alertmanager ends it after four missed intervals.
const ResendInterval = time.Minute

// Notification is a firing or resolved alert.
type Notification struct {
	Labels, Annotations map[string]string
	StartsAt            time.Time
	EndsAt              time.Time // Zero while it fires.
	Query               string    // The condition.
}

func (s *groupState) hasAlertTransition() bool {
	return slices.ContainsFunc(s.Rules, func(rule ruleState) bool {
		return slices.ContainsFunc(rule.Alerts, func(current alert) bool {
			return current.FiredAt == s.Time || current.ResolvedAt == s.Time
		})
	})
}

// convertMillis maps zero to the zero time.
func convertMillis(timeMillis int64) time.Time {
	if timeMillis == 0 {
		return time.Time{}
	}
	return time.UnixMilli(timeMillis).UTC()
}

func (s *groupState) listNotifications() (notifications []Notification) {
	for _, rule := range s.Rules {
		for _, current := range rule.Alerts {
			if current.FiredAt != 0 {
				notifications = append(notifications, Notification{
					Labels: current.Labels, Annotations: current.Annotations, Query: rule.Query,
					StartsAt: convertMillis(current.FiredAt), EndsAt: convertMillis(current.ResolvedAt),
				})
			}
		}
	}
	return notifications
}

// sendAlerts sends the group's alerts at each change and ResendInterval, until alertsChanged is closed. It does so
// also while the group cannot be evaluated, so that a fault of the store resolves no alert.
func (r *runner) sendAlerts(ctx context.Context) {
	delivery, delay := r.NewDelivery(r.group.Load().tenant, r.annotate), ResendInterval
	for isOpen := true; isOpen; {
		select {
		case _, isOpen = <-r.alertsChanged:
		case <-time.After(delay):
		}
		// A node that has been cut off for longer would contradict the group's new owner without end.
		current, last := r.group.Load(), r.progress.Load()
		if isOpen && ctx.Err() == nil && last.state != nil && r.getTime().Sub(last.advancedAt) < current.Interval+maxBacklog {
			delay = delivery.Send(ctx, last.state.listNotifications())
		}
	}
}
