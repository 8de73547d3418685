// Package consensus hosts all Raft groups of a node on one write-ahead log and one transport.
package consensus

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
)

// GroupID identifies a Raft group.
type GroupID uint32

// ErrStaleDisk means that the Raft state on disk is old or corrupt. The node must discard its identity and
// Options.Directory, and join as a new node.
var ErrStaleDisk = errors.New("the Raft state on disk is stale or corrupt")

// StateMachine is the replicated state of one replica. One goroutine calls its methods, in order. They may call
// any method of the Group. A slow method delays only the applies of its own group.
type StateMachine interface {
	// Apply is called for every committed index, in order; after a restart, again from the last Compact.
	// data is nil for Raft's own entries, is immutable, and may be retained. local is the value given to Propose
	// if this replica proposed the entry in its current leadership, else nil. Proposal.Wait returns the result.
	Apply(index, term uint64, data []byte, local any) any
	// Restore replaces the state with a snapshot that some replica gave to Compact. A new group starts empty,
	// without Restore.
	Restore(index uint64, snapshot []byte)
	// OnLeadershipChange reports true once all entries of earlier terms are applied, and false when that
	// leadership ends.
	OnLeadershipChange(isLeader bool, term uint64)
	// Close is the last call. The host is closing or the replica was removed.
	Close()
}

// Options configures a Host.
type Options struct {
	Directory string
	Transport *rpc.Transport
	// NewStateMachine is called once for each replica, before its first Restore or Apply.
	NewStateMachine func(*Group) StateMachine
	// ResolveAddress returns the current address of a node, or "" to use the last known one. Optional.
	ResolveAddress  func(model.NodeID) string
	ElectionTimeout time.Duration // Default 1 s. Heartbeats are sent every tenth of it.
	SegmentBytes    int64         // Size of a log segment. Default 64 MiB.
	Logger          *slog.Logger
	Registerer      prometheus.Registerer
}

// Status describes a replica.
type Status struct {
	Leader        model.Peer // Zero if unknown.
	IsLeader      bool       // True between OnLeadershipChange(true) and the loss of leadership.
	Term          uint64
	SnapshotIndex uint64 // ReadEntries can read after this index.
	AppliedIndex  uint64
	CommitIndex   uint64
	Voters        []model.Peer
	Learners      []model.Peer
	// CaughtUp lists, on the leader only, the members that respond and have nearly all committed entries.
	CaughtUp []model.NodeID
}

var errNotImplemented = model.Errorf(model.CodeUnavailable, "not implemented")

// Host is the replicas of one node.
type Host struct{}

// Open reads the log in options.Directory. It returns ErrStaleDisk if the log is corrupt.
func Open(Options) (*Host, error) { return nil, errNotImplemented }

// Start starts the replicas on disk and the handling of messages.
func (h *Host) Start() {}

// CreateGroup creates the local replica of a new group, whose initial voters must be the same on every member.
// It does nothing if this node has or ever had a replica of the group, or is not in initialMembers.
func (h *Host) CreateGroup(GroupID, []model.Peer) error { return errNotImplemented }

// GetGroup returns the local replica of a group, or nil.
func (h *Host) GetGroup(GroupID) *Group { return nil }

// ListGroups returns the local replicas in ascending order of ID.
func (h *Host) ListGroups() []*Group { return nil }

// Fatal delivers the error that stopped the host: ErrStaleDisk or a failed fsync.
func (h *Host) Fatal() <-chan error { return nil }

// TransferAllLeadership moves every leadership to another voter before a graceful shutdown, or until ctx ends.
func (h *Host) TransferAllLeadership(context.Context) {}

// Close stops every replica and closes the log.
func (h *Host) Close() error { return nil }

// Group is the local replica of a Raft group. Its methods are safe for concurrent use.
type Group struct{}

// ID returns the ID of the group.
func (g *Group) ID() GroupID { return 0 }

// Propose appends nonempty data to the log, in call order, without blocking. data must not be modified afterwards.
// The error is CodeNotLeader, with the leader if known, or CodeUnavailable under backpressure or a full disk.
func (g *Group) Propose([]byte, any) (*Proposal, error) { return nil, errNotImplemented }

// ReadEntries calls visit for every applied index in (after, through], with nil data for Raft's own entries.
// The error is CodeMoved if the range was compacted.
func (g *Group) ReadEntries(after, through uint64, visit func(index uint64, data []byte) error) error {
	return errNotImplemented
}

// Compact records the state as of an applied index and permits truncation of the log through it. It does not block.
func (g *Group) Compact(index uint64, snapshot []byte) {}

// Status returns the state of the replica. It is cheap. The caller must not modify the slices.
func (g *Group) Status() Status { return Status{} }

// Reconfigure makes a leader change the voters to desired, in the background, until its leadership ends.
// A leader that is not in desired transfers leadership once the new voters are promoted.
func (g *Group) Reconfigure(desired []model.Peer) {}

// TransferLeadership asks a leader to hand over to a voter, if that voter is caught up.
func (g *Group) TransferLeadership(model.NodeID) {}

// Proposal is an entry that awaits its Apply.
type Proposal struct{}

// Wait returns the result of Apply. After an error the entry may still commit.
func (p *Proposal) Wait(context.Context) (any, error) { return nil, errNotImplemented }

// Done closes when Wait has a result.
func (p *Proposal) Done() <-chan struct{} { return nil }
