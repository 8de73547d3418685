package analysis

import (
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/detect"
)

// CanAdopt reports whether diagnosis, a cause in a small scope, is beyond chance among serviceCount services too. Few
// of those have a release at a given time, and the evidence of a separator adds to that of the totals.
func CanAdopt(diagnosis *attribution.Diagnosis, serviceCount int) bool {
	fault := diagnosis.GetSymptom()
	isReleased := diagnosis.Rollout != nil && diagnosis.Rollout.HasOnset && !diagnosis.IsOnlyCoincident
	isConfined := diagnosis.Separator != nil &&
		fault.Evidence+diagnosis.Separator.GetEvidence() >= detect.ComputeMinEvidence(serviceCount)
	return fault.IsOngoing && fault.HasOnset && (isReleased || isConfined)
}

// HasCause reports whether an ongoing episode blames service.
func (c *Content) HasCause(service string) bool {
	return slices.ContainsFunc(c.Episodes, func(episode *Episode) bool {
		return !episode.HasEnded && episode.Diagnosis.Service == service
	})
}

// AdoptCauses appends the episodes of searches, each of one scope, that the search of c has not found and CanAdopt.
func (c *Content) AdoptCauses(searches []*Content) {
	for _, search := range searches {
		for _, episode := range search.Episodes {
			isKnown := c.hasContinuation(episode) || slices.ContainsFunc(c.Episodes, episode.continues)
			if !isKnown && CanAdopt(episode.Diagnosis, len(c.Fleet.Services)) {
				c.Episodes = append(c.Episodes, trimFindings(episode))
			}
		}
	}
}
