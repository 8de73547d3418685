package localize

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"strings"
	"unicode"

	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/changes"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// Scope is the services of one investigation.
type Scope struct {
	Timeline *changepoint.Timeline
	Root     string // The service of the request, or empty for the whole tenant.
	// After SetFleet, only RemoveServices can change the keys of Services.
	Services map[string]*detect.Findings
	Graph    callgraph.Graph
	// Deliveries has a message of the baseline and one of the anomaly for each symptom of AddQueueDelay.
	Deliveries map[string][2]Delivery
	// MinEvidence is the detect.Symptom.Evidence that is beyond chance. SelectSymptoms sets it.
	MinEvidence float64
	// Changes are those of all services of the tenant before the incidents.
	Changes []changes.Change

	fleet   []*detect.Findings          // The argument of SetFleet, which is faster to visit than Services.
	notable map[string]*detect.Findings // A subset of fleet. See notable.go.
}

// SumRates returns the records per second of services.
func (s *Scope) SumRates(signal model.Signal, services ...string) (rate float64) {
	for _, name := range services {
		if service := s.Services[name]; service != nil {
			rate += service.Rates[signal]
		}
	}
	return rate
}

// SumCurrentSpanRates returns the spans per second of services in the current window, which a fault can lower.
func (s *Scope) SumCurrentSpanRates(services []string) (rate float64) {
	for _, name := range services {
		if service := s.Services[name]; service != nil {
			rate += service.CurrentSpanRate
		}
	}
	// The floor bounds a sample from before the current window.
	return max(rate, s.SumRates(model.Traces, services...)/4)
}

// ListServices returns the sorted keys of Services.
func (s *Scope) ListServices() []string {
	return slices.Sorted(maps.Keys(s.Services))
}

// IterateFindings yields the values of Services in no particular order.
func (s *Scope) IterateFindings() iter.Seq[*detect.Findings] {
	if s.fleet != nil {
		return slices.Values(s.fleet)
	}
	return maps.Values(s.Services)
}

// SelectServices returns the sorted names of the services whose findings are selected.
func (s *Scope) SelectServices(isSelected func(*detect.Findings) bool) []string {
	return selectNames(s.IterateFindings(), isSelected)
}

func selectNames(services iter.Seq[*detect.Findings], isSelected func(*detect.Findings) bool) (names []string) {
	for service := range services {
		if isSelected(service) {
			names = append(names, service.Service)
		}
	}
	slices.Sort(names)
	return names
}

// ListExamined returns the sorted names of the services with details or symptoms. No other has a change of any kind.
func (s *Scope) ListExamined() []string {
	return s.SelectNotable(func(service *detect.Findings) bool { return service.HasDetails || len(service.Symptoms) > 0 })
}

// IsUnexamined reports whether the health of service has moved, but its details were not read.
func (s *Scope) IsUnexamined(service string) bool {
	findings := s.Services[service]
	return findings != nil && !findings.HasDetails && findings.Score >= detect.MinSuspectScore
}

// ResolvePeer returns the service that peer stands for, or else its name.
func (s *Scope) ResolvePeer(peer summary.Peer) string {
	isService := func(name string) bool { return s.Services[name] != nil }
	return cmp.Or(semconv.MatchService(peer.Name, peer.Kind, isService), s.Graph.FindHandler(peer.Name), peer.Name)
}

// ResolvePeerName is ResolvePeer for the peer of service that has the given name.
func (s *Scope) ResolvePeerName(service, name string) string {
	for _, peer := range s.Services[service].Peers {
		if peer.Name == name {
			return s.ResolvePeer(peer)
		}
	}
	return s.ResolvePeer(summary.Peer{Name: name, Kind: semconv.PeerAddress})
}

// ConnectPeers adds the calls that the peer attributes of Services state.
func (s *Scope) ConnectPeers() {
	for name, service := range s.Services {
		for _, peer := range service.Peers {
			if peer.Name != "" {
				s.Graph.AddCall(name, s.ResolvePeer(peer))
			}
		}
	}
}

// ConnectLogMentions adds a call from each service without spans to the services that its error logs name.
func (s *Scope) ConnectLogMentions() {
	isSeparator := func(character rune) bool {
		return !unicode.IsLetter(character) && !unicode.IsDigit(character) && character != '-' && character != '_'
	}
	for _, symptom := range s.ListSymptoms() {
		if symptom.Kind != detect.ErrorLogs || s.SumRates(model.Traces, symptom.Service) > 0 {
			continue
		}
		for word := range strings.FieldsFuncSeq(symptom.Name, isSeparator) {
			if s.Services[word] != nil {
				s.Graph.AddCall(symptom.Service, word)
			}
		}
	}
}

// ListSymptoms returns the symptoms of all services, the most severe first and the provisional ones last.
func (s *Scope) ListSymptoms() (symptoms []*detect.Symptom) {
	for service := range s.IterateNotable() {
		for index := range service.Symptoms {
			symptoms = append(symptoms, &service.Symptoms[index])
		}
	}
	slices.SortStableFunc(symptoms, func(left, right *detect.Symptom) int {
		return cmp.Or(cmp.Compare(getWeight(right), getWeight(left)), cmp.Compare(right.Evidence, left.Evidence),
			cmp.Compare(left.Service, right.Service))
	})
	return symptoms
}

func getWeight(symptom *detect.Symptom) float64 {
	if symptom.IsProvisional {
		return symptom.Severity / 2
	}
	return symptom.Severity
}

// FindSymptom returns the most severe symptom of service that coincides with other and has one of kinds, or nil.
func (s *Scope) FindSymptom(service string, other *detect.Symptom, kinds ...detect.Kind) (worst *detect.Symptom) {
	if s.Services[service] == nil {
		return nil
	}
	for index := range s.Services[service].Symptoms {
		symptom := &s.Services[service].Symptoms[index]
		if slices.Contains(kinds, symptom.Kind) && Coincide(symptom, other) &&
			(worst == nil || symptom.Severity > worst.Severity) {
			worst = symptom
		}
	}
	return worst
}

// Coincide reports whether two shifts share at least half of the cells of the shorter one.
func Coincide(first, second *detect.Symptom) bool {
	sharedCount := min(first.Cells.End, second.Cells.End) - max(first.Cells.First, second.Cells.First)
	return 2*sharedCount >= min(first.Cells.End-first.Cells.First, second.Cells.End-second.Cells.First)
}
