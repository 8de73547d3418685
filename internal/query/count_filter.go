package query

import (
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/query/scan"
)

// CountFilter evaluates the filters of a request on the values of type Count, without any row. It is safe for
// concurrent use.
type CountFilter struct {
	// Field is what the counts must be divided by, or 0 if no counts can answer the filters.
	Field   CountField
	program *scan.Program
}

// CompileCountFilter returns CodeInvalidArgument for the filters that Execute rejects.
func (e *Engine) CompileCountFilter(signal model.Signal, filters []Filter) (*CountFilter, error) {
	shape, err := convertRequest(&Request{Signal: signal, Filter: filters, Aggregates: []Aggregate{{Op: OpCount}}})
	if err != nil {
		return nil, err
	}
	program, err := e.compileShape(shape)
	if err != nil {
		return nil, err
	}
	return &CountFilter{chooseCountField(&program.Shape), program}, nil
}

// SumCells returns the records of service that match f in each of cellCount cells. counts are divided by field, which
// has at least the fields of f.
func (f *CountFilter) SumCells(service string, field CountField, counts []Count, cellCount int) []int64 {
	sums := make([]int64, cellCount)
	if len(counts) == 0 || !f.program.MatchService(service) {
		return sums
	}
	singleRows := slices.Clone(counts)
	for index := range singleRows {
		singleRows[index].RecordCount = 1
	}
	source, _ := convertCounts(&CountRequest{Signal: f.program.Signal, Field: field}, service, singleRows)
	evaluator := kernel.AcquireEvaluator()
	defer evaluator.Release()
	for _, row := range f.program.FilterColumns(evaluator, source, slices.Clone(block.GetRowSequence(source.RowCount))) {
		sums[counts[row].CellIndex] += counts[row].RecordCount
	}
	return sums
}
