package mover

import (
	"context"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
)

const (
	backlogMethod  = "tier.merge_backlog"
	backlogTimeout = 5 * time.Second
	// A flushed part belongs to the backlog after backlogMergeDelays times MergeDelay, and at least minBacklogAge.
	backlogMergeDelays = 5
	minBacklogAge      = 30 * time.Second
	// A tenant is throttled if its unmerged bytes are at least the largest tenant's divided by throttledShareDivisor.
	throttledShareDivisor = 4
	// No refusal helps a part whose merge has failed stuckFailureCount times, or that is unreachable.
	stuckFailureCount = 2
)

// listThrottledTenants returns the sorted largest tenants of flushedParts while the backlog exceeds a quarter of a task
// per node.
func (p *pass) listThrottledTenants(flushedParts []*catalog.Part) (tenants []string) {
	flushedParts = slices.DeleteFunc(slices.Clone(flushedParts), func(entry *catalog.Part) bool {
		return p.failures[partKey{id: entry.ID}].count >= stuckFailureCount || !p.isReadable(entry)
	})
	var backlogBytes int64
	for _, entry := range flushedParts {
		if p.leaseTime-entry.CreatedAt > max(backlogMergeDelays*p.options.MergeDelay, minBacklogAge) {
			backlogBytes += entry.SizeBytes
		}
	}
	if backlogBytes <= int64(len(p.placement.Nodes))*p.getTaskBytes()/4 {
		return nil
	}
	bytesByTenant, maxBytes := map[string]int64{}, int64(0)
	for _, entry := range flushedParts {
		for _, segment := range entry.Segments {
			bytesByTenant[segment.Tenant] += segment.RawBytes
			maxBytes = max(maxBytes, bytesByTenant[segment.Tenant])
		}
	}
	for tenant, sizeBytes := range bytesByTenant {
		// The reports of investigations are stored under any load.
		if sizeBytes >= maxBytes/throttledShareDivisor && catalog.GetOwningTenant(tenant) == tenant {
			tenants = append(tenants, tenant)
		}
	}
	slices.Sort(tenants)
	return tenants
}

func (p *planner) getThrottledTenants(context.Context, struct{}) ([]string, error) {
	if tenants := p.throttledTenants.Load(); tenants != nil {
		return *tenants, nil
	}
	return nil, nil
}

// fetchThrottledTenants throttles no tenant while the planner is unreachable.
func (m *Mover) fetchThrottledTenants(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, backlogTimeout)
	defer cancel()
	var tenants []string
	if node := m.Catalog.State().GetNode(m.getPlannerID()); node != nil {
		tenants, _ = rpc.Invoke[struct{}, []string](ctx, m.Transport, node.Peer, rpc.Control, backlogMethod,
			struct{}{})
	}
	m.refusedTenants.Store(&tenants)
	return nil
}

// CheckMergeBacklog returns CodeRateLimited while merges are behind and tenant has a large share of the unmerged rows.
func (m *Mover) CheckMergeBacklog(tenant string) error {
	if tenants := m.refusedTenants.Load(); tenants != nil {
		if _, isRefused := slices.BinarySearch(*tenants, tenant); isRefused {
			return model.Errorf(model.CodeRateLimited,
				"tenant=%q writes faster than the cluster merges: flushed parts have waited for over %s",
				tenant, max(backlogMergeDelays*m.options.MergeDelay, minBacklogAge))
		}
	}
	return nil
}
