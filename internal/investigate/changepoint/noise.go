package changepoint

import (
	"math"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/portable"
)

// minWindowCount is the number of windows from which a variance is measured.
const minWindowCount = 5

// noise is the variance of the level of a healthy series that sampling does not account for.
type noise struct {
	variance float64 // Of the level of a window of windowSeconds.
	// windowSeconds is the length at which the history has enough windows. At other lengths the variance is taken to
	// fall with the square root of the time, which is halfway between independent bursts and a wandering level.
	windowSeconds  float64
	level          float64 // At which variance was measured.
	historySeconds float64
	degrees        float64 // Of freedom. They are few if a few windows have most of the variance.
}

// measureNoise compares the adjacent windows of history, which last up to length. That is the Allan variance, to which
// a trend adds little.
func (s *scanner) measureNoise(history Interval, length time.Duration) noise {
	length = max(min(length, s.GetDuration(history)/minWindowCount), s.test.Interval, time.Second)
	result := noise{windowSeconds: length.Seconds(), historySeconds: s.GetDuration(history).Seconds()}
	var later Sample
	s.signedSquares = s.signedSquares[:0]
	var laterScale, excessSum, scaleSum, levelSum, squareSum, fourthPowerSum float64
	for window := (Interval{history.End - 1, history.End}); window.First >= history.First; window.First-- {
		sample, duration := s.sumCells(window), s.GetDuration(window)
		if duration < length || sample.Weight <= 0 {
			continue
		}
		scale := math.Sqrt(float64(length) / float64(duration))
		if later.Weight > 0 {
			inverseWeight, level := 1/sample.Weight+1/later.Weight, sample.add(later).GetLevel()
			difference, pairScale := sample.GetLevel()-later.GetLevel(), float64(scale*laterScale)
			// A pair counts by its records per second, and less the more its windows exceed length.
			weight := pairScale * pairScale / inverseWeight
			square := float64(weight * difference * difference)
			excessSum += square - float64(weight*s.test.getUnitVariance(level)*inverseWeight)
			s.signedSquares = append(s.signedSquares, math.Copysign(square, difference))
			scaleSum += float64(weight * (scale + laterScale))
			levelSum += float64(weight * (scale + laterScale) * level)
			squareSum, fourthPowerSum = squareSum+square, fourthPowerSum+float64(square*square)
		}
		later, laterScale, window.End = sample, scale, window.First
	}
	excessSum -= measureLargestStep(s.signedSquares)
	if fourthPowerSum > 0 {
		const normalKurtosis = 3
		result.variance, result.level = max(excessSum, 0)/scaleSum, levelSum/scaleSum
		result.degrees = normalKurtosis * squareSum * squareSum / fourthPowerSum / 2 // Adjacent pairs share a window.
	}
	return result
}

// measureLargestStep returns the part of signedSquares that is one step, which is no noise. A step inside a window
// spreads over two pairs, and a burst has a second step.
func measureLargestStep(signedSquares []float64) (excess float64) {
	if len(signedSquares) < minWindowCount {
		return 0
	}
	largest := 0
	for index, square := range signedSquares {
		if math.Abs(square) > math.Abs(signedSquares[largest]) {
			largest = index
		}
	}
	var stepSum, stepCount, maxOther float64
	for index, square := range signedSquares {
		if largest-1 <= index && index <= largest+1 && square*signedSquares[largest] > 0 {
			stepSum, stepCount = stepSum+math.Abs(square), stepCount+1
		} else {
			maxOther = max(maxOther, math.Abs(square))
		}
	}
	return max(0, stepSum-float64((stepCount+1)*maxOther))
}

// getExcessVariance returns the variance that n adds to the difference between the levels of two windows.
func (s *scanner) getExcessVariance(n noise, first, second Interval, level float64) float64 {
	getScale := func(cells Interval) float64 {
		return math.Sqrt(n.windowSeconds / max(s.GetDuration(cells), s.test.Interval).Seconds())
	}
	variance := float64(n.variance * (getScale(first) + getScale(second)))
	if s.test.Distribution != Normal && variance > 0 { // Events come in clusters, whose number grows with the level.
		variance = variance * s.test.getUnitVariance(level) / s.test.getUnitVariance(n.level)
	}
	seconds := s.GetDuration(second).Seconds()
	// A slow change needs minutes, grows like a random walk, and is measured if the history has several such windows.
	distance := s.GetDuration(Interval{first.End - 1, second.End}).Abs()
	slowShare := min(distance.Seconds()/EpisodeSeconds, 1) * math.Sqrt(min(max(seconds/n.historySeconds, 1), minWindowCount)) *
		seconds / (seconds + n.historySeconds/minWindowCount)
	return variance + float64(s.test.SlowDeviation*s.test.SlowDeviation*slowShare)
}

// addOverdispersion returns samplingVariance with the variance that the few events of baseline cannot reveal. Their rate
// varies by up to the margin, or by its own order of magnitude, which at most doubles samplingVariance.
func (t *Test) addOverdispersion(samplingVariance float64, baseline Sample) float64 {
	if t.Distribution == Normal || t.IsDecrease {
		return samplingVariance
	}
	deviation := min(t.getMargin(baseline.GetLevel()), 10*(baseline.Sum+1)/baseline.Weight)
	priorShare := priorDegrees / (priorDegrees + baseline.Sum/minWindowCount)
	return samplingVariance + priorShare/(1/samplingVariance+1/(deviation*deviation))
}

// measureEvidence sets the Z of shift, and its Evidence over the hypothesis that the level has only varied as usual.
func (s *scanner) measureEvidence(shift *Shift) {
	n := s.measureNoise(s.getHistory(shift.BaselineCells.End), s.GetDuration(shift.Cells))
	if s.test.SlowDeviation > 0 && s.IsOpen && s.GetDuration(shift.Cells).Seconds() > n.historySeconds {
		// The baseline can be the episode, in a series that varies as it has since.
		later := s.measureNoise(shift.Cells, s.GetDuration(shift.BaselineCells))
		later.variance = min(later.variance, 16*s.test.SlowDeviation*s.test.SlowDeviation) // More is the fault's own.
		if later.variance*math.Sqrt(later.windowSeconds) > n.variance*math.Sqrt(n.windowSeconds) {
			later.historySeconds = n.historySeconds
			n = later
		}
	}
	before, after := s.sumCells(shift.BaselineCells), s.sumCells(shift.Cells)
	difference, deviance := after.GetLevel()-before.GetLevel(), s.test.computeDeviance(before, after)
	if deviance == 0 {
		return
	}
	drift := driftShare * s.test.getMargin(before.GetLevel())
	excess := s.getExcessVariance(n, shift.BaselineCells, shift.Cells, before.add(after).GetLevel()) + float64(drift*drift)
	variance := s.test.addOverdispersion(difference*difference/deviance, before) + excess
	squaredZ := difference * difference / variance
	// Only the excess is estimated, so by Satterthwaite's rule the tails are lighter the more sampling contributes.
	const maxDegrees = 1e6
	degrees := min((priorDegrees+n.degrees)*(variance/excess)*(variance/excess), maxDegrees)
	// The first term is the Student density without a change. The second is that of a change of any size, whose prior
	// is uniform in the logarithm.
	shift.Z = math.Sqrt(squaredZ)
	shift.Evidence = float64((degrees+1)/2*portable.Log(1+squaredZ/degrees)) - portable.Log(1+shift.Z)
	if s.test.IsFailureShare { // Without a change, the usual share would be that of both windows, and high ones are rare.
		floor := s.test.MinDifference
		shift.Evidence += float64(TailIndex * portable.Log((before.add(after).GetLevel()+floor)/(before.GetLevel()+floor)))
	}
}
