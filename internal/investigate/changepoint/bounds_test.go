package changepoint

import (
	"math/rand/v2"
	"testing"
)

func TestSteadySeriesHaveNoWorseInterval(t *testing.T) {
	random, steadyCount := rand.New(rand.NewPCG(1, 0)), 0
	for range 5000 {
		test := Test{
			IsDecrease: random.IntN(2) == 0, MinRatio: float64(random.IntN(6)), MinDifference: random.Float64(),
			MaxDifference: float64(random.IntN(2)),
		}
		series, level, spread := make(Series, 6), 4*random.Float64()-1, 2*random.Float64()
		for cell := range series {
			weight := float64(random.IntN(5))
			series[cell] = Sample{weight * (level + spread*random.Float64()), weight}
		}
		if !test.IsSteady(series) {
			continue
		}
		steadyCount++
		for range 20 {
			onset := 1 + random.IntN(len(series)-1)
			before := series.Sum(Interval{random.IntN(onset), onset})
			after := series.Sum(Interval{onset, onset + 1 + random.IntN(len(series)-onset)})
			effect := test.ComputeEffect(before.GetLevel(), after.GetLevel())
			if before.Weight > 0 && after.Weight > 0 && effect > minEffect {
				t.Fatalf("test=%+v: the steady series=%v has effect=%v at onset=%d", test, series, effect, onset)
			}
		}
	}
	if steadyCount < 1000 {
		t.Errorf("steady_count=%d, expected at least 1000", steadyCount)
	}
}

func TestHasZAgreesWithTheDeviance(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	drawSample := func() Sample {
		weight := random.IntN(1 << random.IntN(12))
		return Sample{float64(random.IntN(weight+1) >> random.IntN(8)), float64(weight)}
	}
	for range 100_000 {
		test := Test{Distribution: Distribution(random.IntN(3)), UnitVariance: float64(random.IntN(3))}
		first, second, minZ := drawSample(), drawSample(), 0.1+5*random.Float64()
		if expected := test.computeDeviance(first, second) >= minZ*minZ; test.hasZ(first, second, minZ) != expected {
			t.Fatalf("test=%+v: hasZ(%v, %v, %v) differs from expected=%t", test, first, second, minZ, expected)
		}
	}
}
