package explain

import (
	"cmp"
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/infrastructure"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/investigate/parameters"
	"github.com/epochstore/epochstore/internal/semconv"
)

// MergeSharedFault lets faults, which degrade several services during symptom, compete with the mechanisms of the first
// of incidents that they explain. If the best one wins, it returns incidents with one in place of all that it explains.
// known, if set, is an earlier diagnosis of the only one of faults.
func MergeSharedFault(
	scope *localize.Scope, incidents []*Incident, symptom *detect.Symptom, faults []*infrastructure.Fault,
	known *attribution.Diagnosis,
) []*Incident {
	// Only a second clear incident tells contention from a fault of all calls, or of a label of whole services.
	if len(faults) == 0 || !semconv.IsLocationKey(faults[0].Key) && !faults[0].HasControlGroup && !faults[0].IsWide &&
		len(slices.DeleteFunc(slices.Clone(incidents), (*Incident).IsProvisional)) < 2 {
		return incidents
	}
	isExplained := func(i *Incident) bool {
		return localize.Coincide(i.GetSymptom(), symptom) && i.canResultFrom(scope, faults[0], symptom)
	}
	index := slices.IndexFunc(incidents, isExplained)
	if index < 0 {
		return incidents
	}
	first, parts := incidents[index], slices.DeleteFunc(slices.Clone(incidents), func(i *Incident) bool { return !isExplained(i) })
	candidate, mechanisms := mergeCandidates(scope, parts, symptom, faults[0]), make([]*Mechanism, 0, len(faults))
	for _, fault := range faults {
		// The evidence is relative to the faults of single services, of which the best mechanism is one.
		const evidenceScale, maxEvidence = 10, 40
		features := maps.Clone(first.Mechanisms[0].Features)
		// The rest of the scope adds to it.
		evidence := max(faults[0].Evidence, maxEvidence*convertBool(faults[0].IsWide))
		features[parameters.SharedServices] += min(evidence, maxEvidence) / evidenceScale
		features[parameters.SeparationDeficit] += compressValue((faults[0].Evidence - fault.Evidence) / 2)
		mechanisms = append(mechanisms, &Mechanism{Diagnosis: describeSharedFault(candidate, fault), Features: features})
	}
	if known != nil && known.Signs != nil {
		if mechanisms[0].Signs = new(*known.Signs); known.Signs.Name == known.Service {
			mechanisms[0].Service = known.Service
		}
	}
	if first.addMechanisms(scope, mechanisms...); first.Mechanisms[0].Shared == nil {
		return incidents
	}
	location := *first.Location
	location.Candidate = candidate
	first.Location, first.Rivals, first.victims = &location, []*Location{&location}, nil
	first.addMechanisms(scope)
	return slices.DeleteFunc(incidents, func(i *Incident) bool { return i != first && slices.Contains(parts, i) })
}

func getEdge(callPath *localize.CallPath) infrastructure.Edge {
	return infrastructure.Edge{
		Service: callPath.Service, Callee: callPath.Peer,
		IsCall: callPath.Type != localize.OriginOwn && callPath.Type != localize.OriginPool,
	}
}

// canResultFrom reports whether fault explains the origin of i or, if that was not compared, reaches its service.
// symptom dates fault.
func (i *Incident) canResultFrom(scope *localize.Scope, fault *infrastructure.Fault, symptom *detect.Symptom) bool {
	edge := infrastructure.Edge{Service: i.Service}
	if len(i.CallPaths) > 0 {
		edge = getEdge(i.CallPaths[0])
	}
	// Only its own machine can throttle or restart a process, and no machine selects requests by their attributes.
	best := i.Mechanisms[0]
	isOnMachine := slices.Contains(fault.Services, i.Service) && fault.RequestExtent == infrastructure.ServerEnd &&
		(fault.HasControlGroup || semconv.IsLocationKey(fault.Key))
	if localize.IsLocal(cmp.Or(best.Mechanism, i.GetSymptom())) && !isOnMachine && !isIsolated(scope, i.Service) ||
		best.Kind == attribution.KindAttribute && best.Separator != nil && !best.Separator.IsResource && !edge.IsCall {
		return false
	}
	// The comparison has not seen a later step, and does not tell failed requests from slow ones.
	isOwnRelease := best.Kind == attribution.KindRelease && !edge.IsCall && len(i.CallPaths) > 0
	isUnlike := isOwnRelease && (i.CallPaths[0].Kind == detect.Failures && !fault.FailsRequests ||
		fault.IsWide && fault.RequestExtent == infrastructure.ServerEnd && !i.hasValueOf(fault))
	if isUnlike && best.Separator != nil ||
		isOwnRelease && i.CallPaths[0].Kind == detect.Failures && i.GetSymptom().IsEscalation {
		return false
	} else if slices.Contains(fault.Explained, edge) {
		return true
	}
	isTypical := i.isTypicalOf(scope, fault, symptom)
	if slices.Contains(fault.Unexplained, edge) && (edge.IsCall || !isTypical) ||
		// A canary in the faulty zone also differs from the other versions.
		best.Kind == attribution.KindRelease && !best.IsOnlyCoincident && (!isTypical || !i.hasValueOf(fault)) {
		return false
	} else if isTypical {
		return true
	}
	neighbours := slices.Concat(scope.Graph.ListDownstream(i.Service), scope.Graph.ListCallers(i.Service))
	return isIsolated(scope, i.Service) ||
		slices.ContainsFunc(neighbours, func(service string) bool { return slices.Contains(fault.Services, service) })
}

// mergeCandidates returns the symptoms of parts, with the call paths of the edge that shows fault most clearly, if
// possible with the onset of symptom.
func mergeCandidates(
	scope *localize.Scope, parts []*Incident, symptom *detect.Symptom, fault *infrastructure.Fault,
) *localize.Candidate {
	var links []localize.Link
	callPaths := map[infrastructure.Edge][]*localize.CallPath{}
	for _, part := range parts {
		for _, link := range part.Links {
			if index := slices.IndexFunc(links, func(known localize.Link) bool { return known.Symptom == link.Symptom }); index >= 0 {
				links[index].Share = min(links[index].Share+link.Share, 1)
			} else {
				links = append(links, link)
			}
		}
		for _, callPath := range part.CallPaths {
			callPaths[getEdge(callPath)] = append(callPaths[getEdge(callPath)], callPath)
		}
	}
	var clearest *localize.Candidate
	// The duration of the requests of a service with few callees includes little that other instances add.
	countCallees := func(edge infrastructure.Edge) int {
		return len(scope.Graph.ListDownstream(cmp.Or(edge.Callee, edge.Service)))
	}
	const maxComparedCount = 8
	edges := slices.DeleteFunc(slices.Clone(fault.Explained), func(edge infrastructure.Edge) bool {
		return !slices.Contains(fault.Services, edge.Service) && !slices.Contains(fault.Services, edge.Callee)
	})
	slices.SortStableFunc(edges[:min(len(edges), maxComparedCount)], func(left, right infrastructure.Edge) int {
		return cmp.Or(cmp.Compare(countCallees(left), countCallees(right)), cmp.Compare(left.Service, right.Service))
	})
	for _, edge := range edges {
		hasOwnSymptom := slices.ContainsFunc(links, func(link localize.Link) bool { return link.Service == edge.Service })
		if len(callPaths[edge]) == 0 && (len(callPaths) > 0 || !hasOwnSymptom) {
			continue
		}
		candidate := scope.NewCandidate(edge.Service, slices.Clone(links), callPaths[edge])
		if clearest = cmp.Or(clearest, candidate); scope.HaveSameOnset(candidate.GetSymptom(), symptom) {
			return candidate
		}
	}
	return cmp.Or(clearest, scope.NewCandidate(parts[0].Service, links, slices.Clone(parts[0].CallPaths)))
}

func describeSharedFault(candidate *localize.Candidate, fault *infrastructure.Fault) attribution.Diagnosis {
	d := attribution.Diagnosis{
		Candidate: candidate, Service: candidate.Service, Kind: attribution.KindDependency, Shared: fault,
	}
	if fault.Key == "" {
		return d
	}
	d.Kind, d.Separator = attribution.KindAttribute, &attribution.Separator{
		Key:   attribution.Key{Service: d.Service, Name: fault.Key, IsResource: true},
		Class: semconv.ClassifyKey(fault.Key), Deviance: 2 * fault.Gain,
	}
	for _, value := range fault.Values {
		d.Separator.Values = append(d.Separator.Values, value)
	}
	if d.Separator.Class == semconv.KeyInstance && semconv.IsLocationKey(fault.Key) {
		d.Kind = attribution.KindHost
	}
	return d
}
