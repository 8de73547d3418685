package mover

import (
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

func TestMergesAvoidOnlyNodesThatAreBusierThanTheirPeers(t *testing.T) {
	for loads, expectedCount := range map[[3]float64]int{{0.25, 0.3, 0.7}: 2, {0.6, 0.6, 0.7}: 3, {0.01, 0.01, 0.2}: 3} {
		var nodes []*catalog.Node
		p := new(planner)
		for index, load := range loads {
			nodes = append(nodes, &catalog.Node{Peer: model.Peer{ID: model.NodeID(index + 1)}, Roles: catalog.RoleHot})
			p.lagReports.Store(nodes[index].ID, lagReport{WriteLoad: load})
		}
		if workers := p.omitOverloadedNodes(slices.Clone(nodes)); !slices.Equal(workers, nodes[:expectedCount]) {
			t.Errorf("loads=%v: worker_count=%d, expected the first %d nodes", loads, len(workers), expectedCount)
		}
	}
}
