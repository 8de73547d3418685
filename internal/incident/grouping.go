package incident

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/client"
)

const (
	// joinWindow is the time within which an alert counts as a recurrence, or as related to another of its service.
	joinWindow = 30 * time.Minute
	// An alert that is not repeated for silenceTimeout has lost its sender. A repetition is stored once per seenResolution.
	silenceTimeout, seenResolution = 25 * time.Hour, time.Hour
	// Alerts that would open more than maxOpenedCount incidents in stormWindow share one, for stormDuration.
	maxOpenedCount             = 8
	stormWindow, stormDuration = 5 * time.Minute, 15 * time.Minute

	maxAlertCount    = 200 // Of an incident. The others count as one, overflowKey.
	maxInstanceCount = 100 // Of the label sets that one alertState tracks.
)

type alertKey struct{ name, service string }

var overflowKey = alertKey{name: "Further alerts"}

func (k alertKey) String() string {
	if k.service == "" {
		return k.name
	}
	return k.name + " in " + k.service
}

// observation is one notification of one alert.
type observation struct {
	client.IncidentAlert
	Fingerprint uint32 // Of its labels.
}

func (o *observation) getKey() alertKey { return alertKey{o.Name, o.Service} }

// alertState is the alerts of one key in an incident.
type alertState struct {
	client.IncidentAlert
	// EndTimes has, by fingerprint, the end in Unix milliseconds, or zero while it fires. A change replaces the map.
	EndTimes       map[uint32]int64
	SeenAt         time.Time
	IsInvestigated bool // Since it last began to fire.
}

func (a *alertState) getKey() alertKey { return alertKey{a.Name, a.Service} }

func (a *alertState) isRecent(now time.Time) bool {
	if a.EndsAt.IsZero() {
		return now.Sub(a.SeenAt) < silenceTimeout
	}
	return now.Sub(a.SeenAt) < joinWindow
}

// applyObservation returns a with the state of source, and whether that differs.
func (a alertState) applyObservation(source *observation, now time.Time) (_ alertState, isChanged bool) {
	endMillis, isTracked := a.EndTimes[source.Fingerprint]
	isFiring, wasFiring := source.EndsAt.IsZero(), isTracked && endMillis == 0
	isDelayed := endMillis > source.StartsAt.UnixMilli() // Its resolution has overtaken it.
	if isFiring && isDelayed || !isFiring && !wasFiring {
		return a, false
	}
	endTimes := map[uint32]int64{}
	maps.Copy(endTimes, a.EndTimes)
	if !isTracked && len(endTimes) >= maxInstanceCount {
		maps.DeleteFunc(endTimes, func(_ uint32, endMillis int64) bool { return endMillis != 0 })
	}
	if !isFiring {
		endTimes[source.Fingerprint] = max(source.EndsAt.UnixMilli(), 1)
	} else if isTracked || len(endTimes) < maxInstanceCount { // Otherwise a later repetition finds room.
		endTimes[source.Fingerprint] = 0
	}
	if maps.Equal(endTimes, a.EndTimes) && now.Sub(a.SeenAt) < seenResolution {
		return a, false
	}
	a.IsInvestigated = a.IsInvestigated && a.EndsAt.IsZero()
	a.EndTimes, a.SeenAt, a.EndsAt = endTimes, now, time.Time{}
	if times := slices.Collect(maps.Values(endTimes)); slices.Min(times) != 0 {
		a.EndsAt = time.UnixMilli(slices.Max(times)).UTC()
	}
	return a, true
}

// findAlert returns the index of key in s.Alerts, or -1.
func (s *state) findAlert(key alertKey) int {
	for index := range s.Alerts {
		if s.Alerts[index].getKey() == key {
			return index
		}
	}
	return -1
}

// isClosedBefore reports whether a person has closed s before the alert of source began.
func (s *state) isClosedBefore(source *observation) bool {
	return !s.ClosedAt.IsZero() && source.StartsAt.After(s.ClosedAt)
}

// acceptsNewAlert reports whether an alert whose key no incident has belongs to s.
func (s *state) acceptsNewAlert(source *observation, now time.Time) bool {
	if source.StartsAt.Before(s.StormEndsAt) {
		return !s.isClosedBefore(source)
	}
	return s.ClosedAt.IsZero() && slices.ContainsFunc(s.Alerts, func(alert alertState) bool {
		return alert.Service == source.Service && alert.isRecent(now) && alert.StartsAt.Sub(source.StartsAt).Abs() < joinWindow
	})
}

// grouping assigns the alerts of one notification to incidents.
type grouping struct {
	*transaction
	ids     []int // Of the incidents, the newest first.
	idByKey map[alertKey]int
	isStorm bool // The notification alone has too many services.
}

// recordAlerts returns the ID of the incident of each of observations, or zero for the end of an unknown alert.
func (t *transaction) recordAlerts(observations []observation) []int {
	g, isNewService := grouping{transaction: t, idByKey: map[alertKey]int{}}, map[string]bool{}
	for _, current := range t.listActive() {
		g.ids = append(g.ids, current.ID)
		for index := range current.Alerts {
			if alert := &current.Alerts[index]; alert.isRecent(t.now) {
				g.idByKey[alert.getKey()] = cmp.Or(g.idByKey[alert.getKey()], current.ID)
			}
		}
	}
	for index := range observations {
		if source := &observations[index]; source.EndsAt.IsZero() && g.idByKey[source.getKey()] == 0 {
			isNewService[source.Service] = true
		}
	}
	g.isStorm = len(isNewService) > maxOpenedCount
	ids := make([]int, len(observations))
	for index := range observations {
		if current := g.chooseIncident(&observations[index]); current != nil {
			ids[index] = current.ID
			g.addObservation(current, observations[index])
		}
	}
	return ids
}

func (g *grouping) chooseIncident(source *observation) *state {
	current := g.active[g.idByKey[source.getKey()]]
	if current != nil && (!current.isClosedBefore(source) || !source.EndsAt.IsZero()) {
		return current
	}
	for _, id := range g.ids {
		if current = g.active[id]; current.acceptsNewAlert(source, g.now) {
			return current
		}
	}
	if !source.EndsAt.IsZero() {
		return nil
	}
	openedCount := 0
	for _, other := range g.active { // A merged one has also cost an investigation.
		if other.IsAutomatic && g.now.Sub(other.CreatedAt) < stormWindow {
			openedCount++
		}
	}
	current = g.createIncident()
	current.IsAutomatic, current.Title = true, source.getKey().String()
	if g.ids = slices.Insert(g.ids, 0, current.ID); g.isStorm || openedCount >= maxOpenedCount {
		current.Title, current.StormEndsAt = "Alerts in many services", g.now.Add(stormDuration)
	}
	return current
}

func (g *grouping) addObservation(current *state, source observation) {
	g.idByKey[source.getKey()] = current.ID
	index := current.findAlert(source.getKey())
	if index < 0 && len(current.Alerts) >= maxAlertCount {
		source.IncidentAlert = client.IncidentAlert{Name: overflowKey.name, StartsAt: source.StartsAt, EndsAt: source.EndsAt}
		index = current.findAlert(overflowKey)
	}
	previous := alertState{IncidentAlert: source.IncidentAlert}
	if index >= 0 {
		previous = current.Alerts[index]
	}
	next, isChanged := previous.applyObservation(&source, g.now)
	if !isChanged {
		return
	}
	if current = g.edit(current); index >= 0 {
		current.Alerts[index] = next
	} else {
		current.Alerts = append(current.Alerts, next)
	}
	if beginsToFire := index < 0 || !previous.EndsAt.IsZero(); beginsToFire && current.ClosedAt.IsZero() {
		current.AttemptCount = 0
		current.scheduleInvestigation(g.now)
	}
}

// mergeByCause merges current with another recent incident whose cause is in the same service. The one that a person has
// edited remains, or else the older.
func (t *transaction) mergeByCause(current *state) {
	for _, other := range t.listActive() {
		if other.ID == current.ID || other.Findings.CauseService != current.Findings.CauseService ||
			other.summarize().Status != client.IncidentOpen || other.CreatedAt.Sub(current.CreatedAt).Abs() > 2*joinWindow {
			continue
		}
		source, target := current, other
		if len(source.Entries) > 0 || len(target.Entries) == 0 && source.ID < target.ID {
			source, target = target, source
		}
		if len(source.Entries) == 0 && len(source.Alerts)+len(target.Alerts) <= 2*maxAlertCount {
			t.edit(target).absorbIncident(t.edit(source))
			return
		}
	}
}

func (s *state) absorbIncident(source *state) {
	for _, alert := range source.Alerts {
		if index := s.findAlert(alert.getKey()); index < 0 {
			s.Alerts = append(s.Alerts, alert)
		} else if alert.SeenAt.After(s.Alerts[index].SeenAt) {
			s.Alerts[index] = alert
		}
	}
	s.Reports = append(s.Reports, source.Reports[:min(len(source.Reports), max(maxReportCount/2-len(s.Reports), 0))]...)
	s.StormEndsAt, s.DueAt = cmp.Or(source.StormEndsAt, s.StormEndsAt), cmp.Or(s.DueAt, source.DueAt)
	*source = state{ID: source.ID, MergedInto: s.ID, CreatedAt: source.CreatedAt, UpdatedAt: source.UpdatedAt, IsAutomatic: true}
}
