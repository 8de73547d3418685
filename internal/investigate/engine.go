package investigate

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/rpc"
)

const (
	defaultCacheBytes = 64 << 20
	// maxLargeSurveys bounds the surveys of all services of a large fleet that one node coordinates at once.
	maxLargeSurveys = 8
	minRawReads     = 3
)

// EngineOptions configures an Engine.
type EngineOptions struct {
	Queries *query.Engine
	// GetCoverage is coverage.Service.GetWindowCoverage.
	GetCoverage func(ctx context.Context, snapshot catalog.Snapshot, services []string, window model.TimeRange) ([]coverage.Coverage, error)
	// Transport and ResolveSnapshot let the steps for a service run on its home node. Without them every step is local.
	Transport       *rpc.Transport
	ResolveSnapshot func(ctx context.Context, tenant, id string) (catalog.Snapshot, error)
	CacheBytes      int64                 // Zero selects 64 MiB.
	Registerer      prometheus.Registerer // Optional.
}

// Engine computes investigations. It is safe for concurrent use.
type Engine struct {
	queries         *query.Engine
	getCoverage     func(context.Context, catalog.Snapshot, []string, model.TimeRange) ([]coverage.Coverage, error)
	transport       *rpc.Transport
	resolveSnapshot func(ctx context.Context, tenant, id string) (catalog.Snapshot, error)
	// largeSurveys has an element for each running survey of a whole large fleet.
	largeSurveys  chan struct{}
	rawReads      chan struct{} // See acquireRawRead.
	results       *cache.Cache[resultKey, any]
	stepDurations *prometheus.HistogramVec
}

// resultKey identifies an intermediate result. The type of task tells which step computed it.
type resultKey struct {
	tenant string
	epoch  model.EpochNumber
	task   any
}

// resultEntryBytes approximates the memory of a resultKey and the fixed part of its result.
const resultEntryBytes = 512

func (r reader) newResultKey(task any) resultKey {
	return resultKey{r.snapshot.Tenant, r.snapshot.Epoch.Number, task}
}

// NewEngine returns an Engine and registers its RPC handlers.
func NewEngine(options EngineOptions) *Engine {
	e := &Engine{
		queries: options.Queries, getCoverage: options.GetCoverage, transport: options.Transport, resolveSnapshot: options.ResolveSnapshot,
		largeSurveys:  make(chan struct{}, maxLargeSurveys),
		rawReads:      make(chan struct{}, max(runtime.GOMAXPROCS(0)/4, minRawReads)),
		results:       cache.New[resultKey, any](cmp.Or(options.CacheBytes, defaultCacheBytes)),
		stepDurations: newStepDurations(options.Registerer),
	}
	if e.transport != nil {
		screenStep.register(e)
		explainStep.register(e)
		evidenceStep.register(e)
		overviewStep.register(e)
	}
	return e
}

// ClearCaches empties the cache of this node.
func (e *Engine) ClearCaches() { e.results.Clear() }

// getCached returns the result of a task, which must be comparable, under the reader's epoch. compute also returns the
// size of the result.
func getCached[Value any](ctx context.Context, r reader, task any, compute func(context.Context) (Value, int64, error)) (Value, error) {
	return getCachedByKey(ctx, r, r.newResultKey(task), compute)
}

// getCachedAcrossEpochs is getCached for a task that includes the number of records that its result depends on.
// A later epoch only adds records, until retention removes them, so equal numbers mean the same records.
func getCachedAcrossEpochs[Value any](ctx context.Context, r reader, task any, compute func(context.Context) (Value, int64, error)) (Value, error) {
	return getCachedByKey(ctx, r, resultKey{tenant: r.snapshot.Tenant, task: task}, compute)
}

func getCachedByKey[Value any](ctx context.Context, r reader, key resultKey, compute func(context.Context) (Value, int64, error)) (Value, error) {
	value, err := r.results.GetOrCompute(ctx, key, func(ctx context.Context) (any, int64, error) {
		computed, sizeBytes, err := compute(ctx)
		return computed, resultEntryBytes + sizeBytes, err
	})
	typed, _ := value.(Value)
	return typed, err
}

// Analyze investigates under snapshot. It ignores the request's Snapshot and MaxWait, and leaves the result's ID empty.
func (e *Engine) Analyze(ctx context.Context, snapshot catalog.Snapshot, request Request) (*Result, error) {
	if err := request.validate(); err != nil {
		return nil, err
	}
	r := reader{e, snapshot}
	compared, notes, err := r.chooseWindows(ctx, request)
	if err != nil {
		return nil, err
	}
	surveyed, err := r.surveyScope(ctx, request.Service, compared)
	if err != nil {
		return nil, err
	}
	if err := r.joinTraces(ctx, surveyed); err != nil {
		return nil, err
	}
	timer := e.startSteps()
	surveyed.connectServices()
	suspects, victims := surveyed.localize()
	timer.endStep("localize")
	diagnoses, err := r.diagnoseSuspects(ctx, surveyed, suspects)
	if err != nil {
		return nil, err
	}
	timer.endStep("explain")
	diagnoses = surveyed.rankDiagnoses(diagnoses)
	causes, err := r.describeCauses(ctx, surveyed, diagnoses)
	if err != nil {
		return nil, err
	}
	timer.endStep("evidence")
	result := &Result{
		Snapshot: snapshot.ID, Service: request.Service, Current: toWindow(compared.Current), Baseline: toWindow(compared.Baseline),
		Causes: causes, Coverage: surveyed.listIncompleteCoverage(), ScopeServiceCount: len(surveyed.services),
		RuledOut: surveyed.listRuledOut(diagnoses, victims), Gaps: slices.Concat(notes, surveyed.listSkippedMetrics(), surveyed.listGaps()),
	}
	if result.Gaps == nil {
		result.Gaps = []string{}
	}
	result.Verdict, result.Summary = surveyed.conclude(result)
	return result, nil
}

func joinNames(names []string) string { return strings.Join(names, "\x00") }

func splitNames(joined string) []string {
	return strings.FieldsFunc(joined, func(character rune) bool { return character == 0 })
}
