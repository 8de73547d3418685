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
	// maxUndeliveredAge bounds the resolved alerts that wait for a destination that fails.
	maxUndeliveredAge = 2 * maxBacklog
)

// alert is one episode of one label set of a rule. Its times are evaluation times in Unix milliseconds, or zero.
// Prometheus keeps this state private, so it could be neither restored exactly nor held for late data.
type alert struct {
	Labels, Annotations map[string]string
	Value               float64
	ActiveAt            int64
	FiredAt             int64 `cbor:",omitempty"`
	ResolvedAt          int64 `cbor:",omitempty"`
	KeepFiringSince     int64 `cbor:",omitempty"`
	// A query has returned the labels at LastTrueAt, which tells an erasure whether they can be from unmasked rows.
	// The condition has been false since FirstFalseAt.
	LastTrueAt   int64
	FirstFalseAt int64    `cbor:",omitempty"`
	WaitingFor   []string `cbor:",omitempty"` // The late origins that keep the state.
	// IncompleteTimes has the times, in nanoseconds, at which the recorded series that the alert reads can lack late data.
	IncompleteTimes model.TimeRange `cbor:",omitzero"`
	Delay           time.Duration   `cbor:",omitempty"` // The group's wait for data at FiredAt.
	// KnownAt is the wall time of the evaluation at which it has fired.
	KnownAt int64 `cbor:",omitempty"`
	// TrueUntil is the query time through which an expiryProjection has shown the condition to be true.
	TrueUntil int64 `cbor:",omitempty"`
	// Fingerprints has that of the labels of its last true evaluation, and then those of its earlier labels.
	Fingerprints []uint32 `cbor:",omitempty"`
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

func (a *alert) getSizeBytes() int64 {
	const overheadBytes = 1 << 10
	sizeBytes := overheadBytes
	for name, text := range a.Annotations {
		sizeBytes += len(name) + len(text)
	}
	return int64(sizeBytes)
}

// indexUnresolvedAlerts returns the set of their formatAlertKey.
func indexUnresolvedAlerts(alerts []alert) map[string]bool {
	isUnresolved := map[string]bool{}
	for index := range alerts {
		if alerts[index].ResolvedAt == 0 {
			isUnresolved[formatAlertKey(&alerts[index])] = true
		}
	}
	return isUnresolved
}

// advanceAlerts returns the ruleState.Alerts of rule at timeMillis, with every episode that has fired. It takes over
// active, the result of expandAlerts. holdAlerts gets the unresolved alerts, and sets WaitingFor of those whose
// condition is false.
func advanceAlerts(
	rule *rulefile.Rule, previous []alert, active map[string]*alert, timeMillis int64, holdAlerts func([]*alert),
) (next []alert) {
	byLabels, episodes := make(map[string]*alert, len(previous)), map[string][]alert{}
	for _, current := range previous {
		if key := formatAlertKey(&current); current.ResolvedAt == 0 {
			byLabels[key] = joinMaskedAlerts(byLabels[key], &current)
		} else {
			episodes[key] = append(episodes[key], current)
		}
	}
	for key, current := range active {
		current.ActiveAt, current.LastTrueAt = timeMillis, cmp.Or(current.LastTrueAt, timeMillis)
		earlier := cmp.Or(byLabels[key], current)
		current.ActiveAt, current.IncompleteTimes = earlier.ActiveAt, earlier.IncompleteTimes
		current.Fingerprints = joinFingerprints(current.Fingerprints, earlier.Fingerprints)
		if timeMillis-current.ActiveAt >= time.Duration(rule.For).Milliseconds() {
			current.FiredAt, current.Delay, current.KnownAt = cmp.Or(earlier.FiredAt, timeMillis), earlier.Delay, earlier.KnownAt
		} else if earlier.FiredAt != 0 { // An edit has raised rule.For.
			earlier.ResolvedAt = timeMillis
			episodes[key] = append(episodes[key], *earlier)
		}
		byLabels[key] = current
	}
	for key, current := range byLabels {
		if active[key] == nil {
			current.FirstFalseAt, current.TrueUntil = cmp.Or(current.FirstFalseAt, timeMillis), 0
		}
	}
	holdAlerts(slices.Collect(maps.Values(byLabels)))
	for key, current := range byLabels {
		if current.FirstFalseAt != 0 && len(current.WaitingFor) == 0 {
			current.endCondition(time.Duration(rule.KeepFiringFor), timeMillis)
		}
		if current.ResolvedAt == 0 || current.FiredAt != 0 {
			episodes[key] = append(episodes[key], *current)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(episodes)) {
		next = append(next, episodes[key]...)
	}
	return next
}

// isRequired reports whether current is unresolved, or still waits for its delivery.
func (e *evaluation) isRequired(current *alert) bool {
	return current.ResolvedAt == 0 || current.ResolvedAt > min(e.delivered.Annotator, e.delivered.Alertmanager) &&
		e.time.UnixMilli()-current.ResolvedAt <= maxUndeliveredAge.Milliseconds()
}

// pruneAlerts keeps the required alerts and, with repeatsResolutions, the last episodes within resolvedRetention.
func (e *evaluation) pruneAlerts(alerts []alert, repeatsResolutions bool) (kept []alert) {
	for index, current := range alerts {
		isLast := index+1 == len(alerts) || !maps.Equal(current.Labels, alerts[index+1].Labels)
		if e.isRequired(&current) ||
			repeatsResolutions && isLast && e.time.UnixMilli()-current.ResolvedAt <= resolvedRetention.Milliseconds() {
			kept = append(kept, current)
		}
	}
	return kept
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
