package analysis

import (
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// FindWideFault returns the diagnosis of a fault of the infrastructure that began with symptom, which is of scope, and
// has lasted for most of it. It returns nil if there is none, or if r is nil. In a small scope, such a fault looks like
// one of a callee or of a host.
func (r *Record) FindWideFault(scope *localize.Scope, symptom *detect.Symptom) *attribution.Diagnosis {
	if r == nil {
		return nil
	}
	times := scope.Timeline.GetTimes(symptom.Cells)
	for _, episode := range r.Episodes {
		faultTimes := episode.Times
		if !episode.HasEnded {
			faultTimes.End = max(faultTimes.End, times.End)
		}
		overlap := faultTimes.Intersect(times)
		if fault := episode.Diagnosis.Shared; fault != nil && fault.IsWide &&
			2*(overlap.End-overlap.Start) >= times.End-times.Start && scope.CanStartAt(symptom, faultTimes.Start) {
			return episode.Diagnosis
		}
	}
	return nil
}

// A wide episode ends at once in all its services, but those with few records cannot show that for minutes. Each would
// become a cause of its own, and a later fault of the same services would look like a relapse. So the clearest members
// decide the end, and later searches leave out the time of the episode.

// EndRecoveredEpisodes returns a copy of r in which the wide episodes have ended whose members have recovered in scope,
// or nil if there is none. ended has the symptoms that the search of scope has removed. r can be nil.
func (r *Record) EndRecoveredEpisodes(scope *localize.Scope, ended []*detect.Symptom) *Record {
	if r == nil {
		return nil
	}
	content := *r.Content
	content.Episodes = slices.Clone(r.Episodes)
	for index, episode := range r.Episodes {
		if episode.HasEnded || !episode.Diagnosis.IsWide() {
			continue
		} else if endNanos := episode.findCommonEnd(scope, ended); endNanos != 0 {
			content.Episodes[index] = endEpisode(episode, endNanos)
		}
	}
	if slices.Equal(content.Episodes, r.Episodes) {
		return nil
	}
	return NewRecord(&content)
}

// findCommonEnd returns the median end of the clear symptoms of the members of e, or 0 if too few of those have ended.
func (e *Episode) findCommonEnd(scope *localize.Scope, ended []*detect.Symptom) int64 {
	const minEndedCount, minShareDivisor = 3, 3
	listEnds := func(symptoms []*detect.Symptom) (ends []int64) {
		isListed := map[string]bool{}
		for _, symptom := range symptoms {
			times := scope.Timeline.GetTimes(symptom.Cells)
			if symptom.IsTraceable() && symptom.Evidence >= detect.ClearEvidence && !isListed[symptom.Service] &&
				times.Overlaps(e.Times) && scope.CanStartAt(symptom, e.Times.Start) && e.HasMember(symptom.Service) {
				isListed[symptom.Service], ends = true, append(ends, times.End)
			}
		}
		return ends
	}
	ongoing := scope.ListSymptoms()
	ends := listEnds(slices.DeleteFunc(slices.Clone(ended), func(symptom *detect.Symptom) bool {
		return slices.ContainsFunc(ongoing, func(other *detect.Symptom) bool {
			return other.Service == symptom.Service && other.IsTraceable() && other.Evidence >= detect.ClearEvidence
		})
	}))
	if len(ends) < minEndedCount || minShareDivisor*len(ends) < len(ends)+len(listEnds(ongoing)) {
		return 0
	}
	slices.Sort(ends)
	return min(ends[len(ends)/2], e.Times.End)
}

// ListExplainedTimes returns, in ascending order, the times of the latest few wide episodes that have ended by
// endNanos. Each has a margin for the precision of its edges. r can be nil.
func (r *Record) ListExplainedTimes(endNanos int64) (times []model.TimeRange) {
	const maxCount = 8
	if r == nil {
		return nil
	}
	for _, episode := range r.Episodes {
		if episode.HasEnded && episode.Diagnosis.IsWide() && episode.Times.End <= endNanos {
			times = append(times, model.TimeRange{
				Start: episode.Times.Start - summary.BucketNanos, End: episode.Times.End + summary.BucketNanos,
			})
		}
	}
	slices.SortFunc(times, func(left, right model.TimeRange) int { return cmp.Compare(left.Start, right.Start) })
	return times[max(0, len(times)-maxCount):]
}
