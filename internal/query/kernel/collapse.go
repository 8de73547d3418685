package kernel

import (
	"slices"

	"github.com/epochstore/epochstore/internal/block"
)

// Counts that depend on one dictionary column need one row for each distinct code, weighted by the number of its rows.

// findOnlyColumn returns the column of source that the table reads, or nil if there is none. isOnly is false if there
// are several, if it has no dictionary, or if a measure is not a count.
func (t *Table) findOnlyColumn(source *block.Block) (only *block.Column, isOnly bool) {
	if t.aggregation.IsWildcard() || slices.ContainsFunc(t.aggregation.Measures, func(measure Measure) bool { return measure.Op != OpCount }) {
		return nil, false
	}
	for _, name := range t.aggregation.ListColumns(len(t.ranges)) {
		switch columns := source.FindColumns(name); {
		case len(columns) == 0:
		case len(columns) > 1 || !columns[0].Type.HasDictionary() || (only != nil && only != &columns[0]):
			return nil, false
		default:
			only = &columns[0]
		}
	}
	return only, true
}

// collapseRows returns the first of rows with each code of column and the first without a value, and by position the
// number of rows that each stands for. column can be nil. The results are valid until the next call.
func (e *Evaluator) collapseRows(column *block.Column, rows []uint32) (firstRows, weights []uint32) {
	firstRows, weights = e.grouping.firstRows[:0], e.grouping.weights[:0]
	var positions, valueIndexes []uint32
	if column != nil {
		positions, valueIndexes = e.locate(column, rows)
		idsByCode := e.getCodeTable(column)
		for index, valueIndex := range valueIndexes {
			code := column.Codes[valueIndex]
			if idsByCode[code] == 0 {
				firstRows, weights = append(firstRows, rows[positions[index]]), append(weights, 0)
				idsByCode[code] = uint32(len(weights))
			}
			weights[idsByCode[code]-1]++
		}
		e.clearCodeTable(column, valueIndexes)
	}
	if len(positions) < len(rows) {
		position := 0
		for position < len(positions) && int(positions[position]) == position {
			position++
		}
		index, _ := slices.BinarySearch(firstRows, rows[position])
		firstRows, weights = slices.Insert(firstRows, index, rows[position]), slices.Insert(weights, index, uint32(len(rows)-len(positions)))
	}
	e.grouping.firstRows, e.grouping.weights = firstRows, weights
	return firstRows, weights
}
