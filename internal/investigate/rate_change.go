package investigate

import "math"

// minEvidentShare is the share of a service's rate below which a change can come from its demand.
const minEvidentShare = 0.2

// rateChange is the rate of a service before and after a stop.
type rateChange struct {
	stopTime      int64
	before, after float64
	share         float64 // The part of before that the stopped instances had.
	// laterShare is the part of before that they would have among the instances that run after the stop.
	laterShare float64
	// singleShare is the part of before that one of them would have if the others had ended.
	singleShare float64
	noise       float64 // The largest difference between before and after that chance explains.
	growth      float64 // The rise from before to after that the earlier trend predicts. It is negative for a fall.
	// drop is the fall at the stop between a line through the earlier cells and one through the later cells. It needs no
	// steady trend, but dropNoise is about twice as large as noise.
	drop, dropNoise float64
	// minDropNoise is half the dropNoise of Poisson arrivals. More regular ones do not make the demand any steadier.
	minDropNoise float64
	dispersion   float64 // See estimateDispersion.
	// endsHarm means that a stopped instance was unhealthy, so that its stall would look like a recovery.
	endsHarm bool
	calls    unansweredCalls
}

// compareRates describes a stop by the counts of the cells before and after it. trendCounts ends as beforeCounts does.
func compareRates(trendCounts, beforeCounts, afterCounts []float64) (c rateChange) {
	const minLineCellCount = 6
	var beforeVariance, afterVariance float64
	c.before, beforeVariance = estimateMean(beforeCounts)
	c.after, afterVariance = estimateMean(afterCounts)
	// A few cells can agree by chance, so the later ones vary at least as much as the earlier ones.
	beforeCount, afterCount := float64(len(beforeCounts)), float64(max(len(afterCounts), 1))
	afterVariance = max(afterVariance, min(beforeVariance*beforeCount, c.before)/afterCount)
	c.noise = 3 * math.Sqrt(beforeVariance+afterVariance)
	c.growth = estimateSteadyGrowth(trendCounts) * (beforeCount + afterCount + 2) / 2
	c.dropNoise, c.dispersion = math.Inf(1), estimateDispersion(trendCounts)
	if min(len(beforeCounts), len(afterCounts)) >= minLineCellCount {
		before, beforeVariance := extrapolateLine(beforeCounts, beforeCount)
		after, afterVariance := extrapolateLine(afterCounts, -1)
		c.drop, c.dropNoise = before-after, 3*math.Sqrt(beforeVariance+afterVariance)
		c.minDropNoise = 3 * math.Sqrt(c.before/beforeCount+c.after/afterCount)
	}
	return c
}

// excludesLoss reports whether the requests of the stopped instances must have gone to the others.
func (c rateChange) excludesLoss() bool {
	if c.calls.excludesLoss() || c.calls.showsLoss(c.share) {
		return c.calls.excludesLoss()
	}
	if c.showsFall(c.singleShare / 2) {
		return false
	}
	isExcluded := func(difference, toleratedRise, noise float64) bool {
		if c.share < minEvidentShare*c.before { // A further rise shows varying demand, which can hide a loss.
			difference = max(difference, -difference-toleratedRise, 0)
		}
		return difference < c.share/3 && c.share-difference > noise
	}
	// A loss and a change of the trend can cancel out, except at the stop itself.
	isTrendPlausible := c.drop < max(c.share/2, c.dropNoise*2/3)
	if c.growth < 0 {
		isTrendPlausible = c.drop < c.share/2 && !math.IsInf(c.dropNoise, 1)
	}
	return isTrendPlausible && isExcluded(c.before+c.growth-c.after, max(c.growth/2, 0), c.noise) ||
		isExcluded(c.drop, 0, max(c.dropNoise, c.minDropNoise))
}

// showsLoss reports whether the rate has fallen by a third of the share, and beyond chance.
func (c rateChange) showsLoss() bool { return c.before-c.after > max(c.share/3, c.noise) }

// showsStall reports whether the rate has fallen by more than the demand explains, or at the stop and by the share of
// the stopped instances, or whether the calls to one of them are unanswered. With endsHarm, it is enough that the rate
// does not exclude such a fall.
func (c rateChange) showsStall() bool {
	scaleOut := c
	if scaleOut.share = c.laterShare; c.endsHarm && !scaleOut.excludesLoss() {
		return true
	}
	if c.showsLoss() && c.after < (1-minEvidentShare)*c.before || c.calls.showsLoss(c.laterShare) {
		return true
	}
	return c.showsFall(c.laterShare / 2)
}

// showsFall reports whether the rate has fallen beyond chance, against its trend and at the stop, by at least minFall and
// at most about share.
func (c rateChange) showsFall(minFall float64) bool {
	isShare := func(fall, noise float64) bool { return fall > max(minFall, noise) && fall < 1.5*c.share }
	return isShare(c.before+c.growth-c.after, c.noise*c.dispersion) && isShare(c.drop, c.dropNoise*2/3)
}

// estimateSteadyGrowth returns the slope of values if they rise or fall beyond chance and in both halves, unlike a step,
// or 0.
func estimateSteadyGrowth(values []float64) float64 {
	slope, middle := estimateSlope(values), len(values)/2
	_, meanVariance := estimateMean(values)
	if math.Abs(slope)*float64(len(values)) <= 3*math.Sqrt(12*meanVariance) ||
		min(estimateSlope(values[:middle])/slope, estimateSlope(values[middle:])/slope) < 1.0/3 {
		return 0
	}
	return slope
}

// extrapolateLine returns the value at index of the least-squares line through at least three values, and its variance.
func extrapolateLine(values []float64, index float64) (value, variance float64) {
	count, distance := float64(len(values)), index-float64(len(values)-1)/2
	mean, _ := estimateMean(values)
	return mean + estimateSlope(values)*distance,
		estimateResidualVariance(values) * (1 + 12*distance*distance/(count*count-1)) / count
}

// estimateResidualVariance returns the variance of at least three values around their least-squares line.
func estimateResidualVariance(values []float64) float64 {
	count, slope := float64(len(values)), estimateSlope(values)
	_, meanVariance := estimateMean(values)
	return max(meanVariance-slope*slope*(count+1)/12, 0) * count * (count - 1) / (count - 2)
}

// estimateDispersion returns how much more the means of consecutive values vary around a line than independent values
// explain. It is near 1 for steady demand, at least 1, and infinite for too few values.
func estimateDispersion(values []float64) float64 {
	const blockLength, minBlockCount = 6, 3
	var means []float64
	for end := len(values); end >= blockLength; end -= blockLength {
		mean, _ := estimateMean(values[end-blockLength : end])
		means = append(means, mean)
	}
	if len(means) < minBlockCount {
		return math.Inf(1)
	}
	return max(blockLength*estimateResidualVariance(means)/max(estimateResidualVariance(values), 1), 1)
}

// estimateSlope returns the least-squares change of values per index, or 0 for fewer than two values.
func estimateSlope(values []float64) (slope float64) {
	count := float64(len(values))
	for index, value := range values {
		slope += (float64(index) - (count-1)/2) * value
	}
	return 12 * slope / max(count*(count*count-1), 1)
}

// estimateMean returns the mean of values, and the variance of that mean.
func estimateMean(values []float64) (mean, variance float64) {
	count := float64(len(values))
	for _, value := range values {
		mean += value / count
	}
	for _, value := range values {
		variance += (value - mean) * (value - mean) / (count * max(count-1, 1))
	}
	return mean, variance
}
