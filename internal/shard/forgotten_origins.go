package shard

import (
	"context"
	"maps"
	"math"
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

// OriginKey identifies an origin within its tenant.
type OriginKey struct {
	Service, Instance string
	Signal            model.Signal
}

// findAwaitedOrigins returns, by tenant, the origins that windows wait for among those that command removes. It omits a
// tenant for which that is unknown. Only a reader knows that an origin has a successor, or that its host is live.
func (m *Manager) findAwaitedOrigins(ctx context.Context, command *Command) map[string]map[OriginKey]bool {
	ctx, cancel := context.WithTimeout(ctx, tableMaintenanceTimeout/3)
	defer cancel()
	awaitedOrigins := map[string]map[OriginKey]bool{}
	for _, transfer := range command.Transfers {
		if _, exists := awaitedOrigins[transfer.Tenant]; exists || m.options.FindAwaitedOrigins == nil {
			continue
		}
		beforeTime := int64(math.MinInt64)
		for _, spill := range command.Spills {
			if spill.Tenant == "" || spill.Tenant == transfer.Tenant {
				beforeTime = max(beforeTime, spill.BeforeTime)
			}
		}
		if origins, err := m.options.FindAwaitedOrigins(ctx, transfer.Tenant, beforeTime); err == nil {
			awaitedOrigins[transfer.Tenant] = origins
		}
	}
	return awaitedOrigins
}

// markForgottenOrigins returns a progress.ForgottenInstance for each service and signal of which spills remove an open
// origin or an awaited stream. awaitedOrigins, which can be nil, is the result of Manager.findAwaitedOrigins.
func (t *Table) markForgottenOrigins(
	spills []Spill, currentTime int64, tick progress.Tick, awaitedOrigins map[string]map[OriginKey]bool,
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
	addOrigins := func(stream model.StreamKey, origins *RunList) {
		for run := range origins.merge().RunsAfter(0) {
			for origin := range run.Origins() {
				isRenewed := string(origin.Instance) == progress.ForgottenInstance &&
					currentTime-origin.NewestTime < int64(maxForgottenAge)
				if !isRenewed && (origin.IsClosed || origin.HaveAllSeriesEnded()) ||
					!selectsOrigin(spills, stream.Tenant, &origin) {
					continue
				}
				awaited, isKnown := awaitedOrigins[stream.Tenant]
				if isRenewed || !isKnown || origin.NewestTime > currentTime ||
					awaited[OriginKey{string(origin.Service), string(origin.Instance), stream.Signal}] {
					addService(stream, string(origin.Service), origin.NewestTime)
				}
			}
		}
	}
	for key, stream := range t.Streams {
		addOrigins(key, stream.Origins)
		if !stream.IsAnonymous || !stream.IsDeclared || stream.IsClosed || !selectsStream(spills, stream, false) {
			continue
		}
		awaited, isKnown := awaitedOrigins[key.Tenant]
		for _, service := range stream.Services {
			if !isKnown || awaited[OriginKey{service.Name, key.Source, key.Signal}] {
				addService(key, service.Name, stream.Watermark)
			}
		}
	}
	for key, origins := range t.Transferred {
		addOrigins(key, origins)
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

// listSpilledAwaitedStreams returns the streams that spills remove although windows wait for them.
func (t *Table) listSpilledAwaitedStreams(spills []Spill) []*Stream {
	remaining, isAwaited := &Table{Streams: maps.Clone(t.Streams)}, t.findAwaitedStreams(true)
	return slices.DeleteFunc(remaining.spillStreams(spills), func(stream *Stream) bool { return !isAwaited[stream] })
}
