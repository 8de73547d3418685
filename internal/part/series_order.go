package part

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
)

// Layout selects how a merge assigns rows to blocks. The rows within a block have the same order in every layout.
type Layout uint8

const (
	// OriginLayout joins the rows of the inputs origin by origin.
	OriginLayout Layout = iota
	// SeriesLayout accepts only metrics. Its blocks ascend by seriesKey, so all samples of a series are adjacent, and
	// so are all series of a name.
	SeriesLayout
	// TimedSeriesLayout is SeriesLayout, but divides the adjacent blocks of a name by time instead of by series, so
	// that a read of a short range skips most of them.
	TimedSeriesLayout
)

const (
	// A run of short series ends with the series that reaches maxRunRows or maxRunSeries.
	maxRunRows, maxRunSeries = 512, 64
	minLongSeriesRows        = 64
	// maxChainCount limits the cursors of one input.
	maxChainCount       = 64
	keyReadConcurrency  = 8
	minTimedSeriesRows  = 48 << 10
	permutedBlockCopies = 2
)

// seriesKey is the position of a row of metrics in SeriesLayout.
type seriesKey struct{ service, name, origin, series []byte }

// keyColumns are the origins and series of a block of metrics.
type keyColumns struct{ origins, series *block.Column }

func findKeyColumns(source *block.Block) keyColumns {
	return keyColumns{
		source.FindColumn(block.ColumnOrigin, block.Bytes), source.FindColumn(block.ColumnSeries, block.Bytes),
	}
}

// getKey returns a key that shares the memory of the block.
func (c keyColumns) getKey(row int) seriesKey {
	origin, series := c.origins.GetBytes(row), c.series.GetBytes(row)
	return seriesKey{block.GetOriginService(origin), block.GetSeriesName(series), origin, series}
}

// findSeriesEnd returns the first row after row that has another origin or series.
func (c keyColumns) findSeriesEnd(row int) int {
	origins, series := c.origins.Codes, c.series.Codes
	endRow := row + 1
	for endRow < len(series) && series[endRow] == series[row] && origins[endRow] == origins[row] {
		endRow++
	}
	return endRow
}

func (k *seriesKey) compare(other *seriesKey) int {
	if order := cmp.Or(bytes.Compare(k.service, other.service), bytes.Compare(k.name, other.name)); order != 0 {
		return order
	}
	return cmp.Or(bytes.Compare(k.origin, other.origin), bytes.Compare(k.series, other.series))
}

// copyFrom reuses the memory of k.
func (k *seriesKey) copyFrom(source *seriesKey) {
	k.origin, k.series = append(k.origin[:0], source.origin...), append(k.series[:0], source.series...)
	k.service, k.name = block.GetOriginService(k.origin), block.GetSeriesName(k.series)
}

// computeSeriesOrder returns the rows of a stored block of metrics in the order of their seriesKey.
func (d *serviceDivider) computeSeriesOrder(source *block.Block, memory *arena) []uint32 {
	order := memory.indexes.take(source.RowCount)
	copy(order, block.GetRowSequence(source.RowCount))
	d.nameRanks = d.nameRanks[:0]
	for _, service := range findServiceRows(source) {
		rows := order[service.FirstRow:service.EndRow]
		d.appendRanges(nil, rows, 0, d.setNameKeys(source, rows), func(int, int, int) bool { return true })
	}
	return order
}

// sortBySeries returns source, or a copy in memory, with its rows in the order of their seriesKey.
func (d *serviceDivider) sortBySeries(source *block.Block, memory *arena) *block.Block {
	order := d.computeSeriesOrder(source, memory)
	if slices.IsSorted(order) {
		return source
	}
	return source.Permute(order, block.Allocator{Ints: memory.integers.take, Indexes: memory.indexes.take})
}

// appendSeriesRanges is appendRanges for the rows of one service in a layout of series. A large name has its own range,
// so cutBlocks divides only ranges of one name, which keeps the blocks in the order of seriesKey.
func (d *serviceDivider) appendSeriesRanges(
	ranges []serviceRange, source *block.Block, rows []uint32, firstRow int,
) []serviceRange {
	minRows := minDivisionRows[model.Metrics]
	nameRanges := d.appendRanges(nil, rows, firstRow, d.setNameKeys(source, rows),
		func(start, end, keyRowCount int) bool {
			return keyRowCount >= minRows || end-start >= minRows
		})
	for _, nameRange := range nameRanges {
		nameRows := rows[nameRange.firstRow-firstRow : nameRange.endRow-firstRow]
		if d.layout == TimedSeriesLayout && len(nameRows) >= 2*minTimedSeriesRows {
			ranges = d.appendRanges(ranges, nameRows, nameRange.firstRow, d.setTimeKeys(source.GetTimes(), nameRows),
				divideEqually(len(nameRows), minTimedSeriesRows))
		} else {
			ranges = append(ranges, nameRange)
		}
	}
	return ranges
}

// keyBounds has the least and the greatest key of a block.
type keyBounds struct{ first, last seriesKey }

// divideIntoChains returns cursors that together read the blocks of c, each in the order of seriesKey. The first merge
// writes a large service as several ranges of origins, each of which has all names.
func (c *cursor) divideIntoChains(ctx context.Context) ([]*cursor, error) {
	bounds, err := c.readKeyBounds(ctx)
	if err != nil {
		return nil, err
	}
	chains, lastKeys := []*cursor{c}, []*seriesKey{{}}
	for blockIndex, keys := range bounds {
		if keys == nil {
			continue
		}
		index := slices.IndexFunc(lastKeys, func(last *seriesKey) bool { return last.compare(&keys.first) <= 0 })
		if index < 0 && len(chains) < maxChainCount {
			chain := *c
			chain.oldestTimes = slices.Repeat([]int64{math.MaxInt64}, len(bounds))
			chains, lastKeys = append(chains, &chain), append(lastKeys, nil)
		}
		if index < 0 {
			index = len(chains) - 1
		}
		if lastKeys[index] = &keys.last; index > 0 {
			chains[index].oldestTimes[blockIndex], c.oldestTimes[blockIndex] = c.oldestTimes[blockIndex], math.MaxInt64
		}
	}
	return chains, nil
}

// readKeyBounds returns, by block, the bounds of those selected blocks that can be out of order, and otherwise nil.
func (c *cursor) readKeyBounds(ctx context.Context) ([]*keyBounds, error) {
	blocks := c.reader.blocks
	sharesServiceWithNext := func(index int) bool {
		return index >= 0 && index+1 < len(blocks) &&
			blocks[index].Services[len(blocks[index].Services)-1].Service == blocks[index+1].Services[0].Service
	}
	var blockIndexes []int
	for index := range blocks {
		switch {
		case c.oldestTimes[index] == math.MaxInt64:
		case blocks[index].Signal != model.Metrics:
			return nil, model.Errorf(model.CodeInvalidArgument,
				"a layout of series needs metrics, but block=%d has signal=%s",
				index, blocks[index].Signal)
		case !c.reader.HasSeriesLayout && (sharesServiceWithNext(index-1) || sharesServiceWithNext(index)):
			blockIndexes = append(blockIndexes, index)
		}
	}
	bounds := make([]*keyBounds, len(blocks))
	return bounds, admission.ForEach(ctx, len(blockIndexes), keyReadConcurrency,
		func(ctx context.Context, position int) error {
			source, err := c.reader.ReadBlock(ctx, blockIndexes[position],
				[]string{block.ColumnOrigin, block.ColumnSeries})
			if err != nil {
				return err
			}
			columns, keys := findKeyColumns(source), &keyBounds{}
			if columns.origins == nil || columns.series == nil || columns.origins.Len() != source.RowCount ||
				columns.series.Len() != source.RowCount || source.RowCount == 0 {
				return model.Errorf(model.CodeCorrupt, "block=%d lacks origins or series", blockIndexes[position])
			}
			order := new(serviceDivider).computeSeriesOrder(source, &arena{})
			keys.first.copyFrom(new(columns.getKey(int(order[0]))))
			keys.last.copyFrom(new(columns.getKey(int(order[len(order)-1]))))
			bounds[blockIndexes[position]] = keys
			return nil
		})
}

// startSeriesRun makes the next series of c.block the current run.
func (c *cursor) startSeriesRun() {
	c.keyColumns, c.firstRow = findKeyColumns(c.block), c.endRow
	key := c.keyColumns.getKey(c.firstRow)
	if c.key.service != string(key.service) || c.key.tenant != c.block.Tenant {
		c.key = rowKey{c.block.Tenant, model.Metrics, string(key.service)}
	}
	c.metricName, c.origin, c.series = key.name, key.origin, key.series
	c.timeNanos, c.endRow = c.block.GetTimes()[c.firstRow], c.keyColumns.findSeriesEnd(c.firstRow)
}

// extendSeriesRun adds the following series of the same service and name to a short run. A part of the first merge has
// about four rows for each series, and a run costs as much as some tens of rows. Runs of one series arrive in the order
// of their times, and need no sort.
func (c *cursor) extendSeriesRun() {
	if c.endRow-c.firstRow >= minLongSeriesRows {
		return
	}
	first := c.keyColumns.getKey(c.firstRow)
	for count := 1; count < maxRunSeries && c.endRow-c.firstRow < maxRunRows && c.endRow < c.block.RowCount; count++ {
		if next := c.keyColumns.getKey(c.endRow); !bytes.Equal(next.name, first.name) ||
			!bytes.Equal(next.service, first.service) {
			return
		}
		c.endRow = c.keyColumns.findSeriesEnd(c.endRow)
	}
}

// addSeriesRun is addRun in a layout of series. Extended runs are ahead of the other cursors, so the pending rows end
// only once all cursors have passed m.lastSeries. Otherwise two blocks would have alternating samples of one series,
// which a query would have to sort.
func (m *merger) addSeriesRun(run *cursor) error {
	sizeBytes, first := int64(m.pending.SizeBytes()), run.keyColumns.getKey(run.firstRow)
	switch {
	case run.key.tenant != m.key.tenant:
		if err := cmp.Or(m.writePending(), m.emitOutput(0)); err != nil {
			return err
		}
	case sizeBytes < m.bufferBytes:
		run.extendSeriesRun()
	case first.compare(&m.lastSeries) > 0 || sizeBytes >= 2*m.bufferBytes:
		if err := cmp.Or(m.writePending(), m.emitOutput(m.targetBytes)); err != nil {
			return err
		}
	}
	if last := run.keyColumns.getKey(run.endRow - 1); m.pending.RowCount() == 0 || last.compare(&m.lastSeries) > 0 {
		m.lastSeries.copyFrom(&last)
	}
	m.key = run.key
	m.pending.AppendRange(run.block, run.firstRow, run.endRow)
	return nil
}
