package shard

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
	"github.com/epochstore/epochstore/internal/rpc"
)

// An origin moves to another stream or shard when its source starts or stops being spread, or another gateway carries it.
// It leaves an idle copy behind. Only the spill of its newest copy forgets the origin.

const (
	newerOriginsMethod      = "shard.newer_origins"
	newerOriginsTimeout     = 10 * time.Second
	newerOriginsConcurrency = 4
)

// originTimes has the newest record time of some copies of origins, by hashOrigin.
type originTimes map[uint64]int64

func hashService(stream model.StreamKey, service []byte) uint64 {
	return xxh3.HashSeed(service, xxh3.HashStringSeed(stream.Tenant, uint64(stream.Signal)))
}

func hashOrigin(stream model.StreamKey, origin *progress.Origin) uint64 {
	return xxh3.HashSeed(origin.Instance, hashService(stream, origin.Service))
}

type newerOriginsRequest struct {
	Shard   model.ShardID `cbor:"1,keyasint"`
	Origins originTimes   `cbor:"2,keyasint"`
}

// findMovedOrigins returns the newer copies of the open origins that spills remove from table, and with an error those
// that it has found. One forgotten origin marks its service, so it looks for the others only if the first has moved.
func (m *Manager) findMovedOrigins(ctx context.Context, table *Table, spills []Spill) (originTimes, error) {
	type spilledOrigin struct {
		hash       uint64
		newestTime int64
	}
	if err := m.tableSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	services := map[uint64][]spilledOrigin{}
	table.visitSpilledOrigins(spills, func(stream model.StreamKey, origin *progress.Origin) {
		if service := hashService(stream, origin.Service); isOpenOrigin(origin) {
			services[service] = append(services[service], spilledOrigin{hashOrigin(stream, origin), origin.NewestTime})
		}
	})
	m.tableSlots.Release(1)

	ctx, cancel := context.WithTimeout(ctx, newerOriginsTimeout)
	defer cancel()
	firstOrigins, otherOrigins, movedOrigins := originTimes{}, originTimes{}, originTimes{}
	for _, origins := range services {
		firstOrigins[origins[0].hash] = origins[0].newestTime
	}
	if err := m.fetchNewerOrigins(ctx, firstOrigins, movedOrigins); err != nil {
		return movedOrigins, err
	}
	for _, origins := range services {
		if movedOrigins[origins[0].hash] == 0 {
			continue
		}
		for _, origin := range origins[1:] {
			if previousTime, exists := otherOrigins[origin.hash]; !exists || origin.newestTime < previousTime {
				otherOrigins[origin.hash] = origin.newestTime
			}
		}
	}
	return movedOrigins, m.fetchNewerOrigins(ctx, otherOrigins, movedOrigins)
}

// fetchNewerOrigins adds to result the copies in all shards that are newer than those of origins.
func (m *Manager) fetchNewerOrigins(ctx context.Context, origins, result originTimes) error {
	if len(origins) == 0 {
		return nil
	}
	requests := map[model.ShardID]originTimes{}
	for _, entry := range m.options.Catalog.State().ListShards() {
		requests[entry.ID] = origins
	}
	return m.requestNewerOrigins(ctx, requests, result)
}

// requestNewerOrigins is fetchNewerOrigins with separate origins for each of some shards.
func (m *Manager) requestNewerOrigins(ctx context.Context, requests map[model.ShardID]originTimes, result originTimes) error {
	var mutex sync.Mutex
	shards := slices.Sorted(maps.Keys(requests))
	return admission.ForEach(ctx, len(shards), newerOriginsConcurrency, func(ctx context.Context, index int) error {
		request := newerOriginsRequest{shards[index], requests[shards[index]]}
		return m.CallLeader(ctx, request.Shard, func(leader model.Peer) error {
			response, err := rpc.Invoke[newerOriginsRequest, originTimes](
				ctx, m.options.Transport, leader, rpc.Bulk, newerOriginsMethod, request)
			mutex.Lock()
			defer mutex.Unlock()
			for hash, newestTime := range response {
				result[hash] = max(result[hash], newestTime)
			}
			return AllowRetry(err)
		})
	})
}

// handleNewerOrigins reads only flushed and sealed entries, so every epoch that has the caller's spill has the copies too.
func (m *Manager) handleNewerOrigins(_ context.Context, request newerOriginsRequest) (originTimes, error) {
	r, err := m.getLeadingReplica(request.Shard)
	if err != nil {
		return nil, err
	}
	epoch := m.options.Catalog.State().GetNewestEpoch()
	if epoch == nil {
		return nil, model.Errorf(model.CodeUnavailable, "the leader of shard=%d has not loaded the catalog", request.Shard)
	}
	r.mutex.Lock()
	base, headers := r.base, slices.Clone(selectHeaders(r.headers, r.base.Index, epoch.Cuts.GetIndex(r.shard)))
	r.mutex.Unlock()
	result := originTimes{}
	searchRun := func(stream model.StreamKey, run progress.Run) {
		for origin := range run.Origins() {
			hash := hashOrigin(stream, &origin)
			if spilledTime, exists := request.Origins[hash]; exists && origin.NewestTime > spilledTime {
				result[hash] = max(result[hash], origin.NewestTime)
			}
		}
	}
	base.visitRunLists(func(stream model.StreamKey, origins *RunList) {
		for run := range origins.RunsAfter(0) {
			searchRun(stream, run)
		}
	})
	isDeclared := map[model.StreamKey]bool{} // A stream keeps no origins from the batches after its first watermark.
	for _, header := range headers {
		if header.Command != nil {
			for _, transfer := range header.Command.Transfers {
				searchRun(model.StreamKey{Tenant: transfer.Tenant, Signal: transfer.Signal}, transfer.Origins)
			}
		} else if stream := base.Streams[header.Stream]; !isDeclared[header.Stream] && (stream == nil || !stream.IsDeclared) {
			searchRun(header.Stream, header.Origins)
			isDeclared[header.Stream] = header.DeclaresStream()
		}
	}
	return result, nil
}
