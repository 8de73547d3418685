package detect

import (
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/model"
)

// CanBeOfSegment reports whether s is ongoing degradation of requests that those with one attribute value can account
// for, and that the rollups neither confine to a version nor have seen recur.
func (s *Symptom) CanBeOfSegment() bool {
	return s.IsTraceable() && s.Kind != Rejections && !s.IsOutbound && s.Version == "" && s.IsOngoing &&
		s.Effect >= 1 && !s.CanBeChronic && !s.BaselineCells.IsEmpty()
}

// isGross reports whether s affects so many requests that the usual sample at its onset has enough of them.
func (s *Symptom) isGross() bool {
	if s.Kind == Latency {
		return s.Current >= degradedRatio*s.Baseline
	}
	return s.Current-s.Baseline >= outageShare
}

// isInherited reports whether the calls of the service account for most of s.
func (s *Symptom) isInherited() bool {
	if s.Degradation == nil {
		return s.HasFailedCalls
	}
	for _, excess := range s.Degradation.Calls {
		if 2*excess > s.Degradation.Requests {
			return true
		}
	}
	return false
}

// hasEnoughRequests reports whether s, whose cells are of timeline, has the bad requests and the duration from which a
// breakdown can tell a segment from chance and from a burst.
func (s *Symptom) hasEnoughRequests(timeline *changepoint.Timeline) bool {
	const minFailureCount, minDuration = 4, 20 * time.Second
	duration := timeline.GetDuration(s.Cells)
	return duration >= minDuration && (s.Kind != Failures || s.BadRate*duration.Seconds() >= minFailureCount)
}

// FindSegmentSign returns the clearest symptom that CanBeOfSegment. It returns nil if the rollups show that the fault is
// gross, of an instance or of a callee.
func (f *Findings) FindSegmentSign(timeline *changepoint.Timeline) (clearest *Symptom) {
	if slices.ContainsFunc(f.Symptoms, func(symptom Symptom) bool {
		return symptom.IsTraceable() && symptom.IsOngoing && symptom.Evidence >= ClearEvidence &&
			(symptom.isGross() || symptom.Host+symptom.Version != "" || symptom.IsOutbound || symptom.isInherited())
	}) {
		return nil
	}
	for index := range f.Symptoms {
		if symptom := &f.Symptoms[index]; symptom.CanBeOfSegment() && !symptom.isInherited() &&
			symptom.hasEnoughRequests(timeline) && (clearest == nil || symptom.Evidence > clearest.Evidence) {
			clearest = symptom
		}
	}
	return clearest
}

// AddValueEvidence adds the evidence that the bad requests of s share an attribute value, which a burst of the service
// or of a host does not explain.
func (s *Symptom) AddValueEvidence(evidence float64) {
	s.Evidence, s.MaxEvidence = s.Evidence+evidence, s.MaxEvidence+evidence
}

// AddHostEvidence adds the evidence that the bad requests of s share a host, as they do in a burst of that. The series
// of a host already has a part of it.
func (s *Symptom) AddHostEvidence(evidence float64) {
	if s.Host == "" {
		evidence += s.Evidence
	}
	s.Evidence = max(s.Evidence, min(evidence, s.MaxEvidence))
}

// ComputeMinBadCount returns the failed requests whose evidence can be that of one of serviceCount services.
func ComputeMinBadCount(serviceCount int) int {
	return int(math.Ceil(ComputeMinEvidence(serviceCount) / maxFailureEvidence))
}

// minSegmentSignEvidence is that from which the failures of all requests of a service are kept for a breakdown. A few
// failures are weak evidence in the totals, and strong evidence if they share a rare value.
const minSegmentSignEvidence = 0

func (s *Symptom) isOfAllRequests() bool {
	return s.Signal == model.Traces && !s.IsOutbound && s.Name+s.Host+s.Version == ""
}

// getMinTraceableEvidence returns the evidence from which the attributes of its spans can confirm symptom.
func (d *detector) getMinTraceableEvidence(symptom *Symptom) float64 {
	if symptom.Kind == Failures && symptom.isOfAllRequests() && symptom.IsOngoing {
		return min(d.minTraceableEvidence, minSegmentSignEvidence)
	}
	return d.minTraceableEvidence
}
