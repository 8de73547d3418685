package investigate

import (
	"math"
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/summary"
)

func TestCompareWindowsExpandsOnlyMovedSeries(t *testing.T) {
	compared := benchmarkWindows
	var summaries [2][]*summary.Summary
	for window, times := range compared.list() {
		for start := times.Start; start < times.End; start += minute {
			var rows []blocktest.Row
			addPoint := func(series block.Series, value float64) {
				rows = append(rows, blocktest.Row{"time": start, "service": "cart", "series": series.Encode(), "value": value})
			}
			addPoint(block.Series{Name: "steady_gauge"}, 100+float64(start/minute%3))
			addPoint(block.Series{Name: "doubled_gauge"}, 100*float64(1+window))
			addPoint(block.Series{Name: "steady_counter", Kind: block.Sum, Temporality: block.Delta}, 60)
			if window == current {
				addPoint(block.Series{Name: "new_counter", Kind: block.Sum, Temporality: block.Delta}, 80)
			} else {
				addPoint(block.Series{Name: "ended_gauge"}, 5)
			}
			built := blocktest.Build(testTenant, model.Metrics, rows...)
			summaries[window] = append(summaries[window], summary.Build(built, 0, built.RowCount)[0].Summary)
		}
	}
	cells := newTimeline(compared, minute)
	// The means of both windows, by name. A series that did not move has no cells.
	expected := map[string][]float64{"steady_gauge": nil, "steady_counter": nil, "doubled_gauge": {100, 200}, "new_counter": {0, 80.0 / 60}, "ended_gauge": {5, 0}}
	set := compareWindows(cells, describeWindows(cells, summaries), new(workspace))
	if len(set.series) != len(expected) {
		t.Fatalf("series_count=%d, expected %d", len(set.series), len(expected))
	}
	for _, series := range set.series {
		name := summary.ParseMetric(series.key).Name
		if (series.values == nil) != (expected[name] == nil) {
			t.Fatalf("series=%s has cell_count=%d, expected the means %v", name, len(series.values), expected[name])
		}
		for window, mean := range expected[name] {
			if actual := sumCells(series.values[window*cells.baselineCount:][:cells.baselineCount]).getMean(); math.Abs(actual-mean) > 1e-4 {
				t.Errorf("series=%s window=%d: mean=%g, expected %g", name, window, actual, mean)
			}
		}
	}
}
