package mover

import (
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objsim"
	"github.com/epochstore/epochstore/internal/objstore"
	"github.com/epochstore/epochstore/internal/tier/bucket"
	"github.com/epochstore/epochstore/internal/tier/placer"
	"github.com/epochstore/epochstore/internal/waittest"
)

func (c *testCluster) restartWithObjectURL(url string, nodes ...*testNode) {
	for _, node := range nodes {
		node.stop()
		c.startNode(node, nodeConfig{roles: hotAndWarm, objectURL: url})
	}
}

func (c *testCluster) expectObjectRefusal(node *testNode) {
	c.t.Helper()
	waittest.WaitForSuccess(c.t, waitTimeout, func() error {
		_, err := node.store.Put(c.t.Context(), []byte("data"), model.Cold)
		if err == nil {
			c.t.Fatalf("node=%s has stored an object outside the cluster's location", node.NodeID)
		}
		if model.HasCode(err, model.CodeMisconfigured) {
			return nil
		}
		return err
	})
}

func (c *testCluster) expectObjectWrite(node *testNode) {
	c.t.Helper()
	waittest.WaitForSuccess(c.t, waitTimeout, func() error {
		_, err := node.store.Put(c.t.Context(), []byte("data"), model.Cold)
		return err
	})
}

func serveSimulator(t *testing.T, simulator *objsim.Server) (url string) {
	server := httptest.NewServer(simulator)
	t.Cleanup(server.Close)
	return server.URL
}

func TestNodeWithAnotherPrefixStoresNoObjectAndOthersTakeOver(t *testing.T) {
	c := newTestCluster(t, Options{}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.restartWithObjectURL(c.objectURL+"/epochstore/mistyped", c.nodes[2])
	c.expectObjectRefusal(c.nodes[2])
	if err := c.nodes[2].store.CheckBucket(t.Context()); !model.HasCode(err, model.CodeMisconfigured) {
		t.Errorf("CheckBucket returned error=%v, expected code=%s", err, model.CodeMisconfigured)
	}
	for index := range 6 {
		c.flush(0, c.buildBlock("a", time.Duration(20+index)*day, 10))
		c.advanceTime(time.Minute)
		c.waitForAllParts("every live part is cold", func(entry *catalog.Part) bool {
			return !entry.IsLive() || entry.GetTier() == model.Cold
		})
	}
	c.advanceTime(0)
	c.verifyNewestRows(c.nodes[0])
}

func TestAllNodesWithAnotherPrefixThanTheObjectsStoreNone(t *testing.T) {
	c := newTestCluster(t, Options{}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.flush(0, c.buildBlock("a", 20*day, 10))
	c.compact()
	c.restartWithObjectURL(c.objectURL+"/epochstore/mistyped", c.nodes...)
	c.expectObjectRefusal(c.nodes[0])

	// An upgraded or restored cluster has no marker.
	c.restartWithObjectURL(c.objectURL, c.nodes...)
	requireSuccess(t, c.objects.Delete(t.Context(), c.nodes[0].bucket.ListMarkerKeys()[0]))
	c.expectObjectWrite(c.nodes[0])
}

func TestWarmPartGetsASecondFileWhileTheBucketIsMissing(t *testing.T) {
	for _, event := range []string{"unset", "emptied", "unset on the planner"} {
		t.Run(event, func(t *testing.T) {
			c := newTestCluster(t, Options{}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
			c.flush(0, c.buildBlock("a", 2*day, 10))
			c.compact()
			c.waitForAllParts("the part has an object and one file", hasFinalCopies)
			c.waitUntilOnlyLiveCopiesRemain()
			config, changedNodes := nodeConfig{roles: hotAndWarm, lacksObjectStore: true}, c.nodes
			switch event {
			case "emptied":
				config.objectURL = c.objectURL + "/epochstore/empty"
			case "unset on the planner":
				changedNodes = c.nodes[:1]
			}
			for _, node := range changedNodes {
				node.stop()
				c.startNode(node, config)
			}
			if len(changedNodes) == 1 {
				requireSuccess(t, c.nodes[0].fetchTierAges(t.Context()))
				if c.runPlannerPass(); c.sumMovedBytes(reasonRepair) > 0 {
					t.Error("the part was repaired, although two nodes have the bucket")
				}
				return
			}
			c.waitUntil("the part has two files", func() bool {
				for _, node := range c.nodes {
					_ = node.store.CheckBucket(t.Context()) // The probe of a running node.
				}
				return c.hasIntactCopies(c.listLiveParts()[0].ID)
			})
			c.restartWithObjectURL(c.objectURL, c.nodes...)
			c.waitForAllParts("the second file is dropped again", hasFinalCopies)
			c.verifyNewestRows(c.nodes[0])
		})
	}
}

func TestFirstObjectNeedsTheServerOfTheOtherNodes(t *testing.T) {
	c := newTestCluster(t, Options{}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	otherSimulator, err := objsim.NewServer(t.TempDir(), objsim.Faults{})
	requireSuccess(t, err)
	c.restartWithObjectURL(serveSimulator(t, otherSimulator), c.nodes[0])
	c.expectObjectRefusal(c.nodes[0])
	c.restartWithObjectURL(serveSimulator(t, c.simulator), c.nodes[0])
	c.expectObjectWrite(c.nodes[0])
}

func TestAcceptedLossOfTheBucketResumesObjectWrites(t *testing.T) {
	c := newTestCluster(t, Options{}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.flush(0, c.buildBlock("a", 20*day, 10))
	c.compact()
	const key = "clusters/0000000000000001/accept-missing-objects"
	newURL := c.objectURL + "/epochstore/new"
	c.restartWithObjectURL(newURL, c.nodes...)
	c.expectObjectRefusal(c.nodes[0])
	if err := c.nodes[0].store.CheckBucket(t.Context()); err == nil || !strings.Contains(err.Error(), key) {
		t.Fatalf("CheckBucket returned error=%v, expected it to name key=%s", err, key)
	}
	objects := c.newObjectClient(newURL)
	requireSuccess(t, objects.Put(t.Context(), key, nil))
	c.expectObjectWrite(c.nodes[0])
	requireSuccess(t, objects.VerifyMarkers(t.Context(), c.nodes[0].bucket.ListMarkerKeys()))
}

func TestBackupConfirmsALocationWithoutMarkerAndObjects(t *testing.T) {
	c := newTestCluster(t, Options{}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.flush(0, c.buildBlock("a", 20*day, 10))
	c.compact()
	url := c.objectURL + "/epochstore/only-backups"
	requireSuccess(t, c.newObjectClient(url).Put(t.Context(), "backups/0000000000000001/1-1", []byte("backup")))
	c.restartWithObjectURL(url, c.nodes...)
	c.expectObjectWrite(c.nodes[0])
}

func TestNodeThatMissesTheMoveOfTheColdTierStoresNoObject(t *testing.T) {
	for name, hasOtherServer := range map[string]bool{"other prefix": false, "other server": true} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, Options{}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
			c.expectObjectWrite(c.nodes[0])
			newURL := c.objectURL + "/epochstore/moved"
			if hasOtherServer {
				otherSimulator, err := objsim.NewServer(t.TempDir(), objsim.Faults{})
				requireSuccess(t, err)
				newURL = serveSimulator(t, otherSimulator)
			}
			requireSuccess(t, c.newObjectClient(newURL).PutMarkers(t.Context(), c.nodes[0].bucket.ListMarkerKeys()))
			for _, node := range c.nodes {
				node.stopMover()
			}
			c.restartWithObjectURL(newURL, c.nodes[1:]...)
			c.restartWithObjectURL(c.objectURL, c.nodes[0])
			c.expectObjectRefusal(c.nodes[0])
			c.expectObjectWrite(c.nodes[1])

			c.nodes[2].stop()
			c.setLiveness(c.nodes[2], false, false)
			c.expectObjectRefusal(c.nodes[0])
		})
	}
}

func TestFirstNodeWithABucketStoresNoObject(t *testing.T) {
	c := newTestCluster(t, Options{}, repeatNode(3, nodeConfig{roles: hotAndWarm, lacksObjectStore: true})...)
	c.restartWithObjectURL(c.objectURL, c.nodes[0])
	if _, err := c.nodes[0].store.Put(t.Context(), []byte("data"), model.Cold); err == nil {
		t.Fatal("the only node with a bucket has stored the first object")
	}
	c.restartWithObjectURL(c.objectURL, c.nodes[1])
	c.expectObjectWrite(c.nodes[0])
}

func TestNodeMarkersAreWrittenAgainAfterTheirLoss(t *testing.T) {
	c := newTestCluster(t, Options{}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.restartWithObjectURL(serveSimulator(t, c.simulator), c.nodes[0])
	store := c.nodes[0].store
	waittest.WaitForSuccess(t, waitTimeout, func() error { return store.CheckBucket(t.Context()) })
	c.simulator.SetFaults(objsim.Faults{})
	var markerKeys []string
	requireSuccess(t, c.objects.List(t.Context(), "clusters/0000000000000001/nodes/", func(object objstore.Object) {
		markerKeys = append(markerKeys, object.Key)
	}))
	if len(markerKeys) != 1 {
		t.Fatalf("marker_keys=%v, expected one", markerKeys)
	}
	requireSuccess(t, c.objects.Delete(t.Context(), markerKeys[0]))
	waittest.WaitForSuccess(t, waitTimeout, func() error { return store.CheckBucket(t.Context()) })
}

func TestMinorityThatStartsFirstStoresNoObject(t *testing.T) {
	c := newTestCluster(t, Options{}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.expectObjectWrite(c.nodes[0])
	newURL := c.objectURL + "/epochstore/moved"
	requireSuccess(t, c.newObjectClient(newURL).PutMarkers(t.Context(), c.nodes[0].bucket.ListMarkerKeys()))
	c.stopMajority()
	c.restartWithObjectURL(c.objectURL, c.nodes[0])
	for _, areLost := range []bool{false, true} {
		for _, node := range c.nodes[1:] {
			c.setLiveness(node, false, areLost)
		}
		waittest.WaitForSuccess(t, waitTimeout, func() error { return c.nodes[0].store.CheckBucket(t.Context()) })
		if _, err := c.nodes[0].store.Put(t.Context(), []byte("data"), model.Cold); err == nil {
			t.Fatalf("are_lost=%t: one node of three has stored an object while the others are down", areLost)
		}
	}
	c.restartWithObjectURL(newURL, c.nodes[1:]...)
	c.expectObjectRefusal(c.nodes[0])
	c.expectObjectWrite(c.nodes[1])
}

// stopMajority leaves one of three nodes running.
func (c *testCluster) stopMajority() {
	for _, node := range c.nodes[1:] {
		node.stop()
		c.setLiveness(node, false, false)
	}
}

func TestMinorityThatStartsFirstDeletesNoObject(t *testing.T) {
	c := newTestCluster(t, Options{}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.expectObjectWrite(c.nodes[0])
	c.stopMajority()
	c.restartWithObjectURL(c.objectURL, c.nodes[0])
	store := c.nodes[0].store
	waittest.WaitForSuccess(t, waitTimeout, func() error { return store.CheckBucket(t.Context()) })
	// The catalog would forget the object, and it would stay in the location of the other nodes.
	if store.DeleteObject(t.Context(), 1) == nil {
		t.Error("one node of three has deleted an object while the others are down")
	}
	if !c.nodes[0].GetFailures().LacksBucketMajority {
		t.Error("the node does not report that it waits for a majority")
	}
	c.restartWithObjectURL(c.objectURL, c.nodes[1])
	waittest.WaitForSuccess(t, waitTimeout, func() error { return store.DeleteObject(t.Context(), 1) })
	if c.nodes[0].GetFailures().LacksBucketMajority {
		t.Error("the node still reports that it waits for a majority")
	}
}

func TestRollingRestartKeepsTheBucketConfirmedWhileHalfOfTheNodesAreDown(t *testing.T) {
	c := newTestCluster(t, Options{}, repeatNode(4, nodeConfig{roles: hotAndWarm})...)
	c.expectObjectWrite(c.nodes[1])
	for _, node := range c.nodes[2:] {
		node.stop()
		c.setLiveness(node, false, true)
	}
	for _, node := range c.nodes[:2] {
		c.restartWithObjectURL(c.objectURL, node)
		c.expectObjectWrite(node)
	}
}

func TestLocationPollNamesTheErrorOfTheNodesOwnBucket(t *testing.T) {
	c := newTestCluster(t, Options{}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.restartWithObjectURL(newRefusingBucket(t), c.nodes[0]) // It differs from the others only in the host.
	c.waitUntil("the error names the refusal", func() bool {
		err := c.nodes[0].store.CheckBucket(t.Context())
		return err != nil && strings.Contains(err.Error(), "the object store refused the put")
	})
}

func TestObjectsThatAnAbsentMemberListsOutlastTheirMerge(t *testing.T) {
	for _, event := range []string{"return", "timeout"} {
		t.Run(event, func(t *testing.T) {
			c := newTestCluster(t, Options{}, repeatNode(4, nodeConfig{roles: hotAndWarm})...)
			addColdRows := func() (object model.CopyID) {
				c.flush(0, c.buildBlock("a", 20*day, 10))
				requireSuccess(t, c.nodes[0].Compact(t.Context()))
				c.waitForUploads()
				if parts := c.listLiveParts(); len(parts) != 1 {
					t.Fatalf("live_part_count=%d, expected one", len(parts))
				}
				return bucket.GetObjectID(c.listLiveParts()[0])
			}
			waitForDeletion := func(object model.CopyID) {
				c.waitUntil("the object is deleted", func() bool {
					c.advanceTime(catalog.RecentEpochLifetime / 8)
					return !c.state.IsCopyKnown(object)
				})
			}
			listedObject := addColdRows()
			listedPart, absentNode := c.listLiveParts()[0], c.nodes[3]
			absentNode.stop()
			c.setLiveness(absentNode, false, true)
			c.nodes[0].stopMover()
			c.nodes[0].recordAbsentMembers()
			c.nodes[0].stop, c.nodes[0].stopMover = runMover(t, c.nodes[0].Mover, c.nodes[0].Transport)
			laterObject := addColdRows()
			addColdRows()
			waitForDeletion(laterObject)
			if !c.state.IsCopyKnown(listedObject) || !c.isObjectIntact(listedPart) {
				t.Fatal("the object that the absent member lists is deleted")
			}
			if event == "return" {
				c.startNode(absentNode, nodeConfig{roles: hotAndWarm})
			} else {
				c.advanceTime(maxAbsenceRetention)
			}
			waitForDeletion(listedObject)
		})
	}
}

func TestRetainedObjectIsDeletedOnlyAfterItsRelease(t *testing.T) {
	var retainedID atomic.Uint64
	options := Options{IsObjectRetained: func(id model.CopyID) bool { return uint64(id) == retainedID.Load() }}
	c := newTestCluster(t, options, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	locations, err := c.ReserveCopies(t.Context(), slices.Repeat(bucket.ObjectTargets, 2))
	requireSuccess(t, err)
	retainedID.Store(uint64(locations[0].Copy))
	requireSuccess(t, c.AbandonCopies(t.Context(), placer.ListCopyIDs(locations)))
	c.waitUntil("the other object is deleted", func() bool { return !c.state.IsCopyKnown(locations[1].Copy) })
	if !c.state.IsCopyKnown(locations[0].Copy) {
		t.Fatal("the retained object is deleted")
	}
	retainedID.Store(0)
	c.waitUntil("all garbage is deleted", func() bool { return len(c.state.ListGarbage()) == 0 })
}
