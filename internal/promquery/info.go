package promquery

import (
	"context"
	"time"

	"github.com/prometheus/prometheus/promql/parser"
)

// referenceTime is the time at which an expression reads its samples.
type referenceTime struct {
	isFixed bool
	millis  int64 // In Unix time if isFixed, and otherwise relative to the step.
}

// addModifiers returns the reference time outside a selector or a subquery.
func (r referenceTime) addModifiers(timestamp *int64, offset time.Duration) referenceTime {
	switch {
	case r.isFixed:
		return r
	case timestamp != nil:
		return referenceTime{true, *timestamp + r.millis - offset.Milliseconds()}
	default:
		return referenceTime{false, r.millis - offset.Milliseconds()}
	}
}

// findReferenceTime returns the time at which info() reads the info metrics for expression, as the engine's
// infoSelectTimestampAndOffset does: that of its selectors if all its vectors have the same, and otherwise the step.
func findReferenceTime(expression parser.Expr) (reference referenceTime, isUniform bool) {
	switch node := expression.(type) {
	case *parser.VectorSelector:
		return reference.addModifiers(node.Timestamp, node.OriginalOffset), true
	case *parser.SubqueryExpr:
		if reference, isUniform = findReferenceTime(node.Expr); !isUniform {
			return reference, false
		}
		return reference.addModifiers(node.Timestamp, node.OriginalOffset), true
	case *parser.Call:
		if node.Func.Name == "info" {
			return findReferenceTime(node.Args[0])
		}
	}
	for child := range parser.ChildrenIter(expression) {
		operand := child.(parser.Expr)
		if operand.Type() != parser.ValueTypeVector && operand.Type() != parser.ValueTypeMatrix {
			continue
		}
		next, hasReference := findReferenceTime(operand)
		if !hasReference || (isUniform && next != reference) {
			return referenceTime{}, false
		}
		reference, isUniform = next, true
	}
	return reference, isUniform
}

// rewriteInfoArgument replaces the first argument of info() with a selector of its result. That keeps the argument's
// reference time as its modifiers, which queryable.Select does not apply to a result.
func (e *evaluation) rewriteInfoArgument(ctx context.Context, argument *parser.Expr, steps Steps) error {
	if _, isSelector := (*argument).(*parser.VectorSelector); isSelector {
		return nil
	}
	reference, _ := findReferenceTime(*argument)
	if err := e.rewrite(ctx, argument, steps); err != nil {
		return err
	}
	if err := e.materialize(ctx, argument, steps); err != nil {
		return err
	}
	if selector := (*argument).(*parser.VectorSelector); reference.isFixed {
		selector.Timestamp = &reference.millis
	} else {
		selector.OriginalOffset = time.Duration(-reference.millis) * time.Millisecond
	}
	return nil
}
