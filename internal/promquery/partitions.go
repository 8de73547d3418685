package promquery

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"

	"github.com/epochstore/epochstore/internal/admission"
)

// maxPartitionCount bounds the goroutines of one request.
const maxPartitionCount = 16

// countPartitions returns the number of goroutines for work on seriesCount series. It is the same on every machine.
func (e *Engine) countPartitions(seriesCount int) int {
	return min(max(1, seriesCount/e.minPartitionSize), maxPartitionCount)
}

// runPartitions divides [0, count) evenly and processes the partitions concurrently. On cancellation or a panic, it
// calls admission.Abort.
func runPartitions(
	ctx context.Context, count, partitionCount int, process func(ctx context.Context, partition, first, end int),
) {
	err := admission.RunEach(ctx, partitionCount, func(ctx context.Context, partition int) error {
		process(ctx, partition, count*partition/partitionCount, count*(partition+1)/partitionCount)
		return nil
	})
	if err != nil {
		admission.Abort(err)
	}
}

// sortInParallel sorts partitions of elements concurrently, and merges them. It overwrites elements. No element is
// passed to compare by two goroutines at once.
func sortInParallel[Element any](
	ctx context.Context, e *Engine, elements []Element, compare func(a, b Element) int,
) []Element {
	sortedLists := make([][]Element, e.countPartitions(len(elements)))
	runPartitions(ctx, len(elements), len(sortedLists), func(_ context.Context, partition, first, end int) {
		sortedLists[partition] = elements[first:end]
		slices.SortFunc(sortedLists[partition], compare)
	})
	for len(sortedLists) > 1 {
		result := make([][]Element, (len(sortedLists)+1)/2)
		runPartitions(ctx, len(result), len(result), func(_ context.Context, pair, _, _ int) {
			result[pair] = sortedLists[2*pair]
			if 2*pair+1 < len(sortedLists) {
				result[pair] = mergeSorted(sortedLists[2*pair], sortedLists[2*pair+1], compare)
			}
		})
		sortedLists = result
	}
	return sortedLists[0]
}

func mergeSorted[Element any](left, right []Element, compare func(a, b Element) int) []Element {
	result := make([]Element, 0, len(left)+len(right))
	for len(left) > 0 && len(right) > 0 {
		if compare(left[0], right[0]) <= 0 {
			result, left = append(result, left[0]), left[1:]
		} else {
			result, right = append(result, right[0]), right[1:]
		}
	}
	return append(append(result, left...), right...)
}

// findPartitionableSelector returns the selector of a call that maps each series of one metric, in a range, to one
// result series, or nil for any other call.
func findPartitionableSelector(call *parser.Call) (selector *parser.VectorSelector) {
	for _, argument := range call.Args {
		if invariant, isInvariant := argument.(*parser.StepInvariantExpr); isInvariant {
			argument = invariant.Expr
		}
		switch node := argument.(type) {
		case *parser.MatrixSelector:
			selector = node.VectorSelector.(*parser.VectorSelector)
		case *parser.NumberLiteral:
		default:
			return nil
		}
	}
	if selector == nil || call.Func.Name == "absent_over_time" ||
		findRequiredValue(selector.LabelMatchers, nameLabel) == "" {
		return nil
	}
	return selector
}

// loadRange returns the series of the only selector of expression, and keeps them for the engine.
func (e *evaluation) loadRange(
	ctx context.Context, expression parser.Expr, selector *parser.VectorSelector, steps Steps,
) ([]storage.Series, error) {
	if series, isLoaded := e.loaded[selector.LabelMatchers[0]]; isLoaded {
		return series, nil
	}
	startMillis, endMillis := e.findLoadedRange(expression, steps)
	series, err := e.reader.loadSeries(ctx, selector.LabelMatchers, startMillis-getHistoryMillis(selector),
		endMillis, false)
	e.loaded[selector.LabelMatchers[0]] = series
	return series, err
}

// findLoadedRange returns the inclusive range of the samples that expression reads at steps.
func (e *evaluation) findLoadedRange(expression parser.Expr, steps Steps) (startMillis, endMillis int64) {
	return promql.FindMinMaxTime(&parser.EvalStmt{
		Expr: expression, Start: time.UnixMilli(steps.Start), End: time.UnixMilli(steps.getLastTime()),
		LookbackDelta: e.lookbackDelta,
	})
}

func (e *evaluation) evaluateInPartitions(
	ctx context.Context, expression *parser.Expr, selector *parser.VectorSelector, steps Steps,
) error {
	call := (*expression).(*parser.Call)
	series, err := e.loadRange(ctx, call, selector, steps)
	if err != nil {
		return err
	}
	key, partitionCount := selector.LabelMatchers[0], e.reader.engine.countPartitions(len(series))
	// Only one engine can enforce the limit, or find the series whose results have equal labels.
	if partitionCount == 1 || int64(len(series))*steps.count() > maxSampleCount ||
		slices.ContainsFunc(series, canHaveMetadataLabels) {
		return nil
	}
	results := make([]*promql.Result, partitionCount)
	runPartitions(ctx, len(series), partitionCount, func(ctx context.Context, partition, first, end int) {
		source := &queryable{reader: e.reader, loaded: map[*labels.Matcher][]storage.Series{key: series[first:end]}}
		results[partition] = e.execute(ctx, source, cloneExpression(call), steps)
	})
	return e.replaceWithResults(expression, steps, results...)
}

// canHaveMetadataLabels reports whether series can differ from another of its metric only in labels that a function
// drops.
func canHaveMetadataLabels(series storage.Series) bool {
	source, isStored := series.(*storedSeries)
	return isStored && source.chunks[0].output.family.canHaveMetadataLabels
}

// cloneExpression copies the nodes of a partitionable call that the engine modifies.
func cloneExpression(expression parser.Expr) parser.Expr {
	switch node := expression.(type) {
	case *parser.Call:
		clone := *node
		clone.Args = nil
		for _, argument := range node.Args {
			clone.Args = append(clone.Args, cloneExpression(argument))
		}
		return &clone
	case *parser.StepInvariantExpr:
		return &parser.StepInvariantExpr{Expr: cloneExpression(node.Expr)}
	case *parser.MatrixSelector:
		clone := *node
		clone.VectorSelector = cloneExpression(node.VectorSelector)
		return &clone
	case *parser.VectorSelector:
		return new(*node)
	default:
		return expression
	}
}
