package placement

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// loadWindow spans a flush of each shard.
	loadWindow = 30 * time.Second
	// A weight changes once minDeviationWindows in a row differ from it by the factor weightTolerance.
	weightTolerance, minDeviationWindows = 1.5, 4
	// idleShardBytesPerSecond is added to the rate of each shard, so that differences between small rates move nothing.
	idleShardBytesPerSecond = 1 << 20
	// A node's measured speed is noisy, and falls as its load rises. So it counts only while the node is a bottleneck: its
	// write load has reached both minBottleneckLoad and weightTolerance times the median. See journal/weighted-placement.md.
	minBottleneckLoad = 0.35
	minMeasuredBytes  = 32 << 20
	minCoreSpeed      = 0.25
	// A speed returns to 1 after recoveryWindows in a row in which it was not measured below minRecoveredSpeed.
	recoveryWindows, minRecoveredSpeed = 20, 0.75
	// The senders of a saturated bottleneck fall further behind each second. Its speed is divided by weightTolerance after
	// minSaturationTime, and again after each reliefInterval, which covers a transfer and its effect on the load.
	minSaturationTime, reliefInterval = 4 * time.Second, 15 * time.Second
	// At most one node in nodesPerSlowNode is relieved, so that the others get at most a quarter more. Without spare
	// capacity, each relief saturates another node, and the last ones would lead all shards.
	nodesPerSlowNode = 4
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

	writeLoads  map[model.NodeID]float64   // Of the last report of each node.
	reliefTimes map[model.NodeID]time.Time // When the speed of each saturated bottleneck falls next.
}

type nodeUsage struct {
	coreCount, reportCount, recoveredWindowCount int
	writeLoadSum                                 float64
	decodedBytes                                 int64
}

// AddReport adds a report to the current window.
func (m *LoadMeter) AddReport(id model.NodeID, report LoadReport) {
	if m.nodes == nil {
		m.nodes, m.shardBytes = map[model.NodeID]*nodeUsage{}, map[model.ShardID]int64{}
		m.writeLoads = map[model.NodeID]float64{}
	}
	m.writeLoads[id] = report.WriteLoad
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
	next.CoreSpeeds = m.relieveSaturatedNodes(current.CoreSpeeds, nodes, now)
	if m.windowStart.IsZero() {
		m.windowStart = now
	}
	if now.Sub(m.windowStart) < loadWindow {
		return next
	}
	maps.DeleteFunc(m.nodes, func(id model.NodeID, _ *nodeUsage) bool { return next.CoreCounts[id] == 0 })
	shardLoads := m.measureShards(shardCount, now.Sub(m.windowStart))
	next.ShardLoads, m.loadDeviations = adoptLastingChanges(current.ShardLoads, shardLoads, m.loadDeviations)
	next.CoreSpeeds, m.speedDeviations = adoptLastingChanges(next.CoreSpeeds, m.measureSpeeds(), m.speedDeviations)
	maps.DeleteFunc(next.CoreSpeeds, func(id model.NodeID, _ float64) bool {
		return next.CoreCounts[id] == 0 || m.nodes[id] != nil && m.nodes[id].recoveredWindowCount >= recoveryWindows
	})
	m.windowStart = now
	return next
}

// relieveSaturatedNodes returns a copy of speeds, with lower ones for the nodes whose relief is due.
func (m *LoadMeter) relieveSaturatedNodes(
	speeds map[model.NodeID]float64, nodes []*catalog.Node, now time.Time,
) map[model.NodeID]float64 {
	loads, nextSpeeds, reliefTimes := map[model.NodeID]float64{}, map[model.NodeID]float64{}, map[model.NodeID]time.Time{}
	maps.Copy(nextSpeeds, speeds)
	for _, node := range nodes {
		if load := m.writeLoads[node.ID]; node.Up && node.Roles&catalog.RoleHot != 0 && load > 0 {
			loads[node.ID] = load
		}
	}
	for id, loadRatio := range divideByMedian(maps.Clone(loads)) {
		if loads[id] < admission.MinSaturatedLoad || loadRatio < weightTolerance {
			continue
		}
		if reliefTimes[id] = cmp.Or(m.reliefTimes[id], now.Add(minSaturationTime)); now.Before(reliefTimes[id]) {
			continue
		}
		otherSlowCount := countMatches(nodes, func(node *catalog.Node) bool {
			return node.Up && node.ID != id && cmp.Or(nextSpeeds[node.ID], 1) < 1
		})
		if otherSlowCount >= max(len(loads)/nodesPerSlowNode, 1) {
			continue
		}
		nextSpeeds[id], reliefTimes[id] = max(cmp.Or(speeds[id], 1)/weightTolerance, minCoreSpeed), now.Add(reliefInterval)
		if usage := m.nodes[id]; usage != nil {
			usage.recoveredWindowCount = 0
		}
	}
	m.writeLoads, m.reliefTimes = loads, reliefTimes
	return nextSpeeds
}

// measureShards ends the window of the shards, and returns their loads.
func (m *LoadMeter) measureShards(shardCount int, duration time.Duration) map[model.ShardID]float64 {
	rates := map[model.ShardID]float64{}
	for id := range model.ShardID(shardCount) {
		rates[id] = idleShardBytesPerSecond + float64(m.shardBytes[id])/duration.Seconds()
	}
	clear(m.shardBytes)
	return divideByMedian(rates)
}

// divideByMedian replaces each of values by its ratio to their median, and returns values.
func divideByMedian[Key comparable](values map[Key]float64) map[Key]float64 {
	sortedValues := slices.Sorted(maps.Values(values))
	for key, value := range values {
		values[key] = value / sortedValues[len(sortedValues)/2]
	}
	return values
}

// measureSpeeds ends the window of the nodes, and returns the speeds of the bottlenecks: the bytes that they decode and
// flush per busy core. None exceeds 1, because a faster node has no more memory for further memtables.
func (m *LoadMeter) measureSpeeds() map[model.NodeID]float64 {
	loads, speeds := map[model.NodeID]float64{}, map[model.NodeID]float64{}
	for id, usage := range m.nodes {
		if usage.writeLoadSum > 0 && usage.decodedBytes >= minMeasuredBytes {
			loads[id] = usage.writeLoadSum / float64(usage.reportCount)
			speeds[id] = float64(usage.decodedBytes) / (loads[id] * float64(usage.coreCount))
		}
		*usage = nodeUsage{coreCount: usage.coreCount, recoveredWindowCount: usage.recoveredWindowCount + 1}
	}
	loadRatios, bottleneckSpeeds := divideByMedian(maps.Clone(loads)), map[model.NodeID]float64{}
	for id, speed := range divideByMedian(speeds) {
		if speed < minRecoveredSpeed {
			m.nodes[id].recoveredWindowCount = 0
		}
		if loads[id] >= minBottleneckLoad && loadRatios[id] >= weightTolerance {
			bottleneckSpeeds[id] = min(max(speed, minCoreSpeed), 1)
		}
	}
	return bottleneckSpeeds
}

// deviation is the consecutive measurements that are beyond weightTolerance on one side of a weight.
type deviation struct {
	windowCount int
	logRatioSum float64 // Of the measurements to the weight.
}

// adoptLastingChanges adds a window's measurements to deviations. It returns weights, in which a missing entry is 1, with
// the geometric mean of each deviation that has lasted, and the remaining deviations.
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
		if current.windowCount >= minDeviationWindows {
			nextWeights[key] = weight * math.Exp(current.logRatioSum/float64(current.windowCount))
		} else {
			nextDeviations[key] = current
		}
	}
	return nextWeights, nextDeviations
}
