package investigate

import (
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/summary"
)

func TestDetectVanishedTemplate(t *testing.T) {
	cells := newTimeline(localizedWindows, summary.BucketNanos)
	for _, testCase := range []struct {
		name string
		// The records of each cell, before and in the last changedCellCount cells.
		tested, others, requests, otherRequests [2]uint32
		changedCellCount                        int
		expected                                bool
	}{
		{"stops in a surge", [2]uint32{10, 0}, [2]uint32{100, 2000}, [2]uint32{50, 1000}, [2]uint32{}, 30, true},
		{"keeps its rate in a surge", [2]uint32{10, 10}, [2]uint32{100, 2000}, [2]uint32{50, 1000}, [2]uint32{}, 30, false},
		{"stopped 20 s ago", [2]uint32{10, 0}, [2]uint32{100, 100}, [2]uint32{}, [2]uint32{}, 2, true},
		{"is missing from one cell", [2]uint32{10, 0}, [2]uint32{100, 100}, [2]uint32{}, [2]uint32{}, 1, false},
		{"one of two statements stops", [2]uint32{160, 50}, [2]uint32{200, 200}, [2]uint32{100, 100}, [2]uint32{100, 100}, 6, true},
		{"another operation replaces its own", [2]uint32{160, 50}, [2]uint32{200, 310}, [2]uint32{100, 30}, [2]uint32{100, 170}, 6, false},
		{"is lower in the whole window", [2]uint32{160, 50}, [2]uint32{200, 200}, [2]uint32{100, 100}, [2]uint32{100, 100}, 90, false},
	} {
		newSeries := func(counts [2]uint32) templateSeries {
			series := templateSeries{counts: slices.Concat(
				slices.Repeat(counts[:1], cells.cellCount-testCase.changedCellCount), slices.Repeat(counts[1:], testCase.changedCellCount))}
			series.totals = [2]float64{float64(sumCounts(series.counts[:cells.baselineCount])), float64(sumCounts(series.counts[cells.baselineCount:]))}
			return series
		}
		logs := &logSeries{counts: make([]float64, cells.cellCount), templates: []templateSeries{newSeries(testCase.tested), newSeries(testCase.others)}}
		logs.sumTemplates(&cells)
		if testCase.requests[0] > 0 {
			logs.requests = []templateSeries{newSeries(testCase.requests), newSeries(testCase.otherRequests)}
		}
		found := cells.detectLogAnomalies(logs, 1, nil)
		if slices.ContainsFunc(found, func(change anomaly) bool { return change.isSignificant() && change.isAbsence() }) != testCase.expected {
			t.Errorf("%s: anomalies=%+v, expected has_vanished=%t", testCase.name, found, testCase.expected)
		}
	}
}
