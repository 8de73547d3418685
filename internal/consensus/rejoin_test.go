package consensus

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

func (n *testNode) waitForObservation(of *testNode, description string, isSatisfied func(*observation) bool) {
	n.cluster.t.Helper()
	store := n.host.Load().evidence
	n.cluster.waitUntil(description, func() bool {
		store.mutex.Lock()
		defer store.mutex.Unlock()
		return isSatisfied(store.getObservationLocked(of.peer.ID))
	})
}

func (n *testNode) waitForNextPoll(of *testNode) {
	startTime := time.Now()
	n.waitForObservation(of, "a poll is answered", func(o *observation) bool { return o.polledAt.After(startTime) })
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
	c.waitUntil("the replica names the voter that it waits for", func() bool {
		return slices.Equal(rolledBack.getGroup(testGroup).Status().AwaitedVoters, []model.Peer{intact.peer})
	})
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

func TestNodeOutsideTheGroupDetectsRollback(t *testing.T) {
	c := startCluster(t, 4)
	c.commit(testGroup, "before")
	rolledBack, witness := c.nodes[1], c.nodes[3]
	oldDisk := rolledBack.disk.CloneAfterPowerLoss(c.random)
	c.commit(testGroup, "acknowledged")
	c.waitForEntry(testGroup, "acknowledged", rolledBack)
	witness.waitForNextPoll(rolledBack)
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
		witness.waitForNextPoll(restartedNode)
		witness.waitForObservation(restartedNode, "the lost voter is fenced", func(o *observation) bool {
			return slices.Contains(o.fencedNodes, lostNode.peer.ID)
		})
		restartedNode.stop()
		witness.waitForObservation(restartedNode, "the exit is seen", (*observation).isDown)
		restartedNode.start()
		c.commit(testGroup, "after")
	}
}

func TestLossOfAVoterDuringARestartNeedsNoOperator(t *testing.T) {
	c := startCluster(t, 3)
	lostNode, restartedNode, witness := c.waitForRoles()
	witness.waitForNextPoll(restartedNode)
	restartedNode.stop()
	witness.waitForObservation(restartedNode, "the witness has the reports", func(o *observation) bool {
		return o.evidence[lostNode.peer.ID] != nil
	})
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

func TestExitEvidenceNeedsUninterruptedObservation(t *testing.T) {
	const node, fenced, oldBoot, newBoot = 1, 2, 10, 11
	for _, testCase := range []struct {
		name               string
		answerAge, downAge time.Duration
		laterBoots         []uint64
		isExpected         bool
	}{
		{"restart", 0, 0, []uint64{newBoot}, true},
		{"exit after the end of the fence", fenceDuration, 0, []uint64{newBoot}, false},
		{"timeout before the refusal", 2 * maxObservationGap, 0, []uint64{newBoot}, false},
		{"unreachable while down", 0, 2 * maxObservationGap, []uint64{newBoot}, false},
		{"closed connection of a running node", 0, 0, []uint64{oldBoot, newBoot}, false},
		{"second restart", 0, 0, []uint64{newBoot, newBoot + 1}, false},
	} {
		store := newEvidenceStore()
		response := &pollResponse{Stamp: stamp{BootID: oldBoot}, FencedNodes: []model.NodeID{fenced}}
		store.recordAnswer(node, time.Now().Add(-testCase.answerAge), response)
		store.recordExit(node)
		store.observations[node].lastDownTime = time.Now().Add(-testCase.downAge)
		var evidence exitEvidence
		for _, bootID := range testCase.laterBoots {
			evidence, _ = store.recordBoot(node, stamp{BootID: bootID})
		}
		if _, exists := evidence[fenced]; exists != testCase.isExpected {
			t.Errorf("%s: has_evidence=%t, expected %t", testCase.name, exists, testCase.isExpected)
		}
	}
}

// A firewall that resets the connections of the lagging node makes it see an exit, while the other two still commit.
func TestEvidenceOfAFalseExitDoesNotAdmitAnOldDisk(t *testing.T) {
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
			var current stamp
			for range testCase.startCount {
				rolledBack.stop()
				rolledBack.start()
				c.waitUntil("the boot is durable", func() bool {
					current = rolledBack.host.Load().witness.getStamp()
					return current.Position != 0
				})
			}
			lagging.stop() // Its stalled connections would deliver stamps that a reset discards.
			lagging.start()
			clearStamps(lagging)
			lagging.host.Load().evidence.addReceived(exitEvidence{intact.peer.ID: nil})
			c.network.Heal()
			rolledBack.waitForNextPoll(lagging)
			store := lagging.host.Load().evidence
			store.mutex.Lock()
			nodeObservation := store.getObservationLocked(rolledBack.peer.ID)
			nodeObservation.evidence, nodeObservation.exitedBoot = exitEvidence{intact.peer.ID: nil}, 1
			nodeObservation.nextBootID = current.BootID
			store.mutex.Unlock()
			rolledBack.waitForNextPoll(lagging)
			c.expectNoCommit()
			c.requireRecovery(intact, rolledBack)
		})
	}
}
