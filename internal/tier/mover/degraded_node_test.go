package mover

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/tier/disk"
	"github.com/epochstore/epochstore/internal/tier/placer"
)

func TestDegradedNodeGetsNoNewFilesAndPlansNothing(t *testing.T) {
	c := newTestCluster(t, longHotAge, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	degradedNode := c.nodes[0]
	c.mustCommit(catalog.Command{Degrade: &catalog.DegradeCommand{
		Nodes: map[model.NodeID]catalog.Degradation{degradedNode.NodeID: {Reason: "slow"}},
	}})
	for _, writer := range c.nodes {
		locations, err := writer.store.Put(t.Context(), []byte("data"), model.Hot)
		if _, exists := placer.FindLocation(locations, degradedNode.NodeID); exists || err != nil {
			t.Errorf("locations=%+v, error=%v, expected the two other nodes", locations, err)
		}
	}
	if degradedNode.isPlanner() {
		t.Error("the degraded node is the planner")
	}
}

// A degraded node is far below its share because it gets no new files. It is also the emptiest node of its zone, which
// must not keep the next one from its share.
func TestRebalancingSkipsDegradedNode(t *testing.T) {
	config := nodeConfig{roles: catalog.RoleHot, capacityBytes: 1 << 26}
	c := newTestCluster(t, longHotAge, repeatNode(3, config)...)
	degradedNode := c.nodes[2]
	c.mustCommit(catalog.Command{Degrade: &catalog.DegradeCommand{
		Nodes: map[model.NodeID]catalog.Degradation{degradedNode.NodeID: {Reason: "slow"}},
	}})
	const partCount = 40
	c.createRewrittenParts(partCount)
	c.advanceTime(time.Hour)
	addedNode := c.addNode(config)
	c.waitUntil("the new node has most of its share", func() bool {
		return len(addedNode.listLocalCopies()) >= partCount*placer.MinFileCount/4*2/3
	})
	if copyCount := len(degradedNode.listLocalCopies()); copyCount > 0 {
		t.Errorf("the degraded node has copy_count=%d, expected 0", copyCount)
	}
}

// On a slow node, the scrubber often reaches a file between its deletion and the catalog's confirmation.
func TestObsoleteCopyIsNotReportedAsDamaged(t *testing.T) {
	c := newTestCluster(t, longHotAge, nodeConfig{roles: hotAndWarm})
	node := c.nodes[0]
	node.stop() // Otherwise restoreDamagedCopies can clear the finding first.
	if node.disk.VerifyCopy(disk.Identity{Copy: 1, SizeBytes: 1}) == nil {
		t.Fatal("an absent file passed its verification")
	}
	if copies := node.GetFailures().DamagedCopies; len(copies) > 0 {
		t.Errorf("damaged_copies=%v, expected none", copies)
	}
}
