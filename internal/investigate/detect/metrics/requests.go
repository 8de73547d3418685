package metrics

import (
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/portable"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// assumedRequestCount stands for the requests that one point of a gauge summarizes, if no metric counts them.
const assumedRequestCount = 100

// dilutedFailureTest finds a rise that the failures of one of many instances can account for.
var dilutedFailureTest = changepoint.Test{
	Distribution: changepoint.Binomial, MinRatio: 1.1, MinDifference: detect.FailureTest.MinDifference / 10,
	BurstFactor: detect.WarmUpFactor,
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

// findRequestRates returns the rates of the requests, or of the calls to one peer, that the gauge f summarizes. It
// returns nil if no metric counts them.
func (d *detector) findRequestRates(f *family) (rates changepoint.Series) {
	if !f.IsClient {
		return d.traffic
	}
	for _, other := range d.families {
		if other.IsClient && other.Class == semconv.ClassThroughput && other.Peer == f.Peer {
			if rates = d.buildRates(other); !d.isFallbackRate(other) {
				break
			}
		}
	}
	return rates
}

// countRequests estimates the number of requests in cell, from a result of findRequestRates.
func countRequests(rates changepoint.Series, cell int) float64 {
	if rates == nil || rates[cell].Weight == 0 {
		return assumedRequestCount
	}
	return rates[cell].Sum
}

// computeRequestSeverity returns the Severity of a shift of series, from a score of about 1 to 10.
func computeRequestSeverity(series changepoint.Series, shift *changepoint.Shift, score float64) float64 {
	score *= measureNovelty(series, shift)
	return maxRequestSeverity * score / (score + 2)
}

// measureNovelty returns the probability that shift belongs to the incident. Degradation that is complete in the first
// cell after a gap can be older.
func measureNovelty(series changepoint.Series, shift *changepoint.Shift) float64 {
	if !shift.HasOnset && series[shift.Cells.First].GetLevel()-shift.Baseline > 0.8*(shift.Current-shift.Baseline) {
		return 0.5
	}
	return 1
}

// rateFailures sets a Severity that grows mainly with the number of failures. An origin has at least as many as any
// one of its callers, although a small caller can have a higher share.
func rateFailures(symptom *detect.Symptom, shift *changepoint.Shift, shares changepoint.Series) {
	const minBaselineShare = 0.002
	excess := shift.Current - shift.Baseline
	size := math.Sqrt(portable.Log(1 + excess/(shift.Baseline+minBaselineShare)))
	symptom.Excess = float64(excess * shares.Sum(shift.Cells).Weight * measureNovelty(shares, shift))
	symptom.Severity = computeRequestSeverity(shares, shift, size*portable.Log(1+symptom.Excess)/math.Ln10)
}

// detectOutcomes tests the shares of the events of f whose labels state a failure or a rejection.
func (d *detector) detectOutcomes(f *family) {
	for _, outcome := range [...]semconv.Outcome{semconv.OutcomeFailed, semconv.OutcomeRejected} {
		if !f.hasOutcome(outcome) {
			continue
		}
		kind, test := detect.Failures, detect.FailureTest
		if outcome == semconv.OutcomeRejected {
			kind, test = detect.Rejections, detect.RejectionTest
		}
		shares := d.buildShares(f, outcome)
		shift := d.scan(f, shares, test)
		isDiluted := !shift.IsSignificant() && kind == detect.Failures && !f.IsClient && f.Instrument != semconv.Gauge
		if isDiluted {
			shift = d.scan(f, shares, dilutedFailureTest)
		}
		if shift.IsSignificant() {
			symptom := d.addSymptom(f, kind, shift, detect.MeasureShare, shares)
			symptom.Unit, symptom.IsOfBusiestInstance = detect.UnitRatio, isDiluted
			symptom.IsProvisional = symptom.IsProvisional || isDiluted
			symptom.IsAdditional = kind == detect.Rejections && f.hasInvalidRequests(shift.Cells) &&
				detect.AreAdditional(&shift, d.buildRates(f).ComputeRatio(&shift))
			rateFailures(symptom, &shift, shares)
		}
		if !shift.IsSignificant() || isDiluted {
			d.detectDilutedOutcome(f, kind, shares)
		}
	}
}

func (f *family) hasOutcome(outcome semconv.Outcome) bool {
	return slices.ContainsFunc(f.members, func(m member) bool { return m.outcome == outcome })
}

// hasInvalidRequests reports whether the labels of most rejections in cells state an invalid request.
func (f *family) hasInvalidRequests(cells changepoint.Interval) bool {
	var balance float64
	for _, m := range f.members {
		sign := -1.0
		if slices.ContainsFunc(m.Labels, func(label summary.Label) bool { return detect.IsInvalidRequest(label.Value) }) {
			sign = 1
		}
		for cell := cells.First; cell < cells.End && m.outcome == semconv.OutcomeRejected; cell++ {
			balance += float64(sign * m.countEvents(cell))
		}
	}
	return balance > 0
}

// detectFailures scans a metric that has only failures. They must be a noticeable share of the service's requests.
func (d *detector) detectFailures(f *family) {
	if f.isShareGauge() {
		d.detectFailureGauge(f)
		return
	} else if f.countAllEvents() == 0 {
		return
	}
	rates, requestRate := d.buildFailureRates(f), d.traffic.Sum(changepoint.Interval{End: len(d.traffic)}).GetLevel()
	test := detect.ErrorRateTest
	test.MinDifference = max(test.MinDifference, 2*detect.FailureTest.MinDifference*requestRate)
	test.IsEpisodic = test.MinDifference == detect.ErrorRateTest.MinDifference // Otherwise they must be a share of the requests.
	if test.IsSteady(rates) {
		return
	}
	// Without the requests, nothing bounds the events of a burst, such as that of clients that reconnect.
	test = test.WithInterval(2 * d.getInterval(f))
	shift := d.scan(f, rates, test)
	if shift.IsSignificant() {
		detect.DiscountDemand(&shift, d.getTrafficGrowth(&shift))
	}
	if !shift.IsSignificant() {
		return
	}
	shift.CanBeBurst = false
	measure := detect.MeasureRate
	if f.Instrument == semconv.Gauge {
		rates, measure = d.buildMeans(f)
	}
	d.addSymptom(f, detect.Failures, shift, measure, rates).Unit = detect.UnitPerSecond
}

// isShareGauge reports whether f is a gauge with the share of the requests that succeed, or that fail.
func (f *family) isShareGauge() bool {
	return f.Class == semconv.ClassSuccess || f.Class == semconv.ClassFailures && f.Instrument == semconv.Gauge && !f.IsNamedRate
}

// buildFailureRates returns the failures per second of f, for as many instances as d.traffic has. The points of a gauge
// are assumed to have the interval of a counter of the traffic.
func (d *detector) buildFailureRates(f *family) changepoint.Series {
	if f.Instrument != semconv.Gauge {
		return d.buildSparseRates(f)
	}
	rates, instanceCount := d.buildRates(f), 1.0
	if current := d.timeline.GetCurrent(); d.traffic != nil && d.trafficFamily.Instrument != semconv.Gauge {
		instanceCount = float64(f.sumCells(current).Count) * d.getInterval(d.trafficFamily).Seconds() / d.timeline.GetDuration(current).Seconds()
	}
	return d.mapLevels(rates, func(level float64) float64 { return level * max(instanceCount, 1) })
}

// detectFailureGauge tests a gauge with the share of requests that succeed, or that fail.
func (d *detector) detectFailureGauge(f *family) {
	shares, test := d.buildGaugeShares(f), detect.FailureTest
	test.IsFailureShare = false // The request counts of a gauge are estimates, too rough to select a healthy time.
	if shift := d.scan(f, shares, test); shift.IsSignificant() {
		values, measure := d.buildMeans(f)
		rateFailures(d.addSymptom(f, detect.Failures, shift, measure, values), &shift, shares)
	}
}

// buildGaugeShares returns the failed share of the requests that each cell of the gauge f summarizes.
func (d *detector) buildGaugeShares(f *family) changepoint.Series {
	values, _ := d.buildMeans(f)
	scale := f.Scale
	if scale == 0 {
		scale = guessShareScale(findMaxLevel(values), 1.5)
	}
	shares := d.mapLevels(values, func(level float64) float64 {
		share := min(max(scale*level, 0), 1)
		if f.Class == semconv.ClassSuccess {
			return 1 - share
		}
		return share
	})
	// The least share is that of at least one request.
	maxRequestCount := assumedRequestCount / 20.0
	for _, sample := range shares {
		if sample.Sum > 0 {
			maxRequestCount = max(maxRequestCount, 1/sample.GetLevel())
		}
	}
	rates := d.findRequestRates(f)
	for cell, sample := range shares {
		weight := min(sample.Weight, 1) * countRequests(rates, cell)
		if rates == nil {
			weight = min(weight, maxRequestCount)
		}
		shares[cell] = changepoint.Sample{Sum: sample.GetLevel() * weight, Weight: weight}
	}
	return shares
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
	f := d.trafficFamily
	if f == nil {
		return
	}
	rates := d.traffic
	shift := detect.DateLoss(d.timeline, d.scanPoints(f, rates, detect.LossTest, true))
	if !shift.IsSignificant() && !shift.CanBeChronic || !d.timeline.IsLasting(&shift) {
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
		symptom = d.addSymptom(f, detect.Throughput, detect.ScaleLoss(shift), measure, means)
	} else {
		symptom = d.addSymptom(f, detect.Throughput, detect.ScaleLoss(shift), detect.MeasureRate, rates)
		symptom.Unit = detect.UnitPerSecond
	}
	// Against a distant baseline, a lower rate that is not zero can be the time of day.
	symptom.NeedsOnset = !shift.HasOnset && shift.Current > 0 && (symptom.IsPartialLoss() || !d.timeline.IsSameTimeOfDay())
}

// detectSurge adds a rise of the requests, which is only an observation.
func (d *detector) detectSurge() {
	f := d.trafficFamily
	if f == nil {
		return
	}
	shift := d.scanPoints(f, d.traffic, detect.SurgeTest, true)
	if shift.IsSignificant() && f.Instrument == semconv.Gauge {
		means, measure := d.buildMeans(f)
		d.addSymptom(f, detect.Traffic, shift, measure, means)
	} else if shift.IsSignificant() {
		d.addSymptom(f, detect.Traffic, shift, detect.MeasureRate, d.traffic).Unit = detect.UnitPerSecond
	}
}
