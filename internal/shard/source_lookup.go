package shard

import (
	"context"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
)

const lookupMethod = "shard.lookup"

// Route is a shard, and the source that a batch has there.
type Route struct {
	Shard  model.ShardID
	Source string
}

type lookupRequest struct {
	Shard     model.ShardID `cbor:"1,keyasint"`
	Key       recordKey     `cbor:"2,keyasint"`
	IndexTime int64         `cbor:"3,keyasint"`
}

// findAtFormerRoute returns the receipt of an earlier attempt at batch.FormerRoute, or zero.
func (m *Manager) findAtFormerRoute(ctx context.Context, batch *Batch) (receipt Receipt, err error) {
	if batch.FormerRoute == nil || batch.entry.contentKey == (recordKey{}) {
		return Receipt{}, nil
	}
	if batch.BeforeWait != nil {
		batch.BeforeWait()
	}
	stream := batch.entry.header.Stream
	stream.Source = batch.FormerRoute.Source
	request := lookupRequest{batch.FormerRoute.Shard, batch.hashContentKey(stream), batch.entry.header.IndexTime}
	err = m.CallLeader(ctx, request.Shard, func(leader model.Peer) (err error) {
		receipt, err = rpc.Invoke[lookupRequest, Receipt](
			ctx, m.options.Transport, leader, rpc.Bulk, lookupMethod, request)
		return AllowRetry(err)
	})
	return receipt, err
}

func (m *Manager) handleLookup(ctx context.Context, request lookupRequest) (Receipt, error) {
	r, err := m.getReplica(request.Shard, model.CodeNotLeader)
	if err != nil {
		return Receipt{}, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.leader == nil {
		return Receipt{}, r.newNotLeaderError()
	}
	receipt := Receipt{
		Sequence: r.leader.sequences[request.Key],
		Position: model.LogPosition{Shard: r.shard, Index: r.table.Index},
	}
	if baseIndex := r.base.Index; receipt.Sequence == 0 && baseIndex != 0 {
		query := indexQuery{request.Key, getInstant(request.IndexTime)}
		var search indexSearch
		r.runUnlocked(func() { err = m.batchIndex.continueSearch(ctx, r.shard, baseIndex, query, &search) })
		receipt.Sequence = search.sequence
	}
	receipt.IsDuplicate = receipt.Sequence != 0
	return receipt, err
}
