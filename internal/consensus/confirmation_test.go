package consensus

import (
	"context"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

func TestOnlyAMajorityConfirmsALeadership(t *testing.T) {
	c := startCluster(t, 3)
	_, follower, _ := c.waitForRoles()
	follower.stop()
	var leaderNode *testNode
	var leader *Group
	c.waitUntil("two voters confirm the leader", func() bool {
		leaderNode, leader = c.findLeader(testGroup)
		return leader != nil && leader.ConfirmLeadership(t.Context()) == nil
	})
	for _, node := range c.nodes {
		if node != leaderNode {
			node.stop()
		}
	}
	stoppedAt := time.Now()
	if err := leader.ConfirmLeadership(t.Context()); !model.HasCode(err, model.CodeNotLeader) {
		t.Errorf("a leader without followers got error=%v, expected code=%s", err, model.CodeNotLeader)
	}
	if confirmedAt := leader.Status().ConfirmedAt; confirmedAt.After(stoppedAt) {
		t.Errorf("the leadership was confirmed %s after the last follower stopped", confirmedAt.Sub(stoppedAt))
	}
}

func TestConfirmationDoesNotWaitForATick(t *testing.T) {
	c := startTicklessCluster(t)
	c.commit(testGroup, "before")
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if err := c.nodes[0].getGroup(testGroup).ConfirmLeadership(ctx); err != nil {
		t.Error(err)
	}
}
