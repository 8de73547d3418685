package outage

import (
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
)

// AssignVictims makes each service that was not examined one of the Victims of the cause of its group. It returns the
// number of clearly degraded services that remain, apart from those that have recovered unless countsEnded.
func (d *Division) AssignVictims(
	scope *localize.Scope, causes []*attribution.Diagnosis, countsEnded bool,
) (remainingCount int) {
	if d == nil {
		return 0
	}
	reaches := make([]func(member) bool, len(causes))
	for index, cause := range causes {
		reaches[index] = d.newReachTest(scope, cause)
	}
	isAssigned, isRemaining := map[string]bool{}, map[string]bool{}
	for _, g := range d.groups {
		index := g.findCause(causes)
		for _, m := range g.others {
			own := index
			if g.class.isUntraced && !localize.IsLocal(m.symptom) {
				own = slices.IndexFunc(reaches, func(isReached func(member) bool) bool { return isReached(m) })
			}
			switch {
			case scope.Services[m.Service].HasDetails:
			case own >= 0 && reaches[own](m):
				causes[own].AddVictim(selectImpact(m))
				isAssigned[m.Service] = true
			case m.Score >= 1 && (countsEnded || m.symptom.IsOngoing):
				isRemaining[m.Service] = true
			}
		}
	}
	for service := range isRemaining {
		if !isAssigned[service] {
			remainingCount++
		}
	}
	return remainingCount
}

// findCause returns the index of the one of causes that has the most witnesses of g, or -1 if that has under half.
func (g *group) findCause(causes []*attribution.Diagnosis) int {
	best, bestCount := -1, 0
	for index, cause := range causes {
		count := 0
		for _, witness := range g.witnesses {
			if slices.ContainsFunc(cause.Links, func(link localize.Link) bool {
				return link.Service == witness.Service
			}) {
				count++
			}
		}
		if count > bestCount && 2*count >= len(g.witnesses) {
			best, bestCount = index, count
		}
	}
	return best
}

// newReachTest returns a function that reports whether cause lasts during the symptom of a member, and can reach its
// service: as a fault of the infrastructure, through a callee, or through a caller whose requests it stops.
func (d *Division) newReachTest(scope *localize.Scope, cause *attribution.Diagnosis) func(member) bool {
	isUpstream, isDownstream := map[string]bool{}, map[string]bool{}
	if cause.Shared == nil {
		upstream := scope.Graph.ListUpstream(cause.Service, cause.Candidate.Service)
		for _, service := range upstream {
			isUpstream[service] = true
		}
		for _, service := range scope.Graph.ListDownstream(upstream...) {
			isDownstream[service] = true
		}
	}
	times := scope.Timeline.GetTimes(cause.FindDatingSymptom().Cells)
	return func(m member) bool {
		isAbsence := m.symptom.Kind == detect.Throughput || m.symptom.Kind == detect.MissingLogs
		return times.Overlaps(d.screen.Timeline.GetTimes(m.symptom.Cells)) &&
			(cause.Shared != nil || isUpstream[m.Service] || isAbsence && isDownstream[m.Service])
	}
}

// selectImpact returns the symptom of m that shows best what its requests suffer.
func selectImpact(m member) *detect.Symptom {
	impact := m.symptom
	getRank := func(symptom *detect.Symptom) (rank float64) {
		if symptom.IsTraceable() && !symptom.IsOutbound && !symptom.IsProvisional &&
			symptom.Host+symptom.Version == "" {
			rank = 2
		}
		return rank + symptom.Severity
	}
	for index := range m.Symptoms {
		if symptom := &m.Symptoms[index]; cmp.Less(getRank(impact), getRank(symptom)) &&
			localize.Coincide(symptom, m.symptom) {
			impact = symptom
		}
	}
	return impact
}
