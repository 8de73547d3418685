package summary

import (
	"bytes"
	"encoding/binary"
	"slices"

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
func (e *rowEncoder) addCell(number int64, layout *schema, fields []int64) {
	e.addCellNumber(number)
	if layout.isMetric {
		e.value = appendMetricCell(e.value, (*[metricFieldCount]int64)(fields))
	} else {
		e.value = appendCounts(e.value, fields[:layout.fieldCount])
	}
}

// addEncodedCell is addCell for a result of readCell.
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
	data := wire.AppendBytes(binary.AppendUvarint(e.encoded, uint64(sharedLength)), key[sharedLength:])
	e.encoded = wire.AppendBytes(binary.AppendVarint(data, e.firstNumber-e.previousFirstNumber), e.value)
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
	keyStart, keyEnd         uint32
	valueStart, valueEnd     uint32
	inputIndex, sharedLength uint32
	firstNumber              int64
}

// rowSet merges the outputs of rowEncoders by key. The inputs of one service mostly have the same keys, so rows share
// those of the first input for as long as they repeat them.
type rowSet struct {
	inputs       [][]byte
	keys         []byte
	rows, merged []row
	runEnds      []int
	hasOtherKeys bool // Some input has not exactly the keys of the first.
}

func (s *rowSet) reset() {
	clear(s.inputs)
	s.hasOtherKeys = false
	s.inputs, s.keys, s.rows, s.runEnds = s.inputs[:0], s.keys[:0], s.rows[:0], s.runEnds[:0]
}

func (s *rowSet) getKey(r *row) []byte   { return s.keys[r.keyStart:r.keyEnd] }
func (s *rowSet) getValue(r *row) []byte { return s.inputs[r.inputIndex][r.valueStart:r.valueEnd] }

func (s *rowSet) addInput(data []byte) error {
	keys, rows, addedRow := s.keys, s.rows, row{inputIndex: uint32(len(s.inputs))}
	var repeatedRows []row // The rows of the first input that the next ones can repeat.
	if len(s.runEnds) > 0 {
		repeatedRows = rows[:s.runEnds[0]]
	}
	for offset := 0; offset < len(data); offset = int(addedRow.valueEnd) {
		sharedLength, start := readUvarint(data, offset)
		length, start := readUvarint(data, start)
		if sharedLength > uint64(addedRow.keyEnd-addedRow.keyStart) || length > uint64(len(data)-start) {
			return errMalformedPiece
		}
		suffix := data[start:][:length]
		if len(repeatedRows) > 0 && uint64(repeatedRows[0].sharedLength) == sharedLength &&
			string(
				keys[repeatedRows[0].keyStart+repeatedRows[0].sharedLength:repeatedRows[0].keyEnd]) == string(suffix) {
			addedRow.keyStart, addedRow.keyEnd, repeatedRows = repeatedRows[0].keyStart,
				repeatedRows[0].keyEnd, repeatedRows[1:]
		} else {
			keyStart := uint32(len(keys))
			keys = append(append(keys, keys[addedRow.keyStart:][:sharedLength]...), suffix...)
			addedRow.keyStart, addedRow.keyEnd, addedRow.sharedLength = keyStart,
				uint32(len(keys)), uint32(sharedLength)
			repeatedRows, s.hasOtherKeys = nil, len(s.inputs) > 0
		}
		difference, start := readUvarint(data, start+int(length))
		length, start = readUvarint(data, start)
		if length > uint64(len(data)-start) {
			return errMalformedPiece
		}
		addedRow.valueStart, addedRow.valueEnd = uint32(start), uint32(start)+uint32(length)
		addedRow.firstNumber += int64(difference>>1) ^ -int64(difference&1)
		rows = append(rows, addedRow)
	}
	s.hasOtherKeys = s.hasOtherKeys || len(repeatedRows) > 0
	s.keys, s.rows, s.inputs, s.runEnds = keys, rows, append(s.inputs, data), append(s.runEnds, len(rows))
	return nil
}

// sortRows merges the sorted runs of the inputs in pairs.
func (s *rowSet) sortRows() {
	for len(s.runEnds) > 1 {
		mergedRows, start := s.merged[:0], 0
		for index := 0; index < len(s.runEnds); index += 2 {
			middle, end := s.runEnds[index], s.runEnds[min(index+1, len(s.runEnds)-1)]
			left, right := s.rows[start:middle], s.rows[middle:end]
			for len(left) > 0 && len(right) > 0 {
				if bytes.Compare(s.getKey(&left[0]), s.getKey(&right[0])) <= 0 {
					mergedRows, left = append(mergedRows, left[0]), left[1:]
				} else {
					mergedRows, right = append(mergedRows, right[0]), right[1:]
				}
			}
			mergedRows, start, s.runEnds[index/2] = append(append(mergedRows, left...), right...), end, end
		}
		s.rows, s.merged, s.runEnds = mergedRows, s.rows, s.runEnds[:(len(s.runEnds)+1)/2]
	}
}

// groupByKey yields each distinct key in ascending order, with its rows.
func (s *rowSet) groupByKey(yield func(key []byte, rows []row) bool) {
	if !s.hasOtherKeys && len(s.inputs) > 0 {
		keyCount := s.runEnds[0]
		s.merged = slices.Grow(s.merged[:0], len(s.rows))[:len(s.rows)]
		for keyIndex := range keyCount {
			rows := s.merged[keyIndex*len(s.inputs):][:len(s.inputs)]
			for inputIndex := range rows {
				rows[inputIndex] = s.rows[inputIndex*keyCount+keyIndex]
			}
			if !yield(s.getKey(&rows[0]), rows) {
				return
			}
		}
		return
	}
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

// readCell returns the change of the cell number and the offsets [start, end) of the cell at offset in a row's input.
func readCell(input []byte, offset int) (difference int64, start, end int) {
	if header := input[offset:]; len(header) > 1 && header[0]|header[1] < 0x80 {
		return int64(header[0]), offset + 2, offset + 2 + int(header[1])
	}
	change, start := readUvarint(input, offset)
	sizeBytes, start := readUvarint(input, start)
	return int64(change), start, start + int(uint16(sizeBytes))
}
