package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wal"
	"github.com/epochstore/epochstore/internal/wire"
)

// The first byte of a log record. A new layout gets a new kind.
const (
	recordEntry        = 1 // An entry, which becomes the last of its group.
	recordCopiedEntry  = 2 // A copy of an earlier recordEntry, which leaves the last index unchanged.
	recordReplicaState = 3
	recordHost         = 4
)

const maxEntryHeaderBytes = 1 + 5*binary.MaxVarintLen64

// replicaState is the durable state of a replica apart from its entries.
type replicaState struct {
	Group     GroupID
	ReplicaID uint64
	Term      uint64
	Vote      uint64
	Commit    uint64
	LastIndex uint64
	Snapshot  snapshotMetadata
	Contact   model.Peer // The leader whose message created the replica, if any.
	IsRemoved bool
	// RejoinedBoot is the number of the last boot in which the replica completed its rejoin, or zero.
	RejoinedBoot uint64
	Suspension   *suspension `cbor:",omitempty"`
}

type entryRecord struct {
	group       GroupID
	commitIndex uint64
	entry       *pb.Entry
}

// newEntry makes one allocation for the entry and its optional fields.
func newEntry(id entryID, entryType pb.EntryType, data []byte) *pb.Entry {
	fields := &struct {
		entry     pb.Entry
		id        entryID
		entryType pb.EntryType
	}{id: id, entryType: entryType}
	entry := &fields.entry
	entry.Term, entry.Index, entry.Type, entry.Data = &fields.id.Term, &fields.id.Index, &fields.entryType, data
	return entry
}

func encodeRecord(kind byte, value any) []byte { return append([]byte{kind}, wire.Marshal(value)...) }

func appendEntryRecordHeader(buffer []byte, group GroupID, commitIndex uint64, entry *pb.Entry) []byte {
	return wire.AppendUvarints(buffer, recordEntry, uint64(group), commitIndex, entry.GetTerm(), entry.GetIndex(),
		uint64(entry.GetType()))
}

// decodeEntryRecord returns an entry that aliases record.
func decodeEntryRecord(record []byte) (entryRecord, error) {
	reader := wire.NewReader(record)
	reader.ReadFixed(1)
	decodedRecord := entryRecord{group: GroupID(reader.ReadUvarint()), commitIndex: reader.ReadUvarint()}
	id := entryID{Term: reader.ReadUvarint(), Index: reader.ReadUvarint()}
	entryType := pb.EntryType(reader.ReadUvarint())
	decodedRecord.entry = newEntry(id, entryType, reader.Remaining())
	return decodedRecord, reader.Err()
}

// replayedGroup accumulates the records of one group. Its entries are sparse until the end of the log, because a
// copied entry follows entries with higher indexes.
type replayedGroup struct {
	state         replicaState
	stateLocation wal.Location
	slots         map[uint64]entrySlot
	memberships   map[entryID]membership
}

type replay struct {
	groups     map[GroupID]*replayedGroup
	hostRecord hostRecord
	payloads   PayloadCodec
}

func (r *replay) getGroup(id GroupID) *replayedGroup {
	if r.groups[id] == nil {
		r.groups[id] = &replayedGroup{slots: map[uint64]entrySlot{}, memberships: map[entryID]membership{}}
	}
	return r.groups[id]
}

func (r *replay) addRecord(location wal.Location, record []byte) error {
	switch kind := record[0]; kind {
	case recordEntry, recordCopiedEntry:
		decodedRecord, err := decodeEntryRecord(record)
		if err != nil {
			return err
		}
		group, entry := r.getGroup(decodedRecord.group), decodedRecord.entry
		group.slots[entry.GetIndex()] = entrySlot{
			location: location, term: entry.GetTerm(), isHeaderOnly: isHeaderOnly(r.payloads, decodedRecord.group, entry),
		}
		if entry.GetType() == pb.EntryConfChange {
			_, group.memberships[entryID{
				Term: entry.GetTerm(), Index: entry.GetIndex(),
			}] = mustDecodeMembershipEntry(entry)
		}
		if kind == recordEntry {
			group.state.LastIndex, group.state.Commit = entry.GetIndex(), max(group.state.Commit,
				decodedRecord.commitIndex)
		}
		return nil
	case recordReplicaState:
		var state replicaState
		err := wire.Unmarshal(record[1:], &state)
		group := r.getGroup(state.Group)
		group.state, group.stateLocation = state, location
		return err
	case recordHost:
		r.hostRecord = hostRecord{}
		return wire.Unmarshal(record[1:], &r.hostRecord)
	default:
		return fmt.Errorf("the record at position=%d has kind=%d, which needs a newer version", location.Position, kind)
	}
}

func (g *replayedGroup) createStore(h *Host, id GroupID) (*logStore, error) {
	if g.state.ReplicaID == 0 {
		return nil, fmt.Errorf("%w: group=%d has entries and no state", wal.ErrCorrupt, id)
	}
	store := &logStore{
		host: h, group: id, state: g.state, stateLocation: g.stateLocation, firstIndex: g.state.Snapshot.Index + 1,
	}
	for index := store.firstIndex; index <= g.state.LastIndex; index++ {
		slot, exists := g.slots[index]
		if !exists {
			return nil, fmt.Errorf("%w: group=%d has no entry at index=%d", wal.ErrCorrupt, id, index)
		}
		store.slots = append(store.slots, slot)
		if newMembership, exists := g.memberships[entryID{Term: slot.term, Index: index}]; exists {
			store.memberships = append(store.memberships, newMembership)
		}
	}
	return store, nil
}

// recoverFromDisk opens the log, builds the stores and appends the record of this boot.
func (h *Host) recoverFromDisk() (err error) {
	replayState := replay{groups: map[GroupID]*replayedGroup{}, payloads: h.options.Payloads}
	h.log, err = wal.Open(wal.Options{
		FileSystem: h.options.FileSystem, SegmentBytes: h.options.SegmentBytes,
		Logger: h.options.Logger, OnFailure: h.fail, OnSpareChange: h.options.OnSpareChange,
		OnBatchDurable: func(sizeBytes int, elapsedTime time.Duration) {
			h.metrics.writtenBytes.Add(float64(sizeBytes))
			h.metrics.syncSeconds.Observe(elapsedTime.Seconds())
			h.inbox.wake()
			if h.options.OnSync != nil {
				h.options.OnSync(sizeBytes, elapsedTime)
			}
		},
	}, replayState.addRecord)
	if err != nil {
		return err
	}
	for id, group := range replayState.groups {
		h.stores[id], err = group.createStore(h, id)
		if err != nil {
			return errors.Join(err, h.log.Close())
		}
	}
	if err := h.recoverSnapshotFiles(); err != nil {
		return errors.Join(err, h.log.Close())
	}
	h.witness = newWitness(replayState.hostRecord, h.log.GetStatus().Durable)
	h.volatileStamp = loadVolatileStamp(h.options.StampPath, h.witness)
	h.saveHostRecord()
	h.runWhenDurable(func() {}) // Completion publishes the first durable position of this boot.
	return nil
}

func (h *Host) saveHostRecord() {
	h.advanceRejoinedTime()
	h.appendRecord(h.witness.encodeRecord())
}
