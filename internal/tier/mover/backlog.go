package mover

import (
	"context"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/pacing"
	"github.com/epochstore/epochstore/internal/rpc"
)

const (
	pacingMethod  = "tier.pacing"
	pacingTimeout = 5 * time.Second
	// No refusal helps a part whose merge has failed stuckFailureCount times, or that is unreachable.
	stuckFailureCount = 2
	// Under any backlog, ingest gets the size of one task per node in maxSecondsPerTask: by default 1 MiB/s.
	maxSecondsPerTask = 256
)

// computeLimits tolerates a backlog of a quarter of a task per node.
func (p *pass) computeLimits(flushedParts []*catalog.Part) pacing.Limits {
	taskBytes := int64(len(p.placement.Nodes)) * p.pacingTaskBytes
	return p.estimator.Update(pacing.Sample{
		LeaseTime: p.leaseTime, MergeDelay: p.options.MergeDelay,
		IsDeferring: p.isCatchingUp(), MaxDeferral: p.maxFlushAge,
		ToleratedBytes: taskBytes / 4, MinBytesPerSecond: float64(taskBytes) / maxSecondsPerTask,
		UnmergedParts: slices.DeleteFunc(slices.Clone(flushedParts), func(entry *catalog.Part) bool {
			return p.failures[partKey{id: entry.ID}].count >= stuckFailureCount || !p.isReadable(entry)
		}),
	})
}

// resetLimits discards the measurements of a node that is not the planner, which observes no merges.
func (p *planner) resetLimits() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.estimator = pacing.Estimator{}
	p.plannedLimits.Store(nil)
}

func (p *planner) getLimits(context.Context, struct{}) (pacing.Limits, error) {
	if limits := p.plannedLimits.Load(); limits != nil {
		return *limits, nil
	}
	return pacing.Limits{}, nil
}

// fetchLimits limits no tenant while the planner is unreachable.
func (m *Mover) fetchLimits(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, pacingTimeout)
	defer cancel()
	var limits pacing.Limits
	if node := m.Catalog.State().GetNode(m.getPlannerID()); node != nil {
		limits, _ = rpc.Invoke[struct{}, pacing.Limits](ctx, m.Transport, node.Peer, rpc.Control, pacingMethod, struct{}{})
	}
	m.limits.Store(&limits)
	return nil
}

// GetSustainedRowRate returns the rows per second that merges leave to tenant, or zero for no limit.
func (m *Mover) GetSustainedRowRate(tenant string) int64 {
	if limits := m.limits.Load(); limits != nil {
		return limits.RowsPerSecond[tenant]
	}
	return 0
}
