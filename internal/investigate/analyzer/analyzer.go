// Package analyzer runs the standing analysis: once a tick, it analyzes the fleet of each active tenant and publishes
// the record that investigations project.
//
// Invariants:
//   - No request waits for a tick. Without a recent record, it is a search.
//   - A tick needs no state but the published record, so any node can run the next one.
//   - No tick waits for the review of a search that it continues.
package analyzer

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/investigate"
	"github.com/epochstore/epochstore/internal/investigate/analysis"
	"github.com/epochstore/epochstore/internal/investigate/analysisstore"
	"github.com/epochstore/epochstore/internal/investigate/steptimer"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// tickTimeout lets a slow tick finish, because all requests become searches once the last record has expired.
	tickTimeout = catalog.MaxAnalysisAge / 2
	// maxPause limits the pause between slow ticks, so that their records do not expire.
	maxPause = 10 * time.Second
	// The newest epoch is polled at minPollInterval from pollLead before a tick is due.
	minPollInterval, pollLead = 50 * time.Millisecond, time.Second
)

// Options configures an Analyzer.
type Options struct {
	Engine *investigate.Engine
	Store  *analysisstore.Store[*analysis.Record]
	Hints  *Hints // Those of Engine.
	// GetSealTime returns the catalog.Epoch.SealedAt of the newest epoch, or 0.
	GetSealTime func() int64
	// GetLoad is admission.Controller.GetClusterLoad.
	GetLoad    func() admission.ClusterLoad
	Logger     *slog.Logger
	Registerer prometheus.Registerer // Optional.
}

// Analyzer is safe for concurrent use.
type Analyzer struct {
	Options
	census *census
	// analyzing, reviewing and prefetching have the tenants for which this node runs that task.
	analyzing, reviewing, prefetching sync.Map
	reviews                           sync.Map // The last *review of each tenant.

	tickDurations, reviewDurations, prefetchDurations, recordSizes prometheus.Histogram
	stepDurations                                                  *prometheus.HistogramVec
	continuations                                                  prometheus.Counter
}

// New registers the RPC handler of the census of tenants.
func New(options Options) *Analyzer {
	factory := promauto.With(options.Registerer)
	describeDuration := func(name, help string) prometheus.HistogramOpts {
		return prometheus.HistogramOpts{Name: name, Help: help, Buckets: prometheus.ExponentialBuckets(0.01, 2, 12)}
	}
	return &Analyzer{
		Options: options, census: newCensus(options.Engine.Rollups, options.Engine.Transport),
		tickDurations: factory.NewHistogram(describeDuration("epochstore_analysis_tick_seconds",
			"Time from the start of a standing analysis to its publication.")),
		stepDurations: factory.NewHistogramVec(describeDuration("epochstore_analysis_step_seconds",
			"Time that a standing analysis spends in each step."), []string{"step"}),
		reviewDurations: factory.NewHistogram(describeDuration("epochstore_analysis_review_seconds",
			"Time of a search beside the ticks, which repeats the one that they continue.")),
		continuations: factory.NewCounter(prometheus.CounterOpts{
			Name: "epochstore_analysis_continuations_total", Help: "Published ticks that needed no search.",
		}),
		prefetchDurations: factory.NewHistogram(describeDuration("epochstore_analysis_prefetch_seconds",
			"Time in which the evidence of a record is read ahead of its projections.")),
		recordSizes: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "epochstore_analysis_record_bytes", Help: "Size of a published record before its compression.",
			Buckets: prometheus.ExponentialBuckets(16<<10, 4, 6),
		}),
	}
}

// Run runs the ticks for which this node has the turn, until ctx ends.
func (a *Analyzer) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { a.census.run(ctx) })
	for lastTick := int64(0); ; {
		sealedAt := a.GetSealTime()
		tick, nextSeal := investigate.GetTick(sealedAt)
		if tick > lastTick {
			lastTick = tick
			for _, tenant := range a.census.listActiveTenants() {
				startExclusive(&tasks, &a.analyzing, tenant, func() { a.runDueTicks(ctx, &tasks, tenant, tick) })
			}
		}
		if admission.Sleep(ctx, max(time.Duration(nextSeal-sealedAt)-pollLead, minPollInterval)) != nil {
			return
		}
	}
}

// startExclusive starts task, unless running has tenant because the previous one has not ended.
func startExclusive(tasks *sync.WaitGroup, running *sync.Map, tenant string, task func()) {
	if _, isRunning := running.LoadOrStore(tenant, true); !isRunning {
		tasks.Go(func() {
			defer running.Delete(tenant)
			task()
		})
	}
}

// runTask runs task with the CPU time that is reserved for the analysis, and logs its failure.
func (a *Analyzer) runTask(ctx context.Context, tenant string, task func(context.Context) error) {
	taskContext, cancel := context.WithTimeout(ctx, tickTimeout)
	defer cancel()
	taskContext, request := admission.Start(taskContext, admission.Analysis, tenant)
	defer request.Finish()
	err := func() (err error) {
		defer admission.RecoverPanic(&err)
		return task(taskContext)
	}()
	// CodeConflict means that another node has published the tick.
	if err != nil && ctx.Err() == nil && !model.HasCode(err, model.CodeConflict) {
		a.Logger.Warn("the standing analysis has failed", "tenant", tenant, "error", err)
	}
}

// runDueTicks runs tick, and then at once the latest that has become due meanwhile.
func (a *Analyzer) runDueTicks(ctx context.Context, tasks *sync.WaitGroup, tenant string, tick int64) {
	for lastTick := int64(0); tick > lastTick && ctx.Err() == nil; tick, _ = investigate.GetTick(a.GetSealTime()) {
		lastTick = tick
		a.runTick(ctx, tasks, tenant, tick)
		a.waitForSeal(ctx)
	}
}

// waitForSeal waits for the next epoch, from which a publication is the previous record of a tick.
func (a *Analyzer) waitForSeal(ctx context.Context) {
	for sealedAt := a.GetSealTime(); a.GetSealTime() == sealedAt && admission.Sleep(ctx, minPollInterval) == nil; {
	}
}

func (a *Analyzer) runTick(ctx context.Context, tasks *sync.WaitGroup, tenant string, tick int64) {
	if !a.Store.WaitForTurn(ctx, tenant, tick) {
		return
	}
	startTime := time.Now()
	// While ingest needs the processors of half of the nodes, a tick prefetches nothing, and a pause follows it.
	defer func() {
		if a.GetLoad().IsStarved() {
			_ = admission.Sleep(ctx, min(time.Since(startTime), maxPause)) // Run checks ctx.
		}
	}()
	a.runTask(ctx, tenant, func(tickContext context.Context) error {
		snapshot, err := a.Engine.ResolveSnapshot(tickContext, tenant, "")
		if err != nil {
			return err
		}
		return a.publishRecord(tickContext, snapshot, func(record, previous *analysis.Record) {
			if !a.GetLoad().IsStarved() {
				prefetch := func() { a.prefetchEvidence(ctx, snapshot, record, previous) }
				startExclusive(tasks, &a.prefetching, tenant, prefetch)
			}
			if record.IsReviewDue() || record.IsContinuation && a.Hints.hasPending(tenant) {
				a.startReview(ctx, tasks, snapshot, record)
			}
		})
	})
}

// publishRecord analyzes snapshot, and calls onAnalyzed before the publication.
func (a *Analyzer) publishRecord(
	ctx context.Context, snapshot catalog.Snapshot, onAnalyzed func(record, previous *analysis.Record),
) error {
	startTime := time.Now()
	ctx, timer := steptimer.Start(ctx)
	previous, _, err := a.Store.LoadPrevious(ctx, snapshot)
	if err != nil { // A lost record must not stop all later ones.
		a.Logger.Warn("the previous analysis is unreadable", "tenant", snapshot.Tenant, "error", err)
	}
	content, err := a.Engine.AnalyzeFleet(ctx, snapshot, a.selectPrevious(snapshot.Tenant, previous))
	if err != nil {
		return fmt.Errorf("after steps=%q: %w", timer.FormatServerTiming(), err)
	} else if content == nil {
		return nil
	}
	if !content.IsContinuation {
		content.IsSearchSlow = time.Since(startTime) >= slowSearchDuration
	}
	data, err := content.Encode()
	if err != nil {
		return err
	}
	onAnalyzed(analysis.NewRecord(content), previous)
	tick, _ := investigate.GetTick(snapshot.Epoch.SealedAt)
	if err := a.Store.Publish(ctx, snapshot, tick, data); err != nil {
		return err
	}
	timer.EndSteps("publish", a.stepDurations)
	a.tickDurations.Observe(time.Since(startTime).Seconds())
	if a.recordSizes.Observe(float64(len(data))); content.IsContinuation {
		a.continuations.Inc()
	}
	return nil
}

func (a *Analyzer) prefetchEvidence(ctx context.Context, snapshot catalog.Snapshot, record, previous *analysis.Record) {
	defer prometheus.NewTimer(a.prefetchDurations).ObserveDuration()
	a.runTask(ctx, snapshot.Tenant, func(ctx context.Context) error {
		return a.Engine.Prefetch(ctx, snapshot, record, previous)
	})
}
