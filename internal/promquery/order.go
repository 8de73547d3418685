package promquery

import (
	"strings"

	"github.com/prometheus/prometheus/promql/parser"
)

func isSortFunction(call *parser.Call) bool { return strings.HasPrefix(call.Func.Name, "sort") }

func isSelectingAggregation(node *parser.AggregateExpr) bool {
	return node.Op == parser.TOPK || node.Op == parser.BOTTOMK || node.Op == parser.LIMITK ||
		node.Op == parser.LIMIT_RATIO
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
		return node.Op != parser.COUNT_VALUES && (steps.Interval == 0 || !isSelectingAggregation(node)) &&
			hasStableOrder(node.Expr, steps)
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
		return node.Op == parser.TOPK || node.Op == parser.BOTTOMK ||
			(node.Op == parser.LIMITK && hasSpecifiedOrder(node.Expr))
	case *parser.BinaryExpr:
		if node.LHS.Type() == parser.ValueTypeScalar ||
			(node.VectorMatching != nil && node.VectorMatching.Card == parser.CardOneToMany) {
			return hasSpecifiedOrder(node.RHS)
		}
		return hasSpecifiedOrder(node.LHS) && (node.Op != parser.LOR || hasSpecifiedOrder(node.RHS))
	case *parser.Call:
		return isSortFunction(node) ||
			(len(node.Args) > 0 && !strings.HasPrefix(node.Func.Name, "histogram_") && node.Func.Name != "info" &&
				hasSpecifiedOrder(node.Args[0]))
	default:
		return false
	}
}
