package consensus

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

// waitForNextPoll returns once n has the current stamp of peer, and its answer about the boots of n.
func (n *testNode) waitForNextPoll(peer *testNode) {
	n.cluster.t.Helper()
	n.cluster.waitUntil("a poll is answered", func() bool {
		return n.host.Load().pollPeer(n.cluster.t.Context(), peer.peer) == pollInterval
	})
}

func (n *testNode) waitForDurableBoot() {
	n.cluster.t.Helper()
	n.cluster.waitUntil("the boot is durable", func() bool { return n.host.Load().witness.getStamp().Position != 0 })
}

func (n *testNode) waitForAwaitedVoter(voter *testNode) {
	n.cluster.t.Helper()
	n.cluster.waitUntil("the replica names the voter that it waits for", func() bool {
		return slices.Equal(n.getGroup(testGroup).Status().AwaitedVoters, []model.Peer{voter.peer})
	})
}

// waitForStamp returns once n has received the current stamp of peer, without a poll by the test.
func (n *testNode) waitForStamp(peer *testNode) {
	n.cluster.t.Helper()
	expected, witness := peer.host.Load().witness.getStamp(), n.host.Load().witness
	n.cluster.waitUntil("the witness has the stamp", func() bool {
		witness.mutex.Lock()
		defer witness.mutex.Unlock()
		actual := witness.stamps[peer.peer.ID]
		return actual.BootID == expected.BootID && actual.Position >= expected.Position
	})
}

// rollBackWithoutWitness leaves the rolled-back and the lagging replica running, and the only one with the entry
// "acknowledged" stopped.
func rollBackWithoutWitness(c *testCluster) (intact, rolledBack *testNode) {
	intact, rolledBack, lagging := commitThenRollBack(c)
	intact.stop()
	lagging.stop()
	c.network.Heal()
	lagging.start()
	clearStamps(lagging)
	rolledBack.start()
	rolledBack.waitForAwaitedVoter(intact)
	return intact, rolledBack
}

func TestUnwitnessedRollbackWaitsForTheMissingVoter(t *testing.T) {
	c := startCluster(t, 3)
	intact, rolledBack := rollBackWithoutWitness(c)
	c.expectNoCommit()
	c.requireRecovery(intact, rolledBack)
}

// requireRecovery starts intact, and waits until every node has the entry "acknowledged".
func (c *testCluster) requireRecovery(intact, rolledBack *testNode) {
	intact.start()
	c.waitUntil("the group commits", func() bool {
		if rolledBack.host.Load().ctx.Err() != nil { // The intact node had saved a newer stamp.
			rolledBack.replaceDisk()
		}
		return c.tryCommit(testGroup, "after") != 0
	})
	c.reconfigure(testGroup, c.nodes...)
	c.waitForEntry(testGroup, "acknowledged", c.nodes...)
}

func TestVoterWronglyDeclaredLostStopsAndKeepsItsDisk(t *testing.T) {
	c := startCluster(t, 3)
	intact, _ := rollBackWithoutWitness(c)
	c.mayDiverge.Store(true)
	intact.declareLost()
	c.commit(testGroup, "after")
	host, err := intact.open()
	if err != nil {
		t.Fatal(err)
	}
	clear(host.witness.stamps)
	host.stores[testGroup].state.Commit = host.stores[testGroup].getLastIndex()
	host.Start()
	intact.host.Store(host)
	if err := intact.waitForFatal(); !errors.Is(err, ErrDiverged) {
		t.Fatalf("fatal error=%v, expected %v", err, ErrDiverged)
	}
	c.commit(testGroup, "last")
}

func TestRetiredWitnessStopsNoNodeThatContinuedWithoutIt(t *testing.T) {
	c := startCluster(t, 3)
	intact, rolledBack := rollBackWithoutWitness(c)
	c.mayDiverge.Store(true)
	intact.declareLost()
	c.commit(testGroup, "after")
	host := rolledBack.host.Load()
	forgottenStamp := stamp{BootNumber: host.witness.getStamp().BootNumber + 1, BootID: 1, Position: 1}
	if _, err := host.handleVerify(t.Context(), intact.peer, wire.Marshal(forgottenStamp)); err != nil {
		t.Fatalf("the stamp of a retired node gave error=%v", err)
	}
	c.commit(testGroup, "last")
}

func TestNodeOutsideTheGroupDetectsRollback(t *testing.T) {
	c := startCluster(t, 4)
	c.commit(testGroup, "before")
	rolledBack, witness := c.nodes[1], c.nodes[3]
	oldDisk := rolledBack.disk.CloneAfterPowerLoss(c.random)
	c.commit(testGroup, "acknowledged")
	c.waitForEntry(testGroup, "acknowledged", rolledBack)
	witness.waitForStamp(rolledBack)
	for _, node := range c.nodes[:3] {
		node.stop()
	}
	rolledBack.disk = oldDisk
	rolledBack.start()
	if err := rolledBack.waitForFatal(); !errors.Is(err, ErrStaleDisk) {
		t.Fatalf("fatal error=%v, expected %v", err, ErrStaleDisk)
	}
}

func TestRestartsAfterTheLossOfAVoterNeedNoOperator(t *testing.T) {
	c := startCluster(t, 3)
	c.commit(testGroup, "before")
	c.waitForEntry(testGroup, "before", c.nodes...)
	lostNode, first, second := c.waitForRoles()
	c.partitionNode(lostNode, first, second)
	for _, pair := range [][2]*testNode{{first, second}, {second, first}, {first, second}} {
		restartedNode, witness := pair[0], pair[1]
		witness.waitForStamp(restartedNode)
		restartedNode.stop()
		restartedNode.start()
		c.commit(testGroup, "after")
	}
}

func TestLossOfAVoterDuringARestartNeedsNoOperator(t *testing.T) {
	c := startCluster(t, 3)
	c.commit(testGroup, "before")
	c.waitForEntry(testGroup, "before", c.nodes...)
	lostNode, restartedNode, witness := c.waitForRoles()
	witness.waitForStamp(restartedNode)
	restartedNode.stop()
	c.commit(testGroup, "during the restart")
	lostNode.stop()
	restartedNode.start()
	c.commit(testGroup, "after")
	c.waitForEntry(testGroup, "during the restart", restartedNode)
}

func TestRestartedNodeReplacesALostVoterWithoutOperator(t *testing.T) {
	c := startCluster(t, 4)
	c.commit(testGroup, "before")
	c.nodes[3].stop()
	c.nodes[3].start()
	c.partitionNode(c.nodes[0], c.nodes[1:]...)
	c.nodes[0].stop()
	c.reconfigure(testGroup, c.nodes[1:]...)
	c.waitForEntry(testGroup, "before", c.nodes[3])
}

// The kernel frees the memory of a killed process before it closes its sockets. Here no peer ever sees them close.
func TestSlowExitAfterTheLossOfAVoterNeedsNoOperator(t *testing.T) {
	for _, unfinishedRejoinCount := range []int{0, 2} {
		t.Run(fmt.Sprint("unfinished_rejoin_count=", unfinishedRejoinCount), func(t *testing.T) {
			c := startCluster(t, 3)
			lostNode, restartedNode, witness := c.waitForRoles()
			c.partitionNode(lostNode, restartedNode, witness)
			lostNode.stop()
			c.commit(testGroup, "before")
			c.partitionNode(restartedNode, witness)
			c.waitUntil("a poll times out", func() bool {
				return witness.host.Load().pollPeer(t.Context(), restartedNode.peer) == pollRetryInterval
			})
			restartedNode.stop()
			for range unfinishedRejoinCount {
				restartedNode.start()
				restartedNode.waitForDurableBoot()
				restartedNode.stop()
			}
			restartedNode.start()
			c.network.Heal()
			c.commit(testGroup, "after")
			c.waitForEntry(testGroup, "before", restartedNode, witness)
		})
	}
}

// The stamp file of the original machine matches the original directory, whatever a copy has acknowledged elsewhere.
func TestStaleStampFileDoesNotAdmitAnOldDisk(t *testing.T) {
	c := startCluster(t, 3)
	c.commit(testGroup, "before")
	c.waitForEntry(testGroup, "before", c.nodes...)
	intact, rolledBack, lagging := c.waitForRoles()
	lagging.stop()
	rolledBack.stop()
	originalDisk, originalStampDirectory := rolledBack.disk.CloneAfterPowerLoss(c.random), c.stampDirectory
	c.stampDirectory = t.TempDir()
	rolledBack.start()
	rolledBack.checkReplica(func(r *replica) bool { // The copy proceeds without contact with the lagging node.
		r.receiveReport(lagging.peer.ID, report{}, nil)
		return true
	})
	c.commit(testGroup, "acknowledged")
	intact.stop()
	rolledBack.stop()
	rolledBack.disk, c.stampDirectory = originalDisk, originalStampDirectory
	lagging.start()
	for range 2 { // The lagging node has witnessed the boot before the second start.
		rolledBack.stop()
		rolledBack.start()
		rolledBack.waitForNextPoll(lagging)
		rolledBack.waitForAwaitedVoter(intact)
		lagging.checkReplica(func(r *replica) bool { // Only the rolled-back replica prevents an election.
			r.receiveReport(intact.peer.ID, report{}, nil)
			return true
		})
		c.expectNoCommit()
	}
	c.requireRecovery(intact, rolledBack)
}

// A virtual machine is reverted to a snapshot that includes its memory, and so the stamp file. The lagging node was
// stopped throughout, so only the lack of a peer that has kept running prevents an election.
func TestRevertedStampFileDoesNotAdmitAnOldDisk(t *testing.T) {
	c := startCluster(t, 3)
	c.commit(testGroup, "before")
	c.waitForEntry(testGroup, "before", c.nodes...)
	intact, reverted, lagging := c.waitForRoles()
	intact.waitForStamp(reverted)
	lagging.stop()
	reverted.stop()
	oldDisk := reverted.disk.CloneAfterPowerLoss(c.random)
	oldStampFile, err := os.ReadFile(reverted.getStampPath())
	if err != nil {
		t.Fatal(err)
	}
	reverted.start()
	c.commit(testGroup, "acknowledged")
	intact.stop()
	reverted.stop()
	reverted.disk = oldDisk
	if err := os.WriteFile(reverted.getStampPath(), oldStampFile, 0o600); err != nil {
		t.Fatal(err)
	}
	lagging.start()
	reverted.start()
	reverted.waitForNextPoll(lagging)
	lagging.waitForNextPoll(reverted)
	c.expectNoCommit()
	c.requireRecovery(intact, reverted)
}

// The lagging node has run since the first boot of the rolled-back node, but was cut off during the commit.
func TestWitnessWithAnOldStampDoesNotAdmitAnOldDisk(t *testing.T) {
	for _, testCase := range []struct {
		startCount  int
		hasRebooted bool
	}{{1, false}, {2, false}, {1, true}} {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			c := startCluster(t, 3)
			intact, rolledBack, lagging := commitThenRollBack(c)
			intact.stop()
			if testCase.hasRebooted {
				if err := os.Remove(rolledBack.getStampPath()); err != nil {
					t.Fatal(err)
				}
			}
			for range testCase.startCount {
				rolledBack.stop()
				rolledBack.start()
				rolledBack.waitForDurableBoot()
			}
			lagging.stop() // Its stalled connections would deliver stamps that a reset discards.
			lagging.start()
			clearStamps(lagging)
			lagging.checkReplica(func(r *replica) bool { // It behaves as if it had not restarted.
				r.receiveReport(intact.peer.ID, report{}, nil)
				r.host.witness.mutex.Lock()
				defer r.host.witness.mutex.Unlock()
				r.host.witness.firstBoots[rolledBack.peer.ID] = 1
				return true
			})
			c.network.Heal()
			rolledBack.waitForNextPoll(lagging)
			c.expectNoCommit()
			c.requireRecovery(intact, rolledBack)
		})
	}
}

// A node outside the group has run throughout without contact with the copy, so it verifies the original. The lagging
// voter crashes right after its report to the copy.
func TestOriginalDirectoryIsRejectedAfterItsCopyHasRun(t *testing.T) {
	c := startCluster(t, 4)
	c.commit(testGroup, "before")
	c.waitForEntry(testGroup, "before", c.nodes[:3]...)
	intact, copied, lagging := c.waitForRoles()
	nonVoter := c.nodes[3]
	nonVoter.waitForStamp(copied)
	copied.stop()
	originalDisk, originalStampDirectory := copied.disk.CloneAfterPowerLoss(c.random), c.stampDirectory
	witness := nonVoter.host.Load().witness
	witness.mutex.Lock()
	originalStamp := witness.stamps[copied.peer.ID]
	witness.mutex.Unlock()

	c.stampDirectory = t.TempDir()
	copied.start()
	c.waitUntil("the copy has both reports", func() bool {
		return copied.checkReplica(func(r *replica) bool { return !r.rejoin.isWaiting })
	})
	lagging.stop()
	c.commit(testGroup, "acknowledged")
	intact.stop()
	copied.stop()

	c.waitUntil("the copy is unreachable", func() bool {
		return nonVoter.host.Load().pollPeer(t.Context(), copied.peer) == pollRetryInterval
	})
	witness.mutex.Lock()
	witness.stamps[copied.peer.ID] = originalStamp
	witness.mutex.Unlock()
	copied.disk, c.stampDirectory = originalDisk, originalStampDirectory
	copied.start()
	c.waitUntil("the original has a valid stamp file and a witness", func() bool {
		return copied.checkReplica((*replica).isProvenIntact)
	})
	isWaiting := copied.checkReplica(func(r *replica) bool {
		r.receiveReport(intact.peer.ID, report{}, os.ErrDeadlineExceeded)
		r.receiveReport(lagging.peer.ID, report{}, os.ErrDeadlineExceeded)
		return r.rejoin.isWaiting
	})
	if !isWaiting {
		t.Error("the original has rejoined without the report of any voter")
	}
	lagging.start()
	if err := copied.waitForFatal(); !errors.Is(err, ErrStaleDisk) {
		t.Fatalf("fatal error=%v, expected %v", err, ErrStaleDisk)
	}
	copied.replaceDisk()
	intact.start()
	c.waitForEntry(testGroup, "acknowledged", intact, lagging)
}

// The voters that saved the stamp of the copy have been replaced, and the reachable new one never had contact with it.
func TestOriginalDirectoryWaitsForVotersThatJoinedBesideItsCopy(t *testing.T) {
	c := startCluster(t, 5)
	c.commit(testGroup, "before")
	c.waitForEntry(testGroup, "before", c.nodes[:3]...)
	copied, intact, lagging := c.nodes[0], c.nodes[3], c.nodes[4]
	copied.stop()
	originalDisk, originalStampDirectory := copied.disk.CloneAfterPowerLoss(c.random), c.stampDirectory
	c.stampDirectory = t.TempDir()
	copied.start()
	c.reconfigure(testGroup, copied, intact, lagging)
	c.commit(testGroup, "moved")
	c.waitForEntry(testGroup, "moved", copied, intact, lagging)
	for _, replaced := range c.nodes[1:3] {
		replaced.stop()
		replaced.declareLost()
	}
	c.partitionNode(lagging, copied, intact)
	c.commit(testGroup, "acknowledged")
	intact.stop()
	copied.stop()

	// A new address keeps the stalled messages of the copy from arriving.
	copied.peer.Address = c.network.AddProxy(t, func() string { return copied.listenAddress.Load().(string) })
	copied.disk, c.stampDirectory = originalDisk, originalStampDirectory
	clearStamps(lagging)
	lagging.checkReplica(func(r *replica) bool {
		r.getRemote(1).peer = copied.peer
		r.host.witness.mutex.Lock()
		defer r.host.witness.mutex.Unlock()
		r.host.witness.firstBoots[copied.peer.ID] = 1
		return true
	})
	copied.start()
	copied.waitForNextPoll(lagging)
	c.expectNoCommit()
	copied.waitForAwaitedVoter(intact)
}

func TestCopiedClusterStopsWithoutDiscardingEitherDisk(t *testing.T) {
	c := startCluster(t, 3)
	c.commit(testGroup, "before")
	original, copied := c.nodes[0], c.nodes[1]
	original.waitForStamp(copied)
	copied.stop()
	// The copy of this node has run beside a copy of the original, and the original beside the original of this one.
	setForeignStamp := func(host *Host, peer *testNode) {
		host.witness.mutex.Lock()
		defer host.witness.mutex.Unlock()
		host.witness.stamps[peer.peer.ID] = stamp{BootNumber: 9, BootID: 1, Position: 1}
	}
	for _, isCaller := range []bool{true, false} {
		c.network.Cut(original.peer.Address, copied.peer.Address)
		c.network.Cut(copied.peer.Address, original.peer.Address)
		copied.start()
		originalHost, copiedHost := original.host.Load(), copied.host.Load()
		setForeignStamp(originalHost, copied)
		setForeignStamp(copiedHost, original)
		if isCaller {
			c.network.Heal()
		} else {
			request := verifyRequest{originalHost.witness.getPeerStamp(copied.peer.ID), originalHost.witness.boots,
				time.Since(originalHost.witness.startTime)}
			_, _ = copiedHost.handleVerify(t.Context(), original.peer, wire.Marshal(request)) // It stops the host.
		}
		if err := copied.waitForFatal(); !errors.Is(err, ErrCopiedCluster) {
			t.Fatalf("is_caller=%t: fatal error=%v, expected %v", isCaller, err, ErrCopiedCluster)
		}
		if err := context.Cause(originalHost.ctx); err != nil {
			t.Fatalf("is_caller=%t: the earlier process has stopped: %v", isCaller, err)
		}
		copied.stop()
	}
}

func TestFirstStampComesFromTheAddressOfItsNode(t *testing.T) {
	c := startCluster(t, 3)
	c.commit(testGroup, "before")
	original, newcomer := c.nodes[0], c.nodes[1]
	host := newcomer.host.Load()
	c.network.Cut(original.peer.Address, newcomer.peer.Address)
	c.network.Cut(newcomer.peer.Address, original.peer.Address)
	cloneStamp := stamp{BootNumber: 2, BootID: 1, Position: 1 << 40}
	clearStamps(newcomer)
	if host.witness.recordStamp(original.peer.ID, cloneStamp) {
		t.Fatal("the stamp of a clone was accepted without a verification")
	}
	c.network.Heal()
	newcomer.waitForNextPoll(original)
	if err := context.Cause(original.host.Load().ctx); err != nil {
		t.Fatalf("the original has stopped: %v", err)
	}
}

func TestGroupThatIsNewerThanTheBootNeedsNoMissingVoter(t *testing.T) {
	const olderGroup, newGroup = testGroup + 1, testGroup + 2
	c := startCluster(t, 3)
	c.commit(testGroup, "before")
	for _, node := range c.nodes {
		node.waitForDurableBoot()
		node.stop()
		node.start()
		c.commit(testGroup, "after")
	}
	c.nodes[2].stop()
	for _, node := range c.nodes[:2] {
		host := node.host.Load()
		host.SetFirstNewGroup(newGroup)
		for _, id := range []GroupID{olderGroup, newGroup} {
			if err := host.CreateGroup(id, listPeers(c.nodes...)); err != nil {
				t.Fatal(err)
			}
		}
	}
	c.commit(newGroup, "first")
	for _, node := range c.nodes[:2] { // An earlier boot can have voted in olderGroup.
		if !node.getGroup(olderGroup).Status().IsRejoining {
			t.Errorf("node=%s does not wait for the missing voter of the older group", node.peer.ID)
		}
	}
}
