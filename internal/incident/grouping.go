package incident

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochstore/epochstore/client"
)

const (
	// joinWindow is the time within which an alert counts as a recurrence, or as related to another of its service.
	joinWindow = 30 * time.Minute
	// Alerts that would open more than maxOpenedCount incidents in stormWindow share one, for stormDuration.
	maxOpenedCount             = 8
	stormWindow, stormDuration = 5 * time.Minute, 15 * time.Minute

	maxAlertCount = 200 // Of the keys of an incident. The others count as one, overflowKey.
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
	isPast      bool   // It fires, and the same request has its resolution.
	incidentID  int    // Zero, unless adoptMaskedKeys has found it.
}

func (o *observation) getKey() alertKey { return alertKey{o.Name, o.Service} }

// findTrackingAlert returns the index of the episode that tracks the alerts of key, or -1, and the key of that.
func (s *state) findTrackingAlert(key alertKey) (int, alertKey) {
	index := s.findAlert(key)
	if index >= 0 || len(s.Alerts) < maxAlertCount {
		return index, key
	}
	if index = s.findAlert(overflowKey); index >= 0 {
		return index, overflowKey
	}
	if latest, _ := s.splitAlerts(); len(latest) >= maxAlertCount {
		key = overflowKey
	}
	return -1, key
}

// isClosedFor reports whether a person has closed s without knowing of the episode of source. Rules and Alertmanager
// deliver an alert minutes after its start, so that time alone does not tell.
func (s *state) isClosedFor(source *observation, now time.Time) bool {
	if s.ClosedAt.IsZero() || !source.EndsAt.IsZero() {
		return false
	}
	index, _ := s.findTrackingAlert(source.getKey())
	if index < 0 || source.StartsAt.After(s.ClosedAt) {
		return true
	}
	alert := &s.Alerts[index]
	return alert.findEffect(source, now) == effectFiring && (!alert.isFiring() || alert.getKey() == overflowKey &&
		!alert.hasInstance(source))
}

// acceptsNewAlert reports whether an alert whose key no incident has belongs to s.
func (s *state) acceptsNewAlert(source *observation, now time.Time) bool {
	if source.StartsAt.Before(s.StormEndsAt) {
		return !s.isClosedFor(source, now)
	}
	if !s.ClosedAt.IsZero() || source.Service == "" { // Alerts without a service have nothing in common.
		return false
	}
	return slices.ContainsFunc(s.Alerts, func(alert alertState) bool {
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
	t.adoptMaskedKeys(observations)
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
	ids, untracked := make([]int, len(observations)), map[int][]observation{}
	for _, index := range prepareObservations(observations) {
		if current := g.chooseIncident(&observations[index]); current != nil {
			if ids[index] = current.ID; !g.addObservation(current, observations[index]) {
				untracked[current.ID] = append(untracked[current.ID], observations[index])
			}
		}
	}
	for id, remaining := range untracked { // If they still find no space, a later repetition does.
		t.edit(t.active[id]).deleteResolvedInstances()
		for _, source := range remaining {
			g.addObservation(t.active[id], source)
		}
	}
	return ids
}

// prepareObservations sets isPast and the missing texts, and returns the indexes in the order of their times.
func prepareObservations(observations []observation) (indexes []int) {
	isResolved, described := map[[2]int64]bool{}, map[alertKey]*observation{}
	for index := range observations {
		source := &observations[index]
		if indexes = append(indexes, index); !source.EndsAt.IsZero() {
			isResolved[[2]int64{int64(source.Fingerprint), source.StartsAt.UnixMilli()}] = true
		} else if source.Labels != "" {
			described[source.getKey()] = source
		}
	}
	for index := range observations {
		source := &observations[index]
		source.isPast = isResolved[[2]int64{int64(source.Fingerprint), source.StartsAt.UnixMilli()}]
		if other := described[source.getKey()]; other != nil && source.Labels == "" {
			source.Labels, source.Summary, source.Query = other.Labels, other.Summary, other.Query
		}
	}
	getTime := func(index int) time.Time { return cmp.Or(observations[index].EndsAt, observations[index].StartsAt) }
	// Of one evaluation the firings come first, so an alert that takes over from another continues their episode.
	slices.SortStableFunc(indexes, func(a, b int) int {
		return cmp.Or(getTime(a).Compare(getTime(b)), observations[a].EndsAt.Compare(observations[b].EndsAt))
	})
	return indexes
}

func (g *grouping) chooseIncident(source *observation) *state {
	current := g.active[cmp.Or(source.incidentID, g.idByKey[source.getKey()])]
	if current != nil && !current.isClosedFor(source, g.now) {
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

// addObservation returns false if current has no space for the label set of source.
func (g *grouping) addObservation(current *state, source observation) (isTracked bool) {
	g.idByKey[source.getKey()] = current.ID
	index, key := current.findTrackingAlert(source.getKey())
	if key == overflowKey {
		source.IncidentAlert = client.IncidentAlert{Name: key.name, StartsAt: source.StartsAt, EndsAt: source.EndsAt}
	}
	var previous alertState
	if index >= 0 {
		if previous = current.Alerts[index]; !current.canTrack(index, &source) {
			return false
		}
	}
	switch previous.findEffect(&source, g.now) {
	case effectNone:
	case effectDispute:
		setEntry(&g.edit(current).Alerts[index].IsDisputed, source.Fingerprint, true)
	case effectResolution:
		g.edit(current).Alerts[index].resolveInstance(&source, g.now)
		g.edit(current).splitLateAlerts(index, &source)
	case effectFiring:
		current = g.edit(current)
		beginsToFire := index < 0 || !previous.isFiring()
		if beginsToFire && (index < 0 || !source.StartsAt.Before(previous.EndsAt)) {
			index = current.startEpisode(index, &source)
		}
		current.extendStart(index, source.StartsAt)
		if current.Alerts[index].fireInstance(&source, g.now); beginsToFire && current.ClosedAt.IsZero() {
			current.AttemptCount = 0
			current.scheduleInvestigation(g.now)
		}
	}
	return true
}

// getCauseService returns "" unless the latest episode of s has a cause.
func (s *state) getCauseService() string {
	if s.Findings.Episode != s.Episode {
		return ""
	}
	return s.Findings.CauseService
}

// mergeByCause merges current with another recent incident whose cause is in the same service. The one that a person has
// edited remains, or else the older.
func (t *transaction) mergeByCause(current *state) {
	for _, other := range t.listActive() {
		if other.ID == current.ID || other.getCauseService() != current.getCauseService() ||
			other.summarize().Status != client.IncidentOpen || other.CreatedAt.Sub(current.CreatedAt).Abs() > 2*joinWindow {
			continue
		}
		source, target := current, other
		if len(source.Entries) > 0 || len(target.Entries) == 0 && source.ID < target.ID {
			source, target = target, source
		}
		sourceAlerts, _ := source.splitAlerts()
		targetAlerts, _ := target.splitAlerts()
		if len(source.Entries) == 0 && len(sourceAlerts)+len(targetAlerts) <= 2*maxAlertCount {
			t.edit(target).absorbIncident(t.edit(source))
			return
		}
	}
}

// absorbIncident also takes the title of source if that has the larger impact, unless a person has edited s.
func (s *state) absorbIncident(source *state) {
	latest, earlier := source.splitAlerts()
	for _, alert := range latest {
		alert.FollowsConfirmation = s.ConfirmedCause != ""
		index := s.findAlert(alert.getKey())
		if index < 0 {
			s.Alerts = append(s.Alerts, alert)
			continue
		}
		if alert.SeenAt.After(s.Alerts[index].SeenAt) {
			s.Alerts[index], alert = alert, s.Alerts[index]
		}
		if !alert.isFiring() {
			earlier = append(earlier, alert)
		}
	}
	s.addEarlierEpisodes(earlier...)
	s.OmittedEpisodeCount += source.OmittedEpisodeCount
	if len(s.Entries) == 0 && s.StormEndsAt.IsZero() &&
		source.Findings.getLargestImpact() > s.Findings.getLargestImpact() {
		s.Title = source.Title
	}
	for _, added := range append(slices.Clip(source.OtherFindings), source.Findings) {
		added.Episode += s.Episode - source.Episode
		s.addFindings(added)
	}
	s.Reports = append(s.Reports, source.Reports[:min(len(source.Reports), max(maxReportCount/2-len(s.Reports), 0))]...)
	s.StormEndsAt, s.DueAt = cmp.Or(source.StormEndsAt, s.StormEndsAt), cmp.Or(s.DueAt, source.DueAt)
	*source = state{ID: source.ID, MergedInto: s.ID, CreatedAt: source.CreatedAt, UpdatedAt: source.UpdatedAt, IsAutomatic: true}
}
