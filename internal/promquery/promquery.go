// Package promquery presents stored metrics as Prometheus series and evaluates PromQL on them with Prometheus's engine.
//
// Invariant: a result is a function of the request and the snapshot's rows. It does not depend on the order in which
// blocks arrive, on map iteration order or on the number of processors.
package promquery

import (
	"cmp"
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/query"
)

// Prometheus's defaults.
const (
	defaultLookbackDelta = 5 * time.Minute
	defaultSubqueryStep  = time.Minute
	maxSampleCount       = 50_000_000
	MaxDuration          = 2 * time.Minute // Of a request, and of each evaluation.
)

// maxQueueDelay is the wait of a tenant's requests above which its new ones are refused.
const maxQueueDelay = 5 * time.Second

// queueTimeout bounds the wait of a request that arrived in a burst, before maxQueueDelay applied.
const queueTimeout = 30 * time.Second

const (
	// minTenantCount is the number of tenants that it takes to hold all shared slots.
	minTenantCount = 4
	// maxOwnSlotCount is the number of tenants that can each run one request without a shared slot.
	maxOwnSlotCount = 64
)

// Options configures an Engine. A zero field selects its default.
type Options struct {
	MaxRequestBytes int64 // The memory limit of one read, which also bounds the samples in Prometheus's engine.
	Registerer      prometheus.Registerer
}

// Engine evaluates the PromQL requests of a node. It is safe for concurrent use.
type Engine struct {
	storage   *query.Engine
	promql    *promql.Engine
	parser    parser.Parser
	slots     *admission.Semaphore // Bounds the requests that hold intermediate results.
	conflicts prometheus.Counter

	ownSlotMutex sync.Mutex
	usesOwnSlot  map[string]bool // By tenant.

	minPartitionSize     int // In series.
	minCutIntervalMillis int64
	// maxSelectedSampleCount bounds one selector. Unlike the packed size of its samples, their number is the same in
	// every layout of parts, and can be exceeded before the end of a scan.
	maxSelectedSampleCount int
}

// NewEngine returns an Engine over source. Every node must create one, because it also registers the filter that other
// nodes' requests push down.
func NewEngine(source *query.Engine, options Options) *Engine {
	source.RegisterSelector(selectorName, compileSelector)
	sampleLimit := min(cmp.Or(int(options.MaxRequestBytes/enginePointBytes), maxSampleCount), maxSampleCount)
	tenantSlotCount := int64(max(8, runtime.GOMAXPROCS(0)))
	expressionParser := limitedParser{
		parser.NewParser(parser.Options{EnableExperimentalFunctions: true, EnableBinopFillModifiers: true}),
	}
	return &Engine{
		storage: source, parser: expressionParser, minPartitionSize: 256, usesOwnSlot: map[string]bool{},
		minCutIntervalMillis:   minCutIntervalMillis,
		maxSelectedSampleCount: max(maxSampleCount, int(options.MaxRequestBytes)),
		promql: promql.NewEngine(promql.EngineOpts{
			MaxSamples: sampleLimit, Timeout: MaxDuration, LookbackDelta: defaultLookbackDelta,
			Parser:                   expressionParser,
			NoStepSubqueryIntervalFn: func(int64) int64 { return defaultSubqueryStep.Milliseconds() },
			EnableAtModifier:         true, EnableNegativeOffset: true, UseStartTimestamps: true,
		}),
		slots: admission.NewSemaphore(admission.SemaphoreOptions{
			QueueLimits:    admission.QueueLimits{Resource: "PromQL", MaxStandingDelay: maxQueueDelay, Timeout: queueTimeout},
			Capacity:       minTenantCount * tenantSlotCount,
			GetTenantLimit: func(string) int64 { return tenantSlotCount },
		}),
		conflicts: promauto.With(options.Registerer).NewCounter(prometheus.CounterOpts{
			Name: "epochstore_promql_conflicting_samples_total",
			Help: "Samples that PromQL ignored for another value of the same series and millisecond.",
		}),
	}
}

// GetParser returns the parser of the PromQL dialect that the engine accepts.
func (e *Engine) GetParser() parser.Parser { return e.parser }

// Reader serves one request under one snapshot. Its results are valid until Close.
type Reader struct {
	engine        *Engine
	snapshot      catalog.Snapshot
	overlay       Overlay
	releaseSlot   func()
	conflictCount atomic.Int64
	// See Run.
	hasScanned     atomic.Bool
	compactsChunks bool
	subset         seriesSubset // That which a scan with compaction keeps. The zero value keeps all series.
	// Of the expression under evaluation.
	lookbackMillis   int64
	builtLabelBytes  int
	namedLabels      []string                 // See listNamedLabels.
	counterSelectors map[*labels.Matcher]bool // See findCounterSelectors.
	streams          *streamSet               // Optional. Each scan adds to it.

	memoryMutex  sync.Mutex
	memory       *admission.Account
	chargedBytes int64

	mutex   sync.Mutex
	queries []promql.Query
}

// acquireSlot prefers the tenant's own slot, so that busy tenants cannot make another wait.
func (e *Engine) acquireSlot(ctx context.Context, tenant string) (release func(), err error) {
	e.ownSlotMutex.Lock()
	if e.usesOwnSlot[tenant] || len(e.usesOwnSlot) == maxOwnSlotCount {
		e.ownSlotMutex.Unlock()
		return func() { e.slots.Release(tenant, 1) }, e.slots.Acquire(ctx, tenant, 1)
	}
	defer e.ownSlotMutex.Unlock()
	e.usesOwnSlot[tenant] = true
	return func() {
		e.ownSlotMutex.Lock()
		defer e.ownSlotMutex.Unlock()
		delete(e.usesOwnSlot, tenant)
	}, nil
}

// NewReader waits until the node has capacity for another request.
func (e *Engine) NewReader(ctx context.Context, snapshot catalog.Snapshot) (*Reader, error) {
	releaseSlot, err := e.acquireSlot(ctx, snapshot.Tenant)
	if err != nil {
		return nil, err
	}
	return &Reader{engine: e, snapshot: snapshot, releaseSlot: releaseSlot, memory: admission.NewAccount(ctx)}, nil
}

func (r *Reader) closeQueries() {
	for _, preparedQuery := range r.queries {
		preparedQuery.Close()
	}
	r.queries = nil
}

// Close releases the reader's memory.
func (r *Reader) Close() {
	r.closeQueries()
	r.engine.conflicts.Add(float64(r.GetConflictCount()))
	r.memory.Close()
	r.releaseSlot()
}

// GetConflictCount returns how many samples were ignored for another value of the same series and millisecond.
func (r *Reader) GetConflictCount() int64 { return r.conflictCount.Load() }

// queryable implements storage.Queryable and storage.Querier for the PromQL engine, which never lists labels.
type queryable struct {
	storage.LabelQuerier

	reader *Reader
	// loaded has the series of the selectors that need no scan, by their first matcher.
	loaded map[*labels.Matcher][]storage.Series

	// Of the running query.
	ctx       context.Context
	selectors selectorsByMatcher
}

// selectorsByMatcher has selectors by their first matcher.
type selectorsByMatcher map[*labels.Matcher]*parser.VectorSelector

func indexSelectors(preparedQuery promql.Query) selectorsByMatcher {
	selectors := selectorsByMatcher{}
	parser.Inspect(preparedQuery.Statement().(*parser.EvalStmt).Expr, func(node parser.Node, _ []parser.Node) error {
		if selector, isSelector := node.(*parser.VectorSelector); isSelector && len(selector.LabelMatchers) > 0 {
			selectors[selector.LabelMatchers[0]] = selector
		}
		return nil
	})
	return selectors
}

func (q *queryable) Querier(_, _ int64) (storage.Querier, error) { return q, nil }

func (q *queryable) Close() error { return nil }

func (q *queryable) Select(
	ctx context.Context, isSorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher,
) storage.SeriesSet {
	ctx = cmp.Or(q.ctx, ctx) // Other goroutines must not call a yieldingContext.
	set := &seriesSet{index: -1, selector: engineSelector{ctx: ctx, reader: q.reader, hints: *hints}}
	var isLoaded bool
	if len(matchers) > 0 {
		set.series, isLoaded = q.loaded[matchers[0]]
		set.selector.node = q.selectors[matchers[0]]
	}
	if isLoaded && matchers[0].Name == evaluatedLabel {
		set.load = func() { set.selector.node.Offset = 0 } // The engine reads it next. A result is already shifted.
	} else if !isLoaded {
		startMillis := hints.Start - getHistoryMillis(set.selector.node)
		set.load = func() { set.series, set.err = q.reader.loadSeries(ctx, matchers, startMillis, hints.End, isSorted) }
	}
	return set
}

// seriesSet implements storage.SeriesSet.
type seriesSet struct {
	selector engineSelector
	load     func() // Called by the first Next, unless it is nil.
	series   []storage.Series
	index    int
	err      error
}

func (s *seriesSet) Next() bool {
	s.index++
	if s.index == 0 && s.load != nil {
		s.load()
	}
	return s.index < len(s.series)
}

func (s *seriesSet) At() storage.Series                { return &admittedSeries{s.series[s.index], &s.selector} }
func (s *seriesSet) Err() error                        { return s.err }
func (s *seriesSet) Warnings() annotations.Annotations { return nil }
