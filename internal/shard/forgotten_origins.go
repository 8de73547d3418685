package shard

import (
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
)

const (
	// maxForgottenAge is the age of the last record up to which a spill renews a progress.ForgottenInstance.
	maxForgottenAge = 7 * 24 * time.Hour
	// maxForgottenServices bounds the markers that one spill adds for a tenant and signal, so that it always frees
	// memory of a tenant with too many services.
	maxForgottenServices = largeEntryCount / model.SignalCount
)

// markForgottenOrigins returns a progress.ForgottenInstance for each service and signal of which spills remove an open
// origin without a newer copy in movedOrigins, or an awaited stream.
func (t *Table) markForgottenOrigins(
	spills []Spill, movedOrigins originTimes, currentTime int64, tick progress.Tick,
) (transfers []Transfer) {
	newestTimes := map[builderKey]map[string]int64{}
	addService := func(stream model.StreamKey, service string, newestTime int64) {
		key := builderKey{stream.Tenant, stream.Signal}
		if newestTimes[key] == nil {
			newestTimes[key] = map[string]int64{}
		}
		if previous, exists := newestTimes[key][service]; exists || len(newestTimes[key]) < maxForgottenServices {
			newestTimes[key][service] = max(previous, min(newestTime, currentTime))
		}
	}
	t.visitSpilledOrigins(spills, func(stream model.StreamKey, origin *progress.Origin) {
		isRenewed := string(origin.Instance) == progress.ForgottenInstance &&
			currentTime-origin.NewestTime < int64(maxForgottenAge)
		if isRenewed || isOpenOrigin(origin) && movedOrigins[hashOrigin(stream, origin)] <= origin.NewestTime {
			addService(stream, string(origin.Service), origin.NewestTime)
		}
	})
	for key, stream := range t.Streams {
		if !stream.IsAnonymous || !stream.IsDeclared || stream.IsClosed || stream.EndTime != 0 ||
			!selectsStream(spills, stream, false) {
			continue
		}
		for _, service := range stream.Services {
			addService(key, service.Name, stream.Watermark)
		}
	}
	for _, stream := range t.listSpilledAwaitedStreams(spills) {
		for _, service := range stream.Services {
			addService(stream.Key, service.Name, stream.Watermark)
		}
	}
	for key, services := range newestTimes {
		builder := progress.NewBuilder()
		for service, newestTime := range services {
			marker := progress.Origin{
				Service: []byte(service), Instance: []byte(progress.ForgottenInstance),
				Progress: progress.New(newestTime, newestTime, tick),
			}
			marker.IsClosed = true
			builder.Add(&marker)
		}
		transfers = append(transfers, Transfer{key.tenant, key.signal, builder.Finish()})
	}
	return transfers
}

func isOpenOrigin(origin *progress.Origin) bool { return !origin.IsClosed && !origin.HasTargetEnded() }

// visitSpilledOrigins calls visit for each origin that spills remove, once for each list that has it. visit must not
// retain the origin.
func (t *Table) visitSpilledOrigins(spills []Spill, visit func(model.StreamKey, *progress.Origin)) {
	var origin progress.Origin
	t.visitRunLists(func(stream model.StreamKey, origins *RunList) {
		for run := range origins.merge().RunsAfter(0) {
			for origin = range run.Origins() {
				if selectsOrigin(spills, stream.Tenant, &origin) {
					visit(stream, &origin)
				}
			}
		}
	})
}

func (t *Table) visitRunLists(visit func(model.StreamKey, *RunList)) {
	for key, stream := range t.Streams {
		visit(key, stream.Origins)
	}
	for key, origins := range t.Transferred {
		visit(key, origins)
	}
}

// listSpilledAwaitedStreams returns the streams that spills remove although windows wait for them.
func (t *Table) listSpilledAwaitedStreams(spills []Spill) []*Stream {
	remaining, isAwaited := &Table{Streams: maps.Clone(t.Streams)}, t.findAwaitedStreams(true)
	return slices.DeleteFunc(remaining.spillStreams(spills), func(stream *Stream) bool { return !isAwaited[stream] })
}
