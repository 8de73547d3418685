package summary

import (
	"bytes"
	"slices"

	"github.com/epochstore/epochstore/internal/semconv"
)

// Decoder expands pieces into summaries, for one goroutine at a time.
type Decoder struct {
	Grids  Grids
	Tables Tables
	// IsRetained gives each result memory of its own. Otherwise it is valid until the next call of Decode.
	IsRetained bool
	// Reserve, if set, is called before the memory for cells grows by sizeBytes.
	Reserve func(sizeBytes int64) error

	summary       Summary
	decodedTables Tables
	hasRecords    bool
	fields        [TableCount][]int64
	set           rowSet
	placements    []placement // By input of set.
	keys          [][]byte
	rows          [][]row // By element of keys.
	series        []parsedKey
	extents       []cellExtent // By element of series.
}

// cellExtent is the indexes [first, end) of the cells of a series that have records.
type cellExtent struct{ first, end int }

// placement maps the cells of a piece to those of a series.
type placement struct {
	firstNumber, endNumber int64 // Of the selected cells.
	gridNumber             int64 // Of the first cell of the grid.
	ratio                  uint64
	firstCell              int // The index of the first cell of the grid in a series.
}

// Decode returns the Summary of a service. pieces has a list for each grid, whose steps divide that of the grid.
func (d *Decoder) Decode(service string, pieces [][]Piece) (*Summary, error) {
	if d.Tables != d.decodedTables {
		d.summary, d.decodedTables = Summary{}, d.Tables
	}
	s := &d.summary
	if d.IsRetained {
		reused := d.fields
		defer func() { d.fields = reused }()
		s, d.fields = new(Summary), [TableCount][]int64{}
	}
	s.Service, d.hasRecords = service, false
	for table := range d.Tables.All() {
		if err := d.decodeTable(table, pieces); err != nil {
			return nil, err
		}
		switch fields := d.fields[table.GetIndex()]; table {
		case Activity:
			s.Activity = getCells[ActivityCell](fields)
		case Spans:
			s.Requests, s.Calls = getCells[SpanCell](fields[:len(fields)/2]), getCells[SpanCell](fields[len(fields)/2:])
		case Peers:
			s.Peers = parseSeries(s.Peers, d.series, fields, parsePeer)
		case HealthMetrics:
			s.HealthMetrics = parseSeries(s.HealthMetrics, d.series, fields, parseMetric)
		case Operations:
			s.Operations = parseSeries(s.Operations, d.series, fields, parseOperation)
		case Templates:
			s.Templates = parseSeries(s.Templates, d.series, fields, parseTemplate)
		case Instances:
			s.Instances = parseSeries(s.Instances, d.series, fields, parseInstance)
			for index, extent := range d.extents {
				s.Instances[index].FirstCell, s.Instances[index].EndCell = extent.first, extent.end
			}
		case Metrics:
			s.Metrics = parseSeries(s.Metrics, d.series, fields, parseMetric)
		}
	}
	return s, nil
}

// HasRecords reports whether a table of the last result of Decode has a record.
func (d *Decoder) HasRecords() bool { return d.hasRecords }

func parseSeries[Series any](
	buffer []Series, keys []parsedKey, fields []int64, parse func(parsedKey, []int64) Series,
) []Series {
	buffer = slices.Grow(buffer[:0], len(keys))
	for index, key := range keys {
		length := len(fields) / len(keys)
		buffer = append(buffer, parse(key, fields[index*length:][:length:length]))
	}
	return buffer
}

// decodeTable sets d.series and the table's element of d.fields.
func (d *Decoder) decodeTable(table Tables, pieces [][]Piece) error {
	defer d.set.reset()
	if err := d.listKeys(table, pieces); err != nil {
		return err
	}
	layout := table.getSchema()
	d.hasRecords = d.hasRecords || len(d.keys) > 0
	layout.foldKeys(d.keys)
	d.listSeries(table)
	seriesCount, seriesLength := len(d.series), d.Grids.CountCells()*layout.fieldCount
	switch table {
	case Activity:
		seriesCount = 1
	case Spans:
		seriesCount = int(semconv.RoleOutbound) + 1
	case Peers:
		return nil
	}
	fields, err := d.allocateFields(table, seriesCount*seriesLength)
	if err != nil {
		return err
	}
	d.extents = d.extents[:0]
	for range seriesCount {
		d.extents = append(d.extents, cellExtent{first: MaxCellCount})
	}
	seriesIndex := -1
	for index, key := range d.keys {
		if table&(Activity|Spans) != 0 {
			seriesIndex = int(cutNumber(new(string(key)))) % seriesCount
		} else if index == 0 || !bytes.Equal(key, d.keys[index-1]) {
			seriesIndex++
		}
		for rowIndex := range d.rows[index] {
			d.addRow(layout, fields[seriesIndex*seriesLength:], &d.extents[seriesIndex], &d.rows[index][rowIndex])
		}
	}
	return nil
}

// listKeys sets d.keys and d.rows to the keys that have a selected cell.
func (d *Decoder) listKeys(table Tables, pieces [][]Piece) error {
	d.placements, d.keys, d.rows = d.placements[:0], d.keys[:0], d.rows[:0]
	firstCell := 0
	for gridIndex, gridPieces := range pieces {
		grid := d.Grids[gridIndex]
		for index := range gridPieces {
			piece := &gridPieces[index]
			times, step := piece.Times.Intersect(grid.GetTimes()), piece.StepNanos
			if piece.Table != table || times.IsEmpty() {
				continue
			}
			if step <= 0 || grid.StepNanos%step != 0 {
				return errMalformedPiece
			}
			if err := d.set.addInput(piece.Data); err != nil {
				return err
			}
			d.placements = append(d.placements, placement{
				times.Start / step, times.End / step, grid.StartNanos / step, uint64(grid.StepNanos / step), firstCell,
			})
		}
		firstCell += grid.CellCount
	}
	for key, rows := range d.set.groupByKey {
		hasSelectedCell := false
		for index := range rows {
			hasSelectedCell = d.skipEarlierCells(&rows[index]) || hasSelectedCell
		}
		if hasSelectedCell {
			d.keys, d.rows = append(d.keys, key), append(d.rows, rows)
		}
	}
	return nil
}

// skipEarlierCells removes from r the cells before the selected ones, and reports whether one of those follows.
func (d *Decoder) skipEarlierCells(r *row) bool {
	selected, input := &d.placements[r.inputIndex], d.set.inputs[r.inputIndex]
	for offset, number := int(r.valueStart), r.firstNumber; offset < int(r.valueEnd); {
		difference, _, end := readCell(input, offset)
		if number+difference >= selected.firstNumber {
			r.valueStart, r.firstNumber = uint32(offset), number
			return number+difference < selected.endNumber
		}
		offset, number = end, number+difference
	}
	r.valueStart = r.valueEnd
	return false
}

// listSeries parses each distinct element of d.keys into d.series.
func (d *Decoder) listSeries(table Tables) {
	d.series = d.series[:0]
	for index, key := range d.keys {
		switch {
		case index > 0 && bytes.Equal(key, d.keys[index-1]):
		case table == HealthMetrics:
			d.series = append(d.series, healthMetricKeys.Get(key))
		default:
			d.series = append(d.series, parseKey(string(key)))
		}
	}
}

func (d *Decoder) allocateFields(table Tables, length int) ([]int64, error) {
	fields := &d.fields[table.GetIndex()]
	if length <= cap(*fields) {
		*fields = (*fields)[:length]
		clear(*fields)
		return *fields, nil
	}
	if d.Reserve != nil {
		if err := d.Reserve(8 * int64(length-cap(*fields))); err != nil {
			return nil, err
		}
	}
	*fields = make([]int64, length)
	return *fields, nil
}

// addRow adds the selected cells of a result of skipEarlierCells to series.
func (d *Decoder) addRow(layout *schema, series []int64, extent *cellExtent, r *row) {
	selected, input := &d.placements[r.inputIndex], d.set.inputs[r.inputIndex]
	for offset, number := int(r.valueStart), r.firstNumber; offset < int(r.valueEnd); {
		difference, start, end := readCell(input, offset)
		offset, number = end, number+difference
		if number >= selected.endNumber {
			return
		}
		cellIndex := uint64(number - selected.gridNumber)
		if selected.ratio > 1 {
			cellIndex /= selected.ratio
		}
		cell := selected.firstCell + int(cellIndex)
		*extent = cellExtent{min(extent.first, cell), max(extent.end, cell+1)}
		layout.addEncodedCell(series[cell*layout.fieldCount:], input[start:])
	}
}
