package promquery

import (
	"context"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
)

// EvaluateOver is Evaluate for a valid expression whose selectors are names of operands instead of stored metrics.
// The series of an operand are sorted by labels, and their points are at steps.
func (r *Reader) EvaluateOver(
	ctx context.Context, text string, steps Steps, operands map[string]promql.Matrix,
) (parser.Value, error) {
	e := r.newEvaluation(0)
	preparedQuery, statement, err := e.prepareQuery(ctx, &e.queryable, text, steps)
	if err != nil {
		return nil, ExecutionError{err}
	}
	for _, matchers := range parser.ExtractSelectors(statement.Expr) {
		e.loaded[matchers[0]] = wrapMatrix(operands[findRequiredValue(matchers, nameLabel)], steps)
	}
	return e.finishQuery(ctx, preparedQuery, statement, steps)
}
