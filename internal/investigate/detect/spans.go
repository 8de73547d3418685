package detect

import (
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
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

// The greatest severities of the harm that spans show.
const (
	failureSeverity   = 1.0
	latencySeverity   = 1.0
	rejectionSeverity = 0.8
	// callSeverityFactor applies to calls, whose failure the caller may tolerate.
	callSeverityFactor = 0.7
)

// A rise of the typical duration to latencyRatio times the baseline plus latencyMargin is a provisional symptom: a cold
// process or a busy neighbor adds as much. It is harm if it adds harmMargin instead, reaches harmRatio, or has harmZ.
// A minority of slow requests is harm if it raises the mean to tailRatio times the baseline plus harmMargin, or if,
// with tailZ, tailShare of all requests gain harmRatio times the mean plus harmMargin.
const (
	latencyRatio, latencyMargin = 1.35, 3 * time.Millisecond
	harmMarginMillis            = 25
	harmRatio, harmZ            = 4, 20
	tailRatio, tailShare, tailZ = 2, 0.05, 8
)

var (
	failureTest = changepoint.Test{
		Distribution: changepoint.Binomial, MinRatio: 2, MinDifference: 0.005, MaxDifference: 0.1, MinZ: 4.5,
		IsFailureShare: true,
	}
	rejectionTest = changepoint.Test{
		Distribution: changepoint.Binomial, MinRatio: 2, MinDifference: 0.03, MaxDifference: 0.2,
	}
	slowShareTest = changepoint.Test{
		Distribution: changepoint.Binomial, MinRatio: 2, MinDifference: 0.01, MaxDifference: 0.15,
	}
)

// examineSpans tests all requests together, each operation, and the calls to each peer.
func (d *detector) examineSpans() {
	requests, calls := Symptom{Signal: model.Traces}, Symptom{Signal: model.Traces, IsOutbound: true}
	d.findings.HasInternalRequests = d.hasInternalRequests()
	requests.IsInternal = d.findings.HasInternalRequests
	d.examineOutcomes(requests, d.Summary.Requests)
	d.examineLatency(requests, d.Summary.Requests, d.computeMixOffsets())
	d.findings.HasCalls = hasSpans(d.Summary.Calls)
	if d.Summary.Operations == nil {
		d.examineCalls(calls, d.Summary.Calls)
		return
	}
	var peers []string
	for _, operation := range d.Summary.Operations {
		d.findings.IsConsumer = d.findings.IsConsumer ||
			operation.Role == semconv.RoleEntry && operation.Kind == semconv.KindConsumer
		switch {
		case operation.Role == semconv.RoleEntry && !operation.IsOverflow:
			requests.Name, requests.IsInternal = operation.Name, operation.Kind == semconv.KindInternal
			d.examineOutcomes(requests, operation.Cells)
			d.examineLatency(requests, operation.Cells, nil)
		case operation.Role == semconv.RoleOutbound && !slices.Contains(peers, operation.Peer.Name):
			peers = append(peers, operation.Peer.Name)
		}
	}
	d.findings.HasUnnamedCalls = slices.Contains(peers, "")
	for _, calls.Peer = range peers {
		cells := d.sumCalls(calls.Peer, &d.summedCalls)
		d.examineCalls(calls, cells)
		d.examineCallRatio(calls, cells)
	}
	if d.findings.HasCalls {
		d.examineOwnEscalations()
	}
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

// examineCalls tests outbound spans. Slow calls are harm by themselves only in a service without requests.
func (d *detector) examineCalls(symptom Symptom, cells []summary.SpanCell) {
	d.examineOutcomes(symptom, cells)
	if !hasSpans(d.Summary.Requests) {
		d.examineLatency(symptom, cells, nil)
		return
	}
	// Requests that fail early can hide a delay of the others.
	if d.Summary.Operations != nil &&
		slices.ContainsFunc(d.findings.Symptoms, func(other Symptom) bool { return other.Kind == Failures }) {
		symptom.Kind, symptom.Unit, symptom.IsProvisional = Latency, UnitMillis, true
		cells = d.removeFastFailures(cells)
		variance := estimateLevelVariance(cells[:d.Timeline.CurrentStart])
		shift := FindDurationShift(d.Timeline, d.fillLevels(cells, nil), variance, tailRatio,
			harmMarginMillis*time.Millisecond)
		symptom.BadRate = d.getSpanRate(cells, &shift)
		d.addSymptom(symptom, shift, latencySeverity)
	}
}

func (d *detector) examineOutcomes(symptom Symptom, cells []summary.SpanCell) {
	factor, test := 1.0, failureTest
	if symptom.IsOutbound {
		factor = callSeverityFactor
		if hasSpans(d.Summary.Requests) {
			test.MinDifference = test.MaxDifference // Fewer failed calls matter only if requests fail too.
		}
	}
	symptom.Kind, symptom.Unit = Failures, UnitRatio
	d.examineShare(symptom, cells, test, factor*failureSeverity, func(cell *summary.SpanCell) int64 {
		return cell.FailureCount
	})
	symptom.Kind = Rejections
	d.examineShare(symptom, cells, rejectionTest, factor*rejectionSeverity, func(cell *summary.SpanCell) int64 {
		return cell.RejectionCount
	})
}

// minSuspectEffect is that of the failed calls to one of Findings.SuspectPeers.
const minSuspectEffect = 0.7

// FindCallFailures returns the shift of shares, which are the failed calls of services with requests.
func FindCallFailures(timeline *changepoint.Timeline, shares changepoint.Series) Symptom {
	test := failureTest
	test.MinDifference = test.MaxDifference
	shift := timeline.FindShift(shares, test)
	return Symptom{
		Shift: shift, Kind: Failures, Signal: model.Traces, IsOutbound: true, Unit: UnitRatio,
		Severity: ComputeSeverity(&shift, callSeverityFactor*failureSeverity),
	}
}

// HasMoreFailures reports whether the share of failed requests has risen from baseline to current as for a symptom.
func HasMoreFailures(baseline, current changepoint.Sample) bool {
	shift := changepoint.CompareSamples(baseline, current, failureTest)
	return shift.IsSignificant()
}

// isDueToMix reports whether the failures or rejections in shift are those that each operation had in the baseline,
// for requestCount requests of the service's new mix of operations.
func (d *detector) isDueToMix(kind Kind, shift *changepoint.Shift, requestCount float64) bool {
	const minBaselineCount, minZ = 30, 3
	test := failureTest
	if kind == Rejections {
		test = rejectionTest
	}
	var actualCount float64
	var usual, expected changepoint.Sample // Of the whole service, with its earlier and with its new mix.
	for _, operation := range d.Summary.Operations {
		if operation.Role != semconv.RoleEntry || shift.Effect < 1 {
			continue
		}
		var before, after summary.SpanCell
		for cell := shift.BaselineCells.First; cell < shift.BaselineCells.End; cell++ {
			before.Add(&operation.Cells[cell])
		}
		for cell := shift.Cells.First; cell < shift.Cells.End; cell++ {
			after.Add(&operation.Cells[cell])
		}
		share := shift.Baseline
		if before.Count >= minBaselineCount && kind == Rejections {
			share = float64(before.RejectionCount) / float64(before.Count)
		} else if before.Count >= minBaselineCount {
			share = float64(before.FailureCount) / float64(before.Count)
		}
		expected.Sum, expected.Weight = expected.Sum+share*float64(after.Count), expected.Weight+float64(after.Count)
		usual.Sum, usual.Weight = usual.Sum+share*float64(before.Count), usual.Weight+float64(before.Count)
		actualCount += float64(after.FailureCount)
	}
	remainder := changepoint.CompareSamples(expected,
		changepoint.Sample{Sum: shift.Current * requestCount, Weight: requestCount}, test)
	// A host that was healthier than its service has a fault only if its failures add to those of the service.
	baseline := shift.Baseline
	if kind == Failures && 2*(actualCount-expected.Sum) >= (shift.Current-shift.Baseline)*requestCount {
		baseline = max(baseline, usual.GetLevel())
	}
	return expected.GetLevel()-baseline > (shift.Current-shift.Baseline)/3 &&
		(remainder.Effect < 1 || remainder.Z < minZ)
}

// examineShare tests the share of the spans of cells that getCount counts.
func (d *detector) examineShare(
	symptom Symptom, cells []summary.SpanCell, test changepoint.Test, maxSeverity float64,
	getCount func(*summary.SpanCell) int64,
) {
	shares := d.fillSeries(func(cell int) (float64, float64) {
		return float64(getCount(&cells[cell])), float64(cells[cell].Count)
	})
	shift := d.Timeline.FindShift(shares, test)
	if symptom.Name == "" && !symptom.IsOutbound && d.isDueToMix(symptom.Kind, &shift, shares.Sum(shift.Cells).Weight) {
		return // Each operation has a test of its own.
	}
	d.examineEscalation(symptom, shares, &shift, newShareSearch(test))
	symptom.LikelyEnd = d.Timeline.FindLikelyEnd(shares, test, &shift)
	earlier := shares.Sum(changepoint.Interval{End: shift.BaselineCells.First})
	symptom.CanBeChronic = shift.IsSignificant() && earlier.GetLevel() >= (shift.Baseline+shift.Current)/2 &&
		earlier.Weight >= shares.Sum(shift.BaselineCells).Weight
	if symptom.Kind == Failures && symptom.Peer != "" && shift.Effect >= minSuspectEffect {
		d.findings.SuspectPeers = append(d.findings.SuspectPeers, symptom.Peer)
	}
	symptom.BadRate = (shift.Current - shift.Baseline) * d.getSpanRate(cells, &shift)
	if symptom.Kind == Failures && !symptom.IsOutbound && d.Summary.Operations == nil && shift.Z > 0 {
		d.scoreOwnFailures(&shift)
	}
	d.addSymptom(symptom, shift, maxSeverity)
}

// scoreOwnFailures selects the service for details if the failures of one version or host can be in shift. The totals
// dilute those, and mix them with the failures that the service inherits.
func (d *detector) scoreOwnFailures(shift *changepoint.Shift) {
	const maxDilution = 2
	requests, calls := d.Summary.Requests, d.Summary.Calls
	own := d.Timeline.MeasureShift(d.fillSeries(func(cell int) (float64, float64) {
		return float64(max(0, requests[cell].FailureCount-calls[cell].FailureCount)), float64(requests[cell].Count)
	}), failureTest, shift)
	d.findings.Score = max(d.findings.Score, own.Strength, min(maxDilution*shift.Effect, shift.Z/failureTest.MinZ))
}

func (d *detector) getSpanRate(cells []summary.SpanCell, shift *changepoint.Shift) float64 {
	var spanCount int64
	for cell := shift.Cells.First; cell < shift.Cells.End; cell++ {
		spanCount += cells[cell].Count
	}
	return float64(spanCount) / max(d.Timeline.GetDuration(shift.Cells).Seconds(), 1)
}

// computeMixOffsets returns, for each cell, the part of the requests' LevelSum that is due to the mix of operations.
func (d *detector) computeMixOffsets() []float64 {
	if d.Summary.Operations == nil {
		return nil
	}
	getMeanLevel := func(cells []summary.SpanCell) float64 {
		return d.fillLevels(cells, nil).Sum(changepoint.Interval{End: len(cells)}).GetLevel()
	}
	offsets, meanLevel := make([]float64, len(d.series)), getMeanLevel(d.Summary.Requests)
	for _, operation := range d.Summary.Operations {
		if operation.Role != semconv.RoleEntry {
			continue
		}
		difference := getMeanLevel(operation.Cells) - meanLevel
		for cell := range offsets {
			offsets[cell] += difference * float64(operation.Cells[cell].Count)
		}
	}
	return offsets
}

func (d *detector) fillLevels(cells []summary.SpanCell, offsets []float64) changepoint.Series {
	return d.fillSeries(func(cell int) (float64, float64) {
		levelSum := float64(cells[cell].LevelSum)
		if offsets != nil {
			levelSum -= offsets[cell]
		}
		return levelSum, float64(cells[cell].Count)
	})
}

// examineLatency tests the geometric mean of the durations and, if that has not shifted, the share of slow spans.
func (d *detector) examineLatency(symptom Symptom, cells []summary.SpanCell, offsets []float64) {
	symptom.Kind, symptom.Unit, cells = Latency, UnitMillis, d.removeFastFailures(cells)
	variance := estimateLevelVariance(cells[:d.Timeline.CurrentStart])
	levels := d.fillLevels(cells, offsets)
	shift := FindDurationShift(d.Timeline, levels, variance, latencyRatio, latencyMargin)
	d.examineEscalation(symptom, levels, &shift, newDurationSearch(variance))
	symptom.BadRate, symptom.IsGradual = d.getSpanRate(cells, &shift)/3, d.Timeline.IsGradual(levels, &shift)
	isCertain := shift.Z >= harmZ && d.Timeline.GetDuration(shift.Cells) > d.Timeline.LimitDuration(time.Minute)
	symptom.IsProvisional = d.isPause(&shift) || !isCertain && !isHarmfulDelay(&shift)
	symptom.IsTooRecent = symptom.IsProvisional && shift.Cells.End == len(cells) && isSlowAtEnd(cells, &shift)
	if d.addSymptom(symptom, shift, latencySeverity) && !symptom.IsProvisional {
		return
	}
	shift = d.findSlowShareShift(cells)
	if !d.isCandidate(&shift) {
		d.findings.Score = max(d.findings.Score, shift.Strength)
		return
	}
	symptom.BadRate = (shift.Current - shift.Baseline) * d.getSpanRate(cells, &shift) / 2
	meanTest := changepoint.Test{MinRatio: tailRatio, MinDifference: harmMarginMillis}
	mean := d.Timeline.MeasureShift(d.fillSeries(func(cell int) (float64, float64) {
		return float64(cells[cell].DurationMicros) / 1000, float64(cells[cell].Count)
	}), meanTest, &shift)
	if offsets != nil && d.isMeanDueToMix(&mean) {
		return // Each operation has a test of its own.
	}
	slowShare := shift.Current - shift.Baseline
	isCertain = shift.Z >= tailZ && slowShare >= tailShare &&
		(mean.Current-mean.Baseline)/slowShare >= harmRatio*mean.Baseline+harmMarginMillis
	shift.Baseline, shift.Current, shift.Effect = mean.Baseline, mean.Current, max(mean.Effect, 1)
	symptom.IsProvisional = mean.Effect < 1 && !isCertain || d.isPause(&shift)
	d.addSymptom(symptom, shift, latencySeverity)
}

// isHarmfulDelay reports whether the typical duration of shift is harm, whatever accounts for it.
func isHarmfulDelay(shift *changepoint.Shift) bool {
	return shift.Current >=
		min(latencyRatio*shift.Baseline+harmMarginMillis, harmRatio*shift.Baseline+harmMarginMillis/5)
}

// isSlowAtEnd reports whether the typical duration in the last of cells is harm, compared with the baseline of shift.
func isSlowAtEnd(cells []summary.SpanCell, shift *changepoint.Shift) bool {
	last := &cells[len(cells)-1]
	return shift.IsSignificant() && last.Count > 0 &&
		summary.GetLevelNanos(float64(last.LevelSum)/float64(last.Count)) >
			(tailRatio*shift.Baseline+harmMarginMillis)*float64(time.Millisecond)
}

// isPause reports whether slow spans are as brief as a garbage collection or a cold start: within maxPause, and either
// over or confined to a few cells.
func (d *detector) isPause(shift *changepoint.Shift) bool {
	const maxPause, largeEffect = time.Minute, 4
	minCellCount := min(4, 2*(len(d.Timeline.Cells)-d.Timeline.CurrentStart)/3)
	if shift.Effect >= largeEffect {
		minCellCount = int(d.Timeline.LimitDuration(30*time.Second).Seconds()+9) / 10
	}
	return (shift.ShiftedCellCount < minCellCount || !shift.IsOngoing) &&
		d.Timeline.GetDuration(shift.Cells) <= d.Timeline.LimitDuration(maxPause)
}

// estimateLevelVariance returns the variance of summary.GetLevel over the spans of cells.
func estimateLevelVariance(cells []summary.SpanCell) float64 {
	var count, sum, squaredSum int64
	for cell := range cells {
		spans := &cells[cell]
		count, sum, squaredSum = count+spans.Count, sum+spans.LevelSum, squaredSum+spans.SquaredLevelSum
	}
	mean := float64(sum) / float64(max(count, 1))
	return float64(squaredSum)/float64(max(count, 1)) - mean*mean
}

// FindDurationShift tests a series of summary.GetLevel, with the given variance for each span, for a rise to ratio
// times the baseline plus margin. The levels of the result are geometric means in milliseconds.
func FindDurationShift(
	timeline *changepoint.Timeline, levels changepoint.Series, variance, ratio float64, margin time.Duration,
) changepoint.Shift {
	// A small baseline can understate the standard deviation, which is rarely below 0.4 in the natural logarithm.
	const minDeviation = 0.4 * summary.LevelsPerOctave / math.Ln2
	test := changepoint.Test{
		UnitVariance:  max(variance, minDeviation*minDeviation),
		MinDifference: summary.LevelsPerOctave * math.Log2(ratio),
	}
	shift := timeline.FindShift(levels, test)
	// A few spans can all have taken a rare path, so they count only if they take seconds.
	const minBaselineCount, minCurrentCount, longDuration = 12, 6, 2 * time.Second
	if shift.Strength == 0 || levels.Sum(shift.BaselineCells).Weight < minBaselineCount ||
		levels.Sum(shift.Cells).Weight < minCurrentCount &&
			summary.GetLevelNanos(shift.Current) < float64(longDuration) {
		return changepoint.Shift{}
	}
	baselineNanos, currentNanos := summary.GetLevelNanos(shift.Baseline), summary.GetLevelNanos(shift.Current)
	shift.Effect *= math.Log(ratio) / math.Log(ratio+float64(margin)/baselineNanos)
	shift.Strength = min(shift.Strength, shift.Effect)
	shift.Baseline, shift.Current = baselineNanos/float64(time.Millisecond), currentNanos/float64(time.Millisecond)
	return shift
}

// findSlowShareShift returns the strongest rise in the share of spans above any power of two, from 8 ms.
func (d *detector) findSlowShareShift(cells []summary.SpanCell) (strongest changepoint.Shift) {
	const minSlowCount = 5
	series := d.fillSeries(func(cell int) (float64, float64) { return 0, float64(cells[cell].Count) })
	testedCount, octaveCount := 0.0, 0
	for cell := range cells {
		for octave := octaveCount; octave < summary.SlowOctaveCount; octave++ {
			if cells[cell].SlowCounts[octave] > 0 {
				octaveCount = octave + 1
			}
		}
	}
	for octave := octaveCount - 1; octave >= 0; octave-- {
		for cell := range series {
			series[cell].Sum += float64(cells[cell].SlowCounts[octave])
		}
		current := series.Sum(d.Timeline.GetCurrent())
		if current.Sum < testedCount+minSlowCount {
			continue
		}
		testedCount = current.Sum
		if shift := d.Timeline.FindShift(series, slowShareTest); shift.Strength > strongest.Strength {
			strongest = shift
		}
		if current.GetLevel() > 0.5 {
			break
		}
	}
	return strongest
}

func (d *detector) measureDetectionLimits() {
	cells, limits := d.Summary.Requests, &d.findings.MinDetectable
	limits.FailureShare = min(1, d.Timeline.FindDetectionLimit(d.fillSeries(func(cell int) (float64, float64) {
		return float64(cells[cell].FailureCount), float64(cells[cell].Count)
	}), failureTest))
	if limits.FailureShare > 0 {
		limits.LatencyRatio = math.Exp2(d.Timeline.FindDetectionLimit(d.fillLevels(cells, nil), changepoint.Test{
			UnitVariance: estimateLevelVariance(cells), MinDifference: summary.LevelsPerOctave * math.Log2(latencyRatio),
		}) / summary.LevelsPerOctave)
	}
}
