package report

import (
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/querytest"
)

func TestLevelsOfCountersFollowFromTheirRows(t *testing.T) {
	// Each of two workers has 3 successes and 1 failure a second. The first is cumulative, and the second sends deltas.
	var rows []blocktest.Row
	for seconds := 10; seconds < 200; seconds += 10 {
		for code, rate := range map[int]int{200: 3, 500: 1} {
			for worker, temporality := range []block.Temporality{block.Cumulative, block.Delta} {
				rows = append(rows, blocktest.Row{
					"time": (1_800_000_000 + seconds) * 1e9, "service": "web", "resource.process.pid": worker,
					"name": "requests", "kind": block.Sum, "temporality": temporality, "attr.code": code,
					"value":      []int{5000 + rate*seconds, 10 * rate}[worker],
					"start_time": (1_800_000_000 + worker*(seconds-10)) * 1e9,
				})
			}
		}
	}
	engine := querytest.NewEngine([]*block.Block{blocktest.Build("default", model.Metrics, rows...)})
	snapshot := catalog.Snapshot{
		Tenant: "default", Epoch: &catalog.Epoch{OldestUnflushed: []int64{0}, ClusterVersion: model.Version040},
	}
	for measure, expected := range map[detect.Measure]float64{
		detect.MeasureRate: 8, detect.MeasureStreamRate: 2, detect.MeasureShare: 0.25, detect.MeasureIncrease: 480,
	} {
		window := MetricQuery{
			Symptom: &detect.Symptom{
				Service: "web", Name: "requests", Kind: detect.Failures, Measure: measure,
				OutcomeKeys:   []string{"code"},
				IntervalNanos: 10e9,
			},
			Times: model.TimeRange{Start: 1_800_000_100e9, End: 1_800_000_160e9},
		}
		result, err := engine.Execute(t.Context(), snapshot, window.BuildRequest())
		if err != nil {
			t.Fatal(err)
		}
		if actual, _ := window.ComputeLevel(result.Rows); actual != expected {
			t.Errorf("measure=%d: level=%v, expected %v", measure, actual, expected)
		}
	}
}

func TestCountersOfDifferentResourcesAreSeparateStreams(t *testing.T) {
	var rows []blocktest.Row
	for seconds := 10; seconds < 200; seconds += 10 {
		for database, value := range map[string]int{"archive": 1_000_000 + seconds, "payments": 100 * seconds} {
			rows = append(rows, blocktest.Row{
				"time": (1_800_000_000 + seconds) * 1e9, "service": "db", "resource.database": database,
				"name": "commits", "kind": block.Sum, "temporality": block.Cumulative, "value": value,
			})
		}
	}
	engine := querytest.NewEngine([]*block.Block{blocktest.Build("default", model.Metrics, rows...)})
	snapshot := catalog.Snapshot{
		Tenant: "default", Epoch: &catalog.Epoch{OldestUnflushed: []int64{0}, ClusterVersion: model.Version040},
	}
	window := MetricQuery{
		Symptom: &detect.Symptom{Service: "db", Name: "commits", Measure: detect.MeasureRate, IntervalNanos: 10e9},
		Times:   model.TimeRange{Start: 1_800_000_100e9, End: 1_800_000_160e9},
	}
	result, err := engine.Execute(t.Context(), snapshot, window.BuildRequest())
	if err != nil {
		t.Fatal(err)
	}
	if actual, _ := window.ComputeLevel(result.Rows); actual != 101 {
		t.Errorf("level=%v, expected 101", actual)
	}
}
