package query

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/wire"
)

// resultKey identifies a partial result: that of one computation over the rows of some units in a time range.
type resultKey struct {
	kind        taskKind
	tenant      string
	computation xxh3.Uint128
	times       model.TimeRange
	units       unitsHash
	// isWorker separates the keys of tasks from those of their coordinators, which wait for them.
	isWorker bool
}

const minuteNanos = int64(time.Minute)

// maxSplitMinutes is the longest window whose aggregates are cached by minute. It can overlap one more minute.
const maxSplitMinutes = min(180, kernel.MaxRangeCount-1)

// splitByMinute returns the intersections of times with the minutes that it overlaps.
func splitByMinute(times model.TimeRange) []model.TimeRange {
	var ranges []model.TimeRange
	for start := times.Start; start < times.End; start = ranges[len(ranges)-1].End {
		end := times.End
		if remainingNanos := minuteNanos - (start%minuteNanos+minuteNanos)%minuteNanos; uint64(end-start) > uint64(remainingNanos) {
			end = start + remainingNanos
		}
		ranges = append(ranges, model.TimeRange{Start: start, End: end})
	}
	return ranges
}

// listGroups returns a page of an aggregate query. A query about particular services is computed and cached by
// minute, so that the overlapping windows of concurrent investigations share their scans. In any other, each node keeps
// only its own first groups of the page, which include its share of every group on the page.
func (c *coordinator) listGroups(ctx context.Context, times model.TimeRange, requested page) (rows []Row, nextKey []byte, err error) {
	units, release, err := c.planHeldUnits(ctx, c.program.buildSelector(c.tenant, times))
	defer release()
	if err != nil {
		return nil, nil, err
	}
	ranges, retained := []model.TimeRange{times}, requested
	if c.program.aggregation.IsWildcard() {
		retained = page{}
	}
	counted, err := c.aggregateCounts(ctx, units, times, retained)
	if err != nil {
		return nil, nil, err
	}
	if counted != nil {
		rows, nextKey = counted.ListRows(requested.Page)
		return rows, nextKey, nil
	}
	if len(c.program.services) > 0 && uint64(times.End-times.Start) <= uint64(maxSplitMinutes*minuteNanos) {
		ranges, retained = splitByMinute(times), page{}
	}
	keys, computation := make([]resultKey, len(ranges)), retained.hashComputation(c.program)
	for index, hash := range hashUnits(units, ranges) {
		keys[index] = resultKey{kind: taskAggregate, tenant: c.tenant, computation: computation, times: ranges[index], units: hash}
	}
	partials, err := c.engine.results.GetOrComputeBatch(ctx, keys, func(ctx context.Context, indexes []int) ([]cache.Sized[[]byte], error) {
		return c.fetchPartials(ctx, units, pickElements(ranges, indexes), retained)
	})
	if err != nil {
		return nil, nil, err
	}
	table := newAccountedTable(c.program, []model.TimeRange{times}, retained, c.memory)
	err = admission.Run(ctx, func(ctx context.Context) error {
		for _, partial := range partials {
			if err := cmp.Or(table.merge(0, partial), admission.Yield(ctx)); err != nil {
				return err
			}
		}
		rows, nextKey = table.ListRows(requested.Page)
		return nil
	})
	return rows, nextKey, err
}

// fetchPartials returns the partial result of each range.
func (c *coordinator) fetchPartials(ctx context.Context, units []unit, ranges []model.TimeRange, retained page) ([]cache.Sized[[]byte], error) {
	responses, err := c.dispatch(ctx, task{Kind: taskAggregate, Units: selectUnits(units, ranges), Ranges: ranges, Page: retained})
	if err != nil {
		return nil, err
	}
	pieces := make([][][]byte, len(ranges))
	for _, received := range responses {
		reader := wire.NewReader(received.payload)
		for index := range ranges {
			pieces[index] = append(pieces[index], reader.ReadBytes())
		}
		if err := reader.Err(); err != nil {
			return nil, err
		}
	}
	if len(ranges) == 1 {
		return attachSizes([][]byte{slices.Concat(pieces[0]...)}), nil // The caller merges it next.
	}
	partials, err := mergePartials(c.program, ranges, retained, pieces, c.memory)
	return attachSizes(partials), err
}

func attachSizes(values [][]byte) []cache.Sized[[]byte] {
	sized := make([]cache.Sized[[]byte], len(values))
	for index, value := range values {
		sized[index] = cache.Sized[[]byte]{Value: value, SizeBytes: int64(cap(value))}
	}
	return sized
}

// mergePartials returns, for each range, one partial result that combines its pieces.
func mergePartials(p *program, ranges []model.TimeRange, retained page, pieces [][][]byte, memory *admission.Account) ([][]byte, error) {
	partials := make([][]byte, len(ranges))
	table := newAccountedTable(p, ranges, retained, memory)
	defer table.release()
	for rangeIndex := range ranges {
		if len(pieces[rangeIndex]) == 1 {
			partials[rangeIndex] = pieces[rangeIndex][0]
			continue
		}
		for _, piece := range pieces[rangeIndex] {
			if err := table.merge(rangeIndex, piece); err != nil {
				return nil, err
			}
		}
	}
	table.AppendPartials(partials)
	return partials, nil
}

// accountedTable is a table whose size counts against a memory account.
type accountedTable struct {
	*kernel.Table
	memory        *admission.Account
	reservedBytes int64
}

func newAccountedTable(p *program, ranges []model.TimeRange, retained page, memory *admission.Account) *accountedTable {
	return &accountedTable{Table: kernel.NewTable(p.aggregation, ranges, retained.Page), memory: memory}
}

func (t *accountedTable) updateReservation() error {
	sizeBytes := 2 * t.GetSizeBytes() // The table is copied when it grows, and when it is encoded.
	err := t.memory.Reserve(sizeBytes - t.reservedBytes)
	if err == nil {
		t.reservedBytes = sizeBytes
	}
	return err
}

func (t *accountedTable) merge(rangeIndex int, partial []byte) error {
	if err := t.MergePartial(rangeIndex, partial); err != nil {
		return err
	}
	return t.updateReservation()
}

func (t *accountedTable) release() { t.memory.Release(t.reservedBytes) }

// aggregate answers taskAggregate with one length-prefixed partial result per range.
func (w *worker) aggregate(ctx context.Context) ([]byte, error) {
	var mutex sync.Mutex
	pieces := make([][][]byte, len(w.Ranges))
	err := admission.ForEach(ctx, len(w.Units), maxOpenUnits, func(ctx context.Context, unitIndex int) error {
		u := &w.Units[unitIndex]
		first, end := findOverlappingRanges(w.Ranges, u.Times)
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
		partials, err := mergePartials(w.program, w.Ranges, w.Page, pieces, w.memory)
		for _, partial := range partials {
			payload = wire.AppendBytes(payload, partial)
		}
		return err
	})
	return payload, err
}

// lacksServices reports whether u is a log range or a flush without rows of the program's services in the task's ranges.
// That holds for most shards, and their indexes show it in less time than caching the empty results takes.
func (w *worker) lacksServices(ctx context.Context, u *unit) (bool, error) {
	if len(w.program.services) == 0 {
		return false, nil
	}
	if entry := u.findEntry(w.engine.options.Catalog.State()); u.Part != 0 && (entry == nil || entry.Kind != catalog.Flushed) {
		return false, nil
	}
	uncounted := worker{task: w.task, engine: w.engine, memory: w.memory}
	chunks, err := uncounted.listChunks(ctx, u, &program{shape: shape{Signal: w.program.Signal}, services: w.program.services}, w.Ranges)
	return len(chunks) == 0, err
}

// getUnitPartials returns the partial result of u for each range. A range is clipped to the unit in its cache key,
// so that all windows which contain the unit share one entry.
func (w *worker) getUnitPartials(ctx context.Context, u *unit, ranges []model.TimeRange) ([][]byte, error) {
	keys, computation := make([]resultKey, len(ranges)), w.Page.hashComputation(w.program)
	for index := range ranges {
		keys[index] = resultKey{
			kind: taskAggregate, tenant: w.Tenant, computation: computation, times: ranges[index].Intersect(u.Times), isWorker: true,
		}
		keys[index].units.add(u)
	}
	return w.engine.results.GetOrComputeBatch(ctx, keys, func(ctx context.Context, indexes []int) ([]cache.Sized[[]byte], error) {
		partials, err := w.aggregateUnit(ctx, u, pickElements(ranges, indexes))
		return attachSizes(partials), err
	})
}

func (w *worker) aggregateUnit(ctx context.Context, u *unit, ranges []model.TimeRange) ([][]byte, error) {
	chunks, err := w.listChunks(ctx, u, w.program, ranges)
	if err != nil {
		return nil, err
	}
	idleTables := make(chan *accountedTable, len(chunks))
	columns := w.program.aggregation.ListColumns(len(ranges))
	err = w.forEachChunk(ctx, chunks, func(ctx context.Context, evaluator *kernel.Evaluator, c *chunk) error {
		source, rows, err := w.selectRowsWithColumns(ctx, evaluator, c, w.program, ranges, columns)
		if err != nil || len(rows) == 0 {
			return err
		}
		var table *accountedTable
		select {
		case table = <-idleTables:
		default:
			table = newAccountedTable(w.program, ranges, w.Page, w.memory)
		}
		defer func() { idleTables <- table }()
		table.Add(evaluator, source, rows, nil)
		return table.updateReservation()
	})
	if err != nil {
		return nil, err
	}
	close(idleTables)
	partials := make([][]byte, len(ranges))
	for table := range idleTables {
		table.AppendPartials(partials)
		table.release()
	}
	return partials, nil
}
