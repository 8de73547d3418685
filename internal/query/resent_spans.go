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
)

// A span that was sent in several batches has a row for each. A request that names its traces returns one of them, as
// the Jaeger API does. It runs on the coordinator, on the distinct spans. A request that needs only some columns first
// reads the identities, and runs as usual if none repeats.

// namesTraces reports whether conditions restrict a request for spans to a list of trace IDs.
func namesTraces(signal model.Signal, conditions []kernel.Condition) bool {
	return signal == model.Traces && slices.ContainsFunc(conditions, func(condition kernel.Condition) bool {
		return condition.Field == kernel.FieldTraceID && (condition.Op == OpEqual || condition.Op == OpIn) &&
			!slices.ContainsFunc(condition.Literals, func(literal block.Value) bool {
				return literal.Type == block.Nested
			})
	})
}

// spanRow locates a row in scannedSpans.blocks.
type spanRow struct{ blockIndex, row int }

// scannedSpans is the rows of a scan.
type scannedSpans struct {
	blocks        []*block.Block
	times         model.TimeRange
	rowCount      int
	preferredRows map[otlp.SpanIdentity]spanRow
}

func (e *Engine) scanSpans(
	ctx context.Context, snapshot catalog.Snapshot, request ScanRequest, memory *admission.Account,
) (*scannedSpans, error) {
	const bytesPerIdentity = 64
	spanSet := &scannedSpans{preferredRows: map[otlp.SpanIdentity]spanRow{}}
	return spanSet, e.Scan(ctx, snapshot, request, func(spans *block.Block) error {
		spanSet.addBlock(spans)
		return memory.Reserve(int64(2*spans.SizeBytes() + spans.RowCount*bytesPerIdentity))
	})
}

func (s *scannedSpans) addBlock(spans *block.Block) {
	s.blocks, s.rowCount = append(s.blocks, spans), s.rowCount+spans.RowCount
	encodeRow := func(location spanRow) otlp.SpanCopy {
		return otlp.NewSpanCopy(nil, s.blocks[location.blockIndex], location.row)
	}
	endTimes := spans.GetTimes()
	for row, identity := range otlp.IdentifySpans(spans) {
		s.times = s.times.Union(model.TimeRange{Start: endTimes[row], End: endTimes[row] + 1})
		newRow := spanRow{len(s.blocks) - 1, row}
		if other, exists := s.preferredRows[identity]; !exists || encodeRow(newRow).Compare(encodeRow(other)) < 0 {
			s.preferredRows[identity] = newRow
		}
	}
}

// countDistinct returns the number of distinct spans that do not end at excludedTime.
func (s *scannedSpans) countDistinct(excludedTime int64) (count int) {
	for _, location := range s.preferredRows {
		if s.blocks[location.blockIndex].GetTimes()[location.row] != excludedTime {
			count++
		}
	}
	return count
}

// takeDistinct returns the preferred copy of each span.
func (s *scannedSpans) takeDistinct() (distinct []*block.Block) {
	rowsByBlock := make([][]uint32, len(s.blocks))
	for _, location := range s.preferredRows {
		rowsByBlock[location.blockIndex] = append(rowsByBlock[location.blockIndex], uint32(location.row))
	}
	for index, rows := range rowsByBlock {
		if slices.Sort(rows); len(rows) > 0 {
			distinct = append(distinct, s.blocks[index].Take(rows))
		}
	}
	return distinct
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
	spanSet, err := e.scanSpans(ctx, snapshot, request, memory)
	blocks := spanSet.takeDistinct()
	for index := 0; index < len(blocks) && err == nil; index++ {
		err = visit(blocks[index])
	}
	return err
}

// removeResentSpans returns the part of times that the requested page of a request for named traces depends on. It
// can set c.distinctSpans.
func (c *coordinator) removeResentSpans(
	ctx context.Context, filter []Filter, times model.TimeRange, page kernel.Page,
) (model.TimeRange, error) {
	snapshot := catalog.Snapshot{Tenant: c.tenant, Epoch: c.epoch}
	request := ScanRequest{Signal: model.Traces, Times: times, Filter: filter, Descending: page.Descending}
	isListing, cursorTime := c.program.Aggregation == nil, int64(math.MinInt64)
	if isListing && len(page.AfterKey) > 0 {
		cursorTime = kernel.GetKeyTime(page.AfterKey)
		request.Times = page.RestrictRanks(times, page.ToRank(cursorTime), math.MaxInt64)
	}
	if isListing {
		request.Limit = page.Limit + 2 // With the row at the cursor, and one of the next page.
	}
	needsAllColumns := isListing && len(c.program.Fields) == 0
	if !needsAllColumns {
		request.Columns = otlp.SpanIdentityColumns
	}
	spanSet, err := c.engine.scanSpans(ctx, snapshot, request, c.memory)
	// The distinct spans must fill a page of request.Limit rows, and show whether another follows.
	for err == nil && isListing && spanSet.rowCount >= request.Limit &&
		spanSet.countDistinct(cursorTime) <= page.Limit {
		request.Limit *= 2
		c.memory.ReleaseAll()
		spanSet, err = c.engine.scanSpans(ctx, snapshot, request, c.memory)
	}
	if err != nil || (!needsAllColumns && len(spanSet.preferredRows) == spanSet.rowCount) {
		return spanSet.times, err
	}
	if !needsAllColumns {
		request.Times, request.Columns, request.Limit = spanSet.times, nil, 0
		c.memory.ReleaseAll()
		spanSet, err = c.engine.scanSpans(ctx, snapshot, request, c.memory)
	}
	c.distinctSpans = spanSet.takeDistinct()
	return spanSet.times, err
}

// listDistinctGroups is listGroups for c.distinctSpans.
func (c *coordinator) listDistinctGroups(
	ctx context.Context, times model.TimeRange, page kernel.Page,
) (rows []Row, nextKey []byte, err error) {
	work := dispatch.Task{Kind: dispatch.KindAggregate, Ranges: []model.TimeRange{times}}
	payload, err := c.engine.executor.RunOnBlocks(ctx, work, c.program, c.distinctSpans)
	if err != nil {
		return nil, nil, err
	}
	table := scan.NewTable(c.program, kernel.Page{}, c.memory)
	if err := table.MergePartial(payload); err != nil {
		return nil, nil, err
	}
	rows, nextKey = table.ListRows(page)
	return rows, nextKey, nil
}

// fetchDistinctRecords is fetchRecords for c.distinctSpans.
func (c *coordinator) fetchDistinctRecords(
	ctx context.Context, times model.TimeRange, page kernel.Page,
) ([]kernel.Record, error) {
	work := dispatch.Task{Kind: dispatch.KindListRecords, Ranges: []model.TimeRange{times}, Page: page}
	payload, err := c.engine.executor.RunOnBlocks(ctx, work, c.program, c.distinctSpans)
	selection := page.NewRecordSelection()
	if err == nil {
		err = scan.DecodeRecords(payload, func(r kernel.Record) { selection.Add(r) })
	}
	return selection.ListSorted(), err
}
