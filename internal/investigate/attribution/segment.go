package attribution

import (
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/investigate/portable"
	"github.com/epochstore/epochstore/internal/semconv"
)

// A segment is the requests with one value of an attribute, such as a merchant or a host. If it is small, its fault is a weak
// sign in the totals of its service. Which requests are bad is independent of how many are, so the evidence that they
// share a value adds to that of the totals.

const (
	// The requests of each slice of sliceNanos add at most maxSliceEvidence, because one client can fail in a burst.
	sliceNanos, maxSliceEvidence = int64(10 * time.Second), 4
	// keySearchEvidence pays for the search of all keys, and for the estimates of both shares of bad requests.
	keySearchEvidence = 4
	// minRiseDeviance is that by which a segment must be worse than in the baseline.
	minRiseDeviance = 6
)

// Segment is a Contrast whose first separator is an attribute of requests, or an instance.
type Segment struct {
	Contrast Contrast
	// Evidence is about the log Bayes factor of a lasting fault of the segment over one of random requests.
	Evidence float64
}

// FindSegment returns the established attribute value whose requests have become bad, or nil.
func FindSegment(baseline, current []localize.LabeledSpan) *Segment {
	contrast := ContrastSpans(baseline, current)
	if len(contrast.Separators) == 0 {
		return nil
	}
	separator := contrast.Separators[0]
	affected, others := separator.Affected, separator.Others
	if separator.IsResource && separator.Class != semconv.KeyInstance || separator.IsNew ||
		changepoint.ComputeBinomialDeviance(affected.Baseline, affected.Current) < minRiseDeviance {
		return nil
	}
	valueSearchDeviance := changepoint.ComputeBinomialDeviance(affected.Current, others.Current) - separator.Deviance
	evidence := separator.sumSliceEvidence(current) - valueSearchDeviance/2 - keySearchEvidence
	if affected.Baseline.GetLevel() > others.Baseline.GetLevel() {
		evidence -= changepoint.ComputeBinomialDeviance(affected.Baseline, others.Baseline)
	}
	if evidence < changepoint.MinEvidence {
		return nil
	}
	return &Segment{contrast, evidence}
}

// IsHost reports whether s is the requests of a few instances.
func (s *Segment) IsHost() bool { return s.Contrast.Separators[0].IsResource }

// ConfirmSymptom adds the evidence of s to symptom, if that has the requests of s.
func (s *Segment) ConfirmSymptom(symptom *detect.Symptom) {
	switch {
	case !s.IsHost() && symptom.Host == "":
		symptom.AddValueEvidence(s.Evidence)
		symptom.IsProvisional = symptom.IsProvisional && s.Contrast.Degradation < 1
	case s.IsHost() && (symptom.Host == "" || s.hasHost(symptom.Host)):
		symptom.AddHostEvidence(s.Evidence)
	}
}

func (s *Segment) hasHost(host string) bool {
	return s.Contrast.HostCounts[host].Current == s.Contrast.Separators[0].Affected.Current
}

// sumSliceEvidence returns the log likelihood ratio of spans under the two current shares of s, over one for all.
func (s *Separator) sumSliceEvidence(spans []localize.LabeledSpan) (evidence float64) {
	affectedSpans, otherSpans := s.divideSpans(spans)
	pooledShare, evidenceBySlice := s.Affected.add(s.Others, 1).Current.GetLevel(), map[int64]float64{}
	addSpans := func(group []localize.LabeledSpan, share float64) {
		for _, span := range group {
			ratio := (1 - share) / (1 - pooledShare)
			if span.IsBad {
				ratio = share / pooledShare
			}
			evidenceBySlice[span.EndNanos/sliceNanos] += portable.Log(ratio)
		}
	}
	addSpans(affectedSpans, s.Affected.Current.GetLevel())
	addSpans(otherSpans, s.Others.Current.GetLevel())
	for _, slice := range slices.Sorted(maps.Keys(evidenceBySlice)) {
		evidence += min(evidenceBySlice[slice], maxSliceEvidence)
	}
	return evidence
}
