package mover

import (
	"testing"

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
