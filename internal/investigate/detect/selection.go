package detect

import (
	"cmp"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/portable"
)

// ClearEvidence is beyond chance in a scope of 16,000 services.
const ClearEvidence = 15.0

// MinSuspectScore is the Findings.Score from which a closer look can show a symptom.
const MinSuspectScore = 0.7

// maxWeakServiceCount limits the services whose symptoms are traced although chance can explain them.
const maxWeakServiceCount = 3

// ComputeMinEvidence returns the evidence that one of serviceCount services needs, if no other has a symptom.
func ComputeMinEvidence(serviceCount int) float64 {
	return portable.Log(float64(max(serviceCount, 1)) / falseDiscoveryRate)
}

// ComputeEvidence returns the log e-value of the service: that of its clearest symptom, and for each other signal half
// of what its clearest symptom at the same time has beyond chance.
func (f *Findings) ComputeEvidence() float64 {
	if len(f.Symptoms) == 0 {
		return 0
	}
	clearest := f.findClearestSymptom()
	var support [len(f.Rates)]float64
	for _, symptom := range f.Symptoms {
		if symptom.Signal != clearest.Signal && !symptom.CanBeBurst && symptom.startsWith(&clearest) {
			support[symptom.Signal] = max(support[symptom.Signal], (symptom.Evidence-changepoint.MinEvidence)/2)
		}
	}
	return clearest.Evidence + support[0] + support[1] + support[2]
}

// SelectSymptoms applies the e-BH procedure of Wang and Ramdas to services, which are in a fixed order: it keeps the
// largest number k of them whose evidence is at least that of one among serviceCount / k, which it returns. Of the
// other symptoms, those remain as provisional ones that are too recent to judge, or that traces can confirm.
func SelectSymptoms(services []*Findings, serviceCount int) (minEvidence float64) {
	evidence := map[*Findings]float64{}
	services = slices.DeleteFunc(slices.Clone(services), func(service *Findings) bool { return len(service.Symptoms) == 0 })
	weighBreadth(services)
	for _, service := range services {
		evidence[service] = service.ComputeEvidence()
	}
	slices.SortStableFunc(services, func(left, right *Findings) int { return cmp.Compare(evidence[right], evidence[left]) })
	minEvidence = ComputeMinEvidence(serviceCount)
	rank := 0.0
	for _, service := range services {
		if !slices.ContainsFunc(service.Symptoms, func(symptom Symptom) bool { return !symptom.IsWarning }) {
			continue // An observation is no discovery.
		}
		rank++
		if threshold := ComputeMinEvidence(serviceCount) - portable.Log(rank); evidence[service] >= threshold {
			minEvidence = threshold
		}
	}
	s := selection{minEvidence: minEvidence}
	for _, service := range services {
		s.keepSymptoms(service, evidence[service] >= minEvidence)
	}
	return minEvidence
}

// selection is the state of SelectSymptoms, which visits the services by descending evidence.
type selection struct {
	minEvidence float64
	// leads has the clearest symptom of each selected service, unless that is provisional.
	leads            []Symptom
	weakServiceCount int
}

// keepSymptoms removes the symptoms of service that chance explains.
func (s *selection) keepSymptoms(service *Findings, isSelected bool) {
	clearest := service.findClearestSymptom()
	hasLead, hasWeakSymptom := isSelected && !clearest.IsProvisional && !clearest.IsWarning, false
	if hasLead {
		s.leads = append(s.leads, clearest)
	}
	kept := service.Symptoms[:0]
	for _, symptom := range service.Symptoms {
		startsWithLead := hasLead && symptom.startsWith(&clearest)
		switch {
		case symptom.Evidence >= s.minEvidence, startsWithLead && symptom.IsSignificant(), s.joinsIncident(&symptom),
			symptom.Kind == Named && symptom.IsSignificant() && symptom.Z*symptom.Z >= 2*ClearEvidence:
			symptom.IsSelected = true
		case symptom.isTooRecent() && symptom.MaxEvidence >= s.minEvidence-maxMissingEvidence:
			symptom.IsProvisional, symptom.IsTooRecent = true, true
		case symptom.IsTraceable() && (startsWithLead || !hasLead && s.weakServiceCount < maxWeakServiceCount) &&
			symptom.Evidence >= s.minEvidence-maxMissingEvidence && symptom.MaxEvidence >= s.minEvidence/2:
			symptom.IsProvisional, hasWeakSymptom = true, true
		case !symptom.IsTooRecent:
			continue
		}
		kept = append(kept, symptom)
	}
	if service.Symptoms = kept; hasWeakSymptom && !isSelected {
		s.weakServiceCount++
	}
}

// joinsIncident reports whether symptom starts with a lead that it can have produced. Its time and its kind were then
// not searched for, so it needs less evidence.
func (s *selection) joinsIncident(symptom *Symptom) bool {
	isLocal := symptom.Kind == Saturation || symptom.Kind == Restarts || symptom.Kind == Unavailable
	return symptom.IsSignificant() && symptom.Evidence >= s.minEvidence-changepoint.MinEvidence &&
		slices.ContainsFunc(s.leads, func(lead Symptom) bool {
			return (isLocal || lead.Kind == symptom.Kind) && symptom.startsWith(&lead)
		})
}

func (f *Findings) findClearestSymptom() Symptom {
	return slices.MaxFunc(f.Symptoms, func(left, right Symptom) int { return cmp.Compare(left.Evidence, right.Evidence) })
}

// isTooRecent reports whether s is large, far beyond the noise and going on, so that only its duration is in doubt.
func (s *Symptom) isTooRecent() bool {
	return s.CanBeBurst && s.Host == "" && !s.IsWarning && !s.IsProvisional && s.Effect >= 2 && s.Z*s.Z >= 2*ClearEvidence &&
		2*s.MaxEvidence >= ComputeMinEvidence(1)
}

// ComputeScore returns a number that reaches 1 where s is degradation in a scope that needs minEvidence, and
// MinSuspectScore where its traces can confirm it. A provisional delay can be harmless however clear it is, and late
// records must displace no other service.
func (s *Symptom) ComputeScore(minEvidence float64) float64 {
	score := 1 + (1-MinSuspectScore)*(max(s.Evidence, min(s.EvidenceIfTraced, minEvidence-1))-minEvidence)/maxMissingEvidence
	switch {
	case s.CanBeLate:
		return MinSuspectScore
	case s.isTooRecent() || s.canJoinOnset():
		return max(score, MinSuspectScore)
	case s.IsProvisional && s.Kind == Latency || s.IsWarning:
		return min(score, math.Nextafter(1, 0))
	}
	return score
}

// startsWith reports whether the onset of s can be within a few cells of that of other.
func (s *Symptom) startsWith(other *Symptom) bool {
	const maxCellCount = 9
	return s.OnsetCells.Overlaps(changepoint.Interval{
		First: other.OnsetCells.First - maxCellCount, End: other.OnsetCells.End + maxCellCount,
	})
}
