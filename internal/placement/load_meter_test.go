package placement

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

func TestOnlyASaturatedBottleneckLosesSpeedWithinSeconds(t *testing.T) {
	for _, testCase := range []struct {
		name          string
		loads         []float64
		secondCount   int
		expectedSpeed float64 // Of the first node. Zero is no entry.
	}{
		{"short peak", []float64{0.9, 0.3, 0.3}, 3, 0},
		{"saturated", []float64{0.9, 0.3, 0.3}, 6, 1 / weightTolerance},
		{"saturated for a minute", []float64{0.9, 0.3, 0.3}, 60, minCoreSpeed},
		{"busiest, with spare capacity", []float64{0.5, 0.2, 0.2}, 60, 0},
		{"all saturated", []float64{0.9, 0.8, 0.7}, 60, 0},
	} {
		var meter LoadMeter
		var weights catalog.Weights
		for second := range testCase.secondCount {
			var nodes []*catalog.Node
			for index, load := range testCase.loads {
				nodes = append(nodes, &catalog.Node{Peer: model.Peer{ID: model.NodeID(index + 1)}, Roles: catalog.RoleHot, Up: true})
				meter.AddReport(nodes[index].ID, LoadReport{CoreCount: 4, WriteLoad: load})
			}
			weights = meter.UpdateWeights(weights, nodes, 12, time.Unix(int64(second), 0))
		}
		if speeds := weights.CoreSpeeds; speeds[1] != testCase.expectedSpeed || speeds[2]+speeds[3] != 0 {
			t.Errorf("%s: speeds=%v, expected only %g for the first node", testCase.name, speeds, testCase.expectedSpeed)
		}
	}
}

func TestSaturationThatMovesBetweenNodesSlowsAQuarterOfThem(t *testing.T) {
	var meter LoadMeter
	var weights catalog.Weights
	nodes := newNodes(24, 3)
	for second := range 10 * len(nodes) {
		for index, node := range nodes {
			report := LoadReport{CoreCount: 4, WriteLoad: 0.3}
			if index == second/10 {
				report.WriteLoad = 0.9
			}
			meter.AddReport(node.ID, report)
		}
		weights = meter.UpdateWeights(weights, nodes, 96, time.Unix(int64(second), 0))
	}
	if len(weights.CoreSpeeds) != len(nodes)/4 {
		t.Errorf("speeds=%v, expected those of a quarter of the nodes", weights.CoreSpeeds)
	}
}
