package logql

import (
	"math"
	"testing"

	"github.com/epochstore/epochstore/internal/logql/syntax"
)

func TestExtremesIgnoreNaN(t *testing.T) {
	for function, expected := range map[string]float64{"min_over_time": 1, "max_over_time": 2} {
		aggregation := &syntax.RangeAggregation{Function: function}
		extreme, result := getReduction(aggregation), accumulator{}
		for _, value := range []float64{math.NaN(), 2, 1, math.NaN()} {
			result.add(&extreme, sample{value: value})
		}
		if actual := result.getResult(&extreme, aggregation); actual != expected {
			t.Errorf("function=%s returned %v, expected %v", function, actual, expected)
		}
	}
}
