package query

import (
	"cmp"
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/query/kernel"
)

// scanRows reduces the runs of a memtable, or of a part without a series index.
func (s *runScan) scanRows(ctx context.Context, evaluator *kernel.Evaluator, c *chunk) ([]byte, error) {
	source, err := s.loadColumns(ctx, c, append(s.listFilterColumns(c, s.program, s.Ranges), block.ColumnOrigin, block.ColumnSeries))
	if err != nil {
		return nil, err
	}
	classifier, rows := newSeriesClassifier(source, s.GetDetail), evaluator.RowBuffer[:0]
	for _, candidates := range c.rowRanges {
		s.statistics.add(CounterScannedRows, int64(candidates.end-candidates.first))
		rows = classifier.appendSelectedRows(rows, candidates)
	}
	if evaluator.RowBuffer = rows; !c.isInOneRange(s.Ranges) {
		rows = filterRanges(source.GetTimes(), rows, s.Ranges)
	}
	if rows = c.filterLogIndexes(source, rows); len(rows) == 0 {
		return nil, nil
	}
	selection, needsPoints := s.newSelection(classifier.listRuns(rows))
	if !needsPoints {
		return s.Reduce(&selection.RunTable, &block.Block{}), nil
	}
	if source, err = s.loadColumns(ctx, c, selection.columns); err != nil {
		return nil, err
	}
	// In log order, nearly every row is a run of its own.
	slices.SortFunc(selection.Runs, func(a, b block.SeriesRun) int {
		return cmp.Or(cmp.Compare(uint64(a.Resource)<<32|uint64(a.Series), uint64(b.Resource)<<32|uint64(b.Series)), cmp.Compare(a.FirstRow, b.FirstRow))
	})
	joined, rows := selection.Runs[:0], rows[:0]
	for _, run := range selection.Runs {
		if last := len(joined) - 1; last < 0 || joined[last].Resource != run.Resource || joined[last].Series != run.Series {
			joined = append(joined, block.SeriesRun{Resource: run.Resource, Series: run.Series, FirstRow: uint32(len(rows))})
		}
		joined[len(joined)-1].RowCount += run.RowCount
		rows = append(rows, block.GetRowSequence(int(run.FirstRow + run.RowCount))[run.FirstRow:]...)
	}
	points := source.Project(func(name string) bool { return slices.Contains(selection.columns, name) }).Take(rows)
	return s.Reduce(selection.withRuns(joined), points), nil
}

// seriesClassifier applies RunSelector.GetDetail to the series of a block, once for each schema.
type seriesClassifier struct {
	origins, series *block.Column
	getDetail       func(encodedSeries []byte) part.Detail

	classes []uint32 // By series code: unknownClass, rejectedClass, or firstCodeClass plus the code that its runs get.
	schemas map[string]classifiedSchema
	key     []byte
}

const (
	unknownClass = iota
	rejectedClass
	firstCodeClass
)

type classifiedSchema struct {
	detail    part.Detail
	firstCode uint32
}

func newSeriesClassifier(source *block.Block, getDetail func(encodedSeries []byte) part.Detail) *seriesClassifier {
	series := source.FindColumn(block.ColumnSeries, block.Bytes)
	return &seriesClassifier{
		origins: source.FindColumn(block.ColumnOrigin, block.Bytes), series: series, getDetail: getDetail,
		classes: make([]uint32, series.Dictionary.Len()), schemas: map[string]classifiedSchema{},
	}
}

func (c *seriesClassifier) classifySeries(code uint32) uint32 {
	encoded := c.series.Dictionary.Get(code)
	c.key = block.AppendSchemaKey(c.key[:0], encoded)
	schema, found := c.schemas[string(c.key)]
	if !found {
		schema = classifiedSchema{c.getDetail(encoded), code}
		c.schemas[string(c.key)] = schema
	}
	switch schema.detail {
	case part.DetailNone:
		return rejectedClass
	case part.DetailSchema:
		return firstCodeClass + schema.firstCode
	default:
		return firstCodeClass + code
	}
}

func (c *seriesClassifier) appendSelectedRows(rows []uint32, candidates rowRange) []uint32 {
	classes := c.classes
	for offset, code := range c.series.Codes[candidates.first:candidates.end] {
		if classes[code] == rejectedClass {
			continue
		}
		if classes[code] == unknownClass {
			if classes[code] = c.classifySeries(code); classes[code] == rejectedClass {
				continue
			}
		}
		rows = append(rows, uint32(candidates.first+offset))
	}
	return rows
}

// listRuns returns the runs of ascending rows from appendSelectedRows.
func (c *seriesClassifier) listRuns(rows []uint32) block.RunTable {
	table := block.RunTable{Series: c.series.Dictionary}
	originCodes, seriesCodes, classes := c.origins.Codes, c.series.Codes, c.classes
	resourceCodes := make([]uint32, c.origins.Dictionary.Len()) // By origin: the code plus one.
	for position := 0; position < len(rows); {
		firstRow := rows[position]
		origin, class, endRow := originCodes[firstRow], classes[seriesCodes[firstRow]], firstRow+1
		for position++; position < len(rows) && rows[position] == endRow && classes[seriesCodes[endRow]] == class && originCodes[endRow] == origin; position++ {
			endRow++
		}
		if resourceCodes[origin] == 0 {
			resourceCodes[origin] = table.Resources.Append(block.GetOriginResource(c.origins.Dictionary.Get(origin))) + 1
		}
		if len(table.Runs) == cap(table.Runs) { // append would grow a large slice by only a quarter.
			table.Runs = slices.Grow(table.Runs, len(table.Runs))
		}
		table.Runs = append(table.Runs, block.SeriesRun{Resource: resourceCodes[origin] - 1, Series: class - firstCodeClass, FirstRow: firstRow, RowCount: endRow - firstRow})
	}
	return table
}
