package metrics

import (
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// assumedRequestCount stands for the requests that one point of a gauge summarizes, if no metric counts them.
const assumedRequestCount = 100

var (
	failureShareTest = changepoint.Test{
		Distribution: changepoint.Binomial, MinRatio: 2, MinDifference: 0.005, MaxDifference: 0.1, IsFailureShare: true,
	}
	// dilutedFailureTest finds a rise that the failures of one of many instances can account for.
	dilutedFailureTest = changepoint.Test{Distribution: changepoint.Binomial, MinRatio: 1.1, MinDifference: 0.0005}
	rejectionShareTest = changepoint.Test{
		Distribution: changepoint.Binomial, MinRatio: 2, MinDifference: 0.03, MaxDifference: 0.2,
	}
)

// selectTraffic returns the family that counts the most requests that the service handles, and its rates.
func (d *detector) selectTraffic() (selectedFamily *family, rates changepoint.Series) {
	maxCount := 0.0
	for _, f := range d.families {
		isHistogram := f.Class == semconv.ClassLatency && f.Instrument != semconv.Gauge && f.IsRequest
		if f.IsClient || f.Class != semconv.ClassThroughput && !isHistogram {
			continue
		}
		count := f.countAllEvents()
		if f.Instrument == semconv.Gauge {
			count = d.buildRates(f).Sum(changepoint.Interval{End: len(f.cells)}).Sum
		}
		if count > maxCount {
			selectedFamily, maxCount = f, count
		}
	}
	if selectedFamily == nil {
		return nil, nil
	}
	return selectedFamily, d.buildRates(selectedFamily)
}

func (f *family) countAllEvents() (count float64) {
	for index := range f.members {
		m := &f.members[index]
		for cell := range m.Cells {
			count += m.countEvents(cell)
		}
	}
	return count
}

// countRequests estimates the number of requests that one cell of the gauge f summarizes.
func (d *detector) countRequests(f *family, cell int) float64 {
	if f.IsClient || d.traffic == nil || d.traffic[cell].Weight == 0 {
		return assumedRequestCount
	}
	return d.traffic[cell].Sum
}

// computeRequestSeverity returns the Severity of a shift of series, from a score of about 1 to 10.
func computeRequestSeverity(series changepoint.Series, shift *changepoint.Shift, score float64) float64 {
	// Harm that is complete in the first cell after a gap can be older than the incident.
	if !shift.HasOnset && series[shift.Cells.First].GetLevel()-shift.Baseline > 0.8*(shift.Current-shift.Baseline) {
		score /= 2
	}
	return maxRequestSeverity * score / (score + 2)
}

// rateFailures sets a Severity that grows mainly with the number of failures. An origin has at least as many as any
// one of its callers, although a small caller can have a higher share.
func rateFailures(symptom *detect.Symptom, shift *changepoint.Shift, shares changepoint.Series) {
	const minBaselineShare = 0.002
	excess := shift.Current - shift.Baseline
	size := math.Sqrt(math.Log1p(excess / (shift.Baseline + minBaselineShare)))
	symptom.Excess = excess * shares.Sum(shift.Cells).Weight
	symptom.Severity = computeRequestSeverity(shares, shift, size*math.Log10(1+symptom.Excess))
}

// hasEnoughFailures reports whether shift is significant, and not a few failures after a long baseline without any.
func hasEnoughFailures(shares changepoint.Series, shift *changepoint.Shift) bool {
	const minFailureCount = 4.5
	return shift.IsSignificant() && shares.Sum(shift.Cells).Sum >= minFailureCount
}

// detectOutcomes tests the shares of the events of f whose labels state a failure or a rejection.
func (d *detector) detectOutcomes(f *family) {
	for _, outcome := range [...]semconv.Outcome{semconv.OutcomeFailed, semconv.OutcomeRejected} {
		if !slices.ContainsFunc(f.members, func(m member) bool { return m.outcome == outcome }) {
			continue
		}
		kind, test := detect.Failures, failureShareTest
		if outcome == semconv.OutcomeRejected {
			kind, test = detect.Rejections, rejectionShareTest
		}
		shares := d.buildSeries(func(cell int) (sum, weight float64) {
			for index := range f.members {
				count := f.members[index].countEvents(cell)
				if f.members[index].outcome == outcome {
					sum += count
				}
				weight += count
			}
			return sum, weight
		})
		shift := d.timeline.FindShift(shares, test)
		isDiluted := !shift.IsSignificant() && kind == detect.Failures && !f.IsClient && f.Instrument != semconv.Gauge
		if isDiluted {
			shift = d.timeline.FindShift(shares, dilutedFailureTest)
		}
		if hasEnoughFailures(shares, &shift) && (!isDiluted || d.outlastsStart(&shift)) {
			symptom := d.addSymptom(f, kind, shift, detect.MeasureShare, shares)
			symptom.Unit, symptom.IsOfBusiestInstance = detect.UnitRatio, isDiluted
			symptom.IsProvisional = symptom.IsProvisional || isDiluted
			rateFailures(symptom, &shift, shares)
		}
	}
}

// detectFailures tests a metric that has only failures. They must be a noticeable share of the service's requests.
func (d *detector) detectFailures(f *family) {
	const minRate, minShare, minFailureCount = 0.05, 0.01, 30
	if f.Instrument == semconv.Gauge {
		d.detectFailureGauge(f)
		return
	}
	if f.countAllEvents() < minFailureCount {
		return
	}
	rates, requestRate := d.buildSparseRates(f), d.traffic.Sum(changepoint.Interval{End: len(d.traffic)}).GetLevel()
	test := changepoint.Test{
		Distribution: changepoint.Poisson, MinRatio: 3,
		MinDifference: max(minRate, minShare*requestRate),
	}
	shift := d.timeline.FindShift(rates, test)
	// A burst, such as that of clients that reconnect, is not an incident.
	isSustained := 3*countShiftedCells(rates, &shift) >= 2*rates.CountCells(shift.Cells)
	if intervalNanos := f.measureInterval(shift.Cells); !isSustained && d.isShiftedInEachInterval(rates, &shift, intervalNanos) {
		isSustained = true
		d.verifyRecovery(&shift, intervalNanos)
	}
	if isSustained && d.isPersistent(rates, &shift) && rates.Sum(shift.Cells).Sum >= minFailureCount {
		d.addSymptom(f, detect.Failures, shift, detect.MeasureRate, rates).Unit = detect.UnitPerSecond
	}
}

// isShiftedInEachInterval reports whether the last shifted cell of shift recurs at the same phase of the preceding two
// intervals, and for at least a minute. The failures of one process are only in the cells of its own points.
func (d *detector) isShiftedInEachInterval(rates changepoint.Series, shift *changepoint.Shift, intervalNanos int64) bool {
	const marginNanos = int64(time.Second)
	var shiftedTimes []model.TimeRange
	for cell, part := shift.Cells.First, *shift; cell < shift.Cells.End; cell++ {
		if part.Cells = (changepoint.Interval{First: cell, End: cell + 1}); countShiftedCells(rates, &part) > 0 {
			shiftedTimes = append(shiftedTimes, d.timeline.Cells[cell])
		}
	}
	if len(shiftedTimes) < 3 || intervalNanos <= summary.BucketNanos {
		return false
	}
	last := shiftedTimes[len(shiftedTimes)-1]
	for offset := intervalNanos; offset <= max(2*intervalNanos, int64(time.Minute)); offset += intervalNanos {
		earlier := model.TimeRange{Start: last.Start - offset + marginNanos, End: last.End - offset - marginNanos}
		if !slices.ContainsFunc(shiftedTimes, earlier.Overlaps) {
			return false
		}
	}
	return true
}

// detectFailureGauge tests a gauge with the share of requests that succeed, or that fail.
func (d *detector) detectFailureGauge(f *family) {
	values, measure := d.buildMeans(f)
	scale := f.Scale
	if scale == 0 {
		scale = guessShareScale(findMaxLevel(values), 1.5)
	}
	shares := d.buildSeries(func(cell int) (sum, weight float64) {
		share, weight := min(max(scale*values[cell].GetLevel(), 0), 1),
			min(values[cell].Weight, 1)*d.countRequests(f, cell)
		if f.Class == semconv.ClassSuccess {
			share = 1 - share
		}
		return share * weight, weight
	})
	test := failureShareTest
	test.IsFailureShare = false // The request counts of a gauge are estimates, too rough to select a healthy time.
	if shift := d.timeline.FindShift(shares, test); hasEnoughFailures(shares, &shift) {
		rateFailures(d.addSymptom(f, detect.Failures, shift, measure, values), &shift, shares)
	}
}

// guessShareScale returns the Scale of a share without a unit, which is a percentage if it exceeds maxFraction.
func guessShareScale(maxValue, maxFraction float64) float64 {
	if maxValue > maxFraction {
		return 0.01
	}
	return 1
}

// detectLostThroughput tests whether a third or more of the requests have stopped.
func (d *detector) detectLostThroughput() {
	f, rates := d.trafficFamily, d.traffic
	if f == nil {
		return
	}
	shift, isPartial := d.findLoss(rates)
	if !shift.IsSignificant() || !shift.HasOnset {
		if streamShift, isStreamPartial := d.findStreamLoss(f, rates); streamShift.IsSignificant() {
			shift, isPartial = streamShift, isStreamPartial
		}
	}
	if !shift.IsSignificant() {
		return
	}
	var symptom *detect.Symptom
	if f.Instrument == semconv.Gauge {
		// A scale-out lowers the mean of the instances, but not the sum of their points.
		totals := d.measureExposure(f.hasEvents)
		for cell := range totals {
			totals[cell].Sum = f.sumCell(cell).GetSum()
		}
		if 4*totals.Sum(shift.Cells).GetLevel() > 3*totals.Sum(shift.BaselineCells).GetLevel() {
			return
		}
		means, measure := d.buildMeans(f)
		symptom = d.addSymptom(f, detect.Throughput, shift, measure, means)
	} else {
		symptom = d.addSymptom(f, detect.Throughput, shift, detect.MeasureRate, rates)
		symptom.Unit = detect.UnitPerSecond
	}
	// Against a distant baseline, a lower rate that is not zero can be the time of day.
	symptom.NeedsOnset = !shift.HasOnset && shift.Current > 0 && (isPartial || !d.timeline.IsSameTimeOfDay())
}

// findLoss returns the lasting fall of rates, or a zero Shift. See detect.FindLostRequests.
func (d *detector) findLoss(rates changepoint.Series) (shift changepoint.Shift, isPartial bool) {
	const minLostRequests, minCellCount = 100, 3
	shift, isPartial = detect.FindLostRequests(d.timeline, rates)
	steadyEnd := shift.BaselineCells.End // The baseline of a gradual loss ends with its beginning.
	for steadyEnd > shift.BaselineCells.First+1 && rates[steadyEnd-1].GetLevel() < shift.Baseline {
		steadyEnd--
	}
	if !d.timeline.IsLasting(&shift) || !shift.IsSignificant() ||
		countShiftedCells(rates, &shift) < minCellCount ||
		(shift.Baseline-shift.Current)*rates.Sum(shift.Cells).Weight < minLostRequests ||
		!isPartial && 2*shift.Current >= d.findLowLevel(rates[:steadyEnd], shift.BaselineCells.First) {
		return changepoint.Shift{}, false
	}
	return shift, isPartial
}

// findStreamLoss is findLoss for the rate of the mean stream of the counter f, whose cells do not depend on the phases of
// the streams. That rate also falls with more streams, so the total rates must confirm it, from known increases.
func (d *detector) findStreamLoss(f *family, rates changepoint.Series) (shift changepoint.Shift, isPartial bool) {
	const maxRemainingShare, minKnownShare = 0.75, 0.95
	if f.Instrument == semconv.Gauge || f.measureInterval(d.timeline.GetCurrent()) < 2*summary.BucketNanos {
		return shift, false
	}
	streamRates := d.buildSeries(func(cell int) (sum, weight float64) {
		return rates[cell].Sum, float64(f.sumCell(cell).ElapsedMillis)
	})
	all := changepoint.Interval{End: len(rates)}
	scale := rates.Sum(all).Weight / streamRates.Sum(all).Weight
	for cell := range streamRates {
		streamRates[cell].Weight *= scale
	}
	shift, isPartial = d.findLoss(streamRates)
	total := f.sumCells(shift.Cells)
	if !shift.HasOnset || float64(total.IntervalCount) < minKnownShare*float64(total.Count) ||
		int64(d.timeline.GetDuration(shift.Cells)) < 2*f.measureInterval(shift.Cells) ||
		rates.Sum(shift.Cells).GetLevel() > maxRemainingShare*rates.Sum(shift.BaselineCells).GetLevel() {
		return changepoint.Shift{}, false
	}
	return shift, isPartial
}

func (d *detector) detectLag(f *family) {
	const minAddedMessages, minAddedSeconds = 50, 5
	test := changepoint.Test{MinRatio: 3, MinDifference: minAddedMessages}
	if f.IsTime {
		test.MinDifference = minAddedSeconds / f.Scale
	}
	means, measure := d.buildMeans(f)
	if shift := d.timeline.FindShift(means, test); d.isPersistent(means, &shift) {
		d.addSymptom(f, detect.Lag, shift, measure, means)
	}
}
