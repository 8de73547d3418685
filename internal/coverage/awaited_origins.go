package coverage

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	// listingCacheFactor is the memory that a listing for a spill can take, as a multiple of Options.CacheBytes.
	listingCacheFactor = 4
	// bytesPerListedInstance includes the judgements of the instance.
	bytesPerListedInstance = 2 * bytesPerInstance
)

// FindAwaitedOrigins is shard.Options.FindAwaitedOrigins. It applies the rules that need the origins of all shards.
// It fails for a tenant whose instances exceed the memory of a listing, since a spill is what frees them.
func (s *Service) FindAwaitedOrigins(
	ctx context.Context, tenant string, beforeTime int64,
) (map[shard.OriginKey]bool, error) {
	snapshot, err := s.options.Catalog.ResolveSnapshot(ctx, tenant, "")
	if err != nil {
		return nil, err
	}
	return s.findAwaitedOrigins(ctx, snapshot, beforeTime)
}

func (s *Service) findAwaitedOrigins(
	ctx context.Context, snapshot catalog.Snapshot, beforeTime int64,
) (map[shard.OriginKey]bool, error) {
	age := newClock(snapshot).Reported.getAge(beforeTime)
	if age <= 0 {
		return nil, model.Errorf(model.CodeUnavailable, "epoch=%d precedes before_time=%d", snapshot.Epoch.Number, beforeTime)
	}
	limit := int(listingCacheFactor * s.options.CacheBytes / bytesPerListedInstance)
	switch count, err := s.countInstances(ctx, snapshot, limit+1); {
	case err != nil:
		return nil, err
	case count > limit:
		return nil, model.Errorf(model.CodeTooLarge, "tenant=%q has more than limit=%d instances", snapshot.Tenant, limit)
	}
	filter := OriginFilter{States: slices.Clone(OriginStates[:stateIdle]), BeforeTime: beforeTime}
	if age < progress.MaxContinuousDuration+LatenessBound { // Later, only an origin of a live host is idle.
		filter.States = append(filter.States, OriginStates[stateIdle])
	}
	page, err := s.ListOrigins(ctx, snapshot, filter)
	origins := make(map[shard.OriginKey]bool, len(page.Origins))
	for _, origin := range page.Origins {
		origins[shard.OriginKey{Service: origin.Service, Instance: origin.Instance, Signal: origin.Signal}] = true
	}
	return origins, err
}
