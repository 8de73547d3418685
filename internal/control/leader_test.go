package control

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// isolateNode cuts every link of node until network.Heal.
func isolateNode(node *testNode, nodes []*testNode) {
	for _, other := range nodes {
		node.network.Cut(node.Self().Address, other.Self().Address)
		node.network.Cut(other.Self().Address, node.Self().Address)
	}
}

// waitForRoles returns the leader and the other nodes, once every node has an epoch.
func waitForRoles(t *testing.T, nodes []*testNode) (leader *testNode, followers []*testNode) {
	index := -1
	waitUntil(t, "a leader and an epoch", func() bool {
		index = slices.IndexFunc(nodes, (*testNode).IsLeader)
		return index >= 0 && !slices.ContainsFunc(nodes, func(node *testNode) bool {
			return node.State().GetNewestEpoch() == nil
		})
	})
	return nodes[index], slices.Delete(slices.Clone(nodes), index, index+1)
}

func TestIsolatedNodeAnswersNoReadAfterARelease(t *testing.T) {
	for _, isLeaderIsolated := range []bool{false, true} {
		t.Run(fmt.Sprint("is_leader=", isLeaderIsolated), func(t *testing.T) {
			t.Parallel()
			nodes := startCatalog(t)
			isolatedNode, followers := waitForRoles(t, nodes)
			if !isLeaderIsolated {
				isolatedNode = followers[1]
			}
			snapshot, err := isolatedNode.Pin(t.Context(), "tenant", nil)
			requireSuccess(t, err)
			waitUntil(t, "a read lease", isolatedNode.HasReadLease)
			isolateNode(isolatedNode, nodes)
			waitUntil(t, "the release", func() bool {
				err := followers[0].Release(t.Context(), "tenant", snapshot.ID)
				return err == nil || model.HasCode(err, model.CodeGone)
			})
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if _, err := isolatedNode.ResolveSnapshot(ctx, "tenant", snapshot.ID); err == nil {
				t.Error("the isolated node resolved a released snapshot")
			}
			isolatedNode.network.Heal()
			waitUntil(t, "code=gone", func() bool {
				_, err := isolatedNode.ResolveSnapshot(t.Context(), "tenant", snapshot.ID)
				if err == nil {
					t.Fatal("the reconnected node resolved a released snapshot")
				}
				return model.HasCode(err, model.CodeGone)
			})
		})
	}
}

func TestLeasedReadMakesNoRequest(t *testing.T) {
	t.Parallel()
	_, followers := waitForRoles(t, startCatalog(t))
	snapshot, err := followers[0].Pin(t.Context(), "tenant", nil)
	requireSuccess(t, err)
	canceledContext, cancel := context.WithCancel(t.Context())
	cancel()
	waitUntil(t, "a read under a context that fails every request", func() bool {
		_, err := followers[0].ResolveSnapshot(canceledContext, "tenant", snapshot.ID)
		return err == nil
	})
}

func TestNodeBehindTheFeedCatchesUpFromACheckpoint(t *testing.T) {
	t.Parallel()
	nodes := startCatalog(t)
	leader, followers := waitForRoles(t, nodes)
	lagging := followers[0]
	isolateNode(lagging, nodes)
	snapshot, err := leader.Pin(t.Context(), "tenant", nil)
	requireSuccess(t, err)
	const entryBytes = 1 << 20
	for range maxFeedBytes/entryBytes + 1 {
		// It is refused, and so leaves nothing in the checkpoint.
		large := catalog.InitializeCommand{Cluster: catalog.Cluster{Secret: []byte(strings.Repeat("x", entryBytes))}}
		err := leader.commit(t.Context(), catalog.Command{Initialize: &large})
		if !model.HasCode(err, model.CodeConflict) {
			t.Fatalf("error=%v, expected code=%s", err, model.CodeConflict)
		}
	}
	if leader.replica.Load().readFeed(lagging.State().GetIndex()).Checkpoint == nil {
		t.Fatalf("the feed still has the entries after index=%d", lagging.State().GetIndex())
	}
	lagging.network.Heal()
	waitUntil(t, "the pin on the lagging node", func() bool {
		resolvedSnapshot, err := lagging.ResolveSnapshot(t.Context(), "tenant", snapshot.ID)
		return err == nil && resolvedSnapshot.Epoch.Number == snapshot.Epoch.Number
	})
}

func TestCommandsApplyOnceAcrossLeaderChanges(t *testing.T) {
	t.Parallel()
	nodes := startCatalog(t)
	waitForRoles(t, nodes)
	var isStopping atomic.Bool
	var writers sync.WaitGroup
	reservedIDs := make([][]model.CopyID, 4*len(nodes))
	for writer := range reservedIDs {
		writers.Go(func() {
			for !isStopping.Load() {
				locations, err := nodes[writer%len(nodes)].ReserveCopies(t.Context(),
					[]catalog.Location{{Tier: model.Cold}})
				if err != nil {
					t.Error(err)
					return
				}
				reservedIDs[writer] = append(reservedIDs[writer], locations[0].Copy)
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	for range 2 {
		leader, followers := waitForRoles(t, nodes)
		isolateNode(leader, nodes)
		waitUntil(t, "another leader", func() bool {
			return slices.ContainsFunc(followers, (*testNode).IsLeader) && !leader.IsLeader()
		})
		leader.network.Heal()
		requireSuccess(t, leader.Sync(t.Context()))
	}
	isStopping.Store(true)
	writers.Wait()
	ids := slices.Sorted(slices.Values(slices.Concat(reservedIDs...)))
	for offset, id := range ids {
		if expected := ids[0] + model.CopyID(offset); id != expected {
			t.Fatalf("copy=%d, expected %d: a command was applied twice, or two got one result", id, expected)
		}
	}
}
