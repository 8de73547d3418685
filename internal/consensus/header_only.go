package consensus

import (
	"context"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
)

// A header-only entry has the index and term of a whole entry, and its data without the payload. Three rules keep the
// payload of every committed entry on a majority of the voters, until a compaction:
//
//  1. A leader removes a payload only from an entry that it has committed in its own term, under its current
//     membership. Every acknowledgement that counts toward a commit is therefore of the whole entry.
//  2. No replica forwards a header-only entry. A learner, or a follower that has forgotten entries, gets them whole.
//  3. A voter's removal that leaves fewer than voterCountWithHolders waits until a majority of the remaining voters has
//     every payload. Any other removal leaves at most two header-only copies among five or more, because only a
//     group of five has holders.

const methodCompleteLog = "consensus.complete_log"

// PayloadCodec converts the data of the entries of every group but the catalog's.
type PayloadCodec interface {
	// RemovePayload returns the header-only form of data, or data itself. The result depends only on data, and
	// StateMachine.Apply must treat both forms alike.
	RemovePayload(data []byte) []byte
	// LacksPayload reports whether data, which can be nil, is a header-only form.
	LacksPayload(data []byte) bool
}

// IndexRange is the log indexes from First through Last.
type IndexRange struct{ First, Last uint64 }

func isHeaderOnly(codec PayloadCodec, group GroupID, entry *pb.Entry) bool {
	return codec != nil && group != undeferredGroup && codec.LacksPayload(getUserData(entry))
}

func (s *logStore) isHeaderOnly(entry *pb.Entry) bool {
	return isHeaderOnly(s.host.options.Payloads, s.group, entry)
}

// listHeaderOnlyEntries returns the first maxCount header-only entries with an index above after. Any goroutine can
// call it.
func (s *logStore) listHeaderOnlyEntries(after uint64, maxCount int) (entries []entryID) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for index := max(after+1, s.firstIndex); index <= s.getLastIndex() && len(entries) < maxCount; index++ {
		if slot := &s.slots[index-s.firstIndex]; slot.isHeaderOnly {
			entries = append(entries, entryID{Term: slot.term, Index: index})
		}
	}
	return entries
}

// GetReadableIndex returns the highest committed index through which ReadEntries needs no peer, starting at after.
func (g *Group) GetReadableIndex(after uint64) uint64 {
	if entries := g.store.listHeaderOnlyEntries(after, 1); len(entries) > 0 {
		return min(entries[0].Index-1, g.commitIndex.Load())
	}
	return g.commitIndex.Load()
}

// listHeaderOnlyRanges returns the indexes of all header-only entries, in ascending order.
func (s *logStore) listHeaderOnlyRanges() (ranges []IndexRange) {
	for _, entry := range s.listHeaderOnlyEntries(0, len(s.slots)) {
		if last := len(ranges) - 1; last >= 0 && ranges[last].Last+1 == entry.Index {
			ranges[last].Last = entry.Index
		} else {
			ranges = append(ranges, IndexRange{entry.Index, entry.Index})
		}
	}
	return ranges
}

// removeCommittedPayloads applies rule 1 to a MsgApp with entries. It does not use the commit index of r.node, which
// can already be that of a later leader.
func (r *replica) removeCommittedPayloads(message *pb.Message) {
	entries, commitIndex := message.GetEntries(), max(message.GetCommit(), r.store.state.Commit)
	if r.holders == nil || message.GetTerm() != r.leaderTerm || slices.Contains(r.holders, message.GetTo()) {
		return
	}
	message.Entries, message.Commit = slices.Clone(entries), &commitIndex // Raft's log shares the array.
	for offset, entry := range entries {
		id, data := entryID{Term: entry.GetTerm(), Index: entry.GetIndex()}, getUserData(entry)
		if id.Term == r.leaderTerm && r.lastWholeIndex < id.Index && id.Index <= commitIndex && data != nil {
			header := r.host.options.Payloads.RemovePayload(data)
			message.Entries[offset] = newEntry(id, pb.EntryNormal, header)
			r.host.metrics.omittedPayloadBytes.Add(float64(len(data) - len(header)))
		} else {
			r.host.metrics.extraPayloadBytes.Add(float64(len(data)))
		}
	}
}

// payloadCheck is the progress of rule 3. While a leader has one, it has no holders.
type payloadCheck struct {
	commitIndex uint64 // No later entry has a header-only copy.
	isComplete  map[model.NodeID]bool
	isInFlight  map[model.NodeID]bool
}

type completeLogRequest struct {
	Group       GroupID
	CommitIndex uint64
}

// canRemoveMember applies rule 3. It asks the remaining voters to fetch the payloads that they lack.
func (r *replica) canRemoveMember(target member) bool {
	h := r.host
	voters := slices.DeleteFunc(r.membership.listPeers(false), func(voter model.Peer) bool {
		return voter.ID == target.Peer.ID
	})
	if r.rankedVoters == nil || target.IsLearner || len(voters) >= voterCountWithHolders {
		return true
	}
	if r.payloadCheck == nil {
		r.clearHolders()
		r.payloadCheck = &payloadCheck{
			commitIndex: r.node.BasicStatus().GetCommit(),
			isComplete:  map[model.NodeID]bool{}, isInFlight: map[model.NodeID]bool{},
		}
	}
	check, completeCount := r.payloadCheck, 0
	request := completeLogRequest{Group: r.group.id, CommitIndex: check.commitIndex}
	for _, voter := range voters {
		if check.isComplete[voter.ID] {
			completeCount++
		} else if !check.isInFlight[voter.ID] {
			check.isInFlight[voter.ID] = true
			h.startTask(func() {
				_, err := rpc.Invoke[completeLogRequest, struct{}](
					h.ctx, h.options.Transport, h.resolvePeer(voter), rpc.Control, methodCompleteLog, request)
				h.inbox.postLazily(func() { check.isInFlight[voter.ID], check.isComplete[voter.ID] = false, err == nil })
			})
		}
	}
	return completeCount > len(voters)/2
}

// handleCompleteLog returns once the local replica durably has every entry through request.CommitIndex with its
// payload, apart from those that some replica has compacted.
func (h *Host) handleCompleteLog(ctx context.Context, request completeLogRequest) (struct{}, error) {
	group := h.GetGroup(request.Group)
	if group == nil || group.commitIndex.Load() < request.CommitIndex {
		return struct{}{}, model.Errorf(model.CodeUnavailable, "the node has no replica of group=%d with commit_index=%d",
			request.Group, request.CommitIndex)
	}
	_, err := group.fetchAllPayloads(ctx, 0)
	return struct{}{}, err
}
