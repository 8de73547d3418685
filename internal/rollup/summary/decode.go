package summary

import (
	"bytes"
	"slices"

	"github.com/epochstore/epochstore/internal/semconv"
)

// Decoder expands pieces into summaries, for one goroutine at a time.
type Decoder struct {
	Grids            Grids
	Tables           Tables
	DecodesLogLevels bool // With Activity, from pieces.
	// IsRetained gives each result memory of its own. Otherwise it is valid until the next call of Decode.
	IsRetained bool
	// Reserve, if set, is called before the cells in use grow by sizeBytes, whether or not a buffer has the capacity.
	Reserve func(sizeBytes int64) error

	summary       Summary
	decodedTables Tables
	hasRecords    bool
	fields        [TableCount][]int64
	usedLengths   [TableCount]int // The greatest length of each of fields since ResetUsage.
	set           rowSet
	placements    []placement  // By input of set.
	pieceKeys     []*parsedKey // Ascending. Those with a selected cell in set.
	rows          [][]row      // By element of pieceKeys.
	keys          []*parsedKey // Ascending. Those of pieces and of chunks.
	seriesIndexes []int        // By element of keys.
	isFolded      bool         // Several keys can have the same series.
	foldedKeys    [][]byte
	series        []*parsedKey
	extents       []cellExtent // By element of series.
	// usedCells has the only nonzero parts of the fields of Instances. A short-lived instance uses a
	// few of its cells, and clearing the others would take most of the time.
	usedCells  [][]InstanceCell
	chunk      Chunk // The buffers of DecodeChunk.
	cellBuffer []int64
}

// cellExtent describes the cells of a series that have records.
type cellExtent struct {
	first, end int
	mask       uint32 // Valid for the pieces of at most MaxChunkCells.
}

// placement maps the cells of a piece to those of a series.
type placement struct {
	firstNumber, endNumber int64 // Of the selected cells.
	gridNumber             int64 // Of the first cell of the grid.
	ratio                  uint64
	firstCell              int // The index of the first cell of the grid in a series.
}

// Decode returns the Summary of a service. pieces has a list for each grid, whose steps divide that of the grid. chunks
// has, for each grid, nil or a Chunk with its step that contains it. Either can be nil.
func (d *Decoder) Decode(service string, pieces [][]Piece, chunks []*Chunk) (*Summary, error) {
	if d.Tables != d.decodedTables {
		d.summary, d.decodedTables = Summary{}, d.Tables
	}
	s := &d.summary
	if d.IsRetained {
		reusedFields := d.fields
		defer func() { d.fields = reusedFields }()
		s, d.fields = new(Summary), [TableCount][]int64{}
	}
	s.Service, d.hasRecords = service, false
	for table := range d.Tables.All() {
		if err := d.decodeTable(table, pieces, chunks); err != nil {
			return nil, err
		}
		switch fields := d.fields[table.GetIndex()]; table {
		case Activity:
			totalLength := len(fields) / (1 + len(d.series))
			s.Activity = getCells[ActivityCell](fields[:totalLength])
			s.LogLevels = parseSeries(s.LogLevels, d.series, fields[totalLength:], parseLogLevel)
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
				if !d.IsRetained && extent.first < extent.end {
					d.usedCells = append(d.usedCells, s.Instances[index].Cells[extent.first:extent.end])
				}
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
	buffer []Series, keys []*parsedKey, fields []int64, parse func(*Series, *parsedKey, []int64),
) []Series {
	buffer = slices.Grow(buffer[:0], len(keys))[:len(keys)]
	length := len(fields) / max(len(keys), 1)
	for index, key := range keys {
		parse(&buffer[index], key, fields[index*length:][:length:length])
	}
	return buffer
}

// decodeTable sets d.series and the table's element of d.fields.
func (d *Decoder) decodeTable(table Tables, pieces [][]Piece, chunks []*Chunk) error {
	defer d.set.reset()
	if err := d.listPieceKeys(table, pieces); err != nil {
		return err
	}
	d.keys = append(d.keys[:0], d.pieceKeys...)
	for gridIndex, chunk := range chunks {
		if chunk != nil {
			d.addChunkKeys(table, chunk, d.Grids[gridIndex])
		}
	}
	d.hasRecords = d.hasRecords || len(d.keys) > 0
	layout, seriesCount := table.getSchema(), d.listSeries(table)
	if table == Peers {
		return nil
	}
	seriesLength := d.Grids.CountCells() * layout.fieldCount
	fields, err := d.allocateFields(table, seriesCount*seriesLength)
	if err != nil {
		return err
	}
	d.extents = d.extents[:0]
	for range seriesCount {
		d.extents = append(d.extents, cellExtent{first: MaxCellCount})
	}
	keyIndex, firstCell := -1, 0
	for index, key := range d.pieceKeys {
		keyIndex = d.findKey(key, keyIndex+1)
		seriesIndex := d.seriesIndexes[keyIndex]
		d.addRows(layout, fields[seriesIndex*seriesLength:], &d.extents[seriesIndex], d.rows[index])
	}
	for gridIndex, chunk := range chunks {
		if chunk != nil {
			d.addChunkCells(table, fields, chunk, d.Grids[gridIndex], firstCell)
		}
		firstCell += d.Grids[gridIndex].CellCount
	}
	return nil
}

// findKey returns the index of key in d.keys, which is at least index.
func (d *Decoder) findKey(key *parsedKey, index int) int {
	for d.keys[index] != key && d.keys[index].encoded != key.encoded {
		index++
	}
	return index
}

// listPieceKeys sets d.pieceKeys and d.rows.
func (d *Decoder) listPieceKeys(table Tables, pieces [][]Piece) error {
	d.set.reset()
	d.placements, d.pieceKeys, d.rows = d.placements[:0], d.pieceKeys[:0], d.rows[:0]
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
		if table == Activity && !d.DecodesLogLevels && isLogLevelKey(key) {
			break
		}
		hasSelectedCell := false
		for index := range rows {
			hasSelectedCell = d.skipEarlierCells(&rows[index]) || hasSelectedCell
		}
		if hasSelectedCell {
			d.pieceKeys, d.rows = append(d.pieceKeys, getParsedKey(table, key)), append(d.rows, rows)
		}
	}
	return nil
}

// skipEarlierCells removes from r the cells before the selected ones, and reports whether one of those follows.
func (d *Decoder) skipEarlierCells(r *row) bool {
	selectedPlacement, input := &d.placements[r.inputIndex], d.set.inputs[r.inputIndex]
	for offset, number := int(r.valueStart), r.firstNumber; offset < int(r.valueEnd); {
		difference, _, end := readCell(input, offset)
		if number+difference >= selectedPlacement.firstNumber {
			r.valueStart, r.firstNumber = uint32(offset), number
			return number+difference < selectedPlacement.endNumber
		}
		offset, number = end, number+difference
	}
	r.valueStart = r.valueEnd
	return false
}

// listSeries sets d.series and d.seriesIndexes from d.keys, and returns the number of series.
func (d *Decoder) listSeries(table Tables) int {
	d.series, d.seriesIndexes, d.isFolded = d.series[:0], d.seriesIndexes[:0], false
	if table == Activity { // Series 0 has the totals, and is not in d.series.
		for _, key := range d.keys {
			if isLogLevelKey(key.encodedBytes) {
				d.series = append(d.series, key)
			}
			d.seriesIndexes = append(d.seriesIndexes, len(d.series))
		}
		return 1 + len(d.series)
	}
	if table == Spans {
		const roleCount = int(semconv.RoleOutbound) + 1
		for _, key := range d.keys {
			d.seriesIndexes = append(d.seriesIndexes, int(cutNumber(new(key.class)))%roleCount)
		}
		return roleCount
	}
	limits := table.getSchema()
	d.isFolded = len(d.keys) > min(limits.maxGroups, limits.maxKeys) ||
		slices.ContainsFunc(d.keys, func(key *parsedKey) bool { return key.isOverflow })
	if d.isFolded {
		d.foldedKeys = d.foldedKeys[:0]
		for _, key := range d.keys {
			d.foldedKeys = append(d.foldedKeys, key.encodedBytes)
		}
		d.isFolded = limits.foldKeys(d.foldedKeys)
	}
	for index, key := range d.keys {
		if !d.isFolded {
			d.series = append(d.series, key)
		} else if index == 0 || !bytes.Equal(d.foldedKeys[index], d.foldedKeys[index-1]) {
			d.series = append(d.series, getParsedKey(table, d.foldedKeys[index]))
		}
		d.seriesIndexes = append(d.seriesIndexes, len(d.series)-1)
	}
	return len(d.series)
}

// ResetUsage states that the reservations of d have ended, so that it reserves its buffers again before their next use.
func (d *Decoder) ResetUsage() { d.usedLengths = [TableCount]int{} }

func (d *Decoder) reserveFields(fieldCount int) error {
	if d.Reserve == nil {
		return nil
	}
	return d.Reserve(8 * int64(fieldCount))
}

func (d *Decoder) allocateFields(table Tables, length int) ([]int64, error) {
	fields, usedLength := &d.fields[table.GetIndex()], &d.usedLengths[table.GetIndex()]
	addedLength := length
	if !d.IsRetained {
		addedLength, *usedLength = max(length-*usedLength, 0), max(length, *usedLength)
	}
	if err := d.reserveFields(addedLength); err != nil {
		return nil, err
	}
	if table == Instances {
		for _, cells := range d.usedCells {
			clear(cells)
		}
		d.usedCells = slices.Delete(d.usedCells, 0, len(d.usedCells))
	} else {
		clear((*fields)[:min(length, cap(*fields))])
	}
	if length <= cap(*fields) {
		*fields = (*fields)[:length]
		return *fields, nil
	}
	*fields = make([]int64, length)
	return *fields, nil
}

func (d *Decoder) addRows(layout *schema, series []int64, extent *cellExtent, rows []row) {
	for index := range rows {
		d.addRow(layout, series, extent, &rows[index])
	}
}

// addRow adds the selected cells of a result of skipEarlierCells to series.
func (d *Decoder) addRow(layout *schema, series []int64, extent *cellExtent, r *row) {
	selectedPlacement, input := &d.placements[r.inputIndex], d.set.inputs[r.inputIndex]
	for offset, number := int(r.valueStart), r.firstNumber; offset < int(r.valueEnd); {
		difference, start, end := readCell(input, offset)
		offset, number = end, number+difference
		if number >= selectedPlacement.endNumber {
			return
		}
		cellIndex := uint64(number - selectedPlacement.gridNumber)
		if selectedPlacement.ratio > 1 {
			cellIndex /= selectedPlacement.ratio
		}
		cell := selectedPlacement.firstCell + int(cellIndex)
		*extent = cellExtent{min(extent.first, cell), max(extent.end, cell+1), extent.mask | 1<<(cell%MaxChunkCells)}
		layout.addEncodedCell(series[cell*layout.fieldCount:], input[start:])
	}
}
