package block

import (
	"slices"
	"sync"
)

// Span is consecutive rows of metrics with one origin and schema.
type Span struct {
	FirstRow, EndRow uint32
	Origin           uint32 // A code in ColumnOrigin.
}

// SchemaRows is the rows of the series that have one AppendSchemaKey.
type SchemaRows struct {
	FirstSeries uint32 // A code in ColumnSeries.
	Spans       []Span // Ascending.
}

// SchemaIndex locates the rows of each schema in the snapshots of one Builder of metrics. Like a ServiceIndex, it
// indexes a row at the first lookup that includes it. The zero value is empty. It is safe for concurrent use.
type SchemaIndex struct {
	mutex           sync.Mutex
	rowCount        int
	schemas         []SchemaRows
	indexesByKey    map[string]uint32 // Into schemas.
	indexesBySeries []uint32          // By dictionary code.
}

// ListSchemas returns the schemas of snapshot. Their spans can extend beyond it, and must not be modified.
func (x *SchemaIndex) ListSchemas(snapshot *Block) []SchemaRows {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	series := snapshot.FindColumn(ColumnSeries, Bytes)
	if snapshot.RowCount > x.rowCount {
		x.addSeriesLocked(&series.Dictionary)
		x.addRowsLocked(snapshot.FindColumn(ColumnOrigin, Bytes).Codes, series.Codes)
	}
	return slices.DeleteFunc(slices.Clone(x.schemas), func(schema SchemaRows) bool {
		return int(schema.FirstSeries) >= series.Dictionary.Len()
	})
}

func (x *SchemaIndex) addSeriesLocked(dictionary *Dictionary) {
	if x.indexesByKey == nil {
		x.indexesByKey = map[string]uint32{}
	}
	var key []byte
	for code := uint32(len(x.indexesBySeries)); int(code) < dictionary.Len(); code++ {
		key = AppendSchemaKey(key[:0], dictionary.Get(code))
		index, exists := x.indexesByKey[string(key)]
		if !exists {
			index = uint32(len(x.schemas))
			x.indexesByKey[string(key)], x.schemas = index, append(x.schemas, SchemaRows{FirstSeries: code})
		}
		x.indexesBySeries = append(x.indexesBySeries, index)
	}
}

func (x *SchemaIndex) addRowsLocked(origins, series []uint32) {
	origins, indexes := origins[:len(series)], x.indexesBySeries
	for firstRow := x.rowCount; firstRow < len(series); {
		index, endRow := indexes[series[firstRow]], firstRow+1
		for endRow < len(series) && indexes[series[endRow]] == index && origins[endRow] == origins[firstRow] {
			endRow++
		}
		x.schemas[index].Spans, firstRow = append(x.schemas[index].Spans,
			Span{uint32(firstRow), uint32(endRow), origins[firstRow]}), endRow
	}
	x.rowCount = len(series)
}
