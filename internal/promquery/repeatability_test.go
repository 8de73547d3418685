package promquery

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/wire"
)

func TestTiesOverASubqueryAreRepeatable(t *testing.T) {
	var rows []blocktest.Row
	for host := range 20 {
		for seconds := 0; seconds <= 600; seconds += 60 {
			rows = append(rows, blocktest.Row{"time": seconds * 1e9, "name": "m", "value": 1, "host": fmt.Sprint(host)})
		}
	}
	engine := newRowEngine(rows)
	for text, steps := range map[string]Steps{
		"topk(3, avg_over_time((m > bool 0)[10m:1m]))":         {Start: 600_000, End: 600_000},
		"sort_desc(quantile_over_time(0.5, (m * 2)[10m:1m]))":  {Start: 600_000, End: 600_000},
		"limitk(3, avg_over_time((m > bool 0)[10m:1m] @ 600))": {Start: 540_000, End: 600_000, Interval: 60_000},
	} {
		results := map[string]bool{}
		for range 20 {
			value, _, err := newTestReader(engine).Evaluate(t.Context(), text, steps, 0)
			if err != nil || value.String() == "" {
				t.Fatalf("%s = %v, error=%v", text, value, err)
			}
			results[value.String()] = true
		}
		if len(results) != 1 {
			t.Errorf("%s has result_count=%d, expected 1", text, len(results))
		}
	}
}

func TestSummaryMarkerEndsOnlyItsQuantiles(t *testing.T) {
	quantiles := wire.AppendDelimitedField(nil, 6, wire.AppendFixed64Field(nil, 1, 0))
	engine := newRowEngine([]blocktest.Row{
		{"time": int(1e9), "name": "m", "kind": block.Summary, "count": 1, block.ColumnExtra: quantiles},
		{"time": int(2e9), "name": "m", "kind": block.Summary, block.ColumnFlags: block.FlagNoRecordedValue},
	})
	actual, _, err := newTestReader(engine).Evaluate(t.Context(), "count(m)", Steps{Start: 2000, End: 2000}, 0)
	if expected := "{} => 1 @[2000]"; err != nil || actual.String() != expected {
		t.Errorf("result=%v, error=%v; expected %q", actual, err, expected)
	}
}

// Prometheus's engine misses the time of @ if the first step of a subquery with an offset is that of its parent.
func TestTimestampInASubqueryIgnoresItsOffset(t *testing.T) {
	expectedResults := map[string]string{}
	for _, modifier := range []string{"offset -40s", "offset -50s", "offset -55s", "@ 355"} {
		for _, inner := range []string{
			"m @ 90", "max_over_time(m[1m] @ 90)", "sum(m @ 90)", "m @ 90 + m * 0", "max_over_time(m[1m:15s] @ 90)",
			"quantile_over_time(time() / time(), m[1m] @ 90)",
		} {
			expectedResults["max_over_time(("+inner+")[1m:10s] "+modifier+")"] = "{} => 90"
		}
	}
	checkResults(t, buildCounter(nil, 1, 0, 600), 300_000, expectedResults)
}
