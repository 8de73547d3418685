package shard

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/consensus"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/shard/batchindex"
)

// applyTimeout bounds the wait of a read for a replica that is behind, so that the caller can try another.
const applyTimeout = 2 * time.Second

// replicatedLog is the part of a Raft group that a replica uses. The model test implements it with injected faults.
type replicatedLog interface {
	propose(data []byte, local any, maxDelay time.Duration) (proposal, error)
	ReadEntries(after, through uint64, visit func(index, term uint64, data []byte) error) error
	Compact(index uint64, snapshot []byte)
	Status() consensus.Status
	ConfirmLeadership(ctx context.Context) error
}

type proposal interface {
	Wait(context.Context) (any, error)
}

type raftLog struct{ *consensus.Group }

func (l raftLog) propose(data []byte, local any, maxDelay time.Duration) (proposal, error) {
	return l.ProposeWithin(data, local, maxDelay)
}

// replica is the local state machine of one shard.
type replica struct {
	manager         *Manager
	shard           model.ShardID
	log             replicatedLog
	memtable        memtable
	flushing        *semaphore.Weighted // Held during a flush. It guards flushLimitBytes.
	flushLimitBytes int64               // Of the rows of the next part. Zero selects the usual limit.
	schedule        schedule
	isSplitting     atomic.Bool

	mutex    sync.Mutex // Taken before memtable.mutex.
	isClosed bool
	base     *Table // At the index through which the log is flushed and released. Immutable.
	// The log keeps the released entries of logged flushes. pendingSnapshots has the releases after logStart, oldest first.
	logStart         logSnapshot
	pendingSnapshots []logSnapshot
	// checkpoint is the table at a recent cut on a leader, or nil. It spares a read most of headers. Immutable.
	checkpoint *Table
	table      *Table              // At the applied index, but with the services and origins of an earlier one.
	headers    []*Header           // Of the effective entries after base. Elements are never overwritten.
	records    []batchindex.Record // Of the entries after base, in log order. Elements are never overwritten.
	// oldestRecordTime is the minimum over headers, or math.MaxInt64.
	oldestRecordTime    int64
	importCatalogIndex  uint64                      // The highest CatalogIndex in the commands of headers, or zero.
	unflushedTenants    catalog.TenantFilter        // Of the headers with records.
	spreadIndexes       map[string]uint64           // By tenant, of its last spread batch. See ListSpreadTenants.
	lastDeclarations    map[model.StreamKey]*Header // See removeKnownServicesLocked.
	baseUsage           tableUsage
	headerBytesByTenant map[string]int64 // Without the commands.
	bodyBytesByTenant   map[string]int64 // The sum of Header.BodyBytes.
	headerBytes         int64            // The memory of headers and records.
	applied             chan struct{}    // If not nil, closes at the next apply.
	leader              *leaderState     // Nil unless this replica leads and has applied all earlier terms.
}

func newReplica(manager *Manager, shard model.ShardID, log replicatedLog) *replica {
	r := &replica{
		manager: manager, shard: shard, log: log, flushing: semaphore.NewWeighted(1),
		memtable: memtable{log: log, spares: &manager.spareBuilders, manager: manager},
	}
	r.reset(NewTable())
	return r
}

func (r *replica) reset(base *Table) {
	usage := measureTable(base)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.memtable.reset(base.Index)
	r.baseUsage, r.lastDeclarations = usage, map[model.StreamKey]*Header{}
	r.base, r.checkpoint, r.table = base, nil, base.Advance(nil, base.Index)
	r.headers, r.records, r.spreadIndexes = nil, nil, map[string]uint64{}
	r.summarizeHeadersLocked()
	notifyWaiters(&r.applied)
}

// summarizeHeadersLocked recomputes the fields that addToSummaryLocked maintains.
func (r *replica) summarizeHeadersLocked() {
	r.importCatalogIndex = 0
	r.oldestRecordTime, r.unflushedTenants, r.headerBytes = math.MaxInt64, 0, 0
	r.headerBytesByTenant, r.bodyBytesByTenant = map[string]int64{}, map[string]int64{}
	for _, header := range r.headers {
		r.addToSummaryLocked(header)
	}
}

func (r *replica) addToSummaryLocked(header *Header) {
	sizeBytes := header.getSizeBytes()
	r.headerBytes += sizeBytes
	if header.Command == nil {
		r.headerBytesByTenant[header.Stream.Tenant] += sizeBytes
		r.bodyBytesByTenant[header.Stream.Tenant] += header.BodyBytes
	} else if restored := header.Command.RestoredStreams; restored != nil {
		r.importCatalogIndex = max(r.importCatalogIndex, restored.CatalogIndex)
	} else if handover := header.Command.Handover; handover != nil {
		r.importCatalogIndex = max(r.importCatalogIndex, handover.CatalogIndex)
	}
	if !header.Times.IsEmpty() {
		r.oldestRecordTime = min(r.oldestRecordTime, header.Times.Start)
		r.unflushedTenants |= catalog.NewTenantFilter(header.Stream.Tenant)
	}
}

// notifyWaiters closes and clears a channel that getNotification created.
func notifyWaiters(channel *chan struct{}) {
	if *channel != nil {
		close(*channel)
		*channel = nil
	}
}

func getNotification(channel *chan struct{}) <-chan struct{} {
	if *channel == nil {
		*channel = make(chan struct{})
	}
	return *channel
}

// Restore implements consensus.StateMachine.
func (r *replica) Restore(index uint64, snapshot []byte) {
	history, err := DecodeHistory(snapshot)
	if err != nil || history.Base == nil {
		// The log has verified the checksum, so another version wrote the snapshot. Continuing would lose data.
		panic(fmt.Errorf("restore shard=%d at index=%d: unsupported snapshot: %w", r.shard, index, err))
	}
	r.reset(history.Base)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.logStart, r.pendingSnapshots = logSnapshot{index, snapshot}, nil
}

// OnLeadershipChange implements consensus.StateMachine.
func (r *replica) OnLeadershipChange(isLeader bool, term uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.leader != nil {
		r.leader.resign()
		r.leader = nil
	}
	if isLeader {
		r.leader = newLeaderState(term, r.table, r.records)
	}
}

// Close implements consensus.StateMachine.
func (r *replica) Close() {
	r.OnLeadershipChange(false, 0)
	r.manager.removeReplica(r)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isClosed = true
}

// Apply implements consensus.StateMachine. The result is an error, the Receipt of a batch, or the index of a command.
func (r *replica) Apply(index, term uint64, data []byte, local any) any {
	var logEntry entry
	appliedEntry := queuedEntry{index: index}
	batch, isLocal := local.(*Batch)
	if isLocal {
		logEntry = batch.entry
		appliedEntry.records, appliedEntry.tenant, appliedEntry.sizeBytes = batch.records,
			logEntry.header.Stream.Tenant, batch.sizeBytes
	} else if data != nil {
		var err error
		logEntry, err = decodeEntry(data)
		if err != nil {
			panic(fmt.Errorf("apply shard=%d index=%d: %w", r.shard, index, err)) // See Restore.
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	header := logEntry.header
	isEffective := header != nil && logEntry.isEffective(term, r.table)
	r.memtable.add(appliedEntry, isEffective && !header.Times.IsEmpty())
	r.table.Index = index
	notifyWaiters(&r.applied)
	if isLocal && r.leader != nil {
		r.leader.removeInFlight(batch)
	}
	switch {
	case header == nil:
		return nil
	case !isEffective:
		return model.Errorf(model.CodeNotLeader, "the state of shard=%d changed while the batch was proposed", r.shard)
	}
	header.Index, header.BodyBytes = index, int64(len(logEntry.payload.Body)+logEntry.removedBodyBytes)
	r.removeKnownServicesLocked(header)
	r.headers = append(r.headers, header)
	r.addToSummaryLocked(header)
	if header.Command != nil {
		r.applyCommandLocked(header)
		return index
	}
	return r.addBatchLocked(&logEntry)
}

// removeKnownServicesLocked clears the services of header if they cannot change the table: it has no records, or it
// repeats the last list of its stream. A sender can name thousands in each batch.
func (r *replica) removeKnownServicesLocked(header *Header) {
	switch last := r.lastDeclarations[header.Stream]; {
	case header.Command != nil && len(header.Command.Spills) > 0:
		clear(r.lastDeclarations)
	case len(header.Services) == 0:
	case header.Times.IsEmpty(),
		last != nil && last.Times.Start <= header.Times.Start && slices.Equal(last.Services, header.Services):
		header.Services = nil
	default:
		r.lastDeclarations[header.Stream] = header
	}
}

func (r *replica) addBatchLocked(logEntry *entry) Receipt {
	header := logEntry.header
	stream := r.table.copyStream(r.table.Streams[header.Stream], header)
	stream.addBatch(header)
	if r.leader != nil {
		r.leader.addStream(stream, stream.FirstIndex == r.table.IndexOffset+header.Index)
	}
	if header.IsShared {
		r.spreadIndexes[header.Stream.Tenant] = header.Index
	}
	record := batchindex.Record{Sequence: stream.Sequence, LogIndex: header.Index, Time: header.ReceiveTime, IsID: true}
	record.Key = logEntry.idKey
	if record.Key != (batchindex.Key{}) {
		r.addRecordLocked(record)
	}
	record.Key = logEntry.contentKey
	if record.Key != (batchindex.Key{}) {
		record.IsID, record.NewestRowTime = false, header.Times.End-1
		record.IsPartial = header.Times.IsEmpty() || len(logEntry.payload.Options.RefusedRows) > 0
		record.IsUntimed = header.IndexTime == batchindex.Untimed
		if !record.IsUntimed {
			record.Time = header.IndexTime
		}
		r.addRecordLocked(record)
		r.addReceiveTimeRecordsLocked(logEntry, record)
		r.addStampRecordLocked(logEntry, record)
	}
	if logEntry.getIdentityKey() != (batchindex.Key{}) {
		r.addCountRecordsLocked(logEntry, record)
	}
	return Receipt{Sequence: stream.Sequence, Position: model.LogPosition{Shard: r.shard, Index: header.Index}}
}

// applyCommandLocked moves the sequence numbers of spilled streams from the table to the batch index.
func (r *replica) applyCommandLocked(header *Header) {
	spilledStreams := r.table.updateStreams(header)
	var spillTime int64
	for _, spill := range header.Command.Spills {
		spillTime = max(spillTime, spill.BeforeTime)
	}
	for _, stream := range spilledStreams {
		record := batchindex.Record{
			Key: hashStreamKey(stream.Key), Sequence: stream.Sequence, LogIndex: header.Index, Time: spillTime,
			NewestRowTime: stream.NewestRecordTime, IsUntimed: true, IsStream: true,
		}
		r.addRecordLocked(record)
		if stream.IsNumbered || stream.IsHeaderless {
			record.Key, record.Sequence = hashNumberingKey(stream.Key, stream.IsNumbered), stream.UnmarkedSequence+1
			r.addRecordLocked(record)
		}
	}
	if r.leader != nil && r.table.SpillIndex == header.Index {
		r.leader.indexStreams(r.table)
	}
}

func (r *replica) addRecordLocked(record batchindex.Record) {
	r.records = append(r.records, record)
	if r.leader != nil {
		r.leader.sequences[record.Key] = record.Sequence
	}
}

func (r *replica) getIndexVersionLocked() batchindex.Version {
	return batchindex.Version{FlushedIndex: r.base.Index, CatalogIndex: r.importCatalogIndex}
}

func countRecordsThrough(records []batchindex.Record, through uint64) int {
	return sort.Search(len(records), func(index int) bool { return records[index].LogIndex > through })
}

// release discards the memory of the applied entries up to flushedIndex, whose flush has committed, and permits the
// compaction of their log.
func (r *replica) release(flushedIndex uint64) {
	defer r.compactLog()
	history, err := r.getHistory(flushedIndex)
	if err != nil {
		return // A Raft snapshot has replaced the state with a newer one.
	}
	base := history.Base.Advance(history.Headers, flushedIndex).Compact()
	snapshot, usage := History{Base: base}.Encode(), measureTable(base)

	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isClosed || r.base.Index >= flushedIndex {
		return
	}
	r.memtable.release(flushedIndex)
	r.pendingSnapshots = append(r.pendingSnapshots, logSnapshot{flushedIndex, snapshot})
	r.base, r.baseUsage = base, usage
	clear(r.lastDeclarations)
	if r.checkpoint != nil && r.checkpoint.Index <= flushedIndex {
		r.checkpoint = nil
	}
	r.headers = slices.Clone(selectHeaders(r.headers, flushedIndex, math.MaxUint64))
	r.records = slices.Clone(r.records[countRecordsThrough(r.records, flushedIndex):])
	r.summarizeHeadersLocked()
	if r.leader != nil {
		r.leader.indexRecords(r.records)
	}
}

// getHistory returns the history from the base table through an applied index.
func (r *replica) getHistory(through uint64) (History, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if through < r.base.Index {
		return History{}, newMovedError(through, r.base.Index)
	}
	base := r.base
	if r.checkpoint != nil && r.checkpoint.Index <= through {
		base = r.checkpoint
	}
	return History{Base: base, Headers: selectHeaders(r.headers, base.Index, through)}, nil
}

// updateCheckpoint moves the checkpoint to a committed index.
func (r *replica) updateCheckpoint(ctx context.Context, index uint64) error {
	if err := r.waitForApply(ctx, index); err != nil {
		return err
	}
	history, err := r.getHistory(index)
	if err != nil || len(history.Headers) == 0 {
		return err
	}
	checkpoint := history.Base.Advance(history.Headers, index).Compact()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if index > r.base.Index {
		r.checkpoint = checkpoint
	}
	return nil
}

func (r *replica) waitForApply(ctx context.Context, index uint64) error {
	var timeout <-chan time.Time
	for {
		r.mutex.Lock()
		appliedIndex := r.table.Index
		if appliedIndex >= index {
			r.mutex.Unlock()
			return nil
		}
		applySignal := getNotification(&r.applied)
		r.mutex.Unlock()
		if timeout == nil {
			timeout = time.After(applyTimeout)
		}
		select {
		case <-applySignal:
		case <-ctx.Done():
			return ctx.Err()
		case <-timeout:
			return model.Errorf(model.CodeUnavailable, "the replica of shard=%d has applied_index=%d, expected %d",
				r.shard, appliedIndex, index)
		}
	}
}
