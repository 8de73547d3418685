package rollup

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"unsafe"

	"github.com/zeebo/xxh3"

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
	Tables         summary.Tables
	Times          model.TimeRange // Whole cells.
	StepNanos      int64           // Of the cells of the result.
	MetricName     string          // Optional.
	Services       []string
	Partitions     []Partition // Ascending. If not empty, it replaces Services.
	IsShared       bool        // See selectorArgument.
	OmittedSignals signalSet
}

// scanResult is pieces by service.
type scanResult = map[string][]summary.Piece

// selectorArgument is the argument of selectorName.
type selectorArgument struct {
	Tenant     string         `cbor:"1,keyasint"`
	Tables     summary.Tables `cbor:"2,keyasint"`
	Partitions []Partition    `cbor:"3,keyasint"`
	// IsShared states that the owners of the other partitions scan the same times. A block has the rows of many
	// partitions, so its node then summarizes it once for all of them.
	IsShared bool `cbor:"4,keyasint,omitempty"`
}

func compileSelector(data []byte) (selector query.Selector, err error) {
	var argument selectorArgument
	if err := wire.Unmarshal(data, &argument); err != nil {
		return selector, err
	}
	matchService := func(service string) bool {
		_, exists := slices.BinarySearch(argument.Partitions, GetPartition(argument.Tenant, service))
		return exists
	}
	if len(argument.Partitions) > 0 {
		selector.MatchService = matchService
		selector.MatchOrigin = func(origin []byte) bool { return matchService(string(block.GetOriginService(origin))) }
	}
	if len(argument.Partitions) > 0 && argument.IsShared {
		selector.MatchService = nil
		selector.SharedArgument = wire.Marshal(selectorArgument{Tenant: argument.Tenant, Tables: argument.Tables})
		selector.Narrow = func(data []byte) (narrowedData []byte) {
			for reader := wire.NewReader(data); len(reader.Remaining()) > 0; {
				if partial := summary.ReadPartial(&reader); matchService(partial.Service) {
					narrowedData = partial.AppendEncoded(narrowedData)
				}
			}
			return narrowedData
		}
	}
	selector.Reduce = func(ctx context.Context, rows *block.Block) (data []byte, _ error) {
		if err := admission.ChargeRows(ctx, rows.RowCount); err != nil {
			return nil, err
		}
		for _, partial := range summary.Build(rows, 0, rows.RowCount, argument.Tables) {
			data = partial.AppendEncoded(data)
		}
		return data, nil
	}
	return selector, nil
}

// scanKey identifies the result of a rowScan.
type scanKey struct {
	tenant string
	epoch  model.EpochNumber
	scan   xxh3.Uint128
}

// scanRows returns the pieces of each service that has a selected row. Concurrent reads of one gap share the scan.
func (r *Reader) scanRows(ctx context.Context, snapshot catalog.Snapshot, scan rowScan) (scanResult, error) {
	if r.preloaded != nil && scan.Tables != summary.Metrics {
		return r.preloaded, nil
	}
	key := scanKey{tenant: snapshot.Tenant, scan: xxh3.Hash128(wire.Marshal(scan))}
	if snapshot.Epoch != nil {
		key.epoch = snapshot.Epoch.Number
	}
	return r.scans.GetOrCompute(ctx, key, func(ctx context.Context) (scanResult, int64, error) {
		var bySignal [model.SignalCount]scanResult
		err := admission.ForEach(ctx, len(bySignal), len(bySignal), func(ctx context.Context, index int) (err error) {
			if signal := model.Signals[index]; !scan.OmittedSignals.contains(signal) {
				bySignal[index], err = r.scanSignal(ctx, snapshot, scan, signal)
			}
			return err
		})
		result := scanResult{}
		for _, scannedResult := range bySignal {
			for service, pieces := range scannedResult {
				result[service] = append(result[service], pieces...)
			}
		}
		return result, measureResult(result), err
	})
}

func measureResult(result scanResult) (sizeBytes int64) {
	for _, pieces := range result {
		for _, piece := range pieces {
			sizeBytes += int64(unsafe.Sizeof(piece)) + int64(cap(piece.Data))
		}
	}
	return sizeBytes
}

// scanSignal is scanRows for one signal, in slices of time. It halves a slice whose partials are too large.
func (r *Reader) scanSignal(
	ctx context.Context, snapshot catalog.Snapshot, scan rowScan, signal model.Signal,
) (scanResult, error) {
	result, memory := scanResult{}, admission.NewAccount(ctx)
	defer memory.Close()
	sliceNanos := uint64(math.MaxUint64)
	for remaining := scan.Times; !remaining.IsEmpty(); {
		sliceNanos = min(sliceNanos, uint64(remaining.End-remaining.Start))
		scan.Times = model.TimeRange{Start: remaining.Start, End: remaining.Start + int64(sliceNanos)}
		sliceResult, err := r.scanSlice(ctx, snapshot, scan, signal)
		if bucketCount := sliceNanos / uint64(summary.BucketNanos); bucketCount > 1 &&
			(errors.Is(err, errLargeSlice) || admission.IsOverRequestLimit(err)) {
			sliceNanos = (bucketCount + 1) / 2 * uint64(summary.BucketNanos)
			continue
		}
		if err := cmp.Or(err, memory.Reserve(measureResult(sliceResult))); err != nil {
			return nil, err
		}
		for service, pieces := range sliceResult {
			result[service] = append(result[service], pieces...)
		}
		if remaining.Start = scan.Times.End; len(sliceResult) == 0 && sliceNanos < math.MaxInt64 {
			sliceNanos *= 2 // The range can extend far beyond the rows.
		}
	}
	return result, nil
}

// scanSlice is scanSignal for one slice. Most predecessors of points are far closer than summary.LookbackNanos, so for
// a short range it looks further back only for the services that lack one.
func (r *Reader) scanSlice(
	ctx context.Context, snapshot catalog.Snapshot, scan rowScan, signal model.Signal,
) (scanResult, error) {
	const minLookbackNanos, lookbackFactor = 2 * summary.BucketNanos, 5
	scan.Tables &= summary.GetSignalTables(signal)
	result, lookbackNanos := scanResult{}, int64(0)
	if scan.Tables&summary.MetricTables != 0 {
		lookbackNanos = max(minLookbackNanos, scan.Times.End/3-scan.Times.Start/3)
	}
	for ; scan.Tables != 0 && len(scan.Services)+len(scan.Partitions) > 0; lookbackNanos *= lookbackFactor {
		lookbackNanos = min(lookbackNanos, summary.MaxDependencyNanos)
		incomplete, err := r.scanWithLookback(ctx, snapshot, scan, signal, lookbackNanos, result)
		if err != nil {
			return nil, err
		}
		scan.Services, scan.Partitions = incomplete, nil
	}
	return result, nil
}

// The partials of a slice of more than minDividedNanos may take 1/slicesPerRequestLimit of the memory of a request,
// which leaves room for its other scans. The lookback would dominate the cost of a shorter slice.
const (
	slicesPerRequestLimit = 8
	minDividedNanos       = 2 * summary.LookbackNanos
)

var errLargeSlice = errors.New("the partials of a slice exceed their share of the request's memory")

// scanWithLookback adds pieces to result, and returns the services for which lookbackNanos is not enough.
func (r *Reader) scanWithLookback(
	ctx context.Context, snapshot catalog.Snapshot, scan rowScan, signal model.Signal, lookbackNanos int64,
	result scanResult,
) (incomplete []string, err error) {
	request := query.ScanRequest{
		Signal: signal, Times: model.TimeRange{Start: scan.Times.Start - lookbackNanos, End: scan.Times.End},
		Columns: summary.ListColumns(signal, scan.Tables), Selector: selectorName,
		SelectorArgument: wire.Marshal(selectorArgument{
			snapshot.Tenant,
			addLogLevels(scan.Tables, snapshot.Epoch) | selectPointRules(normalizesPoints(snapshot.Epoch)),
			scan.Partitions, scan.IsShared,
		}),
	}
	if len(scan.Partitions) == 0 {
		request.Filter = []query.Filter{{Field: kernel.FieldService, Op: query.OpIn, Value: scan.Services}}
	}
	if scan.MetricName != "" {
		request.Filter = append(request.Filter, query.Filter{Field: "name", Op: query.OpEqual, Value: scan.MetricName})
	}
	memory, partials := admission.NewAccount(ctx), map[string][]summary.Partial{}
	defer memory.Close()
	freeBytes := admission.GetRequestLimit(ctx) / slicesPerRequestLimit
	err = r.queries.ScanReduced(ctx, snapshot, request, func(data []byte) error {
		freeBytes -= int64(len(data))
		if freeBytes < 0 && uint64(scan.Times.End-scan.Times.Start) > uint64(minDividedNanos) {
			return errLargeSlice
		}
		reader := wire.NewReader(data)
		for len(reader.Remaining()) > 0 {
			partial := summary.ReadPartial(&reader)
			partials[partial.Service] = append(partials[partial.Service], partial)
		}
		return cmp.Or(reader.Err(), memory.Reserve(int64(len(data))))
	})
	if err != nil {
		return nil, err
	}
	metricStepNanos := scan.StepNanos
	if summary.AlignTimes(scan.Times, scan.StepNanos) != scan.Times {
		metricStepNanos = summary.BucketNanos // A longer cell would include points outside the slice.
	}
	var mutex sync.Mutex
	services := slices.Collect(maps.Keys(partials))
	err = computeEach(ctx, len(services), func(_ context.Context, tools *workspace, index int) error {
		service := services[index]
		streams := &summary.Streams{HorizonNanos: request.Times.Start, CountsEachReplica: !mergesServers(snapshot.Epoch)}
		pieces, err := tools.combiner.AppendPieces(nil, partials[service], streams, metricStepNanos)
		if err == nil {
			pieces = appendSelectedPieces(pieces[:0], pieces, scan.Tables, scan.Times)
			pieces, err = mergeTables(&tools.merger, pieces, scan.StepNanos)
		}
		mutex.Lock()
		defer mutex.Unlock()
		if streams.HasDisorder(scan.Times) {
			incomplete = append(incomplete, service)
		} else if len(pieces) > 0 {
			result[service] = pieces
		}
		return err
	})
	return incomplete, err
}

// mergeTables returns one piece of stepNanos for each table of pieces, whose order it changes.
func mergeTables(
	merger *summary.Merger, pieces []summary.Piece, stepNanos int64,
) (mergedPieces []summary.Piece, err error) {
	slices.SortFunc(pieces, func(left, right summary.Piece) int { return cmp.Compare(left.Table, right.Table) })
	for first, end := 0, 1; end <= len(pieces) && err == nil; end++ {
		if end == len(pieces) || pieces[end].Table != pieces[first].Table {
			mergedPieces, err = merger.AppendMerged(mergedPieces, pieces[first:end], stepNanos, 0)
			first = end
		}
	}
	return mergedPieces, err
}

// appendSelectedPieces appends the cells of pieces that are in tables and times.
func appendSelectedPieces(
	selectedPieces, pieces []summary.Piece, tables summary.Tables, times model.TimeRange,
) []summary.Piece {
	for _, piece := range pieces {
		piece.Times = piece.Times.Intersect(times)
		if piece.Table&tables != 0 && !piece.Times.IsEmpty() {
			selectedPieces = append(selectedPieces, piece)
		}
	}
	return selectedPieces
}
