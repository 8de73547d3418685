package consensus

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"
)

// startFiveVoters returns a cluster whose five nodes are voters of testGroup, and have the entry "before".
func startFiveVoters(t *testing.T) *testCluster {
	c := startCluster(t, 5)
	c.reconfigure(testGroup, c.nodes...)
	c.commit(testGroup, "before")
	c.waitForEntry(testGroup, "before", c.nodes...)
	return c
}

func stopNodes(nodes ...*testNode) {
	for _, node := range nodes {
		node.stop()
	}
}

func startNodes(nodes ...*testNode) {
	for _, node := range nodes {
		node.start()
	}
}

// reboot restarts the node without its stamp file.
func (n *testNode) reboot() {
	n.stop()
	if err := os.RemoveAll(n.getStampPath()); err != nil {
		n.cluster.t.Fatal(err)
	}
	n.start()
}

// waitForSuspension returns once witnesses hold a suspension of the current boot of n.
func (n *testNode) waitForSuspension(witnesses ...*testNode) {
	n.cluster.t.Helper()
	n.cluster.waitUntil("the witnesses hold the suspension", func() bool {
		var id suspensionID
		return n.checkReplica(func(r *replica) bool {
			if current := r.store.state.Suspension; current != nil {
				id = current.ID
			}
			return id.BootNumber != 0 && r.suspensionPhase == suspensionAnnounced
		}) && !slices.ContainsFunc(witnesses, func(witness *testNode) bool {
			return witness.checkReplica(func(*replica) bool {
				return witness.host.Load().getHeldSuspension(replicaKey{n.peer.ID, testGroup}) != id
			})
		})
	})
}

// rollBackOneOfThree commits "acknowledged" on the first three nodes only, and stops the first two. It restarts the third
// from a disk without that entry, whose age the last two nodes cannot tell.
func (c *testCluster) rollBackOneOfThree() {
	rolledBack := c.nodes[2]
	stopNodes(c.nodes[3:]...)
	oldDisk := rolledBack.disk.CloneAfterPowerLoss(c.random)
	c.commit(testGroup, "acknowledged")
	stopNodes(c.nodes[:3]...)
	rolledBack.disk = oldDisk
	startNodes(c.nodes[3:]...)
	rolledBack.reboot()
}

func TestRebootsBesideTwoSilentVotersNeedNoOperator(t *testing.T) {
	c := startFiveVoters(t)
	silent, survivors := c.nodes[:2], c.nodes[2:]
	stopNodes(silent...)
	for _, index := range []int{0, 0, 1} {
		c.commit(testGroup, "during the outage")
		survivors[index].waitForSuspension(slices.Delete(slices.Clone(survivors), index, index+1)...)
		survivors[index].reboot()
	}
	c.commit(testGroup, "after")
	startNodes(silent...)
	c.waitForEntry(testGroup, "after", c.nodes...)
	c.waitUntil("the suspension is released", func() bool {
		return survivors[0].checkReplica(func(r *replica) bool { return r.store.state.Suspension == nil })
	})
	for _, node := range c.nodes {
		node.waitForRejoin()
	}
	stopNodes(survivors[1:]...)
	c.commit(testGroup, "with the returned voters")
}

func TestOldDiskWithAReleasedSuspensionLosesNoEntry(t *testing.T) {
	c := startFiveVoters(t)
	silent, rolledBack, witnesses := c.nodes[:2], c.nodes[2], c.nodes[3:]
	stopNodes(silent...)
	c.commit(testGroup, "during the outage")
	rolledBack.waitForSuspension(witnesses...)
	oldDisk := rolledBack.disk.CloneAfterPowerLoss(c.random)
	startNodes(silent...)
	for _, node := range silent {
		node.waitForRejoin()
	}
	c.waitUntil("the suspension is released", func() bool {
		return rolledBack.checkReplica(func(r *replica) bool { return r.store.state.Suspension == nil })
	})
	for _, witness := range witnesses {
		c.partitionNode(witness, c.nodes[:3]...)
	}
	c.commit(testGroup, "acknowledged")
	stopNodes(c.nodes[:3]...)

	// A new address keeps the stalled messages of the previous boot from arriving.
	rolledBack.peer.Address = c.network.AddProxy(t, func() string { return rolledBack.listenAddress.Load().(string) })
	for _, witness := range witnesses {
		c.waitUntil("the old address is unreachable", func() bool {
			return witness.checkReplica(func(r *replica) bool { return r.host.isPeerSilent(rolledBack.peer.ID) })
		})
	}
	clearStamps(witnesses...)
	rolledBack.disk = oldDisk
	rolledBack.reboot()
	c.waitUntil("both witnesses have reported", func() bool {
		return rolledBack.checkReplica(func(r *replica) bool { return len(r.rejoin.reports) == 2 || !r.rejoin.isWaiting })
	})
	c.expectNoCommit()
	if !rolledBack.checkReplica(func(r *replica) bool { return r.rejoin.isWaiting }) {
		t.Error("the old disk has rejoined on the strength of a released suspension")
	}
}

func TestSuspendedVotersFormNoQuorumBeforeTheRelease(t *testing.T) {
	c := startFiveVoters(t)
	silent, suspending, witnesses := c.nodes[:2], c.nodes[2], c.nodes[3:]
	for _, node := range silent {
		c.partitionNode(node, c.nodes[2:]...)
	}
	suspending.waitForSuspension(witnesses...)
	stopNodes(witnesses...)
	c.network.Heal()
	c.expectNoCommit()
	witnesses[0].start()
	c.commit(testGroup, "after")
	c.waitForEntry(testGroup, "after", c.nodes[:4]...)
}

func TestFourOfFiveVotersThatRebootTogetherNeedNoOperator(t *testing.T) {
	c := startFiveVoters(t)
	stopNodes(c.nodes...)
	for _, node := range c.nodes[1:] {
		node.reboot()
	}
	c.commit(testGroup, "after")
	c.waitForEntry(testGroup, "before", c.nodes[1:]...)
}

// The missing voter can be a leader that has an acknowledgement which the rebooted one has forgotten. It must not complete
// that quorum with a voter that has already reported.
func TestRejoinWithoutOneVoterEndsThatVotersTerm(t *testing.T) {
	c := startFiveVoters(t)
	missing, rebooted, reporters := c.nodes[0], c.nodes[1], c.nodes[2:]
	missingTerm := missing.getGroup(testGroup).Status().Term
	missing.stop()
	rebooted.reboot()
	rebooted.waitForRejoin()
	for _, reporter := range reporters {
		if term := reporter.getGroup(testGroup).Status().Term; term < missingTerm+lostVoterTermGap {
			t.Errorf("node=%s has term=%d, expected at least %d", reporter.peer.ID, term, missingTerm+lostVoterTermGap)
		}
	}
	c.commit(testGroup, "after")
}

func TestDeclaringOneOfFiveVotersLostBesideAnOldDiskLosesNoEntry(t *testing.T) {
	c := startFiveVoters(t)
	c.rollBackOneOfThree()
	c.nodes[0].declareLost()
	c.expectNoCommit()
	c.nodes[1].start()
	c.waitUntil("the group commits", func() bool {
		if rolledBack := c.nodes[2]; rolledBack.host.Load().ctx.Err() != nil { // The intact node had saved a newer stamp.
			rolledBack.replaceDisk()
		}
		return c.tryCommit(testGroup, "after") != 0
	})
	c.waitForEntry(testGroup, "acknowledged", c.nodes[3:]...)
}

func TestCorruptLogBesideADownVoterStopsNoGroupOfFive(t *testing.T) {
	c := startFiveVoters(t)
	corrupt, down := c.nodes[0], c.nodes[1]
	c.corruptEntry(corrupt, c.commit(testGroup, corruptibleData))
	c.commit(testGroup, "later") // A corrupt last batch would count as torn.
	c.waitForEntry(testGroup, "later", corrupt)
	stopNodes(corrupt, down)
	corrupt.corruptEntryHeader(entryIndexOffset) // A peer could restore the data alone.
	if _, err := corrupt.open(); !errors.Is(err, ErrStaleDisk) {
		t.Fatalf("error=%v, expected %v", err, ErrStaleDisk)
	}
	_ = corrupt.transport.Close()
	corrupt.replaceDisk()
	c.commit(testGroup, "after")
	c.reconfigure(testGroup, c.nodes...)
	c.waitForEntry(testGroup, corruptibleData, corrupt)
}

// isolateFirstZone returns six nodes in three zones. The last shares the zone of the third, and is no voter. The third
// has suspended the first two.
func isolateFirstZone(t *testing.T) *testCluster {
	c := startCluster(t, 6)
	firstZone, survivor := c.nodes[:2], c.nodes[2]
	survivor.zonePeer.Store(&c.nodes[5].peer)
	c.reconfigure(testGroup, c.nodes[:5]...)
	c.commit(testGroup, "before")
	c.waitForEntry(testGroup, "before", c.nodes[:5]...)
	for _, node := range firstZone {
		c.partitionNode(node, c.nodes[2:]...)
	}
	survivor.waitForSuspension(c.nodes[3:]...)
	return c
}

func TestOneZoneCanFailAsAnotherReturns(t *testing.T) {
	c := isolateFirstZone(t)
	firstZone, survivor, secondZone := c.nodes[:2], c.nodes[2], c.nodes[3:5]
	survivor.reboot()
	c.commit(testGroup, "without the first zone")
	survivor.waitForSuspension(c.nodes[3:]...)
	stopNodes(secondZone...)
	c.network.Heal()
	c.commit(testGroup, "without the second zone")
	c.waitForEntry(testGroup, "without the first zone", firstZone...)
}

func TestOldDiskWhoseSuspensionOnlyItsZoneHasReleasedLosesNoEntry(t *testing.T) {
	c := isolateFirstZone(t)
	firstZone, rolledBack, secondZone, zoneWitness := c.nodes[:2], c.nodes[2], c.nodes[3:5], c.nodes[5]
	oldDisk, key := rolledBack.disk.CloneAfterPowerLoss(c.random), replicaKey{rolledBack.peer.ID, testGroup}
	var announcement suspendRequest
	secondZone[0].checkReplica(func(r *replica) bool {
		announcement = r.host.witnessedSuspensions[key]
		return true
	})
	stopNodes(secondZone...)
	c.network.Heal()
	c.commit(testGroup, "acknowledged")
	stopNodes(firstZone[0], firstZone[1], rolledBack, zoneWitness)

	// The second zone returns as from a partition: with the suspension, and without a later stamp.
	startNodes(secondZone...)
	clearStamps(secondZone...)
	for _, witness := range secondZone {
		witness.checkReplica(func(r *replica) bool {
			r.host.witnessedSuspensions[key] = announcement
			return true
		})
	}
	rolledBack.disk = oldDisk
	rolledBack.reboot()
	c.waitUntil("both voters have confirmed the suspension", func() bool {
		return rolledBack.checkReplica(func(r *replica) bool {
			return !r.rejoin.isWaiting || !slices.ContainsFunc(secondZone, func(witness *testNode) bool {
				return r.rejoin.reports[witness.peer.ID].HeldSuspension != announcement.ID
			})
		})
	})
	c.expectNoCommit()
	if !rolledBack.checkReplica(func(r *replica) bool { return r.rejoin.isWaiting }) {
		t.Error("the old disk has rejoined without the witness that had released its suspension")
	}
}

func TestSuspensionRegainsAZoneWitnessThatWasSilent(t *testing.T) {
	c := isolateFirstZone(t)
	survivor, zoneWitness := c.nodes[2], c.nodes[5]
	zoneWitness.stop()
	c.waitUntil("only voters witness the suspension", func() bool {
		return survivor.checkReplica(func(r *replica) bool {
			return r.store.state.Suspension != nil && len(r.store.state.Suspension.Witnesses) == suspendedVoterCount
		})
	})
	zoneWitness.start()
	survivor.waitForSuspension(c.nodes[3:]...)
}

func TestAPausedNodeSuspendsVotersOnlyAfterTheirTimeToRespond(t *testing.T) {
	c := startFiveVoters(t)
	paused := c.nodes[2]
	var resumeTime time.Time
	paused.checkReplica(func(*replica) bool { // It blocks the event loop.
		stopNodes(c.nodes[3:]...)
		time.Sleep(2 * voterSilenceTimeout)
		resumeTime = time.Now()
		return true
	})
	paused.waitForSuspension(c.nodes[:2]...)
	if delay := time.Since(resumeTime); delay < voterSilenceTimeout {
		t.Errorf("the suspension followed the pause after delay=%s, expected at least %s", delay, voterSilenceTimeout)
	}
}

// The polls of a node that is cut off become overdue one by one. Nobody could release a suspension from that time.
func TestSuspensionNeedsWitnessesThatAnswerDuringTheSilence(t *testing.T) {
	c := startFiveVoters(t)
	silent, isolated, witnesses := c.nodes[:2], c.nodes[2], c.nodes[3:]
	c.partitionNode(isolated, slices.Concat(silent, witnesses)...)
	c.waitUntil("all other voters are silent, and no pause is recent", func() bool {
		return isolated.checkReplica(func(r *replica) bool {
			if _, responding := r.partitionVoters(); len(responding) > 0 || time.Since(r.host.pauses.resumeTime) < voterSilenceTimeout {
				return false
			}
			for _, witness := range witnesses {
				r.host.pollTimes.Store(witness.peer.ID, time.Now().Add(-pollInterval))
			}
			if r.tickSuspension(); r.store.state.Suspension != nil {
				t.Errorf("suspension=%+v has witnesses that are cut off", *r.store.state.Suspension)
			}
			return true
		})
	})
	stopNodes(silent...)
	c.network.Heal()
	isolated.waitForSuspension(witnesses...)
}
