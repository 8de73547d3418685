// Package explain finds the causes of symptoms by letting hypotheses compete. It does no I/O.
//
// Three choices give a cause, and the product of their probabilities is that of the cause:
//
//  1. Locate chooses the service or dependency that explains the symptoms best, removes those, and repeats.
//  2. ChooseMechanisms chooses, at each location, among the plain service, attribute values, changes and load.
//  3. SelectCauses weighs each fault against the hypothesis that its symptoms are harmless.
//
// A new kind of cause is a function in proposers. A new way in which one symptom produces another is one in relations.
//
// Invariant: a probability is a function of the arguments and of package parameters, and is the same on every CPU.
package explain

import (
	"maps"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/parameters"
	"github.com/epochstore/epochstore/internal/investigate/portable"
)

// Features describes a hypothesis. An absent feature is 0.
type Features map[parameters.Feature]float64

// computeScore sums in the order of the names, because floating-point addition is not associative.
func (f Features) computeScore() (score float64) {
	for _, feature := range slices.Sorted(maps.Keys(f)) {
		score += float64(parameters.Weights[feature] * f[feature])
	}
	return score
}

// computeProbabilities returns the probabilities of mutually exclusive hypotheses with scores.
func computeProbabilities(scores ...float64) []float64 {
	probabilities, maxScore, total := make([]float64, len(scores)), slices.Max(scores), 0.0
	for index, score := range scores {
		probabilities[index] = portable.Exp(score - maxScore)
		total += probabilities[index]
	}
	for index := range probabilities {
		probabilities[index] /= total
	}
	return probabilities
}

// compressValue is about linear near 0, and logarithmic on both sides.
func compressValue(value float64) float64 {
	return math.Copysign(portable.Log(1+math.Abs(value)), value)
}

func convertBool(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}
