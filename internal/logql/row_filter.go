package logql

import (
	"context"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/logql/syntax"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/part/logbody"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/query/scan"
)

// A label filter before the first transformation reads only stored labels. It selects rows in the query engine, so that
// neither the bodies nor the other columns of the remaining rows are decoded, and a limit counts only what it keeps.

// rowMemo holds one Value for each set of rows of a block that a query can tell apart only by their time.
type rowMemo[Value any] struct {
	evaluator *kernel.Evaluator
	numbers   []uint32
	values    []Value
}

// newRowMemo returns a memo of zero values. The caller must release it.
func newRowMemo[Value any](source *block.Block, fieldDemand *demand) rowMemo[Value] {
	source = source.Project(func(name string) bool { return name != logbody.ColumnLength && name != block.ColumnOrdinal })
	if !fieldDemand.needsStream && !fieldDemand.isNamed(labelScope) {
		joinOrigins(source.FindColumn(block.ColumnOrigin, block.Bytes), fieldDemand)
	}
	evaluator := kernel.AcquireEvaluator()
	numbers, count := evaluator.NumberRows(source)
	return rowMemo[Value]{evaluator, numbers, make([]Value, count)}
}

// joinOrigins gives one code to the origins that differ in no stream or scope label that fieldDemand names.
func joinOrigins(origins *block.Column, fieldDemand *demand) {
	if origins.Dictionary.Len() > len(origins.Codes) { // A memtable's dictionary also has the origins of other rows.
		return
	}
	firstCodes, joinedCodes := map[string]uint32{}, make([]uint32, origins.Dictionary.Len())
	var key []byte
	var labels []Label
	for code := range uint32(len(joinedCodes)) {
		labels = fieldDemand.appendStreamLabels(labels[:0], origins.Dictionary.Get(code))
		key = append(appendLabelSet(key[:0], labels), 0) // No name is empty.
		key = appendLabelSet(key, fieldDemand.appendScopeLabels(labels[:0], origins.Dictionary.Get(code)))
		if _, exists := firstCodes[string(key)]; !exists {
			firstCodes[string(key)] = code
		}
		joinedCodes[code] = firstCodes[string(key)]
	}
	codes := make([]uint32, len(origins.Codes))
	for row, code := range origins.Codes {
		codes[row] = joinedCodes[code]
	}
	origins.Codes = codes
}

func (m *rowMemo[Value]) getValue(row int) *Value { return &m.values[m.numbers[row]] }

func (m *rowMemo[Value]) release() { m.evaluator.Release() }

// newRowFilter returns query.Selector's FilterRows and FilterColumns for filters.
func newRowFilter(
	filters []*syntax.LabelFilter,
) (func(context.Context, *block.Block, []uint32) []uint32, []string) {
	if len(filters) == 0 {
		return nil, nil
	}
	// Label filters are safe for concurrent use.
	logPipeline := &pipeline{demand: demand{names: map[string]bool{}}}
	for _, filter := range filters {
		logPipeline.stages = append(logPipeline.stages, logPipeline.compileLabelFilter(filter))
	}
	return func(ctx context.Context, source *block.Block, rows []uint32) []uint32 {
		if len(rows) < source.RowCount {
			source = source.Take(rows)
		}
		return logPipeline.filterRows(ctx, source, rows)
	}, append(logPipeline.demand.listColumns(), block.ColumnOrigin)
}

// appendValueSearches appends a search for each equality that filters require of an attribute or the trace ID.
func appendValueSearches(searches []model.ValueSearch, filters []*syntax.LabelFilter) []model.ValueSearch {
	for _, filter := range filters {
		if filter.Matcher == nil {
			if filter.Operator != "or" {
				searches = appendValueSearches(searches, filter.Operands)
			}
			continue
		}
		name, _, _ := strings.Cut(filter.Matcher.Name, collisionSuffix)
		if name != labelTraceID && isRecordField(name) || slices.Contains(derivedLabels, name) {
			continue
		}
		var texts [][]byte
		for _, value := range listAcceptedValues(filter.Matcher) {
			texts = append(texts, []byte(value))
		}
		if search, ok := part.NewValueSearch(texts, name == labelTraceID); ok {
			searches = append(searches, search)
		}
	}
	return searches
}

// derivedLabels, like those of recordFields, can have a value that no attribute has.
var derivedLabels = []string{labelService, labelScopeVersion, labelEventName, labelError, labelErrorDetails}

// newBodyFilter returns the filter that keeps the rows that logPipeline, which is that of p, keeps.
func (p *program) newBodyFilter(logPipeline *pipeline) *scan.BodyFilter {
	filter := &scan.BodyFilter{
		Columns: append(logPipeline.demand.listColumns(), block.ColumnOrigin), View: logPipeline.newView(),
		FilterRows: func(ctx context.Context, source *block.Block, rows []uint32) ([]uint32, error) {
			ownPipeline, err := compilePipeline(ctx, p.log)
			if err != nil {
				return nil, err
			}
			return ownPipeline.filterRows(ctx, source, rows), nil
		},
	}
	if logPipeline.demand.needsTime {
		filter.Columns = append(filter.Columns, block.ColumnTime)
	}
	return filter
}

// filterRows removes the rows whose lines p drops. Row i of source is rows[i].
func (p *pipeline) filterRows(ctx context.Context, source *block.Block, rows []uint32) []uint32 {
	memo := newRowMemo[struct{ isKnown, isKept bool }](source, &p.demand)
	defer memo.release()
	reader := newLineReader(ctx, source, &p.demand)
	defer reader.close()
	keptRows := rows[:0]
	for position, row := range rows {
		result := memo.getValue(position)
		if !result.isKnown {
			admission.YieldOrAbort(ctx)
			result.isKnown, result.isKept = !p.demand.needsTime, p.process(reader.readLine(position))
		}
		if result.isKept {
			keptRows = append(keptRows, row)
		}
	}
	return keptRows
}

// canSetError reports whether filter has a numeric comparison, which sets labels at an invalid number.
func canSetError(filter *syntax.LabelFilter) bool {
	return filter.Matcher == nil && (len(filter.Operands) == 0 || slices.ContainsFunc(filter.Operands, canSetError))
}
