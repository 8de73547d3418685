package block

import (
	"github.com/epochstore/epochstore/internal/wire"
)

// SeriesRun is consecutive rows of metrics with one resource and series.
type SeriesRun struct {
	Resource, Series   uint32 // Codes in the dictionaries of a RunTable.
	BlockIndex         uint32 // Within a part.
	FirstRow, RowCount uint32
}

// RunTable describes rows of metrics by run instead of by row. Its dictionaries can have repeated and unreferenced entries.
type RunTable struct {
	Resources Dictionary // OTLP Resource messages.
	Series    Dictionary // ColumnSeries values.
	Runs      []SeriesRun
}

// ListRuns returns the runs of the given ascending rows of a block of metrics.
func (b *Block) ListRuns(rows []uint32) RunTable {
	origins, series := b.FindColumn(ColumnOrigin, Bytes), b.FindColumn(ColumnSeries, Bytes)
	table := RunTable{Series: series.Dictionary}
	resourceCodes := make([]uint32, origins.Dictionary.Len()) // By origin: the code plus one.
	for position, row := range rows {
		origin := origins.Codes[row]
		if position > 0 && rows[position-1] == row-1 && series.Codes[row-1] == series.Codes[row] && origins.Codes[row-1] == origin {
			table.Runs[len(table.Runs)-1].RowCount++
			continue
		}
		if resourceCodes[origin] == 0 {
			resourceCodes[origin] = table.Resources.Append(GetOriginResource(origins.Dictionary.Get(origin))) + 1
		}
		if table.Runs == nil {
			table.Runs = make([]SeriesRun, 0, min(len(rows), origins.Dictionary.Len()*series.Dictionary.Len()))
		}
		table.Runs = append(table.Runs, SeriesRun{Resource: resourceCodes[origin] - 1, Series: series.Codes[row], FirstRow: row, RowCount: 1})
	}
	return table
}

// GetOriginResource returns the Resource message of an encoded Origin without parsing the rest. The result aliases encoded.
func GetOriginResource(encoded []byte) []byte {
	const precedingFieldCount = 4 // Service, version, host and source.
	reader := wire.NewReader(encoded)
	for range precedingFieldCount {
		reader.ReadBytes()
	}
	return reader.ReadBytes()
}

// SplitSeries returns the encoded Descriptor and the KeyValue fields of an encoded Series. Both alias encoded.
func SplitSeries(encoded []byte) (descriptor, attributes []byte) {
	reader := wire.NewReader(encoded)
	reader.ReadBytes()  // Name.
	reader.ReadFixed(3) // Kind, temporality and flags.
	for range 3 {
		reader.ReadBytes() // Unit, description and extra.
	}
	descriptor = encoded[:len(encoded)-len(reader.Remaining())]
	reader.ReadBytes() // Bounds.
	return descriptor, reader.Remaining()
}
