package score

import (
	"fmt"
	"math"
)

// Rate is a count of successes among trials.
type Rate struct{ Count, Total int }

func (r *Rate) addTrial(isSuccess bool) {
	if r.Total++; isSuccess {
		r.Count++
	}
}

// ComputeRate counts the results to which measure applies.
func ComputeRate(results []Result, measure Measure) (rate Rate) {
	for _, result := range results {
		if value, isApplicable := result.Grade.Checks[measure]; isApplicable {
			rate.addTrial(value)
		}
	}
	return rate
}

// z95 is the normal quantile of a two-sided 95% interval.
const z95 = 1.959964

// computeInterval returns the 95% Wilson interval.
func (r Rate) computeInterval() (low, high float64) {
	count, total := float64(r.Count), float64(r.Total)
	center, radius := count+z95*z95/2, z95*math.Sqrt(count*(total-count)/total+z95*z95/4)
	return max(0, center-radius) / (total + z95*z95), (center + radius) / (total + z95*z95)
}

func (r Rate) String() string {
	if r.Total == 0 {
		return ""
	}
	low, high := r.computeInterval()
	return fmt.Sprintf("%d/%d %.0f%% [%.0f,%.0f]", r.Count, r.Total, 100*float64(r.Count)/float64(r.Total), 100*low, 100*high)
}

// computeMcNemar returns the exact two-sided p-value for the counts of discordant pairs.
func computeMcNemar(gainCount, lossCount int) float64 {
	pairCount := float64(gainCount + lossCount)
	tail, logTerm := 0.0, -pairCount*math.Ln2
	for count := range min(gainCount, lossCount) + 1 {
		tail += math.Exp(logTerm)
		logTerm += math.Log((pairCount - float64(count)) / float64(count+1))
	}
	return min(1, 2*tail)
}

// computePairedInterval returns the 95% Bonett-Price interval of the difference between two paired rates.
func computePairedInterval(gainCount, lossCount, pairCount int) (low, high float64) {
	total := float64(pairCount + 2)
	gainShare, lossShare := float64(gainCount+1)/total, float64(lossCount+1)/total
	difference := gainShare - lossShare
	radius := z95 * math.Sqrt((gainShare+lossShare-difference*difference)/total)
	return max(-1, difference-radius), min(1, difference+radius)
}
