package changepoint

import (
	"math"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/portable"
)

// Distribution is the sampling noise of a series.
type Distribution uint8

// The distributions.
const (
	Normal   Distribution = iota // Sum adds Weight values with the variance Test.UnitVariance.
	Binomial                     // Sum of Weight trials succeeded.
	Poisson                      // Sum events occurred during an exposure of Weight.
)

// Test defines the smallest shift that matters. The threshold of an increase is MinRatio × baseline + MinDifference,
// and that of a decrease is baseline / MinRatio − MinDifference.
type Test struct {
	Distribution Distribution
	IsDecrease   bool
	// UnitVariance is for Normal, and can be zero. The variance between the baseline's cells is always added.
	UnitVariance  float64
	MinRatio      float64 // Zero selects 1.
	MinDifference float64
	// MaxDifference, if positive, limits the distance from the baseline to the threshold.
	MaxDifference float64
	// IsFailureShare means that any sustained lower level is the healthy one, however long a higher one has lasted.
	IsFailureShare bool
	// Interval is the time that one observation covers, such as the export interval of a metric. It can be zero.
	Interval time.Duration
	// BurstFactor multiplies the usual duration of a harmless burst. Zero selects 1.
	BurstFactor float64
	// TailRate, if positive, is the rate of the exponential tail of single values. It bounds the evidence of a few.
	TailRate float64
	// SlowDeviation is the prior standard deviation of the changes that are too slow for a short history to show.
	SlowDeviation float64
	// IsEpisodic means that healthy series of this kind often have episodes of minutes at another level.
	IsEpisodic bool
	// RecurrenceEvidence is the evidence, for each e-fold of its Effect, of a shift to a level that the series has had.
	RecurrenceEvidence float64
	// GradualFactor multiplies the margin of a gradual shift. Zero selects 1.
	GradualFactor float64
	// MinUsefulEvidence lets the scan skip a change whose sampling noise alone leaves it less evidence.
	MinUsefulEvidence float64
}

// WithInterval returns t for observations that each cover interval. One of those can hold a whole burst, although the size of
// one in a share, or of a fall, is bounded.
func (t Test) WithInterval(interval time.Duration) Test {
	factor := interval.Seconds() / burstSeconds / 2
	if t.Distribution == Binomial || t.IsDecrease {
		factor = math.Sqrt(factor)
	}
	t.Interval, t.BurstFactor = interval, max(t.BurstFactor, 1, min(factor, minHealthyDuration.Seconds()/burstSeconds))
	return t
}

// invert returns the test of a change for the better.
func (t *Test) invert() *Test {
	inverse := *t
	inverse.IsDecrease = !t.IsDecrease
	return &inverse
}

// getSign returns the sign of a change for the worse.
func (t *Test) getSign() float64 {
	if t.IsDecrease {
		return -1
	}
	return 1
}

// getMargin returns the distance from baseline to the threshold, which is positive. It runs for most cells, so it
// avoids min and max, which are slow for floats.
func (t *Test) getMargin(baseline float64) float64 {
	const minMargin = 1e-12
	margin := t.MinDifference + minMargin
	if t.MinRatio > 1 && t.IsDecrease {
		margin += math.Abs(baseline - baseline/t.MinRatio)
	} else if t.MinRatio > 1 {
		margin += math.Abs((t.MinRatio - 1) * baseline)
	}
	if t.MaxDifference > 0 && margin > t.MaxDifference {
		return t.MaxDifference
	}
	return margin
}

// ComputeEffect returns the change from baseline to level in units of the margin.
func (t *Test) ComputeEffect(baseline, level float64) float64 {
	return t.getSign() * (level - baseline) / t.getMargin(baseline)
}

// getUnitVariance returns the sampling variance of one unit of weight at level.
func (t *Test) getUnitVariance(level float64) float64 {
	switch t.Distribution {
	case Binomial:
		return level * (1 - level)
	case Poisson:
		return level
	default:
		return t.UnitVariance
	}
}

// getBoundary returns the level of a cell that is equally likely under the levels first and second.
func (t *Test) getBoundary(first, second float64) float64 {
	const minRatio = 0.01 // Keeps the logarithm finite for a level of zero.
	low, high := min(first, second), max(first, second)
	if t.Distribution == Normal || low >= high || high <= 0 {
		return (first + second) / 2
	}
	low = max(low, minRatio*high)
	return (high - low) / portable.Log(high/low)
}

// computeDeviance returns the squared z-score of the difference of two samples, under sampling noise alone.
func (t *Test) computeDeviance(first, second Sample) float64 {
	difference := first.GetLevel() - second.GetLevel()
	switch {
	case first.Weight <= 0 || second.Weight <= 0 || difference == 0:
		return 0
	case t.Distribution == Normal:
		return difference * difference / (t.UnitVariance * (1/first.Weight + 1/second.Weight))
	case t.Distribution == Binomial:
		return ComputeBinomialDeviance(first, second)
	default:
		return computePoissonDeviance(first, second)
	}
}

// ComputeBinomialDeviance returns the G statistic of two proportions, which is about the square of a z-score.
func ComputeBinomialDeviance(first, second Sample) float64 {
	return computePoissonDeviance(first, second) + computePoissonDeviance(
		Sample{first.Weight - first.Sum, first.Weight}, Sample{second.Weight - second.Sum, second.Weight})
}

func computePoissonDeviance(first, second Sample) (deviance float64) {
	pooledLevel := first.add(second).GetLevel()
	for _, sample := range [...]Sample{first, second} {
		if sample.Sum > 0 {
			deviance += float64(2 * sample.Sum * portable.Log(sample.GetLevel()/pooledLevel))
		}
	}
	return max(deviance, 0)
}

// CompareSamples compares two groups under sampling noise alone. The result has no cells.
func CompareSamples(baseline, current Sample, test Test) Shift {
	shift := Shift{Baseline: baseline.GetLevel(), Current: current.GetLevel()}
	shift.Effect = max(0, test.ComputeEffect(shift.Baseline, shift.Current))
	shift.Z = math.Sqrt(test.computeDeviance(baseline, current))
	shift.Evidence = computeNormalEvidence(shift.Z)
	shift.MaxEvidence = shift.Evidence
	return shift
}

// computeScore is computeDeviance, but up to a constant factor for Normal, whose variance can be unknown.
func (t *Test) computeScore(first, second Sample) float64 {
	if t.Distribution != Normal {
		return t.computeDeviance(first, second)
	}
	difference := first.GetLevel() - second.GetLevel()
	return difference * difference / (1/first.Weight + 1/second.Weight)
}

// computeNormalEvidence returns the log Bayes factor of a change whose z-score has a known variance.
func computeNormalEvidence(z float64) float64 { return z*z/2 - portable.Log(1+z) }
