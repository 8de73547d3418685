package incident

import (
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/client"
)

const (
	// An alert that is not repeated for silenceTimeout has lost its sender. A repetition is stored once per
	// seenResolution.
	silenceTimeout, seenResolution = 25 * time.Hour, time.Hour
	// maxReorderDelay is the time after a resolution in which one firing notification counts as overtaken by it.
	maxReorderDelay = 3 * time.Minute
	// An incident tracks maxInstanceCount label sets, and at least minInstanceCount of each key.
	minInstanceCount, maxInstanceCount = 100, 20_000
	maxEarlierEpisodeCount             = 500
)

// alertState is one episode of the alerts of one key: a time in which any of them fires. The first element of
// state.Alerts with a key is its latest episode, and the only one that changes. Release 0.5.0 relies on that order.
type alertState struct {
	client.IncidentAlert
	// EndTimes has, by fingerprint, the end in Unix milliseconds, or zero while it fires. StartTimes has the start of
	// those that fire, unless release 0.5.0 has dropped it; then any resolution ends them. IsDisputed has those that
	// were sent as firing once since their end.
	EndTimes       map[uint32]int64
	StartTimes     map[uint32]int64 `json:",omitempty"`
	IsDisputed     map[uint32]bool  `json:",omitempty"`
	SeenAt         time.Time
	IsInvestigated bool // Since it last began to fire.
	HasCause       bool `json:",omitempty"`
	// FollowsConfirmation means that state.ConfirmedCause is older than the episode.
	FollowsConfirmation bool `json:",omitempty"`
	// InitialStartsAt is the former StartsAt if late alerts have moved that, and LateEndsAt the last end of those.
	InitialStartsAt, LateEndsAt time.Time `json:",omitzero"`
}

func (a *alertState) getKey() alertKey { return alertKey{a.Name, a.Service} }

func (a *alertState) isFiring() bool { return a.EndsAt.IsZero() }

func (a *alertState) isRecent(now time.Time) bool {
	if a.isFiring() {
		return now.Sub(a.SeenAt) < silenceTimeout
	}
	return now.Sub(a.SeenAt) < joinWindow
}

func (a *alertState) hasInstance(source *observation) bool {
	_, isTracked := a.EndTimes[source.Fingerprint]
	return isTracked
}

func (a *alertState) clone() alertState {
	result := *a
	result.EndTimes, result.StartTimes = maps.Clone(a.EndTimes), maps.Clone(a.StartTimes)
	result.IsDisputed = maps.Clone(a.IsDisputed)
	return result
}

// effect is what an observation means for its label set.
type effect int

const (
	effectNone effect = iota
	effectDispute
	effectFiring
	effectResolution
)

func (a *alertState) findEffect(source *observation, now time.Time) effect {
	endMillis, isTracked := a.EndTimes[source.Fingerprint]
	wasFiring, isDisputed := isTracked && endMillis == 0, a.IsDisputed[source.Fingerprint]
	knownStart := a.StartTimes[source.Fingerprint]
	switch start := source.StartsAt.UnixMilli(); {
	case !source.EndsAt.IsZero():
		// The resolution of an earlier firing can arrive after the next one.
		if isDisputed || wasFiring && (start >= knownStart || source.EndsAt.UnixMilli() > knownStart) {
			return effectResolution
		}
		return effectNone
	case wasFiring && start <= knownStart && now.Sub(a.SeenAt) < seenResolution:
		return effectNone
	case endMillis <= start:
		return effectFiring
	case source.isPast:
		return effectNone
	case isDisputed || now.Sub(a.SeenAt) >= maxReorderDelay: // Alertmanager had only let it expire.
		return effectFiring
	default:
		return effectDispute
	}
}

func setEntry[Value any](values *map[uint32]Value, fingerprint uint32, value Value) {
	if *values == nil {
		*values = map[uint32]Value{}
	}
	(*values)[fingerprint] = value
}

func (a *alertState) fireInstance(source *observation, now time.Time) {
	setEntry(&a.EndTimes, source.Fingerprint, 0)
	setEntry(&a.StartTimes, source.Fingerprint, max(a.StartTimes[source.Fingerprint], source.StartsAt.UnixMilli()))
	delete(a.IsDisputed, source.Fingerprint)
	a.SeenAt, a.EndsAt, a.IsInvestigated = now, time.Time{}, a.IsInvestigated && a.isFiring()
}

func (a *alertState) resolveInstance(source *observation, now time.Time) {
	a.EndTimes[source.Fingerprint] = max(a.EndTimes[source.Fingerprint], source.EndsAt.UnixMilli(), 1)
	delete(a.StartTimes, source.Fingerprint)
	delete(a.IsDisputed, source.Fingerprint)
	a.SeenAt = now
	var lastEnd int64
	for _, endMillis := range a.EndTimes {
		if lastEnd = max(lastEnd, endMillis); endMillis == 0 {
			return
		}
	}
	a.EndsAt = time.UnixMilli(lastEnd).UTC()
}

// findAlert returns the index of the latest episode of key in s.Alerts, or -1.
func (s *state) findAlert(key alertKey) int {
	for index := range s.Alerts {
		if s.Alerts[index].getKey() == key {
			return index
		}
	}
	return -1
}

// splitAlerts returns the latest episode of each key, and the earlier ones in the order of their storage.
func (s *state) splitAlerts() (latest, earlier []alertState) {
	isListed := make(map[alertKey]bool, len(s.Alerts))
	for _, alert := range s.Alerts {
		if isListed[alert.getKey()] {
			earlier = append(earlier, alert)
		} else {
			latest, isListed[alert.getKey()] = append(latest, alert), true
		}
	}
	return latest, earlier
}

func (s *state) isFiring() bool {
	return slices.ContainsFunc(s.Alerts, func(alert alertState) bool { return alert.isFiring() })
}

// canTrack reports whether s.Alerts[index] has the label set of source, or space for it.
func (s *state) canTrack(index int, source *observation) bool {
	if s.Alerts[index].hasInstance(source) {
		return true
	}
	instanceCount := 0
	for index := range s.Alerts {
		instanceCount += len(s.Alerts[index].EndTimes)
	}
	return instanceCount < maxInstanceCount || len(s.Alerts[index].EndTimes) < minInstanceCount
}

// deleteResolvedInstances makes space for firing ones.
func (s *state) deleteResolvedInstances() {
	for index := range s.Alerts {
		maps.DeleteFunc(s.Alerts[index].EndTimes, func(_ uint32, endMillis int64) bool { return endMillis != 0 })
		s.Alerts[index].IsDisputed = nil
	}
}

// startEpisode makes source the latest episode of its key, whose index is that of findAlert. It returns the new index.
func (s *state) startEpisode(index int, source *observation) int {
	if len(s.Alerts) > 0 && !s.isFiring() {
		s.Episode++
	}
	episode := alertState{IncidentAlert: source.IncidentAlert, FollowsConfirmation: s.ConfirmedCause != ""}
	if index < 0 {
		s.Alerts = append(s.Alerts, episode)
		return len(s.Alerts) - 1
	}
	previous := s.Alerts[index]
	episode.EndTimes, episode.IsDisputed = previous.EndTimes, previous.IsDisputed
	s.Alerts[index] = episode
	s.addEarlierEpisodes(previous)
	return s.findAlert(episode.getKey())
}

// addEarlierEpisodes takes ended episodes of keys that s has. Above the limit, it omits the first that it has stored.
func (s *state) addEarlierEpisodes(episodes ...alertState) {
	latest, earlier := s.splitAlerts()
	for _, episode := range episodes {
		episode.EndTimes, episode.StartTimes, episode.IsDisputed = nil, nil, nil
		episode.Query, episode.IsInvestigated = "", true
		earlier = append(earlier, episode)
	}
	omittedCount := max(len(earlier)-maxEarlierEpisodeCount, 0)
	s.Alerts = slices.Concat(latest, earlier[omittedCount:])
	s.OmittedEpisodeCount += omittedCount
}
