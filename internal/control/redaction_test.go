package control

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/fileutil"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/redact"
	"github.com/epochstore/epochstore/internal/waittest"
)

// startFencedCatalog returns once the three nodes are voters of shard 0.
func startFencedCatalog(t *testing.T) []*testNode {
	nodes := startConfiguredCatalog(t, func(_ int, client *Client) {
		directory := t.TempDir()
		lock, err := fileutil.LockDirectory(directory) // As a node does.
		requireSuccess(t, err)
		t.Cleanup(func() { _ = lock.Close() })
		client.options.RedactionFencePath = filepath.Join(directory, "revisions.json")
	})
	for _, node := range nodes {
		waitUntil(t, "the shard has three voters", func() bool {
			group := node.host.GetGroup(GetShardGroup(0))
			return group != nil && len(group.Status().Voters) == len(nodes)
		})
	}
	return nodes
}

func addCardRule(t *testing.T, node *testNode, tenant string) {
	t.Helper()
	waittest.WaitForSuccess(t, time.Minute, func() error {
		return node.SetRedactionRules(t.Context(), tenant, []redact.Rule{{Luhn: true}}, nil)
	})
}

func TestOneOfConcurrentChangesOfARevisionSucceeds(t *testing.T) {
	t.Parallel()
	nodes := startFencedCatalog(t)
	var successCount atomic.Int32
	var calls sync.WaitGroup
	for index := range 6 {
		calls.Go(func() {
			waittest.WaitForSuccess(t, time.Minute, func() error {
				rules := []redact.Rule{{Attribute: fmt.Sprint("key", index)}}
				err := nodes[index%len(nodes)].SetRedactionRules(t.Context(), "tenant", rules, new(uint64(0)))
				if err == nil {
					successCount.Add(1)
				} else if model.HasCode(err, model.CodeConflict) {
					return nil
				}
				return err
			})
		})
	}
	calls.Wait()
	if actual := successCount.Load(); actual != 1 {
		t.Errorf("success_count=%d, expected 1", actual)
	}
}

// The view of a node that was paused, restarted or cut off from the catalog has no lease and an old State.
func TestLeaderWithoutTheCatalogLearnsOfAnAcknowledgedRule(t *testing.T) {
	t.Parallel()
	nodes := startFencedCatalog(t)
	options := nodes[2].options
	options.SavedClusterVersion = model.Version050
	staleView := newCatalogAccess(options)
	staleView.host.Store(nodes[2].host)
	confirmWithRetries := func(tenant string) {
		waittest.WaitForSuccess(t, time.Minute, func() error { return staleView.ConfirmRedaction(t.Context(), 0, tenant) })
	}
	confirmWithRetries("tenant")
	addCardRule(t, nodes[0], "tenant")
	if err := staleView.ConfirmRedaction(t.Context(), 0, "tenant"); !model.HasCode(err, model.CodeUnavailable) {
		t.Errorf("error=%v without the rule, expected code=%s", err, model.CodeUnavailable)
	}
	confirmWithRetries("other")
	requireSuccess(t, nodes[2].Sync(t.Context()))
	requireSuccess(t, staleView.state.Restore(nodes[2].state.CreateCheckpoint().Encode()))
	confirmWithRetries("tenant")

	savedCount := 0
	for _, node := range nodes {
		restartedView := newCatalogAccess(node.options)
		if revisions, _ := restartedView.loadRevisions(); revisions["tenant"] != 0 {
			savedCount++
		}
	}
	if savedCount < 2 {
		t.Errorf("saved_count=%d nodes have the revision after a restart, expected a majority", savedCount)
	}

	nodes[0].stop()
	nodes[1].stop()
	time.Sleep(fenceLifetime)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if staleView.ConfirmRedaction(ctx, 0, "other") == nil {
		t.Error("a leader has confirmed the rules without a majority of its voters")
	}
}

func TestRuleIsNotAcknowledgedUnlessMostVotersSaveIt(t *testing.T) {
	t.Parallel()
	nodes := startFencedCatalog(t)
	requireSuccess(t, os.Remove(filepath.Dir(nodes[1].options.RedactionFencePath)))
	addCardRule(t, nodes[0], "tenant")
	requireSuccess(t, os.RemoveAll(filepath.Dir(nodes[2].options.RedactionFencePath)))
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	if nodes[0].SetRedactionRules(ctx, "other", []redact.Rule{{Luhn: true}}, nil) == nil {
		t.Error("the rule is acknowledged, although two of three voters could not save its revision")
	}
}

func TestShardsWhoseMajorityLacksARevision(t *testing.T) {
	shards := []*catalog.Shard{
		{ID: 0, Voters: []model.NodeID{1, 2, 3, 6, 7}}, {ID: 1, Voters: []model.NodeID{1, 2, 5, 6, 7}},
		{ID: 2, Voters: []model.NodeID{1, 2, 6, 7}}, {ID: 3, InitialMembers: []model.Peer{{ID: 1}, {ID: 6}, {ID: 7}}},
	}
	actual := listUnfencedShards(shards, map[model.NodeID]struct{}{1: {}, 2: {}, 3: {}, 4: {}})
	if expected := []model.ShardID{1, 3}; !slices.Equal(actual, expected) {
		t.Errorf("shards=%v, expected %v", actual, expected)
	}
}

// A node that was removed while it was down cannot register again, and has audit records in its spool.
func TestUnregisteredNodeConfirmsItsRulesOnlyAfterItsRemoval(t *testing.T) {
	t.Parallel()
	nodes := startCatalog(t)
	added := nodes[0].options.Node
	added.ID, added.Name, added.Address, added.Roles = 99, "added", "added:1", catalog.RoleWarm
	commitWithRetries := func(command catalog.Command, isApplied func() bool) {
		waittest.WaitForSuccess(t, time.Minute, func() error {
			if isApplied() {
				return nil
			}
			return nodes[0].commit(t.Context(), command)
		})
		waitUntil(t, "the command is applied", isApplied)
	}
	checkAfterRestart := func() error {
		options := nodes[0].options
		options.Node = added
		restarted := &membership{catalogAccess: newCatalogAccess(options)}
		requireSuccess(t, restarted.state.Restore(nodes[0].state.CreateCheckpoint().Encode()))
		return restarted.CheckRedactionRules(t.Context())
	}
	commitWithRetries(catalog.Command{RegisterNode: &added}, func() bool { return nodes[0].state.GetNode(added.ID) != nil })
	if err := checkAfterRestart(); !model.HasCode(err, model.CodeUnavailable) {
		t.Errorf("error=%v for an unregistered member, expected code=%s", err, model.CodeUnavailable)
	}
	commitWithRetries(catalog.Command{RemoveNode: &catalog.RemoveNodeCommand{Name: added.Name}},
		func() bool { return nodes[0].state.GetRetirementReason(added.ID) == catalog.Removed })
	waittest.WaitForSuccess(t, time.Minute, checkAfterRestart)
}

// No change of rules waits for a degraded node.
func TestLeaseOfADegradedNodeConfirmsNoRules(t *testing.T) {
	t.Parallel()
	node := startFencedCatalog(t)[0]
	view := &membership{catalogAccess: newCatalogAccess(node.options)}
	view.registration.Store(1)
	requireSuccess(t, view.state.Restore(node.state.CreateCheckpoint().Encode()))
	view.renewLease(leaseGrant{Index: view.state.GetIndex(), Duration: time.Hour, IsDegraded: true}, time.Now())
	addCardRule(t, node, "tenant")
	startedAt := time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if err := view.CheckRedactionRules(ctx); err == nil || view.HasRedactionRules(startedAt) {
		t.Errorf("error=%v and has_rules=%t without the rule", err, view.HasRedactionRules(startedAt))
	}
	feedContext, stopFeed := context.WithCancel(t.Context())
	var feed sync.WaitGroup
	defer feed.Wait()
	defer stopFeed()
	feed.Go(func() { _ = view.followFeed(feedContext, node.host) }) // A failure shows in the next check.
	waittest.WaitForSuccess(t, time.Minute, func() error { return view.CheckRedactionRules(t.Context()) })
	if view.state.GetMasker("tenant") == nil || !view.HasRedactionRules(startedAt) || view.HasRedactionRules(time.Now().Add(time.Second)) {
		t.Error("the node must have the rules of the requests that began before its confirmation, and of no later one")
	}
}

func TestExpiredLeaseConfirmsTheRulesOfEarlierRequests(t *testing.T) {
	view, now := newCatalogAccess(Options{}), time.Now()
	view.renewLease(leaseGrant{Duration: time.Minute}, now.Add(-time.Hour))
	if hasEarlier, hasLater := view.HasRedactionRules(now.Add(-time.Hour)), view.HasRedactionRules(now); !hasEarlier || hasLater {
		t.Errorf("has_rules=%t during the lease and %t after it, expected true and false", hasEarlier, hasLater)
	}
}
