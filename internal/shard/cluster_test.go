package shard

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/consensus"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/rpc"
)

const (
	testTenant    = "tenant"
	testStartTime = int64(1_800_000_000 * time.Second)
)

type failureReporter interface {
	Fatalf(format string, arguments ...any)
}

// fakeCluster is one shard on three nodes, with a simulated Raft log, catalog feed and file store. It uses no
// goroutines of its own: a proposal commits while its caller waits for it.
type fakeCluster struct {
	reporter  failureReporter
	transport *rpc.Transport
	nodes     []*fakeNode
	leader    *fakeNode
	term      uint64
	log       []*fakeEntry // The committed entries. Element i has index i+1.
	proposed  []*fakeEntry

	catalog       *catalog.State
	commands      [][]byte
	files         map[model.CopyID][]byte
	fileReadCount int
	isStoreDown   bool

	beforeCommit func()                    // If set, runs while a proposal waits.
	onCommit     func(*fakeEntry, Receipt) // If set, runs for each batch that takes effect.
}

type fakeEntry struct {
	cluster *fakeCluster
	term    uint64
	data    []byte
	batch   *Batch
	isLocal bool
	result  any
	err     error
	isDone  bool
}

// fakeNode implements replicatedLog, Catalog and FileStore.
type fakeNode struct {
	*fakeCluster
	replica       *replica
	state         *catalog.State
	appliedIndex  uint64
	snapshotIndex uint64
	snapshot      []byte
}

func newFakeCluster(reporter failureReporter, transport *rpc.Transport, clusterID uint64) *fakeCluster {
	c := &fakeCluster{
		reporter: reporter, transport: transport, catalog: catalog.NewState(), files: map[model.CopyID][]byte{},
	}
	c.applyCommand(catalog.Command{Initialize: &catalog.InitializeCommand{
		Cluster: catalog.Cluster{ID: clusterID, ShardCount: 1}, WallTime: testStartTime,
	}})
	for id := model.NodeID(1); id <= 3; id++ {
		c.applyCommand(catalog.Command{RegisterNode: &catalog.Node{
			Peer: model.Peer{ID: id, Address: id.String()}, Name: id.String(), MaxVersion: model.MaxClusterVersion,
		}})
	}
	c.applyCommand(catalog.Command{
		Place: &catalog.PlaceCommand{DesiredNodes: map[model.ShardID][]model.NodeID{0: {1, 2, 3}}},
	})
	for range 3 {
		node := &fakeNode{fakeCluster: c, state: catalog.NewState()}
		node.followCatalog()
		node.restart()
		c.nodes = append(c.nodes, node)
	}
	c.elect(c.nodes[0], 0)
	return c
}

func (c *fakeCluster) applyCommand(command catalog.Command) catalog.Result {
	c.commands = append(c.commands, catalog.EncodeCommand(command))
	return c.catalog.Apply(uint64(len(c.commands)), c.commands[len(c.commands)-1])
}

// elect starts a term in which the first survivorCount proposals of the previous leader still commit.
func (c *fakeCluster) elect(node *fakeNode, survivorCount int) {
	if c.leader != nil {
		c.leader.replica.OnLeadershipChange(false, c.term)
	}
	proposedEntries := c.proposed
	c.leader, c.proposed = node, nil
	c.term++
	for index, proposal := range proposedEntries {
		proposal.isLocal, proposal.isDone, proposal.err = false, true, model.Errorf(model.CodeNotLeader,
			"leadership lost")
		if index < survivorCount {
			c.commit(proposal)
		}
	}
	c.commit(&fakeEntry{term: c.term})
	node.replica.OnLeadershipChange(true, c.term)
}

func (c *fakeCluster) commit(proposal *fakeEntry) {
	c.leader.catchUp(uint64(len(c.log)))
	c.log = append(c.log, proposal)
	var local any
	if proposal.isLocal && proposal.batch != nil {
		local = proposal.batch
	}
	c.leader.appliedIndex++
	proposal.result, proposal.isDone = c.leader.replica.Apply(c.leader.appliedIndex, proposal.term,
		proposal.data, local), true
	if receipt, isStored := proposal.result.(Receipt); isStored && c.onCommit != nil {
		c.onCommit(proposal, receipt)
	}
}

func (c *fakeCluster) commitNext() {
	proposal := c.proposed[0]
	c.proposed = c.proposed[1:]
	c.commit(proposal)
}

func (e *fakeEntry) Wait(context.Context) (any, error) {
	if e.cluster.beforeCommit != nil {
		e.cluster.beforeCommit()
	}
	for !e.isDone {
		e.cluster.commitNext()
	}
	return e.result, e.err
}

// restart loses the node's memory, including its cache of index files.
func (n *fakeNode) restart() {
	manager := NewManager(Options{Transport: n.transport, Catalog: n, Store: n, Logger: slog.New(slog.DiscardHandler)})
	manager.gapTimeout = 0
	n.replica, n.appliedIndex = manager.addReplica(0, n), 0
	if n.snapshot != nil {
		n.restore(n)
	}
}

func (n *fakeNode) restore(source *fakeNode) {
	n.snapshotIndex, n.snapshot, n.appliedIndex = source.snapshotIndex, source.snapshot, source.snapshotIndex
	n.replica.Restore(n.snapshotIndex, n.snapshot)
}

func (n *fakeNode) catchUp(index uint64) {
	for ; n.appliedIndex < index; n.appliedIndex++ {
		committedEntry := n.log[n.appliedIndex]
		n.replica.Apply(n.appliedIndex+1, committedEntry.term, committedEntry.data, nil)
	}
}

func (n *fakeNode) followCatalog() {
	for index := n.state.GetIndex(); index < uint64(len(n.commands)); index++ {
		n.state.Apply(index+1, n.commands[index])
	}
}

func (n *fakeNode) releaseFlushed() {
	now := time.Now()
	n.replica.scheduleRelease(now, getFlushedIndex(n, 0), false)
	n.replica.scheduleRelease(now.Add(releaseDelay), getFlushedIndex(n, 0), false)
	var tasks sync.WaitGroup
	n.replica.startReleaseIfDue(context.Background(), &tasks)
	tasks.Wait()
}

func (n *fakeNode) propose(data []byte, local any, _ time.Duration) (proposal, error) {
	batch, _ := local.(*Batch)
	proposedEntry := &fakeEntry{
		cluster: n.fakeCluster, term: n.term, data: slices.Clone(data), batch: batch, isLocal: true,
	}
	n.proposed = append(n.proposed, proposedEntry)
	return proposedEntry, nil
}

func (n *fakeNode) ReadEntries(after, through uint64, visit func(uint64, uint64, []byte) error) error {
	if after < n.snapshotIndex {
		return newMovedError(after, n.snapshotIndex)
	}
	for index := after + 1; index <= through; index++ {
		if err := visit(index, n.log[index-1].term, n.log[index-1].data); err != nil {
			return err
		}
	}
	return nil
}

func (n *fakeNode) Compact(index uint64, snapshot []byte) {
	if releasedIndex := n.catalog.GetReleasedIndex(n.replica.shard); index > releasedIndex {
		n.reporter.Fatalf("Compact(index=%d) exceeds released_index=%d", index, releasedIndex)
	}
	n.snapshotIndex, n.snapshot = index, snapshot
}

// ConfirmLeadership takes a round trip, in which the earlier proposals commit or the term ends.
func (n *fakeNode) ConfirmLeadership(ctx context.Context) error {
	roundTrip, _ := n.propose(nil, nil, 0)
	_, err := roundTrip.Wait(ctx)
	return err
}

func (n *fakeNode) Status() consensus.Status { return consensus.Status{} }

func (n *fakeNode) State() *catalog.State { return n.state }

func (n *fakeNode) Sync(context.Context) error {
	n.followCatalog()
	return nil
}

func (n *fakeNode) commitCommand(command catalog.Command) error {
	defer n.followCatalog()
	if result := n.applyCommand(command); result.Error != nil {
		return result.Error
	}
	return nil
}

func (n *fakeNode) CommitFlush(_ context.Context, command catalog.FlushCommand) error {
	return n.commitCommand(catalog.Command{Flush: &command})
}

func (n *fakeNode) FinishSplit(_ context.Context, command catalog.FinishSplitCommand) error {
	return n.commitCommand(catalog.Command{FinishSplit: &command})
}

func (n *fakeNode) CommitRewrite(_ context.Context, inputs []model.PartID, outputs []catalog.Part) error {
	return n.commitCommand(catalog.Command{Rewrite: &catalog.RewriteCommand{Inputs: inputs, Outputs: outputs}})
}

var storeMutex sync.Mutex // A flush writes its files concurrently.

func (n *fakeNode) PutBatchIndex(_ context.Context, data []byte) ([]catalog.Location, error) {
	storeMutex.Lock()
	defer storeMutex.Unlock()
	if n.isStoreDown {
		return nil, model.Errorf(model.CodeUnavailable, "injected store failure")
	}
	locations := n.applyCommand(catalog.Command{
		Reserve: &catalog.ReserveCommand{Locations: []catalog.Location{{Node: 1}, {Node: 2}}},
	}).Locations
	n.files[locations[0].Copy] = data
	return locations, nil
}

func (n *fakeNode) PutPart(ctx context.Context, file part.File, _ model.Tier) (catalog.Part, error) {
	locations, err := n.PutBatchIndex(ctx, file.Data)
	return catalog.Part{Segments: file.Segments, SizeBytes: int64(len(file.Data)), Locations: locations}, err
}

func (n *fakeNode) PutLoggedFlush(ctx context.Context, file part.File) (catalog.Part, error) {
	entry, err := n.PutPart(ctx, file, model.Hot)
	entry.IsInLog = true
	return entry, err
}

func (n *fakeNode) HasReadableCopy(_ context.Context, entry *catalog.Part) bool {
	return n.files[entry.Locations[0].Copy] != nil
}

func (n *fakeNode) Abandon(context.Context, []catalog.Location) {}

func (n *fakeNode) ReadFile(_ context.Context, entry *catalog.Part) ([]byte, error) {
	storeMutex.Lock()
	defer storeMutex.Unlock()
	n.fileReadCount++
	if n.isStoreDown {
		return nil, model.Errorf(model.CodeNotFound, "injected store failure")
	}
	return n.files[entry.Locations[0].Copy], nil
}

// testBatch is a batch of log records with one body.
type testBatch struct {
	Metadata
	body        string
	recordTimes []int64 // Zero is a record without a timestamp.
	receiveTime int64
	minTime     int64 // Earlier records are rejected.
}

func (c *fakeCluster) decodeBatch(source testBatch) *Batch {
	logs := plog.NewLogs()
	if len(source.recordTimes) > 0 {
		resource := logs.ResourceLogs().AppendEmpty()
		resource.Resource().Attributes().PutStr("service.name", "checkout")
		records := resource.ScopeLogs().AppendEmpty().LogRecords()
		for _, recordTime := range source.recordTimes {
			record := records.AppendEmpty()
			record.SetTimestamp(pcommon.Timestamp(recordTime))
			record.Body().SetStr(source.body)
		}
	}
	payload, err := new(plog.ProtoMarshaler).MarshalLogs(logs)
	if err != nil {
		c.reporter.Fatalf("MarshalLogs: %v", err)
	}
	batch, err := DecodeBatch(&source.Metadata,
		Payload{Body: payload, Options: otlp.Options{ReceiveTime: source.receiveTime, MinTime: source.minTime}}, payload)
	if err != nil {
		c.reporter.Fatalf("DecodeBatch: %v", err)
	}
	return batch
}
