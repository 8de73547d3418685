package promquery

import (
	"slices"
	"strings"

	"github.com/prometheus/prometheus/promql/parser"
)

func isSortFunction(call *parser.Call) bool { return strings.HasPrefix(call.Func.Name, "sort") }

func isSelectingAggregation(node *parser.AggregateExpr) bool {
	return node.Op == parser.TOPK || node.Op == parser.BOTTOMK || node.Op == parser.LIMITK ||
		node.Op == parser.LIMIT_RATIO
}

// hasMapOrderInOneStep reports whether the engine returns the series of expression in map order even if it evaluates
// only one step. The order of every other operation then follows from that of its input.
func hasMapOrderInOneStep(expression parser.Expr) bool {
	switch node := expression.(type) {
	case *parser.AggregateExpr:
		return node.Op == parser.COUNT_VALUES
	case *parser.Call:
		// A range can come from a subquery, which has several steps.
		hasRange := slices.Contains(node.Func.ArgTypes, parser.ValueTypeMatrix)
		return hasRange || slices.Contains(
			[]string{"histogram_quantile", "histogram_quantiles", "histogram_fraction", "info"}, node.Func.Name)
	default:
		return false
	}
}

// hasStableOrder reports whether the engine returns the series of a rewritten expression in a reproducible order, if it
// evaluates several steps.
func hasStableOrder(expression parser.Expr) bool {
	switch node := expression.(type) {
	case *parser.VectorSelector, *parser.StepInvariantExpr:
		return true
	case *parser.ParenExpr:
		return hasStableOrder(node.Expr)
	case *parser.Call:
		return findPartitionableSelector(node) != nil
	case *parser.AggregateExpr:
		return node.Op != parser.COUNT_VALUES && !isSelectingAggregation(node) && hasStableOrder(node.Expr)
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
			(isSelectingAggregation(node) && hasSpecifiedOrder(node.Expr))
	case *parser.BinaryExpr:
		if node.LHS.Type() == parser.ValueTypeScalar ||
			(node.VectorMatching != nil && node.VectorMatching.Card == parser.CardOneToMany) {
			return hasSpecifiedOrder(node.RHS)
		}
		return hasSpecifiedOrder(node.LHS) || (node.Op == parser.LOR && hasSpecifiedOrder(node.RHS))
	case *parser.Call:
		return isSortFunction(node) ||
			(len(node.Args) > 0 && !hasMapOrderInOneStep(node) && hasSpecifiedOrder(node.Args[0]))
	default:
		return false
	}
}
