package shard

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/model"
)

// The catalog must learn that a tenant spreads batches no later than with the first cut that includes one. Any replica
// can tell it, because the headers state that, and a flush does not raise the cut past such a batch.

// ReportFence is the part of control.Client that orders the batches of a tenant across shards.
type ReportFence interface {
	CheckSpread(tenant string, shard model.ShardID, leadership control.Leadership) error
	WaitForReport(
		ctx context.Context, tenant string, isSpread bool, position model.LogPosition, leadership control.Leadership,
	) error
}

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

// hasSpreadBatchLocked reports whether the newest epoch can lack a spread batch of tenant in this shard.
func (r *replica) hasSpreadBatchLocked(tenant string) bool {
	return r.spreadIndexes[tenant] > r.manager.getNewestCut(r.shard)
}

// waitForSpreadCut returns nil once the newest epoch includes the batches among headers whose tenants spread. A flush
// that commits before a seal with older reports would otherwise add a later batch without an earlier one.
func (r *replica) waitForSpreadCut(ctx context.Context, headers []*Header) error {
	state := r.manager.options.Catalog.State()
	for _, header := range slices.Backward(headers) {
		if header.IsShared || header.Command == nil && state.HasSpreadSender(header.Stream.Tenant) {
			return r.manager.waitForCut(ctx, model.LogPosition{Shard: r.shard, Index: header.Index})
		}
	}
	return nil
}

// WaitForReport returns nil once the node that has receipt can acknowledge its batch. No snapshot can then include a
// later spread batch of tenant without it.
func (m *Manager) WaitForReport(ctx context.Context, tenant string, receipt Receipt) error {
	if m.options.Fence == nil || receipt.leadership.StartedAt.IsZero() {
		return nil
	}
	return m.options.Fence.WaitForReport(ctx, tenant, receipt.isSpread, receipt.Position, receipt.leadership)
}

// waitUntilSpreadIsHeld keeps the retries of a spread batch that cannot be acknowledged from storing it each time. It
// outlasts an election of the catalog.
func (r *replica) waitUntilSpreadIsHeld(ctx context.Context, batch *Batch) error {
	fence, header := r.manager.options.Fence, batch.entry.header
	if fence == nil || !header.IsShared {
		return nil
	}
	for deadline := time.Now().Add(2 * r.manager.gapTimeout); ; {
		r.mutex.Lock()
		leader := r.leader
		r.mutex.Unlock()
		if leader == nil {
			return r.newNotLeaderError()
		}
		err := fence.CheckSpread(header.Stream.Tenant, r.shard, leader.leadership)
		if err == nil || !time.Now().Before(deadline) {
			return err
		}
		if batch.BeforeWait != nil {
			batch.BeforeWait()
		}
		if err := admission.Sleep(ctx, cutPollInterval); err != nil {
			return err
		}
	}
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
