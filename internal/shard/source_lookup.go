package shard

import (
	"context"
	"time"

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
// 1 stored it. Such a batch precedes the upgrade. The receipt is zero if it is not there.
func (m *Manager) findInSourceShard(ctx context.Context, batch *Batch) (receipt Receipt, err error) {
	header, stream := batch.entry.header, &batch.entry.header.Stream
	if !header.IsShared || IsSharedSource(stream.Source) {
		return Receipt{}, nil
	}
	if err := m.waitForClock(ctx, batch); err != nil { // It also loads the catalog.
		return Receipt{}, err
	}
	upgradeTime := m.options.Catalog.State().GetUpgradeTime()
	if upgradeTime == 0 || header.IndexTime > upgradeTime+int64(lookupMargin) {
		return Receipt{}, nil
	}
	shard := LocateSource(stream.Tenant, stream.Source, m.options.Catalog.State().GetShardCount())
	request := lookupRequest{shard, batch.entry.contentKey, header.IndexTime}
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
