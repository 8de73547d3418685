package detect

import (
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/portable"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// RecordCounts is a number of records for each signal.
type RecordCounts [model.SignalCount]int64

// Findings is what the rollups of one service show.
type Findings struct {
	Service string `cbor:"1,keyasint,omitzero"`
	// Score is the greatest strength of any shift, significant or not. It selects the services whose details are read.
	Score    float64   `cbor:"2,keyasint,omitempty"`
	Symptoms []Symptom `cbor:"3,keyasint,omitempty"`
	// MinScore is the score of the signs other than Symptoms. ReduceToScreening sets it.
	MinScore float64 `cbor:"37,keyasint,omitempty"`
	// LastRolloutNanos and HasOwnEscalation stand for Rollouts and Escalations in a result of ReduceToScreening.
	LastRolloutNanos int64 `cbor:"38,keyasint,omitempty"`
	HasOwnEscalation bool  `cbor:"39,keyasint,omitempty"`
	// Observations have the Kind Traffic.
	Observations    []Symptom      `cbor:"4,keyasint,omitempty"`
	Peers           []summary.Peer `cbor:"5,keyasint,omitempty"`
	BaselineRecords RecordCounts   `cbor:"6,keyasint,omitzero"`
	CurrentRecords  RecordCounts   `cbor:"7,keyasint,omitzero"`
	// Rates is the greater of both windows' records per second. It sizes the samples of raw records.
	Rates           [model.SignalCount]float64 `cbor:"8,keyasint,omitzero"`
	CurrentSpanRate float64                    `cbor:"19,keyasint,omitempty"`
	// Extent covers the cells that have a record.
	Extent   model.TimeRange `cbor:"9,keyasint,omitzero"`
	HasCalls bool            `cbor:"10,keyasint,omitempty"`
	// MissingSpans is the time in which spans have stopped although other signals show the usual requests.
	MissingSpans model.TimeRange `cbor:"11,keyasint,omitzero"`
	// OverflowMetrics has the Name of each health metric with summary.Metric.IsOverflow and a current point.
	OverflowMetrics []string `cbor:"30,keyasint,omitempty"`
	// UnusableCounter is the result of findUnusableCounter.
	UnusableCounter string `cbor:"90,keyasint,omitempty"`

	// The remaining fields need the details.
	Rollouts        []Rollout `cbor:"12,keyasint,omitempty"`
	IsConsumer      bool      `cbor:"13,keyasint,omitempty"`
	HasUnnamedCalls bool      `cbor:"14,keyasint,omitempty"`
	// IsShared means that several namespaces use the name of the service.
	IsShared bool `cbor:"15,keyasint,omitempty"`
	// Mechanisms are the changes of resources during the worst symptom, the strongest first.
	Mechanisms []Symptom `cbor:"16,keyasint,omitempty"`
	HasDetails bool      `cbor:"17,keyasint,omitempty"`
	// RequestCounter selects the metric that counts the requests of a degraded service by outcome. It has no Shift.
	RequestCounter *Symptom `cbor:"60,keyasint,omitempty"`
	// HasDeclineLogs means that a log template with a word such as "declined" has become more frequent.
	HasDeclineLogs bool `cbor:"61,keyasint,omitempty"`
	// Escalations has the clearest Symptom with IsEscalation of each Kind.
	Escalations []Symptom `cbor:"31,keyasint,omitempty"`
	// LastEscalationCell is the latest first cell of the ongoing Escalations, in a result of ReduceToScreening.
	LastEscalationCell int `cbor:"120,keyasint,omitempty"`
	// Folded stays on the node that read the rollups.
	Folded map[summary.Tables]FoldedTable `cbor:"-"`
	// HasNewSeries means that the rows have first values of counters that the rollups lack.
	HasNewSeries bool `cbor:"70,keyasint,omitempty"`
	// HasMixedLimits means that the containers or hosts have different limits, and only the rows show whose use is near its
	// own. HasSuspectLimits means that the use has also risen, or a limit has fallen.
	HasMixedLimits, HasSuspectLimits bool `cbor:"-"`
	// IsFolded means that a current operation, error template or host is only part of an overflow series.
	IsFolded     bool          `cbor:"33,keyasint,omitempty"`
	SuspectPeers []SuspectPeer `cbor:"34,keyasint,omitempty"`
	// RetiredFailures is the time from the onset of failures until the stop of the last version that had them.
	RetiredFailures model.TimeRange `cbor:"35,keyasint,omitzero"`
	// HasInternalRequests means that most requests are root spans of the kind INTERNAL.
	HasInternalRequests bool `cbor:"32,keyasint,omitempty"`
	// EndedPeers is the result of findEndedPeers.
	EndedPeers []summary.Peer `cbor:"91,keyasint,omitempty"`
}

// Input is the rollups of one service on the cells of a Timeline.
type Input struct {
	Timeline *changepoint.Timeline
	Summary  *summary.Summary
	Progress Progress
	// ObservedTimes is the time from which the scope has records until the seal. Silence means nothing outside it.
	ObservedTimes model.TimeRange
	// MinEvidence is what the scope needs of one symptom. Zero selects that of a single service.
	MinEvidence float64
	// MetricSymptoms and GetMetricTraffic have the results of the package metrics.
	MetricSymptoms   []Symptom
	GetMetricTraffic func() changepoint.Series
}

// Progress is how far the sources of a service have delivered each signal. The zero value means completely.
type Progress struct {
	IsIncomplete [model.SignalCount]bool `cbor:"1,keyasint"`
	// DeliveredThrough is the time after which the absence of records of an incomplete signal means nothing.
	DeliveredThrough [model.SignalCount]int64 `cbor:"2,keyasint"`
	// CoveredThrough is the time after which some records can still arrive, although later ones of their source have.
	CoveredThrough [model.SignalCount]int64 `cbor:"3,keyasint"`
}

// FindUncoveredCells returns the last cells of timeline, in which records of signal can be missing.
func (p *Progress) FindUncoveredCells(timeline *changepoint.Timeline, signal model.Signal) changepoint.Interval {
	if !p.IsIncomplete[signal] {
		return changepoint.Interval{}
	}
	all := changepoint.Interval{End: len(timeline.Cells)}
	return changepoint.Interval{First: timeline.FindCell(all, p.CoveredThrough[signal]), End: all.End}
}

// FindWorstDegradation returns the most severe symptom other than a saturated resource, or nil.
func (f *Findings) FindWorstDegradation() (worst *Symptom) {
	for index, symptom := range f.Symptoms {
		if symptom.Kind != Saturation && (worst == nil || symptom.Severity > worst.Severity) {
			worst = &f.Symptoms[index]
		}
	}
	return worst
}

// HasBaseline reports whether signal has records before the current window, or a symptom with a baseline inside it.
func (f *Findings) HasBaseline(signal model.Signal) bool {
	return f.BaselineRecords[signal] > 0 || slices.ContainsFunc(f.Symptoms, func(symptom Symptom) bool {
		return symptom.Signal == signal && symptom.BaselineCells.First < symptom.BaselineCells.End
	})
}

// CanLackSignal reports whether spans are missing, or a signal has records in only one window.
func (f *Findings) CanLackSignal() bool {
	for signal, count := range f.CurrentRecords {
		if count > 0 != (f.BaselineRecords[signal] > 0) {
			return true
		}
	}
	return !f.MissingSpans.IsEmpty()
}

// AdoptOnsets dates the changes of f that adjacent, the findings of a timeline without a gap, sees start at the same
// time.
func (f *Findings) AdoptOnsets(
	timeline *changepoint.Timeline, adjacent *Findings, adjacentTimeline *changepoint.Timeline,
) {
	for _, changes := range [...][]Symptom{f.Symptoms, f.Observations} {
		for index, change := range changes {
			maxZ := 0.0
			for _, other := range slices.Concat(adjacent.Symptoms, adjacent.Observations) {
				offset := time.Duration(
					timeline.GetTimes(change.Cells).Start - adjacentTimeline.GetTimes(other.Cells).Start)
				// Noise can delay the onset of a sparse series, so the one with the highest Z decides.
				if other.Kind == change.Kind && other.Z > maxZ {
					changes[index].HasOnset = change.HasOnset || other.HasOnset && offset.Abs() <= minAbsence
					maxZ = other.Z
				}
				if other.HasOnset && other.HasSameSeries(&change) && offset >= -minAbsence {
					other.BaselineCells.First = max(other.BaselineCells.First, other.FirstAdjacentCell)
					changes[index].BeforeOnset = adjacentTimeline.GetTimes(other.BaselineCells)
					if !change.HasOnset {
						changes[index].Onset = adjacentTimeline.GetOnsetTimes(other.Cells.First)
					}
				}
			}
		}
	}
	for index, rollout := range f.Rollouts {
		for _, other := range adjacent.Rollouts {
			if other.Version == rollout.Version && other.HasOnset {
				f.Rollouts[index] = other
			}
		}
	}
}

// AdoptLossEvidence raises the evidence of the lost throughput of f to that in longer, the findings of a longer
// timeline.
// A short baseline cannot show that such episodes are unusual.
func (f *Findings) AdoptLossEvidence(
	timeline *changepoint.Timeline, longer *Findings, longerTimeline *changepoint.Timeline,
) {
	for index := range f.Symptoms {
		symptom := &f.Symptoms[index]
		for _, other := range longer.Symptoms {
			if other.Kind == Throughput && other.HasOnset && other.HasSameSeries(symptom) && symptom.IsSignificant() &&
				other.Evidence > symptom.Evidence &&
				longerTimeline.GetTimes(other.Cells).Overlaps(timeline.GetTimes(symptom.Cells)) {
				symptom.Evidence, symptom.MaxEvidence = other.Evidence, other.MaxEvidence
			}
		}
	}
}

// AdoptRecurrences limits the evidence of the symptoms of f that longer, the findings of a longer timeline, sees recur.
func (f *Findings) AdoptRecurrences(timeline *changepoint.Timeline, longer *Findings, longerTimeline *changepoint.Timeline) {
	for index := range f.Symptoms {
		symptom := &f.Symptoms[index]
		middle := timeline.GetTimes(symptom.Cells).End - int64(timeline.GetDuration(symptom.Cells))/2
		for _, other := range longer.Symptoms {
			times := longerTimeline.GetTimes(other.Cells)
			isRecurring := other.CanBeChronic || times.Start < timeline.GetTimes(symptom.BaselineCells).Start
			if isRecurring && other.Evidence < symptom.Evidence && other.HasSameSeries(symptom) &&
				times.Contains(middle) {
				symptom.CanBeChronic, symptom.CanBeBurst, symptom.IsSelected, symptom.IsTooRecent = true, false, false, false
				symptom.LimitEvidence(other.Evidence)
			}
		}
	}
}

type detector struct {
	Input
	findings     Findings
	series       changepoint.Series // The buffer of fillSeries.
	logExposures []logExposure      // By cell.
	summedCalls  []summary.SpanCell // The buffer of sumCalls.
	// requests is the sum of operations, which are those with semconv.RoleEntry other than probes.
	requests, requestBuffer []summary.SpanCell
	operations, probes      []summary.Operation
	// minTraceableEvidence is that from which the attributes of its spans can confirm a symptom.
	minTraceableEvidence float64
}

var detectorPool = sync.Pool{New: func() any { return new(detector) }}

// FindSymptoms examines the tables summary.Health, and the operations, templates and instances if input has them.
func FindSymptoms(input Input) *Findings {
	d, cellCount := detectorPool.Get().(*detector), len(input.Timeline.Cells)
	defer func() {
		*d = detector{
			series: d.series[:0], logExposures: d.logExposures[:0], summedCalls: d.summedCalls,
			requestBuffer: d.requestBuffer, operations: d.operations[:0], probes: d.probes[:0],
		}
		detectorPool.Put(d)
	}()
	d.Input, d.series = input, slices.Grow(d.series, cellCount)[:cellCount]
	d.minTraceableEvidence = min(max(d.MinEvidence, ComputeMinEvidence(1))-maxMissingEvidence, changepoint.MinEvidence)
	d.findings.Service = input.Summary.Service
	d.findings.Peers = append(d.findings.Peers, input.Summary.Peers...)
	d.countRecords()
	d.findOverflowMetrics()
	d.findings.UnusableCounter = findUnusableCounter(d.Timeline, d.Summary)
	d.separateProbes()
	d.findRollouts()
	if d.findings.HasCalls = hasSpans(d.Summary.Calls); d.hasRecords(model.Traces) {
		d.examineSpans()
		d.measureDegradation()
		d.examineTraffic()
		d.findings.EndedPeers = findEndedPeers(d.Summary)
	} else if d.hasRecords(model.Metrics) {
		d.examineSilence()
	}
	if d.hasRecords(model.Logs) {
		d.examineLogs()
	}
	d.examineInstances()
	d.examineFoldedGroups()
	for _, symptom := range input.MetricSymptoms {
		if symptom.Kind == Traffic {
			d.findings.Observations = append(d.findings.Observations, symptom)
			continue
		}
		if (symptom.Kind == Latency || symptom.Kind == Throughput) && d.isShownBySpans(&symptom) {
			continue // Spans show these for each operation.
		}
		if symptom.Kind == Latency && symptom.IsOutbound && symptom.Peer == "" {
			continue // Slow calls are no degradation by themselves, and these name no candidate cause.
		}
		if !d.verifyOngoing(&symptom, &symptom.Shift) || !d.isAbsenceDelivered(&symptom) {
			continue
		}
		if !symptom.NeedsOnset {
			d.findings.Score = max(d.findings.Score, symptom.GetStrength())
		}
		d.discountSampledMix(&symptom)
		d.findings.Symptoms = append(d.findings.Symptoms, symptom)
	}
	d.matchAbsencesToRollouts()
	return new(d.findings)
}

// isAbsenceDelivered is false if symptom is a fall of a total rate, and late points can account for it.
func (d *detector) isAbsenceDelivered(symptom *Symptom) bool {
	if symptom.Current >= symptom.Baseline || symptom.Kind != Throughput && symptom.Measure != MeasureRate ||
		d.isDelivered(symptom.Signal, symptom.Cells.End-1) {
		return true
	}
	deliveredEnd := d.Timeline.FindCell(symptom.Cells, d.Progress.DeliveredThrough[symptom.Signal])
	return d.Timeline.GetDuration(changepoint.Interval{First: symptom.Cells.First, End: deliveredEnd}) >= minAbsence
}

// verifyOngoing clears shift.IsOngoing if its series has stopped while other delivered records of symptom.Signal
// go on, as after a failover or a rollback. It returns false if shift has then ended before the current window.
func (d *detector) verifyOngoing(symptom *Symptom, shift *changepoint.Shift) bool {
	if !shift.IsOngoing || shift.MaxIdleDuration == 0 {
		return true
	}
	signal, idleCells := symptom.Signal, changepoint.Interval{First: shift.Cells.End, End: shift.Cells.End}
	for cell := idleCells.First; cell < len(d.series) && d.isDelivered(signal, cell); cell++ {
		if d.getRecordCounts(cell)[signal] > 0 {
			idleCells.End = cell + 1
		}
	}
	shift.IsOngoing = d.Timeline.GetDuration(idleCells) < shift.MaxIdleDuration ||
		d.canBeBackoff(symptom, shift.BaselineCells, idleCells)
	return shift.IsOngoing || shift.Cells.End > d.Timeline.CurrentStart
}

// HasRequests reports whether both windows have request spans.
func HasRequests(timeline *changepoint.Timeline, rollups *summary.Summary) bool {
	return hasSpans(rollups.Requests[:timeline.CurrentStart]) && hasSpans(rollups.Requests[timeline.CurrentStart:])
}

// HasAllRequests reports whether the request spans stand for most requests in the baseline, of which the metrics count
// metricRates, if that is not nil. They then replace the metrics of latency and throughput. A service can also trace
// only its probes, some routes, or a fixed number of requests.
func HasAllRequests(timeline *changepoint.Timeline, rollups *summary.Summary, metricRates changepoint.Series) bool {
	var spanCount, metricCount float64
	for cell := 0; cell < timeline.CurrentStart && metricRates != nil; cell++ {
		if spans := &rollups.Requests[cell]; metricRates[cell].Weight > 0 {
			spanCount += spans.GetAdjustedCount()
			metricCount += float64(metricRates[cell].GetLevel() * timeline.GetSeconds(cell))
		}
	}
	hasOnlyProbes := rollups.Operations != nil &&
		!slices.ContainsFunc(rollups.Operations, func(operation summary.Operation) bool {
			return operation.Role == semconv.RoleEntry && !semconv.IsProbe(operation.Name)
		})
	return HasRequests(timeline, rollups) && !hasOnlyProbes && 2*spanCount >= metricCount
}

// isShownBySpans reports whether the spans have a definite symptom of the kind and the time of symptom, a metric's.
func (d *detector) isShownBySpans(symptom *Symptom) bool {
	return slices.ContainsFunc(d.findings.Symptoms, func(other Symptom) bool {
		return other.Signal == model.Traces && other.Kind == symptom.Kind && !other.IsProvisional &&
			other.IsSignificant() &&
			other.Cells.Overlaps(symptom.Cells)
	})
}

func (d *detector) findOverflowMetrics() {
	hasPoints := func(cell summary.MetricCell) bool { return cell.Count > 0 }
	for index := range d.Summary.HealthMetrics {
		metric := &d.Summary.HealthMetrics[index]
		if metric.IsOverflow && slices.ContainsFunc(metric.Cells[d.Timeline.CurrentStart:], hasPoints) {
			d.findings.OverflowMetrics = append(d.findings.OverflowMetrics, metric.Name)
		}
	}
}

func (d *detector) hasRecords(signal model.Signal) bool {
	return d.findings.BaselineRecords[signal]+d.findings.CurrentRecords[signal] > 0
}

func (d *detector) getRecordCounts(cell int) RecordCounts {
	activity := &d.Summary.Activity[cell]
	return RecordCounts{
		model.Traces: activity.SpanCount, model.Logs: activity.LogCount, model.Metrics: activity.PointCount,
	}
}

func (d *detector) isActive(cell int) bool {
	activity := &d.Summary.Activity[cell]
	return activity.SpanCount|activity.LogCount|activity.PointCount != 0
}

func (d *detector) countRecords() {
	countWindow := func(cells changepoint.Interval) (totals RecordCounts) {
		var seconds float64
		for cell := cells.First; cell < cells.End; cell++ {
			if !d.isActive(cell) {
				continue
			}
			seconds += d.Timeline.GetSeconds(cell)
			d.findings.Extent = d.findings.Extent.Union(d.Timeline.Cells[cell])
			for signal, count := range d.getRecordCounts(cell) {
				totals[signal] += count
			}
		}
		for signal, count := range totals {
			d.findings.Rates[signal] = max(d.findings.Rates[signal], float64(count)/max(seconds, 1))
		}
		d.findings.CurrentSpanRate = float64(totals[model.Traces]) / max(seconds, 1)
		return totals
	}
	d.findings.BaselineRecords = countWindow(changepoint.Interval{End: d.Timeline.CurrentStart})
	d.findings.CurrentRecords = countWindow(d.Timeline.GetCurrent())
}

// fillSeries returns the series of getSample, which is valid until the next call.
func (d *detector) fillSeries(getSample func(cell int) (sum, weight float64)) changepoint.Series {
	series := d.series
	for cell := range series {
		sum, weight := getSample(cell)
		if !(weight > 0) {
			sum, weight = 0, 0
		}
		series[cell] = changepoint.Sample{Sum: sum, Weight: weight}
	}
	return series
}

// isDelivered reports whether all sources of signal have delivered the records of cell.
func (d *detector) isDelivered(signal model.Signal, cell int) bool {
	return !d.Progress.IsIncomplete[signal] || d.Timeline.Cells[cell].End <= d.Progress.DeliveredThrough[signal]
}

// limitSearch returns test for one of seriesCount series of spans, without the changes that cannot pay for that search.
func (d *detector) limitSearch(test changepoint.Test, seriesCount int) changepoint.Test {
	test.MinUsefulEvidence = max(test.MinUsefulEvidence, d.minTraceableEvidence+portable.Log(float64(max(seriesCount, 1))))
	return test
}

// addSymptom records symptom with shift, and reports whether that is significant.
func (d *detector) addSymptom(symptom Symptom, shift changepoint.Shift, maxSeverity float64) bool {
	if d.discountLateHosts(&symptom, &shift); shift.Effect <= 0 || !d.verifyOngoing(&symptom, &shift) {
		return false
	}
	if symptom.Shift = shift; symptom.isGrossAndYoung() {
		symptom.countAsYoung(shift.YoungEvidence)
		shift = symptom.Shift
	}
	if !symptom.NeedsOnset {
		d.findings.Score = max(d.findings.Score, shift.GetStrength())
	}
	if max(shift.Evidence, symptom.EvidenceIfTraced) < d.getMinTraceableEvidence(&symptom) && !symptom.isTooRecent() &&
		!shift.CanBeChronic && !symptom.canJoinOnset() {
		return false
	}
	if !shift.IsSignificant() && !symptom.isTooRecent() && (!shift.CanBeChronic || shift.Effect < 1) && symptom.EvidenceIfTraced == 0 {
		// The attributes of its spans can supply the rest of the evidence.
		if !symptom.IsTraceable() || symptom.IsOutbound || d.Summary.Operations == nil || shift.Effect < 1 {
			return false
		}
		symptom.IsProvisional = true
	}
	// Degradation counts fully once it has lasted for fullDuration, or for the whole current window.
	const fullDuration = 3 * time.Minute
	duration := min(fullDuration, d.Timeline.GetDuration(d.Timeline.GetCurrent()))
	maxSeverity *= portable.Exp(portable.Log(min(1, d.Timeline.GetDuration(shift.Cells).Seconds()/duration.Seconds())) / 3)
	symptom.Shift, symptom.Service, symptom.Severity = shift, d.findings.Service, ComputeSeverity(&shift, maxSeverity)
	symptom.CanBeLate = symptom.IsSilence() && !d.isAbsenceDelivered(&symptom)
	symptom.HasSamplingChange = symptom.IsTraceable() && d.hasSamplingChange(&shift)
	symptom.HasFailedCalls = symptom.IsTraceable() && symptom.Kind == Failures && !symptom.IsOutbound &&
		d.hasFailedCalls(shift.Cells)
	d.findings.Symptoms = append(d.findings.Symptoms, symptom)
	return shift.IsSignificant()
}

func (d *detector) hasFailedCalls(cells changepoint.Interval) bool {
	const minShare = 0.8
	return float64(summary.SumSpanCells(d.Summary.Calls[cells.First:cells.End]).FailureCount) >=
		minShare*float64(summary.SumSpanCells(d.Summary.Requests[cells.First:cells.End]).FailureCount)
}
