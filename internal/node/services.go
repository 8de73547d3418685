package node

import (
	"context"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/api/auditapi"
	"github.com/epochstore/epochstore/internal/api/backupapi"
	"github.com/epochstore/epochstore/internal/api/changeapi"
	"github.com/epochstore/epochstore/internal/api/coverageapi"
	"github.com/epochstore/epochstore/internal/api/erasureapi"
	"github.com/epochstore/epochstore/internal/api/incidentapi"
	"github.com/epochstore/epochstore/internal/api/investigateapi"
	"github.com/epochstore/epochstore/internal/api/jaegerapi"
	"github.com/epochstore/epochstore/internal/api/lokiapi"
	"github.com/epochstore/epochstore/internal/api/mcpapi"
	"github.com/epochstore/epochstore/internal/api/otlpapi"
	"github.com/epochstore/epochstore/internal/api/promapi"
	"github.com/epochstore/epochstore/internal/api/queryapi"
	"github.com/epochstore/epochstore/internal/api/redactionapi"
	"github.com/epochstore/epochstore/internal/api/ruleapi"
	"github.com/epochstore/epochstore/internal/api/usageapi"
	"github.com/epochstore/epochstore/internal/archive"
	"github.com/epochstore/epochstore/internal/audit"
	"github.com/epochstore/epochstore/internal/backup"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/erasure"
	"github.com/epochstore/epochstore/internal/health"
	"github.com/epochstore/epochstore/internal/incident"
	"github.com/epochstore/epochstore/internal/ingest"
	"github.com/epochstore/epochstore/internal/investigate"
	"github.com/epochstore/epochstore/internal/investigate/analysisstore"
	"github.com/epochstore/epochstore/internal/investigate/analyzer"
	"github.com/epochstore/epochstore/internal/investigate/resultstore"
	"github.com/epochstore/epochstore/internal/logql"
	"github.com/epochstore/epochstore/internal/lookup"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objstore"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/promquery"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/query/dispatch"
	"github.com/epochstore/epochstore/internal/rollup"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/ruler"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/tier"
	"github.com/epochstore/epochstore/internal/tier/bucket"
	"github.com/epochstore/epochstore/internal/tier/mover"
	"github.com/epochstore/epochstore/internal/ui"
	"github.com/epochstore/epochstore/internal/usage"
)

const (
	flushesPerMemtableBudget = 10
	minFlushBytes            = 64 << 20

	rollupsDirectoryName    = "rollups"
	batchIndexDirectoryName = "batch-index"
	limitsDirectoryName     = "limits"
	rollupDiskDivisor       = 6 // Rollups may take this fraction of the capacity for parts.
	redactionFenceFileName  = "redaction_revisions.json"
	coldHorizonFileName     = "cold-horizon"
	objectScrubFileName     = "object_scrub.json"
)

// services are the data plane of a node.
type services struct {
	store          *tier.Store
	mover          *mover.Mover
	archive        *archive.Archive
	lookups        *lookup.Index
	backups        *backup.Service  // Nil without an object store.
	objectMonitor  objstore.Monitor // Its Client is nil without an object store.
	epochMonitor   health.EpochMonitor
	shards         *shard.Manager
	erasures       *erasure.Service
	ingest         *ingest.Service
	coverage       *coverage.Service
	queries        *query.Engine
	rollups        *rollup.Store
	analyses       *analysisstore.Store[analysisRecord]
	analyzer       *analyzer.Analyzer
	hints          *analyzer.Hints
	investigations *investigate.Service
	promQL         *promquery.Engine
	logQL          *logql.Engine
	ruler          *ruler.Service
	incidents      *incident.Service
	auditStore     *audit.Store
	auditLog       *audit.Log // Nil if disabled.
}

func (n *node) createServices() error {
	if err := n.createStorage(); err != nil {
		return err
	}
	configuration, logger := &n.options.Config, n.options.Logger
	n.shards = shard.NewManager(shard.Options{
		Transport: n.transport, Catalog: n.control, Store: n.store, Logger: logger, Registerer: n.registry,
		FlushInterval: configuration.Cluster.FlushInterval, MemtableBytes: n.getMemoryShare(memtablePercent),
		Fence:           n.control,
		IndexCacheBytes: n.getMemoryShare(batchIndexCachePercent),
		IndexDirectory:  n.directory.getPath(batchIndexDirectoryName),

		SpreadsAtAnyRate: n.options.Thresholds.SpreadsAtAnyRate,
		// A flush repeats the identity and the summary of each series, so fewer and larger ones cost less.
		FlushBytes: max(n.getMemoryShare(memtablePercent)/flushesPerMemtableBudget, minFlushBytes),
	})
	if err := n.createErasures(); err != nil {
		return err
	}
	n.ingest = ingest.NewService(ingest.Options{
		Transport: n.transport, Catalog: n.control.State(), Shards: n.shards, Registerer: n.registry,
		GetTenant: n.getTenant, Clock: n.control.Clock(), Admission: n.admission,
		CheckRegistration: n.control.CheckRegistration,
		ConfirmRedaction:  n.control.ConfirmRedaction,
		Directory:         n.directory.getPath(limitsDirectoryName),
		ReportRefusal:     n.control.ReportRefusal, ReportAcceptance: n.control.ReportAcceptance,
		GetSustainedRowRate: n.mover.GetSustainedRowRate, AcquireErasureMaskers: n.erasures.AcquireRowMaskers,
	})
	n.epochMonitor.GetNewestEpoch = n.control.State().GetNewestEpoch
	rpc.Register(n.transport, failuresMethod, n.getFailures)
	rpc.Register(n.transport, dispatch.ProbeMethod, n.probeObject)
	n.coverage = coverage.NewService(coverage.Options{
		Transport: n.transport, Catalog: n.control, Shards: n.shards, Store: n.store,
		CacheBytes: n.getMemoryShare(coverageCachePercent),
	})
	n.connectBackups()
	n.createAnalysisStore()
	n.queries = query.NewEngine(query.Options{
		Transport: n.transport, Catalog: n.control, Logs: n.shards, Parts: n.store, Registerer: n.registry,
		CacheBytes: n.getMemoryShare(queryCachePercent),
	})
	var derivedBucket rollup.Bucket
	if objects := n.store.Bucket.Client; objects != nil {
		derivedBucket = struct {
			*bucket.Bucket
			*objstore.Client
		}{n.store.Bucket, objects}
	}
	n.lookups = lookup.New(lookup.Options{
		Catalog: n.control, Bucket: derivedBucket, Archive: n.archive, MemoryBytes: n.getMemoryShare(lookupPercent), Logger: logger,
		OpenPart: func(ctx context.Context, entry *catalog.Part) (*part.Reader, error) {
			return n.store.OpenMergeInput(ctx, entry, nil)
		},
	})
	n.rollups = rollup.NewStore(rollup.Options{
		Directory: n.directory.getPath(rollupsDirectoryName), Transport: n.transport, Catalog: n.control,
		Queries: n.queries, Logs: n.shards, Parts: n.store, Bucket: derivedBucket, Logger: logger, Registerer: n.registry,
		MemoryBytes:  n.getMemoryShare(rollupPercent - findingsPercent - analysisCachePercent),
		GetDiskBytes: func() int64 { return n.store.GetDiskUsage().CapacityBytes / rollupDiskDivisor },
	})
	reports := &resultstore.Writer{
		Catalog: n.control.State(), Self: n.transport.Self().ID, Avoided: n.transport.GetAvoidanceList(), Ingest: n.writeDerived,
	}
	n.investigations = investigate.NewService(investigate.ServiceOptions{
		Snapshots: n.control, Write: reports.Write, Clock: n.control.Clock(), Registerer: n.registry,
		Coordinators: n.control, GetLoad: n.admission.GetClusterLoad, NodeName: n.options.Name,
		IsAnalysisOverdue: n.analyses.IsOverdue,
		Engine: investigate.NewEngine(investigate.EngineOptions{
			Queries: n.queries, GetCoverage: n.coverage.GetOwnCoverage, ListStalledTraces: n.coverage.ListStalledTraces,
			Transport: n.transport, ResolveSnapshot: n.control.ResolveSnapshot,
			Rollups: n.rollups.Reader, Registerer: n.registry, CacheBytes: n.getMemoryShare(findingCachePercent),
			FindingsBytes: n.getMemoryShare(findingsPercent), LoadRecord: n.analyses.Load, Hints: n.hints,
		}),
	})
	n.createAnalyzer()
	n.createAudit()
	return n.createAlerting()
}

func (n *node) createStorage() (err error) {
	configuration := &n.options.Config
	var objects *objstore.Client
	var writeBackup func(context.Context) error
	var isObjectRetained func(model.CopyID) bool
	if configuration.ObjectStore.URL != "" {
		objects, err = objstore.New(configuration.ObjectStore)
		if err != nil {
			return err
		}
		n.registry.MustRegister(objects.Requests)
		n.objectMonitor.Client, n.objectMonitor.CheckLocation = objects, n.checkBucket
		n.backups = backup.New(n.control, objects, n.checkBucket)
		writeBackup, isObjectRetained = n.backups.Write, n.backups.IsObjectRetained
	}
	n.store, err = tier.OpenStore(tier.Options{
		Directory: n.directory.getPath(partsDirectoryName), Catalog: n.control,
		Transport: n.transport, Objects: objects, OnDiskRead: n.latencies.RecordRead,
		ListManifestParts: func(ctx context.Context, manifest *catalog.Part) ([]catalog.Part, error) {
			return n.archive.ListParts(ctx, manifest)
		},
		CapacityBytes: int64(configuration.Node.DiskCapacityBytes), CacheBytes: n.getMemoryShare(partCachePercent),
		Registerer: n.registry, Logger: n.options.Logger,
	})
	if err != nil {
		return err
	}
	tiers := configuration.Tiers
	n.mover = mover.New(n.store, mover.Options{
		// A configured age of zero skips the tier, whereas a zero option selects the default.
		HotAge: max(tiers.Hot, 1), WarmAge: max(tiers.Warm, 1),
		WriteBackup: writeBackup, IsObjectRetained: isObjectRetained, GetTime: n.control.Clock().GetTime,
		ObjectScrubInterval: tiers.ObjectScrubInterval, MemoryBytes: n.options.MemoryBytes,
		ObjectScrubPath: n.directory.getPath(objectScrubFileName),
		ColdHorizonPath: n.directory.getPath(coldHorizonFileName),
		MergeDelay:      tiers.MergeDelay, ScrubInterval: tiers.ScrubInterval,
		RebalanceBytesPerSecond: int64(tiers.RebalanceBytesPerSecond), RefillDelay: tiers.RefillDelay,
		ObjectScrubBytesPerSecond: int64(tiers.ObjectScrubBytesPerSecond),
		TargetPartBytes:           n.options.Thresholds.TargetPartBytes,
	})
	n.archive = archive.New(archive.Options{
		Catalog: n.control, Store: n.store, CacheBytes: n.getMemoryShare(manifestCachePercent),
		WriteBackup: writeBackup, WarmAge: tiers.Warm, Logger: n.options.Logger,
		Thresholds: n.options.Thresholds.Archive,
	})
	return nil
}

func (n *node) registerInterfaces(router *api.Router) {
	otlpapi.Register(router, n.ingest)
	coverageapi.Register(router.WithReadKind(catalog.ReadCoverage), n.coverage)
	queryapi.Register(router.WithReadKind(catalog.ReadQuery), n.coverage.GetReadCoverage, n.queries)
	promapi.Register(router.WithReadKind(catalog.ReadPromQL), n.promQL, n.ruler.DescribePendingSeries)
	incidentapi.Register(router, n.incidents)
	ruleapi.Register(router, n.ruler, n.promQL.GetParser())
	lokiapi.Register(router.WithReadKind(catalog.ReadLogQL), n.logQL)
	jaegerapi.Register(router.WithReadKind(catalog.ReadJaeger), n.queries)
	investigateapi.Register(router.WithReadKind(catalog.ReadInvestigation), n.investigations)
	changeapi.Register(router.WithReadKind(catalog.ReadInvestigation), n.ingest, n.investigations.Engine,
		n.coverage.GetReadCoverage)
	usageapi.Register(router, usage.NewMeter(usage.Options{
		GetState: n.control.State, ListListedParts: n.archive.ListParts, OpenPart: n.store.OpenUncachedPart,
	}), n.getTenant)
	backupapi.Register(router.WithAuditedText(), n.control, n.backups)
	redactionapi.Register(router, n.control)
	erasureapi.Register(router, n.erasures, n.control)
	auditapi.Register(router, n.auditStore)
	mcpapi.Register(router)
	ui.Register(router)
}

const bootAcceptancePollInterval = 20 * time.Millisecond

// runServices starts the background work once the local catalog is current, and returns when ctx ends.
func (n *node) runServices(ctx context.Context) {
	for !n.control.IsRegistered() {
		select {
		case <-n.control.Changed():
		case <-ctx.Done():
			return
		}
	}
	ctx, request := n.admission.Start(ctx, admission.Merge, "") // Work of another class starts its own request.
	defer request.Finish()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { n.shards.Run(ctx) })
	tasks.Go(func() { n.ingest.Run(ctx, n.options.Logger) })
	tasks.Go(func() { n.archive.Run(ctx) })
	if n.backups != nil {
		tasks.Go(func() { n.backups.RunFirstStart(ctx, n.control.IsLeader, n.options.Logger) })
		tasks.Go(func() { n.backups.RunSweeps(ctx, n.control.IsLeader, n.options.Logger) })
	}
	tasks.Go(func() { n.erasures.Run(ctx) })
	tasks.Go(func() { n.analyses.Run(ctx) })
	tasks.Go(func() { n.analyzer.Run(ctx) })
	tasks.Go(func() { n.purgeExpiredEntries(ctx) })
	tasks.Go(func() { n.lookups.Run(ctx) })
	tasks.Go(func() { n.epochMonitor.Run(ctx) })
	tasks.Go(func() { n.monitorObjectStore(ctx) })
	tasks.Go(func() { n.rollups.Run(ctx) })
	tasks.Go(func() { n.coverage.RunPrefetch(ctx) })
	tasks.Go(func() { n.ruler.Run(ctx, n.incidents.AnnotateAlerts) })
	tasks.Go(func() { n.incidents.Run(ctx) })
	// The catalog knows only the node ID, so an old copy of this directory would remove the running node's newer files.
	for !n.host.IsBootAccepted() && ctx.Err() == nil {
		_ = admission.Sleep(ctx, bootAcceptancePollInterval) // The loop checks ctx.
	}
	for ctx.Err() == nil {
		err := n.mover.Reconcile(ctx)
		if err == nil {
			n.isReconciled.Store(true)
			n.mover.Run(ctx)
			return
		}
		n.options.Logger.Warn("the part files could not be compared with the catalog", "error", err)
		time.Sleep(reopenDelay)
	}
}

func (n *node) clearCaches() {
	n.store.ClearCaches()
	n.queries.ClearCaches()
	n.lookups.ClearCaches()
	n.rollups.ClearCaches()
	n.investigations.ClearCaches()
	n.coverage.ClearCaches()
	n.analyses.ClearCaches()
}

func (n *node) compact(ctx context.Context) error {
	if err := n.shards.FlushAll(ctx); err != nil {
		return err
	}
	n.moveRestorePoint(ctx)
	if err := n.mover.Compact(ctx); err != nil {
		return err
	}
	n.control.Propagate(ctx, n.control.State().GetIndex())
	const rollupTimeout = 10 * time.Second
	ctx, cancel := context.WithTimeout(ctx, rollupTimeout)
	defer cancel()
	if err := n.rollups.CompleteAll(ctx); err != nil { // No result depends on them.
		n.options.Logger.Info("the rollups will be completed in the background", "cause", err)
	}
	return nil
}
