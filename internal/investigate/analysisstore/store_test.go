package analysisstore

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc/rpctest"
	"github.com/epochstore/epochstore/internal/waittest"
)

const testTenant, malformedRecord = "tenant", "malformed"

// testCluster is stores with real transports and directories, which share one catalog.
type testCluster struct {
	t           *testing.T
	mutex       sync.Mutex
	state       *catalog.State
	stores      []*Store[string] // The index is the node ID minus 1.
	decodeCount atomic.Int64
}

func newTestCluster(t *testing.T, zones ...string) *testCluster {
	c := &testCluster{t: t, state: catalog.NewState()}
	c.mustApply(catalog.Command{Initialize: &catalog.InitializeCommand{
		Cluster: catalog.Cluster{ID: 1, Secret: []byte("secret"), ShardCount: 1}, ClusterVersion: model.MaxClusterVersion,
	}})
	for _, zone := range zones {
		c.addNode(zone)
	}
	c.mustApply(catalog.Command{Place: &catalog.PlaceCommand{DesiredNodes: map[model.ShardID][]model.NodeID{0: {1}}}})
	c.seal(0)
	return c
}

func (c *testCluster) addNode(zone string) *Store[string] {
	transport := rpctest.NewTransport(c.t, model.NodeID(len(c.stores)+1))
	store := New(Options[string]{
		Directory: c.t.TempDir() + "/analyses", Catalog: c, Transport: transport, Version: 1, CacheBytes: 1 << 20,
		Decode: func(data []byte) (string, int64, error) {
			if c.decodeCount.Add(1); string(data) == malformedRecord {
				return "", 0, errors.New(malformedRecord)
			}
			return string(data), int64(len(data)), nil
		},
	})
	c.t.Cleanup(func() { transport.Close() }) // Its handlers end before the removal of the directory.
	c.stores = append(c.stores, store)
	c.mustApply(catalog.Command{RegisterNode: &catalog.Node{
		Peer: transport.Self(), Name: fmt.Sprint(len(c.stores)), Zone: zone, MaxVersion: model.MaxClusterVersion,
	}})
	c.mustApply(catalog.Command{Seal: &catalog.SealCommand{Nodes: []catalog.NodeStatus{{ID: transport.Self().ID, Up: true}}}})
	return store
}

func (c *testCluster) State() *catalog.State                      { return c.state }
func (c *testCluster) WaitForIndex(context.Context, uint64) error { return nil }

func (c *testCluster) PublishAnalysis(_ context.Context, command catalog.PublishAnalysisCommand) error {
	if err := c.apply(catalog.Command{PublishAnalysis: &command}).Error; err != nil {
		return err
	}
	return nil
}

func (c *testCluster) apply(command catalog.Command) catalog.Result {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.state.Apply(c.state.GetIndex()+1, catalog.EncodeCommand(command))
}

func (c *testCluster) mustApply(command catalog.Command) {
	if err := c.apply(command).Error; err != nil {
		c.t.Fatal(err)
	}
}

func (c *testCluster) requireNoError(err error) {
	if c.t.Helper(); err != nil {
		c.t.Fatal(err)
	}
}

func (c *testCluster) seal(elapsed time.Duration, statuses ...catalog.NodeStatus) catalog.Snapshot {
	c.mustApply(catalog.Command{Seal: &catalog.SealCommand{Elapsed: elapsed, Nodes: statuses}})
	snapshot, err := c.state.GetNewestSnapshot(testTenant, 0)
	c.requireNoError(err)
	return snapshot
}

// publish returns the first snapshot with record.
func (c *testCluster) publish(store *Store[string], tick int64, record string) catalog.Snapshot {
	c.requireNoError(store.Publish(c.t.Context(), c.seal(0), tick, []byte(record)))
	return c.seal(0)
}

func (c *testCluster) expectRecord(store *Store[string], snapshot catalog.Snapshot, expected string) {
	c.t.Helper()
	if record, isUsable, err := store.Load(c.t.Context(), snapshot); record != expected || !isUsable || err != nil {
		c.t.Fatalf("Load returned record=%q, is_usable=%t and error=%v, expected %q", record, isUsable, err, expected)
	}
}

func (c *testCluster) countFiles(store *Store[string]) int {
	entries, _ := os.ReadDir(store.files.directory) // A missing directory has none.
	return len(entries)
}

func (c *testCluster) synchronize(stores ...*Store[string]) {
	for _, store := range stores {
		c.requireNoError(errors.Join(store.deleteObsoleteRecords(), store.copyMissingRecords(c.t.Context())))
	}
}

func TestEachNodeDecodesARecordOnce(t *testing.T) {
	c := newTestCluster(t, slices.Repeat([]string{"a", "b", "c"}, 4)...)
	snapshot := c.publish(c.stores[0], 1, "record")
	waittest.WaitUntil(t, time.Minute, "every node has decoded the record without a request", func() bool {
		return c.decodeCount.Load() >= int64(len(c.stores))
	})
	c.synchronize(c.stores...)
	for _, store := range c.stores {
		if c.expectRecord(store, snapshot, "record"); c.countFiles(store) != 1 {
			t.Errorf("file_count=%d, expected 1", c.countFiles(store))
		}
	}
	if count := c.decodeCount.Load(); count != int64(len(c.stores)) {
		t.Errorf("decode_count=%d, expected %d", count, len(c.stores))
	}
}

func TestRecordSurvivesTheLossOfTwoNodesOrAZone(t *testing.T) {
	for _, lostIndexes := range [][]int{{0, 1}, {0, 5}, {5, 6}, {0, 1, 2, 3, 4}} {
		c := newTestCluster(t, "a", "a", "a", "a", "a", "b", "c")
		snapshot := c.publish(c.stores[0], 1, "record")
		for _, index := range lostIndexes {
			c.stores[index].options.Transport.Close()
		}
		for _, store := range c.stores {
			store.ClearCaches()
		}
		c.expectRecord(c.addNode("b"), snapshot, "record")
	}
}

func TestPublishRefusesWithoutEnoughCopies(t *testing.T) {
	for name, zones := range map[string][]string{
		"two copies": {"a", "b", "c", "a", "b"}, "one zone": {"b", "b", "c", "a", "a", "a"},
	} {
		c := newTestCluster(t, zones...)
		for _, store := range c.stores[:3] {
			c.requireNoError(os.WriteFile(store.files.directory, nil, 0o600)) // Every write then fails.
		}
		err := c.stores[0].Publish(t.Context(), c.seal(0), 1, []byte("record"))
		if !model.HasCode(err, model.CodeUnavailable) || c.seal(0).Analysis != nil {
			t.Errorf("%s: Publish returned error=%v, expected unavailable and no publication", name, err)
		}
	}
}

func TestPublishRefusesBadRecords(t *testing.T) {
	c := newTestCluster(t, "")
	c.publish(c.stores[0], 2, "record")
	for tick, record := range map[int64][]byte{
		1: []byte("earlier"), 3: []byte(malformedRecord), 4: make([]byte, MaxRecordBytes+1),
	} {
		if err := c.stores[0].Publish(t.Context(), c.seal(0), tick, record); err == nil {
			t.Errorf("Publish accepted tick=%d", tick)
		}
	}
	c.expectRecord(c.stores[0], c.seal(0), "record")
}

func TestCorruptFileIsReplacedAndAnUnreadableRecordFails(t *testing.T) {
	c := newTestCluster(t, "", "")
	snapshot := c.publish(c.stores[0], 1, "record")
	corruptFile := func(store *Store[string]) {
		c.expectRecord(store, snapshot, "record") // This ends its prefetch.
		c.requireNoError(os.WriteFile(store.files.getPath(snapshot.Analysis.AnalysisID), []byte("other"), 0o600))
		store.ClearCaches()
	}
	corruptFile(c.stores[0])
	c.expectRecord(c.stores[0], snapshot, "record")
	c.synchronize(c.stores[0])
	c.stores[0].ClearCaches()
	corruptFile(c.stores[1])
	c.expectRecord(c.stores[1], snapshot, "record")
	corruptFile(c.stores[0])
	c.stores[1].ClearCaches()
	if _, isUsable, err := c.stores[0].Load(t.Context(), snapshot); isUsable || !model.HasCode(err, model.CodeUnavailable) {
		t.Errorf("Load returned is_usable=%t and error=%v, expected unavailable", isUsable, err)
	}
}

func TestOldRecordOnlyContinuesAndAnotherVersionIsIgnored(t *testing.T) {
	c := newTestCluster(t, "")
	store := c.stores[0]
	fresh := c.publish(store, 1, "record")
	stale := c.seal(time.Hour)
	_, isUsable, err := store.Load(t.Context(), stale)
	previous, _, previousErr := store.LoadPrevious(t.Context(), stale)
	if isUsable || previous != "record" || err != nil || previousErr != nil {
		t.Errorf("is_usable=%t, previous=%q, errors=%v and %v", isUsable, previous, err, previousErr)
	}
	store.options.Version++
	if _, isUsable, err := store.Load(t.Context(), fresh); isUsable || err != nil {
		t.Errorf("another version has is_usable=%t and error=%v", isUsable, err)
	}
}

func TestOnlyPinnedAndRecentRecordsKeepFiles(t *testing.T) {
	c := newTestCluster(t, "", "")
	pinned := c.publish(c.stores[0], 1, "pinned")
	c.mustApply(catalog.Command{Pin: &catalog.PinCommand{Tenant: testTenant, Lease: 2 * time.Hour, MaxPins: 1}})
	for tick := int64(2); tick < 6; tick++ {
		c.publish(c.stores[0], tick, fmt.Sprint(tick))
	}
	c.seal(time.Hour)
	replacement := c.addNode("")
	c.synchronize(c.stores...)
	for _, store := range c.stores {
		if count := c.countFiles(store); count != 2 {
			t.Errorf("file_count=%d, expected the pinned record and the last one", count)
		}
	}
	c.stores[0].options.Transport.Close()
	c.stores[1].options.Transport.Close()
	c.expectRecord(replacement, pinned, "pinned")
}

func TestErasureDeletesFilesAndCachedRecords(t *testing.T) {
	c := newTestCluster(t, "")
	store := c.stores[0]
	snapshot := c.publish(store, 1, "value")
	c.requireNoError(os.WriteFile(store.files.directory+"/.temporary", []byte("value"), 0o600))
	c.mustApply(catalog.Command{Erasure: &catalog.ErasureCommand{Begin: &catalog.Erasure{
		ID: 1, Selector: catalog.Selector{Tenant: testTenant, Times: model.AllTime},
	}}})
	for step := range uint32(3) {
		c.mustApply(catalog.Command{Erasure: &catalog.ErasureCommand{ID: 1, Step: step, EndsStep: true}})
	}
	erasure := c.state.ListErasures()[0]
	if store.PurgeErasure(erasure) == nil {
		t.Error("the erasure can end while a recent epoch has the record")
	}
	file, err := store.readLocalFile(snapshot.Analysis.AnalysisID)
	c.requireNoError(err)
	c.seal(catalog.RecentEpochLifetime + time.Second)
	c.requireNoError(store.PurgeErasure(erasure))
	_, lateErr := store.handleStore(t.Context(), storeRequest{ID: snapshot.Analysis.AnalysisID, File: file})
	if c.countFiles(store) > 0 || store.records.GetStatistics().EntryCount > 0 || lateErr == nil {
		t.Errorf("file_count=%d, cache=%+v, error of a late write=%v", c.countFiles(store), store.records.GetStatistics(), lateErr)
	}
}

func TestAnalyzerRoleMovesToAStandbyAndStays(t *testing.T) {
	c := newTestCluster(t, "", "", "", "", "")
	ranking := rankAnalyzers(c.state, testTenant)
	expectTurns := func(tick int64, expected ...model.NodeID) {
		t.Helper()
		ctx, cancel := context.WithCancel(t.Context())
		cancel() // No standby waits.
		var ids []model.NodeID
		for _, store := range c.stores {
			if store.WaitForTurn(ctx, testTenant, tick) {
				ids = append(ids, store.options.Transport.Self().ID)
			}
		}
		if !slices.Equal(ids, expected) {
			t.Errorf("tick=%d has analyzers=%v, expected %v", tick, ids, expected)
		}
	}
	expectTurns(1, ranking[0])
	standby := c.stores[ranking[1]-1]
	if standby.standbyDelay = turnPollInterval; !standby.WaitForTurn(t.Context(), testTenant, 1) {
		t.Fatal("the standby has no turn for an overdue tick")
	}
	c.publish(standby, 1, "record")
	expectTurns(1)
	expectTurns(2, ranking[1])
	c.seal(0, catalog.NodeStatus{ID: ranking[1]})
	expectTurns(2, ranking[0])
	wasOverdue := standby.IsOverdue(testTenant)
	if c.seal(time.Minute); wasOverdue || !standby.IsOverdue(testTenant) {
		t.Errorf("was_overdue=%t, expected the analysis to be overdue only after a minute", wasOverdue)
	}
}
