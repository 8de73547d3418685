package investigate

import "slices"

// observation is an anomaly and the service whose telemetry shows it.
type observation struct {
	anomaly
	observer *service
}

// suspect is a service or an uninstrumented dependency whose anomalies nothing deeper explains.
type suspect struct {
	name         string
	service      *service // Nil for an uninstrumented dependency.
	isTraffic    bool
	observations []observation
	// primary is the index of the observation that is explained. The others support it.
	primary int
	// paths has, for each service that inherits the anomaly, the services from there to the suspect.
	paths         map[*service][]*service
	windowSeconds float64
	// hasHealthyTarget is set if the suspect's calls to a target changed while those of its other callers did not.
	hasHealthyTarget bool
	// triggerStrength is the greatest strength of the anomalies from which a walk along calls reached the suspect.
	triggerStrength float64
	// discount lowers the score of a suspect that can be an effect of another.
	discount float64
}

// dismissal is a suspect whose change is no fault.
type dismissal struct {
	*suspect
	reason string // A clause that follows the description of the change.
}

// showsDismissedChange reports whether member has or inherits the change of a dismissed suspect.
func (s *scope) showsDismissedChange(member *service) bool {
	return slices.ContainsFunc(s.dismissed, func(found dismissal) bool { return found.service == member || found.paths[member] != nil })
}

// getStrength returns the strength of the strongest anomaly that points to the suspect.
func (s *suspect) getStrength() float64 {
	strength := s.triggerStrength
	for index := range s.observations {
		strength = max(strength, s.observations[index].Strength)
	}
	return strength
}

func (s *suspect) addObservation(observer *service, found anomaly) {
	index := slices.IndexFunc(s.observations, func(other observation) bool {
		return other.observer == observer && other.Type == found.Type && other.IsOutbound == found.IsOutbound
	})
	if index < 0 {
		s.observations = append(s.observations, observation{found, observer})
	} else {
		s.observations[index].keepStronger(found)
	}
}

// addPath records that each service on path inherits the suspect's anomaly.
func (s *suspect) addPath(path []*service) {
	for index, victim := range path {
		if victim != s.service && s.paths[victim] == nil {
			s.paths[victim] = slices.Clone(path[index:])
		}
	}
}

// findObservation returns the strongest of the suspect's own anomalies of one type.
func (s *suspect) findObservation(changed anomalyType) (strongest anomaly) {
	for _, seen := range s.observations {
		if seen.Type == changed && seen.observer == s.service {
			strongest.keepStronger(seen.anomaly)
		}
	}
	return strongest
}

// getScore combines the strongest anomaly, the agreement of the other types, and the reach of the fault.
func (s *suspect) getScore() float64 {
	const supportShare, victimBonus, maxVictims = 0.25, 0.1, 3
	var byType [anomalyTypeCount]float64
	for _, seen := range s.observations {
		// A change that lasts explains more of the window than a brief one.
		const lastingShare, lastingSeconds = 0.6, 180
		persistence := min(1, getSeconds(seen.Times)/min(lastingShare*s.windowSeconds, lastingSeconds))
		byType[seen.Type] = max(byType[seen.Type], seen.getScore()*(1+persistence)/2)
	}
	strongest := slices.Max(byType[:])
	score := strongest + min(supportShare*(sumFloats(byType[:])-strongest), strongest)
	return score * (1 + victimBonus*float64(min(len(s.paths), maxVictims))) * s.discount
}
