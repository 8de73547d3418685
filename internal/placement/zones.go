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
	// maxVotersPerZone is a minority of catalog.MaxVoterCount.
	maxVotersPerZone = catalog.MaxVoterCount / 2
	// zoneReturnTimeout is how long a zone counts as failed after its first node is back. Without it, that node would
	// receive the replicas of all those that are still starting.
	zoneReturnTimeout = 5 * time.Minute
)

// ComputeVoterCount returns catalog.MaxVoterCount if the nodes with role can hold as many voters, and otherwise
// catalog.MinVoterCount. From minZoneCount zones, five voters must outlast the loss of a zone, as three would.
func ComputeVoterCount(nodes []*catalog.Node, role catalog.Roles) int {
	nodeCounts, nodeCount, capacity := map[string]int{}, 0, 0
	for _, node := range nodes {
		if canStay(node, role) {
			nodeCount++
			if nodeCounts[node.Zone]++; nodeCounts[node.Zone] <= maxVotersPerZone {
				capacity++
			}
		}
	}
	if len(nodeCounts) < minZoneCount {
		capacity = nodeCount
	}
	if capacity < catalog.MaxVoterCount {
		return catalog.MinVoterCount
	}
	return catalog.MaxVoterCount
}

// ZoneMonitor tells the failure of a zone from independent failures of nodes. The zero value is ready for use.
type ZoneMonitor struct {
	failureTimes map[string]time.Time // When all nodes of each failed zone were last seen down.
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
