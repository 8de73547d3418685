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

const (
	// maxCallCountReads bounds the callers whose calls are read for one task of the stopStep.
	maxCallCountReads = 16
	// exportIntervalNanos is the default of the OpenTelemetry SDKs. A process can exit without the spans of that time.
	exportIntervalNanos = 5e9
)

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

// unansweredCalls is the number of calls to a service in a cell, less its requests. Unless an instance has stalled, it does
// not vary with the demand. The zero value is no evidence.
type unansweredCalls struct {
	before, rise float64 // The mean before some stops, and its change after them.
	variance     float64 // Of rise.
	afterCount   float64 // Of the cells after the stops.
	minStallRise float64 // The rise if only the least used of the stopped instances has stalled.
	exitRise     float64 // The part of rise that later exits can explain. See estimateUnexportedCount.
}

// cellRange is the cells in [start, end).
type cellRange struct{ start, end int }

// compareCalls describes the stops of instances, which are sorted by EndCell, by cells. callCounts can lack the last ones.
// dilution is the factor by which added instances have lowered the share of each.
func compareCalls(
	callCounts []int64, requestCounts []float64, instances []summary.Instance, cells cellRange, dilution float64,
) unansweredCalls {
	beforeCells := cellRange{cells.start, instances[0].EndCell - 1}
	afterCells := cellRange{instances[len(instances)-1].EndCell, min(cells.end, len(callCounts))}
	if min(beforeCells.end-beforeCells.start, afterCells.end-afterCells.start) < minSilentCellCount {
		return unansweredCalls{}
	}
	estimateMeans := func(cells cellRange) (callCount, difference, variance float64) {
		var differences []float64
		for cell := cells.start; cell < cells.end; cell++ {
			callCount += float64(callCounts[cell])
			differences = append(differences, float64(callCounts[cell])-requestCounts[cell])
		}
		difference, variance = estimateMean(differences)
		return callCount / float64(len(differences)), difference, variance
	}
	callsBefore, before, beforeVariance := estimateMeans(beforeCells)
	callsAfter, after, afterVariance := estimateMeans(afterCells)
	if callsBefore == 0 {
		return unansweredCalls{}
	}
	return unansweredCalls{
		before: before, rise: after - before, variance: beforeVariance + afterVariance,
		afterCount:   float64(afterCells.end - afterCells.start),
		minStallRise: findLowestRequestRate(instances, beforeCells) * dilution * min(callsAfter/callsBefore, 1),
	}
}

// findLowestRequestRate returns the lowest positive mean of the requests of one of instances in cells, or zero.
func findLowestRequestRate(instances []summary.Instance, cells cellRange) float64 {
	var lowestCount int64
	for _, instance := range instances {
		var count int64
		for cell := cells.start; cell < cells.end; cell++ {
			count += instance.Cells[cell].RequestCount
		}
		if count > 0 && (lowestCount == 0 || count < lowestCount) {
			lowestCount = count
		}
	}
	return float64(lowestCount) / float64(cells.end-cells.start)
}

// estimateUnexportedCount returns the requests in one exportIntervalNanos of those instances that end before endCell.
func estimateUnexportedCount(instances []summary.Instance, endCell int, stepNanos int64) (count float64) {
	for _, instance := range instances {
		lifeNanos := float64(int64(instance.EndCell-instance.FirstCell) * stepNanos)
		for cell := instance.FirstCell; cell < instance.EndCell && instance.EndCell <= endCell; cell++ {
			count += float64(instance.Cells[cell].RequestCount) * exportIntervalNanos / lifeNanos
		}
	}
	return count
}

// canMeasure reports whether the calls matched the requests so closely that other clients cannot hide a loss of share.
func (u unansweredCalls) canMeasure(share float64) bool {
	return u.minStallRise > 0 && math.Abs(u.before) < share/2
}

// getNoise includes the chance that instances with share get few requests after the stop.
func (u unansweredCalls) getNoise(share float64) float64 {
	return 3 * math.Sqrt(u.variance+share/u.afterCount)
}

// excludesLoss reports whether the calls that each stopped instance would get have been answered by others.
func (u unansweredCalls) excludesLoss() bool {
	share := u.minStallRise
	return u.canMeasure(share) && math.Abs(u.rise) < share/3 && share-math.Abs(u.rise) > u.getNoise(share)
}

// showsLoss reports whether one of the stopped instances, which together had share, can still get calls: the rise is
// more than chance, later exits or the loss of all other clients explain.
func (u unansweredCalls) showsLoss(share float64) bool {
	return u.canMeasure(share) && u.rise > max(u.minStallRise/2+u.exitRise, math.Abs(u.before), u.getNoise(0))
}
