package consensus

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wal"
)

func TestProposalsApplyInCallOrderOnEveryReplica(t *testing.T) {
	c := startCluster(t, 3)
	var indexes []uint64
	c.waitUntil("one leadership commits all proposals", func() bool {
		leader, _, _ := c.waitForRoles()
		var proposals []*Proposal
		for number := range 500 {
			data := fmt.Sprint("entry", number)
			proposal, err := leader.getGroup(testGroup).Propose([]byte(data), data)
			if err != nil {
				return false
			}
			proposals = append(proposals, proposal)
		}
		indexes = nil
		for _, proposal := range proposals {
			index, err := proposal.Wait(t.Context())
			if err != nil {
				return false
			}
			indexes = append(indexes, index.(uint64))
		}
		return true
	})
	c.commit(testGroup, "last")
	c.waitForEntry(testGroup, "last", c.nodes...)
	for _, node := range c.nodes {
		number := 0
		err := node.getGroup(testGroup).ReadEntries(indexes[0]-1, indexes[499], func(index, _ uint64, data []byte) error {
			if expected := fmt.Sprint("entry", number); string(data) != expected || index != indexes[number] {
				return fmt.Errorf("index=%d data=%q, expected index=%d data=%q", index, data, indexes[number], expected)
			}
			number++
			return nil
		})
		if err != nil || number != 500 {
			t.Errorf("node=%s read entry_count=%d error=%v, expected 500", node.peer.ID, number, err)
		}
	}
}

func TestFollowerNamesTheLeader(t *testing.T) {
	c := startCluster(t, 3)
	c.waitUntil("a follower refuses with the leader", func() bool {
		leader, follower, _ := c.waitForRoles()
		_, err := follower.getGroup(testGroup).Propose([]byte("data"), nil)
		return model.HasCode(err, model.CodeNotLeader) && model.AsError(err).Leader == leader.peer
	})
}

func TestIsolatedLeaderFailsItsProposalsAndIsReplaced(t *testing.T) {
	c := startCluster(t, 3)
	c.commit(testGroup, "before")
	leader, follower, otherFollower := c.waitForRoles()
	c.partitionNode(leader, follower, otherFollower)
	proposal, err := leader.getGroup(testGroup).Propose([]byte("isolated"), nil)
	if err == nil {
		_, err = proposal.Wait(t.Context())
	}
	if !model.HasCode(err, model.CodeNotLeader) {
		t.Errorf("error=%v, expected code %s", err, model.CodeNotLeader)
	}
	c.commit(testGroup, "after")
	c.network.Heal()
	c.waitForEntry(testGroup, "after", c.nodes...)
}

func TestPowerLossOfAllNodesWithOneNeverReturning(t *testing.T) {
	c := startCluster(t, 3)
	c.commit(testGroup, "compacted")
	leader, follower, otherFollower := c.waitForRoles()
	c.waitForEntry(testGroup, "compacted", follower)
	follower.getMachine(testGroup).compact()
	c.commit(testGroup, "acknowledged")
	for _, node := range []*testNode{leader, follower, otherFollower} {
		node.stop()
	}
	follower.start()
	otherFollower.start()
	leader.declareLost()
	c.commit(testGroup, "after")
	c.waitForEntry(testGroup, "compacted", follower, otherFollower)
	c.waitForEntry(testGroup, "acknowledged", follower, otherFollower)
}

func TestLaggingFollowerReceivesSnapshot(t *testing.T) {
	c := startCluster(t, 3)
	c.nodes[2].stop()
	index := c.commit(testGroup, "compacted")
	c.waitForEntry(testGroup, "compacted", c.nodes[:2]...)
	for _, node := range c.nodes[:2] {
		c.waitUntil("the log is compacted", func() bool {
			node.getMachine(testGroup).compact() // A retry can have committed the same data before index.
			return node.getGroup(testGroup).Status().SnapshotIndex >= index
		})
	}
	if err := c.nodes[0].getGroup(testGroup).ReadEntries(0, index, nil); !model.HasCode(err, model.CodeMoved) {
		t.Errorf("read of a compacted range: error=%v, expected code %s", err, model.CodeMoved)
	}
	for range 2 {
		c.nodes[2].stop()
		c.nodes[2].start()
		c.waitForEntry(testGroup, "compacted", c.nodes[2])
	}
}

func TestReconfigureReplacesEveryVoter(t *testing.T) {
	c := startCluster(t, 6)
	c.commit(testGroup, "before")
	c.reconfigure(testGroup, c.nodes[3:]...)
	c.waitForEntry(testGroup, "before", c.nodes[3:]...)
	for _, node := range c.nodes[:3] {
		c.waitUntil("the removed replica stops", func() bool { return node.getGroup(testGroup) == nil })
	}
	c.createGroup(testGroup, c.nodes[:3]...)
	if c.nodes[0].getGroup(testGroup) != nil {
		t.Error("CreateGroup revived a removed replica")
	}
	c.reconfigure(testGroup, c.nodes[:3]...)
	c.commit(testGroup, "after")
	c.waitForEntry(testGroup, "after", c.nodes[:3]...)
}

func TestLearnerAcceptsSnapshotThatPredatesIt(t *testing.T) {
	c := startCluster(t, 4)
	index := c.commit(testGroup, "compacted")
	c.waitForEntry(testGroup, "compacted", c.nodes[:3]...)
	for _, node := range c.nodes[:3] {
		node.getMachine(testGroup).compact()
		c.waitUntil("the log is compacted", func() bool {
			return node.getGroup(testGroup).Status().SnapshotIndex >= index
		})
	}
	c.reconfigure(testGroup, c.nodes[1:]...)
	c.waitForEntry(testGroup, "compacted", c.nodes[3])
}

func TestReplicaRemovedWhileStoppedLearnsItsRemoval(t *testing.T) {
	c := startCluster(t, 4)
	c.commit(testGroup, "before")
	c.waitForEntry(testGroup, "before", c.nodes[:3]...)
	c.nodes[0].stop()
	c.reconfigure(testGroup, c.nodes[1:]...)
	c.nodes[0].start()
	c.waitUntil("the removed replica stops", func() bool { return c.nodes[0].getGroup(testGroup) == nil })
}

// The two remaining voters have the entry that removes a fourth, and do not know that it is committed.
func TestRemovedReplicaTellsTheOthersThatItsRemovalIsCommitted(t *testing.T) {
	c := startCluster(t, 4)
	c.reconfigure(testGroup, c.nodes...)
	c.reconfigure(testGroup, c.nodes[:3]...)
	c.commit(testGroup, "before")
	c.waitForEntry(testGroup, "before", c.nodes[:3]...)
	c.waitUntil("the removed replica stops", func() bool { return c.nodes[3].getGroup(testGroup) == nil })
	for _, node := range c.nodes[:3] {
		node.stop()
	}
	c.nodes[2].declareLost()
	for _, node := range c.nodes[:2] {
		host, err := node.open()
		if err != nil {
			t.Fatal(err)
		}
		store := host.stores[testGroup]
		store.state.Commit = store.getLatestMembership().Index - 1
		host.Start()
		node.host.Store(host)
	}
	c.commit(testGroup, "after")
}

func TestWipedNodeJoinsAsNewReplica(t *testing.T) {
	c := startCluster(t, 3)
	c.commit(testGroup, "before")
	leader, follower, _ := c.waitForRoles()
	leader.replaceDisk()
	follower.stop()
	follower.start() // It must not wait for the wiped node.
	c.reconfigure(testGroup, c.nodes...)
	c.waitForEntry(testGroup, "before", c.nodes...)
}

func TestGracefulShutdownTransfersLeadership(t *testing.T) {
	c := startCluster(t, 3)
	c.commit(testGroup, "before")
	leader, _, _ := c.waitForRoles()
	c.waitUntil("the leader has handed over", func() bool {
		leader.host.Load().TransferAllLeadership(t.Context())
		successor, _ := c.findLeader(testGroup)
		return successor != nil && successor != leader
	})
}

func TestFullDiskMovesLeadershipAndResumes(t *testing.T) {
	c := startCluster(t, 3)
	c.commit(testGroup, "before")
	leader, follower, otherFollower := c.waitForRoles()
	leader.disk.SetErrors(syscall.ENOSPC, nil)
	c.commit(testGroup, "one full disk")
	follower.disk.SetErrors(syscall.ENOSPC, nil)
	c.expectNoCommit()
	leader.disk.SetErrors(nil, nil)
	follower.disk.SetErrors(nil, nil)
	otherFollower.stop()
	c.commit(testGroup, "after")
	c.waitForEntry(testGroup, "one full disk", leader, follower)
}

func TestProposalFailsWhenAllDisksAreFull(t *testing.T) {
	c := startCluster(t, 3)
	c.commit(testGroup, "before")
	_, leader := c.findLeader(testGroup)
	for _, node := range c.nodes {
		node.disk.SetErrors(syscall.ENOSPC, nil)
	}
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	proposal, err := leader.Propose([]byte("unwritable"), nil)
	if err == nil {
		_, err = proposal.Wait(ctx)
	}
	if err == nil || ctx.Err() != nil {
		t.Errorf("error=%v, expected a refusal", err)
	}
	for _, node := range c.nodes {
		node.disk.SetErrors(nil, nil)
	}
	c.commit(testGroup, "after")
}

func TestFailedSyncStopsTheHostBeforeAnAcknowledgement(t *testing.T) {
	c := startCluster(t, 3)
	c.commit(testGroup, "before")
	_, follower, otherFollower := c.waitForRoles()
	otherFollower.stop()
	follower.disk.SetErrors(nil, syscall.EIO)
	c.expectNoCommit()
	if err := follower.waitForFatal(); !errors.Is(err, syscall.EIO) || errors.Is(err, ErrStaleDisk) {
		t.Fatalf("fatal error=%v, expected only %v", err, syscall.EIO)
	}
	follower.stop()
	follower.start()
	otherFollower.start()
	c.commit(testGroup, "after")
	c.waitForEntry(testGroup, "after", c.nodes...)
}

func TestStalledGroupDoesNotPinTheLog(t *testing.T) {
	c := startCluster(t, 3)
	const busyGroup = testGroup + 1
	c.createGroup(busyGroup, c.nodes...)
	c.commit(testGroup, "stalled")
	for number := range 100 {
		c.commit(busyGroup, fmt.Sprint(number, strings.Repeat("x", 8<<10)))
	}
	c.commit(busyGroup, "last")
	c.waitForEntry(busyGroup, "last", c.nodes...)
	for _, node := range c.nodes {
		node.getMachine(busyGroup).compact()
		c.waitUntil("the log shrinks", func() bool {
			return len(node.host.Load().log.ListSegments()) <= minRetainedSegments+1
		})
		c.waitUntil("the released segments are reported as spare", func() bool { return node.spareBytesSum.Load() > 0 })
	}
	for _, node := range c.nodes {
		node.stop()
	}
	for _, node := range c.nodes {
		node.start()
	}
	c.waitForEntry(testGroup, "stalled", c.nodes...)
	c.waitForEntry(busyGroup, "last", c.nodes...)
}

func TestCorruptFileIsStaleDisk(t *testing.T) {
	for _, suffix := range []string{".wal", snapshotSuffix} {
		t.Run(suffix, func(t *testing.T) {
			c := startCluster(t, 3)
			node := c.nodes[0]
			index := c.commit(testGroup, "compacted")
			c.waitForEntry(testGroup, "compacted", node)
			node.getMachine(testGroup).compact()
			c.waitUntil("the log is compacted", func() bool {
				return node.getGroup(testGroup).Status().SnapshotIndex >= index
			})
			c.commit(testGroup, "after")
			c.waitForEntry(testGroup, "after", node)
			node.stop()
			names, _ := node.disk.ListFiles()
			file, _ := node.disk.OpenFile(
				names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, suffix) })])
			_, _ = file.WriteAt([]byte("damage"), 2)
			if _, err := node.open(); !errors.Is(err, ErrStaleDisk) {
				t.Errorf("error=%v, expected %v", err, ErrStaleDisk)
			}
			_ = node.transport.Close()
		})
	}
}

func TestDelayedProposalsKeepCallOrderAndDoNotAliasTheirData(t *testing.T) {
	c := startCluster(t, 3)
	c.waitUntil("one leadership commits all proposals", func() bool {
		leader, _, _ := c.waitForRoles()
		group := leader.getGroup(testGroup)
		var proposals []*Proposal
		for number, maxDelay := range []time.Duration{20 * time.Millisecond, 0, 20 * time.Millisecond} {
			proposal, err := group.ProposeWithin(fmt.Append(nil, "entry", number), nil, maxDelay)
			if err != nil {
				return false
			}
			proposals = append(proposals, proposal)
		}
		var previousIndex uint64
		for _, proposal := range proposals {
			index, err := proposal.Wait(t.Context())
			if err != nil {
				return false
			}
			if index.(uint64) <= previousIndex {
				t.Errorf("a proposal has index=%d, expected more than %d", index, previousIndex)
			}
			previousIndex = index.(uint64)
		}
		isProposed, _ := callOnLoop(t.Context(), group.host, func() bool {
			data := []byte("reused")
			_, err := group.Propose(data, nil)
			group.replica.stepProposals()
			copy(data, "change")
			return err == nil
		})
		return isProposed
	})
	c.waitForEntry(testGroup, "reused", c.nodes...)
}

// If the new voter joined beside the lost one, the loss of its disk would leave two of four voters.
func TestLostVoterLeavesBeforeItsReplacementIsPromoted(t *testing.T) {
	c := startCluster(t, 3)
	c.commit(testGroup, "before")
	leader, _, wiped := c.waitForRoles()
	wiped.replaceDisk()
	c.reconfigure(testGroup, c.nodes...)
	c.commit(testGroup, "after")
	leader.checkReplica(func(r *replica) bool {
		for _, actual := range r.store.memberships {
			if voters := actual.listPeers(false); len(voters) > len(c.nodes) {
				t.Errorf("index=%d has voters=%v, expected at most %d", actual.Index, voters, len(c.nodes))
			}
		}
		return true
	})
}

func TestPurgeLeavesNoCompactedEntryInAnyFile(t *testing.T) {
	c := startCluster(t, 3)
	const compactedGroup, secret = testGroup + 1, "4111111111111111"
	c.createGroup(compactedGroup, c.nodes...)
	c.commit(testGroup, "live")
	for number := range 30 { // Some segments become spares, and the newest has the end of an older one.
		c.commit(compactedGroup, fmt.Sprint(number, strings.Repeat(secret, 500)))
	}
	lastIndex := c.commit(compactedGroup, "last")
	c.waitForEntry(compactedGroup, "last", c.nodes...)
	for _, node := range c.nodes {
		node.getMachine(compactedGroup).compact()
		c.waitUntil("the log is compacted", func() bool { return node.getGroup(compactedGroup).Status().SnapshotIndex >= lastIndex })
		if err := node.host.Load().PurgeLog(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	c.commit(testGroup, "later")
	for _, node := range c.nodes {
		node.stop()
		names, _ := node.disk.ListFiles()
		for _, name := range names {
			file, _ := node.disk.OpenFile(name)
			if data, _ := wal.ReadFile(file); !strings.HasSuffix(name, snapshotSuffix) && strings.Contains(string(data), secret) {
				t.Errorf("file=%s of node=%s has a compacted entry", name, node.peer.ID)
			}
		}
	}
	for _, node := range c.nodes {
		node.start()
	}
	c.waitForEntry(testGroup, "live", c.nodes...)
	c.waitForEntry(testGroup, "later", c.nodes...)
}
