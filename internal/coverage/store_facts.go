package coverage

import (
	"context"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
	"github.com/epochstore/epochstore/internal/shard"
)

// StoreFacts stores facts, and returns once the new snapshots of tenant have them. A repetition has no further effect.
func (s *Service) StoreFacts(ctx context.Context, tenant string, facts []progress.Fact) error {
	const commitConcurrency = 16
	state := s.options.Catalog.State()
	snapshot, err := s.options.Catalog.ResolveSnapshot(ctx, tenant, "")
	if err != nil || len(facts) == 0 {
		return err
	}
	endTimes, err := s.listEndedSources(ctx, snapshot, facts)
	if err != nil {
		return err
	}
	builder, tick := progress.NewBuilder(), max(progress.ToTick(state.GetLeaseTime()), 1)
	for _, fact := range facts {
		builder.AddFact(fact, tick)
	}
	commands := []shard.Command{{Transfers: []shard.Transfer{{Tenant: tenant, Signal: model.Metrics, Origins: builder.Finish()}}}}
	positions := []model.LogPosition{{Shard: shard.LocateFacts(tenant, state.GetInitialShardCount())}}
	for name, endTime := range endTimes { // An open stream stays in its table for longer than a fact.
		commands = append(commands, shard.Command{
			Tenant: tenant, RetiredSource: name, RetiredDelivery: tick, EndTime: endTime, IsLifecycleFact: true,
		})
		positions = append(positions, model.LogPosition{Shard: shard.LocateSource(state, tenant, name).Shard})
	}
	err = admission.ForEach(ctx, len(commands), commitConcurrency, func(ctx context.Context, index int) (err error) {
		positions[index], err = s.options.Shards.Commit(ctx, positions[index].Shard, commands[index])
		return err
	})
	if err != nil {
		return err
	}
	return s.waitUntilVisible(ctx, tenant, positions...)
}

// listEndedSources returns, by source, the time at which one of facts ends a stream that declares watermarks.
func (s *Service) listEndedSources(
	ctx context.Context, snapshot catalog.Snapshot, facts []progress.Fact,
) (map[string]int64, error) {
	endTimes, shards, sources := map[string]int64{}, map[model.ShardID]bool{}, map[string]int64{}
	for _, fact := range facts {
		if name := string(fact.Name); fact.Kind == progress.FactEnded {
			endTimes[name] = max(endTimes[name], fact.Time)
			for _, id := range s.listHomeShards(snapshot, name) {
				shards[id] = true
			}
		}
	}
	for id := range shards {
		table, err := s.getTable(ctx, snapshot.Epoch.Number, model.LogPosition{Shard: id, Index: snapshot.Epoch.Cuts.GetIndex(id)})
		if err != nil {
			return nil, err
		}
		for key, stream := range table.Streams {
			endTime, exists := endTimes[key.Source]
			if exists && key.Tenant == snapshot.Tenant && stream.EndTime == 0 && stream.CanEndAt(endTime) {
				sources[key.Source] = endTime
			}
		}
	}
	return sources, nil
}
