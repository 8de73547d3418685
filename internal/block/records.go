package block

import (
	"cmp"
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/model"
)

// Field identifies a column name within one Records.
type Field uint32

// The fields of the intrinsic columns, except for ColumnTime and ColumnLogIndex.
const (
	FieldOrigin Field = iota
	FieldOrdinal
	FieldFlags
	FieldExtra
	FieldTraceID
	FieldSpanID
	FieldParentSpanID
	FieldName
	FieldKind
	FieldStatus
	FieldStatusMessage
	FieldDuration
	FieldBody
	FieldTemplate
	FieldSeverityNumber
	FieldSeverityText
	FieldObservedDelay
	FieldSeries
	FieldStartTime
	FieldValue
	FieldCount
	FieldSum
	FieldMin
	FieldMax
	FieldBuckets
	firstAttributeField
)

var fieldNames = [firstAttributeField]string{
	FieldOrigin: ColumnOrigin, FieldOrdinal: ColumnOrdinal, FieldFlags: ColumnFlags, FieldExtra: ColumnExtra,
	FieldTraceID: ColumnTraceID, FieldSpanID: ColumnSpanID, FieldParentSpanID: ColumnParentSpanID,
	FieldName: ColumnName,
	FieldKind: ColumnKind, FieldStatus: ColumnStatus, FieldStatusMessage: ColumnStatusMessage,
	FieldDuration: ColumnDuration,
	FieldBody:     ColumnBody, FieldTemplate: ColumnTemplate, FieldSeverityNumber: ColumnSeverityNumber,
	FieldSeverityText: ColumnSeverityText, FieldObservedDelay: ColumnObservedDelay, FieldSeries: ColumnSeries,
	FieldStartTime: ColumnStartTime, FieldValue: ColumnValue, FieldCount: ColumnCount,
	FieldSum: ColumnSum, FieldMin: ColumnMin,
	FieldMax: ColumnMax, FieldBuckets: ColumnBuckets,
}

// Records holds the rows of one batch in row order, from their decoding until a Builder appends them.
//
// A batch has few rows and many columns, and waits for its commit, after which its memory has left the processor's
// cache. Records therefore has a few sequential buffers instead of several for each column.
type Records struct {
	Tenant string
	Signal model.Signal
	Times  []int64 // By row.
	// Data has the byte strings. A writer can append one directly, and then call GetRange.
	Data []byte

	cells []cell
	keys  Dictionary // Of the attribute fields.
	pool  *sync.Pool
}

// cell is one value. Cells ascend by row.
type cell struct {
	column uint32 // The Field, then typeBits of Type.
	row    uint32
	value  int64 // A Range, if the type has a dictionary or is IntList.
}

const (
	typeBits  = 3
	cellBytes = 16
)

// Range is a byte string in Records.Data: its start in the high half, and its end in the low half.
type Range int64

// recordsPools is indexed by the bit length of the expected size, so that a small batch does not hold a large buffer.
var recordsPools [24]sync.Pool

// NewRecords returns empty Records with buffers for the content of a payload of payloadBytes.
func NewRecords(tenant string, signal model.Signal, payloadBytes int) *Records {
	var r *Records
	if sizeClass := bits.Len(uint(payloadBytes)); sizeClass >= len(recordsPools) {
		r = &Records{}
	} else {
		r, _ = recordsPools[sizeClass].Get().(*Records)
		if r == nil {
			r = &Records{
				pool: &recordsPools[sizeClass], Data: make([]byte, 0, 1<<sizeClass),
				cells: make([]cell, 0, 1<<sizeClass/cellBytes),
			}
		}
	}
	r.Tenant, r.Signal = tenant, signal
	return r
}

// Release returns r to a pool. It cannot be used afterwards.
func (r *Records) Release() {
	const maxPooledBytes = 8 << 20
	if r.pool != nil && r.SizeBytes() <= maxPooledBytes {
		r.Times, r.Data, r.cells = r.Times[:0], r.Data[:0], r.cells[:0]
		r.keys = Dictionary{Data: r.keys.Data[:0], Ends: r.keys.Ends[:0]}
		r.pool.Put(r)
	}
}

// RemoveRows removes all rows, and keeps the attribute keys. Only keptRanges stay valid, with new values.
func (r *Records) RemoveRows(keptRanges ...*Range) {
	slices.SortFunc(keptRanges, func(a, b *Range) int { return cmp.Compare(*a, *b) })
	data := r.Data
	r.Times, r.Data, r.cells = r.Times[:0], r.Data[:0], r.cells[:0]
	for _, kept := range keptRanges {
		start := len(r.Data)
		r.Data = append(r.Data, data[*kept>>32:uint32(*kept)]...)
		*kept = r.GetRange(start)
	}
}

// RowCount returns the number of rows.
func (r *Records) RowCount() int { return len(r.Times) }

// SizeBytes returns the size of the data.
func (r *Records) SizeBytes() int {
	return 8*len(r.Times) + len(r.Data) + cellBytes*len(r.cells) + len(r.keys.Data)
}

// CountAttributeKeys returns the number of distinct attribute keys, each of which needs a column in a Builder.
func (r *Records) CountAttributeKeys() int { return r.keys.Len() }

// BeginRow adds a row, to which the following values belong. A row must have at most one value per Field.
func (r *Records) BeginRow(timeNanos int64) { r.Times = append(r.Times, timeNanos) }

// RemoveLastRow removes the last row. Its ranges stay valid.
func (r *Records) RemoveLastRow() {
	r.Times = r.Times[:len(r.Times)-1]
	for len(r.cells) > 0 && int(r.cells[len(r.cells)-1].row) == len(r.Times) {
		r.cells = r.cells[:len(r.cells)-1]
	}
}

// InternAttributeKey returns the index of key among the attribute keys, and its Field. table must index the earlier
// keys.
func (r *Records) InternAttributeKey(table *InternTable, key []byte) (index int, field Field) {
	code := table.Intern(&r.keys, key)
	return int(code), firstAttributeField + Field(code)
}

// AppendNumber adds an Int, Float or Bool value.
func (r *Records) AppendNumber(field Field, valueType Type, value int64) {
	r.cells = append(r.cells, cell{uint32(field)<<typeBits | uint32(valueType), uint32(len(r.Times) - 1), value})
}

// AppendRange adds a value that is in Data. An IntList is little-endian integers.
func (r *Records) AppendRange(field Field, valueType Type, value Range) {
	r.AppendNumber(field, valueType, int64(value))
}

// AppendBytes is AppendRange for a copy of value.
func (r *Records) AppendBytes(field Field, valueType Type, value []byte) {
	start := len(r.Data)
	r.Data = append(r.Data, value...)
	r.AppendRange(field, valueType, r.GetRange(start))
}

// GetRange returns the range of Data from start to its end.
func (r *Records) GetRange(start int) Range { return Range(start)<<32 | Range(len(r.Data)) }

// GetBytes returns the part of Data that value covers.
func (r *Records) GetBytes(value Range) []byte { return r.Data[value>>32 : uint32(value)] }

// ToBlock returns a copy of the rows as columns.
func (r *Records) ToBlock() *Block {
	builder := NewBuilder(r.Tenant, r.Signal)
	builder.appendRecordsLocked(r)
	return builder.Snapshot()
}

// AppendRecords appends all rows of records, and sets their ColumnLogIndex to logIndex.
func (b *Builder) AppendRecords(records *Records, logIndex uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.indexes = Resize(b.indexes, records.RowCount())
	for row := range b.indexes {
		b.indexes[row] = int64(logIndex)
	}
	b.appendColumn(&Column{Name: ColumnLogIndex, Type: Int, Ints: b.indexes}, 0, len(b.indexes), 0)
	b.appendRecordsLocked(records)
}

func (b *Builder) appendRecordsLocked(records *Records) {
	rowCount := records.RowCount()
	b.appendColumn(&Column{Name: ColumnTime, Type: Int, Ints: records.Times}, 0, rowCount, 0)
	// By cell.column. A column is prepared at its first cell.
	targets := Resize(b.targets, (int(firstAttributeField)+records.keys.Len())<<typeBits)
	clear(targets)
	b.targets, b.prepared = targets, b.prepared[:0]
	firstRow, data := uint32(b.rowCount), records.Data
	if len(data) >= minPresizedBytes {
		b.presizeDictionaries(records)
	}
	for _, current := range records.cells {
		column := targets[current.column]
		if column == nil {
			column = b.prepareColumn(records, current.column)
			targets[current.column] = column
		}
		if row := firstRow + current.row; column.Rows != nil {
			column.Rows = appendDoubling(column.Rows, row)
		} else if row != column.denseCount {
			column.materializeRows(1)
			column.Rows = append(column.Rows, row)
		} else {
			column.denseCount++
		}
		switch {
		case column.Type <= Bool:
			column.Ints = appendDoubling(column.Ints, current.value)
		case column.Type == IntList:
			for list := data[current.value>>32 : uint32(current.value)]; len(list) >= 8; list = list[8:] {
				column.Ints = appendDoubling(column.Ints, int64(binary.LittleEndian.Uint64(list)))
			}
			column.ListEnds = appendDoubling(column.ListEnds, uint32(len(column.Ints)))
		default:
			if column.lastRange != Range(current.value) {
				column.lastRange, column.lastCode = Range(current.value), column.addEntry(
					data[current.value>>32:uint32(current.value)])
			}
			column.Codes = appendDoubling(column.Codes, column.lastCode)
		}
	}
	for _, column := range b.prepared {
		b.sizeBytes += column.SizeBytes()
	}
	b.rowCount, b.snapshot = b.rowCount+rowCount, nil
}

// minPresizedBytes is the size of Records.Data from which a dictionary that grows by doubling wastes too much memory.
const minPresizedBytes = 64 << 20

// presizeDictionaries prepares the origin and series columns, whose values alone can far exceed the payload, with the
// capacity for those of records.
func (b *Builder) presizeDictionaries(records *Records) {
	for _, field := range expandingFields {
		cellColumn := uint32(field)<<typeBits | uint32(Bytes)
		var sizeBytes int
		for value := range records.listValues(field) {
			sizeBytes += len(value)
		}
		if sizeBytes >= minPresizedBytes {
			column := b.prepareColumn(records, cellColumn)
			b.targets[cellColumn], column.Dictionary.Data = column, grow(column.Dictionary.Data, sizeBytes)
		}
	}
}

// listValues yields each range of a Bytes field once.
func (r *Records) listValues(field Field) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		cellColumn := uint32(field)<<typeBits | uint32(Bytes)
		var lastRange Range
		for _, current := range r.cells {
			if value := Range(current.value); current.column == cellColumn && value > lastRange {
				if lastRange = value; !yield(r.GetBytes(value)) {
					return
				}
			}
		}
	}
}

// prepareColumn returns the column of a cell of records, and leaves its size out of b.sizeBytes.
func (b *Builder) prepareColumn(records *Records, cellColumn uint32) *columnBuilder {
	field, columnType := Field(cellColumn>>typeBits), Type(cellColumn&(1<<typeBits-1))
	var column *columnBuilder
	if field < firstAttributeField {
		column = b.getColumn(fieldNames[field], columnType)
	} else {
		b.name = append(append(b.name[:0], AttributePrefix...), records.keys.Get(uint32(field-firstAttributeField))...)
		column = b.columnsByKey[columnKey{string(b.name), columnType}]
		if column == nil {
			column = b.getColumn(string(b.name), columnType)
		}
	}
	column.lastRange = -1
	b.sizeBytes, b.prepared = b.sizeBytes-column.SizeBytes(), append(b.prepared, column)
	return column
}
