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
	readinessMethod  = "rollup.readiness.v1"
	readinessTimeout = 2 * time.Second
	// Each node polls each other one, so it does so often only while it routes reads or awaits a change.
	activePollInterval = time.Second
	idlePollInterval   = 30 * time.Second
)

// readiness tells how well a replica can serve reads. The values ascend, and are sent between nodes.
type readiness uint8

const (
	replicaAbsent     readiness = iota // Or not current, or on a stalled disk.
	replicaIncomplete                  // All its services have a gap within eagerRebuildNanos.
	replicaLagging                     // It is more than maxRebuildLag behind the newest epoch.
	replicaReady
)

// readinessReport is a node's last response to readinessMethod.
type readinessReport struct {
	levels     []readiness // By partition.
	receivedAt time.Time
}

func (s *replicaSet) assessReplica(r *replica) readiness {
	current, isCurrent := r.getPosition()
	if !isCurrent || s.directory.IsStalled() {
		return replicaAbsent
	}
	newest := s.options.Catalog.State().GetNewestEpoch()
	for gap := range s.iteratePartitionGaps(r.getNewestView().gaps) {
		if gap.Times.GetBounds().End > newest.SealedAt-eagerRebuildNanos {
			return replicaIncomplete
		}
	}
	if newest.LeaseTime-current.LeaseTime > maxRebuildLag {
		return replicaLagging
	}
	return replicaReady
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

func (s *replicaSet) handleReadiness(context.Context, struct{}) ([]readiness, error) {
	levels := make([]readiness, PartitionCount)
	for _, r := range s.listReplicas() {
		levels[r.partition] = s.assessReplica(r)
	}
	return levels, nil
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
			levels, err := rpc.Invoke[struct{}, []readiness](
				ctx, s.options.Transport, node.Peer, rpc.Bulk, readinessMethod, struct{}{})
			if err == nil {
				reports[index] = readinessReport{levels, time.Now()}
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
