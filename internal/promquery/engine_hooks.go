package promquery

import (
	"context"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"
	"github.com/prometheus/prometheus/util/stats"
	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/trace"
	"go.opentelemetry.io/otel/trace/noop"

	"github.com/epochstore/epochstore/internal/admission"
)

// Prometheus's engine has no option to yield, and checks for cancellation only once per series in a function of a
// range. Its two process-wide extension points, the tracer and the table of functions, supply both. Neither hook
// affects a query that runQuery has not started.
func init() {
	otel.SetTracerProvider(yieldingTracerProvider{})
	for name, function := range promql.FunctionCalls {
		if signature := parser.Functions[name]; function != nil && signature != nil &&
			slices.Contains(signature.ArgTypes, parser.ValueTypeMatrix) {
			promql.FunctionCalls[name] = withYield(name, withDeltas(name, function))
		}
	}
	promql.FunctionCalls[divisorFunction] = replaceZerosWithNaN
}

// runQuery executes a prepared query of source, which yields and ends with ctx.
func runQuery(ctx context.Context, source *queryable, preparedQuery promql.Query) *promql.Result {
	var calls []*parser.Expr
	source.ctx, source.selectors = ctx, indexSelectors(preparedQuery)
	parser.Inspect(preparedQuery.Statement().(*parser.EvalStmt).Expr, func(node parser.Node, _ []parser.Node) error {
		if call, isCall := node.(*parser.Call); isCall && len(call.Args) > 0 {
			calls = append(calls, &call.Args[0])
			callContexts.Store(&call.Args[0], ctx)
		}
		return nil
	})
	defer func() {
		for _, key := range calls {
			callContexts.Delete(key)
		}
	}()
	return preparedQuery.Exec(context.WithValue(ctx, queryContextKey{}, ctx))
}

// queryContextKey has the context of runQuery, without the timeout that the engine adds.
type queryContextKey struct{}

type yieldingTracerProvider struct{ noop.TracerProvider }

func (yieldingTracerProvider) Tracer(string, ...trace.TracerOption) trace.Tracer {
	return yieldingTracer{}
}

// yieldingTracer records nothing. It gives the evaluator of a query a yieldingContext.
type yieldingTracer struct{ noop.Tracer }

func (t yieldingTracer) Start(
	ctx context.Context, name string, options ...trace.SpanStartOption,
) (context.Context, trace.Span) {
	if name == stats.InnerEvalTime.SpanOperation() {
		if queryContext, exists := ctx.Value(queryContextKey{}).(context.Context); exists {
			ctx = &yieldingContext{ctx, queryContext}
		}
	}
	return t.Tracer.Start(ctx, name, options...)
}

// yieldingContext yields wherever the engine checks for cancellation, such as at each step of a binary operator.
type yieldingContext struct {
	context.Context
	queryContext context.Context
}

func (c *yieldingContext) Err() error {
	if err := admission.Yield(c.queryContext); err != nil {
		return err
	}
	return c.Context.Err()
}

// callContexts has the context of each call of a running query, by the address of its first argument.
var callContexts sync.Map

// minYieldingWindowSize is the number of floats in a window from which each step yields.
const minYieldingWindowSize = 256

// withYield returns a function of a range that yields before a large window.
func withYield(name string, function promql.FunctionCall) promql.FunctionCall {
	return func(
		vectors []promql.Vector, window promql.Matrix, arguments parser.Expressions, helper *promql.EvalNodeHelper,
	) (promql.Vector, annotations.Annotations) {
		if len(window) > 0 && (len(window[0].Floats) >= minYieldingWindowSize || len(window[0].Histograms) > 0) {
			if ctx, isRunning := callContexts.Load(&arguments[0]); isRunning {
				yieldInEngine(ctx.(context.Context))
				if result, isEvaluated := evaluateLongWindow(ctx.(context.Context), name, vectors, window[0]); isEvaluated {
					return append(helper.Out, promql.Sample{F: result}), nil
				}
			}
		}
		return function(vectors, window, arguments, helper)
	}
}

// yieldInEngine is admission.Yield for code that Prometheus's engine calls. The engine returns its panic as an error.
func yieldInEngine(ctx context.Context) {
	if err := admission.Yield(ctx); err != nil {
		panic(storageError{err})
	}
}
