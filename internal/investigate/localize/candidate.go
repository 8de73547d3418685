package localize

import (
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/detect"
)

// Link is a symptom and the share of it that a Candidate accounts for.
type Link struct {
	*detect.Symptom
	Share float64
}

// GetWeight returns the severity that l accounts for.
func (l Link) GetWeight() float64 { return getWeight(l.Symptom) * l.Share }

// Candidate is a service or dependency at which symptoms originate.
type Candidate struct {
	Service string
	// Links is sorted by descending weight. It includes the symptoms that other services inherit.
	Links []Link
	// CallPaths share the Origin that accounts for the most degradation. They are empty if no trace leads to Service.
	CallPaths []*CallPath
}

// IsProvisional reports whether all symptoms of c are.
func (c *Candidate) IsProvisional() bool {
	return !slices.ContainsFunc(c.Links, func(link Link) bool { return !link.IsProvisional })
}

// FindHost returns the host on which a symptom of the candidate's own service was found, or "".
func (c *Candidate) FindHost() string {
	for _, link := range c.Links {
		if link.Service == c.Service && link.Host != "" {
			return link.Host
		}
	}
	return ""
}

// GetSymptom returns the symptom that shows the fault most directly.
func (c *Candidate) GetSymptom() *detect.Symptom {
	for _, callPath := range c.CallPaths {
		if callPath.Symptom.Service == callPath.Service {
			return callPath.Symptom
		}
	}
	if len(c.CallPaths) > 0 {
		return c.CallPaths[0].Symptom
	}
	return c.Links[max(0, slices.IndexFunc(c.Links, func(link Link) bool { return link.Service == c.Service }))].Symptom
}

// NewCandidate returns the candidate that service accounts for links, of which there must be one. It keeps and
// modifies both slices.
func (s *Scope) NewCandidate(service string, links []Link, callPaths []*CallPath) *Candidate {
	candidate := &Candidate{Service: service, Links: links, CallPaths: callPaths}
	slices.SortStableFunc(links, func(left, right Link) int { return cmp.Compare(right.GetWeight(), left.GetWeight()) })
	candidate.keepMainOrigin()
	return candidate
}

// keepMainOrigin removes the call paths of all but the origin and kind with the most weight, and sorts the rest by
// weight.
func (c *Candidate) keepMainOrigin() {
	getCallPathWeight := func(callPath *CallPath) float64 { return getWeight(callPath.Symptom) * callPath.Share }
	var main Origin
	weights := map[Origin]float64{}
	for _, callPath := range c.CallPaths {
		weights[callPath.Origin] += getCallPathWeight(callPath)
		if weights[callPath.Origin] > weights[main] {
			main = callPath.Origin
		}
	}
	c.CallPaths = slices.DeleteFunc(c.CallPaths, func(callPath *CallPath) bool { return callPath.Origin != main })
	slices.SortStableFunc(c.CallPaths, func(left, right *CallPath) int {
		return cmp.Compare(getCallPathWeight(right), getCallPathWeight(left))
	})
	// Slow spans that are only noise would hide what the failed ones have in common, and the reverse.
	if len(c.CallPaths) > 0 {
		kind := c.CallPaths[0].Kind
		c.CallPaths = slices.DeleteFunc(c.CallPaths, func(callPath *CallPath) bool { return callPath.Kind != kind })
	}
}

// SelectCallers returns the services upstream of candidate, because the attributes of a request are often only on its
// first span. Of many, it returns those on the paths of its degradation, or else a few direct callers.
func (s *Scope) SelectCallers(candidate *Candidate) (callers []string) {
	const maxCallerCount = 16
	upstream := s.Graph.ListUpstream(candidate.Service)[1:]
	if len(upstream) <= maxCallerCount {
		return upstream
	}
	for _, link := range candidate.Links {
		if link.IsTraceable() && len(callers) < 2*maxCallerCount && !slices.Contains(callers, link.Service) {
			callers = slices.Compact(slices.Sorted(slices.Values(append(callers, s.Graph.FindPath(link.Service, candidate.Service)...))))
		}
	}
	if len(callers) <= 1 {
		return upstream[:maxCallerCount/4]
	}
	return callers
}

// CanBeNewMix reports whether the requests of the service of c are only worse because other operations have displaced the
// usual ones. See detect.Symptom.CanBeNewMix.
func (c *Candidate) CanBeNewMix() bool {
	return slices.ContainsFunc(c.Links, func(link Link) bool {
		return link.CanBeNewMix && link.Service == c.Service && link.Kind == c.GetSymptom().Kind
	})
}
