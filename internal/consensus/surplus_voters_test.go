package consensus

import (
	"fmt"
	"slices"
	"testing"
)

// A group reaches seven voters if it replaces two while a third is not caught up.
func TestRemovalOfTwoOfSevenVotersLeavesThreePayloadCopies(t *testing.T) {
	c := startCluster(t, 7)
	c.reconfigure(testGroup, c.nodes...)
	c.preferHolders(c.nodes...)
	var index uint64
	var holders []*testNode
	for number := range 4 * holderChoiceTicks { // The loop keeps the entry with the fewest copies.
		nextIndex := c.commit(testGroup, fmt.Sprint("entry ", number))
		c.waitForCommitIndex(nextIndex, c.nodes...)
		nodes := slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return !node.hasPayload(nextIndex) })
		if holders == nil || len(nodes) < len(holders) {
			index, holders = nextIndex, nodes
		}
	}
	voters := slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool {
		return slices.Contains(holders[:2], node)
	})
	c.reconfigure(testGroup, voters...)
	if copies := slices.DeleteFunc(voters, func(node *testNode) bool { return !node.hasPayload(index) }); len(copies) < 3 {
		t.Errorf("index=%d has copy_count=%d on five voters, expected at least 3", index, len(copies))
	}
}
