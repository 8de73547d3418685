// Package query executes filters, aggregates, record listings and scans under a snapshot.
//
// The node that receives a request is its coordinator. It divides the plan into units (parts and log ranges), sends
// one task to each node that holds some, and merges the partial results.
//
// Invariants:
//   - A result is a function of the request and the snapshot's rows. It does not depend on how the rows are divided
//     into parts, blocks and log ranges, on the node that reads them, or on the contents of a cache.
//   - Each unit of a plan contributes exactly once, or the request fails.
//   - A cache key names the tenant and the exact rows that its value was computed from, so no entry is ever stale.
package query

import (
	"cmp"
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/dispatch"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/query/scan"
)

// The types of dispatch and scan that appear in the methods of Engine.
type (
	Catalog     = dispatch.Catalog
	LogReader   = scan.LogReader
	PartOpener  = scan.PartOpener
	Selector    = scan.Selector
	RunSelector = scan.RunSelector
	DigestedRun = scan.DigestedRun
	RunClass    = scan.RunClass
	SeriesKeys  = scan.SeriesKeys
)

// IsUnreadable is dispatch.IsUnreadable.
func IsUnreadable(err error) bool { return dispatch.IsUnreadable(err) }

// Options configures an Engine.
type Options struct {
	Transport dispatch.Transport
	Catalog   Catalog
	Logs      LogReader
	Parts     PartOpener

	CacheBytes   int64                 // For all caches together. Default 1 GiB.
	HedgeDelay   time.Duration         // The wait before a slow node's task is also sent to another copy. Default 1 s.
	RetryTimeout time.Duration         // How long a task that fails on every copy is retried. Default 5 s.
	Registerer   prometheus.Registerer // Optional.
}

// Engine coordinates queries and executes the tasks of other nodes' queries. It is safe for concurrent use.
type Engine struct {
	maxStepPartCount int64
	catalog          Catalog
	dispatcher       *dispatch.Dispatcher
	executor         *scan.Executor

	countIndex     CountIndex // Optional.
	minIndexedRows int64

	results     *cache.Cache[resultKey, any]
	rowsIDs     *cache.Cache[rowsIDKey, RowsID]
	evaluations *cache.Cache[xxh3.Uint128, any]
}

// NewEngine returns an Engine and registers its RPC handler.
func NewEngine(options Options) *Engine {
	options.CacheBytes = cmp.Or(options.CacheBytes, 1<<30)
	options.HedgeDelay = cmp.Or(options.HedgeDelay, time.Second)
	options.RetryTimeout = cmp.Or(options.RetryTimeout, 5*time.Second)
	percent := options.CacheBytes / 100
	retries := newCounter("retries_total", "Tasks sent to another copy.")
	scannedRows := newCounter("scanned_rows_total", "Rows that tasks examined.")
	e := &Engine{
		maxStepPartCount: maxStepPartCount,
		catalog:          options.Catalog,
		dispatcher: dispatch.NewDispatcher(dispatch.Options{
			Transport: options.Transport, Catalog: options.Catalog,
			HedgeDelay: options.HedgeDelay, RetryTimeout: options.RetryTimeout, Retries: retries,
		}),
		executor: scan.NewExecutor(scan.Options{
			Catalog: options.Catalog, Logs: options.Logs, Parts: options.Parts,
			CacheBytes: 81 * percent, ScannedRows: scannedRows,
		}),
		results:     cache.New[resultKey, any](12 * percent),
		rowsIDs:     cache.New[rowsIDKey, RowsID](percent),
		evaluations: cache.New[xxh3.Uint128, any](6 * percent),
	}
	if options.Registerer != nil {
		options.Registerer.MustRegister(retries, scannedRows)
		e.registerCacheMetrics(options.Registerer)
	}
	e.RegisterSelector(replicaSelectorName, compileReplicaSelector)
	options.Transport.Handle(dispatch.TaskMethod, e.executor.HandleTask)
	return e
}

// Execute returns one page of the result of request.
func (e *Engine) Execute(ctx context.Context, snapshot catalog.Snapshot, request Request) (*Result, error) {
	requestShape, err := convertRequest(&request)
	if err != nil {
		return nil, err
	}
	program, err := e.compileShape(requestShape)
	if err != nil {
		return nil, err
	}
	times, page := model.TimeRange{Start: int64(request.Start), End: int64(request.End)}, newPage(&request)
	next := cursor{snapshotID: snapshot.ID, requestHash: hashRequest(program, times, page)}
	if request.Cursor != "" {
		previous, err := decodeCursor(request.Cursor)
		switch {
		case err != nil:
			return nil, err
		case previous.snapshotID != next.snapshotID:
			return nil, model.Errorf(model.CodeInvalidArgument, "cursor belongs to snapshot=%q, not snapshot=%q",
				previous.snapshotID, snapshot.ID)
		case previous.requestHash != next.requestHash:
			return nil, model.Errorf(model.CodeInvalidArgument,
				"cursor belongs to another request: only limit may change between pages")
		case program.Aggregation == nil && len(previous.afterKey) < kernel.MinRecordKeyBytes:
			return nil, errInvalidCursor(request.Cursor)
		}
		page.AfterKey, page.SkipCount = previous.afterKey, previous.skipCount
	}
	c := e.newCoordinator(ctx, snapshot, program)
	defer c.memory.Close()
	if namesTraces(requestShape.Signal, requestShape.Conditions) {
		times, err = c.removeResentSpans(ctx, request.Filter, times, page)
		if err != nil {
			return nil, err
		}
	}
	result := &Result{Snapshot: snapshot.ID}
	assemblePage := c.assemblePage
	if !request.CountsEachReplica && c.mergesReplicas() {
		assemblePage = c.assembleDeduplicatedPage
	}
	result.Rows, next.afterKey, next.skipCount, err = assemblePage(ctx, times, page)
	if err != nil {
		return nil, err
	}
	if result.HasReplicas = c.hasReplicas; next.afterKey != nil {
		result.NextCursor = next.encode()
	}
	return result, nil
}

// RegisterSelector makes compile available as ScanRequest.Selector. Every node registers the same names at startup.
func (e *Engine) RegisterSelector(name string, compile func(argument []byte) (Selector, error)) {
	e.executor.RegisterSelector(name, compile)
}

// compileShape compiles shape so that staleness markers and rows of exemplars are no metric points.
func (e *Engine) compileShape(shape scan.Shape) (*scan.Program, error) {
	shape.SelectsRecordedPoints = shape.Signal == model.Metrics
	return e.executor.Compile(shape)
}
