package explain

import (
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/infrastructure"
	"github.com/epochstore/epochstore/internal/investigate/localize"
)

// IsInCalls reports whether traces lead i to calls that fail or are slow outside any handler.
func (i *Incident) IsInCalls() bool { return len(i.CallPaths) > 0 && getEdge(i.CallPaths[0]).IsCall }

func (i *Incident) isInDependency() bool {
	return len(i.CallPaths) > 0 && i.CallPaths[0].Type == localize.OriginDependency
}

// canBeInherited reports whether no trace leads to i, and none of its symptoms is one that calls cannot produce.
func (i *Incident) canBeInherited() bool {
	return len(i.CallPaths) == 0 &&
		!slices.ContainsFunc(i.Links, func(link localize.Link) bool { return localize.IsLocal(link.Symptom) })
}

// AbsorbVictims returns incidents without those that end at a degraded callee that was not examined. Each is a part of
// the first other one that this callee can inherit, if there is any.
func AbsorbVictims(scope *localize.Scope, incidents []*Incident) []*Incident {
	isOpenEnded := func(i *Incident) bool {
		if len(i.CallPaths) > 0 {
			return i.CallPaths[0].IsTruncated && scope.IsUnexamined(i.CallPaths[0].Peer)
		}
		return scope.IsUnexamined(i.Service) || i.canBeInherited() && len(listRollouts(scope, i.Service)) == 0 &&
			slices.ContainsFunc(scope.Graph.ListCallees(i.Service), scope.IsUnexamined)
	}
	var kept []*Incident
	for _, incident := range incidents {
		owner := incident
		if isOpenEnded(incident) {
			callees := scope.Graph.ListDownstream(incident.Service)
			if index := slices.IndexFunc(incidents, func(cause *Incident) bool {
				return !isOpenEnded(cause) && !cause.IsProvisional() && slices.Contains(callees, cause.Service) &&
					localize.Coincide(cause.GetSymptom(), incident.GetSymptom())
			}); index >= 0 {
				owner = incidents[index]
				owner.absorbSymptoms(incident)
			}
		}
		if !slices.Contains(kept, owner) {
			kept = append(kept, owner)
		}
	}
	return kept
}

// AbsorbWideFault returns incidents with only the first few of those that are typical of fault, which symptom dates.
// The first one absorbs the others, unless a release or an exhausted resource can be their cause.
func AbsorbWideFault(
	scope *localize.Scope, incidents []*Incident, symptom *detect.Symptom, fault *infrastructure.Fault,
) []*Incident {
	const keptCount = 3
	var typical []*Incident
	return slices.DeleteFunc(incidents, func(i *Incident) bool {
		hasOwnCause := len(listRollouts(scope, i.Service))+len(listRollouts(scope, i.GetSymptom().Service)) > 0 ||
			i.IsInCalls() && slices.Contains(fault.Unexplained, getEdge(i.CallPaths[0])) ||
			localize.IsLocal(cmp.Or(findSaturation(scope, i.Service, i.GetSymptom()), i.GetSymptom()))
		if hasOwnCause || !i.isTypicalOf(scope, fault, symptom) {
			return false
		} else if typical = append(typical, i); len(typical) > keptCount {
			typical[0].absorbSymptoms(i)
		}
		return len(typical) > keptCount
	})
}

// isTypicalOf reports whether fault is wide, and i has its onset and is where it degrades the services that were
// compared. Among so many, the other faults of that description are too few to matter. symptom dates fault.
func (i *Incident) isTypicalOf(scope *localize.Scope, fault *infrastructure.Fault, symptom *detect.Symptom) bool {
	switch {
	case !fault.IsWide || !localize.Coincide(i.GetSymptom(), symptom) || scope.HasOtherOnset(i.GetSymptom(), symptom):
		return false
	case i.IsInCalls():
		return fault.CallExtent != infrastructure.NoEnd
	case len(i.CallPaths) == 0:
		isExposed := fault.RequestExtent != infrastructure.NoEnd || scope.Services[i.Service] == nil ||
			len(scope.Graph.ListCallees(i.Service)) > 0
		return isExposed && i.canBeInherited()
	}
	// The comparison counts a request as slow only if it is about as slow as the calls, which can have timed out.
	hasValue := i.hasValueOf(fault)
	if i.CallPaths[0].Kind == detect.Latency {
		return (hasValue || fault.RequestExtent != infrastructure.NoEnd) && !localize.IsLocal(i.GetSymptom())
	}
	return hasValue && fault.FailsRequests
}

// hasValueOf reports whether the instance that has recorded the example span of i is one of those that fault selects.
func (i *Incident) hasValueOf(fault *infrastructure.Fault) bool {
	isSelected := func(attribute block.Attribute) bool {
		return attribute.Key == fault.Key && slices.Contains(fault.Values, attribute.Value.String())
	}
	return len(i.CallPaths) > 0 && slices.ContainsFunc(i.CallPaths[0].Example.GetOrigin().Attributes, isSelected)
}
