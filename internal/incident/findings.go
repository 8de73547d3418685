package incident

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/client"
)

const maxItemCount, maxImpactCount, maxOtherFindingsCount = 5, 50, 20

// findings is the gist of the reports on one cause in one episode of an incident.
type findings struct {
	client.IncidentFindings
	Events   []client.Event
	IsManual bool     // A person has added the report.
	Episode  int      `json:",omitempty"` // See state.Episode.
	Impacts  []impact `json:",omitempty"` // The source of Impact, the largest first. Release 0.5.0 omits it.
}

type impact struct {
	Service, Summary string
	RequestCount     int64 // Of those that failed or were rejected.
}

func (f *findings) getRank() (rank int) {
	if f.CauseService != "" {
		rank += 2
	}
	if f.IsManual {
		rank++
	}
	return rank
}

func limitItems(items []string) []string {
	if len(items) <= maxItemCount {
		return items
	}
	return append(items[:maxItemCount:maxItemCount], fmt.Sprintf("There are %d more.", len(items)-maxItemCount))
}

// extractFindings returns those on the cause of report with causeIndex, or without a cause if that is negative.
func extractFindings(report *client.Investigation, causeIndex int) findings {
	result := findings{IncidentFindings: client.IncidentFindings{
		Report: report.ID, Snapshot: report.Snapshot, Current: report.Current, Summary: report.Summary,
		Gaps: limitItems(report.Gaps),
	}}
	for index, cause := range report.Causes {
		if index != causeIndex {
			result.OtherCauses = append(result.OtherCauses, cause.Summary)
		}
	}
	var impacts []impact
	if result.OtherCauses = limitItems(result.OtherCauses); causeIndex >= 0 {
		cause := &report.Causes[causeIndex]
		result.Summary, result.CauseService, result.Probability = cause.Summary, cause.Service, cause.Probability
		result.Detail, result.Events = cause.Detail, cause.Events[:min(len(cause.Events), 2*maxItemCount)]
		for _, link := range cause.Chain {
			if requests := cmp.Or(link.Requests, &client.RequestCount{}); link.Role == client.RoleImpact {
				impacts = append(impacts, impact{link.Service, link.Summary, requests.Failed + requests.Rejected})
			}
		}
	} else if len(report.Causes) > 0 {
		result.Summary = "No cause of the alerts was found. The faults in the report may be unrelated to them."
	}
	if len(impacts) == 0 {
		for _, symptom := range report.Symptoms {
			if symptom.CauseRank == causeIndex+1 {
				impacts = append(impacts, impact{Service: symptom.Service, Summary: symptom.Summary})
			}
		}
	}
	result.addImpacts(impacts)
	return result
}

func (f *findings) listImpacts() []impact {
	impacts := slices.Clone(f.Impacts)
	if len(impacts) == 0 {
		for _, summary := range f.Impact {
			impacts = append(impacts, impact{Summary: summary})
		}
	}
	return impacts
}

// addImpacts adds those of other services than f has.
func (f *findings) addImpacts(added []impact) {
	known := f.listImpacts()
	impacts := slices.Clip(known)
	for _, candidate := range added {
		if !slices.ContainsFunc(known, func(other impact) bool {
			return other.Summary == candidate.Summary || other.Service == candidate.Service && other.Service != ""
		}) {
			impacts = append(impacts, candidate)
		}
	}
	slices.SortStableFunc(impacts, func(a, b impact) int { return cmp.Compare(b.RequestCount, a.RequestCount) })
	f.Impacts, f.Impact = impacts[:min(len(impacts), maxImpactCount)], nil
	for _, current := range f.Impacts {
		f.Impact = append(f.Impact, current.Summary)
	}
	f.Impact = limitItems(f.Impact)
}

func (f *findings) getLargestImpact() int64 {
	if len(f.Impacts) == 0 {
		return 0
	}
	return f.Impacts[0].RequestCount
}

func (f *findings) hasSameCause(other *findings) bool {
	return f.CauseService != "" && f.CauseService == other.CauseService && f.Episode == other.Episode
}

// supersedes prefers the cause of the later episode, then any cause, then a person's report, and then f.
func (f *findings) supersedes(other *findings) bool {
	if f.CauseService != "" && other.CauseService != "" && f.Episode != other.Episode {
		return f.Episode > other.Episode
	}
	return f.getRank() >= other.getRank()
}

// addFindings keeps one element for each cause of each episode, and each whose snapshot has been held.
func (s *state) addFindings(added findings) {
	var others []findings
	for _, other := range append(slices.Clone(s.OtherFindings), s.Findings) {
		if added.hasSameCause(&other) {
			if !added.supersedes(&other) {
				added, other = other, added
			}
			if added.addImpacts(other.listImpacts()); other.Snapshot == added.Snapshot || !s.hasHold(other.Snapshot) {
				continue
			}
		}
		others = append(others, other)
	}
	// The last element is s.Findings, unless added has absorbed that.
	if last := len(others) - 1; last >= 0 && !added.supersedes(&others[last]) {
		added, others[last] = others[last], added
	}
	others = slices.DeleteFunc(others, func(other findings) bool {
		return other.CauseService == "" && !s.hasHold(other.Snapshot)
	})
	if len(others) > maxOtherFindingsCount { // The first and the latest episodes tell the most.
		others = slices.Delete(others, maxOtherFindingsCount/2, len(others)-maxOtherFindingsCount/2)
	}
	s.Findings, s.OtherFindings = added, others
}
