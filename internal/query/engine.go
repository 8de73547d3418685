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
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/shard"
)

// Catalog is the part of control.Client that queries use.
type Catalog interface {
	BuildPlan(ctx context.Context, epoch *catalog.Epoch, selector catalog.Selector) (catalog.Plan, error)
	State() *catalog.State
	Sync(ctx context.Context) error
}

// LogReader is the part of shard.Manager that queries use.
type LogReader interface {
	ReadLog(ctx context.Context, logRange model.LogRange, tenant string, signal model.Signal) ([]shard.Rows, error)
}

// PartOpener is the part of tier.Store that queries use.
type PartOpener interface {
	OpenPart(ctx context.Context, entry *catalog.Part) (*part.Reader, error)
}

// Options configures an Engine.
type Options struct {
	Transport *rpc.Transport
	Catalog   Catalog
	Logs      LogReader
	Parts     PartOpener

	CacheBytes   int64                 // For all caches together. Default 1 GiB.
	HedgeDelay   time.Duration         // The wait before a slow node's task is also sent to another copy. Default 1 s.
	RetryTimeout time.Duration         // How long a task that fails on every copy is retried. Default 10 s.
	Registerer   prometheus.Registerer // Optional.
}

// Engine coordinates queries and executes the tasks of other nodes' queries. It is safe for concurrent use.
type Engine struct {
	options   Options
	placement *placement
	selectors sync.Map // Of string to func([]byte) (Selector, error).
	metrics   metrics

	countIndex     CountIndex // Optional.
	minIndexedRows int64

	results       *cache.Cache[resultKey, []byte] // Encoded partial results.
	scans         *cache.Cache[scanKey, []byte]
	runSelections *cache.Cache[runSelectionKey, *runSelection]
	rowsIDs       *cache.Cache[rowsIDKey, RowsID]
	columns       *cache.Cache[columnKey, []block.Column]
}

// NewEngine returns an Engine and registers its RPC handler.
func NewEngine(options Options) *Engine {
	options.CacheBytes = cmp.Or(options.CacheBytes, 1<<30)
	options.HedgeDelay = cmp.Or(options.HedgeDelay, time.Second)
	options.RetryTimeout = cmp.Or(options.RetryTimeout, 10*time.Second)
	percent := options.CacheBytes / 100
	e := &Engine{
		options:   options,
		placement: newPlacement(options.Catalog),

		results:       cache.New[resultKey, []byte](25 * percent),
		scans:         cache.New[scanKey, []byte](30 * percent),
		runSelections: cache.New[runSelectionKey, *runSelection](10 * percent),
		columns:       cache.New[columnKey, []block.Column](34 * percent),
		rowsIDs:       cache.New[rowsIDKey, RowsID](percent),
	}
	e.registerMetrics()
	if options.Transport != nil {
		options.Transport.Handle(taskMethod, e.handleTask)
	}
	return e
}

// Execute returns one page of the result of request.
func (e *Engine) Execute(ctx context.Context, snapshot catalog.Snapshot, request Request) (*Result, error) {
	requestShape, err := convertRequest(&request)
	if err != nil {
		return nil, err
	}
	compiled, err := e.compileProgram(requestShape)
	if err != nil {
		return nil, err
	}
	times, requested := model.TimeRange{Start: int64(request.Start), End: int64(request.End)}, newPage(&request)
	next := cursor{snapshotID: snapshot.ID, requestHash: hashRequest(compiled, times, requested.Descending)}
	if request.Cursor != "" {
		previous, err := decodeCursor(request.Cursor)
		switch {
		case err != nil:
			return nil, err
		case previous.snapshotID != next.snapshotID:
			return nil, model.Errorf(model.CodeInvalidArgument, "cursor belongs to snapshot=%q, not snapshot=%q", previous.snapshotID, snapshot.ID)
		case previous.requestHash != next.requestHash:
			return nil, model.Errorf(model.CodeInvalidArgument, "cursor belongs to another request: only limit may change between pages")
		case compiled.aggregation == nil && len(previous.afterKey) < kernel.MinRecordKeyBytes:
			return nil, errInvalidCursor(request.Cursor)
		}
		requested.AfterKey, requested.SkipCount = previous.afterKey, previous.skipCount
	}
	c := e.newCoordinator(ctx, snapshot, compiled)
	defer c.memory.Close()
	result := &Result{Snapshot: snapshot.ID}
	if compiled.aggregation != nil {
		result.Rows, next.afterKey, err = c.listGroups(ctx, times, requested)
	} else {
		result.Rows, next.afterKey, next.skipCount, err = c.listRecords(ctx, times, requested)
	}
	if err != nil {
		return nil, err
	}
	if next.afterKey != nil {
		result.NextCursor = next.encode()
	}
	return result, nil
}

// Selector restricts a Scan by origin on the nodes that hold the data. Each function is optional and
// safe for concurrent use.
type Selector struct {
	MatchOrigin func(encodedOrigin []byte) bool
	// MatchService prunes the blocks of parts. It must accept the service of each origin that MatchOrigin accepts.
	MatchService func(service string) bool
	// Reduce, for ScanReduced, converts some of the selected rows to a partial result, which can be cached.
	// ctx holds a CPU slot.
	Reduce func(ctx context.Context, rows *block.Block) ([]byte, error)
	// Runs replaces both in a scan of metrics. The request's filter then only prunes, and must be on the service.
	Runs *RunSelector
}

// RegisterSelector makes compile available as ScanRequest.Selector. Every node registers the same names at startup.
func (e *Engine) RegisterSelector(name string, compile func(argument []byte) (Selector, error)) {
	e.selectors.Store(name, compile)
}

func (e *Engine) compileSelector(name string, argument []byte) (Selector, error) {
	compile, found := e.selectors.Load(name)
	if !found {
		return Selector{}, model.Errorf(model.CodeUnavailable, "selector=%q is not registered on this node", name)
	}
	return compile.(func([]byte) (Selector, error))(argument)
}
