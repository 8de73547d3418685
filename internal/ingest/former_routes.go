package ingest

import (
	"math"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/shard"
)

// upgradeMargin exceeds the time by which a record can be ahead of the cluster's clock.
const upgradeMargin = maxClockSkew + time.Minute

var errNoCatalog = model.Errorf(model.CodeUnavailable, "the shard leader has not loaded the catalog yet")

// canHaveBeenSpread reports whether an earlier attempt of a named source can have been spread before cluster version 4.
// That includes batches with IDs, and some gzip bodies with one resource. A retry can add a watermark or a closure.
func (b *routedBatch) canHaveBeenSpread(payload []byte) bool {
	return b.Metadata.Sequence == 0 && b.isLargeRelay(payload, math.MaxInt)
}

// listFormerRoutes returns the result of findFormerRoute, and the routes that batch has with the shard count of a
// restored cluster or with its former source.
func (s *Service) listFormerRoutes(batch *routedBatch, payload []byte, oldestTime int64) (routes []shard.Route) {
	if route := s.findFormerRoute(batch, payload, oldestTime); route != nil {
		routes = append(routes, *route)
	}
	if batch.Metadata.IsAnonymous && batch.Metadata.IsShared {
		for _, sharding := range s.options.Catalog.ListFormerShardings() {
			// batch.Shard has the imported batch index files of its hash range.
			source := batch.selectSharedSource(payload, sharding.ShardCount)
			if source != batch.Metadata.Stream.Source && oldestTime <= sharding.EndTime+int64(upgradeMargin) {
				routes = append(routes, shard.Route{Shard: batch.Shard, Source: source})
			}
		}
	}
	if batch.FormerSource == "" {
		return routes
	}
	former := *batch
	stream := &former.Metadata.Stream
	stream.Source, former.FormerSource, former.Metadata.IsShared = batch.FormerSource, "", false
	former.Shard = shard.LocateSource(stream.Tenant, stream.Source, s.options.Catalog.GetShardCount())
	routes = append(routes, shard.Route{Shard: former.Shard, Source: stream.Source})
	return append(routes, s.listFormerRoutes(&former, payload, oldestTime)...)
}

// findFormerRoute returns where an earlier release of this cluster can have stored the first attempt of a batch, if
// that differs from its route. oldestTime is the batch's GetOldestTime.
func (s *Service) findFormerRoute(batch *routedBatch, payload []byte, oldestTime int64) *shard.Route {
	state, metadata := s.options.Catalog, &batch.Metadata
	precedes := func(upgradeTime int64) bool {
		return upgradeTime != 0 && oldestTime <= upgradeTime+int64(upgradeMargin)
	}
	shardCount, route := state.GetShardCount(), shard.Route{Source: metadata.Stream.Source}
	switch {
	case metadata.IsAnonymous:
		if !precedes(state.GetUpgradeTime()) {
			return nil
		}
		// Release 0.2.0 derived a source from fewer attributes, and hashed the whole payload of a batch without one.
		if route.Source = unnamedSource; metadata.Sequence == 0 {
			route.Source = shard.SelectSharedSource(batch.hashID(payload), shardCount)
		}
		route.Shard = shard.LocateSource(metadata.Stream.Tenant, route.Source, shardCount)
	case state.GetClusterVersion() >= model.Version040 && !precedes(state.GetVersion040Time()):
		return nil
	case metadata.IsShared: // Release 0.2.0 spread no named source, and 0.3.0 not in every encoding.
		route.Shard = shard.LocateSource(metadata.Stream.Tenant, route.Source, shardCount)
	case batch.canHaveBeenSpread(payload):
		route.Shard, _ = shard.SpreadStream("", batch.hashID(payload[:minSpreadBytes]), shardCount)
	default:
		return nil
	}
	if route == (shard.Route{Shard: batch.Shard, Source: metadata.Stream.Source}) {
		return nil
	}
	return &route
}
