// Package rollup reads the summaries of services under a snapshot.
//
// Invariants:
//   - A result is a function of the request and the snapshot's rows, on every node.
package rollup

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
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
	// MatchMetric, if set, selects the series of Metrics and OtherMetrics. It is called concurrently.
	MatchMetric func(name string) bool
}

// Reader reads summaries. It is safe for concurrent use.
type Reader struct {
	queries   *query.Engine
	placement placement
}

// Options configures a Reader.
type Options struct {
	Queries *query.Engine
	Catalog query.Catalog
}

// NewReader returns the Reader of a node.
func NewReader(options Options) *Reader {
	reader := NewMemoryReader(options.Queries)
	reader.placement.listNodes = func() []*catalog.Node { return options.Catalog.State().ListNodes() }
	return reader
}

// NewMemoryReader returns a Reader that derives every summary from the rows of queries, without a cluster.
func NewMemoryReader(queries *query.Engine) *Reader {
	queries.RegisterSelector(selectorName, compileSelector)
	return &Reader{queries: queries, placement: placement{listNodes: func() []*catalog.Node { return nil }}}
}

// Visit calls visit for each selected summary, concurrently and in any order. A summary is valid only during its call.
// visit must not block or read from the store.
func (r *Reader) Visit(
	ctx context.Context, snapshot catalog.Snapshot, request Request, visit func(*summary.Summary) error,
) error {
	return r.decodeEach(ctx, snapshot, request, func(_ *summary.Decoder, decoded *summary.Summary) error {
		return visit(decoded)
	})
}

// Read returns the selected summaries, sorted by service.
func (r *Reader) Read(ctx context.Context, snapshot catalog.Snapshot, request Request) ([]*summary.Summary, error) {
	var mutex sync.Mutex
	var summaries []*summary.Summary
	err := r.decodeEach(ctx, snapshot, request, func(decoder *summary.Decoder, _ *summary.Summary) error {
		mutex.Lock()
		defer mutex.Unlock()
		summaries = append(summaries, decoder.Detach())
		return nil
	})
	slices.SortFunc(summaries, func(left, right *summary.Summary) int { return cmp.Compare(left.Service, right.Service) })
	return summaries, err
}

// ListServices returns the sorted services that have a record in a minute that overlaps times. Without signals, it
// considers all.
func (r *Reader) ListServices(
	ctx context.Context, snapshot catalog.Snapshot, times model.TimeRange, signals ...model.Signal,
) ([]string, error) {
	var mutex sync.Mutex
	var services []string
	request := Request{Partitions: ListPartitions(), Grids: coverWithGrids(times), Tables: summary.Activity}
	err := r.Visit(ctx, snapshot, request, func(decoded *summary.Summary) error {
		var total summary.ActivityCell
		for index := range decoded.Activity {
			total.Add(&decoded.Activity[index])
		}
		counts := [...]int64{model.Traces: total.SpanCount, model.Logs: total.LogCount, model.Metrics: total.PointCount}
		if len(signals) == 0 || slices.ContainsFunc(signals, func(signal model.Signal) bool { return counts[signal] > 0 }) {
			mutex.Lock()
			defer mutex.Unlock()
			services = append(services, decoded.Service)
		}
		return nil
	})
	slices.Sort(services)
	return services, err
}

// coverWithGrids returns few cells that together are the minutes that overlap times.
func coverWithGrids(times model.TimeRange) (grids summary.Grids) {
	const stepRatio = 60
	remaining := summary.AlignTimes(times, summary.MinuteNanos)
	for step := summary.MinuteNanos; ; step *= stepRatio {
		grid := summary.NewGrid(remaining, step)
		if grid.CellCount < 2*stepRatio {
			return append(grids, grid)
		}
		interior := model.TimeRange{
			Start: -model.FloorTime(-remaining.Start, step*stepRatio), End: model.FloorTime(remaining.End, step*stepRatio),
		}
		grids = append(grids, summary.NewGrid(model.TimeRange{Start: remaining.Start, End: interior.Start}, step),
			summary.NewGrid(model.TimeRange{Start: interior.End, End: remaining.End}, step))
		remaining = interior
	}
}

func (r *Reader) decodeEach(
	ctx context.Context, snapshot catalog.Snapshot, request Request, visit func(*summary.Decoder, *summary.Summary) error,
) error {
	if err := request.Grids.Validate(); err != nil || len(request.Services)+len(request.Partitions) == 0 {
		return err
	}
	pieces := map[string][][]summary.Piece{}
	for _, service := range request.Services {
		pieces[service] = make([][]summary.Piece, len(request.Grids))
	}
	for index, grid := range request.Grids {
		scanned, err := r.scanRows(ctx, snapshot,
			rowScan{request.Tables, request.Partitions, request.Services, grid.GetTimes(), grid.StepNanos})
		if err != nil {
			return err
		}
		for service, found := range scanned {
			if len(found) == 0 {
				continue
			}
			if pieces[service] == nil {
				pieces[service] = make([][]summary.Piece, len(request.Grids))
			}
			pieces[service][index] = found
		}
	}
	services := slices.Collect(maps.Keys(pieces))
	return r.computeEach(ctx, len(services), func(tools *workspace, index int) error {
		decoder := &tools.decoder
		decoder.Grids, decoder.Tables, decoder.MatchMetric = request.Grids, request.Tables, request.MatchMetric
		decoded, err := decoder.Decode(services[index], pieces[services[index]])
		if err != nil || len(request.Partitions) > 0 && !decoder.HasRecords() {
			return err
		}
		return visit(decoder, decoded)
	})
}

// workspace is the buffers of one goroutine.
type workspace struct {
	combiner summary.Combiner
	decoder  summary.Decoder
}

var workspacePool = sync.Pool{New: func() any { return new(workspace) }}

// computeEach calls compute with each index in [0, count), concurrently.
func (r *Reader) computeEach(ctx context.Context, count int, compute func(tools *workspace, index int) error) error {
	return admission.RunEach(ctx, count, func(_ context.Context, index int) error {
		tools := workspacePool.Get().(*workspace)
		err := compute(tools, index)
		workspacePool.Put(tools)
		return err
	})
}
