package consensus

import (
	"testing"
	"time"
)

func TestOnlyAMajorityConfirmsALeadership(t *testing.T) {
	c := startCluster(t, 3)
	_, follower, _ := c.waitForRoles()
	follower.stop()
	stoppedAt := time.Now()
	var leaderNode *testNode
	var leader *Group
	c.waitUntil("two voters confirm the leader", func() bool {
		leaderNode, leader = c.findLeader(testGroup)
		return leader != nil && leader.Status().ConfirmedAt.After(stoppedAt)
	})
	for _, node := range c.nodes {
		if node != leaderNode {
			node.stop()
		}
	}
	stoppedAt = time.Now()
	c.waitUntil("the leader steps down", func() bool { return !leader.Status().IsLeader })
	if confirmedAt := leader.Status().ConfirmedAt; confirmedAt.After(stoppedAt) {
		t.Errorf("the leadership was confirmed %s after the last follower stopped", confirmedAt.Sub(stoppedAt))
	}
}
