package mover

import (
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

func TestMergeBacklogLimitsItsLargeTenantsUntilItEnds(t *testing.T) {
	c := newTestCluster(t, Options{TargetPartBytes: 16 << 10, RewriteConcurrency: 1},
		repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	for _, node := range c.nodes {
		requireSuccess(t, node.mergeSlots.Acquire(t.Context(), 1))
	}
	for range 8 {
		c.flush(0, c.buildBlock("a", 0, 1000), c.buildBlock("b", 0, 10))
	}
	c.advanceTime(3 * time.Minute)
	for _, node := range c.nodes {
		c.waitUntil("the large tenant is limited", func() bool {
			return node.GetSustainedRowRate("a") > 0
		})
		if rate := node.GetSustainedRowRate("b"); rate != 0 {
			t.Errorf("the small tenant has rows_per_second=%d, expected no limit", rate)
		}
	}
	for _, node := range c.nodes {
		node.mergeSlots.Release(1)
	}
	c.waitUntil("the large tenant has no limit", func() bool { return c.nodes[1].GetSustainedRowRate("a") == 0 })
}

func TestUnreachablePartsAreNoBacklog(t *testing.T) {
	c := newTestCluster(t, Options{TargetPartBytes: 1 << 10, MergeDelay: time.Hour},
		repeatNode(2, nodeConfig{roles: hotAndWarm})...)
	entry := &catalog.Part{
		ID: 1, SizeBytes: 1 << 20, Locations: []catalog.Location{{Node: 3}},
		Segments: []model.Segment{{Tenant: "a", RowCount: 1 << 20, RawBytes: 1 << 30}},
	}
	c.advanceTime(day)
	planner := c.nodes[0].planner
	planner.mutex.Lock()
	defer planner.mutex.Unlock()
	current := planner.newPassLocked(t.Context(), planner.Catalog.State().ListParts((*catalog.Part).IsLive))
	recentEntry := *entry
	recentEntry.ID, recentEntry.CreatedAt, recentEntry.Locations = 2, current.leaseTime, []catalog.Location{{Node: 2}}
	unreachableRate := current.computeLimits([]*catalog.Part{entry, &recentEntry}).RowsPerSecond["a"]
	entry.Locations[0].Node, entry.Segments = 2, []model.Segment{{Tenant: "a", RawBytes: 1 << 50}}
	rate := current.computeLimits([]*catalog.Part{entry, &recentEntry}).RowsPerSecond["a"]
	if unreachableRate > 0 || rate == 0 {
		t.Errorf("rows_per_second=%d without a copy and %d with one, expected a limit only with one", unreachableRate, rate)
	}
}

func TestMergeWithManyColdOutputsCommitsWithoutWaitingForThem(t *testing.T) {
	c := newTestCluster(t, Options{ColdWriteDuration: time.Nanosecond},
		repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	for _, node := range c.nodes {
		node.stopMover()
	}
	for index := range 20 {
		c.flush(0, c.buildBlock("a", time.Duration(20+index)*day, 1))
	}
	planner := c.nodes[0].planner
	requireSuccess(t, planner.rewriteParts(t.Context(), jobClass{reason: reasonFlushed}, c.listLiveParts(),
		planner.getAgePolicy(), time.Time{}))
	if tiers := c.state.ComputeStatistics().Tiers; tiers[model.Warm].Files != 20 {
		t.Errorf("tiers=%+v, expected that all outputs are warm", tiers)
	}
	c.advanceTime(0)
	c.verifyNewestRows(c.nodes[0])
}

func TestFlushedPartsExpireWithoutAMerge(t *testing.T) {
	c := newTestCluster(t, Options{MergeDelay: 1000 * day}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.setRetention(map[string]time.Duration{"b": time.Hour})
	expiredPart := c.flush(0, c.buildBlock("b", 0, 10))
	c.flush(1, c.buildBlock("a", 0, 10), c.buildBlock("b", 0, 10))
	pinnedEpoch := c.pin(day)
	c.advanceTime(2 * time.Hour)
	c.waitUntil("the part has expired", func() bool { return !c.state.GetPart(expiredPart.ID).IsLive() })
	c.advanceTime(time.Hour)
	c.verifyRows(c.nodes[0], c.state.GetNewestEpoch(), c.expectedRows[10:])
	c.verifyRows(c.nodes[0], pinnedEpoch, c.expectedRows)
	c.advanceTime(2 * day)
	c.waitUntilOnlyLiveCopiesRemain()
}

func TestClocksThatJumpAheadMoveNoPartAtOnce(t *testing.T) {
	c := newTestCluster(t, Options{}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.createRewrittenParts(1)
	c.elapsed.Add(int64(20 * day))
	c.compact()
	if tier := c.listLiveParts()[0].GetTier(); tier != model.Hot {
		t.Errorf("the part is in tier=%s right after the jump", tier)
	}
	c.advanceTime(time.Hour)
	c.waitForAllParts("the part is cold", func(entry *catalog.Part) bool { return entry.GetTier() == model.Cold })
}

func TestCompactionWaitsForTheMoveOfALaterOutput(t *testing.T) {
	current := compaction{phase: phaseMoves, lastPart: 10, lastEpoch: 5}
	if !current.coversPart(&catalog.Part{ID: 11, Visibility: catalog.Visibility{FirstRowEpoch: 5}}) ||
		current.coversPart(&catalog.Part{ID: 11, Visibility: catalog.Visibility{FirstRowEpoch: 6}}) {
		t.Error("the last phase must cover exactly the parts with rows from before its start")
	}
}

func TestFullDisksWithoutABucketStillMergeAndExpire(t *testing.T) {
	c := newTestCluster(t, Options{MergeDelay: time.Hour},
		repeatNode(2, nodeConfig{roles: hotAndWarm, capacityBytes: 512 << 10, lacksObjectStore: true})...)
	c.setRetention(map[string]time.Duration{"b": time.Hour})
	for rowCount := 800; rowCount >= 100; {
		if _, err := c.tryFlush(c.nodes[0].store, 0, c.buildBlock("a", 0, 1), c.buildBlock("b", 0, rowCount)); err != nil {
			rowCount /= 2
		}
	}
	c.waitUntil("the rows of the shorter retention are deleted", func() bool {
		c.advanceTime(time.Minute)
		return !slices.ContainsFunc(c.listLiveParts(), func(entry *catalog.Part) bool {
			return entry.Kind == catalog.Flushed || entry.Segments[0].Tenant == "b"
		})
	})
}

func TestHalfEmptyDisksStartNoMergeBeforeItsDelay(t *testing.T) {
	const capacityBytes = 512 << 10
	c := newTestCluster(t, Options{MergeDelay: time.Hour},
		repeatNode(2, nodeConfig{roles: hotAndWarm, capacityBytes: capacityBytes, lacksObjectStore: true})...)
	for sumSizes(c.listLiveParts()) < capacityBytes*6/10 {
		c.flush(0, c.buildBlock("a", 0, 2000))
		time.Sleep(2 * testPollInterval)
		if slices.ContainsFunc(c.listLiveParts(), func(entry *catalog.Part) bool { return entry.Kind != catalog.Flushed }) {
			t.Fatalf("a merge ran at stored_bytes=%d of capacity_bytes=%d", sumSizes(c.listLiveParts()), capacityBytes)
		}
	}
}

func TestNearlyFullDisksMergeBeforeTheDelay(t *testing.T) {
	const capacityBytes = 512 << 10
	c := newTestCluster(t, Options{MergeDelay: time.Hour},
		repeatNode(2, nodeConfig{roles: hotAndWarm, capacityBytes: capacityBytes, lacksObjectStore: true})...)
	c.nodes[0].planner.mutex.Lock() // It suspends planning.
	for sumSizes(c.listLiveParts()) < capacityBytes*8/10 {
		c.flush(0, c.buildBlock("a", 0, 2000))
	}
	c.nodes[0].planner.mutex.Unlock()
	c.waitUntil("a merge has committed", func() bool {
		c.advanceTime(0)
		return slices.ContainsFunc(c.listLiveParts(), func(entry *catalog.Part) bool { return entry.Kind != catalog.Flushed })
	})
}

func TestPartThatIsTooLargeToMergeLosesItsExpiredTenants(t *testing.T) {
	c := newTestCluster(t, Options{},
		repeatNode(2, nodeConfig{roles: hotAndWarm, capacityBytes: 128 << 10, lacksObjectStore: true})...)
	c.setRetention(map[string]time.Duration{"b": time.Hour})
	entry := c.flush(0, c.buildBlock("a", 0, 10), c.buildBlock("b", 0, 9000))
	if entry.SizeBytes < 70<<10 {
		t.Fatalf("size_bytes=%d leaves space for a merge", entry.SizeBytes)
	}
	pinnedEpoch := c.pin(day)
	c.advanceTime(2 * time.Hour)
	c.waitUntil("the part is rewritten", func() bool { return !c.state.GetPart(entry.ID).IsLive() })
	c.advanceTime(time.Hour)
	c.verifyRows(c.nodes[0], c.state.GetNewestEpoch(), c.expectedRows[:10])
	c.verifyRows(c.nodes[1], pinnedEpoch, c.expectedRows)
	if c.state.GetExpiredThrough("b") != entry.Times.End || c.state.GetExpiredThrough("a") > 0 {
		t.Error("the catalog has not recorded the expiry of exactly the tenant b")
	}
	c.flush(0, c.buildBlock("a", 3*time.Hour, 10))
	c.compact()
	c.advanceTime(time.Hour)
	c.verifyRows(c.nodes[1], pinnedEpoch, c.expectedRows[:9010])
	c.advanceTime(day)
	c.waitUntilOnlyLiveCopiesRemain()
	c.verifyRows(c.nodes[0], c.state.GetNewestEpoch(), slices.Concat(c.expectedRows[:10], c.expectedRows[9010:]))
}
