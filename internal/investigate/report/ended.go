package report

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
)

// groupEndedSymptoms returns the symptoms of each degradation that is over, the most severe first. The symptoms of one
// coincide, and their services call each other or have no known calls.
func (a *Analysis) groupEndedSymptoms() (groups [][]*detect.Symptom) {
	graph := &a.Scope.Graph
	isIsolated := func(service string) bool { return len(graph.ListCallers(service))+len(graph.ListCallees(service)) == 0 }
	remaining := slices.Clone(a.Ended)
	for len(remaining) > 0 && len(groups) < maxListLength {
		lead := remaining[0]
		related := graph.ListUpstream(graph.ListDownstream(lead.Service)...)
		var group []*detect.Symptom
		remaining = slices.DeleteFunc(remaining, func(symptom *detect.Symptom) bool {
			isMember := symptom == lead || localize.Coincide(symptom, lead) && (slices.Contains(related, symptom.Service) ||
				isIsolated(symptom.Service) && isIsolated(lead.Service))
			if isMember {
				group = append(group, symptom)
			}
			return isMember
		})
		groups = append(groups, group)
	}
	return groups
}

// describeEndedGroup returns one event for the symptoms of one degradation. It names the first service that calls none
// of the others.
func (a *Analysis) describeEndedGroup(group []*detect.Symptom) Event {
	isDegraded := map[string]bool{}
	for _, symptom := range group {
		isDegraded[symptom.Service] = true
	}
	index := slices.IndexFunc(group, func(symptom *detect.Symptom) bool {
		return !slices.ContainsFunc(a.Scope.Graph.ListCallees(symptom.Service), func(name string) bool { return isDegraded[name] })
	})
	event := newEvent(a.Scope, group[max(index, 0)])
	switch otherCount := len(isDegraded) - 1; {
	case otherCount == 1:
		event.Summary += " 1 other service was degraded at that time."
	case otherCount > 1:
		event.Summary += fmt.Sprintf(" %d other services were degraded at that time.", otherCount)
	}
	return event
}

// findUncoveredRecovery returns the description of a clear degradation of a minute or more that lasts through all
// covered time, or "". Late records can still show that it goes on.
func (a *Analysis) findUncoveredRecovery(coveredThroughNanos int64) string {
	for _, group := range a.groupEndedSymptoms() {
		lead := group[0]
		if a.Scope.Timeline.GetTimes(lead.Cells).End >= coveredThroughNanos && lead.Evidence >= detect.ClearEvidence &&
			a.Scope.Timeline.GetDuration(lead.Cells) >= time.Minute {
			return a.describeEndedGroup(group).Summary + " Only records that are not yet covered show the recovery."
		}
	}
	return ""
}
