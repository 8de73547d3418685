package localize

import (
	"cmp"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// maxMissingDeviance is the evidence that a symptom can lack and still be traced. It bounds the cost of chance
	// shifts.
	maxMissingDeviance = 16
	// maxWeakServices limits the services with such symptoms.
	maxWeakServices = 3
	// maxWeakSpanCount is the size of a service, in current spans, from which a real fault would be significant.
	maxWeakSpanCount = 5000
	// rolloutFactor is the prior of a version's series, of which a scope has far fewer than of the others.
	rolloutFactor = 4.0 / 3
	// hostDeviance is what the worst of a dozen hosts has by chance.
	hostDeviance = 5
	// steadyDeviance is the prior of the kinds other than burstyKinds, whose tests overstate the variance.
	steadyDeviance = 6
)

var burstyKinds = []detect.Kind{detect.Failures, detect.Rejections, detect.ErrorLogs}

// ComputeMinDeviance returns the squared z-score that a cause needs. As in a Bonferroni correction, it grows with the
// logarithm of the number of services and of possible onsets, so that each investigation has about the same probability
// of a false cause. The slope exceeds the normal distribution's 2, because real failures come in bursts.
func (s *Scope) ComputeMinDeviance() float64 {
	const intercept, slope, minServiceCount = 6, 3.5, 5
	onsetCount := len(s.Timeline.Cells) - s.Timeline.CurrentStart
	return intercept + slope*math.Log(float64(max(len(s.Services), minServiceCount)*onsetCount))
}

// getDeviance returns the evidence for symptom. It is infinite unless symptom counts events that also occur by chance.
func getDeviance(symptom *detect.Symptom) float64 {
	switch {
	case symptom.Kind == detect.Named, symptom.Signal == model.Metrics && symptom.Measure != detect.MeasureShare:
		return math.Inf(1)
	case symptom.Version != "":
		return symptom.Z * symptom.Z * rolloutFactor
	case symptom.Host != "" && symptom.Kind == detect.Failures:
		return symptom.Z*symptom.Z - hostDeviance
	case symptom.IsSignificant() && !slices.Contains(burstyKinds, symptom.Kind):
		return symptom.Z*symptom.Z + steadyDeviance
	default:
		return symptom.Z * symptom.Z
	}
}

// RemoveChanceSymptoms removes the symptoms that chance explains in a scope of this size. The strongest of those in
// traces become provisional instead, so that IsBeyondChance decides.
func (s *Scope) RemoveChanceSymptoms() {
	minDeviance, symptoms, isKept := s.ComputeMinDeviance(), s.ListSymptoms(), map[string]bool{}
	slices.SortStableFunc(symptoms, func(left, right *detect.Symptom) int { return cmp.Compare(right.Z, left.Z) })
	isWeak := func(symptom *detect.Symptom) bool {
		deviance := getDeviance(symptom)
		spanCount := s.SumRates(model.Traces,
			symptom.Service) * s.Timeline.GetDuration(s.Timeline.GetCurrent()).Seconds()
		return symptom.IsTraceable() && deviance < minDeviance && deviance >= minDeviance-maxMissingDeviance &&
			(symptom.IsSignificant() || spanCount <= maxWeakSpanCount)
	}
	for _, symptom := range symptoms {
		if isWeak(symptom) && (isKept[symptom.Service] || len(isKept) < maxWeakServices) {
			symptom.IsProvisional, isKept[symptom.Service] = true, true
		}
	}
	for name, service := range s.Services {
		service.Symptoms = slices.DeleteFunc(service.Symptoms, func(symptom detect.Symptom) bool {
			return getDeviance(&symptom) < minDeviance && (!isKept[name] || !isWeak(&symptom))
		})
	}
}

// ComputeMinTracedDeviance returns the argument of RemoveUntracedSymptoms for the services of s.
func (s *Scope) ComputeMinTracedDeviance() float64 {
	return s.ComputeMinDeviance() - maxMissingDeviance
}

// RemoveUntracedSymptoms removes early the symptoms of one service that RemoveChanceSymptoms would never keep.
func RemoveUntracedSymptoms(service *detect.Findings, minDeviance float64) {
	service.Symptoms = slices.DeleteFunc(service.Symptoms, func(symptom detect.Symptom) bool {
		return getDeviance(&symptom) < minDeviance
	})
}

// ScoreSymptom returns the evidence for symptom in units of minDeviance. It is below 1 for a provisional delay, which
// can be harmless however clear it is.
func ScoreSymptom(symptom *detect.Symptom, minDeviance float64) float64 {
	const maxScore, maxProvisionalScore = 100, 0.99
	score := math.Sqrt(max(getDeviance(symptom), 0) / minDeviance)
	if symptom.IsProvisional && symptom.Kind == detect.Latency || symptom.IsWarning {
		return min(score, maxProvisionalScore)
	}
	return min(score, maxScore)
}

// IsClear reports whether symptom is beyond chance by itself.
func (s *Scope) IsClear(symptom *detect.Symptom) bool {
	return getDeviance(symptom) >= s.ComputeMinDeviance()
}

// removeWeakLinks keeps chance shifts from describing a candidate that has clear symptoms. Weak failures that start
// with those are likely to be a part of them.
func (s *Scope) removeWeakLinks(candidate *Candidate) {
	worst := candidate.Links[0].Symptom
	isChance := func(symptom *detect.Symptom) bool {
		return symptom != worst && !symptom.IsSignificant() && s.IsClear(worst) &&
			(symptom.Kind != detect.Failures || IsLocal(worst) || !Coincide(symptom, worst) ||
				!s.HaveSameOnset(symptom, worst))
	}
	candidate.Links = slices.DeleteFunc(candidate.Links, func(link Link) bool { return isChance(link.Symptom) })
	candidate.CallPaths = slices.DeleteFunc(candidate.CallPaths, func(callPath *CallPath) bool { return isChance(callPath.Symptom) })
}

// IsBeyondChance reports whether candidate has enough evidence, given the deviance by which an attribute separates its
// bad spans from the good ones. How many spans are bad and which ones are bad are independent, so those deviances add.
// The series of one host or version already reflects both. originDeviance is the change of the spans at the origin,
// which the other time of a request does not dilute.
func (s *Scope) IsBeyondChance(candidate *Candidate, separatorDeviance, originDeviance float64) bool {
	return slices.ContainsFunc(candidate.Links, func(link Link) bool {
		deviance := getDeviance(link.Symptom)
		if link.Host == "" && link.Version == "" {
			deviance += separatorDeviance
		}
		return max(deviance, separatorDeviance, originDeviance) >= s.ComputeMinDeviance()
	})
}
