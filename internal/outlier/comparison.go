package outlier

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
)

const (
	// minLatencyRatio, to the median of the peers, is well above the differences between generations of hardware.
	minLatencyRatio = 5
	minPeerCount    = 2
)

// finding is the comparison of a node with its peers.
type finding struct {
	score  float64 // The latency as a multiple of the threshold.
	reason string
}

// compareLatencies returns the highest score of member. Its reason is that of the first signal above its threshold,
// because a lack of CPU also prolongs the other latencies.
func compareLatencies(member *Member, members []*Member) (result finding) {
	for signal := range signalCount {
		next := compareSignal(signal, member, members)
		if result.score < 1 && next.score > result.score {
			result.reason = next.reason
		}
		result.score = max(result.score, next.score)
	}
	return result
}

func compareSignal(signal Signal, member *Member, members []*Member) finding {
	policy, own := policies[signal], member.Report.getMeasurement(signal)
	if float64(own.Latency) < recoveryScore*float64(policy.minLatency) {
		return finding{}
	}
	var latencies []time.Duration
	var loads []float64
	for _, peer := range members {
		// The nodes without the hot role can have another kind of disk.
		isComparable := peer != member && (!policy.isDisk || (peer.Roles^member.Roles)&catalog.RoleHot == 0)
		if measurement := peer.Report.getMeasurement(signal); isComparable && measurement.Latency > 0 {
			latencies, loads = append(latencies, measurement.Latency), append(loads, measurement.Load)
		}
	}
	if len(latencies) < minPeerCount {
		return finding{}
	}
	peerLatency := computeMedian(latencies)
	// Queues grow faster than their load.
	loadRatio := max((own.Load+policy.baseLoad)/(computeMedian(loads)+policy.baseLoad), 1)
	threshold := float64(max(policy.minLatency, minLatencyRatio*peerLatency)) * loadRatio * loadRatio
	if peerLatency > policy.minLatency { // All nodes are slow, so they vary more, and none has capacity to spare.
		threshold *= 2
	}
	return finding{
		score: float64(own.Latency) / threshold,
		reason: fmt.Sprintf("%s %s, against %s on its peers",
			policy.subject, roundLatency(own.Latency), roundLatency(peerLatency)),
	}
}

// computeMedian sorts values, and returns the upper median.
func computeMedian[Value cmp.Ordered](values []Value) Value {
	slices.Sort(values)
	return values[len(values)/2]
}

// roundLatency keeps two significant digits.
func roundLatency(latency time.Duration) time.Duration {
	unit := time.Nanosecond
	for latency >= 100*unit {
		unit *= 10
	}
	return latency.Round(unit)
}
