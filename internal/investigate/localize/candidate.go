package localize

import (
	"cmp"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
)

// Link is a symptom and the share of it that a Candidate accounts for.
type Link struct {
	*detect.Symptom
	Share float64
}

func (l Link) getWeight() float64 { return getWeight(l.Symptom) * l.Share }

// Candidate is a service or dependency at which symptoms originate.
type Candidate struct {
	Service string
	// Links is sorted by descending weight. It includes the symptoms that other services inherit.
	Links []Link
	// CallPaths share the Origin that accounts for the most harm. They are empty if no trace leads to Service.
	CallPaths []*CallPath
	Score     float64 // In (0, 1).
	// IsSecondFault means that Service has another Candidate for its earlier harm, which can merely have grown.
	IsSecondFault bool
}

// IsProvisional reports whether all symptoms of c are.
func (c *Candidate) IsProvisional() bool {
	return !slices.ContainsFunc(c.Links, func(link Link) bool { return !link.IsProvisional })
}

// FindHost returns the host on which a symptom of the candidate's own service was found, or "".
func (c *Candidate) FindHost() string {
	for _, link := range c.Links {
		if link.Service == c.Service && link.Host != "" {
			return link.Host
		}
	}
	return ""
}

// GetSymptom returns the symptom that shows the fault most directly.
func (c *Candidate) GetSymptom() *detect.Symptom {
	for _, callPath := range c.CallPaths {
		if callPath.Symptom.Service == callPath.Service {
			return callPath.Symptom
		}
	}
	if len(c.CallPaths) > 0 {
		return c.CallPaths[0].Symptom
	}
	return c.Links[max(0, slices.IndexFunc(c.Links, func(link Link) bool { return link.Service == c.Service }))].Symptom
}

// localizer assigns each symptom to its candidates.
type localizer struct {
	*Scope
	candidates []*Candidate
	// assignments has the candidate with the largest share of each symptom.
	assignments map[*detect.Symptom]*Candidate
	// isolatedSymptoms are the most severe symptoms of the services without a known call.
	isolatedSymptoms []*detect.Symptom
}

// FindCandidates returns the origins of all symptoms, by descending score. callPaths is the results of TraceSymptoms.
func (s *Scope) FindCandidates(callPaths []*CallPath) []*Candidate {
	l := &localizer{Scope: s, assignments: map[*detect.Symptom]*Candidate{}}
	escalations := slices.DeleteFunc(slices.Clone(callPaths), func(callPath *CallPath) bool {
		return !callPath.Symptom.IsEscalation
	})
	callPaths = slices.DeleteFunc(slices.Clone(callPaths), func(callPath *CallPath) bool { return callPath.Symptom.IsEscalation })
	for _, callPath := range callPaths {
		candidate := l.assignSymptom(callPath.Symptom, l.findResponsibleService(callPath, callPaths), callPath.Share)
		candidate.CallPaths = append(candidate.CallPaths, callPath)
	}
	l.assignUnsampled(callPaths)
	l.confirmSilence()
	l.assignUntraced(slices.DeleteFunc(s.ListSymptoms(), func(symptom *detect.Symptom) bool {
		return l.assignments[symptom] != nil
	}))
	l.mergeLogOnlyCallers()
	l.assignEscalations(escalations)
	for _, candidate := range l.candidates {
		slices.SortStableFunc(candidate.Links, func(left, right Link) int {
			return cmp.Compare(right.getWeight(), left.getWeight())
		})
		s.removeWeakLinks(candidate)
		candidate.keepMainOrigin()
		candidate.Score = candidate.computeScore()
		if l.canInheritUnseen(candidate) {
			candidate.Score /= 2
		}
		if candidate.IsSecondFault {
			candidate.Score = min(candidate.Score, l.findCandidate(candidate.Service).Score)
		}
	}
	slices.SortStableFunc(l.candidates, func(left, right *Candidate) int {
		return cmp.Compare(right.Score, left.Score)
	})
	return l.candidates
}

// assignUnsampled assigns a symptom that had too few bad requests in its sample like a traced one: of the same
// requests, or of another caller of the same dependency.
func (l *localizer) assignUnsampled(callPaths []*CallPath) {
	for _, symptom := range l.ListSymptoms() {
		if l.assignments[symptom] != nil {
			continue
		}
		index := slices.IndexFunc(callPaths, func(callPath *CallPath) bool { return isSameHarm(callPath.Symptom, symptom) })
		if index < 0 {
			index = slices.IndexFunc(callPaths, func(callPath *CallPath) bool {
				return callPath.Type == OriginDependency && callPath.Symptom.Kind == symptom.Kind &&
					!callPath.Symptom.IsProvisional &&
					Coincide(callPath.Symptom, symptom) &&
					slices.Contains(l.Graph.ListCallees(symptom.Service), callPath.Peer)
			})
		}
		if index >= 0 {
			l.assignSymptom(symptom, l.findResponsibleService(callPaths[index], callPaths), callPaths[index].Share)
		}
	}
}

func (c *Candidate) hasOnly(kind detect.Kind) bool {
	return !slices.ContainsFunc(c.Links, func(link Link) bool { return link.Kind != kind && link.IsSignificant() })
}

// mergeLogOnlyCallers moves the symptoms of a service that only logs errors to one downstream that skips a step.
func (l *localizer) mergeLogOnlyCallers() {
	callees := slices.Clone(l.candidates)
	l.candidates = slices.DeleteFunc(l.candidates, func(caller *Candidate) bool {
		for _, callee := range callees {
			if caller != callee && caller.hasOnly(detect.ErrorLogs) &&
				l.Graph.FindPath(caller.Service, callee.Service) != nil &&
				!callee.hasOnly(detect.ErrorLogs) &&
				l.FindSymptom(callee.Service, caller.GetSymptom(), detect.MissingLogs) != nil {
				callee.Links = append(callee.Links, caller.Links...)
				return true
			}
		}
		return false
	})
}

// canInheritUnseen reports whether candidate is slow only by its metrics, and coincides with a traced delay.
func (l *localizer) canInheritUnseen(candidate *Candidate) bool {
	return len(candidate.CallPaths) == 0 && candidate.GetSymptom().Signal == model.Metrics &&
		candidate.hasOnly(detect.Latency) &&
		slices.ContainsFunc(l.candidates, func(other *Candidate) bool {
			return len(other.CallPaths) > 0 && !other.IsProvisional() &&
				l.Timeline.GetTimes(other.GetSymptom().Cells).Overlaps(
					l.Timeline.GetTimes(candidate.GetSymptom().Cells))
		})
}

func (l *localizer) findCandidate(service string) *Candidate {
	for _, candidate := range l.candidates {
		if candidate.Service == service {
			return candidate
		}
	}
	return nil
}

func (l *localizer) assignSymptom(symptom *detect.Symptom, service string, share float64) *Candidate {
	candidate := l.findCandidate(service)
	if candidate == nil {
		candidate = &Candidate{Service: service}
		l.candidates = append(l.candidates, candidate)
	}
	candidate.Links = append(candidate.Links, Link{symptom, share})
	l.assignments[symptom] = cmp.Or(l.assignments[symptom], candidate)
	return candidate
}

// findResponsibleService returns the service or dependency that is responsible for the origin of callPath.
func (l *localizer) findResponsibleService(callPath *CallPath, callPaths []*CallPath) string {
	switch {
	case callPath.StoppedCallee != "":
		return callPath.StoppedCallee
	case callPath.IsCallerSlow && countPartners(callPaths, callPath.Kind, callPath.Peer) <= 1, callPath.Type == OriginCall &&
		countPartners(callPaths, callPath.Kind, callPath.Service) > countPartners(callPaths, callPath.Kind, callPath.Peer):
		return callPath.Service // The network of the end that several affected calls have in common.
	case callPath.Type == OriginCall, callPath.Type == OriginDependency && callPath.Peer != "":
		return callPath.Peer
	}
	return callPath.Service
}

// countPartners returns the number of services with which service has calls with harm of kind, in either direction.
func countPartners(callPaths []*CallPath, kind detect.Kind, service string) int {
	partners := map[string]bool{}
	for _, callPath := range callPaths {
		switch {
		case callPath.Type != OriginCall || callPath.Kind != kind || !callPath.Symptom.IsSignificant():
		case callPath.Service == service:
			partners[callPath.Peer] = true
		case callPath.Peer == service:
			partners[callPath.Service] = true
		}
	}
	return len(partners)
}

// computeScore adds the worst harm, the other kinds of symptoms of the service itself, and the number of services
// affected. Each term saturates, so agreement between signals outweighs the size of any one.
func (c *Candidate) computeScore() float64 {
	const supportWeight, reachWeight = 0.5, 0.15
	type evidenceKind struct {
		kind   detect.Kind
		signal int
	}
	worst := c.Links[0]
	isKindCounted := map[evidenceKind]bool{{worst.Kind, int(worst.Signal)}: true}
	isServiceCounted := map[string]bool{worst.Service: true}
	var support, reach float64
	for _, link := range c.Links {
		if kind := (evidenceKind{link.Kind, int(link.Signal)}); link.Service == c.Service && !isKindCounted[kind] {
			isKindCounted[kind], support = true, support+link.getWeight()
		}
		if !isServiceCounted[link.Service] {
			isServiceCounted[link.Service], reach = true, reach+link.getWeight()
		}
	}
	return 1 - math.Exp(-2*(worst.getWeight()+supportWeight*math.Log1p(support)+reachWeight*math.Log1p(reach)))
}

// keepMainOrigin removes the call paths of all but the origin and kind with the most weight, and sorts the rest by weight.
func (c *Candidate) keepMainOrigin() {
	getCallPathWeight := func(callPath *CallPath) float64 { return getWeight(callPath.Symptom) * callPath.Share }
	var main Origin
	weights := map[Origin]float64{}
	for _, callPath := range c.CallPaths {
		weights[callPath.Origin] += getCallPathWeight(callPath)
		if weights[callPath.Origin] > weights[main] {
			main = callPath.Origin
		}
	}
	c.CallPaths = slices.DeleteFunc(c.CallPaths, func(callPath *CallPath) bool { return callPath.Origin != main })
	slices.SortStableFunc(c.CallPaths, func(left, right *CallPath) int {
		return cmp.Compare(getCallPathWeight(right), getCallPathWeight(left))
	})
	// Slow spans that are only noise would hide what the failed ones have in common, and the reverse.
	if len(c.CallPaths) > 0 {
		kind := c.CallPaths[0].Kind
		c.CallPaths = slices.DeleteFunc(c.CallPaths, func(callPath *CallPath) bool { return callPath.Kind != kind })
	}
}

// SelectCallers returns the last few services on the longest path of harm to candidate, or else a few of its callers.
func (s *Scope) SelectCallers(candidate *Candidate) (callers []string) {
	const maxCallerCount = 4
	for _, link := range candidate.Links {
		if path := s.Graph.FindPath(link.Service, candidate.Service); link.IsTraceable() && len(path) > len(callers)+1 {
			callers = path[:len(path)-1]
		}
	}
	if len(callers) == 0 {
		callers = s.Graph.ListCallers(candidate.Service)
	}
	return callers[max(0, len(callers)-maxCallerCount):]
}
