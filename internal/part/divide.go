package part

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part/pack"
)

// minDivisionRows is, by signal, the least size of the ranges into which the rows of a service are divided. A block of
// that many logs or spans would shrink by less than 2% in a larger one. See journal/divided-blocks.md.
var minDivisionRows = [model.SignalCount]int{model.Metrics: 16 << 10, model.Traces: 24 << 10, model.Logs: 8 << 10}

// timeKeyBits is the resolution with which the time range of a service is divided.
const timeKeyBits = 12

// serviceRange is the rows [firstRow, endRow), which are all or, if isDivision, some of those of one service.
type serviceRange struct {
	firstRow, endRow int
	isDivision       bool
}

// serviceDivider divides the rows of large services by a key, so that a query of few keys reads few blocks. The key is
// the name of a metric, and the time of a span or log line. The zero value is ready, and reuses its buffers.
type serviceDivider struct {
	layout    Layout
	names     pack.Interner
	nameRanks []uint32 // By series code. Empty until a service of the current rows needs it.

	// Of the current service.
	rows, keys []uint32 // By position.
	keyTable   []uint32 // By key: its row count, and then its range.
}

// divideServices returns the consecutive ranges of order, which is the sort order of source. It moves the rows of a
// large service to their ranges, and keeps their order within each.
func (d *serviceDivider) divideServices(source *block.Block, order []uint32) (ranges []serviceRange) {
	d.nameRanks = d.nameRanks[:0]
	origins, minRows := source.FindColumn(block.ColumnOrigin, block.Bytes), minDivisionRows[source.Signal]
	for firstRow := 0; firstRow < len(order); {
		service := block.GetOriginService(origins.GetBytes(int(order[firstRow])))
		rowCount, _ := slices.BinarySearchFunc(order[firstRow:], service, func(row uint32, service []byte) int {
			return 2*bytes.Compare(block.GetOriginService(origins.GetBytes(int(row))), service) - 1
		})
		rows := order[firstRow : firstRow+rowCount]
		// The first merge joins the series of many flushes origin by origin.
		isFlushOfMetrics := source.Signal == model.Metrics && isFlushed(source)
		switch {
		case rowCount < 2*minRows || isFlushOfMetrics:
			ranges = append(ranges, serviceRange{firstRow: firstRow, endRow: firstRow + rowCount})
		case d.layout != OriginLayout:
			ranges = d.appendSeriesRanges(ranges, source, rows, firstRow)
		case source.Signal == model.Metrics:
			ranges = d.appendRanges(ranges, rows, firstRow, d.setNameKeys(source, rows),
				divideEqually(rowCount, minRows))
		default:
			ranges = d.appendRanges(ranges, rows, firstRow, d.setTimeKeys(source.GetTimes(), rows),
				divideEqually(rowCount, minRows))
		}
		firstRow += rowCount
	}
	return ranges
}

func (d *serviceDivider) setTimeKeys(times []int64, rows []uint32) (keyCount int) {
	minTime, maxTime := times[rows[0]], times[rows[0]]
	for _, row := range rows {
		minTime, maxTime = min(minTime, times[row]), max(maxTime, times[row])
	}
	shift := max(0, bits.Len64(uint64(maxTime-minTime))-timeKeyBits)
	d.keys = block.Resize(d.keys, len(rows))
	for position, row := range rows {
		d.keys[position] = uint32(uint64(times[row]-minTime) >> shift)
	}
	return 1 << timeKeyBits
}

func (d *serviceDivider) setNameKeys(source *block.Block, rows []uint32) (keyCount int) {
	series := source.FindColumn(block.ColumnSeries, block.Bytes)
	if len(d.nameRanks) == 0 {
		d.rankNames(&series.Dictionary)
	}
	d.keys = block.Resize(d.keys, len(rows))
	for position, row := range rows {
		d.keys[position] = d.nameRanks[series.Codes[row]]
	}
	return d.names.Dictionary.Len()
}

func (d *serviceDivider) rankNames(series *block.Dictionary) {
	d.names.Reset()
	for code := range uint32(series.Len()) {
		d.nameRanks = append(d.nameRanks, d.names.Intern(block.GetSeriesName(series.Get(code))))
	}
	ranks, _ := d.names.Dictionary.RankEntries()
	for code, nameCode := range d.nameRanks {
		d.nameRanks[code] = ranks[nameCode]
	}
}

// rangeRule reports whether the nonempty range of the rows [start, end) ends before a key with keyRowCount rows.
type rangeRule func(start, end, keyRowCount int) bool

// divideEqually returns the rule for ranges of about equal size, and at least minRows, in rowCount rows.
func divideEqually(rowCount, minRows int) rangeRule {
	return func(start, end, keyRowCount int) bool {
		remainingCount := rowCount - start
		targetCount := remainingCount / (remainingCount / minRows)
		// A range also ends before a key that fills one by itself, so that a query of its other keys skips that one.
		isComplete := end-start >= targetCount || keyRowCount >= minRows && end-start >= minRows/4
		return isComplete && rowCount-end >= minRows
	}
}

// appendRanges divides rows, which start at firstRow, into ranges of consecutive d.keys.
func (d *serviceDivider) appendRanges(
	ranges []serviceRange, rows []uint32, firstRow, keyCount int, endsRange rangeRule,
) []serviceRange {
	d.keyTable = block.Resize(d.keyTable, keyCount)
	clear(d.keyTable)
	for _, key := range d.keys {
		d.keyTable[key]++
	}
	starts, end := []int{0}, 0
	for key, keyRowCount := range d.keyTable {
		if start := starts[len(starts)-1]; start < end && end < len(rows) && endsRange(start, end, int(keyRowCount)) {
			starts = append(starts, end)
		}
		d.keyTable[key], end = uint32(len(starts)-1), end+int(keyRowCount)
	}
	for index, end := range append(slices.Clone(starts[1:]), len(rows)) {
		ranges = append(ranges, serviceRange{firstRow + starts[index], firstRow + end, true})
	}
	d.rows = append(d.rows[:0], rows...)
	for position, key := range d.keys {
		next := &starts[d.keyTable[key]]
		rows[*next] = d.rows[position]
		*next++
	}
	return ranges
}
