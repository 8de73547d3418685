package block

import (
	"bytes"
	"hash/maphash"
	"math/bits"
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/model"
)

// Builder concatenates blocks of one tenant and signal. It copies its input, and stores equal dictionary entries once
// unless a column has mostly distinct values. Origins, series, templates and span names are always stored once.
// It is safe for concurrent use.
type Builder struct {
	mutex     sync.Mutex
	tenant    string
	signal    model.Signal
	rowCount  int
	sizeBytes int
	columns   []*columnBuilder // In the order of Block.Columns.
	snapshot  *Block           // Nil after an append.
	codeMap   []uint32         // Scratch: for each source code, the destination code plus one.
	indexes   []int64          // Scratch: the values of ColumnLogIndex.

	capacities map[columnKey]columnCapacity // Of columns that do not exist yet.
}

type columnKey struct {
	name       string
	columnType Type
}

type columnCapacity struct {
	rows, ints, codes, listEnds, entries, dataBytes int
	interning                                       internMode
}

// columnBuilder only appends to its slices, so a snapshot can share them.
type columnBuilder struct {
	Column // Rows is nil while the values belong to the first Len() rows.

	rowCapacity int // The initial capacity of Rows.
	interning   internMode
	slots       []uint64 // Open addressing: the high 32 bits of the hash, then the code plus one.
}

type internMode uint8

const (
	internIfRepetitive internMode = iota
	internAlways
	internNever
)

// internSampleSize is the dictionary size from which a column with mostly distinct values is no longer interned.
const internSampleSize = 8192

var internSeed = maphash.MakeSeed()

// NewBuilder returns an empty Builder.
func NewBuilder(tenant string, signal model.Signal) *Builder {
	return &Builder{tenant: tenant, signal: signal}
}

// NewBuilderLike returns an empty Builder for the tenant and signal of previous. Each of its columns starts with scale
// times the size that it has in previous, which avoids the copies and garbage of growing. It does not retain previous.
func NewBuilderLike(previous *Builder, scale float64) *Builder {
	previous.mutex.Lock()
	defer previous.mutex.Unlock()
	applyScale := func(length int) int { return int(float64(length) * scale) }
	result := NewBuilder(previous.tenant, previous.signal)
	result.capacities = make(map[columnKey]columnCapacity, len(previous.columns))
	for _, column := range previous.columns {
		result.capacities[columnKey{column.Name, column.Type}] = columnCapacity{
			rows: applyScale(len(column.Rows)), ints: applyScale(len(column.Ints)), codes: applyScale(len(column.Codes)),
			listEnds: applyScale(len(column.ListEnds)), entries: applyScale(column.Dictionary.Len()),
			dataBytes: applyScale(len(column.Dictionary.Data)), interning: column.interning,
		}
	}
	return result
}

// RowCount returns the number of rows appended.
func (b *Builder) RowCount() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.rowCount
}

// SizeBytes returns the size of the column data. Growth allocates at most about twice that.
func (b *Builder) SizeBytes() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.sizeBytes
}

// AppendBlock appends all rows of source.
func (b *Builder) AppendBlock(source *Block) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.appendBlockLocked(source)
}

// AppendRows appends the given distinct rows of source, in the given order.
func (b *Builder) AppendRows(source *Block, rows []uint32) { b.AppendBlock(source.Take(rows)) }

// AppendBatch appends all rows of source, which has no ColumnLogIndex, and sets that column to logIndex.
func (b *Builder) AppendBatch(source *Block, logIndex uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.indexes = slices.Grow(b.indexes[:0], source.RowCount)[:source.RowCount]
	for row := range b.indexes {
		b.indexes[row] = int64(logIndex)
	}
	b.appendColumn(&Column{Name: ColumnLogIndex, Type: Int, Ints: b.indexes}, 0)
	b.appendBlockLocked(source)
}

func (b *Builder) appendBlockLocked(source *Block) {
	position := 0
	for index := range source.Columns {
		position = b.appendColumn(&source.Columns[index], position)
	}
	b.rowCount += source.RowCount
	b.snapshot = nil
}

// appendColumn appends source to its column, which is at or after position, and returns the position after it.
func (b *Builder) appendColumn(source *Column, position int) int {
	if source.Len() == 0 {
		return position
	}
	if position >= len(b.columns) || b.columns[position].Type != source.Type || b.columns[position].Name != source.Name {
		offset, found := slices.BinarySearchFunc(b.columns[position:], source, func(column *columnBuilder, source *Column) int {
			return CompareColumns(&column.Column, source)
		})
		if position += offset; !found {
			b.columns = slices.Insert(b.columns, position, newColumnBuilder(source, b.capacities[columnKey{source.Name, source.Type}]))
			b.sizeBytes += len(source.Name)
		}
	}
	column := b.columns[position]
	b.sizeBytes -= column.SizeBytes()
	column.appendRowNumbers(source, b.rowCount)
	switch {
	case source.Type.HasDictionary():
		b.appendCodes(column, source)
	case source.Type == IntList:
		base := uint32(len(column.Ints))
		column.ListEnds = grow(column.ListEnds, len(source.ListEnds))
		for _, end := range source.ListEnds {
			column.ListEnds = append(column.ListEnds, base+end)
		}
		elements := source.Ints[:source.ListEnds[len(source.ListEnds)-1]]
		column.Ints = append(grow(column.Ints, len(elements)), elements...)
	default:
		column.Ints = append(grow(column.Ints, len(source.Ints)), source.Ints...)
	}
	b.sizeBytes += column.SizeBytes()
	return position + 1
}

func newColumnBuilder(source *Column, capacity columnCapacity) *columnBuilder {
	column := &columnBuilder{rowCapacity: capacity.rows, Column: Column{
		Name: source.Name, Type: source.Type, Ints: grow[int64](nil, capacity.ints), Codes: grow[uint32](nil, capacity.codes),
		ListEnds:   grow[uint32](nil, capacity.listEnds),
		Dictionary: Dictionary{Data: grow[byte](nil, capacity.dataBytes), Ends: grow[uint32](nil, capacity.entries)},
	}}
	switch source.Name {
	case ColumnOrigin, ColumnSeries, ColumnTemplate, ColumnName:
		column.interning = internAlways
	case ColumnTraceID, ColumnBody:
		column.interning = internNever
	}
	if column.interning != internNever && capacity.interning != internNever && capacity.entries > 0 {
		column.slots = make([]uint64, 1<<bits.Len(uint(2*capacity.entries)))
	}
	return column
}

func (c *columnBuilder) appendRowNumbers(source *Column, firstRow int) {
	sourceRows := source.Rows
	if c.Rows == nil {
		if c.Len() == firstRow && sourceRows == nil {
			return
		}
		c.Rows = append(make([]uint32, 0, max(c.rowCapacity, c.Len()+source.Len())), GetRowSequence(c.Len())...)
	}
	if sourceRows == nil {
		sourceRows = GetRowSequence(source.Len())
	}
	rows := grow(c.Rows, len(sourceRows))
	for _, row := range sourceRows {
		rows = append(rows, uint32(firstRow)+row)
	}
	c.Rows = rows
}

func (b *Builder) appendCodes(column *columnBuilder, source *Column) {
	codes := grow(column.Codes, len(source.Codes))
	if entryCount := source.Dictionary.Len(); column.interning == internNever && isEveryEntryReferenced(source) {
		codes = column.appendDictionary(codes, source)
	} else if entryCount > 16*len(source.Codes) {
		for _, code := range source.Codes {
			codes = append(codes, column.addEntry(source.Dictionary.Get(code)))
		}
	} else {
		codeMap := slices.Grow(b.codeMap[:0], entryCount)[:entryCount]
		clear(codeMap)
		for _, code := range source.Codes {
			if codeMap[code] == 0 {
				codeMap[code] = column.addEntry(source.Dictionary.Get(code)) + 1
			}
			codes = append(codes, codeMap[code]-1)
		}
		b.codeMap = codeMap
	}
	column.Codes = codes
	entryCount := column.Dictionary.Len()
	if column.interning == internIfRepetitive && entryCount >= internSampleSize && 2*entryCount > len(codes) {
		column.interning, column.slots = internNever, nil
	}
}

// isEveryEntryReferenced recognizes a dictionary that is in the order of first use, as a decoder writes it.
func isEveryEntryReferenced(column *Column) bool {
	var nextCode uint32
	for _, code := range column.Codes {
		if code == nextCode {
			nextCode++
		}
	}
	return int(nextCode) == column.Dictionary.Len()
}

// appendDictionary copies the whole dictionary of source and appends its translated codes.
func (c *columnBuilder) appendDictionary(codes []uint32, source *Column) []uint32 {
	firstCode, dataOffset := uint32(c.Dictionary.Len()), uint32(len(c.Dictionary.Data))
	for _, code := range source.Codes {
		codes = append(codes, firstCode+code)
	}
	ends := grow(c.Dictionary.Ends, source.Dictionary.Len())
	for _, end := range source.Dictionary.Ends {
		ends = append(ends, dataOffset+end)
	}
	data := source.Dictionary.Data[:ends[len(ends)-1]-dataOffset]
	c.Dictionary = Dictionary{Data: append(grow(c.Dictionary.Data, len(data)), data...), Ends: ends}
	return codes
}

// addEntry returns the code of entry, and appends it to the dictionary if necessary.
func (c *columnBuilder) addEntry(entry []byte) uint32 {
	if c.interning == internNever {
		return c.appendEntry(entry)
	}
	if 2*c.Dictionary.Len() >= len(c.slots) {
		c.growSlots()
	}
	hash := maphash.Bytes(internSeed, entry) >> 32
	mask := uint64(len(c.slots) - 1)
	for position := hash & mask; ; position = (position + 1) & mask {
		slot := c.slots[position]
		if slot == 0 {
			code := c.appendEntry(entry)
			c.slots[position] = hash<<32 | uint64(code+1)
			return code
		}
		if slot>>32 == hash && bytes.Equal(c.Dictionary.Get(uint32(slot)-1), entry) {
			return uint32(slot) - 1
		}
	}
}

func (c *columnBuilder) appendEntry(entry []byte) uint32 {
	dictionary := &c.Dictionary
	if cap(dictionary.Data)-len(dictionary.Data) < len(entry) || cap(dictionary.Ends) == len(dictionary.Ends) {
		dictionary.Data, dictionary.Ends = grow(dictionary.Data, len(entry)), grow(dictionary.Ends, 1)
	}
	return dictionary.Append(entry)
}

func (c *columnBuilder) growSlots() {
	slots := make([]uint64, max(8, 2*len(c.slots)))
	mask := uint64(len(slots) - 1)
	for _, slot := range c.slots {
		if slot != 0 {
			position := slot >> 32 & mask
			for slots[position] != 0 {
				position = (position + 1) & mask
			}
			slots[position] = slot
		}
	}
	c.slots = slots
}

// grow returns values with capacity for count more elements. It doubles the capacity, whereas append grows large
// slices by a quarter and thus copies each element about four times.
func grow[Element any](values []Element, count int) []Element {
	if cap(values)-len(values) >= count {
		return values
	}
	return slices.Grow(slices.Clip(values), max(count, len(values)+1))
}

// Snapshot returns the rows appended so far, in time proportional to the number of columns. Later appends do not
// change the result, and the dictionary of each column in a later snapshot extends the one in this snapshot.
func (b *Builder) Snapshot() *Block {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.snapshot != nil {
		return b.snapshot
	}
	b.snapshot = &Block{Tenant: b.tenant, Signal: b.signal, RowCount: b.rowCount, Columns: make([]Column, len(b.columns))}
	for index, column := range b.columns {
		rows := slices.Clip(column.Rows)
		if rows == nil && column.Len() < b.rowCount {
			rows = GetRowSequence(column.Len())
		}
		b.snapshot.Columns[index] = Column{
			Name: column.Name, Type: column.Type, Rows: rows,
			Ints: slices.Clip(column.Ints), Codes: slices.Clip(column.Codes), ListEnds: slices.Clip(column.ListEnds),
			Dictionary: Dictionary{Data: slices.Clip(column.Dictionary.Data), Ends: slices.Clip(column.Dictionary.Ends)},
		}
	}
	return b.snapshot
}

// Concatenate returns a copy of the rows of blocks, without unreferenced dictionary entries. blocks must not be empty
// and must have one tenant and signal.
func Concatenate(blocks ...*Block) *Block {
	builder := NewBuilder(blocks[0].Tenant, blocks[0].Signal)
	for _, source := range blocks {
		builder.AppendBlock(source)
	}
	return builder.Snapshot()
}
