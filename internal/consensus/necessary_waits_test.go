package consensus

import (
	"slices"
	"testing"
)

// Each test reaches a wait of known_bugs_test.go, ends it by hand, and shows that the group then loses an acknowledged
// entry with one old disk. The journal files of those bugs have the arguments.

// restartFromOldDisk gives the stopped node a new address, which witnesses reach although they were cut off from it.
func (n *testNode) restartFromOldDisk(restoreDisk func(), witnesses ...*testNode) {
	c := n.cluster
	n.peer.Address = c.network.AddProxy(c.t, func() string { return n.listenAddress.Load().(string) })
	for _, witness := range witnesses {
		c.waitUntil("the old address is unreachable", func() bool {
			return witness.checkReplica(func(r *replica) bool { return r.host.isPeerSilent(n.peer.ID) })
		})
	}
	c.newAddresses.Store(n.peer.ID, n.peer.Address)
	clearStamps(witnesses...) // The disk can be a copy from just before the last stamp.
	c.mayDiverge.Store(true)
	c.leaderTerms.Clear() // The disk has forgotten its terms too.
	restoreDisk()
	n.reboot()
}

func (c *testCluster) expectLostEntry(data string, survivor *testNode) {
	c.t.Helper()
	c.commit(testGroup, "after")
	c.waitForEntry(testGroup, "after", survivor)
	if entries := survivor.getMachine(testGroup).listEntries(); slices.Contains(entries, data) {
		c.t.Errorf("entries=%q have data=%q, so the history is no counterexample", entries, data)
	}
}

// The rebooted replica gets the reports of TestWitnessRestartDuringARebootBesideTwoSilentVotersNeedsNoOperator, but the
// witness has released the suspension before its restart.
func TestRejoinWithoutARestartedWitnessWouldLoseAnEntry(t *testing.T) {
	c := startFiveVoters(t)
	silent, rolledBack, restarted, cutOff := c.nodes[:2], c.nodes[2], c.nodes[3], c.nodes[4]
	stopNodes(silent...)
	rolledBack.waitForSuspension(restarted, cutOff)
	oldDisk := rolledBack.disk.CloneAfterPowerLoss(c.random)
	c.partitionNode(cutOff, c.nodes[:3]...)
	startNodes(silent...)
	for _, node := range silent {
		node.waitForRejoin()
	}
	c.waitUntil("the suspension is released", func() bool {
		return rolledBack.checkReplica(func(r *replica) bool { return r.store.state.Suspension == nil })
	})
	restarted.stop()
	c.commit(testGroup, "acknowledged")
	stopNodes(c.nodes[:3]...)
	restarted.start()
	rolledBack.restartFromOldDisk(func() { rolledBack.disk = oldDisk }, restarted, cutOff)
	c.waitUntil("one witness confirms the suspension, and the other has none", func() bool {
		return rolledBack.checkReplica(func(r *replica) bool {
			restartedReport, hasReported := r.rejoin.reports[restarted.peer.ID]
			return hasReported && restartedReport.HeldSuspension == suspensionID{} &&
				r.rejoin.reports[cutOff.peer.ID].HeldSuspension == r.store.state.Suspension.ID
		})
	})
	c.expectNoCommit()
	rolledBack.checkReplica(func(r *replica) bool {
		r.rejoin.suspendedVoters = r.store.state.Suspension.Voters
		return true
	})
	c.expectLostEntry("acknowledged", cutOff)
}

// It continues the history of TestMajorityCommitsAfterAZoneSwapWhileTheZoneWitnessWasSilent.
func TestReleaseByALateZoneWitnessWouldLoseAnEntry(t *testing.T) {
	c := isolateFirstZone(t)
	firstZone, rolledBack, secondZone, zoneWitness := c.nodes[:2], c.nodes[2], c.nodes[3:5], c.nodes[5]
	otherNodes := []*testNode{firstZone[0], firstZone[1], rolledBack, zoneWitness}
	c.partitionNode(zoneWitness, c.nodes[2:5]...)
	c.waitUntil("only the second zone witnesses the suspension", func() bool {
		return rolledBack.checkReplica(func(r *replica) bool {
			current := r.store.state.Suspension
			return current != nil && r.host.isPeerSilent(zoneWitness.peer.ID) && len(current.Witnesses) == suspendedVoterCount
		})
	})
	rolledBack.waitForSuspension(secondZone...)
	oldDisk := rolledBack.disk.CloneAfterPowerLoss(c.random)
	rolledBack.checkReplica(func(*replica) bool { // It blocks the event loop, which thus sends no release during the swap.
		c.network.Heal()
		for _, witness := range secondZone {
			c.partitionNode(witness, otherNodes...)
		}
		return true
	})
	c.expectNoCommit()
	rolledBack.checkReplica(func(r *replica) bool {
		r.endSuspension(r.store.state.Suspension)
		return true
	})
	c.commit(testGroup, "acknowledged")
	stopNodes(otherNodes...)
	rolledBack.restartFromOldDisk(func() { rolledBack.disk = oldDisk }, secondZone...)
	c.expectLostEntry("acknowledged", secondZone[0])
}
