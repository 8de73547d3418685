package rulefile

import (
	"slices"

	"github.com/prometheus/prometheus/promql/parser"
)

// OriginLabels is a set of the labels that tell who has sent a series.
type OriginLabels uint8

// AllOriginLabels has each of originLabelNames.
const AllOriginLabels OriginLabels = 1<<len(originLabelNames) - 1

var originLabelNames = [...]string{"job", "instance", "service_name"}

func newOriginLabels(names ...string) (result OriginLabels) {
	for index, name := range originLabelNames {
		if slices.Contains(names, name) {
			result |= 1 << index
		}
	}
	return result
}

// Contains reports whether l has the label name.
func (l OriginLabels) Contains(name string) bool { return l&newOriginLabels(name) != 0 }

// GetFixedLabels returns the labels that r sets itself.
func (r *Rule) GetFixedLabels() (result OriginLabels) {
	for name := range r.Labels {
		result |= newOriginLabels(name)
	}
	return result
}

// findKeptLabels returns Selector.KeptLabels for the selector node.
func findKeptLabels(node parser.Node, ancestors []parser.Node) OriginLabels {
	kept := AllOriginLabels
	for _, parent := range slices.Backward(ancestors) {
		kept, node = kept&findKeptLabelsOfOperand(parent, node), parent
	}
	return kept
}

func findKeptLabelsOfOperand(parent, operand parser.Node) OriginLabels {
	selectLabels := func(names []string, isIncluded bool) OriginLabels {
		if isIncluded {
			return newOriginLabels(names...)
		}
		return AllOriginLabels &^ newOriginLabels(names...)
	}
	if expression, isExpression := parent.(parser.Expr); isExpression && expression.Type() == parser.ValueTypeScalar {
		return 0
	}
	switch typed := parent.(type) {
	case *parser.AggregateExpr:
		return selectLabels(typed.Grouping, !typed.Without) &^ newOriginLabels(listStrings(typed.Param)...)
	case *parser.Call:
		switch typed.Func.Name {
		case "absent", "absent_over_time", "info":
			return 0
		case "label_replace", "label_join", "histogram_quantiles":
			return AllOriginLabels &^ newOriginLabels(listStrings(typed.Args[1])...)
		}
	case *parser.BinaryExpr:
		matching := typed.VectorMatching
		if matching == nil {
			break
		}
		// These operands give each element its labels, and are matched with any series of the other one.
		if operand == typed.LHS && (matching.Card == parser.CardManyToOne || typed.Op == parser.LAND || typed.Op == parser.LUNLESS) ||
			operand == typed.RHS && matching.Card == parser.CardOneToMany {
			return selectLabels(matching.Include, false)
		}
		return selectLabels(matching.MatchingLabels, matching.On)
	}
	return AllOriginLabels
}

// listStrings returns the string literals in expression, which can be nil.
func listStrings(expression parser.Expr) (values []string) {
	if expression != nil {
		parser.Inspect(expression, func(node parser.Node, _ []parser.Node) error {
			if literal, isString := node.(*parser.StringLiteral); isString {
				values = append(values, literal.Val)
			}
			return nil
		})
	}
	return values
}
