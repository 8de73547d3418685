package otlp

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/block"
)

// columnWriter is a reusable column of the batch being decoded.
type columnWriter struct {
	block.Column // Rows is empty while the values belong to the first Len() rows.

	set *columnSet
	// denseRow is the row whose value needs no bookkeeping: Len() while that is positive and Rows is empty.
	denseRow uint32
	// recentCodes maps a hash of a value to the code that last had it, possibly in an earlier batch.
	recentCodes *[recentCodeCount]uint32
}

const (
	recentCodeBits  = 6
	recentCodeCount = 1 << recentCodeBits
	noRow           = math.MaxUint32
)

// columnSet holds the columns of a decoder. Columns and their buffers are kept from one batch to the next.
type columnSet struct {
	row  uint32          // The row being written.
	used []*columnWriter // The columns that have a value.

	time, origin, ordinal, flags, extra              *columnWriter
	traceID, spanID, parentSpanID                    *columnWriter
	name, kind, status, statusMessage, duration      *columnWriter
	template, severityNumber, severityText, observed *columnWriter
	series, startTime, count, sum, min, max, buckets *columnWriter
	body, value                                      *typedColumns

	attributes        map[string]*typedColumns
	attributeKeyCount int           // Of the current batch.
	previousAttribute *typedColumns // The attribute written last.
	batchNumber       uint64
}

// typedColumns is the columns of one name.
type typedColumns struct {
	name    string
	key     string // The attribute key.
	columns [block.IntList]*columnWriter

	batchNumber uint64        // Of the last write.
	row         uint32        // Of the last write.
	successor   *typedColumns // The attribute that followed this one last time, which saves most map lookups.
}

func newColumnSet() *columnSet {
	s := &columnSet{
		body: &typedColumns{name: block.ColumnBody}, value: &typedColumns{name: block.ColumnValue},
		attributes: map[string]*typedColumns{}, previousAttribute: &typedColumns{}, batchNumber: 1,
	}
	s.time, s.origin = s.newColumn(block.ColumnTime, block.Int), s.newColumn(block.ColumnOrigin, block.Bytes)
	s.ordinal, s.flags = s.newColumn(block.ColumnOrdinal, block.Int), s.newColumn(block.ColumnFlags, block.Int)
	s.extra, s.traceID = s.newColumn(block.ColumnExtra, block.Bytes), s.newColumn(block.ColumnTraceID, block.Bytes)
	s.spanID, s.parentSpanID = s.newColumn(block.ColumnSpanID, block.Int), s.newColumn(block.ColumnParentSpanID, block.Int)
	s.name, s.kind = s.newColumn(block.ColumnName, block.String), s.newColumn(block.ColumnKind, block.Int)
	s.status, s.statusMessage = s.newColumn(block.ColumnStatus, block.Int), s.newColumn(block.ColumnStatusMessage, block.String)
	s.duration, s.template = s.newColumn(block.ColumnDuration, block.Int), s.newColumn(block.ColumnTemplate, block.String)
	s.severityNumber = s.newColumn(block.ColumnSeverityNumber, block.Int)
	s.severityText = s.newColumn(block.ColumnSeverityText, block.String)
	s.observed, s.series = s.newColumn(block.ColumnObservedDelay, block.Int), s.newColumn(block.ColumnSeries, block.Bytes)
	s.startTime, s.count = s.newColumn(block.ColumnStartTime, block.Int), s.newColumn(block.ColumnCount, block.Int)
	s.sum, s.min = s.newColumn(block.ColumnSum, block.Float), s.newColumn(block.ColumnMin, block.Float)
	s.max, s.buckets = s.newColumn(block.ColumnMax, block.Float), s.newColumn(block.ColumnBuckets, block.IntList)
	return s
}

func (s *columnSet) newColumn(name string, columnType block.Type) *columnWriter {
	column := &columnWriter{Column: block.Column{Name: name, Type: columnType}, set: s, denseRow: noRow}
	if columnType.HasDictionary() {
		column.recentCodes = new([recentCodeCount]uint32)
	}
	return column
}

// appendRow precedes the append of each value.
func (c *columnWriter) appendRow() {
	if c.denseRow == c.set.row {
		c.denseRow++
	} else {
		c.appendSparseRow()
	}
}

func (c *columnWriter) appendSparseRow() {
	if len(c.Rows) == 0 {
		if c.denseRow != noRow {
			c.Rows, c.denseRow = append(c.Rows, block.GetRowSequence(int(c.denseRow))...), noRow
		} else if c.set.used = append(c.set.used, c); c.set.row == 0 {
			c.denseRow = 1
			return
		}
	}
	c.Rows = append(c.Rows, c.set.row)
}

func (c *columnWriter) appendInt(value int64) {
	c.appendRow()
	c.Ints = append(c.Ints, value)
}

func (c *columnWriter) appendNonzeroInt(value int64) {
	if value != 0 {
		c.appendInt(value)
	}
}

func (c *columnWriter) appendCode(code uint32) {
	c.appendRow()
	c.Codes = append(c.Codes, code)
}

// appendBytes finds most repetitions within the batch, while they are in the processor's cache. The memtable, whose
// dictionaries are not, then looks up each of them once.
func (c *columnWriter) appendBytes(value []byte) {
	hash := uint64(len(value))
	if len(value) >= 8 {
		hash += binary.LittleEndian.Uint64(value[len(value)-8:]) ^ binary.LittleEndian.Uint64(value[(len(value)-8)/4:])<<1
	} else if len(value) > 0 {
		hash += uint64(value[0])<<8 + uint64(value[len(value)-1])<<16
	}
	recent := &c.recentCodes[hash*0x9e3779b97f4a7c15>>(64-recentCodeBits)]
	if int(*recent) >= c.Dictionary.Len() || !bytes.Equal(c.Dictionary.Get(*recent), value) {
		*recent = c.Dictionary.Append(value)
	}
	c.appendRow()
	c.Codes = append(c.Codes, *recent)
}

func (c *columnWriter) appendNonemptyBytes(value []byte) {
	if len(value) > 0 {
		c.appendBytes(value)
	}
}

// commitEntry makes the bytes appended to Dictionary.Data since the last entry a new entry, and returns its code.
func (c *columnWriter) commitEntry() uint32 { return c.Dictionary.Append(nil) }

func (s *columnSet) appendValue(typed *typedColumns, value *scalar) {
	column := typed.columns[value.valueType]
	if column == nil {
		column = s.newColumn(typed.name, value.valueType)
		typed.columns[value.valueType] = column
	}
	if value.valueType.HasDictionary() {
		column.appendBytes(value.bytes)
	} else {
		column.appendInt(value.bits)
	}
}

// appendAttribute returns false, and writes nothing, if the row already has a value for key.
func (s *columnSet) appendAttribute(key []byte, value *scalar) bool {
	typed := s.previousAttribute.successor
	if typed == nil || typed.key != string(key) {
		if typed = s.attributes[string(key)]; typed == nil {
			name := block.AttributePrefix + string(key)
			typed = &typedColumns{name: name, key: name[len(block.AttributePrefix):]}
			s.attributes[typed.key] = typed
		}
		s.previousAttribute.successor = typed
	}
	s.previousAttribute = typed
	if typed.batchNumber != s.batchNumber {
		s.attributeKeyCount++
	} else if typed.row == s.row {
		return false
	}
	typed.batchNumber, typed.row = s.batchNumber, s.row
	s.appendValue(typed, value)
	return true
}

// fillBlock sets the rows of destination, which shares the columns' buffers until reset.
func (s *columnSet) fillBlock(destination *block.Block) {
	slices.SortFunc(s.used, func(a, b *columnWriter) int { return block.CompareColumns(&a.Column, &b.Column) })
	destination.RowCount, destination.Columns = int(s.row), destination.Columns[:0]
	for _, column := range s.used {
		destination.Columns = append(destination.Columns, column.Column)
		if added := &destination.Columns[len(destination.Columns)-1]; column.denseRow == s.row {
			added.Rows = nil
		} else if column.denseRow != noRow {
			added.Rows = block.GetRowSequence(int(column.denseRow))
		}
	}
}

// reset empties the columns and returns their previous size.
func (s *columnSet) reset() (sizeBytes int) {
	for _, column := range s.used {
		sizeBytes += column.SizeBytes()
		column.denseRow = noRow
		column.Rows, column.Ints, column.Codes, column.ListEnds = column.Rows[:0], column.Ints[:0], column.Codes[:0], column.ListEnds[:0]
		column.Dictionary = block.Dictionary{Data: column.Dictionary.Data[:0], Ends: column.Dictionary.Ends[:0]}
	}
	s.row, s.used, s.attributeKeyCount = 0, s.used[:0], 0
	s.batchNumber++
	return sizeBytes
}
