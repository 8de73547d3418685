package catalog

import (
	"fmt"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/model"
)

func TestHoldersAreInTheOtherZones(t *testing.T) {
	f := newFixture(t)
	for index, zone := range []string{"a", "a", "b", "b", "c"} {
		node := newTestNode(model.NodeID(11+index), fmt.Sprint("zoned-", index))
		node.Zone = zone
		f.mustApply(Command{RegisterNode: node})
	}
	voters := []model.NodeID{11, 12, 13, 14, 15}
	for leader, expected := range map[model.NodeID][]model.NodeID{11: {13, 15}, 14: {11, 15}, 15: {11, 13}} {
		holders := f.state.ListHolders(&Shard{Leader: leader, Voters: voters, DesiredNodes: voters})
		if !slices.Equal(holders, expected) {
			t.Errorf("leader=%d has holders=%v, expected %v", leader, holders, expected)
		}
	}
}

func TestShardThatShrinksIsUnderReplicatedUntilItsLostVotersAreRemoved(t *testing.T) {
	remaining := []model.NodeID{1, 2, 3}
	for expected, voters := range map[int][]model.NodeID{5: {1, 2, 3, 4, 5}, 3: remaining} {
		if count := (Observations{}).GetShardVoterCount(&Shard{Voters: voters, DesiredNodes: remaining}); count != expected {
			t.Errorf("voters=%v has expected_count=%d, expected %d", voters, count, expected)
		}
	}
}
