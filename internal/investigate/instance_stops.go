package investigate

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

const (
	// stopComparisonNanos is the time before and after a stop over which the rates are compared.
	stopComparisonNanos = 5 * minute
	// trendNanos is the time before a stop over which the growth of the rate is estimated.
	trendNanos = 20 * minute
	// longSilenceNanos is the age of a stop from which it counts unless the rate has fallen significantly.
	longSilenceNanos = hour
	// minSilentCellCount is the number of cells without a record after which an instance has stopped.
	minSilentCellCount = 2
)

var stopStep = stopCheck{remoteStep[string]{method: "investigate.stops.2", run: reader.selectServicesByStops}}

// stopCheck is a step that is registered together with the read of its instanceStops.CallCounts.
type stopCheck struct{ remoteStep[string] }

func (s stopCheck) register(e *Engine) {
	s.remoteStep.register(e)
	callCountRead.register(e)
}

// instanceStops describes the silent or the replaced origins of a service.
type instanceStops struct {
	Times   model.TimeRange `cbor:"1,keyasint"` // Of their last records.
	Hosts   []string        `cbor:"2,keyasint"` // Of the listed ones.
	EndTime int64           `cbor:"3,keyasint"` // Of the delivered part of the current window.
	// IsStrict rejects a stop whose share is within the noise of the rate, however old it is.
	IsStrict bool `cbor:"4,keyasint,omitempty"`
	// HasUnlistedHosts means that every host that stopped around Times is examined, and not only Hosts.
	HasUnlistedHosts bool `cbor:"5,keyasint,omitempty"`
	// HasSuccessors reverses the burden of proof: the stops count as ends unless the rate has fallen evidently.
	HasSuccessors bool `cbor:"6,keyasint,omitempty"`
	// CallCounts has the calls of the service's callers in the first cells of getGrid, or is nil.
	CallCounts []int64 `cbor:"7,keyasint,omitempty"`

	addedCellCount int // Counts the work of addCells, for tests.
}

// getGrid returns the cells in which the rates are compared. It is zero if they are too few or too many.
func (s *instanceStops) getGrid() summary.Grid {
	stepNanos := minute
	if s.EndTime-s.Times.Start <= 30*minute {
		stepNanos = summary.BucketNanos
	}
	times := model.TimeRange{
		Start: model.FloorTime(s.Times.Start-trendNanos, stepNanos),
		End:   model.FloorTime(min(s.Times.End+stopComparisonNanos, s.EndTime-summary.BucketNanos), stepNanos),
	}
	if times.IsEmpty() || times.End-times.Start > 2*day {
		return summary.Grid{}
	}
	return summary.NewGrid(times, stepNanos)
}

// limitToDelivered keeps the spans that have yet to arrive from counting as a fall of the rate.
func (s *instanceStops) limitToDelivered(signalCoverage *coverage.Coverage) {
	if !signalCoverage.Complete && signalCoverage.Signal == model.Traces {
		s.EndTime = min(s.EndTime, signalCoverage.DeliveredWithoutSilent)
	}
}

func (s *instanceStops) addOrigins(signalCoverage *coverage.Coverage) {
	s.Times = s.Times.Union(model.TimeRange{
		Start: signalCoverage.Silent[0].Watermark, End: signalCoverage.LastSilentTime + 1,
	})
	s.HasUnlistedHosts = s.HasUnlistedHosts || signalCoverage.SilentCount > len(signalCoverage.Silent)
	s.limitToDelivered(signalCoverage)
	for _, origin := range signalCoverage.Silent {
		s.Hosts = append(s.Hosts, origin.Host)
	}
}

// selectServicesByStops returns the services of task whose other instances have taken over from the silent ones, or
// with HasSuccessors those whose successors have not.
func (r reader) selectServicesByStops(ctx context.Context, task servicesTask) (services []string, _ error) {
	for _, service := range task.Services {
		stops := task.Stops[service]
		grid := stops.getGrid()
		if grid.CellCount == 0 {
			continue
		}
		request := rollup.Request{Services: []string{service}, Grids: summary.Grids{grid}, Tables: summary.Instances}
		err := r.Rollups.Visit(ctx, r.snapshot, request, func(rollups *summary.Summary) error {
			isSelected := stops.hasShiftedTraffic
			if stops.HasSuccessors {
				isSelected = stops.hasLostTraffic
			}
			if isSelected(rollups.Instances, grid.GetTimes(), grid.StepNanos) {
				services = append(services, service)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return services, nil
}

// hasShiftedTraffic reports whether s.Hosts have stopped, and at each stop the other hosts have taken over.
func (s *instanceStops) hasShiftedTraffic(instances []summary.Instance, times model.TimeRange, stepNanos int64) bool {
	changes, isComplete := s.listRateChanges(instances, times, stepNanos)
	return isComplete && !slices.ContainsFunc(changes, func(change rateChange) bool {
		isOld := !s.IsStrict && s.EndTime-change.stopTime >= longSilenceNanos
		return change.after == 0 || !change.excludesLoss() && (!isOld || change.showsLoss())
	})
}

// hasLostTraffic reports whether the rate suggests that the instances of a stop still get requests.
func (s *instanceStops) hasLostTraffic(instances []summary.Instance, times model.TimeRange, stepNanos int64) bool {
	if countPauses(instances) >= 2 {
		return false // The instances are the runs of a job, which each have a rate of their own.
	}
	changes, _ := s.listRateChanges(instances, times, stepNanos)
	return slices.ContainsFunc(changes, rateChange.showsStall)
}

// countPauses returns the number of times that an instance started some cells after all earlier ones had stopped.
func countPauses(instances []summary.Instance) (pauseCount int) {
	endCell := 0
	for index, instance := range slices.SortedFunc(slices.Values(instances), func(a, b summary.Instance) int {
		return a.FirstCell - b.FirstCell
	}) {
		if index > 0 && instance.FirstCell >= endCell+minSilentCellCount {
			pauseCount++
		}
		endCell = max(endCell, instance.EndCell)
	}
	return pauseCount
}

// listRateChanges returns the change at each stop of the rate of requests, or without any that of logs. isComplete is
// false if one of s.Hosts has not stopped, or a stop has no earlier rate. The cells of instances divide times.
func (s *instanceStops) listRateChanges(
	instances []summary.Instance, times model.TimeRange, stepNanos int64,
) (changes []rateChange, isComplete bool) {
	cellCount, comparedCount := int((times.End-times.Start)/stepNanos), int(stopComparisonNanos/stepNanos)
	endCells := map[string]int{} // By host. An instance also ends when its host gets a new version.
	for _, instance := range instances {
		endCells[instance.Host] = max(endCells[instance.Host], instance.EndCell)
	}
	minEndCell := min(int((s.Times.Start-times.Start)/stepNanos), cellCount)
	maxEndCell := cellCount - minSilentCellCount
	if s.HasSuccessors { // A host with later records has only paused.
		maxEndCell = min(maxEndCell, int((s.Times.End-times.Start)/stepNanos)+1)
	}
	cellsByVersion := s.sumCellsByVersion(instances, cellCount)
	stoppedInstances := slices.DeleteFunc(slices.Clone(instances), func(instance summary.Instance) bool {
		return endCells[instance.Host] > maxEndCell || instance.EndCell < minEndCell ||
			!s.HasUnlistedHosts && !slices.Contains(s.Hosts, instance.Host)
	})
	for _, host := range s.Hosts {
		if !slices.ContainsFunc(stoppedInstances, func(instance summary.Instance) bool {
			return instance.Host == host
		}) {
			return nil, false
		}
	}
	getCount := func(cell *summary.InstanceCell) int64 { return cell.RequestCount }
	totals, callCounts := sumInstanceCounts(instances, cellCount, getCount), s.CallCounts
	if slices.Max(totals) == 0 {
		getCount, callCounts = func(cell *summary.InstanceCell) int64 { return cell.LogCount }, nil
		totals = sumInstanceCounts(instances, cellCount, getCount)
	}
	findActiveCell := func(cell int) int {
		return cell + max(0, slices.IndexFunc(totals[cell:], func(count float64) bool { return count > 0 }))
	}
	firstTrendCell, firstCell := findActiveCell(0), findActiveCell(max(0, minEndCell-comparedCount))
	slices.SortFunc(stoppedInstances, func(a, b summary.Instance) int { return a.EndCell - b.EndCell })
	for len(stoppedInstances) > 0 {
		count := 1 // Of the instances that stop within one comparison.
		for count < len(stoppedInstances) &&
			stoppedInstances[count].EndCell < stoppedInstances[0].EndCell+comparedCount/2 {
			count++
		}
		stopCell := stoppedInstances[count-1].EndCell - 1
		startCell := max(stopCell-comparedCount, firstCell)
		if startCell >= stopCell {
			return changes, false
		}
		share, _ := estimateMean(sumInstanceCounts(stoppedInstances[:count], cellCount, getCount)[startCell:stopCell])
		endCell := min(stopCell+1+comparedCount, cellCount)
		beforeCounts, afterCounts := totals[startCell:stopCell], totals[stopCell+1:endCell]
		endsHarm := s.HasSuccessors && slices.ContainsFunc(stoppedInstances[:count], func(instance summary.Instance) bool {
			return s.hadHarmAtStop(&instance, cellsByVersion[instance.Version][stopCell+1:endCell])
		})
		comparedInstances := stoppedInstances[:count]
		stoppedInstances = stoppedInstances[count:]
		if s.HasSuccessors { // The time without any instance, as between the runs of a job, has no rate.
			beforeCounts = selectRunningCells(instances, totals, startCell, stopCell)
			afterCounts = selectRunningCells(instances, totals, stopCell+1, endCell)
			if min(len(beforeCounts), len(afterCounts)) < minSilentCellCount {
				continue
			}
		}
		change := compareRates(totals[max(stopCell-int(trendNanos/stepNanos), firstTrendCell+1):stopCell],
			beforeCounts, afterCounts)
		change.stopTime, change.share, change.endsHarm = times.Start+int64(stopCell)*stepNanos, share, endsHarm
		earlierCount := countRunningInstances(instances, startCell, stopCell)
		laterCount := countRunningInstances(instances, stopCell+1, endCell)
		dilution := min(1, earlierCount/(laterCount+float64(count)))
		change.laterShare, change.singleShare = share*dilution, share/float64(count)*earlierCount/(laterCount+1)
		change.calls = compareCalls(callCounts, totals, comparedInstances, cellRange{startCell, endCell}, dilution)
		if afterCount := change.calls.afterCount; afterCount > 0 {
			change.calls.exitRise = estimateUnexportedCount(stoppedInstances, endCell, stepNanos) / afterCount
		}
		changes = append(changes, change)
	}
	return changes, true
}

// sumCellsByVersion returns cellCount cells for each version.
func (s *instanceStops) sumCellsByVersion(instances []summary.Instance, cellCount int) map[string][]summary.InstanceCell {
	cellsByVersion := map[string][]summary.InstanceCell{}
	for _, instance := range instances {
		if cellsByVersion[instance.Version] == nil {
			cellsByVersion[instance.Version] = make([]summary.InstanceCell, cellCount)
		}
		for cell := instance.FirstCell; cell < instance.EndCell; cell++ {
			s.addCells(&cellsByVersion[instance.Version][cell], instance.Cells[cell:cell+1])
		}
	}
	return cellsByVersion
}

func (s *instanceStops) addCells(total *summary.InstanceCell, cells []summary.InstanceCell) {
	s.addedCellCount += len(cells)
	for cell := range cells {
		total.Add(&cells[cell])
	}
}

// hadHarmAtStop reports whether the last requests of stopped were much worse than those of its version in laterCells.
// If that version has none, a release has replaced it.
func (s *instanceStops) hadHarmAtStop(stopped *summary.Instance, laterCells []summary.InstanceCell) bool {
	const lastCellCount, minBadCount, minFailureShare, minRatio, minAddedNanos = 12, 10, 0.1, 3, 50e6
	var last, later summary.InstanceCell
	s.addCells(&last, stopped.Cells[max(stopped.EndCell-lastCellCount, 0):stopped.EndCell])
	s.addCells(&later, laterCells)
	if last.RequestCount < minBadCount || later.RequestCount == 0 {
		return false
	}
	getShare := func(cell summary.InstanceCell) float64 {
		return float64(cell.FailureCount) / float64(cell.RequestCount)
	}
	getNanos := func(cell summary.InstanceCell) float64 {
		return summary.GetLevelNanos(float64(cell.LevelSum) / float64(cell.RequestCount))
	}
	return last.FailureCount >= minBadCount && getShare(last) > minRatio*getShare(later)+minFailureShare ||
		getNanos(last) > minRatio*getNanos(later)+minAddedNanos
}

func sumInstanceCounts(
	instances []summary.Instance, cellCount int, getCount func(*summary.InstanceCell) int64,
) []float64 {
	totals := make([]float64, cellCount)
	for _, instance := range instances {
		for cell := instance.FirstCell; cell < instance.EndCell; cell++ {
			totals[cell] += float64(getCount(&instance.Cells[cell]))
		}
	}
	return totals
}

// selectRunningCells returns the totals of the cells in [startCell, endCell) throughout which one of instances ran.
func selectRunningCells(instances []summary.Instance, totals []float64, startCell, endCell int) (counts []float64) {
	for cell := startCell; cell < endCell; cell++ {
		if slices.ContainsFunc(instances, func(instance summary.Instance) bool {
			return instance.FirstCell < cell && (cell < instance.EndCell-1 || instance.EndCell == len(totals))
		}) {
			counts = append(counts, totals[cell])
		}
	}
	return counts
}

// countRunningInstances returns the mean number of instances that run in the cells in [startCell, endCell).
func countRunningInstances(instances []summary.Instance, startCell, endCell int) float64 {
	cellCount := 0
	for _, instance := range instances {
		cellCount += max(min(instance.EndCell, endCell)-max(instance.FirstCell, startCell), 0)
	}
	return float64(cellCount) / float64(max(endCell-startCell, 1))
}
