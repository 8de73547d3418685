package mover

import (
	"cmp"
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/pacing"
	"github.com/epochstore/epochstore/internal/tier/bucket"
	"github.com/epochstore/epochstore/internal/tier/placer"
)

const (
	maxRetryDelay = 30 * time.Second
	// A complete pass is not repeated within this multiple of its duration, which bounds the cost of a large manifest.
	pausePerPassDuration = 20
	// maxJobsPerNode limits the running jobs of one class. Most of them wait for the object store or for a byteBudget.
	maxJobsPerNode = 32
)

// reason is why a job runs. It is a metric label.
type reason string

const (
	reasonFlushed   reason = "flushed"     // Merge flushed parts across shards.
	reasonSmall     reason = "small_parts" // Merge the small parts of a time window.
	reasonRetention reason = "retention"
	reasonAge       reason = "age"
	reasonRepair    reason = "repair"
	reasonEviction  reason = "eviction"
	reasonDrain     reason = "drain"
	reasonRebalance reason = "rebalance"
	reasonUpload    reason = "upload" // Add the object of a hot or warm part.
	reasonRefill    reason = "refill" // Add a file to a part that has an object.

	reasonMetricHour reason = "metric_hour" // Merge the metrics of an hour by series.
	reasonMetricDay  reason = "metric_day"
	reasonUnarchive  reason = "unarchive" // Return archived metrics to the catalog for those merges.
)

var reasons = []reason{
	reasonFlushed, reasonSmall, reasonRetention, reasonAge, reasonRepair, reasonEviction, reasonDrain, reasonRebalance,
	reasonUpload, reasonRefill, reasonMetricHour, reasonMetricDay, reasonUnarchive,
}

// jobClass groups the jobs that share a concurrency limit.
type jobClass struct {
	reason     reason
	usesBucket bool
	isOverdue  bool // It merges a backlog of flushed parts.
}

// job is a rewrite or a move. A part is in at most one of each at a time.
type job struct {
	jobClass
	inputs   []*catalog.Part
	move     *move        // Nil for a rewrite.
	executor model.NodeID // Of move.
}

func (j *job) getKey(entry *catalog.Part) partKey { return partKey{entry.ID, j.move != nil} }

// partKey is a part as the input of a move or of a rewrite.
type partKey struct {
	id     model.PartID
	isMove bool
}

// failure delays the next job of a part.
type failure struct {
	count     int
	retryTime time.Time
	// countsByNode counts the failed moves of the part by their executor and their targets. It is immutable.
	countsByNode map[model.NodeID]int
}

// countNodes returns f.countsByNode after a job has failed with err.
func (f failure) countNodes(failedJob *job, err error) map[model.NodeID]int {
	if failedJob.move == nil || model.HasCode(err, model.CodeConflict) {
		return f.countsByNode
	}
	counts := map[model.NodeID]int{}
	maps.Copy(counts, f.countsByNode)
	counts[failedJob.executor] = f.countsByNode[failedJob.executor] + 1
	for _, target := range failedJob.move.Targets {
		counts[target.Node] = f.countsByNode[target.Node] + 1
	}
	return counts
}

// planner derives jobs from the catalog. Its state is only an optimization: a new planner starts without any.
type planner struct {
	*Mover
	wakeups       chan struct{}
	jobGroup      sync.WaitGroup
	plannedLimits atomic.Pointer[pacing.Limits] // The last result of computeLimits.
	splitMutex    sync.Mutex                    // See splitInTurn.
	workerTurn    *semaphore.Weighted           // Orders the tasks that wait for a worker.
	// examinedManifests has the PartIDs of the manifest files that unarchiveMetrics has read.
	examinedManifests sync.Map

	mutex        sync.Mutex
	running      map[partKey]*job
	runningJobs  map[jobClass]int
	runningBytes map[jobClass]int64
	workerLoads  map[model.NodeID]workerLoad
	failures     map[partKey]failure
	compactions  map[*compaction]struct{}
	lastError    error
	estimator    pacing.Estimator

	rebalanceBudget, uploadBudget transferBudget
	ageBudget, seriesBudget       transferBudget
	loggedBudget                  transferBudget // See planLoggedUploads.
	uploadFailure                 failure        // Counts the consecutive failures of all uploads.
	hasBucketJobFailed            bool           // Of the last job with usesBucket that has ended.
	// downSince has the lease time at which this node has first seen each node down or lost.
	downSince map[model.NodeID]time.Duration
}

func newPlanner(mover *Mover) *planner {
	return &planner{
		Mover:        mover,
		workerTurn:   semaphore.NewWeighted(1),
		downSince:    map[model.NodeID]time.Duration{},
		wakeups:      make(chan struct{}, 1),
		running:      map[partKey]*job{},
		runningJobs:  map[jobClass]int{},
		runningBytes: map[jobClass]int64{},
		workerLoads:  map[model.NodeID]workerLoad{},
		failures:     map[partKey]failure{},
		compactions:  map[*compaction]struct{}{},
	}
}

// getPlannerID returns the lowest ID of the nodes that are up, and neither lost nor degraded, or 0.
func (m *Mover) getPlannerID() (id model.NodeID) {
	for _, node := range m.Catalog.State().ListNodes() {
		if node.Up && !node.Lost && !node.IsDegraded() && (id == 0 || node.ID < id) {
			id = node.ID
		}
	}
	return id
}

func (m *Mover) isPlanner() bool { return m.getPlannerID() == m.NodeID }

func (p *planner) run(ctx context.Context) {
	defer p.jobGroup.Wait()
	var nextCompleteTime time.Time
	for {
		start := time.Now()
		p.recordDownNodes()
		p.observeLoads(ctx)
		if !p.isPlanner() {
			p.metrics.backlogBytes.Reset()
			p.resetLimits()
		} else if start.Before(nextCompleteTime) && !p.hasCompaction() {
			p.runMergePass(ctx)
		} else if isUrgent := p.runCompletePass(ctx); !isUrgent {
			nextCompleteTime = time.Now().Add(pausePerPassDuration * time.Since(start))
		}
		if admission.Sleep(ctx, max(time.Since(start), p.options.PollInterval/20)) != nil {
			return
		}
		select {
		case <-p.wakeups:
		case <-time.After(p.options.PollInterval):
		case <-ctx.Done():
			return
		}
	}
}

func (p *planner) hasCompaction() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.compactions) > 0
}

func (p *planner) wakeUp() {
	select {
	case p.wakeups <- struct{}{}:
	default:
	}
}

// pass is one round of planning over a consistent view of the manifest. It holds planner.mutex.
type pass struct {
	*planner
	ctx             context.Context
	parts           []*catalog.Part // Sorted by ID.
	placement       *placer.Placer
	policy          agePolicy
	leaseTime       time.Duration
	startTime       time.Time
	backlogBytes    map[reason]int64
	maxFlushAge     time.Duration // See computeMaxFlushAge.
	isBucketMissing bool          // See Mover.IsBucketMissing.
	thirdFilePolicy bucket.ThirdFilePolicy
	logReleases     logReleasePolicy // Set by planMoves.
}

// newPassLocked needs parts that were listed under p.mutex. A job leaves p.running only after its commit is in the local
// state, so such a pass cannot plan a finished job again.
func (p *planner) newPassLocked(ctx context.Context, parts []*catalog.Part) *pass {
	state := p.Catalog.State()
	maps.DeleteFunc(p.failures, func(key partKey, _ failure) bool { return state.GetPart(key.id) == nil })
	return &pass{
		planner: p, ctx: ctx, parts: parts, placement: placer.New(ctx, state.ListNodes()),
		policy: p.getAgePolicy(), isBucketMissing: p.IsBucketMissing(), thirdFilePolicy: p.bucket.GetThirdFilePolicy(),
		leaseTime: state.GetLeaseTime(), startTime: time.Now(), backlogBytes: map[reason]int64{},
	}
}

// runMergePass plans only merges, whose inputs are few however large the manifest is.
func (p *planner) runMergePass(ctx context.Context) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.newPassLocked(ctx, p.Catalog.State().ListMergeCandidates()).planMerges()
}

// runCompletePass plans every kind of job. It reports whether a repair or a compaction waits for the next one.
func (p *planner) runCompletePass(ctx context.Context) (isUrgent bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	current := p.newPassLocked(ctx, p.Catalog.State().ListParts(func(*catalog.Part) bool { return true }))
	current.planRetention()
	current.planMerges()
	current.planMoves()
	current.planSeriesMerges()
	current.advanceCompactions()
	for _, reason := range reasons {
		p.metrics.backlogBytes.WithLabelValues(string(reason)).Set(float64(current.backlogBytes[reason]))
	}
	return len(p.compactions) > 0 || p.runningJobs[jobClass{reason: reasonRepair}] > 0
}

// isAvailable reports whether a job of the key's type can start on its part.
func (p *pass) isAvailable(key partKey) bool {
	return p.running[key] == nil && !p.failures[key].retryTime.After(p.startTime)
}

// hasCapacity reports whether another job of a class can start.
func (p *pass) hasCapacity(class jobClass) bool {
	nodeCount := len(p.placement.Nodes)
	bytesPerNode := 2 * p.getTaskBytes()
	if class.reason == reasonFlushed {
		// One task beyond RewriteConcurrency keeps the merge slots in use while a job waits for its last task, its
		// uploads and its commit.
		bytesPerNode = int64(p.options.RewriteConcurrency+1) * p.getTaskBytes()
	}
	return p.runningJobs[class] < maxJobsPerNode*nodeCount && p.runningBytes[class] < bytesPerNode*int64(nodeCount)
}

// getFailureCounts returns failure.countsByNode of the moves of a part.
func (p *pass) getFailureCounts(entry *catalog.Part) map[model.NodeID]int {
	return p.failures[partKey{entry.ID, true}].countsByNode
}

// findReadableNode returns the node with the fewest failed moves among those that are up and hold a copy, or nil.
func (p *pass) findReadableNode(entry *catalog.Part) (best *catalog.Node) {
	failureCounts := p.getFailureCounts(entry)
	for _, location := range entry.Locations {
		node := p.placement.NodesByID[location.Node]
		if node != nil && node.Up && (best == nil || failureCounts[node.ID] < failureCounts[best.ID] ||
			failureCounts[node.ID] == failureCounts[best.ID] &&
				(best.IsDegraded() || !node.IsDegraded() && p.placement.IsBehind(best.ID))) {
			best = node
		}
	}
	return best
}

// startJob runs execute on a new goroutine.
func (p *pass) startJob(newJob *job, execute func(context.Context) error) {
	sizeBytes := sumSizes(newJob.inputs)
	p.runningJobs[newJob.jobClass]++
	p.runningBytes[newJob.jobClass] += sizeBytes
	for _, entry := range newJob.inputs {
		p.running[newJob.getKey(entry)] = newJob
	}
	owner, ctx := p.planner, p.ctx // The goroutine must not retain p.parts.
	p.jobGroup.Go(func() {
		// A job that runs longer than ReservationLifetime cannot commit.
		jobContext, cancel := context.WithTimeout(ctx, catalog.ReservationLifetime)
		defer cancel()
		err := execute(jobContext)
		if err != nil && ctx.Err() == nil {
			owner.metrics.failedJobs.WithLabelValues(string(newJob.reason)).Inc()
			owner.Logger.Warn("a mover job failed", "reason", newJob.reason, "first_part", newJob.inputs[0].ID,
				"part_count", len(newJob.inputs), "error", err)
		}
		owner.finishJob(newJob, sizeBytes, err)
	})
}

func (p *planner) finishJob(finishedJob *job, sizeBytes int64, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.runningJobs[finishedJob.jobClass]--
	p.runningBytes[finishedJob.jobClass] -= sizeBytes
	now := time.Now()
	for _, entry := range finishedJob.inputs {
		key := finishedJob.getKey(entry)
		delete(p.running, key)
		if err == nil {
			delete(p.failures, key)
		} else {
			count := min(p.failures[key].count+1, 16)
			p.failures[key] = failure{
				count: count, retryTime: now.Add(min(p.options.PollInterval<<count, maxRetryDelay)),
				countsByNode: p.failures[key].countNodes(finishedJob, err),
			}
		}
	}
	if finishedJob.usesBucket {
		p.hasBucketJobFailed = err != nil
	}
	if finishedJob.reason == reasonUpload {
		p.recordUploadLocked(err)
	}
	p.lastError = cmp.Or(err, p.lastError)
	p.wakeUp()
}

func sumSizes(parts []*catalog.Part) (sizeBytes int64) {
	for _, entry := range parts {
		sizeBytes += entry.SizeBytes
	}
	return sizeBytes
}

func listPartIDs(parts []*catalog.Part) []model.PartID {
	ids := make([]model.PartID, len(parts))
	for index, entry := range parts {
		ids[index] = entry.ID
	}
	return ids
}
