package scan

import (
	"cmp"
	"context"
	"slices"
	"sort"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/query/dispatch"
	"github.com/epochstore/epochstore/internal/query/kernel"
)

// scanRows reduces the runs of a memtable, or of a part without a series index.
func (s *runScan) scanRows(ctx context.Context, evaluator *kernel.Evaluator, c *chunk) (partial []byte, err error) {
	source, err := s.loadColumns(ctx, c, append(s.listFilterColumns(c, s.program, s.Ranges), block.ColumnOrigin,
		block.ColumnSeries))
	if err != nil {
		return nil, err
	}
	rowIndex, getDetail := newIndexedRows(source, c), s.GetDetail
	if s.ReduceKeys != nil && s.selectsAllRows(c) {
		partial, getDetail, err = s.ReduceKeys(rowIndex)
		if err != nil {
			return nil, err
		}
	}
	rows := evaluator.RowBuffer[:0]
	defer func() { evaluator.RowBuffer = rows }()
	for _, schema := range rowIndex.schemas {
		detail := getDetail(rowIndex.series.Dictionary.Get(schema.FirstSeries))
		if detail == part.DetailNone {
			continue
		}
		rows = rows[:0]
		rowIndex.visitSpans(schema, func(first, end int, _ uint32) {
			rows = append(rows, block.GetRowSequence(end)[first:]...)
		})
		if s.statistics.Add(dispatch.CounterScannedRows, int64(len(rows))); !c.isInOneRange(s.Ranges) {
			rows = filterRanges(source.GetTimes(), rows, s.Ranges)
		}
		rowIndex.addRuns(c.mask.filterRows(source, rows), schema, detail)
	}
	selection, needsPoints := s.newSelection(ctx, rowIndex.table)
	if !needsPoints {
		return append(partial, s.Reduce(&selection.RunTable, &block.Block{})...), nil
	}
	source, err = s.loadColumns(ctx, c, selection.columns)
	if err != nil {
		return nil, err
	}
	// In log order, nearly every row is a run of its own.
	slices.SortFunc(selection.Runs, func(a, b block.SeriesRun) int {
		return cmp.Or(cmp.Compare(uint64(a.Resource)<<32|uint64(a.Series), uint64(b.Resource)<<32|uint64(b.Series)),
			cmp.Compare(a.FirstRow, b.FirstRow))
	})
	joinedRuns := selection.Runs[:0]
	rows = rows[:0]
	for _, run := range selection.Runs {
		if last := len(joinedRuns) - 1; last < 0 || joinedRuns[last].Resource != run.Resource ||
			joinedRuns[last].Series != run.Series {
			joinedRuns = append(joinedRuns,
				block.SeriesRun{Resource: run.Resource, Scope: run.Scope, Series: run.Series, FirstRow: uint32(len(rows))})
		}
		joinedRuns[len(joinedRuns)-1].RowCount += run.RowCount
		rows = append(rows, block.GetRowSequence(int(run.FirstRow + run.RowCount))[run.FirstRow:]...)
	}
	points := source.Project(func(name string) bool { return slices.Contains(selection.columns, name) }).Take(rows)
	return append(partial, s.Reduce(selection.withRuns(joinedRuns), points)...), nil
}

// indexedRows finds the rows of a chunk by schema. It implements SeriesKeys.
type indexedRows struct {
	origins, series *block.Column
	schemas         []block.SchemaRows
	rowRanges       []rowRange

	table         block.RunTable // The result of addRuns.
	resourceCodes []uint32       // By origin: the code of its resource and scope in table, plus one.
}

func newIndexedRows(source *block.Block, c *chunk) *indexedRows {
	origins, series := source.FindColumn(block.ColumnOrigin, block.Bytes),
		source.FindColumn(block.ColumnSeries, block.Bytes)
	return &indexedRows{
		origins: origins, series: series, schemas: cmp.Or(c.schemas, new(block.SchemaIndex)).ListSchemas(source),
		rowRanges: c.rowRanges,
		table:     block.RunTable{Series: series.Dictionary}, resourceCodes: make([]uint32, origins.Dictionary.Len()),
	}
}

// visitSpans calls visit with the rows of each span of schema that are in the chunk.
func (x *indexedRows) visitSpans(schema block.SchemaRows, visit func(first, end int, origin uint32)) {
	spans := schema.Spans
	for _, chunkRows := range x.rowRanges {
		spans = spans[sort.Search(len(spans), func(index int) bool {
			return int(spans[index].EndRow) > chunkRows.first
		}):]
		for index := 0; index < len(spans) && int(spans[index].FirstRow) < chunkRows.end; index++ {
			visit(max(int(spans[index].FirstRow), chunkRows.first), min(int(spans[index].EndRow), chunkRows.end),
				spans[index].Origin)
		}
	}
}

// addRuns adds the runs of some ascending rows of schema to x.table.
func (x *indexedRows) addRuns(rows []uint32, schema block.SchemaRows, detail part.Detail) {
	origins, series, runs := x.origins.Codes, x.series.Codes, x.table.Runs
	if detail == part.DetailSeries {
		runs = slices.Grow(runs, len(rows))
	}
	for position, row := range rows {
		if position > 0 && rows[position-1] == row-1 && origins[row-1] == origins[row] &&
			(detail == part.DetailSchema || series[row-1] == series[row]) {
			runs[len(runs)-1].RowCount++
			continue
		}
		resource := &x.resourceCodes[origins[row]]
		if *resource == 0 {
			origin := x.origins.GetBytes(int(row))
			*resource = x.table.Resources.Append(block.GetOriginResource(origin)) + 1
			x.table.Scopes.Append(block.GetOriginScope(origin))
		}
		newRun := block.SeriesRun{Resource: *resource - 1, Scope: *resource - 1, Series: series[row], FirstRow: row, RowCount: 1}
		if detail == part.DetailSchema {
			newRun.Series = schema.FirstSeries
		}
		runs = append(runs, newRun)
	}
	x.table.Runs = runs
}

// ListResources implements SeriesKeys.
func (x *indexedRows) ListResources() (resources block.Dictionary, protocols []part.Protocols, err error) {
	byOrigin := make([]part.Protocols, x.origins.Dictionary.Len())
	for _, schema := range x.schemas {
		protocol := part.GetProtocol(block.ParseSeries(x.series.Dictionary.Get(schema.FirstSeries)))
		x.visitSpans(schema, func(_, _ int, origin uint32) { byOrigin[origin] |= protocol })
	}
	for origin, foundProtocols := range byOrigin {
		if foundProtocols != 0 {
			resources.Append(block.GetOriginResource(x.origins.Dictionary.Get(uint32(origin))))
			protocols = append(protocols, foundProtocols)
		}
	}
	return resources, protocols, nil
}

// ListSeries implements SeriesKeys.
func (x *indexedRows) ListSeries(
	getDetail func(encodedSeries []byte) part.Detail,
) (series block.Dictionary, err error) {
	isListed := make([]bool, x.series.Dictionary.Len())
	for _, schema := range x.schemas {
		switch getDetail(x.series.Dictionary.Get(schema.FirstSeries)) {
		case part.DetailNone:
		case part.DetailSchema:
			x.visitSpans(schema, func(_, _ int, _ uint32) { isListed[schema.FirstSeries] = true })
		case part.DetailSeries:
			x.visitSpans(schema, func(first, end int, _ uint32) {
				for _, code := range x.series.Codes[first:end] {
					isListed[code] = true
				}
			})
		}
	}
	for code := range isListed {
		if isListed[code] {
			series.Append(x.series.Dictionary.Get(uint32(code)))
		}
	}
	return series, nil
}
