package part

import (
	"encoding/binary"
	"slices"
	"unicode/utf8"

	"github.com/parquet-go/parquet-go/format"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/part/logbody"
	"github.com/epochstore/epochstore/internal/part/pack"
)

const (
	maxNumberEntries = 2048
	// numberSampleSize is the number of values after which a numeric column of nearly all distinct values gets no
	// dictionary.
	numberSampleSize = 256
)

// columnEncoder writes Parquet column chunks of one data page each. It reuses its buffers.
type columnEncoder struct {
	pages       [2][]byte // Uncompressed: the dictionary page and the data page.
	stored      [2][]byte
	codes       []uint32
	codeMap     []uint32 // By source code: the interned code plus 1. Zero between calls.
	interner    pack.Interner
	numbers     []int64
	numberSlots [2 * maxNumberEntries]uint16
	frames      pack.FrameWriter
	bodies      logbody.Encoder
	references  []logbody.Reference
	keys        ValueKeys // Those of the token filter of the current block.

	// compressesSelectively is set for a block that the first merge encodes again. It omits the compression of data
	// that seldom shrinks. See journal/ingest-cpu-0.7.0.md.
	compressesSelectively bool
	hasDistinctSeries     bool // The dictionary of the current series column repeats no entry.
}

// startPages empties the pages, and writes the definition levels.
func (e *columnEncoder) startPages(column *block.Column, rowCount int) {
	rows := column.Rows
	if column.Len() == rowCount {
		rows = nil
	}
	e.pages[0], e.pages[1] = e.pages[0][:0], pack.AppendPresence(e.pages[1][:0], rows, rowCount)
}

// appendChunk appends e.pages and records their sizes in info. Even incompressible pages are zstd frames, because
// parquet-go applies the codec of a column's first chunk to all.
func (e *columnEncoder) appendChunk(data []byte, info *ColumnInfo, rowCount int) []byte {
	firstPage := 1
	if info.layout == layoutDictionary {
		firstPage = 0
	}
	storedData := e.pages
	isBitPacked := info.layout == layoutDictionary || info.layout == layoutDelta && !info.Type.HasDictionary()
	// The codes of these columns repeat a sequence for each origin or series, which zstd finds at little cost.
	isPeriodic := info.Name == block.ColumnSeries || info.Name == block.ColumnLogIndex
	if !info.layout.isPacked() {
		for index := firstPage; index < len(e.pages); index++ {
			if index == 1 && e.compressesSelectively && isBitPacked && !isPeriodic {
				e.stored[index] = pack.AppendRawFrame(e.stored[index][:0], e.pages[index])
				continue
			}
			e.stored[index] = pack.Compress(e.stored[index][:0], e.pages[index])
		}
		storedData = e.stored
	}
	start := len(data)
	for index := firstPage; index < len(storedData); index++ {
		sizes, headerStart := page{storedBytes: len(storedData[index]), rawBytes: len(e.pages[index])}, len(data)
		if index == 0 {
			data = appendPageHeader(data, format.DictionaryPage, sizes, info.entryCount, format.Plain)
		} else {
			data = appendPageHeader(data, format.DataPage, sizes, rowCount, getParquetEncoding(info))
		}
		sizes.headerBytes = len(data) - headerStart
		data, info.pages[index] = append(data, storedData[index]...), sizes
	}
	info.chunk = extent{int64(start), int64(len(data) - start), computeChecksum(data[start:])}
	return data
}

func appendPlainNumbers(buffer []byte, values []int64) []byte {
	start := len(buffer)
	buffer = slices.Grow(buffer, 8*len(values))[:start+8*len(values)]
	for index, value := range values {
		binary.LittleEndian.PutUint64(buffer[start+8*index:], uint64(value))
	}
	return buffer
}

func appendPlainBytes[Bytes string | []byte](buffer []byte, value Bytes) []byte {
	return append(binary.LittleEndian.AppendUint32(buffer, uint32(len(value))), value...)
}

func (e *columnEncoder) encodeCodes(info *ColumnInfo, entryCount int) {
	width := pack.GetCodeWidth(entryCount)
	e.pages[1] = pack.AppendHybrid(append(e.pages[1], byte(width)), e.codes, width)
	info.layout, info.entryCount = layoutDictionary, entryCount
}

// encodeNumbers fills the pages of an Int, Float or Bool column.
func (e *columnEncoder) encodeNumbers(info *ColumnInfo, values []int64) {
	const maxDeltaRange = 1 << 56 // Wider values are identifiers, whose repeats zstd finds only in whole bytes.
	switch {
	case e.internNumbers(values):
		e.pages[0] = appendPlainNumbers(e.pages[0], e.numbers)
		e.encodeCodes(info, len(e.numbers))
	case info.Type != block.Float && uint64(info.Max-info.Min) < maxDeltaRange:
		info.layout, e.pages[1] = layoutDelta, pack.AppendDeltas(e.pages[1], values)
	default:
		info.layout, e.pages[1] = layoutPlain, appendPlainNumbers(e.pages[1], values)
	}
}

// getEncodedValues returns column, which e has just encoded as info, without the repeats that e has found.
func (e *columnEncoder) getEncodedValues(column *block.Column, info *ColumnInfo) *block.Column {
	values := &block.Column{Name: column.Name, Type: column.Type, Ints: column.Ints, Dictionary: e.interner.Dictionary}
	if info.layout == layoutDictionary {
		values.Ints = e.numbers
	}
	return values
}

// internNumbers sets e.numbers and e.codes, unless values has too many distinct values for a dictionary.
func (e *columnEncoder) internNumbers(values []int64) bool {
	const slotCount, oddMultiplier = len(e.numberSlots), 0x9e3779b97f4a7c15
	clear(e.numberSlots[:])
	numbers, codes := e.numbers[:0], block.Resize(e.codes, len(values))
	defer func() { e.numbers, e.codes = numbers, codes }()
	maxEntryCount := min(maxNumberEntries, len(values)/8)
	for index, value := range values {
		position := uint64(value) * oddMultiplier >> 40 % uint64(slotCount)
		for e.numberSlots[position] != 0 && numbers[e.numberSlots[position]-1] != value {
			position = (position + 1) % uint64(slotCount)
		}
		if e.numberSlots[position] == 0 {
			if len(numbers) == maxEntryCount || len(numbers) >= numberSampleSize && 8*len(numbers) > 7*index {
				return false
			}
			numbers = append(numbers, value)
			e.numberSlots[position] = uint16(len(numbers))
		}
		codes[index] = uint32(e.numberSlots[position] - 1)
	}
	return true
}

// internValues sets e.interner to the distinct values of column, and e.codes to the code of each value in it.
func (e *columnEncoder) internValues(column *block.Column) {
	e.interner.Reset()
	codes, codeMap := block.Resize(e.codes, len(column.Codes)), e.getCodeMap(column)
	isDistinct := e.hasDistinctSeries && column.Name == block.ColumnSeries
	for index, code := range column.Codes {
		switch {
		case codeMap[code] != 0:
		case isDistinct:
			codeMap[code] = e.interner.Dictionary.Append(column.Dictionary.Get(code)) + 1
		default:
			codeMap[code] = e.interner.Intern(column.Dictionary.Get(code)) + 1
		}
		codes[index] = codeMap[code] - 1
	}
	e.clearCodeMap(column)
	e.codes = codes
}

// sumDistinctBytes returns the size of the dictionary entries that the values of column refer to.
func (e *columnEncoder) sumDistinctBytes(column *block.Column) (sizeBytes int64) {
	codeMap := e.getCodeMap(column)
	for _, code := range column.Codes {
		if codeMap[code] == 0 {
			codeMap[code] = 1
			sizeBytes += int64(len(column.Dictionary.Get(code)))
		}
	}
	e.clearCodeMap(column)
	return sizeBytes
}

// getCodeMap returns a zero for each dictionary entry of column. The caller must call clearCodeMap.
func (e *columnEncoder) getCodeMap(column *block.Column) []uint32 {
	if len(e.codeMap) < column.Dictionary.Len() {
		e.codeMap = make([]uint32, column.Dictionary.Len())
	}
	return e.codeMap
}

func (e *columnEncoder) clearCodeMap(column *block.Column) {
	if column.Dictionary.Len() < 8*len(column.Codes) {
		clear(e.codeMap[:column.Dictionary.Len()])
		return
	}
	for _, code := range column.Codes {
		e.codeMap[code] = 0
	}
}

// isRepetitive reports whether the values of the last internValues need a dictionary: most are repeats, or the repeats
// would multiply the size of the page.
func (e *columnEncoder) isRepetitive() bool {
	entries, sizeBytes := &e.interner.Dictionary, 0
	if 2*entries.Len() <= len(e.codes) {
		return true
	}
	for _, code := range e.codes {
		sizeBytes += len(entries.Get(code))
	}
	return sizeBytes > 2*len(entries.Data)+8*len(e.codes)
}

// hasInvalidText reports whether any value of the last internValues is not UTF-8.
func (e *columnEncoder) hasInvalidText() bool {
	entries := &e.interner.Dictionary
	return !utf8.Valid(entries.Data) || slices.ContainsFunc(entries.Ends, func(end uint32) bool {
		return int(end) < len(entries.Data) && !utf8.RuneStart(entries.Data[end])
	})
}

// encodeByteStrings fills the pages of a String, Bytes or Nested column.
func (e *columnEncoder) encodeByteStrings(info *ColumnInfo, column *block.Column) {
	e.internValues(column)
	entries := &e.interner.Dictionary
	if info.Name != block.ColumnTraceID && e.isRepetitive() {
		for code := range uint32(entries.Len()) {
			e.pages[0] = appendPlainBytes(e.pages[0], entries.Get(code))
		}
		e.encodeCodes(info, entries.Len())
		return
	}
	e.numbers = block.Resize(e.numbers, len(e.codes))
	for index, code := range e.codes {
		e.numbers[index] = int64(len(entries.Get(code)))
	}
	info.layout, e.pages[1] = layoutDelta, pack.AppendDeltas(e.pages[1], e.numbers)
	for _, code := range e.codes {
		e.pages[1] = append(e.pages[1], entries.Get(code)...)
	}
}

// encodePacked fills the data page with one binary value in the first row: the rows of the column, then what
// appendValues appends.
func (e *columnEncoder) encodePacked(column *block.Column, rowCount int, appendValues func([]byte) []byte) {
	e.startPages(column, rowCount)
	e.stored[0] = pack.AppendCompressed(e.stored[0][:0], e.pages[1])
	data := pack.AppendPresence(e.pages[1][:0], []uint32{0}, rowCount)
	start := len(data) + 4
	data = appendValues(append(append(data, 0, 0, 0, 0), e.stored[0]...))
	binary.LittleEndian.PutUint32(data[start-4:], uint32(len(data)-start))
	e.pages[1] = data
}

// encodeBodies fills the pages of a String body column, or of a columnBodyReference into sources.
func (e *columnEncoder) encodeBodies(
	info *ColumnInfo, source *block.Block, column *block.Column, sources bodySources,
) (err error) {
	hintCount := 1
	e.bodies.SkipsHexCompression = e.compressesSelectively
	templates := source.FindColumn(block.ColumnTemplate, block.String)
	if templates != nil && templates.Len() >= column.Len() {
		e.internValues(templates) // Their codes are the hints.
		hintCount = e.interner.Dictionary.Len()
		for index := 0; templates.Len() > column.Len() && index < column.Len(); index++ {
			templateIndex, _ := templates.FindValueIndex(column.GetRow(index))
			e.codes[index] = e.codes[min(templateIndex, len(e.codes)-1)]
		}
	} else {
		e.codes = block.Resize(e.codes, column.Len())
		clear(e.codes)
	}
	*info = ColumnInfo{Name: block.ColumnBody, Type: block.String, ValueCount: column.Len(), layout: layoutTemplates}
	e.encodePacked(column, source.RowCount, func(data []byte) []byte {
		if column.Name == block.ColumnBody {
			return e.bodies.Append(data, column, e.codes, hintCount)
		}
		e.references = block.Resize(e.references, column.Len())
		defer clear(e.references)
		sources.visitReferences(column, func(valueIndex int, reference logbody.Reference) {
			e.references[valueIndex] = reference
		})
		var extendedData []byte
		extendedData, err = e.bodies.AppendMerged(data, e.references, e.codes, hintCount)
		if err != nil {
			return data
		}
		return extendedData
	})
	return err
}
