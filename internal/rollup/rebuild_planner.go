package rollup

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/segment"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/rpc"
)

const (
	gapsMethod = "rollup.gaps.v1"
	// eagerRebuildNanos covers the baselines that an investigation chooses. An older gap of whole partitions is rebuilt
	// from rows only on demand, because all of them together would read the whole object store.
	eagerRebuildNanos = 8 * 24 * summary.HourNanos
	// maxStageTime bounds each stage of a round, so that coarse layers and new gaps do not wait for a long history.
	maxStageTime = 10 * time.Second
	// maxRebuildLag is the lag above which no background step reads rows, because a growing lag causes further gaps.
	maxRebuildLag = 5 * time.Second
	// peerCheckInterval is how often other replicas are asked about gaps that are not due.
	peerCheckInterval = time.Minute
)

// rebuildState is the state of the rebuilding of gaps.
type rebuildState struct {
	rebuildMutex  sync.Mutex // Held during a round. It guards nextPeerCheck.
	nextPeerCheck time.Time

	// rebuildTurn is held during each step, because a replica has only one placeholder.
	rebuildTurn *admission.Semaphore
	// cancelSlowStep cancels the last step below admission.Investigation, for which no read may wait.
	cancelSlowStep atomic.Pointer[context.CancelFunc]
	fillingCount   atomic.Int64 // Of the reads that hold or await rebuildTurn.
	// fillFailures has the last one of each tenant. rebuildTurn guards it.
	fillFailures map[string]fillFailure

	demandMutex sync.Mutex
	demands     map[string]segment.TimeSet // By tenant: the times whose gaps are rebuilt at any age.
}

func (s *Store) addDemand(tenant string, times segment.TimeSet) {
	s.demandMutex.Lock()
	defer s.demandMutex.Unlock()
	const maxRangeCount = 256
	if len(s.demands[tenant]) >= maxRangeCount {
		delete(s.demands, tenant)
	}
	s.demands[tenant] = s.demands[tenant].Union(times.Align(summary.FiveMinuteNanos))
}

// getDueTimes returns the times in which the gaps of tenant are rebuilt from rows.
func (s *Store) getDueTimes(tenant string) segment.TimeSet {
	startNanos := s.options.Catalog.State().GetNewestEpoch().SealedAt - eagerRebuildNanos
	recent := summary.AlignTimes(model.TimeRange{Start: startNanos, End: summary.ValidTimes.End}, summary.HourNanos)
	s.demandMutex.Lock()
	defer s.demandMutex.Unlock()
	return s.demands[tenant].Union(segment.TimeSet{recent})
}

// gapsResponse is the cells that the current replicas of a node lack.
type gapsResponse struct {
	Gaps   map[Partition]segment.Regions `cbor:"1,keyasint"`
	Floors layerFloors                   `cbor:"2,keyasint"`
}

func (s *Store) handleGaps(_ context.Context, partitions []Partition) (gapsResponse, error) {
	gaps := map[Partition]segment.Regions{}
	for _, r := range s.listCurrentReplicas() {
		if slices.Contains(partitions, r.partition) {
			gaps[r.partition] = r.getNewestView().gaps
		}
	}
	return gapsResponse{gaps, *s.floors.Load()}, nil
}

// peerReplica is another node's replica of a partition.
type peerReplica struct {
	node   model.Peer
	gaps   segment.Regions
	floors *layerFloors
	// isPreferred is true if the node ranks above this one. It then rebuilds from rows, and this one copies the result.
	isPreferred bool
}

// listPeerReplicas returns the reachable other replicas of the partitions of replicas.
func (s *Store) listPeerReplicas(ctx context.Context, replicas []*replica) map[Partition][]peerReplica {
	current, byNode := s.placement.getAssignment(), map[model.Peer][]Partition{}
	for _, r := range replicas {
		for _, node := range current.listHealthyNodes(r.partition, rankedNodeCount) {
			if node.ID != s.self.ID {
				byNode[node] = append(byNode[node], r.partition)
			}
		}
	}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	peers := map[Partition][]peerReplica{}
	for node, partitions := range byNode {
		calls.Go(func() {
			// A node that fails to answer is no source.
			response, _ := rpc.Invoke[[]Partition, gapsResponse](ctx, s.options.Transport, node, rpc.Bulk, gapsMethod,
				partitions)
			mutex.Lock()
			defer mutex.Unlock()
			for partition, gaps := range response.Gaps {
				isPreferred := current.findRank(partition, node.ID) < current.findRank(partition, s.self.ID)
				peers[partition] = append(peers[partition], peerReplica{node, gaps, &response.Floors, isPreferred})
			}
		})
	}
	calls.Wait()
	return peers
}

func (s *Store) rebuildInBackground(ctx context.Context) error {
	start := time.Now()
	err := s.rebuildGaps(ctx, false)
	// The pause lets the gaps of a sender that keeps causing them accumulate.
	return cmp.Or(err, admission.Sleep(ctx, min(time.Since(start), rebuildInterval)))
}

// rebuildGaps runs one round, from the finest layers to the coarsest. isExhaustive lifts maxStageTime, and does not
// wait for preferred replicas.
func (s *Store) rebuildGaps(ctx context.Context, isExhaustive bool) (err error) {
	s.rebuildMutex.Lock()
	defer s.rebuildMutex.Unlock()
	planner := rebuildPlanner{Store: s, isExhaustive: isExhaustive}
	current := s.placement.getAssignment()
	planner.group = slices.DeleteFunc(s.listCurrentReplicas(), func(r *replica) bool {
		return len(r.getNewestView().gaps) == 0 || current.findRank(r.partition, s.self.ID) >= replicaCount
	})
	if len(planner.group) == 0 || !isExhaustive && time.Now().Before(s.nextPeerCheck) && !planner.hasJobs() {
		return nil
	}
	planner.peers, s.nextPeerCheck = s.listPeerReplicas(ctx, planner.group), time.Now().Add(peerCheckInterval)
	for _, layers := range rebuildStages {
		err = cmp.Or(err, planner.runStage(ctx, layers))
	}
	return cmp.Or(err, ctx.Err())
}

// runStage runs the steps of the jobs for layers in turn.
func (p *rebuildPlanner) runStage(ctx context.Context, layers segment.Layers) (err error) {
	jobs, deadline := p.planJobs(layers), time.Now().Add(maxStageTime)
	for len(jobs) > 0 && ctx.Err() == nil && (p.isExhaustive || time.Now().Before(deadline)) {
		job := jobs[0]
		jobs, p.nextPeerCheck = jobs[1:], time.Time{}
		if job.usesRows && !p.isExhaustive && p.isLagging() {
			continue
		}
		jobErr := p.runBackgroundStep(ctx, job)
		if jobErr == nil && len(job.times) > 0 {
			jobs = append(jobs, job)
		}
		err = cmp.Or(err, jobErr)
	}
	return err
}

func (s *Store) runBackgroundStep(ctx context.Context, job *rebuildJob) error {
	if err := s.rebuildTurn.Acquire(ctx, "", 1); err != nil {
		return err
	}
	defer s.rebuildTurn.Release("", 1)
	job.times = job.times.Intersect(s.findGapTimes(job)) // Reads can have filled some since the planning.
	if len(job.times) == 0 {
		return nil
	}
	return s.runNextStep(ctx, job, false)
}

// findGapTimes returns the cells in which a scope of job has a gap in one of its layers.
func (s *Store) findGapTimes(job *rebuildJob) segment.TimeSet {
	var ranges []model.TimeRange
	for _, selectedScope := range job.scopes {
		if r := s.replicas[selectedScope.Partition].Load(); r != nil {
			for layer := range job.layers.All() {
				ranges = append(ranges, r.getNewestView().gaps.GetTimes(job.tenant, selectedScope.Service, layer)...)
			}
		}
	}
	return segment.NewTimeSet(ranges...).Align(job.getStepNanos())
}

// runNextStep rebuilds the newest times of job, and removes them from it unless a read cancels the step. The caller
// holds s.rebuildTurn.
func (s *Store) runNextStep(ctx context.Context, job *rebuildJob, isAwaited bool) error {
	if s.measureSegments().memoryBytes > s.getMemoryShare(segmentPercent) {
		if err := s.writeCheckpoint(ctx); err != nil {
			return err
		}
	}
	times, err := s.selectNewestTimes(ctx, job)
	if err != nil {
		return err
	}
	stepContext, cancel := context.WithCancel(ctx)
	defer cancel()
	// As a tenant of its own, an urgent step takes turns with all the investigations that meanwhile scan its rows.
	class, tenant := admission.Investigation, ""
	if !isAwaited {
		class = s.selectBackgroundClass(job, times)
	}
	if class != admission.Investigation {
		tenant = job.tenant
		s.cancelSlowStep.Store(&cancel)
		if s.fillingCount.Load() > 0 {
			return nil
		}
	}
	stepContext, request := admission.Start(stepContext, class, tenant)
	defer request.Finish()
	times, err = s.rebuildNewestCells(stepContext, job, times)
	if err != nil && stepContext.Err() != nil {
		return ctx.Err()
	}
	job.times = job.times.Subtract(segment.TimeSet{times})
	return err
}

// selectBackgroundClass returns the priority of a step for which no read waits. The rows of whole partitions cost as
// much as their ingest, so they get only idle slots. Other steps are small, and urgent for the newest cells of an
// owner.
func (s *Store) selectBackgroundClass(job *rebuildJob, times model.TimeRange) admission.Class {
	current := s.placement.getAssignment()
	isOwned := func(selectedScope scope) bool { return current.findOwner(selectedScope.Partition).ID == s.self.ID }
	isRecent := times.End > s.options.Catalog.State().GetNewestEpoch().SealedAt-summary.HourNanos
	switch {
	case job.usesRows && job.isPartition:
		return admission.Read
	case isRecent && slices.ContainsFunc(job.scopes, isOwned):
		return admission.Investigation
	default:
		return admission.Merge
	}
}

// isLagging reports whether a replica is more than maxRebuildLag behind the newest epoch.
func (s *Store) isLagging() bool {
	newest := s.options.Catalog.State().GetNewestEpoch()
	return slices.ContainsFunc(s.listReplicas(), func(r *replica) bool {
		current, _ := r.getPosition()
		return newest.LeaseTime-current.LeaseTime > maxRebuildLag
	})
}

var rebuildStages = []segment.Layers{
	segment.FinestLayers, segment.SelectLayers(storedTables, summary.MinuteNanos),
	segment.SelectLayers(storedTables, summary.FiveMinuteNanos), segment.SelectLayers(storedTables, summary.HourNanos),
}

type rebuildPlanner struct {
	*Store
	group        []*replica
	peers        map[Partition][]peerReplica
	isExhaustive bool
	demand       *demand // If set, it restricts the jobs, and replaces getDueTimes.
}

// demand is the times for which a read waits.
type demand struct {
	tenant string
	times  segment.TimeSet // Whole minutes.
}

func (p *rebuildPlanner) hasJobs() bool {
	return slices.ContainsFunc(rebuildStages, func(layers segment.Layers) bool { return len(p.planJobs(layers)) > 0 })
}

// planJobs returns the jobs for the gaps in layers, the one with the newest cells first.
func (p *rebuildPlanner) planJobs(layers segment.Layers) []*rebuildJob {
	jobs := map[rebuildSource]*rebuildJob{}
	for _, r := range p.group {
		gaps := r.getNewestView().gaps
		for _, gap := range gaps {
			for _, plannedJob := range p.planGap(r.partition, gaps, gap, layers) {
				if job := jobs[plannedJob.rebuildSource]; job == nil {
					jobs[plannedJob.rebuildSource] = plannedJob
				} else {
					job.scopes, job.times = append(job.scopes, plannedJob.scopes...), job.times.Union(plannedJob.times)
				}
			}
		}
	}
	return slices.SortedFunc(maps.Values(jobs), func(left, right *rebuildJob) int {
		return cmp.Compare(right.times.GetBounds().End, left.times.GetBounds().End)
	})
}

// gapLayer is one layer of a gap.
type gapLayer struct {
	*segment.Region
	layer segment.Layer
}

func (g gapLayer) alignTimes(times segment.TimeSet) segment.TimeSet {
	return times.Align(max(g.layer.GetStepNanos(), summary.MinuteNanos))
}

// findLackingCells returns the cells that the layer source of a replica with gaps and floors cannot provide.
func (g gapLayer) findLackingCells(gaps segment.Regions, floors *layerFloors, source segment.Layer) segment.TimeSet {
	times := gaps.GetTimes(g.Tenant, g.Service, source).Union(getTimesBefore(floors[source]))
	for _, other := range gaps.SelectTenant(g.Tenant) {
		if g.Service == segment.AllServices && other.Layers.Has(source) {
			times = times.Union(other.Times)
		}
	}
	return g.alignTimes(times)
}

// planGap returns one job for each source and set of times, with all layers that have them.
func (p *rebuildPlanner) planGap(
	partition Partition, gaps segment.Regions, gap *segment.Region, layers segment.Layers,
) (jobs []*rebuildJob) {
	for layer := range (gap.Layers & layers).All() {
		p.assignSources(partition, gaps, gapLayer{gap, layer}, func(source rebuildSource, times segment.TimeSet) {
			for _, job := range jobs {
				if job.node == source.node && job.usesRows == source.usesRows && slices.Equal(job.times, times) {
					job.layers |= 1 << layer
					return
				}
			}
			source.tenant, source.layers, source.isPartition = gap.Tenant, 1<<layer, gap.Service == segment.AllServices
			jobs = append(jobs, &rebuildJob{source, []scope{{partition, gap.Service}}, times})
		})
	}
	return jobs
}

// assignSources prefers the next finer layer, then another replica, and then the rows.
func (p *rebuildPlanner) assignSources(
	partition Partition, gaps segment.Regions, gap gapLayer, assign func(rebuildSource, segment.TimeSet),
) {
	floors, isFinest, isLeftToPeer := p.getFloors(gap.Tenant), segment.FinestLayers.Has(gap.layer), false
	remaining := gap.alignTimes(gap.Times).Subtract(gap.findLackingCells(nil, &floors, gap.layer))
	takeTimes := func(source rebuildSource, times segment.TimeSet) {
		if len(times) > 0 {
			remaining = remaining.Subtract(times)
			assign(source, times)
		}
	}
	if !isFinest {
		takeTimes(rebuildSource{}, remaining.Subtract(gap.findLackingCells(gaps, &floors, gap.layer-1)))
	}
	for _, peer := range p.peers[partition] {
		lacking := gap.findLackingCells(peer.gaps, peer.floors, gap.layer)
		takeTimes(rebuildSource{node: peer.node}, remaining.Subtract(lacking))
		isLeftToPeer = isLeftToPeer || peer.isPreferred && !p.isExhaustive
	}
	if !isFinest { // The rest waits for the finer layer, where that is kept.
		remaining = remaining.Intersect(gap.findLackingCells(nil, &floors, gap.layer-1))
	}
	switch {
	case isLeftToPeer || len(remaining) == 0 || p.demand != nil && p.demand.tenant != gap.Tenant:
		return
	case p.demand != nil:
		remaining = remaining.Intersect(p.demand.times)
	case gap.Service == segment.AllServices: // The gaps of one service come from new points, which bounds their cost.
		remaining = remaining.Intersect(p.getDueTimes(gap.Tenant))
	}
	takeTimes(rebuildSource{usesRows: true}, remaining)
}
