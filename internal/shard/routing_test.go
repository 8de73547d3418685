package shard

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc/rpctest"
)

// newRoutingManager returns the Manager of a node without a replica. Its catalog prefers node 1 as the leader.
func newRoutingManager(t *testing.T) *Manager {
	cluster := newTestCluster(t)
	cluster.applyCommand(catalog.Command{Seal: &catalog.SealCommand{
		Nodes: []catalog.NodeStatus{{ID: 1, Up: true}, {ID: 2, Up: true}, {ID: 3, Up: true}},
	}})
	cluster.leader.followCatalog()
	return NewManager(Options{Transport: rpctest.NewTransport(t, 4), Catalog: cluster.leader})
}

func TestCallLeaderWaitsOnceForASilentLeader(t *testing.T) {
	const rpcTimeout, electionTime = 1500 * time.Millisecond, 1800 * time.Millisecond
	manager := newRoutingManager(t)
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		call := func(target model.Peer) error {
			refusal := &model.Error{Code: model.CodeNotLeader}
			switch isElected := time.Since(startedAt) >= electionTime; {
			case target.ID == 1:
				time.Sleep(rpcTimeout)
			case isElected && target.ID == 3:
				return nil
			case isElected:
				refusal.Leader.ID = 3
			}
			return refusal
		}
		expectPromptSuccess := func() {
			err := manager.CallLeader(t.Context(), 0, call)
			if err != nil || time.Since(startedAt) > electionTime+2*maxRetryDelay {
				t.Errorf("CallLeader returned error=%v after %s, expected success soon after %s",
					err, time.Since(startedAt), electionTime)
			}
		}
		time.AfterFunc(rpcTimeout+time.Millisecond, expectPromptSuccess)
		expectPromptSuccess()
		time.Sleep(time.Minute)
		var targets []model.NodeID
		if err := manager.CallLeader(t.Context(), 0, func(target model.Peer) error {
			targets = append(targets, target.ID)
			return call(target)
		}); err != nil || !slices.Equal(targets, []model.NodeID{3}) {
			t.Errorf("a later call went to nodes=%v with error=%v, expected only node 3", targets, err)
		}
	})
}

func TestCallLeaderWithoutALeaderIsUnavailable(t *testing.T) {
	manager := newRoutingManager(t)
	synctest.Test(t, func(t *testing.T) {
		err := manager.CallLeader(t.Context(), 0, func(model.Peer) error {
			return model.Errorf(model.CodeNotLeader, "no leader")
		})
		if !model.HasCode(err, model.CodeUnavailable) {
			t.Errorf("CallLeader returned error=%v, expected code=%s", err, model.CodeUnavailable)
		}
	})
}

func TestCallsShareTheSearchForALeader(t *testing.T) {
	const callerCount, electionTime = 1000, 3 * time.Second
	manager := newRoutingManager(t)
	synctest.Test(t, func(t *testing.T) {
		var refusalCount atomic.Int64
		var callers sync.WaitGroup
		startedAt := time.Now()
		for range callerCount {
			time.Sleep(time.Millisecond)
			callers.Go(func() {
				err := manager.CallLeader(t.Context(), 0, func(target model.Peer) error {
					if time.Since(startedAt) >= electionTime && target.ID == 3 {
						return nil
					}
					refusalCount.Add(1)
					return model.Errorf(model.CodeNotLeader, "no leader")
				})
				if elapsedTime := time.Since(startedAt); err != nil || elapsedTime > electionTime+maxSearchInterval+maxRetryDelay {
					t.Errorf("CallLeader returned error=%v after %s", err, elapsedTime)
				}
			})
		}
		callers.Wait()
		if count := refusalCount.Load(); count > callerCount/2 {
			t.Errorf("refusal_count=%d for caller_count=%d", count, callerCount)
		}
	})
}

func TestCallLeaderTriesNodesThatAreDownOnlyIfAllReplicasAre(t *testing.T) {
	for _, isFirstNodeUp := range []bool{true, false} {
		cluster := newTestCluster(t)
		cluster.applyCommand(catalog.Command{Seal: &catalog.SealCommand{
			Nodes: []catalog.NodeStatus{{ID: 1, Up: isFirstNodeUp}, {ID: 2}, {ID: 3}},
		}})
		cluster.leader.followCatalog()
		manager := NewManager(Options{Transport: rpctest.NewTransport(t, 4), Catalog: cluster.leader})
		synctest.Test(t, func(t *testing.T) {
			err := manager.CallLeader(t.Context(), 0, func(target model.Peer) error {
				if target.ID != 3 {
					return model.Errorf(model.CodeNotLeader, "no leader")
				}
				return nil
			})
			if (err != nil) != isFirstNodeUp {
				t.Errorf("is_first_node_up=%t: error=%v", isFirstNodeUp, err)
			}
		})
	}
}
