package detect

import (
	"cmp"
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
	"github.com/epochstore/epochstore/internal/wire"
)

// SuspectPeer is a peer whose calls have more Failures or Latency, which can be too few for a symptom of one caller.
type SuspectPeer struct {
	Name string `cbor:"1,keyasint"`
	Kind Kind   `cbor:"2,keyasint"`
}

// CompareSuspectPeers orders by name and kind.
func CompareSuspectPeers(left, right SuspectPeer) int {
	return cmp.Or(cmp.Compare(left.Name, right.Name), cmp.Compare(left.Kind, right.Kind))
}

// PooledCalls is the calls of several services to one peer. It is not safe for concurrent use.
type PooledCalls struct {
	timeline      *changepoint.Timeline
	suspect       SuspectPeer
	cellsByCaller map[string][]summary.SpanCell
	// peerCells is the sum of cellsByCaller, and outboundCells also has the calls to other peers.
	peerCells, outboundCells []summary.SpanCell
	counts                   CallCounts
}

// NewPooledCalls returns a pool without calls.
func NewPooledCalls(timeline *changepoint.Timeline, suspect SuspectPeer) *PooledCalls {
	return &PooledCalls{
		timeline: timeline, suspect: suspect, cellsByCaller: map[string][]summary.SpanCell{}, counts: NewCallCounts(timeline),
		peerCells: make([]summary.SpanCell, len(timeline.Cells)), outboundCells: make([]summary.SpanCell, len(timeline.Cells)),
	}
}

// listSums returns the fields of cell in the order of their encoding.
func listSums(cell *summary.SpanCell) []*int64 {
	sums := []*int64{
		&cell.Count, &cell.FailureCount, &cell.RejectionCount, &cell.LevelSum, &cell.DurationMicros, &cell.ExtraWeight,
		&cell.SquaredLevelSum,
	}
	for octave := range cell.SlowCounts {
		sums = append(sums, &cell.SlowCounts[octave])
	}
	return sums
}

// EncodeCaller returns the service of rollups, and for each of cellCount cells of its summary.Operations the sum of the calls
// to peer and that of all calls.
func EncodeCaller(rollups *summary.Summary, cellCount int, peer string) []byte {
	data := wire.AppendBytes(nil, rollups.Service)
	var peerCell, outboundCell summary.SpanCell
	sums := append(listSums(&peerCell), listSums(&outboundCell)...)
	for cell := range cellCount {
		peerCell, outboundCell = summary.SpanCell{}, summary.SpanCell{}
		for _, operation := range rollups.Operations {
			if operation.Role != semconv.RoleOutbound {
				continue
			}
			if outboundCell.Add(&operation.Cells[cell]); operation.Peer.Name == peer {
				peerCell.Add(&operation.Cells[cell])
			}
		}
		for _, sum := range sums {
			data = wire.AppendUvarints(data, uint64(*sum))
		}
	}
	return data
}

// AddCaller adds a result of EncodeCaller.
func (p *PooledCalls) AddCaller(data []byte) error {
	reader, cells := wire.NewReader(data), make([]summary.SpanCell, len(p.timeline.Cells))
	p.cellsByCaller[reader.ReadString()] = cells
	var peerCell, outboundCell summary.SpanCell
	sums := append(listSums(&peerCell), listSums(&outboundCell)...)
	for cell := range cells {
		for _, sum := range sums {
			*sum = int64(reader.ReadUvarint())
		}
		cells[cell] = peerCell
		p.peerCells[cell].Add(&peerCell)
		p.outboundCells[cell].Add(&outboundCell)
		p.counts.Peer[cell] += float64(peerCell.Count)
		p.counts.Other[cell] += float64(outboundCell.Count - peerCell.Count)
	}
	return reader.Err()
}

// FindSymptom returns the shift of all calls, however weak, as a symptom of the caller in scope that has most of it. It
// returns nil if the callers in scope do not show that shift: the others show only that it is no chance.
func (p *PooledCalls) FindSymptom(isInScope func(service string) bool) *Symptom {
	symptom, getSum := p.scanCalls()
	// The calls can have stopped, and nothing here tells whether they are only late.
	idleCells := changepoint.Interval{First: symptom.Cells.End, End: len(p.peerCells)}
	if symptom.Effect < 1 || symptom.MaxIdleDuration > 0 && p.timeline.GetDuration(idleCells) > symptom.MaxIdleDuration &&
		!p.counts.CanBeBackoff(p.timeline, symptom.BaselineCells, idleCells) {
		return nil
	}
	usual := sumField(p.peerCells, symptom.BaselineCells, getSum).GetLevel()
	rise := sumField(p.peerCells, symptom.Cells, getSum).GetLevel() - usual
	var total, worst changepoint.Sample // Sum is the excess over the baseline.
	degradedCallerCount := 0
	for _, caller := range slices.Sorted(maps.Keys(p.cellsByCaller)) {
		cells, level := p.cellsByCaller[caller], usual
		if before := sumField(cells, symptom.BaselineCells, getSum); before.Weight > 0 {
			level = before.GetLevel()
		}
		calls := sumField(cells, symptom.Cells, getSum)
		if calls.Sum -= float64(level * calls.Weight); calls.GetLevel() >= rise/2 {
			degradedCallerCount++
		}
		if isInScope(caller) {
			if total.Sum, total.Weight = total.Sum+calls.Sum, total.Weight+calls.Weight; calls.Sum > worst.Sum {
				worst, symptom.Service = calls, caller
			}
		}
	}
	// Busy machines would delay the calls of only one service, or its other calls too.
	if symptom.IsProvisional && isLargeDelay(&symptom.Shift) && degradedCallerCount > 1 {
		symptom.IsProvisional = p.measureOtherDelay(&symptom.Shift) >= rise/2
	}
	const minBadCount = 1.5 // More than one call.
	badCount := total.Sum
	if symptom.BadRate = worst.Sum; symptom.Kind == Latency {
		badCount, symptom.BadRate = total.Sum/rise/2, worst.Weight
	}
	if badCount < minBadCount || total.GetLevel() < rise/3 {
		return nil
	}
	symptom.BadRate /= p.timeline.GetDuration(symptom.Cells).Seconds()
	return &symptom
}

// measureOtherDelay returns the rise of the mean summary.GetLevel of the calls to other peers, or 0 without any.
func (p *PooledCalls) measureOtherDelay(shift *changepoint.Shift) float64 {
	levels := subtractLevels(make(changepoint.Series, len(p.peerCells)), p.outboundCells, p.peerCells)
	if before, after := levels.Sum(shift.BaselineCells), levels.Sum(shift.Cells); min(before.Weight, after.Weight) > 0 {
		return after.GetLevel() - before.GetLevel()
	}
	return 0
}

// scanCalls returns a symptom without a Service, and the sum whose mean has shifted.
func (p *PooledCalls) scanCalls() (Symptom, spanSum) {
	d := &detector{
		Input:  Input{Timeline: p.timeline, Summary: &summary.Summary{Calls: p.outboundCells}},
		series: make(changepoint.Series, len(p.peerCells)), requests: make([]summary.SpanCell, len(p.peerCells)),
	}
	calls := stratum{Symptom: Symptom{Signal: model.Traces, IsOutbound: true, Peer: p.suspect.Name, Kind: p.suspect.Kind}, cells: p.peerCells}
	if calls.Kind == Failures {
		calls.Shift, calls.Unit = p.timeline.Scan(d.fillMeans(calls.cells, getFailureCount), getCallFailureTest()), UnitRatio
		calls.Severity = ComputeSeverity(&calls.Shift, callSeverityFactor*requestSeverity)
		return calls.Symptom, getFailureCount
	}
	// The callers can send different statements, so a change of their shares is no delay.
	for _, caller := range slices.Sorted(maps.Keys(p.cellsByCaller)) {
		calls.operations = append(calls.operations, summary.Operation{Cells: p.cellsByCaller[caller]})
	}
	symptom := d.measureCallDelay(&calls)
	symptom.Severity = ComputeSeverity(&symptom.Shift, requestSeverity)
	return symptom, getLevelSum
}
