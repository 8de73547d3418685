package promquery

import (
	"context"
	"errors"
	"math"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/epochstore/epochstore/internal/admission"
)

// Prometheus's engine builds labels and a result for every input series, and passes each sample through several
// iterators. Most of what dashboards ask is a selector or a function of one range, often under an aggregation. For
// float samples these are evaluated here instead, one series at a time. See journal/promql-evaluation.md.

// errUnsupported makes the engine evaluate an expression, because of the samples that it has selected.
var errUnsupported = errors.New("the samples need Prometheus's engine")

// maxStreamedStepCount bounds the buffers of a partition. Only a subquery can have more steps.
const maxStreamedStepCount = 1 << 16

// streamedFunctions have one argument, a range, and drop the metric name. The value is whether they read start times.
var streamedFunctions = map[string]bool{
	"rate": true, "increase": true, "irate": true, "resets": true,
	"delta": false, "idelta": false, "deriv": false, "changes": false, "avg_over_time": false, "count_over_time": false,
	"max_over_time": false,
	"min_over_time": false, "present_over_time": false, "stddev_over_time": false, "stdvar_over_time": false,
	"sum_over_time": false,
}

// seriesExpression is an expression that maps each stored series to at most one value per step.
type seriesExpression struct {
	selector *parser.VectorSelector
	call     *parser.Call // Nil for an instant selector.
	steps    Steps
	// rangeMillis is the length of a window: the range of call, or the lookback delta.
	rangeMillis int64
}

// matchSeriesExpression returns nil unless expression has a supported form.
func (e *evaluation) matchSeriesExpression(expression parser.Expr, steps Steps) *seriesExpression {
	result := &seriesExpression{steps: steps, rangeMillis: e.lookbackDelta.Milliseconds()}
	switch node := expression.(type) {
	case *parser.VectorSelector:
		result.selector = node
	case *parser.Call:
		if _, isStreamed := streamedFunctions[node.Func.Name]; !isStreamed {
			return nil
		}
		if matrix, isMatrix := node.Args[0].(*parser.MatrixSelector); isMatrix {
			result.selector, result.call, result.rangeMillis = findPartitionableSelector(node), node,
				matrix.Range.Milliseconds()
		}
	}
	if result.selector == nil || result.selector.Timestamp != nil || result.selector.Anchored ||
		result.selector.Smoothed || steps.count() > maxStreamedStepCount {
		return nil
	}
	return result
}

// streamSeries calls evaluate concurrently with partitions of the series of expression, and returns its results.
func streamSeries[Result any](
	ctx context.Context, e *evaluation, expression *seriesExpression,
	evaluate func(*seriesEvaluator, []storage.Series) (Result, error),
) ([]Result, error) {
	var source parser.Expr = expression.selector
	if expression.call != nil {
		source = expression.call
	}
	series, err := e.loadRange(ctx, source, expression.selector, expression.steps)
	if err != nil {
		return nil, err
	}
	return streamPartitions(ctx, e, expression, len(series), e.reader.engine.countPartitions(len(series)),
		func(evaluator *seriesEvaluator, first, end int) (Result, error) {
			return evaluate(evaluator, series[first:end])
		})
}

// streamPartitions calls evaluate concurrently with partitions of [0, count), and returns its results.
func streamPartitions[Result any](
	ctx context.Context, e *evaluation, expression *seriesExpression, count, partitionCount int,
	evaluate func(evaluator *seriesEvaluator, first, end int) (Result, error),
) ([]Result, error) {
	expression.selector.Offset = expression.selector.OriginalOffset // As the engine sets it before it calls a function.
	evaluators, results, errs := make([]*seriesEvaluator, partitionCount), make([]Result, partitionCount),
		make([]error, partitionCount)
	runPartitions(ctx, count, partitionCount, func(ctx context.Context, partition, first, end int) {
		evaluators[partition] = newSeriesEvaluator(ctx, expression)
		results[partition], errs[partition] = evaluate(evaluators[partition], first, end)
	})
	if slices.Contains(errs, errUnsupported) {
		return nil, errUnsupported
	}
	for partition, evaluator := range evaluators {
		if errs[partition] != nil {
			return nil, errs[partition]
		}
		e.annotations.Merge(evaluator.annotations)
	}
	return results, nil
}

// absentValue marks a step without a value. No function returns it, because staleness markers are not in their input.
var absentValue = staleMarker

func isAbsent(number float64) bool { return math.Float64bits(number) == value.StaleNaN }

// seriesEvaluator evaluates a seriesExpression on one goroutine. It reuses its buffers.
type seriesEvaluator struct {
	*seriesExpression

	yield           func() error
	readsStartTimes bool
	rateDivisor     float64 // The range in seconds for rate, and 1 for increase.
	annotations     annotations.Annotations

	samples floatSamples
	windows windowList
	results []float64 // By step.

	// computeResults sets results from samples and windows.
	computeResults func()
	// counterInfo is the annotation of a rate of a metric that is not named like a counter, until it has been added.
	counterInfo error
}

func newSeriesEvaluator(ctx context.Context, expression *seriesExpression) *seriesEvaluator {
	s := &seriesEvaluator{seriesExpression: expression, results: make([]float64, expression.steps.count())}
	s.yield = func() error { return admission.Yield(ctx) }
	s.windows = windowList{
		windows: make([]window, len(s.results)), firstEndMillis: s.steps.Start - s.selector.Offset.Milliseconds(),
		intervalMillis: s.steps.Interval, rangeMillis: s.rangeMillis, ctx: ctx,
	}
	if s.call == nil {
		s.samples.keepsStaleMarkers, s.computeResults = true, s.selectLastValues
		return s
	}
	s.readsStartTimes, s.computeResults = streamedFunctions[s.call.Func.Name], s.newFunctionCaller()
	if s.call.Func.Name == "rate" || s.call.Func.Name == "increase" {
		matrix := s.call.Args[0].(*parser.MatrixSelector)
		s.rateDivisor = 1
		if s.call.Func.Name == "rate" {
			s.rateDivisor = matrix.Range.Seconds()
		}
		s.computeResults = func() { s.windows.computeRates(s.results, s.samples.values, s.rateDivisor) }
		name := findRequiredValue(s.selector.LabelMatchers, nameLabel)
		if !slices.Contains([]string{"_total", "_count", "_sum", "_bucket"},
			name[max(0, strings.LastIndexByte(name, '_')):]) {
			s.counterInfo = annotations.NewPossibleNonCounterInfo(name, matrix.PositionRange())
		}
	}
	return s
}

// evaluateSeries sets s.results, and returns element as a stored series.
func (s *seriesEvaluator) evaluateSeries(element storage.Series) (*storedSeries, error) {
	series, isStored := element.(*storedSeries)
	if !isStored || (s.call != nil && canHaveMetadataLabels(series)) ||
		!s.samples.decodeSeries(series, s.readsStartTimes) {
		return nil, errUnsupported
	}
	s.windows.update(s.samples.millis)
	s.computeResults()
	if s.readsStartTimes && len(s.samples.failoverMillis) > 0 { // Only the functions of counters read them.
		s.correctFailovers(series)
	}
	s.addCounterInfo()
	return series, s.yield()
}

func (s *seriesEvaluator) addCounterInfo() {
	if s.counterInfo != nil && slices.ContainsFunc(s.results, func(result float64) bool { return !isAbsent(result) }) {
		s.annotations.Add(s.counterInfo)
		s.counterInfo = nil
	}
}

// selectLastValues evaluates an instant selector. A staleness marker is the absentValue.
func (s *seriesEvaluator) selectLastValues() {
	for step, current := range s.windows.windows {
		s.results[step] = absentValue
		if current.first < current.end {
			s.results[step] = s.samples.values.get(current.end - 1)
		}
	}
}

// newFunctionCaller returns a computeResults that passes each window to the engine's own function.
func (s *seriesEvaluator) newFunctionCaller() func() {
	function, helper, input := promql.FunctionCalls[s.call.Func.Name],
		&promql.EvalNodeHelper{Out: make(promql.Vector, 0, 1)}, make(promql.Matrix, 1)
	var points []promql.FPoint
	return func() {
		points = points[:0]
		for index, millis := range s.samples.millis {
			points = append(points, promql.FPoint{T: millis, F: s.samples.values.get(index)})
		}
		for step, current := range s.windows.windows {
			s.results[step] = absentValue
			if current.first == current.end {
				continue
			}
			s.windows.yieldBefore(current)
			helper.Ts, input[0].Floats = s.steps.getTime(step), points[current.first:current.end]
			result, notes := function(nil, input, s.call.Args, helper)
			if len(notes) > 0 {
				s.annotations.Merge(notes)
			}
			if len(result) > 0 {
				s.results[step] = result[0].F
			}
		}
	}
}

// bytesPerPoint is the memory of a promql.FPoint.
const bytesPerPoint = 16

// buildPoints returns the points of the results that are not absent.
func buildPoints(results []float64, steps Steps) (points []promql.FPoint) {
	for step, result := range results {
		if isAbsent(result) {
			continue
		}
		if points == nil {
			points = make([]promql.FPoint, 0, len(results)-step)
		}
		points = append(points, promql.FPoint{T: steps.getTime(step), F: result})
	}
	return points
}

// streamFunction returns the result of a call, in the order of its input series.
func (e *evaluation) streamFunction(ctx context.Context, call *parser.Call, steps Steps) (promql.Matrix, error) {
	expression := e.matchSeriesExpression(call, steps)
	if expression == nil {
		return nil, errUnsupported
	}
	partitions, err := streamSeries(ctx, e, expression,
		func(evaluator *seriesEvaluator, inputs []storage.Series) (promql.Matrix, error) {
			matrix := make(promql.Matrix, 0, len(inputs))
			for _, element := range inputs {
				series, err := evaluator.evaluateSeries(element)
				if err != nil {
					return nil, err
				}
				if points := buildPoints(evaluator.results, steps); len(points) > 0 {
					if err := e.reader.reserveBytes(cap(points) * bytesPerPoint); err != nil {
						return nil, storageError{err}
					}
					matrix = append(matrix, promql.Series{Metric: series.Labels().DropReserved(schema.IsMetadataLabel),
						Floats: points})
				}
			}
			return matrix, nil
		})
	return slices.Concat(partitions...), err
}

func compareSeries(a, b promql.Series) int { return labels.Compare(a.Metric, b.Metric) }
