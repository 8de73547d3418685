package mover

import (
	"context"
	"testing"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/tier/member"
)

func TestStalledMergeOfADeletedPartIsReportedUntilItEnds(t *testing.T) {
	c := newTestCluster(t, Options{RewriteConcurrency: 1}, repeatNode(2, nodeConfig{roles: hotAndWarm})...)
	node := c.nodes[0]
	livePart := c.flush(0, c.buildBlock("a", 0, 10))
	defer node.store.TrackRewrite(livePart)()
	requireSuccess(t, node.store.CheckStaleRewrites())

	deletedPart := *livePart
	deletedPart.ID += 1000
	requireSuccess(t, node.mergeSlots.Acquire(t.Context(), 1))
	defer node.mergeSlots.Release(1)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() {
		task := mergeTask{Inputs: []*catalog.Part{&deletedPart}}
		// It is canceled.
		_, _ = member.Invoke[mergeTask, []catalog.Part](ctx, node.Node, node.NodeID, mergeMethod, task)
	}()
	c.waitUntil("the merge is reported", func() bool { return node.store.CheckStaleRewrites() != nil })
	cancel()
	c.waitUntil("the merge has ended", func() bool { return node.store.CheckStaleRewrites() == nil })
}
