package promquery

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/prometheus/prometheus/promql"
)

// The engine's functions of a range take linear time, except for two that sort the window. They cannot be interrupted,
// and copy each float into a promql.Sample, so a long window is sorted here instead.

// minLongWindowSize is the number of floats that the engine sorts in about 20 ms.
const minLongWindowSize = 1 << 16

// evaluateLongWindow returns false unless name is a function that sorts, and window is long and needs no annotation.
// It panics with a storageError, which the engine returns.
func evaluateLongWindow(
	ctx context.Context, name string, vectors []promql.Vector, window promql.Series,
) (result float64, isEvaluated bool) {
	isDeviation, quantile := name == "mad_over_time", 0.5
	if name == "quantile_over_time" {
		quantile = vectors[0][0].F
	} else if !isDeviation {
		return 0, false
	}
	if len(window.Floats) < minLongWindowSize || len(window.Histograms) > 0 || !(quantile >= 0 && quantile <= 1) {
		return 0, false
	}
	values := make([]float64, len(window.Floats))
	for index, point := range window.Floats {
		values[index] = point.F
	}
	if result = sortAndInterpolate(ctx, values, quantile); !isDeviation {
		return result, true
	} else if math.IsNaN(values[0]) {
		return math.NaN(), true
	}
	for index := range values {
		values[index] = math.Abs(values[index] - result)
	}
	return sortAndInterpolate(ctx, values, quantile), true
}

// sortAndInterpolate returns a quantile as Prometheus does. It sorts NaN first.
func sortAndInterpolate(ctx context.Context, values []float64, quantile float64) float64 {
	comparisonCount := 0
	slices.SortFunc(values, func(a, b float64) int {
		if comparisonCount++; comparisonCount%minLongWindowSize == 0 {
			yieldInEngine(ctx)
		}
		return cmp.Compare(a, b)
	})
	rank, weight := math.Modf(float64(quantile * float64(len(values)-1)))
	if weight == 0 {
		return values[int(rank)]
	}
	return float64(values[int(rank)]*(1-weight)) + float64(values[int(rank)+1]*weight)
}
