// Package rollup maintains the summaries of all services as data is sealed, and reads them under a snapshot.
//
// Each Partition has a replica on two nodes. The leaders of the shards deliver the partials of their new rows before an
// epoch includes them. A replica adds those of every epoch to a log-structured list of segments, and records
// as gaps the cells that it cannot prove complete. A read takes those from another replica or from the rows, and a
// background task rebuilds them in the same way.
//
// Invariants:
//   - A result is a function of the request and the snapshot's rows. It does not depend on the node, or on which
//     rollups exist.
//   - Outside its gaps and above its floors, each cell of a view equals the summary of the rows of its epoch.
//   - Rollups are derived data. No acknowledgement waits for them, and losing any of them costs only time.
package rollup

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/rollup/segment"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// Request selects summaries.
type Request struct {
	// Services each get a summary, even without records.
	Services []string
	// Partitions, if not empty, replaces Services by the services of these partitions that have a selected record.
	Partitions []Partition
	Grids      summary.Grids
	Tables     summary.Tables
	// Signals, if not empty, has those of all Tables but summary.Activity, whose fields of other signals are then undefined.
	// Such a read needs no rows where only the others have expired.
	Signals []model.Signal
	// MetricName, if set, restricts summary.Metrics, which is always derived from rows.
	MetricName string
	// IsCached keeps the decoded cells that several reads have needed in memory.
	IsCached bool

	needsLogLevels bool
}

// Reader reads summaries. It is safe for concurrent use.
type Reader struct {
	queries *query.Engine
	store   *Store // Nil without a cluster.
	scans   *cache.Cache[scanKey, map[string][]summary.Piece]
	// preloaded, if not nil, has the buckets of all rows, in every table but summary.Metrics.
	preloaded scanResult
}

// NewMemoryReader returns a Reader that derives every summary from the rows of queries, without a cluster.
func NewMemoryReader(queries *query.Engine) *Reader {
	return newReader(queries, 256<<20)
}

// Preload derives all buckets of times once, so that the later reads of a memory Reader scan no rows. Those must all be
// of the rows of snapshot, and none may be concurrent with Preload.
func (r *Reader) Preload(ctx context.Context, snapshot catalog.Snapshot, times model.TimeRange) (err error) {
	r.preloaded, err = r.scanRows(ctx, snapshot, rowScan{
		Tables: summary.AllTables &^ summary.Metrics, Times: summary.AlignTimes(times, summary.BucketNanos),
		StepNanos: summary.BucketNanos, Partitions: ListPartitions(),
	})
	return err
}

func newReader(queries *query.Engine, cacheBytes int64) *Reader {
	queries.RegisterSelector(selectorName, compileSelector)
	queries.RegisterSelector(redundantServicesSelector, compileRedundantServicesSelector)
	queries.RegisterSelector(ruleInputsSelector, compileRuleInputsSelector)
	return &Reader{queries: queries, scans: cache.New[scanKey, map[string][]summary.Piece](cacheBytes)}
}

// Visit calls visit for each selected summary, concurrently and in any order. A summary is valid only during its call.
// visit must not block or read from the store.
func (r *Reader) Visit(
	ctx context.Context, snapshot catalog.Snapshot, request Request, visit func(*summary.Summary) error,
) error {
	return r.decodeEach(ctx, snapshot, request, false, visit)
}

// Read returns the selected summaries, sorted by service. Their memory stays reserved for the request of ctx.
func (r *Reader) Read(ctx context.Context, snapshot catalog.Snapshot, request Request) ([]*summary.Summary, error) {
	var mutex sync.Mutex
	var summaries []*summary.Summary
	err := r.decodeEach(ctx, snapshot, request, true, func(decodedSummary *summary.Summary) error {
		mutex.Lock()
		defer mutex.Unlock()
		summaries = append(summaries, decodedSummary)
		return nil
	})
	slices.SortFunc(summaries, func(left, right *summary.Summary) int {
		return cmp.Compare(left.Service, right.Service)
	})
	return summaries, err
}

// ListServices returns the sorted services that have a record in a minute that overlaps times. Without signals, it
// considers all.
func (r *Reader) ListServices(
	ctx context.Context, snapshot catalog.Snapshot, times model.TimeRange, signals ...model.Signal,
) ([]string, error) {
	var services []string
	if len(signals) != 1 && !r.IsRetained(snapshot.Tenant, times.Start) { // See Request.Signals.
		for _, signal := range model.Signals {
			if len(signals) == 0 || slices.Contains(signals, signal) {
				names, err := r.ListServices(ctx, snapshot, times, signal)
				if services = append(services, names...); err != nil {
					return nil, err
				}
			}
		}
		return slices.Compact(slices.Sorted(slices.Values(services))), nil
	}
	var mutex sync.Mutex
	grids := appendInnerGrids(nil, summary.AlignTimes(times, summary.MinuteNanos), 0)
	request := Request{Partitions: ListPartitions(), Grids: grids, Tables: summary.Activity, Signals: signals}
	err := r.Visit(ctx, snapshot, request, func(decodedSummary *summary.Summary) error {
		var total summary.ActivityCell
		for index := range decodedSummary.Activity {
			total.Add(&decodedSummary.Activity[index])
		}
		hasRecords := func(signal model.Signal) bool { return total.CountRecords(signal) > 0 }
		if len(signals) == 0 || slices.ContainsFunc(signals, hasRecords) {
			mutex.Lock()
			defer mutex.Unlock()
			services = append(services, decodedSummary.Service)
		}
		return nil
	})
	slices.Sort(services)
	return services, err
}

func (r *Reader) decodeEach(
	ctx context.Context, snapshot catalog.Snapshot, request Request, isRetained bool,
	visit func(*summary.Summary) error,
) error {
	if err := request.Grids.Validate(); err != nil {
		return err
	}
	isCached := request.IsCached && r.store != nil && request.Tables&^storedTables == 0
	var chunkGrids summary.Grids
	if isCached {
		request.Grids, chunkGrids = divideGrids(request.Grids, len(request.Partitions) > 0)
	}
	read := &summaryRead{request: request, chunkGrids: chunkGrids, visit: visit}
	if isRetained {
		read.reserveRetained = func(sizeBytes int64) error { return admission.Reserve(ctx, sizeBytes) }
	}
	read.pieces = pieceRead{
		Reader: r, snapshot: snapshot, ranges: request.listRanges(), metricName: request.MetricName,
		omittedSignals: selectOtherSignals(request.Signals...),
		visit: func(tools *workspace, foundPieces servicePieces) error {
			return read.visitService(tools, foundPieces, nil)
		},
	}
	if isCached {
		read.pieces.readLocal = read.readWithChunks
		read.retainedFromNanos = r.store.getRetainedFrom(snapshot.Tenant) + summary.LookbackNanos
	}
	return read.pieces.readAnywhere(ctx, request.listScopes(snapshot.Tenant))
}

// summaryRead is one call of decodeEach.
type summaryRead struct {
	pieces     pieceRead
	request    Request
	chunkGrids summary.Grids // If cached: for each of request.Grids, the chunk that contains it.
	// retainedFromNanos bounds the cells that retention, which no replica records as a change, can have altered.
	retainedFromNanos int64
	reserveRetained   func(sizeBytes int64) error // Nil if a summary is valid only during visit.
	visit             func(*summary.Summary) error
}

func (r *summaryRead) visitService(tools *workspace, foundPieces servicePieces, chunks []*summary.Chunk) error {
	decoder := &tools.decoder
	decoder.Grids, decoder.Tables, decoder.IsRetained = r.request.Grids, r.request.Tables, r.reserveRetained != nil
	decoder.Reserve, decoder.DecodesLogLevels = tools.reserveBuffers, r.request.needsLogLevels
	if decoder.IsRetained {
		decoder.Reserve = r.reserveRetained
	}
	decodedSummary, err := decoder.Decode(foundPieces.Service, foundPieces.Pieces, chunks)
	if err != nil || len(r.request.Partitions) > 0 && !decoder.HasRecords() {
		return err
	}
	return r.visit(decodedSummary)
}

func (r *Request) listRanges() []layerRange {
	ranges := make([]layerRange, len(r.Grids))
	for index, grid := range r.Grids {
		ranges[index] = layerRange{segment.SelectLayers(r.Tables, grid.StepNanos), grid.GetTimes()}
	}
	return ranges
}

func (r *Request) listScopes(tenant string) (scopes []scope) {
	for _, partition := range slices.Compact(slices.Sorted(slices.Values(r.Partitions))) {
		scopes = append(scopes, scope{partition, segment.AllServices})
	}
	for _, service := range slices.Compact(slices.Sorted(slices.Values(r.Services))) {
		if len(r.Partitions) == 0 && service != segment.AllServices {
			scopes = append(scopes, scope{GetPartition(tenant, service), service})
		}
	}
	return scopes
}
