package changepoint

import (
	"math"
)

// Nearly every series of an investigation is healthy. The functions of this file find cheaply that one is
// below minEffect or minExaminedZ.

// IsSteady reports whether no cell of series has minEffect over an earlier one, and so no interval has either.
func (t *Test) IsSteady(series Series) bool {
	sign := t.getSign()
	bestLevel, threshold := math.Inf(1), math.Inf(1) // Both times sign.
	for _, sample := range series {
		switch sum := sign * sample.Sum; {
		case sample.Weight <= 0:
		case sum > threshold*sample.Weight || sample.Sum < 0 && t.MinRatio > 1: // That margin is not monotonic.
			return false
		case sum < bestLevel*sample.Weight:
			bestLevel = sum / sample.Weight
			threshold = bestLevel + minEffect*t.getMargin(bestLevel)
		}
	}
	return true
}

// hasZ reports whether the difference of two samples reaches the positive minZ under sampling noise alone.
func (t *Test) hasZ(first, second Sample, minZ float64) bool {
	return t.canReachDeviance(first, second, minZ*minZ) && t.computeDeviance(first, second) >= minZ*minZ
}

// canReachDeviance needs no logarithms: the deviance is at most twice Pearson's statistic.
func (t *Test) canReachDeviance(first, second Sample, deviance float64) bool {
	total, difference := first.add(second), float64(first.Sum*second.Weight)-float64(second.Sum*first.Weight)
	variance := t.getUnitVariance(total.GetLevel()) * total.Weight * first.Weight * second.Weight
	return 2*difference*difference >= deviance*variance
}

// getMinExaminedZ returns the z-score under sampling noise alone below which a change is not examined. It inverts
// computeNormalEvidence, whose second term exceeds 1 from minExaminedZ on.
func (t *Test) getMinExaminedZ() float64 {
	return math.Sqrt(max(minExaminedZ*minExaminedZ, 2*(t.MinUsefulEvidence+1)))
}
