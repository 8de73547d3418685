package part

import (
	"cmp"
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/part/pack"
	"github.com/epochstore/epochstore/internal/wire"
)

// A series index finds the rows of a tenant's metrics without reading a block. It groups the series by schema: the
// descriptor and the set of attribute keys that have a value. A span is the consecutive runs of one origin and schema.

// seriesIndexPrefix precedes the tenant in the name of the index's section.
const seriesIndexPrefix = "series_index/"

// Detail is what a reader of a SeriesIndex needs to know about the series of one schema.
type Detail uint8

// The details.
const (
	DetailNone   Detail = iota
	DetailSchema        // Its first series, with one run for each span.
	DetailSeries        // Every series and run.
)

// originRows is the start of the rows of one origin in one block.
type originRows struct{ resource, scope, blockIndex, firstRow uint32 }

// Protocols is a set of the protocols that have sent series.
type Protocols uint8

// The protocols. The values are stored on disk.
const (
	ProtocolOTLP Protocols = 1 << iota
	ProtocolRemoteWrite
)

// GetProtocol returns the protocol of series.
func GetProtocol(series *block.Series) Protocols {
	if series.RemoteWrite {
		return ProtocolRemoteWrite
	}
	return ProtocolOTLP
}

// HasSeriesIndex reports whether ReadSeriesIndex is available. A part of format version 1 has none, nor has a
// tenant above maxSeriesIndexBytes.
func (r *Reader) HasSeriesIndex(tenant string) bool {
	name := seriesIndexPrefix + tenant
	return slices.ContainsFunc(r.sections, func(info sectionInfo) bool { return info.name == name })
}

// SeriesIndex is the series index of one tenant. It decompresses a value at its first use, so it is not safe for
// concurrent use. Each getDetail receives the first series of each schema.
type SeriesIndex struct {
	blocks      []BlockInfo
	origins     pack.Compressed
	firstSeries block.Dictionary // By schema.
	schemas     []storedSchema
}

type storedSchema struct{ spans, series pack.Compressed }

// ReadSeriesIndex takes one read.
func (r *Reader) ReadSeriesIndex(ctx context.Context, tenant string) (*SeriesIndex, error) {
	section, err := r.ReadSection(ctx, seriesIndexPrefix+tenant)
	if err != nil {
		return nil, err
	}
	return parseSeriesIndex(section, r.blocks)
}

func parseSeriesIndex(section []byte, blocks []BlockInfo) (*SeriesIndex, error) {
	reader := wire.NewReader(section)
	x := &SeriesIndex{blocks: blocks, origins: pack.ParseCompressed(&reader)}
	directory := wire.NewReader(pack.ReadCompressed(&reader))
	x.firstSeries = readEntries(&directory)
	x.schemas = make([]storedSchema, x.firstSeries.Len())
	for index := range x.schemas {
		x.schemas[index] = storedSchema{pack.ParseCompressed(&reader), pack.ParseCompressed(&reader)}
	}
	return x, cmp.Or(reader.Err(), directory.Err())
}

func openCompressed(value *pack.Compressed) wire.Reader {
	data, err := value.Load()
	reader := wire.NewReader(data)
	if err != nil {
		reader.Fail()
	}
	return reader
}

// ListResources returns the distinct OTLP Resource messages, and the protocols of the series of each.
func (x *SeriesIndex) ListResources() (block.Dictionary, []Protocols, error) {
	reader := openCompressed(&x.origins)
	resources := readEntries(&reader)
	protocols := make([]Protocols, resources.Len())
	for index, protocolBits := range reader.ReadFixed(resources.Len()) {
		protocols[index] = Protocols(protocolBits)
	}
	return resources, protocols, reader.Err()
}

// selectedSchema is a schema whose series have been added to a dictionary.
type selectedSchema struct {
	*storedSchema

	firstCode uint32
	detail    Detail
	runs      wire.Reader // With DetailSeries.
}

func (x *SeriesIndex) selectSchemas(
	getDetail func(series []byte) Detail,
) (series block.Dictionary, schemas []selectedSchema, err error) {
	for index := range x.schemas {
		first := x.firstSeries.Get(uint32(index))
		schema := selectedSchema{storedSchema: &x.schemas[index], detail: getDetail(first)}
		if schema.detail == DetailNone {
			continue
		}
		schema.firstCode = series.Append(first)
		if schema.detail == DetailSeries {
			schema.runs = openCompressed(&schema.series)
			others := readEntries(&schema.runs)
			series.Data = slices.Grow(series.Data, len(others.Data))
			for code := range uint32(others.Len()) {
				series.Append(others.Get(code))
			}
		}
		schemas, err = append(schemas, schema), cmp.Or(err, schema.runs.Err())
	}
	return series, schemas, err
}

// ListSeries returns the distinct series that getDetail selects.
func (x *SeriesIndex) ListSeries(getDetail func(series []byte) Detail) (block.Dictionary, error) {
	series, _, err := x.selectSchemas(getDetail)
	return series, err
}

// ListRuns returns the runs that getDetail selects, in no particular order. If the result has no scopes, ReadScopes
// adds them. The sorted services restrict the result, unless there are none.
func (x *SeriesIndex) ListRuns(getDetail func(series []byte) Detail, services ...string) (block.RunTable, error) {
	series, schemas, err := x.selectSchemas(getDetail)
	if err != nil || len(schemas) == 0 {
		return block.RunTable{}, err
	}
	decoder, maxRunCount := runListDecoder{RunTable: block.RunTable{Series: series}, blocks: x.blocks}, 0
	for _, schema := range schemas {
		maxRunCount += max(min(schema.spans.SizeBytes/minSpanBytes, len(x.blocks)*maxBlockRows),
			len(schema.runs.Remaining())/minRunBytes)
	}
	if err = decoder.readOrigins(openCompressed(&x.origins)); err == nil && len(services) > 0 {
		decoder.selectServices(services)
	} else {
		decoder.Runs = make([]block.SeriesRun, 0, maxRunCount)
	}
	for index := 0; err == nil && index < len(schemas); index++ {
		err = decoder.appendRuns(&schemas[index])
	}
	return decoder.RunTable, err
}

// ReadScopes sets the scopes of the runs of table, which an index before release 0.5.0 lacks, from their blocks.
func (r *Reader) ReadScopes(ctx context.Context, table *block.RunTable) error {
	slices.SortFunc(table.Runs, func(a, b block.SeriesRun) int { return cmp.Compare(a.BlockIndex, b.BlockIndex) })
	var scopes pack.Interner
	var origins *block.Column
	for index := range table.Runs {
		run := &table.Runs[index]
		if index == 0 || run.BlockIndex != table.Runs[index-1].BlockIndex {
			source, err := r.ReadBlock(ctx, int(run.BlockIndex), []string{block.ColumnOrigin})
			if err != nil {
				return err
			}
			origins = source.FindColumn(block.ColumnOrigin, block.Bytes)
		}
		run.Scope = scopes.Intern(block.GetOriginScope(origins.GetBytes(int(run.FirstRow))))
	}
	table.Scopes = scopes.Dictionary
	return nil
}

type runListDecoder struct {
	block.RunTable

	blocks  []BlockInfo
	origins []originRows
	// isSelected, unless it is nil, has an element for each origin through the last selected one.
	isSelected []bool
}

// selectServices sets d.isSelected, and removes the resources of other services, which a cached result would retain.
func (d *runListDecoder) selectServices(services []string) {
	selectedRows := make([][]ServiceRows, len(d.blocks))
	for index := range d.blocks {
		for _, rows := range d.blocks[index].Services {
			if _, exists := slices.BinarySearch(services, rows.Service); exists {
				selectedRows[index] = append(selectedRows[index], rows)
			}
		}
	}
	var resources pack.Interner
	isSelected, end := make([]bool, len(d.origins)), 0
	for index := range d.origins {
		origin := &d.origins[index]
		for _, rows := range selectedRows[origin.blockIndex] {
			if rows.FirstRow <= int(origin.firstRow) && int(origin.firstRow) < rows.EndRow {
				isSelected[index], end, origin.resource = true, index+1, resources.Intern(d.Resources.Get(origin.resource))
			}
		}
	}
	d.isSelected, d.Resources = isSelected[:end], resources.Dictionary
	d.Scopes.Data = slices.Clone(d.Scopes.Data) // It shared a buffer with all resources.
}

// The least sizes of an encoded span and run.
const minSpanBytes, minRunBytes = 3, 2

// readEntries reverses appendEntries. The result aliases the input.
func readEntries(reader *wire.Reader) block.Dictionary {
	ends, end := make([]uint32, reader.ReadCount()), 0
	for index := range ends {
		end += reader.ReadCount()
		ends[index] = uint32(end)
	}
	if data := reader.ReadFixed(end); reader.Err() == nil {
		return block.Dictionary{Data: data, Ends: ends}
	}
	return block.Dictionary{}
}

func (d *runListDecoder) readOrigins(reader wire.Reader) error {
	d.Resources = readEntries(&reader)
	reader.ReadFixed(d.Resources.Len()) // Their protocols.
	d.origins = make([]originRows, reader.ReadCount())
	var origin originRows
	for index := range d.origins {
		origin.resource += uint32(reader.ReadVarint())
		origin.blockIndex += uint32(reader.ReadUvarint())
		origin.firstRow = uint32(reader.ReadUvarint())
		d.origins[index] = origin
		if int(origin.resource) >= d.Resources.Len() || int(origin.blockIndex) >= len(d.blocks) {
			reader.Fail()
		}
	}
	if len(reader.Remaining()) == 0 { // The index predates release 0.5.0.
		return reader.Err()
	}
	d.Scopes = readEntries(&reader)
	for index := range d.origins {
		if d.origins[index].scope = uint32(reader.ReadUvarint()); int(d.origins[index].scope) >= d.Scopes.Len() {
			reader.Fail()
		}
	}
	return reader.Err()
}

func (d *runListDecoder) appendRuns(schema *selectedSchema) error {
	spans, runs, firstCode := openCompressed(&schema.spans), schema.runs, schema.firstCode
	var originIndex uint64
	for seriesCode := firstCode; len(spans.Remaining()) > 0; {
		originIndex += spans.ReadUvarint()
		if originIndex >= uint64(len(d.origins)) {
			spans.Fail()
			break
		}
		if d.isSelected != nil && originIndex >= uint64(len(d.isSelected)) {
			break
		}
		origin, isSelected := d.origins[originIndex], d.isSelected == nil || d.isSelected[originIndex]
		span := block.SeriesRun{Resource: origin.resource, Scope: origin.scope, Series: firstCode,
			BlockIndex: origin.blockIndex, FirstRow: origin.firstRow + uint32(spans.ReadUvarint())}
		span.RowCount = uint32(spans.ReadUvarint())
		switch {
		case span.RowCount == 0 || int(span.FirstRow)+int(span.RowCount) > d.blocks[span.BlockIndex].RowCount:
			spans.Fail()
			continue
		case schema.detail == DetailSchema:
			if isSelected {
				d.Runs = append(d.Runs, span)
			}
			continue
		}
		for run := span; span.RowCount > 0; run.FirstRow, span.RowCount = run.FirstRow+
			run.RowCount, span.RowCount-run.RowCount {
			seriesCode += uint32(runs.ReadVarint())
			run.Series, run.RowCount = seriesCode, uint32(runs.ReadUvarint())
			if run.RowCount == 0 || run.RowCount > span.RowCount || int(seriesCode) >= d.Series.Len() {
				runs.Fail()
				return runs.Err()
			}
			if isSelected {
				d.Runs = append(d.Runs, run)
			}
		}
	}
	return cmp.Or(spans.Err(), runs.Err())
}
