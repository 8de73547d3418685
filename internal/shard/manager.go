// Package shard is the replicated state machine of a commit log: streams, deduplication, memtables and flushes.
//
// Invariants:
//   - Each batch applies once, and the batches of a stream apply in sequence without gaps.
//   - The Table at a log index is a function of the entries up to that index.
//   - A replica releases an entry only after the catalog has committed its flush, and compacts it only once no logged
//     flush has it.
//   - The deduplication record of every applied batch is in the replica's memory or in a committed batch index file.
package shard

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/consensus"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/shard/batchindex"
	"github.com/epochstore/epochstore/internal/tier"
)

// Catalog is the part of control.Client that shards use.
type Catalog interface {
	batchindex.Catalog
	CommitFlush(ctx context.Context, command catalog.FlushCommand) error
	FinishSplit(ctx context.Context, command catalog.FinishSplitCommand) error
}

// FileStore is the part of tier.Store that shards use.
type FileStore interface {
	batchindex.Store
	PutPart(ctx context.Context, file part.File, tier model.Tier) (catalog.Part, error)
	PutLoggedFlush(ctx context.Context, file part.File) (catalog.Part, error)
	HasReadableCopy(ctx context.Context, entry *catalog.Part) bool
	CheckParts(ctx context.Context, query tier.PartQuery) error
	FinalizeAbsences(ctx context.Context, parts []*catalog.Part) error
}

// Options configures a Manager.
type Options struct {
	Transport *rpc.Transport
	Catalog   Catalog
	Store     FileStore
	Fence     ReportFence // Optional.

	FlushInterval time.Duration // Mean age of the oldest batch at a flush. Default 30 s.
	FlushBytes    int64         // Memtable size at which a shard flushes. Default 64 MiB.
	// Limit on the column data of all memtables. Default 512 MiB, at most maxMemtableBytes.
	MemtableBytes       int64
	IndexCacheBytes     int64  // Limit on cached batch index files. Default 64 MiB.
	IndexDirectory      string // For local copies of batch index files. Optional.
	MaxStreamsPerTenant int    // In the table of one shard. Default 200,000.
	SpreadsAtAnyRate    bool   // Gives a spread lease to each source with large batches, for tests with a light load.
	Logger              *slog.Logger
	Registerer          prometheus.Registerer
}

// Manager owns the shard replicas of one node. It is safe for concurrent use.
type Manager struct {
	options       Options
	gapTimeout    time.Duration
	batchIndex    *batchindex.Index
	oversizedSlot *semaphore.Weighted // See acquireOversizedSlot.
	flushSlots    *semaphore.Weighted // Leaves processors for acknowledgements and queries.
	decodeSlots   *semaphore.Weighted // Of log entries. A new leader of many shards would otherwise starve Raft.
	searches      leaderSearches
	tableSlots    *semaphore.Weighted // Each release and each plan of a spill builds a table.
	splitSlot     *semaphore.Weighted
	groupCommit   groupCommit
	spareBuilders spareBuilders
	backlog       atomic.Pointer[Backlog]
	clock         deliveryClock
	metrics       metrics

	mutex       sync.RWMutex
	replicas    map[model.ShardID]*replica
	leaderHints map[model.ShardID]model.Peer // The last node that answered as the leader.
}

// maxMemtableBytes keeps the unflushed values of one column, whose offsets have 32 bits, below 4 GiB while flushes
// fail. The remainder is for batches that were admitted before the backlog reached the limit.
const maxMemtableBytes = 3 << 30

// NewManager registers the RPC handlers. Nothing is flushed until Run.
func NewManager(options Options) *Manager {
	options.FlushInterval = cmp.Or(options.FlushInterval, 30*time.Second)
	options.FlushBytes = cmp.Or(options.FlushBytes, 64<<20)
	options.MemtableBytes = min(cmp.Or(options.MemtableBytes, 512<<20), maxMemtableBytes)
	options.MaxStreamsPerTenant = cmp.Or(options.MaxStreamsPerTenant, 200_000)
	options.Logger = cmp.Or(options.Logger, slog.Default())
	m := &Manager{
		options: options, gapTimeout: gapTimeout,
		oversizedSlot: semaphore.NewWeighted(1),
		decodeSlots:   semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)*3/4))),
		flushSlots:    semaphore.NewWeighted(int64(max(2, runtime.GOMAXPROCS(0)/2))),
		tableSlots:    semaphore.NewWeighted(2),
		splitSlot:     semaphore.NewWeighted(1),
		batchIndex:    newBatchIndex(&options),
		replicas:      map[model.ShardID]*replica{}, leaderHints: map[model.ShardID]model.Peer{},
	}
	m.backlog.Store(&Backlog{LimitBytes: options.MemtableBytes})
	m.metrics = newMetrics(m)
	rpc.Register(options.Transport, flushMethod, m.handleFlush)
	rpc.Register(options.Transport, syncCatalogMethod, m.handleSyncCatalog)
	rpc.Register(options.Transport, commandMethod, m.handleCommand)
	rpc.Register(options.Transport, lookupMethod, m.handleLookup)
	rpc.Register(options.Transport, newerOriginsMethod, m.handleNewerOrigins)
	return m
}

func newBatchIndex(options *Options) *batchindex.Index {
	return batchindex.New(batchindex.Options{
		Catalog: options.Catalog, Store: options.Store, Transport: options.Transport,
		CacheBytes: cmp.Or(options.IndexCacheBytes, 64<<20), MirrorDirectory: options.IndexDirectory,
	})
}

// NewStateMachine returns the state machine of the local replica of a shard's group.
func (m *Manager) NewStateMachine(group *consensus.Group) consensus.StateMachine {
	return m.addReplica(model.ShardID(group.ID()-control.GetShardGroup(0)), raftLog{group})
}

func (m *Manager) addReplica(shard model.ShardID, log replicatedLog) *replica {
	r := newReplica(m, shard, log)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.replicas[shard] = r
	return r
}

func (m *Manager) removeReplica(r *replica) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.replicas[r.shard] == r {
		delete(m.replicas, r.shard)
	}
}

// getReplica returns the local replica of shard, or an error with the given code.
func (m *Manager) getReplica(shard model.ShardID, code model.Code) (*replica, error) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	if r := m.replicas[shard]; r != nil {
		return r, nil
	}
	return nil, model.Errorf(code, "this node has no replica of shard=%d", shard)
}

func (m *Manager) listReplicas() []*replica {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return slices.SortedFunc(maps.Values(m.replicas), func(a, b *replica) int { return cmp.Compare(a.shard, b.shard) })
}

func getFlushedIndex(source Catalog, shard model.ShardID) uint64 {
	if entry := source.State().GetShard(shard); entry != nil {
		return entry.FlushedIndex
	}
	return 0
}

// GetBacklog returns a recent measurement of the memtables.
func (m *Manager) GetBacklog() *Backlog { return m.backlog.Load() }

// ReportShards returns the progress of the shards that this node leads.
func (m *Manager) ReportShards() []catalog.ShardReport {
	var reports []catalog.ShardReport
	for _, r := range m.listReplicas() {
		r.mutex.Lock()
		if r.leader != nil {
			reports = append(reports, catalog.ShardReport{
				Shard: r.shard, AppliedIndex: r.table.Index, OldestUnflushed: r.oldestRecordTime,
				UnflushedTenants: r.unflushedTenants, TenantHashes: catalog.HashTenants(r.bodyBytesByTenant),
			})
		}
		r.mutex.Unlock()
	}
	return reports
}

// FlushShard flushes the applied entries of a shard that this node leads.
func (m *Manager) FlushShard(ctx context.Context, shard model.ShardID) error {
	r, err := m.getLeadingReplica(shard)
	if err != nil {
		return err
	}
	return r.flush(ctx)
}

// getLeadingReplica returns the local replica of shard, or CodeNotLeader unless that leads.
func (m *Manager) getLeadingReplica(shard model.ShardID) (*replica, error) {
	r, err := m.getReplica(shard, model.CodeNotLeader)
	if err != nil {
		return nil, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.leader == nil {
		return nil, r.newNotLeaderError()
	}
	return r, nil
}

// Append commits the batch that decode returns, unless it is a duplicate. decode is called only if this node leads
// route.Shard, and that takes route.Hash. For a duplicate, it sets batch.Counts to those of the first attempt.
func (m *Manager) Append(ctx context.Context, route Route, decode func() (*Batch, error)) (Receipt, error) {
	r, err := m.getLeadingReplica(route.Shard)
	if err == nil {
		r.mutex.Lock()
		err = r.checkFenceLocked(route.Hash)
		r.mutex.Unlock()
	}
	if err != nil {
		return Receipt{}, err
	}
	batch, err := decode()
	if err != nil {
		return Receipt{}, err
	}
	batch.routingHash = route.Hash
	receipt, err := r.appendUnlessAtFormerRoute(ctx, batch)
	if batch.entry.term == 0 { // It was not proposed.
		defer batch.Discard()
		if err == nil {
			err = m.setDuplicateCounts(ctx, batch)
		}
	}
	return receipt, err
}

// ReadLog returns the rows of tenant and signal in logRange from the local replica, after waiting for it to apply
// the range. The error is CodeMoved if the range was flushed and released, and CodeUnavailable if the node has no
// replica that is caught up.
func (m *Manager) ReadLog(
	ctx context.Context, logRange model.LogRange, tenant string, signal model.Signal,
) ([]Rows, error) {
	r, err := m.getAppliedReplica(ctx, logRange.Shard, logRange.Through)
	if err != nil {
		return nil, err
	}
	return r.memtable.read(ctx, logRange.After, logRange.Through, builderKey{tenant, signal})
}

// VisitAllRows is ReadLog for all tenants and signals. The rows are valid only during the call of visit.
func (m *Manager) VisitAllRows(ctx context.Context, logRange model.LogRange, visit func([]Rows) error) error {
	r, err := m.getAppliedReplica(ctx, logRange.Shard, logRange.Through)
	if err != nil {
		return err
	}
	return r.memtable.visitRange(ctx, logRange.After, logRange.Through, visit)
}

// ReadHistory returns from the local replica a history that ends at position, with the errors of ReadLog.
func (m *Manager) ReadHistory(ctx context.Context, position model.LogPosition) (History, error) {
	r, err := m.getAppliedReplica(ctx, position.Shard, position.Index)
	if err != nil {
		return History{}, err
	}
	return r.getHistory(position.Index)
}

func (m *Manager) getAppliedReplica(ctx context.Context, shard model.ShardID, index uint64) (*replica, error) {
	r, err := m.getReplica(shard, model.CodeUnavailable)
	if err != nil {
		return nil, err
	}
	return r, r.waitForApply(ctx, index)
}
