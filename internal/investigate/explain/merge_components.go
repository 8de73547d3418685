package explain

import (
	"cmp"
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/component"
	"github.com/epochstore/epochstore/internal/investigate/infrastructure"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/investigate/parameters"
	"github.com/epochstore/epochstore/internal/investigate/portable"
	"github.com/epochstore/epochstore/internal/semconv"
)

// MergeComponents returns incidents without those that belong to the component that another one blames. That one takes
// the better of both ranks.
func MergeComponents(scope *localize.Scope, incidents []*Incident) (merged []*Incident) {
	for _, incident := range incidents {
		owner := incident
		if index := slices.IndexFunc(incidents, func(i *Incident) bool { return i.hasSign(scope, incident) }); index >= 0 {
			owner = incidents[index]
		} else if index := slices.IndexFunc(merged, func(i *Incident) bool { return incident.isOfSameCluster(scope, i) }); index >= 0 {
			owner = merged[index]
			owner.Mechanisms[0].Signs.Members = append(owner.Mechanisms[0].Signs.Members, incident.Mechanisms[0].Service)
		}
		if owner != incident {
			owner.absorbSymptoms(incident)
		}
		if signs := owner.Mechanisms[0].Signs; signs != nil {
			owner.removeRivals(func(rival *Location) bool { return slices.Contains(signs.ListServices(), rival.Service) })
		}
		if !slices.Contains(merged, owner) {
			merged = append(merged, owner)
		}
	}
	return merged
}

// absorbSymptoms makes other a part of i.
func (i *Incident) absorbSymptoms(other *Incident) {
	i.Links = slices.Concat(i.Links, other.Links)
	i.removeRivals(func(rival *Location) bool {
		return rival.Service == other.Service ||
			slices.ContainsFunc(other.victims, func(victim *Location) bool { return victim.Service == rival.Service })
	})
}

// removeRivals removes the other locations for which isPart is true, because they agree with the cause of i.
func (i *Incident) removeRivals(isPart func(*Location) bool) {
	i.victims = slices.DeleteFunc(slices.Clone(i.victims), isPart)
	i.Rivals = slices.DeleteFunc(slices.Clone(i.Rivals), func(rival *Location) bool { return rival != i.Location && isPart(rival) })
}

// hasSign reports whether other is in the own telemetry of the component that i blames.
func (i *Incident) hasSign(scope *localize.Scope, other *Incident) bool {
	signs := i.Mechanisms[0].Signs
	return signs != nil && slices.Contains(signs.ListServices(), other.Service) && isIsolated(scope, other.Service) &&
		!isIsolated(scope, i.Service) && localize.Coincide(i.GetSymptom(), other.GetSymptom())
}

// isOfSameCluster reports whether i and other blame two members of one cluster, such as two brokers. Those have a
// caller in common.
func (i *Incident) isOfSameCluster(scope *localize.Scope, other *Incident) bool {
	own, first := i.Mechanisms[0], other.Mechanisms[0]
	return i != other && own.Kind == attribution.KindDependency && first.Kind == own.Kind && first.Signs != nil &&
		first.Signs.IsInClusterOf(own.Service) && localize.Coincide(i.GetSymptom(), other.GetSymptom()) && i.canShareRequests(scope, other)
}

// ListSimultaneousIncidents returns the first of incidents and those that coincide with it, if at least three do or a
// name was not resolved, and none has a mechanism or a trigger of its own. A lookup or a connection can fail before a
// call has a span.
func ListSimultaneousIncidents(incidents []*Incident) (simultaneous []*Incident) {
	const minCount = 3
	for _, i := range incidents {
		if i.lacksOwnCause() && !i.IsProvisional() && localize.Coincide(i.GetSymptom(), incidents[0].GetSymptom()) {
			simultaneous = append(simultaneous, i)
		}
	}
	if len(simultaneous) < minCount && !slices.ContainsFunc(simultaneous, (*Incident).hasFailedLookup) ||
		simultaneous[0] != incidents[0] {
		return nil
	}
	return simultaneous
}

// hasFailedLookup reports whether the calls of i have never reached their callee, because its name was not resolved.
func (i *Incident) hasFailedLookup() bool {
	return i.IsInCalls() && slices.ContainsFunc(i.CallPaths, func(callPath *localize.CallPath) bool {
		return callPath.Example.Outcome != semconv.OutcomeOK &&
			semconv.IsLookupError(callPath.Example.GetErrorMessage())
	})
}

func (i *Incident) lacksOwnCause() bool {
	best := i.Mechanisms[0]
	trigger := best.GetTrigger()
	return best.Shared == nil && (best.Separator == nil || best.Separator.IsMissing) &&
		(best.Rollout == nil || best.IsOnlyCoincident) &&
		!localize.IsLocal(cmp.Or(best.Mechanism, i.GetSymptom())) &&
		(trigger == nil || trigger.SharedTerm == "" && !trigger.IsConfined) &&
		(best.Signs == nil || best.Kind != attribution.KindDependency || best.Signs.MeasureSupport() < 1)
}

// BlameNetworkService lets the service that has signs, which can be nil, compete as the cause of simultaneous. If it wins,
// it returns incidents with the first of those in place of all.
func BlameNetworkService(scope *localize.Scope, incidents, simultaneous []*Incident, signs *component.Signs) []*Incident {
	if signs == nil || !signs.ShowsLastingFault() {
		return incidents
	}
	first, fault := simultaneous[0], &infrastructure.Fault{}
	for _, i := range simultaneous {
		if i.Service != signs.Name {
			fault.Services = append(fault.Services, i.GetSymptom().Service)
		}
	}
	fault.Services = slices.Compact(slices.Sorted(slices.Values(fault.Services)))
	m := &Mechanism{Diagnosis: describeSharedFault(first.Candidate, fault), Features: maps.Clone(first.Mechanisms[0].Features)}
	m.Service, m.Signs = signs.Name, signs
	m.Features[parameters.SharedServices] += portable.Log(float64(len(simultaneous))) / 4
	m.Features[parameters.Control] += convertBool(slices.ContainsFunc(simultaneous, (*Incident).hasFailedLookup)) / 2
	if first.addMechanisms(scope, m); first.Mechanisms[0] != m {
		return incidents
	}
	return slices.DeleteFunc(incidents, func(i *Incident) bool {
		isAbsorbed := i != first && i.lacksOwnCause() && localize.Coincide(i.GetSymptom(), first.GetSymptom())
		if isAbsorbed {
			first.absorbSymptoms(i)
		}
		return isAbsorbed
	})
}

// CanBeOfAllCalls reports whether a fault of all calls is a likely mechanism of i.
func (i *Incident) CanBeOfAllCalls() bool { return slices.ContainsFunc(i.Mechanisms, isOfAllCalls) }

func isOfAllCalls(m *Mechanism) bool {
	return m.Shared != nil && m.Separator == nil && m.probability >= minAlternativeProbability
}

// SetNetworkService blames the fault of CanBeOfAllCalls on the service that has signs, which confirm it.
func (i *Incident) SetNetworkService(scope *localize.Scope, signs *component.Signs) {
	m := i.Mechanisms[slices.IndexFunc(i.Mechanisms, isOfAllCalls)]
	m.Service, m.Signs = signs.Name, signs
	if semconv.IsNetworkService(signs.Name) && i.Mechanisms[0].Shared != nil {
		m.Features[parameters.Control] += 0.5
	}
	i.addMechanisms(scope)
}

// hasFaultyNetworkService reports whether i blames a DNS server or proxy that keeps logging a new message. Busy machines
// change its metrics at most.
func (i *Incident) hasFaultyNetworkService() bool {
	signs := i.Mechanisms[0].Signs
	return signs != nil && semconv.IsNetworkService(signs.Name) && !signs.IsOnlyCoincident && signs.HasLastingMessage()
}
