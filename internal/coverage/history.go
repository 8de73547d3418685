package coverage

import (
	"context"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/avoidance"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	historyMethod = "coverage.history"
	// maxReadAttempts bounds the reads of one table, whose log range can become a part while it is read.
	maxReadAttempts = 3
)

// readHistory returns a history with a base that reaches position, from the flushed part that contains it or else from
// a replica. knownTable is the table at the same or an earlier index.
func (s *Service) readHistory(
	ctx context.Context, epoch model.EpochNumber, position model.LogPosition, knownTable *shard.Table,
) (history shard.History, err error) {
	if position.Index == knownTable.Index {
		return shard.History{Base: knownTable}, nil
	}
	state := s.options.Catalog.State()
	for range maxReadAttempts {
		if entry := state.FindHistoryPart(position.Shard, position.Index); entry != nil {
			history, err = s.readFlushedHistory(ctx, entry)
		} else {
			history, err = s.readReplicatedHistory(ctx,
				historyRequest{Position: position, KnownIndex: knownTable.Index})
		}
		if !model.HasCode(err, model.CodeMoved) {
			break
		}
		if err := s.options.Catalog.Sync(ctx); err != nil {
			return shard.History{}, err
		}
	}
	switch {
	case err == nil:
		if history.Base == nil || history.Base.Index < knownTable.Index {
			history.Base = knownTable
		}
		return history, nil
	case state.GetEpoch(epoch) == nil:
		return shard.History{}, model.Errorf(model.CodeGone, "epoch=%d is no longer readable", epoch)
	default:
		return shard.History{}, model.Errorf(
			model.CodeUnavailable,
			"read the streams of shard=%d at index=%d: %v",
			position.Shard,
			position.Index,
			err,
		)
	}
}

func (s *Service) readFlushedHistory(ctx context.Context, entry *catalog.Part) (shard.History, error) {
	reader, err := s.options.Store.OpenPart(ctx, entry)
	if err != nil {
		return shard.History{}, err
	}
	section, err := reader.ReadSection(ctx, shard.CoverageSection)
	if err != nil {
		return shard.History{}, err
	}
	history, err := shard.DecodeHistory(section)
	if err == nil && history.Base == nil {
		return shard.History{}, model.Errorf(
			model.CodeCorrupt,
			"the stream history of part=%v has no base table",
			entry.ID,
		)
	}
	return history, err
}

type historyRequest struct {
	Position   model.LogPosition
	KnownIndex uint64 // The caller has the table at this index.
}

// readReplicatedHistory prefers this node's replica, because a follower is usually asked in place of a slow leader. A follower
// that has not applied the position within maxFollowerWait also asks the others.
func (s *Service) readReplicatedHistory(ctx context.Context, request historyRequest) (shard.History, error) {
	const maxFollowerWait = 50 * time.Millisecond
	self, peers := s.options.Transport.Self(), s.listReplicas(request.Position.Shard)
	if len(peers) == 0 {
		return shard.History{}, model.Errorf(model.CodeUnavailable, "no replica is known")
	}
	options := admission.HedgeOptions{
		AttemptCount: len(peers), IsFinal: func(err error) bool { return model.HasCode(err, model.CodeMoved) },
	}
	if index := slices.Index(peers, self); index > 0 {
		peers, options.Delay = slices.Insert(slices.Delete(peers, index, index+1), 0, self), maxFollowerWait
	}
	return admission.Hedge(ctx, options, func(ctx context.Context, attempt admission.Attempt) (shard.History, error) {
		return s.readPeerHistory(ctx, peers[attempt.Index], request)
	})
}

func (s *Service) readPeerHistory(ctx context.Context, peer model.Peer, request historyRequest) (shard.History, error) {
	if peer.ID == s.options.Transport.Self().ID {
		return s.readLocalHistory(ctx, request)
	}
	response, err := s.options.Transport.Call(ctx, peer, rpc.Bulk, historyMethod, wire.Marshal(request))
	if err != nil {
		return shard.History{}, err
	}
	return shard.DecodeHistory(response)
}

func (s *Service) readLocalHistory(ctx context.Context, request historyRequest) (shard.History, error) {
	history, err := s.options.Shards.ReadHistory(ctx, request.Position)
	if err != nil {
		return shard.History{}, err
	}
	return history.TrimThrough(request.KnownIndex), nil
}

// listReplicas returns the nodes that can have a replica of a shard: the leader first, but degraded and
// unreachable nodes last.
func (s *Service) listReplicas(id model.ShardID) []model.Peer {
	state := s.options.Catalog.State()
	entry := state.GetShard(id)
	if entry == nil {
		return nil
	}
	var peers []model.Peer
	penalties := map[model.NodeID]avoidance.Penalty{}
	for _, nodeID := range slices.Concat([]model.NodeID{entry.Leader}, state.ListHolders(entry), entry.Voters, entry.DesiredNodes) {
		if node := state.GetNode(nodeID); node != nil && !slices.Contains(peers, node.Peer) {
			peers = append(peers, node.Peer)
			penalties[nodeID] = max(node.GetPenalty(s.options.Transport.GetAvoidanceList()), avoidance.Failing)
		}
	}
	slices.SortStableFunc(peers, func(a, b model.Peer) int { return int(penalties[a.ID]) - int(penalties[b.ID]) })
	return peers
}

func (s *Service) handleHistory(ctx context.Context, _ model.Peer, data []byte) ([]byte, error) {
	var request historyRequest
	if err := wire.Unmarshal(data, &request); err != nil {
		return nil, err
	}
	history, err := s.readLocalHistory(ctx, request)
	if err != nil {
		return nil, err
	}
	return history.Encode(), nil
}
