package investigate

import (
	"context"
	"math"
	"slices"
	"strings"
	"unsafe"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/wire"
)

// The rates before and after a stop are each measured over minComparisonNanos. At a low rate, that grows until it has about
// comparedRecordCount records, whose noise is 3%, or reaches maxComparisonNanos.
const (
	minComparisonNanos  = int64(coverage.StopComparisonDuration)
	maxComparisonNanos  = 30 * minute
	comparedRecordCount = 2000
)

var stopStep = remoteStep[stopBound]{method: "investigate.stops.3", run: reader.measureStops}

// stopTask asks for the bound of one coverage.Stop.
type stopTask struct {
	Index             int           `cbor:"1,keyasint"` // Identifies the stop within its servicesTask.
	Stop              coverage.Stop `cbor:"2,keyasint"`
	Signal            model.Signal  `cbor:"3,keyasint"`
	MeasurableThrough int64         `cbor:"4,keyasint"`
	// Window is the part of the current window that the service covers if its stops are accepted.
	Window model.TimeRange `cbor:"5,keyasint"`
}

// stopBound is the result of the stopTask with Index. Its other fields are those of a coverage.Stop.
type stopBound struct {
	Index       int                   `cbor:"1,keyasint"`
	Bound       coverage.TrafficBound `cbor:"2,keyasint"`
	IsUndecided bool                  `cbor:"3,keyasint,omitempty"`
}

// runStopStep shares its result among the investigations of one epoch. Under autoscaling, a task has half of all services.
func (r reader) runStopStep(ctx context.Context, task servicesTask) (bounds []stopBound, _ error) {
	stops := make([][]stopTask, len(task.Services))
	for index, service := range task.Services {
		stops[index] = task.Stops[service]
	}
	key := readKey{request: r.hashWithEpoch(stopStep.method, task.Services, stops)}
	encodedBounds, err := r.getEncodedResult(ctx, key, func(ctx context.Context) (any, error) { return stopStep.runOnOwners(ctx, r, task) })
	if err == nil {
		err = wire.Unmarshal(encodedBounds, &bounds)
	}
	return bounds, err
}

// measureStops returns the bound of each of task.Stops.
func (r reader) measureStops(ctx context.Context, task servicesTask) ([]stopBound, error) {
	bounds := make([][]stopBound, len(task.Services))
	err := admission.ForEach(ctx, len(task.Services), readConcurrency, func(ctx context.Context, index int) error {
		for _, stop := range task.Stops[task.Services[index]] {
			bound, err := r.measureStop(ctx, task.Services[index], &stop)
			if err != nil {
				return err
			}
			bounds[index] = append(bounds[index], bound)
		}
		return nil
	})
	return slices.Concat(bounds...), err
}

// measureStop bounds a stop within the window by the records that the window lacks. It bounds an earlier one by the fall
// directly after it, where the demand has changed least, unless the rate has evidently recovered by the window.
func (r reader) measureStop(ctx context.Context, service string, task *stopTask) (stopBound, error) {
	stop, window := task.Stop.Times, task.Window
	end := max(window.End, stop.End+int64(coverage.LatenessBound))
	precedesWindow := stop.End <= window.Start
	var first stopBound
	if precedesWindow {
		change, err := r.measureRateChange(ctx, service, task, task.alignTimes(stop.End, min(stop.End+maxComparisonNanos, end)))
		if first = task.newBound(change.earlierShare, change.fall, change.noise); err != nil || first.Bound.MissingShare <= coverage.MaxMissingShare {
			return first, err
		}
	}
	times := task.alignTimes(max(stop.Start+1, window.Start), end)
	change, err := r.measureRateChange(ctx, service, task, times)
	// All records that times lacks can be those of the window.
	weight := max(float64(times.End-times.Start)/float64(max(window.End-window.Start, minute)), 1)
	fall, noise := weight*change.totalFall, weight*change.noise
	switch {
	case !precedesWindow:
		return task.newBound(change.earlierShare, fall, noise), err
	case fall+noise <= coverage.MaxMissingShare:
		return task.newBound(change.earlierShare, fall+noise, 0), err
	default:
		return first, err
	}
}

func (t *stopTask) newBound(earlierShare, fall, noise float64) stopBound {
	bound := coverage.TrafficBound{EarlierShare: earlierShare, MissingShare: min(earlierShare, max(fall, 0))}
	return stopBound{t.Index, bound, bound.MissingShare > coverage.MaxMissingShare && fall-noise <= coverage.MaxMissingShare}
}

// getUnitNanos returns the time of which a measured interval is a multiple. Collections and periodic logs give their rate only
// over whole minutes.
func (t *stopTask) getUnitNanos() int64 {
	if t.Signal == model.Traces {
		return summary.BucketNanos
	}
	return minute
}

// alignTimes returns the measurable part of [start, end), which can be empty.
func (t *stopTask) alignTimes(start, end int64) model.TimeRange {
	start, unitNanos := model.FloorTime(start+summary.BucketNanos-1, summary.BucketNanos), t.getUnitNanos()
	if end-start > 2*minComparisonNanos { // Partial minutes would add many cells and few records.
		start, unitNanos = model.FloorTime(start+minute-1, minute), minute
	}
	return model.TimeRange{Start: start, End: start + (min(end, t.MeasurableThrough)-start)/unitNanos*unitNanos}
}

// rateChange compares the rate of a service before a stop with a later one. Its fields are shares of the earlier rate.
type rateChange struct {
	earlierShare float64 // Of the instances that have stopped.
	// totalFall is that in all of the later time, and noise is twice its standard deviation for Poisson arrivals. fall is that
	// in as long a time as the earlier rate has.
	fall, totalFall, noise float64
}

// rateChangeKey identifies all inputs of a rateChange, so that one serves every window and epoch with the same cells.
type rateChangeKey struct {
	tenant, service string
	hosts           string // Of the stop, each after its length.
	signal          model.Signal
	earlierEnd      int64
	later           model.TimeRange
	version         rollup.Version
}

// measureRateChange compares the rate before a stop with that in later.
func (r reader) measureRateChange(ctx context.Context, service string, task *stopTask, later model.TimeRange) (rateChange, error) {
	end := model.FloorTime(task.Stop.Times.Start, task.getUnitNanos())
	shareStart, lastStart := model.FloorTime(end-minComparisonNanos, minute), model.FloorTime(end-30*second, minute)
	earliest := divideRange(model.TimeRange{Start: model.FloorTime(end-maxComparisonNanos, 5*minute), End: shareStart}, 2)
	earlier := slices.Concat(earliest, divideRange(model.TimeRange{Start: shareStart, End: lastStart}, 1),
		divideRange(model.TimeRange{Start: lastStart, End: end}, 0))
	grids := slices.Concat(earlier, divideRange(later, len(cellSteps)-1))
	versions, err := r.Rollups.GetVersions(ctx, r.snapshot, []rollup.Partition{rollup.GetPartition(r.snapshot.Tenant, service)}, grids)
	if err != nil {
		return rateChange{}, err
	}
	var hosts []byte
	for _, host := range task.Stop.Hosts {
		hosts = wire.AppendBytes(hosts, host)
	}
	// service can be a substring of a whole response of coverage, which the cache must not retain.
	key := rateChangeKey{r.snapshot.Tenant, strings.Clone(service), string(hosts), task.Signal, end, later, versions[0]}
	return r.rateChanges.GetOrCompute(ctx, key, func(ctx context.Context) (rateChange, int64, error) {
		change, err := r.readRateChange(ctx, service, task, grids, earliest.CountCells(), earlier.CountCells())
		return change, int64(2*int(unsafe.Sizeof(key)) + len(service) + len(hosts)), err
	})
}

// readRateChange counts requests, or without any logs or else points. Without an earlier record, all traffic can be missing.
// The share is that of the cells of grids in [shareCell, stopCell).
func (r reader) readRateChange(
	ctx context.Context, service string, task *stopTask, grids summary.Grids, shareCell, stopCell int,
) (rateChange, error) {
	change := rateChange{earlierShare: 1, fall: 1, totalFall: 1}
	request := rollup.Request{Services: []string{service}, Grids: grids, Tables: summary.Instances}
	err := r.Rollups.Visit(ctx, r.snapshot, request, func(rollups *summary.Summary) error {
		for _, signal := range coverage.MeasuredSignals[slices.Index(coverage.MeasuredSignals[:], task.Signal):] {
			totals := sumInstances(rollups.Instances, grids, signal, func(*summary.Instance) bool { return true })
			if firstCell := totals.findEarlierStart(shareCell, stopCell); firstCell < stopCell {
				change = totals.compareRates(firstCell, stopCell)
				change.earlierShare = task.computeShare(rollups.Instances, totals, signal, max(firstCell, shareCell), stopCell)
				break
			}
		}
		return nil
	})
	return change, err
}

// computeShare returns the share of the stop's hosts in the cells in [firstCell, endCell), or in the last of
// those if it is evidently higher there. The hosts that have ended since do not count, because their traffic has moved to the rest.
// It is 1 unless each host of the stop is known, and had run since firstCell.
func (t *stopTask) computeShare(instances []summary.Instance, totals recordCounts, signal model.Signal, firstCell, endCell int) float64 {
	isYoung := func(host string) bool {
		return !slices.ContainsFunc(instances, func(instance summary.Instance) bool {
			return instance.Host == host && instance.FirstCell <= firstCell
		})
	}
	totalCount, _ := totals.sumCells(firstCell, endCell)
	if totalCount == 0 || len(t.Stop.Hosts) == 0 || slices.ContainsFunc(t.Stop.Hosts, isYoung) {
		return 1
	}
	isStopped := func(instance *summary.Instance) bool {
		return instance.IsOverflow || slices.Contains(t.Stop.Hosts, instance.Host)
	}
	stopped := sumInstances(instances, totals.grids, signal, isStopped)
	remaining := sumInstances(instances, totals.grids, signal, func(instance *summary.Instance) bool {
		return isStopped(instance) || instance.EndCell >= (endCell+len(totals.counts)+1)/2
	})
	var share float64
	for startCell := firstCell; startCell < endCell; startCell++ {
		stoppedCount, _ := stopped.sumCells(startCell, endCell)
		if startCell > firstCell {
			stoppedCount -= 2 * math.Sqrt(stoppedCount)
		}
		remainingCount, _ := remaining.sumCells(startCell, endCell)
		share = max(share, stoppedCount/max(remainingCount, 1))
	}
	return share
}

// recordCounts has a number of records for each cell of grids.
type recordCounts struct {
	grids  summary.Grids
	counts []int64
}

func sumInstances(instances []summary.Instance, grids summary.Grids, signal model.Signal, isSelected func(*summary.Instance) bool) recordCounts {
	counts := make([]int64, grids.CountCells())
	for index := range instances {
		if instance := &instances[index]; isSelected(instance) {
			for cell := instance.FirstCell; cell < instance.EndCell; cell++ {
				values := &instance.Cells[cell]
				counts[cell] += [...]int64{model.Traces: values.RequestCount, model.Logs: values.LogCount, model.Metrics: values.PointCount}[signal]
			}
		}
	}
	return recordCounts{grids, counts}
}

// sumCells returns the records and the duration of the adjacent cells in [firstCell, endCell).
func (c recordCounts) sumCells(firstCell, endCell int) (count, durationNanos float64) {
	for _, cellCount := range c.counts[firstCell:endCell] {
		count += float64(cellCount)
	}
	if firstCell < endCell {
		durationNanos = float64(c.grids.GetCellTimes(endCell-1).End - c.grids.GetCellTimes(firstCell).Start)
	}
	return count, durationNanos
}

// findEarlierStart returns the first cell of the earlier rate, or stopCell if no record precedes that. It precedes preferredCell
// only as far as comparedRecordCount needs.
func (c recordCounts) findEarlierStart(preferredCell, stopCell int) int {
	firstCell := slices.IndexFunc(c.counts[:stopCell], func(count int64) bool { return count > 0 })
	if firstCell < 0 {
		return stopCell
	}
	if firstCell+1 < stopCell && c.counts[firstCell+1] > 0 {
		firstCell++ // The service can have started within that cell.
	}
	for ; firstCell < preferredCell; firstCell++ {
		if count, _ := c.sumCells(firstCell+1, stopCell); count < comparedRecordCount {
			break
		}
	}
	return firstCell
}

// compareRates compares the cells in [firstCell, stopCell), which have a record, with the later ones.
func (c recordCounts) compareRates(firstCell, stopCell int) rateChange {
	if stopCell == len(c.counts) {
		return rateChange{fall: 1, totalFall: 1, noise: 1}
	}
	earlierCount, earlierNanos := c.sumCells(firstCell, stopCell)
	const firstNanos = float64(3 * minute)
	var change, first rateChange
	for endCell, previousNanos := stopCell+1, 0.0; endCell <= len(c.counts); endCell++ {
		count, durationNanos := c.sumCells(stopCell, endCell)
		expectedCount := earlierCount * durationNanos / earlierNanos
		change.totalFall, change.noise = 1-count/expectedCount, 2*math.Sqrt(1/earlierCount+1/expectedCount)
		if previousNanos < earlierNanos {
			change.fall = change.totalFall
		}
		if previousNanos < firstNanos {
			first = change
		}
		previousNanos = durationNanos
	}
	if change.fall > first.totalFall+first.noise { // The rate has fallen only well after the stop.
		change.fall = first.totalFall
	}
	return change
}
