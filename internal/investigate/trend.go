package investigate

// trend is the least-squares line through the cells of one window.
type trend struct {
	slope       float64 // Per second.
	meanSeconds float64 // See getMidpointSeconds.
	cellCount   int
	isStraight  bool
}

// getMidpointSeconds returns the middle of the cells [first, end) in seconds since the start of the baseline.
func (t *timeline) getMidpointSeconds(first, end int) float64 {
	times := t.getTimes(first, end)
	return float64(times.Start-t.ranges[baseline].Start)/float64(second) + getSeconds(times)/2
}

// fitTrend fits the cells [first, end). level is subtracted from their values for precision.
func (t *timeline) fitTrend(series []cell, first, end int, level float64) trend {
	const minCellCount, minSquaredCorrelation = 3, 0.9
	origin := t.getMidpointSeconds(first, first+1)
	var count, sumX, sumY, sumXX, sumXY, sumYY float64
	for index := first; index < end; index++ {
		if element := series[index]; element.weight > 0 {
			x, y := t.getMidpointSeconds(index, index+1)-origin, element.getMean()-level
			count, sumX, sumY, sumXX, sumXY, sumYY = count+1, sumX+x, sumY+y, sumXX+x*x, sumXY+x*y, sumYY+y*y
		}
	}
	covariance, varianceX, varianceY := sumXY-sumX*sumY/count, sumXX-sumX*sumX/count, sumYY-sumY*sumY/count
	return trend{covariance / varianceX, origin + sumX/count, int(count), count >= minCellCount && covariance*covariance > minSquaredCorrelation*varianceX*varianceY}
}

// continuesTrend reports whether the baseline is a straight line that predicts at least half of the change, as for an
// uptime or a filling disk.
func (t *timeline) continuesTrend(series []cell, found shift) bool {
	before := t.fitTrend(series, 0, t.baselineCount, found.baseline)
	if !before.isStraight {
		return false
	}
	predictedShare := before.slope * (t.getMidpointSeconds(found.first, found.end) - before.meanSeconds) / (found.current - found.baseline)
	// A few cells can be in line by chance, and across a long gap any slope predicts too much. Then the slope must recur.
	const maxPredictedShare, maxSlopeFactor = 2, 2
	if after := t.fitTrend(series, t.baselineCount, t.cellCount, found.current); predictedShare > maxPredictedShare && after.cellCount > 1 {
		return after.slope/before.slope > 1.0/maxSlopeFactor && after.slope/before.slope < maxSlopeFactor
	}
	return predictedShare >= 0.5
}
