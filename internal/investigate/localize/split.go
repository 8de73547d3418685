package localize

import (
	"cmp"
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// maxUnsplitServices is the number of services up to which the sample of a Group costs no more than its parts.
	maxUnsplitServices = 2
	// A service inherits a symptom if the calls that are explained have this share of its degradation. A greater share
	// comes from retries, or from calls that the service tolerates, which can hide a fault of its own.
	minInheritedShare, maxInheritedShare = 0.7, 1.5
)

// Split divides a Group into the few services at which, according to the rollups, degradation enters the traces. The
// sample of such a service is small, and is the same for all requests, whichever of its callers they include.
type Split struct {
	Parts []Group

	scope *Scope
	group *Group
	// sources has, for each symptom that is in no part, the callee or dependency from which it is inherited.
	sources map[*detect.Symptom]string
}

// SplitGroup returns nil if the traces of group must be read whole.
func (s *Scope) SplitGroup(group *Group) *Split {
	needsWholeTraces := func(symptom *detect.Symptom) bool {
		return symptom.Kind == detect.Rejections || s.Services[symptom.Service].IsShared ||
			!s.namesAllCalls(symptom.Service)
	}
	if len(group.Services) <= maxUnsplitServices || slices.ContainsFunc(group.Symptoms, needsWholeTraces) {
		return nil
	}
	split := &Split{scope: s, group: group, sources: map[*detect.Symptom]string{}}
	observers := map[string]string{} // The first service with a part that shows the degradation of each dependency.
	for _, symptom := range group.Symptoms {
		source, unexplainedCallees := s.findSource(symptom, observers)
		if source != "" {
			split.sources[symptom] = source
			continue
		}
		part := split.getPart(symptom.Service)
		part.Symptoms = append(part.Symptoms, symptom)
		for _, callee := range unexplainedCallees {
			if s.SumRates(model.Traces, callee) > 0 {
				part.Services = append(part.Services, callee)
			} else if !symptom.IsProvisional {
				observers[callee] = cmp.Or(observers[callee], symptom.Service)
			}
		}
	}
	for index := range split.Parts {
		part := &split.Parts[index]
		part.Services = append(s.listSampledServices(part.Services), part.Symptoms[0].Service)
		// Requests also fail when their caller stops waiting for them, which only its spans show.
		if caller := split.findFailingCaller(part); caller != "" {
			part.Services = append(part.Services, caller)
		}
		part.Services = slices.Compact(slices.Sorted(slices.Values(part.Services)))
		s.sizeSample(part, group.maxSpanCount)
	}
	return split
}

// findFailingCaller returns the service with the most additional failed calls to the service of part, or "".
func (s *Split) findFailingCaller(part *Group) (worst string) {
	index := slices.IndexFunc(part.Symptoms, func(symptom *detect.Symptom) bool {
		return symptom.Kind == detect.Failures
	})
	if index < 0 {
		return ""
	}
	failures, largest := part.Symptoms[index], 0.0
	if degradation := s.scope.findDegradation(failures.Service, failures); degradation != nil {
		largest = degradation.Requests / 2 // A caller with fewer cannot be the main origin.
	}
	for _, caller := range s.scope.Graph.ListCallers(failures.Service) {
		calls := cmp.Or(s.scope.findDegradation(caller, failures), &detect.Degradation{}).Calls
		for peer, excess := range calls {
			if excess > largest && s.scope.ResolvePeerName(caller, peer) == failures.Service {
				worst, largest = caller, excess
			}
		}
	}
	return worst
}

// namesAllCalls reports whether service has a client span with a peer name for each of its known callees.
func (s *Scope) namesAllCalls(service string) bool {
	findings := s.Services[service]
	var namedCallees []string
	for _, peer := range findings.Peers {
		namedCallees = append(namedCallees, s.ResolvePeer(peer))
	}
	return !findings.HasUnnamedCalls && !slices.ContainsFunc(s.Graph.ListCallees(service), func(callee string) bool {
		return !slices.Contains(namedCallees, callee)
	})
}

func (s *Split) getPart(service string) *Group {
	index := slices.IndexFunc(s.Parts, func(part Group) bool { return part.Symptoms[0].Service == service })
	if index < 0 {
		index, s.Parts = len(s.Parts), append(s.Parts, Group{})
	}
	return &s.Parts[index]
}

// findDegradation returns the degradation of the requests of service that has the kind and the time of symptom, or nil.
func (s *Scope) findDegradation(service string, symptom *detect.Symptom) *detect.Degradation {
	if findings := s.Services[service]; findings != nil {
		for index := range findings.Symptoms {
			other := &findings.Symptoms[index]
			if other.Degradation != nil && other.Kind == symptom.Kind && Coincide(other, symptom) {
				return other.Degradation
			}
		}
	}
	return nil
}

// findSource returns the callee or dependency from which symptom is inherited, if any, and those whose degradation is
// unexplainedCallees. A callee's own requests explain the calls to it, and another service's part those to a
// dependency.
func (s *Scope) findSource(
	symptom *detect.Symptom, observers map[string]string,
) (source string, unexplainedCallees []string) {
	degradation := s.findDegradation(symptom.Service, symptom)
	if symptom.IsOutbound && symptom.Kind == detect.Failures {
		degradation = &detect.Degradation{Requests: symptom.BadRate, Calls: map[string]float64{symptom.Peer: symptom.BadRate}}
	}
	if degradation == nil || symptom.Host != "" {
		return "", nil
	}
	var inheritedExcess, largest float64
	for _, peer := range slices.Sorted(maps.Keys(degradation.Calls)) {
		callee, excess := s.ResolvePeerName(symptom.Service, peer), degradation.Calls[peer]
		calleeDegradation, observer := s.findDegradation(callee, symptom), cmp.Or(observers[callee], symptom.Service)
		if callee == symptom.Service ||
			observer == symptom.Service && (calleeDegradation == nil || calleeDegradation.Requests < minInheritedShare*excess) {
			unexplainedCallees = append(unexplainedCallees, callee)
			continue
		}
		inheritedExcess += excess
		if excess > largest {
			source, largest = callee, excess
		}
	}
	if inheritedExcess < minInheritedShare*degradation.Requests || inheritedExcess > maxInheritedShare*degradation.Requests {
		return "", unexplainedCallees
	}
	return source, unexplainedCallees
}

// InheritsAllDegradation reports whether the spans of service show degradation, and its callees explain all of it.
func (s *Scope) InheritsAllDegradation(service *detect.Findings) (hasDegradation bool) {
	for index := range service.Symptoms {
		if symptom := &service.Symptoms[index]; symptom.Signal == model.Traces || IsLocal(symptom) {
			if source, _ := s.findSource(symptom, nil); source == "" {
				return false
			}
			hasDegradation = true
		}
	}
	return hasDegradation
}

// JoinCallPaths returns the call paths of the group, given those of the parts of all splits and of the groups without
// one. It returns false if they contradict the rollups, or depend on spans outside their samples.
func (s *Split) JoinCallPaths(splits []*Split, sampledCallPaths []*CallPath) (callPaths []*CallPath, isConclusive bool) {
	for _, symptom := range s.group.Symptoms {
		if source := s.sources[symptom]; source != "" {
			if origin := findOrigin(splits, sampledCallPaths, source, symptom); origin != nil {
				callPaths = append(callPaths, origin.extendTo(symptom, nil, origin.Share))
			}
		}
		for _, callPath := range sampledCallPaths {
			switch {
			case callPath.Symptom != symptom:
			case !callPath.IsTruncated || s.scope.IsUnexamined(callPath.Peer):
				callPaths = append(callPaths, callPath)
			default:
				origin := findOrigin(splits, sampledCallPaths, callPath.Peer, symptom)
				if origin == nil {
					return nil, false
				}
				callPaths = append(callPaths, origin.extendTo(symptom, callPath.Request, callPath.Share))
			}
		}
		if symptom == s.group.Symptoms[0] && len(callPaths) == 0 && s.sources[symptom] != "" {
			return nil, false
		}
	}
	return callPaths, true
}

// findOrigin follows the degradation of symptom from the callee or dependency source to a sampled callPath, or returns
// nil.
func findOrigin(splits []*Split, sampledCallPaths []*CallPath, source string, symptom *detect.Symptom) *CallPath {
	const maxDepth = 16
	isAlike := func(other *detect.Symptom) bool { return other.Kind == symptom.Kind && Coincide(other, symptom) }
	for depth := 0; depth < maxDepth && source != ""; depth++ {
		index := slices.IndexFunc(sampledCallPaths, func(callPath *CallPath) bool {
			return isAlike(callPath.Symptom) &&
				(callPath.Symptom.Service == source || callPath.Type == OriginDependency && callPath.Peer == source)
		})
		switch {
		case index < 0:
			source = findNextSource(splits, source, isAlike)
		case sampledCallPaths[index].IsTruncated && !splits[0].scope.IsUnexamined(sampledCallPaths[index].Peer):
			source = sampledCallPaths[index].Peer
		default:
			return sampledCallPaths[index]
		}
	}
	return nil
}

// findNextSource returns the source from which service inherits a symptom that isAlike accepts, or "".
func findNextSource(splits []*Split, service string, isAlike func(*detect.Symptom) bool) string {
	for _, split := range splits {
		for _, symptom := range split.group.Symptoms {
			if symptom.Service == service && split.sources[symptom] != "" && isAlike(symptom) {
				return split.sources[symptom]
			}
		}
	}
	return ""
}

// GetGroup returns the group that s divides.
func (s *Split) GetGroup() Group { return *s.group }

// extendTo returns a call path from symptom, which inherits the symptom of t, to the origin of t.
func (t *CallPath) extendTo(symptom *detect.Symptom, request *callgraph.Span, share float64) *CallPath {
	extendedCallPath := *t
	extendedCallPath.Symptom, extendedCallPath.Request, extendedCallPath.Share = symptom, request, share
	return &extendedCallPath
}
