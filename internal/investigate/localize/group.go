package localize

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
)

// maxGroupServices limits the services of one sample. Those nearest to the symptoms are kept.
const maxGroupServices = 96

// Group is symptoms that one sample of traces can explain.
type Group struct {
	Symptoms []*detect.Symptom
	Services []string
	Windows  callgraph.Windows
	// SpanCount is the number of spans of Services that the sample needs in each of Windows.
	SpanCount float64

	maxSpanCount float64
}

// GroupSymptoms divides the traceable symptoms into groups on the same calls and at the same time, the most severe
// first. The first sample has at most maxSpanCount spans in each window, and the later ones fewer.
func (s *Scope) GroupSymptoms(maxSpanCount float64) (groups []Group) {
	remaining := slices.DeleteFunc(s.ListSymptoms(), func(symptom *detect.Symptom) bool {
		return !symptom.IsTraceable()
	})
	for len(remaining) > 0 {
		lead := remaining[0]
		relatedServices := slices.Concat(s.Graph.ListUpstream(lead.Service), s.Graph.ListDownstream(lead.Service))
		firstMinute := s.SelectWindows(lead, 1, 0)
		var group Group
		remaining = slices.DeleteFunc(remaining, func(symptom *detect.Symptom) bool {
			times := s.Timeline.GetTimes(symptom.Cells)
			isMember := symptom == lead || slices.Contains(relatedServices, symptom.Service) &&
				times.Contains((firstMinute.Current.Start+firstMinute.Current.End)/2) &&
				times.Start > firstMinute.Baseline.Start
			if isMember {
				group.Symptoms, group.Services = append(group.Symptoms, symptom),
					append(group.Services, symptom.Service)
			}
			return isMember
		})
		// The onsets of one fault differ between the operations of a service, but a clear later one can be
		// that of another fault.
		remaining = slices.DeleteFunc(remaining, func(symptom *detect.Symptom) bool {
			return symptom.Host == "" && slices.ContainsFunc(group.Symptoms, func(member *detect.Symptom) bool {
				isLater := symptom.Z >= minOnsetZ && symptom.HasOnset && symptom.Cells.First > member.Cells.First &&
					!s.HaveSameOnset(symptom, member)
				return isSameDegradation(member, symptom) && getWeight(member) >= getWeight(symptom) && !isLater
			})
		})
		groups = append(groups, group)
	}
	for index := range groups {
		groups[index].Services = s.listSampledServices(groups[index].Services)
		s.sizeSample(&groups[index], maxSpanCount/min(float64(index+1), 8))
	}
	return groups
}

// GroupUntracedSymptoms returns a group for each service whose provisional delay is beyond chance, and has no call path
// from the sample that another service's symptom has selected. Without a call path, nothing can confirm that delay.
func (s *Scope) GroupUntracedSymptoms(sampledGroups []Group, callPaths []*CallPath, maxSpanCount float64) (groups []Group) {
	isTraced := map[string]bool{}
	for _, callPath := range callPaths {
		isTraced[callPath.Symptom.Service], isTraced[callPath.Service] = true, true
	}
	for _, sampledGroup := range sampledGroups {
		if 4*sampledGroup.maxSpanCount >= maxSpanCount { // Its own sample would be no more than twice as large.
			isTraced[sampledGroup.Symptoms[0].Service] = true
		}
	}
	for _, sampledGroup := range sampledGroups {
		for _, symptom := range sampledGroup.Symptoms {
			if isTraced[symptom.Service] || symptom.Kind != detect.Latency || !symptom.IsProvisional ||
				!s.IsClear(symptom) {
				continue
			}
			group := Group{
				Symptoms: []*detect.Symptom{symptom}, Services: s.listSampledServices([]string{symptom.Service}),
			}
			if s.IsWorthSampling(&group) {
				s.sizeSample(&group, maxSpanCount)
				groups, isTraced[symptom.Service] = append(groups, group), true
			}
		}
	}
	return groups
}

// IsWorthSampling is false if each symptom of group is provisional, and is either a burst that has ended, or coincides
// with clear degradation of its kind in a service that it calls.
func (s *Scope) IsWorthSampling(group *Group) bool {
	return slices.ContainsFunc(group.Symptoms, func(symptom *detect.Symptom) bool {
		if !symptom.IsProvisional {
			return true
		}
		if !symptom.IsOngoing && s.Timeline.GetDuration(symptom.Cells) < s.Timeline.LimitDuration(time.Minute) {
			return false
		}
		hasClearDegradation := func(callee string) bool {
			degradation := s.FindSymptom(callee, symptom, symptom.Kind)
			return degradation != nil && !degradation.IsProvisional
		}
		return symptom.Host+symptom.Version != "" ||
			!slices.ContainsFunc(s.Graph.ListDownstream(symptom.Service)[1:], hasClearDegradation)
	})
}

// isSameDegradation reports whether two symptoms are of one kind in the requests of one service at the same time.
func isSameDegradation(first, second *detect.Symptom) bool {
	return first.Service == second.Service && first.Kind == second.Kind && first.Signal == second.Signal &&
		first.IsOutbound == second.IsOutbound && first.Peer == second.Peer && Coincide(first, second)
}

// sizeSample makes the sample of group just large enough to have a few dozen bad requests of each of its services.
func (s *Scope) sizeSample(group *Group, maxSpanCount float64) {
	const neededBadCount, minSpanCount = 20, 1500
	badRates := map[string]float64{}
	for _, symptom := range group.Symptoms {
		badRates[symptom.Service] = max(badRates[symptom.Service], symptom.BadRate)
	}
	lowestRate := badRates[group.Symptoms[0].Service]
	for service, rate := range badRates {
		// A caller with few bad requests can be assigned by the call graph.
		if !slices.ContainsFunc(s.Graph.ListCallees(service), func(callee string) bool {
			return badRates[callee] > rate
		}) {
			lowestRate = min(lowestRate, rate)
		}
	}
	if isLikelyNoise(group.Symptoms[0]) {
		maxSpanCount /= 2
	}
	group.maxSpanCount = maxSpanCount
	lead, spanRate := group.Symptoms[0], s.SumRates(model.Traces, group.Services...)
	group.SpanCount = min(max(minSpanCount, spanRate*neededBadCount/lowestRate), maxSpanCount)
	group.Windows = s.SelectSampleWindows(lead, spanRate, group.SpanCount)
	if slices.ContainsFunc(group.Symptoms, func(member *detect.Symptom) bool {
		return !member.IsProvisional && member.Cells.First < lead.Cells.First &&
			s.Timeline.Cells[member.Cells.First].Start <= group.Windows.Baseline.Start
	}) {
		group.Windows = s.SelectWindows(lead, spanRate, group.SpanCount)
	}
	group.Windows.Current = s.SelectWindows(lead, s.SumCurrentSpanRates(group.Services), group.SpanCount).Current
	group.Windows.Current = delayToMinute(group.Windows.Current, s.Timeline.GetTimes(lead.Cells).End)
}

// EnlargeSample returns group with a larger sample if callPaths, which are of its present sample, omit its lead
// symptom. That sample is compared with the baseline of the detection, because a gradual fault also affects the time
// before its onset.
func (s *Scope) EnlargeSample(group Group, callPaths []*CallPath) (_ Group, isNeeded bool) {
	const growthFactor = 4
	lead := group.Symptoms[0]
	if isLikelyNoise(lead) || slices.ContainsFunc(callPaths, func(callPath *CallPath) bool {
		return isSameDegradation(callPath.Symptom, lead)
	}) {
		return group, false
	}
	group.SpanCount = min(growthFactor*group.SpanCount, 2*group.maxSpanCount)
	group.Windows = s.SelectWindows(lead, s.SumRates(model.Traces, group.Services...), group.SpanCount)
	group.Windows.Current = s.SelectWindows(lead, s.SumCurrentSpanRates(group.Services), group.SpanCount).Current
	return group, true
}

// listSampledServices returns services and what they call. Calls are followed only through services with details, since
// the health of the others has not moved, or they are IsUnexamined.
func (s *Scope) listSampledServices(services []string) (sampledServices []string) {
	add := func(names []string) {
		for _, name := range names {
			if len(sampledServices) < maxGroupServices && s.SumRates(model.Traces, name) > 0 &&
				!slices.Contains(sampledServices, name) {
				sampledServices = append(sampledServices, name)
			}
		}
	}
	add(services)
	for index := 0; index < len(sampledServices); index++ { //nolint:intrange // add extends sampled.
		if s.Services[sampledServices[index]].HasDetails {
			add(s.Graph.ListCallees(sampledServices[index]))
		}
	}
	for _, name := range services {
		if s.Services[name].IsShared {
			add(s.Graph.ListCallers(name)) // They show which of its namespaces is in scope.
		}
	}
	return sampledServices
}

// isLikelyNoise reports whether symptom is provisional, and would not be beyond chance in a scope of one service.
func isLikelyNoise(symptom *detect.Symptom) bool {
	return symptom.IsProvisional && symptom.Evidence < detect.ComputeMinEvidence(1)
}
