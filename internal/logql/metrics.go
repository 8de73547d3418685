package logql

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/logql/syntax"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/promquery"
)

// distributiveOperators has, for a range function, the vector aggregation that equals the function of all lines of a
// group.
var distributiveOperators = map[string]parser.ItemType{
	"count_over_time": parser.SUM, "bytes_over_time": parser.SUM, "sum_over_time": parser.SUM, "rate": parser.SUM,
	"bytes_rate":    parser.SUM,
	"min_over_time": parser.MIN, "max_over_time": parser.MAX,
}

// findGrouping returns the labels by which the nodes that hold the data can aggregate, given the enclosing expressions.
func findGrouping(aggregation *syntax.RangeAggregation, ancestors []parser.Node) *syntax.Grouping {
	if aggregation.Function == "absent_over_time" {
		return &syntax.Grouping{}
	}
	for _, ancestor := range slices.Backward(ancestors) {
		if _, isParenthesis := ancestor.(*parser.ParenExpr); isParenthesis {
			continue
		}
		outer, isAggregation := ancestor.(*parser.AggregateExpr)
		if isAggregation && aggregation.Grouping == nil && outer.Op == distributiveOperators[aggregation.Function] {
			return &syntax.Grouping{Names: outer.Grouping, IsWithout: outer.Without}
		}
		break
	}
	return aggregation.Grouping
}

// listOuterNames returns the labels that the enclosing expressions of a range aggregation read.
func listOuterNames(ancestors []parser.Node) (names []string) {
	const sourceArgumentIndex = 3 // Of label_replace.
	for _, ancestor := range ancestors {
		switch node := ancestor.(type) {
		case *parser.AggregateExpr:
			if !node.Without {
				names = append(names, node.Grouping...)
			}
		case *parser.BinaryExpr:
			if matching := node.VectorMatching; matching != nil {
				names = append(names, matching.Include...)
				if matching.On {
					names = append(names, matching.MatchingLabels...)
				}
			}
		case *parser.Call:
			if node.Func.Name == "label_replace" {
				parser.Inspect(node.Args[sourceArgumentIndex], func(argument parser.Node, _ []parser.Node) error {
					if literal, isLiteral := argument.(*parser.StringLiteral); isLiteral {
						names = append(names, literal.Val)
					}
					return nil
				})
			}
		}
	}
	return names
}

// invertPresence returns the result of absent_over_time, given the series of the steps that have lines.
func invertPresence(present promql.Matrix, matchers []*labels.Matcher, stepCount int) promql.Matrix {
	builder := labels.NewBuilder(labels.EmptyLabels())
	for _, matcher := range matchers {
		if matcher.Type == labels.MatchEqual {
			builder.Set(matcher.Name, matcher.Value)
		}
	}
	hasLines := make([]bool, stepCount)
	for _, series := range present {
		for _, point := range series.Floats {
			hasLines[point.T] = true
		}
	}
	absent := promql.Series{Metric: builder.Labels()}
	for step := range hasLines {
		if !hasLines[step] {
			absent.Floats = append(absent.Floats, promql.FPoint{T: int64(step), F: 1})
		}
	}
	return promql.Matrix{absent}
}

// CountEntries returns the number of entries of a log query in times, which is not empty.
func (e *Engine) CountEntries(
	ctx context.Context, snapshot catalog.Snapshot, logQuery string, times model.TimeRange,
) (entryCount int, err error) {
	length := time.Duration(min(uint64(times.End-times.Start), uint64(syntax.MaxRange)))
	aggregation, err := syntax.ParseRangeAggregation(
		fmt.Sprintf("count_over_time((%s\n) | drop %s [%s])", logQuery, labelError, length))
	if err != nil {
		return 0, err
	}
	matrix, err := e.evaluateRange(ctx, snapshot, aggregation, sampleTask{
		Steps: Steps{StartNanos: times.End - 1, IntervalNanos: 1, Count: 1}, Grouping: &syntax.Grouping{},
	})
	for _, series := range matrix {
		entryCount += int(series.Floats[0].F)
	}
	return entryCount, err
}

// Evaluate calls use with the value of a metric query, which is valid only during that call: a promql.Matrix, or if
// isInstant a promql.Vector or promql.Scalar. The time of a point is the index of its step.
func (e *Engine) Evaluate(
	ctx context.Context, snapshot catalog.Snapshot, parsedQuery *syntax.Query, steps Steps, isInstant bool,
	use func(parser.Value),
) error {
	expression, err := e.promQL.GetParser().ParseExpr(parsedQuery.PromQL)
	if err != nil {
		return model.Errorf(model.CodeInvalidArgument, "parse error in the query: %v", err)
	}
	if expression.Type() == parser.ValueTypeString {
		return model.Errorf(model.CodeInvalidArgument, "the query is a string, not a log query or a metric query")
	}
	operands := map[string]promql.Matrix{}
	parser.Inspect(expression, func(node parser.Node, ancestors []parser.Node) error {
		selector, isSelector := node.(*parser.VectorSelector)
		if !isSelector {
			return nil
		}
		aggregation := parsedQuery.Ranges[selector.Name]
		if aggregation == nil {
			err = model.Errorf(model.CodeInvalidArgument, "parse error in the query: %s is not an expression",
				selector.Name)
			return err
		}
		operands[selector.Name], err = e.evaluateRange(ctx, snapshot, aggregation,
			sampleTask{steps, findGrouping(aggregation, ancestors), listOuterNames(ancestors)})
		if aggregation.Function == "absent_over_time" {
			operands[selector.Name] = invertPresence(operands[selector.Name], aggregation.Log.Matchers, steps.Count)
		}
		return err
	})
	if err != nil {
		return err
	}
	reader, err := e.promQL.NewReader(ctx, snapshot)
	if err != nil {
		return err
	}
	defer reader.Close()
	indexes := promquery.Steps{End: int64(steps.Count - 1), Interval: 1}
	if isInstant {
		indexes.Interval = 0
	}
	value, err := reader.EvaluateOver(ctx, parsedQuery.PromQL, indexes, operands)
	if _, isExecutionError := errors.AsType[promquery.ExecutionError](err); isExecutionError {
		return model.Errorf(model.CodeInvalidArgument, "evaluate the query: %v", err)
	} else if err != nil {
		return err
	}
	use(value)
	return nil
}
