package backup

import (
	"context"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/archive"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objsim"
	"github.com/epochstore/epochstore/internal/objstore"
	"github.com/epochstore/epochstore/internal/tier/bucket"
)

// testCluster is a Service on a local catalog.State, which seals an epoch only when it is waited for.
type testCluster struct {
	*Service
	state          *catalog.State
	nodeID         model.NodeID
	afterImport    func()       // Optional.
	syncLeaders    func() error // Optional.
	restoredTables [][]byte     // The argument of the last RestoreStreams.
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startObjectStore(t *testing.T, visibilityDelay time.Duration) *objstore.Client {
	simulator, err := objsim.NewServer(t.TempDir(), objsim.Faults{ErrorRate: 0.1, VisibilityDelay: visibilityDelay})
	requireSuccess(t, err)
	server := httptest.NewServer(simulator)
	t.Cleanup(server.Close)
	objects, err := objstore.New(objstore.Options{URL: server.URL, AccessKeyID: "test", SecretAccessKey: "test"})
	requireSuccess(t, err)
	return objects
}

// newTestCluster creates a cluster later than all those with a lower id.
func newTestCluster(t *testing.T, objects *objstore.Client, id uint64) *testCluster {
	c := &testCluster{state: catalog.NewState()}
	c.Service = New(c, objects, func(context.Context) error { return nil })
	c.SetShards(c)
	c.lookupLimit = 0 // Most tests write no objects for their parts.
	initialize := catalog.InitializeCommand{
		Cluster: catalog.Cluster{ID: id, ShardCount: 1}, WallTime: int64(id) * int64(time.Hour),
		ClusterVersion: model.MaxClusterVersion,
	}
	requireSuccess(t, c.commit(catalog.Command{Initialize: &initialize}))
	requireSuccess(t,
		c.commit(catalog.Command{Place: &catalog.PlaceCommand{DesiredNodes: map[model.ShardID][]model.NodeID{0: nil}}}))
	return c
}

// newPlanner returns the Service of another node of c.
func (c *testCluster) newPlanner(objects *objstore.Client) *Service {
	planner := New(c, objects, c.checkBucket)
	planner.SetShards(c)
	planner.lookupLimit = c.lookupLimit
	return planner
}

func (c *testCluster) commit(command catalog.Command) error {
	if result := c.state.Apply(c.state.GetIndex()+1, catalog.EncodeCommand(command)); result.Error != nil {
		return result.Error
	}
	return nil
}

func (c *testCluster) Self() model.Peer                  { return model.Peer{ID: c.nodeID} }
func (c *testCluster) State() *catalog.State             { return c.state }
func (c *testCluster) Sync(context.Context) error        { return nil }
func (c *testCluster) Propagate(context.Context, uint64) {}

func (c *testCluster) WaitForIndex(ctx context.Context, _ uint64) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	seal := &catalog.SealCommand{}
	if epoch := c.state.GetNewestEpoch(); epoch != nil {
		seal.WallTime = epoch.SealedAt
	}
	return c.commit(catalog.Command{Seal: seal})
}

func (c *testCluster) ImportParts(_ context.Context, command catalog.ImportCommand) error {
	if c.afterImport != nil {
		defer c.afterImport()
	}
	return c.commit(catalog.Command{Import: &command})
}

func (c *testCluster) addPart(ctx context.Context, id model.PartID) error {
	times := model.TimeRange{Start: 1, End: 2}
	sourceID := 1000*c.state.GetCluster().ID + uint64(id)
	return c.ImportParts(ctx, catalog.ImportCommand{SourceCluster: sourceID, Parts: []catalog.Part{{
		ID: id, Kind: catalog.Rewritten, SizeBytes: 100, Times: times,
		Segments:  []model.Segment{{Tenant: "tenant", Times: times}},
		Locations: []catalog.Location{{Copy: model.CopyID(id), Tier: model.Cold}},
	}}})
}

// addPartAndBackUp adds a cold part, and writes a backup twice.
func (c *testCluster) addPartAndBackUp(t *testing.T, id model.PartID) {
	requireSuccess(t, c.addPart(t.Context(), id))
	requireSuccess(t, c.Write(t.Context()))
	requireSuccess(t, c.Write(t.Context()))
}

func (c *testCluster) expectRestoreError(t *testing.T, clusterID string, expected model.Code) {
	t.Helper()
	if _, err := c.Restore(t.Context(), clusterID); !model.HasCode(err, expected) {
		t.Errorf("Restore(%q) returned error=%v, expected code=%s", clusterID, err, expected)
	}
}

func TestRestoreSelectsNewestBackupAndTakesItOver(t *testing.T) {
	objects := startObjectStore(t, 0)
	original := newTestCluster(t, objects, 1)
	otherCluster := newTestCluster(t, objects, 2)
	restoredCluster := newTestCluster(t, objects, 3)
	requireSuccess(t, original.Write(t.Context()))
	restoredCluster.expectRestoreError(t, "", model.CodeNotFound)
	for id := range model.PartID(3) {
		original.addPartAndBackUp(t, id+1)
	}
	otherCluster.addPartAndBackUp(t, 10)
	if files, _, err := original.listFiles(t.Context(), keyPrefix); err != nil || len(files) != 2 {
		t.Fatalf("files=%v, error=%v, expected one backup per cluster", files, err)
	}
	restoredCluster.expectRestoreError(t, "", model.CodeInvalidArgument)

	summary, err := restoredCluster.Restore(t.Context(), formatClusterID(1))
	expected := client.RestoreResult{ClusterID: formatClusterID(1), TierUsage: client.TierUsage{Files: 3, Bytes: 300}}
	if err != nil || !reflect.DeepEqual(summary, expected) {
		t.Fatalf("summary=%+v, error=%v, expected %+v", summary, err, expected)
	}
	plan, err := restoredCluster.state.BuildPlan(restoredCluster.state.GetNewestEpoch(),
		catalog.Selector{Tenant: "tenant", Times: model.AllTime})
	if err != nil || len(plan.Parts) != 3 {
		t.Errorf("the newest epoch has %d parts, error=%v, expected 3", len(plan.Parts), err)
	}

	successor := newTestCluster(t, objects, 4)
	successor.expectRestoreError(t, formatClusterID(1), model.CodeNotFound)
	if summary, err := successor.Restore(t.Context(), formatClusterID(3)); err != nil || summary.Files != 3 {
		t.Errorf("restoring the restored cluster returned summary=%+v, error=%v", summary, err)
	}
	// A cluster of 0.3.0 ignores the marker of its restore.
	laterFile := file{clusterID: 1, catalogIndex: 1000, checksum: xxh3.Hash(archive.EncodeManifest(nil))}
	requireSuccess(t, objects.Put(t.Context(), laterFile.getKey(), archive.EncodeManifest(nil)))
	restoredCluster.expectRestoreError(t, formatClusterID(1), model.CodeConflict)
	if files, _, err := original.listFiles(t.Context(), keyPrefix+formatClusterID(1)); err != nil || len(files) != 1 {
		t.Errorf("files=%v, error=%v, expected the backup that was not imported to remain", files, err)
	}
}

func TestRestoreWaitsForStaleListing(t *testing.T) {
	objects := startObjectStore(t, 500*time.Millisecond)
	original := newTestCluster(t, objects, 1)
	original.addPartAndBackUp(t, 1)
	requireSuccess(t, objects.WaitForCurrentListings(t.Context(), "marker"))
	original.addPartAndBackUp(t, 2)
	if summary, err := newTestCluster(t, objects, 2).Restore(t.Context(), ""); err != nil || summary.Files != 2 {
		t.Errorf("summary=%+v, error=%v, expected the 2 files of the newest backup", summary, err)
	}
}

func TestRestoreRefusesCorruptBackup(t *testing.T) {
	objects := startObjectStore(t, 0)
	requireSuccess(t,
		objects.Put(t.Context(), file{clusterID: 1, catalogIndex: 1, checksum: 1}.getKey(), []byte("corrupt")))
	newTestCluster(t, objects, 2).expectRestoreError(t, "", model.CodeCorrupt)
}

// interruptRestore ends a restore right after its import.
func (c *testCluster) interruptRestore(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	c.afterImport = cancel
	if _, err := c.Restore(ctx, ""); err == nil || len(c.state.ListParts(isRestorable)) == 0 {
		t.Fatalf("error=%v, expected an interruption after the import", err)
	}
}

func TestRepeatFinishesAnInterruptedRestore(t *testing.T) {
	objects := startObjectStore(t, 0)
	newTestCluster(t, objects, 1).addPartAndBackUp(t, 1)
	restoredCluster := newTestCluster(t, objects, 2)
	restoredCluster.interruptRestore(t)
	if summary, err := restoredCluster.Restore(t.Context(), ""); err != nil || summary.Files != 1 {
		t.Errorf("summary=%+v, error=%v, expected 1 file", summary, err)
	}
	newTestCluster(t, objects, 3).expectRestoreError(t, formatClusterID(1), model.CodeNotFound)
}

func TestBackupThatAnInterruptedRestoreLeftIsNeverRestoredAgain(t *testing.T) {
	objects := startObjectStore(t, 0)
	newTestCluster(t, objects, 1).addPartAndBackUp(t, 1)
	restoredCluster, successor := newTestCluster(t, objects, 2), newTestCluster(t, objects, 3)
	restoredCluster.interruptRestore(t)
	restoredCluster.addPartAndBackUp(t, 2)
	successor.expectRestoreError(t, formatClusterID(1), model.CodeConflict)
	if summary, err := successor.Restore(t.Context(), ""); err != nil || summary.Files != 2 {
		t.Errorf("summary=%+v, error=%v, expected the 2 files of the second cluster", summary, err)
	}
	successor.expectRestoreError(t, formatClusterID(1), model.CodeNotFound)
}

func TestRestoredClusterCannotBackUpAndSoDeletesNoObject(t *testing.T) {
	objects := startObjectStore(t, 0)
	original := newTestCluster(t, objects, 1)
	original.addPartAndBackUp(t, 1)
	_, err := newTestCluster(t, objects, 2).Restore(t.Context(), "")
	requireSuccess(t, err)
	if err := original.Write(t.Context()); !model.HasCode(err, model.CodeConflict) {
		t.Errorf("the backup of the old cluster returned error=%v, expected a conflict", err)
	}
}

func TestBackupAfterARollbackReplacesTheAbandonedOne(t *testing.T) {
	objects := startObjectStore(t, 0)
	abandonedCluster := newTestCluster(t, objects, 1)
	for id := range model.PartID(3) {
		abandonedCluster.addPartAndBackUp(t, id+1)
	}
	requireSuccess(t, objects.Put(t.Context(), bucket.GetObjectKey(10), []byte("part")))
	newTestCluster(t, objects, 1).addPartAndBackUp(t, 10)
	if summary, err := newTestCluster(t, objects, 2).Restore(t.Context(), ""); err != nil || summary.Files != 1 {
		t.Errorf("summary=%+v, error=%v, expected the 1 file after the rollback", summary, err)
	}

	// The documented recovery of the abandoned history.
	abandoned := abandonedCluster.lastWritten
	data, err := objects.ReadRange(t.Context(), abandonedKeyPrefix+abandoned.getKey(), 0,
		int64(len(archive.EncodeManifest(abandonedCluster.state.ListParts(isRestorable),
			abandonedCluster.state.ListImportedClusters()...))))
	requireSuccess(t, err)
	requireSuccess(t, objects.Put(t.Context(), abandoned.getKey(), data))
	summary, err := newTestCluster(t, objects, 3).Restore(t.Context(), formatClusterID(1))
	if err != nil || summary.Files != 3 {
		t.Errorf("summary=%+v, error=%v, expected the 3 files of the abandoned backup", summary, err)
	}
}

func TestOldDirectoriesWithoutNewObjectsKeepTheNewestBackup(t *testing.T) {
	objects := startObjectStore(t, 0)
	original, oldCopy := newTestCluster(t, objects, 1), newTestCluster(t, objects, 1)
	for id := range model.PartID(4) {
		original.addPartAndBackUp(t, id+2)
	}
	requireSuccess(t, oldCopy.addPart(t.Context(), 1)) // The original has merged and deleted this object.
	requireSuccess(t, oldCopy.addPart(t.Context(), 2))
	for oldCopy.state.GetIndex() <= original.state.GetIndex()+1 {
		if err := oldCopy.Write(t.Context()); !model.HasCode(err, model.CodeConflict) {
			t.Errorf("index=%d: error=%v, expected code=%s", oldCopy.state.GetIndex(), err, model.CodeConflict)
		}
		requireSuccess(t, oldCopy.commit(catalog.Command{Barrier: &struct{}{}}))
	}
	if summary, err := newTestCluster(t, objects, 2).Restore(t.Context(), ""); err != nil || summary.Files != 4 {
		t.Errorf("summary=%+v, error=%v, expected the 4 files of the newest backup", summary, err)
	}
}

func TestRestoreIntoAClusterWithoutShardsFailsWithoutEffect(t *testing.T) {
	objects := startObjectStore(t, 0)
	newTestCluster(t, objects, 1).addPartAndBackUp(t, 1)
	c := newTestCluster(t, objects, 2)
	c.state, c.epochTimeout = catalog.NewState(), 10*time.Millisecond
	requireSuccess(t, c.commit(catalog.Command{Initialize: &catalog.InitializeCommand{Cluster: catalog.Cluster{ID: 2}}}))
	c.expectRestoreError(t, "", model.CodeUnavailable)
	if count := c.state.CountImports(); count != 0 {
		t.Errorf("import_count=%d, expected 0", count)
	}
}

func TestDamagedBackupIsWrittenAgain(t *testing.T) {
	for _, isDeleted := range []bool{true, false} {
		objects := startObjectStore(t, 0)
		original := newTestCluster(t, objects, 1)
		original.addPartAndBackUp(t, 1)
		if key := original.lastWritten.getKey(); isDeleted {
			requireSuccess(t, objects.Delete(t.Context(), key))
		} else {
			requireSuccess(t, objects.Put(t.Context(), key, []byte("corrupt")))
		}
		requireSuccess(t, original.Write(t.Context()))
		if summary, err := newTestCluster(t, objects, 2).Restore(t.Context(), ""); err != nil || summary.Files != 1 {
			t.Errorf("is_deleted=%t: summary=%+v, error=%v, expected 1 file", isDeleted, summary, err)
		}
	}
}

// resumeAfterRestore restores cluster 1 into cluster 2, deletes the marker, and adds a second part to cluster 1.
func resumeAfterRestore(t *testing.T) *objstore.Client {
	objects := startObjectStore(t, 0)
	original := newTestCluster(t, objects, 1)
	original.addPartAndBackUp(t, 1)
	_, err := newTestCluster(t, objects, 2).Restore(t.Context(), "")
	requireSuccess(t, err)
	requireSuccess(t, objects.Delete(t.Context(), original.lastWritten.getMarkerKey(2)))
	original.addPartAndBackUp(t, 2)
	return objects
}

func TestClusterThatResumedAfterARestoreIsRestorable(t *testing.T) {
	successor := newTestCluster(t, resumeAfterRestore(t), 3)
	successor.expectRestoreError(t, "", model.CodeInvalidArgument)
	if summary, err := successor.Restore(t.Context(), formatClusterID(1)); err != nil || summary.Files != 2 {
		t.Errorf("summary=%+v, error=%v, expected the 2 files of the resumed cluster", summary, err)
	}
	successor.expectRestoreError(t, formatClusterID(2), model.CodeConflict)
}

func TestRestoreKeepsTheBackupsOfAResumedPredecessor(t *testing.T) {
	objects := resumeAfterRestore(t)
	successor := newTestCluster(t, objects, 3)
	_, err := successor.Restore(t.Context(), formatClusterID(2))
	requireSuccess(t, err)
	successor.expectRestoreError(t, formatClusterID(1), model.CodeConflict)
	summary, err := newTestCluster(t, objects, 4).Restore(t.Context(), formatClusterID(1))
	if err != nil || summary.Files != 2 {
		t.Errorf("summary=%+v, error=%v, expected the 2 files of the resumed cluster", summary, err)
	}
}

func TestSuccessorOfARunningClusterBacksUpButDeletesNoObject(t *testing.T) {
	objects := startObjectStore(t, 0)
	production, trial := newTestCluster(t, objects, 1), newTestCluster(t, objects, 2)
	production.addPartAndBackUp(t, 1)
	_, err := trial.Restore(t.Context(), "")
	requireSuccess(t, err)
	if err := production.Write(t.Context()); !model.HasCode(err, model.CodeConflict) {
		t.Fatalf("the backup of the running cluster returned error=%v, expected a conflict", err)
	}
	previousFile := trial.lastWritten
	requireSuccess(t, trial.ImportParts(t.Context(), catalog.ImportCommand{SourceCluster: 1000}))
	err = trial.Write(t.Context())
	if !model.HasCode(err, model.CodeConflict) || trial.lastWritten == previousFile {
		t.Fatalf("error=%v, last_written=%+v, expected a conflict and a new backup", err, trial.lastWritten)
	}
	_, key, _ := strings.Cut(err.Error(), "delete key=")
	requireSuccess(t, objects.Delete(t.Context(), key))
	requireSuccess(t, trial.Write(t.Context()))
}

func TestFirstObjectDuringABackupRepeatsTheBucketCheck(t *testing.T) {
	c := newTestCluster(t, startObjectStore(t, 0), 1)
	c.checkBucket = func(ctx context.Context) error {
		if len(c.state.ListParts(isRestorable)) > 0 {
			return model.Errorf(model.CodeMisconfigured, "the location lacks the cluster's objects")
		}
		return c.addPart(ctx, 1)
	}
	if err := c.Write(t.Context()); !model.HasCode(err, model.CodeMisconfigured) || c.lastWritten != (file{}) {
		t.Errorf("error=%v, last_written=%+v, expected a refusal and no backup", err, c.lastWritten)
	}
}

func TestRestoredPartsAreNeverMerged(t *testing.T) {
	objects := startObjectStore(t, 0)
	production, trial := newTestCluster(t, objects, 1), newTestCluster(t, objects, 2)
	production.addPartAndBackUp(t, 1)
	// A cluster that runs 0.3.0 or cannot reach the bucket does not answer the marker, as if it were lost.
	_, err := trial.Restore(t.Context(), "")
	requireSuccess(t, err)
	if entry := trial.state.GetPart(1); entry.Level != catalog.FinalLevel {
		t.Errorf("the adopted part has level=%d, expected %d", entry.Level, catalog.FinalLevel)
	}
}

func TestRestoreSucceedsOnlyOnceTheShardLeadersHaveTheImport(t *testing.T) {
	objects := startReliableObjectStore(t)
	newTestCluster(t, objects, 1).addPartAndBackUp(t, 1)
	restoredCluster := newTestCluster(t, objects, 2)
	restoredCluster.epochTimeout = time.Second
	leaderError := model.Errorf(model.CodeUnavailable, "shard=0 has no reachable leader")
	restoredCluster.syncLeaders = func() error {
		if restoredCluster.state.CountImports() == 0 {
			t.Error("the leaders are synchronized before the import")
		}
		return leaderError
	}
	restoredCluster.expectRestoreError(t, "", model.CodeUnavailable)
	leaderError = nil
	if summary, err := restoredCluster.Restore(t.Context(), ""); err != nil || summary.Files != 1 {
		t.Errorf("the repeated restore has summary=%+v, error=%v, expected 1 file", summary, err)
	}
}
