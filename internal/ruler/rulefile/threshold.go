package rulefile

import (
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/epochstore/epochstore/internal/logql/syntax"
)

// Direction is the sign of a change, or zero if that is unknown.
type Direction int

// Threshold is a condition that compares a measurement with a constant.
type Threshold struct {
	Measurement *Rule
	Limit       string    // A PromQL scalar without selectors.
	Direction   Direction // In which Measurement crosses Limit when the condition becomes true.
	IsInclusive bool      // The condition is true at Limit.
}

// FindThreshold returns the first comparison of rule with a constant, or nil if its result is not filtered by one.
func FindThreshold(rule *Rule, promQL parser.Parser) *Threshold {
	text := rule.Expr
	if rule.LogQuery != nil {
		text = rule.LogQuery.PromQL
	}
	expression, _ := promQL.ParseExpr(text)
	for {
		switch typed := expression.(type) {
		case *parser.ParenExpr:
			expression = typed.Expr
		case *parser.BinaryExpr:
			if !typed.Op.IsSetOperator() {
				return newThreshold(rule, typed, promQL)
			}
			expression = typed.LHS
		default:
			return nil
		}
	}
}

func newThreshold(rule *Rule, comparison *parser.BinaryExpr, promQL parser.Parser) *Threshold {
	isConstant := func(side parser.Expr) bool {
		return side.Type() == parser.ValueTypeScalar && len(parser.ExtractSelectors(side)) == 0
	}
	measured, limit := comparison.LHS, comparison.RHS
	direction := map[parser.ItemType]Direction{parser.GTR: 1, parser.GTE: 1, parser.LSS: -1, parser.LTE: -1}[comparison.Op]
	if isConstant(measured) {
		measured, limit, direction = limit, measured, -direction
	}
	if direction == 0 || comparison.ReturnBool || !isConstant(limit) {
		return nil
	}
	measurement := &Rule{}
	var err error
	if measurement.Expr = measured.String(); rule.LogQuery == nil {
		measurement.Expression, err = parsePromQL(measurement.Expr, promQL)
	} else {
		query := &syntax.Query{PromQL: measurement.Expr, Ranges: rule.LogQuery.Ranges}
		measurement.Expression, err = describeLogQuery(query, rule.CreatesLabels, promQL)
	}
	if err != nil {
		return nil
	}
	return &Threshold{measurement, limit.String(), direction, comparison.Op == parser.GTE || comparison.Op == parser.LTE}
}

// increasingFunctions do not fall when the values of their series rise.
var increasingFunctions = []string{
	"rate", "irate", "increase", "delta", "deriv", "predict_linear", "avg_over_time", "sum_over_time", "min_over_time", "max_over_time",
	"last_over_time", "quantile_over_time", "histogram_quantile", "histogram_avg", "clamp", "clamp_min", "clamp_max", "round", "ceil", "floor",
	"label_replace", "label_join",
}

// findSlope returns Selector.Slope for the selector node. It assumes that all values but literals are positive.
func findSlope(node parser.Node, ancestors []parser.Node) Direction {
	slope := Direction(1)
	for _, parent := range slices.Backward(ancestors) {
		slope, node = slope*findSlopeOfOperand(parent, node), parent
	}
	return slope
}

func findSlopeOfOperand(parent, operand parser.Node) Direction {
	isIncreasing := true
	switch typed := parent.(type) {
	case *parser.UnaryExpr:
		if typed.Op == parser.SUB {
			return -1
		}
	case *parser.AggregateExpr:
		isIncreasing = slices.Contains([]parser.ItemType{parser.SUM, parser.AVG, parser.MIN, parser.MAX, parser.QUANTILE, parser.TOPK}, typed.Op)
	case *parser.Call:
		isIncreasing = slices.Contains(increasingFunctions, typed.Func.Name)
	case *parser.BinaryExpr:
		return findSlopeOfSide(typed, operand == typed.LHS)
	}
	if isIncreasing {
		return 1
	}
	return 0
}

func findSlopeOfSide(binary *parser.BinaryExpr, isLeft bool) Direction {
	hasNegativeLiteral := slices.ContainsFunc([]parser.Expr{binary.LHS, binary.RHS}, func(side parser.Expr) bool {
		literal, isLiteral := side.(*parser.NumberLiteral)
		return isLiteral && literal.Val < 0
	})
	switch operator := binary.Op; {
	case hasNegativeLiteral || binary.ReturnBool || operator == parser.MOD || operator == parser.POW || operator == parser.ATAN2:
		return 0
	case isLeft || operator == parser.ADD || operator == parser.MUL || operator == parser.LOR:
		return 1
	case operator == parser.SUB || operator == parser.DIV:
		return -1
	default:
		return 0
	}
}
