package query

import (
	"context"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/query/dispatch"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/query/scan"
	"github.com/epochstore/epochstore/internal/wire"
)

// A span that was sent in several batches has a row for each. A request that names its traces returns one of them, as
// the Jaeger API does. It first reads only the identities. If one repeats, it runs on the coordinator, on the distinct
// spans.

// namesTraces reports whether conditions restrict a request for spans to a list of trace IDs.
func namesTraces(signal model.Signal, conditions []kernel.Condition) bool {
	return signal == model.Traces && slices.ContainsFunc(conditions, func(condition kernel.Condition) bool {
		return condition.Field == kernel.FieldTraceID && (condition.Op == OpEqual || condition.Op == OpIn) &&
			!slices.ContainsFunc(condition.Literals, func(literal block.Value) bool { return literal.Type == block.Nested })
	})
}

// spanCounts describes the rows of a scan.
type spanCounts struct {
	times      model.TimeRange
	rowCount   int
	identities map[otlp.SpanIdentity]struct{}
	// followingCount is the number of distinct spans at another time than the cursor's.
	followingCount int
}

func (e *Engine) countSpans(
	ctx context.Context, snapshot catalog.Snapshot, request ScanRequest, cursorTime int64,
) (spanCounts, error) {
	const bytesPerIdentity = 48
	memory, counts := admission.NewAccount(ctx), spanCounts{identities: map[otlp.SpanIdentity]struct{}{}}
	defer memory.Close()
	request.Columns = otlp.SpanIdentityColumns
	err := e.Scan(ctx, snapshot, request, func(spans *block.Block) error {
		for row, identity := range otlp.IdentifySpans(spans) {
			endNanos := spans.GetTimes()[row]
			counts.times = counts.times.Union(model.TimeRange{Start: endNanos, End: endNanos + 1})
			if _, exists := counts.identities[identity]; !exists && endNanos != cursorTime {
				counts.followingCount++
			}
			counts.identities[identity] = struct{}{}
		}
		counts.rowCount += spans.RowCount
		return memory.Reserve(int64(spans.RowCount) * bytesPerIdentity)
	})
	return counts, err
}

// readDistinctSpans returns the preferred copy of each span that request selects, with all columns.
func (e *Engine) readDistinctSpans(
	ctx context.Context, snapshot catalog.Snapshot, request ScanRequest, memory *admission.Account,
) (blocks []*block.Block, err error) {
	type locatedCopy struct {
		otlp.SpanCopy
		blockIndex int
		row        uint32
	}
	preferred := map[otlp.SpanIdentity]locatedCopy{}
	err = e.Scan(ctx, snapshot, request, func(spans *block.Block) error {
		sizeBytes := 2 * spans.SizeBytes()
		for row, identity := range otlp.IdentifySpans(spans) {
			added := otlp.NewSpanCopy(nil, spans, row)
			if other, exists := preferred[identity]; !exists || added.Compare(other.SpanCopy) < 0 {
				preferred[identity] = locatedCopy{added, len(blocks), uint32(row)}
				sizeBytes += cap(added.Encoded)
			}
		}
		blocks = append(blocks, spans)
		return memory.Reserve(int64(sizeBytes))
	})
	if err != nil {
		return nil, err
	}
	rowsByBlock := make([][]uint32, len(blocks))
	for _, located := range preferred {
		rowsByBlock[located.blockIndex] = append(rowsByBlock[located.blockIndex], located.row)
	}
	var distinct []*block.Block
	for index, rows := range rowsByBlock {
		if slices.Sort(rows); len(rows) > 0 {
			distinct = append(distinct, blocks[index].Take(rows))
		}
	}
	return distinct, nil
}

// ScanRecords is Scan for whole records. If the filter names traces, visit receives each span once.
func (e *Engine) ScanRecords(
	ctx context.Context, snapshot catalog.Snapshot, request ScanRequest, visit func(*block.Block) error,
) error {
	if conditions, err := convertFilters(request.Filter); err != nil || !namesTraces(request.Signal, conditions) {
		return e.Scan(ctx, snapshot, request, visit)
	}
	memory := admission.NewAccount(ctx)
	defer memory.Close()
	blocks, err := e.readDistinctSpans(ctx, snapshot, request, memory)
	for index := 0; index < len(blocks) && err == nil; index++ {
		err = visit(blocks[index])
	}
	return err
}

// removeResentSpans returns the part of times that the requested page of a request for named traces depends on. If a
// span repeats there, it sets c.distinctSpans.
func (c *coordinator) removeResentSpans(
	ctx context.Context, filter []Filter, times model.TimeRange, requested kernel.Page,
) (model.TimeRange, error) {
	snapshot := catalog.Snapshot{Tenant: c.tenant, Epoch: c.epoch}
	request := ScanRequest{Signal: model.Traces, Times: times, Filter: filter, Descending: requested.Descending}
	isListing, cursorTime := c.program.Aggregation == nil, int64(math.MinInt64)
	if isListing && len(requested.AfterKey) > 0 {
		cursorTime = kernel.GetKeyTime(requested.AfterKey)
		request.Times = requested.RestrictRanks(times, requested.ToRank(cursorTime), math.MaxInt64)
	}
	if isListing {
		request.Limit = requested.Limit + 1
	}
	for ; ; request.Limit *= 2 {
		counts, err := c.engine.countSpans(ctx, snapshot, request, cursorTime)
		if err != nil {
			return times, err
		}
		if isListing && counts.rowCount >= request.Limit && counts.followingCount <= requested.Limit {
			continue // The spans do not fill the page and show that another follows.
		}
		if len(counts.identities) < counts.rowCount {
			request.Times, request.Limit = counts.times, 0
			c.distinctSpans, err = c.engine.readDistinctSpans(ctx, snapshot, request, c.memory)
		}
		return counts.times, err
	}
}

// listDistinctGroups is listGroups for c.distinctSpans.
func (c *coordinator) listDistinctGroups(
	ctx context.Context, times model.TimeRange, requested kernel.Page,
) (rows []Row, nextKey []byte, err error) {
	work := dispatch.Task{Kind: dispatch.KindAggregate, Ranges: []model.TimeRange{times}}
	payload, err := c.engine.executor.RunOnBlocks(ctx, work, c.program, c.distinctSpans)
	if err != nil {
		return nil, nil, err
	}
	table := scan.NewTable(c.program, work.Ranges, kernel.Page{}, c.memory)
	reader := wire.NewReader(payload)
	if err := table.Merge(0, reader.ReadBytes()); err != nil {
		return nil, nil, err
	}
	rows, nextKey = table.ListRows(requested)
	return rows, nextKey, nil
}

// fetchDistinctRecords is fetchRecords for c.distinctSpans.
func (c *coordinator) fetchDistinctRecords(
	ctx context.Context, times model.TimeRange, requested kernel.Page,
) ([]kernel.Record, error) {
	work := dispatch.Task{Kind: dispatch.KindListRecords, Ranges: []model.TimeRange{times}, Page: requested}
	payload, err := c.engine.executor.RunOnBlocks(ctx, work, c.program, c.distinctSpans)
	selection := requested.NewRecordSelection()
	if err == nil {
		err = scan.DecodeRecords(payload, func(r kernel.Record) { selection.Add(r) })
	}
	return selection.ListSorted(), err
}
