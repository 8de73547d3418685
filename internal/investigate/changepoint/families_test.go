package changepoint

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// A family draws the level of each of familyCellCount cells of 10 s, whose last 30 are the current window.
type family func(random *rand.Rand) func(cell int) float64

const familyCellCount = 360

var errorTest = Test{Distribution: Poisson, MinRatio: 3, MinDifference: 0.03, BurstFactor: 2, IsEpisodic: true}

func newFamilyTimeline() *Timeline {
	timeline := &Timeline{CurrentStart: familyCellCount - 30, IsOpen: true}
	for cell := range int64(familyCellCount) {
		timeline.Cells = append(timeline.Cells, model.TimeRange{Start: cell * 1e10, End: (cell + 1) * 1e10})
	}
	return timeline
}

func drawCounts(random *rand.Rand, getRate func(cell int) float64) Series {
	series := make(Series, familyCellCount)
	for cell := range series {
		series[cell].Weight = 10
		for remaining := 10*getRate(cell) - random.ExpFloat64(); remaining > 0; remaining -= random.ExpFloat64() {
			series[cell].Sum++
		}
	}
	return series
}

// newFault returns the family in which getShare, of the cells since the onset, adds 0.3 to 3 events a second.
func newFault(minAge, maxAge int, getShare func(age int) float64) family {
	return func(random *rand.Rand) func(int) float64 {
		onset, usual, size := familyCellCount-minAge-random.IntN(maxAge-minAge), random.Float64()/30, 0.3+2.7*random.Float64()
		return func(cell int) float64 {
			if cell < onset {
				return usual
			}
			return usual + size*getShare(cell-onset)
		}
	}
}

func TestScanFindsFaultsAndNoUsualVariation(t *testing.T) {
	const caseCount, minEvidence = 300, 7 // A scope of 5 services needs that.
	for name, testCase := range map[string]struct {
		draw               family
		minShare, maxShare float64
	}{
		"steady": {newFault(1, 2, func(int) float64 { return 0 }), 0, 0.004},
		"wandering": {func(random *rand.Rand) func(int) float64 {
			logarithm := 0.0
			return func(int) float64 {
				logarithm = 0.9*logarithm + 0.3*random.NormFloat64()
				return math.Exp(logarithm)
			}
		}, 0, 0.02},
		"bursts": {func(random *rand.Rand) func(int) float64 {
			end, length := 0, 2+random.IntN(12)
			return func(cell int) float64 {
				if random.IntN(40) == 0 {
					end = cell + length
				}
				return min(1, max(0, float64(end-cell)))
			}
		}, 0, 0.02},
		"step":     {newFault(9, 150, func(int) float64 { return 1 }), 0.97, 1},
		"ramp":     {newFault(30, 100, func(age int) float64 { return min(1, float64(age)/30) }), 0.97, 1},
		"episode":  {newFault(24, 30, func(age int) float64 { return float64(1 - min(age/18, 1)) }), 0.95, 1},
		"relapse":  {newFault(135, 150, func(age int) float64 { return float64(1 - age/60%2) }), 0.95, 1},
		"flapping": {newFault(75, 120, func(age int) float64 { return float64(1 - age/8%2) }), 0.9, 1},
	} {
		foundCount := 0.0
		for seed := range uint64(caseCount) {
			random := rand.New(rand.NewPCG(seed, 0))
			shift := newFamilyTimeline().Scan(drawCounts(random, testCase.draw(random)), errorTest)
			if shift.IsSignificant() && shift.Evidence >= minEvidence {
				foundCount++
			}
		}
		if share := foundCount / caseCount; share < testCase.minShare || share > testCase.maxShare {
			t.Errorf("family=%s: found_share=%.3f, expected %g to %g", name, share, testCase.minShare, testCase.maxShare)
		}
	}
}

func TestOnsetCellsHoldForSteps(t *testing.T) {
	const caseCount, usualRate, addedRate = 200, 0.01, 0.1
	timeline, foundCount, containedCount := newFamilyTimeline(), 0, 0
	for seed := range uint64(caseCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		shift := timeline.Scan(drawCounts(random, func(cell int) float64 {
			return usualRate + addedRate*float64(cell/timeline.CurrentStart)
		}), errorTest)
		if shift.IsSignificant() {
			foundCount++
		}
		if shift.OnsetCells.Contains(timeline.CurrentStart) {
			containedCount++
		}
	}
	if foundCount < caseCount*9/10 || containedCount < caseCount*8/10 {
		t.Errorf("found_count=%d contained_count=%d of %d, expected 90%% and 80%%", foundCount, containedCount, caseCount)
	}
}

// newLookbackTimeline returns two days of cells that grow with their age, and that end at 0.
func newLookbackTimeline() *Timeline {
	timeline, start := &Timeline{IsOpen: true}, -48*time.Hour
	for _, rung := range [...]struct{ step, end time.Duration }{
		{6 * time.Hour, -24 * time.Hour}, {time.Hour, -3 * time.Hour}, {5 * time.Minute, -30 * time.Minute},
		{time.Minute, -15 * time.Minute}, {10 * time.Second, 0},
	} {
		for ; start < rung.end; start += rung.step {
			timeline.Cells = append(timeline.Cells, model.TimeRange{Start: int64(start), End: int64(start + rung.step)})
		}
	}
	timeline.CurrentStart = len(timeline.Cells) - 54
	return timeline
}

func TestScanFindsOldFaultsOfSparseSeries(t *testing.T) {
	const caseCount = 500
	test := Test{
		Distribution: Binomial, MinRatio: 2, MinDifference: 0.005, MaxDifference: 0.1, IsFailureShare: true,
		RecurrenceEvidence: MinEvidence, TailRate: 2,
	}
	for name, pause := range map[string]model.TimeRange{"steady": {}, "relapse": {Start: int64(-time.Hour), End: int64(-20 * time.Minute)}} {
		timeline, missedCount, misdatedCount := newLookbackTimeline(), 0, 0
		for seed := range uint64(caseCount) {
			random := rand.New(rand.NewPCG(seed, 0))
			onset, share := -int64(2*time.Hour)-random.Int64N(int64(20*time.Hour)), 0.3+0.5*random.Float64()
			series := make(Series, len(timeline.Cells))
			for cell, times := range timeline.Cells {
				for now := times.Start; now < times.End; now += int64(10 * time.Second) {
					series[cell].Weight++
					if draw := random.Float64(); draw < 0.001 || now >= onset && !pause.Contains(now) && draw < share {
						series[cell].Sum++
					}
				}
			}
			if shift := timeline.Scan(series, test); !shift.IsSignificant() {
				missedCount++
			} else if pause.IsEmpty() && timeline.Cells[shift.Cells.First].Start > onset+int64(time.Hour) {
				misdatedCount++
			}
		}
		if missedCount > 0 || misdatedCount > caseCount/100 {
			t.Errorf("family=%s: missed_count=%d misdated_count=%d of %d, expected 0 and at most 1%%", name, missedCount, misdatedCount, caseCount)
		}
	}
}

// Of 1.5 requests a second, 3 to 10% fail from 10 minutes before the end.
func TestChanceRarelyEndsSparseFailures(t *testing.T) {
	const caseCount = 3000
	test := Test{Distribution: Binomial, MinRatio: 2, MinDifference: 0.005, MaxDifference: 0.1, IsFailureShare: true}
	countEnded := func(healthyCellCount int) (endedCount int) {
		for seed := range uint64(caseCount) {
			random := rand.New(rand.NewPCG(seed, 0))
			series, share := make(Series, familyCellCount), 0.03+0.07*random.Float64()
			for cell := range series {
				for ; series[cell].Weight < 15; series[cell].Weight++ {
					if age := familyCellCount - cell; healthyCellCount < age && age <= 60 && random.Float64() < share {
						series[cell].Sum++
					}
				}
			}
			if shift := newFamilyTimeline().Scan(series, test); shift.IsSignificant() && !shift.IsOngoing {
				endedCount++
			}
		}
		return endedCount
	}
	if continuingCount, endedCount := countEnded(0), countEnded(24); continuingCount > caseCount/500 || endedCount < caseCount*95/100 {
		t.Errorf("%d continuing and %d ended faults of %d count as ended, expected at most 0.2%% and at least 95%%", continuingCount, endedCount, caseCount)
	}
}
