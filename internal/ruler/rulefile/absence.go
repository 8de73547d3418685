package rulefile

import (
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql/parser"
)

// lossEffect is how the result of an operation can change if its selector lacks a part of its range.
type lossEffect struct {
	canVanish, canAppear bool // Of an element.
	canFall              bool // Of a value.
}

// cumulativeFunctions fall when their range has fewer records. The others estimate the same value from those.
var cumulativeFunctions = []string{
	"count_over_time", "sum_over_time", "max_over_time", "bytes_over_time", "bytes_rate", "rate", "increase", "changes", "resets",
}

func (e lossEffect) applyFunction(name string) lossEffect {
	if name == "absent" || name == "absent_over_time" {
		return lossEffect{canVanish: e.canAppear, canAppear: e.canVanish}
	}
	e.canFall = e.canFall || slices.Contains(cumulativeFunctions, name)
	return e
}

func (e lossEffect) applyOperator(binary *parser.BinaryExpr, isLeft bool) lossEffect {
	switch operator := binary.Op; {
	case operator == parser.LUNLESS && !isLeft:
		return lossEffect{canVanish: e.canAppear, canAppear: e.canVanish}
	case operator == parser.LOR: // An element that appears can be from the other side, which must not wait.
		return lossEffect{canVanish: e.canVanish, canFall: e.canFall || e.canVanish && isLeft}
	case operator.IsComparisonOperator() && !binary.ReturnBool:
		isBelow, isAbove := operator == parser.LSS || operator == parser.LTE, operator == parser.GTR || operator == parser.GTE
		e.canAppear = e.canAppear || e.canFall && (operator == parser.EQLC || isLeft && isBelow || !isLeft && isAbove)
	case operator == parser.DIV && binary.RHS.Type() != parser.ValueTypeScalar, findSlopeOfSide(binary, isLeft) <= 0:
		e.canFall = false // A ratio estimates the same value.
	}
	return e
}

// detectsAbsence returns Selector.DetectsAbsence for the selector node. logFunction is that which a node of LogQL
// stands for, or "".
func detectsAbsence(logFunction string, node parser.Node, ancestors []parser.Node) bool {
	effect := lossEffect{canVanish: true}.applyFunction(logFunction)
	for _, parent := range slices.Backward(ancestors) {
		switch typed := parent.(type) {
		case *parser.Call:
			effect = effect.applyFunction(typed.Func.Name)
		case *parser.AggregateExpr:
			effect.canFall = effect.canFall || effect.canVanish && (typed.Op == parser.COUNT || typed.Op == parser.SUM)
		case *parser.BinaryExpr:
			effect = effect.applyOperator(typed, node == typed.LHS)
		}
		node = parent
	}
	return effect.canAppear
}

// sumOffsets returns Selector.Offset.
func sumOffsets(selector *parser.VectorSelector, ancestors []parser.Node) time.Duration {
	total := selector.OriginalOffset
	for _, node := range ancestors {
		if subquery, isSubquery := node.(*parser.SubqueryExpr); isSubquery {
			total += subquery.OriginalOffset
		}
	}
	return total
}
