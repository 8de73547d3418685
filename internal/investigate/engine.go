package investigate

import (
	"cmp"
	"context"
	"slices"

	"github.com/fxamacker/cbor/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/investigate/analysis"
	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/explain"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/investigate/steptimer"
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
	samples          *cache.Cache[readKey, []*callgraph.Span]
	results          *cache.Cache[readKey, cbor.RawMessage] // Of an ownedRead, or of one of its queries.
	selections       *cache.Cache[xxh3.Uint128, querySelection]
	rowCounts        *cache.Cache[rowCountKey, rowsID]
	findings         *cache.Cache[findingsKey, []findingsEntry]
	callGraphs       *cache.Cache[xxh3.Uint128, []*detect.Findings]
	largeTenants     *cache.Cache[tenantSizeKey, model.EpochNumber]
	examinedServices *prometheus.CounterVec
	searchReasons    *prometheus.CounterVec
	searchedSuspects prometheus.Counter
	rateChanges      *cache.Cache[rateChangeKey, rateChange]
	stepLatencies    admission.UsualLatencies // By the method of a remoteStep.
}

// EngineOptions configures an Engine.
type EngineOptions struct {
	Queries *query.Engine
	Rollups *rollup.Reader
	// GetCoverage is coverage.Service.GetOwnCoverage.
	GetCoverage func(
		ctx context.Context, snapshot catalog.Snapshot, services []string, window model.TimeRange,
	) ([]coverage.Coverage, error)
	// ListStalledTraces is that of coverage.Service. Default: GetCoverage for all services, which is a superset.
	ListStalledTraces func(ctx context.Context, snapshot catalog.Snapshot, window model.TimeRange) ([]coverage.Coverage, error)
	// LoadRecord is analysisstore.Store.Load. Without it every request is a search.
	LoadRecord func(ctx context.Context, snapshot catalog.Snapshot) (_ *analysis.Record, isUsable bool, _ error)
	// Hints, if set, lets requests name services for the search of a later tick.
	Hints Hints
	// Transport and ResolveSnapshot let steps run on the owners of the rollups. Without them every step is local.
	Transport       *rpc.Transport
	ResolveSnapshot func(ctx context.Context, tenant, id string) (catalog.Snapshot, error)
	CacheBytes      int64                 // For samples and query results. Default 128 MiB.
	FindingsBytes   int64                 // For the findings of services. Default 128 MiB.
	Registerer      prometheus.Registerer // Optional.
}

// NewEngine returns an Engine and registers its RPC handlers.
func NewEngine(options EngineOptions) (e *Engine) {
	cacheBytes, findingsBytes := cmp.Or(options.CacheBytes, 128<<20), cmp.Or(options.FindingsBytes, 128<<20)
	if options.ListStalledTraces == nil {
		options.ListStalledTraces = func(ctx context.Context, snapshot catalog.Snapshot, window model.TimeRange) ([]coverage.Coverage, error) {
			return e.GetCoverage(ctx, snapshot, nil, window)
		}
	}
	e = &Engine{
		EngineOptions:    options,
		samples:          cache.New[readKey, []*callgraph.Span](cacheBytes - cacheBytes/8 - cacheBytes/32 - cacheBytes/16),
		results:          cache.New[readKey, cbor.RawMessage](cacheBytes / 8),
		selections:       cache.New[xxh3.Uint128, querySelection](cacheBytes / 64),
		rowCounts:        cache.New[rowCountKey, rowsID](cacheBytes / 64),
		findings:         cache.New[findingsKey, []findingsEntry](findingsBytes - findingsBytes/4),
		callGraphs:       cache.New[xxh3.Uint128, []*detect.Findings](findingsBytes / 4),
		largeTenants:     cache.New[tenantSizeKey, model.EpochNumber](64 << 10),
		examinedServices: newExaminedServices(options.Registerer),
		rateChanges:      cache.New[rateChangeKey, rateChange](cacheBytes / 32),
	}
	e.searchReasons = promauto.With(options.Registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "epochstore_investigation_searches_total", Help: "Investigations that were no projection, by reason.",
	}, []string{"reason"})
	e.searchedSuspects = promauto.With(options.Registerer).NewCounter(prometheus.CounterOpts{
		Name: "epochstore_investigation_searched_suspects_total", Help: "Services that a projection has searched by themselves.",
	})
	if e.Transport != nil {
		evidenceStep.register(e)
		evidenceCopyStep.register(e)
		evidencePrefetchStep.register(e)
		suspectStep.register(e)
		newestStep.register(e)
		vectorStep.register(e)
		healthStep.register(e)
		namedStep.register(e)
		screenStep.register(e)
		detailStep.register(e)
		boundsStep.register(e)
		pooledCallsStep.register(e)
		stopStep.register(e)
		callerStep.register(e)
		overviewStep.register(e)
		traceRead.register(e)
		contrastRead.register(e)
		segmentRead.register(e)
		answeredCallsRead.register(e)
		queryRead.register(e)
		callsRead.register(e)
		tenantSizeRead.register(e)
		queueRead.register(e)
		sharedFaultRead.register(e)
		senderStep.register(e)
		senderRead.register(e)
		transitRead.register(e)
		flowStep.register(e)
		tenantCallersRead.register(e)
		breakdownRead.register(e)
		outcomeProbeRead.register(e)
		directoryStep.register(e)
		changeIndexStep.register(e)
		changeRead.register(e)
		directoryRead.register(e)
		versionStep.register(e)
		releaseRead.register(e)
		seriesRead.register(e)
		metricLevelRead.register(e)
		rateStepRead.register(e)
		rareLogRead.register(e)
	}
	return e
}

// reader reads the data of one snapshot.
type reader struct {
	*Engine
	snapshot catalog.Snapshot
}

// Analyze investigates under snapshot: it projects the snapshot's record if that answers request, and otherwise searches.
// It ignores the request's Snapshot and MaxWait, and leaves the result's ID empty.
func (e *Engine) Analyze(ctx context.Context, snapshot catalog.Snapshot, request Request) (*report.Result, error) {
	if err := validateRequest(&request); err != nil {
		return nil, err
	}
	r := reader{e, snapshot}
	result, reason, err := r.projectRequest(ctx, request)
	if reason == "" || err != nil {
		steptimer.SetMethod(ctx, methodProjection)
		return result, err
	}
	e.searchReasons.WithLabelValues(string(reason)).Inc()
	found, err := r.searchRequest(ctx, request, followUp{})
	if err == nil {
		found, err = r.searchEarlierOnset(ctx, request, found)
	}
	return found.result, err
}

// ListHypotheses searches under snapshot, and returns every hypothesis that has competed, for fitting the parameters.
func (e *Engine) ListHypotheses(ctx context.Context, snapshot catalog.Snapshot, request Request) ([]*explain.Incident, error) {
	if err := validateRequest(&request); err != nil {
		return nil, err
	}
	found, err := reader{e, snapshot}.searchRequest(ctx, request, followUp{})
	return found.incidents, err
}

// searchRequest runs the stages up to three times, and returns the last run. That of a request has a result.
func (r reader) searchRequest(ctx context.Context, request Request, plan followUp) (search, error) {
	ctx, stopReadAhead := withReadAhead(ctx)
	defer stopReadAhead()
	first, err := r.searchCauses(ctx, request, plan)
	if err != nil || first.result != nil || first.continuation != nil {
		return first, err
	}
	if hidden := first.stage.expiry.baselineSignals; hidden != (signalSet{}) {
		second, err := r.searchCauses(ctx, request, followUp{hiddenSignals: hidden, firstScope: first.stage.scope})
		if err != nil || second.result != nil && len(second.result.Causes) > 0 {
			return second, err
		}
	}
	// The absence of a cause says nothing about health, because many steps can drop a symptom.
	measurements, newestEnd, err := first.stage.checkVerdict(ctx)
	if err != nil {
		return first, err
	} else if plan.endNanos = newestEnd; newestEnd != 0 {
		return r.searchRequest(ctx, request, plan)
	}
	steptimer.EndStep(ctx, "bounds")
	first.stage.removeRefutedChanges(measurements)
	last := first
	if next, isUseful := first.stage.planFollowUp(measurements); isUseful {
		if last, err = r.searchCauses(ctx, request, next); err != nil || last.result != nil {
			return last, err
		}
		last.stage.removeRefutedChanges(measurements)
	}
	if last.analysis.Bounds = measurements; !plan.isStanding() {
		last.result, err = last.analysis.BuildResult()
	}
	return last, err
}

// search is the outcome of one run of all stages.
type search struct {
	// result is nil unless the run has found a cause, or the windows have expired.
	result    *report.Result
	analysis  report.Analysis
	incidents []*explain.Incident
	stage     *coverageStage
	// continuation is set if followUp.canContinue has ended the run after its screen.
	continuation *analysis.Content
}

func (r reader) searchCauses(ctx context.Context, request Request, plan followUp) (s search, err error) {
	screen := newScreenStage(r, request)
	screen.followUp = plan
	if err := screen.screenScope(ctx); err != nil {
		return s, err
	} else if screen.expiry.hasNoWindow {
		s.result, err = screen.buildExpiredResult()
		return s, err
	}
	steptimer.EndStep(ctx, "screen")
	s.stage = &coverageStage{screenStage: screen}
	named := &namedStage{scopeReader: screen.scopeReader, gaps: screen.gaps}
	if err := admission.CallAll(ctx, s.stage.loadCoverage, named.findNamedServices); err != nil {
		return s, err
	}
	steptimer.EndStep(ctx, "coverage")
	details := &detectionStage{coverageStage: s.stage, namedServices: named.namedServices}
	if plan.canContinue {
		s.continuation, err = continuationStage{details, plan.previous}.continueRecord(ctx)
		if err != nil || s.continuation != nil {
			return s, err
		}
	}
	endedSymptoms, err := detectSymptoms(ctx, details, named)
	if err != nil {
		return s, err
	}
	steptimer.EndStep(ctx, "detect")
	tracing := &traceStage{screen.scopeReader, screen.gaps}
	callPaths, err := tracing.traceSymptoms(ctx)
	if err != nil {
		return s, err
	}
	callPaths, earlierParts, err := tracing.followMovedOrigins(ctx, callPaths)
	if err != nil {
		return s, err
	}
	endedSymptoms = append(endedSymptoms, earlierParts...)
	explanation := &explanationStage{details, &contrastStage{screen.scopeReader}}
	if s.incidents, err = explanation.locateIncidents(ctx, callPaths); err != nil {
		return s, err
	}
	steptimer.EndStep(ctx, "localize")
	diagnoses, err := explanation.explainIncidents(ctx, s.incidents)
	if err != nil {
		return s, err
	}
	diagnoses = slices.DeleteFunc(diagnoses, func(diagnosis *attribution.Diagnosis) bool {
		symptom := diagnosis.GetSymptom() // Raw records still have the hidden signals, and without spans the scope is wider.
		return plan.hiddenSignals[symptom.Signal] || plan.firstScope != nil && plan.firstScope.Services[symptom.Service] == nil
	})
	if err := (&onsetStage{details}).dateReport(ctx, diagnoses, endedSymptoms); err != nil {
		return s, err
	}
	steptimer.EndStep(ctx, "explain")
	defer steptimer.EndStep(ctx, "evidence")
	s.analysis, err = (&reportStage{s.stage}).buildAnalysis(ctx, diagnoses, endedSymptoms)
	if s.analysis.NamedServices = named.namedServices; err != nil || len(diagnoses) == 0 {
		return s, err
	}
	result, err := s.analysis.BuildResult()
	if err == nil && len(result.Causes) > 0 {
		s.result = result
		s.stage.sendHints(s.analysis.Plans)
	}
	return s, err
}
