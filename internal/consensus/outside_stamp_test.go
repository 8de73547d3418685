package consensus

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wal/waltest"
	"github.com/epochstore/epochstore/internal/wire"
)

func (n *testNode) fetchOutsideStamp(context.Context) ([]byte, error) {
	switch {
	case n.isStampUnreadable.Load():
		return nil, errors.New("connection refused")
	case n.isStampInvisible.Load():
		return nil, nil
	default:
		return n.outsideStamp, nil
	}
}

// commitThenRestoreDisks commits "acknowledged" while laggingNodes are down. It then stops all nodes, after they have
// saved their outside stamps, and gives oldNodes their disks from before the commit.
func (c *testCluster) commitThenRestoreDisks(oldNodes, laggingNodes []*testNode) {
	stopNodes(laggingNodes...)
	var disks []*waltest.FileSystem
	for _, node := range oldNodes {
		disks = append(disks, node.disk.CloneAfterPowerLoss(c.random))
	}
	c.commit(testGroup, "acknowledged")
	for _, node := range c.nodes {
		if host := node.host.Load(); host != nil {
			c.waitForEntry(testGroup, "acknowledged", node)
			node.outsideStamp = host.EncodeOutsideStamp()
		}
	}
	stopNodes(c.nodes...)
	for index, node := range oldNodes {
		node.disk = disks[index]
	}
}

func rebootNodes(nodes ...*testNode) {
	for _, node := range nodes {
		node.reboot()
	}
}

// A node saves the stamps of its peers only once per election timeout, so the intact one may or may not have those of
// the later state of the old disks.
func TestTwoOldDisksWithOutsideStampsWaitForADownVoter(t *testing.T) {
	for name, hasLaterStamps := range map[string]bool{"unwitnessed": false, "witnessed": true} {
		t.Run(name, func(t *testing.T) {
			c := startFiveVoters(t)
			intact, oldNodes, laggingNodes := c.nodes[0], c.nodes[1:3], c.nodes[3:]
			c.commitThenRestoreDisks(oldNodes, laggingNodes)
			startNodes(laggingNodes...)
			clearStamps(laggingNodes...)
			rebootNodes(oldNodes...)
			c.expectNoCommit()
			oldNodes[0].waitForAwaitedVoter(intact)

			c.partitionNode(intact, c.nodes[1:]...)
			intact.start()
			clearStamps(intact)
			if hasLaterStamps {
				intact.setStampsFromOutside(oldNodes...)
			}
			c.network.Heal()
			if hasLaterStamps {
				for _, node := range oldNodes {
					if err := node.waitForFatal(); !errors.Is(err, ErrStaleDisk) {
						t.Fatalf("fatal error=%v, expected %v", err, ErrStaleDisk)
					}
					node.replaceDisk()
				}
			}
			c.commit(testGroup, "after")
			c.waitForEntry(testGroup, "acknowledged", laggingNodes...)
		})
	}
}

// setStampsFromOutside makes n remember the outside stamps of peers.
func (n *testNode) setStampsFromOutside(peers ...*testNode) {
	witness := n.host.Load().witness
	witness.mutex.Lock()
	defer witness.mutex.Unlock()
	for _, peer := range peers {
		var outsideStamp stamp
		if err := wire.Unmarshal(peer.outsideStamp, &outsideStamp); err != nil {
			n.cluster.t.Fatal(err)
		}
		witness.stamps[peer.peer.ID] = outsideStamp
	}
}

func TestIntactDisksWithOutsideStampsWaitForNoDownVoter(t *testing.T) {
	c := startFiveVoters(t)
	c.commitThenRestoreDisks(nil, c.nodes[3:])
	rebootNodes(c.nodes[1:]...)
	c.commit(testGroup, "after")
	c.waitForEntry(testGroup, "acknowledged", c.nodes[1:]...)
}

func TestOldCopiesOfAllDisksStartDespiteTheirOutsideStamps(t *testing.T) {
	c := startCluster(t, 3)
	c.commit(testGroup, "before")
	stopNodes(c.nodes...)
	var disks []*waltest.FileSystem
	for _, node := range c.nodes {
		disks = append(disks, node.disk.CloneAfterPowerLoss(c.random))
	}
	startNodes(c.nodes...)
	c.commitThenRestoreDisks(nil, nil)
	c.mayDiverge.Store(true)
	c.leaderTerms.Clear()
	for index, node := range c.nodes {
		node.disk = disks[index]
	}
	rebootNodes(c.nodes...)
	c.commit(testGroup, "after")
	for _, node := range c.nodes {
		c.waitUntil("the node has a stamp", func() bool { return node.host.Load().EncodeOutsideStamp() != nil })
	}
}

func TestOnlyARecoveryContinuesWithALostAndAnOldDisk(t *testing.T) {
	c := startCluster(t, 3)
	lost, old, lagging := c.nodes[0], c.nodes[1], c.nodes[2]
	c.commit(testGroup, "before")
	c.waitForEntry(testGroup, "before", c.nodes...)
	c.commitThenRestoreDisks(c.nodes[1:2], c.nodes[2:])
	c.mayDiverge.Store(true)
	lagging.start()
	clearStamps(lagging)
	old.reboot()
	lost.declareLost()
	c.expectNoCommit()
	old.waitForAwaitedVoter(lost)

	summaries, err := old.host.Load().SummarizeReplicas(t.Context())
	if err != nil || !summaries[testGroup].IsRolledBack {
		t.Fatalf("summaries=%+v error=%v, expected a replica that is rolled back", summaries, err)
	}
	recovery := Recovery{
		Group: testGroup, Term: summaries[testGroup].Term + 1, LastReplicaID: 3,
		Survivors: []model.NodeID{lagging.peer.ID},
	}
	if err := old.host.Load().RecoverGroup(t.Context(), recovery); err != nil {
		t.Fatal(err)
	}
	c.commit(testGroup, "after")
	c.waitForEntry(testGroup, "after", old, lagging)
}

func TestUnreadStampOfAnOldDiskBesideALostOneIsKeptAndCheckedLater(t *testing.T) {
	for _, cause := range []string{"outage", "visibility delay"} {
		t.Run(cause, func(t *testing.T) {
			c := startCluster(t, 3)
			lost, old, lagging := c.nodes[0], c.nodes[1], c.nodes[2]
			c.commit(testGroup, "before")
			c.waitForEntry(testGroup, "before", c.nodes...)
			c.commitThenRestoreDisks(c.nodes[1:2], c.nodes[2:])
			c.mayDiverge.Store(true)
			fault := &old.isStampUnreadable
			if cause == "visibility delay" {
				fault, old.outsideStampDelay = &old.isStampInvisible, time.Hour
			}
			fault.Store(true)
			lagging.start()
			clearStamps(lagging)
			old.reboot()
			lost.declareLost()
			c.expectNoCommit()
			if old.host.Load().EncodeOutsideStamp() != nil {
				t.Error("the node has a stamp to write over the one that it has not read")
			}
			fault.Store(false)
			c.waitUntil("the node finds the rollback", old.host.Load().IsRolledBack)
			c.expectNoCommit()
		})
	}
}

func TestIntactDisksBesideALostOneContinueOnceTheirStampsAreRead(t *testing.T) {
	c := startFiveVoters(t)
	c.commitThenRestoreDisks(nil, nil)
	survivors := c.nodes[1:]
	for _, node := range survivors {
		node.isStampUnreadable.Store(true)
	}
	c.nodes[0].declareLost()
	rebootNodes(survivors...)
	c.expectNoCommit()
	for _, node := range survivors {
		node.isStampUnreadable.Store(false)
	}
	c.commit(testGroup, "after")
	c.waitForEntry(testGroup, "acknowledged", survivors...)
}

func TestRebootWithoutALostDiskNeedsNoOutsideStamp(t *testing.T) {
	c := startFiveVoters(t)
	c.commitThenRestoreDisks(nil, nil)
	for _, node := range c.nodes {
		node.isStampUnreadable.Store(true)
	}
	rebootNodes(c.nodes[1:]...)
	c.commit(testGroup, "after")
	for _, node := range c.nodes[1:] {
		c.waitUntil("the node has a stamp", func() bool { return node.host.Load().EncodeOutsideStamp() != nil })
	}
}

func TestRollbackEndsWithTheLastReplica(t *testing.T) {
	c := startCluster(t, 3)
	old := c.nodes[1]
	c.commit(testGroup, "before")
	c.waitForEntry(testGroup, "before", c.nodes...)
	c.commitThenRestoreDisks(c.nodes[1:2], nil)
	old.reboot()
	if !old.host.Load().IsRolledBack() {
		t.Fatal("the node has not found the rollback")
	}
	old.checkReplica(func(r *replica) bool {
		r.remove(r.store.getLatestMembership())
		return true
	})
	c.waitUntil("the node has a stamp", func() bool { return old.host.Load().EncodeOutsideStamp() != nil })
}
