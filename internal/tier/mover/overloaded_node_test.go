package mover

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/tier/placer"
)

// startWithLoads stops the movers, and returns a context in which the planner sees the loads of the returned function.
func (c *testCluster) startWithLoads() (ctx context.Context, setBehindNodes func(ids ...model.NodeID)) {
	for _, node := range c.nodes {
		node.stopMover()
	}
	controller, planner := admission.NewController(admission.Options{}), c.nodes[0].planner
	ctx, request := controller.Start(c.t.Context(), admission.Merge, "")
	c.t.Cleanup(request.Finish)
	c.t.Cleanup(planner.jobGroup.Wait)
	var encodedLoads atomic.Pointer[[]byte]
	setBehindNodes = func(ids ...model.NodeID) {
		loads := map[model.NodeID]admission.Load{}
		for _, id := range ids {
			loads[id] = admission.Load{Cause: admission.IngestDelay, WasBehind: true}
		}
		encodedLoads.Store(new(admission.EncodeLoads(loads)))
		controller.SetPeerLoads(*encodedLoads.Load())
		planner.observeLoads(ctx)
	}
	setBehindNodes()
	go func() {
		for admission.Sleep(ctx, testPollInterval) == nil { // Loads expire without heartbeats.
			controller.SetPeerLoads(*encodedLoads.Load())
		}
	}()
	return ctx, setBehindNodes
}

func (c *testCluster) countStartedJobs(ctx context.Context, plan func(*pass)) int {
	planner := c.nodes[0].planner
	defer planner.jobGroup.Wait()
	planner.mutex.Lock()
	defer planner.mutex.Unlock()
	plan(planner.newPassLocked(ctx, c.listLiveParts()))
	return len(planner.running)
}

func TestNodeThatIsBehindGetsNoTaskAndNoCopy(t *testing.T) {
	c := newTestCluster(t, longHotAge, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	ctx, setBehindNodes := c.startWithLoads()
	setBehindNodes(2)
	for range 20 {
		if worker := c.nodes[0].planner.waitForWorker(ctx, 0, 1, time.Now().Add(time.Hour)); worker == 0 || worker == 2 {
			t.Fatalf("worker=%d, expected 1 or 3", worker)
		}
		request := placer.Request{Tier: model.Hot, Count: 2, MaxLoad: 1}
		locations := placer.New(ctx, c.state.ListNodes()).ChooseLocations(request)
		if _, exists := placer.FindLocation(locations, 2); exists || len(locations) != 2 {
			t.Fatalf("locations=%+v, expected the nodes 1 and 3", locations)
		}
	}
}

func TestTaskMovesFromANodeThatFallsBehind(t *testing.T) {
	c := newTestCluster(t, Options{RewriteConcurrency: 1}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	ctx, setBehindNodes := c.startWithLoads()
	c.flush(0, c.buildBlock("a", 0, 100))
	planner := c.nodes[0].planner
	requireSuccess(t, c.nodes[1].mergeSlots.Acquire(ctx, 1)) // The task never ends on node 2.
	setBehindNodes(1, 3)
	result := make(chan error, 1)
	go func() {
		result <- planner.rewriteParts(
			ctx, jobClass{reason: reasonFlushed}, c.listLiveParts(), planner.getAgePolicy(), time.Now().Add(time.Hour))
	}()
	c.waitUntil("node 2 has the task", func() bool {
		planner.mutex.Lock()
		defer planner.mutex.Unlock()
		return planner.workerLoads[2].runningBytes > 0
	})
	setBehindNodes(2)
	c.waitUntil("the merge has ended", func() bool { return len(result) > 0 })
	requireSuccess(t, <-result)
	c.advanceTime(0)
	c.verifyNewestRows(c.nodes[0])
}

func TestMergesWaitForACatchUpWithinTheirBounds(t *testing.T) {
	for name, testCase := range map[string]struct {
		behindNodes   []model.NodeID
		age           time.Duration
		capacityBytes int64
		expectsMerge  bool
	}{
		"one node is behind":    {[]model.NodeID{2}, 2 * time.Minute, 0, true},
		"most nodes are behind": {[]model.NodeID{2, 3}, 8 * time.Minute, 0, false},
		"beyond the bound":      {[]model.NodeID{1, 2, 3}, 11 * time.Minute, 0, true},
		"on nearly full disks":  {[]model.NodeID{1, 2, 3}, 2 * time.Minute, 160 << 10, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, Options{},
				repeatNode(3, nodeConfig{roles: hotAndWarm, capacityBytes: testCase.capacityBytes})...)
			ctx, setBehindNodes := c.startWithLoads()
			c.flush(0, c.buildBlock("a", 0, 9000))
			c.advanceTime(testCase.age)
			setBehindNodes(testCase.behindNodes...)
			if count := c.countStartedJobs(ctx, (*pass).planMerges); (count > 0) != testCase.expectsMerge {
				t.Errorf("job_count=%d, expected a merge: %t", count, testCase.expectsMerge)
			}
		})
	}
}

func TestNodesThatAreDownCountTowardACatchUp(t *testing.T) {
	c := newTestCluster(t, Options{}, repeatNode(6, nodeConfig{roles: hotAndWarm})...)
	_, setBehindNodes := c.startWithLoads()
	c.setLiveness(c.getNode(5), false, false)
	c.setLiveness(c.getNode(6), false, false)
	for _, behindNodes := range [][]model.NodeID{nil, {2}, nil} {
		if setBehindNodes(behindNodes...); c.nodes[0].planner.isCatchingUp() != (behindNodes != nil) {
			t.Errorf("behind_nodes=%v: is_catching_up=%t", behindNodes, behindNodes == nil)
		}
	}
}

func TestLoggedFlushAwaitsItsUploadThroughAFewFailures(t *testing.T) {
	c := newTestCluster(t, Options{MergeDelay: time.Minute}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	entry := *c.flush(0, c.buildBlock("a", 0, 100))
	ctx, setBehindNodes := c.startWithLoads()
	entry.IsInLog = true
	c.advanceTime(maxLogRetention + time.Second)
	setBehindNodes(1, 2)
	for failureCount, expected := range map[int]logRelease{0: releaseByUpload, 1: releaseByUpload, maxUploadFailures: releaseByFiles} {
		c.countStartedJobs(ctx, func(p *pass) {
			p.uploadFailure.count = failureCount
			if p.logReleases = p.buildLogReleasePolicy(); p.chooseLogRelease(&entry) != expected {
				t.Errorf("failure_count=%d: release=%d, expected %d", failureCount, p.chooseLogRelease(&entry), expected)
			}
		})
	}
}

func TestAgeMovesWaitForACatchUpWithinTheirBound(t *testing.T) {
	c := newTestCluster(t, longHotAge, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.createRewrittenParts(1)
	c.waitForUploads()
	ctx, setBehindNodes := c.startWithLoads()
	planner := c.nodes[0].planner
	requireSuccess(t, planner.fetchTierAges(t.Context()))
	c.advanceTime(2 * longHotAge.WarmAge)
	planner.ageBudget = transferBudget{availableBytes: 1 << 30}
	setBehindNodes(1, 2, 3)
	if count := c.countStartedJobs(ctx, (*pass).planMoves); count != 0 {
		t.Errorf("move_count=%d during the catch-up, expected 0", count)
	}
	planner.deferrals.maxDuration = 0
	if count := c.countStartedJobs(ctx, (*pass).planMoves); count != 1 {
		t.Errorf("move_count=%d after the bound, expected 1", count)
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
