package detect

import (
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/portable"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// The units of symptoms other than metrics.
const (
	UnitRatio      = "ratio"
	UnitMillis     = "ms"
	UnitPerSecond  = "1/s"
	UnitPerRequest = "1/request"
)

// The greatest severities of the degradation that spans show.
const (
	requestSeverity   = 1.0
	rejectionSeverity = 0.8
	// callSeverityFactor applies to calls, whose failure the caller may tolerate.
	callSeverityFactor = 0.7
)

// stratum is spans that are scanned together.
type stratum struct {
	Symptom // Identifies them.
	cells   []summary.SpanCell
	// peerCount is the number of strata among which this one was searched.
	peerCount int
	// operations are those whose sum is cells, if there are several.
	operations []summary.Operation
}

// spanSum returns one sum of a cell.
type spanSum func(*summary.SpanCell) int64

func getFailureCount(cell *summary.SpanCell) int64   { return cell.FailureCount }
func getRejectionCount(cell *summary.SpanCell) int64 { return cell.RejectionCount }
func getExtraWeight(cell *summary.SpanCell) int64    { return cell.ExtraWeight }
func getLevelSum(cell *summary.SpanCell) int64       { return cell.LevelSum }
func getDurationMicros(cell *summary.SpanCell) int64 { return cell.DurationMicros }

// separateProbes sets d.requests, d.operations and d.probes.
func (d *detector) separateProbes() {
	d.requests = d.Summary.Requests
	for _, operation := range d.Summary.Operations {
		if operation.Role != semconv.RoleEntry {
			continue
		}
		d.findings.IsConsumer = d.findings.IsConsumer || operation.Kind == semconv.KindConsumer
		if semconv.IsProbe(operation.Name) {
			d.probes = append(d.probes, operation)
		} else {
			d.operations = append(d.operations, operation)
		}
	}
	if len(d.operations) == 0 {
		d.operations, d.probes = d.probes, d.operations
	}
	if len(d.probes) == 0 {
		return
	}
	d.requestBuffer = append(d.requestBuffer[:0], d.requests...)
	d.requests = d.requestBuffer
	for _, probe := range d.probes {
		for cell := range d.requests {
			d.requests[cell].Subtract(&probe.Cells[cell])
		}
	}
}

// RemoveProbes returns the requests of rollups and their operations without the probes, unless it has no others.
func RemoveProbes(rollups *summary.Summary) ([]summary.SpanCell, []summary.Operation) {
	d := detector{Input: Input{Summary: rollups}}
	d.separateProbes()
	return d.requests, d.operations
}

// examineSpans scans all requests together, each operation, each probe, and the calls to each peer.
func (d *detector) examineSpans() {
	d.findings.HasInternalRequests = d.hasInternalRequests()
	requests := stratum{Symptom: Symptom{Signal: model.Traces, IsInternal: d.findings.HasInternalRequests}, cells: d.requests}
	if len(d.operations) > 1 {
		requests.operations = d.operations
	}
	d.examineOutcomes(&requests)
	d.examineLatency(&requests)
	requests.operations, requests.peerCount = nil, len(d.operations)
	for _, operation := range d.operations {
		// The only operation has the series of all requests.
		if !operation.IsOverflow && (len(d.operations) > 1 || len(d.findings.Symptoms) > 0) {
			requests.Name, requests.IsInternal = operation.Name, operation.Kind == semconv.KindInternal
			requests.cells = operation.Cells
			d.examineOutcomes(&requests)
			d.examineLatency(&requests)
		}
	}
	for _, probe := range d.probes {
		// An instance fails its probes while it starts or stops, so most of them must fail.
		test := changepoint.Test{Distribution: changepoint.Binomial, MinDifference: 0.5, BurstFactor: WarmUpFactor}
		requests.Name, requests.cells, requests.peerCount = probe.Name, probe.Cells, len(d.probes)
		d.examineShare(&requests, Failures, test, callSeverityFactor*requestSeverity)
	}
	d.examinePeers()
}

func (d *detector) examinePeers() {
	calls := stratum{Symptom: Symptom{Signal: model.Traces, IsOutbound: true}, cells: d.Summary.Calls}
	if !d.findings.HasCalls {
		return
	} else if d.Summary.Operations == nil {
		d.examineCalls(&calls)
		return
	}
	var peers []string
	for _, operation := range d.Summary.Operations {
		if operation.Role == semconv.RoleOutbound && !slices.Contains(peers, operation.Peer.Name) {
			peers = append(peers, operation.Peer.Name)
		}
	}
	d.findings.HasUnnamedCalls, calls.peerCount = slices.Contains(peers, ""), len(peers)
	for _, calls.Peer = range peers {
		calls.cells = d.sumCalls(calls.Peer, &d.summedCalls)
		d.examineCalls(&calls)
		d.examineCallRatio(calls.Symptom, calls.cells)
	}
	d.examineOwnEscalations()
}

// examineCalls scans outbound spans. Slow calls are degradation by themselves only in a service without requests.
func (d *detector) examineCalls(calls *stratum) {
	d.examineOutcomes(calls)
	if !hasSpans(d.requests) {
		d.examineLatency(calls)
		return
	}
	// The other time of the requests, or those that fail early, can hide the delay of a call.
	if d.Summary.Operations != nil && !slices.ContainsFunc(d.findings.Symptoms, func(other Symptom) bool {
		return other.Kind == Latency && !other.IsProvisional && other.Evidence >= ClearEvidence
	}) {
		d.examineCallLatency(calls)
	}
}

// examineCallLatency adds the delay of calls.
func (d *detector) examineCallLatency(calls *stratum) {
	symptom := d.measureCallDelay(calls)
	if symptom.Peer != "" && isLargeDelay(&symptom.Shift) && symptom.Evidence < ClearEvidence {
		d.findings.SuspectPeers = append(d.findings.SuspectPeers, SuspectPeer{symptom.Peer, Latency})
	}
	d.addSymptom(symptom, symptom.Shift, requestSeverity)
}

func isLargeDelay(shift *changepoint.Shift) bool {
	return shift.Effect >= 1 && shift.Current >= GroupLatencyRatio*shift.Baseline
}

// measureCallDelay returns a symptom that is provisional unless it is large, and either the requests
// have slowed down with it, or the calls to other peers have not.
func (d *detector) measureCallDelay(calls *stratum) Symptom {
	// As for requests, degradedRatio suffices for a brief call.
	usualMillis := getLevelMillis(sumField(calls.cells, changepoint.Interval{End: d.Timeline.CurrentStart}, getLevelSum).GetLevel())
	floorMillis := min(degradedMillis/2, getDegradedMillis(usualMillis)-float64(latencyRatio*usualMillis))
	symptom, shift := calls.Symptom, d.scanDurations(calls, floorMillis, LatencyDrift)
	symptom.Kind, symptom.Unit, symptom.IsProvisional, symptom.Shift = Latency, UnitMillis, true, shift
	if isLargeDelay(&shift) {
		if d.areOtherCallsSteady(calls, &shift) { // They share most of the drift.
			symptom.IsProvisional, shift = false, d.scanDurations(calls, floorMillis, LatencyDrift/2)
		}
		for _, requests := range d.findings.Symptoms {
			if requests.Kind == Latency && !requests.IsOutbound && requests.IsSignificant() && shift.IsSignificant() &&
				shift.MaxEvidence >= ClearEvidence && requests.startsWith(&symptom) {
				symptom.IsProvisional, shift.Evidence = false, max(shift.Evidence, requests.Evidence)
			}
		}
	}
	symptom.BadRate, shift.CanBeBurst = d.getSpanRate(calls.cells, &shift), false
	symptom.Shift = shift
	return symptom
}

// areOtherCallsSteady reports whether the service makes more calls to other peers during shift, as fast as before.
func (d *detector) areOtherCallsSteady(calls *stratum, shift *changepoint.Shift) bool {
	levels := subtractLevels(d.series, d.Summary.Calls, calls.cells)
	before, after := levels.Sum(shift.BaselineCells), levels.Sum(shift.Cells)
	return after.Weight >= sumField(calls.cells, shift.Cells, getLevelSum).Weight &&
		after.GetLevel()-before.GetLevel() < 2*LatencyDrift*levelsPerLog
}

// subtractLevels fills series with the summary.GetLevel of the spans of all that are not in part, and returns it.
func subtractLevels(series changepoint.Series, all, part []summary.SpanCell) changepoint.Series {
	clear(series)
	for cell := range series {
		if count := all[cell].Count - part[cell].Count; count > 0 {
			series[cell] = changepoint.Sample{Sum: float64(all[cell].LevelSum - part[cell].LevelSum), Weight: float64(count)}
		}
	}
	return series
}

// getCallFailureTest applies to a service with requests. Fewer failed calls matter only if those fail too.
func getCallFailureTest() changepoint.Test {
	test := FailureTest
	test.MinDifference = outageShare
	return test
}

func (d *detector) examineOutcomes(spans *stratum) {
	factor, test := 1.0, FailureTest
	if spans.IsOutbound {
		factor = callSeverityFactor
		if hasSpans(d.requests) {
			test = getCallFailureTest()
		}
	}
	d.examineShare(spans, Failures, test, factor*requestSeverity)
	d.examineShare(spans, Rejections, RejectionTest, factor*rejectionSeverity)
}

// fillMeans returns the mean of getSum over the spans of cells.
func (d *detector) fillMeans(cells []summary.SpanCell, getSum spanSum) changepoint.Series {
	for cell := range d.series {
		d.series[cell] = changepoint.Sample{Sum: float64(getSum(&cells[cell])), Weight: float64(cells[cell].Count)}
	}
	return d.series
}

// examineShare scans the share of spans that have the outcome of kind, which is Failures or Rejections.
func (d *detector) examineShare(spans *stratum, kind Kind, test changepoint.Test, maxSeverity float64) {
	getCount := getFailureCount
	if spans.Kind = kind; kind == Rejections {
		getCount = getRejectionCount
	}
	shares := d.fillMeans(spans.cells, getCount)
	// The few failed calls of several callers can add up, and the failures of all requests can be those of a segment.
	if kind != Failures || spans.Peer == "" && !spans.isOfAllRequests() {
		test = d.limitSearch(test, spans.peerCount)
	}
	shift := d.Timeline.Scan(shares, test)
	if shift.Cells.IsEmpty() {
		return
	}
	shift.Discount(shift.Baseline + d.estimateMixRise(spans, &shift, getCount))
	shift.PayForSearch(spans.peerCount)
	symptom := spans.Symptom
	symptom.Kind, symptom.Unit = kind, UnitRatio
	d.examineEscalation(symptom, shares, &shift, newShareSearch(test))
	if kind == Failures && symptom.Peer != "" && shift.Effect >= MinSuspectScore {
		d.findings.SuspectPeers = append(d.findings.SuspectPeers, SuspectPeer{symptom.Peer, Failures})
	}
	symptom.BadRate = (shift.Current - shift.Baseline) * d.getSpanRate(spans.cells, &shift)
	symptom.IsAdditional = kind == Rejections && AreAdditional(&shift, d.measureRateRatio(spans.cells, &shift))
	d.addSymptom(symptom, shift, maxSeverity)
}

// measureRateRatio returns the rate of the spans of cells before sampling, during shift relative to its baseline.
func (d *detector) measureRateRatio(cells []summary.SpanCell, shift *changepoint.Shift) float64 {
	var rates [2]changepoint.Sample
	for window, interval := range [...]changepoint.Interval{shift.BaselineCells, shift.Cells} {
		for cell := interval.First; cell < interval.End; cell++ {
			if d.Summary.Activity == nil || d.isActive(cell) { // PooledCalls have no activity.
				rates[window].Sum += cells[cell].GetAdjustedCount()
				rates[window].Weight += d.Timeline.GetSeconds(cell)
			}
		}
	}
	if rates[0].Sum == 0 {
		return 1
	}
	return rates[1].GetLevel() / rates[0].GetLevel()
}

// PriorSpanCount is the number of average spans that the usual mean of an operation includes, so that a rare one has
// a mean.
const PriorSpanCount = 2

// estimateMixRise returns the rise of the mean of getSum during shift if each operation of spans had kept the mean of
// its baseline. Operations without their usual successes, and new ones, are no new mix once they have displaced the
// usual requests.
func (d *detector) estimateMixRise(spans *stratum, shift *changepoint.Shift, getSum spanSum) float64 {
	rise, _ := d.estimateMixRises(spans, shift, getSum)
	return rise
}

// estimateMixRises also returns the further rise of a latency by new operations that have displaced the usual requests.
func (d *detector) estimateMixRises(spans *stratum, shift *changepoint.Shift, getSum spanSum) (rise, displacingRise float64) {
	if len(spans.operations) == 0 {
		return 0, 0
	}
	all, current := sumField(spans.cells, shift.BaselineCells, getSum), sumField(spans.cells, shift.Cells, getSum)
	demandRatio := d.measureRateRatio(spans.cells, shift)
	hasLostSuccesses := spans.Kind != Latency && HaveDisplacedSuccesses(all.GetLevel(), current.GetLevel(), demandRatio)
	var newRise, newCount float64
	for _, operation := range spans.operations {
		before, after := sumField(operation.Cells, shift.BaselineCells, getSum), sumField(operation.Cells, shift.Cells, getSum)
		if hasLostSuccesses && !KeepsSuccesses(before, after) {
			continue
		}
		rise += after.Weight * (before.Sum - float64(all.GetLevel()*before.Weight)) / (before.Weight + PriorSpanCount)
		if before.Weight == 0 && IsNewOperation(after.Weight/current.Weight, all.Weight) {
			newRise, newCount = newRise+after.Sum-float64(all.GetLevel()*after.Weight), newCount+after.Weight
		}
	}
	switch {
	case spans.Kind != Latency || hasRetiredOperation(spans, shift):
	case HaveDisplacedOperations(newCount/current.Weight, demandRatio):
		displacingRise = newRise
	default:
		rise += newRise // A new operation can take any time, but should not fail.
	}
	return rise / max(current.Weight, 1), displacingRise / max(current.Weight, 1)
}

// canBeNewMix reports whether new operations have displaced the usual ones during shift, and those are about as fast as before.
func (d *detector) canBeNewMix(spans *stratum, shift *changepoint.Shift) bool {
	rise, displacingRise := d.estimateMixRises(spans, shift, getLevelSum)
	usual, current := sumField(spans.cells, shift.BaselineCells, getLevelSum), sumField(spans.cells, shift.Cells, getLevelSum)
	return displacingRise > 0 && current.GetLevel()-usual.GetLevel()-rise-displacingRise < levelsPerLog*portable.Log(latencyRatio)/2
}

// discountSampledMix discounts the part of a metric's mean latency that the operations of the spans, as a sample of
// its requests, account for.
func (d *detector) discountSampledMix(symptom *Symptom) {
	if symptom.Kind != Latency || symptom.Measure != MeasureObservationMean || symptom.IsOutbound ||
		symptom.Current <= symptom.Baseline {
		return
	}
	requests := stratum{Symptom: Symptom{Kind: Latency}, cells: d.requests, operations: d.operations}
	if usual := sumField(d.requests, symptom.BaselineCells, getDurationMicros); usual.Sum > 0 {
		mixRatio := 1 + max(d.estimateMixRise(&requests, &symptom.Shift, getDurationMicros), 0)/usual.GetLevel()
		// The Effect is that of the logarithm.
		mixShare := portable.Log(mixRatio) / portable.Log(symptom.Current/symptom.Baseline)
		symptom.Discount(symptom.Baseline + float64(mixShare*(symptom.Current-symptom.Baseline)))
	}
}

// hasRetiredOperation reports whether an operation of spans has disappeared during shift, so that a new one can be its
// successor.
func hasRetiredOperation(spans *stratum, shift *changepoint.Shift) bool {
	usualCount, currentCount := sumCells(spans.cells, shift.BaselineCells).Count,
		sumCells(spans.cells, shift.Cells).Count
	return slices.ContainsFunc(spans.operations, func(operation summary.Operation) bool {
		return sumCells(operation.Cells, shift.Cells).Count == 0 &&
			IsNewOperation(float64(sumCells(operation.Cells, shift.BaselineCells).Count)/float64(usualCount),
				float64(currentCount))
	})
}

// IsNewOperation reports whether an operation that has share of the requests is absent from requestCount others beyond
// chance.
func IsNewOperation(share, requestCount float64) bool { return share*requestCount >= ClearEvidence }

// sumField returns the sum of getSum in interval, with the number of spans as its weight.
func sumField(cells []summary.SpanCell, interval changepoint.Interval, getSum spanSum) (total changepoint.Sample) {
	for cell := interval.First; cell < interval.End; cell++ {
		total.Sum, total.Weight = total.Sum+float64(getSum(&cells[cell])), total.Weight+float64(cells[cell].Count)
	}
	return total
}

func sumCells(cells []summary.SpanCell, interval changepoint.Interval) summary.SpanCell {
	return summary.SumSpanCells(cells[interval.First:interval.End])
}

func (d *detector) hasInternalRequests() bool {
	var balance int64
	for _, operation := range d.Summary.Operations {
		for cell := 0; cell < len(operation.Cells) && operation.Role == semconv.RoleEntry; cell++ {
			if operation.Kind == semconv.KindInternal {
				balance += operation.Cells[cell].Count
			} else {
				balance -= operation.Cells[cell].Count
			}
		}
	}
	return balance > 0
}

// hasSamplingChange reports whether the requests during shift have another sampling probability than in its baseline.
func (d *detector) hasSamplingChange(shift *changepoint.Shift) bool {
	const minRatio = 1.2
	var weights [2]float64
	for window, cells := range [...]changepoint.Interval{shift.BaselineCells, shift.Cells} {
		var total summary.SpanCell
		for cell := cells.First; cell < cells.End; cell++ {
			total.Add(&d.Summary.Requests[cell])
		}
		weights[window] = total.GetAdjustedCount() / float64(total.Count)
	}
	return max(weights[0]/weights[1], weights[1]/weights[0]) >= minRatio
}

// sumCalls returns the cells of all calls to peer, which can be in buffer.
func (d *detector) sumCalls(peer string, buffer *[]summary.SpanCell) (cells []summary.SpanCell) {
	operationCount := 0
	for _, operation := range d.Summary.Operations {
		if operation.Role != semconv.RoleOutbound || operation.Peer.Name != peer {
			continue
		}
		operationCount++
		switch operationCount {
		case 1:
			cells = operation.Cells
			continue
		case 2:
			*buffer = append((*buffer)[:0], cells...)
			cells = *buffer
		}
		for cell := range cells {
			cells[cell].Add(&operation.Cells[cell])
		}
	}
	return cells
}

func hasSpans(cells []summary.SpanCell) bool {
	for cell := range cells {
		if cells[cell].Count > 0 {
			return true
		}
	}
	return false
}

func (d *detector) getSpanRate(cells []summary.SpanCell, shift *changepoint.Shift) float64 {
	var spanCount int64
	for cell := shift.Cells.First; cell < shift.Cells.End; cell++ {
		spanCount += cells[cell].Count
	}
	return float64(spanCount) / max(d.Timeline.GetDuration(shift.Cells).Seconds(), 1)
}
