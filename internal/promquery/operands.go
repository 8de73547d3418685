package promquery

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
)

// EvaluateOver is Evaluate for a valid expression whose selectors are names of operands instead of stored metrics.
// The series of an operand are sorted by labels, and their points are at steps.
func (r *Reader) EvaluateOver(ctx context.Context, text string, steps Steps, operands map[string]promql.Matrix) (parser.Value, error) {
	e := &evaluation{queryable: queryable{reader: r, loaded: map[*labels.Matcher][]storage.Series{}}, lookbackDelta: defaultLookbackDelta}
	prepared, statement, err := e.prepareQuery(ctx, &e.queryable, text, steps)
	if err != nil {
		return nil, ExecutionError{err}
	}
	for _, matchers := range parser.ExtractSelectors(statement.Expr) {
		operand := operands[findRequiredValue(matchers, nameLabel)]
		series := make([]storage.Series, len(operand))
		for index := range operand {
			series[index] = &evaluatedSeries{&operand[index], max(steps.Interval, 1)}
		}
		e.loaded[matchers[0]] = series
	}
	hasOrder := hasSpecifiedOrder(statement.Expr)
	result := &promql.Result{Err: e.rewrite(ctx, &statement.Expr, steps)}
	if result.Err == nil {
		result = prepared.Exec(ctx)
	}
	if result.Err != nil {
		return nil, classifyError(ctx, result.Err)
	}
	if vector, isVector := result.Value.(promql.Vector); isVector && !hasOrder {
		slices.SortFunc(vector, func(a, b promql.Sample) int { return labels.Compare(a.Metric, b.Metric) })
	}
	return result.Value, nil
}
