package promquery

import (
	"context"
	"math"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"
	"github.com/prometheus/prometheus/util/kahansum"

	"github.com/epochstore/epochstore/internal/wire"
)

// The engine builds labels and a result for every input series of sum by (...) (rate(counter[range])), which is most of
// what dashboards ask. This file streams the windows of each series through the engine's own function into their
// group's sums instead. See journal/promql-evaluation.md.

// sumOfRates is one partition of such an expression.
type sumOfRates struct {
	call       *parser.Call
	selector   *parser.VectorSelector
	groupNames []string // Sorted.
	steps      Steps

	groups      map[string]*rateGroup
	annotations annotations.Annotations
}

type rateGroup struct {
	labels labels.Labels
	sums   []compensatedSum // By step.
}

type compensatedSum struct {
	sum, compensation float64
	isPresent         bool
}

func (s *compensatedSum) add(addend float64) {
	if s.isPresent {
		s.sum, s.compensation = kahansum.Inc(addend, s.sum, s.compensation)
	} else {
		s.sum, s.isPresent = addend, true
	}
}

// matchSumOfRates returns nil unless aggregation has the supported form.
func matchSumOfRates(aggregation *parser.AggregateExpr, steps Steps) *sumOfRates {
	call, isCall := aggregation.Expr.(*parser.Call)
	if !isCall || aggregation.Op != parser.SUM || aggregation.Without || !slices.Contains([]string{"rate", "increase", "irate"}, call.Func.Name) ||
		slices.ContainsFunc(aggregation.Grouping, func(name string) bool { return strings.HasPrefix(name, "__") }) {
		return nil
	}
	selector := findPartitionableSelector(call)
	if _, isMatrix := call.Args[0].(*parser.MatrixSelector); !isMatrix || selector == nil || selector.Timestamp != nil || selector.Anchored || selector.Smoothed {
		return nil
	}
	// For any other name the engine adds the annotation that the metric might not be a counter.
	name := findRequiredValue(selector.LabelMatchers, nameLabel)
	if !slices.Contains([]string{"_total", "_count", "_sum", "_bucket"}, name[max(0, strings.LastIndexByte(name, '_')):]) {
		return nil
	}
	return &sumOfRates{call: call, selector: selector, groupNames: slices.Compact(slices.Sorted(slices.Values(aggregation.Grouping))), steps: steps}
}

// evaluateSumOfRates replaces *expression with its result if its form and its samples are supported.
func (e *evaluation) evaluateSumOfRates(ctx context.Context, expression *parser.Expr, steps Steps) (isReplaced bool, err error) {
	matched := matchSumOfRates((*expression).(*parser.AggregateExpr), steps)
	if matched == nil {
		return false, nil
	}
	series, err := e.loadRange(ctx, matched.call, matched.selector, steps)
	if err != nil {
		return false, err
	}
	matched.selector.Offset = matched.selector.OriginalOffset // As the engine sets it before it calls a function.
	partitions := slices.Repeat([]sumOfRates{*matched}, e.reader.engine.countPartitions(len(series)))
	isSupported := make([]bool, len(partitions))
	runPartitions(len(series), len(partitions), func(partition, first, end int) {
		isSupported[partition] = partitions[partition].addSeries(ctx, series[first:end])
	})
	if slices.Contains(isSupported, false) {
		return false, ctx.Err()
	}
	merged := &partitions[0]
	for _, partition := range partitions[1:] {
		merged.merge(&partition)
	}
	return true, e.replaceWithResults(expression, steps, &promql.Result{Value: merged.buildMatrix(), Warnings: merged.annotations})
}

// maxPartitionSumCount bounds the memory of a partition's groups. With more of them, streaming saves little.
const maxPartitionSumCount = 1 << 18

// addSeries returns false at a native histogram, a start time, too many groups or the end of ctx.
func (r *sumOfRates) addSeries(ctx context.Context, series []storage.Series) (isSupported bool) {
	r.groups = map[string]*rateGroup{}
	iterator := &sampleIterator{}
	var points []promql.FPoint
	var key []byte
	helper, window := &promql.EvalNodeHelper{Out: make(promql.Vector, 0, 1)}, make(promql.Matrix, 1)
	for _, element := range series {
		stored := element.(*storedSeries)
		var isPlain bool
		if points, isPlain = iterator.decoder.appendPlainPoints(points[:0], stored); !isPlain {
			if points, isPlain = appendMergedPoints(points[:0], stored, iterator); !isPlain {
				return false
			}
		}
		key = key[:0]
		for _, name := range r.groupNames {
			key = wire.AppendBytes(key, stored.getLabel(name))
		}
		group := r.groups[string(key)]
		if group == nil {
			if int64(len(r.groups)+1)*r.steps.count() > maxPartitionSumCount {
				return false
			}
			group = &rateGroup{labels: stored.Labels().MatchLabels(true, r.groupNames...), sums: make([]compensatedSum, r.steps.count())}
			r.groups[string(key)] = group
		}
		if r.addWindows(group.sums, points, window, helper); ctx.Err() != nil {
			return false
		}
	}
	return true
}

// appendMergedPoints appends the samples of the Iterator of series, unless one is a histogram or has a start time.
func appendMergedPoints(points []promql.FPoint, series *storedSeries, iterator *sampleIterator) (extended []promql.FPoint, isPlain bool) {
	series.Iterator(iterator)
	for _, current := range iterator.samples {
		if current.histogram != nil || current.startTime != 0 {
			return points, false
		} else if !value.IsStaleNaN(current.value) {
			points = append(points, promql.FPoint{T: current.time, F: current.value})
		}
	}
	return points, iterator.err == nil
}

func (r *sumOfRates) addWindows(sums []compensatedSum, points []promql.FPoint, window promql.Matrix, helper *promql.EvalNodeHelper) {
	function := promql.FunctionCalls[r.call.Func.Name]
	rangeMillis, offsetMillis := r.call.Args[0].(*parser.MatrixSelector).Range.Milliseconds(), r.selector.Offset.Milliseconds()
	first, end := 0, 0
	for step := range sums {
		helper.Ts = r.steps.Start + int64(step)*r.steps.Interval
		for end < len(points) && points[end].T <= helper.Ts-offsetMillis {
			end++
		}
		for first < end && points[first].T <= helper.Ts-offsetMillis-rangeMillis {
			first++
		}
		if first == end {
			continue
		}
		window[0].Floats = points[first:end]
		result, notes := function(nil, window, r.call.Args, helper)
		if len(notes) > 0 {
			r.annotations.Merge(notes)
		}
		if len(result) > 0 {
			sums[step].add(result[0].F)
		}
	}
}

func (r *sumOfRates) merge(other *sumOfRates) {
	r.annotations.Merge(other.annotations)
	for key, group := range other.groups {
		destination := r.groups[key]
		if destination == nil {
			r.groups[key] = group
			continue
		}
		for step, addend := range group.sums {
			if sum := &destination.sums[step]; addend.isPresent {
				if sum.add(addend.sum); !math.IsInf(sum.sum, 0) {
					sum.compensation += addend.compensation
				}
			}
		}
	}
}

func (r *sumOfRates) buildMatrix() promql.Matrix {
	matrix := make(promql.Matrix, 0, len(r.groups))
	for _, group := range r.groups {
		series := promql.Series{Metric: group.labels}
		for step, sum := range group.sums {
			if sum.isPresent {
				series.Floats = append(series.Floats, promql.FPoint{T: r.steps.Start + int64(step)*r.steps.Interval, F: sum.sum + sum.compensation})
			}
		}
		matrix = append(matrix, series)
	}
	slices.SortFunc(matrix, func(a, b promql.Series) int { return labels.Compare(a.Metric, b.Metric) })
	return matrix
}
