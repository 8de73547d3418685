package investigate

import (
	"cmp"
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

const stopComparisonNanos = int64(coverage.StopComparisonDuration)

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

// stopBound is the result of the stopTask with Index.
type stopBound struct {
	Index int                   `cbor:"1,keyasint"`
	Bound coverage.TrafficBound `cbor:"2,keyasint"`
}

// boundMissingTraffic sets the bound of each stop in a.coverage. It accepts the stops of each service whose bound is at most
// coverage.MaxMissingShare, and makes the others a.possiblyStalledServices.
func (a *analysis) boundMissingTraffic(ctx context.Context) error {
	a.addAssumptionNotes()
	task := servicesTask{Stops: map[string][]stopTask{}}
	var stops []*coverage.Stop
	windows := map[string]model.TimeRange{}
	for index := range a.coverage {
		if entry := &a.coverage[index]; !entry.Complete {
			window := cmp.Or(windows[entry.Service], a.windows.current)
			windows[entry.Service] = model.TimeRange{Start: window.Start, End: min(window.End, entry.CoveredWithoutStops)}
		}
	}
	for index := range a.coverage {
		entry := &a.coverage[index]
		if a.hasServiceStopped(entry) {
			entry.OldUnaccountedCount, entry.UnaccountedCount, entry.Unaccounted, entry.Stops = entry.UnaccountedCount, 0, nil, nil
		}
		for stopIndex, stop := range entry.Stops {
			if task.Stops[entry.Service] == nil {
				task.Services = append(task.Services, entry.Service)
			}
			task.Stops[entry.Service] = append(task.Stops[entry.Service],
				stopTask{len(stops), stop, entry.Signal, entry.MeasurableThrough, windows[entry.Service]})
			stops = append(stops, &entry.Stops[stopIndex])
		}
	}
	if len(stops) > 0 {
		bounds, err := stopStep.runOnOwners(ctx, a.reader, task)
		if err != nil {
			return err
		}
		for _, result := range bounds {
			stops[result.Index].Bound = result.Bound
		}
	}
	isStalled := map[string]bool{}
	for index := range a.coverage {
		entry := &a.coverage[index]
		// A recent stop only ends the covered time earlier, unless no other instance delivers the signal.
		if !isStalled[entry.Service] && entry.SumBounds(entry.TimelyCount == 0).MissingShare > coverage.MaxMissingShare {
			isStalled[entry.Service], a.possiblyStalledServices = true, append(a.possiblyStalledServices, entry.Service)
		}
	}
	for index := range a.coverage {
		if entry := &a.coverage[index]; !isStalled[entry.Service] && (entry.UnaccountedCount > 0 || entry.Status == coverage.StatusUnaccounted) {
			entry.AcceptStops(a.windows.current)
		}
	}
	return nil
}

// hasServiceStopped reports whether the service of entry has sent nothing since the coverage.StopHorizon, and neither the
// request nor a caller needs it.
func (a *analysis) hasServiceStopped(entry *coverage.Coverage) bool {
	if entry.Status != coverage.StatusUnaccounted || entry.LastStopTime+int64(coverage.StopHorizon) >= a.windows.current.Start {
		return false
	}
	service := a.scope.Services[entry.Service]
	hasRecords := service != nil && service.CurrentRecords != detect.RecordCounts{}
	return !hasRecords && entry.Service != a.scope.Root && len(a.scope.Graph.ListCallers(entry.Service)) == 0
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
			bounds[index] = append(bounds[index], stopBound{stop.Index, bound})
		}
		return nil
	})
	return slices.Concat(bounds...), err
}

// measureStop compares the rate of service before a stop with that in each of the task's intervals, and returns the lowest bound.
func (r reader) measureStop(ctx context.Context, service string, task *stopTask) (coverage.TrafficBound, error) {
	beforeEnd := model.FloorTime(task.Stop.Times.Start, task.getUnitNanos())
	before := divideRange(model.TimeRange{Start: model.FloorTime(beforeEnd-stopComparisonNanos, minute), End: beforeEnd}, 1)
	bound := coverage.TrafficBound{EarlierShare: 1, MissingShare: 1}
	for _, interval := range task.listIntervals() {
		grids := slices.Concat(before, divideRange(interval.times, len(cellSteps)-1))
		request := rollup.Request{Services: []string{service}, Grids: grids, Tables: summary.Instances}
		err := r.Rollups.Visit(ctx, r.snapshot, request, func(rollups *summary.Summary) error {
			earlierShare, fall := task.compareRates(rollups.Instances, grids, before.CountCells())
			bound = coverage.TrafficBound{EarlierShare: earlierShare, MissingShare: min(bound.MissingShare, earlierShare, fall*interval.weight)}
			return nil
		})
		if err != nil || bound.MissingShare <= coverage.MaxMissingShare {
			return bound, err
		}
	}
	return bound, nil
}

// getUnitNanos returns the time of which a measured interval is a multiple. Collections and periodic logs give their rate only
// over whole minutes.
func (t *stopTask) getUnitNanos() int64 {
	if t.Signal == model.Traces {
		return summary.BucketNanos
	}
	return minute
}

// measuredInterval is a time after the start of a stop. weight converts the fall of the rate in it to a share of the window.
type measuredInterval struct {
	times  model.TimeRange
	weight float64
}

// listIntervals returns the time directly after a stop that precedes the window, in which the demand has changed least, and then
// the window from the stop on. That lasts for at least coverage.LatenessBound after the stop, and all records that it lacks can
// be of the window.
func (t *stopTask) listIntervals() (intervals []measuredInterval) {
	alignTimes := func(start, end int64) model.TimeRange {
		start, unitNanos := model.FloorTime(start+summary.BucketNanos-1, summary.BucketNanos), t.getUnitNanos()
		return model.TimeRange{Start: start, End: start + (min(end, t.MeasurableThrough)-start)/unitNanos*unitNanos}
	}
	stop := t.Stop.Times
	end := max(t.Window.End, stop.End+int64(coverage.LatenessBound))
	if stop.End <= t.Window.Start {
		intervals = append(intervals, measuredInterval{alignTimes(stop.End, min(stop.End+stopComparisonNanos, end)), 1})
	}
	times := alignTimes(max(stop.Start+1, t.Window.Start), end)
	weight := float64(times.End-times.Start) / float64(max(t.Window.End-t.Window.Start, minute))
	return append(intervals, measuredInterval{times, max(weight, 1)})
}

// compareRates returns the share of the stopped instances in the first beforeCellCount cells of grids, and the share by which
// the rate is lower in the others. It counts requests, or without any logs or else points.
func (t *stopTask) compareRates(instances []summary.Instance, grids summary.Grids, beforeCellCount int) (earlierShare, fall float64) {
	for _, signal := range coverage.MeasuredSignals[slices.Index(coverage.MeasuredSignals[:], t.Signal):] {
		totals, stoppedCounts := t.countRecords(instances, signal, grids.CountCells(), beforeCellCount)
		firstCell := slices.IndexFunc(totals[:beforeCellCount], func(count int64) bool { return count > 0 })
		if firstCell < 0 {
			continue
		}
		if firstCell+1 < beforeCellCount && totals[firstCell+1] > 0 {
			firstCell++ // The service can have started within that cell.
		}
		earlierRate := computeRate(totals, grids, firstCell, beforeCellCount)
		earlierShare = computeRate(stoppedCounts, grids, firstCell, beforeCellCount) / earlierRate
		return earlierShare, max(1-computeRate(totals, grids, beforeCellCount, len(totals))/earlierRate, 0)
	}
	return 1, 1
}

// countRecords returns, by cell, the records of signal of all instances, and of those that can have stopped. Those are all
// unless each host of the stop is known, and has run since the first cell with a record.
func (t *stopTask) countRecords(
	instances []summary.Instance, signal model.Signal, cellCount, beforeCellCount int,
) (totals, stoppedCounts []int64) {
	totals, stoppedCounts = make([]int64, cellCount), make([]int64, cellCount)
	firstCell := beforeCellCount
	for _, instance := range instances {
		firstCell = min(firstCell, instance.FirstCell)
		isStopped := instance.IsOverflow || slices.Contains(t.Stop.Hosts, instance.Host)
		for cell := instance.FirstCell; cell < instance.EndCell; cell++ {
			counts := &instance.Cells[cell]
			count := [...]int64{model.Traces: counts.RequestCount, model.Logs: counts.LogCount, model.Metrics: counts.PointCount}[signal]
			if totals[cell] += count; isStopped {
				stoppedCounts[cell] += count
			}
		}
	}
	isYoung := func(host string) bool {
		return !slices.ContainsFunc(instances, func(instance summary.Instance) bool {
			return instance.Host == host && instance.FirstCell <= firstCell
		})
	}
	if len(t.Stop.Hosts) == 0 || slices.ContainsFunc(t.Stop.Hosts, isYoung) {
		return totals, totals
	}
	return totals, stoppedCounts
}

// computeRate returns the count per nanosecond in the cells in [firstCell, endCell), or 0 without any.
func computeRate(counts []int64, grids summary.Grids, firstCell, endCell int) float64 {
	if firstCell == endCell {
		return 0
	}
	var total int64
	for _, count := range counts[firstCell:endCell] {
		total += count
	}
	return float64(total) / float64(grids.GetCellTimes(endCell-1).End-grids.GetCellTimes(firstCell).Start)
}
