package backup

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/archive"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objsim"
	"github.com/epochstore/epochstore/internal/objstore"
	"github.com/epochstore/epochstore/internal/tier/bucket"
)

// startReliableObjectStore has a short retry timeout, for which hasForeignObject waits.
func startReliableObjectStore(t *testing.T) *objstore.Client {
	simulator, err := objsim.NewServer(t.TempDir(), objsim.Faults{})
	requireSuccess(t, err)
	server := httptest.NewServer(simulator)
	t.Cleanup(server.Close)
	objects, err := objstore.New(objstore.Options{URL: server.URL, RetryTimeout: 100 * time.Millisecond})
	requireSuccess(t, err)
	return objects
}

// startObjectStoreWithStaleAnswer also returns a function after which the next read of a key gets 404 or, with
// isListing, the next listing that has the key omits it.
func startObjectStoreWithStaleAnswer(
	t *testing.T, isListing bool,
) (objects *objstore.Client, hideKeyOnce func(key string)) {
	simulator, err := objsim.NewServer(t.TempDir(), objsim.Faults{})
	requireSuccess(t, err)
	var hiddenKey atomic.Pointer[string]
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch key := hiddenKey.Load(); {
		case key == nil || r.Method != http.MethodGet:
		case isListing && r.URL.Query().Has("list-type"):
			recorder := httptest.NewRecorder()
			simulator.ServeHTTP(recorder, r)
			listing := recorder.Body.String()
			if strings.Contains(listing, ">"+*key+"<") && hiddenKey.CompareAndSwap(key, nil) {
				listing = strings.ReplaceAll(listing, *key, "other")
			}
			_, _ = io.WriteString(w, listing)
			return
		case !isListing && strings.HasSuffix(r.URL.Path, "/"+*key) && hiddenKey.CompareAndSwap(key, nil):
			w.WriteHeader(http.StatusNotFound)
			_, _ = io.WriteString(w, "<Error><Code>NoSuchKey</Code></Error>")
			return
		}
		simulator.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	t.Cleanup(func() {
		if key := hiddenKey.Load(); key != nil {
			t.Errorf("no answer has had key=%s", *key)
		}
	})
	objects, err = objstore.New(objstore.Options{URL: server.URL, RetryTimeout: 3 * time.Second})
	requireSuccess(t, err)
	return objects, func(key string) { hiddenKey.Store(&key) }
}

func (c *testCluster) getManifestKey() string {
	manifests := c.state.ListParts(func(entry *catalog.Part) bool { return entry.Kind == catalog.Manifest })
	return bucket.GetObjectKey(bucket.GetObjectID(manifests[0]))
}

// addObjects adds cold parts whose objects exist.
func (c *testCluster) addObjects(t *testing.T, ids ...model.PartID) {
	for _, id := range ids {
		requireSuccess(t, c.objects.Put(t.Context(), bucket.GetObjectKey(model.CopyID(id)), []byte("part")))
		requireSuccess(t, c.addPart(t.Context(), id))
	}
}

// archivePart moves the entry of a part into a manifest file.
func (c *testCluster) archivePart(t *testing.T, id model.PartID) {
	for _, elapsed := range []time.Duration{0, 2 * catalog.RecentEpochLifetime} { // No readable epoch precedes the part.
		requireSuccess(t, c.commit(catalog.Command{Seal: &catalog.SealCommand{Elapsed: elapsed}}))
	}
	parts := []*catalog.Part{c.state.GetPart(id)}
	data, manifest := archive.EncodeManifest(parts), archive.DescribeManifest(parts)
	reservation := catalog.Command{Reserve: &catalog.ReserveCommand{Locations: []catalog.Location{{Tier: model.Cold}}}}
	manifest.Locations = c.state.Apply(c.state.GetIndex()+1, catalog.EncodeCommand(reservation)).Locations
	manifest.SizeBytes, manifest.Checksum = int64(len(data)), xxh3.Hash(data)
	requireSuccess(t, c.objects.Put(t.Context(), bucket.GetObjectKey(bucket.GetObjectID(&manifest)), data))
	requireSuccess(t, c.commit(catalog.Command{
		Archive: &catalog.ArchiveCommand{Inputs: []catalog.Part{*parts[0]}, Manifest: manifest},
	}))
}

// passRetention makes every part of addPart older than the retention, and ends the grace period of its import.
func (c *testCluster) passRetention(t *testing.T) {
	requireSuccess(t, c.commit(catalog.Command{SetRetention: &catalog.RetentionPolicy{Default: time.Hour}}))
	requireSuccess(t, c.commit(catalog.Command{Seal: &catalog.SealCommand{WallTime: int64(model.Day), Elapsed: model.Day}}))
}

func (c *testCluster) advanceIndex(t *testing.T, entryCount int) {
	for range entryCount {
		requireSuccess(t, c.commit(catalog.Command{Barrier: &struct{}{}}))
	}
}

func TestObjectsOfAnAbandonedBackupAreRetainedUntilTheyExpire(t *testing.T) {
	objects := startReliableObjectStore(t)
	original, oldCopy := newTestCluster(t, objects, 1), newTestCluster(t, objects, 1)
	original.addObjects(t, 1, 2, 3)
	original.archivePart(t, 2)
	requireSuccess(t, original.Write(t.Context()))
	oldCopy.addObjects(t, 1, 2, 4)
	requireSuccess(t, oldCopy.Write(t.Context()))
	nextPlanner := oldCopy.newPlanner(objects)
	requireSuccess(t, nextPlanner.Write(t.Context()))
	for _, service := range []*Service{oldCopy.Service, nextPlanner} {
		for id, expected := range map[model.CopyID]bool{1: true, 2: true, 4: false} {
			if actual := service.IsObjectRetained(id); actual != expected {
				t.Errorf("copy=%d has is_retained=%t, expected %t", id, actual, expected)
			}
		}
	}
	requireSuccess(t, objects.Delete(t.Context(), abandonedKeyPrefix+original.lastWritten.getKey()))
	for range 2 {
		requireSuccess(t, nextPlanner.Write(t.Context()))
	}
	if nextPlanner.IsObjectRetained(1) {
		t.Error("an object is retained after the deletion of the backup's copy")
	}
	oldCopy.passRetention(t)
	if oldCopy.IsObjectRetained(1) || oldCopy.IsObjectRetained(2) {
		t.Error("an expired object is retained")
	}
}

func TestOldDirectoriesWhoseIndexHasPassedTheNewestBackupKeepIt(t *testing.T) {
	objects := startReliableObjectStore(t)
	original, oldCopy := newTestCluster(t, objects, 1), newTestCluster(t, objects, 1)
	original.addObjects(t, 1, 2)
	requireSuccess(t, original.Write(t.Context()))
	oldCopy.addObjects(t, 1)
	oldCopy.advanceIndex(t, 10)
	for range 2 {
		if err := oldCopy.Write(t.Context()); !model.HasCode(err, model.CodeConflict) {
			t.Errorf("error=%v, expected code=%s", err, model.CodeConflict)
		}
	}
	if summary, err := newTestCluster(t, objects, 2).Restore(t.Context(), ""); err != nil || summary.Files != 2 {
		t.Errorf("summary=%+v, error=%v, expected the 2 files of the newest backup", summary, err)
	}
}

func TestNextPlannerAbandonsNoBackupOfItsOwnCatalog(t *testing.T) {
	c := newTestCluster(t, startReliableObjectStore(t), 1)
	c.addObjects(t, 1, 2)
	requireSuccess(t, c.Write(t.Context()))
	c.archivePart(t, 2)
	requireSuccess(t, c.newPlanner(c.objects).Write(t.Context()))
	if files, _, err := c.listFiles(t.Context(), abandonedKeyPrefix); err != nil || len(files) > 0 {
		t.Errorf("abandoned_files=%v, error=%v, expected none", files, err)
	}
}

func TestReturnedDirectoriesBackUpAfterAnExpiry(t *testing.T) {
	objects := startReliableObjectStore(t)
	original, oldCopy := newTestCluster(t, objects, 1), newTestCluster(t, objects, 1)
	original.addObjects(t, 1, 2)
	requireSuccess(t, original.Write(t.Context()))
	if err := oldCopy.Write(t.Context()); !model.HasCode(err, model.CodeConflict) {
		t.Fatalf("error=%v, expected code=%s", err, model.CodeConflict)
	}
	original.passRetention(t)
	requireSuccess(t, original.commit(catalog.Command{Rewrite: &catalog.RewriteCommand{Inputs: []model.PartID{1}}}))
	requireSuccess(t, original.Write(t.Context()))
}

func TestStaleReadReleasesNoObjectOfAnAbandonedBackup(t *testing.T) {
	for _, staleFile := range []string{"copy", "manifest", "backup", "object"} {
		t.Run(staleFile, func(t *testing.T) {
			t.Parallel()
			objects, hideKeyOnce := startObjectStoreWithStaleAnswer(t, false)
			original, oldCopy := newTestCluster(t, objects, 1), newTestCluster(t, objects, 1)
			original.addObjects(t, 1, 2, 3)
			original.archivePart(t, 2)
			requireSuccess(t, original.Write(t.Context()))
			oldCopy.addObjects(t, 1, 2, 4)
			switch staleFile {
			case "backup":
				oldCopy.advanceIndex(t, 10)
				hideKeyOnce(original.lastWritten.getKey())
			case "object":
				requireSuccess(t, objects.Delete(t.Context(), original.getManifestKey())) // Only one object is foreign.
				oldCopy.advanceIndex(t, 10)
				hideKeyOnce(bucket.GetObjectKey(3))
			}
			requireSuccess(t, oldCopy.Write(t.Context()))
			switch staleFile {
			case "copy":
				hideKeyOnce(abandonedKeyPrefix + original.lastWritten.getKey())
			case "manifest":
				hideKeyOnce(original.getManifestKey())
			}
			nextPlanner := oldCopy.newPlanner(objects)
			requireSuccess(t, nextPlanner.Write(t.Context()))
			if !nextPlanner.IsObjectRetained(1) || staleFile != "object" && !nextPlanner.IsObjectRetained(2) {
				t.Error("an object of the abandoned backup can be deleted")
			}
		})
	}
}

func TestStaleReadOfAManifestFileAbandonsNoBackup(t *testing.T) {
	objects, hideKeyOnce := startObjectStoreWithStaleAnswer(t, false)
	c := newTestCluster(t, objects, 1)
	c.addObjects(t, 1, 2)
	requireSuccess(t, c.Write(t.Context()))
	c.archivePart(t, 1)
	hideKeyOnce(c.getManifestKey())
	requireSuccess(t, c.newPlanner(objects).Write(t.Context()))
	if files, _, err := c.listFiles(t.Context(), abandonedKeyPrefix); err != nil || len(files) > 0 {
		t.Errorf("abandoned_files=%v, error=%v, expected none", files, err)
	}
}

func TestLostManifestFileAbandonsNoBackup(t *testing.T) {
	objects, _ := startObjectStoreWithStaleAnswer(t, false)
	c := newTestCluster(t, objects, 1)
	c.addObjects(t, 1, 2)
	requireSuccess(t, c.Write(t.Context()))
	c.archivePart(t, 1)
	requireSuccess(t, objects.Delete(t.Context(), c.getManifestKey()))
	requireSuccess(t, c.newPlanner(objects).Write(t.Context()))
	if files, _, err := c.listFiles(t.Context(), abandonedKeyPrefix); err != nil || len(files) > 0 {
		t.Errorf("abandoned_files=%v, error=%v, expected none", files, err)
	}
}

func TestStaleListingReleasesNoObjectOfAnAbandonedBackup(t *testing.T) {
	objects, hideKeyOnce := startObjectStoreWithStaleAnswer(t, true)
	original, oldCopy := newTestCluster(t, objects, 1), newTestCluster(t, objects, 1)
	original.addObjects(t, 1, 2, 3)
	requireSuccess(t, original.Write(t.Context()))
	oldCopy.addObjects(t, 1, 4)
	requireSuccess(t, oldCopy.Write(t.Context()))
	hideKeyOnce(abandonedKeyPrefix + original.lastWritten.getKey())
	requireSuccess(t, oldCopy.Write(t.Context()))
	if !oldCopy.IsObjectRetained(1) {
		t.Error("an object of the abandoned backup can be deleted")
	}
}

func TestStaleListingHidesNoBackupFromARestore(t *testing.T) {
	objects, hideKeyOnce := startObjectStoreWithStaleAnswer(t, true)
	original := newTestCluster(t, objects, 1)
	for id := range model.PartID(2) {
		original.addObjects(t, id+1)
		requireSuccess(t, original.Write(t.Context()))
	}
	hideKeyOnce(original.lastWritten.getKey())
	if summary, err := newTestCluster(t, objects, 2).Restore(t.Context(), ""); err != nil || summary.Files != 2 {
		t.Errorf("summary=%+v, error=%v, expected the 2 files of the newest backup", summary, err)
	}
}

func TestLaterBackupThatOneListingOmitsIsStillRestored(t *testing.T) {
	objects, hideKeyOnce := startObjectStoreWithStaleAnswer(t, true)
	original, oldCopy := newTestCluster(t, objects, 1), newTestCluster(t, objects, 1)
	original.addObjects(t, 1, 2)
	requireSuccess(t, original.Write(t.Context()))
	oldCopy.addObjects(t, 1)
	oldCopy.advanceIndex(t, 20)
	hideKeyOnce(original.lastWritten.getKey())
	requireSuccess(t, oldCopy.Write(t.Context()))
	if err := oldCopy.Write(t.Context()); !model.HasCode(err, model.CodeConflict) {
		t.Errorf("error=%v, expected code=%s", err, model.CodeConflict)
	}
	if summary, err := newTestCluster(t, objects, 2).Restore(t.Context(), ""); err != nil || summary.Files != 2 {
		t.Errorf("summary=%+v, error=%v, expected the 2 files of the later backup", summary, err)
	}
}

func TestLaterBackupThatOneListingOmitsOutlastsItsPredecessor(t *testing.T) {
	objects, hideKeyOnce := startObjectStoreWithStaleAnswer(t, true)
	original, oldCopy := newTestCluster(t, objects, 1), newTestCluster(t, objects, 1)
	original.addObjects(t, 1)
	for _, id := range []model.PartID{2, 3} {
		original.addObjects(t, id)
		requireSuccess(t, original.Write(t.Context()))
	}
	oldCopy.addObjects(t, 1)
	oldCopy.advanceIndex(t, 20)
	hideKeyOnce(original.lastWritten.getKey())
	for range 3 {
		if err := oldCopy.Write(t.Context()); !model.HasCode(err, model.CodeConflict) {
			t.Errorf("error=%v, expected code=%s", err, model.CodeConflict)
		}
	}
	if summary, err := newTestCluster(t, objects, 2).Restore(t.Context(), ""); err != nil || summary.Files != 3 {
		t.Errorf("summary=%+v, error=%v, expected the 3 files of the newest backup", summary, err)
	}
}
