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
	blockBytes  []int64         // By block, the result of estimateBlockBytes, or zero until it has been read.
	times       model.TimeRange // The current partition.
	nextBlock   int
	memory      *arena          // Of block. Nil without a reservation.
	bodies      *logbody.Bodies // Of block.
	// bodiesID identifies bodies in the merge. It starts as the index of the input, and grows by inputCount.
	bodiesID, inputCount uint32

	inputs        *inputMemory
	reservedBytes int64
	isDeferred    bool // It has finished this pass early, because its next block did not fit.

	prefetcher *prefetcher
	prefetched *prefetchedBlock // Nil if there is none.

	filters [][filterCount][]byte // Of reader. Nil until a block is copied.

	// block is the rows of decoded before decodedEnd: all of them, or the last piece if it is oversized.
	decoded    *block.Block
	decodedEnd int

	// The current run: rows of block, or the whole block before nextBlock if isCopy.
	isCopy, isFinished bool
	block              *block.Block
	firstRow, endRow   int
	key                rowKey
	origin, series     []byte
	timeNanos          int64
	// metricName is one name in a merged block of metrics. Such blocks ascend by name, and those of a flush by origin.
	metricName []byte

	// In a layout of series.
	divider    *serviceDivider
	keyColumns keyColumns // Of block.
}

func newCursor(reader MergeInput, options *MergeOptions, inputs *inputMemory) *cursor {
	c := &cursor{
		reader: reader, options: options, inputs: inputs,
		oldestTimes: make([]int64, len(reader.blocks)), blockBytes: make([]int64, len(reader.blocks)),
	}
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

// startPass moves before the first run of a partition that has not been read. Partitions must not descend.
func (c *cursor) startPass(times model.TimeRange) {
	c.times, c.nextBlock, c.block, c.isDeferred = times, 0, nil, false
	c.prefetchBlock()
}

func (c *cursor) shouldCopy(blockIndex int) bool {
	info := &c.reader.blocks[blockIndex]
	return isWorthCopying(info, c.blockBytes[blockIndex]) && info.Times.Intersect(c.times) == info.Times
}

func (c *cursor) selectMergedColumns(info *BlockInfo) []uint32 {
	return slices.DeleteFunc(slices.Clone(selectColumns(info, nil)), func(index uint32) bool {
		return isPositionColumn(info.Columns[index]) && !c.reader.KeepsCommitEpochs
	})
}

func (c *cursor) isAtBlockEnd() bool {
	return c.block == nil || c.endRow == c.block.RowCount && c.decodedEnd == c.decoded.RowCount
}

// advance moves to the next run.
func (c *cursor) advance(ctx context.Context) error {
	for c.isCopy = false; c.isAtBlockEnd(); {
		c.block, c.decoded, c.bodies = nil, nil, nil
		c.origin, c.series, c.metricName = nil, nil, nil
		c.isFinished = c.isDeferred || c.nextBlock == len(c.oldestTimes)
		if c.isFinished || c.reservedBytes > oversizedBlockBytes {
			c.releaseMemory()
		}
		if c.isFinished {
			return nil
		}
		blockIndex, info := c.nextBlock, &c.reader.blocks[c.nextBlock]
		c.nextBlock++
		if c.oldestTimes[blockIndex] >= c.times.End {
			continue
		}
		c.isCopy = c.shouldCopy(blockIndex)
		if c.isCopy {
			c.key, c.timeNanos = rowKey{info.Tenant, info.Signal, info.Services[0].Service}, info.Times.Start
			return nil
		}
		if err := c.readBlock(ctx, blockIndex); err != nil {
			return err
		}
		if c.decoded, c.decodedEnd = c.block, 0; c.decoded != nil {
			c.takePiece()
		}
	}
	if c.endRow == c.block.RowCount {
		c.takePiece()
	}
	if c.options.Layout != OriginLayout {
		c.startSeriesRun()
		return nil
	}
	origins := c.block.FindColumn(block.ColumnOrigin, block.Bytes)
	c.firstRow, c.origin = c.endRow, origins.GetBytes(c.endRow)
	for c.endRow < c.block.RowCount && origins.Codes[c.endRow] == origins.Codes[c.firstRow] {
		c.endRow++
	}
	c.key = rowKey{c.block.Tenant, c.block.Signal, string(block.GetOriginService(c.origin))}
	c.series = c.block.FindColumn(block.ColumnSeries, block.Bytes).GetRowBytes(c.firstRow)
	c.timeNanos = c.block.GetTimes()[c.firstRow]
	if c.firstRow == 0 && len(c.reader.blocks[c.nextBlock-1].FindColumns(block.ColumnLogIndex)) == 0 {
		c.metricName = block.GetSeriesName(c.series)
	}
	return nil
}

// takePiece moves block to the next rows of decoded. It divides an oversized block, so that its rows do not become
// pending at once, and each run visits only the columns of its piece.
func (c *cursor) takePiece() {
	rowCount, blockIndex := c.decoded.RowCount, c.nextBlock-1
	if sizeBytes := c.blockBytes[blockIndex]; sizeBytes > oversizedBlockBytes {
		rowCount = max(1, int(int64(c.reader.blocks[blockIndex].RowCount)*maxBlockBytes/sizeBytes))
	}
	firstRow := c.decodedEnd
	c.decodedEnd = min(firstRow+rowCount, c.decoded.RowCount)
	c.block, c.endRow = c.decoded.Slice(firstRow, c.decodedEnd), 0
}

// readBlock decodes the selected rows of a block, unless it defers c.
func (c *cursor) readBlock(ctx context.Context, blockIndex int) error {
	info := &c.reader.blocks[blockIndex]
	if isReserved, err := c.reserveBlock(c.blockBytes[blockIndex]); !isReserved { // As known from an earlier pass.
		return err
	}
	columnIndexes := c.selectMergedColumns(info)
	chunks, err := c.loadChunks(ctx)
	if err == nil {
		c.blockBytes[blockIndex], err = estimateBlockBytes(info, columnIndexes, chunks)
	}
	if err != nil {
		return err
	}
	if isReserved, err := c.reserveBlock(c.blockBytes[blockIndex]); !isReserved {
		return err
	}
	if c.memory == nil {
		c.memory = cursorArenas.Get().(*arena)
	}
	c.memory.reset()
	if c.memory.spareBodies == nil && info.Signal == model.Logs {
		c.memory.spareBodies, _ = mergedBodies.Get().(*logbody.Bodies)
	}
	rows, err := c.selectRows(blockIndex, columnIndexes, chunks)
	if err != nil || len(rows) == 0 {
		return err
	}
	c.block, c.bodies, err = c.reader.decodeRows(blockIndex, columnIndexes, chunks, rows, c.memory)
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
	if err := checkKeyColumns(c.block, model.CodeCorrupt); err != nil || c.options.Layout == OriginLayout {
		return err
	}
	c.block = c.divider.sortBySeries(c.block, c.memory)
	return nil
}

// selectRows returns the rows of a block that are selected and in the partition, and updates its oldest time.
func (c *cursor) selectRows(blockIndex int, columnIndexes []uint32, chunks [][]byte) ([]uint32, error) {
	info := &c.reader.blocks[blockIndex]
	rows := c.memory.indexes.take(info.RowCount)[:0]
	for _, service := range c.selectServices(info) {
		rows = append(rows, block.GetRowSequence(service.EndRow)[service.FirstRow:]...)
	}
	c.oldestTimes[blockIndex] = math.MaxInt64
	if info.Times.Intersect(c.times) == info.Times {
		return rows, nil
	}
	timeIndexes := selectColumns(info, []string{block.ColumnTime})
	timeChunks := make([][]byte, len(timeIndexes))
	for position, index := range timeIndexes {
		timeChunks[position] = chunks[slices.Index(columnIndexes, index)]
	}
	source, _, err := c.reader.decodeRows(blockIndex, timeIndexes, timeChunks, block.GetRowSequence(info.RowCount), c.memory)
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
	return cmp.Or(a.key.compare(b.key), bytes.Compare(a.metricName, b.metricName), bytes.Compare(a.origin, b.origin),
		bytes.Compare(a.series, b.series), cmp.Compare(a.timeNanos, b.timeNanos)) < 0
}
