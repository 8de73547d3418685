package report

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/model"
)

// maxImpactCount limits the entry services in one chain.
const maxImpactCount = 3

// isOfRequests reports whether link is mostly due to its cause, and measures the requests that its service handles.
func isOfRequests(link localize.Link) bool {
	const minShare = 0.5
	isRequestMetric := link.Signal == model.Metrics &&
		slices.Contains([]detect.Kind{detect.Failures, detect.Rejections, detect.Latency}, link.Kind)
	return ((link.Signal == model.Traces || isRequestMetric) && !link.IsOutbound || link.Kind == detect.Named) &&
		link.Share >= minShare && !link.IsProvisional
}

// rankImpacts returns the links of the cause, first those of the investigated service, or else of the service furthest
// from the cause. Degradation of requests takes precedence over its other signs.
func (p *CausePlan) rankImpacts() []localize.Link {
	if p.rankedImpacts != nil {
		return p.rankedImpacts
	}
	ranks, pathLengths := map[*detect.Symptom]float64{}, map[string]int{}
	for _, link := range p.diagnosis.Links {
		const requestRank, rootRank = 1000, 100
		if _, isKnown := pathLengths[link.Service]; !isKnown {
			pathLengths[link.Service] = len(p.scope.Graph.FindPath(link.Service, p.diagnosis.Candidate.Service))
		}
		rank := float64(pathLengths[link.Service])
		if link.Service == p.scope.Root || link.Kind == detect.Named {
			rank += rootRank
		}
		if isOfRequests(link) {
			rank += requestRank
		}
		if link.Kind == detect.Failures && link.Current >= 0.05 {
			rank += 0.25
		}
		if link.Signal == model.Traces || link.Kind == detect.Named {
			rank += 0.5
		}
		ranks[link.Symptom] = max(ranks[link.Symptom], rank)
	}
	p.rankedImpacts = slices.SortedStableFunc(slices.Values(p.diagnosis.Links), func(left, right localize.Link) int {
		return cmp.Compare(ranks[right.Symptom], ranks[left.Symptom])
	})
	return p.rankedImpacts
}

// selectImpacts returns the impact on the investigated service or, without one, on the entry services.
func (p *CausePlan) selectImpacts() (links []localize.Link) {
	var services []string
	for index, link := range p.rankImpacts() {
		isOtherEntry := p.scope.Root == "" && isOfRequests(link) && !slices.Contains(services, link.Service) &&
			len(p.scope.Graph.ListCallers(link.Service)) == 0 && len(p.scope.Graph.ListCallees(link.Service)) > 0
		isRoot := link.Service == p.scope.Root && !slices.Contains(services, link.Service) && !link.IsOutbound &&
			(link.IsTraceable() || isOfRequests(link))
		if index > 0 && !isOtherEntry && !isRoot || len(services) == maxImpactCount {
			continue
		}
		services, links = append(services, link.Service), append(links, link)
	}
	return links
}

func (p *CausePlan) planImpactLinks() {
	for index, link := range p.selectImpacts() {
		impact := p.impact
		if index > 0 {
			impact = p.addLatestLevel(link.Symptom, p.planSymptom(link.Symptom))
		}
		requests := p.planRequestCount(link.Symptom)
		p.addLink(linkPlan{
			role: roleImpact, service: link.Service, timeNanos: p.findOnsetTime(link.Symptom), requests: requests,
			queries:  append(listQueries(impact), requests.counter, requests.records),
			describe: func() string { return describeImpact(link, impact) },
		})
	}
}

// addLatestLevel returns impact with a query of the last minutes of symptom, if that is ongoing and impact measures
// only the first half of its spans. A fault can have grown or receded since.
func (p *CausePlan) addLatestLevel(symptom *detect.Symptom, impact measurement) measurement {
	if !symptom.IsOngoing || symptom.Signal != model.Traces || impact.current == nil || impact.baseline == nil ||
		len(impact.current.Request.Aggregates) == 0 {
		return impact
	}
	request := impact.current.Request
	length := int64(request.End - request.Start)
	// The rows of the last minute are the most costly to read, and requests share a query with round times.
	end := model.FloorTime(min(p.scope.Timeline.GetTimes(symptom.Cells).End, p.Windows.Current.End), minuteNanos) - minuteNanos
	if end-int64(request.End) >= length {
		times := model.TimeRange{Start: end - max(model.FloorTime(length/2, minuteNanos), min(length, minuteNanos)), End: end}
		impact.latest = p.addQuery("The records for the "+impact.figure.Name+", in the last minutes.", times, request)
	}
	return impact
}

func describeImpact(link localize.Link, impact measurement) string {
	const maxStatedShare = 0.8
	text := describeMeasurements(impact)
	if text != "" && link.Share < maxStatedShare {
		text += fmt.Sprintf(" Traces lead from about %.0f%% of that change to this cause.", 100*link.Share)
	}
	return text
}

// findOnsetTime returns 0 if symptom was already present.
func (p *CausePlan) findOnsetTime(symptom *detect.Symptom) int64 {
	if !symptom.HasOnset {
		return 0
	}
	return getOnsetTime(p.scope, symptom)
}
