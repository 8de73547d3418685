package backup

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objstore"
)

// startObjectStoreWithHiddenPrefix answers each read of a key with the stored prefix with 404, and its listing with no
// key.
func startObjectStoreWithHiddenPrefix(t *testing.T) (*objstore.Client, *atomic.Value) {
	var hiddenPrefix atomic.Value
	hiddenPrefix.Store("")
	return startFilteredObjectStore(t, func(writer http.ResponseWriter, request *http.Request) bool {
		switch prefix := hiddenPrefix.Load().(string); {
		case prefix == "" || request.Method != http.MethodGet:
			return false
		case strings.HasPrefix(request.URL.Query().Get("prefix"), prefix):
			_, _ = io.WriteString(writer, "<ListBucketResult></ListBucketResult>")
		case strings.Contains(request.URL.Path, "/"+prefix):
			writer.WriteHeader(http.StatusNotFound)
			_, _ = io.WriteString(writer, "<Error><Code>NoSuchKey</Code></Error>")
		default:
			return false
		}
		return true
	}), &hiddenPrefix
}

func startDivergedClusters(t *testing.T, objects *objstore.Client) (original, oldCopy *testCluster) {
	original, oldCopy = newUpgradedCluster(t, objects, 1), newUpgradedCluster(t, objects, 1)
	original.addObjects(t, 1, 2, 3)
	original.advanceIndex(t, 100)
	requireSuccess(t, original.Write(t.Context()))
	requireSuccess(t, oldCopy.commit(catalog.Command{SetRetention: &catalog.RetentionPolicy{Grace: 7 * model.Day}}))
	oldCopy.addObjects(t, 1, 4)
	return original, oldCopy
}

func TestCopyThatTheBucketHidesForHoursStillRetainsItsObjects(t *testing.T) {
	t.Parallel()
	objects, hiddenPrefix := startObjectStoreWithHiddenPrefix(t)
	_, oldCopy := startDivergedClusters(t, objects)
	requireSuccess(t, oldCopy.Write(t.Context()))
	writeBackups := func(count int, interval time.Duration) {
		for range count {
			oldCopy.Service = oldCopy.newPlanner(objects) // A new planner.
			oldCopy.SetShards(oldCopy)
			pointCluster{oldCopy, t}.advanceTime(interval)
			requireSuccess(t, oldCopy.Write(t.Context()))
		}
	}
	hiddenPrefix.Store(abandonedKeyPrefix)
	writeBackups(3, time.Hour)
	oldCopy.expectSweep(t, model.CodeUnavailable, 1, 2, 3, 4)
	if !oldCopy.IsObjectRetained(1) {
		t.Error("an object of the abandoned backup can be deleted")
	}
	hiddenPrefix.Store("")
	writeBackups(1, 0)
	if !oldCopy.IsObjectRetained(1) || oldCopy.IsObjectRetained(4) {
		t.Error("the retained objects are not those of the abandoned backup")
	}
	hiddenPrefix.Store(abandonedKeyPrefix)
	writeBackups(2, maxKeyAbsence)
	if oldCopy.IsObjectRetained(1) {
		t.Error("an object is retained a day after the deletion of the backup's copy")
	}
}

func TestListedBackupThatReadsLackIsNotDeleted(t *testing.T) {
	t.Parallel()
	for _, indexLead := range []int{0, 200} {
		objects, hiddenPrefix := startObjectStoreWithHiddenPrefix(t)
		original, oldCopy := startDivergedClusters(t, objects)
		oldCopy.advanceIndex(t, indexLead)
		hiddenPrefix.Store(original.lastWritten.getKey())
		for range 2 {
			if err := oldCopy.Write(t.Context()); !model.HasCode(err, model.CodeUnavailable) {
				t.Errorf("index_lead=%d: error=%v, expected code=%s", indexLead, err, model.CodeUnavailable)
			}
		}
		hiddenPrefix.Store("")
		requireSuccess(t, oldCopy.Write(t.Context()))
		if !oldCopy.IsObjectRetained(1) {
			t.Errorf("index_lead=%d: an object of the abandoned backup can be deleted", indexLead)
		}
	}
}

func TestRestoreMarkerThatTheBucketHidesStillStopsDeletions(t *testing.T) {
	objects, hiddenPrefix := startObjectStoreWithHiddenPrefix(t)
	original := newPointCluster(t, objects, 1)
	requireSuccess(t, original.commit(catalog.Command{SetRetention: &catalog.RetentionPolicy{Grace: 7 * model.Day}}))
	original.backUpEntry()
	_, err := newPointCluster(t, objects, 2).Restore(t.Context(), "")
	requireSuccess(t, err)
	if err := original.Write(t.Context()); !model.HasCode(err, model.CodeConflict) {
		t.Fatalf("error=%v, expected code=%s", err, model.CodeConflict)
	}
	hiddenPrefix.Store(getClusterPrefix(1))
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_ = original.Write(ctx) // The bucket hides the new backup too.
	if !original.IsObjectRetained(1) {
		t.Error("an object that the restored cluster has adopted can be deleted")
	}
}

func TestRollbackIsStatedUntilTheCopyIsDeleted(t *testing.T) {
	objects := startReliableObjectStore(t)
	original, oldCopy := startDivergedClusters(t, objects)
	requireSuccess(t, oldCopy.commit(catalog.Command{Seal: &catalog.SealCommand{WallTime: 1e9, Elapsed: time.Second}}))
	requireSuccess(t, oldCopy.Write(t.Context()))
	pointCluster{oldCopy, t}.advanceTime(0)
	key := abandonedKeyPrefix + original.lastWritten.getKey()
	losses := oldCopy.state.ListLosses(oldCopy.state.GetNewestEpoch(), "tenant")
	if oldCopy.state.GetRollbackKey() != key || original.state.GetRollbackKey() != "" || len(losses) != 1 {
		t.Errorf("rollback_key=%q, losses=%v, expected %q and one loss", oldCopy.state.GetRollbackKey(), losses, key)
	}
	requireSuccess(t, objects.Delete(t.Context(), key))
	requireSuccess(t, oldCopy.Write(t.Context()))
	if key := oldCopy.state.GetRollbackKey(); key != "" {
		t.Errorf("rollback_key=%q after its deletion", key)
	}
}
