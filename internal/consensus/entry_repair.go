package consensus

import (
	"context"
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/wal"
)

const (
	methodEntry = "consensus.entry"
	// entryTimeoutFactor is the time for which one peer may send an entry, in election timeouts.
	entryTimeoutFactor = 5
)

type entryRequest struct {
	Group GroupID
	Index uint64
}

type entryResponse struct {
	Term uint64
	Type pb.EntryType
	Data []byte
}

func isCorruption(err error) bool {
	return errors.Is(err, wal.ErrCorrupt) || model.HasCode(err, model.CodeCorrupt)
}

func (h *Host) handleEntry(_ context.Context, request entryRequest) (entryResponse, error) {
	group := h.GetGroup(request.Group)
	if group == nil {
		return entryResponse{}, model.Errorf(model.CodeMoved, "the node has no replica of group=%d", request.Group)
	}
	entry, err := group.store.readEntry(request.Index)
	return entryResponse{Term: entry.GetTerm(), Type: entry.GetType(), Data: entry.GetData()}, err
}

func (h *Host) fetchEntry(peer model.Peer, request entryRequest) (entryResponse, error) {
	ctx, cancel := context.WithTimeout(h.ctx, entryTimeoutFactor*h.options.ElectionTimeout)
	defer cancel()
	return rpc.Invoke[entryRequest, entryResponse](ctx, h.options.Transport, h.resolvePeer(peer), rpc.Bulk, methodEntry, request)
}

// repairClosedLog restores the entries whose data is corrupt from the peers, and reports whether it has restored any.
// The header of such a record is unverified. But only the original bytes have its checksum, so no record that was a
// vote, or another entry, is replaced.
func (h *Host) repairClosedLog() (hasRestored bool) {
	intactRecords := replay{groups: map[GroupID]*replayedGroup{}}
	damagedRecords, err := wal.FindDamagedRecords(h.options.FileSystem, intactRecords.addRecord)
	for index := 0; index < len(damagedRecords) && err == nil; index++ {
		err = h.restoreRecord(&damagedRecords[index], &intactRecords)
		hasRestored = hasRestored || err == nil
	}
	if err != nil {
		h.options.Logger.Warn("a corrupt log record could not be restored", "error", err)
	}
	return hasRestored
}

func (h *Host) restoreRecord(damaged *wal.DamagedRecord, intactRecords *replay) error {
	record, err := decodeEntryRecord(damaged.Contents)
	if err != nil {
		return err
	}
	header := damaged.Contents[:len(damaged.Contents)-len(record.entry.GetData())]
	for _, peer := range intactRecords.getGroup(record.group).listPeers() {
		if peer.ID == h.options.Transport.Self().ID {
			continue
		}
		response, err := h.fetchEntry(peer, entryRequest{record.group, record.entry.GetIndex()})
		if err != nil {
			continue
		}
		err = damaged.Restore(h.options.FileSystem, slices.Concat(header, response.Data))
		if codec := h.options.Payloads; err != nil && codec != nil { // The record can have been header-only.
			err = damaged.Restore(h.options.FileSystem, slices.Concat(header, codec.RemovePayload(response.Data)))
		}
		if err == nil {
			h.options.Logger.Warn("a corrupt log entry was replaced with the copy of a peer",
				"group", record.group, "index", record.entry.GetIndex(), "peer", peer.ID)
			return nil
		}
	}
	return fmt.Errorf("no reachable peer has an entry with the checksum of the record at position=%d", damaged.Position)
}

// listPeers returns the voters of the newest membership.
func (g *replayedGroup) listPeers() []model.Peer {
	newest := g.state.Snapshot.Membership
	for _, candidate := range g.memberships {
		if candidate.Index > newest.Index {
			newest = candidate
		}
	}
	return newest.listPeers(false)
}

// repairEntry appends a peer's whole copy of the corrupt entry at index to the log. It must not run on the loop. The
// corrupt record stays in its segment, where VerifyFiles finds it.
func (s *logStore) repairEntry(index uint64) (*pb.Entry, error) {
	h := s.host
	peers, err := callOnLoop(h.ctx, h, func() []model.Peer {
		if r := h.replicas[s.group]; r != nil && r.store == s {
			return r.listOtherVoters()
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, peer := range peers {
		response, err := h.fetchEntry(peer, entryRequest{s.group, index})
		if err != nil {
			continue
		}
		entry := newEntry(entryID{Term: response.Term, Index: index}, response.Type, response.Data)
		if s.isHeaderOnly(entry) {
			continue
		}
		if isReplaced, _ := callOnLoop(h.ctx, h, func() bool { return s.replaceRecord(entry) }); isReplaced {
			h.options.Logger.Warn("a corrupt log entry was replaced with the copy of a peer",
				"group", s.group, "index", index, "peer", peer.ID)
			return entry, nil
		}
	}
	return nil, model.Errorf(model.CodeUnavailable,
		"group=%d has a corrupt entry at index=%d, and no reachable peer has a copy", s.group, index)
}

// replaceRecord stores a whole entry, and reports whether the log has its index and term, which Raft gives to only one
// entry.
func (s *logStore) replaceRecord(entry *pb.Entry) bool {
	index := entry.GetIndex()
	if term, err := s.Term(index); err != nil || index < s.firstIndex || term != entry.GetTerm() {
		return false
	}
	s.appendCopy(index, append(appendEntryRecordHeader(nil, s.group, 0, entry), entry.GetData()...), false)
	return true
}

// startRepair calls repairEntry in the background, for one entry at a time. Only the loop calls it.
func (s *logStore) startRepair(index uint64) {
	if h := s.host; s.isRepairing.CompareAndSwap(false, true) {
		h.startTask(func() {
			defer s.isRepairing.Store(false)
			if _, err := s.repairEntry(index); err != nil {
				_ = admission.Sleep(h.ctx, h.options.ElectionTimeout) // The next read starts another attempt.
			}
		})
	}
}
