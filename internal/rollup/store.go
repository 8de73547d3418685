package rollup

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objstore"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/rollup/segment"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/shard"
)

// Catalog is the part of control.Client that rollups use.
type Catalog interface {
	BuildPlan(ctx context.Context, epoch *catalog.Epoch, selector catalog.Selector) (catalog.Plan, error)
	State() *catalog.State
	Sync(ctx context.Context) error
	UpdateRollups(ctx context.Context, command catalog.RollupsCommand) error
	WaitForIndex(ctx context.Context, index uint64) error
}

// Bucket is the part of bucket.Bucket and of objstore.Client that rollups use.
type Bucket interface {
	WriteObject(ctx context.Context, key string, data []byte) error
	HasUploadFailed() bool
	ReadRange(ctx context.Context, key string, offset, length int64) ([]byte, error)
	List(ctx context.Context, prefix string, visit func(objstore.Object)) error
	Delete(ctx context.Context, key string) error
}

// LogReader is the part of shard.Manager that rollups use.
type LogReader interface {
	VisitAllRows(ctx context.Context, entries model.LogRange, visit func([]shard.Rows) error) error
}

// Options configures a Store.
type Options struct {
	Directory string
	Transport *rpc.Transport
	Catalog   Catalog
	Queries   *query.Engine
	Logs      LogReader
	Parts     query.PartOpener
	Bucket    Bucket // Optional.

	MemoryBytes  int64        // For all state and caches. Default 1 GiB.
	GetDiskBytes func() int64 // The limit of the files, the manifest and the journal.
	Logger       *slog.Logger
	Registerer   prometheus.Registerer // Optional.
}

// The shares of Options.MemoryBytes, in percent.
const (
	segmentPercent  = 16 // The segments that await a checkpoint.
	viewPercent     = 20 // The deltas of superseded views. Their merges take up to as much again.
	chunkPercent    = 12
	streamPercent   = 12
	indexPercent    = 6
	extentPercent   = 1
	manifestPercent = 3 // Those from the bucket.
	scanPercent     = 3
	partialPercent  = 2 // Those that replicas have requested.
	preparedPercent = 3 // At the full load, about maxResumeLag of the partials of the shards that a node leads.
	// inboxPercent outlasts fetchTimeout. A replica that has lost deliveries needs flushes, and then falls further behind.
	inboxPercent = 6
	// flushPercent holds the partials of two flushes of each led shard. With less, each advance of each node that catches up
	// would summarize them again. It is empty otherwise, and replicas that catch up use little of viewPercent.
	flushPercent = 20
)

const (
	// followInterval is the pause after a failed advance. A memtable keeps its rows for longer than this after their flush.
	followInterval      = time.Second
	placementInterval   = 500 * time.Millisecond
	maintenanceInterval = time.Second
	journalSyncInterval = 3 * time.Second
	rebuildInterval     = 2 * time.Second
)

// Store maintains the replicas of one node, and serves them and its shards' new rows to the others.
type Store struct {
	*Reader
	*replicaSet
	*summarizer
	*deliverer
	*checkpointer
	*follower
	*rebuilder
	uploads   *uploader
	purger    purger
	chunks    chunkCache
	checkTurn *admission.Semaphore // Held during pieceRead.checkCells.
}

// NewStore returns a Store and registers its RPC methods. Reads work before Run, from other nodes or from rows.
func NewStore(options Options) *Store {
	options.MemoryBytes, options.Logger = cmp.Or(options.MemoryBytes, 1<<30), cmp.Or(options.Logger, slog.Default())
	set := &replicaSet{
		options: options, self: options.Transport.Self(), repairRequests: make(chan struct{}, 1),
		placement: &placement{catalog: options.Catalog, avoided: options.Transport.GetAvoidanceList()},
	}
	set.directory = segment.NewDirectory(options.Directory, set.getMemoryShare(indexPercent))
	set.dividedFlushes = cache.New[model.PartID, *catalog.Part](set.getMemoryShare(extentPercent))
	set.floors.Store(newLayerFloors())
	s := &Store{replicaSet: set, Reader: newReader(options.Queries, set.getMemoryShare(scanPercent))}
	s.store, s.chunks = s, newChunkCache(set.getMemoryShare(chunkPercent))
	s.checkTurn = admission.NewSemaphore(admission.SemaphoreOptions{Capacity: 1})
	s.summarizer = &summarizer{
		nodeID: set.self.ID, catalog: options.Catalog, logs: options.Logs, parts: options.Parts,
		logPartials:   cache.New[partialsKey, *dividedPartials](set.getMemoryShare(partialPercent)),
		flushPartials: cache.New[partialsKey, *dividedPartials](set.getMemoryShare(flushPercent)),
		prepared:      cache.New[deliveryKey, preparedRange](set.getMemoryShare(preparedPercent)),
	}
	s.deliverer = &deliverer{replicaSet: set, source: s.summarizer}
	s.checkpointer = &checkpointer{
		replicaSet: set, journal: journal{directory: options.Directory}, manifestWritten: make(chan struct{}, 1),
	}
	s.uploads = &uploader{replicaSet: set, checkpoints: s.checkpointer, turn: semaphore.NewWeighted(1)}
	s.follower = &follower{
		replicaSet: set, checkpoints: s.checkpointer, followRequests: make(chan struct{}, 1),
		inbox: cache.New[deliveryKey, deliveredRange](set.getMemoryShare(inboxPercent)),
	}
	s.rebuilder = &rebuilder{
		replicaSet: set, reader: s.Reader, checkpoints: s.checkpointer,
		downloads: &downloader{
			replicaSet: set, manifests: cache.New[string, *uploadedManifest](set.getMemoryShare(manifestPercent)),
		},
		downloadTurn: semaphore.NewWeighted(1),
		rebuildTurn:  admission.NewSemaphore(admission.SemaphoreOptions{Capacity: 1}),
		demands:      map[string]segment.TimeSet{},
	}
	s.purger.requests, s.purger.purges = make(chan struct{}, 1), map[purgeKey]*purge{}
	s.lifetime, s.endLifetime = context.WithCancel(context.Background())
	s.progress.Store(new(make(chan struct{})))
	s.registerMetrics()
	options.Transport.Handle(partialsMethod, s.handlePartials)
	options.Transport.Handle(deliveryMethod, s.handleDelivery)
	options.Transport.Handle(piecesMethod, s.handlePieces)
	options.Queries.SetCountIndex(s, minIndexedRows)
	rpc.Register(options.Transport, storedTimesMethod, s.handleStoredTimes)
	rpc.Register(options.Transport, extentsMethod, s.handleExtents)
	rpc.Register(options.Transport, readinessMethod, s.handleReadiness)
	rpc.Register(options.Transport, gapsMethod, s.handleGaps)
	rpc.Register(options.Transport, completeMethod, func(ctx context.Context, index uint64) (struct{}, error) {
		return struct{}{}, s.completeReplicas(ctx, index)
	})
	return s
}

// ClearCaches empties the caches of file indexes, of chunks and of scans.
func (s *Store) ClearCaches() {
	s.directory.ClearCache()
	s.chunks.clear()
	s.scans.Clear()
}

// Run maintains the replicas until ctx ends, and then writes a checkpoint. The local catalog must be no older than the
// process.
func (s *Store) Run(ctx context.Context) {
	s.isRunning.Store(true)
	defer s.isRunning.Store(false)
	defer s.journal.close()
	context.AfterFunc(ctx, s.endLifetime)
	s.loadReplicas(ctx)
	if ctx.Err() != nil {
		return // A checkpoint would delete the rest of the journal.
	}
	var tasks sync.WaitGroup
	tasks.Go(func() { s.repeatTask(ctx, "attach", placementInterval, nil, s.updateReplicas) })
	tasks.Go(func() { s.repeatTask(ctx, "follow", followInterval, s.followRequests, s.followEpochs) })
	tasks.Go(func() { s.repeatTask(ctx, "readiness", placementInterval, nil, s.pollReadiness) })
	tasks.Go(func() { s.watchEpochs(ctx) })
	tasks.Go(func() { s.repeatTask(ctx, "maintain", maintenanceInterval, nil, s.maintainReplicas) })
	tasks.Go(func() { s.repeatTask(ctx, "expire", maintenanceInterval, nil, s.expireFlushPartials) })
	tasks.Go(func() { s.repeatTask(ctx, "repair", rebuildInterval, s.repairRequests, s.repairRecentGaps) })
	tasks.Go(func() { s.repeatTask(ctx, "rebuild", rebuildInterval, nil, s.rebuildInBackground) })
	tasks.Go(func() { s.repeatTask(ctx, "sync", journalSyncInterval, nil, s.syncJournal) })
	tasks.Go(func() { s.repeatTask(ctx, "upload", checkpointInterval, s.manifestWritten, s.uploads.uploadCheckpoint) })
	tasks.Go(func() { s.repeatTask(ctx, "download", rebuildInterval, nil, s.downloadInBackground) })
	tasks.Go(func() { s.repeatTask(ctx, "purge", maintenanceInterval, s.purger.requests, s.runPurges) })
	tasks.Wait()
	const checkpointTimeout = 3 * time.Second
	checkpointContext, cancel := context.WithTimeout(context.Background(), checkpointTimeout)
	defer cancel()
	if err := s.writeCheckpoint(checkpointContext); err != nil {
		s.options.Logger.Info("the next start will replay the rollup journal", "cause", err)
	}
}

func (s *Store) repeatTask(
	ctx context.Context, name string, interval time.Duration, requests <-chan struct{},
	task func(context.Context) error,
) {
	const warningInterval = time.Minute
	var warnedAt time.Time
	for ctx.Err() == nil {
		timer := time.NewTimer(interval)
		err := callWithRecovery(ctx, task)
		wakeup := requests
		if err != nil && ctx.Err() == nil {
			wakeup = nil
			s.metrics.failures.WithLabelValues(name).Inc()
			if time.Since(warnedAt) > warningInterval {
				warnedAt = time.Now()
				s.options.Logger.Warn("a rollup task failed, and will be repeated", "task", name, "error", err)
			}
		}
		select {
		case <-timer.C:
		case <-wakeup:
		case <-ctx.Done():
		}
	}
}

// wakeTask ends the current or the next pause of the repeatTask with requests.
func wakeTask(requests chan<- struct{}) {
	select {
	case requests <- struct{}{}:
	default:
	}
}

func callWithRecovery(ctx context.Context, task func(context.Context) error) (err error) {
	defer admission.RecoverPanic(&err)
	return task(ctx)
}

const completeMethod = "rollup.complete.v1"

// CompleteAll makes each healthy node advance to the newest epoch, rebuild the gaps that are due, and write and
// upload a checkpoint.
func (s *Store) CompleteAll(ctx context.Context) error {
	state := s.options.Catalog.State()
	nodes := state.ListNodes()
	return admission.ForEach(ctx, len(nodes), len(nodes), func(ctx context.Context, index int) (err error) {
		if node := nodes[index]; node.Up {
			_, err = rpc.Invoke[uint64, struct{}](ctx, s.options.Transport, node.Peer, rpc.Bulk, completeMethod,
				state.GetIndex())
		}
		return err
	})
}

func (s *Store) completeReplicas(ctx context.Context, catalogIndex uint64) error {
	err := s.options.Catalog.WaitForIndex(ctx, catalogIndex)
	if err != nil || !s.isLoaded.Load() {
		return err
	}
	rebuildAll := func(ctx context.Context) error { return s.rebuildGaps(ctx, true) }
	isBucketWorking := func() bool { return s.options.Bucket != nil && !s.options.Bucket.HasUploadFailed() }
	downloadAll := func(ctx context.Context) error {
		if isBucketWorking() {
			_ = s.downloadInBackground(ctx) // rebuildAll derives what remains from the rows.
		}
		return nil
	}
	uploadAll := func(ctx context.Context) error {
		if isBucketWorking() {
			return s.uploads.uploadCheckpoint(ctx)
		}
		return nil
	}
	for _, step := range []func(context.Context) error{
		s.followEpochs, s.updateReplicas, s.followEpochs, downloadAll, rebuildAll, s.writeCheckpoint, uploadAll,
	} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}
