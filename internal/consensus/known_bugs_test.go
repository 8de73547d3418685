package consensus

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/knownbugtest"
)

// Both running nodes have intact disks and stamp files. They see what they see in
// TestRevertedStampFileDoesNotAdmitAnOldDisk, where an election would lose an acknowledged entry.
func TestMajorityThatRestartsTogetherNeedsNoOperator(t *testing.T) {
	c := startCluster(t, 3)
	c.commit(testGroup, "before")
	c.waitForEntry(testGroup, "before", c.nodes...)
	for _, node := range c.nodes {
		node.stop()
	}
	missingNode, restartedNodes := c.nodes[0], c.nodes[1:]
	for _, node := range restartedNodes {
		node.start()
	}
	restartedNodes[0].waitForNextPoll(restartedNodes[1])
	restartedNodes[1].waitForNextPoll(restartedNodes[0])
	var violation error
	c.waitUntil("the group commits, or each replica has only the missing voter left to wait for", func() bool {
		if c.tryCommit(testGroup, "after") != 0 {
			violation = nil
			return true
		}
		violation = fmt.Errorf("2 of 3 intact voters run, but wait for node=%s", missingNode.peer.ID)
		return !slices.ContainsFunc(restartedNodes, func(node *testNode) bool {
			return !node.checkReplica(func(r *replica) bool {
				return r.hasVoterReport() && r.rejoin.isUnreachable[missingNode.peer.ID] && !r.isProvenIntact()
			})
		})
	})
	missingNode.declareLost()
	c.commit(testGroup, "after the declaration")
	c.waitForEntry(testGroup, "before", restartedNodes...)
	knownbugtest.ExpectFailure(t, "restart_waits_for_missing_node", violation)
}

func TestDeclaringANodeLostBesideAnOldDiskLosesNoEntry(t *testing.T) {
	c := startCluster(t, 3)
	intact, rolledBack := rollBackWithoutWitness(c)
	c.mayDiverge.Store(true)
	intact.declareLost()
	c.commit(testGroup, "after")
	c.waitForEntry(testGroup, "after", rolledBack)
	var violation error
	if entries := rolledBack.getMachine(testGroup).listEntries(); !slices.Contains(entries, "acknowledged") {
		violation = fmt.Errorf(`the group continues with entries=%q, which lack "acknowledged"`, entries)
	}
	knownbugtest.ExpectFailure(t, "declare_lost_beside_old_disk", violation)
}

// The last two nodes are stopped during the commit, so they have not seen the later state of the old disks.
func TestTwoOldDisksBesideADownVoterLoseNoEntry(t *testing.T) {
	c := startFiveVoters(t)
	rolledBack, lagging := c.nodes[1:3], c.nodes[3:]
	stopNodes(lagging...)
	firstDisk, secondDisk := rolledBack[0].disk.CloneAfterPowerLoss(c.random), rolledBack[1].disk.CloneAfterPowerLoss(c.random)
	c.commit(testGroup, "acknowledged")
	stopNodes(c.nodes[:3]...)
	c.mayDiverge.Store(true)
	rolledBack[0].disk, rolledBack[1].disk = firstDisk, secondDisk
	startNodes(lagging...)
	clearStamps(lagging...)
	for _, node := range rolledBack {
		node.reboot()
	}
	c.commit(testGroup, "after")
	c.waitForEntry(testGroup, "after", lagging[0])
	var violation error
	if entries := lagging[0].getMachine(testGroup).listEntries(); !slices.Contains(entries, "acknowledged") {
		violation = fmt.Errorf(`the group continues with entries=%q, which lack "acknowledged"`, entries)
	}
	knownbugtest.ExpectFailure(t, "two_old_disks_beside_down_voter", violation)
}

// A test cannot copy a replica's memory. It ends the rejoins of the old disk and of the lagging node, which gives the
// state of processes that have never stopped.
func TestVMThatIsRevertedWithItsMemoryLosesNoEntry(t *testing.T) {
	c := startCluster(t, 3)
	intact, reverted := rollBackWithoutWitness(c)
	c.mayDiverge.Store(true)
	for _, node := range c.nodes {
		if node != intact {
			node.checkReplica(func(r *replica) bool {
				r.rejoin.isWaiting = false
				r.completeRejoin()
				return true
			})
		}
	}
	c.commit(testGroup, "after")
	c.waitForEntry(testGroup, "after", reverted)
	var violation error
	if entries := reverted.getMachine(testGroup).listEntries(); !slices.Contains(entries, "acknowledged") {
		violation = fmt.Errorf(`the group continues with entries=%q, which lack "acknowledged"`, entries)
	}
	knownbugtest.ExpectFailure(t, "vm_reverted_with_memory", violation)
}

func TestMajorityWithoutAZoneWitnessCommitsAfterAChangeOfTheFailedVoters(t *testing.T) {
	c := startFiveVoters(t)
	returning, suspending, witnesses := c.nodes[:2], c.nodes[2], c.nodes[3:]
	for _, node := range returning {
		c.partitionNode(node, c.nodes[2:]...)
	}
	suspending.waitForSuspension(witnesses...)
	stopNodes(witnesses...)
	c.network.Heal()
	violation := fmt.Errorf("3 of 5 voters run, but node=%s waits for a witness of its suspension", suspending.peer.ID)
	knownbugtest.ExpectFailure(t, "zone_swap_stalls_majority", c.checkCommit("after", violation))
}

// The zone witness is silent only until the first zone returns. No node restarts before the check.
func TestMajorityCommitsAfterAZoneSwapWhileTheZoneWitnessWasSilent(t *testing.T) {
	c := isolateFirstZone(t)
	firstZone, survivor, secondZone, zoneWitness := c.nodes[:2], c.nodes[2], c.nodes[3:5], c.nodes[5]
	c.partitionNode(zoneWitness, c.nodes[2:5]...)
	c.waitUntil("only the second zone witnesses the suspension", func() bool {
		return survivor.checkReplica(func(r *replica) bool {
			current := r.store.state.Suspension
			return current != nil && r.suspensionPhase == suspensionAnnounced && r.host.isPeerSilent(zoneWitness.peer.ID) &&
				len(current.Witnesses) == suspendedVoterCount && containsAllNodes(current.Voters, listPeers(firstZone...))
		})
	})
	stopNodes(secondZone...)
	c.network.Heal()
	violation := c.checkCommit("after the swap",
		fmt.Errorf("two zones run, but node=%s waits for a witness in the failed zone", survivor.peer.ID))
	startNodes(secondZone...)
	c.commit(testGroup, "after the outage")
	knownbugtest.ExpectFailure(t, "zone_swap_stalls_majority", violation)
}

// Without the restart of the witness, this is TestRebootsBesideTwoSilentVotersNeedNoOperator.
func TestWitnessRestartDuringARebootBesideTwoSilentVotersNeedsNoOperator(t *testing.T) {
	c := startFiveVoters(t)
	silent, rebooted, witnesses := c.nodes[:2], c.nodes[2], c.nodes[3:]
	stopNodes(silent...)
	rebooted.waitForSuspension(witnesses...)
	stopNodes(rebooted, witnesses[0])
	witnesses[0].start()
	rebooted.reboot()
	c.waitUntil("both witnesses have reported", func() bool {
		return rebooted.checkReplica(func(r *replica) bool { return len(r.rejoin.reports) == 2 || !r.rejoin.isWaiting })
	})
	violation := c.checkCommit("after the reboot",
		fmt.Errorf("3 of 5 intact voters run, but node=%s waits for the silent voters", rebooted.peer.ID))
	startNodes(silent...)
	c.commit(testGroup, "after the outage")
	knownbugtest.ExpectFailure(t, "restart_waits_for_missing_node", violation)
}

// checkCommit returns timeoutErr unless testGroup acknowledges data within several election timeouts.
func (c *testCluster) checkCommit(data string, timeoutErr error) error {
	for deadline := time.Now().Add(8 * testElectionTimeout); time.Now().Before(deadline); {
		if time.Sleep(10 * time.Millisecond); c.tryCommit(testGroup, data) != 0 {
			return nil
		}
	}
	return timeoutErr
}

// Another program takes all space that the nodes free, so every write fails.
func TestGroupCommitsWhileMostDisksStayFull(t *testing.T) {
	c := startCluster(t, 3)
	c.commit(testGroup, "before")
	for _, node := range c.nodes[1:] {
		node.disk.SetErrors(syscall.ENOSPC, nil)
	}
	violation := c.checkCommit("while full",
		errors.New("all nodes run, but the group commits nothing until an operator frees space"))
	c.nodes[1].disk.SetErrors(nil, nil)
	c.commit(testGroup, "after")
	c.waitForEntry(testGroup, "before", c.nodes[:2]...)
	knownbugtest.ExpectFailure(t, "full_disks_need_operator", violation)
}
