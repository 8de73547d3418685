package promquery

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"
	"github.com/prometheus/prometheus/storage"

	"github.com/epochstore/epochstore/internal/exact"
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
	// sum, in an evaluation of one step, replaces the value of its cell. It does not depend on the order of the series,
	// which differs between digests and samples.
	sum *exact.Sum
}

// cell is the state of a group at one step. A sum is value plus compensation, as in Prometheus's Kahan summation.
type cell struct{ value, compensation, count float64 }

const bytesPerCell, bytesPerGroup = 24, 256

// streamAggregation returns the result of node, sorted by labels.
func (e *evaluation) streamAggregation(
	ctx context.Context, node *parser.AggregateExpr, steps Steps,
) (promql.Matrix, error) {
	expression := e.matchSeriesExpression(node.Expr, steps)
	if expression == nil || !slices.Contains([]parser.ItemType{parser.SUM, parser.AVG, parser.MIN, parser.MAX,
		parser.COUNT, parser.GROUP}, node.Op) {
		return nil, errUnsupported
	}
	a := &streamedAggregation{operator: node.Op, without: node.Without, names: slices.Clone(node.Grouping),
		reader: e.reader}
	if a.without {
		a.names = append(a.names, metadataLabels...)
	} else if expression.call != nil {
		a.names = slices.DeleteFunc(a.names, schema.IsMetadataLabel)
	}
	slices.Sort(a.names)
	a.names = slices.Compact(a.names)
	allGroups, err := map[string]*group{}, errUnsupported
	if e.canUseDigests(a, expression) {
		allGroups, err = e.aggregateWindow(ctx, a, expression)
	}
	if errors.Is(err, errUnsupported) {
		var partitions []map[string]*group
		partitions, err = streamSeries(ctx, e, expression, a.aggregatePartition)
		allGroups = a.mergePartitions(partitions)
	}
	if err != nil {
		return nil, err
	}
	matrix, results := make(promql.Matrix, 0, len(allGroups)), make([]float64, steps.count())
	for _, resultGroup := range allGroups {
		if resultGroup.sum != nil {
			resultGroup.cells[0].setSum(resultGroup.sum)
		}
		if !a.computeResults(results, resultGroup.cells) {
			return nil, errUnsupported
		}
		if points := buildPoints(results, steps); len(points) > 0 {
			matrix = append(matrix, promql.Series{Metric: resultGroup.labels, Floats: points})
		}
	}
	slices.SortFunc(matrix, compareSeries)
	return matrix, nil
}

// mergePartitions adds the groups of the later partitions to the first, and returns that.
func (a *streamedAggregation) mergePartitions(partitions []map[string]*group) map[string]*group {
	if len(partitions) == 0 {
		return nil
	}
	allGroups := partitions[0]
	for _, partition := range partitions[1:] {
		for key, newGroup := range partition {
			if destination := allGroups[key]; destination != nil {
				a.mergeGroups(destination, newGroup)
			} else {
				allGroups[key] = newGroup
			}
		}
	}
	return allGroups
}

// groupTable is the groups of one partition.
type groupTable struct {
	*streamedAggregation
	groups    map[string]*group
	stepCount int
	key       []byte
	builder   labels.ScratchBuilder
}

func (t *groupTable) findOrAddGroup(origin *target, o *output) (*group, error) {
	t.key = t.key[:0]
	t.visitGroupLabels(origin, o, func(name, value string) {
		t.key = wire.AppendBytes(wire.AppendBytes(t.key, name), value)
	})
	if foundGroup := t.groups[string(t.key)]; foundGroup != nil {
		return foundGroup, nil
	}
	// The result's points need less than its cells, which are garbage by then.
	if err := t.reader.reserveBytes(t.stepCount*bytesPerCell + bytesPerGroup); err != nil {
		return nil, storageError{err}
	}
	t.builder.Reset()
	t.visitGroupLabels(origin, o, t.builder.Add)
	newGroup := &group{labels: t.builder.Labels(), cells: make([]cell, t.stepCount)}
	if t.stepCount == 1 && (t.operator == parser.SUM || t.operator == parser.AVG) {
		newGroup.sum = new(exact.Sum)
	}
	t.groups[string(t.key)] = newGroup
	return newGroup, nil
}

func (a *streamedAggregation) aggregatePartition(
	evaluator *seriesEvaluator, inputs []storage.Series,
) (map[string]*group, error) {
	table := groupTable{streamedAggregation: a, groups: map[string]*group{}, stepCount: len(evaluator.results)}
	for _, element := range inputs {
		series, err := evaluator.evaluateSeries(element)
		if err != nil {
			return nil, err
		}
		destination, err := table.findOrAddGroup(series.chunks[0].target, series.chunks[0].output)
		if err != nil {
			return nil, err
		}
		a.addResults(destination, evaluator.results)
	}
	return table.groups, nil
}

// visitGroupLabels calls visit with the labels of the group of a series, in order.
func (a *streamedAggregation) visitGroupLabels(origin *target, o *output, visit func(name, value string)) {
	if a.without {
		o.visitLabels(origin, func(name, value string) {
			if !slices.Contains(a.names, name) {
				visit(name, value)
			}
		})
		return
	}
	for _, name := range a.names {
		if value := o.getLabel(origin, name); value != "" {
			visit(name, value)
		}
	}
}

func (a *streamedAggregation) addResults(destination *group, results []float64) {
	if destination.sum != nil && !isAbsent(results[0]) {
		destination.sum.AddFloat(results[0])
		destination.cells[0].count++
		return
	}
	cells, isSum := destination.cells[:len(results)], a.operator != parser.MIN && a.operator != parser.MAX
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

func (a *streamedAggregation) mergeGroups(destination, newGroup *group) {
	if destination.sum != nil {
		destination.sum.Merge(newGroup.sum)
	}
	cells := destination.cells
	for step, other := range newGroup.cells {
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

// setSum replaces the value and the compensation.
func (c *cell) setSum(sum *exact.Sum) {
	c.value, c.compensation = sum.GetQuotient(1), 0
	if !isFinite(c.value) {
		c.compensation = math.NaN()
	}
}

func (c *cell) addToExtremum(candidate, count float64, operator parser.ItemType) {
	switch {
	case c.count == 0 || math.IsNaN(c.value):
		c.value = candidate
	case math.IsNaN(candidate):
	case operator == parser.MIN:
		c.value = min(c.value, candidate) // Unlike a comparison, it orders -0 and 0.
	default:
		c.value = max(c.value, candidate)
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
		case a.operator == parser.MIN || a.operator == parser.MAX ||
			(a.operator == parser.SUM && !isFinite(current.value)):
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
