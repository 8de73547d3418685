package block

import "bytes"

// columnBuilder only appends to its slices, so a snapshot can share them.
type columnBuilder struct {
	Column // Rows is nil while the values belong to the first denseCount rows.

	denseCount uint32
	interning  internMode
	table      InternTable
	spareRows  []uint32 // The buffer for Rows.

	lastRange Range  // Of the previous cell of the Records being appended.
	lastCode  uint32 // Of the previous value.
}

type columnCapacity struct {
	rows, ints, codes, listEnds, entries, dataBytes int
}

type internMode uint8

const (
	internRecent internMode = iota
	internAlways
	internInOrder // As internAlways, for values that tend to repeat in the same order.
	internNever
)

func newColumnBuilder(key columnKey, capacity columnCapacity) *columnBuilder {
	column := &columnBuilder{spareRows: grow[uint32](nil, capacity.rows), Column: Column{
		Name: key.name, Type: key.columnType, Ints: grow[int64](nil, capacity.ints),
		Codes:      grow[uint32](nil, capacity.codes),
		ListEnds:   grow[uint32](nil, capacity.listEnds),
		Dictionary: Dictionary{Data: grow[byte](nil, capacity.dataBytes), Ends: grow[uint32](nil, capacity.entries)},
	}}
	switch key.name {
	case ColumnOrigin, ColumnTemplate, ColumnName:
		column.interning = internAlways
	case ColumnSeries:
		column.interning = internInOrder
		column.table.Reset(capacity.entries)
	case ColumnBody:
		column.interning = internNever
	}
	return column
}

func (c *columnBuilder) reset() {
	if c.Rows != nil {
		c.spareRows = c.Rows[:0]
	}
	c.Rows, c.Ints, c.Codes, c.ListEnds, c.denseCount = nil, c.Ints[:0], c.Codes[:0], c.ListEnds[:0], 0
	c.Dictionary = Dictionary{Data: c.Dictionary.Data[:0], Ends: c.Dictionary.Ends[:0]}
	clear(c.table.slots)
}

// materializeRows makes Rows explicit, with capacity for count more rows.
func (c *columnBuilder) materializeRows(count int) {
	c.Rows, c.spareRows = append(grow(c.spareRows, int(c.denseCount)+count), GetRowSequence(int(c.denseCount))...), nil
}

// appendRowNumbers appends the ascending rows, which must not be empty, plus offset.
func (c *columnBuilder) appendRowNumbers(rows []uint32, offset int) {
	if c.Rows == nil {
		if int(rows[len(rows)-1])+offset+1 == int(c.denseCount)+len(rows) {
			c.denseCount += uint32(len(rows))
			return
		}
		c.materializeRows(len(rows))
	}
	c.Rows = appendShifted(c.Rows, rows, uint32(offset))
}

// appendShifted appends each of values plus offset, modulo 2^32.
func appendShifted(buffer, values []uint32, offset uint32) []uint32 {
	start := len(buffer)
	buffer = grow(buffer, len(values))[:start+len(values)]
	shiftedValues := buffer[start:][:len(values)]
	for index, value := range values {
		shiftedValues[index] = value + offset
	}
	return buffer
}

// addEntry returns the code of entry, and appends it to the dictionary if necessary.
func (c *columnBuilder) addEntry(entry []byte) uint32 {
	switch c.interning {
	case internRecent:
		return c.table.internRecent(&c.Dictionary, entry)
	case internAlways:
		return c.table.Intern(&c.Dictionary, entry)
	case internInOrder:
		c.lastCode++
		if int(c.lastCode) >= c.Dictionary.Len() || !bytes.Equal(c.Dictionary.Get(c.lastCode), entry) {
			c.lastCode = c.table.Intern(&c.Dictionary, entry)
		}
		return c.lastCode
	default:
		return c.Dictionary.appendDoubling(entry)
	}
}
