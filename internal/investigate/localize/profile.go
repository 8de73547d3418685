package localize

import (
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/callgraph"
)

// site is the spans that should take alike: those of one operation that, for a call, have the same handler.
type site struct{ operation, handler *callgraph.Operation }

func getSite(span *callgraph.Span) site {
	if handler := span.GetHandler(); handler != nil {
		return site{span.Operation, handler.Operation}
	}
	return site{operation: span.Operation}
}

// siteProfile is the baseline of a site.
type siteProfile struct {
	durations, ownTimes []int64 // Sorted, in nanoseconds.
	// callees are the services that have handled the calls.
	callees []string
	// childCounts has, for each operation, the number of children and of the spans that have any.
	childCounts map[*callgraph.Operation][2]int
}

// profile is the baseline of each site of a sample. A site without a handler covers all spans of its operation.
type profile map[site]*siteProfile

func buildProfile(spans []*callgraph.Span) profile {
	sites := profile{}
	for _, span := range spans {
		if !span.IsComplete {
			continue
		}
		sites.addSpan(site{operation: span.Operation}, span)
		if key := getSite(span); key.handler != nil {
			sites.addSpan(key, span)
		}
	}
	for _, usual := range sites {
		slices.Sort(usual.durations)
		slices.Sort(usual.ownTimes)
	}
	return sites
}

func (p profile) addSpan(key site, span *callgraph.Span) {
	usual := p[key]
	if usual == nil {
		usual = &siteProfile{childCounts: map[*callgraph.Operation][2]int{}}
		p[key] = usual
	}
	usual.durations, usual.ownTimes = append(usual.durations, span.Duration), append(usual.ownTimes, span.OwnNanos)
	if handler := span.GetHandler(); handler != nil && !slices.Contains(usual.callees, handler.Service) {
		usual.callees = append(usual.callees, handler.Service)
	}
	var storage [8]childGroup
	for _, group := range groupChildren(storage[:0], span) {
		counts := usual.childCounts[group.operation]
		usual.childCounts[group.operation] = [2]int{counts[0] + group.count, counts[1] + 1}
	}
}

// childGroup is the children of one span that have the same operation.
type childGroup struct {
	operation *callgraph.Operation
	count     int
}

func groupChildren(groups []childGroup, span *callgraph.Span) []childGroup {
	const maxGroups = 64
	for _, child := range span.Children {
		index := slices.IndexFunc(groups, func(group childGroup) bool { return group.operation == child.Operation })
		if index >= 0 {
			groups[index].count++
		} else if len(groups) < maxGroups {
			groups = append(groups, childGroup{child.Operation, 1})
		}
	}
	return groups
}

var emptyProfile siteProfile

// findUsual returns the baseline of span, which is empty for a new operation.
func (p profile) findUsual(span *callgraph.Span) *siteProfile {
	for _, key := range [...]site{getSite(span), {operation: span.Operation}} {
		if usual := p[key]; usual != nil {
			return usual
		}
	}
	return &emptyProfile
}

// getQuantile returns 0 for no values.
func getQuantile(sorted []int64, quantile float64) int64 {
	if len(sorted) == 0 {
		return 0
	}
	return sorted[int(quantile*float64(len(sorted)))]
}

// getSlowThreshold returns the value above which a span is slower than the sorted values usually are.
func getSlowThreshold(sorted []int64) int64 {
	return max(getQuantile(sorted, 0.9), getQuantile(sorted, 0.5)*3/2)
}

func (p profile) isSlow(span *callgraph.Span) bool {
	return span.Duration > getSlowThreshold(p.findUsual(span).durations)
}

// getExcess returns the time that span took beyond its median.
func (p profile) getExcess(span *callgraph.Span) int64 {
	return span.Duration - getQuantile(p.findUsual(span).durations, 0.5)
}
