package promquery

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strconv"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/epochstore/epochstore/internal/admission"
)

// classicHistogram is the bucket series that differ only in le.
type classicHistogram struct {
	labels  labels.Labels
	buckets []bucketSeries
}

type bucketSeries struct {
	upperBound float64
	points     []promql.FPoint // Those of the remaining steps.
}

// computeHistogramQuantile returns the result of a call of histogram_quantile on an evaluated argument, sorted by
// labels. The engine would parse le and group the buckets again at every step.
func (e *evaluation) computeHistogramQuantile(
	ctx context.Context, call *parser.Call, steps Steps,
) (promql.Matrix, error) {
	argument := call.Args[0]
	if invariant, isInvariant := argument.(*parser.StepInvariantExpr); isInvariant {
		argument = invariant.Expr
	}
	quantile, isLiteral := argument.(*parser.NumberLiteral)
	input, isEvaluated := e.results[call.Args[1]]
	if !isLiteral || !(quantile.Val >= 0 && quantile.Val <= 1) || !isEvaluated || steps.count() > maxStreamedStepCount {
		return nil, errUnsupported
	}
	histograms, err := groupBuckets(input)
	if err != nil {
		return nil, err
	}
	matrix, notes := make(promql.Matrix, len(histograms)),
		make([]annotations.Annotations, e.reader.engine.countPartitions(len(input)))
	runPartitions(ctx, len(histograms), len(notes), func(ctx context.Context, partition, first, end int) {
		results := make([]float64, steps.count())
		var buckets promql.Buckets
		for index := first; index < end; index++ {
			admission.YieldOrAbort(ctx)
			for step := range results {
				results[step] = absentValue
				buckets = histograms[index].takeBuckets(buckets[:0], steps.getTime(step))
				if len(buckets) == 0 {
					continue
				}
				result, isForced, _, minBucket, maxBucket, maxDifference := promql.BucketQuantile(quantile.Val, buckets)
				results[step] = result
				if isForced {
					notes[partition].Add(annotations.NewHistogramQuantileForcedMonotonicityInfo(
						"", call.Args[1].PositionRange(), steps.getTime(step), minBucket, maxBucket, maxDifference))
				}
			}
			matrix[index] = promql.Series{Metric: histograms[index].labels, Floats: buildPoints(results, steps)}
		}
	})
	for _, partitionNotes := range notes {
		e.annotations.Merge(partitionNotes)
	}
	slices.SortFunc(matrix, compareSeries)
	return matrix, nil
}

// groupBuckets returns errUnsupported for an input that can cause a warning or an error.
func groupBuckets(input promql.Matrix) ([]classicHistogram, error) {
	var histograms []classicHistogram
	var key []byte
	indexes := map[string]int{}
	for _, series := range input {
		upperBound, err := strconv.ParseFloat(series.Metric.Get(labels.BucketLabel), 64)
		if err != nil || math.IsNaN(upperBound) || len(series.Histograms) > 0 ||
			slices.ContainsFunc(metadataLabels, series.Metric.Has) {
			return nil, errUnsupported
		}
		key = series.Metric.BytesWithoutLabels(key, labels.BucketLabel)
		index, exists := indexes[string(key)]
		if !exists {
			index, indexes[string(key)] = len(histograms), len(histograms)
			histograms = append(histograms,
				classicHistogram{labels: series.Metric.MatchLabels(false, labels.BucketLabel)})
		}
		histograms[index].buckets = append(histograms[index].buckets, bucketSeries{upperBound, series.Floats})
	}
	for _, current := range histograms {
		slices.SortStableFunc(current.buckets, func(a, b bucketSeries) int {
			return cmp.Compare(a.upperBound, b.upperBound)
		})
	}
	return histograms, nil
}

// takeBuckets appends the buckets that have a point at timeMillis, and removes those points.
func (h *classicHistogram) takeBuckets(buckets promql.Buckets, timeMillis int64) promql.Buckets {
	for index := range h.buckets {
		if series := &h.buckets[index]; len(series.points) > 0 && series.points[0].T == timeMillis {
			buckets, series.points = append(buckets,
				promql.Bucket{UpperBound: series.upperBound, Count: series.points[0].F}), series.points[1:]
		}
	}
	return buckets
}
