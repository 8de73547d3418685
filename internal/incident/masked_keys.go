package incident

import (
	"slices"

	"github.com/epochstore/epochstore/internal/redact"
	"github.com/epochstore/epochstore/internal/ruler"
)

// A mask can change the name or service of a stored alert, of a notification, or of both in different ways. It changes
// no fingerprint, so that identifies such an alert. Without a mask the key does, because fingerprints can collide.

func (k alertKey) hasMask() bool {
	return redact.ContainsMask([]byte(k.name)) || redact.ContainsMask([]byte(k.service))
}

// appendMaskedResolutions returns observations, which are those of alerts, and a resolution of each other fingerprint
// that a resolved one has had.
func appendMaskedResolutions(observations []observation, alerts []ruler.Notification) []observation {
	for index, alert := range alerts {
		for _, fingerprint := range alert.EndedFingerprints {
			if source := observations[index]; fingerprint != source.Fingerprint {
				source.Fingerprint = fingerprint
				observations = append(observations, source)
			}
		}
	}
	return observations
}

// adoptMaskedKeys gives each of observations the key and the incident that track its fingerprint, if only a mask can
// hide those.
func (t *transaction) adoptMaskedKeys(observations []observation) {
	hasMaskedObservation := slices.ContainsFunc(observations, func(source observation) bool { return source.getKey().hasMask() })
	type tracker struct {
		id  int
		key alertKey
	}
	trackers := map[uint32]tracker{}
	for _, current := range slices.Backward(t.listActive()) { // The newest takes precedence.
		for _, alert := range t.joinEqualKeys(current).Alerts {
			if key := alert.getKey(); alert.isRecent(t.now) && key != overflowKey && (hasMaskedObservation || key.hasMask()) {
				for fingerprint := range alert.EndTimes {
					trackers[fingerprint] = tracker{current.ID, key}
				}
			}
		}
	}
	for index := range observations {
		source := &observations[index]
		if found, exists := trackers[source.Fingerprint]; exists && (found.key.hasMask() || source.getKey().hasMask()) {
			source.Name, source.Service, source.incidentID = found.key.name, found.key.service, found.id
		}
	}
}

// joinEqualKeys returns current with one latest episode of each key, if a mask has made the keys of several equal.
func (t *transaction) joinEqualKeys(current *state) *state {
	for index := len(current.Alerts) - 1; index > 0; index-- {
		other := current.Alerts[index]
		if len(other.EndTimes) == 0 || !other.getKey().hasMask() || current.findAlert(other.getKey()) == index {
			continue
		}
		current = t.edit(current)
		current.Alerts[current.findAlert(other.getKey())].absorbEpisode(&other)
		current.Alerts = slices.Delete(current.Alerts, index, index+1)
	}
	return current
}

// absorbEpisode extends a to the label sets and times of other.
func (a *alertState) absorbEpisode(other *alertState) {
	for fingerprint, endMillis := range other.EndTimes {
		setEntry(&a.EndTimes, fingerprint, endMillis)
	}
	for fingerprint, startMillis := range other.StartTimes {
		setEntry(&a.StartTimes, fingerprint, startMillis)
	}
	if other.StartsAt.Before(a.StartsAt) {
		a.InitialStartsAt, a.StartsAt, a.LateEndsAt = other.InitialStartsAt, other.StartsAt, other.LateEndsAt
	}
	if other.isFiring() || !a.isFiring() && other.EndsAt.After(a.EndsAt) {
		a.EndsAt = other.EndsAt
	}
	if other.SeenAt.After(a.SeenAt) {
		a.SeenAt = other.SeenAt
	}
}
