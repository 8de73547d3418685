package summary

import (
	"math/bits"
	"slices"
	"unsafe"
)

// MaxChunkCells is the limit of the cells of a Chunk.
const MaxChunkCells = 64

// Chunk is the decoded cells of one service on one Grid, without the limits that depend on the cells of a read.
// Decoder.Decode copies from it, which is ten times as fast as decoding pieces. It is immutable.
type Chunk struct {
	Service string

	startNanos  int64
	series      []chunkSeries // Sorted by table and key.
	tableStarts [TableCount + 1]int32
	fields      []int64
}

type chunkSeries struct {
	key      *parsedKey
	cellMask uint64 // The cells that have a record.
	offset   int    // Into Chunk.fields, which has the cells from the first to the last of cellMask.
}

// GetSizeBytes returns the memory of c. It includes the keys, although chunks share those that parsedKeys still has.
func (c *Chunk) GetSizeBytes() int64 {
	const keyCopyCount = 3
	sizeBytes := int(unsafe.Sizeof(*c)) + int(unsafe.Sizeof(chunkSeries{}))*cap(c.series) + 8*cap(c.fields)
	for _, series := range c.series {
		sizeBytes += int(unsafe.Sizeof(*series.key)) + keyCopyCount*len(series.key.encoded)
	}
	return int64(sizeBytes)
}

// DecodeChunk returns the Chunk of pieces. d.Grids must be one grid of at most MaxChunkCells.
func (d *Decoder) DecodeChunk(service string, pieces []Piece) (Chunk, error) {
	chunk, series, fields := Chunk{Service: service, startNanos: d.Grids[0].StartNanos}, d.chunk.series, d.chunk.fields
	defer d.set.reset()
	for tableIndex := range TableCount {
		table := Tables(1 << tableIndex)
		if err := d.listPieceKeys(table, [][]Piece{pieces}); err != nil {
			return Chunk{}, err
		}
		layout := table.getSchema()
		for index, key := range d.pieceKeys {
			offset, length := len(fields), d.Grids[0].CellCount*layout.fieldCount
			if offset+length > cap(fields) {
				if err := d.reserveFields(2 * (offset + length)); err != nil {
					return Chunk{}, err
				}
				fields = slices.Grow(fields, offset+2*length)
			}
			cells, extent := fields[offset:offset+length], cellExtent{first: MaxCellCount}
			clear(cells)
			d.addRows(layout, cells, &extent, d.rows[index])
			fields = append(fields, cells[extent.first*layout.fieldCount:extent.end*layout.fieldCount]...)
			series = append(series, chunkSeries{key, extent.mask, offset})
		}
		chunk.tableStarts[tableIndex+1] = int32(len(series))
	}
	d.chunk.series, d.chunk.fields = series[:0], fields[:0]
	chunk.series, chunk.fields = slices.Clone(series), slices.Clone(fields)
	return chunk, nil
}

// selectSeries returns the series of table, and the index in c and the mask of the cells of grid.
func (c *Chunk) selectSeries(table Tables, grid Grid) (series []chunkSeries, firstCell int, cellMask uint64) {
	firstCell = int((grid.StartNanos - c.startNanos) / grid.StepNanos)
	series = c.series[c.tableStarts[table.GetIndex()]:c.tableStarts[table.GetIndex()+1]]
	return series, firstCell, (1<<grid.CellCount - 1) << firstCell
}

// addChunkKeys adds to d.keys those of chunk that have a record in grid.
func (d *Decoder) addChunkKeys(table Tables, chunk *Chunk, grid Grid) {
	series, _, cellMask := chunk.selectSeries(table, grid)
	known, knownCount := d.keys, len(d.keys)
	for index := range series {
		key := series[index].key
		for len(known) > 0 && compareKeys(known[0], key) < 0 {
			known = known[1:]
		}
		if len(known) > 0 && compareKeys(known[0], key) == 0 {
			known = known[1:]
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
		stored := &series[index]
		selected := stored.cellMask & cellMask
		if selected == 0 {
			continue
		}
		keyIndex = d.findKey(stored.key, keyIndex+1)
		seriesIndex, first, end := d.seriesIndexes[keyIndex], bits.TrailingZeros64(selected), bits.Len64(selected)
		offset := stored.offset + (first-bits.TrailingZeros64(stored.cellMask))*layout.fieldCount
		source, cell := chunk.fields[offset:][:(end-first)*layout.fieldCount], firstCell+first-firstChunkCell
		destination, extent := fields[(seriesIndex*cellCount+cell)*layout.fieldCount:], &d.extents[seriesIndex]
		extent.first, extent.end = min(extent.first, cell), max(extent.end, cell+end-first)
		if !d.isFolded {
			copy(destination, source)
			continue
		}
		for offset := 0; offset < len(source); offset += layout.fieldCount {
			layout.addFields(destination[offset:], source[offset:])
		}
	}
}
