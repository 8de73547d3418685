package consensus

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wal"
)

const (
	// maxCachedEntryBytes limits the entries of a replica that stay in memory between their write and their apply.
	maxCachedEntryBytes = 8 << 20
	// entryOverheadBytes is an upper bound on the protobuf size of an entry without its data.
	entryOverheadBytes = 32
)

// entryID identifies an entry.
type entryID struct {
	Term  uint64
	Index uint64
}

func (id entryID) isBehind(other entryID) bool {
	return id.Term < other.Term || (id.Term == other.Term && id.Index < other.Index)
}

type entrySlot struct {
	location wal.Location
	term     uint64
	cached   *pb.Entry

	isHeaderOnly bool
}

// logStore is the raft.Storage of one replica: an index of its records in the shared log.
// Only the loop changes it. Other goroutines call only the methods that take mutex for reading, and repairEntry.
type logStore struct {
	host              *Host
	group             GroupID
	isRepairing       atomic.Bool
	state             replicaState
	stateLocation     wal.Location
	lastWritePosition wal.Position
	memberships       []membership // Of the entries in slots, in ascending order.
	cachedBytes       int
	evictedIndex      uint64 // The last index given to the applier. No entry through it is cached.
	recoveredSnapshot []byte // From Open until Start.
	prefetches        []*prefetch

	mutex      sync.RWMutex // Held for writing while the loop changes these fields.
	firstIndex uint64
	slots      []entrySlot
}

func (h *Host) createStore(state replicaState) *logStore {
	store := &logStore{host: h, group: state.Group, state: state, firstIndex: 1}
	h.stores[state.Group] = store
	store.saveState()
	return store
}

func (s *logStore) getLastIndex() uint64 { return s.firstIndex + uint64(len(s.slots)) - 1 }

// getSnapshotIndex can be called by any goroutine.
func (s *logStore) getSnapshotIndex() uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.firstIndex - 1
}

func (s *logStore) getLastEntryID() entryID {
	term, _ := s.Term(s.getLastIndex()) // The last index is always in range.
	return entryID{Term: term, Index: s.getLastIndex()}
}

// conflictsWithCommitted reports whether one of entries has another term than the committed entry at its index.
func (s *logStore) conflictsWithCommitted(entries []*pb.Entry) bool {
	commitTerm, _ := s.Term(s.state.Commit) // The commit index is always in range.
	for _, entry := range entries {
		if entry.GetIndex() > s.state.Commit {
			break
		}
		term, err := s.Term(entry.GetIndex())
		if entry.GetTerm() > commitTerm || (err == nil && term != entry.GetTerm()) {
			return true
		}
	}
	return false
}

// getMembership returns the membership after the entry at index.
func (s *logStore) getMembership(index uint64) membership {
	for _, candidate := range slices.Backward(s.memberships) {
		if candidate.Index <= index {
			return candidate
		}
	}
	return s.state.Snapshot.Membership
}

func (s *logStore) getLatestMembership() membership { return s.getMembership(s.getLastIndex()) }

func (s *logStore) saveState() {
	s.state.LastIndex = s.getLastIndex()
	s.stateLocation = s.host.appendRecord(encodeRecord(recordReplicaState, s.state))
	s.lastWritePosition = s.stateLocation.End()
}

// appendEntries replaces the log from the first of entries on, and sets the commit index.
func (s *logStore) appendEntries(entries []*pb.Entry, commitIndex uint64) {
	s.state.Commit = commitIndex
	if len(entries) == 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	firstIndex := entries[0].GetIndex()
	s.uncacheSlots(s.slots[firstIndex-s.firstIndex:])
	s.slots = s.slots[:firstIndex-s.firstIndex]
	s.memberships = slices.DeleteFunc(s.memberships, func(m membership) bool { return m.Index >= firstIndex })
	var buffer [maxEntryHeaderBytes]byte
	for _, entry := range entries {
		header := appendEntryRecordHeader(buffer[:0], s.state.Group, min(commitIndex, entry.GetIndex()), entry)
		slot := entrySlot{
			location: s.host.appendRecord(header, entry.GetData()), term: entry.GetTerm(), isHeaderOnly: s.isHeaderOnly(entry),
		}
		if s.cachedBytes < maxCachedEntryBytes {
			slot.cached = entry
			s.cachedBytes += int(slot.location.SizeBytes)
		}
		s.slots = append(s.slots, slot)
		if entry.GetType() == pb.EntryConfChange {
			_, newMembership := mustDecodeMembershipEntry(entry)
			s.memberships = append(s.memberships, newMembership)
		}
	}
	s.lastWritePosition = s.host.appendedPosition
}

// appendCopy makes record, which it modifies, the record of the entry at index.
func (s *logStore) appendCopy(index uint64, record []byte, isHeaderOnly bool) {
	record[0] = recordCopiedEntry
	location := s.host.appendRecord(record)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	offset := index - s.firstIndex
	s.uncacheSlots(s.slots[offset : offset+1])
	s.slots[offset].location, s.slots[offset].isHeaderOnly = location, isHeaderOnly
}

func (s *logStore) uncacheSlots(slots []entrySlot) {
	for index := range slots {
		if slot := &slots[index]; slot.cached != nil {
			slot.cached = nil
			s.cachedBytes -= int(slot.location.SizeBytes)
		}
	}
}

func (s *logStore) evictCachedEntries(throughIndex uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.uncacheSlots(s.slots[max(s.evictedIndex+1, s.firstIndex)-s.firstIndex : throughIndex+1-s.firstIndex])
	s.evictedIndex = throughIndex
}

// replaceSnapshot discards the entries through the snapshot, and the later ones unless keepsSuffix.
func (s *logStore) replaceSnapshot(snapshot snapshotMetadata, keepsSuffix bool) {
	discardedCount := uint64(len(s.slots))
	if keepsSuffix {
		discardedCount = snapshot.Index + 1 - s.firstIndex
	}
	s.mutex.Lock()
	s.uncacheSlots(s.slots[:discardedCount])
	s.firstIndex, s.slots = snapshot.Index+1, slices.Clone(s.slots[discardedCount:])
	s.mutex.Unlock()
	s.prefetches = slices.DeleteFunc(s.prefetches, func(p *prefetch) bool { return p.firstIndex <= snapshot.Index })
	s.memberships = slices.DeleteFunc(s.memberships, func(m membership) bool {
		return m.Index <= snapshot.Index || !keepsSuffix
	})
	previousFileID := s.state.Snapshot.FileID
	s.state.Snapshot, s.state.Commit = snapshot, max(s.state.Commit, snapshot.Index)
	s.saveState()
	s.host.runWhenDurable(func() { s.host.removeSnapshotFile(previousFileID) })
}

// readEntry returns CodeMoved if index is not in the log. An I/O error stops the host.
func (s *logStore) readEntry(index uint64) (*pb.Entry, error) {
	s.mutex.RLock()
	firstIndex, lastIndex := s.firstIndex, s.getLastIndex()
	if index < firstIndex || index > lastIndex {
		s.mutex.RUnlock()
		return nil, model.Errorf(model.CodeMoved, "index=%d is outside the log [%d, %d] of the replica",
			index, firstIndex, lastIndex)
	}
	slot := s.slots[index-firstIndex]
	s.mutex.RUnlock()
	if slot.cached != nil {
		return slot.cached, nil
	}
	var decodedRecord entryRecord
	record, err := s.host.log.Read(slot.location)
	if err == nil {
		decodedRecord, err = decodeEntryRecord(record)
	}
	if err == nil && (decodedRecord.entry.GetIndex() != index || decodedRecord.entry.GetTerm() != slot.term) {
		err = model.Errorf(model.CodeCorrupt, "the record at position=%d is not the entry at index=%d",
			slot.location.Position, index)
	}
	if err != nil && !errors.Is(err, wal.ErrReleased) && !isCorruption(err) {
		s.host.fail(err)
	}
	return decodedRecord.entry, err
}

// InitialState implements raft.Storage.
func (s *logStore) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return &pb.HardState{Term: new(s.state.Term), Vote: new(s.state.Vote), Commit: new(s.state.Commit)},
		s.state.Snapshot.Membership.createConfState(), nil
}

// Entries implements raft.Storage.
func (s *logStore) Entries(firstIndex, endIndex, maxBytes uint64) ([]*pb.Entry, error) {
	if firstIndex < s.firstIndex {
		return nil, raft.ErrCompacted
	}
	endIndex = s.limitEndIndex(firstIndex, endIndex, maxBytes)
	if entries, isPrefetched := s.takePrefetchedEntries(firstIndex, endIndex); isPrefetched {
		return entries, nil
	}
	entries, err := s.readConsecutiveEntries(firstIndex, endIndex)
	// Raft reads an applied entry only for a follower, and repeats that with each heartbeat. It needs any other at once.
	failedIndex := firstIndex + uint64(len(entries))
	if isCorruption(err) && failedIndex <= s.host.replicas[s.group].node.BasicStatus().Applied {
		s.startRepair(failedIndex)
	} else if err != nil {
		s.host.fail(err)
		return nil, err
	}
	return entries, nil
}

// limitEndIndex lowers endIndex until the entries from firstIndex on have at most maxBytes, or only one remains.
func (s *logStore) limitEndIndex(firstIndex, endIndex, maxBytes uint64) uint64 {
	for index, sizeBytes := firstIndex, uint64(0); index < endIndex; index++ {
		sizeBytes += uint64(s.slots[index-s.firstIndex].location.SizeBytes) + entryOverheadBytes
		if sizeBytes > maxBytes && index > firstIndex {
			return index
		}
	}
	return endIndex
}

// readConsecutiveEntries returns the entries from firstIndex to endIndex, or those before the first error of readEntry.
func (s *logStore) readConsecutiveEntries(firstIndex, endIndex uint64) (entries []*pb.Entry, err error) {
	for index := firstIndex; index < endIndex; index++ {
		entry, err := s.readEntry(index)
		if err != nil {
			return entries, err
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// Term implements raft.Storage.
func (s *logStore) Term(index uint64) (uint64, error) {
	switch {
	case index+1 < s.firstIndex:
		return 0, raft.ErrCompacted
	case index+1 == s.firstIndex:
		return s.state.Snapshot.Term, nil
	case index > s.getLastIndex():
		return 0, raft.ErrUnavailable
	}
	return s.slots[index-s.firstIndex].term, nil
}

// LastIndex implements raft.Storage.
func (s *logStore) LastIndex() (uint64, error) { return s.getLastIndex(), nil }

// FirstIndex implements raft.Storage.
func (s *logStore) FirstIndex() (uint64, error) { return s.firstIndex, nil }

// Snapshot implements raft.Storage. It omits the data, which sendSnapshot reads off the loop.
func (s *logStore) Snapshot() (*pb.Snapshot, error) {
	return s.state.Snapshot.createRaftSnapshot(), nil
}
