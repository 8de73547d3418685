package query

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/query/scan/scantest"
	"github.com/epochstore/epochstore/internal/rpc/rpctest"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	testNodeCount  = 4
	testShardCount = 3
)

// testCluster is engines on real sockets over a real catalog state, with logs and parts in memory.
type testCluster struct {
	t        *testing.T
	random   *rand.Rand
	state    *catalog.State
	nodes    []*testNode
	wallTime int64         // Of the next seal.
	elapsed  time.Duration // Likewise.
	// afterPlan, if set, runs once between the next plan and its execution.
	afterPlan  atomic.Pointer[func()]
	holdLayout func(catalog.Layout) (release func()) // Optional.

	plannedPartCount atomic.Int64

	mutex sync.Mutex
	logs  [testShardCount][]*block.Block // The entry with index i is at i-1.
	files map[model.CopyID][]byte
}

// testNode is the storage of one node.
type testNode struct {
	*testCluster
	id        model.NodeID
	engine    *Engine
	isFailing atomic.Bool // Every read fails.
	isStalled atomic.Bool // Every read blocks until it is cancelled.
}

func newTestCluster(t *testing.T, random *rand.Rand, options Options) *testCluster {
	t.Helper()
	c := &testCluster{t: t, random: random, state: catalog.NewState(), files: map[model.CopyID][]byte{}}
	c.apply(catalog.Command{Initialize: &catalog.InitializeCommand{Cluster: catalog.Cluster{ID: 1,
		ShardCount: testShardCount}, ClusterVersion: model.MaxClusterVersion}})
	for id := model.NodeID(1); id <= testNodeCount; id++ {
		node := &testNode{testCluster: c, id: id}
		options.Transport, options.Catalog, options.Logs, options.Parts = rpctest.NewTransport(t, id), c, node, node
		node.engine, c.nodes = NewEngine(options), append(c.nodes, node)
		c.apply(catalog.Command{RegisterNode: &catalog.Node{
			Peer: options.Transport.Self(), Name: id.String(), Roles: catalog.RoleHot,
			MaxVersion: model.MaxClusterVersion,
		}})
	}
	placeCommand := catalog.PlaceCommand{DesiredNodes: map[model.ShardID][]model.NodeID{}}
	for shardID := range model.ShardID(testShardCount) {
		placeCommand.DesiredNodes[shardID] = listTestReplicas(shardID)
	}
	c.apply(catalog.Command{Place: &placeCommand})
	return c
}

func listTestReplicas(shardID model.ShardID) []model.NodeID {
	first := model.NodeID(shardID)
	return []model.NodeID{first%testNodeCount + 1, (first+1)%testNodeCount + 1, (first+2)%testNodeCount + 1}
}

func (c *testCluster) apply(command catalog.Command) catalog.Result {
	result := c.state.Apply(c.state.GetIndex()+1, catalog.EncodeCommand(command))
	if result.Error != nil {
		c.t.Fatalf("command=%+v: %v", command, result.Error)
	}
	return result
}

func (c *testCluster) appendBatch(shardID model.ShardID, batch *block.Block) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.logs[shardID] = append(c.logs[shardID], batch)
}

// seal returns a snapshot of all appended batches of the tenant "tenant".
func (c *testCluster) seal() catalog.Snapshot {
	command := catalog.SealCommand{WallTime: c.wallTime, Elapsed: c.elapsed}
	for shardID := range model.ShardID(testShardCount) {
		replicas := listTestReplicas(shardID)
		report := catalog.ShardReport{
			Shard: shardID, AppliedIndex: uint64(len(c.logs[shardID])), OldestUnflushed: math.MaxInt64,
			Leader: replicas[c.random.IntN(len(replicas))], Voters: replicas,
		}
		for _, batch := range c.logs[shardID][c.state.GetShard(shardID).FlushedIndex:] {
			report.OldestUnflushed = min(report.OldestUnflushed, slices.Min(batch.GetTimes()))
		}
		command.Shards = append(command.Shards, report)
	}
	for _, node := range c.nodes {
		command.Nodes = append(command.Nodes, catalog.NodeStatus{ID: node.id, Up: true})
	}
	c.apply(catalog.Command{Seal: &command})
	epoch := c.state.GetNewestEpoch()
	return catalog.Snapshot{ID: fmt.Sprint("epoch-", epoch.Number), Tenant: "tenant", Epoch: epoch}
}

// buildMemtables returns one block per tenant and signal.
func (c *testCluster) buildMemtables(logRange model.LogRange) []*block.Block {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	builders := map[model.StreamKey]*block.Builder{}
	for index := logRange.After + 1; index <= logRange.Through; index++ {
		batch := c.logs[logRange.Shard][index-1]
		key := model.StreamKey{Tenant: batch.Tenant, Signal: batch.Signal}
		if builders[key] == nil {
			builders[key] = block.NewBuilder(batch.Tenant, batch.Signal)
		}
		builders[key].AppendBlock(blocktest.AddLogIndex(batch, index))
	}
	var memtables []*block.Block
	for _, builder := range builders {
		memtables = append(memtables, builder.Snapshot())
	}
	return memtables
}

// storeFile puts file on two random nodes or in the cold tier.
func (c *testCluster) storeFile(file part.File) catalog.Part {
	locations := []catalog.Location{{Tier: model.Cold}}
	if nodes := c.random.Perm(testNodeCount); c.random.IntN(4) > 0 {
		locations = []catalog.Location{{Node: model.NodeID(nodes[0] + 1)}, {Node: model.NodeID(nodes[1] + 1)}}
	}
	locations = c.apply(catalog.Command{Reserve: &catalog.ReserveCommand{Locations: locations}}).Locations
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.files[locations[0].Copy] = file.Data
	return catalog.Part{Times: file.Times, Segments: file.Segments, SizeBytes: int64(len(file.Data)),
		TailBytes: file.TailBytes, Locations: locations}
}

// flush writes a random prefix of a shard's unflushed entries to a part.
func (c *testCluster) flush(shardID model.ShardID) {
	logRange := model.LogRange{Shard: shardID, After: c.state.GetShard(shardID).FlushedIndex}
	unflushedCount := uint64(len(c.logs[shardID])) - logRange.After
	if unflushedCount == 0 {
		return
	}
	logRange.Through = logRange.After + 1 + c.random.Uint64N(unflushedCount)
	file, err := part.Encode(c.buildMemtables(logRange), part.Options{})
	if err != nil {
		c.t.Fatal(err)
	}
	c.apply(catalog.Command{Flush: &catalog.FlushCommand{Log: logRange, Part: new(c.storeFile(file))}})
}

// rewrite merges a random subset of the live parts.
func (c *testCluster) rewrite() {
	entries := c.state.ListParts(func(entry *catalog.Part) bool { return entry.IsLive() && c.random.IntN(2) == 0 })
	// The catalog refuses a part without commit epochs in a merge whose horizon another tenant's pin has lowered.
	horizon := c.state.PlanMerge(entries).Horizon
	entries = slices.DeleteFunc(entries, func(entry *catalog.Part) bool {
		return entry.KeepsCommitEpochs(horizon) && !entry.HasCommitEpochs
	})
	plan := c.state.PlanMerge(entries)
	command := catalog.RewriteCommand{Horizon: plan.Horizon}
	var inputs []part.MergeInput
	for _, entry := range entries {
		reader, err := c.openPart(c.t.Context(), entry)
		if err != nil {
			c.t.Fatal(err)
		}
		input := part.MergeInput{
			Reader: reader, KeepsCommitEpochs: entry.KeepsCommitEpochs(plan.Horizon),
			CommitEpochs: plan.CommitEpochs[entry.ID],
		}
		inputs, command.Inputs = append(inputs, input), append(command.Inputs, entry.ID)
	}
	for _, flushedPart := range plan.Histories {
		history := c.storeFile(part.File{})
		history.Log = flushedPart.Log
		command.Histories = append(command.Histories, history)
	}
	if len(inputs) == 0 {
		return
	}
	partitionNanos := int64(1+c.random.IntN(10)) * int64(time.Minute)
	options := part.MergeOptions{GetPartition: func(timeNanos int64) model.TimeRange {
		start := model.FloorTime(timeNanos, partitionNanos)
		return model.TimeRange{Start: start, End: start + partitionNanos}
	}}
	err := part.Merge(c.t.Context(), inputs, options, func(file part.File) error {
		command.Outputs = append(command.Outputs, c.storeFile(file))
		return nil
	})
	if err != nil {
		c.t.Fatal(err)
	}
	c.apply(catalog.Command{Rewrite: &command})
}

// sealAndPin is seal for a snapshot that stays readable after deleteMergedParts.
func (c *testCluster) sealAndPin() catalog.Snapshot {
	snapshot := c.seal()
	c.apply(catalog.Command{Pin: &catalog.PinCommand{Tenant: snapshot.Tenant, Lease: 1000 * time.Hour,
		MaxPins: 1 << 20}})
	return snapshot
}

// deleteMergedParts advances the lease clock until the inputs of all merges are garbage, and deletes their files.
// beforeSeal runs every 30 s of that clock.
func (c *testCluster) deleteMergedParts(beforeSeal func()) {
	c.elapsed = catalog.RecentEpochLifetime / 4
	for range 9 {
		beforeSeal()
		c.seal()
	}
	c.elapsed = 0
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, garbage := range c.state.ListGarbage() {
		delete(c.files, garbage.Copy)
	}
}

func (c *testCluster) countMergedParts() int {
	return len(c.state.ListParts(func(entry *catalog.Part) bool { return entry.IsMerged }))
}

func (c *testCluster) openPart(ctx context.Context, entry *catalog.Part) (*part.Reader, error) {
	c.mutex.Lock()
	data := c.files[entry.Locations[0].Copy]
	c.mutex.Unlock()
	return part.Open(ctx, part.MemorySource(data), entry.SizeBytes, entry.TailBytes)
}

func (c *testCluster) BuildPlan(
	_ context.Context, epoch *catalog.Epoch, selector catalog.Selector,
) (catalog.Plan, error) {
	plan, err := c.state.BuildPlan(epoch, selector)
	c.plannedPartCount.Add(int64(len(plan.Parts)))
	if afterPlan := c.afterPlan.Swap(nil); afterPlan != nil {
		(*afterPlan)()
	}
	return plan, err
}

func (c *testCluster) HoldLayout(layout catalog.Layout) (release func()) {
	if c.holdLayout == nil {
		return func() {}
	}
	return c.holdLayout(layout)
}

func (c *testCluster) State() *catalog.State { return c.state }

func (c *testCluster) Sync(context.Context) error { return nil }

func (n *testNode) injectFault(ctx context.Context) error {
	if n.isStalled.Load() {
		<-ctx.Done()
		return ctx.Err()
	}
	if n.isFailing.Load() {
		return model.Errorf(model.CodeUnavailable, "injected failure of node=%s", n.id)
	}
	return nil
}

func (n *testNode) OpenPart(ctx context.Context, entry *catalog.Part) (*part.Reader, error) {
	if err := n.injectFault(ctx); err != nil {
		return nil, err
	}
	return n.openPart(ctx, entry)
}

func (n *testNode) ReadLog(
	ctx context.Context, logRange model.LogRange, tenant string, signal model.Signal,
) ([]shard.Rows, error) {
	if err := n.injectFault(ctx); err != nil {
		return nil, err
	}
	if logRange.After < n.state.GetShard(logRange.Shard).FlushedIndex {
		return nil, model.Errorf(model.CodeMoved, "log=%+v is flushed", logRange)
	}
	if !slices.Contains(listTestReplicas(logRange.Shard), n.id) {
		return nil, model.Errorf(model.CodeUnavailable, "node=%s has no replica of shard=%d", n.id, logRange.Shard)
	}
	store := scantest.NewStore(n.buildMemtables(logRange))
	return store.ReadLog(ctx, model.LogRange{Through: math.MaxInt32}, tenant, signal)
}

func (c *testCluster) flushAll() {
	for shardID := range model.ShardID(testShardCount) {
		for c.state.GetShard(shardID).FlushedIndex < uint64(len(c.logs[shardID])) {
			c.flush(shardID)
		}
	}
}
