package rollup

import (
	"context"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/segment"
	"github.com/epochstore/epochstore/internal/rpc"
)

const (
	readinessMethod  = "rollup.readiness.v2"
	readinessTimeout = 2 * time.Second
	// Each node polls each other one, so it does so often only while it routes reads or awaits a change.
	activePollInterval = time.Second
	idlePollInterval   = 30 * time.Second
	// minCompleteTime lets running investigations end on the previous owner. A rebuild completes only the newest view, so
	// under their epochs this replica would scan rows.
	minCompleteTime = 15 * time.Second
)

// readiness tells how well a replica can serve reads. The values ascend, and are sent between nodes.
type readiness uint8

const (
	replicaAbsent     readiness = iota // Or on a stalled disk, or neither current nor resuming.
	replicaIncomplete                  // All its services have a gap within eagerRebuildNanos.
	replicaResuming                    // It has just filled such a gap, or is not yet current after a restart or a long lag.
	replicaLagging                     // It is more than maxRebuildLag behind the newest epoch.
	replicaReady
)

// readinessReport is a node's last response to readinessMethod.
type readinessReport struct {
	Levels []readiness `cbor:"1,keyasint"` // By partition.

	receivedAt time.Time
}

func (s *replicaSet) assessReplica(r *replica) readiness {
	current, isCurrent := r.getPosition()
	newest := s.options.Catalog.State().GetNewestEpoch()
	switch {
	case newest == nil || current.Epoch == 0 || !isCurrent && !r.isAttaching() || s.directory.IsStalled():
		return replicaAbsent
	case s.hasRecentPartitionGap(r.getNewestView().gaps):
		return replicaIncomplete
	case !isCurrent || s.hasRecentPartitionGap(r.getGapsAt(time.Now().Add(-minCompleteTime))):
		return replicaResuming
	case newest.LeaseTime-current.LeaseTime > maxRebuildLag:
		return replicaLagging
	}
	return replicaReady
}

func (s *replicaSet) hasRecentPartitionGap(gaps segment.Regions) bool {
	return s.hasPartitionGapAfter(gaps, s.options.Catalog.State().GetNewestEpoch().SealedAt-eagerRebuildNanos)
}

func (s *replicaSet) hasPartitionGapAfter(gaps segment.Regions, timeNanos int64) bool {
	for gap := range s.iteratePartitionGaps(gaps) {
		if gap.Times.GetBounds().End > timeNanos {
			return true
		}
	}
	return false
}

// iteratePartitionGaps yields each layer of the gaps of all services, as a new region of whole cells above the floors.
func (s *replicaSet) iteratePartitionGaps(gaps segment.Regions) iter.Seq[gapLayer] {
	return func(yield func(gapLayer) bool) {
		for _, gap := range gaps {
			if gap.Service != segment.AllServices {
				continue
			}
			floors := s.getFloors(gap.Tenant)
			for layer := range gap.Layers.All() {
				times := gapLayer{gap, layer}.findRetainedCells(&floors)
				cells := gapLayer{&segment.Region{Tenant: gap.Tenant, Layers: 1 << layer, Times: times}, layer}
				if len(times) > 0 && !yield(cells) {
					return
				}
			}
		}
	}
}

func (s *Store) handleReadiness(context.Context, struct{}) (readinessReport, error) {
	levels := make([]readiness, PartitionCount)
	for _, r := range s.listReplicas() {
		levels[r.partition] = s.assessReplica(r)
	}
	return readinessReport{Levels: levels}, nil
}

func (p *placement) recordRead() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.readAt = time.Now()
}

// selectFreshReports returns the reports that need no poll.
func (p *placement) selectFreshReports(current assignment) map[model.NodeID]readinessReport {
	isChanging := map[model.NodeID]bool{}
	for partition := range Partition(PartitionCount) {
		for _, node := range current.listAssignedNodes(partition) {
			if current.getReadiness(partition, node.ID) != replicaReady {
				isChanging[node.ID] = true
			}
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	reports, hasReads := maps.Clone(current.reports), time.Since(p.readAt) < idlePollInterval
	maps.DeleteFunc(reports, func(node model.NodeID, report readinessReport) bool {
		age := time.Since(report.receivedAt)
		return age > idlePollInterval || age > activePollInterval && (hasReads || isChanging[node])
	})
	return reports
}

func (s *replicaSet) pollReadiness(ctx context.Context) error {
	s.renewReports(ctx, s.placement.selectFreshReports(s.placement.getAssignment()))
	return nil
}

// renewReports polls the nodes that freshReports lacks. A node that is down loses its report, so after its return it
// owns a partition only once it has reported that replica as ready. One that merely fails to answer keeps it.
func (s *replicaSet) renewReports(ctx context.Context, freshReports map[model.NodeID]readinessReport) {
	state := s.options.Catalog.State()
	if state.GetClusterVersion() < model.Version050 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	nodes := slices.DeleteFunc(state.ListNodes(), func(node *catalog.Node) bool {
		return !node.Up || !canHoldReplicas(node)
	})
	var calls sync.WaitGroup
	previousReports, reports := s.placement.getAssignment().reports, make([]readinessReport, len(nodes))
	for index, node := range nodes {
		reports[index] = previousReports[node.ID]
		if _, isFresh := freshReports[node.ID]; isFresh {
			continue
		}
		calls.Go(func() {
			report, err := rpc.Invoke[struct{}, readinessReport](
				ctx, s.options.Transport, node.Peer, rpc.Bulk, readinessMethod, struct{}{})
			if err == nil {
				report.receivedAt = time.Now()
				reports[index] = report
			}
		})
	}
	calls.Wait()
	reportsByNode := map[model.NodeID]readinessReport{}
	for index, node := range nodes {
		reportsByNode[node.ID] = reports[index]
	}
	s.placement.mutex.Lock()
	defer s.placement.mutex.Unlock()
	s.placement.reports = reportsByNode
}
