package changepoint

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// phase is cellCount cells of 10 s in which each of 100 requests fails with the probability level.
type phase struct {
	cellCount int
	level     float64
}

func generateFailures(phases []phase) (timeline Timeline, series Series) {
	const requestCount, cellNanos = 100, int64(10 * time.Second)
	random := rand.New(rand.NewPCG(1, 2))
	for _, current := range phases {
		for range current.cellCount {
			sample, start := Sample{Weight: requestCount}, int64(len(series))*cellNanos
			for range requestCount {
				if random.Float64() < current.level {
					sample.Sum++
				}
			}
			series = append(series, sample)
			timeline.Cells = append(timeline.Cells, model.TimeRange{Start: start, End: start + cellNanos})
		}
	}
	return timeline, series
}

func TestScan(t *testing.T) {
	const healthy, faulty = 0.002, 0.3
	for _, testCase := range []struct {
		name              string
		phases            []phase
		currentStart      int
		isOpen            bool
		expectedCells     Interval // Empty if no shift is significant.
		isOngoingExpected bool
	}{
		{"no change", []phase{{90, healthy}}, 60, true, Interval{}, false},
		{"step in the window", []phase{{70, healthy}, {20, faulty}}, 60, false, Interval{70, 90}, true},
		{"ended fault", []phase{{65, healthy}, {10, faulty}, {15, healthy}}, 60, false, Interval{65, 75}, false},
		{"onset before the window", []phase{{12, healthy}, {130, faulty}}, 112, true, Interval{12, 142}, true},
		{
			"earlier incident in the baseline", []phase{{20, healthy}, {30, 0.9}, {20, healthy}, {12, faulty}},
			52, true, Interval{70, 82}, true,
		},
		{
			"periodic burst", []phase{
				{10, healthy}, {2, faulty}, {20, healthy}, {2, faulty}, {20, healthy}, {2, faulty},
			},
			40, true, Interval{}, false,
		},
		{"empty baseline", []phase{{30, faulty}}, 0, false, Interval{}, false},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			timeline, series := generateFailures(testCase.phases)
			timeline.CurrentStart, timeline.IsOpen = testCase.currentStart, testCase.isOpen
			shift := timeline.Scan(series, Test{Distribution: Binomial, MinRatio: 2, MinDifference: 0.005})
			if !shift.IsSignificant() {
				shift = Shift{}
			}
			if shift.Cells != testCase.expectedCells || shift.IsOngoing != testCase.isOngoingExpected {
				t.Errorf("shift=%+v, expected cells=%v is_ongoing=%t", shift, testCase.expectedCells,
					testCase.isOngoingExpected)
			}
		})
	}
}
