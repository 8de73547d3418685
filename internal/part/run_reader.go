package part

import (
	"context"
	"fmt"
	"sync"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/part/pack"
	"github.com/epochstore/epochstore/internal/wire"
)

// VisitRuns calls visit with the named columns of the rows of runs, which are results of ListRuns for one block in
// ascending order. It skips the frames of all other series. The block is valid only during the call.
func (r *Reader) VisitRuns(
	ctx context.Context, blockIndex int, columnNames []string, runs []block.SeriesRun, visit func(*block.Block),
) error {
	info := &r.blocks[blockIndex]
	d := runDecoders.Get().(*runDecoder)
	defer runDecoders.Put(d)
	defer d.memory.reset()
	columnIndexes := selectColumns(info, columnNames)
	chunks, err := r.withMemory(&d.memory.bytes).readChunks(ctx, info, columnIndexes)
	if err != nil {
		return err
	}
	result := &block.Block{
		Tenant: info.Tenant, Signal: info.Signal, Columns: make([]block.Column, 0, len(columnIndexes)),
	}
	d.rowRanges = d.rowRanges[:0]
	for _, run := range runs {
		d.rowRanges = pack.AppendRange(d.rowRanges,
			pack.Range{First: int(run.FirstRow), End: int(run.FirstRow + run.RowCount)})
		result.RowCount += int(run.RowCount)
	}
	for position, index := range columnIndexes {
		column, err := d.decodeRunColumn(&info.Columns[index], chunks[position], info.RowCount, result.RowCount)
		if err != nil {
			return fmt.Errorf("decode column=%q of block=%d: %w", info.Columns[index].Name, blockIndex, err)
		}
		if column.Len() > 0 {
			result.Columns = append(result.Columns, column)
		}
	}
	visit(result)
	return nil
}

// runDecoder decodes the values of some rows of a column. Its results are in its own memory.
type runDecoder struct {
	columnDecoder

	rowRanges     []pack.Range // The selected rows.
	presentRanges []pack.Range // The rows that have a value in the current column.
	valueRanges   []pack.Range // The indexes of the selected values of the current column.
}

var runDecoders = sync.Pool{New: func() any { return &runDecoder{columnDecoder: columnDecoder{memory: new(arena)}} }}

func (d *runDecoder) decodeRunColumn(
	info *ColumnInfo, chunk []byte, rowCount, selectedRowCount int,
) (block.Column, error) {
	if info.Type.HasDictionary() ||
		(!info.layout.hasFrames() && (info.layout != layoutPlain || info.Type == block.IntList)) {
		return d.takeRows(info, chunk, rowCount, selectedRowCount)
	}
	column := block.Column{Name: info.Name, Type: info.Type}
	_, values, err := d.openPages(info, chunk, rowCount, func(presence *wire.Reader) {
		d.presentRanges = pack.ReadPresenceRanges(presence, d.presentRanges[:0], info.ValueCount, rowCount)
	})
	if err != nil {
		return column, err
	}
	rows, valueCount := d.selectValues(selectedRowCount)
	column.Rows = rows
	if valueCount == 0 {
		return column, nil
	}
	if info.layout.hasFrames() {
		return column, d.decodeFrames(&column, info.layout, &values, d.valueRanges)
	}
	column.Ints = d.memory.integers.take(valueCount)
	destination, end := column.Ints, 0
	for _, selectedRange := range d.valueRanges {
		values.ReadFixed(8 * (selectedRange.First - end))
		readPlainNumbers(&values, destination[:selectedRange.End-selectedRange.First])
		destination, end = destination[selectedRange.End-selectedRange.First:], selectedRange.End
	}
	return column, values.Err()
}

// selectValues sets valueRanges. It returns their size, and the Rows of the selected values within the selected rows.
func (d *runDecoder) selectValues(selectedRowCount int) (rows []uint32, valueCount int) {
	d.valueRanges = d.valueRanges[:0]
	d.visitSelectedValues(func(values pack.Range, _ int) {
		d.valueRanges, valueCount = pack.AppendRange(d.valueRanges, values), valueCount+values.End-values.First
	})
	if valueCount == 0 || valueCount == selectedRowCount {
		return nil, valueCount
	}
	rows = d.memory.indexes.take(valueCount)[:0]
	d.visitSelectedValues(func(values pack.Range, firstRow int) {
		rows = append(rows, block.GetRowSequence(firstRow + values.End - values.First)[firstRow:]...)
	})
	return rows, valueCount
}

// visitSelectedValues calls visit for each intersection of rowRanges and presentRanges, with its value indexes and
// the position of its first row among the selected rows.
func (d *runDecoder) visitSelectedValues(visit func(values pack.Range, firstRow int)) {
	selectedRanges, present := d.rowRanges, d.presentRanges
	for rowOffset, valueOffset := 0, 0; len(selectedRanges) > 0 && len(present) > 0; {
		first, end := max(selectedRanges[0].First, present[0].First), min(selectedRanges[0].End, present[0].End)
		if first < end {
			firstValue := valueOffset + first - present[0].First
			visit(pack.Range{First: firstValue, End: firstValue + end - first}, rowOffset+first-selectedRanges[0].First)
		}
		if selectedRanges[0].End < present[0].End {
			rowOffset, selectedRanges = rowOffset+selectedRanges[0].End-selectedRanges[0].First, selectedRanges[1:]
		} else {
			valueOffset, present = valueOffset+present[0].End-present[0].First, present[1:]
		}
	}
}

// takeRows decodes all of a column whose layout permits no skipping.
func (d *runDecoder) takeRows(info *ColumnInfo, chunk []byte, rowCount, selectedRowCount int) (block.Column, error) {
	rows := d.memory.indexes.take(selectedRowCount)[:0]
	for _, selectedRange := range d.rowRanges {
		rows = append(rows, block.GetRowSequence(selectedRange.End)[selectedRange.First:]...)
	}
	return d.decodeAndTake(info, chunk, rowCount, rows)
}
