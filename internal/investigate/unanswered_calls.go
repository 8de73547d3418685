package investigate

import (
	"context"
	"math"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
	"github.com/epochstore/epochstore/internal/wire"
)

// maxCallCountReads bounds the callers whose calls are read for one task of the stopStep.
const maxCallCountReads = 16

var callCountRead = ownedRead[callCountTask, []int64]{"investigate.call_counts.1", reader.countCalls}

// callCountTask selects the calls of Caller to Peers.
type callCountTask struct {
	Caller string         `cbor:"1,keyasint"`
	Peers  []summary.Peer `cbor:"2,keyasint"`
	Grid   summary.Grid   `cbor:"3,keyasint"`
}

// countCalls returns a count for each cell of task.Grid.
func (r reader) countCalls(ctx context.Context, task callCountTask) (cbor.RawMessage, error) {
	counts := make([]int64, task.Grid.CellCount)
	request := rollup.Request{Services: []string{task.Caller}, Grids: summary.Grids{task.Grid}, Tables: summary.Operations}
	err := r.Rollups.Visit(ctx, r.snapshot, request, func(rollups *summary.Summary) error {
		for _, operation := range rollups.Operations {
			if operation.Role == semconv.RoleOutbound && slices.Contains(task.Peers, operation.Peer) {
				for cell := range counts {
					counts[cell] += operation.Cells[cell].Count
				}
			}
		}
		return nil
	})
	return wire.Marshal(counts), err
}

// runStopStep runs the stopStep, with the CallCounts of the first services of task that have callers in scope.
func (a *analysis) runStopStep(ctx context.Context, task servicesTask) ([]string, error) {
	remainingCount := maxCallCountReads
	for _, service := range task.Services {
		stops, callers := task.Stops[service], a.scope.Graph.ListCallers(service)
		if stops.CallCounts != nil || len(callers) == 0 || len(callers) > remainingCount {
			continue
		}
		var err error
		if stops.CallCounts, err = a.sumCallCounts(ctx, callers, service, stops.getGrid()); err != nil {
			return nil, err
		}
		task.Stops[service], remainingCount = stops, remainingCount-len(callers)
	}
	return stopStep.runOnOwners(ctx, a.reader, task)
}

// sumCallCounts returns the calls of callers to service in the cells of grid that they have delivered. It returns nil if
// an instance of a caller can have stalled, because its calls can be missing together with the requests.
func (a *analysis) sumCallCounts(
	ctx context.Context, callers []string, service string, grid summary.Grid,
) ([]int64, error) {
	coverages, err := a.getServiceCoverage(ctx, callers)
	endTime := grid.GetTimes().End
	for _, entry := range coverages {
		if entry.Signal != model.Traces || !slices.Contains(callers, entry.Service) {
			continue
		}
		if entry.Status > coverage.StatusNotYetDue || entry.ReplacedTimes.End > grid.StartNanos {
			return nil, err
		}
		if !entry.Complete {
			endTime = min(endTime, entry.DeliveredThrough-summary.BucketNanos)
		}
	}
	if err != nil || endTime-grid.StartNanos < max(grid.StepNanos, 1) {
		return nil, err
	}
	grid.CellCount = int((endTime - grid.StartNanos) / grid.StepNanos)
	countsByCaller := make([][]int64, len(callers))
	err = admission.ForEach(ctx, len(callers), len(callers), func(ctx context.Context, index int) (err error) {
		task := callCountTask{Caller: callers[index], Peers: a.listPeersOfCallee(callers[index], service), Grid: grid}
		if len(task.Peers) > 0 {
			countsByCaller[index], err = callCountRead.runOnOwner(ctx, a.reader, task.Caller, task)
		}
		return err
	})
	totals := make([]int64, grid.CellCount)
	for _, counts := range countsByCaller {
		for cell, count := range counts {
			totals[cell] += count
		}
	}
	return totals, err
}

// listPeersOfCallee returns the peers by which caller names callee.
func (a *analysis) listPeersOfCallee(caller, callee string) []summary.Peer {
	if a.scope.Services[caller] == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(a.scope.Services[caller].Peers), func(peer summary.Peer) bool {
		return isBroker(peer) || a.scope.ResolvePeer(peer) != callee
	})
}

// unansweredCalls is the number of calls to a service in a cell, less its requests. Unlike the rate of requests, it does
// not vary with the demand. The zero value is no evidence.
type unansweredCalls struct {
	isKnown      bool
	before, rise float64 // The mean before a stop, and its change after that.
	variance     float64 // Of rise.
	afterCount   float64 // Of the cells after the stop.
}

// compareCalls describes a stop in stopCell by the cells in [startCell, endCell). callCounts can lack the last ones.
func compareCalls(callCounts []int64, requestCounts []float64, startCell, stopCell, endCell int) unansweredCalls {
	if endCell = min(endCell, len(callCounts)); min(stopCell-startCell, endCell-stopCell-1) < minSilentCellCount {
		return unansweredCalls{}
	}
	differences := make([]float64, endCell)
	for cell := range differences {
		differences[cell] = float64(callCounts[cell]) - requestCounts[cell]
	}
	before, beforeVariance := estimateMean(differences[startCell:stopCell])
	after, afterVariance := estimateMean(differences[stopCell+1:])
	return unansweredCalls{true, before, after - before, beforeVariance + afterVariance, float64(endCell - stopCell - 1)}
}

// canMeasure reports whether the calls matched the requests so closely that other clients cannot hide a loss of share.
func (u unansweredCalls) canMeasure(share float64) bool {
	return u.isKnown && math.Abs(u.before) < share/2
}

// getNoise includes the chance that instances with share get few requests after the stop.
func (u unansweredCalls) getNoise(share float64) float64 {
	return 3 * math.Sqrt(u.variance+share/u.afterCount)
}

// excludesLoss reports whether the calls that instances with share would get have been answered by others.
func (u unansweredCalls) excludesLoss(share float64) bool {
	return u.canMeasure(share) && math.Abs(u.rise) < share/3 && share-math.Abs(u.rise) > u.getNoise(share)
}

// showsLoss reports whether at least half of share has had no record of a request since the stop, beyond chance.
func (u unansweredCalls) showsLoss(share float64) bool {
	return u.canMeasure(share) && u.rise > max(share/2, u.getNoise(0))
}
