package localize

import (
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
)

// TraceRequest is what TraceSymptoms needs of a Scope.
type TraceRequest struct {
	Symptoms []tracedSymptom `cbor:"1,keyasint"`
	// Callees has what each peer name of the sampled services stands for, unless that is a dependency of that name.
	Callees map[string]namedCallee `cbor:"2,keyasint,omitempty"`
}

// tracedSymptom has the fields of a detect.Symptom that select its spans.
type tracedSymptom struct {
	Service    string          `cbor:"1,keyasint"`
	Kind       detect.Kind     `cbor:"2,keyasint"`
	Name       string          `cbor:"3,keyasint,omitempty"`
	Peer       string          `cbor:"4,keyasint,omitempty"`
	IsOutbound bool            `cbor:"5,keyasint,omitempty"`
	Host       string          `cbor:"6,keyasint,omitempty"`
	Times      model.TimeRange `cbor:"7,keyasint"`
	IsShared   bool            `cbor:"8,keyasint,omitempty"` // As in detect.Findings.
	Version    string          `cbor:"10,keyasint,omitempty"`
	IsOwn      bool            `cbor:"11,keyasint,omitempty"` // As in detect.Symptom.
	Callee     string          `cbor:"12,keyasint,omitempty"`
	// StoppedServices have nearly no requests during the symptom.
	StoppedServices []string `cbor:"9,keyasint,omitempty"`
}

type namedCallee struct {
	Service      string `cbor:"1,keyasint"`
	IsTraced     bool   `cbor:"2,keyasint,omitempty"`
	CanHideCalls bool   `cbor:"3,keyasint,omitempty"` // See Scope.CanHideCalls.
}

// BuildTraceRequest returns the request for the symptoms of group, and those in its order, which ignores their
// severity.
func (s *Scope) BuildTraceRequest(group *Group) (TraceRequest, []*detect.Symptom) {
	request := TraceRequest{Callees: map[string]namedCallee{}}
	symptoms := slices.SortedStableFunc(slices.Values(group.Symptoms), func(left, right *detect.Symptom) int {
		return cmp.Or(cmp.Compare(left.Service, right.Service), cmp.Compare(left.Kind, right.Kind),
			cmp.Compare(left.Name, right.Name), cmp.Compare(left.Peer, right.Peer), cmp.Compare(left.Host, right.Host))
	})
	for _, symptom := range symptoms {
		requestSymptom := tracedSymptom{
			Service: symptom.Service, Kind: symptom.Kind, Name: symptom.Name, Peer: symptom.Peer, Host: symptom.Host,
			IsOutbound: symptom.IsOutbound, IsShared: s.Services[symptom.Service].IsShared,
			Times: s.Timeline.GetTimes(symptom.Cells).Intersect(group.Windows.Current), Version: symptom.Version,
			IsOwn: symptom.IsOwn, Callee: symptom.Callee,
		}
		for _, service := range group.Services {
			drop := s.FindSymptom(service, symptom, detect.Throughput)
			if drop != nil && drop.Current < drop.Baseline/5 {
				requestSymptom.StoppedServices = append(requestSymptom.StoppedServices, service)
			}
		}
		request.Symptoms = append(request.Symptoms, requestSymptom)
	}
	for _, service := range group.Services {
		for _, peer := range s.Services[service].Peers {
			name := s.ResolvePeer(peer)
			isTraced := s.Services[name] != nil && s.Services[name].BaselineRecords[model.Traces] > 0
			if callee := (namedCallee{name, isTraced, s.CanHideCalls(name)}); callee != (namedCallee{Service: peer.Name}) {
				request.Callees[peer.Name] = callee
			}
		}
	}
	return request, symptoms
}
