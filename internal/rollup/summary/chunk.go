package summary

import (
	"math/bits"
	"slices"
	"unsafe"
)

// MaxChunkCells is the limit of the cells of a Chunk.
const MaxChunkCells = 32

// Chunk is the decoded cells of one service on one Grid, without the limits that depend on the cells of a read.
// Decoder.Decode copies from it, which is ten times as fast as decoding pieces. It is immutable.
type Chunk struct {
	Service string

	startNanos  int64
	series      []chunkSeries // Sorted by table and key.
	tableStarts [TableCount + 1]int32
	words       []uint32
}

// chunkSeries locates the columns of a series. A column is one half of a field, in the cells from the first to the last
// with a record. Two thirds of them are zero and omitted, which matters because memory bandwidth bounds a read.
type chunkSeries struct {
	key        *parsedKey
	columnMask uint64 // The stored columns.
	cellMask   uint32 // The cells that have a record.
	offset     uint32 // Into Chunk.words.
}

// getWords returns the halves of fields, which it aliases.
func getWords(fields []int64) []uint32 { return getCells[uint32](fields) }

// appendColumns appends the columns of cells that are not zero.
func appendColumns(words []uint32, cells []int64, fieldCount int) (_ []uint32, columnMask uint64) {
	var union [32]int64
	for offset := 0; offset < len(cells); offset += fieldCount {
		for index, field := range cells[offset:][:fieldCount] {
			union[index] |= field
		}
	}
	source := getWords(cells)
	for column, word := range getWords(union[:fieldCount]) {
		if word == 0 {
			continue
		}
		columnMask |= 1 << column
		for offset := column; offset < len(source); offset += 2 * fieldCount {
			words = append(words, source[offset])
		}
	}
	return words, columnMask
}

// copyCells sets cells, which are zero, to those of series from the index firstCell in c.
func (c *Chunk) copyCells(cells []int64, fieldCount int, series *chunkSeries, firstCell, cellCount int) {
	firstStored := bits.TrailingZeros32(series.cellMask)
	start, columnLength := int(series.offset)+firstCell-firstStored, bits.Len32(series.cellMask)-firstStored
	destination, stride := getWords(cells), 2*fieldCount
	for mask := series.columnMask; mask != 0; mask, start = mask&(mask-1), start+columnLength {
		offset := bits.TrailingZeros64(mask)
		for _, word := range c.words[start : start+cellCount] {
			destination[offset] = word
			offset += stride
		}
	}
}

// GetSizeBytes returns the memory of c. It includes the keys, although chunks share those that parsedKeys still has.
func (c *Chunk) GetSizeBytes() int64 {
	const keyCopyCount = 3
	sizeBytes := int(unsafe.Sizeof(*c)) + int(unsafe.Sizeof(chunkSeries{}))*cap(c.series) + 4*cap(c.words)
	for _, series := range c.series {
		sizeBytes += int(unsafe.Sizeof(*series.key)) + keyCopyCount*len(series.key.encoded)
	}
	return int64(sizeBytes)
}

// DecodeChunk returns the Chunk of pieces. d.Grids must be one grid of at most MaxChunkCells.
func (d *Decoder) DecodeChunk(service string, pieces []Piece) (Chunk, error) {
	chunk, series, words := Chunk{Service: service, startNanos: d.Grids[0].StartNanos}, d.chunk.series, d.chunk.words
	d.DecodesLogLevels = false
	defer d.set.reset()
	for tableIndex := range TableCount {
		table := Tables(1 << tableIndex)
		if err := d.listPieceKeys(table, [][]Piece{pieces}); err != nil {
			return Chunk{}, err
		}
		layout := table.getSchema()
		for index, key := range d.pieceKeys {
			cells, extent := d.getEmptyCells(d.Grids[0].CellCount*layout.fieldCount), cellExtent{first: MaxCellCount}
			if err := d.reserveFields(len(cells)); err != nil {
				return Chunk{}, err
			}
			d.addRows(layout, cells, &extent, d.rows[index])
			addedSeries := chunkSeries{key: key, cellMask: extent.mask, offset: uint32(len(words))}
			cells = cells[extent.first*layout.fieldCount : extent.end*layout.fieldCount]
			words, addedSeries.columnMask = appendColumns(words, cells, layout.fieldCount)
			series = append(series, addedSeries)
		}
		chunk.tableStarts[tableIndex+1] = int32(len(series))
	}
	d.chunk.series, d.chunk.words = series[:0], words[:0]
	chunk.series, chunk.words = slices.Clone(series), slices.Clone(words)
	return chunk, nil
}

// getEmptyCells returns length zero fields, which are valid until the next call.
func (d *Decoder) getEmptyCells(length int) []int64 {
	d.cellBuffer = append(d.cellBuffer[:0], make([]int64, length)...)
	return d.cellBuffer
}

// selectSeries returns the series of table, and the index in c and the mask of the cells of grid.
func (c *Chunk) selectSeries(table Tables, grid Grid) (series []chunkSeries, firstCell int, cellMask uint32) {
	firstCell = int((grid.StartNanos - c.startNanos) / grid.StepNanos)
	series = c.series[c.tableStarts[table.GetIndex()]:c.tableStarts[table.GetIndex()+1]]
	return series, firstCell, (1<<grid.CellCount - 1) << firstCell
}

// addChunkKeys adds to d.keys those of chunk that have a record in grid.
func (d *Decoder) addChunkKeys(table Tables, chunk *Chunk, grid Grid) {
	series, _, cellMask := chunk.selectSeries(table, grid)
	knownKeys, knownCount := d.keys, len(d.keys)
	for index := range series {
		key := series[index].key
		for len(knownKeys) > 0 && compareKeys(knownKeys[0], key) < 0 {
			knownKeys = knownKeys[1:]
		}
		if len(knownKeys) > 0 && compareKeys(knownKeys[0], key) == 0 {
			knownKeys = knownKeys[1:]
		} else if series[index].cellMask&cellMask != 0 {
			d.keys = append(d.keys, key)
		}
	}
	if knownCount > 0 && len(d.keys) > knownCount {
		slices.SortFunc(d.keys, compareKeys)
	}
}

// addChunkCells adds the cells of grid in chunk to the series in fields, from the index firstCell of each.
func (d *Decoder) addChunkCells(table Tables, fields []int64, chunk *Chunk, grid Grid, firstCell int) {
	series, firstChunkCell, cellMask := chunk.selectSeries(table, grid)
	layout, cellCount, keyIndex := table.getSchema(), d.Grids.CountCells(), -1
	for index := range series {
		storedSeries := &series[index]
		selectedMask := storedSeries.cellMask & cellMask
		if selectedMask == 0 {
			continue
		}
		keyIndex = d.findKey(storedSeries.key, keyIndex+1)
		seriesIndex := d.seriesIndexes[keyIndex]
		first := bits.TrailingZeros32(selectedMask)
		end := bits.Len32(selectedMask)
		cell := firstCell + first - firstChunkCell
		destination, extent := fields[(seriesIndex*cellCount+cell)*layout.fieldCount:], &d.extents[seriesIndex]
		extent.first, extent.end = min(extent.first, cell), max(extent.end, cell+end-first)
		if !d.isFolded {
			chunk.copyCells(destination, layout.fieldCount, storedSeries, first, end-first)
			continue
		}
		source := d.getEmptyCells((end - first) * layout.fieldCount)
		chunk.copyCells(source, layout.fieldCount, storedSeries, first, end-first)
		for offset := 0; offset < len(source); offset += layout.fieldCount {
			layout.addFields(destination[offset:], source[offset:])
		}
	}
}
