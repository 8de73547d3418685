package consensus

import (
	"errors"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

// clearStamps makes the rollback of every peer unwitnessed by the nodes, as if it were within the last second.
func clearStamps(nodes ...*testNode) {
	for _, node := range nodes {
		witness := node.host.Load().witness
		witness.mutex.Lock()
		clear(witness.stamps)
		witness.mutex.Unlock()
	}
}

// commitThenRollBack commits "acknowledged" on only the leader and one follower, and stops that follower with a disk
// from before the entry. The lagging follower stays cut off from the leader.
func commitThenRollBack(c *testCluster) (leader, rolledBack, lagging *testNode) {
	c.commit(testGroup, "before")
	c.waitForEntry(testGroup, "before", c.nodes...)
	first, second, lagging := c.waitForRoles()
	c.partitionNode(lagging, first, second)
	firstDisk, secondDisk := first.disk.CloneAfterPowerLoss(c.random), second.disk.CloneAfterPowerLoss(c.random)
	c.commit(testGroup, "acknowledged")
	c.waitForEntry(testGroup, "acknowledged", first, second)
	leader, rolledBack, oldDisk := first, second, secondDisk
	if current, _ := c.findLeader(testGroup); current == second {
		leader, rolledBack, oldDisk = second, first, firstDisk
	}
	rolledBack.stop()
	rolledBack.disk = oldDisk
	return leader, rolledBack, lagging
}

func TestWitnessDetectsRollback(t *testing.T) {
	c := startCluster(t, 3)
	leader, rolledBack, _ := commitThenRollBack(c)
	c.waitUntil("the leader has stepped down and so has no Match", func() bool {
		return !leader.getGroup(testGroup).Status().IsLeader
	})
	rolledBack.start()
	if err := rolledBack.waitForFatal(); !errors.Is(err, ErrStaleDisk) {
		t.Fatalf("fatal error=%v, expected %v", err, ErrStaleDisk)
	}
	rolledBack.replaceDisk()
	c.network.Heal()
	c.reconfigure(testGroup, c.nodes...)
	c.waitForEntry(testGroup, "acknowledged", c.nodes...)
}

func TestLeaderMatchDetectsUnwitnessedRollback(t *testing.T) {
	c := startCluster(t, 3)
	c.commit(testGroup, "before")
	c.waitForEntry(testGroup, "before", c.nodes...)
	leader, follower, otherFollower := c.waitForRoles()
	oldDisk := follower.disk.CloneAfterPowerLoss(c.random)
	index := c.commit(testGroup, "acknowledged")
	c.waitForEntry(testGroup, "acknowledged", follower)
	follower.stop()
	follower.disk = oldDisk
	c.partitionNode(follower, leader, otherFollower)
	follower.start()
	host := follower.host.Load()
	host.inbox.post(func() {
		host.routeMessage(leader.peer, testGroup, createHeartbeat(host.stores[testGroup].state, index))
	})
	if err := follower.waitForFatal(); !errors.Is(err, ErrStaleDisk) {
		t.Fatalf("fatal error=%v, expected %v", err, ErrStaleDisk)
	}
}

// In plain Raft, the rolled-back and the lagging replica elect a leader that lacks the acknowledged entry.
func TestRolledBackReplicaWaitsForUnreachableMember(t *testing.T) {
	c := startCluster(t, 3)
	leader, rolledBack, lagging := commitThenRollBack(c)
	leader.stop()
	clearStamps(lagging)
	c.network.Heal()
	rolledBack.start()
	c.expectNoCommit()
}

// The rolled-back replica has every answer here, so only the reported log keeps it from voting.
func TestRolledBackReplicaSupportsNoCandidateBehindReportedLog(t *testing.T) {
	c := startCluster(t, 3)
	leader, rolledBack, lagging := commitThenRollBack(c)
	leader.stop()
	lagging.stop()
	c.network.Heal() // The stalled appends are lost.
	c.partitionNode(leader, lagging)
	leader.start() // It answers queries, and cannot campaign while it waits for the lagging replica.
	lagging.start()
	lagging.checkReplica(func(r *replica) bool { // It proceeds without the leader's report.
		r.receiveReport(leader.peer.ID, report{}, nil)
		return true
	})
	clearStamps(leader, lagging)
	rolledBack.start()
	host := rolledBack.host.Load()
	c.waitUntil("every member has answered", func() bool {
		isWaiting, _ := callOnLoop(t.Context(), host, func() bool { return host.replicas[testGroup].rejoin.isWaiting })
		return !isWaiting
	})
	c.expectNoCommit()
	c.network.Heal()
	c.waitForEntry(testGroup, "acknowledged", leader, lagging)
}

func TestRestartedReplicaAdoptsHighestTermAsVoted(t *testing.T) {
	c := startCluster(t, 3)
	c.commit(testGroup, "before")
	restartedNode := c.nodes[2]
	c.waitForEntry(testGroup, "before", restartedNode)
	restartedNode.stop()
	host, err := restartedNode.open()
	if err != nil {
		t.Fatal(err)
	}
	c.partitionNode(restartedNode, c.nodes[:2]...)
	host.Start()
	restartedNode.host.Store(host)
	state, _ := callOnLoop(t.Context(), host, func() replicaState {
		replica := host.replicas[testGroup]
		replica.receiveReport(c.nodes[0].peer.ID, report{Term: 900}, nil)
		replica.receiveReport(c.nodes[1].peer.ID, report{Term: 800}, nil)
		replica.processReady()
		return replica.store.state
	})
	if state.Term != 900 || state.Vote != syntheticReplicaID {
		t.Errorf("term=%d vote=%d, expected term=900 and a vote for no replica", state.Term, state.Vote)
	}
}

func TestContainsStamp(t *testing.T) {
	w := &witness{boots: []boot{{Number: 5, ID: 50, Start: 1000}, {Number: 6, ID: 60, Start: 2000}}}
	testCases := []struct {
		name       string
		remembered stamp
		expected   bool
	}{
		{"end of the previous boot", stamp{5, 50, 2000}, true},
		{"beyond the previous boot", stamp{5, 50, 2001}, false},
		{"boot from another copy of the disk", stamp{6, 61, 2000}, false},
		{"later boot", stamp{7, 70, 1}, false},
		{"current boot", stamp{6, 60, 9000}, true},
		{"boot before the history", stamp{4, 40, 1}, true},
	}
	for _, testCase := range testCases {
		if actual := w.containsStamp(testCase.remembered); actual != testCase.expected {
			t.Errorf("%s: containsStamp=%t, expected %t", testCase.name, actual, testCase.expected)
		}
	}
}

func createHeartbeat(to replicaState, match uint64) *pb.Message {
	return &pb.Message{
		Type: pb.MsgHeartbeat.Enum(), From: new(to.ReplicaID%3 + 1), To: &to.ReplicaID, Term: &to.Term, Index: &match,
	}
}
