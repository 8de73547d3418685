package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/epochstore/epochstore/internal/rpc"
)

// startLeaderlessCluster returns a cluster before its first election, in which only the test runs ticks.
func startLeaderlessCluster(t *testing.T) *testCluster {
	t.Helper()
	c := startClusterWithTimeout(t, 3, 100*time.Hour)
	for _, node := range c.nodes {
		c.waitUntil("the replica has its membership", func() bool {
			return node.checkReplica(func(r *replica) bool {
				r.group.applier.wakeIfQueued()
				return r.node.BasicStatus().Applied == 3
			})
		})
	}
	return c
}

// startTicklessCluster is startLeaderlessCluster after the election of its first node.
func startTicklessCluster(t *testing.T) *testCluster {
	t.Helper()
	c := startLeaderlessCluster(t)
	c.nodes[0].runTick()
	c.waitForRoles()
	c.waitUntil("both followers have acknowledged an append", func() bool {
		return c.nodes[0].checkReplica(func(r *replica) bool {
			return r.remotes[2].matchIndex > 0 && r.remotes[3].matchIndex > 0
		})
	})
	return c
}

func (n *testNode) checkReplica(check func(*replica) bool) bool {
	host := n.host.Load()
	result, _ := callOnLoop(n.cluster.t.Context(), host, func() bool { return check(host.replicas[testGroup]) })
	return result
}

func (n *testNode) runTick() {
	n.checkReplica(func(r *replica) bool {
		r.host.schedulerProbe.queuedTickCount = 0
		r.host.tick()
		return true
	})
}

func TestCommitDoesNotWaitForTickWhenEitherFollowerStalls(t *testing.T) {
	for stalledIndex := 1; stalledIndex <= 2; stalledIndex++ {
		t.Run(fmt.Sprint("follower ", stalledIndex), func(t *testing.T) {
			c := startTicklessCluster(t)
			c.commit(testGroup, "before")
			c.partitionNode(c.nodes[0], c.nodes[stalledIndex])
			c.commit(testGroup, "stalled")
		})
	}
}

func TestDeferredEntriesReachEveryReplicaAfterTicks(t *testing.T) {
	c := startTicklessCluster(t)
	var lastIndex uint64
	for number := range 20 {
		lastIndex = c.commit(testGroup, fmt.Sprint("entry ", number))
	}
	c.nodes[0].runTick()
	for _, node := range c.nodes {
		c.waitUntil("the replica has every entry after one tick", func() bool {
			return node.getGroup(testGroup).Status().CommitIndex >= lastIndex
		})
		node.runTick()
		c.waitForEntry(testGroup, "entry 19", node)
	}
}

func TestRestartedGroupElectsBeforeTimeout(t *testing.T) {
	c := startTicklessCluster(t)
	c.commit(testGroup, "before")
	c.nodes[0].runTick()
	for _, node := range c.nodes {
		node.stop()
	}
	for _, node := range c.nodes {
		node.start()
	}
	for _, node := range c.nodes {
		c.waitUntil("the replica has rejoined", func() bool {
			return node.checkReplica(func(r *replica) bool {
				r.advanceRejoin()
				return !r.rejoin.isWaiting && r.node.BasicStatus().Applied >= 3
			})
		})
	}
	c.nodes[0].runTick()
	c.commit(testGroup, "after")
}

func TestHandoverDoesNotWaitForStoppingVoters(t *testing.T) {
	c := startTicklessCluster(t)
	for _, follower := range c.nodes[1:] {
		follower.host.Load().TransferAllLeadership(t.Context())
	}
	c.waitUntil("the leader knows that no voter can take over", func() bool {
		return c.nodes[0].checkReplica((*replica).isHandoverOver)
	})
	if c.nodes[0].checkReplica(func(r *replica) bool { return r.yieldLeadership(nil) }) {
		t.Error("the leader started a transfer to a stopping voter")
	}
}

func TestCampaignBeforeTheFirstFsyncIsNotLost(t *testing.T) {
	c := startLeaderlessCluster(t)
	host := c.nodes[0].host.Load()
	c.waitUntil("no write is pending", func() bool {
		return c.nodes[0].checkReplica(func(*replica) bool { return len(host.pendingWrites) == 0 })
	})
	durablePosition := host.witness.durablePosition.Swap(0)
	c.nodes[0].runTick()
	c.nodes[0].checkReplica(func(*replica) bool { // It runs in a later iteration than the tick.
		host.witness.durablePosition.Store(durablePosition)
		return true
	})
	c.waitForRoles()
}

func TestLeaderStepsDownOnlyOnceATransferMakesNoProgress(t *testing.T) {
	c := startTicklessCluster(t)
	leader := c.nodes[0]
	for _, follower := range c.nodes[1:] {
		follower.host.Load().isDiskStalled.Store(true) // It answers heartbeats and drops appends.
	}
	c.partitionNode(leader, c.nodes[1:]...)
	if _, err := leader.getGroup(testGroup).Propose(make([]byte, 48<<20), nil); err != nil {
		t.Fatal(err)
	}
	c.waitUntil("the entry is queued for both followers", func() bool {
		return leader.checkReplica(func(r *replica) bool { return len(r.proposals) > 0 && !r.isDirty })
	})
	isLeaderAfter := func(pendingTicks int) bool {
		return leader.checkReplica(func(r *replica) bool {
			r.progress.tick = r.host.tickCount - pendingTicks
			r.checkLeaderTimeouts()
			return r.node.BasicStatus().RaftState == raft.StateLeader
		})
	}
	if !isLeaderAfter(maxElectionTicks) {
		t.Fatal("the leader stepped down before its timeout")
	}
	c.network.Heal()
	c.waitUntil("the entry is sent", func() bool {
		return leader.checkReplica(func(r *replica) bool {
			return !slices.ContainsFunc(r.progress.backlogs, func(b rpc.Backlog) bool { return b.GetUnsentBytes() > 0 })
		})
	})
	if !isLeaderAfter(100 * maxElectionTicks) {
		t.Fatal("the leader stepped down during a slow transfer")
	}
	if isLeaderAfter(maxElectionTicks + 1) {
		t.Error("the leader remains although nothing is sent or committed")
	}
}
