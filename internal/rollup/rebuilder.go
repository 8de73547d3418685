package rollup

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/segment"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

const (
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

// rebuilder fills the gaps of a node's replicas.
type rebuilder struct {
	*replicaSet
	reader      *Reader
	checkpoints *checkpointer
	downloads   *downloader

	rebuildMutex  sync.Mutex // Held during a round. It guards nextPeerCheck.
	nextPeerCheck time.Time

	repairedAttachCount atomic.Uint64 // The attachCount before the last repairRecentGaps that had nothing to copy.

	downloadTurn *semaphore.Weighted // Held during downloadInBackground.
	// rebuildTurn is held during each step, because a replica has only one placeholder.
	rebuildTurn *admission.Semaphore
	// cancelSlowStep cancels the last step below admission.Investigation, for which no read may wait.
	cancelSlowStep  atomic.Pointer[context.CancelFunc]
	fillingCount    atomic.Int64 // Of the reads and repairs that hold or await rebuildTurn.
	lastFillFailure fillFailure  // rebuildTurn guards it.
	// lifetime bounds the steps that outlast their reads. endLifetime cancels it.
	lifetime    context.Context
	endLifetime context.CancelFunc

	demandMutex sync.Mutex
	demands     map[string]segment.TimeSet // By tenant: the times whose gaps are rebuilt at any age.
}

func (b *rebuilder) addDemand(tenant string, times segment.TimeSet) {
	b.demandMutex.Lock()
	defer b.demandMutex.Unlock()
	const maxRangeCount = 256
	if len(b.demands[tenant]) >= maxRangeCount {
		delete(b.demands, tenant)
	}
	b.demands[tenant] = b.demands[tenant].Union(times.Align(summary.FiveMinuteNanos))
}

// getDueTimes returns the times in which the gaps of tenant are rebuilt from rows.
func (b *rebuilder) getDueTimes(tenant string) segment.TimeSet {
	startNanos := b.options.Catalog.State().GetNewestEpoch().SealedAt - eagerRebuildNanos
	recent := summary.AlignTimes(model.TimeRange{Start: startNanos, End: summary.ValidTimes.End}, summary.HourNanos)
	b.demandMutex.Lock()
	defer b.demandMutex.Unlock()
	return b.demands[tenant].Union(segment.TimeSet{recent})
}

func (b *rebuilder) rebuildInBackground(ctx context.Context) error {
	start := time.Now()
	err := b.rebuildGaps(ctx, false)
	// The pause lets the gaps of a sender that keeps causing them accumulate.
	return cmp.Or(err, admission.Sleep(ctx, min(time.Since(start), rebuildInterval)))
}

// rebuildGaps runs one round, from the finest layers to the coarsest. isExhaustive lifts maxStageTime, and does not
// wait for preferred replicas.
func (b *rebuilder) rebuildGaps(ctx context.Context, isExhaustive bool) (err error) {
	b.rebuildMutex.Lock()
	defer b.rebuildMutex.Unlock()
	planner := rebuildPlanner{rebuilder: b, isExhaustive: isExhaustive}
	current := b.placement.getAssignment()
	planner.group = slices.DeleteFunc(b.listCurrentReplicas(), func(r *replica) bool {
		return len(r.getNewestView().gaps) == 0 || current.findRank(r.partition, b.self.ID) >= replicaCount
	})
	if len(planner.group) == 0 || !isExhaustive && time.Now().Before(b.nextPeerCheck) && !planner.hasJobs() {
		return nil
	}
	planner.peers, b.nextPeerCheck = b.listPeerReplicas(ctx, planner.group), time.Now().Add(peerCheckInterval)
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
		if job.usesRows && !p.isExhaustive && (p.isLagAbove(maxRebuildLag) || p.awaitsDownload(job)) {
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

func (b *rebuilder) runBackgroundStep(ctx context.Context, job *rebuildJob) error {
	if err := b.rebuildTurn.Acquire(ctx, "", 1); err != nil {
		return err
	}
	defer b.rebuildTurn.Release("", 1)
	job.times = job.times.Intersect(b.findGapTimes(job)) // Reads can have filled some since the planning.
	if len(job.times) == 0 {
		return nil
	}
	return b.runNextStep(ctx, job, b.selectBackgroundClass)
}

// findGapTimes returns the cells in which a scope of job has a gap in one of its layers.
func (b *rebuilder) findGapTimes(job *rebuildJob) segment.TimeSet {
	var ranges []model.TimeRange
	for _, selectedScope := range job.scopes {
		if r := b.replicas[selectedScope.Partition].Load(); r != nil {
			for layer := range job.layers.All() {
				ranges = append(ranges, r.getNewestView().gaps.GetTimes(job.tenant, selectedScope.Service, layer)...)
			}
		}
	}
	return segment.NewTimeSet(ranges...).Align(job.getStepNanos())
}

// runNextStep rebuilds the newest times of job, and removes them from it unless a read cancels the step. The caller
// holds b.rebuildTurn.
func (b *rebuilder) runNextStep(
	ctx context.Context, job *rebuildJob, selectClass func(*rebuildJob, model.TimeRange) admission.Class,
) error {
	if b.measureSegments().memoryBytes > b.getMemoryShare(segmentPercent) {
		if err := b.checkpoints.writeCheckpoint(ctx); err != nil {
			return err
		}
	}
	times, err := b.selectNewestTimes(ctx, job)
	if err != nil {
		return err
	}
	stepContext, cancel := context.WithCancel(ctx)
	defer cancel()
	// As a tenant of its own, an urgent step takes turns with all the investigations that meanwhile scan its rows.
	class, tenant := selectClass(job, times), ""
	if class == admission.Read {
		if job.usesRows { // A copy does not queue behind the queries of its tenant.
			tenant = job.tenant
		}
		b.cancelSlowStep.Store(&cancel)
		if b.fillingCount.Load() > 0 {
			return nil
		}
	}
	stepContext, request := admission.Start(stepContext, class, tenant)
	defer request.Finish()
	times, err = b.rebuildNewestCells(stepContext, job, times)
	if err != nil && stepContext.Err() != nil {
		return ctx.Err()
	}
	job.times = job.times.Subtract(segment.TimeSet{times})
	return err
}

// selectBackgroundClass returns the priority of a step for which no read waits. The rows of whole partitions cost as
// much as their ingest, so they get only idle slots. Other steps are small, and urgent for the newest cells of an
// owner. None has the class admission.Merge, whose memory the merges of a backlog hold without interruption.
func (b *rebuilder) selectBackgroundClass(job *rebuildJob, times model.TimeRange) admission.Class {
	current := b.placement.getAssignment()
	isOwned := func(selectedScope scope) bool { return current.findOwner(selectedScope.Partition).ID == b.self.ID }
	isRecent := times.End > b.options.Catalog.State().GetNewestEpoch().SealedAt-summary.HourNanos
	if isRecent && (!job.usesRows || !job.isPartition) && slices.ContainsFunc(job.scopes, isOwned) {
		return admission.Investigation
	}
	return admission.Read
}
