package exact

import (
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/wire"
)

func TestSumEqualsRationalSum(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var shares [3]Sum
		var expected big.Rat
		for _, value := range rapid.SliceOf(rapid.Float64()).Draw(t, "floats") {
			shares[rapid.IntRange(0, 2).Draw(t, "share")].AddFloat(value)
			expected.Add(&expected, new(big.Rat).SetFloat64(value))
		}
		for _, value := range rapid.SliceOf(rapid.Int64()).Draw(t, "integers") {
			shares[rapid.IntRange(0, 2).Draw(t, "share")].AddInt(value)
			expected.Add(&expected, new(big.Rat).SetInt64(value))
		}
		shares[1].propagateCarries()
		shares[0].Merge(&shares[1])
		reader := wire.NewReader(shares[2].AppendEncoded(nil))
		shares[0].MergeEncoded(&reader)
		expectedFloat, _ := expected.Float64()
		if actual := shares[0].GetQuotient(1); actual != expectedFloat || reader.Err() != nil {
			t.Fatalf("sum=%v err=%v, expected %v", actual, reader.Err(), expectedFloat)
		}
		if integer := shares[0].GetBigInt(); integer != nil && integer.Cmp(expected.Num()) != 0 {
			t.Fatalf("integer sum=%v, expected %v", integer, expected.Num())
		}
	})
}

func TestPrefixSumsEqualRationalSums(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		floats, exponent, spread := make([]int64, 1+random.IntN(8)), random.IntN(2050)-1130, 1+random.IntN(50)
		first := random.IntN(len(floats))
		var expected big.Rat
		for index := range floats {
			mantissa := (random.Int64N(1<<53) - 1<<50) >> random.IntN(2) * random.Int64N(2)
			value := math.Ldexp(float64(mantissa), exponent+random.IntN(spread))
			floats[index] = int64(math.Float64bits(value))
			if index >= first {
				expected.Add(&expected, new(big.Rat).SetFloat64(value))
			}
		}
		scale, exists := FindScale(floats)
		start := Fixed{}.Add(floats[:first], scale)
		var sum Sum
		sum.AddDifference(start, start.Add(floats[first:], scale), scale)
		if roundedValue, _ := expected.Float64(); !exists || sum.GetQuotient(1) != roundedValue {
			t.Fatalf("floats=%x from %d: found=%t sum=%v, expected %v", floats, first, exists, sum.GetQuotient(1),
				roundedValue)
		}
	}
}

func TestSumOfExtremeValues(t *testing.T) {
	testCases := []struct {
		name     string
		values   []float64
		expected float64
	}{
		{"intermediate overflow", []float64{math.MaxFloat64, math.MaxFloat64, -math.MaxFloat64}, math.MaxFloat64},
		{"final overflow", []float64{math.MaxFloat64, math.MaxFloat64}, math.Inf(1)},
		{"cancellation", []float64{1e300, 1, -1e300}, 1},
		{"infinity", []float64{1, math.Inf(-1)}, math.Inf(-1)},
		{"opposite infinities", []float64{math.Inf(1), math.Inf(-1)}, math.NaN()},
		{"NaN", []float64{1, math.NaN()}, math.NaN()},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			var sum Sum
			for _, value := range testCase.values {
				sum.AddFloat(value)
			}
			if actual := sum.GetQuotient(1); math.Float64bits(actual) != math.Float64bits(testCase.expected) {
				t.Errorf("sum=%v, expected %v", actual, testCase.expected)
			}
		})
	}
}

func TestQuantileIsWithinErrorBound(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		isNormal := func(value float64) bool { return value == 0 || math.Abs(value) > 0x1p-1022 }
		values := rapid.SliceOfN(rapid.Float64().Filter(isNormal), 1, 300).Draw(t, "values")
		var shares [3]Histogram
		for index, value := range values {
			shares[index%3].Add(value)
		}
		shares[0].Merge(&shares[1])
		reader := wire.NewReader(shares[2].AppendEncoded(nil))
		shares[0].MergeEncoded(&reader)
		slices.Sort(values)
		percent := rapid.IntRange(0, 100).Draw(t, "percent")
		expected := values[max((percent*len(values)+99)/100-1, 0)]
		actual := shares[0].GetQuantile(float64(percent) / 100)
		if !(math.Abs(actual-expected) <= 0.008*math.Abs(expected)) {
			t.Fatalf("quantile=%v, expected %v", actual, expected)
		}
	})
}
