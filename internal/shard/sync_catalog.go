package shard

import (
	"context"

	"github.com/epochstore/epochstore/internal/model"
)

const syncCatalogMethod = "shard.sync_catalog"

// SyncLeaders returns once the leader of each shard has applied the catalog's entries from before the call.
func (m *Manager) SyncLeaders(ctx context.Context) error {
	return m.callAllLeaders(ctx, syncCatalogMethod)
}

func (m *Manager) handleSyncCatalog(ctx context.Context, shard model.ShardID) (struct{}, error) {
	r, err := m.getLeadingReplica(shard)
	if err == nil {
		err = m.options.Catalog.Sync(ctx)
	}
	if err == nil {
		err = r.log.ConfirmLeadership(ctx)
	}
	return struct{}{}, err
}
