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
	// IsUntimed reports that no record has a timestamp, so that IndexTime can be from a watermark that the retry added.
	IsUntimed bool `cbor:"4,keyasint,omitempty"`
}

func newLookupRequest(batch *Batch) lookupRequest {
	stream := batch.entry.header.Stream
	stream.Source = batch.FormerRoute.Source
	return lookupRequest{
		Shard: batch.FormerRoute.Shard, Key: batch.hashContentKey(stream), IndexTime: batch.entry.header.IndexTime,
		IsUntimed: batch.records.NewestSentTime <= untimed,
	}
}

// findAtFormerRoute returns the receipt of an earlier attempt at batch.FormerRoute, or zero.
func (m *Manager) findAtFormerRoute(ctx context.Context, batch *Batch) (receipt Receipt, err error) {
	if batch.FormerRoute == nil || batch.entry.contentKey == (recordKey{}) {
		return Receipt{}, nil
	}
	if batch.BeforeWait != nil {
		batch.BeforeWait()
	}
	request := newLookupRequest(batch)
	err = m.CallLeader(ctx, request.Shard, func(leader model.Peer) (err error) {
		receipt, err = rpc.Invoke[lookupRequest, Receipt](
			ctx, m.options.Transport, leader, rpc.Bulk, lookupMethod, request)
		return AllowRetry(err)
	})
	return receipt, err
}

func (m *Manager) handleLookup(ctx context.Context, request lookupRequest) (Receipt, error) {
	r, err := m.getLeadingReplica(request.Shard)
	if err == nil {
		err = r.log.ConfirmLeadership(ctx) // A deposed leader lacks the batches of its successor.
	}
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
	baseIndex, indexTimes := r.base.Index, []int64{request.IndexTime}
	if request.IsUntimed && request.IndexTime != untimed {
		indexTimes = append(indexTimes, untimed)
	}
	for _, indexTime := range indexTimes {
		if receipt.Sequence != 0 || baseIndex == 0 || err != nil {
			break
		}
		query := indexQuery{request.Key, getInstant(indexTime)}
		var search indexSearch
		r.runUnlocked(func() { err = m.batchIndex.continueSearch(ctx, r.shard, baseIndex, query, &search) })
		receipt.Sequence = search.sequence
	}
	receipt.IsDuplicate = receipt.Sequence != 0
	return receipt, err
}
