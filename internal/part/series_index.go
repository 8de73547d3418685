package part

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/part/pack"
	"github.com/epochstore/epochstore/internal/wire"
)

// A series index finds the rows of a tenant's metrics without reading a block. It groups the series by schema: the
// descriptor and the set of attribute keys that have a value. A span is the consecutive runs of one origin and schema.

// seriesIndexPrefix precedes the tenant in the name of the index's section. It includes the version of the encoding.
const seriesIndexPrefix = "series_index.v1/"

// Detail is what a caller of ListRuns needs to know about the series of one schema.
type Detail uint8

// The details.
const (
	DetailNone   Detail = iota
	DetailSchema        // One run for each span, under any series of the schema.
	DetailSeries        // Every run.
)

// originRows is the start of the rows of one origin in one block.
type originRows struct{ resource, blockIndex, firstRow uint32 }

// HasSeriesIndex reports whether ListRuns is available. Release 0.1.0 wrote no series index.
func (r *Reader) HasSeriesIndex(tenant string) bool {
	name := seriesIndexPrefix + tenant
	return slices.ContainsFunc(r.sections, func(info sectionInfo) bool { return info.name == name })
}

// ListRuns returns runs of the tenant's metrics, in no particular order. It calls getDetail with one series of each schema.
func (r *Reader) ListRuns(ctx context.Context, tenant string, getDetail func(series []byte) Detail) (block.RunTable, error) {
	section, err := r.ReadSection(ctx, seriesIndexPrefix+tenant)
	if err != nil {
		return block.RunTable{}, err
	}
	decoder := seriesIndexDecoder{blocks: r.blocks}
	if err := decoder.decode(section, getDetail); err != nil {
		return block.RunTable{}, fmt.Errorf("decode the series index of tenant=%q: %w", tenant, err)
	}
	return decoder.RunTable, nil
}

type seriesIndexDecoder struct {
	block.RunTable

	blocks  []BlockInfo
	origins []originRows
}

// selectedSchema is the decompressed values of a schema. series is empty with DetailSchema.
type selectedSchema struct {
	firstSeries   []byte
	spans, series []byte
}

func (d *seriesIndexDecoder) decode(section []byte, getDetail func(series []byte) Detail) error {
	reader := wire.NewReader(section)
	compressedOrigins, directory := pack.ParseCompressed(&reader), wire.NewReader(pack.ReadCompressed(&reader))
	firstSeries := readEntries(&directory)
	var schemas []selectedSchema
	maxRunCount := 0
	for code := range uint32(firstSeries.Len()) {
		schema := selectedSchema{firstSeries: firstSeries.Get(code)}
		switch getDetail(schema.firstSeries) {
		case DetailNone:
			pack.ParseCompressed(&reader)
			pack.ParseCompressed(&reader)
			continue
		case DetailSchema:
			schema.spans = pack.ReadCompressed(&reader)
			pack.ParseCompressed(&reader)
			maxRunCount += len(schema.spans) / minSpanBytes
		case DetailSeries:
			schema.spans, schema.series = pack.ReadCompressed(&reader), pack.ReadCompressed(&reader)
			series := wire.NewReader(schema.series)
			readEntries(&series)
			maxRunCount += len(series.Remaining()) / minRunBytes
		}
		schemas = append(schemas, schema)
	}
	if err := cmp.Or(reader.Err(), directory.Err()); err != nil || len(schemas) == 0 {
		return err
	}
	origins, err := compressedOrigins.Load()
	if err == nil {
		err = d.readOrigins(origins)
	}
	d.Runs = make([]block.SeriesRun, 0, maxRunCount)
	for index := 0; err == nil && index < len(schemas); index++ {
		err = d.appendRuns(&schemas[index])
	}
	return err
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

func (d *seriesIndexDecoder) readOrigins(encoded []byte) error {
	reader := wire.NewReader(encoded)
	d.Resources = readEntries(&reader)
	d.origins = make([]originRows, reader.ReadCount())
	var origin originRows
	for index := range d.origins {
		origin.resource += uint32(reader.ReadVarint())
		origin.blockIndex += uint32(reader.ReadUvarint())
		origin.firstRow = uint32(reader.ReadUvarint())
		if d.origins[index] = origin; int(origin.resource) >= d.Resources.Len() || int(origin.blockIndex) >= len(d.blocks) {
			reader.Fail()
		}
	}
	return reader.Err()
}

func (d *seriesIndexDecoder) appendRuns(schema *selectedSchema) error {
	firstCode := d.Series.Append(schema.firstSeries)
	spans, runs := wire.NewReader(schema.spans), wire.NewReader(schema.series)
	if len(schema.series) > 0 {
		others := readEntries(&runs)
		d.Series.Data = slices.Grow(d.Series.Data, len(others.Data))
		for code := range uint32(others.Len()) {
			d.Series.Append(others.Get(code))
		}
	}
	var originIndex uint64
	for seriesCode := firstCode; len(spans.Remaining()) > 0; {
		if originIndex += spans.ReadUvarint(); originIndex >= uint64(len(d.origins)) {
			spans.Fail()
			break
		}
		origin := d.origins[originIndex]
		span := block.SeriesRun{Resource: origin.resource, Series: firstCode, BlockIndex: origin.blockIndex, FirstRow: origin.firstRow + uint32(spans.ReadUvarint())}
		span.RowCount = uint32(spans.ReadUvarint())
		switch {
		case span.RowCount == 0 || int(span.FirstRow)+int(span.RowCount) > d.blocks[span.BlockIndex].RowCount:
			spans.Fail()
			continue
		case len(schema.series) == 0:
			d.Runs = append(d.Runs, span)
			continue
		}
		for run := span; span.RowCount > 0; run.FirstRow, span.RowCount = run.FirstRow+run.RowCount, span.RowCount-run.RowCount {
			seriesCode += uint32(runs.ReadVarint())
			run.Series, run.RowCount = seriesCode, uint32(runs.ReadUvarint())
			if run.RowCount == 0 || run.RowCount > span.RowCount || int(seriesCode) >= d.Series.Len() {
				runs.Fail()
				return runs.Err()
			}
			d.Runs = append(d.Runs, run)
		}
	}
	return cmp.Or(spans.Err(), runs.Err())
}
