package bounds

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	cellNanos                       = int64(time.Minute)
	baselineCellCount               = 60
	usualFailureShare, logDeviation = 0.02, 0.8
	minCaseCount, maxWrongCaseShare = 500, 0.01
)

func newOptions(currentCellCount int, isOngoing bool) Options {
	timeline := &changepoint.Timeline{CurrentStart: baselineCellCount, IsOpen: true}
	for cell := range int64(baselineCellCount + currentCellCount) {
		timeline.Cells = append(timeline.Cells, model.TimeRange{Start: cell * cellNanos, End: (cell + 1) * cellNanos})
	}
	return Options{timeline, isOngoing, [...]int64{math.MaxInt64, math.MaxInt64, math.MaxInt64}}
}

// drawSeries returns requests at rate a second, which have a change of size, in the unit of a Limit, during cells.
func drawSeries(
	random *rand.Rand, options Options, kind detect.Kind, rate, size float64, cells changepoint.Interval,
) []Series {
	series := Series{Kind: kind, IsOfRequests: true, UnitVariance: logDeviation * logDeviation,
		MinRise: MinLatencyRiseMillis}
	for cell := range options.Timeline.Cells {
		var sample changepoint.Sample
		change := 0.0
		if cells.Contains(cell) {
			change = size
		}
		for seconds := random.ExpFloat64() / rate; seconds < 60; seconds += random.ExpFloat64() / rate {
			switch sample.Weight++; {
			case kind == detect.Latency:
				sample.Sum += math.Log(50*max(change, 1)) + logDeviation*random.NormFloat64()
			case kind == detect.Failures && random.Float64() < usualFailureShare+change, kind == detect.Throughput &&
				random.Float64() >= change:
				sample.Sum++
			}
		}
		if kind == detect.Throughput {
			sample.Weight = 60
		}
		series.Samples = append(series.Samples, sample)
	}
	return []Series{series}
}

func TestLimitsHoldForRandomSeries(t *testing.T) {
	for kindIndex, kind := range LimitKinds {
		var caseCount, missCount, understatedCount float64
		for seed := range uint64(900) {
			random := rand.New(rand.NewPCG(seed, 0))
			options := newOptions([]int{5, 5, 40, 200}[seed%4], seed%4 == 0)
			rate, cells := 0.1*math.Pow(40, random.Float64()), options.Timeline.GetCurrent()
			if slack := cells.End - cells.First - 10; slack > 0 {
				cells.First += random.IntN(slack)
				cells.End = cells.First + 10
			}
			measure := func(size float64) Result { // Each call has the same records before cells.
				return Measure(options, drawSeries(rand.New(rand.NewPCG(seed, 1)), options, kind, rate, size, cells))
			}
			healthy := measure(0)
			if len(healthy.Changes) > 0 {
				t.Errorf("kind=%s seed=%d: changes=%+v, expected none", kind, seed, healthy.Changes)
			}
			size := healthy.Limits[kindIndex].Detectable
			if math.IsInf(size, 1) {
				continue
			}
			if caseCount++; len(measure(size).Changes) == 0 {
				missCount++
			}
			if measure(size / 2).Limits[kindIndex].Measured < size/2 {
				understatedCount++
			}
		}
		if caseCount < minCaseCount || max(missCount, understatedCount) > maxWrongCaseShare*caseCount {
			t.Errorf("kind=%s: miss_count=%g understated_count=%g of %g cases, expected at most %g%% of %d or more",
				kind, missCount, understatedCount, caseCount, 100*maxWrongCaseShare, minCaseCount)
		}
	}
}

func TestAnEndedChangeCountsOnlyInAGivenWindow(t *testing.T) {
	for _, isOngoing := range []bool{false, true} {
		options := newOptions(5, isOngoing)
		cells := changepoint.Interval{First: baselineCellCount, End: baselineCellCount + 3}
		result := Measure(options, drawSeries(rand.New(rand.NewPCG(1, 0)), options, detect.Failures, 3, 0.9, cells))
		if len(result.Changes) == 0 != isOngoing || result.Limits[0].Measured < 0.5 {
			t.Errorf("is_ongoing=%t: result=%+v, expected a limit above 0.5, and a change only in a given window",
				isOngoing, result)
		}
	}
}

func TestAHostIsComparedWithItsServiceAndItself(t *testing.T) {
	options := newOptions(5, true)
	for firstCell, expectedCount := range map[int]int{0: 0, baselineCellCount: 1} {
		random := rand.New(rand.NewPCG(1, 0))
		series := drawSeries(random, options, detect.Failures, 20, 0, changepoint.Interval{})
		host := drawSeries(random, options, detect.Failures, 1, 0.5, changepoint.Interval{First: firstCell,
			End: math.MaxInt})
		series[0].Hosts = []HostSeries{{
			Host: "web-1", FillSamples: func(samples changepoint.Series) { copy(samples, host[0].Samples) },
		}}
		if changes := Measure(options, series).Changes; len(changes) != expectedCount || expectedCount > 0 &&
			changes[0].Host != "web-1" {
			t.Errorf("first_cell=%d: changes=%+v, expected %d of web-1", firstCell, changes, expectedCount)
		}
	}
}
