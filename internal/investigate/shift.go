package investigate

import "math"

// A strength is the lesser of a change's z-score and its size, each divided by its threshold. It makes changes of
// different signals comparable.
const (
	// significant is the strength from which a change is an anomaly by itself.
	significant = 1.0
	// maxChanceStrength is the strength that a change can reach by chance, if the few cells of a short baseline happen to agree.
	maxChanceStrength = 1.5
	// suggestive is the strength from which a change can explain or support a significant one.
	suggestive = 0.5
	// maxSupporting limits the strength of a change that cannot be a cause by itself.
	maxSupporting = 0.9
)

// The z-score thresholds. A service has a few aggregate series and hundreds of detailed ones.
const (
	aggregateZ = 4.3
	detailZ    = 5.0
)

// cell is an element of a series whose value is sum/weight: errors per span, records per second, and so on.
type cell struct {
	weight float64
	sum    float64
}

func (c cell) getMean() float64 {
	if c.weight <= 0 {
		return 0
	}
	return c.sum / c.weight
}

func (c *cell) add(other cell) {
	c.weight += other.weight
	c.sum += other.sum
}

func sumCells(cells []cell) cell {
	var weight, sum float64
	for _, addend := range cells {
		weight, sum = weight+addend.weight, sum+addend.sum
	}
	return cell{weight, sum}
}

// shiftTest describes a change of a series that counts as an anomaly.
type shiftTest struct {
	// variance is the variance of one unit of weight. Zero declares that sums are event counts.
	variance float64
	// persistence is the share of the variance between cells that averaging does not reduce.
	persistence float64
	minZ        float64
	// The change must exceed minAbsolute, and minRelative times the baseline's magnitude.
	minAbsolute, minRelative float64
	isDecrease               bool
}

func (t *shiftTest) getMinChange(reference float64) float64 {
	return max(t.minAbsolute, t.minRelative*math.Abs(reference), math.SmallestNonzeroFloat32)
}

func (t *shiftTest) getSign() float64 {
	if t.isDecrease {
		return -1
	}
	return 1
}

// shift is the cells [first, end) of the current window, in which a series differs from its baseline.
type shift struct {
	first, end        int
	baseline, current float64
	strength          float64
}

// findShift returns the part of the current window that differs most from the baseline. Its strength is 0 unless it
// is suggestive.
//
// The baseline's own variation enters twice. The z-score is scaled by the dispersion of its cells, and the size is
// measured from its most extreme stretch of the same length, so a burst that also occurs in the baseline is no change.
func (t *timeline) findShift(series []cell, test shiftTest) shift {
	before := sumCells(series[:t.baselineCount])
	if before.weight <= 0 {
		return shift{}
	}
	sign, mean := test.getSign(), before.getMean()
	drift := suggestive * test.getMinChange(mean)
	first, end := findMaxInterval(series, t.baselineCount, mean+sign*drift, sign)
	if first == end {
		return shift{}
	}
	// A large change permits a larger drift, which keeps noise before the onset out of the interval.
	const driftShare = 0.2
	if larger := driftShare * sign * (sumCells(series[first:end]).getMean() - mean); larger > drift {
		first, end = findMaxInterval(series, t.baselineCount, mean+sign*larger, sign)
	}
	after := sumCells(series[first:end])
	// A short interval is the best of many candidates.
	penalty, minZ := 3*math.Log(sumCells(series[t.baselineCount:]).weight/after.weight), suggestive*test.minZ
	if test.computeMaxSquaredZ(before, after)-penalty < minZ*minZ {
		return shift{}
	}
	z := t.computeZ(series, before, after, test)
	if z = math.Sqrt(z*z - penalty); !(z >= minZ) {
		return shift{}
	}
	reference := findExtremeMean(series[:t.baselineCount], end-first, sign)
	size := sign * (after.getMean() - reference) / test.getMinChange(reference) * t.getDurationFactor(series, first, end)
	strength := min(z/test.minZ, size)
	if !(strength >= suggestive) {
		return shift{}
	}
	return shift{first, end, mean, after.getMean(), strength}
}

// findMaxInterval returns the interval of series[start:] with the greatest total excess over threshold.
func findMaxInterval(series []cell, start int, threshold, sign float64) (first, end int) {
	var total, best float64
	runStart := start
	for index := start; index < len(series); index++ {
		total += sign * (series[index].sum - series[index].weight*threshold)
		if total <= 0 {
			total, runStart = 0, index+1
		} else if total > best {
			best, first, end = total, runStart, index+1
		}
	}
	return first, end
}

// findExtremeMean returns the highest mean of length consecutive cells, or the lowest if sign is negative.
// It skips stretches with less than half the usual weight, whose means are noise.
func findExtremeMean(series []cell, length int, sign float64) float64 {
	total := sumCells(series)
	extreme, minWeight := total.getMean(), total.weight*float64(length)/float64(len(series))/2
	var stretch cell
	for index, entering := range series {
		stretch.add(entering)
		if index >= length {
			stretch.add(cell{-series[index-length].weight, -series[index-length].sum})
		}
		if index+1 >= length && stretch.weight >= minWeight && sign*stretch.getMean() > sign*extreme {
			extreme = stretch.getMean()
		}
	}
	return extreme
}

// computeMaxSquaredZ returns an upper bound on the square of computeZ that needs no pass over the series.
func (t *shiftTest) computeMaxSquaredZ(before, after cell) float64 {
	if t.variance == 0 {
		return computeCountG(before, after)
	}
	change := after.getMean() - before.getMean()
	return change * change / (t.variance * (1/before.weight + 1/after.weight))
}

// computeZ returns the z-score of after against before, which is the total of the baseline of series.
func (t *timeline) computeZ(series []cell, before, after cell, test shiftTest) float64 {
	mean := before.getMean()
	var squares, cellCount float64
	for _, element := range series[:t.baselineCount] {
		if element.weight > 0 {
			residual := element.sum - element.weight*mean
			squares += residual * residual / element.weight
			cellCount++
		}
	}
	observedVariance := squares / max(cellCount-1, 1)
	if test.variance == 0 {
		dispersion := 1.0
		if mean > 0 {
			dispersion = max(1, observedVariance/mean)
		}
		return math.Sqrt(computeCountG(before, after) / dispersion)
	}
	variance := max(test.variance, observedVariance)
	squaredError := variance * (1/before.weight + 1/after.weight + test.persistence*cellCount/before.weight)
	return math.Abs(after.getMean()-mean) / math.Sqrt(squaredError)
}

// computeCountG returns the likelihood-ratio statistic for different rates of two Poisson counts. Its square root is a
// z-score that stays valid for small counts.
func computeCountG(left, right cell) float64 {
	pooled := (left.sum + right.sum) / (left.weight + right.weight)
	var g float64
	for _, count := range [...]cell{left, right} {
		if count.sum > 0 {
			g += 2 * count.sum * math.Log(count.sum/(count.weight*pooled))
		}
	}
	return max(g, 0)
}

// getDurationFactor discounts a brief change, and more so one that has already ended.
func (t *timeline) getDurationFactor(series []cell, first, end int) float64 {
	const ongoingSeconds, transientSeconds, transientFactor = 30, 60, 0.7
	seconds, windowSeconds := getSeconds(t.getTimes(first, end)), getSeconds(t.ranges[current])
	if sumCells(series[end:]).weight <= sumCells(series[first:end]).weight/4 {
		return min(1, seconds/min(ongoingSeconds, windowSeconds/3))
	}
	return transientFactor * min(1, seconds/min(transientSeconds, windowSeconds/2))
}
