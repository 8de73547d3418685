package part

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part/logbody"
)

// cursor reads the selected rows of one merge input as runs: consecutive rows of a block that have one origin.
type cursor struct {
	reader  MergeInput
	options *MergeOptions
	// oldestTimes has, by block, the time of the oldest selected row that has not been read, or math.MaxInt64.
	oldestTimes []int64
	times       model.TimeRange // The current partition.
	nextBlock   int
	memory      *arena          // Of block.
	bodies      *logbody.Bodies // Of block.
	// bodiesID identifies bodies in the merge. It starts as the index of the input, and grows by inputCount.
	bodiesID, inputCount uint32

	filters [][filterCount][]byte // Of reader. Nil until a block is copied.

	// The current run: rows of block, or the whole block before nextBlock if isCopy.
	isCopy, isFinished bool
	block              *block.Block
	firstRow, endRow   int
	key                rowKey
	origin, series     []byte
	timeNanos          int64
}

func newCursor(reader MergeInput, options *MergeOptions) *cursor {
	c := &cursor{reader: reader, options: options, oldestTimes: make([]int64, len(reader.blocks))}
	c.memory = cursorArenas.Get().(*arena)
	for index := range reader.blocks {
		c.oldestTimes[index] = math.MaxInt64
		for _, rows := range c.selectServices(&reader.blocks[index]) {
			c.oldestTimes[index] = min(c.oldestTimes[index], rows.Times.Start)
		}
	}
	return c
}

func (c *cursor) selectServices(info *BlockInfo) []ServiceRows {
	return slices.DeleteFunc(slices.Clone(info.Services), func(rows ServiceRows) bool {
		return c.options.Select != nil && !c.options.Select(info.Tenant, info.Signal, rows.Service)
	})
}

func (c *cursor) getOldestTime() int64 {
	if len(c.oldestTimes) == 0 {
		return math.MaxInt64
	}
	return slices.Min(c.oldestTimes)
}

// start moves to the first run of a partition. Partitions must ascend.
func (c *cursor) start(ctx context.Context, times model.TimeRange) error {
	c.times, c.nextBlock, c.block, c.isFinished = times, 0, nil, false
	return c.advance(ctx)
}

func (c *cursor) isAtBlockEnd() bool { return c.block == nil || c.endRow == c.block.RowCount }

// advance moves to the next run.
func (c *cursor) advance(ctx context.Context) error {
	for c.isCopy = false; c.isAtBlockEnd(); {
		c.block, c.bodies, c.endRow = nil, nil, 0
		c.isFinished = c.nextBlock == len(c.oldestTimes)
		if c.isFinished {
			return nil
		}
		blockIndex, info := c.nextBlock, &c.reader.blocks[c.nextBlock]
		c.nextBlock++
		if c.oldestTimes[blockIndex] >= c.times.End {
			continue
		}
		c.isCopy = isWorthCopying(info) && info.Times.Intersect(c.times) == info.Times
		if c.isCopy {
			c.key, c.origin, c.series = rowKey{info.Tenant, info.Signal, info.Services[0].Service}, nil, nil
			c.timeNanos, c.oldestTimes[blockIndex] = info.Times.Start, math.MaxInt64
			return nil
		}
		if err := c.readBlock(ctx, blockIndex); err != nil {
			return err
		}
	}
	origins := c.block.FindColumn(block.ColumnOrigin, block.Bytes)
	c.firstRow, c.origin = c.endRow, origins.GetBytes(c.endRow)
	for c.endRow < c.block.RowCount && origins.Codes[c.endRow] == origins.Codes[c.firstRow] {
		c.endRow++
	}
	c.key = rowKey{c.block.Tenant, c.block.Signal, string(block.GetOriginService(c.origin))}
	c.series = c.block.FindColumn(block.ColumnSeries, block.Bytes).GetRowBytes(c.firstRow)
	c.timeNanos = c.block.GetTimes()[c.firstRow]
	return nil
}

func (c *cursor) readBlock(ctx context.Context, blockIndex int) error {
	info := &c.reader.blocks[blockIndex]
	c.memory.reset()
	if c.memory.spareBodies == nil && info.Signal == model.Logs {
		c.memory.spareBodies, _ = mergedBodies.Get().(*logbody.Bodies)
	}
	rows, err := c.selectRows(ctx, blockIndex)
	if err != nil || len(rows) == 0 {
		return err
	}
	columnIndexes := slices.DeleteFunc(slices.Clone(selectColumns(info, nil)), func(index uint32) bool {
		return isPositionColumn(info.Columns[index]) && !c.reader.KeepsCommitEpochs
	})
	c.block, c.bodies, err = c.reader.decodeRows(ctx, blockIndex, columnIndexes, rows, c.memory)
	if err != nil {
		return err
	}
	c.reader.convertLogIndexes(c.block)
	if column := c.block.FindColumn(block.ColumnBody, block.String); column != nil {
		c.bodiesID += c.inputCount
		references := c.memory.integers.take(len(column.Codes))
		for position, bodyIndex := range column.Codes {
			references[position] = int64(c.bodiesID)<<32 | int64(bodyIndex)
		}
		*column = block.Column{Name: columnBodyReference, Type: block.Int, Rows: column.Rows, Ints: references}
		c.block.SortColumns()
	} else {
		c.bodies = nil // Only other rows of the block have bodies, and bodiesID is still that of the previous block.
	}
	return checkKeyColumns(c.block, model.CodeCorrupt)
}

// selectRows returns the rows of a block that are selected and in the partition, and updates its oldest time.
func (c *cursor) selectRows(ctx context.Context, blockIndex int) ([]uint32, error) {
	info := &c.reader.blocks[blockIndex]
	rows := c.memory.indexes.take(info.RowCount)[:0]
	for _, service := range c.selectServices(info) {
		rows = append(rows, block.GetRowSequence(service.EndRow)[service.FirstRow:]...)
	}
	c.oldestTimes[blockIndex] = math.MaxInt64
	if info.Times.Intersect(c.times) == info.Times {
		return rows, nil
	}
	source, err := c.reader.ReadBlock(ctx, blockIndex, []string{block.ColumnTime})
	if err != nil {
		return nil, err
	}
	times := source.GetTimes()
	if len(times) != info.RowCount {
		return nil, model.Errorf(model.CodeCorrupt, "block=%d has %d times for row_count=%d",
			blockIndex, len(times), info.RowCount)
	}
	selectedRows := rows[:0]
	for _, row := range rows {
		if timeNanos := times[row]; timeNanos >= c.times.End {
			c.oldestTimes[blockIndex] = min(c.oldestTimes[blockIndex], timeNanos)
		} else if timeNanos >= c.times.Start {
			selectedRows = append(selectedRows, row)
		}
	}
	return selectedRows, nil
}

// cursorQueue is a heap of cursors by the first row of their runs.
type cursorQueue []*cursor

func (q cursorQueue) Len() int      { return len(q) }
func (q cursorQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *cursorQueue) Push(c any)   { *q = append(*q, c.(*cursor)) }

func (q *cursorQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

func (q cursorQueue) Less(i, j int) bool {
	a, b := q[i], q[j]
	return cmp.Or(a.key.compare(b.key), bytes.Compare(a.origin, b.origin), bytes.Compare(a.series, b.series),
		cmp.Compare(a.timeNanos, b.timeNanos)) < 0
}
