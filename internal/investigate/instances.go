package investigate

import (
	"cmp"
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/summary"
)

// instanceSeries is the requests and logs of one version on one host.
type instanceSeries struct {
	summary.Instance
	cells []summary.InstanceBucket
}

func collectInstances(t *timeline, summaries [2][]*summary.Summary) (instances []instanceSeries) {
	var groups groupIndex
	getRows := func(s *summary.Summary) []summary.Row[summary.InstanceCounts] { return s.Instances }
	visitBuckets(t, summaries, getRows, func(row *summary.Row[summary.InstanceCounts], cells *[summary.BucketsPerMinute]int) {
		number, isNew := groups.findGroup(row.ID, row.Key)
		if isNew {
			instances = append(instances, instanceSeries{summary.ParseInstance(row.Key), make([]summary.InstanceBucket, t.cellCount)})
		}
		for bucket, cellIndex := range cells {
			if cellIndex >= 0 {
				instances[number].cells[cellIndex].Add(&row.Counts.Buckets[bucket])
			}
		}
	})
	return instances
}

// findSilentHosts returns the hosts that stopped handling requests although others continued, sorted by name.
func (t *timeline) findSilentHosts(instances []instanceSeries) (silent []string) {
	const minMissedRequests = 20
	type activity struct{ baselineCount, end int }
	hosts := map[string]activity{}
	requests := make([]cell, t.cellCount)
	for _, instance := range instances {
		host := hosts[instance.Host]
		for index := range instance.cells {
			if count := instance.cells[index].RequestCount; count > 0 {
				requests[index].sum += float64(count)
				host.end = max(host.end, index+1)
				if index < t.baselineCount {
					host.baselineCount += int(count)
				}
			}
		}
		hosts[instance.Host] = host
	}
	baselineCount := max(sumCells(requests[:t.baselineCount]).sum, 1)
	for name, host := range hosts {
		laterCount := sumCells(requests[max(host.end, t.baselineCount):]).sum
		if name != "" && laterCount*float64(host.baselineCount)/baselineCount >= minMissedRequests {
			silent = append(silent, name)
		}
	}
	slices.Sort(silent)
	return silent
}

// rollout is a version that started after the beginning of the baseline.
type rollout struct {
	Version string
	// Times extends from the version's first record to the first record of the last host that it reached.
	Times model.TimeRange
	// Tolerance is the resolution of Times, which is a minute if the version sent only metrics.
	Tolerance int64
}

// findRollouts returns the rollouts that are running in the current window, in the order of their start.
func findRollouts(t *timeline, instances []instanceSeries, minutes [2][]*summary.Summary) (rollouts []rollout) {
	activity := map[summary.Instance][2]model.TimeRange{}
	tolerance := t.stepNanos
	for _, instance := range instances {
		var active [2]model.TimeRange
		for window, bounds := range [][2]int{{0, t.baselineCount}, {t.baselineCount, t.cellCount}} {
			for index := bounds[0]; index < bounds[1] && active[window].IsEmpty(); index++ {
				if instance.cells[index] != (summary.InstanceBucket{}) {
					active[window] = t.getTimes(index, index+1)
				}
			}
		}
		if active != [2]model.TimeRange{} {
			activity[instance.Instance] = active
		}
	}
	if len(activity) == 0 {
		tolerance = minute
		for window := range minutes {
			for _, stored := range minutes[window] {
				for _, row := range stored.Instances {
					instance := summary.ParseInstance(row.Key)
					if active := activity[instance]; active[window].IsEmpty() {
						start := int64(row.Minute) * minute
						active[window] = t.ranges[window].Intersect(model.TimeRange{Start: start, End: start + minute})
						activity[instance] = active
					}
				}
			}
		}
	}
	// versions has, for each window, the range in which the instances of a version first appear.
	versions := map[string][2]model.TimeRange{}
	starts := map[string]model.TimeRange{}
	var baselineActivity model.TimeRange
	for instance, active := range activity {
		starts[instance.Version] = starts[instance.Version].Union(cmp.Or(active[baseline], active[current]))
		version := versions[instance.Version]
		versions[instance.Version] = [2]model.TimeRange{version[baseline].Union(active[baseline]), version[current].Union(active[current])}
		baselineActivity = baselineActivity.Union(active[baseline])
	}
	for _, name := range slices.Sorted(maps.Keys(versions)) {
		version := versions[name]
		isLateInBaseline := version[baseline].Start >= baselineActivity.Start+max(2*tolerance, getLength(t.ranges[baseline])/3)
		if name != "" && !version[current].IsEmpty() && !baselineActivity.IsEmpty() && (version[baseline].IsEmpty() || isLateInBaseline) {
			rollouts = append(rollouts, rollout{name, starts[name], tolerance})
		}
	}
	slices.SortStableFunc(rollouts, func(left, right rollout) int { return cmp.Compare(left.Times.Start, right.Times.Start) })
	return rollouts
}
