package rollup

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/wire"
)

// selectorName is the query.Selector that reduces rows to partials.
const selectorName = "rollup.partials.v1"

// rowScan selects the rows from which pieces are derived.
type rowScan struct {
	Tables summary.Tables `cbor:"1,keyasint"`
	// Partitions, if not empty, replaces services.
	Partitions []Partition `cbor:"2,keyasint"`

	services        []string
	times           model.TimeRange // Whole cells of each table.
	metricStepNanos int64
}

// selectorArgument is the argument of selectorName.
type selectorArgument struct {
	Tenant string  `cbor:"1,keyasint"`
	Scan   rowScan `cbor:"2,keyasint"`
}

func compileSelector(encoded []byte) (selector query.Selector, err error) {
	var argument selectorArgument
	if err := wire.Unmarshal(encoded, &argument); err != nil {
		return selector, err
	}
	if len(argument.Scan.Partitions) > 0 {
		selector.MatchOrigin = func(origin []byte) bool {
			return slices.Contains(argument.Scan.Partitions, GetPartition(argument.Tenant, string(block.GetOriginService(origin))))
		}
	}
	selector.Reduce = func(rows *block.Block) (encoded []byte, _ error) {
		for _, partial := range summary.Build(rows, 0, rows.RowCount, argument.Scan.Tables) {
			encoded = partial.AppendEncoded(encoded)
		}
		return encoded, nil
	}
	return selector, nil
}

// scanRows returns the pieces of each service that has a selected row.
func (r *Reader) scanRows(
	ctx context.Context, snapshot catalog.Snapshot, scan rowScan,
) (map[string][]summary.Piece, error) {
	var mutex sync.Mutex
	partials := map[string][]summary.Partial{}
	err := admission.ForEach(ctx, model.SignalCount, model.SignalCount, func(ctx context.Context, index int) error {
		signal := model.Signals[index]
		if scan.Tables&summary.GetSignalTables(signal) == 0 {
			return nil
		}
		return r.queries.ScanReduced(ctx, snapshot, scan.buildRequest(snapshot.Tenant, signal), func(encoded []byte) error {
			mutex.Lock()
			defer mutex.Unlock()
			reader := wire.NewReader(encoded)
			for len(reader.Remaining()) > 0 {
				partial := summary.ReadPartial(&reader)
				partials[partial.Service] = append(partials[partial.Service], partial)
			}
			return reader.Err()
		})
	})
	if err != nil {
		return nil, err
	}
	services, pieces := slices.Collect(maps.Keys(partials)), map[string][]summary.Piece{}
	return pieces, r.computeEach(ctx, len(services), func(tools *workspace, index int) error {
		combined, err := tools.combiner.AppendPieces(nil, partials[services[index]], summary.NewStreams(), scan.metricStepNanos)
		mutex.Lock()
		defer mutex.Unlock()
		pieces[services[index]] = appendSelectedPieces(nil, combined, scan.Tables, scan.times)
		return err
	})
}

func (s rowScan) buildRequest(tenant string, signal model.Signal) query.ScanRequest {
	s.Tables &= summary.GetSignalTables(signal)
	request := query.ScanRequest{
		Signal: signal, Times: s.times, Columns: summary.ListColumns(signal, s.Tables),
		Selector: selectorName, SelectorArgument: wire.Marshal(selectorArgument{tenant, s}),
	}
	if s.Tables&summary.MetricTables != 0 {
		request.Times.Start -= summary.LookbackNanos
	}
	if len(s.Partitions) == 0 {
		request.Filter = []query.Filter{{Field: kernel.FieldService, Op: query.OpIn, Value: s.services}}
	}
	return request
}

// appendSelectedPieces appends the cells of pieces that are in tables and times.
func appendSelectedPieces(selected, pieces []summary.Piece, tables summary.Tables, times model.TimeRange) []summary.Piece {
	for _, piece := range pieces {
		piece.Times = piece.Times.Intersect(times)
		if piece.Table&tables != 0 && !piece.Times.IsEmpty() {
			selected = append(selected, piece)
		}
	}
	return selected
}
