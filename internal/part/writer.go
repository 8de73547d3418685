package part

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part/pack"
)

// writer builds one file in memory.
type writer struct {
	index
	*writerBuffers
	data       []byte
	yield      func() error // Optional.
	schema     parquetSchema
	segments   []model.Segment
	filters    [filterCount][][]byte // By block.
	seriesEnds []uint32              // Of the current block.
	maxBytes   int64                 // Of data. Zero selects no limit.
	indexBytes int                   // The memory of blocks and schema.

	digestSections        map[string][]byte
	serviceBytes          []byte // See serviceBytesSection.
	seriesIndexes         seriesIndexWriters
	hasOneSourcePerSignal bool // appendRows is called once for each tenant and signal.

	isMerge           bool
	layout            Layout
	hasOversizedBlock bool // The buffers of the encoder have grown too large to keep.
}

func newWriter(yield func() error) *writer {
	w := &writer{schema: parquetSchema{columns: map[schemaKey]*schemaColumn{}}, seriesIndexes: seriesIndexWriters{}}
	w.yield, w.digestSections = yield, map[string][]byte{}
	w.writerBuffers, w.data = freeWriterBuffers.take(), freeFileBuffers.take()
	w.data = append(w.data[:0], parquetMagic...)
	if w.writerBuffers == nil {
		w.writerBuffers = new(writerBuffers)
	}
	return w
}

// getExtent returns the extent from start to the end of the data.
func (w *writer) getExtent(start int) extent {
	return extent{int64(start), int64(len(w.data) - start), computeChecksum(w.data[start:])}
}

// appendRows sorts and appends the rows of source, whose services must not precede those appended before.
func (w *writer) appendRows(source *block.Block, bodies bodySources) error {
	w.sorted.reset()
	memory := block.Allocator{Ints: w.sorted.integers.take, Indexes: func(length int) []uint32 {
		if w.yield != nil { // Each pass over the rows starts with an allocation.
			_ = w.yield() // appendColumn gets the error again.
		}
		return w.sorted.indexes.take(length)
	}}
	order, hasDistinctSeries := source.ComputeSortOrder(memory)
	w.encoder.hasDistinctSeries = hasDistinctSeries
	w.seriesIndexes.startSource(source, hasDistinctSeries && w.hasOneSourcePerSignal)
	w.divider.layout = w.layout
	ranges := w.divider.divideServices(source, order)
	source = source.Permute(order, memory)
	offsets := measureRows(source, bodies, &w.sorted)
	for _, cut := range cutBlocks(ranges, offsets, minBlockRows[source.Signal]) {
		rows := w.measureSharedRows(source.Slice(cut.firstRow, cut.endRow))
		if err := w.appendSharedRows(rows, offsets[cut.firstRow:], bodies); err != nil {
			return err
		}
	}
	return nil
}

// getColumnRank orders the columns in the file, so that those that aggregations read are adjacent.
func getColumnRank(name string) int {
	switch {
	case name == block.ColumnBody || name == columnBodyReference || name == block.ColumnExtra:
		return 3
	case strings.HasPrefix(name, block.AttributePrefix):
		return 2
	case name == block.ColumnTraceID || name == block.ColumnSpanID || name == block.ColumnParentSpanID ||
		name == block.ColumnObservedDelay:
		return 1
	default:
		return 0
	}
}

func (w *writer) appendBlock(source *block.Block, bodies bodySources, rawBytes int64) (err error) {
	if w.maxBytes > 0 && int64(len(w.data)) > w.maxBytes {
		return model.Errorf(model.CodeTooLarge, "the part has size_bytes=%d, above max_bytes=%d",
			len(w.data), w.maxBytes)
	}
	w.reserveBytes(min(rawBytes, maxBlockBytes) / 4)
	info := BlockInfo{
		Tenant: source.Tenant, Signal: source.Signal, RowCount: source.RowCount,
		Services: findServiceRows(source), Columns: make([]ColumnInfo, len(source.Columns)),
	}
	for index := range info.Services {
		rows := &info.Services[index]
		first, last := findBounds(source.GetTimes()[rows.FirstRow:rows.EndRow])
		rows.Times = model.TimeRange{Start: first, End: last + 1}
		info.Times = info.Times.Union(rows.Times)
	}
	w.encoder.compressesSelectively = isFlushed(source) && !canBeCopied(info, rawBytes)
	defer func() { w.encoder.compressesSelectively = false }()
	w.appendLabels(&info)
	startBytes := len(w.data)
	w.seriesEnds = findSeriesEnds(source, w.seriesEnds[:0])
	w.seriesIndexes.addBlock(source, len(w.blocks), w.seriesEnds)
	order := slices.Clone(block.GetRowSequence(len(source.Columns)))
	slices.SortStableFunc(order, func(a, b uint32) int {
		return getColumnRank(source.Columns[a].Name) - getColumnRank(source.Columns[b].Name)
	})
	var filters [filterCount][]byte
	keys := &w.encoder.keys
	keys.Reset()
	info.HasIDKeys = source.Signal != model.Metrics
	for _, index := range order {
		column := &source.Columns[index]
		if column.Len() == 0 {
			continue
		}
		info.Columns[index], err = w.appendColumn(source, column, bodies)
		if err != nil {
			return err
		}
		switch {
		case info.Columns[index].layout == layoutTemplates:
			tokens := &w.encoder.bodies.Tokens
			keys.Keys, info.maxTokenLength = append(keys.Keys, tokens.Keys...), tokens.MaxLength
		case column.Name == block.ColumnTraceID && column.Type == block.Bytes:
			filters[traceFilter] = buildTraceFilter(&w.encoder.interner.Dictionary)
		case info.HasIDKeys && info.Columns[index].HasValueKeys():
			keys.AddColumn(w.encoder.getEncodedValues(column, &info.Columns[index]))
		}
	}
	filters[tokenFilter] = buildFilter(tokenFilter, keys.Keys)
	if source.Signal == model.Metrics && w.isMerge {
		if section := encodeDigests(source, w.seriesEnds, len(w.data)-startBytes); section != nil {
			w.digestSections[getDigestSectionName(len(w.blocks))] = section
		}
	}
	if len(info.Services) > 1 && w.isMerge {
		w.serviceBytes = appendServiceBytes(w.serviceBytes, len(w.blocks), &info, source, bodies)
	}
	info.Columns = slices.DeleteFunc(info.Columns, func(column ColumnInfo) bool { return column.ValueCount == 0 })
	slices.SortFunc(info.Columns, compareColumns)
	w.addBlock(info, filters, rawBytes)
	return nil
}

// addBlock records a block whose chunks have been appended.
func (w *writer) addBlock(info BlockInfo, filters [filterCount][]byte, rawBytes int64) {
	for filter, lines := range filters {
		w.filters[filter], info.filterLineCounts[filter] = append(w.filters[filter], lines), len(lines)/filterLineBytes
	}
	w.blocks, w.hasOversizedBlock = append(w.blocks, info), w.hasOversizedBlock || rawBytes > 2*maxBlockBytes
	w.indexBytes += 2 * info.getIndexBytes() // The schema and the encoded index take about as much again.
	for _, rows := range info.Services {
		w.indexBytes += len(rows.Service)
	}
	w.extendSegments(&info, rawBytes)
}

// getMetadataBytes returns the memory of the indexes, which the writer keeps uncompressed until finish.
func (w *writer) getMetadataBytes() int {
	sizeBytes := w.indexBytes + w.schema.nameBytes
	for _, index := range w.seriesIndexes {
		sizeBytes += index.getSizeBytes()
	}
	return sizeBytes
}

// reserveBytes grows the file buffer in few steps, yet so that one for a usual part can be retained.
func (w *writer) reserveBytes(sizeBytes int64) {
	requiredBytes := len(w.data) + int(sizeBytes)
	if requiredBytes <= cap(w.data) {
		return
	}
	capacity := min(requiredBytes+2*len(w.data), maxRetainedFileBytes)
	if requiredBytes > capacity {
		capacity = requiredBytes + len(w.data)/4
	}
	w.data = append(make([]byte, 0, capacity), w.data...)
}

func findBounds(values []int64) (minValue, maxValue int64) {
	minValue, maxValue = values[0], values[0]
	for _, value := range values {
		minValue, maxValue = min(minValue, value), max(maxValue, value)
	}
	return minValue, maxValue
}

func (w *writer) appendColumn(source *block.Block, column *block.Column, bodies bodySources) (ColumnInfo, error) {
	if w.yield != nil {
		if err := w.yield(); err != nil {
			return ColumnInfo{}, err
		}
	}
	e, rowCount := &w.encoder, source.RowCount
	info := ColumnInfo{Name: column.Name, Type: column.Type, ValueCount: column.Len()}
	if column.Type == block.Int || column.Type == block.Bool {
		info.Min, info.Max = findBounds(column.Ints)
	}
	switch isSample := source.Signal == model.Metrics && !isPositionColumn(info); {
	case column.Name == block.ColumnBody && column.Type == block.String, column.Name == columnBodyReference:
		if err := e.encodeBodies(&info, source, column, bodies); err != nil {
			return info, err
		}
	case column.Type.HasDictionary():
		e.startPages(column, rowCount)
		e.encodeByteStrings(&info, column)
		info.hasInvalidText = column.Type == block.String && e.hasInvalidText()
	case isSample && column.Type == block.Int &&
		(column.Name == block.ColumnTime || column.Name == block.ColumnStartTime):
		e.encodeSampleTimes(&info, column, w.seriesEnds, rowCount)
	case isSample || column.Type == block.IntList:
		e.encodeFrames(&info, column, w.seriesEnds, rowCount)
	default:
		e.startPages(column, rowCount)
		e.encodeNumbers(&info, column.Ints)
	}
	w.data = e.appendChunk(w.data, &info, rowCount)
	w.schema.addColumn(&info)
	return info, nil
}

// appendLabels appends the columns with which other Parquet readers tell tenants, signals and services apart.
func (w *writer) appendLabels(info *BlockInfo) {
	e := &w.encoder
	var labels []ColumnInfo
	appendLabel := func(name string, runs ...ServiceRows) {
		label := ColumnInfo{
			Name: name, Type: block.String, ValueCount: info.RowCount, layout: layoutDictionary, entryCount: len(runs),
		}
		width := pack.GetCodeWidth(len(runs))
		e.pages[0], e.pages[1] = e.pages[0][:0], append(pack.AppendPresence(e.pages[1][:0], nil, info.RowCount),
			byte(width))
		for code, run := range runs {
			e.pages[0] = appendPlainBytes(e.pages[0], run.Service)
			e.pages[1] = pack.AppendRun(e.pages[1], uint32(code), run.EndRow-run.FirstRow, width)
			label.hasInvalidText = label.hasInvalidText || !utf8.ValidString(run.Service)
		}
		w.data = e.appendChunk(w.data, &label, info.RowCount)
		w.schema.addColumn(&label)
		labels = append(labels, label)
	}
	appendLabel("tenant", ServiceRows{Service: info.Tenant, EndRow: info.RowCount})
	appendLabel("signal", ServiceRows{Service: info.Signal.String(), EndRow: info.RowCount})
	appendLabel("service", info.Services...)
	w.schema.labels = append(w.schema.labels, labels)
}

func (w *writer) extendSegments(info *BlockInfo, rawBytes int64) {
	count := len(w.segments)
	if count == 0 || w.segments[count-1].Tenant != info.Tenant || w.segments[count-1].Signal != info.Signal {
		w.segments = append(w.segments, model.Segment{
			Tenant: info.Tenant, Signal: info.Signal, FirstService: getLowerBound(info.Services[0].Service),
		})
	}
	segment := &w.segments[len(w.segments)-1]
	segment.Times = segment.Times.Union(info.Times)
	segment.LastService = max(segment.LastService, getUpperBound(info.Services[len(info.Services)-1].Service))
	segment.RowCount += int64(info.RowCount)
	segment.RawBytes += rawBytes
}

// maxBoundBytes limits the service names of a segment, which every node keeps in its catalog.
const maxBoundBytes = 256

// getLowerBound returns a short string that is at most service.
func getLowerBound(service string) string {
	if len(service) <= maxBoundBytes {
		return service
	}
	return strings.Clone(service[:maxBoundBytes])
}

// getUpperBound returns a string that is at least service. It is short if service is UTF-8, which has no byte 0xff.
func getUpperBound(service string) string {
	if len(service) <= maxBoundBytes {
		return service
	}
	for length := maxBoundBytes; length < len(service); length++ {
		if service[length] != 0xff {
			return service[:length] + "\xff"
		}
	}
	return service
}

// finish appends the filters, sections and footer. It fails unless Open accepts the result, because the file replaces
// the only other copy of its rows. The writer is unusable afterwards.
func (w *writer) finish(sections map[string][]byte) (File, error) {
	for filter := range w.filterPages {
		w.filterPages[filter] = w.appendFilterPages(w.filters[filter])
	}
	sections = w.seriesIndexes.addSections(sections)
	maps.Copy(sections, w.digestSections)
	if len(w.serviceBytes) > 0 {
		sections[serviceBytesSection] = w.serviceBytes
	}
	for _, name := range slices.Sorted(maps.Keys(sections)) {
		start := len(w.data)
		w.data = pack.AppendCompressed(w.data, sections[name])
		w.sections = append(w.sections, sectionInfo{name, w.getExtent(start)})
	}
	footer := w.appendFooter()
	var tailBytes int
	w.data, tailBytes = appendTail(w.data, footer, w.encode())
	file := File{Data: w.data, Segments: w.segments, TailBytes: int64(tailBytes), Checksum: xxh3.Hash(w.data)}
	if w.sorted.getSizeBytes() > maxRetainedArenaBytes {
		w.sorted = arena{}
	}
	if !w.hasOversizedBlock {
		freeWriterBuffers.add(w.writerBuffers, w.sorted.getSizeBytes()+maxBlockBytes)
	}
	if len(w.data) <= maxCopiedFileBytes {
		file.Data = slices.Clone(w.data)
		releaseFileBuffer(w.data)
	}
	*w = writer{}
	for _, segment := range file.Segments {
		file.Times = file.Times.Union(segment.Times)
	}
	if _, err := Open(context.Background(), MemorySource(file.Data), int64(len(file.Data)), file.TailBytes); err != nil {
		return File{}, fmt.Errorf("verify the written part: %w", err)
	}
	return file, nil
}
