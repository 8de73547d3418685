package promquery

import (
	"context"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"
	"github.com/prometheus/prometheus/storage"

	"github.com/epochstore/epochstore/internal/wire"
)

// streamedAggregation adds the results of a seriesExpression to their groups, without keeping them.
type streamedAggregation struct {
	operator parser.ItemType
	without  bool
	names    []string // The sorted labels to keep, or with without to drop.
	reader   *Reader
}

// group is the state of one result series.
type group struct {
	labels labels.Labels
	cells  []cell // By step.
}

// cell is the state of a group at one step. A sum is value plus compensation, as in Prometheus's Kahan summation.
type cell struct{ value, compensation, count float64 }

const bytesPerCell = 24

// streamAggregation returns the result of node, sorted by labels.
func (e *evaluation) streamAggregation(ctx context.Context, node *parser.AggregateExpr, steps Steps) (promql.Matrix, error) {
	expression := e.matchSeriesExpression(node.Expr, steps)
	if expression == nil || !slices.Contains([]parser.ItemType{parser.SUM, parser.AVG, parser.MIN, parser.MAX, parser.COUNT, parser.GROUP}, node.Op) {
		return nil, errUnsupported
	}
	a := &streamedAggregation{operator: node.Op, without: node.Without, names: slices.Clone(node.Grouping), reader: e.reader}
	if a.without {
		a.names = append(a.names, metadataLabels...)
	} else if expression.call != nil {
		a.names = slices.DeleteFunc(a.names, schema.IsMetadataLabel)
	}
	slices.Sort(a.names)
	a.names = slices.Compact(a.names)
	partitions, err := streamSeries(ctx, e, expression, a.aggregatePartition)
	if err != nil {
		return nil, err
	}
	merged := partitions[0]
	for _, partition := range partitions[1:] {
		for key, added := range partition {
			if destination := merged[key]; destination != nil {
				a.mergeCells(destination.cells, added.cells)
			} else {
				merged[key] = added
			}
		}
	}
	matrix, results := make(promql.Matrix, 0, len(merged)), make([]float64, steps.count())
	for _, finished := range merged {
		if !a.computeResults(results, finished.cells) {
			return nil, errUnsupported
		}
		if points := buildPoints(results, steps); len(points) > 0 {
			matrix = append(matrix, promql.Series{Metric: finished.labels, Floats: points})
		}
	}
	slices.SortFunc(matrix, compareSeries)
	return matrix, nil
}

func (a *streamedAggregation) aggregatePartition(evaluator *seriesEvaluator, inputs []storage.Series) (map[string]*group, error) {
	groups, builder := map[string]*group{}, labels.NewScratchBuilder(len(a.names))
	var key []byte
	for _, element := range inputs {
		series, err := evaluator.evaluateSeries(element)
		if err != nil {
			return nil, err
		}
		key = key[:0]
		a.visitGroupLabels(series, func(name, value string) { key = wire.AppendBytes(wire.AppendBytes(key, name), value) })
		destination := groups[string(key)]
		if destination == nil {
			// The result's points need less than its cells, which are garbage by then.
			if err := a.reader.reserveBytes(len(evaluator.results) * bytesPerCell); err != nil {
				return nil, storageError{err}
			}
			builder.Reset()
			a.visitGroupLabels(series, builder.Add)
			destination = &group{labels: builder.Labels(), cells: make([]cell, len(evaluator.results))}
			groups[string(key)] = destination
		}
		a.addResults(destination.cells, evaluator.results)
	}
	return groups, nil
}

// visitGroupLabels calls visit with the labels of the group of series, in order.
func (a *streamedAggregation) visitGroupLabels(series *storedSeries, visit func(name, value string)) {
	source := series.chunks[0]
	if a.without {
		source.output.visitLabels(source.target, func(name, value string) {
			if !slices.Contains(a.names, name) {
				visit(name, value)
			}
		})
		return
	}
	for _, name := range a.names {
		if value := source.output.getLabel(source.target, name); value != "" {
			visit(name, value)
		}
	}
}

func (a *streamedAggregation) addResults(cells []cell, results []float64) {
	cells, isSum := cells[:len(results)], a.operator != parser.MIN && a.operator != parser.MAX
	for step, result := range results {
		switch {
		case isAbsent(result):
		case isSum:
			cells[step].addToSum(result, 1)
		default:
			cells[step].addToExtremum(result, 1, a.operator)
		}
	}
}

func (a *streamedAggregation) mergeCells(cells, others []cell) {
	for step, other := range others {
		switch {
		case other.count == 0:
		case a.operator == parser.MIN || a.operator == parser.MAX:
			cells[step].addToExtremum(other.value, other.count, a.operator)
		default:
			cells[step].addToSum(other.value, other.count)
			cells[step].compensation += other.compensation
		}
	}
}

// addToSum finds the rounding error without a branch (Knuth's TwoSum). The error is NaN once the sum is not finite.
func (c *cell) addToSum(addend, count float64) {
	sum := c.value + addend
	addendPart := sum - c.value
	c.compensation += (c.value - (sum - addendPart)) + (addend - addendPart)
	c.value, c.count = sum, c.count+count
}

func (c *cell) addToExtremum(candidate, count float64, operator parser.ItemType) {
	if c.count == 0 || math.IsNaN(c.value) || (operator == parser.MIN && candidate < c.value) || (operator == parser.MAX && candidate > c.value) {
		c.value = candidate
	}
	c.count += count
}

func isFinite(number float64) bool { return math.Abs(number) <= math.MaxFloat64 }

// computeResults returns false at the average of a sum that is not finite, which the engine computes in another way.
func (a *streamedAggregation) computeResults(results []float64, cells []cell) bool {
	for step, current := range cells {
		switch {
		case current.count == 0:
			results[step] = absentValue
		case a.operator == parser.COUNT:
			results[step] = current.count
		case a.operator == parser.GROUP:
			results[step] = 1
		case a.operator == parser.MIN || a.operator == parser.MAX || (a.operator == parser.SUM && !isFinite(current.value)):
			results[step] = current.value
		case !isFinite(current.compensation):
			return false
		case a.operator == parser.AVG:
			results[step] = current.value/current.count + current.compensation/current.count
		default:
			results[step] = current.value + current.compensation
		}
	}
	return true
}
