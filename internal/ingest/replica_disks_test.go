package ingest

import (
	"testing"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

func TestLeaderRefusesBatchesThatWouldFillBothFollowers(t *testing.T) {
	state, voters := catalog.NewState(), []model.NodeID{1, 2, 3}
	apply := func(command catalog.Command) {
		if result := state.Apply(state.GetIndex()+1, catalog.EncodeCommand(command)); result.Error != nil {
			t.Fatal(result.Error)
		}
	}
	apply(catalog.Command{Initialize: &catalog.InitializeCommand{Cluster: catalog.Cluster{ID: 1, ShardCount: 1}}})
	for _, id := range voters {
		apply(catalog.Command{RegisterNode: &catalog.Node{
			Peer: model.Peer{ID: id}, Name: id.String(), MaxVersion: model.MaxClusterVersion,
		}})
	}
	apply(catalog.Command{Place: &catalog.PlaceCommand{DesiredNodes: map[model.ShardID][]model.NodeID{0: voters}}})
	for _, fullNode := range voters[1:] {
		apply(catalog.Command{Seal: &catalog.SealCommand{
			Shards: []catalog.ShardReport{{Leader: 1, Voters: voters}},
			Nodes: []catalog.NodeStatus{
				{ID: fullNode, Up: true, Disk: catalog.DiskUsage{CapacityBytes: 1 << 30, UsedBytes: 1 << 30}},
			},
		}})
		err := checkReplicaDisks(state, 0)
		if expected := fullNode == 3; model.HasCode(err, model.CodeUnavailable) != expected {
			t.Errorf("full_count=%d: error=%v, expected a refusal: %t", fullNode-1, err, expected)
		}
	}
}
