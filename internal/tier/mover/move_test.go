package mover

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objsim"
	"github.com/epochstore/epochstore/internal/objstore"
	"github.com/epochstore/epochstore/internal/tier"
	"github.com/epochstore/epochstore/internal/tier/disk"
	"github.com/epochstore/epochstore/internal/tier/placer"
)

// createRewrittenParts leaves partCount live hot parts that never merge with each other, and no other copies.
func (c *testCluster) createRewrittenParts(partCount int) {
	for index := range partCount {
		c.flush(0, c.buildBlock("a", time.Duration(index)*day, 100))
	}
	c.compact()
	c.waitUntilOnlyLiveCopiesRemain()
}

// longHotAge keeps the parts of createRewrittenParts hot.
var longHotAge = Options{HotAge: 100 * day, WarmAge: 200 * day}

// isAbsentFrom matches a part with exactly fileCount files, none of which is on node.
func isAbsentFrom(node *testNode, fileCount int) func(*catalog.Part) bool {
	return func(entry *catalog.Part) bool {
		_, exists := placer.FindLocation(entry.Locations, node.NodeID)
		return !exists && len(entry.ListFiles()) == fileCount
	}
}

func TestOpenReaderFollowsPartThroughAllTiers(t *testing.T) {
	c := newTestCluster(t, Options{},
		append(repeatNode(2, nodeConfig{roles: catalog.RoleHot}), repeatNode(2, nodeConfig{roles: hotAndWarm})...)...)
	c.createRewrittenParts(1)
	entry := c.listLiveParts()[0]
	reader, err := c.nodes[1].store.OpenPart(t.Context(), entry)
	requireSuccess(t, err)
	var isDone atomic.Bool
	var group sync.WaitGroup
	var statistics tier.ReadStatistics
	group.Go(func() {
		for ctx := tier.WithReadStatistics(t.Context(), &statistics); !isDone.Load(); time.Sleep(time.Millisecond) {
			if _, err := reader.ReadBlock(ctx, 0, nil); err != nil {
				t.Errorf("read failed during a move: %v", err)
			}
		}
	})
	defer group.Wait()
	defer isDone.Store(true)
	for tier, elapsedTime := range []time.Duration{0, 6 * time.Hour, 14 * day} {
		c.advanceTime(elapsedTime)
		c.waitUntil("the reader reads the next tier", func() bool { return statistics.Bytes[tier].Load() > 0 })
		c.waitUntilOnlyLiveCopiesRemain()
		c.verifyNewestRows(c.nodes[0])
	}
}

func TestCopiesOfLostNodeAreReplacedAndDeletedWhenItReturns(t *testing.T) {
	c := newTestCluster(t, longHotAge, repeatNode(4, nodeConfig{roles: hotAndWarm, lacksObjectStore: true})...)
	c.createRewrittenParts(20)
	planner := c.nodes[0]
	planner.stop()
	// The catalog does not know yet, so reads and writes must fail over by themselves.
	c.verifyNewestRows(c.nodes[1])
	for range 10 {
		_, err := c.tryFlush(c.nodes[1].store, 1, c.buildBlock("a", 0, 10))
		requireSuccess(t, err)
	}
	c.setLiveness(planner, false, true)
	c.waitForAllParts("no copy is on the lost node", isAbsentFrom(planner, catalog.MaxFileCount))
	c.waitUntil("the garbage of the lost node is confirmed", func() bool { return len(c.state.ListGarbage()) == 0 })
	c.startNode(planner, nodeConfig{roles: hotAndWarm, lacksObjectStore: true})
	c.waitUntilOnlyLiveCopiesRemain()
	c.verifyNewestRows(planner)
}

func TestReconcileReportsMissingAndCorruptCopies(t *testing.T) {
	damages := map[string]func(*testCluster, catalog.Location){
		"corrupt": (*testCluster).corruptCopy,
		"missing": func(c *testCluster, location catalog.Location) {
			requireSuccess(c.t, os.Remove(c.getCopyPath(location)))
		},
		"truncated": func(c *testCluster, location catalog.Location) {
			requireSuccess(c.t, os.Truncate(c.getCopyPath(location), 100))
		},
		"unreadable": func(c *testCluster, location catalog.Location) {
			if runtime.GOOS != "linux" {
				c.t.Skip("the test needs /proc/self/mem, whose first page gives EIO")
			}
			requireSuccess(c.t, os.Remove(c.getCopyPath(location)))
			requireSuccess(c.t, os.Symlink("/proc/self/mem", c.getCopyPath(location)))
		},
	}
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, longHotAge, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
			c.createRewrittenParts(10)
			restartedNode := c.getNode(c.listLiveParts()[0].ListFiles()[0].Node)
			restartedNode.stop()
			damagedCopies := restartedNode.listLocalCopies()
			for _, local := range damagedCopies {
				damage(c, local.location)
			}
			c.startNode(restartedNode, nodeConfig{roles: hotAndWarm})
			for _, local := range damagedCopies {
				if slices.Contains(c.state.GetPart(local.entry.ID).Locations, local.location) {
					t.Errorf("the catalog still has the damaged location=%+v", local.location)
				}
			}
			c.waitForAllParts("every part has two intact copies", func(entry *catalog.Part) bool {
				return c.hasIntactCopies(entry.ID)
			})
			c.verifyNewestRows(restartedNode)
		})
	}
}

func TestDamagedCopyIsRestored(t *testing.T) {
	damages := map[string]func(*testCluster, catalog.Location){
		"corrupt": (*testCluster).corruptCopy,
		"deleted": func(c *testCluster, location catalog.Location) {
			requireSuccess(c.t, os.Remove(c.getCopyPath(location)))
		},
		"truncated": func(c *testCluster, location catalog.Location) {
			requireSuccess(c.t, os.Truncate(c.getCopyPath(location), 100))
		},
	}
	for name, damage := range damages {
		for detector, scrubInterval := range map[string]time.Duration{"read": time.Hour, "scrub": testPollInterval} {
			t.Run(name+" found by "+detector, func(t *testing.T) {
				c := newTestCluster(t, Options{ScrubInterval: scrubInterval},
					repeatNode(3, nodeConfig{roles: hotAndWarm})...)
				c.createRewrittenParts(1)
				entry := c.listLiveParts()[0]
				for _, location := range entry.ListFiles() {
					damage(c, location)
					for _, node := range c.nodes {
						if node.store.ClearCaches(); detector == "read" {
							c.verifyNewestRows(node)
						}
					}
					c.waitUntil("the copy is restored", func() bool {
						isDamaged := slices.Contains(c.getNode(location.Node).disk.ListDamagedCopies(), location.Copy)
						return c.hasIntactCopies(entry.ID) && !isDamaged
					})
				}
			})
		}
	}
}

func TestDrainingKeepsTheOnlyIntactCopyUntilTheOtherIsRestored(t *testing.T) {
	c := newTestCluster(t, Options{ScrubInterval: time.Hour}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.createRewrittenParts(1)
	entry := c.listLiveParts()[0]
	c.corruptCopy(entry.Locations[0])
	draining := c.getNode(entry.Locations[1].Node)
	c.mustCommit(catalog.Command{
		DrainNode: &catalog.DrainNodeCommand{Name: draining.NodeID.String(), Draining: true},
	})
	c.waitForAllParts("no copy is on the draining node", isAbsentFrom(draining, placer.MinFileCount))
	if !c.hasIntactCopies(entry.ID) {
		t.Error("the draining node's copy was dropped while the other one was corrupt")
	}
	c.waitUntilOnlyLiveCopiesRemain()
}

func TestRebalancingUsesNewNodesAndZones(t *testing.T) {
	c := newTestCluster(t, longHotAge,
		repeatNode(3, nodeConfig{roles: catalog.RoleHot, zone: "first", capacityBytes: 1 << 26})...)
	const partCount = 40
	c.createRewrittenParts(partCount)
	c.advanceTime(time.Hour)
	addedNode := c.addNode(nodeConfig{roles: catalog.RoleHot, zone: "first", capacityBytes: 1 << 26})
	c.waitUntil("the new node has most of its share", func() bool {
		return len(addedNode.listLocalCopies()) >= partCount*placer.MinFileCount/4*2/3
	})
	remote := c.addNode(nodeConfig{roles: catalog.RoleHot, zone: "second", capacityBytes: 1 << 26})
	c.waitUntil("every part has a copy in the second zone", func() bool {
		return len(remote.listLocalCopies()) == partCount
	})
	flushedPart := c.flush(0, c.buildBlock("a", 0, 1))
	if _, exists := placer.FindLocation(flushedPart.Locations, remote.NodeID); !exists {
		t.Errorf("a new part has locations=%v, expected one in each zone", flushedPart.Locations)
	}
	c.verifyNewestRows(addedNode)
}

// TestPinsRetainNoMergedRows also has a disk under pressure, which must not stop merges.
func TestPinsRetainNoMergedRows(t *testing.T) {
	const capacityBytes = 200 << 10
	c := newTestCluster(t, Options{MergeDelay: time.Millisecond}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	full := c.addNode(nodeConfig{roles: hotAndWarm, capacityBytes: capacityBytes})
	filler := make([]byte, capacityBytes*9/10)
	locations, err := c.ReserveCopies(t.Context(), []catalog.Location{{Node: full.NodeID}})
	requireSuccess(t, err)
	requireSuccess(t, full.store.WriteCopy(t.Context(), locations[0], filler, xxh3.Hash(filler)))
	c.waitUntil("a disk is under pressure", func() bool { return c.state.GetNode(full.NodeID).Disk.Pressure })
	pinnedRows := map[*catalog.Epoch][]string{}
	for index := range 2 * mergeFanIn {
		pinnedRows[c.pin(time.Hour)] = slices.Clone(c.expectedRows)
		c.flush(model.ShardID(index%2), c.buildBlock("a", 0, 100), c.buildBlock("b", 0, 10))
	}
	c.compact()
	c.advanceTime(catalog.RecentEpochLifetime + time.Second)
	c.waitForAllParts("pins retain only histories", func(entry *catalog.Part) bool {
		return entry.IsLive() || entry.Kind == catalog.StreamHistory
	})
	for epoch, rows := range pinnedRows {
		node := c.nodes[epoch.Number%3]
		c.verifyRows(node, epoch, rows)
		reader, err := node.store.OpenPart(t.Context(), c.state.FindHistoryPart(1, epoch.Cuts[1]))
		requireSuccess(t, err)
		if history, err := reader.ReadSection(t.Context(), "history"); string(history) != fmt.Sprint(epoch.Cuts[1]) {
			t.Errorf("the history of cut=%d is %q, error=%v", epoch.Cuts[1], history, err)
		}
	}
	c.waitForUploads()
	c.advanceTime(time.Hour)
	c.flush(0, c.buildBlock("a", 0, 1), c.buildBlock("b", 0, 1))
	c.compact()
	c.waitForUploads()
	c.advanceTime(time.Hour)
	c.waitUntilOnlyLiveCopiesRemain()
	c.verifyNewestRows(c.nodes[0])
	if parts := c.listLiveParts(); parts[len(parts)-1].HasCommitEpochs {
		t.Errorf("part=%+v has commit epochs, although it was merged after all leases had ended", parts[len(parts)-1])
	}
}

func TestAbandonedAndUnknownFilesAreDeleted(t *testing.T) {
	c := newTestCluster(t, Options{ScrubInterval: testPollInterval},
		repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	store := c.nodes[0].store
	data := make([]byte, 2*disk.ChunkBytes+1)
	for _, tier := range []model.Tier{model.Hot, model.Cold} {
		_, err := store.Put(t.Context(), data, tier)
		requireSuccess(t, err)
	}
	requireSuccess(t, store.Disk.WriteChunk(disk.Identity{Copy: 1, SizeBytes: 10}, 0, []byte("half")))
	c.waitUntil("the unknown file is deleted", func() bool { return c.countStoredCopies() == catalog.MaxFileCount+1 })
	c.advanceTime(catalog.ReservationLifetime)
	c.waitUntilOnlyLiveCopiesRemain()

	// The local catalog can lag behind the reservation of a copy that another node writes here.
	unissuedCopy := disk.Identity{Copy: math.MaxUint64, SizeBytes: 10}
	requireSuccess(t, store.Disk.WriteChunk(unissuedCopy, 0, []byte("half")))
	requireSuccess(t, c.nodes[0].DeleteOrphanFiles(t.Context()))
	if c.countStoredCopies() != 1 {
		t.Error("a copy whose reservation has not been applied was deleted")
	}
	requireSuccess(t, store.Disk.Remove(unissuedCopy.Copy))
	if usage := store.GetDiskUsage(); usage.UsedBytes != 0 {
		t.Errorf("used_bytes=%d, expected 0", usage.UsedBytes)
	}
}

func TestObjectsAreDeletedOnlyAfterBackup(t *testing.T) {
	var canBackUp atomic.Bool
	var failureCount atomic.Int64
	options := Options{BackupInterval: testPollInterval, WriteBackup: func(context.Context) error {
		if canBackUp.Load() {
			return nil
		}
		failureCount.Add(1)
		return errors.New("injected failure")
	}}
	c := newTestCluster(t, options, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	for _, tier := range []model.Tier{model.Cold, model.Hot} {
		locations, err := c.nodes[0].store.Put(t.Context(), []byte("data"), tier)
		requireSuccess(t, err)
		c.nodes[0].store.Abandon(t.Context(), locations)
	}
	c.waitUntil("the files are deleted", func() bool { return c.countStoredCopies() <= 1 && failureCount.Load() > 4 })
	if garbage := c.state.ListGarbage(); c.countStoredCopies() != 1 {
		t.Fatalf("the object was deleted without a backup; garbage=%+v", garbage)
	}
	if failure := c.nodes[0].GetFailures().Backup; failure == "" {
		t.Error("the planner does not report the failing backup")
	}
	canBackUp.Store(true)
	c.waitUntilOnlyLiveCopiesRemain()
	if failure := c.nodes[0].GetFailures().Backup; failure != "" {
		t.Errorf("the planner still reports failure=%q", failure)
	}
}

func TestOneBackupBetweenFailuresReleasesNoObject(t *testing.T) {
	var callCount atomic.Int64
	options := Options{BackupInterval: testPollInterval, WriteBackup: func(context.Context) error {
		if callCount.Add(1)%2 == 0 { // As if a stale listing had omitted the marker of a restore.
			return nil
		}
		return errors.New("another cluster has restored this one")
	}}
	c := newTestCluster(t, options, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	locations, err := c.nodes[0].store.Put(t.Context(), []byte("data"), model.Cold)
	requireSuccess(t, err)
	c.nodes[0].store.Abandon(t.Context(), locations)
	c.advanceTime(time.Hour)
	endCount := callCount.Load() + 4
	c.waitUntil("two backups have succeeded", func() bool { return callCount.Load() > endCount })
	c.nodes[0].stopMover()
	requireSuccess(t, c.nodes[0].deleteGarbageObjects(t.Context()))
	if c.countStoredCopies() != 1 || len(c.state.ListGarbage()) != 1 {
		t.Errorf("the object was deleted; garbage=%+v", c.state.ListGarbage())
	}
}

func TestObjectsOutlastTheListingsOfAStoreWithALongRetryTimeout(t *testing.T) {
	options := Options{WriteBackup: func(context.Context) error { return nil }}
	c := newTestCluster(t, options, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.simulator.SetFaults(objsim.Faults{})
	planner := c.nodes[0]
	locations, err := planner.store.Put(t.Context(), []byte("data"), model.Cold)
	requireSuccess(t, err)
	planner.stopMover()
	planner.bucket.Client, err = objstore.New(objstore.Options{URL: c.objectURL, RetryTimeout: time.Hour})
	requireSuccess(t, err)
	planner.store.Abandon(t.Context(), locations)
	for _, expectedCount := range []int{1, 0} {
		c.advanceTime(3 * time.Hour)
		for range 2 {
			requireSuccess(t, planner.writeBackup(t.Context()))
		}
		requireSuccess(t, planner.deleteGarbageObjects(t.Context()))
		if count := len(c.state.ListGarbage()); count != expectedCount {
			t.Fatalf("garbage_count=%d, expected %d", count, expectedCount)
		}
	}
}

func TestFailedReservationMakesNoPartCold(t *testing.T) {
	c := newTestCluster(t, Options{}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	store, data := c.nodes[0].store, []byte("recent rows")
	c.reservationFailureCount.Store(1)
	if locations, err := store.Put(t.Context(), data, model.Hot); !model.HasCode(err, model.CodeUnavailable) {
		t.Errorf("locations=%v error=%v, expected code=%s", locations, err, model.CodeUnavailable)
	}
	locations, err := store.Put(t.Context(), data, model.Hot)
	if err != nil || len(locations) != catalog.MaxFileCount || locations[0].Tier != model.Hot {
		t.Errorf("the retry has locations=%v error=%v, expected %d hot copies", locations, err, catalog.MaxFileCount)
	}
}
