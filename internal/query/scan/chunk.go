package scan

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/query/dispatch"
	"github.com/epochstore/epochstore/internal/shard"
)

// These bound the time for which work on a memtable holds a CPU slot. Scans by run get larger chunks, because they
// classify every series again in each.
const (
	memtableChunkRows = 1 << 16
	runChunkRows      = 1 << 18
)

// chunk is the granule of scheduling: some rows of a memtable or of one block of a part.
type chunk struct {
	unitIndex int
	rowRanges []rowRange
	times     model.TimeRange // Contains the time of every row.

	memtable *block.Block       // Nil for a part.
	schemas  *block.SchemaIndex // Of memtable. Optional.

	*openedPart
	blockIndex int
	mask       rowMask
	isStarted  bool // The response has some of its rows, so it cannot leave the others unread.

	transient *transientColumns // If not nil, columns are decoded into it instead of the cache.

	batch []chunk // If not nil, the chunk is the first of these and stands for all, whose times it has.
	// The bounds on the index of batch.
	indexRowLimit int
	indexBytes    int64
}

type rowRange struct{ first, end int }

type openedPart struct {
	id     model.PartID
	reader *part.Reader
	isCold bool
}

// addRows adds rows that follow those of c.
func (c *chunk) addRows(addedRows rowRange, times model.TimeRange) {
	if last := len(c.rowRanges) - 1; last >= 0 && c.rowRanges[last].end == addedRows.first {
		c.rowRanges[last].end = addedRows.end
	} else {
		c.rowRanges = append(c.rowRanges, addedRows)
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
	return w.listChunksIn(ctx, func(*dispatch.Unit) []model.TimeRange { return w.Ranges })
}

// listChunksIn is listAllChunks for other ranges than those of the task.
func (w *worker) listChunksIn(ctx context.Context, getRanges func(*dispatch.Unit) []model.TimeRange) ([]chunk, error) {
	chunksByUnit := make([][]chunk, len(w.Units))
	err := admission.ForEach(ctx, len(w.Units), maxOpenUnits, func(ctx context.Context, unitIndex int) (err error) {
		chunksByUnit[unitIndex], err = w.listChunks(ctx, &w.Units[unitIndex], w.program, getRanges(&w.Units[unitIndex]))
		for index := range chunksByUnit[unitIndex] {
			chunksByUnit[unitIndex][index].unitIndex = unitIndex
		}
		return err
	})
	return slices.Concat(chunksByUnit...), err
}

// listChunks returns the chunks of u that can have rows which p selects in ranges.
func (w *worker) listChunks(
	ctx context.Context, u *dispatch.Unit, p *Program, ranges []model.TimeRange,
) ([]chunk, error) {
	if u.Part != 0 {
		flushedPart, err := w.openUnit(ctx, u)
		if err != nil {
			return nil, err
		}
		return w.listPartChunks(ctx, flushedPart, u, p, ranges)
	}
	w.statistics.Add(dispatch.CounterLogRanges, 1)
	memtables, err := w.executor.options.Logs.ReadLog(ctx, u.Log, w.Tenant, p.Signal)
	if err != nil {
		return w.listFlushedChunks(ctx, u, p, ranges, err)
	}
	var chunks []chunk
	chunkRows := memtableChunkRows
	if w.program.selector.Runs != nil {
		chunkRows = runChunkRows
	}
	for _, rows := range memtables {
		chunks = appendMemtableChunks(chunks, rows, p.Services, ranges, chunkRows)
	}
	return chunks, nil
}

// appendMemtableChunks groups the runs of rows that have one of services and overlap ranges into chunks of about
// chunkRows rows. No services select all. Adjacent runs form one row range.
func appendMemtableChunks(
	chunks []chunk, rows shard.Rows, services []string, ranges []model.TimeRange, chunkRows int,
) []chunk {
	rowCount := chunkRows
	for _, run := range rows.Services.ListRuns(rows.Block, services) {
		addedRows := rowRange{max(int(run.FirstRow), rows.FirstRow), min(int(run.EndRow), rows.EndRow)}
		if addedRows.first >= addedRows.end || !dispatch.OverlapsAny(ranges, run.Times) {
			continue
		}
		if rowCount >= chunkRows {
			chunks, rowCount = append(chunks, chunk{memtable: rows.Block, schemas: rows.Schemas}), 0
		}
		chunks[len(chunks)-1].addRows(addedRows, run.Times)
		rowCount += addedRows.end - addedRows.first
	}
	return chunks
}

// listFlushedChunks reads a log range that ReadLog failed on from the parts that were flushed since the plan.
// The layout of the plan keeps those parts alive.
func (w *worker) listFlushedChunks(
	ctx context.Context, u *dispatch.Unit, p *Program, ranges []model.TimeRange, readErr error,
) ([]chunk, error) {
	if model.HasCode(readErr, model.CodeMoved) {
		if err := w.executor.options.Catalog.Sync(ctx); err != nil {
			return nil, err
		}
	}
	var chunks []chunk
	for remaining := *u; remaining.Log.After < remaining.Log.Through; {
		entry := w.executor.options.Catalog.State().FindCoveragePart(u.Log.Shard, remaining.Log.After)
		if entry == nil && remaining.Log.After == u.Log.After {
			return nil, readErr
		}
		if entry == nil {
			logChunks, err := w.listChunks(ctx, &remaining, p, ranges)
			return append(chunks, logChunks...), err
		}
		flushedPart, err := w.openEntry(ctx, entry)
		if err != nil {
			return nil, err
		}
		partChunks, err := w.listPartChunks(ctx, flushedPart, &remaining, p, ranges)
		if err != nil {
			return nil, err
		}
		chunks, remaining.Log.After = append(chunks, partChunks...), entry.Log.Through
	}
	return chunks, nil
}

func (w *worker) openUnit(ctx context.Context, u *dispatch.Unit) (*openedPart, error) {
	source := w.executor.options.Catalog
	entry := u.FindEntry(source.State())
	if entry == nil {
		// The coordinator's catalog is ahead of this node's.
		if err := source.Sync(ctx); err != nil {
			return nil, err
		}
		entry = u.FindEntry(source.State())
		if entry == nil {
			return nil, model.Errorf(model.CodeMoved, "%s is no longer in the catalog", u)
		}
	}
	return w.openEntry(ctx, entry)
}

func (w *worker) openEntry(ctx context.Context, entry *catalog.Part) (*openedPart, error) {
	w.statistics.Add(dispatch.CounterParts, 1)
	reader, err := w.executor.options.Parts.OpenPart(ctx, entry)
	hasDiskCopy := slices.ContainsFunc(entry.Locations, func(location catalog.Location) bool {
		return !dispatch.IsCold(location)
	})
	return &openedPart{id: entry.ID, reader: reader, isCold: !hasDiskCopy}, err
}
