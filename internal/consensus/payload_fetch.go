package consensus

import (
	"context"
	"errors"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
)

const (
	methodPayloads = "consensus.payloads"
	// One request names up to maxFetchedEntries, and its response ends once it has maxFetchedBytes.
	maxFetchedEntries = 2048
	maxFetchedBytes   = 8 << 20
)

type payloadRequest struct {
	Group   GroupID
	Entries []entryID // In ascending order.
	IsProbe bool      // The response has no Data.
}

type payloadResponse struct {
	SnapshotIndex uint64
	HasFirstEntry bool     // With its payload.
	Data          [][]byte // Of a prefix of the requested entries. An element is empty if the replica lacks the payload.
}

// compactedError means that a peer has compacted an entry whose payload no peer has supplied.
type compactedError struct {
	error
	peer          model.Peer
	snapshotIndex uint64
}

func (e *compactedError) Unwrap() error { return e.error }

// hasWholeEntry can be called by any goroutine.
func (s *logStore) hasWholeEntry(id entryID) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if id.Index < s.firstIndex || id.Index > s.getLastIndex() {
		return false
	}
	slot := &s.slots[id.Index-s.firstIndex]
	return slot.term == id.Term && !slot.isHeaderOnly
}

func (h *Host) handlePayloads(_ context.Context, request payloadRequest) (response payloadResponse, _ error) {
	group := h.GetGroup(request.Group)
	if group == nil || len(request.Entries) == 0 {
		return response, nil
	}
	response.HasFirstEntry = group.store.hasWholeEntry(request.Entries[0])
	for offset, sizeBytes := 0, 0; !request.IsProbe && offset < len(request.Entries) && sizeBytes < maxFetchedBytes; offset++ {
		var data []byte
		id := request.Entries[offset]
		// The caller asks another peer for an entry that is unreadable here.
		if entry, err := group.store.readEntry(id.Index); err == nil && entry.GetTerm() == id.Term &&
			!group.store.isHeaderOnly(entry) {
			data = entry.GetData()
		}
		response.Data, sizeBytes = append(response.Data, data), sizeBytes+len(data)
	}
	response.SnapshotIndex = group.store.getSnapshotIndex()
	return response, nil
}

// fetchPayloads replaces the entry at index, if that is header-only, and a range of later ones with the whole copies of
// a peer. It must not run on the loop. The error is a compactedError with CodeMoved, or has CodeUnavailable.
func (g *Group) fetchPayloads(ctx context.Context, index uint64) error {
	h := g.host
	ctx, cancel := context.WithTimeout(ctx, entryTimeoutFactor*h.options.ElectionTimeout)
	defer cancel()
	g.fetchMutex.Lock()
	defer g.fetchMutex.Unlock()
	entries := g.store.listHeaderOnlyEntries(index-1, maxFetchedEntries)
	if len(entries) == 0 || entries[0].Index != index {
		return nil
	}
	probes, peerCount := g.probePeers(ctx, entries[0])
	for range peerCount {
		probe := <-probes
		response := probe.response
		if response.HasFirstEntry {
			// After an error the response is empty.
			response, _ = h.requestPayloads(ctx, probe.peer, rpc.Bulk, payloadRequest{Group: g.id, Entries: entries})
		}
		if len(response.Data) > 0 && len(response.Data[0]) > 0 {
			return g.storePayloads(entries, response.Data)
		}
		if response.SnapshotIndex >= index {
			return &compactedError{peer: probe.peer, snapshotIndex: response.SnapshotIndex, error: model.Errorf(
				model.CodeMoved, "the payload of group=%d index=%d is compacted on node=%s", g.id, index, probe.peer.ID)}
		}
	}
	return model.Errorf(model.CodeUnavailable, "no reachable replica of group=%d has the payload of index=%d", g.id, index)
}

type payloadProbe struct {
	peer     model.Peer
	response payloadResponse // Zero after an error.
}

// probePeers asks all other members at once, so that a silent one delays nothing. probes gets one element from each.
func (g *Group) probePeers(ctx context.Context, entry entryID) (_ <-chan payloadProbe, peerCount int) {
	status := g.Status()
	peers := slices.DeleteFunc(slices.Concat(status.Voters, status.Learners), func(peer model.Peer) bool {
		return peer.ID == g.host.options.Transport.Self().ID
	})
	probes := make(chan payloadProbe, len(peers))
	for _, peer := range peers {
		go func() {
			request := payloadRequest{Group: g.id, Entries: []entryID{entry}, IsProbe: true}
			response, _ := g.host.requestPayloads(ctx, peer, rpc.Control, request)
			probes <- payloadProbe{peer, response}
		}()
	}
	return probes, len(peers)
}

func (h *Host) requestPayloads(
	ctx context.Context, peer model.Peer, lane rpc.Lane, request payloadRequest,
) (payloadResponse, error) {
	return rpc.Invoke[payloadRequest, payloadResponse](
		ctx, h.options.Transport, h.resolvePeer(peer), lane, methodPayloads, request)
}

// storePayloads appends the nonempty elements of data to the log, as the records of entries.
func (g *Group) storePayloads(entries []entryID, data [][]byte) error {
	h := g.host
	isStored, err := callOnLoop(h.ctx, h, func() bool {
		if h.isBacklogged() {
			return false
		}
		for offset, entryData := range data[:min(len(data), len(entries))] {
			if len(entryData) > 0 && g.store.replaceRecord(newEntry(entries[offset], pb.EntryNormal, entryData)) {
				h.metrics.fetchedPayloadBytes.Add(float64(len(entryData)))
			}
		}
		return true
	})
	if err == nil && !isStored {
		return model.Errorf(model.CodeUnavailable, "the disk does not accept the fetched payloads of group=%d", g.id)
	}
	return err
}

// fetchAllPayloads returns once the log durably has the payload of every entry above after, apart from those that
// compactedPeer has compacted. It waits for each range to be durable, so that the fsyncs of other groups stay short.
func (g *Group) fetchAllPayloads(ctx context.Context, after uint64) (compactedPeer model.Peer, err error) {
	for err == nil {
		entries := g.store.listHeaderOnlyEntries(after, 1)
		if err = g.host.callDurably(ctx, func() {}); err != nil || len(entries) == 0 {
			break
		}
		err = g.fetchPayloads(ctx, entries[0].Index)
		if compacted, isCompacted := errors.AsType[*compactedError](err); isCompacted {
			compactedPeer, after, err = compacted.peer, compacted.snapshotIndex, nil
		}
	}
	return compactedPeer, err
}

// startPayloadFetch completes the log of a leader above after in the background, for a follower.
func (r *replica) startPayloadFetch(after uint64) {
	if r.isFetchingPayloads {
		return
	}
	r.isFetchingPayloads = true
	h := r.host
	h.startTask(func() {
		compactedPeer, err := r.group.fetchAllPayloads(h.ctx, after)
		h.inbox.post(func() {
			r.isFetchingPayloads = false
			if err != nil && h.tickCount >= r.nextFetchWarningTick {
				r.nextFetchWarningTick = h.tickCount + maxElectionTicks
				r.logger.Warn("the leader could not fetch the payloads of its header-only entries", "error", err)
			}
			// The first commit of the term can need a follower that lacks the compacted entries. This replica may be unable
			// to compact them before that commit, whereas the peer can send a snapshot.
			if compactedPeer.ID != 0 && r.leaderTerm != 0 && !r.group.Status().IsLeader {
				r.yieldLeadership([]model.Peer{compactedPeer})
			}
		})
	})
}
