package query

import (
	"cmp"
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/query/dispatch"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/query/scan"
	"github.com/epochstore/epochstore/internal/wire"
)

// scanBatchUnits limits the units whose results a scan holds at once.
const scanBatchUnits = 512

// Scan calls visit, from one goroutine at a time and in no particular order, with blocks that together hold each
// selected row once. visit may retain the blocks. It holds a CPU slot, so it should not block.
func (e *Engine) Scan(
	ctx context.Context, snapshot catalog.Snapshot, request ScanRequest, visit func(*block.Block) error,
) error {
	return e.ScanReduced(ctx, snapshot, request, func(data []byte) error {
		result, err := block.Decode(data)
		if err != nil {
			return err
		}
		return visit(result)
	})
}

// ScanReduced is Scan, but the nodes that hold the rows pass each block to the Reduce function of request.Selector,
// and visit receives the results that are not empty. Without that function, it receives encoded blocks.
func (e *Engine) ScanReduced(
	ctx context.Context, snapshot catalog.Snapshot, request ScanRequest, visit func(partial []byte) error,
) error {
	conditions, err := convertFilters(request.Filter)
	if err != nil {
		return err
	}
	columns := []string{"*"}
	if request.Columns != nil {
		columns = slices.Concat(request.Columns, []string{block.ColumnTime, block.ColumnOrigin, block.ColumnSeries})
	}
	program, err := e.compileShape(scan.Shape{
		Signal: request.Signal, Conditions: conditions, Columns: columns, Distinct: request.Distinct,
		Selector: request.Selector, SelectorArgument: request.SelectorArgument,
		SelectorRegexBytes: request.SelectorRegexBytes,
	})
	if err != nil {
		return err
	}
	c := e.newCoordinator(ctx, snapshot, program)
	defer c.memory.Close()
	c.afterEpoch = request.AfterEpoch
	s := &scanSteps{coordinator: c, visit: visit, batchUnits: scanBatchUnits, responseBytes: request.ResponseBytes}
	if request.ResponseBytes > 0 {
		s.batchUnits, s.isDivided = 1, true
	}
	page := kernel.Page{Limit: request.Limit, Descending: request.Descending}
	if page.Limit == 0 {
		return c.visitSteps(ctx, request.Times, page, func(step *dispatch.Plan) error {
			return s.readUnits(ctx, step.Units, step.Times)
		})
	}
	return c.visitFirstRows(ctx, request.Times, page, func(first firstRows, _ kernel.Page) error {
		c.memory.ReleaseAll()
		return s.readUnits(ctx, first.Units, first.Times)
	})
}

// scaleBatch returns the number of units that give responses of about expectedBytes, if unitCount gave responses.
func scaleBatch(unitCount int, responses []dispatch.Response, expectedBytes int64) int {
	sizeBytes := 1 + measureResponses(responses)
	return max(1, int(min(int64(unitCount)*min(expectedBytes, 2*sizeBytes)/sizeBytes, scanBatchUnits)))
}

// visitPartials returns the units that responses report as unread.
func visitPartials(
	ctx context.Context, responses []dispatch.Response, visit func([]byte) error,
) (unread []dispatch.Unit, err error) {
	for _, response := range responses {
		reader := wire.NewReader(response.Payload)
		for _, remaining := range response.Units {
			remaining.Blocks = make([]int, reader.ReadCount())
			if len(remaining.Blocks) == 0 {
				continue
			}
			for index := range remaining.Blocks {
				remaining.Blocks[index] = int(reader.ReadUvarint())
			}
			if slices.Sort(remaining.Blocks); remaining.Part == 0 {
				remaining.Blocks = nil
			}
			unread = append(unread, remaining)
		}
		for len(reader.Remaining()) > 0 {
			if partial := reader.ReadBytes(); len(partial) > 0 {
				if err := cmp.Or(visit(partial), admission.Yield(ctx)); err != nil {
					return nil, err
				}
			}
		}
		if err := reader.Err(); err != nil {
			return nil, err
		}
	}
	return unread, nil
}
