package analysis

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
)

// No record tells the first seconds of a fault from a burst, but the fleet's history tells which is more frequent. After
// maxBurstCount young episodes of one class have been bursts within burstMemory, only a far broader one counts.
const maxBurstCount, burstMemory, breadthFactor = 2, 4 * time.Hour, 3

// Burst is a young episode that has not lasted.
type Burst struct {
	Times        model.TimeRange
	Service      string // That of its symptom.
	IsSlowdown   bool
	ServiceCount int // Of its members.
}

// TrackBursts sets c.Bursts from previous, which can be nil, and its young episodes that c does not continue.
func (c *Content) TrackBursts(previous *Record) {
	if previous == nil {
		return
	}
	bursts := slices.Clone(previous.Bursts)
	for _, episode := range previous.ListOngoingEpisodes() {
		if fault := episode.Diagnosis.GetSymptom(); episode.CanBeBurst() {
			bursts = append(bursts, Burst{episode.Times, fault.Service, fault.Kind == detect.Latency, episode.countMembers()})
		}
	}
	ongoing := c.ListOngoingEpisodes()
	c.Bursts = slices.DeleteFunc(bursts, func(burst Burst) bool {
		return burst.Times.End < c.Current.End-int64(burstMemory) || slices.ContainsFunc(ongoing, func(e *Episode) bool {
			return e.Times.Overlaps(burst.Times) && e.HasMember(burst.Service)
		})
	})
}

// CanBeBurst reports whether e would be no episode without its young symptoms.
func (e *Episode) CanBeBurst() (hasYoungSymptom bool) {
	for _, link := range e.Diagnosis.Links {
		if !link.IsYoung && link.Evidence >= detect.ClearEvidence {
			return false
		}
		hasYoungSymptom = hasYoungSymptom || link.IsYoung
	}
	return hasYoungSymptom
}

func (e *Episode) countMembers() int {
	isLinked := map[string]bool{}
	for _, link := range e.Diagnosis.Links {
		isLinked[link.Service] = true
	}
	return len(isLinked) + len(e.Diagnosis.Victims)
}

// GetYoungBreadth returns the least numbers of services whose young symptoms count in the fleet. r can be nil.
func (r *Record) GetYoungBreadth() (breadth detect.YoungBreadth) {
	if r == nil {
		return breadth
	}
	computeMinCount := func(isSlowdown bool) int {
		var counts []int
		for _, burst := range r.Bursts {
			if burst.IsSlowdown == isSlowdown {
				counts = append(counts, burst.ServiceCount)
			}
		}
		if len(counts) < maxBurstCount {
			return 0
		}
		return breadthFactor * slices.Max(counts)
	}
	return detect.YoungBreadth{Failing: computeMinCount(false), Slow: computeMinCount(true)}
}
