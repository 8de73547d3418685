package promquery

import (
	"context"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/promql"
)

func TestSortOfALongWindowEndsWithItsContext(t *testing.T) {
	const lastValue = 100_000
	var window promql.Series
	for _, value := range rand.New(rand.NewPCG(1, 2)).Perm(lastValue + 1) {
		window.Floats = append(window.Floats, promql.FPoint{F: float64(value)})
	}
	vectors := []promql.Vector{{{F: 1.0 / 64}}}
	for name, expected := range map[string]float64{"quantile_over_time": 1562.5, "mad_over_time": lastValue / 4} {
		if actual, _ := evaluateLongWindow(t.Context(), name, vectors, window); actual != expected {
			t.Errorf("%s = %v, expected %v", name, actual, expected)
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	defer func() {
		if err, _ := recover().(error); !errors.Is(err, context.Canceled) {
			t.Errorf("the sort ended with error=%v, expected its cancellation", err)
		}
	}()
	evaluateLongWindow(ctx, "quantile_over_time", vectors, window)
}
