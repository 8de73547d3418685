package named

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect/metrics"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

func TestAShareIsNegligibleOnlyIfEveryCellIs(t *testing.T) {
	for name, testCase := range map[string]struct {
		shares   changepoint.Series
		expected bool
	}{
		"no match":    {changepoint.Series{{Weight: 500}, {}}, true},
		"rare match":  {changepoint.Series{{Sum: 1, Weight: 1000}}, true},
		"short burst": {changepoint.Series{{Weight: 1e6}, {Sum: 20, Weight: 100}}, false},
		"few records": {changepoint.Series{{Weight: 10}}, false},
	} {
		if actual := IsShareNegligible(testCase.shares); actual != testCase.expected {
			t.Errorf("%s: IsShareNegligible=%t, expected %t", name, actual, testCase.expected)
		}
	}
}

func TestOnlyARiseOfAnIdleCounterNeedsNoRows(t *testing.T) {
	const stepNanos = int64(10 * time.Second)
	timeline := &changepoint.Timeline{
		Cells: []model.TimeRange{{End: stepNanos}, {Start: stepNanos, End: 2 * stepNanos}}, CurrentStart: 1,
	}
	newCell := func(increase float64) (cell summary.MetricCell) {
		cell.AddIncrease(semconv.Counter, increase, 0, stepNanos/1e6)
		return cell
	}
	for name, testCase := range map[string]struct {
		current  summary.MetricCell
		ratio    float64
		expected Outcome
	}{
		"idle":        {newCell(0), 2, Absent},
		"an increase": {newCell(1), 2, Undecided},
		"a fall":      {newCell(0), 0.5, Undecided},
		"first point": {summary.MetricCell{Count: 1}, 2, Undecided},
	} {
		screen, cells := Screen{Outcome: Undecided}, []summary.MetricCell{newCell(1), testCase.current}
		series := []summary.Metric{{Instrument: semconv.Counter, Name: "errors_total", Cells: cells}}
		screen.TestHealthMetric(timeline, series, "errors_total", metrics.NamedChange{Ratio: testCase.ratio})
		if screen.Outcome != testCase.expected {
			t.Errorf("%s: outcome=%d, expected %d", name, screen.Outcome, testCase.expected)
		}
	}
}
