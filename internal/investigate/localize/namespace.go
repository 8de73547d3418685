package localize

import (
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/investigate/callgraph"
)

// RemoveUnreachedNamespaces removes the symptoms of a callee that only shares its name with the one that Root calls,
// and returns the remaining trails.
func (s *Scope) RemoveUnreachedNamespaces(trails []*Trail) []*Trail {
	isReached := map[string]bool{}
	for _, trail := range trails {
		if name := trail.Symptom.Service; s.Root != "" && name != s.Root && s.Services[name].IsShared {
			isReached[name] = isReached[name] || trail.IsNamespaceCalled
		}
	}
	for name := range isReached {
		if !isReached[name] {
			s.Services[name].Symptoms = nil
		}
	}
	return slices.DeleteFunc(trails, func(trail *Trail) bool {
		return s.Services[trail.Symptom.Service].Symptoms == nil
	})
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
