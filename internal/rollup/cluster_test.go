package rollup

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objstore/objstoretest"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/rpc/rpctest"
	"github.com/epochstore/epochstore/internal/shard"
)

const testShardCount, testZoneCount = 3, 3

// testCluster is stores on real sockets and directories over one real catalog state. Every node can read all logs and
// parts, which are in memory. No background task runs, except that reads make the replicas advance.
type testCluster struct {
	t            testing.TB
	state        *catalog.State
	stores       []*Store
	stops        []func()
	downNodes    map[model.NodeID]bool // True if the node is also lost.
	nowNanos     int64
	diskBytes    int64
	bucket       objstoretest.Bucket
	commandMutex sync.Mutex

	mutex sync.Mutex
	logs  [testShardCount][]*block.Block // The entry with index i is at i-1.
	files map[model.CopyID][]byte
	// openHook, if set, is called by OpenPart, which returns its error.
	openHook atomic.Pointer[func() error]
}

func newTestCluster(t testing.TB, nodeCount int) *testCluster {
	return newTestClusterAtVersion(t, nodeCount, model.MaxClusterVersion)
}

func newTestClusterAtVersion(t testing.TB, nodeCount int, version model.ClusterVersion) *testCluster {
	c := &testCluster{
		t: t, state: catalog.NewState(), files: map[model.CopyID][]byte{}, downNodes: map[model.NodeID]bool{},
		nowNanos: time.Date(2027, 1, 7, 23, 50, 0, 0, time.UTC).UnixNano(), diskBytes: math.MaxInt64,
	}
	cluster := catalog.Cluster{ID: 1, ShardCount: testShardCount}
	c.applyCommand(catalog.Command{Initialize: &catalog.InitializeCommand{Cluster: cluster, ClusterVersion: version}})
	for range nodeCount {
		c.addNode()
	}
	placedCommand := catalog.PlaceCommand{DesiredNodes: map[model.ShardID][]model.NodeID{0: {1}, 1: {1}, 2: {1}}}
	c.applyCommand(catalog.Command{Place: &placedCommand})
	c.sealEpoch()
	c.runOnAll((*Store).updateReplicas)
	return c
}

func (c *testCluster) requireSuccess(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *testCluster) applyCommand(command catalog.Command) catalog.Result {
	c.t.Helper()
	c.commandMutex.Lock()
	defer c.commandMutex.Unlock()
	result := c.state.Apply(c.state.GetIndex()+1, catalog.EncodeCommand(command))
	if result.Error != nil {
		c.t.Fatal(result.Error)
	}
	return result
}

func (c *testCluster) addNode() {
	transport := rpctest.NewTransport(c.t, model.NodeID(len(c.stores)+1))
	c.applyCommand(catalog.Command{RegisterNode: &catalog.Node{
		Peer: transport.Self(), Name: transport.Self().Address, Roles: catalog.RoleHot,
		MaxVersion: model.MaxClusterVersion, Zone: fmt.Sprint("zone-", len(c.stores)%testZoneCount),
	}})
	c.stores, c.stops = append(c.stores, nil), append(c.stops, func() {})
	c.startStore(len(c.stores)-1, Options{
		Directory: c.t.TempDir(), Transport: transport, Catalog: c, Logs: c, Parts: c, Bucket: &c.bucket,
		Logger:       slog.New(slog.DiscardHandler),
		Queries:      query.NewEngine(query.Options{Transport: transport, Catalog: c, Logs: c, Parts: c}),
		GetDiskBytes: func() int64 { return c.diskBytes },
	})
}

// startStore replaces a store by a new one, as a restart of its process does.
func (c *testCluster) startStore(index int, options Options) {
	c.stops[index]()
	store := NewStore(options)
	store.loadReplicas(c.t.Context())
	ctx, cancel := context.WithCancel(c.t.Context())
	var task sync.WaitGroup
	firstAttempt := *store.progress.Load()
	task.Go(func() { store.repeatTask(ctx, "follow", time.Hour, store.followRequests, store.followEpochs) })
	<-firstAttempt // From now on, only reads make the replicas advance.
	c.stores[index], c.stops[index] = store, func() {
		cancel()
		task.Wait()
		store.journal.close()
		store.ClearCaches()
	}
	c.t.Cleanup(c.stops[index])
}

func (c *testCluster) runOnAll(task func(*Store, context.Context) error) {
	c.t.Helper()
	for _, store := range c.stores {
		if _, isDown := c.downNodes[store.self.ID]; !isDown {
			c.requireSuccess(task(store, c.t.Context()))
		}
	}
}

func (c *testCluster) appendBatch(shardID int, batch *block.Block) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.logs[shardID] = append(c.logs[shardID], blocktest.AddLogIndex(batch, uint64(len(c.logs[shardID])+1)))
}

func (c *testCluster) sealEpoch() *catalog.Epoch { return c.sealEpochAfter(0) }

func (c *testCluster) sealEpochAfter(elapsedTime time.Duration) *catalog.Epoch {
	command := catalog.SealCommand{WallTime: c.nowNanos, Elapsed: elapsedTime}
	var voters []model.NodeID
	for _, store := range c.stores {
		isLost, isDown := c.downNodes[store.self.ID]
		command.Nodes = append(command.Nodes, catalog.NodeStatus{ID: store.self.ID, Up: !isDown, Lost: isLost})
		voters = append(voters, store.self.ID)
	}
	for index, entries := range c.logs {
		oldestNanos := int64(math.MaxInt64)
		for _, batch := range entries[c.state.GetShard(model.ShardID(index)).FlushedIndex:] {
			oldestNanos = min(oldestNanos, slices.Min(batch.GetTimes()))
		}
		command.Shards = append(command.Shards, catalog.ShardReport{
			Shard: model.ShardID(index), AppliedIndex: uint64(len(entries)), OldestUnflushed: oldestNanos,
			Leader: voters[index%len(voters)], Voters: voters,
		})
	}
	c.applyCommand(catalog.Command{Seal: &command})
	return c.state.GetNewestEpoch()
}

func (c *testCluster) storePart(file part.File) catalog.Part {
	reservation := catalog.ReserveCommand{Locations: []catalog.Location{{Tier: model.Cold}}}
	locations := c.applyCommand(catalog.Command{Reserve: &reservation}).Locations
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.files[locations[0].Copy] = file.Data
	return catalog.Part{Segments: file.Segments, SizeBytes: int64(len(file.Data)), Locations: locations}
}

func (c *testCluster) flushShard(shardID model.ShardID) {
	entries := model.LogRange{Shard: shardID, After: c.state.GetShard(shardID).FlushedIndex}
	entries.Through = uint64(len(c.logs[shardID]))
	if entries.After < entries.Through {
		file, err := part.Encode(slices.Clone(c.logs[shardID][entries.After:]), part.Options{})
		c.requireSuccess(err)
		c.applyCommand(catalog.Command{Flush: &catalog.FlushCommand{Log: entries, Part: new(c.storePart(file))}})
	}
}

// mergeFlushes merges all flushed parts into parts of one minute.
func (c *testCluster) mergeFlushes() {
	entries := c.state.ListParts(func(entry *catalog.Part) bool {
		return entry.IsLive() && entry.Kind == catalog.Flushed
	})
	plan := c.state.PlanMerge(entries)
	command := catalog.RewriteCommand{Horizon: plan.Horizon}
	var readers []part.MergeInput
	for _, entry := range entries {
		reader, err := c.OpenPart(c.t.Context(), entry)
		c.requireSuccess(err)
		readers, command.Inputs = append(readers, part.MergeInput{
			Reader: reader, KeepsCommitEpochs: entry.KeepsCommitEpochs(plan.Horizon),
			CommitEpochs: plan.CommitEpochs[entry.ID],
		}), append(command.Inputs, entry.ID)
	}
	for _, flushedPart := range plan.Histories {
		history := c.storePart(part.File{})
		history.Log = flushedPart.Log
		command.Histories = append(command.Histories, history)
	}
	if len(readers) == 0 {
		return
	}
	getMinute := func(timeNanos int64) model.TimeRange {
		start := model.FloorTime(timeNanos, int64(time.Minute))
		return model.TimeRange{Start: start, End: start + int64(time.Minute)}
	}
	c.requireSuccess(part.Merge(c.t.Context(), readers, part.MergeOptions{GetPartition: getMinute},
		func(file part.File) error {
			command.Outputs = append(command.Outputs, c.storePart(file))
			return nil
		}))
	c.applyCommand(catalog.Command{Rewrite: &command})
}

func (c *testCluster) State() *catalog.State                      { return c.state }
func (c *testCluster) Sync(context.Context) error                 { return nil }
func (c *testCluster) WaitForIndex(context.Context, uint64) error { return nil }

func (c *testCluster) BuildPlan(_ context.Context, epoch *catalog.Epoch, rows catalog.Selector) (catalog.Plan, error) {
	return c.state.BuildPlan(epoch, rows)
}

func (c *testCluster) OpenPart(ctx context.Context, entry *catalog.Part) (*part.Reader, error) {
	if hook := c.openHook.Load(); hook != nil {
		if err := (*hook)(); err != nil {
			return nil, err
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return part.Open(ctx, part.MemorySource(c.files[entry.Locations[0].Copy]), entry.SizeBytes, 0)
}

func (c *testCluster) VisitAllRows(ctx context.Context, entries model.LogRange, visit func([]shard.Rows) error) error {
	rows, err := c.readAllRows(ctx, entries)
	if err != nil {
		return err
	}
	return visit(rows)
}

func (c *testCluster) readAllRows(_ context.Context, entries model.LogRange) (rows []shard.Rows, err error) {
	if entries.After < c.state.GetShard(entries.Shard).FlushedIndex {
		return nil, model.Errorf(model.CodeMoved, "entries=%+v are flushed", entries)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, batch := range c.logs[entries.Shard][entries.After:entries.Through] {
		rows = append(rows, shard.Rows{Block: batch, EndRow: batch.RowCount, Services: new(block.ServiceIndex)})
	}
	return rows, nil
}

func (c *testCluster) ReadLog(
	ctx context.Context, entries model.LogRange, tenant string, signal model.Signal,
) ([]shard.Rows, error) {
	all, err := c.readAllRows(ctx, entries)
	isOther := func(rows shard.Rows) bool { return rows.Block.Tenant != tenant || rows.Block.Signal != signal }
	return slices.DeleteFunc(all, isOther), err
}
