package mover

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objsim"
	"github.com/epochstore/epochstore/internal/tier/placer"
)

const day = 24 * time.Hour

func TestCompactPartitionsByTenantAndAge(t *testing.T) {
	for name, nodes := range map[string][]nodeConfig{
		"separate warm nodes": append(repeatNode(3, nodeConfig{roles: catalog.RoleHot}),
			repeatNode(2, nodeConfig{roles: catalog.RoleWarm})...),
		"no warm node": repeatNode(3, nodeConfig{roles: catalog.RoleHot}),
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, Options{}, nodes...)
			for round := range 3 {
				for shard := range model.ShardID(testShardCount) {
					var blocks []*block.Block
					for _, age := range []time.Duration{time.Minute, 2 * day, 300 * day} {
						blocks = append(blocks, c.buildBlock("a", age, 20), c.buildBlock("b", age, 20))
					}
					c.flush(shard, blocks...)
				}
				c.flush(model.ShardID(round)) // A flush of heartbeats has no rows.
				c.compact()
			}
			for tier, usage := range c.state.ComputeStatistics().Tiers {
				if usage.Files != 2 {
					t.Errorf("tier=%s has %d files, expected one per tenant", model.Tier(tier), usage.Files)
				}
			}
			for _, entry := range c.listLiveParts() {
				for _, location := range entry.Locations {
					if location.Tier != model.Cold && len(nodes) == 5 &&
						nodes[location.Node-1].roles != placer.GetRole(location.Tier) {
						t.Errorf("location=%+v is on a node without the role", location)
					}
				}
			}
			c.verifyNewestRows(c.nodes[2])
			c.waitUntilOnlyLiveCopiesRemain()
			c.verifyNewestRows(c.nodes[1])
		})
	}
}

func TestCompactResolvesAgesOfSeconds(t *testing.T) {
	c := newTestCluster(t, Options{HotAge: 20 * time.Second, WarmAge: 40 * time.Second},
		repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	policy := c.nodes[0].getAgePolicy()
	c.flush(0, c.buildBlock("a", time.Second, 10), c.buildBlock("a", 25*time.Second, 10),
		c.buildBlock("a", 45*time.Second, 10))
	c.compact()
	parts := c.listLiveParts()
	if len(parts) != model.TierCount {
		t.Fatalf("%d parts are live, expected one per age", len(parts))
	}
	for _, entry := range parts {
		if entry.GetTier() < policy.getTier(entry.Times) {
			t.Errorf("the part with times=%+v is in tier=%s", entry.Times, entry.GetTier())
		}
	}
}

func TestShortRetentionShortensOnlyTheWindowsOfItsTenant(t *testing.T) {
	c := newTestCluster(t, Options{}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.setRetention(map[string]time.Duration{"b": 20 * time.Minute})
	var blocks []*block.Block
	for minutes := range 5 {
		age := time.Duration(minutes) * time.Minute
		blocks = append(blocks, c.buildBlock("a", age, 10), c.buildBlock("b", age, 10))
	}
	for shard, rows := range blocks {
		c.flush(model.ShardID(shard%testShardCount), rows)
	}
	c.compact()
	partCounts := map[string]int{}
	for _, entry := range c.listLiveParts() {
		partCounts[entry.Segments[0].Tenant]++
	}
	if partCounts["a"] != 1 || partCounts["b"] < 4 {
		t.Errorf("part_counts=%v, expected one for tenant a and one per minute for tenant b", partCounts)
	}
	c.verifyNewestRows(c.nodes[0])
}

func TestLargeRewriteIsSplitIntoDisjointServiceRanges(t *testing.T) {
	c := newTestCluster(t, Options{TargetPartBytes: 32 << 10}, repeatNode(8, nodeConfig{roles: hotAndWarm})...)
	var inputs []*catalog.Part
	for shard := range model.ShardID(testShardCount) {
		inputs = append(inputs, c.flush(shard, c.buildBlock("a", time.Minute, 8000)))
	}
	planner := c.nodes[0].planner
	tasks, err := planner.splitRewrite(t.Context(), inputs, planner.getAgePolicy())
	requireSuccess(t, err)
	if len(tasks) < 4 {
		t.Fatalf("%d bytes were split into %d tasks, expected at least 4", sumSizes(inputs), len(tasks))
	}
	c.compact()
	parts := c.listLiveParts()
	slices.SortFunc(parts, func(left, right *catalog.Part) int {
		return cmp.Or(cmp.Compare(left.Segments[0].FirstService, right.Segments[0].FirstService),
			cmp.Compare(left.Segments[0].LastService, right.Segments[0].LastService))
	})
	for index := 1; index < len(parts); index++ {
		previous, next := parts[index-1].Segments[0], parts[index].Segments[0]
		if previous.LastService > next.FirstService {
			t.Errorf("service ranges overlap: %+v and %+v", previous, next)
		}
	}
	c.verifyNewestRows(c.nodes[3])
}

func TestRecentPartsAreMergedBeforeABacklog(t *testing.T) {
	const backlogCount = 30
	options := Options{TargetPartBytes: 4 << 10, MergeDelay: time.Hour, RewriteConcurrency: 1}
	// The tasks sync hundreds of outputs of 4 KiB one after another, so a disk's latency would decide the duration.
	c := newTestCluster(t, options, repeatNode(3, nodeConfig{roles: hotAndWarm, prefersTmpfs: true})...)
	planner := c.nodes[0].planner
	planner.mutex.Lock() // It suspends planning.
	for range backlogCount {
		c.flush(0, c.buildBlock("a", time.Minute, 500))
	}
	c.advanceTime(overdueMergeDelays * options.MergeDelay)
	recent := c.flush(0, c.buildBlock("a", time.Minute, 500))
	c.advanceTime(options.MergeDelay)
	planner.newPassLocked(t.Context(), planner.Catalog.State().ListParts((*catalog.Part).IsLive)).planMerges()
	isRecentMerging, mergingCount := planner.running[partKey{id: recent.ID}] != nil, len(planner.running)
	overdueJobCount := planner.runningJobs[jobClass{reason: reasonFlushed, isOverdue: true}]
	planner.mutex.Unlock()
	if !isRecentMerging || mergingCount > backlogCount || overdueJobCount < 2 {
		t.Errorf("is_recent_merging=%t merging_count=%d overdue_job_count=%d, expected the recent part and "+
			"overlapping jobs for some of the other %d",
			isRecentMerging, mergingCount, overdueJobCount, backlogCount)
	}
	c.waitForAllParts("every flushed part is merged", func(entry *catalog.Part) bool {
		return entry.Kind != catalog.Flushed || !entry.IsLive()
	})
	c.advanceTime(0)
	c.verifyNewestRows(c.nodes[1])
}

func TestMergeTasksAreSpreadEvenly(t *testing.T) {
	const nodeCount, tasksPerJob, jobCount = 6, 4, 9
	c := newTestCluster(t, Options{}, repeatNode(nodeCount, nodeConfig{roles: hotAndWarm})...)
	planner, taskCounts := c.nodes[0].planner, map[model.NodeID]int{}
	for range jobCount {
		workers := map[model.NodeID]bool{}
		for range tasksPerJob {
			workers[planner.assignWorker(t.Context(), 0, 100)] = true
		}
		for worker := range workers {
			planner.releaseWorker(worker, 100)
			taskCounts[worker]++
		}
	}
	for _, node := range c.nodes {
		if count := taskCounts[node.NodeID]; count != tasksPerJob*jobCount/nodeCount {
			t.Fatalf("task_counts=%v, expected the same count on each node", taskCounts)
		}
	}
}

func TestBackgroundMergesBoundPartCountAndLevels(t *testing.T) {
	c := newTestCluster(t, Options{MergeDelay: time.Millisecond}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	for round := range 3 * mergeFanIn {
		c.flush(model.ShardID(round%testShardCount), c.buildBlock("a", time.Minute, 10))
		c.waitForAllParts("the flushed part is merged", func(entry *catalog.Part) bool {
			return entry.Kind != catalog.Flushed || !entry.IsLive()
		})
	}
	c.waitUntil("parts of one level are merged", func() bool { return len(c.listLiveParts()) < mergeFanIn })
	c.advanceTime(2 * time.Hour)
	c.waitUntil("the finished window is one part", func() bool { return len(c.listLiveParts()) == 1 })
	if level := c.listLiveParts()[0].Level; level != 3 {
		t.Errorf("the final part has level=%d, expected 3", level)
	}
	c.verifyNewestRows(c.nodes[1])
}

func TestUnreadablePartDoesNotBlockOtherMerges(t *testing.T) {
	c := newTestCluster(t, Options{ScrubInterval: time.Hour, CompactStallTimeout: time.Second},
		repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	unreadable := c.flush(0, c.buildBlock("a", time.Minute, 10))
	for _, location := range unreadable.Locations {
		c.corruptCopy(location)
	}
	c.flush(1, c.buildBlock("a", time.Minute, 10))
	c.advanceTime(time.Minute)
	c.waitForAllParts("the readable part is merged", func(entry *catalog.Part) bool {
		return entry.ID == unreadable.ID || entry.Kind != catalog.Flushed || !entry.IsLive()
	})
	if _, err := c.readRows(c.nodes[2].store, c.state.GetNewestEpoch()); err == nil ||
		!model.AsError(err).IsRetryable() {
		t.Errorf("the read returned error=%v, expected a retryable error instead of a partial result", err)
	}
	if err := c.nodes[2].Compact(t.Context()); !model.HasCode(err, model.CodeUnavailable) {
		t.Errorf("Compact returned error=%v, expected CodeUnavailable", err)
	}
}

func TestBackfillIsMergedDuringObjectStoreOutage(t *testing.T) {
	c := newTestCluster(t, Options{MergeDelay: time.Millisecond}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.simulator.SetFaults(objsim.Faults{ErrorRate: 1})
	c.flush(0, c.buildBlock("a", 100*day, 10))
	c.waitUntil("the rewritten part is warm", func() bool {
		return c.state.ComputeStatistics().Tiers[model.Warm].Files == 1
	})
	c.verifyNewestRows(c.nodes[2])
	c.simulator.SetFaults(testFaults)
	c.waitUntil("the part is cold", func() bool { return c.state.ComputeStatistics().Tiers[model.Cold].Files == 1 })
	c.waitUntilOnlyLiveCopiesRemain()
	c.verifyNewestRows(c.nodes[2])
}

func TestRetentionIsPerTenantAndPinsOutrankIt(t *testing.T) {
	c := newTestCluster(t, Options{}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.setRetention(map[string]time.Duration{"b": time.Hour})
	retainedBlock := c.buildBlock("a", time.Minute, 10)
	c.flush(0, retainedBlock, c.buildBlock("b", time.Minute, 10))
	c.compact()
	pinnedEpoch := c.pin(2 * time.Hour)
	c.advanceTime(time.Hour)
	c.compact()
	c.verifyRows(c.nodes[1], c.state.GetNewestEpoch(), blocktest.FormatRows(retainedBlock))
	c.advanceTime(30 * time.Minute)
	c.verifyRows(c.nodes[2], pinnedEpoch, c.expectedRows)
	c.advanceTime(30 * time.Minute)
	c.waitUntilOnlyLiveCopiesRemain()
}

func TestWindowsPartitionTimeAndOnlyGrow(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		policy := agePolicy{
			NowNanos:    testStartTime.UnixNano(),
			ShortestAge: time.Duration(rapid.Int64Range(int64(time.Second), int64(10*day)).Draw(t, "shortest_age")),
		}
		age := rapid.Int64Range(-int64(time.Hour), int64(20*day)).Draw(t, "age")
		window := policy.getWindow(policy.ShortestAge, policy.NowNanos-age)
		if !window.Contains(policy.NowNanos-age) || policy.getWindow(policy.ShortestAge, window.Start) != window ||
			policy.getWindow(policy.ShortestAge, window.End-1) != window {
			t.Fatalf("window=%+v is not a partition", window)
		}
		length := window.End - window.Start
		if length > max(int64(time.Minute), max(age, int64(policy.ShortestAge))/windowsPerAge) {
			t.Fatalf("window length=%s is too long for age=%s", time.Duration(length), time.Duration(age))
		}
		policy.NowNanos += rapid.Int64Range(0, int64(20*day)).Draw(t, "elapsed")
		if later := policy.getWindow(policy.ShortestAge, window.Start); later.Union(window) != later {
			t.Fatalf("later window=%+v does not contain window=%+v", later, window)
		}
	})
}
