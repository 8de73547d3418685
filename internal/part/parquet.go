package part

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/part/pack"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	parquetMagic = "PAR1"
	// These bound the Parquet footer, which lists and names every column in every row group. The columns with the
	// fewest values are stored all the same, but only the index lists them.
	maxSchemaColumns = 256
	maxFooterBytes   = 32 << 20
	footerChunkBytes = 80 // The metadata of a chunk without its name, and a page of nulls.
)

func appendThrift(buffer []byte, value any) []byte {
	data, err := thrift.Marshal(new(thrift.CompactProtocol), value)
	if err != nil {
		panic(err) // The types of package format all have an encoding.
	}
	return append(buffer, data...)
}

func getParquetEncoding(column *ColumnInfo) format.Encoding {
	switch {
	case column.layout == layoutDictionary:
		return format.RLEDictionary
	case column.layout != layoutDelta:
		return format.Plain
	case column.Type.HasDictionary():
		return format.DeltaLengthByteArray
	default:
		return format.DeltaBinaryPacked
	}
}

// appendPageHeader appends the header of a dictionary page or of a version 1 data page, in Thrift's compact protocol.
// It is written by hand because a part has two per column and block.
func appendPageHeader(
	buffer []byte, pageType format.PageType, sizes page, valueCount int, encoding format.Encoding,
) []byte {
	const nextInt32Field, structField, stop = 1<<4 | 5, 12, 0
	appendFields := func(values ...int) {
		for _, value := range values {
			buffer = binary.AppendVarint(append(buffer, nextInt32Field), int64(value))
		}
	}
	appendFields(int(pageType), sizes.rawBytes, sizes.storedBytes)
	if pageType == format.DictionaryPage {
		buffer = append(buffer, (7-3)<<4|structField)
		appendFields(valueCount, int(format.Plain))
	} else {
		buffer = append(buffer, (5-3)<<4|structField)
		appendFields(valueCount, int(encoding), int(format.RLE), int(format.RLE))
	}
	return append(buffer, stop, stop)
}

// schemaKey identifies a Parquet column.
type schemaKey struct {
	name       string
	columnType block.Type
	isPacked   bool
}

func getSchemaKey(column *ColumnInfo) schemaKey {
	return schemaKey{column.Name, column.Type, column.layout.isPacked()}
}

type schemaColumn struct {
	schemaKey
	parquetName    string
	valueCount     int
	hasInvalidText bool
}

func (c *schemaColumn) getParquetType() format.Type {
	switch {
	case c.isPacked || c.columnType.HasDictionary():
		return format.ByteArray
	case c.columnType == block.Float:
		return format.Double
	default:
		return format.Int64
	}
}

// parquetSchema collects what the Parquet footer needs beyond the index.
type parquetSchema struct {
	columns map[schemaKey]*schemaColumn
	labels  [][]ColumnInfo // By block: the tenant, signal and service columns, which only other tools read.

	nameBytes int // Of columns.
}

func (s *parquetSchema) addColumn(column *ColumnInfo) {
	key := getSchemaKey(column)
	if s.columns[key] == nil {
		s.columns[key] = &schemaColumn{schemaKey: key}
		s.nameBytes += len(key.name)
	}
	s.columns[key].valueCount += column.ValueCount
	s.columns[key].hasInvalidText = s.columns[key].hasInvalidText || column.hasInvalidText
}

var typeNames = [...]string{"int", "float", "bool", "string", "bytes", "nested", "list"}

// selectColumns names the columns of the schema. A name's most frequent type keeps the name, unless it is packed.
func (s *parquetSchema) selectColumns() []*schemaColumn {
	candidates := slices.SortedFunc(maps.Values(s.columns), func(a, b *schemaColumn) int {
		return cmp.Or(cmp.Compare(b.valueCount, a.valueCount), cmp.Compare(a.name, b.name),
			cmp.Compare(a.columnType, b.columnType),
			cmp.Compare(strconv.FormatBool(a.isPacked), strconv.FormatBool(b.isPacked)))
	})
	byName, footerBytes := map[string]*schemaColumn{}, 0
	for _, column := range candidates {
		columnBytes := len(s.labels) * (footerChunkBytes + len(column.name))
		if len(byName) == maxSchemaColumns || footerBytes+columnBytes > maxFooterBytes {
			continue
		}
		column.parquetName = column.name
		if column.isPacked {
			column.parquetName += ":" + typeNames[column.columnType] + ":packed"
		} else if byName[column.name] != nil {
			column.parquetName += ":" + typeNames[column.columnType]
		}
		if byName[column.parquetName] == nil && utf8.ValidString(column.name) {
			byName[column.parquetName], footerBytes = column, footerBytes+columnBytes
		}
	}
	if len(byName) == 0 { // Parquet readers refuse a schema without columns.
		byName[block.ColumnTime] = &schemaColumn{parquetName: block.ColumnTime}
	}
	return slices.SortedFunc(maps.Values(byName), func(a, b *schemaColumn) int {
		return cmp.Compare(a.parquetName, b.parquetName)
	})
}

// footerHeader is the fields of format.FileMetaData that precede the row groups.
type footerHeader struct {
	Version int32                  `thrift:"1,required"`
	Schema  []format.SchemaElement `thrift:"2,required"`
	NumRows int64                  `thrift:"3,required"`
}

// startRowGroups returns the start of a FileMetaData, to which groupCount row groups are appended. They are encoded one
// by one, because their structs take ten times the memory.
func startRowGroups(header *footerHeader, groupCount int) []byte {
	const nextListField, structElements, longList = 1<<4 | 9, 12, 15
	footer := appendThrift(nil, header)
	footer[len(footer)-1] = nextListField // It replaces the stop.
	footer = append(footer, byte(min(groupCount, longList))<<4|structElements)
	if groupCount >= longList {
		footer = binary.AppendUvarint(footer, uint64(groupCount))
	}
	return footer
}

// endFooter appends created_by, the field after the row groups.
func endFooter(footer []byte) []byte {
	const createdByField, stop = (6-4)<<4 | 8, 0
	footer = wire.AppendBytes(append(footer, createdByField), "epochstore version "+strconv.Itoa(formatVersion))
	return append(footer, stop)
}

// appendFooter appends a page of nulls for each column that a block lacks, and returns the Parquet FileMetaData.
func (w *writer) appendFooter() []byte {
	columns := w.schema.selectColumns()
	metadata := footerHeader{
		Version: 1, Schema: []format.SchemaElement{{Name: "record", NumChildren: thrift.New(int32(len(columns)))}},
	}
	for _, segment := range w.segments {
		metadata.NumRows += segment.RowCount
	}
	for _, column := range columns {
		element := format.SchemaElement{Name: column.parquetName, Type: thrift.New(column.getParquetType()),
			RepetitionType: thrift.New(format.Optional)}
		if column.columnType == block.String && !column.isPacked && !column.hasInvalidText {
			element.ConvertedType = thrift.New(deprecated.UTF8)
		}
		metadata.Schema = append(metadata.Schema, element)
	}
	footer := startRowGroups(&metadata, len(w.blocks))
	storedInfos, chunks := map[schemaKey]*ColumnInfo{}, make([]format.ColumnChunk, len(columns))
	for blockIndex := range w.blocks {
		info := &w.blocks[blockIndex]
		clear(storedInfos)
		for _, infos := range [][]ColumnInfo{w.schema.labels[blockIndex], info.Columns} {
			for index := range infos {
				storedInfos[getSchemaKey(&infos[index])] = &infos[index]
			}
		}
		group := format.RowGroup{NumRows: int64(info.RowCount), Ordinal: int16(blockIndex), Columns: chunks}
		for index, column := range columns {
			chunk := storedInfos[column.schemaKey]
			if chunk == nil {
				chunk = w.appendNullChunk(info.RowCount, column.isPacked)
			}
			group.Columns[index].MetaData = describeChunk(column, chunk, info.RowCount)
			group.TotalByteSize += group.Columns[index].MetaData.TotalUncompressedSize
		}
		footer = appendThrift(footer, &group)
	}
	return endFooter(footer)
}

func (w *writer) appendNullChunk(rowCount int, isPacked bool) *ColumnInfo {
	var chunk ColumnInfo
	if isPacked {
		chunk.layout = layoutFrames
	}
	w.encoder.pages[1] = pack.AppendPresence(w.encoder.pages[1][:0], []uint32{}, rowCount)
	w.data = w.encoder.appendChunk(w.data, &chunk, rowCount)
	return &chunk
}

func describeChunk(column *schemaColumn, chunk *ColumnInfo, rowCount int) format.ColumnMetaData {
	dictionaryPage, dataPage := chunk.pages[0], chunk.pages[1]
	metadata := format.ColumnMetaData{
		Type:         column.getParquetType(),
		Encoding:     []format.Encoding{format.RLE, getParquetEncoding(chunk)},
		PathInSchema: []string{column.parquetName},
		NumValues:    int64(rowCount),
		TotalUncompressedSize: int64(
			dictionaryPage.headerBytes + dictionaryPage.rawBytes + dataPage.headerBytes + dataPage.rawBytes),
		TotalCompressedSize: chunk.chunk.sizeBytes,
		DataPageOffset:      chunk.chunk.offset + int64(dictionaryPage.headerBytes+dictionaryPage.storedBytes),
	}
	if !column.isPacked {
		metadata.Codec = format.Zstd
	}
	if chunk.layout == layoutDictionary {
		metadata.DictionaryPageOffset, metadata.Encoding = chunk.chunk.offset, append(metadata.Encoding, format.Plain)
	}
	return metadata
}
