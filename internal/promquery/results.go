package promquery

import (
	"context"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
)

// evaluatedLabel is the only label that the selector of a result matches.
const evaluatedLabel = "__evaluated__"

// materialize replaces a rewritten *expression with a selector of its result, unless it is one.
func (e *evaluation) materialize(ctx context.Context, expression *parser.Expr, steps Steps) error {
	if _, isEvaluated := e.results[*expression]; isEvaluated {
		return nil
	}
	return e.replaceWithResults(expression, steps, e.execute(ctx, &e.queryable, *expression, steps))
}

// replaceWithResults replaces *expression with a selector of the concatenated results.
func (e *evaluation) replaceWithResults(expression *parser.Expr, steps Steps, results ...*promql.Result) error {
	var allSeries promql.Matrix
	for _, result := range results {
		matrix, err := result.Matrix()
		if err != nil {
			return err
		}
		if err := e.reader.reserveBytes(matrix.TotalSamples() * bytesPerPoint); err != nil {
			return storageError{err}
		}
		e.annotations.Merge(result.Warnings)
		allSeries = append(allSeries, matrix...)
	}
	e.replaceWithMatrix(expression, steps, allSeries)
	return nil
}

// replaceWithMatrix replaces *expression with a selector of matrix.
func (e *evaluation) replaceWithMatrix(expression *parser.Expr, steps Steps, matrix promql.Matrix) {
	key := &labels.Matcher{Type: labels.MatchNotEqual, Name: evaluatedLabel}
	*expression = &parser.VectorSelector{LabelMatchers: []*labels.Matcher{key}, PosRange: (*expression).PositionRange()}
	e.loaded[key], e.results[*expression] = wrapMatrix(matrix, steps), matrix
}

// wrapMatrix returns the series of a matrix whose points are at steps.
func wrapMatrix(matrix promql.Matrix, steps Steps) []storage.Series {
	series, wrappers := make([]storage.Series, len(matrix)), make([]evaluatedSeries, len(matrix))
	for index := range matrix {
		wrappers[index] = evaluatedSeries{&matrix[index], max(steps.Interval, 1)}
		series[index] = &wrappers[index]
	}
	return series
}

// evaluatedSeries implements storage.Series for a series of a result. A staleness marker starts each of its gaps.
type evaluatedSeries struct {
	series   *promql.Series
	interval int64
}

func (s *evaluatedSeries) Labels() labels.Labels { return s.series.Metric }

func (s *evaluatedSeries) Iterator(buffer chunkenc.Iterator) chunkenc.Iterator {
	iterator := resetIterator(buffer)
	samples := iterator.samples
	for floats, histograms := s.series.Floats, s.series.Histograms; len(floats)+len(histograms) > 0; {
		var next sample
		if len(histograms) == 0 || (len(floats) > 0 && floats[0].T < histograms[0].T) {
			next, floats = sample{time: floats[0].T, value: floats[0].F}, floats[1:]
		} else {
			next, histograms = sample{time: histograms[0].T, histogram: histograms[0].H}, histograms[1:]
		}
		if last := len(samples) - 1; last >= 0 && samples[last].time == next.time {
			samples = samples[:last]
		}
		samples = append(samples, next, sample{time: next.time + s.interval, value: staleMarker})
	}
	iterator.samples = samples
	return iterator
}
