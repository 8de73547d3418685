package mover

import (
	"context"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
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

// lagReport is the request of pacingMethod.
type lagReport struct {
	Node      model.NodeID
	RollupLag time.Duration
	Load      admission.Load
}

// getLagReport returns the zero value if node has sent none.
func (p *planner) getLagReport(node model.NodeID) lagReport {
	value, _ := p.lagReports.Load(node)
	report, _ := value.(lagReport)
	return report
}

// rollupProgress has the lag of rollups as of their last advance. Rollups that do not advance at all wait for a node or
// a disk, which no refusal helps.
type rollupProgress struct{ leaseTime, lag time.Duration }

func (p *rollupProgress) observeLag(newestLeaseTime, lag time.Duration) {
	if newestLeaseTime-lag > p.leaseTime {
		*p = rollupProgress{leaseTime: newestLeaseTime - lag, lag: lag}
	}
}

// computeLimits tolerates a backlog of a quarter of a task per node.
func (p *pass) computeLimits(flushedParts []*catalog.Part) pacing.Limits {
	taskBytes := int64(len(p.placement.Nodes)) * p.pacingTaskBytes
	return p.estimator.Update(pacing.Sample{
		LeaseTime: p.leaseTime, MergeDelay: p.options.MergeDelay, RollupLag: p.getMedianRollupLag(),
		ToleratedBytes: taskBytes / 4, MinBytesPerSecond: float64(taskBytes) / maxSecondsPerTask,
		UnmergedParts: slices.DeleteFunc(slices.Clone(flushedParts), func(entry *catalog.Part) bool {
			return p.failures[partKey{id: entry.ID}].count >= stuckFailureCount || !p.isReadable(entry)
		}),
	})
}

// getMedianRollupLag ignores a minority of slow nodes, whose partitions have other replicas.
func (p *pass) getMedianRollupLag() time.Duration {
	var lags []time.Duration
	for _, node := range p.placement.Nodes {
		if node.IsEligible(catalog.RoleHot | catalog.RoleWarm) {
			lags = append(lags, p.getLagReport(node.ID).RollupLag)
		}
	}
	if len(lags) == 0 {
		return 0
	}
	slices.Sort(lags)
	return lags[(len(lags)-1)/2]
}

// isClusterBusy reports whether most of the nodes that are up have a high load.
func (p *pass) isClusterBusy() bool {
	upCount, busyCount := 0, 0
	for _, node := range p.placement.Nodes {
		if node.IsEligible(catalog.RoleHot) {
			if upCount++; p.getLagReport(node.ID).Load.IsHigh() {
				busyCount++
			}
		}
	}
	return 2*busyCount > upCount
}

// shouldDeferAgeMoves reports whether a busy cluster awaits a quarter of its nodes. The verification of those moves takes a
// tenth of the network traffic, and evictions keep the disks from filling meanwhile.
func (p *pass) shouldDeferAgeMoves() bool {
	presentNodes := slices.DeleteFunc(slices.Clone(p.placement.Nodes), p.isAwaited)
	return len(p.compactions) == 0 && 4*len(presentNodes) <= 3*len(p.placement.Nodes) && p.isClusterBusy()
}

// resetLimits discards the measurements of a node that is not the planner, which observes no merges.
func (p *planner) resetLimits() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.estimator = pacing.Estimator{}
	p.plannedLimits.Store(nil)
	p.lagReports.Clear()
}

func (p *planner) exchangeLimits(_ context.Context, report lagReport) (pacing.Limits, error) {
	p.lagReports.Store(report.Node, report)
	if limits := p.plannedLimits.Load(); limits != nil {
		return *limits, nil
	}
	return pacing.Limits{}, nil
}

// fetchLimits limits no tenant while the planner is unreachable, or of a release without pacingMethod.
func (m *Mover) fetchLimits(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, pacingTimeout)
	defer cancel()
	if newest := m.Catalog.State().GetNewestEpoch(); newest != nil && m.options.GetRollupLag != nil {
		m.rollupProgress.observeLag(newest.LeaseTime, m.options.GetRollupLag())
	}
	report := lagReport{Node: m.NodeID, RollupLag: m.rollupProgress.lag, Load: admission.GetLoad(ctx)}
	var limits pacing.Limits
	if node := m.Catalog.State().GetNode(m.getPlannerID()); node != nil {
		limits, _ = rpc.Invoke[lagReport, pacing.Limits](ctx, m.Transport, node.Peer, rpc.Control, pacingMethod, report)
	}
	m.limits.Store(&limits)
	admission.SetMergeUrgency(ctx, limits.MergeUrgency)
	return nil
}

// GetSustainedRowRate returns the rows per second that merges and rollups leave to tenant, or zero for no limit.
func (m *Mover) GetSustainedRowRate(tenant string) int64 {
	if limits := m.limits.Load(); limits != nil {
		return limits.RowsPerSecond[tenant]
	}
	return 0
}
