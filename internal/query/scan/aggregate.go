package scan

import (
	"context"
	"sync"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/dispatch"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/wire"
)

// aggregate answers KindAggregate with one length-prefixed partial result per range.
func (w *worker) aggregate(ctx context.Context) ([]byte, error) {
	var mutex sync.Mutex
	pieces := make([][][]byte, len(w.Ranges))
	err := admission.ForEach(ctx, len(w.Units), maxOpenUnits, func(ctx context.Context, unitIndex int) error {
		u := &w.Units[unitIndex]
		first, end := dispatch.FindOverlappingRanges(w.Ranges, u.Times)
		if isExcluded, err := w.lacksServices(ctx, u); isExcluded || err != nil {
			return err
		}
		partials, err := w.getUnitPartials(ctx, u, w.Ranges[first:end])
		mutex.Lock()
		defer mutex.Unlock()
		for index, partial := range partials {
			if err == nil && len(partial) > 0 {
				pieces[first+index], err = append(pieces[first+index], partial), w.memory.Reserve(int64(len(partial)))
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	var payload []byte
	err = admission.Run(ctx, func(context.Context) error {
		partials, err := MergePartials(w.program, w.Ranges, w.Page, pieces, w.memory)
		for _, partial := range partials {
			payload = wire.AppendBytes(payload, partial)
		}
		return err
	})
	return payload, err
}

// lacksServices reports whether u is a log range or a flush without rows of the program's services in the task's ranges.
// That holds for most shards, and their indexes show it in less time than caching the empty results takes.
func (w *worker) lacksServices(ctx context.Context, u *dispatch.Unit) (bool, error) {
	if len(w.program.Services) == 0 {
		return false, nil
	}
	if entry := u.FindEntry(w.executor.options.Catalog.State()); u.Part != 0 && (entry == nil || entry.Kind != catalog.Flushed) {
		return false, nil
	}
	uncounted := worker{Task: w.Task, program: w.program, executor: w.executor, memory: w.memory}
	chunks, err := uncounted.listChunks(ctx, u, &Program{Shape: Shape{Signal: w.program.Signal}, Services: w.program.Services}, w.Ranges)
	return len(chunks) == 0, err
}

// getUnitPartials returns the partial result of u for each range. A range is clipped to the unit in its cache key,
// so that all windows which contain the unit share one entry.
func (w *worker) getUnitPartials(ctx context.Context, u *dispatch.Unit, ranges []model.TimeRange) ([][]byte, error) {
	keys, computation := make([]ResultKey, len(ranges)), w.program.HashPage(w.Page)
	for index := range ranges {
		keys[index] = ResultKey{
			Kind: dispatch.KindAggregate, Tenant: w.Tenant, Computation: computation, Times: ranges[index].Intersect(u.Times),
		}
		keys[index].Units.Add(u)
	}
	return w.executor.results.GetOrComputeBatch(ctx, keys, func(ctx context.Context, indexes []int) ([]cache.Sized[[]byte], error) {
		partials, err := w.aggregateUnit(ctx, u, PickElements(ranges, indexes))
		return AttachSizes(partials), err
	})
}

func (w *worker) aggregateUnit(ctx context.Context, u *dispatch.Unit, ranges []model.TimeRange) ([][]byte, error) {
	chunks, err := w.listChunks(ctx, u, w.program, ranges)
	if err != nil {
		return nil, err
	}
	idleTables := make(chan *Table, len(chunks))
	columns := w.program.Aggregation.ListColumns(len(ranges))
	err = w.forEachChunk(ctx, chunks, func(ctx context.Context, evaluator *kernel.Evaluator, c *chunk) error {
		source, rows, err := w.selectRowsWithColumns(ctx, evaluator, c, w.program, ranges, columns)
		if err != nil || len(rows) == 0 {
			return err
		}
		var table *Table
		select {
		case table = <-idleTables:
		default:
			table = NewTable(w.program, ranges, w.Page, w.memory)
		}
		defer func() { idleTables <- table }()
		table.Add(evaluator, source, rows, nil)
		return table.UpdateReservation()
	})
	if err != nil {
		return nil, err
	}
	close(idleTables)
	partials := make([][]byte, len(ranges))
	for table := range idleTables {
		table.AppendPartials(partials)
		table.Release()
	}
	return partials, nil
}
