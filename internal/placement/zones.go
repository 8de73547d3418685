package placement

import (
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
)

const (
	// minZoneCount is the number of zones from which a group can outlast the loss of any one.
	minZoneCount = 3
	// zoneReturnTimeout is how long a zone counts as failed after its first node is back. Without it, that node would
	// receive the replicas of all those that are still starting.
	zoneReturnTimeout = 5 * time.Minute
	// The repair of a failed zone waits for at most maxRepairDelay, until the mean load has not been high
	// for minIdleTime.
	maxRepairDelay, minIdleTime = 5 * time.Minute, time.Minute
)

// ComputeVoterCount returns catalog.MaxVoterCount if the members with role can hold as many voters, and otherwise
// catalog.MinVoterCount. Members that are down count, so only an operator lowers the result. While the fifth node is
// draining, it returns four if the zones allow that: the quorum stays, so a restarted replica waits for no single
// voter.
func ComputeVoterCount(nodes []*catalog.Node, role catalog.Roles) int {
	if countMatches(nodes, func(node *catalog.Node) bool { return node.Roles&role != 0 }) >= catalog.MaxVoterCount {
		nodeCounts := countNodesByZone(nodes, role)
		for voterCount := catalog.MaxVoterCount; voterCount > catalog.MinVoterCount; voterCount-- {
			if computeCapacity(nodeCounts, getZoneLimit(len(nodeCounts), voterCount)) >= voterCount {
				return voterCount
			}
		}
	}
	return catalog.MinVoterCount
}

// countNodesByZone counts the nodes with role that are not draining.
func countNodesByZone(nodes []*catalog.Node, role catalog.Roles) map[string]int {
	nodeCounts := map[string]int{}
	for _, node := range nodes {
		if !node.Draining && node.Roles&role != 0 {
			nodeCounts[node.Zone]++
		}
	}
	return nodeCounts
}

// getZoneLimit returns the number of voters that one zone can have. From minZoneCount zones, a majority outlasts the
// loss of any. A group of three has no limit, because two running voters tolerate no failure at all.
func getZoneLimit(zoneCount, voterCount int) int {
	if zoneCount < minZoneCount || voterCount <= catalog.MinVoterCount {
		return voterCount
	}
	return (voterCount - 1) / 2
}

// computeCapacity returns the number of voters of one group that the nodes can hold.
func computeCapacity(nodeCountsByZone map[string]int, zoneLimit int) (capacity int) {
	for _, nodeCount := range nodeCountsByZone {
		capacity += min(nodeCount, zoneLimit)
	}
	return capacity
}

// minBusyLoad is the mean admission.Load.Busy from which further voters would leave too little for merges and bursts.
const minBusyLoad = 0.55

// ZoneMonitor tells the failure of a zone from independent failures of nodes. The zero value is ready for use.
type ZoneMonitor struct {
	failureTimes map[string]time.Time // When all nodes of each failed zone were last seen down.
	// When no zone had last failed, and when the load last reached minBusyLoad.
	healthyAt, busyAt time.Time
}

// ListFailedZones returns the zones whose nodes are all down, or were so recently and have not all returned. A cluster
// with fewer than minZoneCount zones has none.
func (m *ZoneMonitor) ListFailedZones(nodes []*catalog.Node, now time.Time) []string {
	nodeCounts, downCounts := map[string]int{}, map[string]int{}
	for _, node := range nodes {
		if nodeCounts[node.Zone]++; !node.Up {
			downCounts[node.Zone]++
		}
	}
	failureTimes := map[string]time.Time{}
	for zone, downCount := range downCounts {
		switch {
		case len(nodeCounts) < minZoneCount || nodeCounts[zone] == 1:
		case downCount == nodeCounts[zone]:
			failureTimes[zone] = now
		case now.Sub(m.failureTimes[zone]) < zoneReturnTimeout:
			failureTimes[zone] = m.failureTimes[zone]
		}
	}
	m.failureTimes = failureTimes
	return slices.Sorted(maps.Keys(failureTimes))
}

// ShouldDelayRepair reports whether the voters in the zones of the last ListFailedZones should stay for now. Each further
// running voter adds a tenth to the cost of ingest, on nodes that already have half as much work again.
func (m *ZoneMonitor) ShouldDelayRepair(meanLoad float64, now time.Time) bool {
	if len(m.failureTimes) == 0 {
		m.healthyAt = now
		return false
	}
	if m.healthyAt.IsZero() { // This node has started during the outage.
		m.healthyAt = now
	}
	if meanLoad >= minBusyLoad {
		m.busyAt = now
	}
	return now.Sub(m.healthyAt) < maxRepairDelay && !m.busyAt.IsZero() && now.Sub(m.busyAt) < minIdleTime
}
