package consensus

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/epochstore/epochstore/internal/model"
)

// recoveryReplicaIDGap exceeds the number of replicas that the lost voters can have added unknown to the survivors.
const recoveryReplicaIDGap = 1 << 10

// ErrFenced means that groups of this node have been recovered without it. Its disk may have the only copy of some
// entries, so the node must stop and keep it.
var ErrFenced = errors.New("`epochstore admin recover` has given up this node; its data directory is unchanged and can " +
	"have data that the cluster has lost; keep a copy, and start the node with an empty one")

// ReplicaSummary is what the choice of a Recovery needs to know of a replica.
type ReplicaSummary struct {
	Term          uint64
	LastTerm      uint64
	LastIndex     uint64
	CommitIndex   uint64
	SnapshotIndex uint64
	LastReplicaID uint64
	IsRolledBack  bool `cbor:",omitempty"` // Or it can be. See Host.IsRolledBack and Host.IsUnverified.
	// Voters has those of the committed and of the latest membership. The group needs a majority of both.
	Voters [2][]model.Peer
	// HeaderOnly has the entries without their payload, in ascending order.
	HeaderOnly []IndexRange `cbor:",omitempty"`
	TermStarts []TermStart  `cbor:",omitempty"` // Of the last terms of the log, in ascending order.
}

// TermStart is the first known entry of a term.
type TermStart = entryID

// getTerm returns the term of the entry at index, or zero if that is unknown.
func (s *ReplicaSummary) getTerm(index uint64) uint64 {
	for _, start := range slices.Backward(s.TermStarts) {
		if start.Index <= index && index <= s.LastIndex {
			return start.Term
		}
	}
	return 0
}

// HasPayload reports whether the replica has the whole entry at index, which is committed in the log of other, unless it
// has compacted that.
func (s *ReplicaSummary) HasPayload(other *ReplicaSummary, index uint64) bool {
	next := sort.Search(len(s.HeaderOnly), func(offset int) bool { return s.HeaderOnly[offset].Last >= index })
	term := s.getTerm(index)
	return (index <= s.CommitIndex || term != 0 && term == other.getTerm(index)) &&
		(next == len(s.HeaderOnly) || index < s.HeaderOnly[next].First)
}

// Recovery restarts a group that has lost its majority. It commits all entries of the local log.
type Recovery struct {
	Group GroupID
	// Term and LastReplicaID are the highest of any surviving replica.
	Term          uint64
	LastReplicaID uint64
	// Survivors are the nodes whose replicas stay members. The local log must be at least as recent as theirs.
	Survivors []model.NodeID
	// MinIndex is the index through which the log is filled with empty entries.
	MinIndex uint64
	// Snapshot, if not nil, replaces all replicas of the group with one that has this state at MinIndex.
	Snapshot []byte `cbor:"-"`
	Entry    []byte // The last committed entry. Optional.
}

// SummarizeReplicas describes the local replicas, except those whose log has their removal.
func (h *Host) SummarizeReplicas(ctx context.Context) (map[GroupID]ReplicaSummary, error) {
	return callOnLoop(ctx, h, func() map[GroupID]ReplicaSummary {
		summaries := map[GroupID]ReplicaSummary{}
		for id, r := range h.replicas {
			r.processReady()
			state, latest, lastEntry := r.store.state, r.store.getLatestMembership(), r.store.getLastEntryID()
			if !latest.hasRemoved(state.ReplicaID) {
				summaries[id] = ReplicaSummary{
					Term: state.Term, LastTerm: lastEntry.Term, LastIndex: lastEntry.Index, CommitIndex: state.Commit,
					SnapshotIndex: state.Snapshot.Index, LastReplicaID: max(latest.LastReplicaID, state.ReplicaID),
					Voters: [2][]model.Peer{
						r.store.getMembership(state.Commit).listPeers(false), latest.listPeers(false),
					},
					IsRolledBack: h.awaitsVerification(id) || h.mayHaveForgotten(id),
					HeaderOnly:   r.store.listHeaderOnlyRanges(), TermStarts: r.store.listTermStarts(lastEntry.Index),
				}
			}
		}
		return summaries
	})
}

// ReadLogTail returns the data of the local entries of a group after an index, committed or not, with nil for Raft's
// own. The result is empty if the log does not have all of them.
func (h *Host) ReadLogTail(ctx context.Context, id GroupID, after uint64) ([][]byte, error) {
	return callOnLoop(ctx, h, func() (entries [][]byte) {
		for index, r := after+1, h.replicas[id]; r != nil && index <= r.store.getLastIndex(); index++ {
			entry, err := r.store.readEntry(index)
			if err != nil {
				return nil
			}
			entries = append(entries, slices.Clone(getUserData(entry)))
		}
		return entries
	})
}

// RecoverGroup returns once recovery is durable. The entries that only the lost voters had are lost, and the group
// ignores those voters if they return. A group other than the catalog's accepts no proposal until it has minVoterCount
// voters.
func (h *Host) RecoverGroup(ctx context.Context, recovery Recovery) error {
	var fileID uint64
	if recovery.Snapshot != nil {
		var err error
		if fileID, err = h.writeSnapshotFile(recovery.Snapshot); err != nil {
			return err
		}
	}
	recovery.Term += lostVoterTermGap
	recovery.LastReplicaID += recoveryReplicaIDGap
	recoveryErr, err := callOnLoop(ctx, h, func() error {
		if recovery.Snapshot != nil {
			h.replaceReplica(recovery, fileID)
		} else if err := h.stopReplicaForRestart(recovery.Group); err != nil {
			return err
		}
		h.stores[recovery.Group].appendRecoveryEntries(recovery)
		h.startReplica(h.stores[recovery.Group]).logger.Warn("the group was recovered from this replica")
		return nil
	})
	if err = cmp.Or(err, recoveryErr); err != nil {
		return err
	}
	return h.callDurably(ctx, func() {})
}

// replaceReplica leaves a store whose snapshot file is fileID, and whose only member is this node.
func (h *Host) replaceReplica(recovery Recovery, fileID uint64) {
	if previous := h.replicas[recovery.Group]; previous != nil {
		previous.remove(membership{})
	}
	store := h.createStore(replicaState{Group: recovery.Group, ReplicaID: recovery.LastReplicaID, Term: recovery.Term})
	store.replaceSnapshot(snapshotMetadata{
		Index: recovery.MinIndex, Term: recovery.Term, FileID: fileID, Checksum: xxh3.Hash(recovery.Snapshot),
		Membership: membership{
			Index: recovery.MinIndex, Term: recovery.Term, LastReplicaID: recovery.LastReplicaID,
			Members: []member{{ReplicaID: recovery.LastReplicaID, Peer: h.options.Transport.Self()}},
		},
	}, false)
	store.recoveredSnapshot = recovery.Snapshot
}

// stopReplicaForRestart leaves the store of a replica as Open does.
func (h *Host) stopReplicaForRestart(id GroupID) error {
	r := h.replicas[id]
	if r != nil {
		r.processReady()
	}
	if r == nil || r.isStopped {
		return model.Errorf(model.CodeConflict, "the node has no replica of group=%d", id)
	}
	if snapshot := r.store.state.Snapshot; snapshot.FileID != 0 {
		file, err := h.options.FileSystem.OpenFile(formatSnapshotName(snapshot.FileID))
		if err == nil {
			r.store.recoveredSnapshot, err = readSnapshotFile(file, snapshot)
		}
		if err != nil {
			return err
		}
	}
	r.stop()
	r.store.evictedIndex = 0
	return nil
}

// appendRecoveryEntries appends and commits the changes that leave this replica as a voter beside recovery.Survivors.
func (s *logStore) appendRecoveryEntries(recovery Recovery) {
	s.state.Term, s.state.Vote = max(recovery.Term, s.state.Term+1), 0
	var entries []*pb.Entry
	getNextID := func() entryID { return entryID{Term: s.state.Term, Index: s.getLastIndex() + 1 + uint64(len(entries))} }
	current := s.getLatestMembership()
	current.LastReplicaID, current.FencedReplicaID = recovery.LastReplicaID, recovery.LastReplicaID
	addChange := func(changeType pb.ConfChangeType, target member) {
		var change *pb.ConfChange
		change, current = current.createChange(changeType, target)
		entries = append(entries, newMembershipEntry(getNextID(), change))
	}
	addChange(pb.ConfChangeAddNode, member{ReplicaID: s.state.ReplicaID, Peer: s.host.options.Transport.Self()})
	for _, other := range current.Members {
		if other.ReplicaID != s.state.ReplicaID && !slices.Contains(recovery.Survivors, other.Peer.ID) {
			addChange(pb.ConfChangeRemoveNode, other)
		}
	}
	for getNextID().Index <= recovery.MinIndex {
		entries = append(entries, newEntry(getNextID(), pb.EntryNormal, nil))
	}
	lastEntry := newEntry(getNextID(), pb.EntryNormal, recovery.Entry)
	s.saveState() // The term precedes its entries.
	s.appendEntries(append(entries, lastEntry), lastEntry.GetIndex())
}

// isFenced reports whether a recovery has removed a replica. Together with other such replicas, it can still elect a
// leader with a higher term.
func (m membership) isFenced(replicaID uint64) bool {
	return replicaID <= m.FencedReplicaID && m.hasRemoved(replicaID)
}
