package summary

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
)

// Merger adds pieces. The zero value is ready for use, by one goroutine at a time.
type Merger struct {
	set      rowSet
	keys     [][]byte
	folded   [][]byte
	cells    []cellReference
	encoders []*chunkEncoder
	chunks   map[int64]*chunkEncoder
	fields   [64]int64
}

// cellReference is an encoded cell of an input, and its position in the output.
type cellReference struct {
	keyIndex, keyLength    uint32
	inputIndex, start, end uint32
	number                 int64
}

type chunkEncoder struct {
	rowEncoder
	times model.TimeRange
}

// AppendMerged appends the sum of pieces, which have one table and steps that divide stepNanos. It appends one Piece
// for each interval of chunkNanos that has a record, in time order, or at most one if chunkNanos is 0. The Times of
// each is the range of its cells.
func (m *Merger) AppendMerged(mergedPieces, pieces []Piece, stepNanos, chunkNanos int64) ([]Piece, error) {
	if len(pieces) == 0 {
		return mergedPieces, nil
	}
	defer m.set.reset()
	for index := range pieces {
		if err := m.set.addInput(pieces[index].Data); err != nil {
			return nil, err
		}
	}
	table := pieces[0].Table
	m.listCells(pieces, stepNanos)
	m.folded = append(m.folded[:0], m.keys...)
	if table.getSchema().foldKeys(m.folded) { // Otherwise no single cell overflows either.
		m.foldCells(table.getSchema())
	}
	encoders := m.encodeCells(table.getSchema(), stepNanos, chunkNanos)
	slices.SortFunc(encoders, func(left, right *chunkEncoder) int {
		return cmp.Compare(left.times.Start, right.times.Start)
	})
	for _, encoder := range encoders {
		mergedPieces = append(mergedPieces, Piece{table, stepNanos, encoder.times, bytes.Clone(encoder.encoded)})
	}
	return mergedPieces, nil
}

func compareNumbers(left, right cellReference) int { return cmp.Compare(left.number, right.number) }

// listCells sets m.keys, and m.cells in the order of key and number.
func (m *Merger) listCells(pieces []Piece, stepNanos int64) {
	m.keys, m.cells = m.keys[:0], m.cells[:0]
	for key, rows := range m.set.groupByKey {
		firstIndex := len(m.cells)
		for index := range rows {
			r := &rows[index]
			piece := &pieces[r.inputIndex]
			for offset, inputNumber := int(r.valueStart), r.firstNumber; offset < int(r.valueEnd); {
				difference, start, end := readCell(piece.Data, offset)
				offset, inputNumber = end, inputNumber+difference
				number := inputNumber
				if !piece.Times.Contains(number * piece.StepNanos) {
					continue
				}
				if piece.StepNanos != stepNanos {
					number = getCellNumber(number*piece.StepNanos, stepNanos)
				}
				m.cells = append(m.cells, cellReference{
					uint32(len(m.keys)), uint32(len(key)), r.inputIndex, uint32(start), uint32(end), number,
				})
			}
		}
		if len(m.cells) > firstIndex {
			m.keys = append(m.keys, key)
		}
		if len(rows) > 1 {
			slices.SortFunc(m.cells[firstIndex:], compareNumbers)
		}
	}
}

func (m *Merger) getKey(cell *cellReference) []byte { return m.keys[cell.keyIndex][:cell.keyLength] }

// foldCells applies the limits to the keys of each cell number.
func (m *Merger) foldCells(limits *schema) {
	slices.SortFunc(m.cells, func(left, right cellReference) int {
		return cmp.Or(compareNumbers(left, right), cmp.Compare(left.keyIndex, right.keyIndex))
	})
	isNewKey := func(cells []cellReference, index int) bool {
		return index == 0 || cells[index].keyIndex != cells[index-1].keyIndex
	}
	for rest := m.cells; len(rest) > 0; {
		count := 0
		for m.folded = m.folded[:0]; count < len(rest) && rest[count].number == rest[0].number; count++ {
			if isNewKey(rest, count) {
				m.folded = append(m.folded, m.getKey(&rest[count]))
			}
		}
		limits.foldKeys(m.folded)
		foldedIndex := -1
		for index := range count {
			if isNewKey(rest, index) {
				foldedIndex++
			}
			rest[index].keyLength = uint32(len(m.folded[foldedIndex]))
		}
		rest = rest[count:]
	}
	slices.SortFunc(m.cells, func(left, right cellReference) int {
		return cmp.Or(bytes.Compare(m.getKey(&left), m.getKey(&right)), compareNumbers(left, right))
	})
	for index := 1; index < len(m.cells); index++ {
		if bytes.Equal(m.getKey(&m.cells[index-1]), m.getKey(&m.cells[index])) {
			m.cells[index].keyIndex = m.cells[index-1].keyIndex
		}
	}
}

func (c *cellReference) hasKeyOf(other *cellReference) bool {
	return c.keyIndex == other.keyIndex && c.keyLength == other.keyLength
}

// encodeCells adds the cells with the same key and number, and returns the encoder of each chunk.
func (m *Merger) encodeCells(layout *schema, stepNanos, chunkNanos int64) []*chunkEncoder {
	if m.chunks == nil {
		m.chunks = map[int64]*chunkEncoder{}
	}
	clear(m.chunks)
	for rest := m.cells; len(rest) > 0; {
		first, chunkTimes := &rest[0], model.AllTime
		if chunkNanos > 0 {
			chunkTimes.Start = model.FloorTime(first.number*stepNanos, chunkNanos)
			chunkTimes.End = chunkTimes.Start + chunkNanos
		}
		encoder, count := m.getEncoder(chunkTimes.Start), 1
		for count < len(rest) && rest[count].hasKeyOf(first) && rest[count].number*stepNanos < chunkTimes.End {
			count++
		}
		m.encodeRow(&encoder.rowEncoder, layout, rest[:count])
		times := model.TimeRange{Start: first.number * stepNanos, End: (rest[count-1].number + 1) * stepNanos}
		encoder.times, rest = encoder.times.Union(times), rest[count:]
	}
	return m.encoders[:len(m.chunks)]
}

func (m *Merger) getEncoder(chunkStart int64) *chunkEncoder {
	encoder := m.chunks[chunkStart]
	if encoder == nil {
		if len(m.chunks) == len(m.encoders) {
			m.encoders = append(m.encoders, new(chunkEncoder))
		}
		encoder = m.encoders[len(m.chunks)]
		encoder.reset()
		encoder.times, m.chunks[chunkStart] = model.TimeRange{}, encoder
	}
	return encoder
}

func (m *Merger) encodeRow(encoder *rowEncoder, layout *schema, cells []cellReference) {
	for rest := cells; len(rest) > 0; {
		number := rest[0].number
		if len(rest) == 1 || rest[1].number != number {
			encoder.addEncodedCell(number, m.set.inputs[rest[0].inputIndex][rest[0].start:rest[0].end])
			rest = rest[1:]
			continue
		}
		fields := m.fields[:layout.fieldCount]
		for clear(fields); len(rest) > 0 && rest[0].number == number; rest = rest[1:] {
			layout.addEncodedCell(fields, m.set.inputs[rest[0].inputIndex][rest[0].start:])
		}
		encoder.addCell(number, layout, fields)
	}
	encoder.finishRow(m.getKey(&cells[0]))
}
