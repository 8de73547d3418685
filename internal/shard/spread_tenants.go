package shard

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
)

// The catalog must learn that a tenant spreads batches no later than with the first cut that includes one. Any replica
// can tell it, because the headers state that, and a flush does not raise the cut past such a batch.

const cutPollInterval = 20 * time.Millisecond

func (m *Manager) getNewestCut(shard model.ShardID) uint64 {
	if epoch := m.options.Catalog.State().GetNewestEpoch(); epoch != nil {
		return epoch.Cuts.GetIndex(shard)
	}
	return 0
}

// ListSpreadTenants returns the tenants that have an applied spread batch beyond the newest epoch.
func (m *Manager) ListSpreadTenants() []string {
	var tenants []string
	for _, r := range m.listReplicas() {
		cut := m.getNewestCut(r.shard)
		r.mutex.Lock()
		maps.DeleteFunc(r.spreadIndexes, func(_ string, index uint64) bool { return index <= cut })
		tenants = slices.AppendSeq(tenants, maps.Keys(r.spreadIndexes))
		r.mutex.Unlock()
	}
	slices.Sort(tenants)
	return slices.Compact(tenants)
}

// waitForSpreadCut returns nil once the newest epoch includes the spread batches among headers.
func (r *replica) waitForSpreadCut(ctx context.Context, headers []*Header) error {
	for _, header := range slices.Backward(headers) {
		if header.IsShared {
			return r.manager.waitForCut(ctx, model.LogPosition{Shard: r.shard, Index: header.Index})
		}
	}
	return nil
}

func (m *Manager) waitForCut(ctx context.Context, position model.LogPosition) error {
	for m.getNewestCut(position.Shard) < position.Index {
		if err := admission.Sleep(ctx, cutPollInterval); err != nil {
			return err
		}
	}
	return nil
}

// waitForHeldEpochs waits briefly for the end of the delay that follows the first spread batch of a tenant.
func (m *Manager) waitForHeldEpochs(ctx context.Context) {
	const timeout = 5 * time.Second
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for m.options.Catalog.State().HasHeldEpochs() {
		if admission.Sleep(ctx, cutPollInterval) != nil {
			return
		}
	}
}
