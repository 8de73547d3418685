package outlier

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

const (
	// maxRoundTrip bounds the weight of a poll that has waited through a pause.
	maxRoundTrip = time.Second
	// minRetransmissionDelay is what a lost packet adds to a round trip, because TCP has no shorter timeout.
	minRetransmissionDelay = 200 * time.Millisecond
	// schedulingStepCount bounds how often one poll waits for a processor of one node.
	schedulingStepCount = 4
	sufficientPollCount = 60 // Per interval.
)

type roundTrip struct {
	peer model.NodeID
	// peerDelay is the longest time for which the peer can have delayed its answer at one step.
	latency, peerDelay time.Duration
}

// NeedsMorePolls reports whether a packet has recently been lost. One poll per peer and second then gives too few samples
// for the rate of loss.
func (r *Recorder) NeedsMorePolls() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return time.Since(r.retransmittedAt) < sustainedCount*intervalDuration && len(r.current.roundTrips) < sufficientPollCount
}

// combineRoundTrips sets the Network latency of each interval to its shortest round trip plus the mean cost of
// retransmissions. The rest of a round trip is mostly the wait for a CPU on either node.
func combineRoundTrips(window []interval) {
	isCounted := selectFastestPeers(window)
	for index, samples := range window {
		var mean weightedMean
		shortest := maxRoundTrip
		for _, poll := range samples.roundTrips {
			switch delay := max(samples.maxProbeDelay, poll.peerDelay); {
			case !isCounted[poll.peer]:
			case poll.latency >= max(minRetransmissionDelay, schedulingStepCount*delay):
				mean.addSample(poll.latency, 1)
			default:
				mean.addSample(0, 1)
				shortest = min(shortest, max(poll.latency-delay, min(poll.latency, time.Millisecond)))
			}
		}
		if shortest < maxRoundTrip {
			mean.sum += float64(shortest) * mean.weight
		}
		window[index].latencies[Network] = mean
	}
}

// selectFastestPeers omits the peers that can be outliers themselves.
func selectFastestPeers(window []interval) map[model.NodeID]bool {
	means := map[model.NodeID]weightedMean{}
	for _, samples := range window {
		for _, poll := range samples.roundTrips {
			mean := means[poll.peer]
			mean.addSample(poll.latency, 1)
			means[poll.peer] = mean
		}
	}
	peers := slices.SortedFunc(maps.Keys(means), func(a, b model.NodeID) int {
		return cmp.Compare(means[a].getValue(), means[b].getValue())
	})
	isSelected := map[model.NodeID]bool{}
	for _, peer := range peers[:len(peers)*(nodesPerSlowNode-1)/nodesPerSlowNode] {
		isSelected[peer] = true
	}
	return isSelected
}
