package query

import (
	"cmp"
	"context"
	"slices"
	"sort"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/shard"
)

// These bound the time for which work on a memtable holds a scheduler slot. Summaries and scans by run get larger
// chunks, because they create every group, or classify every series, again in each.
const (
	memtableChunkRows = 1 << 16
	summaryChunkRows  = 1 << 18
)

// chunk is the granule of scheduling: some rows of a memtable or of one block of a part.
type chunk struct {
	unitIndex int
	rowRanges []rowRange
	times     model.TimeRange // Contains the time of every row.

	memtable *block.Block // Nil for a part.

	*openedPart
	blockIndex int
	// mask, unless it is zero, excludes the rows whose log index is outside it.
	mask model.LogRange
}

type rowRange struct{ first, end int }

type openedPart struct {
	id     model.PartID
	reader *part.Reader
	isCold bool
}

// addRows adds rows that follow those of c.
func (c *chunk) addRows(added rowRange, times model.TimeRange) {
	if last := len(c.rowRanges) - 1; last >= 0 && c.rowRanges[last].end == added.first {
		c.rowRanges[last].end = added.end
	} else {
		c.rowRanges = append(c.rowRanges, added)
	}
	c.times = c.times.Union(times)
}

func (c *chunk) countRows() (rowCount int) {
	for _, rows := range c.rowRanges {
		rowCount += rows.end - rows.first
	}
	return rowCount
}

func (c *chunk) getInfo() *part.BlockInfo { return &c.reader.ListBlocks()[c.blockIndex] }

// listAllChunks returns the chunks of every unit of the task that can have selected rows, in unit order.
func (w *worker) listAllChunks(ctx context.Context) ([]chunk, error) {
	chunksByUnit := make([][]chunk, len(w.Units))
	err := runInParallel(ctx, len(w.Units), maxOpenUnits, func(ctx context.Context, unitIndex int) (err error) {
		chunksByUnit[unitIndex], err = w.listChunks(ctx, &w.Units[unitIndex], w.program, w.Ranges)
		for index := range chunksByUnit[unitIndex] {
			chunksByUnit[unitIndex][index].unitIndex = unitIndex
		}
		return err
	})
	return slices.Concat(chunksByUnit...), err
}

// listChunks returns the chunks of u that can have rows which p selects in ranges.
func (w *worker) listChunks(ctx context.Context, u *unit, p *program, ranges []model.TimeRange) ([]chunk, error) {
	if u.Part != 0 {
		opened, err := w.openUnit(ctx, u)
		if err != nil {
			return nil, err
		}
		return w.listPartChunks(ctx, opened, u, p, ranges)
	}
	w.statistics.add(CounterLogRanges, 1)
	memtables, err := w.engine.options.Logs.ReadLog(ctx, u.Log, w.Tenant, p.Signal)
	if err != nil {
		return w.listFlushedChunks(ctx, u, p, ranges, err)
	}
	var chunks []chunk
	chunkRows := memtableChunkRows
	if w.program == nil || w.program.selector.Runs != nil {
		chunkRows = summaryChunkRows
	}
	for _, rows := range memtables {
		chunks = appendMemtableChunks(chunks, rows, p.services, ranges, chunkRows)
	}
	return chunks, nil
}

// appendMemtableChunks groups the runs of rows that have one of services and overlap ranges into chunks of about
// chunkRows rows. No services select all. Adjacent runs form one row range.
func appendMemtableChunks(chunks []chunk, rows shard.Rows, services []string, ranges []model.TimeRange, chunkRows int) []chunk {
	rowCount := chunkRows
	for _, run := range rows.Services.ListRuns(rows.Block, services) {
		added := rowRange{max(int(run.FirstRow), rows.FirstRow), min(int(run.EndRow), rows.EndRow)}
		if added.first >= added.end || !overlapsAny(ranges, run.Times) {
			continue
		}
		if rowCount >= chunkRows {
			chunks, rowCount = append(chunks, chunk{memtable: rows.Block}), 0
		}
		chunks[len(chunks)-1].addRows(added, run.Times)
		rowCount += added.end - added.first
	}
	return chunks
}

// listFlushedChunks reads a log range that ReadLog failed on from the parts that were flushed since the plan.
// Every epoch that includes the range keeps those parts alive.
func (w *worker) listFlushedChunks(ctx context.Context, u *unit, p *program, ranges []model.TimeRange, readErr error) ([]chunk, error) {
	if model.HasCode(readErr, model.CodeMoved) {
		if err := w.engine.options.Catalog.Sync(ctx); err != nil {
			return nil, err
		}
	}
	var chunks []chunk
	for remaining := *u; remaining.Log.After < remaining.Log.Through; {
		entry := w.engine.options.Catalog.State().FindCoveragePart(u.Log.Shard, remaining.Log.After)
		if entry == nil && remaining.Log.After == u.Log.After {
			return nil, readErr
		}
		if entry == nil {
			unflushed, err := w.listChunks(ctx, &remaining, p, ranges)
			return append(chunks, unflushed...), err
		}
		opened, err := w.openEntry(ctx, entry)
		if err != nil {
			return nil, err
		}
		flushed, err := w.listPartChunks(ctx, opened, &remaining, p, ranges)
		if err != nil {
			return nil, err
		}
		chunks, remaining.Log.After = append(chunks, flushed...), entry.Log.Through
	}
	return chunks, nil
}

func (w *worker) openUnit(ctx context.Context, u *unit) (*openedPart, error) {
	source := w.engine.options.Catalog
	entry := u.findEntry(source.State())
	if entry == nil {
		// The coordinator's catalog is ahead of this node's.
		if err := source.Sync(ctx); err != nil {
			return nil, err
		}
		if entry = u.findEntry(source.State()); entry == nil {
			return nil, model.Errorf(model.CodeMoved, "%s is no longer in the catalog", u)
		}
	}
	return w.openEntry(ctx, entry)
}

func (w *worker) openEntry(ctx context.Context, entry *catalog.Part) (*openedPart, error) {
	w.statistics.add(CounterParts, 1)
	reader, err := w.engine.options.Parts.OpenPart(ctx, entry)
	hasDiskCopy := slices.ContainsFunc(entry.Locations, func(location catalog.Location) bool { return !isCold(location) })
	return &openedPart{id: entry.ID, reader: reader, isCold: !hasDiskCopy}, err
}

// listPartChunks prunes the blocks of a part by its index and filters.
func (w *worker) listPartChunks(ctx context.Context, opened *openedPart, u *unit, p *program, ranges []model.TimeRange) ([]chunk, error) {
	var chunks []chunk
	blocks := opened.reader.ListBlocks()
	first, end := findBlocks(blocks, w.Tenant, p.Signal, p.services)
	for blockIndex := first; blockIndex < end; blockIndex++ {
		info := &blocks[blockIndex]
		if _, isListed := slices.BinarySearch(u.Blocks, blockIndex); (len(u.Blocks) > 0 && !isListed) || !overlapsAny(ranges, info.Times) || !p.mayMatchBlock(info) {
			continue
		}
		added := chunk{openedPart: opened, blockIndex: blockIndex, mask: u.Log}
		for _, rows := range info.Services {
			if overlapsAny(ranges, rows.Times) && p.matchService(rows.Service) {
				added.addRows(rowRange{rows.FirstRow, rows.EndRow}, rows.Times)
			}
		}
		if len(added.rowRanges) > 0 {
			chunks = append(chunks, added)
		}
	}
	if len(u.Blocks) > 0 {
		return chunks, nil
	}
	return applyPartFilters(ctx, opened.reader, p, chunks)
}

// findBlocks returns the range of the blocks of a part that have the tenant, the signal and, unless services is empty,
// a service between the first and the last of the sorted services.
func findBlocks(blocks []part.BlockInfo, tenant string, signal model.Signal, services []string) (first, end int) {
	compareKey := func(info *part.BlockInfo) int {
		return cmp.Or(cmp.Compare(info.Tenant, tenant), cmp.Compare(info.Signal, signal))
	}
	first = sort.Search(len(blocks), func(index int) bool {
		order, stored := compareKey(&blocks[index]), blocks[index].Services
		return order > 0 || order == 0 && (len(services) == 0 || stored[len(stored)-1].Service >= services[0])
	})
	end = sort.Search(len(blocks), func(index int) bool {
		order := compareKey(&blocks[index])
		return order > 0 || order == 0 && len(services) > 0 && blocks[index].Services[0].Service > services[len(services)-1]
	})
	return first, end
}

func (p *program) matchService(service string) bool {
	if _, found := slices.BinarySearch(p.services, service); !found && len(p.services) > 0 {
		return false
	}
	return !slices.ContainsFunc(p.servicePredicates, func(predicate *kernel.Predicate) bool { return !predicate.MatchString(service) })
}

// mayMatchBlock uses the column statistics of a block.
func (p *program) mayMatchBlock(info *part.BlockInfo) bool {
	return !slices.ContainsFunc(p.columnPredicates, func(predicate *kernel.Predicate) bool {
		if predicate.Field != block.ColumnDuration {
			return false
		}
		columns := findColumnInfos(info, block.ColumnDuration)
		return len(columns) == 1 && !predicate.MayMatchIntegers(columns[0].Min, columns[0].Max)
	})
}

// hasOnlyStringBodies reports whether the part's body filter and search cover every body of the block.
func hasOnlyStringBodies(info *part.BlockInfo) bool {
	return !slices.ContainsFunc(findColumnInfos(info, block.ColumnBody), func(column part.ColumnInfo) bool { return column.Type != block.String })
}

// applyPartFilters removes the chunks that the part's trace ID and token filters exclude.
func applyPartFilters(ctx context.Context, reader *part.Reader, p *program, chunks []chunk) ([]chunk, error) {
	const maxTraceIDCount = 256
	for _, predicate := range p.traceIDPredicates {
		traceIDs, _ := predicate.GetAcceptedStrings()
		if len(traceIDs) > maxTraceIDCount || len(chunks) == 0 {
			continue
		}
		isCandidate, err := reader.MayContainTraceID(ctx, traceIDs...)
		if err != nil {
			return nil, err
		}
		chunks = slices.DeleteFunc(chunks, func(c chunk) bool { return !isCandidate[c.blockIndex] })
	}
	for _, predicate := range p.bodyPredicates {
		for _, required := range predicate.GetRequiredStrings() {
			if predicate.Field != kernel.FieldBody || len(chunks) == 0 {
				break
			}
			mayContain, err := reader.MayContainSubstring(ctx, required)
			if err != nil {
				return nil, err
			}
			chunks = slices.DeleteFunc(chunks, func(c chunk) bool { return !mayContain[c.blockIndex] && hasOnlyStringBodies(c.getInfo()) })
		}
	}
	return chunks, nil
}

// forEachChunk calls visit for each chunk, roughly in order, from several goroutines that each hold a scheduler slot.
func (w *worker) forEachChunk(ctx context.Context, chunks []chunk, visit func(context.Context, *kernel.Evaluator, *chunk) error) error {
	getScheduler := func(c *chunk) *scheduler {
		if c.openedPart != nil && c.isCold {
			return w.engine.coldScheduler
		}
		return w.engine.scheduler
	}
	concurrency := 0
	for index := range chunks {
		concurrency = max(concurrency, getScheduler(&chunks[index]).slotCount)
	}
	return runInParallel(ctx, len(chunks), concurrency, func(ctx context.Context, index int) error {
		return getScheduler(&chunks[index]).run(ctx, w.Tenant, func() error {
			evaluator := kernel.AcquireEvaluator()
			err := visit(ctx, evaluator, &chunks[index])
			evaluator.Release() // Not deferred: a panic can leave its buffers inconsistent.
			return err
		})
	})
}
