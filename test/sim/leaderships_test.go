package sim_test

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/simtest"
	"github.com/epochstore/epochstore/internal/waittest"
	"github.com/epochstore/epochstore/test/fault/workload"
)

const leadershipsPerNode = 3

func startZonedCluster(t *testing.T) *simtest.Cluster {
	const nodeCount = 6
	cluster := simtest.Start(t, simtest.Options{
		NodeCount: nodeCount, ShardCount: leadershipsPerNode * nodeCount, Zones: []string{"a", "b", "c"},
	})
	cluster.WaitUntilHealthy()
	return cluster
}

// waitForLeaderCounts waits until isExpected accepts the leaderships of the nodes by name, as the last node reports them.
func waitForLeaderCounts(
	t *testing.T, cluster *simtest.Cluster, timeout time.Duration, isExpected func(map[string]int) bool,
) {
	t.Helper()
	observer := cluster.NewClient(client.Options{URLs: []string{cluster.Nodes[len(cluster.Nodes)-1].URL}})
	waittest.WaitForSuccess(t, timeout, func() error {
		status, err := observer.GetStatus(t.Context())
		counts := map[string]int{}
		for _, node := range status.Nodes {
			counts[node.Name] = node.Leaders
		}
		if err == nil && !isExpected(counts) {
			err = fmt.Errorf("unexpected leader_counts=%v", counts)
		}
		return err
	})
}

func isBalanced(counts map[string]int) bool {
	return slices.Equal(slices.Compact(slices.Sorted(maps.Values(counts))), []int{leadershipsPerNode})
}

// Its fsyncs are too fast for a degradation, because those of its peers take a quarter as long.
func TestNodeThatIsBehindGivesUpLeadershipsOneAtATime(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		cluster := startZonedCluster(t)
		load := startLoad(t, cluster, workload.Options{SourceCount: 12, BatchInterval: 500 * time.Millisecond})
		waitForLeaderCounts(t, cluster, 20*time.Second, isBalanced)
		for _, member := range cluster.Nodes {
			member.SetSyncDelay(100 * time.Millisecond)
		}
		slowNode := cluster.Nodes[0]
		slowNode.SetSyncDelay(400 * time.Millisecond)
		for _, expectedCount := range []int{2, 1} {
			waitForLeaderCounts(t, cluster, 10*time.Second, func(counts map[string]int) bool {
				return counts[slowNode.Name] == expectedCount
			})
		}
		for _, member := range cluster.Nodes {
			member.SetSyncDelay(time.Millisecond)
		}
		waitForLeaderCounts(t, cluster, time.Minute, isBalanced)
		load.checkHistory()
	})
}

func TestLeadershipsAreEvenAfterAZoneOutageAndAStaggeredRestart(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		cluster := startZonedCluster(t)
		zoneNodes := cluster.ListZoneNodes("a")
		cluster.Partition(zoneNodes...)
		waitForLeaderCounts(t, cluster, 20*time.Second, func(counts map[string]int) bool {
			return slices.Equal(slices.Sorted(maps.Values(counts)), []int{0, 0, 4, 4, 5, 5})
		})
		cluster.Heal()
		waitForLeaderCounts(t, cluster, time.Minute, isBalanced)
		for _, member := range cluster.Nodes {
			member.Kill()
		}
		for _, member := range cluster.Nodes {
			member.Start()
			time.Sleep(2 * time.Second)
		}
		waitForLeaderCounts(t, cluster, 30*time.Second, isBalanced)
	})
}

// The isolation stands for a stall of the process, which is common on a saturated node.
func TestNodeThatIsBehindKeepsItsLeadershipsThroughOneStall(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		cluster := startZonedCluster(t)
		startLoad(t, cluster, workload.Options{SourceCount: 12, BatchInterval: 500 * time.Millisecond})
		for _, member := range cluster.Nodes {
			member.SetSyncDelay(400 * time.Millisecond)
		}
		time.Sleep(10 * time.Second)
		stalledNode := cluster.Nodes[1]
		countLosses := func() int {
			log, err := os.ReadFile(stalledNode.LogFile)
			if err != nil {
				t.Fatal(err)
			}
			return bytes.Count(log, []byte("a leadership has moved"))
		}
		for _, stall := range []struct {
			duration      time.Duration
			expectedCount int
		}{{2200 * time.Millisecond, 0}, {7 * time.Second, leadershipsPerNode}} {
			previousCount := countLosses()
			cluster.Isolate(stalledNode)
			time.Sleep(stall.duration)
			cluster.Heal()
			time.Sleep(2 * time.Second)
			if count := countLosses() - previousCount; count != stall.expectedCount {
				t.Errorf("stall=%+v: lost_count=%d", stall, count)
			}
		}
	})
}

func TestNoNodeWinsThreeTimesItsShareAfterARestart(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		cluster := startZonedCluster(t)
		countElections := func(member *simtest.Node) int {
			log, err := os.ReadFile(member.LogFile)
			requireSuccess(t, err)
			return bytes.Count(log, []byte("became leader"))
		}
		previousCounts := map[string]int{}
		for _, member := range cluster.Nodes {
			member.Kill()
		}
		for _, member := range cluster.Nodes {
			previousCounts[member.Name] = countElections(member)
			member.Start()
			time.Sleep(400 * time.Millisecond)
		}
		time.Sleep(2 * time.Second)
		var counts []int
		for _, member := range cluster.Nodes {
			counts = append(counts, countElections(member)-previousCounts[member.Name])
		}
		if maxCount := 3*leadershipsPerNode - 1; slices.Max(counts) > maxCount {
			t.Errorf("election_counts=%v, expected at most %d on a node", counts, maxCount)
		}
	})
}
