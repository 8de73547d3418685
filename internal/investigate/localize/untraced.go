package localize

import (
	"cmp"
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

// FindSimilarCallPath returns, for a symptom that had too few bad requests in its sample, the one of callPaths that is
// of the same requests, or of another caller of the same dependency. It returns nil if there is none.
func (s *Scope) FindSimilarCallPath(symptom *detect.Symptom, callPaths []*CallPath) *CallPath {
	index := slices.IndexFunc(callPaths, func(callPath *CallPath) bool {
		return isSameDegradation(callPath.Symptom, symptom) && !callPath.Symptom.IsEscalation
	})
	if index < 0 {
		index = slices.IndexFunc(callPaths, func(callPath *CallPath) bool {
			return callPath.Type == OriginDependency && callPath.Symptom.Kind == symptom.Kind &&
				!callPath.Symptom.IsProvisional && Coincide(callPath.Symptom, symptom) &&
				slices.Contains(s.Graph.ListCallees(symptom.Service), callPath.Peer)
		})
	}
	if index < 0 {
		return nil
	}
	return callPaths[index]
}

// FindUntracedOrigin returns the service or dependency that the series of symptom measures. It returns "" if the
// rollups show that the symptom is in calls to other services.
func (s *Scope) FindUntracedOrigin(symptom *detect.Symptom) string {
	switch callee := s.findDegradedCallee(symptom); {
	case symptom.Callee != "":
		return symptom.Callee
	case symptom.Peer != "":
		return s.ResolvePeerName(symptom.Service, symptom.Peer)
	case callee != "" && s.Services[callee] == nil:
		return callee
	case callee != "" || symptom.HasFailedCalls:
		return ""
	default:
		return symptom.Service
	}
}

// findDegradedCallee returns the callee or dependency whose calls have most of the degradation of symptom, or "".
func (s *Scope) findDegradedCallee(symptom *detect.Symptom) string {
	degradation := s.findDegradation(symptom.Service, symptom)
	if degradation == nil || !symptom.IsTraceable() || symptom.IsOutbound {
		return ""
	}
	for _, peer := range slices.Sorted(maps.Keys(degradation.Calls)) {
		if excess := degradation.Calls[peer]; peer != "" && excess >= minInheritedShare*degradation.Requests &&
			excess <= maxInheritedShare*degradation.Requests {
			return s.ResolvePeerName(symptom.Service, peer)
		}
	}
	return ""
}

// IsLocal reports whether symptom cannot be inherited. Slow calls fill pools and queues, but use no CPU, memory or
// disk.
func IsLocal(symptom *detect.Symptom) bool {
	ownResources := []semconv.ResourceKind{semconv.ResourceCPU, semconv.ResourceMemory, semconv.ResourceDisk}
	return symptom.Kind == detect.Unavailable || symptom.Kind == detect.Restarts ||
		symptom.Kind == detect.Saturation && slices.Contains(ownResources, symptom.Resource)
}

// FindPeerKind returns the kind of peer as which a caller names service, or semconv.PeerNone.
func (s *Scope) FindPeerKind(service string) semconv.PeerKind {
	for _, caller := range s.Graph.ListCallers(service) {
		for _, peer := range cmp.Or(s.Services[caller], &detect.Findings{}).Peers {
			if s.ResolvePeer(peer) == service {
				return peer.Kind
			}
		}
	}
	return semconv.PeerNone
}

// CanHideCalls reports whether service has telemetry but no spans, is no datastore, and has a caller with spans.
func (s *Scope) CanHideCalls(service string) bool {
	return s.Services[service] != nil && s.SumRates(model.Traces, service) == 0 &&
		s.SumRates(model.Traces, s.Graph.ListCallers(service)...) > 0 &&
		slices.Contains([]semconv.PeerKind{semconv.PeerService, semconv.PeerAddress}, s.FindPeerKind(service))
}
