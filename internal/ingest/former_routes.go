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

// canHaveBeenSpread reports whether an earlier attempt of a named source can have been spread. A retry can add a watermark
// or a closure. Release 0.3.0 also spread batches with IDs, and some gzip bodies with one resource.
func (b *routedBatch) canHaveBeenSpread(payload []byte) bool {
	return b.Metadata.Sequence == 0 && b.isLargeRelay(payload, math.MaxInt)
}

// precedesUpgrade reports whether a batch whose GetOldestTime is oldestTime can have been sent before upgradeTime, which
// is zero if there was none.
func precedesUpgrade(oldestTime, upgradeTime int64) bool {
	return upgradeTime != 0 && oldestTime <= upgradeTime+int64(upgradeMargin)
}

// setRoutes tells batch, which was decoded from the payload of incomingBatch, where else its other attempts can be.
func (s *Service) setRoutes(batch *shard.Batch, incomingBatch *routedBatch, payload []byte) {
	state, metadata := s.options.Catalog, &incomingBatch.Metadata
	batch.FormerRoutes = s.listFormerRoutes(incomingBatch, payload, batch.GetOldestTime())
	switch {
	case metadata.IsAnonymous:
	case metadata.IsShared:
		batch.HomeRoute = new(shard.LocateSource(state, metadata.Stream.Tenant, metadata.Stream.Source))
	case incomingBatch.hasSpreadRoute(payload):
		batch.SpreadRoute = new(s.getSpreadRoute(incomingBatch, payload))
	}
}

// hasSpreadRoute is canHaveBeenSpread for the releases since 0.4.0.
func (b *routedBatch) hasSpreadRoute(payload []byte) bool {
	return b.Metadata.Sequence == 0 && b.Metadata.BatchID == "" && b.isLargeRelay(payload, len(payload))
}

func (s *Service) getSpreadRoute(batch *routedBatch, payload []byte) shard.Route {
	return shard.NewRoute(s.options.Catalog, batch.Metadata.Stream.Source, batch.hashID(payload[:minSpreadBytes]))
}

// listFormerRoutes returns the result of findFormerRoute, and the routes that batch has with the shard count of a
// restored cluster or with its former source.
func (s *Service) listFormerRoutes(batch *routedBatch, payload []byte, oldestTime int64) (routes []shard.Route) {
	if route := s.findFormerRoute(batch, payload, oldestTime); route != nil {
		routes = append(routes, *route)
	}
	if route := s.findRouteUnderOtherRules(batch, payload); route != nil {
		routes = s.appendFormerShardings(append(routes, *route), *route, oldestTime)
	}
	routes = s.appendFormerShardings(routes, batch.getRoute(), oldestTime)
	if batch.FormerSource == "" {
		return routes
	}
	former := *batch
	stream := &former.Metadata.Stream
	stream.Source, former.FormerSource, former.Metadata.IsShared = batch.FormerSource, "", false
	routes = append(routes, shard.LocateSource(s.options.Catalog, stream.Tenant, stream.Source))
	if route := s.findFormerRoute(&former, payload, oldestTime); route != nil {
		routes = append(routes, *route)
	} else if former.hasSpreadRoute(payload) { // Only its own home shard knows the leases of the former source.
		routes = append(routes, s.getSpreadRoute(&former, payload))
	}
	return routes
}

// appendFormerShardings appends the names that the source of route had in restored clusters, if it is shared.
func (s *Service) appendFormerShardings(routes []shard.Route, route shard.Route, oldestTime int64) []shard.Route {
	if !shard.IsSharedSource(route.Source) {
		return routes
	}
	for _, sharding := range s.options.Catalog.ListFormerShardings() {
		// route.Shard has the imported batch index files of its hash range.
		source := shard.SelectSharedSource(route.Hash, sharding.ShardCount)
		if source != route.Source && precedesUpgrade(oldestTime, sharding.EndTime) {
			routes = append(routes, shard.Route{Shard: route.Shard, Source: source, Hash: route.Hash})
		}
	}
	return routes
}

// findFormerRoute returns where else an earlier release of this cluster can have stored the first attempt of a batch, or
// nil. oldestTime is the batch's GetOldestTime.
func (s *Service) findFormerRoute(batch *routedBatch, payload []byte, oldestTime int64) *shard.Route {
	state, metadata := s.options.Catalog, &batch.Metadata
	switch {
	case metadata.IsAnonymous && precedesUpgrade(oldestTime, state.GetUpgradeTime()):
		// Release 0.2.0 derived a source from fewer attributes, and hashed the whole payload of a batch without one.
		source := unnamedSource
		if metadata.Sequence == 0 {
			source = shard.SelectSharedSource(batch.hashID(payload), state.GetInitialShardCount())
		}
		if source != metadata.Stream.Source {
			return new(shard.LocateSource(state, metadata.Stream.Tenant, source))
		}
	case metadata.IsAnonymous || metadata.IsShared || !batch.canHaveBeenSpread(payload):
	case state.GetClusterVersion() < model.Version040 || precedesUpgrade(oldestTime, state.GetVersion040Time()):
		return new(s.getSpreadRoute(batch, payload))
	case !batch.hasSpreadRoute(payload):
	case state.GetClusterVersion() < model.Version050 || precedesUpgrade(oldestTime, state.GetUnleasedSpreadTime()):
		return new(s.getSpreadRoute(batch, payload))
	}
	return nil
}
