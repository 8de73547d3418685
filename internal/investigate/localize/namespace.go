package localize

import (
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/detect"
)

// RemoveUnreachedNamespaces removes the symptoms of a callee that only shares its name with the one that Root calls,
// and returns the remaining callPaths and those symptoms. Logs and metrics belong to that namespace only if they start
// with its degradation.
func (s *Scope) RemoveUnreachedNamespaces(callPaths []*CallPath) (_ []*CallPath, removed []detect.Symptom) {
	isReached, tracedSymptoms := map[string]bool{}, map[string][]*detect.Symptom{}
	for _, callPath := range callPaths {
		if name := callPath.Symptom.Service; s.Root != "" && name != s.Root && s.Services[name].IsShared {
			isReached[name] = isReached[name] || callPath.IsNamespaceCalled
			tracedSymptoms[name] = append(tracedSymptoms[name], callPath.Symptom)
		}
	}
	maps.DeleteFunc(tracedSymptoms, func(name string, _ []*detect.Symptom) bool { return isReached[name] })
	for name, unreached := range tracedSymptoms {
		s.Services[name].Symptoms = slices.DeleteFunc(slices.Clone(s.Services[name].Symptoms),
			func(symptom detect.Symptom) bool {
				isUnreached := symptom.IsTraceable() ||
					slices.ContainsFunc(unreached, func(other *detect.Symptom) bool {
						return s.HaveSameOnset(&symptom, other)
					})
				if isUnreached {
					removed = append(removed, symptom)
				}
				return isUnreached
			})
	}
	return slices.DeleteFunc(callPaths, func(callPath *CallPath) bool {
		return tracedSymptoms[callPath.Symptom.Service] != nil
	}), removed
}

// isNamespaceCalled reports whether a sampled service calls the namespace of request, or none calls its service.
func isNamespaceCalled(spans []*callgraph.Span, request *callgraph.Span) bool {
	getNamespace := func(span *callgraph.Span) string {
		return string(block.ParseIdentity(span.GetOrigin().Resource).Namespace)
	}
	namespace, hasCalls := getNamespace(request), false
	for _, span := range spans {
		if span.Service == request.Service && span.Parent != nil && span.Parent.Service != span.Service {
			if getNamespace(span) == namespace {
				return true
			}
			hasCalls = true
		}
	}
	return !hasCalls
}
