package detect

import (
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// Flow is the requests of a service, or its calls to one peer, during the symptom of another component.
type Flow struct {
	// Symptom has the Kind Traffic. It has a Name if one operation accounts for the rise.
	Symptom `cbor:"1,keyasint"`
	Target  summary.Peer `cbor:"2,keyasint,omitzero"`
	// UsualRate is that of all operations.
	UsualRate float64 `cbor:"3,keyasint,omitzero"`

	// The remaining fields are set only with IsSurge.
	IsSurge bool `cbor:"4,keyasint,omitzero"`
	// AddedWork is the added rate, in units of the usual request if the added ones take longer than that.
	AddedWork float64 `cbor:"5,keyasint,omitzero"`
	// CanBeRetries means that the added spans have never clearly outnumbered the unsuccessful ones.
	CanBeRetries bool `cbor:"6,keyasint,omitzero"`
	// SuccessRatio is the rate of the successful spans, relative to that of all in the baseline.
	SuccessRatio float64 `cbor:"7,keyasint,omitzero"`
}

// GetAddedRate returns the added spans per second, before sampling.
func (f *Flow) GetAddedRate() float64 { return f.Current - f.Baseline }

// GetRatio returns the factor of the rise, which is at most 100.
func (f *Flow) GetRatio() float64 { return f.Current / max(f.Baseline, f.Current/100) }

// IsNew reports whether the baseline has hardly any spans of any operation, so that no retries multiply them as much.
func (f *Flow) IsNew() bool { return f.Current >= 30*f.UsualRate }

// IsLarge reports whether f would be an observation without a symptom.
func (f *Flow) IsLarge() bool { return f.GetRatio() >= surgeRatio }

// FindFlows returns the flows of a service with spans, during the shift reference.
func FindFlows(input Input, reference *changepoint.Shift) (flows []*Flow) {
	d := &detector{Input: input, series: make(changepoint.Series, len(input.Timeline.Cells))}
	d.countRecords()
	d.separateProbes()
	var peers []summary.Peer
	callsByPeer := map[summary.Peer][]summary.Operation{}
	for _, operation := range d.Summary.Operations {
		if operation.Role == semconv.RoleOutbound && operation.Peer.Name != "" &&
			!semconv.IsConnectionSetup(operation.Name) {
			if callsByPeer[operation.Peer] == nil {
				peers = append(peers, operation.Peer)
			}
			callsByPeer[operation.Peer] = append(callsByPeer[operation.Peer], operation)
		}
	}
	if len(d.operations) > 0 {
		flows = append(flows, d.measureFlow(summary.Peer{}, d.operations, reference))
		if flows[0].IsSurge && d.isOnlySampledMore(&flows[0].Shift) {
			return nil
		}
	}
	for _, peer := range peers {
		flows = append(flows, d.measureFlow(peer, callsByPeer[peer], reference))
	}
	return flows
}

// isOnlySampledMore reports whether the request counters lack a large rise that all request spans have during shift.
func (d *detector) isOnlySampledMore(shift *changepoint.Shift) bool {
	const maxUnchangedRatio = 1.15
	counted := d.GetMetricTraffic()
	return counted != nil && counted.CountCells(shift.Cells) > 2 &&
		counted.Sum(shift.BaselineCells).GetLevel()*maxUnchangedRatio > shift.Current &&
		counted.ComputeRatio(shift) < maxUnchangedRatio && d.fillFlowRates(d.requests, shift).ComputeRatio(shift) >= surgeRatio
}

// fillFlowRates returns the spans per second before sampling. A service that has started after the baseline of
// reference had none then. Any other time without records is unknown.
func (d *detector) fillFlowRates(cells []summary.SpanCell, reference *changepoint.Shift) changepoint.Series {
	baseline := d.Timeline.GetTimes(reference.BaselineCells)
	isNew := d.findings.Extent.Start > baseline.Start+(baseline.End-baseline.Start)/2
	probability := 1.0
	if total := summary.SumSpanCells(cells); total.Count > 0 {
		probability = float64(total.Count) / total.GetAdjustedCount()
	}
	return d.fillSeries(func(cell int) (float64, float64) {
		isObserved := d.isActive(cell) && (cell == 0 || d.isActive(cell-1))
		if !isObserved && (!isNew || cell < reference.BaselineCells.First) {
			return 0, 0
		}
		if cells[cell].Count > 0 {
			probability = float64(cells[cell].Count) / cells[cell].GetAdjustedCount()
		}
		return float64(cells[cell].Count), d.Timeline.GetSeconds(cell) * probability
	})
}

// scanFlow returns the rise of cells that overlaps reference, and whether there is one. The time is given, so a smaller
// rise counts than for an observation.
func (d *detector) scanFlow(cells []summary.SpanCell, reference *changepoint.Shift) (changepoint.Shift, bool) {
	test, rates := SurgeTest, d.fillFlowRates(cells, reference)
	test.MinRatio, test.RecurrenceEvidence = math.Sqrt(surgeRatio), ClearEvidence
	shift := d.Timeline.Scan(rates, test)
	if !shift.IsSignificant() || !shift.Cells.Overlaps(reference.Cells) {
		shift = d.Timeline.Compare(rates, test, reference)
		return shift, shift.IsSignificant() && !shift.CanBeChronic && shift.Current >= surgeRatio*shift.Baseline
	}
	return shift, !shift.CanBeChronic || d.wasOverloaded(rates, &shift)
}

func (d *detector) measureFlow(peer summary.Peer, operations []summary.Operation, reference *changepoint.Shift) *Flow {
	total := make([]summary.SpanCell, len(d.series))
	addedRates := make([]float64, len(operations))
	for index, operation := range operations {
		for cell := range total {
			total[cell].Add(&operation.Cells[cell])
		}
		rates := d.fillFlowRates(operation.Cells, reference)
		addedRates[index] = rates.Sum(reference.Cells).GetLevel() - rates.Sum(reference.BaselineCells).GetLevel()
	}
	flow := &Flow{
		Target: peer, UsualRate: d.fillFlowRates(total, reference).Sum(reference.BaselineCells).GetLevel(),
		Symptom: Symptom{
			Service: d.Summary.Service, Kind: Traffic, Signal: model.Traces, Unit: UnitPerSecond, Peer: peer.Name,
			IsOutbound: peer.Name != "", IsInternal: d.findings.HasInternalRequests,
		},
	}
	flow.Shift, flow.IsSurge = d.scanFlow(total, reference)
	cells, cost := total, 1.0
	if top := operations[slices.Index(addedRates, slices.Max(addedRates))]; len(operations) == 1 {
		flow.Name = top.Name
	} else if shift, isSurge := d.scanFlow(top.Cells, reference); isSurge && d.accountsForRise(&shift, total) {
		flow.Shift, flow.IsSurge, flow.Name, cells = shift, true, top.Name, top.Cells
		cost = max(cost, compareDurations(top.Cells, total, &shift))
	}
	if flow.IsSurge {
		current := sumCells(cells, flow.Cells)
		flow.AddedWork, flow.CanBeRetries = cost*flow.GetAddedRate(), !flow.IsNew() && d.canBeRetries(cells, &flow.Shift)
		flow.SuccessRatio = flow.GetRatio() * (1 - float64(current.FailureCount+current.RejectionCount)/float64(current.Count))
	}
	return flow
}

// accountsForRise reports whether shift, which is that of one operation, is most of the rise of total, and the other
// operations have risen far less.
func (d *detector) accountsForRise(shift *changepoint.Shift, total []summary.SpanCell) bool {
	rates := d.fillFlowRates(total, shift)
	usual := rates.Sum(shift.BaselineCells).GetLevel() - shift.Baseline
	added := rates.Sum(shift.Cells).GetLevel() - shift.Current - usual
	ownAdded := shift.Current - shift.Baseline
	return 2*added <= ownAdded && float64(3*added*shift.Baseline) <= float64(ownAdded*usual)
}

// compareDurations returns the usual mean duration of operation relative to that of total or, for a new operation, the
// current one.
func compareDurations(operation, total []summary.SpanCell, shift *changepoint.Shift) float64 {
	cells := shift.BaselineCells
	if sumCells(operation, cells).Count == 0 {
		cells = shift.Cells
	}
	own, all := sumCells(operation, cells), sumCells(total, cells)
	return float64(own.DurationMicros/max(own.Count, 1)) / float64(max(all.DurationMicros/max(all.Count, 1), 1))
}

// canBeRetries returns Flow.CanBeRetries. Each retry follows an unsuccessful attempt, whereas load precedes its failures.
func (d *detector) canBeRetries(cells []summary.SpanCell, shift *changepoint.Shift) bool {
	const minZ = 4
	rates := d.fillFlowRates(cells, shift)
	var successCount, expectedCount float64
	for cell := shift.Cells.First; cell < shift.Cells.End; cell++ {
		successCount += max(rates[cell].Sum-float64(cells[cell].FailureCount+cells[cell].RejectionCount), 0)
		expectedCount += float64(shift.Baseline * rates[cell].Weight)
		if successCount > float64(math.Sqrt(surgeRatio)*expectedCount)+float64(minZ*math.Sqrt(1+expectedCount)) {
			return false
		}
	}
	return 2*(successCount-expectedCount) < rates.Sum(shift.Cells).Sum-expectedCount
}
