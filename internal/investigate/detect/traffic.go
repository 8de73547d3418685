package detect

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

const (
	throughputSeverity = 0.6
	// minAbsence is the time for which records must be missing.
	minAbsence = 30 * time.Second
)

var (
	dropTest        = changepoint.Test{Distribution: changepoint.Poisson, IsDecrease: true, MinRatio: 3}
	partialDropTest = changepoint.Test{Distribution: changepoint.Poisson, IsDecrease: true, MinRatio: 1.5}
	surgeTest       = changepoint.Test{Distribution: changepoint.Poisson, MinRatio: 1.7}
	callRatioTest   = changepoint.Test{Distribution: changepoint.Poisson, MinRatio: 1.7}
)

// examineTraffic tests the request rate. A sharp fall is harm, and a rise is an observation.
func (d *detector) examineTraffic() {
	symptom := Symptom{Service: d.findings.Service, Kind: Traffic, Signal: model.Traces, Unit: UnitPerSecond}
	symptom.IsInternal = d.findings.HasInternalRequests
	rates := d.fillRequestRates()
	drop, isPartial := FindLostRequests(d.Timeline, rates)
	isHarm := drop.IsSignificant() && !d.isHarmlessLoss(rates, &drop)
	// A time without records, and the partial cell after it, is no baseline for a rise.
	for cell := range rates {
		if !d.isActive(cell) || cell > 0 && !d.isActive(cell-1) {
			rates[cell] = changepoint.Sample{}
		}
	}
	surge, observation := d.Timeline.FindShift(rates, surgeTest), symptom
	observation.IsGradual = d.Timeline.IsGradual(rates, &surge)
	d.addObservation(observation, rates, surge)
	if !isHarm || d.Timeline.GetDuration(drop.Cells) < d.Timeline.LimitDuration(minAbsence) ||
		isPartial && d.isWaitingForMessages(drop.Cells) {
		return
	}
	// Spans also stop when sampling changes or an exporter fails, so the other signals decide.
	remainingShare, isKnown := d.measureOtherTraffic(&drop)
	const minUnchangedShare, minMissingZ = 0.7, 7
	if isKnown && remainingShare >= max(minUnchangedShare, (1+drop.Current/drop.Baseline)/2) {
		if drop.Z >= minMissingZ && !isPartial {
			d.findings.MissingSpans = d.Timeline.GetTimes(drop.Cells)
		}
		return
	}
	symptom.Kind, symptom.IsProvisional = Throughput, !isKnown && d.Summary.Requests[drop.Cells.End-1].Count == 0
	// Against a distant baseline, a tenth of the rate can still be the time of day.
	symptom.NeedsOnset = !drop.HasOnset && drop.Current >= drop.Baseline/10 &&
		(isPartial || !d.Timeline.IsSameTimeOfDay())
	if drop.IsOngoing && d.hasPendingRequests(&drop) {
		symptom.IsProvisional, symptom.IsTooRecent = true, true
	}
	d.addSymptom(symptom, drop, throughputSeverity)
}

// isWaitingForMessages reports whether the service spends most of cells in blocking receives. It then processes all
// that arrives.
func (d *detector) isWaitingForMessages(cells changepoint.Interval) bool {
	var waitMicros int64
	for _, operation := range d.Summary.Operations {
		for cell := cells.First; cell < cells.End && operation.Role == semconv.RoleReceive; cell++ {
			waitMicros += operation.Cells[cell].DurationMicros
		}
	}
	return d.findings.IsConsumer && 2*waitMicros > d.Timeline.GetDuration(cells).Microseconds()
}

// hasPendingRequests reports whether the requests that are missing during drop have started, and have not ended yet.
// The first of them have then taken much of that time, or a call that each of them makes goes on as before.
func (d *detector) hasPendingRequests(drop *changepoint.Shift) bool {
	const maxPendingDuration, minCorrelation, minCallShare = 5 * time.Minute, 0.8, 0.85
	duration := d.Timeline.GetDuration(drop.Cells)
	if duration > maxPendingDuration {
		return false
	}
	requestCounts, baselineMicros := make([]int64, len(d.series)), changepoint.Sample{}
	for cell := range requestCounts {
		requests := &d.Summary.Requests[cell]
		requestCounts[cell] = requests.Count
		if cell >= drop.BaselineCells.First && cell < drop.BaselineCells.End {
			baselineMicros.Sum += float64(requests.DurationMicros)
			baselineMicros.Weight += float64(requests.Count)
		}
	}
	last := &d.Summary.Requests[drop.Cells.End-1]
	if last.Count > 0 &&
		float64(last.DurationMicros/last.Count)-baselineMicros.GetLevel() >= float64(duration.Microseconds())/3 {
		return true
	}
	return slices.ContainsFunc(d.Summary.Operations, func(operation summary.Operation) bool {
		callCounts := make([]int64, len(d.series))
		for cell := range callCounts {
			callCounts[cell] = operation.Cells[cell].Count
		}
		_, correlation := findCorrelatedSeries(callCounts, [][]int64{requestCounts}, d.selectEqualCells(drop.BaselineCells))
		return operation.Role == semconv.RoleOutbound && correlation >= minCorrelation &&
			d.getRate(callCounts, drop.Cells) >= minCallShare*d.getRate(callCounts, drop.BaselineCells)
	})
}

// FindLostRequests returns a fall of rates to a third or, with isPartial, by a third. Demand also varies by a third, so
// a partial loss must last a minute, and has an onset only if it is a step.
func FindLostRequests(timeline *changepoint.Timeline, rates changepoint.Series) (_ changepoint.Shift, isPartial bool) {
	drop := timeline.FindShift(rates, dropTest)
	if !drop.IsSignificant() {
		partialDrop := findPartialLoss(timeline, rates)
		if !partialDrop.IsSignificant() {
			return drop, false
		}
		return partialDrop, true
	}
	const maxSurgeRatio = 6 // A larger fall is more likely the relapse of a long outage.
	usualRate := timeline.FindEarlierLevel(rates, &drop, 0.5)
	if timeline.IsOpen && usualRate > 0 && partialDropTest.MinRatio*drop.Current > usualRate &&
		maxSurgeRatio*drop.Current >= drop.Baseline {
		return changepoint.Shift{}, false // A surge has ended.
	}
	return drop, false
}

// findPartialLoss returns the fall of rates by a third, or a zero Shift.
func findPartialLoss(timeline *changepoint.Timeline, rates changepoint.Series) changepoint.Shift {
	drop := timeline.FindShift(rates, partialDropTest)
	if isDiluted(timeline, &drop) {
		drop.Strength, drop.Effect, drop.HasOnset = 1, 1, false
		return drop
	}
	if !drop.IsSignificant() || drop.Current < drop.Baseline/10 ||
		timeline.GetDuration(drop.Cells) < timeline.LimitDuration(time.Minute) {
		return changepoint.Shift{}
	}
	drop.HasOnset = timeline.IsStep(rates, partialDropTest, &drop)
	drop.Effect = min(drop.Effect, 1) // Its severity is on the scale of any other loss.
	return drop
}

// isDiluted reports whether drop can be significant once the long cell at its onset is read in shorter ones.
func isDiluted(timeline *changepoint.Timeline, drop *changepoint.Shift) bool {
	const minEffect, maxAge = 0.6, 4 * time.Hour
	if !timeline.IsOpen || drop.IsSignificant() || drop.Effect < minEffect || !drop.IsOngoing {
		return false
	}
	onset := timeline.GetOnsetTimes(drop.Cells.First)
	return time.Duration(onset.End-onset.Start) >= time.Hour && timeline.GetDuration(drop.Cells) <= maxAge
}

// fillRequestRates returns the requests per second before sampling, from the first record of the service.
func (d *detector) fillRequestRates() changepoint.Series {
	samplingProbability := 1.0
	return d.fillSeries(func(cell int) (float64, float64) {
		requests := &d.Summary.Requests[cell]
		// The silence of a whole service counts whatever its coverage, but only as a provisional symptom.
		isSilent := d.Timeline.Cells[cell].Start >= d.findings.Extent.End &&
			d.Timeline.Cells[cell].End <= d.ObservedTimes.End
		if !d.isDelivered(model.Traces, cell) && !isSilent || d.Timeline.Cells[cell].End <= d.findings.Extent.Start {
			return 0, 0
		}
		if requests.Count > 0 {
			samplingProbability = float64(requests.Count) / requests.GetAdjustedCount()
		}
		return float64(requests.Count), d.Timeline.GetSeconds(cell) * samplingProbability
	})
}

// measureOtherTraffic returns the ratio of the request counters, or else the logs, during drop to their baseline. That
// is unknown if the service has neither, or if it sends nothing at all during drop.
func (d *detector) measureOtherTraffic(drop *changepoint.Shift) (remainingShare float64, isKnown bool) {
	if d.findings.Extent.End <= d.Timeline.Cells[drop.Cells.First].End {
		return 0, false
	}
	logs := d.fillSeries(func(cell int) (float64, float64) {
		if !d.isDelivered(model.Logs, cell) || !d.isActive(cell) {
			return 0, 0
		}
		return float64(d.Summary.Activity[cell].LogCount), d.Timeline.GetSeconds(cell)
	})
	// A log rate below minRateRatio of the request rate does not measure requests.
	const minRateRatio = 0.1
	for _, series := range [...]changepoint.Series{d.GetMetricTraffic(), logs} {
		if series == nil {
			continue
		}
		before, after := series.Sum(drop.BaselineCells), series.Sum(drop.Cells)
		if before.GetLevel() > minRateRatio*drop.Baseline && after.Weight > 0 {
			return after.GetLevel() / before.GetLevel(), true
		}
	}
	return 0, false
}

// examineCallRatio tests the number of calls to one peer for each request.
func (d *detector) examineCallRatio(symptom Symptom, cells []summary.SpanCell) {
	symptom.Service, symptom.Kind, symptom.Unit = d.findings.Service, Traffic, UnitPerRequest
	ratios := d.fillSeries(func(cell int) (float64, float64) {
		return float64(cells[cell].Count), float64(d.Summary.Requests[cell].Count)
	})
	d.addObservation(symptom, ratios, d.Timeline.FindShift(ratios, callRatioTest))
}

// addObservation adds the significant rise shift of series, unless it only returns to the median of the time before
// it, as at the end of an outage, and that level did no harm.
func (d *detector) addObservation(observation Symptom, series changepoint.Series, shift changepoint.Shift) {
	const maxUsualRatio = 1.25
	if !shift.IsSignificant() ||
		d.Timeline.IsOpen && shift.Current < maxUsualRatio*d.Timeline.FindEarlierLevel(series, &shift, 0.5) &&
			!d.wasOverloaded(series, &shift) {
		return
	}
	observation.Shift = shift
	d.findings.Observations = append(d.findings.Observations, observation)
}

// wasOverloaded reports whether, before the rise shift of series, the requests were worse at its level than below it.
func (d *detector) wasOverloaded(series changepoint.Series, shift *changepoint.Shift) bool {
	var levels, failures [2]changepoint.Sample // Below the level of shift, and at it.
	for cell, requests := range d.Summary.Requests[:shift.Cells.First] {
		index := 0
		if 2*series[cell].GetLevel() > shift.Baseline+shift.Current {
			index = 1
		}
		levels[index].Sum += float64(requests.LevelSum)
		failures[index].Sum += float64(requests.FailureCount + requests.RejectionCount)
		levels[index].Weight += float64(requests.Count)
		failures[index].Weight = levels[index].Weight
	}
	getMillis := func(index int) float64 { return summary.GetLevelNanos(levels[index].GetLevel()) / 1e6 }
	return HasMoreFailures(failures[0], failures[1]) || !HasMoreFailures(failures[1], failures[0]) &&
		isHarmfulDelay(&changepoint.Shift{Baseline: getMillis(0), Current: getMillis(1)})
}

// examineSilence adds a provisional symptom if a service without spans has recently stopped its regular metric points.
func (d *detector) examineSilence() {
	const minMissedCount, minCellCount, maxAge = 3, 4, 30 * time.Minute
	all := changepoint.Interval{End: d.Timeline.FindCell(d.Timeline.GetCurrent(), d.ObservedTimes.End)}
	silence := changepoint.Interval{First: d.Timeline.FindCell(all, d.findings.Extent.End), End: all.End}
	duration := d.Timeline.GetDuration(silence)
	if all.End == d.Timeline.CurrentStart || duration < minAbsence ||
		duration > maxAge && silence.First < d.Timeline.CurrentStart {
		return
	}
	rates := d.fillSeries(func(cell int) (float64, float64) {
		if d.Timeline.Cells[cell].End <= d.findings.Extent.Start {
			return 0, 0
		}
		return float64(d.Summary.Activity[cell].PointCount), d.Timeline.GetSeconds(cell)
	})
	// The baseline has no gap that is comparable to the silence.
	baseline, cellCount := changepoint.Interval{First: silence.First, End: silence.First}, 0
	for cell := silence.First - 1; cell >= 0 && d.Timeline.GetDuration(baseline) < maxAge; cell-- {
		if minMissedCount*(d.Timeline.Cells[baseline.First].Start-d.Timeline.Cells[cell].End) >= int64(duration) {
			break
		} else if rates[cell].Sum > 0 {
			baseline.First, cellCount = cell, cellCount+1
		}
	}
	shift := d.Timeline.MeasureShift(rates, dropTest,
		&changepoint.Shift{Cells: silence, BaselineCells: baseline, IsOngoing: true, HasOnset: true})
	if cellCount >= minCellCount {
		shift.Strength = shift.Effect // Points are periodic, so the variance between cells is no noise.
		d.addSymptom(Symptom{Kind: Throughput, Signal: model.Metrics, Unit: UnitPerSecond, IsProvisional: true},
			shift, failureSeverity)
	}
}
