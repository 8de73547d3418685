package investigate

import (
	"context"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/wire"
)

// spanSelection is the spans of some services in a share of the traces.
type spanSelection struct {
	Services []string        `cbor:"1,keyasint"` // Sorted.
	Times    model.TimeRange `cbor:"2,keyasint"`
	// Share is a power of two, so that requests with similar estimates of the span rate select the same spans.
	Share         float64 `cbor:"3,keyasint"`
	HasAttributes bool    `cbor:"4,keyasint,omitempty"`
	// Host, if set, gets a greater share, because one host among many has too few spans in a uniform sample.
	Host string `cbor:"5,keyasint,omitempty"`
}

// sampleSelection is the spans of the baseline and then of the anomaly.
type sampleSelection [2]spanSelection

// selectSample selects, in each of windows, the share of the traces that corresponds to the given number of seconds.
func selectSample(services []string, windows callgraph.Windows, seconds [2]float64) (selection sampleSelection) {
	services = slices.Compact(slices.Sorted(slices.Values(services)))
	for index, times := range [...]model.TimeRange{windows.Baseline, windows.Current} {
		selection[index] = spanSelection{Services: services, Times: times, Share: 1}
		if share := seconds[index] / time.Duration(times.End-times.Start).Seconds(); share < 1 {
			selection[index].Share = localize.RoundToPowerOfTwo(share)
		}
	}
	return selection
}

// selectTraces selects about spanCount spans of services in each of windows.
func (a *scopeReader) selectTraces(services []string, windows callgraph.Windows, spanCount float64) sampleSelection {
	return selectSample(services, windows, [2]float64{
		spanCount / a.scope.SumRates(model.Traces, services...), spanCount / a.scope.SumCurrentSpanRates(services),
	})
}

// reduceSample returns the encoded result of reduce for the spans of selection. task determines both.
func (r reader) reduceSample(
	ctx context.Context, selection sampleSelection, task any, reduce func(*callgraph.Sample) any,
) (_ cbor.RawMessage, err error) {
	key := readKey{request: xxh3.Hash128(wire.Marshal(task))}
	for index, spanSelection := range selection {
		key.rows[index], err = r.identifyRows(ctx, model.Traces, spanSelection.Services, spanSelection.Times)
		if err != nil {
			return nil, err
		}
	}
	return r.getEncodedResult(ctx, key, func(ctx context.Context) (result any, _ error) {
		sample, err := r.loadSample(ctx, selection)
		if err != nil {
			return nil, err
		}
		err = admission.Run(ctx, func(context.Context) error {
			result = reduce(sample)
			return nil
		})
		return result, err
	})
}

// loadSample returns spans that other requests share. The caller must not modify them.
func (r reader) loadSample(ctx context.Context, selection sampleSelection) (*callgraph.Sample, error) {
	var spans [len(selection)][]*callgraph.Span
	err := admission.ForEach(ctx, len(spans), len(spans), func(ctx context.Context, index int) error {
		spanSelection := &selection[index]
		rows, err := r.identifyRows(ctx, model.Traces, spanSelection.Services, spanSelection.Times)
		if err != nil {
			return err
		}
		key := readKey{xxh3.Hash128(wire.Marshal(spanSelection)), [2]rowsID{rows}}
		spans[index], err = r.samples.GetOrCompute(ctx, key,
			func(ctx context.Context) ([]*callgraph.Span, int64, error) { return r.readSpans(ctx, spanSelection) })
		return err
	})
	windows := callgraph.Windows{Baseline: selection[0].Times, Current: selection[1].Times}
	return &callgraph.Sample{Windows: windows, Baseline: spans[0], Current: spans[1]}, err
}

func (r reader) readSpans(
	ctx context.Context, selection *spanSelection,
) (spans []*callgraph.Span, sizeBytes int64, _ error) {
	const hostOversampling, spanBytes = 32, 200
	listFilters := func(share float64, filters ...query.Filter) []query.Filter {
		if share < 1 {
			filters = append(filters, query.Filter{Field: "trace_id", Op: query.OpSample, Value: share})
		}
		return append(filters, report.FilterIn("service", selection.Services))
	}
	scans := [][]query.Filter{listFilters(selection.Share)}
	if selection.Host != "" {
		scans = append(scans, listFilters(hostOversampling*selection.Share, report.FilterEqual("host", selection.Host)))
	}
	var columns []string
	if selection.HasAttributes {
		columns = []string{block.AttributePrefix + "*"}
	}
	results := make([][]*block.Block, len(scans))
	err := admission.ForEach(ctx, len(scans), len(scans), func(ctx context.Context, index int) (err error) {
		results[index], err = r.scanSpans(ctx, selection.Times, scans[index], columns...)
		return err
	})
	if err != nil {
		return nil, 0, err
	}
	blocks := slices.Concat(results...)
	for _, scannedBlock := range blocks {
		// Parsed origins can double scannedBlock.SizeBytes.
		sizeBytes += int64(2*scannedBlock.SizeBytes() + spanBytes*scannedBlock.RowCount)
	}
	err = admission.Run(ctx, func(context.Context) error {
		spans = callgraph.JoinSpans(blocks, selection.Times)
		return nil
	})
	return spans, sizeBytes, err
}

func (r reader) scanSpans(
	ctx context.Context, times model.TimeRange, filters []query.Filter, extraColumns ...string,
) (blocks []*block.Block, err error) {
	if times.IsEmpty() {
		return nil, nil
	}
	request := query.ScanRequest{
		Signal: model.Traces, Times: times, Filter: filters, Columns: append(callgraph.ListColumns(), extraColumns...),
	}
	memory := admission.NewAccount(ctx)
	defer memory.Close()
	err = r.Queries.Scan(ctx, r.snapshot, request, func(scannedBlock *block.Block) error {
		if scannedBlock.RowCount == 0 {
			return nil
		}
		blocks = append(blocks, scannedBlock)
		return memory.Reserve(int64(scannedBlock.SizeBytes()))
	})
	return blocks, err
}
