package investigate

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// A search checks up to maxCheckedOriginCount origins for a recovery, and follows up to maxMoveCount successive moves.
const maxCheckedOriginCount, maxMoveCount = 4, 3

// followMovedOrigins divides each symptom that goes on after the recovery of its origin, if a sample from that time
// leads to another origin. The scope keeps the later part. The earlier parts are returned as endedSymptoms or, if the
// request has a current window, keep their call paths.
func (a *traceStage) followMovedOrigins(
	ctx context.Context, callPaths []*localize.CallPath,
) (_ []*localize.CallPath, endedSymptoms []*detect.Symptom, _ error) {
	unchecked := callPaths
	for range maxMoveCount {
		origins := a.selectCheckedOrigins(unchecked)
		recoveryCells := make([]int, len(origins))
		err := admission.ForEach(ctx, len(origins), readConcurrency, func(ctx context.Context, index int) error {
			series, err := a.readOriginSeries(ctx, origins[index])
			if err == nil {
				recoveryCells[index] = a.scope.FindRecoveryCell(origins[index].Symptom, series)
			}
			return err
		})
		if err != nil {
			return nil, nil, err
		}
		unchecked = nil
		for index, origin := range origins {
			if recoveryCells[index] == 0 {
				continue
			}
			laterPaths, err := a.traceAfterRecovery(ctx, origin.Origin, recoveryCells[index], callPaths)
			if err != nil {
				return nil, nil, err
			}
			for _, laterPath := range laterPaths {
				if earlier := a.divideTracedSymptom(laterPath.Symptom, recoveryCells[index], callPaths); earlier != nil {
					endedSymptoms = append(endedSymptoms, earlier)
				}
			}
			callPaths, unchecked = slices.Concat(callPaths, laterPaths), append(unchecked, laterPaths...)
		}
	}
	if !a.request.Current.IsZero() {
		return callPaths, nil, nil
	}
	return slices.DeleteFunc(callPaths, func(callPath *localize.CallPath) bool {
		return slices.Contains(endedSymptoms, callPath.Symptom)
	}), endedSymptoms, nil
}

// selectCheckedOrigins returns one of callPaths for each of the first origins that a symptom can have outlasted.
func (a *traceStage) selectCheckedOrigins(callPaths []*localize.CallPath) (selected []*localize.CallPath) {
	for _, callPath := range callPaths {
		if len(selected) < maxCheckedOriginCount && isMainOrigin(callPath) && a.scope.CanOutlastOrigin(callPath.Symptom) &&
			!slices.ContainsFunc(selected, func(other *localize.CallPath) bool { return other.Origin == callPath.Origin }) {
			selected = append(selected, callPath)
		}
	}
	return selected
}

func isMainOrigin(callPath *localize.CallPath) bool { return callPath.Share > 0.5 }

// readOriginSeries returns the degradation per span of the origin of callPath: that of its calls to the peer, or else
// that of the requests of its service outside their calls.
func (a *traceStage) readOriginSeries(ctx context.Context, callPath *localize.CallPath) (changepoint.Series, error) {
	getDegradation := func(cell *summary.SpanCell) float64 {
		if callPath.Kind == detect.Latency {
			return float64(cell.DurationMicros)
		}
		return float64(cell.FailureCount + cell.RejectionCount)
	}
	isInCalls := callPath.Type == localize.OriginDependency || callPath.Type == localize.OriginCall
	tables, series := summary.Spans, make(changepoint.Series, len(a.scope.Timeline.Cells))
	if isInCalls {
		tables |= summary.Operations
	}
	task := servicesTask{Services: []string{callPath.Service}, Layout: a.layout}
	_, err := mapRollups(ctx, a.reader, task, tables, func(rollups *summary.Summary) (_ struct{}) {
		addCells := func(cells []summary.SpanCell) {
			for cell := range cells {
				series[cell].Sum += getDegradation(&cells[cell])
				series[cell].Weight += float64(cells[cell].Count)
			}
		}
		for _, operation := range rollups.Operations {
			if isInCalls && operation.Role == semconv.RoleOutbound && operation.Peer.Name == callPath.Example.Peer.Name {
				addCells(operation.Cells)
			}
		}
		if !isInCalls {
			addCells(rollups.Requests)
			for cell := range rollups.Calls {
				series[cell].Sum = max(series[cell].Sum-getDegradation(&rollups.Calls[cell]), 0)
			}
		}
		return struct{}{}
	})
	return series, err
}

// traceAfterRecovery samples, from recoveryCell on, the symptoms that callPaths attribute mainly to origin. It returns
// the call paths of those that then have only other origins.
func (a *traceStage) traceAfterRecovery(
	ctx context.Context, origin localize.Origin, recoveryCell int, callPaths []*localize.CallPath,
) ([]*localize.CallPath, error) {
	var laterParts []*detect.Symptom
	var blamed string
	wholeSymptoms := map[*detect.Symptom]*detect.Symptom{}
	for _, callPath := range callPaths {
		if symptom := callPath.Symptom; callPath.Origin == origin && isMainOrigin(callPath) &&
			a.scope.CanOutlastOrigin(symptom) && a.scope.ContinuesAfter(symptom, recoveryCell) {
			_, later := a.scope.DivideSymptom(symptom, recoveryCell)
			// The first cell can still have failures of origin.
			later.Onset = a.scope.Timeline.Cells[min(recoveryCell+1, symptom.Cells.End-1)]
			laterParts, wholeSymptoms[later], blamed = append(laterParts, later), symptom, callPath.ListEnds()[0]
		}
	}
	if len(laterParts) == 0 {
		return nil, nil
	}
	laterPaths, err := a.traceGroups(ctx, []localize.Group{a.scope.NewGroup(laterParts, traceSampleSize)})
	hasSameOrigin := map[*detect.Symptom]bool{}
	for _, callPath := range laterPaths {
		callPath.Symptom = wholeSymptoms[callPath.Symptom]
		hasSameOrigin[callPath.Symptom] = hasSameOrigin[callPath.Symptom] || callPath.ListEnds()[0] == blamed
	}
	return slices.DeleteFunc(laterPaths, func(callPath *localize.CallPath) bool {
		return hasSameOrigin[callPath.Symptom]
	}), err
}

// divideTracedSymptom makes symptom and its untraced duplicates start at cell, and moves its callPaths to the earlier
// part, which it returns. It returns nil if symptom already starts there.
func (a *traceStage) divideTracedSymptom(
	symptom *detect.Symptom, cell int, callPaths []*localize.CallPath,
) *detect.Symptom {
	if symptom.Cells.First == cell {
		return nil
	}
	earlier, later := a.scope.DivideSymptom(symptom, cell)
	for _, duplicate := range a.scope.ListUntracedDuplicates(symptom, callPaths) {
		if a.scope.ContinuesAfter(duplicate, cell) {
			_, laterPart := a.scope.DivideSymptom(duplicate, cell)
			*duplicate = *laterPart
		}
	}
	*symptom = *later
	for _, callPath := range callPaths {
		if callPath.Symptom == symptom {
			callPath.Symptom = earlier
		}
	}
	return earlier
}
