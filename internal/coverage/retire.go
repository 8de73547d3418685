package coverage

import (
	"context"
	"slices"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
	"github.com/epochstore/epochstore/internal/shard"
)

// Retire closes the streams of the source, and the origins of the instance or host, with the given name. It
// returns once new snapshots show that. A later record opens them again.
func (s *Service) Retire(ctx context.Context, tenant, name string) (client.Retirement, error) {
	snapshot, err := s.options.Catalog.ResolveSnapshot(ctx, tenant, "")
	if err != nil {
		return client.Retirement{}, err
	}
	streams, err := s.ListStreams(ctx, snapshot, Filter{Source: name})
	if err != nil {
		return client.Retirement{}, err
	}
	page, err := s.ListOrigins(ctx, snapshot, OriginFilter{Instance: name})
	if err != nil {
		return client.Retirement{}, err
	}
	if len(streams)+len(page.Origins) == 0 {
		return client.Retirement{}, model.Errorf(
			model.CodeNotFound,
			"tenant=%q has no source, host or instance with name=%q",
			tenant,
			name,
		)
	}
	tick := progress.ToTick(snapshot.Epoch.LeaseTime)
	command := shard.Command{
		Tenant: tenant, RetiredSource: name, RetiredDelivery: max(progress.ToTick(s.options.Catalog.State().GetLeaseTime()), 1),
		EndTime: snapshot.Epoch.SealedAt,
	}
	for _, origin := range page.Origins {
		if origin.WatermarkKind == getWatermarkKind(true) {
			continue
		}
		closedOrigin := progress.Origin{
			Service: []byte(origin.Service), Instance: []byte(origin.Instance), HostLength: len(origin.Host),
			Progress: progress.New(int64(origin.Watermark), snapshot.Epoch.SealedAt, tick),
		}
		closedOrigin.IsClosed = true
		builder := progress.NewBuilder()
		builder.Add(&closedOrigin)
		command.Transfers = append(
			command.Transfers,
			shard.Transfer{Tenant: tenant, Signal: origin.Signal, Origins: builder.Finish()},
		)
	}
	position, err := s.options.Shards.Commit(ctx, shard.LocateSource(s.options.Catalog.State(), tenant, name).Shard, command)
	if err != nil {
		return client.Retirement{}, err
	}
	retirement := client.Retirement{StreamCount: len(streams), OriginCount: len(page.Origins)}
	return retirement, s.waitUntilVisible(ctx, tenant, position)
}

// waitUntilVisible returns once the new snapshots of tenant, whose epoch can be held, include positions.
func (s *Service) waitUntilVisible(ctx context.Context, tenant string, positions ...model.LogPosition) error {
	const timeout, pollInterval = 10 * time.Second, 50 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	isHidden := func(position model.LogPosition) bool {
		return s.options.Catalog.State().GetVisibleEpoch(tenant).Cuts.GetIndex(position.Shard) < position.Index
	}
	for slices.ContainsFunc(positions, isHidden) {
		if admission.Sleep(ctx, pollInterval) != nil {
			return model.Errorf(model.CodeUnavailable, "the change is stored, but new snapshots of tenant=%q "+
				"lack it after timeout=%s, because a shard has not reported", tenant, timeout)
		}
	}
	return s.options.Catalog.WaitForCommits(ctx, positions)
}
