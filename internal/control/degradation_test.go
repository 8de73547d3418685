package control

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/consensus"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/outlier"
)

func (n *testNode) leadsGroup(id consensus.GroupID) bool {
	group := n.host.GetGroup(id)
	return group != nil && group.Status().IsLeader
}

func waitForGroupLeader(t *testing.T, nodes []*testNode, id consensus.GroupID) *testNode {
	index := -1
	waitUntil(t, "a leader", func() bool {
		index = slices.IndexFunc(nodes, func(node *testNode) bool { return node.leadsGroup(id) })
		return index >= 0
	})
	return nodes[index]
}

// startCatalogWithSlowNode returns nodes, of which the one whose ID is in slowNodeID reports slow disk syncs.
func startCatalogWithSlowNode(t *testing.T) (nodes []*testNode, slowNodeID *atomic.Uint64) {
	slowNodeID = new(atomic.Uint64)
	return startConfiguredCatalog(t, func(_ int, client *Client) { reportSlowDisk(client, slowNodeID) }), slowNodeID
}

func reportSlowDisk(client *Client, slowNodeID *atomic.Uint64) {
	client.options.ReportLatencies = func() outlier.Report {
		if uint64(client.Self().ID) == slowNodeID.Load() {
			return outlier.Report{outlier.DiskSync: {Latency: 2 * time.Second}}
		}
		return outlier.Report{outlier.DiskSync: {Latency: time.Millisecond}}
	}
}

func TestDegradedNodeHandsOverAndRecovers(t *testing.T) {
	for name, group := range map[string]consensus.GroupID{"catalog": CatalogGroup, "shard": GetShardGroup(0)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes, slowNodeID := startCatalogWithSlowNode(t)
			slowNode := waitForGroupLeader(t, nodes, group)
			slowNodeID.Store(uint64(slowNode.Self().ID))
			waitUntil(t, "a substitute", func() bool {
				substitute := slowNode.ChooseSubstitute()
				return substitute.ID != 0 && substitute != slowNode.Self()
			})
			waitForGroupLeader(t, slices.DeleteFunc(nodes, func(node *testNode) bool { return node == slowNode }), group)
			slowNodeID.Store(0)
			waitUntil(t, "the recovery", func() bool { return slowNode.HasReadLease() && slowNode.CheckDegradation() == nil })
		})
	}
}

func TestReleaseSkipsADegradedNodeWhichStillRefusesTheSnapshot(t *testing.T) {
	t.Parallel()
	nodes, slowNodeID := startCatalogWithSlowNode(t)
	releaser, slowNode := nodes[0], nodes[2]
	slowNodeID.Store(uint64(slowNode.Self().ID))
	waitUntil(t, "the end of the slow node's lease", func() bool {
		node := releaser.State().GetNode(slowNode.Self().ID)
		return node.IsDegraded() && !releaser.canReadUnderLease(node)
	})
	if lease := slowNode.lease.Load(); lease.isValid() && !lease.isDegraded {
		t.Fatal("a node for which no release waits has a lease that permits reads")
	}
	snapshot, err := releaser.Pin(t.Context(), "tenant", nil)
	requireSuccess(t, err)
	requireSuccess(t, releaser.Release(t.Context(), "tenant", snapshot.ID))
	if _, err := slowNode.ResolveSnapshot(t.Context(), "tenant", snapshot.ID); !model.HasCode(err, model.CodeGone) {
		t.Errorf("error=%v after the release, expected code=%s", err, model.CodeGone)
	}
}

// The reports of the other nodes are from before its start.
func TestNodeThatHasJustStartedIsNoEndOfACutLink(t *testing.T) {
	t.Parallel()
	nodes, _ := startCatalogWithSlowNode(t)
	source := waitForGroupLeader(t, nodes, CatalogGroup).replica.Load()
	subject, startedID := newLeader(source, nil), nodes[2].Self().ID
	isDegraded := func() bool {
		subject.receiveHeartbeat(heartbeat{Node: startedID, WallTime: time.Now().UnixNano()})
		for _, node := range nodes[:2] {
			subject.receiveHeartbeat(heartbeat{
				Node: node.Self().ID, WallTime: time.Now().UnixNano(), Unreachable: []model.NodeID{startedID},
			})
		}
		return outlier.ListChanges(subject.listMembers(), time.Hour)[startedID].Reason != ""
	}
	waitUntil(t, "all nodes are up", func() bool { return len(subject.listMembers()) == len(nodes) })
	if isDegraded() {
		t.Fatal("the node is degraded at its first heartbeat")
	}
	waitUntil(t, "the degradation, because the reports continue", isDegraded)
}

// selectNodeRoles moves the catalog's leadership away from the shard's leader, and returns the three nodes by role.
func selectNodeRoles(t *testing.T, nodes []*testNode) (shardLeader, catalogLeader, follower *testNode) {
	waitUntil(t, "the placement of the shard", func() bool { return nodes[0].State().GetShardCount() > 0 })
	index := int(nodes[0].State().GetShard(0).DesiredNodes[0] - 1)
	shardLeader, catalogLeader, follower = nodes[index], nodes[(index+1)%3], nodes[(index+2)%3]
	waitUntil(t, "separate leaders", func() bool {
		waitForGroupLeader(t, nodes, CatalogGroup).host.GetGroup(CatalogGroup).TransferLeadership(catalogLeader.Self().ID)
		waitForGroupLeader(t, nodes, GetShardGroup(0)).host.GetGroup(GetShardGroup(0)).TransferLeadership(shardLeader.Self().ID)
		return catalogLeader.leadsGroup(CatalogGroup) && shardLeader.leadsGroup(GetShardGroup(0))
	})
	return shardLeader, catalogLeader, follower
}

func TestShardLeaderWithoutLinkToTheCatalogLeaderHandsOver(t *testing.T) {
	t.Parallel()
	nodes, _ := startCatalogWithSlowNode(t)
	shardLeader, catalogLeader, follower := selectNodeRoles(t, nodes)
	shardLeader.network.Cut(shardLeader.Self().Address, catalogLeader.Self().Address)
	waitUntil(t, "the handover", func() bool {
		return follower.leadsGroup(GetShardGroup(0)) && shardLeader.ChooseSubstitute() == follower.Self()
	})
	shardLeader.network.Heal()
	waitUntil(t, "the return", func() bool {
		return shardLeader.HasReadLease() && shardLeader.CheckDegradation() == nil
	})
}

func TestCutLinkBetweenFollowersOfTheCatalogDegradesOneEnd(t *testing.T) {
	t.Parallel()
	nodes, _ := startCatalogWithSlowNode(t)
	shardLeader, _, follower := selectNodeRoles(t, nodes)
	follower.network.Cut(follower.Self().Address, shardLeader.Self().Address)
	waitUntil(t, "every ready node reaches the shard's leader", func() bool {
		if follower.CheckDegradation() != nil {
			return shardLeader.CheckDegradation() == nil
		}
		return shardLeader.CheckDegradation() != nil && !shardLeader.leadsGroup(GetShardGroup(0))
	})
}

func TestShardLeaderWithoutLinkToTheCatalogLeaderHandsOverToASlowNode(t *testing.T) {
	t.Parallel()
	nodes, slowNodeID := startCatalogWithSlowNode(t)
	shardLeader, catalogLeader, follower := selectNodeRoles(t, nodes)
	slowNodeID.Store(uint64(follower.Self().ID))
	waitUntil(t, "the degradation", func() bool { return shardLeader.State().GetNode(follower.Self().ID).IsDegraded() })
	shardLeader.network.Cut(shardLeader.Self().Address, catalogLeader.Self().Address)
	waitForGroupLeader(t, []*testNode{catalogLeader, follower}, GetShardGroup(0))
}

// All nodes keep their link to the catalog's leader, and the shard's leader reaches only its slow voter.
func TestShardLeaderWithCutLinksHandsOverThroughASlowNode(t *testing.T) {
	t.Parallel()
	var slowNodeID atomic.Uint64
	nodes := startNodesOfCount(t, catalog.MaxVoterCount, func(_ int, client *Client) {
		client.options.MaxShardVoters = catalog.MinVoterCount
		reportSlowDisk(client, &slowNodeID)
	})
	requireSuccess(t, nodes[0].Initialize(t.Context(), nodes[0].host, 1, len(nodes)))
	waitUntil(t, "the voters", func() bool {
		state := nodes[0].State()
		return len(nodes[0].host.GetGroup(CatalogGroup).Status().Voters) == len(nodes) &&
			state.GetShardCount() > 0 && len(state.GetShard(0).DesiredNodes) == catalog.MinVoterCount
	})
	voterIDs := nodes[0].State().GetShard(0).DesiredNodes
	shardLeader, slowVoter, healthyVoter := nodes[voterIDs[0]-1], nodes[voterIDs[1]-1], nodes[voterIDs[2]-1]
	others := slices.DeleteFunc(slices.Clone(nodes), func(node *testNode) bool { return slices.Contains(voterIDs, node.Self().ID) })
	slowNodeID.Store(uint64(slowVoter.Self().ID))
	waitUntil(t, "separate leaders and the degradation", func() bool {
		waitForGroupLeader(t, nodes, CatalogGroup).host.GetGroup(CatalogGroup).TransferLeadership(others[0].Self().ID)
		waitForGroupLeader(t, nodes, GetShardGroup(0)).host.GetGroup(GetShardGroup(0)).TransferLeadership(shardLeader.Self().ID)
		return others[0].leadsGroup(CatalogGroup) && shardLeader.leadsGroup(GetShardGroup(0)) &&
			shardLeader.State().GetNode(slowVoter.Self().ID).IsDegraded()
	})
	for _, peer := range []*testNode{healthyVoter, others[1]} {
		shardLeader.network.Cut(shardLeader.Self().Address, peer.Self().Address)
	}
	waitUntil(t, "the handover", func() bool { return healthyVoter.leadsGroup(GetShardGroup(0)) })
}
