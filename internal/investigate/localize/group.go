package localize

import (
	"slices"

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
}

// GroupSymptoms divides the traceable symptoms into groups on the same calls and at the same time, the most severe first.
// The Services of a group have about spanCount spans in each of its Windows.
func (s *Scope) GroupSymptoms(spanCount float64) (groups []Group) {
	remaining := slices.DeleteFunc(s.ListSymptoms(), func(symptom *detect.Symptom) bool { return !IsTraceable(symptom) })
	for len(remaining) > 0 {
		lead := remaining[0]
		related := slices.Concat(s.Graph.ListUpstream(lead.Service), s.Graph.ListDownstream(lead.Service))
		firstMinute := s.SelectWindows(lead, 1, 0)
		var group Group
		remaining = slices.DeleteFunc(remaining, func(symptom *detect.Symptom) bool {
			times := s.Timeline.GetTimes(symptom.Cells)
			isMember := symptom == lead || slices.Contains(related, symptom.Service) &&
				times.Contains((firstMinute.Current.Start+firstMinute.Current.End)/2) && times.Start > firstMinute.Baseline.Start
			if isMember {
				group.Symptoms, group.Services = append(group.Symptoms, symptom), append(group.Services, symptom.Service)
			}
			return isMember
		})
		group.Services = s.listSampledServices(group.Services)
		group.Windows = s.SelectWindows(lead, s.SumRates(model.Traces, group.Services...), spanCount)
		group.Windows.Current = s.SelectWindows(lead, s.SumCurrentSpanRates(group.Services), spanCount).Current
		groups = append(groups, group)
	}
	return groups
}

// listSampledServices returns services and what they call. Calls are followed only through services with details, since
// the health of the others has not moved.
func (s *Scope) listSampledServices(services []string) (sampled []string) {
	add := func(names []string) {
		for _, name := range names {
			if len(sampled) < maxGroupServices && s.SumRates(model.Traces, name) > 0 && !slices.Contains(sampled, name) {
				sampled = append(sampled, name)
			}
		}
	}
	add(services)
	for index := 0; index < len(sampled); index++ { //nolint:intrange // add extends sampled.
		if s.Services[sampled[index]].HasDetails {
			add(s.Graph.ListCallees(sampled[index]))
		}
	}
	return sampled
}
