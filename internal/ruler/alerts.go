package ruler

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/rules"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/ruler/rulefile"
)

const (
	alertsMetric, activeTimeMetric = "ALERTS", "ALERTS_FOR_STATE"
	// resolvedRetention is the time for which a resolved alert is sent again, as in Prometheus.
	resolvedRetention = 15 * time.Minute
)

// alert is one label set of an alerting rule. Its times are evaluation times in Unix milliseconds, or zero.
// Prometheus keeps this state private, so it could be neither restored exactly nor held for late data.
type alert struct {
	Labels, Annotations map[string]string
	Value               float64
	ActiveAt            int64
	FiredAt             int64 `cbor:",omitempty"`
	ResolvedAt          int64 `cbor:",omitempty"`
	KeepFiringSince     int64 `cbor:",omitempty"`
	// The condition was true at LastTrueAt, and has been false since FirstFalseAt.
	LastTrueAt   int64
	FirstFalseAt int64    `cbor:",omitempty"`
	WaitingFor   []string `cbor:",omitempty"` // The late origins that keep the state.
	// IncompleteTimes has the times, in nanoseconds, at which the recorded series that the alert reads can lack late data.
	IncompleteTimes model.TimeRange `cbor:",omitzero"`
}

func (a *alert) getState() rules.AlertState {
	switch {
	case a.ResolvedAt != 0:
		return rules.StateInactive
	case a.FiredAt != 0:
		return rules.StateFiring
	default:
		return rules.StatePending
	}
}

// advanceAlerts returns the alerts of rule at timeMillis, sorted by labels. It takes over active, the
// result of expandAlerts. holdAlerts gets the unresolved alerts, and sets WaitingFor of those whose condition is false.
func advanceAlerts(
	rule *rulefile.Rule, previous []alert, active map[string]*alert, timeMillis int64, holdAlerts func([]*alert),
) (next []alert) {
	byLabels := make(map[string]*alert, len(previous))
	for _, current := range previous {
		byLabels[formatAlertKey(&current)] = &current
	}
	for key, current := range active {
		current.ActiveAt, current.LastTrueAt = timeMillis, timeMillis
		var firedAt int64
		if earlier, exists := byLabels[key]; exists && earlier.ResolvedAt == 0 {
			current.ActiveAt, current.IncompleteTimes, firedAt = earlier.ActiveAt, earlier.IncompleteTimes, earlier.FiredAt
		}
		if timeMillis-current.ActiveAt >= time.Duration(rule.For).Milliseconds() {
			current.FiredAt = cmp.Or(firedAt, timeMillis)
		}
		byLabels[key] = current
	}
	var unresolved []*alert
	for _, current := range byLabels {
		if current.ResolvedAt == 0 {
			if unresolved = append(unresolved, current); current.LastTrueAt != timeMillis {
				current.FirstFalseAt = cmp.Or(current.FirstFalseAt, timeMillis)
			}
		}
	}
	holdAlerts(unresolved)
	for _, key := range slices.Sorted(maps.Keys(byLabels)) {
		current := byLabels[key]
		if current.FirstFalseAt != 0 && current.ResolvedAt == 0 && len(current.WaitingFor) == 0 {
			current.endCondition(time.Duration(rule.KeepFiringFor), timeMillis)
		}
		if current.ResolvedAt == 0 || current.FiredAt != 0 && timeMillis-current.ResolvedAt <= resolvedRetention.Milliseconds() {
			next = append(next, *current)
		}
	}
	return next
}

func releaseAlerts(alerts []*alert) {
	for _, current := range alerts {
		current.WaitingFor = nil
	}
}

func (a *alert) endCondition(keepFiringFor time.Duration, timeMillis int64) {
	a.KeepFiringSince = cmp.Or(a.KeepFiringSince, timeMillis)
	if a.FiredAt == 0 || timeMillis-a.KeepFiringSince >= keepFiringFor.Milliseconds() {
		a.ResolvedAt = timeMillis
	}
}

// buildAlertSamples returns the series that Prometheus records for the pending and firing alerts.
func buildAlertSamples(alerts []alert, timeMillis int64) (samples promql.Vector) {
	for _, current := range alerts {
		if current.ResolvedAt == 0 {
			builder := labels.NewBuilder(labels.FromMap(current.Labels)).Set(nameLabel, activeTimeMetric)
			samples = append(samples,
				promql.Sample{Metric: builder.Labels(), T: timeMillis, F: float64(time.UnixMilli(current.ActiveAt).Unix())})
			builder.Set(nameLabel, alertsMetric).Set("alertstate", current.getState().String())
			samples = append(samples, promql.Sample{Metric: builder.Labels(), T: timeMillis, F: 1})
		}
	}
	return samples
}
