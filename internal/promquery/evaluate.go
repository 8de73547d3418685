package promquery

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/epochstore/epochstore/internal/model"
)

// Steps is the evaluation times of an expression, in Unix milliseconds.
type Steps struct {
	Start, End int64 // Inclusive.
	Interval   int64 // Zero for an instant query, whose Start equals its End.
}

func (s Steps) count() int64 { return (s.End-s.Start)/max(s.Interval, 1) + 1 }

// ExecutionError is a failure of a valid expression on the stored data, such as an ambiguous vector match.
type ExecutionError struct{ error }

// evaluation evaluates some subexpressions of a query before the rest, and replaces each with a selector of its result.
// That serves two purposes. Prometheus's engine uses one goroutine, whereas a function of a range can be evaluated on
// partitions of its series. And the engine returns many intermediate results in map order, which would decide the ties of
// topk and the rounding of sums.
type evaluation struct {
	queryable

	lookbackDelta time.Duration
	annotations   annotations.Annotations
}

// Evaluate returns the value of a PromQL expression. A zero lookbackDelta selects 5 minutes. An error is a *model.Error
// or an ExecutionError.
func (r *Reader) Evaluate(ctx context.Context, text string, steps Steps, lookbackDelta time.Duration) (parser.Value, annotations.Annotations, error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	if lookbackDelta <= 0 {
		lookbackDelta = defaultLookbackDelta
	}
	e := &evaluation{queryable: queryable{reader: r, loaded: map[*labels.Matcher][]storage.Series{}}, lookbackDelta: lookbackDelta}
	prepared, statement, err := e.prepareQuery(ctx, &e.queryable, text, steps)
	if err != nil {
		return nil, nil, model.Errorf(model.CodeInvalidArgument, "invalid parameter \"query\": %v", err)
	}
	hasOrder := hasSpecifiedOrder(statement.Expr)
	if err := e.rewrite(ctx, &statement.Expr, steps); err != nil {
		return nil, nil, classifyError(ctx, err)
	}
	result := prepared.Exec(ctx)
	if result.Err != nil {
		return nil, nil, classifyError(ctx, result.Err)
	}
	if vector, isVector := result.Value.(promql.Vector); isVector && !hasOrder {
		slices.SortFunc(vector, func(a, b promql.Sample) int { return labels.Compare(a.Metric, b.Metric) })
	}
	return result.Value, e.annotations.Merge(result.Warnings), nil
}

// storageError marks an error of a scan, which can be transient without being a *model.Error.
type storageError struct{ error }

func (e storageError) Unwrap() error { return e.error }

func classifyError(ctx context.Context, err error) error {
	if _, isStorageError := errors.AsType[storageError](err); isStorageError || ctx.Err() != nil {
		return model.AsError(err)
	}
	return ExecutionError{err}
}

func (e *evaluation) prepareQuery(ctx context.Context, source *queryable, text string, steps Steps) (promql.Query, *parser.EvalStmt, error) {
	var prepared promql.Query
	var err error
	engine, options := e.reader.engine.promql, promql.NewPrometheusQueryOpts(false, e.lookbackDelta, nil)
	if steps.Interval == 0 {
		prepared, err = engine.NewInstantQuery(ctx, source, options, text, time.UnixMilli(steps.Start))
	} else {
		prepared, err = engine.NewRangeQuery(ctx, source, options, text, time.UnixMilli(steps.Start), time.UnixMilli(steps.End),
			time.Duration(steps.Interval)*time.Millisecond)
	}
	if err != nil {
		return nil, nil, err
	}
	e.reader.mutex.Lock()
	defer e.reader.mutex.Unlock()
	e.reader.queries = append(e.reader.queries, prepared)
	return prepared, prepared.Statement().(*parser.EvalStmt), nil
}

// execute evaluates an expression of type vector. The result is sorted by labels.
func (e *evaluation) execute(ctx context.Context, source *queryable, expression parser.Expr, steps Steps) *promql.Result {
	steps.Interval = max(steps.Interval, 1)
	prepared, statement, err := e.prepareQuery(ctx, source, "0", steps)
	if err != nil {
		return &promql.Result{Err: err}
	}
	statement.Expr = expression
	return prepared.Exec(ctx)
}

// rewrite replaces subexpressions of *expression, which the engine will evaluate at steps, from the leaves upward.
func (e *evaluation) rewrite(ctx context.Context, expression *parser.Expr, steps Steps) error {
	var children []*parser.Expr
	var orderedInput *parser.Expr // The child whose order can affect the result.
	switch node := (*expression).(type) {
	case *parser.AggregateExpr:
		if isReplaced, err := e.evaluateSumOfRates(ctx, expression, steps); isReplaced || err != nil {
			return err
		}
		if children = append(children, &node.Expr); node.Param != nil {
			children = append(children, &node.Param)
		}
		if node.Op != parser.COUNT && node.Op != parser.GROUP {
			orderedInput = &node.Expr
		}
	case *parser.Call:
		for index := range node.Args {
			children = append(children, &node.Args[index])
		}
		if isSortFunction(node) {
			orderedInput = &node.Args[0]
		} else if selector := findPartitionableSelector(node); selector != nil {
			return e.evaluateInPartitions(ctx, expression, selector, steps)
		}
	case *parser.BinaryExpr:
		children = append(children, &node.LHS, &node.RHS)
	case *parser.ParenExpr:
		children = append(children, &node.Expr)
	case *parser.UnaryExpr:
		children = append(children, &node.Expr)
	case *parser.StepInvariantExpr:
		children, steps.End = append(children, &node.Expr), steps.Start
	case *parser.SubqueryExpr:
		if steps = getSubquerySteps(node, steps); steps.Start <= steps.End {
			children = append(children, &node.Expr)
		}
	}
	for _, child := range children {
		if err := e.rewrite(ctx, child, steps); err != nil {
			return err
		}
	}
	if orderedInput == nil || hasStableOrder(*orderedInput, steps) {
		return nil
	}
	return e.replaceWithResults(orderedInput, steps, e.execute(ctx, &e.queryable, *orderedInput, steps))
}

// getSubquerySteps returns the steps of the expression inside subquery.
func getSubquerySteps(subquery *parser.SubqueryExpr, outer Steps) Steps {
	start, end := outer.Start, outer.Start+(outer.count()-1)*outer.Interval
	if subquery.Timestamp != nil {
		start, end = *subquery.Timestamp, *subquery.Timestamp
	}
	interval := subquery.Step.Milliseconds()
	if interval == 0 {
		interval = defaultSubqueryStep.Milliseconds()
	}
	offset := subquery.OriginalOffset.Milliseconds()
	return Steps{Start: model.FloorTime(start-offset-subquery.Range.Milliseconds(), interval) + interval, End: end - offset, Interval: interval}
}

func isSortFunction(call *parser.Call) bool { return strings.HasPrefix(call.Func.Name, "sort") }

func isSelectingAggregation(node *parser.AggregateExpr) bool {
	return node.Op == parser.TOPK || node.Op == parser.BOTTOMK || node.Op == parser.LIMITK || node.Op == parser.LIMIT_RATIO
}

// hasStableOrder reports whether the engine returns the series of a rewritten expression in a reproducible order.
func hasStableOrder(expression parser.Expr, steps Steps) bool {
	switch node := expression.(type) {
	case *parser.VectorSelector:
		return true
	case *parser.ParenExpr:
		return hasStableOrder(node.Expr, steps)
	case *parser.StepInvariantExpr:
		return hasStableOrder(node.Expr, Steps{})
	case *parser.Call:
		return findPartitionableSelector(node) != nil || (steps.Interval == 0 && isSortFunction(node))
	case *parser.AggregateExpr:
		return node.Op != parser.COUNT_VALUES && (steps.Interval == 0 || !isSelectingAggregation(node)) && hasStableOrder(node.Expr, steps)
	default:
		return false
	}
}

// hasSpecifiedOrder reports whether the order of an instant query's result comes from a sort function, topk or bottomk.
func hasSpecifiedOrder(expression parser.Expr) bool {
	switch node := expression.(type) {
	case *parser.ParenExpr:
		return hasSpecifiedOrder(node.Expr)
	case *parser.StepInvariantExpr:
		return hasSpecifiedOrder(node.Expr)
	case *parser.UnaryExpr:
		return hasSpecifiedOrder(node.Expr)
	case *parser.AggregateExpr:
		return node.Op == parser.TOPK || node.Op == parser.BOTTOMK || (node.Op == parser.LIMITK && hasSpecifiedOrder(node.Expr))
	case *parser.BinaryExpr:
		if node.LHS.Type() == parser.ValueTypeScalar || (node.VectorMatching != nil && node.VectorMatching.Card == parser.CardOneToMany) {
			return hasSpecifiedOrder(node.RHS)
		}
		return hasSpecifiedOrder(node.LHS) && (node.Op != parser.LOR || hasSpecifiedOrder(node.RHS))
	case *parser.Call:
		return isSortFunction(node) ||
			(len(node.Args) > 0 && !strings.HasPrefix(node.Func.Name, "histogram_") && node.Func.Name != "info" && hasSpecifiedOrder(node.Args[0]))
	default:
		return false
	}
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
	if selector == nil || call.Func.Name == "absent_over_time" || findRequiredValue(selector.LabelMatchers, nameLabel) == "" {
		return nil
	}
	return selector
}

// loadRange returns the series of the selector of a partitionable call, and keeps them for the engine.
func (e *evaluation) loadRange(ctx context.Context, call *parser.Call, selector *parser.VectorSelector, steps Steps) ([]storage.Series, error) {
	if series, isLoaded := e.loaded[selector.LabelMatchers[0]]; isLoaded {
		return series, nil
	}
	startMillis, endMillis := promql.FindMinMaxTime(&parser.EvalStmt{
		Expr: call, Start: time.UnixMilli(steps.Start), End: time.UnixMilli(steps.End), LookbackDelta: e.lookbackDelta,
	})
	series, err := e.reader.loadSeries(ctx, selector.LabelMatchers, startMillis, endMillis, false)
	e.loaded[selector.LabelMatchers[0]] = series
	return series, err
}

func (e *evaluation) evaluateInPartitions(ctx context.Context, expression *parser.Expr, selector *parser.VectorSelector, steps Steps) error {
	call := (*expression).(*parser.Call)
	series, err := e.loadRange(ctx, call, selector, steps)
	if err != nil {
		return err
	}
	key, partitionCount := selector.LabelMatchers[0], e.reader.engine.countPartitions(len(series))
	if partitionCount == 1 || int64(len(series))*steps.count() > maxSampleCount { // Only one engine can enforce the limit.
		return nil
	}
	results := make([]*promql.Result, partitionCount)
	runPartitions(len(series), partitionCount, func(partition, first, end int) {
		source := &queryable{reader: e.reader, loaded: map[*labels.Matcher][]storage.Series{key: series[first:end]}}
		results[partition] = e.execute(ctx, source, cloneExpression(call), steps)
	})
	return e.replaceWithResults(expression, steps, results...)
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

// replaceWithResults replaces *expression with a selector of the concatenated results.
func (e *evaluation) replaceWithResults(expression *parser.Expr, steps Steps, results ...*promql.Result) error {
	const bytesPerPoint = 16
	var series []storage.Series
	for _, result := range results {
		matrix, err := result.Matrix()
		if err != nil {
			return err
		}
		if err := e.reader.reserveBytes(matrix.TotalSamples() * bytesPerPoint); err != nil {
			return storageError{err}
		}
		e.annotations.Merge(result.Warnings)
		evaluated := make([]evaluatedSeries, len(matrix))
		for index := range matrix {
			evaluated[index] = evaluatedSeries{&matrix[index], max(steps.Interval, 1)}
			series = append(series, &evaluated[index])
		}
	}
	key := &labels.Matcher{Type: labels.MatchNotEqual, Name: "__evaluated__"}
	e.loaded[key] = series
	*expression = &parser.VectorSelector{LabelMatchers: []*labels.Matcher{key}, PosRange: (*expression).PositionRange()}
	return nil
}

// evaluatedSeries implements storage.Series for a series of a result. A staleness marker starts each of its gaps.
type evaluatedSeries struct {
	series   *promql.Series
	interval int64
}

func (s *evaluatedSeries) Labels() labels.Labels { return s.series.Metric }

func (s *evaluatedSeries) Iterator(reused chunkenc.Iterator) chunkenc.Iterator {
	iterator := resetIterator(reused)
	samples := iterator.samples
	for floats, histograms := s.series.Floats, s.series.Histograms; len(floats)+len(histograms) > 0; {
		var next sample
		if len(histograms) == 0 || (len(floats) > 0 && floats[0].T < histograms[0].T) {
			next, floats = sample{time: floats[0].T, value: floats[0].F}, floats[1:]
		} else {
			next, histograms = sample{time: histograms[0].T, histogram: histograms[0].H}, histograms[1:]
		}
		if last := len(samples) - 1; last >= 0 && samples[last].time == next.time {
			samples = samples[:last]
		}
		samples = append(samples, next, sample{time: next.time + s.interval, value: staleMarker})
	}
	iterator.samples = samples
	return iterator
}
