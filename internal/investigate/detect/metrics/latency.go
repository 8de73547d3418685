package metrics

import (
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/portable"
	"github.com/epochstore/epochstore/internal/semconv"
)

// minSlowdown keeps the Severity of a symptom positive.
const minSlowdown = 0.1

// dilutedLatencyTest finds a rise that one slow instance of many can account for.
var dilutedLatencyTest = changepoint.Test{UnitVariance: 0.25, MinDifference: portable.Log(1.15), BurstFactor: detect.WarmUpFactor}

// getLatencyTest returns a test of logarithms, because latencies have a long tail and faults multiply them.
func getLatencyTest(f *family) changepoint.Test {
	if f.Quantile > 0.5 {
		return changepoint.Test{UnitVariance: 0.1 / (1 - f.Quantile), MinDifference: portable.Log(3), BurstFactor: detect.LongBurstFactor}
	}
	return changepoint.Test{UnitVariance: 0.25, MinDifference: portable.Log(detect.GroupLatencyRatio)}
}

// buildLogarithms returns the logarithms of the latencies of f, weighted by their requests.
func (d *detector) buildLogarithms(f *family) changepoint.Series {
	// maxCellWeight keeps the cells in which a slow service completes few requests from being outweighed.
	const maxCellWeight = 30
	means, _ := d.buildMeans(f)
	var rates changepoint.Series
	if f.Instrument == semconv.Gauge {
		rates = d.findRequestRates(f)
	}
	return d.buildSeries(func(cell int) (sum, weight float64) {
		if means[cell].Sum <= 0 { // A gauge is zero in an interval without requests.
			return 0, 0
		}
		weight = means[cell].Weight
		if f.Instrument == semconv.Gauge {
			weight = max(countRequests(rates, cell), 1)
		}
		weight = min(weight, maxCellWeight)
		return portable.Log(means[cell].GetLevel()) * weight, weight
	})
}

// buildSuccessShares returns the share of the requests of the latency f that succeed, or nil if no label states that.
func (d *detector) buildSuccessShares(f *family) changepoint.Series {
	if len(f.outcomeKeys) == 0 && !f.IsClient && d.trafficFamily != nil {
		f = d.trafficFamily
	}
	if len(f.outcomeKeys) == 0 {
		return nil
	}
	return d.buildShares(f, semconv.OutcomeOK)
}

// scanLatency returns the rise of logarithms, which are those of f. See detect.HasFewerFastFailures.
func (d *detector) scanLatency(f *family, logarithms changepoint.Series, test changepoint.Test) changepoint.Shift {
	test.SlowDeviation = detect.LatencyDrift * min(1, test.MinDifference/portable.Log(detect.GroupLatencyRatio))
	shift := d.scan(f, logarithms, test)
	if !shift.IsSignificant() {
		return shift
	}
	successShares := d.buildSuccessShares(f)
	if successShares == nil || !detect.HasFewerFastFailures(successShares, &shift) {
		return shift
	}
	return d.scan(f, d.buildSeries(func(cell int) (sum, weight float64) {
		share, sample := successShares[cell].GetLevel(), logarithms[cell]
		return (sample.GetLevel() - portable.Log(share)) * sample.Weight * share, sample.Weight * share
	}), test)
}

func (d *detector) detectLatency() {
	const minAddedSeconds = 0.005
	for _, f := range d.families {
		if f.Class != semconv.ClassLatency {
			continue
		}
		logarithms := d.buildLogarithms(f)
		shift := d.scanLatency(f, logarithms, getLatencyTest(f))
		isDiluted := !shift.IsSignificant() && !f.IsClient && f.Instrument != semconv.Gauge
		if isDiluted {
			shift = d.scanLatency(f, logarithms, dilutedLatencyTest)
		}
		if !shift.IsSignificant() ||
			f.IsTime && (portable.Exp(shift.Current)-portable.Exp(shift.Baseline))*f.Scale < minAddedSeconds {
			continue
		}
		means, measure := d.buildMeans(f)
		if isDiluted && means.ComputeRatio(&shift) <= 1 {
			continue // A slow instance would raise the mean of all.
		}
		symptom := d.addSymptom(f, detect.Latency, shift, measure, means)
		symptom.IsOfBusiestInstance, symptom.IsProvisional = isDiluted, symptom.IsProvisional || isDiluted
		symptom.Severity = computeRequestSeverity(logarithms, &shift, d.measureSlowdown(f, &shift))
		if d.traffic != nil && !f.IsClient {
			d.measureExtent(f, symptom, means)
		}
	}
}

// measureExtent sets the SlowedRate of a quantile, or the Excess of a mean. means are the levels of f.
func (d *detector) measureExtent(f *family, symptom *detect.Symptom, means changepoint.Series) {
	if f.Quantile > 0 {
		symptom.SlowedRate = (1 - f.Quantile) * d.traffic.Sum(symptom.BaselineCells).GetLevel()
		return
	}
	for cell := min(symptom.Cells.First, d.timeline.CurrentStart); cell < len(means); cell++ {
		if means[cell].Sum > 0 {
			symptom.Excess += float64((means[cell].GetLevel() - symptom.Baseline) * d.traffic[cell].Sum)
		}
	}
}

// measureSlowdown returns the logarithm of the factor by which the requests of f became slower. It is greatest at the
// origin, because each caller adds time of its own. A quantile stands for only some of the requests, so their mean is
// used if there is one, and otherwise the average over their quantiles.
func (d *detector) measureSlowdown(f *family, shift *changepoint.Shift) float64 {
	sum, count := shift.Current-shift.Baseline, 1.0
	for _, other := range d.families {
		if f.Quantile == 0 || other == f || other.Class != semconv.ClassLatency || other.IsClient != f.IsClient ||
			other.Peer != f.Peer {
			continue
		}
		logarithms := d.buildLogarithms(other)
		before, after := logarithms.Sum(shift.BaselineCells), logarithms.Sum(shift.Cells)
		if before.Weight == 0 || after.Weight == 0 {
			continue
		}
		slowdown := max(after.GetLevel()-before.GetLevel(), minSlowdown)
		if other.Quantile == 0 {
			return slowdown
		}
		sum, count = sum+slowdown, count+1
	}
	return sum / count
}

// discountTimeouts limits the Severity of failures to a quarter of that of a large slowdown at the same time.
// They are then mostly timeouts, which callers have more of than the origin.
func (d *detector) discountTimeouts() {
	const minFactor = 10
	for _, slowdown := range d.symptoms {
		if slowdown.Kind != detect.Latency || slowdown.Current < minFactor*slowdown.Baseline {
			continue
		}
		for index := range d.symptoms {
			failures := &d.symptoms[index]
			if failures.Kind == detect.Failures && failures.Cells.End > slowdown.Cells.First &&
				failures.Cells.First < slowdown.Cells.End {
				failures.Severity = min(failures.Severity, slowdown.Severity/4)
			}
		}
	}
}
