package analysis

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/detect"
)

// GrossEvidence is that from which a degradation that has ended is no burst of a healthy service in a large fleet.
const GrossEvidence = 2 * detect.ClearEvidence

// ExcludeUntrackedFaults moves c.ObservedFromNanos past each gross degradation that has left the window since previous,
// which can be nil, without an episode. No tick has seen it go on, and its time must not pass for a healthy one.
func (c *Content) ExcludeUntrackedFaults(previous *Record) {
	if previous == nil {
		return
	}
	for _, symptom := range previous.Ended {
		times := previous.Fleet.Timeline.GetTimes(symptom.Cells)
		isTracked := slices.ContainsFunc(c.Episodes, func(episode *Episode) bool {
			return episode.Times.Overlaps(times) &&
				(episode.HasMember(symptom.Service) || time.Duration(episode.Times.End-times.End).Abs() <= time.Minute)
		})
		if symptom.Evidence >= GrossEvidence && times.End <= c.Current.Start && !isTracked {
			c.ObservedFromNanos = max(c.ObservedFromNanos, times.End)
		}
	}
}
