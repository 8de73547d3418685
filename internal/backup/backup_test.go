package backup

import (
	"context"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objsim"
	"github.com/epochstore/epochstore/internal/objstore"
)

// testCluster is a Service on a local catalog.State, which seals an epoch only when it is waited for.
type testCluster struct {
	*Service
	state *catalog.State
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
	c.Service = New(c, objects)
	initialize := catalog.InitializeCommand{
		Cluster: catalog.Cluster{ID: id, ShardCount: 1}, WallTime: int64(id) * int64(time.Hour),
	}
	requireSuccess(t, c.commit(catalog.Command{Initialize: &initialize}))
	requireSuccess(t,
		c.commit(catalog.Command{Place: &catalog.PlaceCommand{DesiredNodes: map[model.ShardID][]model.NodeID{0: nil}}}))
	return c
}

func (c *testCluster) commit(command catalog.Command) error {
	if result := c.state.Apply(c.state.GetIndex()+1, catalog.EncodeCommand(command)); result.Error != nil {
		return result.Error
	}
	return nil
}

func (c *testCluster) State() *catalog.State             { return c.state }
func (c *testCluster) Sync(context.Context) error        { return nil }
func (c *testCluster) Propagate(context.Context, uint64) {}

func (c *testCluster) WaitForIndex(context.Context, uint64) error {
	return c.commit(catalog.Command{Seal: &catalog.SealCommand{}})
}

func (c *testCluster) ImportParts(_ context.Context, sourceCluster uint64, parts []catalog.Part) error {
	return c.commit(catalog.Command{Import: &catalog.ImportCommand{SourceCluster: sourceCluster, Parts: parts}})
}

// addPartAndBackUp adds a cold part, and writes a backup twice.
func (c *testCluster) addPartAndBackUp(t *testing.T, id model.PartID) {
	times := model.TimeRange{Start: 1, End: 2}
	requireSuccess(t, c.ImportParts(t.Context(), 1000+uint64(id), []catalog.Part{{
		ID: id, Kind: catalog.Rewritten, SizeBytes: 100, Times: times,
		Segments:  []model.Segment{{Tenant: "tenant", Times: times}},
		Locations: []catalog.Location{{Copy: model.CopyID(id), Tier: model.Cold}},
	}}))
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
	if files, err := original.listFiles(t.Context(), keyPrefix); err != nil || len(files) != 2 {
		t.Fatalf("files=%v, error=%v, expected one backup per cluster", files, err)
	}
	restoredCluster.expectRestoreError(t, "", model.CodeInvalidArgument)

	summary, err := restoredCluster.Restore(t.Context(), formatClusterID(1))
	expected := client.RestoreResult{ClusterID: formatClusterID(1), TierUsage: client.TierUsage{Files: 3, Bytes: 300}}
	if err != nil || summary != expected {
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
	original.addPartAndBackUp(t, 4)
	restoredCluster.expectRestoreError(t, formatClusterID(1), model.CodeConflict)
	if files, err := restoredCluster.selectFiles(t.Context(), formatClusterID(1)); err != nil || len(files) != 1 {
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
