// Package consensus hosts all Raft groups of a node on one write-ahead log and one transport.
//
// One event loop owns the Raft state of every replica. It never waits for a write, a peer or a state machine.
// Each replica has one goroutine, which calls its StateMachine.
//
// Invariants:
//   - An entry is applied only when it is committed and durable on this node.
//   - A vote or an append is acknowledged only when it is durable.
//   - A majority of the voters has the payload of each committed entry that no replica has compacted (header_only.go).
//   - A restarted replica acknowledges nothing until it has a report from every quorum, or proof that it has
//     forgotten nothing (rejoin.go, suspension.go).
//   - A node whose log is behind what a peer has seen stops with ErrStaleDisk (rollback_detection.go).
package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/wal"
)

// GroupID identifies a Raft group.
type GroupID uint32

const defaultElectionTimeout = time.Second

// ErrStaleDisk means that the Raft state on disk is old or corrupt. The node must discard its identity and
// Options.Directory, and join as a new node.
var ErrStaleDisk = errors.New("the Raft state on disk is stale or corrupt")

// ErrDiverged means that a group's leader lacks entries that this node has committed, which takes two disk faults. The
// disk may have the only copy of those entries, so the node must stop and keep it.
var ErrDiverged = errors.New("the group has lost committed entries that this disk has; keep a copy of the data " +
	"directory, and start the node with an empty one")

// ErrCopiedCluster means that copies of the cluster's data directories have run as a cluster of their own, and have
// reached the original. Either can have the only copy of some entries, so the process that started later stops.
var ErrCopiedCluster = errors.New("this node has reached a cluster that runs on other copies of the same data " +
	"directories; this directory is unchanged; stop one cluster, or keep their networks apart")

var errHostClosed = model.Errorf(model.CodeUnavailable, "the Raft host is closed")

// Options configures a Host.
type Options struct {
	Directory  string
	FileSystem wal.FileSystem // Replaces Directory if not nil.
	// StampPath is a file of this node in a file system in memory. Without it, a restart needs the voters' reports.
	StampPath string
	// FetchOutsideStamp returns a result of Host.EncodeOutsideStamp from storage outside the nodes, or nil. Optional.
	FetchOutsideStamp func(context.Context) ([]byte, error)
	// OutsideStampDelay is the longest time for which FetchOutsideStamp can miss a stamp that has been stored.
	OutsideStampDelay time.Duration
	Transport         *rpc.Transport
	// NewStateMachine is called once for each replica, before its first Restore or Apply.
	NewStateMachine func(*Group) StateMachine
	Payloads        PayloadCodec // Without it, no group has header-only entries.
	// ResolveAddress returns the current address of a node, or "" to use the last known one. Optional.
	ResolveAddress func(model.NodeID) string
	// ListNodes returns the nodes to witness besides the voters of the local replicas. Optional.
	ListNodes func() []model.Peer
	// ListZoneNodes returns the other nodes in the zone of this one. Optional.
	ListZoneNodes func() []model.Peer
	// IsNodeLost reports whether the disk of a node is known never to return. Silence is no such knowledge. Optional.
	IsNodeLost func(model.NodeID) bool
	// IsNodeBehind reports whether a node has recently lacked capacity. It is called on each tick. Optional.
	IsNodeBehind func(model.NodeID) bool
	// IsNodeRetired reports whether the cluster has committed that a node is no member any more. Optional.
	IsNodeRetired func(model.NodeID) bool
	// IsNodeFenced reports whether the cluster has been recovered without a node. Optional.
	IsNodeFenced    func(model.NodeID) bool
	ElectionTimeout time.Duration         // Default 1 s. An election starts after 1 to 1.5 times this, or later under overload.
	SegmentBytes    int64                 // Size of a log segment. Default 64 MiB.
	OnSpareChange   func(sizeBytes int64) // See wal.Options.
	// OnSync and OnPoll receive each durable batch of the log and each answered poll. Optional.
	OnSync func(sizeBytes int, latency time.Duration)
	OnPoll func(peer model.NodeID, latency, peerDelay time.Duration)
	// GetRecentStall returns how long this process has recently waited for a processor. Optional.
	GetRecentStall func() time.Duration
	Logger         *slog.Logger
	Registerer     prometheus.Registerer
}

// Host is the replicas of one node. Its methods are safe for concurrent use.
type Host struct {
	options       Options
	log           *wal.Log
	witness       *witness
	volatileStamp *volatileStamp
	metrics       *metrics
	inbox         inbox
	ctx           context.Context
	cancel        context.CancelCauseFunc
	fatal         chan error
	goroutines    sync.WaitGroup
	proposedBytes atomic.Int64 // Proposed and not yet applied, in all groups.
	isDiskStalled atomic.Bool
	isDiskHung    atomic.Bool
	firstNewGroup atomic.Pointer[GroupID] // See SetFirstNewGroup.
	snapshotSlots chan struct{}           // Limits the snapshots that are in memory for sending.

	isUnverified, isRolledBack, hasFoundRollback atomic.Bool // See outside_stamp.go.

	pollTimes sync.Map                  // By model.NodeID, the time.Time of the last poll that the peer answered.
	polledAt  atomic.Pointer[time.Time] // When a poll of a peer last arrived. Nil before the first.

	hasDelayedProposals atomic.Bool // A timer will call stepDelayedProposals.

	groupMutex sync.RWMutex
	groups     map[GroupID]*Group

	loopState
}

// Open reads the log in options.Directory. It returns ErrStaleDisk if the log is corrupt, but not for an I/O error.
func Open(options Options) (_ *Host, err error) {
	options.ElectionTimeout = cmp.Or(options.ElectionTimeout, defaultElectionTimeout)
	options.Logger = cmp.Or(options.Logger, slog.Default())
	if options.FileSystem == nil {
		options.FileSystem, err = wal.OpenDirectory(options.Directory)
		if err != nil {
			return nil, err
		}
	}
	h := &Host{
		options: options, fatal: make(chan error, 1), groups: map[GroupID]*Group{}, loopState: newLoopState(),
		inbox: inbox{wakeup: make(chan struct{}, 1)}, snapshotSlots: make(chan struct{}, maxConcurrentSnapshotSends),
	}
	h.ctx, h.cancel = context.WithCancelCause(context.Background())
	h.metrics = newMetrics(h)
	if err = h.recoverFromDisk(); isCorruption(err) && h.repairClosedLog() {
		err = h.recoverFromDisk()
	}
	if err != nil {
		return nil, classifyDiskError(err)
	}
	h.startOutsideStampCheck()
	h.metrics.register(options.Registerer)
	return h, nil
}

func classifyDiskError(err error) error {
	if isCorruption(err) {
		return fmt.Errorf("%w: %w", ErrStaleDisk, err)
	}
	return err
}

// Start starts the replicas on disk and the handling of messages. It returns once their state machines exist.
func (h *Host) Start() {
	for _, store := range h.stores {
		if !store.state.IsRemoved {
			h.startReplica(store)
		}
	}
	groups := h.ListGroups()
	transport := h.options.Transport
	transport.HandleMessage(methodMessages, h.handleEnvelope)
	transport.HandleMessage(methodStopping, h.handleStopping)
	transport.Handle(methodSnapshot, h.handleSnapshot)
	rpc.Register(transport, methodQuery, h.handleQuery)
	transport.Handle(methodVerify, h.handleVerify)
	rpc.Register(transport, methodPoll, h.handlePoll)
	rpc.Register(transport, methodCompare, h.handleCompare)
	rpc.Register(transport, methodEntry, h.handleEntry)
	rpc.Register(transport, methodPayloads, h.handlePayloads)
	rpc.Register(transport, methodCompleteLog, h.handleCompleteLog)
	rpc.Register(transport, methodSuspend, h.handleSuspend)
	h.goroutines.Go(h.runLoop)
	h.goroutines.Go(h.runPollers)
	for _, group := range groups {
		<-group.applier.started
	}
}

// CreateGroup creates the local replica of a new group, after Start. initialMembers must be the same list on every
// member; the first is the preferred leader. CreateGroup does nothing if this node has or ever had a replica of the
// group, or is not in initialMembers.
func (h *Host) CreateGroup(id GroupID, initialMembers []model.Peer) error {
	index := slices.IndexFunc(initialMembers, func(peer model.Peer) bool {
		return peer.ID == h.options.Transport.Self().ID
	})
	if index < 0 {
		return nil
	}
	group, err := callOnLoop(h.ctx, h, func() *Group {
		if h.stores[id] != nil {
			return nil
		}
		store := h.createStore(replicaState{Group: id, ReplicaID: uint64(index + 1), Term: bootstrapTerm})
		store.appendEntries(createBootstrapEntries(initialMembers), uint64(len(initialMembers)))
		return h.startReplica(store).group
	})
	if group != nil {
		<-group.applier.started
	}
	return err
}

// GetGroup returns the local replica of a group, or nil.
func (h *Host) GetGroup(id GroupID) *Group {
	h.groupMutex.RLock()
	defer h.groupMutex.RUnlock()
	return h.groups[id]
}

// ListGroups returns the local replicas in ascending order of ID.
func (h *Host) ListGroups() []*Group {
	h.groupMutex.RLock()
	defer h.groupMutex.RUnlock()
	return slices.SortedFunc(maps.Values(h.groups), func(a, b *Group) int { return cmp.Compare(a.ID(), b.ID()) })
}

// Fatal delivers the error that stopped the host: ErrStaleDisk, ErrDiverged, a failed fsync or a failed read.
func (h *Host) Fatal() <-chan error { return h.fatal }

// IsDiskStalled reports whether a write to the log has failed or has taken over 5 election timeouts.
func (h *Host) IsDiskStalled() bool { return h.isDiskStalled.Load() }

// IsDiskHung reports whether the disk is stalled without having returned an error.
func (h *Host) IsDiskHung() bool { return h.isDiskHung.Load() }

func (h *Host) fail(err error) {
	if h.ctx.Err() == nil {
		select {
		case h.fatal <- classifyDiskError(err):
		default:
		}
	}
	h.cancel(model.Errorf(model.CodeUnavailable, "the Raft host has stopped: %v", err))
}

// Close stops every replica and closes the log.
func (h *Host) Close() error {
	h.inbox.mutex.Lock()
	h.cancel(errHostClosed)
	h.inbox.mutex.Unlock()
	h.goroutines.Wait()
	return errors.Join(h.log.Close(), h.volatileStamp.close())
}

// startTask runs task in a goroutine that Close waits for, unless the host has stopped.
func (h *Host) startTask(task func()) {
	h.inbox.mutex.Lock()
	defer h.inbox.mutex.Unlock()
	if h.ctx.Err() == nil {
		h.goroutines.Go(task)
	}
}

func (h *Host) getTickInterval() time.Duration { return h.options.ElectionTimeout / electionTicks }

func (h *Host) resolvePeer(peer model.Peer) model.Peer {
	if h.options.ResolveAddress != nil && peer.ID != 0 {
		peer.Address = cmp.Or(h.options.ResolveAddress(peer.ID), peer.Address)
	}
	return peer
}

func (h *Host) isNodeLost(id model.NodeID) bool {
	return h.options.IsNodeLost != nil && h.options.IsNodeLost(id)
}
