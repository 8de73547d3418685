package detect

import (
	"time"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

// maxBackoffDuration is the longest time for which clients are assumed to suspend an operation or a dependency.
const maxBackoffDuration = 5 * time.Minute

// canBeBackoff reports whether the spans of symptom can be absent from idleCells because their clients are backing off.
// A host or a version has peers that take its requests, but an operation has none.
func (d *detector) canBeBackoff(symptom *Symptom, baselineCells, idleCells changepoint.Interval) bool {
	if symptom.Signal != model.Traces || symptom.Host != "" || symptom.Version != "" ||
		d.Timeline.GetDuration(idleCells) >= maxBackoffDuration {
		return false
	}
	if symptom.IsOutbound {
		return !d.hasFailover(symptom.Peer, baselineCells, idleCells)
	}
	return symptom.Name != ""
}

// hasFailover reports whether, in idleCells, other peers have gained half of the calls that peer had in baselineCells.
func (d *detector) hasFailover(peer string, baselineCells, idleCells changepoint.Interval) bool {
	const maxDemandRatio = 1.1
	var peerCount, otherCount, idleCount float64
	for _, operation := range d.Summary.Operations {
		countCalls := func(cells changepoint.Interval) (callCount float64) {
			for cell := cells.First; cell < cells.End; cell++ {
				callCount += float64(operation.Cells[cell].Count)
			}
			return callCount
		}
		switch {
		case operation.Role != semconv.RoleOutbound:
		case operation.Peer.Name == peer:
			peerCount += countCalls(baselineCells)
		default:
			otherCount, idleCount = otherCount+countCalls(baselineCells), idleCount+countCalls(idleCells)
		}
	}
	return idleCount*d.Timeline.GetDuration(baselineCells).Seconds() >
		(maxDemandRatio*otherCount+peerCount/2)*d.Timeline.GetDuration(idleCells).Seconds()
}
