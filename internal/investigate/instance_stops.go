package investigate

import (
	"context"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

const (
	// stopComparisonNanos is the time before and after a stop over which the rates are compared.
	stopComparisonNanos = 5 * minute
	// longSilenceNanos is the age of a stop from which a fall of the rate must also be significant.
	longSilenceNanos = hour
)

var stopStep = remoteStep[string]{method: "investigate.stops.1", run: reader.listScaledDownServices}

// instanceStops describes the silent origins of a service.
type instanceStops struct {
	Times   model.TimeRange `cbor:"1,keyasint"` // Of their last records.
	Hosts   []string        `cbor:"2,keyasint"` // Of the listed ones.
	EndTime int64           `cbor:"3,keyasint"` // Of the current window.
	// IsStrict rejects a fall of the rate within its noise, however old the stop is.
	IsStrict bool `cbor:"4,keyasint,omitempty"`
}

func (s *instanceStops) addOrigins(signalCoverage *coverage.Coverage) {
	s.Times = s.Times.Union(model.TimeRange{
		Start: signalCoverage.Silent[0].Watermark, End: signalCoverage.LastSilentTime + 1,
	})
	for _, origin := range signalCoverage.Silent {
		s.Hosts = append(s.Hosts, origin.Host)
	}
}

// listScaledDownServices returns the services of task whose other instances have taken over from the silent ones.
func (r reader) listScaledDownServices(ctx context.Context, task servicesTask) (services []string, _ error) {
	for _, service := range task.Services {
		stops, stepNanos := task.Stops[service], minute
		if stops.EndTime-stops.Times.Start <= 30*minute {
			stepNanos = summary.BucketNanos
		}
		times := model.TimeRange{
			Start: model.FloorTime(stops.Times.Start-stopComparisonNanos, stepNanos),
			End: model.FloorTime(min(stops.Times.End+stopComparisonNanos, stops.EndTime-summary.BucketNanos),
				stepNanos),
		}
		if times.IsEmpty() || times.End-times.Start > 2*day {
			continue
		}
		request := rollup.Request{
			Services: []string{service}, Grids: summary.Grids{summary.NewGrid(times, stepNanos)},
			Tables: summary.Instances,
		}
		err := r.Rollups.Visit(ctx, r.snapshot, request, func(rollups *summary.Summary) error {
			if stops.hasShiftedTraffic(rollups.Instances, times, stepNanos) {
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

// hasShiftedTraffic reports whether s.Hosts have stopped, and at no stop has the rate of requests, or without any that
// of logs, fallen by a third of the stopped instances' share. The cells of instances divide times.
func (s *instanceStops) hasShiftedTraffic(instances []summary.Instance, times model.TimeRange, stepNanos int64) bool {
	const minSilentCellCount = 2
	cellCount, comparedCount := int((times.End-times.Start)/stepNanos), int(stopComparisonNanos/stepNanos)
	stoppedInstances := slices.DeleteFunc(slices.Clone(instances), func(instance summary.Instance) bool {
		return instance.EndCell > cellCount-minSilentCellCount || instance.EndCell < comparedCount
	})
	for _, host := range s.Hosts {
		if !slices.ContainsFunc(stoppedInstances, func(instance summary.Instance) bool {
			return instance.Host == host
		}) {
			return false
		}
	}
	getCount := func(cell *summary.InstanceCell) int64 { return cell.RequestCount }
	totals := sumInstanceCounts(instances, cellCount, getCount)
	if slices.Max(totals) == 0 {
		getCount = func(cell *summary.InstanceCell) int64 { return cell.LogCount }
		totals = sumInstanceCounts(instances, cellCount, getCount)
	}
	firstCell := slices.IndexFunc(totals, func(count float64) bool { return count > 0 })
	slices.SortFunc(stoppedInstances, func(a, b summary.Instance) int { return a.EndCell - b.EndCell })
	for len(stoppedInstances) > 0 {
		count := 1 // Of the instances that stop within one comparison.
		for count < len(stoppedInstances) &&
			stoppedInstances[count].EndCell < stoppedInstances[0].EndCell+comparedCount/2 {
			count++
		}
		stopCell := stoppedInstances[count-1].EndCell - 1
		startCell := max(stopCell-comparedCount, firstCell, 0)
		if startCell >= stopCell {
			return false
		}
		share, _ := estimateMean(sumInstanceCounts(stoppedInstances[:count], cellCount, getCount)[startCell:stopCell])
		before, beforeVariance := estimateMean(totals[startCell:stopCell])
		after, afterVariance := estimateMean(totals[stopCell+1 : min(stopCell+1+comparedCount, cellCount)])
		tolerance := share / 3
		if !s.IsStrict && s.EndTime-(times.Start+int64(stopCell)*stepNanos) >= longSilenceNanos {
			tolerance = max(tolerance, 3*math.Sqrt(beforeVariance+afterVariance))
		}
		if after == 0 || before-after >= tolerance {
			return false
		}
		stoppedInstances = stoppedInstances[count:]
	}
	return true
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

// estimateMean returns the mean of values, and the variance of that mean.
func estimateMean(values []float64) (mean, variance float64) {
	count := float64(len(values))
	for _, value := range values {
		mean += value / count
	}
	for _, value := range values {
		variance += (value - mean) * (value - mean) / (count * max(count-1, 1))
	}
	return mean, variance
}
