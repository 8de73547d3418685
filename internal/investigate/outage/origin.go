package outage

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/model"
)

// minExplainedShare is the share of a degradation that calls, or the requests of their callee, need to account for it.
const minExplainedShare = 0.7

// origin is where degradation enters the call graph, according to the rollups.
type origin struct {
	// name is the service with the degradation or, with isCall, the callee or dependency whose own requests lack it.
	name   string
	isCall bool
	// kind is empty with isCall, because a timeout makes the same calls both slow and failed.
	kind detect.Kind
	// isUntraced means that no span shows the symptom, so that it can still be inherited.
	isUntraced bool
}

// member is a service with a symptom that leads to an origin.
type member struct {
	*detect.Findings
	symptom *detect.Symptom
	origin  origin
	// distance is the number of calls between the service and the one whose spans show the origin.
	distance int
	// degradedCalleeCount is the number of its callees that are suspects. Each enlarges the sample of its traces.
	degradedCalleeCount int
	// sampledRate is the spans per second of the service and of its callees, all of which such a sample scans.
	sampledRate float64
}

func (m member) isClear() bool { return m.Score >= 1 && m.symptom.Evidence >= detect.ClearEvidence }

// compareWitnesses puts those first that show their origin directly, clearly and with the least other degradation.
// Among equals, fewer spans cost less.
func compareWitnesses(left, right member) int {
	const ampleEvidence = 2 * detect.ClearEvidence
	getRank := func(m member) int {
		if m.isClear() {
			return m.degradedCalleeCount
		}
		return math.MaxInt
	}
	return cmp.Or(cmp.Compare(left.distance, right.distance), cmp.Compare(getRank(left), getRank(right)),
		cmp.Compare(min(right.symptom.Evidence, ampleEvidence), min(left.symptom.Evidence, ampleEvidence)),
		cmp.Compare(left.sampledRate, right.sampledRate))
}

// tracer follows the degradation of services along their calls.
type tracer struct {
	*localize.Scope
	members map[origin][]member
}

// listMembers returns the members of each origin. A service can be one of several. It sorts services.
func listMembers(scope *localize.Scope, services []*detect.Findings) map[origin][]member {
	t := tracer{scope, map[origin][]member{}}
	slices.SortFunc(services, func(left, right *detect.Findings) int {
		return cmp.Compare(left.Service, right.Service)
	})
	for _, service := range services {
		isTraced, m := false, member{Findings: service, sampledRate: service.Rates[model.Traces]}
		for _, peer := range service.Peers {
			if callee := scope.Services[scope.ResolvePeer(peer)]; callee != nil &&
				callee.Score >= detect.MinSuspectScore {
				m.degradedCalleeCount, m.sampledRate = m.degradedCalleeCount+1, m.sampledRate+callee.Rates[model.Traces]
			}
		}
		for index := range service.Symptoms {
			if symptom := &service.Symptoms[index]; symptom.Degradation != nil ||
				symptom.IsTraceable() && symptom.IsOutbound && symptom.Peer != "" {
				m.symptom, isTraced = symptom, true
				t.addMember(m)
			}
		}
		for index := range service.Symptoms {
			// Logs, metrics and lost requests follow from degraded spans, but an exhausted resource does not.
			if symptom := &service.Symptoms[index]; localize.IsLocal(symptom) ||
				!isTraced && symptom == service.FindWorstDegradation() {
				own := origin{name: service.Service, kind: symptom.Kind, isUntraced: true}
				t.members[own] = append(t.members[own], member{Findings: service, symptom: symptom, origin: own})
			}
		}
	}
	return t.members
}

// addMember follows the most degraded calls from m.symptom until their callee does not account for them.
func (t tracer) addMember(m member) {
	const maxDistance = 32 // Calls can form a cycle.
	symptom, found := m.symptom, origin{}
	for ; m.distance < maxDistance; m.distance++ {
		peer, excess := findWorstCalls(symptom)
		if excess == 0 {
			found = origin{name: symptom.Service, kind: symptom.Kind}
			break
		}
		found = origin{name: t.ResolvePeerName(symptom.Service, peer), isCall: true}
		if peer == "" {
			found.name = symptom.Service
			break
		}
		if symptom = t.findExplainingSymptom(found.name, symptom, excess); symptom == nil {
			break
		}
	}
	m.origin = found
	t.members[found] = append(t.members[found], m)
}

// findWorstCalls returns the peer whose calls have most of the degradation of symptom, and their excess. peer is empty
// if no named one stands out, and excess is 0 if much of the degradation is outside all calls.
func findWorstCalls(symptom *detect.Symptom) (peer string, excess float64) {
	degradation := symptom.Degradation
	switch {
	case degradation == nil:
		return symptom.Peer, max(symptom.BadRate, math.SmallestNonzeroFloat64)
	case degradation.AllCalls < minExplainedShare*degradation.Requests:
		return "", 0
	case len(degradation.Calls) == 0:
		return "", degradation.AllCalls
	}
	for _, name := range slices.Sorted(maps.Keys(degradation.Calls)) {
		if degradation.Calls[name] > excess {
			peer, excess = name, degradation.Calls[name]
		}
	}
	return peer, excess
}

// findExplainingSymptom returns the symptom of the requests of callee that accounts for excess, which is that of the
// calls to it during calls. It returns nil if there is none.
func (t tracer) findExplainingSymptom(callee string, calls *detect.Symptom, excess float64) *detect.Symptom {
	if t.SumRates(model.Traces, callee) == 0 {
		return nil
	}
	symptoms := t.Services[callee].Symptoms
	for index := range symptoms {
		symptom := &symptoms[index]
		// Only for failures is the BadRate of an outbound symptom in the unit of a Degradation.
		isComparable := calls.Degradation != nil || calls.Kind == detect.Failures
		if symptom.Degradation != nil && symptom.Kind == calls.Kind && localize.Coincide(symptom, calls) &&
			(!isComparable || symptom.Degradation.Requests >= minExplainedShare*excess) {
			return symptom
		}
	}
	return nil
}
