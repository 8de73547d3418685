package promquery

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
)

// Steps is the evaluation times of an expression, in Unix milliseconds.
type Steps struct {
	Start, End int64 // Inclusive.
	Interval   int64 // Zero for an instant query, whose Start equals its End.
}

func (s Steps) count() int64 { return (s.End-s.Start)/max(s.Interval, 1) + 1 }

func (s Steps) getTime(step int) int64 { return s.Start + int64(step)*s.Interval }

// getLastTime returns the time of the last step, which can be before End.
func (s Steps) getLastTime() int64 { return s.getTime(int(s.count()) - 1) }

// ExecutionError is a failure of a valid expression on the stored data, such as an ambiguous vector match.
type ExecutionError struct{ error }

// evaluation evaluates some subexpressions of a query before the rest, and replaces each with a selector of its result.
// That serves two purposes. Prometheus's engine uses one goroutine, whereas a function of a range can be streamed, or
// evaluated on partitions of its series. And the engine returns many intermediate results in map order, which would
// decide the ties of topk and the rounding of sums.
type evaluation struct {
	queryable

	lookbackDelta time.Duration
	annotations   annotations.Annotations
	results       map[parser.Expr]promql.Matrix // By the selector that has replaced their expression.
}

func (r *Reader) newEvaluation(lookbackDelta time.Duration) *evaluation {
	if lookbackDelta <= 0 {
		lookbackDelta = defaultLookbackDelta
	}
	r.lookbackMillis = lookbackDelta.Milliseconds()
	return &evaluation{
		queryable: queryable{reader: r, loaded: map[*labels.Matcher][]storage.Series{}}, lookbackDelta: lookbackDelta,
		results: map[parser.Expr]promql.Matrix{},
	}
}

// Evaluate returns the value of a PromQL expression. A zero lookbackDelta selects 5 minutes. An error is a *model.Error
// or an ExecutionError.
func (r *Reader) Evaluate(
	ctx context.Context, text string, steps Steps, lookbackDelta time.Duration,
) (parser.Value, annotations.Annotations, error) {
	value, notes, startMillis, err := r.evaluateText(ctx, text, steps, lookbackDelta)
	if warning := r.describeExpiry(startMillis); warning != "" {
		notes.Add(errors.New(warning))
	}
	return value, notes, err
}

// noSampleMillis is the start of the samples of an expression without a selector.
const noSampleMillis = math.MaxInt64

// describeExpiry returns a warning if samples from startMillis on have expired, and otherwise "".
func (r *Reader) describeExpiry(startMillis int64) string {
	if startMillis == noSampleMillis {
		return ""
	}
	return r.snapshot.DescribeExpiry(model.Metrics, min(max(startMillis, 0), math.MaxInt64/nanosPerMilli)*nanosPerMilli)
}

// evaluateText is Evaluate without the warning of describeExpiry, whose argument it returns.
func (r *Reader) evaluateText(
	ctx context.Context, text string, steps Steps, lookbackDelta time.Duration,
) (_ parser.Value, _ annotations.Annotations, startMillis int64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, MaxDuration)
	defer cancel()
	e := r.newEvaluation(lookbackDelta)
	preparedQuery, statement, err := e.prepareQuery(ctx, &e.queryable, text, steps)
	if startMillis = noSampleMillis; err != nil {
		return nil, nil, startMillis, model.Errorf(model.CodeInvalidArgument, "invalid parameter \"query\": %v", err)
	}
	r.namedLabels, r.counterSelectors = listNamedLabels(statement.Expr), findCounterSelectors(statement.Expr)
	if len(parser.ExtractSelectors(statement.Expr)) > 0 {
		startMillis, _ = promql.FindMinMaxTime(statement) // Before the statement is rewritten.
	}
	value, err := e.finishQuery(ctx, preparedQuery, statement, steps)
	return value, e.annotations, startMillis, err
}

// finishQuery rewrites and executes a prepared query in a CPU slot.
func (e *evaluation) finishQuery(
	ctx context.Context, preparedQuery promql.Query, statement *parser.EvalStmt, steps Steps,
) (value parser.Value, err error) {
	e.reader.builtLabelBytes = estimateBuiltLabelBytes(statement.Expr)
	err = admission.Run(ctx, func(ctx context.Context) (err error) {
		value, err = e.computeValue(ctx, preparedQuery, statement, steps)
		return err
	})
	return value, err
}

func (e *evaluation) computeValue(
	ctx context.Context, preparedQuery promql.Query, statement *parser.EvalStmt, steps Steps,
) (parser.Value, error) {
	hasOrder := hasSpecifiedOrder(statement.Expr)
	if err := e.rewrite(ctx, &statement.Expr, steps); err != nil {
		return nil, classifyError(ctx, err)
	}
	if matrix, isEvaluated := e.results[statement.Expr]; isEvaluated && steps.Interval > 0 {
		return promql.Matrix(sortInParallel(ctx, e.reader.engine, matrix, compareSeries)), nil
	}
	result := runQuery(ctx, &e.queryable, preparedQuery)
	if result.Err != nil {
		return nil, classifyError(ctx, result.Err)
	}
	if vector, isVector := result.Value.(promql.Vector); isVector && !hasOrder {
		slices.SortFunc(vector, func(a, b promql.Sample) int { return labels.Compare(a.Metric, b.Metric) })
	}
	e.annotations.Merge(result.Warnings)
	return result.Value, nil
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

func (e *evaluation) prepareQuery(
	ctx context.Context, source *queryable, text string, steps Steps,
) (promql.Query, *parser.EvalStmt, error) {
	var preparedQuery promql.Query
	var err error
	engine, options := e.reader.engine.promql, promql.NewPrometheusQueryOpts(false, e.lookbackDelta, nil)
	if steps.Interval == 0 {
		preparedQuery, err = engine.NewInstantQuery(ctx, source, options, text, time.UnixMilli(steps.Start))
	} else {
		preparedQuery, err = engine.NewRangeQuery(ctx, source, options, text, time.UnixMilli(steps.Start),
			time.UnixMilli(steps.End),
			time.Duration(steps.Interval)*time.Millisecond)
	}
	if err != nil {
		return nil, nil, err
	}
	e.reader.mutex.Lock()
	defer e.reader.mutex.Unlock()
	e.reader.queries = append(e.reader.queries, preparedQuery)
	return preparedQuery, preparedQuery.Statement().(*parser.EvalStmt), nil
}

// execute evaluates an expression of type vector. The result is sorted by labels.
func (e *evaluation) execute(
	ctx context.Context, source *queryable, expression parser.Expr, steps Steps,
) *promql.Result {
	steps.Interval = max(steps.Interval, 1)
	preparedQuery, statement, err := e.prepareQuery(ctx, source, "0", steps)
	if err != nil {
		return &promql.Result{Err: err}
	}
	statement.Expr = expression
	return runQuery(ctx, source, preparedQuery)
}

// rewrite replaces subexpressions of *expression, which the engine will evaluate at steps, from the leaves upward.
func (e *evaluation) rewrite(ctx context.Context, expression *parser.Expr, steps Steps) error {
	// Even a number has a point at each step, in a slice that is copied as it grows.
	if err := e.reader.reserveBytes(2 * int(steps.count()) * enginePointBytes); err != nil {
		return storageError{err}
	}
	var children []*parser.Expr
	var orderedInput *parser.Expr // The child whose order can affect the result.
	switch node := (*expression).(type) {
	case *parser.AggregateExpr:
		if matrix, err := e.streamAggregation(ctx, node, steps); !errors.Is(err, errUnsupported) {
			e.replaceWithMatrix(expression, steps, matrix)
			return err
		}
		children = append(children, &node.Expr)
		if node.Param != nil {
			children = append(children, &node.Param)
		}
		if node.Op != parser.COUNT && node.Op != parser.GROUP {
			orderedInput = &node.Expr
		}
	case *parser.Call:
		if matrix, err := e.streamFunction(ctx, node, steps); !errors.Is(err, errUnsupported) {
			e.replaceWithMatrix(expression, steps, matrix)
			return err
		}
		if selector := findPartitionableSelector(node); selector != nil {
			return e.evaluateInPartitions(ctx, expression, selector, steps)
		}
		for index := range node.Args {
			children = append(children, &node.Args[index])
		}
		if node.Func.Name == "info" {
			children = nil
			if err := e.rewriteInfoArgument(ctx, &node.Args[0], steps); err != nil {
				return err
			}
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
		return e.rewriteSubquery(ctx, node, steps)
	}
	for _, child := range children {
		if err := e.rewrite(ctx, child, steps); err != nil {
			return err
		}
	}
	e.finishCall(ctx, expression, steps)
	switch {
	case steps.Start == steps.End && hasMapOrderInOneStep(*expression):
		return e.materialize(ctx, expression, steps)
	case steps.Start != steps.End && orderedInput != nil && !hasStableOrder(*orderedInput):
		return e.materialize(ctx, orderedInput, steps)
	default:
		return nil
	}
}

// rewriteSubquery is rewrite for the expression inside subquery.
func (e *evaluation) rewriteSubquery(ctx context.Context, subquery *parser.SubqueryExpr, outer Steps) error {
	steps := getSubquerySteps(subquery, outer)
	if steps.Start > steps.End {
		return nil
	}
	err := e.rewrite(ctx, &subquery.Expr, steps)
	if err == nil && steps.Start == outer.Start && (subquery.OriginalOffset != 0 || subquery.Timestamp != nil) {
		// The engine would shift each @ inside by the subquery's own modifiers.
		err = e.materialize(ctx, &subquery.Expr, steps)
	}
	return err
}

// finishCall rewrites *expression, if it is a call, after its arguments.
func (e *evaluation) finishCall(ctx context.Context, expression *parser.Expr, steps Steps) {
	call, isCall := (*expression).(*parser.Call)
	switch {
	case !isCall:
	case call.Func.Name == "histogram_quantile":
		if matrix, err := e.computeHistogramQuantile(ctx, call, steps); err == nil {
			e.replaceWithMatrix(expression, steps, matrix)
		}
	case call.Func.Name == "start_timestamp":
		// The function has a result only for a bare selector.
		if _, isEvaluated := e.results[call.Args[0]]; isEvaluated {
			call.Args[0] = &parser.ParenExpr{Expr: call.Args[0], PosRange: call.Args[0].PositionRange()}
		}
	}
}

// getSubquerySteps returns the steps of the expression inside subquery.
func getSubquerySteps(subquery *parser.SubqueryExpr, outer Steps) Steps {
	start, end := outer.Start, outer.getLastTime()
	if subquery.Timestamp != nil {
		start, end = *subquery.Timestamp, *subquery.Timestamp
	}
	interval := subquery.Step.Milliseconds()
	if interval == 0 {
		interval = defaultSubqueryStep.Milliseconds()
	}
	offset := subquery.OriginalOffset.Milliseconds()
	return Steps{Start: model.FloorTime(start-offset-subquery.Range.Milliseconds(), interval) + interval,
		End: end - offset, Interval: interval}
}
