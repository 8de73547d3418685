package shard

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/shard/batchindex"
)

const lookupMethod = "shard.lookup"

// Route is a shard, and the source that a batch has there.
type Route struct {
	Shard  model.ShardID
	Source string
	Hash   uint64 // The routing hash that has selected Shard.
}

// errNoSpreadLease refuses a spread batch, which must go to the home shard of its source instead.
var errNoSpreadLease = model.Errorf(model.CodeMoved, "the source has no spread lease for the time of the batch")

type lookupRequest struct {
	Shard     model.ShardID  `cbor:"1,keyasint"`
	Key       batchindex.Key `cbor:"2,keyasint"`
	IndexTime int64          `cbor:"3,keyasint"`
	// IsUntimed reports that no record has a timestamp, so that IndexTime can be from a watermark that the retry added.
	IsUntimed bool   `cbor:"4,keyasint,omitempty"`
	Hash      uint64 `cbor:"5,keyasint,omitempty"` // Route.Hash.
	// Spread is set if Shard is the home shard of a spread batch.
	Spread *spreadUsage `cbor:"6,keyasint,omitempty"`
	// CanSkipLostObjects permits lookupResponse.LostEpoch in place of an error for a lost object.
	CanSkipLostObjects bool `cbor:"7,keyasint,omitempty"`
	// Tenant is set if a duplicate will be acknowledged, so that the response must wait for the report of the batch.
	Tenant string `cbor:"8,keyasint,omitempty"`
	// HasUntimedRow requests lookupResponse.ReceiveTime.
	HasUntimedRow bool `cbor:"9,keyasint,omitempty"`
}

type lookupResponse struct {
	Receipt // Zero unless the shard has the batch.
	// IsClaimed reports that another attempt can still store the batch.
	IsClaimed bool `cbor:",omitempty"`
	// KeyEpoch is batchindex.Search.KeyEpoch. It is zero for an unflushed batch, and from release 0.3.0.
	KeyEpoch       model.EpochNumber `cbor:",omitempty"`
	KeyFileEndTime int64             `cbor:",omitempty"` // See batchindex.Search. It is zero from release 0.4.0.
	// LostEpoch is that of batchindex.Search, and Counts are those of the stored attempt. Release 0.5.0 sends neither.
	LostEpoch model.EpochNumber `cbor:",omitempty"`
	Counts    *storedCounts     `cbor:",omitempty"`
	// ReceiveTime is firstReceiveTime.exact. Release 0.5.0 does not send it.
	ReceiveTime int64 `cbor:",omitempty"`
	// HasLostObject is that of batchindex.Search. Release 0.5.0 does not send it.
	HasLostObject bool `cbor:",omitempty"`
	// IsPartial is that of earlierAttempt. Release 0.6.0 does not send it.
	IsPartial bool `cbor:",omitempty"`
	// HasLease is Batch.HasSpreadLease, and RefusesSpread means that no lease covers the batch.
	HasLease      bool `cbor:",omitempty"`
	RefusesSpread bool `cbor:",omitempty"`
}

func newLookupRequest(batch *Batch, route Route) lookupRequest {
	stream := batch.entry.header.Stream
	stream.Source = route.Source
	return lookupRequest{
		Shard: route.Shard, Key: batch.hashContentKey(stream), IndexTime: batch.entry.header.IndexTime,
		IsUntimed: batch.records.NewestSentTime <= batchindex.Untimed, Hash: route.Hash,
		CanSkipLostObjects: batch.canSkipLostObjects(), Tenant: stream.Tenant,
		HasUntimedRow: batch.hasUntimedRow(),
	}
}

// appendUnlessAtFormerRoute is append, unless another route has the batch. It claims the content key before the lookups,
// and commits only in the term of that claim. Of two concurrent attempts on different routes, at least one therefore
// finds the other.
func (r *replica) appendUnlessAtFormerRoute(ctx context.Context, batch *Batch) (Receipt, error) {
	key, routes := batch.entry.contentKey, batch.FormerRoutes
	if batch.HomeRoute != nil {
		routes = append(routes, *batch.HomeRoute)
	}
	if len(routes) == 0 && batch.SpreadRoute == nil {
		return r.append(ctx, batch)
	}
	if key == (batchindex.Key{}) { // It is stored each time, so only its load matters.
		if batch.SpreadRoute != nil {
			r.checkSpreadLease(batch)
		} else if batch.HomeRoute != nil {
			_, _ = r.manager.callLookup(ctx, batch, *batch.HomeRoute) // After an error, the next batch goes to the home shard.
		}
		return r.append(ctx, batch)
	}
	if batch.claimHolder = r.claimKey(key); batch.claimHolder == nil {
		return Receipt{}, r.newNotLeaderError()
	}
	defer r.releaseKey(batch.claimHolder, key)
	if batch.SpreadRoute != nil && r.checkSpreadLease(batch) && !slices.Contains(routes, *batch.SpreadRoute) {
		routes = append(routes, *batch.SpreadRoute)
	}
	for _, route := range routes {
		if route.Shard == r.shard && route.Source == batch.entry.header.Stream.Source {
			batch.localRoute = &route // append searches for the same key.
			continue
		}
		if receipt, err := r.manager.findAtRoute(ctx, batch, route); err != nil || receipt.IsDuplicate {
			return receipt, err
		}
	}
	return r.append(ctx, batch)
}

// claimKey returns the leader state that has the claim, or nil if the replica does not lead.
func (r *replica) claimKey(key batchindex.Key) *leaderState {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.leader != nil {
		r.leader.claimCounts[key]++
	}
	return r.leader
}

func (r *replica) releaseKey(leader *leaderState, key batchindex.Key) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if leader.claimCounts[key]--; leader.claimCounts[key] == 0 {
		delete(leader.claimCounts, key)
	}
}

// callLookup sends the lookup of batch to the leader of route.
func (m *Manager) callLookup(ctx context.Context, batch *Batch, route Route) (response lookupResponse, err error) {
	if batch.BeforeWait != nil {
		batch.BeforeWait()
	}
	request := newLookupRequest(batch, route)
	if batch.HomeRoute != nil && route == *batch.HomeRoute {
		request.Spread = new(batch.getSpreadUsage())
	}
	err = m.CallOwner(ctx, route, func(shard model.ShardID, leader model.Peer) (err error) {
		request.Shard = shard
		response, err = rpc.Invoke[lookupRequest, lookupResponse](
			ctx, m.options.Transport, leader, rpc.Bulk, lookupMethod, request)
		return AllowRetry(err)
	})
	batch.HasSpreadLease = batch.HasSpreadLease || response.HasLease
	return response, err
}

// findAtRoute returns the receipt of an earlier attempt at route, or one without IsDuplicate. It adds an attempt that
// requires a resendPlan to batch.formerAttempts instead.
func (m *Manager) findAtRoute(ctx context.Context, batch *Batch, route Route) (Receipt, error) {
	response, err := m.callLookup(ctx, batch, route)
	if err != nil {
		return Receipt{}, err
	}
	earlier := earlierAttempt{
		lastEpoch:   max(response.KeyEpoch, response.LostEpoch),
		receiveTime: boundReceiveTime(response.KeyFileEndTime).refine(response.ReceiveTime),
		counts:      *cmp.Or(response.Counts, &storedCounts{}), isPartial: response.IsPartial,
	}
	switch {
	case response.IsDuplicate &&
		(response.KeyEpoch == 0 || m.hasOnlyFiles(batch, earlier.receiveTime)):
		batch.firstCounts = response.Counts
		return response.Receipt, nil
	case response.IsClaimed:
		return Receipt{}, model.Errorf(model.CodeUnavailable,
			"another attempt of this batch is in progress in shard=%d", route.Shard)
	case response.RefusesSpread:
		return Receipt{}, errNoSpreadLease
	case response.IsDuplicate:
		earlier.evidence = hasKey
	case m.canBeInLostIndex(batch, response.LostEpoch, response.HasLostObject):
		earlier.evidence = hasLostIndex
	default:
		return Receipt{}, nil
	}
	batch.formerAttempts = append(batch.formerAttempts, earlier)
	return Receipt{}, m.options.Catalog.Sync(ctx) // This node can lack the other shard's last flush.
}

func (m *Manager) handleLookup(ctx context.Context, request lookupRequest) (lookupResponse, error) {
	r, err := m.getLeadingReplica(request.Shard)
	if err == nil {
		err = r.log.ConfirmLeadership(ctx) // A deposed leader lacks the batches of its successor.
	}
	if err == nil && m.options.Catalog.State().HasLosses() && r.hasFlushedKeyInMemory(request.Key) {
		err = r.releaseFlushed(ctx) // A recovery can have deleted the key with its flush.
	}
	if err != nil {
		return lookupResponse{}, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.leader == nil {
		return lookupResponse{}, r.newNotLeaderError()
	}
	if err := r.checkFenceLocked(request.Hash); err != nil {
		return lookupResponse{}, err
	}
	response := lookupResponse{IsClaimed: r.leader.claimCounts[request.Key] > 0}
	response.Position = model.LogPosition{Shard: r.shard, Index: r.table.Index}
	if request.Spread != nil {
		r.answerSpreadLocked(&request, &response)
	}
	var counts storedCounts
	if sequence, isInMemory := r.leader.sequences[request.Key]; isInMemory {
		for index := range counts {
			counts[index] = r.leader.sequences[hashCountKey(request.Key, index)]
		}
		response.ReceiveTime = findReceiveTime(request.Key, func(key batchindex.Key) uint64 { return r.leader.sequences[key] })
		if r.isFlushedLocked(request.Key) {
			response.KeyEpoch, response.KeyFileEndTime = anyEpoch, time.Now().UnixNano()
		}
		if response.Receipt, response.Counts = r.newReceiptLocked(request.Tenant, sequence), &counts; request.Tenant != "" {
			r.runUnlocked(func() { err = m.WaitForReport(ctx, request.Tenant, response.Receipt) })
		}
		return response, err
	}
	version := r.getIndexVersionLocked()
	r.runUnlocked(func() {
		var search batchindex.Search
		search, err = r.searchFiles(ctx, &request, request.Key, version)
		response.IsDuplicate, response.Sequence, response.KeyEpoch = search.Sequence != 0, search.Sequence, search.KeyEpoch
		response.KeyFileEndTime, response.LostEpoch, response.HasLostObject = search.KeyFileEndTime, search.LostEpoch, search.HasLostObject
		for index := 0; response.IsDuplicate && err == nil && index < len(counts) && (index == 0 || counts[0] != 0); index++ {
			search, err = r.searchFiles(ctx, &request, hashCountKey(request.Key, index), version)
			counts[index], response.Counts = search.Sequence, &counts
		}
		if response.IsDuplicate && err == nil {
			search, err = r.searchFiles(ctx, &request, hashCountKey(request.Key, partialPosition), version)
			response.IsPartial = search.Sequence != 0
		}
		if request.HasUntimedRow && response.IsDuplicate && response.LostEpoch < response.KeyEpoch {
			response.ReceiveTime = findReceiveTime(request.Key, func(key batchindex.Key) uint64 {
				search, searchError := r.searchFiles(ctx, &request, key, version)
				err = cmp.Or(err, searchError)
				return search.Sequence
			})
		}
	})
	return response, err
}

func (r *replica) hasFlushedKeyInMemory(key batchindex.Key) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.leader != nil && r.leader.sequences[key] != 0 && r.isFlushedLocked(key)
}

// searchFiles is findContentLocked for a key that is filed like that of request.
func (r *replica) searchFiles(
	ctx context.Context, request *lookupRequest, key batchindex.Key, version batchindex.Version,
) (combined batchindex.Search, err error) {
	indexTimes := []model.TimeRange{batchindex.GetInstant(request.IndexTime)}
	if request.IsUntimed {
		indexTimes = append(indexTimes, batchindex.RecentlyFlushed, batchindex.GetInstant(batchindex.Untimed))
	}
	for _, times := range indexTimes {
		if combined.Sequence != 0 || version == (batchindex.Version{}) || err != nil {
			break
		}
		search := batchindex.Search{
			CanSkipLostObjects: request.CanSkipLostObjects,
			Rows:               catalog.Selector{Tenant: request.Tenant, Times: model.AllTime},
		}
		err = r.manager.batchIndex.ContinueSearch(ctx, r.shard, version, batchindex.Query{Key: key, Times: times}, &search)
		combined.Combine(&search)
	}
	return combined, err
}

// FindStream returns the state of a stream in the local replica of shard, or nil.
func (m *Manager) FindStream(shard model.ShardID, key model.StreamKey) *Stream {
	r, err := m.getReplica(shard, model.CodeNotLeader)
	if err != nil {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.table.Streams[key]
}
