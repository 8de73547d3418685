package summary

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

// Piece is an encoded table of some records of one service. docs/formats/summary.md describes the encoding.
type Piece struct {
	Table     Tables          `cbor:"1,keyasint"`
	StepNanos int64           `cbor:"2,keyasint"`
	Times     model.TimeRange `cbor:"3,keyasint"` // Whole cells. Those of Data outside it do not belong to the Piece.
	Data      []byte          `cbor:"4,keyasint"`
}

var errMalformedPiece = model.Errorf(model.CodeCorrupt, "an encoded summary table is malformed")

// rowEncoder writes keys in ascending order, each with a value.
type rowEncoder struct {
	encoded     []byte
	previousKey []byte
	value       []byte // Of the next row.

	// The following fields apply if the values are cells.
	firstNumber, previousFirstNumber, lastNumber int64
}

func (e *rowEncoder) reset() {
	*e = rowEncoder{encoded: e.encoded[:0], previousKey: e.previousKey[:0], value: e.value[:0]}
}

func (e *rowEncoder) addCellNumber(number int64) {
	if len(e.value) == 0 {
		e.firstNumber, e.lastNumber = number, number
	}
	e.value, e.lastNumber = binary.AppendUvarint(e.value, uint64(number-e.lastNumber)), number
}

// addCell adds a cell to the next row. The numbers must ascend.
func (e *rowEncoder) addCell(number int64, fields []int64) {
	var mask uint64
	sizeBytes := 0
	for index, field := range fields {
		if field != 0 {
			mask |= 1 << index
			sizeBytes += countVarintBytes(uint64(field))
		}
	}
	e.addCellNumber(number)
	value := binary.AppendUvarint(binary.AppendUvarint(e.value, uint64(sizeBytes+countVarintBytes(mask))), mask)
	for ; mask != 0; mask &= mask - 1 {
		value = binary.AppendUvarint(value, uint64(fields[bits.TrailingZeros64(mask)]))
	}
	e.value = value
}

func countVarintBytes(value uint64) int { return (bits.Len64(value|1) + 6) / 7 }

// addEncodedCell is addCell for a result of cellCursor.
func (e *rowEncoder) addEncodedCell(number int64, cell []byte) {
	e.addCellNumber(number)
	e.value = wire.AppendBytes(e.value, cell)
}

// finishRow writes key and the pending value, unless that is empty.
func (e *rowEncoder) finishRow(key []byte) {
	if len(e.value) == 0 {
		return
	}
	sharedLength := countSharedBytes(key, e.previousKey)
	encoded := wire.AppendBytes(binary.AppendUvarint(e.encoded, uint64(sharedLength)), key[sharedLength:])
	e.encoded = wire.AppendBytes(binary.AppendVarint(encoded, e.firstNumber-e.previousFirstNumber), e.value)
	e.previousKey = append(e.previousKey[:sharedLength], key[sharedLength:]...)
	e.previousFirstNumber, e.value = e.firstNumber, e.value[:0]
}

func countSharedBytes(left, right []byte) (length int) {
	limit := min(len(left), len(right))
	for length+8 <= limit && binary.LittleEndian.Uint64(left[length:]) == binary.LittleEndian.Uint64(right[length:]) {
		length += 8
	}
	for length < limit && left[length] == right[length] {
		length++
	}
	return length
}

// row is a key and its value in one input of a rowSet. It has no pointers, so it is cheap to move.
type row struct {
	keyStart, keyEnd     uint32
	valueStart, valueEnd uint32
	inputIndex           int
	firstNumber          int64
}

// rowSet merges the outputs of rowEncoders by key.
type rowSet struct {
	inputs       [][]byte
	keys         []byte
	rows, merged []row
	runEnds      []int
}

func (s *rowSet) reset() {
	clear(s.inputs)
	s.inputs, s.keys, s.rows, s.runEnds = s.inputs[:0], s.keys[:0], s.rows[:0], s.runEnds[:0]
}

func (s *rowSet) getKey(r *row) []byte   { return s.keys[r.keyStart:r.keyEnd] }
func (s *rowSet) getValue(r *row) []byte { return s.inputs[r.inputIndex][r.valueStart:r.valueEnd] }

func (s *rowSet) addInput(encoded []byte) error {
	reader, added := wire.NewReader(encoded), row{inputIndex: len(s.inputs)}
	for len(reader.Remaining()) > 0 {
		sharedLength, suffix := reader.ReadUvarint(), reader.ReadBytes()
		added.firstNumber += reader.ReadVarint()
		value, previousKey := reader.ReadBytes(), s.getKey(&added)
		if sharedLength > uint64(len(previousKey)) {
			return errMalformedPiece
		}
		added.keyStart = uint32(len(s.keys))
		s.keys = append(append(s.keys, previousKey[:sharedLength]...), suffix...)
		added.keyEnd, added.valueEnd = uint32(len(s.keys)), uint32(len(encoded)-len(reader.Remaining()))
		added.valueStart = added.valueEnd - uint32(len(value))
		s.rows = append(s.rows, added)
	}
	s.inputs, s.runEnds = append(s.inputs, encoded), append(s.runEnds, len(s.rows))
	return reader.Err()
}

// sortRows merges the sorted runs of the inputs in pairs.
func (s *rowSet) sortRows() {
	for len(s.runEnds) > 1 {
		merged, start := s.merged[:0], 0
		for index := 0; index < len(s.runEnds); index += 2 {
			middle, end := s.runEnds[index], s.runEnds[min(index+1, len(s.runEnds)-1)]
			left, right := s.rows[start:middle], s.rows[middle:end]
			for len(left) > 0 && len(right) > 0 {
				if bytes.Compare(s.getKey(&left[0]), s.getKey(&right[0])) <= 0 {
					merged, left = append(merged, left[0]), left[1:]
				} else {
					merged, right = append(merged, right[0]), right[1:]
				}
			}
			merged, start, s.runEnds[index/2] = append(append(merged, left...), right...), end, end
		}
		s.rows, s.merged, s.runEnds = merged, s.rows, s.runEnds[:(len(s.runEnds)+1)/2]
	}
}

// groupByKey yields each distinct key in ascending order, with its rows.
func (s *rowSet) groupByKey(yield func(key []byte, rows []row) bool) {
	s.sortRows()
	for rows := s.rows; len(rows) > 0; {
		key, count := s.getKey(&rows[0]), 1
		for count < len(rows) && bytes.Equal(key, s.getKey(&rows[count])) {
			count++
		}
		if !yield(key, rows[:count]) {
			return
		}
		rows = rows[count:]
	}
}

// cellCursor iterates over the cells of a row. It stops at a malformed one.
type cellCursor struct {
	rest   []byte
	number int64
	cell   []byte
}

func (s *rowSet) newCursor(r *row) cellCursor {
	return cellCursor{rest: s.getValue(r), number: r.firstNumber}
}

func (c *cellCursor) next() bool {
	difference, offset := readUvarint(c.rest, 0)
	sizeBytes, offset := readUvarint(c.rest, offset)
	if sizeBytes == 0 || sizeBytes > uint64(len(c.rest)-offset) {
		return false
	}
	c.number += int64(difference)
	c.cell, c.rest = c.rest[offset:][:sizeBytes], c.rest[offset:][sizeBytes:]
	return true
}

// readUvarint returns the number at offset and the offset after it. Unlike binary.Uvarint, the compiler inlines it.
func readUvarint(encoded []byte, offset int) (value uint64, end int) {
	for shift := uint(0); offset < len(encoded); shift += 7 {
		next := encoded[offset]
		offset++
		value |= uint64(next&0x7f) << (shift & 63)
		if next < 0x80 {
			break
		}
	}
	return value, offset
}

// addEncodedCell adds a result of cellCursor to fields.
func (s *schema) addEncodedCell(fields []int64, cell []byte) {
	mask, offset := readUvarint(cell, 0)
	var value uint64
	for mask &= 1<<s.fieldCount - 1; mask != 0; mask &= mask - 1 {
		value, offset = readUvarint(cell, offset)
		if index := bits.TrailingZeros64(mask); index < s.sumCount {
			fields[index] += int64(value)
		} else {
			fields[index] = max(fields[index], int64(value))
		}
	}
}
