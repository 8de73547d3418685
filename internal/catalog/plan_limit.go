package catalog

import (
	"cmp"
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
)

const (
	// manifestReadCost is the number of parts that the object request for a manifest file counts as, beside those
	// that the file lists.
	manifestReadCost = 1024
	// examinedEntryFactor times MaxPartCount bounds the entries that a limited plan examines, because a selector of one
	// service matches few of them.
	examinedEntryFactor = 16
)

// PlanLimit restricts a Plan to the first times of its selector. The Plan has every selected row of those times, and
// Plan.RemainingTimes has the others. The zero value is no limit.
type PlanLimit struct {
	// MaxPartCount bounds the parts that begin after the first time. Those that have the first time are always planned,
	// so consecutive plans advance.
	MaxPartCount int
	IsDescending bool
	// FollowsLookup applies the limit only to the entries that a lookup index has not excluded.
	FollowsLookup bool
}

// getFirstRank returns the position of the first of times in the order of l.
func (l PlanLimit) getFirstRank(times model.TimeRange) int64 {
	if l.IsDescending {
		return ^(times.End - 1)
	}
	return times.Start
}

// GetTimes returns those of the times of selector for which p has all rows.
func (p *Plan) GetTimes(selector *Selector) model.TimeRange {
	switch {
	case p.RemainingTimes.IsEmpty():
		return selector.Times
	case selector.Limit.IsDescending:
		return model.TimeRange{Start: p.RemainingTimes.End, End: selector.Times.End}
	default:
		return model.TimeRange{Start: selector.Times.Start, End: p.RemainingTimes.Start}
	}
}

// ApplyLimit moves the times beyond selector.Limit to p.RemainingTimes. It must precede the expansion of p.Manifests.
func (p *Plan) ApplyLimit(selector *Selector) {
	type rankedEntry struct {
		rank int64
		cost int
	}
	limit := selector.Limit
	if limit.MaxPartCount == 0 || len(p.Manifests) == 0 && len(p.Parts) <= limit.MaxPartCount {
		return
	}
	entries := make([]rankedEntry, 0, len(p.Parts)+len(p.Manifests))
	for _, part := range p.Parts {
		entries = append(entries, rankedEntry{limit.getFirstRank(part.Times), 1})
	}
	for _, manifest := range p.Manifests {
		entries = append(entries, rankedEntry{limit.getFirstRank(manifest.Times), manifestReadCost + manifest.Listed.Files})
	}
	slices.SortFunc(entries, func(a, b rankedEntry) int { return cmp.Compare(a.rank, b.rank) })
	totalCost := 0
	for _, entry := range entries {
		if totalCost += entry.cost; totalCost > limit.MaxPartCount && p.endAtRank(selector, entry.rank) {
			return
		}
	}
}

// endAtRank moves the times from rank on to p.RemainingTimes. It returns false, and changes nothing, if p would have no
// time left.
func (p *Plan) endAtRank(selector *Selector, rank int64) bool {
	if rank <= selector.Limit.getFirstRank(selector.Times) {
		return false
	}
	remainingTimes := model.TimeRange{Start: rank, End: selector.Times.End}
	if selector.Limit.IsDescending {
		remainingTimes = model.TimeRange{Start: selector.Times.Start, End: ^rank + 1}
	}
	if !remainingTimes.IsEmpty() {
		p.RemainingTimes = p.RemainingTimes.Union(remainingTimes)
	}
	times := p.GetTimes(selector)
	p.Parts = slices.DeleteFunc(p.Parts, func(part PlannedPart) bool { return !part.Times.Overlaps(times) })
	p.Manifests = slices.DeleteFunc(p.Manifests, func(manifest *Part) bool { return !manifest.Times.Overlaps(times) })
	return true
}

// visitFirstParts calls addPart, which can add its argument to plan, for the parts that overlap the times of selector up
// to selector.Limit, and for some others.
func (x *partIndex) visitFirstParts(plan *Plan, selector *Selector, addPart func(*Part)) {
	limit, examinedCount := selector.Limit, 0
	compareTimes := func(a, b model.TimeRange) int { return cmp.Compare(limit.getFirstRank(a), limit.getFirstRank(b)) }
	var days []*dayBucket
	for _, day := range x.byDay {
		if day.times.Overlaps(selector.Times) {
			days = append(days, day)
		}
	}
	slices.SortFunc(days, func(a, b *dayBucket) int { return compareTimes(a.times, b.times) })
	for _, day := range days {
		if !day.times.Overlaps(plan.GetTimes(selector)) {
			continue
		}
		buckets := slices.SortedFunc(maps.Values(day.buckets), func(a, b *timeBucket) int {
			return compareTimes(a.times, b.times)
		})
		for _, bucket := range buckets {
			if !bucket.times.Overlaps(plan.GetTimes(selector)) || examinedCount > examinedEntryFactor*limit.MaxPartCount &&
				plan.endAtRank(selector, limit.getFirstRank(bucket.times)) {
				continue
			}
			for _, part := range bucket.parts {
				addPart(part)
			}
			examinedCount += len(bucket.parts)
			if len(plan.Parts)+len(plan.Manifests)*manifestReadCost > limit.MaxPartCount {
				plan.ApplyLimit(selector)
			}
		}
	}
	plan.ApplyLimit(selector)
}
