package mover

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/tier/placer"
)

func TestMergesAvoidOnlyNodesThatAreBusierThanTheirPeers(t *testing.T) {
	for loads, expectedCount := range map[[3]float64]int{{0.25, 0.3, 0.7}: 2, {0.6, 0.6, 0.7}: 3, {0.01, 0.01, 0.2}: 3} {
		var nodes []*catalog.Node
		p := new(planner)
		for index, load := range loads {
			nodes = append(nodes, &catalog.Node{Peer: model.Peer{ID: model.NodeID(index + 1)}, Roles: catalog.RoleHot})
			p.lagReports.Store(nodes[index].ID, lagReport{Load: admission.Load{Write: load}})
		}
		if workers := p.omitOverloadedNodes(slices.Clone(nodes)); !slices.Equal(workers, nodes[:expectedCount]) {
			t.Errorf("loads=%v: worker_count=%d, expected the first %d nodes", loads, len(workers), expectedCount)
		}
	}
}

func TestAgeMovesWaitOnlyInABusyClusterWithoutAQuarterOfItsNodes(t *testing.T) {
	for _, testCase := range []struct {
		downCount int
		downTime  time.Duration
		load      float64
		expected  bool
	}{{3, time.Minute, 0.5, true}, {3, time.Minute, 0.1, false}, {2, time.Minute, 0.5, false}, {3, time.Hour, 0.5, false}} {
		p := &pass{planner: newPlanner(&Mover{options: Options{RefillDelay: time.Hour}}), leaseTime: 1 + testCase.downTime}
		var nodes []*catalog.Node
		for index := range 9 {
			id := model.NodeID(index + 1)
			nodes = append(nodes, &catalog.Node{Peer: model.Peer{ID: id}, Roles: catalog.RoleHot, Up: index >= testCase.downCount})
			p.downSince[id] = 1
			p.lagReports.Store(id, lagReport{Load: admission.Load{Write: testCase.load}})
		}
		if p.placement = placer.New(nodes); p.shouldDeferAgeMoves() != testCase.expected {
			t.Errorf("%+v: the result differs", testCase)
		}
	}
}

func TestBacklogOfAgeMovesDrainsWithinTheirBudget(t *testing.T) {
	c := newTestCluster(t, longHotAge, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.createRewrittenParts(6)
	for _, node := range c.nodes {
		node.stopMover()
	}
	planner := c.nodes[0].planner
	requireSuccess(t, planner.fetchTierAges(t.Context()))
	c.advanceTime(2 * longHotAge.WarmAge)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	planner.mutex.Lock()
	defer planner.jobGroup.Wait()
	defer planner.mutex.Unlock()
	planner.ageBudget = transferBudget{availableBytes: 1}
	planner.newPassLocked(ctx, planner.Catalog.State().ListParts((*catalog.Part).IsLive)).planMoves()
	if len(planner.running) != 1 || planner.ageBudget.isExhausted() {
		t.Errorf("move_count=%d and budget=%+v, expected one move and bytes for the next pass", len(planner.running), planner.ageBudget)
	}
}
