package mover

import (
	"cmp"
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/pacing"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/tier"
	"github.com/epochstore/epochstore/internal/tier/bucket"
	"github.com/epochstore/epochstore/internal/tier/disk"
	"github.com/epochstore/epochstore/internal/tier/member"
)

// Options configures a Mover. The longest ages of any node apply. A zero selects the default.
type Options struct {
	HotAge  time.Duration // Event-time age at which a part leaves the hot tier. Default 6 h.
	WarmAge time.Duration // Event-time age at which a part leaves the warm tier. Default 14 days.
	// MergeDelay is how long flushed parts accumulate before they are merged. The default is half of HotAge,
	// within 2 s to 1 min.
	MergeDelay               time.Duration
	TargetPartBytes          int64         // Size at which a rewrite ends an output. Default 128 MiB. MemoryBytes can lower it.
	RewriteConcurrency       int           // Merges at once on this node. Default: see getMergeSlotCount.
	MemoryBytes              int64         // The memory budget of this node.
	RebalanceBytesPerSecond  int64         // Cluster-wide, for drains, refills and rebalancing. Default 64 MiB/s.
	ScrubBytesPerSecond      int64         // Per node. Default 8 MiB/s.
	MaxScrubDuration         time.Duration // Of one pass over a node's copies. Default 3 days.
	ScrubInterval            time.Duration // Pause between passes over a node's copies. Default 1 min.
	ObjectScrubInterval      time.Duration // Period in which each object is looked up once. Default 30 days.
	StartVerificationTimeout time.Duration // Limit on the time that Reconcile spends on checksums. Default 2 s.
	PollInterval             time.Duration // Period of planning and of garbage deletion. Default 500 ms.
	// CompactStallTimeout ends a compaction without progress. Default compactStallPolls times PollInterval.
	CompactStallTimeout time.Duration
	// RefillDelay is how long a node is down before the files of its parts with an object are replaced. Default 30 min.
	RefillDelay time.Duration
	// ObjectScrubBytesPerSecond limits the mean rate at which a node reads whole objects to verify them. Default 2 MiB/s.
	ObjectScrubBytesPerSecond int64
	// ColdWriteDuration is how long a merge task writes its outputs directly to the object store. Default 1 min.
	ColdWriteDuration time.Duration
	// UploadTimeout is how long a merge waits for the object of a small output that files can hold too. Default 10 s.
	UploadTimeout time.Duration
	// ObjectScrubPath, if set, is the file that keeps this node's progress in the scrub of objects across restarts.
	ObjectScrubPath string
	ColdHorizonPath string // Optional. See coldHorizon.
	// WriteBackup, if set, is called on the planner every BackupInterval (default 30 s). An object is then deleted only
	// after two successful calls in a row that began after its Garbage.ObsoleteAt, so the newest backup never lists a
	// deleted object.
	WriteBackup    func(context.Context) error
	BackupInterval time.Duration
	// IsObjectRetained, if set, postpones the deletion of an object. It is called only after a successful WriteBackup.
	IsObjectRetained func(model.CopyID) bool
	// GetTime returns the wall time for tier ages. Default time.Now.
	GetTime func() time.Time
}

// Mover runs on every node. One node, the planner, derives jobs from the catalog and assigns them; all nodes execute
// jobs and maintain their own disks. The catalog validates each result, so two planners at once only waste work.
type Mover struct {
	*member.Node
	store          *tier.Store
	bucket         *bucket.Bucket
	disk           *disk.Directory
	metrics        *metrics
	options        Options
	hasBucket      bool
	planner        *planner
	deferrals      deferralTracker
	objectScrubber *objectScrubber
	coldHorizon    *coldHorizon
	// pacingTaskBytes is getTaskBytes without limitToBudget, so that a small budget does not slow ingest sooner.
	pacingTaskBytes int64

	mergeSlots      *semaphore.Weighted
	coldMergeSlots  *semaphore.Weighted           // For the merges that must not occupy mergeSlots: cold, or by series.
	movingParts     sync.Map                      // The PartIDs of the moves that this node is executing.
	peerAges        sync.Map                      // By NodeID, the tierAges of the other nodes. Only the planner has them.
	limits          atomic.Pointer[pacing.Limits] // The last result of fetchLimits.
	unverifiedBytes atomic.Int64                  // Of the files that this node has not verified since its start.
	backupFailure   atomic.Pointer[error]         // Of this node's last backup as the planner.
	backupLeaseTime atomic.Int64                  // Earlier garbage is released. See writeBackup.
	// lastBackupLeaseTime is the lease time at the start of this node's last backup, or zero if that has failed.
	lastBackupLeaseTime atomic.Int64

	omittedParts atomic.Pointer[[]*catalog.Part] // The planner's last result of tier.Store.ListOmittedParts, or nil.

	// firstUnknownCopies has, for each member that is down, an ID from which it knows no copy. Only
	// deleteGarbageObjects uses it.
	firstUnknownCopies map[model.NodeID]model.CopyID

	// Reconcile and then the scrubber of files use these.
	unverifiedCopies []localCopy
	hasFoundDamage   bool
}

// getMergeSlotCount returns one slot per 4 processors, or per 2 with 4 GiB of memory for each, within 1 to 4. A merge
// uses at most one processor, so the second slot is what drains a backlog. See journal/cross-shard-merge.md.
func getMergeSlotCount(processorCount int, memoryBytes int64) int {
	const memoryBytesPerSlot = 4 << 30
	return min(max(processorCount/4, min(processorCount/2, int(memoryBytes/memoryBytesPerSlot)), 1), 4)
}

// New registers the Mover's RPC methods.
func New(store *tier.Store, options Options) *Mover {
	options.HotAge = cmp.Or(options.HotAge, 6*time.Hour)
	options.WarmAge = cmp.Or(options.WarmAge, 14*24*time.Hour)
	options.MergeDelay = cmp.Or(options.MergeDelay, min(max(options.HotAge/2, 2*time.Second), time.Minute))
	options.TargetPartBytes = cmp.Or(options.TargetPartBytes, 128<<20)
	options.RewriteConcurrency = cmp.Or(options.RewriteConcurrency,
		getMergeSlotCount(runtime.GOMAXPROCS(0), options.MemoryBytes))
	options.RebalanceBytesPerSecond = cmp.Or(options.RebalanceBytesPerSecond, 64<<20)
	options.ScrubBytesPerSecond = cmp.Or(options.ScrubBytesPerSecond, 8<<20)
	options.MaxScrubDuration = cmp.Or(options.MaxScrubDuration, defaultMaxScrubDuration)
	options.ScrubInterval = cmp.Or(options.ScrubInterval, time.Minute)
	options.ObjectScrubInterval = cmp.Or(options.ObjectScrubInterval, 30*24*time.Hour)
	options.StartVerificationTimeout = cmp.Or(options.StartVerificationTimeout, 2*time.Second)
	options.PollInterval = cmp.Or(options.PollInterval, 500*time.Millisecond)
	options.CompactStallTimeout = cmp.Or(options.CompactStallTimeout, compactStallPolls*options.PollInterval)
	options.BackupInterval = cmp.Or(options.BackupInterval, 30*time.Second)
	options.ColdWriteDuration = cmp.Or(options.ColdWriteDuration, time.Minute)
	options.UploadTimeout = cmp.Or(options.UploadTimeout, 10*time.Second)
	options.RefillDelay = cmp.Or(options.RefillDelay, 30*time.Minute)
	options.ObjectScrubBytesPerSecond = cmp.Or(options.ObjectScrubBytesPerSecond, 2<<20)
	if options.GetTime == nil {
		options.GetTime = time.Now
	}
	mover := &Mover{
		Node: store.Node, store: store, bucket: store.Bucket, disk: store.Disk, hasBucket: store.Bucket.Client != nil,
		metrics: newMetrics(store.Registerer), options: options, coldHorizon: loadColdHorizon(options.ColdHorizonPath),
		mergeSlots:     semaphore.NewWeighted(int64(options.RewriteConcurrency)),
		coldMergeSlots: semaphore.NewWeighted(int64(options.RewriteConcurrency)),
	}
	mover.deferrals.maxDuration = min(maxDeferralMergeDelays*options.MergeDelay, maxDeferral)
	mover.pacingTaskBytes = mover.getTaskBytes()
	mover.options.TargetPartBytes = limitToBudget(options.TargetPartBytes, options.MemoryBytes)
	mover.planner, mover.objectScrubber = newPlanner(mover), &objectScrubber{Mover: mover}
	rpc.Register(store.Transport, pacingMethod, mover.planner.getLimits)
	rpc.Register(store.Transport, mergeMethod, func(ctx context.Context, task mergeTask) ([]catalog.Part, error) {
		defer store.TrackRewrite(task.Inputs...)()
		return mover.runMergeTask(ctx, task)
	})
	rpc.Register(store.Transport, historyMethod, mover.extractHistory)
	rpc.Register(store.Transport, moveMethod, mover.runMove)
	rpc.Register(store.Transport, compactMethod, mover.planner.compact)
	rpc.Register(store.Transport, tierAgesMethod, func(context.Context, struct{}) (tierAges, error) {
		return mover.getOwnAges(), nil
	})
	return mover
}

// Run plans jobs and maintains this node's disk until ctx is canceled. Call it once the catalog has caught up.
func (m *Mover) Run(ctx context.Context) {
	var group sync.WaitGroup
	group.Go(func() { m.planner.run(ctx) })
	group.Go(func() { m.repeat(ctx, m.options.PollInterval, "delete garbage files", m.deleteGarbageFiles) })
	group.Go(func() { m.repeat(ctx, m.options.PollInterval, "delete garbage objects", m.deleteGarbageObjects) })
	group.Go(func() {
		ctx, request := admission.Start(ctx, admission.Repair, "")
		defer request.Finish()
		m.repeat(ctx, m.options.PollInterval, "restore damaged copies", m.restoreDamagedCopies)
	})
	group.Go(func() { m.repeat(ctx, m.options.ScrubInterval, "delete orphan files", m.DeleteOrphanFiles) })
	group.Go(func() {
		m.verifyRemainingCopies(ctx)
		m.repeat(ctx, m.options.ScrubInterval, "scrub", m.scrubCopies)
	})
	group.Go(func() { m.objectScrubber.run(ctx) })
	group.Go(func() { m.repeat(ctx, 2*m.options.PollInterval, "fetch the ingest limits", m.fetchLimits) })
	group.Go(func() { m.repeat(ctx, m.options.PollInterval, "fetch the tier ages", m.fetchTierAges) })
	group.Go(func() { m.repeat(ctx, m.options.PollInterval, "save the cold horizon", m.coldHorizon.saveFile) })
	group.Go(func() { m.runBackups(ctx) })
	group.Go(func() { m.runAbsenceUpdates(ctx) })
	group.Wait()
}

// repeat calls step with a pause of interval in between, or of maxRetryDelay after consecutive failures.
func (m *Mover) repeat(
	ctx context.Context, interval time.Duration, description string, step func(context.Context) error,
) {
	for delay := interval; admission.Sleep(ctx, delay) == nil; {
		if err := step(ctx); err == nil {
			delay = interval
		} else if ctx.Err() == nil {
			delay = max(interval, min(2*delay, maxRetryDelay))
			m.Logger.Warn("cannot "+description, "error", err)
		}
	}
}
