package control

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

func TestSealNeedsARecentFencedReport(t *testing.T) {
	const clusterTime, knownIndex = int64(time.Hour), 5
	testCases := []struct {
		name         string
		isFenced     bool
		transitTime  time.Duration
		appliedIndex uint64
		expected     bool
	}{
		{"recent report", true, 0, knownIndex, false},
		{"report without a fence", false, 0, knownIndex, true},
		{"delayed report", true, time.Second, knownIndex, true},
		{"deposed leader", true, 0, knownIndex - 1, true},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			var reports fencedReports
			var seal catalog.SealCommand
			now := time.Now()
			message := heartbeat{IsFenced: true, Shards: []ShardReport{{AppliedIndex: knownIndex}}}
			reports.addHeartbeat(&message, now, clusterTime)
			message.IsFenced, message.Shards[0].AppliedIndex = testCase.isFenced, testCase.appliedIndex
			message.Shards[0].ReportedAt = clusterTime - int64(testCase.transitTime)
			reports.addHeartbeat(&message, now, clusterTime)
			reports.completeSeal(&seal, []*catalog.Shard{{}}, now.Add(time.Second))
			if seal.LacksReports != testCase.expected {
				t.Errorf("LacksReports=%t, expected %t", seal.LacksReports, testCase.expected)
			}
		})
	}
}

func TestSealHasTheLowestCatalogIndexOfTheCurrentLeaders(t *testing.T) {
	var reports fencedReports
	for _, message := range []heartbeat{
		{IsFenced: true, CatalogIndex: 9, Shards: []ShardReport{{Shard: 0, AppliedIndex: 1}, {Shard: 1}}},
		{CatalogIndex: 7, Shards: []ShardReport{{Shard: 0, AppliedIndex: 2}}},
		{IsFenced: true, CatalogIndex: 10, Shards: []ShardReport{{Shard: 0, AppliedIndex: 1}}},
	} {
		reports.addHeartbeat(&message, time.Now(), 1)
	}
	var seal catalog.SealCommand
	if reports.completeSeal(&seal, []*catalog.Shard{{}, {ID: 1}}, time.Now()); seal.ReportedIndex != 7 {
		t.Errorf("ReportedIndex=%d, expected 7", seal.ReportedIndex)
	}
}

func TestEveryBatchOfASpreadingTenantWaitsForItsReport(t *testing.T) {
	client := &reporter{catalogAccess: newCatalogAccess(Options{})}
	for index, command := range []catalog.Command{
		{Initialize: &catalog.InitializeCommand{Cluster: catalog.Cluster{ID: 1, ShardCount: 1}}},
		{RegisterNode: &catalog.Node{Peer: model.Peer{ID: 1}, Name: "a", MaxVersion: model.MaxClusterVersion}},
		{Place: &catalog.PlaceCommand{DesiredNodes: map[model.ShardID][]model.NodeID{0: {1}}}},
		{Seal: &catalog.SealCommand{}},
		{Seal: &catalog.SealCommand{SpreadTenants: []string{"spreading"}}},
	} {
		if result := client.state.Apply(uint64(index+1), catalog.EncodeCommand(command)); result.Error != nil {
			t.Fatal(result.Error)
		}
	}
	client.fence.shards = map[model.ShardID]shardFence{0: {deadline: time.Now().Add(time.Hour), confirmedIndex: 5}}
	newLeadership := Leadership{StartedAt: time.Now().Add(time.Hour), FirstIndex: 6}
	for _, testCase := range []struct {
		tenant     string
		index      uint64
		leadership Leadership
		fenceIndex uint64
		mustWait   bool
	}{
		{"spreading", 5, Leadership{}, 0, false},
		{"spreading", 6, Leadership{}, 0, true},
		{"other", 6, Leadership{}, 0, false},
		{"other", 6, Leadership{}, 1, true},
		{"other", 7, newLeadership, 0, true},
	} {
		client.state.Backups.FenceIndex = testCase.fenceIndex
		timeout := time.Minute
		if testCase.mustWait {
			timeout = 20 * time.Millisecond
		}
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		position := model.LogPosition{Index: testCase.index}
		err := client.WaitForReport(ctx, testCase.tenant, false, position, testCase.leadership)
		if cancel(); errors.Is(err, context.DeadlineExceeded) != testCase.mustWait {
			t.Errorf("%+v: error=%v", testCase, err)
		}
	}
}

// transferShardLeadership asks the leader of shard 0 to yield to target, and reports whether target leads.
func transferShardLeadership(nodes []*testNode, target *testNode) bool {
	for _, node := range nodes {
		if group := node.host.GetGroup(GetShardGroup(0)); group != nil && group.Status().IsLeader {
			if node == target {
				return true
			}
			group.TransferLeadership(target.Self().ID)
		}
	}
	return false
}

func TestLeaderWithoutFollowersDoesNotAdvanceItsReportTime(t *testing.T) {
	t.Parallel()
	nodes := startConfiguredCatalog(t, func(_ int, client *Client) {
		client.options.ReportShards = func() []ShardReport { return []ShardReport{{}} }
	})
	waitUntil(t, "the first node leads the shard", func() bool { return transferShardLeadership(nodes, nodes[0]) })
	nodes[1].stop()
	nodes[2].stop()
	stoppedAt := time.Now()
	time.Sleep(100 * time.Millisecond)
	now := time.Now()
	for _, report := range nodes[0].buildHeartbeat(nodes[0].host, now, int64(now.Sub(stoppedAt))).Shards {
		if report.ReportedAt > 0 {
			t.Errorf("the report is dated %s after the followers stopped", time.Duration(report.ReportedAt))
		}
	}
}

func TestCatalogLeaderWithoutFollowersConfirmsNoReport(t *testing.T) {
	t.Parallel()
	nodes := startCatalog(t)
	nodes[1].stop()
	nodes[2].stop()
	time.Sleep(maxConfirmationAge)
	source := &replica{client: nodes[0].catalogAccess, group: nodes[0].host.GetGroup(CatalogGroup), state: nodes[0].State()}
	message := heartbeat{Node: nodes[0].Self().ID}
	var fence reportFence
	fence.prepareHeartbeat(&message, func() []ShardReport { return []ShardReport{{AppliedIndex: 5}} })
	fence.finishHeartbeat(&message, newLeader(source, nil).receiveHeartbeat(message), nil)
	if index := fence.getShard(0).confirmedIndex; index != 0 {
		t.Errorf("confirmed_index=%d, expected 0", index)
	}
}
