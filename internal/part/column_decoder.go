package part

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/part/logbody"
	"github.com/epochstore/epochstore/internal/part/pack"
	"github.com/epochstore/epochstore/internal/wire"
)

// columnDecoder reverses columnEncoder. Its results are in memory, and alias neither its buffers nor its input.
type columnDecoder struct {
	pages    [2][]byte
	codes    []uint32
	numbers  []int64
	elements []int64
	memory   *arena
}

var columnDecoders = sync.Pool{New: func() any { return new(columnDecoder) }}

// openChunk returns the rows of a column, its dictionary page, and a reader at the start of its values.
func (d *columnDecoder) openChunk(
	info *ColumnInfo, chunk []byte, rowCount int,
) (rows []uint32, entries, values wire.Reader, err error) {
	entries, values, err = d.openPages(info, chunk, rowCount, func(presence *wire.Reader) {
		rows = pack.ReadPresence(presence, info.ValueCount, rowCount, d.memory.indexes.take)
	})
	return rows, entries, values, err
}

// openPages is openChunk, except that readPresence consumes the definition levels.
func (d *columnDecoder) openPages(
	info *ColumnInfo, chunk []byte, rowCount int, readPresence func(*wire.Reader),
) (entries, values wire.Reader, err error) {
	var pages [2][]byte
	for index, sizes := range info.pages {
		pages[index], chunk = chunk[sizes.headerBytes:][:sizes.storedBytes], chunk[sizes.headerBytes+sizes.storedBytes:]
		if !info.layout.isPacked() && sizes.headerBytes > 0 {
			d.pages[index], err = pack.Decompress(d.pages[index], pages[index], sizes.rawBytes)
			if err != nil {
				return entries, values, err
			}
			pages[index] = d.pages[index]
		}
	}
	entries, values = wire.NewReader(pages[0]), wire.NewReader(pages[1])
	if !info.layout.isPacked() {
		readPresence(&values)
		return entries, values, values.Err()
	}
	pack.ReadPresence(&values, 1, rowCount, d.memory.indexes.take)
	values.ReadFixed(4) // The length of the binary value.
	presence := wire.NewReader(pack.ReadCompressed(&values))
	readPresence(&presence)
	return entries, values, presence.Err()
}

// decodeColumn decodes any column except one of layoutTemplates. It returns no values if none is in selectedRows.
func (d *columnDecoder) decodeColumn(
	info *ColumnInfo, chunk []byte, rowCount int, selectedRows []uint32,
) (block.Column, error) {
	rows, entries, values, err := d.openChunk(info, chunk, rowCount)
	column := block.Column{Name: info.Name, Type: info.Type, Rows: rows}
	if err != nil {
		return column, err
	}
	if rows != nil && !hasCommonRow(rows, selectedRows) {
		column.Rows = []uint32{}
		return column, nil
	}
	switch hasDictionary := info.Type.HasDictionary(); {
	case info.layout.hasFrames() && !hasDictionary:
		err = d.decodeFrames(&column, info.layout, &values, []pack.Range{{End: info.ValueCount}})
	case info.layout == layoutDictionary && hasDictionary:
		column.Codes = readCodes(&values, d.memory.indexes.take(info.ValueCount), info.entryCount)
		column.Dictionary = d.readEntries(&entries, info.entryCount)
	case info.layout == layoutDelta && hasDictionary:
		column.Codes, column.Dictionary = block.GetRowSequence(info.ValueCount), d.readByteStrings(&values,
			info.ValueCount)
	case !info.layout.isPacked() && !hasDictionary && info.Type != block.IntList:
		column.Ints = d.readNumbers(info, &entries, &values)
	default:
		err = newLayoutError(info)
	}
	return column, cmp.Or(err, entries.Err(), values.Err())
}

// hasCommonRow reports whether two ascending lists intersect, in time that follows the shorter one.
func hasCommonRow(first, second []uint32) bool {
	if len(first) > len(second) {
		first, second = second, first
	}
	return slices.ContainsFunc(first, func(row uint32) bool {
		_, exists := slices.BinarySearch(second, row)
		return exists
	})
}

// decodeAndTake decodes a whole column, and returns one whose row i is its row rows[i].
func (d *columnDecoder) decodeAndTake(
	info *ColumnInfo, chunk []byte, rowCount int, rows []uint32,
) (block.Column, error) {
	decodedColumn, err := d.decodeColumn(info, chunk, rowCount, rows)
	if err != nil {
		return decodedColumn, err
	}
	takenBlock := (&block.Block{RowCount: rowCount, Columns: []block.Column{decodedColumn}}).Take(rows)
	return *cmp.Or(takenBlock.FindColumn(info.Name, info.Type), &block.Column{Name: info.Name, Type: info.Type}), nil
}

func readCodes(reader *wire.Reader, codes []uint32, entryCount int) []uint32 {
	pack.ReadHybrid(reader, codes, int(min(reader.ReadUvarint(), 32)), entryCount)
	return codes
}

func (d *columnDecoder) readEntries(reader *wire.Reader, entryCount int) block.Dictionary {
	entries := block.Dictionary{
		Data: d.memory.bytes.take(max(0, len(reader.Remaining())-4*entryCount))[:0],
		Ends: d.memory.indexes.take(entryCount)[:0],
	}
	for range entryCount {
		entries.Append(readPlainBytes(reader))
	}
	return entries
}

func (d *columnDecoder) readByteStrings(reader *wire.Reader, valueCount int) block.Dictionary {
	d.numbers = block.Resize(d.numbers, valueCount)
	pack.ReadDeltas(reader, d.numbers)
	ends := d.memory.indexes.take(valueCount)
	end := 0
	for index, length := range d.numbers {
		end += int(uint32(length))
		ends[index] = uint32(end)
	}
	data := reader.ReadFixed(end)
	return block.Dictionary{Data: append(d.memory.bytes.take(len(data))[:0], data...), Ends: ends}
}

func readPlainNumbers(reader *wire.Reader, values []int64) {
	if data := reader.ReadFixed(8 * len(values)); data != nil {
		for index := range values {
			values[index] = int64(binary.LittleEndian.Uint64(data[8*index:]))
		}
	}
}

func (d *columnDecoder) readNumbers(info *ColumnInfo, entries, values *wire.Reader) []int64 {
	result := d.memory.integers.take(info.ValueCount)
	switch info.layout {
	case layoutPlain:
		readPlainNumbers(values, result)
	case layoutDelta:
		pack.ReadDeltas(values, result)
	default:
		d.numbers = block.Resize(d.numbers, info.entryCount)
		readPlainNumbers(entries, d.numbers)
		d.codes = readCodes(values, block.Resize(d.codes, info.ValueCount), info.entryCount)
		if values.Err() == nil {
			for index, code := range d.codes {
				result[index] = d.numbers[code]
			}
		}
	}
	return result
}

// openBodies returns the rows and the bodies of a column of layoutTemplates. The bodies alias chunk.
func (d *columnDecoder) openBodies(info *ColumnInfo, chunk []byte, rowCount int) ([]uint32, *logbody.Bodies, error) {
	rows, _, values, err := d.openChunk(info, chunk, rowCount)
	if err != nil {
		return nil, nil, err
	}
	bodies := d.memory.spareBodies
	d.memory.spareBodies = nil
	if bodies == nil {
		bodies, err = logbody.Parse(&values, info.ValueCount)
	} else {
		err = bodies.Reset(&values, info.ValueCount)
	}
	return rows, bodies, err
}
