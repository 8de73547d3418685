package placement

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// loadWindow spans a flush of each shard.
	loadWindow = 30 * time.Second
	// A weight changes after two windows at twice or half its value, and after six that are just beyond weightTolerance.
	weightTolerance, minLogRatioSum = 1.2, 1.0
	// idleShardBytesPerSecond is added to the rate of each shard, so that differences between small rates move nothing.
	idleShardBytesPerSecond = 1 << 20
	// Speeds are measured while some node has minBusyLoad, for the nodes with minMeasuredLoad and minMeasuredBytes.
	minBusyLoad, minMeasuredLoad = 0.15, 0.03
	minMeasuredBytes             = 32 << 20
	minCoreSpeed, maxCoreSpeed   = 0.25, 2
	// maxUnmeasuredWindows is the number after which a speed is forgotten, so that a node without leaderships gets some again.
	maxUnmeasuredWindows = 20
)

// LoadReport is the work of a node since its previous report.
type LoadReport struct {
	CoreCount  int
	WriteLoad  float64                 // See admission.Load.
	ShardBytes map[model.ShardID]int64 // The decompressed batches that it has decoded as a leader.
}

// LoadMeter derives catalog.Weights from reports. PlaceGroups converges for constant weights, so leaderships move only
// when a lasting change of the load has changed one. The zero value is ready for use.
type LoadMeter struct {
	windowStart time.Time
	shardBytes  map[model.ShardID]int64
	nodes       map[model.NodeID]*nodeUsage

	loadDeviations  map[model.ShardID]deviation
	speedDeviations map[model.NodeID]deviation
}

type nodeUsage struct {
	coreCount, reportCount, unmeasuredWindowCount int
	writeLoadSum                                  float64
	decodedBytes                                  int64
}

// AddReport adds a report to the current window.
func (m *LoadMeter) AddReport(id model.NodeID, report LoadReport) {
	if m.nodes == nil {
		m.nodes, m.shardBytes = map[model.NodeID]*nodeUsage{}, map[model.ShardID]int64{}
	}
	if m.nodes[id] == nil {
		m.nodes[id] = &nodeUsage{}
	}
	usage := m.nodes[id]
	usage.coreCount = report.CoreCount
	usage.reportCount++
	usage.writeLoadSum += report.WriteLoad
	for shard, sizeBytes := range report.ShardBytes {
		m.shardBytes[shard] += sizeBytes
		usage.decodedBytes += sizeBytes
	}
}

// UpdateWeights returns the successor of current, which is mostly equal.
func (m *LoadMeter) UpdateWeights(current catalog.Weights, nodes []*catalog.Node, shardCount int, now time.Time) catalog.Weights {
	next := current
	next.CoreCounts = map[model.NodeID]int{}
	for _, node := range nodes {
		if usage := m.nodes[node.ID]; usage != nil && usage.coreCount != 0 {
			next.CoreCounts[node.ID] = usage.coreCount
		} else if count := current.CoreCounts[node.ID]; count != 0 {
			next.CoreCounts[node.ID] = count
		}
	}
	if m.windowStart.IsZero() {
		m.windowStart = now
	}
	if now.Sub(m.windowStart) < loadWindow {
		return next
	}
	maps.DeleteFunc(m.nodes, func(id model.NodeID, _ *nodeUsage) bool { return next.CoreCounts[id] == 0 })
	shardLoads := m.measureShards(shardCount, now.Sub(m.windowStart))
	next.ShardLoads, m.loadDeviations = adoptLastingChanges(current.ShardLoads, shardLoads, m.loadDeviations)
	next.CoreSpeeds, m.speedDeviations = adoptLastingChanges(current.CoreSpeeds, m.measureSpeeds(), m.speedDeviations)
	maps.DeleteFunc(next.CoreSpeeds, func(id model.NodeID, _ float64) bool {
		return next.CoreCounts[id] == 0 || m.nodes[id] != nil && m.nodes[id].unmeasuredWindowCount >= maxUnmeasuredWindows
	})
	m.windowStart = now
	return next
}

// measureShards ends the window of the shards, and returns their loads.
func (m *LoadMeter) measureShards(shardCount int, duration time.Duration) map[model.ShardID]float64 {
	rates := map[model.ShardID]float64{}
	for id := range model.ShardID(shardCount) {
		rates[id] = idleShardBytesPerSecond + float64(m.shardBytes[id])/duration.Seconds()
	}
	clear(m.shardBytes)
	return divideByMedian(rates, 0, math.Inf(1))
}

// divideByMedian replaces each of values by its ratio to their median, within [minRatio, maxRatio], and returns values.
func divideByMedian[Key comparable](values map[Key]float64, minRatio, maxRatio float64) map[Key]float64 {
	sortedValues := slices.Sorted(maps.Values(values))
	for key, value := range values {
		values[key] = min(max(value/sortedValues[len(sortedValues)/2], minRatio), maxRatio)
	}
	return values
}

// measureSpeeds ends the window of the nodes, and returns the bytes that each decodes and flushes per busy core.
func (m *LoadMeter) measureSpeeds() map[model.NodeID]float64 {
	speeds, isBusy := map[model.NodeID]float64{}, false
	for _, usage := range m.nodes {
		isBusy = isBusy || usage.writeLoadSum > minBusyLoad*float64(usage.reportCount)
	}
	for id, usage := range m.nodes {
		usage.unmeasuredWindowCount++
		load := usage.writeLoadSum / float64(max(usage.reportCount, 1))
		if isBusy && load >= minMeasuredLoad && usage.decodedBytes >= minMeasuredBytes {
			speeds[id], usage.unmeasuredWindowCount = float64(usage.decodedBytes)/(load*float64(usage.coreCount)), 0
		}
		usage.reportCount, usage.writeLoadSum, usage.decodedBytes = 0, 0, 0
	}
	return divideByMedian(speeds, minCoreSpeed, maxCoreSpeed)
}

// deviation is the consecutive measurements that are beyond weightTolerance on one side of a weight.
type deviation struct {
	windowCount int
	logRatioSum float64 // Of the measurements to the weight.
}

// adoptLastingChanges adds a window's measurements to deviations. It returns weights, in which a missing entry is 1, with
// the geometric mean of each deviation that is large enough, and the remaining deviations.
func adoptLastingChanges[Key comparable](
	weights, measurements map[Key]float64, deviations map[Key]deviation,
) (map[Key]float64, map[Key]deviation) {
	nextWeights, nextDeviations := map[Key]float64{}, map[Key]deviation{}
	maps.Copy(nextWeights, weights)
	for key, value := range measurements {
		weight := cmp.Or(weights[key], 1)
		current, earlier := deviation{1, math.Log(value / weight)}, deviations[key]
		if math.Abs(current.logRatioSum) < math.Log(weightTolerance) {
			continue
		}
		if earlier.logRatioSum*current.logRatioSum > 0 {
			current = deviation{earlier.windowCount + 1, earlier.logRatioSum + current.logRatioSum}
		}
		if current.windowCount > 1 && math.Abs(current.logRatioSum) >= minLogRatioSum {
			nextWeights[key] = weight * math.Exp(current.logRatioSum/float64(current.windowCount))
		} else {
			nextDeviations[key] = current
		}
	}
	return nextWeights, nextDeviations
}
