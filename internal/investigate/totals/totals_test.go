package totals

import (
	"testing"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// testMinute is the records of a service in one minute.
type testMinute struct{ requestCount, failureCount, millis, errorLogCount int64 }

func (m testMinute) buildCell() Cell {
	rollups := &summary.Summary{
		Requests: make([]summary.SpanCell, 1),
		Templates: []summary.Template{
			{Severity: summary.SeverityError, Text: "timeout", Cells: []int64{m.errorLogCount}},
		},
	}
	for index := range m.requestCount {
		outcome := semconv.OutcomeOK
		if index < m.failureCount {
			outcome = semconv.OutcomeFailed
		}
		rollups.Requests[0].AddSpan(m.millis*1e6, outcome)
	}
	return Cell{BuildVector(&changepoint.Timeline{Cells: []model.TimeRange{{End: summary.MinuteNanos}}}, rollups), 60}
}

func TestHasRegressionNeedsALastingChangeBeyondChance(t *testing.T) {
	usual := testMinute{requestCount: 1000, failureCount: 2, millis: 20}
	failing := testMinute{requestCount: 1000, failureCount: 100, millis: 20}
	for name, test := range map[string]struct {
		baseline, current [2]testMinute
		isExpected        bool
	}{
		"no change":      {[2]testMinute{usual, usual}, [2]testMinute{usual, {1100, 4, 22, 1}}, false},
		"failures":       {[2]testMinute{usual, usual}, [2]testMinute{failing, failing}, true},
		"recovery":       {[2]testMinute{failing, failing}, [2]testMinute{usual, usual}, false},
		"one burst":      {[2]testMinute{usual, usual}, [2]testMinute{usual, failing}, false},
		"latency":        {[2]testMinute{usual, usual}, [2]testMinute{{1000, 2, 40, 0}, {1000, 2, 40, 0}}, true},
		"new error logs": {[2]testMinute{usual, usual}, [2]testMinute{{1000, 2, 20, 50}, {1000, 2, 20, 50}}, true},
		"no requests":    {[2]testMinute{usual, usual}, [2]testMinute{}, true},
		"too few requests": {
			[2]testMinute{{3, 0, 20, 0}, {3, 0, 20, 0}}, [2]testMinute{{3, 1, 20, 0}, {3, 1, 20, 0}}, false,
		},
	} {
		cells := []Cell{
			test.baseline[0].buildCell(),
			test.baseline[1].buildCell(),
			test.current[0].buildCell(),
			test.current[1].buildCell(),
		}
		if actual := HasRegression(cells, 2, detect.ComputeMinEvidence(4000)); actual != test.isExpected {
			t.Errorf("%s: HasRegression=%t, expected %t", name, actual, test.isExpected)
		}
	}
}
