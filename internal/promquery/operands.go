package promquery

import (
	"context"
	"math"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"
)

// divisorFunction names replaceZerosWithNaN in the engine. The parser does not know it.
const divisorFunction = "__divisor__"

func replaceZerosWithNaN(
	vectors []promql.Vector, _ promql.Matrix, _ parser.Expressions, helper *promql.EvalNodeHelper,
) (promql.Vector, annotations.Annotations) {
	for _, element := range vectors[0] {
		if element.F == 0 {
			element.F = math.NaN()
		}
		helper.Out = append(helper.Out, element)
	}
	return helper.Out, nil
}

// EvaluateOver is Evaluate for a valid expression whose selectors are names of operands instead of stored metrics.
// The series of an operand are sorted by labels, and their points are at steps. As in Loki, a division by zero
// gives NaN.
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
	parser.Inspect(statement.Expr, func(node parser.Node, _ []parser.Node) error {
		if division, isBinary := node.(*parser.BinaryExpr); isBinary && division.Op == parser.DIV {
			types := []parser.ValueType{division.RHS.Type()}
			division.RHS = &parser.Call{
				Func: &parser.Function{Name: divisorFunction, ArgTypes: types, ReturnType: types[0]},
				Args: parser.Expressions{division.RHS}, PosRange: division.RHS.PositionRange(),
			}
		}
		return nil
	})
	return e.finishQuery(ctx, preparedQuery, statement, steps)
}
