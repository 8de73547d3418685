package shard

import (
	"context"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
)

const (
	lookupMethod = "shard.lookup"
	// lookupMargin exceeds the hour by which ingest lets a sender's clock be ahead.
	lookupMargin = time.Hour + time.Minute
)

type lookupRequest struct {
	Shard     model.ShardID `cbor:"1,keyasint"`
	Key       recordKey     `cbor:"2,keyasint"`
	IndexTime int64         `cbor:"3,keyasint"`
}

// findInSourceShard looks for a spread batch of a named source in that source's own shard, where log entries of version
// 1 stored it, and for an anonymous one in the shard that the hash of its whole payload selected.
// Such a batch precedes the upgrade. The receipt is zero if it is not there.
func (m *Manager) findInSourceShard(ctx context.Context, batch *Batch) (receipt Receipt, err error) {
	header, stream, key := batch.entry.header, batch.entry.header.Stream, batch.entry.contentKey
	if !header.IsShared || IsSharedSource(stream.Source) && batch.digest == (xxh3.Uint128{}) {
		return Receipt{}, nil
	}
	if err := m.waitForClock(ctx, batch); err != nil { // It also loads the catalog.
		return Receipt{}, err
	}
	upgradeTime := m.options.Catalog.State().GetUpgradeTime()
	if upgradeTime == 0 || header.IndexTime > upgradeTime+int64(lookupMargin) {
		return Receipt{}, nil
	}
	shardCount := m.options.Catalog.State().GetShardCount()
	if IsSharedSource(stream.Source) {
		// Above 240 bytes, the 64-bit XXH3 is the low half of the 128-bit one.
		stream.Source = SelectSharedSource(batch.digest.Lo, shardCount)
		if stream.Source == header.Stream.Source {
			return Receipt{}, nil
		}
		key = hashContentKey(getSourceKey(stream), batch.digest)
	}
	shard := LocateSource(stream.Tenant, stream.Source, shardCount)
	request := lookupRequest{shard, key, header.IndexTime}
	err = m.CallLeader(ctx, shard, func(leader model.Peer) (err error) {
		receipt, err = rpc.Invoke[lookupRequest, Receipt](
			ctx,
			m.options.Transport,
			leader,
			rpc.Bulk,
			lookupMethod,
			request,
		)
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
		r.runUnlocked(func() { receipt.Sequence, err = m.batchIndex.findSequence(ctx, r.shard, baseIndex, query) })
	}
	receipt.IsDuplicate = receipt.Sequence != 0
	return receipt, err
}
