package shard

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
)

// A lifecycle fact ends the streams that exist when it arrives. The first batch of a short-lived sender can follow it, so a
// leader also looks up the facts about its silent streams.

// LocateFacts returns the shard that stores the stated lifecycle facts of tenant.
func LocateFacts(tenant string, initialShardCount int) model.ShardID {
	return LocatePartition(tenant, GetPartition(""), initialShardCount)
}

// hashFact returns the hashOrigin of the stated facts of one kind about the source of key.
func hashFact(key model.StreamKey, kind progress.FactKind) uint64 {
	origin := progress.Origin{Instance: progress.AppendFactInstance(nil, progress.Fact{Name: []byte(key.Source), Kind: kind})}
	return hashOrigin(model.StreamKey{Tenant: key.Tenant, Signal: model.Metrics}, &origin)
}

// listSilentSources returns the streams with declared watermarks that have not ended, for each source of which none has
// delivered within MaxTimelyDelay of tick.
func (t *Table) listSilentSources(tick progress.Tick) map[model.StreamKey][]*Stream {
	sources, isDelivering := map[model.StreamKey][]*Stream{}, map[model.StreamKey]bool{}
	for key, stream := range t.Streams {
		source := model.StreamKey{Tenant: key.Tenant, Source: key.Source}
		if tick.Sub(stream.Delivery) <= MaxTimelyDelay {
			isDelivering[source] = true
		} else if stream.IsDeclared && !stream.IsClosed && stream.EndTime == 0 {
			sources[source] = append(sources[source], stream)
		}
	}
	for source := range isDelivering {
		delete(sources, source)
	}
	return sources
}

// precedesEnd reports whether each of streams belongs to a process that ran before endTime. An old watermark does not show
// that, because a new process can hold it back. A record of its session does.
func precedesEnd(streams []*Stream, endTime int64) bool {
	return !slices.ContainsFunc(streams, func(stream *Stream) bool {
		return !stream.CanEndAt(endTime) || !slices.ContainsFunc(streams, func(other *Stream) bool {
			return other.Key.Session == stream.Key.Session &&
				slices.ContainsFunc(other.Services, func(service ServiceProgress) bool { return service.FirstTime <= endTime })
		})
	})
}

// applyEarlierFacts ends the silent sources whose latest lifecycle fact is an end that has not reached their streams.
func (r *replica) applyEarlierFacts(ctx context.Context) error {
	state := r.manager.options.Catalog.State()
	r.mutex.Lock()
	base, headers, index := r.base, slices.Clone(r.headers), r.table.Index
	r.mutex.Unlock()
	if err := r.manager.tableSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	sources := base.Advance(headers, index).listSilentSources(r.manager.clock.getTick())
	r.manager.tableSlots.Release(1)

	requests, factTimes := map[model.ShardID]originTimes{}, originTimes{}
	for source := range sources {
		id := LocateFacts(source.Tenant, state.GetInitialShardCount())
		if requests[id] == nil {
			requests[id] = originTimes{}
		}
		requests[id][hashFact(source, progress.FactEnded)], requests[id][hashFact(source, progress.FactRunning)] = 0, 0
	}
	lookupContext, cancel := context.WithTimeout(ctx, newerOriginsTimeout)
	defer cancel()
	lookupErr := r.manager.requestNewerOrigins(lookupContext, requests, factTimes)
	for source, streams := range sources {
		endTime := factTimes[hashFact(source, progress.FactEnded)]
		if endTime <= factTimes[hashFact(source, progress.FactRunning)] || !precedesEnd(streams, endTime) {
			continue
		}
		command := &Command{Tenant: source.Tenant, RetiredSource: source.Source, EndTime: endTime, IsLifecycleFact: true}
		if _, err := r.commitCommand(ctx, command); err != nil {
			return err
		}
	}
	return lookupErr
}
