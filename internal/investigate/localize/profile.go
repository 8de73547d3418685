package localize

import (
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/portable"
)

// site is the spans that should take alike: those of one operation that, for a call, have the same handler.
type site struct {
	operation, handler *callgraph.Operation
	// caller and ordinal, if set, select the calls at one position in the requests of one operation.
	caller  *callgraph.Operation
	ordinal int
}

// getPosition returns the site of the calls that are made at the same point as call, which tells those of one name
// apart.
func getPosition(call *callgraph.Span) site {
	const maxOrdinal = 16
	position := site{operation: call.Operation, caller: call.Operation}
	if call.Parent != nil {
		siblings := call.Parent.Children
		position.caller, position.ordinal = call.Parent.Operation,
			slices.Index(siblings[:min(len(siblings), maxOrdinal)], call)
	}
	return position
}

func getSite(span *callgraph.Span) site {
	if handler := span.GetHandler(); handler != nil {
		return site{operation: span.Operation, handler: handler.Operation}
	}
	return site{operation: span.Operation}
}

// siteProfile is the baseline of a site.
type siteProfile struct {
	durations, ownTimes []int64 // Sorted, in nanoseconds.
	// calleeCounts has the number of calls that each service has handled.
	calleeCounts map[string]int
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
			if span.Peer.Name == "" {
				sites.addSpan(getPosition(span), span)
			}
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
		usual = &siteProfile{childCounts: map[*callgraph.Operation][2]int{}, calleeCounts: map[string]int{}}
		p[key] = usual
	}
	usual.durations, usual.ownTimes = append(usual.durations, span.Duration), append(usual.ownTimes, span.OwnNanos)
	if handler := span.GetHandler(); handler != nil {
		usual.calleeCounts[handler.Service]++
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

// findUsualCallee returns the service that handles most of the calls like call, or "".
func (p profile) findUsualCallee(call *callgraph.Span) string {
	for _, key := range [...]site{getPosition(call), {operation: call.Operation}} {
		usual := cmp.Or(p[key], &emptyProfile)
		for callee, count := range usual.calleeCounts {
			if len(usual.calleeCounts) == 1 || key.caller != nil && 2*count > len(usual.durations) {
				return callee
			}
		}
	}
	return ""
}

// findAwaitedCallee returns the service to which a proxy without client spans forwards nearly every request like the
// slow one of source, if that lacks the callee's span. A span is exported only once it has ended. Otherwise it returns
// "".
func (p profile) findAwaitedCallee(source contribution) string {
	usual := p.findUsual(source.span)
	if source.originType != OriginOwn || source.kind != detect.Latency || len(source.span.Children) > 0 ||
		len(usual.childCounts) != 1 {
		return ""
	}
	for child, counts := range usual.childCounts {
		if child.Service != source.span.Service && 10*counts[1] >= 9*len(usual.durations) {
			return child.Service
		}
	}
	return ""
}

// getQuantile returns 0 for no values.
func getQuantile(sortedValues []int64, quantile float64) int64 {
	if len(sortedValues) == 0 {
		return 0
	}
	return sortedValues[int(quantile*float64(len(sortedValues)))]
}

// getSlowThreshold returns the value above which a span is slower than the sorted values usually are.
func getSlowThreshold(sortedValues []int64) int64 {
	return max(getQuantile(sortedValues, 0.9), getQuantile(sortedValues, 0.5)*3/2)
}

func (p profile) isSlow(span *callgraph.Span) bool {
	return span.Duration > getSlowThreshold(p.findUsual(span).durations)
}

// getExcess returns the time that span took beyond its median.
func (p profile) getExcess(span *callgraph.Span) int64 {
	return span.Duration - getQuantile(p.findUsual(span).durations, 0.5)
}

// measureHarm returns the weight of a request that is bad in the way of kind. A slow one counts by the logarithm of its
// slowdown, as in the symptom, so that many slight delays do not outweigh the few that make up that symptom.
func (p profile) measureHarm(request *callgraph.Span, kind detect.Kind) float64 {
	median := getQuantile(p.findUsual(request).durations, 0.5)
	if kind != detect.Latency || median <= 0 {
		return 1
	}
	return portable.Log(max(float64(request.Duration)/float64(median), 1))
}
