package consensus

import (
	"context"
	"testing"

	"github.com/epochstore/epochstore/internal/model"
)

func TestRecoveredGroupIgnoresALeaderOfItsOldMajority(t *testing.T) {
	c := startFiveVoters(t)
	old, survivors := c.nodes[:3], c.nodes[3:]
	c.compactOn(survivors[0], "compacted")
	c.commit(testGroup, "kept")
	c.waitForEntry(testGroup, "kept", c.nodes...)
	for _, node := range survivors {
		c.partitionNode(node, old...)
	}
	c.mayDiverge.Store(true)
	c.waitUntil("the old majority leads", func() bool {
		leader, _ := c.findLeader(testGroup)
		return leader != nil && containsNode(listPeers(old...), leader.peer.ID)
	})
	recovery := Recovery{
		Group: testGroup, Term: old[0].getGroup(testGroup).Status().Term, LastReplicaID: 5, MinIndex: 100,
		Survivors: []model.NodeID{survivors[1].peer.ID}, Entry: []byte("recovered"),
	}
	if err := survivors[0].host.Load().RecoverGroup(t.Context(), recovery); err != nil {
		t.Fatal(err)
	}
	c.waitForEntry(testGroup, "recovered", survivors...)
	c.waitForEntry(testGroup, "kept", survivors...)

	const oldMajorityTerm = 10 * lostVoterTermGap
	for _, node := range old {
		node.checkReplica(func(r *replica) bool {
			r.host.raiseTerm(testGroup, oldMajorityTerm)
			return true
		})
	}
	c.waitUntil("the old majority has a leader in the higher term", func() bool {
		_, leader := c.findLeader(testGroup)
		return leader != nil && leader.Status().Term > oldMajorityTerm
	})
	c.network.Heal()
	c.commit(testGroup, "of the old majority")
	for _, node := range old {
		survivors[0].waitForStamp(node)
	}
	stopNodes(old...)
	if index := c.commit(testGroup, "after"); index <= recovery.MinIndex {
		t.Errorf("index=%d, expected one above min_index=%d", index, recovery.MinIndex)
	}
	for _, node := range survivors {
		term, err := node.getGroup(testGroup).Status().Term, context.Cause(node.host.Load().ctx)
		if term >= oldMajorityTerm || err != nil {
			t.Errorf("node=%s has term=%d and error=%v, expected no effect of the old majority", node.peer.ID, term, err)
		}
	}
}
