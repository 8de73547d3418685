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
	hasRecords := func(counts *summary.InstanceCounts, bucket int) bool {
		return counts.Buckets[bucket].RequestCount > 0 || counts.Buckets[bucket].LogCount > 0
	}
	visitBuckets(t, summaries, getRows, hasRecords, func(row *summary.Row[summary.InstanceCounts], cells *[summary.BucketsPerMinute]int) {
		number, key, isNew := groups.findOrFoldGroup(row.ID, row.Key, 0)
		if isNew {
			instances = append(instances, instanceSeries{summary.ParseInstance(key), t.workspace.instanceBuckets.allocate(t.cellCount)})
		}
		for bucket, cellIndex := range cells {
			if cellIndex >= 0 {
				instances[number].cells[cellIndex].Add(&row.Counts.Buckets[bucket])
			}
		}
	})
	return instances
}

// fillRequestSeries sets errors and levels to the error ratio and the mean level of the requests of buckets.
func fillRequestSeries(errors, levels []cell, buckets []summary.InstanceBucket) (requestCount uint64, hasErrors bool) {
	var errorCount uint64
	errors, levels = errors[:len(buckets)], levels[:len(buckets)]
	for index := range buckets {
		bucket := &buckets[index]
		weight := float64(bucket.RequestCount)
		errors[index], levels[index] = cell{weight, float64(bucket.RequestErrorCount)}, cell{weight, float64(int64(bucket.RequestLevelSum))}
		requestCount, errorCount = requestCount+uint64(bucket.RequestCount), errorCount+uint64(bucket.RequestErrorCount)
	}
	return requestCount, errorCount > 0
}

// detectInstanceChanges compares each instance with its own baseline, or with that of the service if it is new.
func (t *timeline) detectInstanceChanges(operations []*operationSeries, instances []instanceSeries, changes *spanChanges) {
	const minOwnBaseline = 30
	var variance, level cell
	for _, operation := range operations {
		level.add(cell{float64(operation.totals[baseline].Count), float64(operation.totals[baseline].LevelSum)})
	}
	for _, operation := range operations {
		count, deviation := float64(operation.totals[baseline].Count), operation.meanLevel-level.getMean()
		variance.add(cell{count, count * (operation.levelVariance + deviation*deviation)})
	}
	var shared *sharedBaseline // Computed on first use, since most instances have their own baseline.
	errors, levels := t.workspace.cells.allocate(t.cellCount), t.workspace.cells.allocate(t.cellCount)
	for _, instance := range instances {
		// Hosts differ in speed and in their mix of operations, so one host must change twice as much as the service.
		latencyTest := shiftTest{variance: max(variance.getMean(), 1), minZ: detailZ, minAbsolute: 2 * minLevelIncrease}
		if requestCount, _ := fillRequestSeries(errors, levels, instance.cells[:t.baselineCount]); requestCount < minOwnBaseline {
			if shared == nil {
				shared = t.computeSharedBaseline(instances, level.getMean())
			}
			fillRequestSeries(errors, levels, shared.cells)
			latencyTest.minAbsolute += shared.getOffset(instance.Host)
		}
		if _, hasErrors := fillRequestSeries(errors[t.baselineCount:], levels[t.baselineCount:], instance.cells[t.baselineCount:]); hasErrors {
			changes.Errors.keepStronger(t.describeSpanShift(spanErrors, t.findShift(errors, newErrorTest(errors[:t.baselineCount], detailZ)), operations))
		}
		changes.Latency.keepStronger(t.describeSpanShift(spanLatency, t.findShift(levels, latencyTest), operations))
	}
}

// sharedBaseline is the baseline of all instances of a service together.
type sharedBaseline struct {
	cells []summary.InstanceBucket
	// hostOffsets has, for each host with enough requests, how far their mean level exceeds that of the service, at least 0.
	hostOffsets map[string]float64
	maxOffset   float64
}

func (t *timeline) computeSharedBaseline(instances []instanceSeries, serviceLevel float64) *sharedBaseline {
	const minRequestCount = 5
	shared := &sharedBaseline{cells: t.workspace.instanceBuckets.allocate(t.baselineCount), hostOffsets: map[string]float64{}}
	levels := map[string]cell{}
	for _, instance := range instances {
		level := levels[instance.Host]
		for index := range shared.cells {
			bucket := &instance.cells[index]
			shared.cells[index].Add(bucket)
			level.add(cell{float64(bucket.RequestCount), float64(bucket.RequestLevelSum)})
		}
		levels[instance.Host] = level
	}
	for host, level := range levels {
		if level.weight >= minRequestCount {
			shared.hostOffsets[host] = max(0, level.getMean()-serviceLevel)
			shared.maxOffset = max(shared.maxOffset, shared.hostOffsets[host])
		}
	}
	return shared
}

// getOffset returns the levels by which a new instance on host can be slower than the service without a fault. A host that
// was always slow stays so with a new version, and a new host can be like the slowest one.
func (b *sharedBaseline) getOffset(host string) float64 {
	if offset, isKnown := b.hostOffsets[host]; isKnown {
		return offset
	}
	return b.maxOffset
}

// findSilentHosts returns the hosts that stopped handling requests although others continued, sorted by name.
func (t *timeline) findSilentHosts(instances []instanceSeries) (silent []string) {
	const minMissedRequests = 20
	if !slices.ContainsFunc(instances, func(instance instanceSeries) bool {
		return len(instance.cells) > 0 && instance.cells[len(instance.cells)-1].RequestCount == 0
	}) {
		return nil
	}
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

// rollout is a version that started late in the baseline or after it, or a canary that spread to more hosts.
type rollout struct {
	Version string
	// Times extends from the version's first record to the first record of the last host that it reached.
	Times model.TimeRange
	// Tolerance is the resolution of Times, which is a minute if the version sent only metrics.
	Tolerance int64
}

// coincidesWith reports whether a fault of the new version could have its onset at onsetNanos.
func (r *rollout) coincidesWith(onsetNanos, minToleranceNanos int64) bool {
	tolerance := max(onsetToleranceNanos, minToleranceNanos, r.Tolerance)
	return r.Times.Start-tolerance <= onsetNanos && onsetNanos < r.Times.End-r.Tolerance+tolerance
}

// appearances has, for each instance and window, the first cell in which the instance sent a record.
type appearances map[summary.Instance][2]model.TimeRange

// addCell records that instance sent a record in a cell.
func (a appearances) addCell(t *timeline, instance summary.Instance, cellIndex int) {
	first, window, times := a[instance], t.getWindow(cellIndex), t.getTimes(cellIndex, cellIndex+1)
	if first[window].IsEmpty() || times.Start < first[window].Start {
		first[window] = times
		a[instance] = first
	}
}

func (t *timeline) findAppearances(instances []instanceSeries) appearances {
	found := appearances{}
	for _, instance := range instances {
		for _, bounds := range [][2]int{{0, t.baselineCount}, {t.baselineCount, t.cellCount}} {
			isActive := func(bucket summary.InstanceBucket) bool { return bucket != summary.InstanceBucket{} }
			if offset := slices.IndexFunc(instance.cells[bounds[0]:bounds[1]], isActive); offset >= 0 {
				found.addCell(t, instance.Instance, bounds[0]+offset)
			}
		}
	}
	return found
}

// findRollouts returns the rollouts that are running in the current window, in the order of their start.
func (t *timeline) findRollouts(activity appearances) (rollouts []rollout) {
	type versionActivity struct {
		// existing and added are the ranges in which instances first appear in the baseline, and only in the current window.
		existing, added           model.TimeRange
		existingCount, addedCount int
		isRunning                 bool
	}
	versions := map[string]versionActivity{}
	var baselineActivity model.TimeRange
	baselineCount := 0
	for instance, first := range activity {
		version := versions[instance.Version]
		if first[baseline].IsEmpty() {
			version.added, version.addedCount = version.added.Union(first[current]), version.addedCount+1
		} else {
			version.existing, version.existingCount = version.existing.Union(first[baseline]), version.existingCount+1
			baselineActivity, baselineCount = baselineActivity.Union(first[baseline]), baselineCount+1
		}
		version.isRunning = version.isRunning || !first[current].IsEmpty()
		versions[instance.Version] = version
	}
	for _, name := range slices.Sorted(maps.Keys(versions)) {
		switch version := versions[name]; {
		case name == "" || !version.isRunning || baselineCount == 0:
		case version.existing.Start >= baselineActivity.Start+max(2*t.stepNanos, getLength(t.ranges[baseline])/3):
			rollouts = append(rollouts, rollout{name, version.existing.Union(version.added), t.stepNanos})
		case 2*version.existingCount < baselineCount && version.addedCount > version.existingCount:
			rollouts = append(rollouts, rollout{name, version.added, t.stepNanos})
		}
	}
	slices.SortStableFunc(rollouts, func(left, right rollout) int { return cmp.Compare(left.Times.Start, right.Times.Start) })
	return rollouts
}
