package kernel

import (
	"context"
	"encoding/base64"
	"math"
	"sync"

	"github.com/epochstore/epochstore/internal/block"
)

// Evaluator holds the buffers of one goroutine. Every list of rows that it takes is ascending.
type Evaluator struct {
	RowBuffer []uint32 // For the caller's list of selected rows.
	// Context, if set, is passed to admission.YieldOrAbort during filters whose cost per value has no bound.
	Context context.Context
	// MasksStaleValues makes the measurements of a staleness marker null, whatever its sender has put there.
	MasksStaleValues bool

	batchLimit

	vector        vector
	arena         []byte   // The derived strings of vector.
	idsByCode     []uint32 // Zero marks a dictionary code that is not resolved yet.
	positions     []uint32
	valueIndexes  []uint32
	matches       []bool
	resultsByCode []uint8
	indexBuilder  IndexBuilder
	records       [][]byte
	members       block.Dictionary
	keyPrefixes   block.Dictionary
	grouping      grouping
}

// A block stores a resource or a string once, but records and group keys repeat it for each row. An Evaluator
// therefore builds at most maxBatchBytes of them at once, or those of one row.
const (
	maxBatchBytes = 2 << 20
	// BatchMemoryBytes is the memory of such a batch, with its copies.
	BatchMemoryBytes = 4 * maxBatchBytes
)

// batchLimit counts the bytes of a batch.
type batchLimit struct{ freeBatchBytes int }

func (l *batchLimit) startBatch(rowCount int) {
	if l.freeBatchBytes = maxBatchBytes; rowCount == 1 {
		l.freeBatchBytes = math.MaxInt
	}
}

func (l *batchLimit) isBatchFull() bool { return l.freeBatchBytes < 0 }

// vector is the values of a field at a list of rows: the row at position i has values[ids[i]].
// values[0] is the field's fallback. values can contain duplicates.
type vector struct {
	ids    []uint32
	values []block.Value
}

var evaluatorPool = sync.Pool{New: func() any { return new(Evaluator) }}

// AcquireEvaluator returns an Evaluator from a pool. The caller must Release it.
func AcquireEvaluator() *Evaluator { return evaluatorPool.Get().(*Evaluator) }

// Release returns e to the pool.
func (e *Evaluator) Release() {
	e.Context, e.MasksStaleValues = nil, false
	evaluatorPool.Put(e)
}

func resizeAndClear[Element any](buffer []Element, length int) []Element {
	buffer = block.Resize(buffer, length)
	clear(buffer)
	return buffer
}

// locate returns the positions in rows that have a value in column, and the index of each value.
func (e *Evaluator) locate(column *block.Column, rows []uint32) (positions, valueIndexes []uint32) {
	if column.Rows == nil || len(rows) == 0 {
		return block.GetRowSequence(len(rows)), rows
	}
	if firstRow := rows[0]; int(rows[len(rows)-1]-firstRow) == len(rows)-1 {
		first, _ := column.FindValueIndex(int(firstRow))
		end, _ := column.FindValueIndex(int(firstRow) + len(rows))
		e.positions = block.Resize(e.positions, end-first)
		for index, row := range column.Rows[first:end] {
			e.positions[index] = row - firstRow
		}
		return e.positions, block.GetRowSequence(end)[first:]
	}
	e.valueIndexes, e.positions = column.LocateRows(rows, e.valueIndexes[:0], e.positions[:0])
	return e.positions, e.valueIndexes
}

// resolve returns the values of f at rows. The result is valid until the next call.
func (e *Evaluator) resolve(f *field, source *block.Block, rows []uint32) vector {
	if f.isOutcome {
		return e.resolveOutcomes(source, rows)
	} else if f.isPeer {
		return e.resolvePeers(source, rows)
	}
	e.vector.ids, e.vector.values = resizeAndClear(e.vector.ids, len(rows)), append(e.vector.values[:0], f.fallback)
	e.arena = e.arena[:0]
	if f.isSpanStart {
		times, durations := source.GetTimes(), source.FindColumn(block.ColumnDuration, block.Int)
		for position, row := range rows {
			e.vector.ids[position] = e.addValue(block.NewInt(times[row]-durations.GetRowInt(int(row))), nil)
		}
		return e.vector
	}
	for _, fieldLayer := range f.layers {
		columns := source.FindColumns(fieldLayer.column)
		for index := range columns {
			if column := &columns[index]; column.Type.HasDictionary() {
				e.resolveDictionary(column, fieldLayer.derive, rows)
			} else if column.Type != block.IntList {
				e.resolveIntegers(column, fieldLayer.derive, rows)
			}
		}
	}
	if flags := e.findStaleFlags(f, source); flags != nil {
		positions, valueIndexes := e.locate(flags, rows)
		for match, position := range positions {
			if flags.Ints[valueIndexes[match]]&block.FlagNoRecordedValue != 0 {
				e.vector.ids[position] = 0
			}
		}
	}
	return e.vector
}

// findStaleFlags returns the column that marks the rows in which f is null despite a stored value, or nil.
func (e *Evaluator) findStaleFlags(f *field, source *block.Block) *block.Column {
	if !f.isMeasurement || !e.MasksStaleValues {
		return nil
	}
	return source.FindColumn(block.ColumnFlags, block.Int)
}

// nullID is the result of addValue for null, which leaves the value of an earlier layer in place.
const nullID = ^uint32(0)

func (e *Evaluator) addValue(value block.Value, derive deriveFunc) uint32 {
	if derive != nil {
		value = derive(value, &e.arena)
	}
	if isNull(&value) {
		return nullID
	}
	if value.Type == block.Bytes {
		start := len(e.arena)
		e.arena = base64.StdEncoding.AppendEncode(e.arena, value.Bytes)
		value = newString(e.arena[start:])
	}
	e.vector.values = append(e.vector.values, value)
	return uint32(len(e.vector.values) - 1)
}

func (e *Evaluator) resolveDictionary(column *block.Column, derive deriveFunc, rows []uint32) {
	positions, valueIndexes := e.locate(column, rows)
	// idsByCode is all zeros between calls, so that a few rows of a large dictionary do not pay for clearing it.
	if len(e.idsByCode) < column.Dictionary.Len() {
		e.idsByCode = make([]uint32, column.Dictionary.Len()*5/4)
	}
	idsByCode, ids, codes := e.idsByCode, e.vector.ids, column.Codes
	for index, valueIndex := range valueIndexes {
		code := codes[valueIndex]
		id := idsByCode[code]
		if id == 0 {
			id = e.addValue(block.Value{Type: column.Type, Bytes: column.Dictionary.Get(code)}, derive)
			idsByCode[code] = id
		}
		if id != nullID {
			ids[positions[index]] = id
		}
	}
	if column.Dictionary.Len() < 8*len(valueIndexes) {
		clear(idsByCode[:column.Dictionary.Len()])
		return
	}
	for _, valueIndex := range valueIndexes {
		idsByCode[codes[valueIndex]] = 0
	}
}

// hashMultiplier is 2^64 divided by the golden ratio, for multiplicative hashing.
const hashMultiplier = 0x9e3779b97f4a7c15

func (e *Evaluator) resolveIntegers(column *block.Column, derive deriveFunc, rows []uint32) {
	var recent [256]struct {
		stored int64
		id     uint32
	}
	positions, valueIndexes := e.locate(column, rows)
	for index, valueIndex := range valueIndexes {
		rawValue := column.Ints[valueIndex]
		entry := &recent[uint64(rawValue)*hashMultiplier>>56]
		if entry.id == 0 || entry.stored != rawValue {
			entry.stored, entry.id = rawValue, e.addValue(block.Value{Type: column.Type, Int: rawValue}, derive)
		}
		if entry.id != nullID {
			e.vector.ids[positions[index]] = entry.id
		}
	}
}

// findNumberColumns returns the columns of f if they hold its values as they are, and all of them are numbers.
func (e *Evaluator) findNumberColumns(f *field, source *block.Block) (columns []block.Column, ok bool) {
	if f.isSpanStart || f.isPeer || e.findStaleFlags(f, source) != nil {
		return nil, false
	}
	for _, fieldLayer := range f.layers {
		columns = source.FindColumns(fieldLayer.column)
		if len(columns) > 0 && fieldLayer.derive != nil {
			return nil, false
		}
	}
	for index := range columns {
		if !isNumber(columns[index].Type) || (columns[index].Rows != nil && !isNull(&f.fallback)) {
			return nil, false
		}
	}
	return columns, len(columns) > 0
}

func getInputKind(valueType block.Type) uint32 {
	if valueType == block.Float {
		return inputFloat
	}
	return inputInt
}

// resolveNumbers sets kinds and values at the positions of the rows in which f is a number.
func (e *Evaluator) resolveNumbers(f *field, source *block.Block, rows, kinds []uint32, values []int64) {
	columns, isDirect := e.findNumberColumns(f, source)
	if !isDirect {
		fieldValues := e.resolve(f, source, rows)
		for position, id := range fieldValues.ids {
			if value := &fieldValues.values[id]; isNumber(value.Type) {
				kinds[position], values[position] = getInputKind(value.Type), value.Int
			}
		}
		return
	}
	for index := range columns {
		positions, valueIndexes := e.locate(&columns[index], rows)
		rawValue, kind := columns[index].Ints, getInputKind(columns[index].Type)
		for match, position := range positions {
			kinds[position], values[position] = kind, rawValue[valueIndexes[match]]
		}
	}
}
