package incident

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
)

// refreshIndexes stores the index of each tenant that this node owns again before it moves to the cold tier, until ctx
// ends. Every change starts by reading it, and must not depend on the object store.
func (s *Service) refreshIndexes(ctx context.Context) {
	const minInterval, maxInterval = time.Second, 10 * time.Minute
	interval := min(max(s.options.Config.Tiers.Warm/4, minInterval), maxInterval)
	for admission.Sleep(ctx, interval) == nil {
		s.storesMutex.Lock()
		tenants := slices.Collect(maps.Keys(s.stores))
		s.storesMutex.Unlock()
		tenants = append(tenants, s.options.Control.State().ListLocalTenants(catalog.IncidentTenantPrefix)...)
		for _, tenant := range listDistinct(tenants) {
			if !s.isOwner(tenant) {
				continue
			}
			retention := s.options.Control.State().GetRetention().GetPeriod(catalog.IncidentTenantPrefix + tenant)
			if _, err := s.getStore(tenant).commit(ctx, func(_ context.Context, t *transaction) error {
				t.refreshIndex(max(s.options.Config.Tiers.Warm/4, minInterval), retention)
				return nil
			}); err != nil {
				s.options.Logger.Debug("the index of incidents was not refreshed", "tenant", tenant, "error", err)
			}
		}
	}
}

// refreshIndex makes the commit store the index and the active incidents, if the index is older than maxAge and any
// incident is within retention.
func (t *transaction) refreshIndex(maxAge, retention time.Duration) {
	changedAt := time.Unix(0, cmp.Or(t.ChangedAt, t.cursor.Time))
	if t.LastID > 0 && t.now.Sub(time.Unix(0, t.cursor.Time)) >= maxAge && t.now.Sub(changedAt) < retention {
		t.isRefreshed, t.ChangedAt = true, changedAt.UnixNano()
	}
}
