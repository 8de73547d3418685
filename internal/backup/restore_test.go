package backup

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/tier/bucket"
)

func TestRestoreRefusesAShorterRetention(t *testing.T) {
	const day = 24 * time.Hour
	objects := startReliableObjectStore(t)
	startCluster := func(id uint64, periodsByTenant map[string]catalog.SignalPeriods) pointCluster {
		c := newPointCluster(t, objects, id)
		policy := catalog.NewRetentionPolicy(periodsByTenant, day)
		requireSuccess(t, c.commit(catalog.Command{SetRetention: &policy}))
		return c
	}
	short, long := catalog.SignalPeriods{day, day, day}, catalog.SignalPeriods{400 * day, 400 * day, 400 * day}
	production := startCluster(1, map[string]catalog.SignalPeriods{"": short, "tenant": long, "without-data": long})
	production.backUpEntry()

	trial := startCluster(2, map[string]catalog.SignalPeriods{"": short})
	if _, err := trial.Restore(t.Context(), ""); !model.HasCode(err, model.CodeConflict) ||
		trial.state.CountImports() > 0 {
		t.Errorf("error=%v, expected a conflict without an import", err)
	}
	requireSuccess(t, production.Write(t.Context()))
	_, err := startCluster(3, map[string]catalog.SignalPeriods{"": short, "tenant": long}).Restore(t.Context(), "")
	requireSuccess(t, err)

	// A backup of 0.5.0 does not state its retention.
	for age, isRefused := range map[time.Duration]bool{day + time.Hour: false, 30 * day: true} {
		old := &source{}
		old.point, old.parts = &pointHeader{}, []catalog.Part{production.reservePart()}
		old.point.Metadata.Sharding.EndTime = int64(age)
		if err := old.checkRetention(trial.state); (err != nil) != isRefused {
			t.Errorf("a part of age=%s gave error=%v, expected is_refused=%t", age, err, isRefused)
		}
	}
}

func TestRestoreReportsTheErasuresThatBeganAfterItsBackup(t *testing.T) {
	objects := startReliableObjectStore(t)
	original := newPointCluster(t, objects, 1)
	beginErasure := func(id uint64) {
		erasure := catalog.Erasure{ID: id, SealedRules: []byte("rules")}
		erasure.Selector.Tenant = fmt.Sprint("tenant-", id)
		requireSuccess(t, original.commit(catalog.Command{Erasure: &catalog.ErasureCommand{Begin: &erasure}}))
		requireSuccess(t, original.RecordErasures(t.Context()))
	}
	beginErasure(1)
	requireSuccess(t, original.commit(catalog.Command{Erasure: &catalog.ErasureCommand{ID: 1, Cancels: true}}))
	beginErasure(2)
	original.backUpEntry()
	beginErasure(3)

	restored := newPointCluster(t, objects, 2)
	_, err := restored.Restore(t.Context(), "")
	requireSuccess(t, err)
	var tenants []string
	for _, erasure := range restored.state.ListErasures() {
		if erasure.Phase == catalog.ErasureInterrupted && erasure.SealedRules == nil {
			tenants = append(tenants, erasure.Selector.Tenant)
		}
	}
	if slices.Sort(tenants); !slices.Equal(tenants, []string{"tenant-2", "tenant-3"}) {
		t.Errorf("interrupted erasures have tenants=%v, expected tenant-2 and tenant-3", tenants)
	}
}

func TestChoiceOfBackupsNamesTheirTimesAndSizes(t *testing.T) {
	objects := startReliableObjectStore(t)
	production := newPointCluster(t, objects, 1)
	production.backUpEntry()
	production.backUpEntry()
	newPointCluster(t, objects, 2).backUpEntry()
	_, err := newPointCluster(t, objects, 3).Restore(t.Context(), "")
	for id, fileCount := range map[uint64]int{1: 2, 2: 1} {
		expected := fmt.Sprintf("%016x (restore_point=1970-01-01T00:00:00Z files=%d ", id, fileCount)
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error=%v, expected it to contain %q", err, expected)
		}
	}
}

func TestBackupAndRestoreFailWhileTheBucketLacksAListedObject(t *testing.T) {
	for _, remedy := range []string{"object", "previous backup", "acceptance"} {
		objects := startReliableObjectStore(t)
		original, restored := newPointCluster(t, objects, 1), newPointCluster(t, objects, 2)
		original.lookupLimit, restored.lookupLimit = defaultLookupLimit, defaultLookupLimit
		var lastID model.CopyID
		for _, isWritten := range []bool{true, false} {
			entry := original.flushEntry()
			original.uploadPart(entry)
			if lastID = bucket.GetObjectID(original.state.GetPart(entry.ID)); isWritten {
				original.putObjects(t, lastID)
			}
			if _, err := original.WriteNow(t.Context()); (err == nil) != isWritten {
				t.Errorf("is_written=%t: WriteNow returned error=%v", isWritten, err)
			}
		}
		restored.expectRestoreError(t, "", model.CodeUnavailable)
		expectedFileCount := 2
		switch remedy {
		case "object":
			original.putObjects(t, lastID)
		case "previous backup":
			requireSuccess(t, objects.Delete(t.Context(), original.lastWritten.getKey()))
			expectedFileCount = 1
		case "acceptance":
			requireSuccess(t, objects.EnsureMarker(t.Context(), fmt.Sprintf(bucket.AcceptLossKeyFormat, 1)))
		}
		if summary, err := restored.Restore(t.Context(), ""); err != nil || summary.Files != expectedFileCount {
			t.Errorf("%s: summary=%+v, error=%v, expected %d files", remedy, summary, err, expectedFileCount)
		}
	}
}

func TestAcceptedLossCoversNoObjectOfAPartWithFiles(t *testing.T) {
	objects := startReliableObjectStore(t)
	c := newPointCluster(t, objects, 1)
	c.lookupLimit = defaultLookupLimit
	requireSuccess(t, objects.EnsureMarker(t.Context(), fmt.Sprintf(bucket.AcceptLossKeyFormat, 1)))
	id, isReported := c.flushEntry().ID, false
	c.OnMissingObjects = func() { isReported = true }
	c.uploadPart(c.state.GetPart(id))
	if _, err := c.WriteNow(t.Context()); !model.HasCode(err, model.CodeUnavailable) || !isReported {
		t.Errorf("error=%v is_reported=%t while the part has files, expected code=%s", err, isReported, model.CodeUnavailable)
	}
	coldPart := *c.state.GetPart(id)
	coldPart.Locations = slices.DeleteFunc(slices.Clone(coldPart.Locations), func(location catalog.Location) bool {
		return !location.IsObject()
	})
	requireSuccess(t, c.checkOwnObjects(t.Context(), []*catalog.Part{&coldPart}))
	c.putObjects(t, bucket.GetObjectID(&coldPart))
	_, err := c.WriteNow(t.Context())
	requireSuccess(t, err)
}

func TestSecondSuccessorOfARunningClusterDeletesNoObject(t *testing.T) {
	for _, isRunning := range []bool{true, false} {
		objects := startReliableObjectStore(t)
		production := newUpgradedCluster(t, objects, 1)
		production.addObjects(t, 1)
		requireSuccess(t, production.Write(t.Context()))
		var trial *testCluster
		for id := range uint64(2) {
			trial = newUpgradedCluster(t, objects, id+2)
			_, err := trial.Restore(t.Context(), "")
			requireSuccess(t, err)
		}
		production.addObjects(t, 2)
		if !isRunning {
			trial.expectSweep(t, "", 1)
		} else if err := production.Write(t.Context()); !model.HasCode(err, model.CodeConflict) {
			t.Errorf("error=%v, expected that the running cluster finds the first restore", err)
		} else {
			trial.expectSweep(t, model.CodeConflict, 1, 2)
		}
	}
}

func TestErasureKnowsThatARestoreHasDroppedTheValuesOfAnEarlierOne(t *testing.T) {
	for _, values := range [][]catalog.SealedValue{{{}}, nil} {
		objects := startReliableObjectStore(t)
		original, restored := newPointCluster(t, objects, 1), newPointCluster(t, objects, 2)
		erasure := catalog.Erasure{ID: 1, AttributeHashes: []uint64{7}, SealedValues: values}
		erasure.Selector.Tenant, erasure.Selector.Times = "tenant", model.AllTime
		requireSuccess(t, original.commit(catalog.Command{Erasure: &catalog.ErasureCommand{Begin: &erasure}}))
		original.backUpEntry()
		_, err := restored.Restore(t.Context(), "")
		requireSuccess(t, err)
		erasure.ID, erasure.SealedValues = 2, nil
		requireSuccess(t, restored.commit(catalog.Command{Erasure: &catalog.ErasureCommand{Begin: &erasure}}))
		if repeated, _ := restored.state.GetErasure(2); repeated.LacksEarlierValues != (len(values) > 0) {
			t.Errorf("value_count=%d: LacksEarlierValues=%t", len(values), repeated.LacksEarlierValues)
		}
	}
}

func TestRestoreAndBackupCheckTheObjectsOfManifestFiles(t *testing.T) {
	objects := startReliableObjectStore(t)
	original, restored := newTestCluster(t, objects, 1), newTestCluster(t, objects, 2)
	original.lookupLimit, restored.lookupLimit = defaultLookupLimit, defaultLookupLimit
	original.addObjects(t, 1, 2)
	original.archivePart(t, 1)
	requireSuccess(t, original.Write(t.Context()))
	parts, key := original.state.ListParts((*catalog.Part).IsLive), bucket.GetObjectKey(1)
	requireSuccess(t, original.checkOwnObjects(t.Context(), parts))
	requireSuccess(t, objects.Delete(t.Context(), key))
	_, restoreError := restored.Restore(t.Context(), "")
	for _, err := range []error{original.checkOwnObjects(t.Context(), parts), restoreError} {
		if !model.HasCode(err, model.CodeUnavailable) || !strings.Contains(err.Error(), key) {
			t.Errorf("error=%v, expected code=%s with key=%s", err, model.CodeUnavailable, key)
		}
	}
	requireSuccess(t, objects.Put(t.Context(), key, []byte("part")))
	_, err := restored.Restore(t.Context(), "")
	requireSuccess(t, err)
}
