package rulefile

import (
	"cmp"
	"regexp"
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/epochstore/epochstore/internal/logql/syntax"
)

// rangeFunction describes how the result of a range function changes when its range gains records. It never vanishes.
type rangeFunction struct {
	keepsValue    bool // It does not fall.
	keepsPositive bool // A positive one stays positive.
	isNonNegative bool
}

var (
	countingFunction = rangeFunction{keepsValue: true, keepsPositive: true, isNonNegative: true}
	rateFunction     = rangeFunction{keepsPositive: true, isNonNegative: true} // Its extrapolation can shrink.

	rangeFunctions = map[string]rangeFunction{
		"count_over_time": countingFunction, "present_over_time": countingFunction, "changes": countingFunction,
		"resets": countingFunction, "bytes_over_time": countingFunction, "bytes_rate": countingFunction,
		"rate": rateFunction, "increase": rateFunction, "max_over_time": {keepsValue: true, keepsPositive: true},
	}

	reversedOperators = map[parser.ItemType]parser.ItemType{
		parser.GTR: parser.LSS, parser.GTE: parser.LTE, parser.LSS: parser.GTR, parser.LTE: parser.GTE,
	}
	// zeroTestOperators has the equivalent comparisons of a non-negative value with zero.
	zeroTestOperators = map[parser.ItemType]parser.ItemType{parser.EQLC: parser.LTE, parser.NEQ: parser.GTR}

	// variableLabelPattern matches a template whose text can depend on more than the labels of its series.
	variableLabelPattern = regexp.MustCompile(`(?s)\{.*(\$value|\.Value|[{(|=\s](query|now))\b`)
)

// FindMonotonicity returns 1 if further records can only add alerts to the alerting rule, -1 if they can only remove
// alerts, and otherwise 0. Unless it is 0, every selector is a range that ends at the time of the evaluation.
func FindMonotonicity(rule *Rule, promQL parser.Parser) Direction {
	for _, text := range rule.Labels {
		if variableLabelPattern.MatchString(text) {
			return 0
		}
	}
	text, analysis := rule.Expr, monotonicityAnalysis{}
	if rule.LogQuery != nil {
		text, analysis.logRanges = rule.LogQuery.PromQL, rule.LogQuery.Ranges
	}
	expression, _ := promQL.ParseExpr(text)
	return analysis.findDirection(expression)
}

type monotonicityAnalysis struct {
	logRanges map[string]*syntax.RangeAggregation // Nil for PromQL.
}

func removeParentheses(expression parser.Expr) parser.Expr {
	if enclosing, isEnclosed := expression.(*parser.ParenExpr); isEnclosed {
		return removeParentheses(enclosing.Expr)
	}
	return expression
}

// getRangeFunctionName returns "" unless expression is a function of a plain range that ends at the evaluation time.
func (a monotonicityAnalysis) getRangeFunctionName(expression parser.Expr) string {
	switch typed := expression.(type) {
	case *parser.VectorSelector:
		aggregation := a.logRanges[typed.Name]
		if aggregation == nil || aggregation.Offset != 0 {
			return ""
		} else if aggregation.Function != "rate" {
			return aggregation.Function
		}
		if !slices.ContainsFunc(aggregation.Log.Stages, func(stage syntax.Stage) bool {
			_, isUnwrap := stage.(*syntax.Unwrap)
			return isUnwrap
		}) {
			return "count_over_time" // Divided by a constant.
		}
	case *parser.Call:
		if len(typed.Args) != 1 {
			return ""
		}
		if matrix, isMatrix := typed.Args[0].(*parser.MatrixSelector); isMatrix {
			selector := matrix.VectorSelector.(*parser.VectorSelector)
			if selector.OriginalOffset == 0 && selector.OriginalOffsetExpr == nil && selector.Timestamp == nil &&
				selector.StartOrEnd == 0 && !selector.Anchored && !selector.Smoothed {
				return typed.Func.Name
			}
		}
	}
	return ""
}

// findDirection returns the direction in which further records change the set of the series of expression.
func (a monotonicityAnalysis) findDirection(expression parser.Expr) Direction {
	expression = removeParentheses(expression)
	if name := a.getRangeFunctionName(expression); name == "absent_over_time" {
		return -1
	} else if name != "" {
		return 1
	}
	switch typed := expression.(type) {
	case *parser.AggregateExpr:
		if typed.Param == nil {
			return a.findDirection(typed.Expr)
		}
	case *parser.Call:
		if typed.Func.Name == "absent" {
			return -a.findDirection(typed.Args[0])
		}
	case *parser.BinaryExpr:
		if !typed.Op.IsSetOperator() {
			return a.findComparisonDirection(typed)
		}
		left, right := a.findDirection(typed.LHS), a.findDirection(typed.RHS)
		if typed.Op == parser.LUNLESS {
			right = -right
		}
		// With a matching clause, a new series on the left of "or" can replace one with other labels.
		if matching := typed.VectorMatching; left == right && (typed.Op != parser.LOR || !matching.On && len(matching.MatchingLabels) == 0) {
			return left
		}
	}
	return 0
}

func (a monotonicityAnalysis) findComparisonDirection(comparison *parser.BinaryExpr) Direction {
	operand, constant, operator := removeParentheses(comparison.LHS), removeParentheses(comparison.RHS), comparison.Op
	if _, isReversed := operand.(*parser.NumberLiteral); isReversed {
		operand, constant, operator = constant, operand, cmp.Or(reversedOperators[operator], operator)
	}
	limit, isLiteral := constant.(*parser.NumberLiteral)
	if !isLiteral || !comparison.Op.IsComparisonOperator() || comparison.ReturnBool {
		return 0
	}
	if call, isCall := operand.(*parser.Call); a.getRangeFunctionName(operand) == "absent_over_time" || isCall && call.Func.Name == "absent" {
		return a.findDirection(operand) // Its value is constant.
	}
	total := findTotalWithZeroDefault(operand)
	if total != nil {
		operand = total
	}
	function := a.describeValues(operand)
	if limit.Val == 0 && function.isNonNegative {
		operator = cmp.Or(zeroTestOperators[operator], operator)
	}
	isSignTest := limit.Val == 0 && (operator == parser.GTR || operator == parser.LTE)
	switch {
	case !function.keepsValue && (!isSignTest || !function.keepsPositive):
		return 0
	case operator == parser.GTR || operator == parser.GTE:
		return 1
	case total != nil && (operator == parser.LSS || operator == parser.LTE): // Without a default, a record can add a low series.
		return -1
	default:
		return 0
	}
}

// findTotalWithZeroDefault returns the left side of an expression of the form sum(...) or vector(0), or nil.
func findTotalWithZeroDefault(expression parser.Expr) parser.Expr {
	union, isBinary := expression.(*parser.BinaryExpr)
	if !isBinary || union.Op != parser.LOR || removeParentheses(union.RHS).String() != "vector(0)" {
		return nil
	}
	total, isAggregation := removeParentheses(union.LHS).(*parser.AggregateExpr)
	if !isAggregation || total.Op != parser.SUM || total.Without || len(total.Grouping) > 0 {
		return nil
	}
	return total
}

// describeValues returns what holds for the values of expression. That is the zero value if nothing is known.
func (a monotonicityAnalysis) describeValues(expression parser.Expr) rangeFunction {
	expression = removeParentheses(expression)
	aggregation, isAggregation := expression.(*parser.AggregateExpr)
	if !isAggregation {
		return rangeFunctions[a.getRangeFunctionName(expression)]
	}
	if aggregation.Op == parser.COUNT && a.findDirection(aggregation.Expr) > 0 {
		return countingFunction
	}
	if inner := a.describeValues(aggregation.Expr); aggregation.Op == parser.MAX || aggregation.Op == parser.SUM && inner.isNonNegative {
		return inner
	}
	return rangeFunction{}
}
