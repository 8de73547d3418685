package localize

import (
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/investigate/callgraph"
)

// RemoveUnreachedNamespaces removes the symptoms of a callee that only shares its name with the one that Root calls, and
// returns the remaining trails.
func (s *Scope) RemoveUnreachedNamespaces(trails []*Trail) []*Trail {
	isReached := map[string]bool{}
	for _, trail := range trails {
		if name := trail.Symptom.Service; s.Root != "" && name != s.Root && s.Services[name].IsShared {
			isReached[name] = isReached[name] || isNamespaceCalled(trail)
		}
	}
	for name := range isReached {
		if !isReached[name] {
			s.Services[name].Symptoms = nil
		}
	}
	return slices.DeleteFunc(trails, func(trail *Trail) bool { return s.Services[trail.Symptom.Service].Symptoms == nil })
}

// isNamespaceCalled reports whether a sampled service calls the namespace of trail.Request, or none calls its service.
func isNamespaceCalled(trail *Trail) bool {
	getNamespace := func(span *callgraph.Span) string {
		return string(block.ParseIdentity(span.Block.GetOrigin(span.Row).Resource).Namespace)
	}
	namespace, hasCalls := getNamespace(trail.Request), false
	for _, span := range trail.Sample.Current {
		if span.Service == trail.Request.Service && span.Parent != nil && span.Parent.Service != span.Service {
			if getNamespace(span) == namespace {
				return true
			}
			hasCalls = true
		}
	}
	return !hasCalls
}
