package backup

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objstore"
	"github.com/epochstore/epochstore/internal/tier/bucket"
)

func newUpgradedCluster(t *testing.T, objects *objstore.Client, id uint64) *testCluster {
	c := newPointCluster(t, objects, id).testCluster
	requireSuccess(t, objects.PutMarkers(t.Context(), objects.ListMarkerKeys("clusters/"+formatClusterID(id)+"/")))
	return c
}

func (c *testCluster) putObjects(t *testing.T, ids ...model.CopyID) {
	for _, id := range ids {
		requireSuccess(t, c.objects.Put(t.Context(), bucket.GetObjectKey(id), []byte("part")))
	}
}

// expectObjects compares the objects whose IDs are below those that the catalog issues.
func (c *testCluster) expectObjects(t *testing.T, expected ...model.CopyID) {
	t.Helper()
	var actual []model.CopyID
	requireSuccess(t, c.objects.List(t.Context(), bucket.ObjectKeyPrefix, func(object objstore.Object) {
		if id, isPart := bucket.ParseObjectKey(object.Key); isPart && id < 100 {
			actual = append(actual, id)
		}
	}))
	if slices.Sort(actual); !slices.Equal(actual, expected) {
		t.Errorf("objects=%v, expected %v", actual, expected)
	}
}

func (c *testCluster) expectSweep(t *testing.T, expectedCode model.Code, expectedObjects ...model.CopyID) (retainedBackupKeys []string) {
	t.Helper()
	retainedBackupKeys, err := c.DeleteUnlistedObjects(t.Context(), true)
	if (err != nil || expectedCode != "") && !model.HasCode(err, expectedCode) {
		t.Errorf("error=%v, expected code=%q", err, expectedCode)
	}
	c.expectObjects(t, expectedObjects...)
	return retainedBackupKeys
}

func TestSweepDeletesOnlyWhatARestoredBackupDoesNotList(t *testing.T) {
	objects := startReliableObjectStore(t)
	original, restored := newUpgradedCluster(t, objects, 1), newUpgradedCluster(t, objects, 2)
	original.addObjects(t, 1, 2)
	original.archivePart(t, 2)
	requireSuccess(t, original.Write(t.Context()))
	original.putObjects(t, 3)
	restored.expectSweep(t, model.CodeConflict, 1, 2, 3)
	_, err := restored.Restore(t.Context(), "")
	requireSuccess(t, err)
	reservation := catalog.Command{Reserve: &catalog.ReserveCommand{Locations: bucket.ObjectTargets}}
	reservedID := restored.state.Apply(restored.state.GetIndex()+1, catalog.EncodeCommand(reservation)).Locations[0].Copy
	restored.putObjects(t, reservedID)
	const otherKey = bucket.ObjectKeyPrefix + "00/0000000000000004"
	requireSuccess(t, objects.Put(t.Context(), otherKey, []byte("other")))

	requireSuccess(t, restored.commit(catalog.Command{SetRetention: &catalog.RetentionPolicy{Grace: time.Hour}}))
	_, err = restored.DeleteUnlistedObjects(t.Context(), false)
	requireSuccess(t, err)
	restored.expectObjects(t, 1, 2, 3)
	restored.expectSweep(t, "", 1, 2)
	for _, key := range []string{restored.getManifestKey(), bucket.GetObjectKey(reservedID), otherKey} {
		if exists, err := objects.HasObject(t.Context(), key, 0); !exists {
			t.Errorf("key=%s is missing, error=%v", key, err)
		}
	}

	restored.putObjects(t, 3)
	requireSuccess(t, objects.Delete(t.Context(), restored.getManifestKey()))
	if _, err := restored.DeleteUnlistedObjects(t.Context(), true); err == nil {
		t.Error("the sweep succeeded without its manifest file")
	}
	restored.expectObjects(t, 1, 2, 3)
}

func TestSweepDeletesNothingWhileTheRestoredClusterRuns(t *testing.T) {
	objects := startReliableObjectStore(t)
	original, restored := newUpgradedCluster(t, objects, 1), newUpgradedCluster(t, objects, 2)
	original.addObjects(t, 1)
	requireSuccess(t, original.Write(t.Context()))
	_, err := restored.Restore(t.Context(), "")
	requireSuccess(t, err)
	original.addObjects(t, 2)
	restored.addObjects(t, 3)
	original.expectSweep(t, model.CodeConflict, 1, 2, 3)
	if err := original.Write(t.Context()); !model.HasCode(err, model.CodeConflict) {
		t.Fatalf("error=%v, expected that the original cluster finds the restore", err)
	}
	restored.expectSweep(t, model.CodeConflict, 1, 2, 3)
}

func TestSweepKeepsTheObjectsOfAClusterWithoutABackup(t *testing.T) {
	objects := startReliableObjectStore(t)
	own, other := newUpgradedCluster(t, objects, 1), newUpgradedCluster(t, objects, 2)
	own.addObjects(t, 1)
	other.addObjects(t, 2)
	own.expectSweep(t, model.CodeConflict, 1, 2)
	requireSuccess(t, objects.Delete(t.Context(), objects.ListMarkerKeys("clusters/" + formatClusterID(2) + "/")[0]))
	own.expectSweep(t, "", 1)
}

func TestSweepKeepsTheObjectsOfAnAbandonedBackupUntilTheyExpire(t *testing.T) {
	objects := startReliableObjectStore(t)
	original, oldCopy := newUpgradedCluster(t, objects, 1), newUpgradedCluster(t, objects, 1)
	original.addObjects(t, 1, 2, 3)
	original.archivePart(t, 2)
	requireSuccess(t, original.Write(t.Context()))
	oldCopy.addObjects(t, 1)
	oldCopy.expectSweep(t, model.CodeConflict, 1, 2, 3)
	oldCopy.addObjects(t, 4)
	oldCopy.putObjects(t, 5)
	expectedKeys := []string{abandonedKeyPrefix + original.lastWritten.getKey()}
	if keys := oldCopy.expectSweep(t, "", 1, 2, 3, 4); !slices.Equal(keys, expectedKeys) {
		t.Errorf("retained_backup_keys=%q, expected %q", keys, expectedKeys)
	}
	oldCopy.passRetention(t)
	oldCopy.expectSweep(t, "", 1, 4)
}

// putLateObject writes an object whose reservation the catalog has deleted.
func (c *testCluster) putLateObject(t *testing.T) model.CopyID {
	id := pointCluster{c, t}.reserveCopies(bucket.ObjectTargets...)[0].Copy
	requireSuccess(t, c.commit(catalog.Command{Abandon: &catalog.AbandonCommand{Copies: []model.CopyID{id}}}))
	confirmation := &catalog.ConfirmDeletedCommand{Copies: []model.CopyID{id}}
	requireSuccess(t, c.commit(catalog.Command{ConfirmDeleted: confirmation}))
	c.putObjects(t, id)
	return id
}

func (c *testCluster) expectObject(t *testing.T, id model.CopyID, expected bool) {
	t.Helper()
	if exists, err := c.objects.HasObject(t.Context(), bucket.GetObjectKey(id), 0); err != nil || exists != expected {
		t.Errorf("copy=%d has exists=%t and error=%v, expected %t", id, exists, err, expected)
	}
}

func TestSweepOnASharedPrefixDeletesTheObjectsOfItsClusterAndPredecessor(t *testing.T) {
	objects := startReliableObjectStore(t)
	original, other := newUpgradedCluster(t, objects, 1), newUpgradedCluster(t, objects, 2)
	pointCluster{original, t}.backUpEntry()
	otherID, lateID := other.putLateObject(t), original.putLateObject(t)
	original.expectSweep(t, model.CodeConflict)
	original.expectObject(t, lateID, false)

	restored := newUpgradedCluster(t, objects, 3)
	lateID = original.putLateObject(t)
	_, err := restored.Restore(t.Context(), "")
	requireSuccess(t, err)
	// Another cluster that has restored the same one can list the object.
	siblingMarkerKey := original.lastWritten.getMarkerKey(2)
	requireSuccess(t, objects.EnsureMarker(t.Context(), siblingMarkerKey))
	restored.expectSweep(t, model.CodeConflict)
	restored.expectObject(t, lateID, true)
	requireSuccess(t, objects.Delete(t.Context(), siblingMarkerKey))
	restored.expectSweep(t, model.CodeConflict)
	restored.expectObject(t, lateID, false)
	restored.expectObject(t, otherID, true)
}

func TestDamagedManifestFileStopsNoSweepOfLaterObjects(t *testing.T) {
	c := newUpgradedCluster(t, startReliableObjectStore(t), 1)
	c.addObjects(t, 1, 2)
	c.archivePart(t, 2)
	requireSuccess(t, c.objects.Put(t.Context(), c.getManifestKey(), []byte("corrupt")))
	lateID := c.putLateObject(t)
	c.expectSweep(t, "", 1, 2)
	c.expectObject(t, lateID, false)
}

// The first object stands for one that an expired and lost manifest file has listed.
func TestSweepEndsBesideTheAcceptedLossOfAManifestFile(t *testing.T) {
	c := newUpgradedCluster(t, startReliableObjectStore(t), 1)
	c.addObjects(t, 2)
	c.archivePart(t, 2)
	requireSuccess(t, c.objects.Put(t.Context(), bucket.GetObjectKey(1), []byte("part")))
	requireSuccess(t, c.objects.Delete(t.Context(), c.getManifestKey()))
	requireSuccess(t, c.objects.EnsureMarker(t.Context(), fmt.Sprintf(bucket.AcceptLossKeyFormat, 1)))
	_, err := c.DeleteUnlistedObjects(t.Context(), true)
	if err != nil && !model.HasCode(err, model.CodeCorrupt) {
		t.Fatal(err)
	}
	knownbugtest.ExpectFailure(t, "lost_manifest_files_block_erasures", err)
}
