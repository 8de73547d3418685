package part

import (
	"encoding/binary"
	"math"
	"unsafe"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part/pack"
	"github.com/epochstore/epochstore/internal/wire"
)

// invalidTextFlag is stored in one number with the layout of a column.
const invalidTextFlag = 8

// idKeysFlag is stored in one number with the longest token of a block. Release 0.6.0 takes it for a length, which
// only weakens its filter, and copies it with the block.
const idKeysFlag = 1 << 31

// indexEncoder writes each string once, and each offset and time relative to the previous one.
type indexEncoder struct {
	buffer      []byte
	stringCodes map[string]int
	offset      int64
	timeNanos   int64
}

func (e *indexEncoder) appendNumbers(numbers ...int) {
	for _, number := range numbers {
		e.buffer = binary.AppendUvarint(e.buffer, uint64(number))
	}
}

func (e *indexEncoder) appendString(value string) {
	code := e.stringCodes[value]
	e.appendNumbers(code)
	if code == 0 {
		e.stringCodes[value] = len(e.stringCodes) + 1
		e.buffer = wire.AppendBytes(e.buffer, value)
	}
}

func (e *indexEncoder) appendExtent(value extent) {
	e.buffer = binary.AppendVarint(e.buffer, value.offset-e.offset)
	e.appendNumbers(int(value.sizeBytes))
	e.buffer = binary.LittleEndian.AppendUint32(e.buffer, value.checksum)
	e.offset = value.offset + value.sizeBytes
}

func (e *indexEncoder) appendBlock(info *BlockInfo) {
	e.appendString(info.Tenant)
	tokenFlags := min(info.maxTokenLength, idKeysFlag-1)
	if info.HasIDKeys {
		tokenFlags |= idKeysFlag
	}
	e.appendNumbers(int(info.Signal), tokenFlags)
	e.appendNumbers(info.filterLineCounts[:]...)
	e.appendNumbers(len(info.Services))
	for _, rows := range info.Services {
		e.appendString(rows.Service)
		e.buffer = binary.AppendVarint(e.buffer, rows.Times.Start-e.timeNanos)
		e.appendNumbers(int(rows.Times.End-rows.Times.Start), rows.EndRow-rows.FirstRow)
		e.timeNanos = rows.Times.Start
	}
	e.appendNumbers(len(info.Columns))
	for index := range info.Columns {
		column := &info.Columns[index]
		e.appendString(column.Name)
		flags := int(column.layout)
		if column.hasInvalidText {
			flags |= invalidTextFlag
		}
		e.buffer = binary.AppendVarint(e.buffer, column.Min)
		e.appendNumbers(int(column.Max-column.Min), int(column.Type), flags, column.ValueCount, column.entryCount)
		for _, sizes := range column.pages {
			e.appendNumbers(sizes.headerBytes, sizes.storedBytes, sizes.rawBytes)
		}
		e.appendExtent(column.chunk)
	}
}

func (x *index) encode() []byte {
	e := indexEncoder{stringCodes: map[string]int{}}
	e.appendNumbers(len(x.blocks))
	for index := range x.blocks {
		e.appendBlock(&x.blocks[index])
	}
	for _, pages := range x.filterPages {
		e.appendNumbers(len(pages))
		for _, filterPage := range pages {
			e.appendExtent(filterPage)
		}
	}
	e.appendNumbers(len(x.sections))
	for _, info := range x.sections {
		e.appendString(info.name)
		e.appendExtent(info.extent)
	}
	return pack.AppendCompressed(nil, e.buffer)
}

// indexDecoder reverses indexEncoder, and checks every bound on which the Reader relies.
type indexDecoder struct {
	wire.Reader
	strings   []string
	offset    int64
	timeNanos int64
	fileBytes int64
}

func (d *indexDecoder) readNumber(maxValue int) int {
	number := d.ReadUvarint()
	if number > uint64(maxValue) {
		d.Fail()
		return 0
	}
	return int(number)
}

func (d *indexDecoder) readString() string {
	code := d.readNumber(len(d.strings))
	if code == 0 {
		d.strings = append(d.strings, d.ReadString())
		code = len(d.strings)
	}
	return d.strings[code-1]
}

func (d *indexDecoder) readExtent() extent {
	value := extent{offset: d.offset + d.ReadVarint(), sizeBytes: int64(d.readNumber(math.MaxUint32))}
	checksum := d.ReadFixed(4)
	if checksum == nil || value.offset < 0 || value.offset > d.fileBytes-value.sizeBytes {
		d.Fail()
		return extent{}
	}
	value.checksum, d.offset = binary.LittleEndian.Uint32(checksum), value.offset+value.sizeBytes
	return value
}

func (d *indexDecoder) readBlock(info *BlockInfo) {
	info.Tenant, info.Signal = d.readString(), model.Signal(d.readNumber(model.SignalCount-1))
	tokenFlags := d.readNumber(math.MaxUint32)
	info.maxTokenLength, info.HasIDKeys = tokenFlags&^idKeysFlag, tokenFlags&idKeysFlag != 0
	for filter := range info.filterLineCounts {
		info.filterLineCounts[filter] = d.readNumber(math.MaxInt32)
	}
	info.Services = make([]ServiceRows, d.ReadCount())
	for index := range info.Services {
		rows := &info.Services[index]
		rows.Service = d.readString()
		d.timeNanos += d.ReadVarint()
		rows.Times = model.TimeRange{Start: d.timeNanos, End: d.timeNanos + int64(d.ReadUvarint())}
		rows.FirstRow, rows.EndRow = info.RowCount, info.RowCount+d.readNumber(maxBlockRows-info.RowCount)
		info.RowCount, info.Times = rows.EndRow, info.Times.Union(rows.Times)
	}
	if info.RowCount == 0 {
		d.Fail()
	}
	info.Columns = make([]ColumnInfo, d.ReadCount())
	for index := range info.Columns {
		column := &info.Columns[index]
		d.readColumn(column, info.RowCount)
		if index > 0 && compareColumns(info.Columns[index-1], *column) >= 0 {
			d.Fail()
		}
		info.SizeBytes += column.chunk.sizeBytes
	}
}

func (d *indexDecoder) readColumn(column *ColumnInfo, rowCount int) {
	column.Name, column.Min = d.readString(), d.ReadVarint()
	column.Max = column.Min + int64(d.ReadUvarint())
	column.Type = block.Type(d.readNumber(int(block.IntList)))
	flags := d.readNumber(invalidTextFlag | int(layoutRepeats))
	column.layout, column.hasInvalidText = min(layout(flags&^invalidTextFlag),
		layoutRepeats), flags&invalidTextFlag != 0
	column.ValueCount = d.readNumber(rowCount)
	column.entryCount = d.readNumber(column.ValueCount)
	pageBytes := 0
	for index := range column.pages {
		// Release 0.3.0 wrote pages above Parquet's limit of 2 GiB. pack.Decompress bounds the last size.
		sizes := page{d.readNumber(math.MaxInt32), d.readNumber(math.MaxUint32), d.readNumber(math.MaxInt)}
		column.pages[index] = sizes
		pageBytes += sizes.headerBytes + sizes.storedBytes
	}
	column.chunk = d.readExtent()
	if int64(pageBytes) != column.chunk.sizeBytes || column.ValueCount == 0 ||
		(column.layout == layoutTemplates) != (column.Name == block.ColumnBody && column.Type == block.String) {
		d.Fail()
	}
}

func decodeIndex(data []byte, fileBytes int64, version uint32) (*index, error) {
	outer := wire.NewReader(data)
	d := indexDecoder{Reader: wire.NewReader(pack.ReadCompressed(&outer)), fileBytes: fileBytes}
	x := &index{blocks: make([]BlockInfo, d.ReadCount())}
	for index := range x.blocks {
		d.readBlock(&x.blocks[index])
	}
	for filter := range x.filterPages {
		x.filterPages[filter] = make([]extent, d.ReadCount())
		for index := range x.filterPages[filter] {
			x.filterPages[filter][index] = d.readExtent()
		}
	}
	const lastVersionWithSummaries = 2
	if version <= lastVersionWithSummaries {
		for range d.ReadCount() {
			_, _, _, _ = d.readString(), d.readString(), d.readNumber(model.SignalCount-1), d.readExtent()
		}
	}
	x.sections = make([]sectionInfo, d.ReadCount())
	for index := range x.sections {
		x.sections[index] = sectionInfo{d.readString(), d.readExtent()}
	}
	for _, value := range d.strings {
		x.stringBytes += len(value)
	}
	return x, d.Err()
}

func (x *index) getMemoryBytes() int64 {
	sizeBytes := x.stringBytes + len(x.sections)*int(unsafe.Sizeof(sectionInfo{}))
	for _, pages := range x.filterPages {
		sizeBytes += len(pages) * int(unsafe.Sizeof(extent{}))
	}
	for index := range x.blocks {
		sizeBytes += x.blocks[index].getIndexBytes()
	}
	return int64(sizeBytes)
}

// getIndexBytes returns the memory of b without its strings, which the blocks of a part share.
func (b *BlockInfo) getIndexBytes() int {
	return int(unsafe.Sizeof(*b)) + len(b.Services)*int(unsafe.Sizeof(ServiceRows{})) +
		len(b.Columns)*int(unsafe.Sizeof(ColumnInfo{}))
}
