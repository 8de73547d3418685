package mover

import (
	"context"
	"math"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objsim"
	"github.com/epochstore/epochstore/internal/tier/bucket"
	"github.com/epochstore/epochstore/internal/tier/disk"
)

// hasFinalCopies reports whether a part has ended, or has an object and the number of files for its tier.
func hasFinalCopies(entry *catalog.Part) bool {
	expectedCount := [model.TierCount]int{model.Hot: 2, model.Warm: 1, model.Cold: 0}[entry.GetTier()]
	return !entry.IsLive() || (entry.HasObject() && len(entry.ListFiles()) == expectedCount)
}

func (c *testCluster) destroyNodes(ids ...model.NodeID) {
	for _, id := range ids {
		c.getNode(id).stop()
		c.setLiveness(c.getNode(id), false, true)
	}
}

func (c *testCluster) getPlanner() *testNode { return c.getNode(c.nodes[0].getPlannerID()) }

func (c *testCluster) assignFiveVoters() {
	c.mustCommit(catalog.Command{Place: &catalog.PlaceCommand{
		DesiredNodes: map[model.ShardID][]model.NodeID{0: {1, 2, 3, 4, 5}},
	}})
}

func (c *testCluster) isObjectIntact(entry *catalog.Part) bool {
	key := bucket.GetObjectKey(bucket.GetObjectID(entry))
	return c.objects.Verify(c.t.Context(), key, entry.SizeBytes, entry.Checksum) == nil
}

func (c *testCluster) sumMovedBytes(causes ...reason) (sizeBytes float64) {
	for _, cause := range causes {
		sizeBytes += c.sumCounters(func(m *metrics) prometheus.Counter {
			return m.movedBytes.WithLabelValues(string(cause))
		})
	}
	return sizeBytes
}

// runPlannerPass returns once the jobs that the current state calls for have ended.
func (c *testCluster) runPlannerPass() {
	planner := c.getPlanner().planner
	planner.recordDownNodes()
	planner.runCompletePass(c.t.Context())
	c.waitUntilNoJobRuns()
}

func TestMergeCommitsEachOutputWithItsObject(t *testing.T) {
	c := newTestCluster(t, Options{}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.simulator.SetFaults(objsim.Faults{})
	for _, node := range c.nodes { // No background upload can add an object.
		node.stopMover()
	}
	flushedPart := c.flush(0, c.buildBlock("a", 0, 10), c.buildBlock("a", day, 10), c.buildBlock("b", 20*day, 10))
	planner := c.nodes[0].planner
	requireSuccess(t, planner.rewriteParts(t.Context(), jobClass{reason: reasonFlushed}, []*catalog.Part{flushedPart},
		planner.getAgePolicy(), time.Time{}))
	parts := c.listLiveParts()
	for _, entry := range parts {
		if len(parts) != 3 || !hasFinalCopies(entry) || !c.isObjectIntact(entry) {
			t.Errorf("one of part_count=%d has locations=%+v", len(parts), entry.Locations)
		}
	}
}

func TestMergeDoesNotWaitForASlowBucket(t *testing.T) {
	c := newTestCluster(t, Options{UploadTimeout: 100 * time.Millisecond}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	for _, node := range c.nodes {
		node.stopMover()
	}
	flushedPart := c.flush(0, c.buildBlock("a", 0, 10), c.buildBlock("b", 20*day, 10))
	c.simulator.SetFaults(objsim.Faults{BandwidthBytesPerSecond: 500, Latency: time.Second})
	planner := c.nodes[0].planner
	requireSuccess(t, planner.rewriteParts(t.Context(), jobClass{reason: reasonFlushed}, []*catalog.Part{flushedPart},
		planner.getAgePolicy(), time.Time{}))
	if parts := c.listLiveParts(); len(parts) != 2 || slices.ContainsFunc(parts, (*catalog.Part).HasObject) {
		t.Errorf("tiers=%+v, expected two parts without an object", c.state.ComputeStatistics().Tiers)
	}
	if !slices.ContainsFunc(c.nodes, func(node *testNode) bool { return node.bucket.IsSlowOrFailing() }) {
		t.Error("the next merge would wait for the bucket again")
	}
	c.simulator.SetFaults(objsim.Faults{})
	c.waitUntil("the parts get their objects", func() bool {
		c.runPlannerPass()
		return !slices.ContainsFunc(c.listLiveParts(), (*catalog.Part).AwaitsUpload)
	})
}

func TestColdMergesTakeNoSlotOfOtherMerges(t *testing.T) {
	c := newTestCluster(t, Options{RewriteConcurrency: 1}, repeatNode(2, nodeConfig{roles: hotAndWarm})...)
	c.flush(0, c.buildBlock("a", 20*day, 10))
	c.compact()
	node := c.nodes[0]
	requireSuccess(t, node.mergeSlots.Acquire(t.Context(), 1))
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	c.simulator.SetFaults(objsim.Faults{})
	_, err := node.runMergeTask(ctx, mergeTask{Inputs: c.listLiveParts(), Policy: node.getAgePolicy(), Horizon: math.MaxUint64})
	requireSuccess(t, err)
}

func TestMovesDoNotWaitForTheMemoryOfMerges(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	ctx, _ = admission.NewController(admission.Options{}).Start(ctx, admission.Merge, "")
	requireSuccess(t, admission.UseMemory(ctx, math.MaxInt64, func(context.Context) error {
		moveContext, request := jobClass{reason: reasonAge}.startMoveRequest(ctx)
		defer request.Finish()
		return admission.UseMemory(moveContext, 128<<20, func(context.Context) error { return nil })
	}))
}

func TestUndetectedCorruptionAndALostNodeLoseNoPart(t *testing.T) {
	c := newTestCluster(t, Options{ScrubInterval: time.Hour}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.createRewrittenParts(1)
	c.waitForAllParts("the part is uploaded", hasFinalCopies)
	files := c.listLiveParts()[0].ListFiles()
	c.corruptCopy(files[0])
	c.destroyNodes(files[1].Node)
	c.getNode(files[0].Node).store.ClearCaches()
	c.verifyNewestRows(c.getNode(files[0].Node))
	c.waitUntil("the file is restored from the object", func() bool {
		return disk.VerifyFile(c.getCopyPath(files[0]), disk.IdentifyCopy(c.listLiveParts()[0], files[0])) == nil
	})
}

func TestTwoDestroyedNodesLoseNoRowWithFiveVoters(t *testing.T) {
	for _, stage := range []string{"flushed", "merged", "merged during a bucket outage"} {
		t.Run(stage, func(t *testing.T) {
			c := newTestCluster(t, Options{MergeDelay: time.Hour}, repeatNode(5, nodeConfig{roles: hotAndWarm})...)
			c.assignFiveVoters()
			c.flush(0, c.buildBlock("a", 0, 100))
			if stage == "merged during a bucket outage" {
				c.simulator.SetFaults(objsim.Faults{ErrorRate: 1})
			}
			if stage != "flushed" {
				c.compact()
			}
			c.destroyNodes(listNodeIDs(c.listLiveParts()[0].ListFiles()[:2])...)
			c.getPlanner().store.ClearCaches()
			c.verifyNewestRows(c.getPlanner())
		})
	}
}

func TestPartWithoutAnObjectKeepsThreeFiles(t *testing.T) {
	for _, event := range []string{"age", "lost node", "lost node before the merge"} {
		t.Run(event, func(t *testing.T) {
			c := newTestCluster(t, Options{MergeDelay: time.Hour}, repeatNode(5, nodeConfig{roles: hotAndWarm})...)
			c.assignFiveVoters()
			c.simulator.SetFaults(objsim.Faults{ErrorRate: 1})
			c.flush(0, c.buildBlock("a", 0, 100))
			if event != "lost node before the merge" {
				c.compact()
			}
			expectedTier, lostNode := model.Hot, model.NodeID(0)
			if event == "age" {
				expectedTier = model.Warm
				c.advanceTime(7 * time.Hour)
			} else {
				lostNode = c.listLiveParts()[0].Locations[0].Node
				c.destroyNodes(lostNode)
			}
			c.waitForAllParts("the part has three usable files", func(entry *catalog.Part) bool {
				return !entry.IsLive() || entry.GetTier() == expectedTier && len(entry.Locations) == 3 &&
					!slices.Contains(listNodeIDs(entry.Locations), lostNode)
			})
			c.destroyNodes(listNodeIDs(c.listLiveParts()[0].ListFiles()[:2])...)
			c.getPlanner().store.ClearCaches()
			c.verifyNewestRows(c.getPlanner())
		})
	}
}

func TestMissingThirdFileCountsAsUnderReplicated(t *testing.T) {
	c := newTestCluster(t, Options{MergeDelay: time.Hour}, repeatNode(5, nodeConfig{roles: hotAndWarm})...)
	c.assignFiveVoters()
	c.createRewrittenParts(1)
	c.waitForAllParts("the first part is uploaded", hasFinalCopies)
	entry := c.flush(0, c.buildBlock("a", 0, 10))
	expectedCount := c.state.ComputeStatistics().UnderReplicated + 1
	observations := catalog.Observations{DamagedCopies: map[model.CopyID]bool{entry.Locations[0].Copy: true}}
	if count := c.state.ComputeObservedStatistics(observations).UnderReplicated; count != expectedCount {
		t.Errorf("under_replicated=%d, expected %d", count, expectedCount)
	}
}

func TestFlushNeedsOnlyTwoOfItsThreeFiles(t *testing.T) {
	c := newTestCluster(t, Options{MergeDelay: time.Hour}, repeatNode(5, nodeConfig{roles: hotAndWarm})...)
	c.assignFiveVoters()
	for _, node := range c.nodes[2:] {
		node.stop()
	}
	if entry := c.flush(0, c.buildBlock("a", 0, 10)); len(entry.ListFiles()) != 2 {
		t.Errorf("locations=%+v, expected two files", entry.Locations)
	}
}

func TestPartsOfABucketOutageLeaveTheHotTierAndAreUploadedLater(t *testing.T) {
	c := newTestCluster(t, Options{}, repeatNode(5, nodeConfig{roles: hotAndWarm})...)
	c.assignFiveVoters()
	c.createRewrittenParts(1)
	c.waitForAllParts("the first part is uploaded", hasFinalCopies)
	c.simulator.SetFaults(objsim.Faults{ErrorRate: 1})
	c.advanceTime(7 * time.Hour)
	c.waitForAllParts("the part is warm and keeps two files", func(entry *catalog.Part) bool {
		return entry.GetTier() == model.Warm && len(entry.ListFiles()) == 2
	})
	c.flush(0, c.buildBlock("b", 0, 10), c.buildBlock("b", day, 10))
	c.compact()
	c.verifyNewestRows(c.nodes[0])
	c.simulator.SetFaults(testFaults)
	c.waitForAllParts("every part has its object and no other file than it needs", hasFinalCopies)
	c.verifyNewestRows(c.nodes[1])
}

var objectDamages = map[string]func(path string) error{
	"missing":   os.Remove,
	"truncated": func(path string) error { return os.Truncate(path, 100) },
	"corrupt": func(path string) error {
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		data[0] ^= 1
		return os.WriteFile(path, data, 0o600)
	},
}

func TestDamagedObjectIsRestoredBeforeAFileIsDropped(t *testing.T) {
	for name, damage := range objectDamages {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, Options{ScrubInterval: time.Hour}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
			c.createRewrittenParts(1)
			c.waitForAllParts("the part is uploaded", hasFinalCopies)
			for _, tier := range []model.Tier{model.Warm, model.Cold} {
				if c.isObjectIntact(c.listLiveParts()[0]) {
					requireSuccess(t, damage(c.getObjectPath(c.listLiveParts()[0])))
				}
				c.advanceTime(8 * day)
				c.waitForAllParts("the part is in the next tier", func(entry *catalog.Part) bool {
					return entry.GetTier() == tier && hasFinalCopies(entry)
				})
				// A move that keeps a file checks only the object's size.
				if !c.isObjectIntact(c.listLiveParts()[0]) && (name != "corrupt" || tier == model.Cold) {
					t.Fatalf("the part has reached tier=%s with a damaged object", tier)
				}
			}
			c.verifyNewestRows(c.nodes[0])
		})
	}
}

func TestScrubRestoresObjectsFromFiles(t *testing.T) {
	for name, damage := range objectDamages {
		t.Run(name, func(t *testing.T) {
			options := longHotAge
			options.ScrubInterval = testPollInterval
			if name == "corrupt" { // The others are found long before the scrub reaches them.
				options.ObjectScrubInterval = time.Second
			}
			c := newTestCluster(t, options, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
			c.createRewrittenParts(3 * lookupSampleCount)
			c.waitForAllParts("every part is uploaded", hasFinalCopies)
			for _, entry := range c.listLiveParts() {
				requireSuccess(t, damage(c.getObjectPath(entry)))
			}
			c.waitForAllParts("every object is intact", c.isObjectIntact)
		})
	}
}

func TestObjectScrubLooksUpAllObjectsButReadsOnlyItsBudget(t *testing.T) {
	const objectCount = 40
	options := Options{ObjectScrubInterval: time.Second, ObjectScrubBytesPerSecond: 1 << 10}
	c := newTestCluster(t, options, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	for index := range objectCount {
		c.flush(0, c.buildBlock("a", time.Duration(20+index)*day, 100))
	}
	c.compact()
	c.waitUntilOnlyLiveCopiesRemain()
	for _, node := range c.nodes {
		node.stopMover()
	}
	parts := c.listLiveParts()
	requireSuccess(t, os.Remove(c.getObjectPath(parts[0])))
	requireSuccess(t, os.Truncate(c.getObjectPath(parts[1]), 100))
	getScrubbedBytes := func(m *metrics) prometheus.Counter { return m.scrubbedBytes }
	startBytes := c.sumCounters(getScrubbedBytes)
	c.advanceTime(time.Minute)
	for _, node := range c.nodes {
		requireSuccess(t, node.objectScrubber.scrub(t.Context()))
	}
	c.waitForDamagedObjects(2)
	// The budget of one interval is about one object.
	if readBytes := c.sumCounters(getScrubbedBytes) - startBytes; readBytes > float64(sumSizes(parts))/2 {
		t.Errorf("the scrub has read_bytes=%v of total_bytes=%d", readBytes, sumSizes(parts))
	}
}

func TestFilesOfALostNodeAreRefilledOnlyAfterTheDelay(t *testing.T) {
	c := newTestCluster(t, Options{HotAge: 10 * day, WarmAge: 100 * day, RefillDelay: time.Hour},
		repeatNode(4, nodeConfig{roles: hotAndWarm})...)
	c.createRewrittenParts(20)
	c.waitForAllParts("every part is uploaded", hasFinalCopies)
	lostID := c.listLiveParts()[0].ListFiles()[0].Node
	c.destroyNodes(lostID)
	c.runPlannerPass()
	c.advanceTime(50 * time.Minute)
	c.runPlannerPass()
	if movedBytes := c.sumMovedBytes(reasonRepair, reasonRefill); movedBytes > 0 {
		t.Errorf("moved_bytes=%v before the end of the delay", movedBytes)
	}
	c.verifyNewestRows(c.getPlanner())
	c.advanceTime(11 * time.Minute)
	c.waitForAllParts("every part has its files on other nodes", func(entry *catalog.Part) bool {
		return hasFinalCopies(entry) && !slices.Contains(listNodeIDs(entry.Locations), lostID)
	})
}

func TestRefillsStartWithTheNewestPartAndKeepToTheirRate(t *testing.T) {
	c := newTestCluster(t, Options{HotAge: 1, WarmAge: 1}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	for _, age := range []time.Duration{3, 1, 2} {
		c.flush(0, c.buildBlock("a", age*day, 100))
		c.compact()
	}
	c.simulator.SetFaults(objsim.Faults{}) // A failed refill would use up the rate.
	for _, node := range c.nodes {
		node.stop()
		c.setLiveness(node, false, false)
	}
	// As after a restore, the only running node does not know that the parts have ever reached the warm age.
	requireSuccess(t, os.RemoveAll(c.nodes[0].options.ColdHorizonPath))
	c.moverOptions.WarmAge, c.moverOptions.RebalanceBytesPerSecond = 14*day, 1
	c.startNode(c.nodes[0], nodeConfig{roles: hotAndWarm})
	c.waitUntil("a part has returned", func() bool { return c.state.ComputeStatistics().Tiers[model.Warm].Files > 0 })
	c.runPlannerPass()
	var tiers []model.Tier
	for _, entry := range c.listLiveParts() {
		tiers = append(tiers, entry.GetTier())
	}
	if expected := []model.Tier{model.Cold, model.Warm, model.Cold}; !slices.Equal(tiers, expected) {
		t.Errorf("tiers=%v, expected %v", tiers, expected)
	}
}

// setDiskLoads restarts each of nodes with the capacity that its files fill to load.
func (c *testCluster) setDiskLoads(load float64, nodes ...*testNode) {
	var capacities []int64
	for _, node := range nodes {
		node.stop()
		capacities = append(capacities, int64(float64(node.store.GetDiskUsage().UsedBytes)/load))
	}
	for index, node := range nodes {
		c.startNode(node, nodeConfig{roles: hotAndWarm, capacityBytes: capacities[index]})
	}
	c.advanceTime(0)
}

func TestEvictedPartsReturnOnceTheDisksHaveSpace(t *testing.T) {
	c := newTestCluster(t, longHotAge, repeatNode(2, nodeConfig{roles: hotAndWarm})...)
	c.createRewrittenParts(20)
	c.setDiskLoads(1.5, c.nodes...)
	c.waitUntil("parts are evicted", func() bool { return c.state.ComputeStatistics().Tiers[model.Cold].Files > 0 })
	c.setDiskLoads(0.1, c.nodes...)
	c.waitForAllParts("every part is hot again", func(entry *catalog.Part) bool {
		return entry.GetTier() == model.Hot && hasFinalCopies(entry)
	})
	c.verifyNewestRows(c.nodes[0])
}

func TestRaisedWarmAgeReturnsNoColdPart(t *testing.T) {
	config := nodeConfig{roles: hotAndWarm}
	c := newTestCluster(t, Options{}, config, config)
	c.flush(0, c.buildBlock("a", 20*day, 10))
	c.compact()
	c.waitUntil("the second node has saved the horizon", func() bool {
		return loadColdHorizon(c.nodes[1].options.ColdHorizonPath).getTime() > 0
	})
	for _, node := range c.nodes {
		node.stop()
	}
	requireSuccess(t, os.RemoveAll(c.nodes[0].options.ColdHorizonPath))
	c.moverOptions.WarmAge = 30 * day
	for _, node := range c.nodes {
		c.startNode(node, config)
	}
	c.waitUntil("the planner has the tier ages", func() bool { return !c.nodes[0].getAgePolicy().hasExtendedAges })
	c.runPlannerPass()
	c.runPlannerPass()
	if tiers := c.state.ComputeStatistics().Tiers; tiers[model.Cold].Files != 1 {
		t.Errorf("tiers=%+v, expected one cold part", tiers)
	}
}

func TestShortOutageEvictsNothing(t *testing.T) {
	c := newTestCluster(t, longHotAge, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.createRewrittenParts(20)
	c.waitForAllParts("every part is uploaded", hasFinalCopies)
	c.destroyNodes(3)
	c.setDiskLoads(0.75, c.nodes[:2]...)
	c.runPlannerPass()
	if movedBytes := c.sumMovedBytes(reasonEviction, reasonRepair); movedBytes > 0 {
		t.Errorf("moved_bytes=%v while the node is expected to return", movedBytes)
	}
	c.advanceTime(time.Hour)
	c.waitUntil("a long outage evicts", func() bool { return c.sumMovedBytes(reasonEviction) > 0 })
}

func TestDrainMovesTheOnlyFileOfAWarmPart(t *testing.T) {
	c := newTestCluster(t, Options{}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.createRewrittenParts(10)
	drainingID := c.listLiveParts()[0].ListFiles()[0].Node
	c.mustCommit(catalog.Command{DrainNode: &catalog.DrainNodeCommand{Name: drainingID.String(), Draining: true}})
	c.waitForAllParts("every part has its files on other nodes", func(entry *catalog.Part) bool {
		if entry.GetTier() == model.Cold {
			t.Errorf("part=%d has lost its last file", entry.ID)
		}
		return hasFinalCopies(entry) && !slices.Contains(listNodeIDs(entry.Locations), drainingID)
	})
}

func TestPartsThatAwaitTheBucketKeepNoOtherInTheHotTier(t *testing.T) {
	c := newTestCluster(t, Options{}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.flush(0, c.buildBlock("a", 0, 10), c.buildBlock("a", 14*day-time.Hour, 10))
	c.compact()
	c.waitUntilOnlyLiveCopiesRemain()
	for _, node := range c.nodes {
		node.stopMover()
	}
	c.simulator.SetFaults(objsim.Faults{ErrorRate: 1})
	// The first pass fails to make a part cold. Many such moves leave no capacity for a failure of the hot part.
	for range 2 {
		c.advanceTime(4 * time.Hour)
		c.runPlannerPass()
	}
	if tiers := c.state.ComputeStatistics().Tiers; tiers[model.Warm].Files != 2 {
		t.Errorf("tiers=%+v, expected that the first move of the hot part needs no bucket", tiers)
	}
}

func TestSmallPartsOfADownNodeAreNotMergedFromTheirObjects(t *testing.T) {
	c := newTestCluster(t, Options{}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.flush(0, c.buildBlock("a", day, 10))
	c.compact()
	c.waitUntilOnlyLiveCopiesRemain()
	entry := c.listLiveParts()[0]
	c.setLiveness(c.getNode(entry.ListFiles()[0].Node), false, false)
	c.flush(0, c.buildBlock("a", c.getTime().Sub(time.Unix(0, entry.Times.Start)), 10))
	c.advanceTime(time.Minute)
	c.waitForAllParts("the flush is merged", hasFinalCopies)
	c.advanceTime(7 * time.Hour)
	c.runPlannerPass()
	if parts := c.listLiveParts(); len(parts) != 2 {
		t.Errorf("parts=%v, expected that part=%d is not merged", listPartIDs(parts), entry.ID)
	}
	if c.compact(); len(c.listLiveParts()) != 1 {
		t.Errorf("parts=%v after a compaction, expected one", listPartIDs(c.listLiveParts()))
	}
}

func TestMissingObjectsAreReportedUntilAllAreFound(t *testing.T) {
	c := newTestCluster(t, longHotAge, repeatNode(2, nodeConfig{roles: hotAndWarm})...)
	c.createRewrittenParts(2 * lookupSampleCount)
	c.waitForAllParts("the parts are uploaded", hasFinalCopies)
	for _, node := range c.nodes {
		node.stopMover()
	}
	node := c.nodes[0]
	checkRound := func(isRestoringExpected bool) {
		t.Helper()
		requireSuccess(t, node.objectScrubber.restoreMissingObjects(t.Context()))
		if isRestoring := node.GetFailures().IsRestoringObjects; isRestoring != isRestoringExpected {
			t.Fatalf("is_restoring=%t, expected %t", isRestoring, isRestoringExpected)
		}
	}
	checkRound(false)
	for _, entry := range c.listLiveParts() {
		requireSuccess(t, os.Remove(c.getObjectPath(entry)))
	}
	checkRound(true)
	requireSuccess(t, os.Remove(c.getObjectPath(c.listLiveParts()[0])))
	checkRound(true)
	checkRound(false)
}

func TestScrubDoesNotTakeAnObjectThatIsNotVisibleYetForDamaged(t *testing.T) {
	c := newTestCluster(t, longHotAge, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.createRewrittenParts(1)
	c.waitForAllParts("the part is uploaded", hasFinalCopies)
	for _, node := range c.nodes {
		node.stopMover()
	}
	c.simulator.SetFaults(objsim.Faults{VisibilityDelay: 400 * time.Millisecond})
	for _, node := range c.nodes {
		requireSuccess(t, os.Chtimes(c.getObjectPath(c.listLiveParts()[0]), time.Time{}, time.Now()))
		requireSuccess(t, node.objectScrubber.restoreMissingObjects(t.Context()))
	}
	if count := c.sumCounters(func(m *metrics) prometheus.Counter { return m.restoredObjects }); count != 0 {
		t.Errorf("restored_object_count=%v, expected 0", count)
	}
}

func TestFirstFlushNeedsThreeCopiesWithFiveVoters(t *testing.T) {
	c := newTestCluster(t, Options{MergeDelay: time.Hour}, repeatNode(5, nodeConfig{roles: hotAndWarm})...)
	c.assignFiveVoters()
	index := c.flushBatchIndex(model.Hot, c.buildBlock("a", 0, 10))
	countUnderReplicated := func(observations catalog.Observations) int {
		return c.state.ComputeObservedStatistics(observations).UnderReplicated - c.state.ComputeStatistics().UnderReplicated
	}
	for hasBucket, expected := range map[bool]int{true: 1, false: 0} {
		observations := catalog.Observations{HasBucket: hasBucket, DamagedCopies: map[model.CopyID]bool{index.Locations[0].Copy: true}}
		if count := countUnderReplicated(observations); count != expected {
			t.Errorf("has_bucket=%t: under_replicated=%d, expected %d", hasBucket, count, expected)
		}
	}
	lostLocation := index.Locations[0]
	if lostLocation.Node == c.getPlanner().NodeID {
		lostLocation = index.Locations[1]
	}
	c.destroyNodes(lostLocation.Node)
	c.waitUntil("the index has an object", func() bool { return c.state.GetPart(index.ID).HasObject() })
	if age := c.state.GetLeaseTime() - index.CreatedAt; age >= catalog.FlushUploadDelay {
		t.Errorf("the upload has waited for lease_time=%s", age)
	}
}
