package analysis

import (
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// Restriction is an Episode as a request about one scope sees it, without the members outside that.
type Restriction struct {
	*Episode
	// IsInferred means that the scope has no member, but calls the dependency that is the cause. Only the evidence of
	// those calls tells whether they have the fault.
	IsInferred bool
}

// Restrict returns nil if e does not reach scope. The records that show the fault itself can be outside scope, as those
// of another caller of a dependency are.
func (e *Episode) Restrict(scope *localize.Scope) *Restriction {
	if scope.Root == "" {
		return &Restriction{Episode: e}
	}
	isOutside := func(symptom *detect.Symptom) bool { return scope.Services[symptom.Service] == nil }
	episode, diagnosis, candidate := *e, *e.Diagnosis, *e.Diagnosis.Candidate
	episode.Diagnosis, diagnosis.Candidate = &diagnosis, &candidate
	candidate.Links = slices.DeleteFunc(slices.Clone(candidate.Links), func(link localize.Link) bool {
		return isOutside(link.Symptom)
	})
	diagnosis.PossibleEffects = slices.DeleteFunc(slices.Clone(diagnosis.PossibleEffects), isOutside)
	diagnosis.LinkVictims(scope, e.Diagnosis.FindDatingSymptom())
	candidate, diagnosis.Candidate = *diagnosis.Candidate, &candidate
	switch fault := e.Diagnosis.GetSymptom(); {
	case len(candidate.Links) == 0 && diagnosis.HasVictimIn(scope):
		candidate.Links = []localize.Link{{Symptom: fault, Share: 1}}
	case len(candidate.Links) == 0:
		calls := e.inferCallSymptom(scope)
		if calls == nil {
			return nil
		}
		candidate.Links, candidate.CallPaths = []localize.Link{{Symptom: calls, Share: 1}}, nil
		diagnosis.Alternatives, diagnosis.Retries = nil, nil
		return &Restriction{Episode: &episode, IsInferred: true}
	case !isOutside(fault):
	case candidate.IsProvisional() && !slices.Contains(scope.Graph.ListDownstream(scope.Root), candidate.Service):
		return nil
	case len(candidate.CallPaths) == 0:
		candidate.Links = slices.Insert(candidate.Links, 0, localize.Link{Symptom: fault, Share: 1})
	}
	return &Restriction{Episode: &episode}
}

// isOfWholeDependency reports whether e is a fault of all calls to a peer without traces.
func (e *Episode) isOfWholeDependency() bool {
	d := e.Diagnosis
	return d.Kind == attribution.KindDependency && d.Separator == nil && d.Shared == nil && d.Load == nil &&
		len(d.CallPaths) > 0 && d.CallPaths[0].Type == localize.OriginDependency && e.Levels != nil
}

// inferCallSymptom returns the symptom that the busiest caller in scope would have if e is of a whole dependency, or
// nil. The other requests of a caller can dilute it below the threshold of the fleet.
func (e *Episode) inferCallSymptom(scope *localize.Scope) *detect.Symptom {
	if !e.isOfWholeDependency() || e.Findings.Timeline != scope.Timeline {
		return nil
	}
	var busiest *detect.Findings
	isCause := func(peer summary.Peer) bool { return peer.Name == e.Diagnosis.Service }
	for _, name := range scope.Graph.ListCallers(e.Diagnosis.Service) {
		if caller := scope.Services[name]; caller != nil && slices.ContainsFunc(caller.Peers, isCause) &&
			(busiest == nil || caller.Rates[model.Traces] > busiest.Rates[model.Traces]) {
			busiest = caller
		}
	}
	if busiest == nil {
		return nil
	}
	fault := e.Diagnosis.GetSymptom()
	return &detect.Symptom{
		Shift: fault.Shift, Onset: fault.Onset, OnsetBounds: fault.OnsetBounds, BeforeOnset: fault.BeforeOnset,
		Service: busiest.Service, Kind: e.Diagnosis.CallPaths[0].Kind, Signal: model.Traces,
		Peer: e.Diagnosis.Service, IsOutbound: true, Severity: fault.Severity,
	}
}
