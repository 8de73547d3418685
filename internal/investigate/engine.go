package investigate

import (
	"cmp"
	"context"

	"github.com/fxamacker/cbor/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/explain"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/rollup"
	"github.com/epochstore/epochstore/internal/rpc"
)

const (
	// maxCauses limits the causes of a result, and maxCandidates the candidates whose mechanism is examined.
	maxCauses     = 20
	maxCandidates = 32
	// detailedCauseCount is the number of causes with evidence for their impact and their other signs.
	detailedCauseCount = 3
)

// Engine computes investigations. It is safe for concurrent use.
type Engine struct {
	EngineOptions
	stepDurations *prometheus.HistogramVec
	samples       *cache.Cache[readKey, []*callgraph.Span]
	results       *cache.Cache[readKey, cbor.RawMessage] // Of an ownedRead, or of one of its queries.
	rowCounts     *cache.Cache[xxh3.Uint128, rowsID]
	calleeHints   *cache.Cache[hintKey, calleeHint]
}

// EngineOptions configures an Engine.
type EngineOptions struct {
	Queries *query.Engine
	Rollups *rollup.Reader
	// GetCoverage is coverage.Service.GetWindowCoverage.
	GetCoverage func(
		ctx context.Context, snapshot catalog.Snapshot, services []string, window model.TimeRange,
	) ([]coverage.Coverage, error)
	// Transport and ResolveSnapshot let steps run on the owners of the rollups. Without them every step is local.
	Transport       *rpc.Transport
	ResolveSnapshot func(ctx context.Context, tenant, id string) (catalog.Snapshot, error)
	CacheBytes      int64                 // For samples and query results. Default 128 MiB.
	Registerer      prometheus.Registerer // Optional.
}

// NewEngine returns an Engine and registers its RPC handlers.
func NewEngine(options EngineOptions) *Engine {
	cacheBytes := cmp.Or(options.CacheBytes, 128<<20)
	e := &Engine{
		EngineOptions: options, stepDurations: newStepDurations(options.Registerer),
		samples:     cache.New[readKey, []*callgraph.Span](cacheBytes - cacheBytes/8 - cacheBytes/64 - cacheBytes/32),
		results:     cache.New[readKey, cbor.RawMessage](cacheBytes / 8),
		rowCounts:   cache.New[xxh3.Uint128, rowsID](cacheBytes / 64),
		calleeHints: cache.New[hintKey, calleeHint](cacheBytes / 32),
	}
	if e.Transport != nil {
		healthStep.register(e)
		screenStep.register(e)
		detailStep.register(e)
		stopStep.register(e)
		callerStep.register(e)
		overviewStep.register(e)
		traceRead.register(e)
		contrastRead.register(e)
		queryRead.register(e)
		callsRead.register(e)
		tenantSizeRead.register(e)
		queueRead.register(e)
	}
	return e
}

// reader reads the data of one snapshot.
type reader struct {
	*Engine
	snapshot catalog.Snapshot
}

// analysis is the state of one investigation on its coordinator.
type analysis struct {
	reader
	request Request
	windows windowPair
	layout  cellLayout // Of scope.Timeline.
	scope   *localize.Scope
	// isFleetWide means that the health of all services was read.
	isFleetWide bool
	// tenantStart, if not zero, is the time of a record of the tenant that precedes all those of the scope.
	tenantStart int64
	// historyStart is the start of the first cell of the screen with a record of the scope.
	historyStart int64
	// namedServices can have the symptom that the request names.
	namedServices []string
	// absentCallees are the names of callees without a record on the timeline, whose sources can have stalled.
	absentCallees []string
	// possiblyStalledServices can lack more than coverage.MaxMissingShare of their traffic.
	possiblyStalledServices []string
	coverage                []coverage.Coverage
	// See report.Analysis.
	notes, omissions []string
	unexplained      []*detect.Symptom
}

// Analyze investigates under snapshot. It ignores the request's Snapshot and MaxWait, and leaves the result's ID empty.
func (e *Engine) Analyze(ctx context.Context, snapshot catalog.Snapshot, request Request) (*report.Result, error) {
	result, _, err := e.AnalyzeWithHypotheses(ctx, snapshot, request)
	return result, err
}

// AnalyzeWithHypotheses is Analyze, but also returns every hypothesis that has competed, for fitting the parameters.
func (e *Engine) AnalyzeWithHypotheses(
	ctx context.Context, snapshot catalog.Snapshot, request Request,
) (*report.Result, []*explain.Incident, error) {
	if err := validateRequest(&request); err != nil {
		return nil, nil, err
	}
	a, timer := &analysis{reader: reader{e, snapshot}, request: request}, e.startSteps()
	if err := a.screenScope(ctx); err != nil {
		return nil, nil, err
	}
	timer.endStep("screen")
	if err := admission.CallAll(ctx, a.loadCoverage, a.findNamedServices); err != nil {
		return nil, nil, err
	}
	timer.endStep("coverage")
	endedSymptoms, err := a.detectSymptoms(ctx)
	if err != nil {
		return nil, nil, err
	}
	timer.endStep("detect")
	callPaths, err := a.traceSymptoms(ctx)
	if err != nil {
		return nil, nil, err
	}
	incidents, err := a.locateIncidents(ctx, callPaths)
	if err != nil {
		return nil, nil, err
	}
	timer.endStep("localize")
	diagnoses, err := a.explainIncidents(ctx, incidents)
	if err != nil {
		return nil, nil, err
	}
	timer.endStep("explain")
	windows := a.getReportedWindows(diagnoses)
	plans, err := a.collectEvidence(ctx, diagnoses, windows)
	if err != nil {
		return nil, nil, err
	}
	timer.endStep("evidence")
	if len(request.Alerts) > 0 {
		a.omissions = append(a.omissions, report.DescribeAlerts(request.Alerts))
	}
	result, err := (&report.Analysis{
		SnapshotID: snapshot.ID, Scope: a.scope, Current: windows.Current, Baseline: windows.Baseline,
		IsOpenEnded: request.Current.IsZero() || request.IsOpenEnded, Coverage: a.coverage, Plans: plans, Unexplained: a.unexplained,
		Ended: endedSymptoms,
		Notes: a.notes, Omissions: a.omissions,
	}).BuildResult()
	return result, incidents, err
}

// collectEvidence runs the evidence queries of diagnoses.
func (a *analysis) collectEvidence(
	ctx context.Context, diagnoses []*attribution.Diagnosis, windows callgraph.Windows,
) ([]*report.CausePlan, error) {
	options := report.PlanOptions{
		Windows: windows, NamedFilters: a.getNamedFilter(),
		CanQueryEvents: a.snapshot.Epoch.ClusterVersion >= model.Version050,
	}
	plans := make([]*report.CausePlan, len(diagnoses))
	for index, diagnosis := range diagnoses {
		plans[index] = report.PlanCause(a.scope, diagnosis, options, index < detailedCauseCount)
	}
	return plans, admission.ForEach(ctx, len(plans), maxCauses, func(ctx context.Context, causeIndex int) error {
		queries := plans[causeIndex].Queries
		requests := make([]query.Request, len(queries))
		for index := range queries {
			requests[index] = queries[index].Request
		}
		rows, err := a.queryOwner(ctx, diagnoses[causeIndex].Service, requests...)
		for index := range rows {
			queries[index].Request, queries[index].Rows = requests[index], rows[index]
		}
		return err
	})
}

// getReportedWindows returns the windows of the request, with those of the first cause in place of any that it omits.
func (a *analysis) getReportedWindows(diagnoses []*attribution.Diagnosis) callgraph.Windows {
	windows := callgraph.Windows{Baseline: a.windows.baseline, Current: a.windows.current}
	if len(diagnoses) > 0 && windows.Baseline.IsEmpty() {
		windows = report.ChooseWindows(a.scope, diagnoses[0], windows.Current, !a.request.Current.IsZero())
	}
	if windows.Baseline.IsEmpty() {
		windows.Baseline = model.TimeRange{
			Start: windows.Current.Start - defaultBaselineNanos, End: windows.Current.Start,
		}
	}
	return windows
}
