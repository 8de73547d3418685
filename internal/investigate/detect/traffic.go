package detect

import (
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/portable"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

const (
	throughputSeverity = 0.6
	// minAbsence is the time for which records must be missing.
	minAbsence = 30 * time.Second
)

// isMostlyLost reports whether shift is a fall to 1 / RateRatio or less. A gradual one counts by its final level.
func isMostlyLost(shift *changepoint.Shift) bool {
	return RateRatio*shift.Current <= shift.Baseline || shift.IsGradual && shift.Effect >= 1
}

// examineTraffic tests the request rate. A sharp fall is degradation, and a rise is an observation.
func (d *detector) examineTraffic() {
	symptom := Symptom{Service: d.findings.Service, Kind: Traffic, Signal: model.Traces, Unit: UnitPerSecond}
	symptom.IsInternal = d.findings.HasInternalRequests
	rates := d.fillRequestRates()
	drop := DateLoss(d.Timeline, d.scanLoss(rates))
	isPartial := !isMostlyLost(&drop)
	if drop.Effect > 0 { // Requests that were failed or rejected are no loss.
		getUnsuccessfulRate := func(cells changepoint.Interval) float64 {
			total := sumCells(d.requests, cells)
			return float64(total.FailureCount+total.RejectionCount) / rates.Sum(cells).Weight
		}
		drop.Discount(drop.Baseline - getUnsuccessfulRate(drop.BaselineCells) + getUnsuccessfulRate(drop.Cells))
	}
	// A time without records, and the partial cell after it, is no baseline for a rise.
	for cell := range rates {
		if !d.isActive(cell) || cell > 0 && !d.isActive(cell-1) {
			rates[cell] = changepoint.Sample{}
		}
	}
	d.examineSurge(symptom, rates)
	if drop.Effect >= 1 && drop.Z*drop.Z >= 2*ClearEvidence && drop.IsOngoing && d.hasPendingRequests(&drop) {
		symptom.Kind, symptom.IsProvisional, symptom.IsTooRecent = Throughput, true, true
		drop.SetEvidence(ClearEvidence)
		d.addSymptom(symptom, ScaleLoss(drop), throughputSeverity)
		return
	} else if !drop.IsSignificant() && !drop.CanBeChronic || isPartial && d.isWaitingForMessages(drop.Cells) {
		return
	}
	// Spans also stop when sampling changes or an exporter fails, so the other signals decide.
	other, witness, isKnown := d.compareOtherTraffic(&drop)
	const minMissingZ = 7
	if isKnown && 2*other.Current/other.Baseline >= 1+drop.Current/drop.Baseline {
		if drop.IsSignificant() && drop.Z >= minMissingZ &&
			(!isPartial || witness == model.Logs) { // Logs can be of other work.
			d.findings.MissingSpans = d.Timeline.GetTimes(drop.Cells)
		}
		return
	} else if isKnown {
		drop.LimitEvidence(ComputeMinEvidence(1) + other.Evidence)
	}
	symptom.Kind, symptom.IsProvisional = Throughput, !isKnown && d.endsInSilence(drop.Cells)
	// Against a distant baseline, a tenth of the rate can still be the time of day.
	symptom.NeedsOnset = !drop.HasOnset && drop.Current >= drop.Baseline/10 &&
		(isPartial || !d.Timeline.IsSameTimeOfDay())
	d.addSymptom(symptom, ScaleLoss(drop), throughputSeverity)
}

// endsInSilence reports whether the requests stop in cells. The last cells are also empty by chance if few requests go on.
func (d *detector) endsInSilence(cells changepoint.Interval) bool {
	cells.First = min(cells.First+1, cells.End-1) // The first can have requests from before the loss.
	active := cells
	for active.End > active.First && d.Summary.Requests[active.End-1].Count == 0 {
		active.End--
	}
	// At a constant rate, all requests are in the active cells with the probability activeShare^requestCount.
	const minRequestCount = 10
	requestCount := float64(sumCells(d.Summary.Requests, active).Count)
	activeShare := d.Timeline.GetDuration(active).Seconds() / d.Timeline.GetDuration(cells).Seconds()
	return active != cells && (requestCount < minRequestCount || -requestCount*portable.Log(activeShare) > changepoint.MinEvidence)
}

// scanLoss returns the clearest fall of rates. A long silence that has ended is no level with which remaining requests
// can be compared, so the second hypothesis omits it, and the cells at its edges, which it fills in part.
func (d *detector) scanLoss(rates changepoint.Series) changepoint.Shift {
	drop := d.Timeline.Scan(rates, LossTest)
	var activeRates changepoint.Series
	for cell, first := 0, 0; cell <= min(d.Timeline.CurrentStart, len(rates)-1); cell++ {
		if !d.isActive(cell) {
			continue
		}
		if first > 0 && first < cell && d.Timeline.GetDuration(changepoint.Interval{First: first, End: cell}) >= time.Hour {
			if activeRates == nil {
				activeRates = slices.Clone(rates)
			}
			clear(activeRates[first-1 : cell+1])
		}
		first = cell + 1
	}
	if activeRates != nil {
		if other := d.Timeline.Scan(activeRates, LossTest); other.Current > 0 && other.IsClearerThan(&drop) {
			return other
		}
	}
	return drop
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
		requests := &d.requests[cell]
		requestCounts[cell] = requests.Count
		if cell >= drop.BaselineCells.First && cell < drop.BaselineCells.End {
			baselineMicros.Sum += float64(requests.DurationMicros)
			baselineMicros.Weight += float64(requests.Count)
		}
	}
	last := &d.requests[drop.Cells.End-1]
	if last.Count > 0 &&
		float64(last.DurationMicros/last.Count)-baselineMicros.GetLevel() >= float64(duration.Microseconds())/3 {
		return true
	}
	return slices.ContainsFunc(d.Summary.Operations, func(operation summary.Operation) bool {
		callCounts := listSpanCounts(operation.Cells)
		return operation.Role == semconv.RoleOutbound &&
			d.findLink(callCounts, [][]int64{requestCounts}, drop.BaselineCells).correlation >= minCorrelation &&
			d.getRate(callCounts, drop.Cells) >= minCallShare*d.getRate(callCounts, drop.BaselineCells)
	})
}

// DateLoss returns drop, which is a shift of LossTest. Demand also varies by a third, so a partial loss keeps its onset
// only if short cells show it, after enough data to show how the level varies.
func DateLoss(timeline *changepoint.Timeline, drop changepoint.Shift) changepoint.Shift {
	const minBaselineDuration, maxOnsetNanos = 4 * time.Minute, int64(10 * time.Minute)
	if !isMostlyLost(&drop) {
		onset := timeline.GetOnsetTimes(drop.Cells.First)
		drop.HasOnset = drop.HasOnset && onset.End-onset.Start <= maxOnsetNanos &&
			timeline.GetDuration(drop.BaselineCells) > minBaselineDuration
	}
	drop.CanBeBurst = false // The last records are often late.
	return drop
}

// ScaleLoss returns a shift of LossTest with an Effect of 1 for any partial loss, for its severity.
func ScaleLoss(drop changepoint.Shift) changepoint.Shift {
	drop.Effect = max(1, (1-drop.Current/drop.Baseline)/(1-1/RateRatio))
	return drop
}

// fillRequestRates returns the requests per second before sampling, from the first record of the service.
func (d *detector) fillRequestRates() changepoint.Series {
	samplingProbability := 1.0
	return d.fillSeries(func(cell int) (float64, float64) {
		requests := &d.requests[cell]
		// The silence of a whole service counts whatever its coverage, but only as a provisional symptom.
		isSilent := d.Timeline.Cells[cell].Start >= d.findings.Extent.End &&
			d.Timeline.Cells[cell].End <= d.ObservedTimes.End
		isPartial := cell > 0 && d.Timeline.Cells[cell].Start == d.findings.Extent.Start
		if !d.isDelivered(model.Traces, cell) && !isSilent || isPartial || d.Timeline.Cells[cell].End <= d.findings.Extent.Start {
			return 0, 0
		}
		if requests.Count > 0 {
			samplingProbability = float64(requests.Count) / requests.GetAdjustedCount()
		}
		return float64(requests.Count), d.Timeline.GetSeconds(cell) * samplingProbability
	})
}

// compareOtherTraffic compares the request counters, or else the logs, during drop with their baseline. The result is
// unknown if the service has neither, or if it sends nothing at all during drop.
func (d *detector) compareOtherTraffic(
	drop *changepoint.Shift,
) (other changepoint.Shift, signal model.Signal, isKnown bool) {
	if d.findings.Extent.End <= d.Timeline.Cells[drop.Cells.First].End {
		return other, signal, false
	}
	logs := d.fillSeries(func(cell int) (float64, float64) {
		if !d.isDelivered(model.Logs, cell) || !d.isActive(cell) {
			return 0, 0
		}
		return float64(d.Summary.Activity[cell].LogCount), d.Timeline.GetSeconds(cell)
	})
	// Records below minRateRatio of the request rate do not measure requests.
	const minRateRatio = 0.1
	for _, source := range [...]struct {
		signal model.Signal
		rates  changepoint.Series
	}{{model.Metrics, d.GetMetricTraffic()}, {model.Logs, logs}} {
		if source.rates == nil {
			continue
		}
		before, after := source.rates.Sum(drop.BaselineCells), source.rates.Sum(drop.Cells)
		if before.GetLevel() > minRateRatio*drop.Baseline && after.Weight > 0 {
			// Counters include the probes, which go on.
			probeShare := 1 - float64(sumCells(d.requests, drop.BaselineCells).Count)/float64(sumCells(d.Summary.Requests, drop.BaselineCells).Count)
			other = changepoint.CompareSamples(before, after, LossTest)
			probeRate := float64(probeShare * other.Baseline)
			other.Baseline, other.Current = other.Baseline-probeRate, other.Current-probeRate
			return other, source.signal, true
		}
	}
	return other, signal, false
}

// examineCallRatio tests the number of calls to one peer for each request.
func (d *detector) examineCallRatio(symptom Symptom, cells []summary.SpanCell) {
	symptom.Service, symptom.Kind, symptom.Unit = d.findings.Service, Traffic, UnitPerRequest
	ratios := d.fillSeries(func(cell int) (float64, float64) {
		return float64(cells[cell].Count), float64(d.requests[cell].Count)
	})
	d.examineSurge(symptom, ratios)
}

// examineSurge adds the rise of series as an observation. A level that it has had before, as before an outage, counts
// only if the requests were degraded then.
func (d *detector) examineSurge(observation Symptom, series changepoint.Series) {
	if d.Summary.Operations == nil {
		return // Only the details supply observations.
	}
	test := SurgeTest
	test.RecurrenceEvidence = ClearEvidence
	observation.Shift = d.Timeline.Scan(series, test)
	if observation.IsSignificant() && (!observation.CanBeChronic || d.wasOverloaded(series, &observation.Shift)) {
		d.findings.Observations = append(d.findings.Observations, observation)
	}
}

// HasMoreFailures reports whether the share of failed requests has clearly risen from baseline to current.
func HasMoreFailures(baseline, current changepoint.Sample) bool {
	shift := changepoint.CompareSamples(baseline, current, FailureTest)
	return shift.Effect >= 1 && shift.Evidence >= ClearEvidence/2
}

// wasOverloaded reports whether, before the rise shift of series, the requests were worse at its level than below it.
func (d *detector) wasOverloaded(series changepoint.Series, shift *changepoint.Shift) bool {
	var levels, failures [2]changepoint.Sample // Below the level of shift, and at it.
	for cell, requests := range d.requests[:shift.Cells.First] {
		index := 0
		if 2*series[cell].GetLevel() > shift.Baseline+shift.Current {
			index = 1
		}
		levels[index].Sum += float64(requests.LevelSum)
		failures[index].Sum += float64(requests.FailureCount + requests.RejectionCount)
		levels[index].Weight += float64(requests.Count)
		failures[index].Weight = levels[index].Weight
	}
	getMillis := func(index int) float64 { return getLevelMillis(levels[index].GetLevel()) }
	return HasMoreFailures(failures[0], failures[1]) || !HasMoreFailures(failures[1], failures[0]) &&
		getMillis(1) >= getDegradedMillis(getMillis(0))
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
	// A cell that is longer than the silence does not show whether points a minute apart leave such gaps.
	if duration < time.Minute && silence.First > 0 && d.Timeline.GetSeconds(silence.First-1) > duration.Seconds() {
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
	// The points of several instances can come close together, once in a long interval.
	if cellCount >= minCellCount && (d.Timeline.GetDuration(baseline) >= min(2*duration, maxAge/2) ||
		d.Timeline.Cells[baseline.First].Start <= d.findings.Extent.Start) {
		// Points are periodic, so their absence is no chance.
		shift := ScaleLoss(changepoint.Shift{
			Cells: silence, BaselineCells: baseline, OnsetCells: changepoint.Interval{First: silence.First, End: silence.First + 1},
			Baseline: rates.Sum(baseline).GetLevel(), IsOngoing: true, HasOnset: true,
		})
		shift.SetEvidence(2 * ClearEvidence)
		d.addSymptom(Symptom{Kind: Throughput, Signal: model.Metrics, Unit: UnitPerSecond, IsProvisional: true},
			shift, requestSeverity)
	}
}

// AreAdditional reports whether the requests that shift, which is that of their share, has gained are additional ones.
// demandRatio is the rate of all requests relative to the baseline. It must have risen by more than demand varies.
func AreAdditional(shift *changepoint.Shift, demandRatio float64) bool {
	addedShare := float64(demandRatio*shift.Current) - shift.Baseline
	return addedShare >= 1-1/partialLossRatio && 2*math.Abs(demandRatio-1-addedShare) < addedShare &&
		!HaveDisplacedSuccesses(shift.Baseline, shift.Current, demandRatio)
}

// HaveDisplacedSuccesses reports whether the rise of a share of bad requests has cost many successful ones.
func HaveDisplacedSuccesses(usualShare, currentShare, demandRatio float64) bool {
	return computeUsualLoss((1-currentShare)/(1-usualShare), demandRatio) >= RejectionTest.MaxDifference
}

// KeepsSuccesses reports whether an operation with the given shares of bad outcomes succeeds about as often as before.
// The name of one that never succeeds, such as that of requests without a route, only restates their outcome.
func KeepsSuccesses(baseline, current changepoint.Sample) bool {
	return baseline.Sum < baseline.Weight && shareRatio*(1-current.GetLevel()) > 1-baseline.GetLevel()
}

// HaveDisplacedOperations reports whether new operations, which have newShare of the requests, have replaced many
// others.
func HaveDisplacedOperations(newShare, demandRatio float64) bool {
	return computeUsualLoss(1-newShare, demandRatio) >= 1-1/partialLossRatio
}

// computeUsualLoss returns the share of the usual requests that others have replaced. usualShareRatio is their share
// relative to the baseline, and demandRatio the rate of all requests. A hypothesis of added requests, such as a
// crawler, a busier route or a new operation, predicts that the usual ones keep their rate.
func computeUsualLoss(usualShareRatio, demandRatio float64) float64 {
	return 1 - float64(usualShareRatio*max(demandRatio, 1))
}

// IsInvalidRequest reports whether httpStatus rejects a request for what it is, unlike a decline or a rate limit.
func IsInvalidRequest(httpStatus string) bool {
	return slices.Contains([]int64{
		http.StatusBadRequest, http.StatusUnauthorized, http.StatusForbidden, http.StatusNotFound, http.StatusMethodNotAllowed,
	}, semconv.ParseHTTPStatus([]byte(httpStatus)))
}
