package block

import (
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/model"
)

// Builder concatenates rows of one tenant and signal. It copies its input, and stores most repeated dictionary entries
// once. Origins, series, templates and span names are always stored once. It is safe for concurrent use.
type Builder struct {
	mutex        sync.Mutex
	tenant       string
	signal       model.Signal
	rowCount     int
	sizeBytes    int
	columns      []*columnBuilder // In the order of Block.Columns, unless hasNewColumns.
	columnsByKey map[columnKey]*columnBuilder
	capacities   map[columnKey]columnCapacity // Of columns that do not exist yet.
	snapshot     *Block                       // Nil after an append.

	hasNewColumns bool

	// Scratch buffers.
	codeMap  []uint32 // For each source code, the destination code plus one.
	indexes  []int64  // The values of ColumnLogIndex.
	name     []byte
	targets  []*columnBuilder
	prepared []*columnBuilder
}

// ColumnOverheadBytes is the memory of a column apart from its data: its builder, its least buffers and hash table,
// its map entry, and its Column in a snapshot.
const ColumnOverheadBytes = 1 << 10

type columnKey struct {
	name       string
	columnType Type
}

// NewBuilder returns an empty Builder.
func NewBuilder(tenant string, signal model.Signal) *Builder {
	return &Builder{tenant: tenant, signal: signal, columnsByKey: map[columnKey]*columnBuilder{}}
}

// NewBuilderLike returns an empty Builder for the tenant and signal of previous. Each of its columns starts with scale
// times the size that it has in previous, which avoids the copies and garbage of growing. It does not retain previous.
func NewBuilderLike(previous *Builder, scale float64) *Builder {
	previous.mutex.Lock()
	defer previous.mutex.Unlock()
	applyScale := func(length int) int { return int(float64(length) * scale) }
	result := NewBuilder(previous.tenant, previous.signal)
	result.capacities = make(map[columnKey]columnCapacity, len(previous.columns))
	for key, column := range previous.columnsByKey {
		result.capacities[key] = columnCapacity{
			rows: applyScale(len(column.Rows)), ints: applyScale(len(column.Ints)),
			codes:    applyScale(len(column.Codes)),
			listEnds: applyScale(len(column.ListEnds)), entries: applyScale(column.Dictionary.Len()),
			dataBytes: applyScale(len(column.Dictionary.Data)),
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

// SizeBytes returns the size of the columns, with ColumnOverheadBytes each. Growth allocates at most about twice that.
func (b *Builder) SizeBytes() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.sizeBytes + len(b.columns)*ColumnOverheadBytes
}

// IsReusable reports whether the columns are few enough to be those of the next rows too, so that Reset and
// NewBuilderLike are worthwhile. More come from attribute keys that contain data.
func (b *Builder) IsReusable() bool {
	const maxColumnCount = 4096
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.columns) <= maxColumnCount
}

// GetCapacityBytes returns the size of the buffers of the columns, which Reset keeps.
func (b *Builder) GetCapacityBytes() (capacityBytes int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, c := range b.columns {
		indexCount := cap(c.Rows) + cap(c.spareRows) + cap(c.Codes) + cap(c.ListEnds) + cap(c.Dictionary.Ends)
		capacityBytes += 8*cap(c.Ints) + 4*indexCount + cap(c.Dictionary.Data)
	}
	return capacityBytes
}

// AppendBlock appends all rows of source.
func (b *Builder) AppendBlock(source *Block) { b.AppendRange(source, 0, source.RowCount) }

// AppendRange appends rows [firstRow, endRow) of source.
func (b *Builder) AppendRange(source *Block, firstRow, endRow int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for index := range source.Columns {
		column := &source.Columns[index]
		// Most sparse columns of a flushed block belong to its other services.
		if rows := column.Rows; len(rows) > 0 && (int(rows[0]) >= endRow || int(rows[len(rows)-1]) < firstRow) {
			continue
		}
		first, _ := column.FindValueIndex(firstRow)
		end, _ := column.FindValueIndex(endRow)
		b.appendColumn(column, first, end, firstRow)
	}
	b.rowCount, b.snapshot = b.rowCount+endRow-firstRow, nil
}

// getColumn returns a column, which it creates if necessary.
func (b *Builder) getColumn(name string, columnType Type) *columnBuilder {
	key := columnKey{name, columnType}
	column := b.columnsByKey[key]
	if column == nil {
		column = newColumnBuilder(key, b.capacities[key])
		b.columnsByKey[key], b.columns, b.hasNewColumns = column, append(b.columns, column), true
		b.sizeBytes += column.SizeBytes()
	}
	return column
}

// appendColumn appends values [first, end) of source. Its row firstRow becomes the first row after those of b.
func (b *Builder) appendColumn(source *Column, first, end, firstRow int) {
	if first == end {
		return
	}
	column := b.getColumn(source.Name, source.Type)
	b.sizeBytes -= column.SizeBytes()
	if source.Rows == nil {
		column.appendRowNumbers(GetRowSequence(end)[first:], b.rowCount-firstRow)
	} else {
		column.appendRowNumbers(source.Rows[first:end], b.rowCount-firstRow)
	}
	switch {
	case source.Type.HasDictionary():
		b.appendCodes(column, &source.Dictionary, source.Codes[first:end])
	case source.Type == IntList:
		start := source.getListStart(first)
		column.ListEnds = appendShifted(column.ListEnds, source.ListEnds[first:end], uint32(len(column.Ints))-start)
		elements := source.Ints[start:source.ListEnds[end-1]]
		column.Ints = append(grow(column.Ints, len(elements)), elements...)
	default:
		column.Ints = append(grow(column.Ints, end-first), source.Ints[first:end]...)
	}
	b.sizeBytes += column.SizeBytes()
}

func (b *Builder) appendCodes(column *columnBuilder, dictionary *Dictionary, sourceCodes []uint32) {
	start := len(column.Codes)
	column.Codes = grow(column.Codes, len(sourceCodes))[:start+len(sourceCodes)]
	codes := column.Codes[start:]
	if dictionary.Len() > 16*len(sourceCodes) { // Clearing a code map would cost more than it saves.
		for index, code := range sourceCodes {
			if index > 0 && code == sourceCodes[index-1] {
				codes[index] = codes[index-1]
			} else {
				codes[index] = column.addEntry(dictionary.Get(code))
			}
		}
		return
	}
	codeMap := Resize(b.codeMap, dictionary.Len())
	clear(codeMap)
	for index, code := range sourceCodes {
		if codeMap[code] == 0 {
			codeMap[code] = column.addEntry(dictionary.Get(code)) + 1
		}
		codes[index] = codeMap[code] - 1
	}
	b.codeMap = codeMap
}

// Snapshot returns the rows appended so far, in time proportional to the number of columns. Later appends do not
// change the result, and the dictionary of each column in a later snapshot extends the one in this snapshot.
func (b *Builder) Snapshot() *Block {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.snapshot != nil {
		return b.snapshot
	}
	if b.hasNewColumns {
		slices.SortFunc(b.columns, func(x, y *columnBuilder) int { return CompareColumns(&x.Column, &y.Column) })
		b.hasNewColumns = false
	}
	b.snapshot = &Block{
		Tenant: b.tenant, Signal: b.signal, RowCount: b.rowCount, Columns: make([]Column, 0, len(b.columns)),
	}
	for _, column := range b.columns {
		if column.Len() == 0 {
			continue
		}
		rows := slices.Clip(column.Rows)
		if rows == nil && column.Len() < b.rowCount {
			rows = GetRowSequence(column.Len())
		}
		b.snapshot.Columns = append(b.snapshot.Columns, Column{
			Name: column.Name, Type: column.Type, Rows: rows,
			Ints: slices.Clip(column.Ints), Codes: slices.Clip(column.Codes), ListEnds: slices.Clip(column.ListEnds),
			Dictionary: Dictionary{
				Data: slices.Clip(column.Dictionary.Data), Ends: slices.Clip(column.Dictionary.Ends),
			},
		})
	}
	return b.snapshot
}

// Reset removes all rows, and keeps the buffers of the columns that had values. It invalidates all earlier snapshots.
func (b *Builder) Reset() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.rowCount, b.sizeBytes, b.snapshot = 0, 0, nil
	b.columns = slices.DeleteFunc(b.columns, func(column *columnBuilder) bool {
		if column.Len() == 0 {
			delete(b.columnsByKey, columnKey{column.Name, column.Type})
			return true
		}
		column.reset()
		b.sizeBytes += column.SizeBytes()
		return false
	})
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
