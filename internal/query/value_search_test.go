package query

import (
	"math"
	"reflect"
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/dispatch"
	"github.com/epochstore/epochstore/internal/query/scan/scantest"
)

func TestAttributeEqualitiesSelectTheSameRowsInParts(t *testing.T) {
	literals := []any{
		"ORD-912345678", "912345678", 912345678, 912345678.0, -1000000, 0.123456789, "0.123456789", int64(1 << 62),
		float64(1 << 62), "4611686018427387904", "4611686018427388000", "c29tZSBieXRlcw==", "Infinity", "short", true,
	}
	for _, signal := range model.Signals {
		var blocks []*block.Block
		store := scantest.NewStore(nil)
		for _, value := range append([]any{[]byte("some bytes"), math.Inf(1)}, literals...) {
			for _, row := range []blocktest.Row{
				{"attr.order.id": value}, {"attr.order.id": []any{1, value}},
				{"attr.order": map[string]any{"id": value}},
				{"resource.order.id": value},
			} {
				row["time"], row["value"] = len(blocks)+1, 1.0
				blocks = append(blocks, blocktest.Build("tenant", signal, row, row, row, row, row, row, row, row, row))
				if err := store.AddPart(false, blocks[len(blocks)-1]); err != nil {
					t.Fatal(err)
				}
			}
		}
		countRows := func(engine *Engine, filter Filter) (_ []Row, scannedCount int64) {
			var statistics dispatch.Statistics
			result, err := engine.Execute(dispatch.WithStatistics(t.Context(), &statistics), memorySnapshot, Request{
				Signal: signal, End: model.Time(len(blocks) + 1), Filter: []Filter{filter},
				Aggregates: []Aggregate{{Op: "count"}},
			})
			if err != nil {
				t.Fatal(err)
			}
			return result.Rows, statistics.Get(dispatch.CounterScannedRows)
		}
		inParts := NewEngine(Options{Transport: store, Catalog: store, Logs: store, Parts: store})
		for _, field := range []string{"attr.order.id", "resource.order.id"} {
			for _, literal := range literals {
				for _, filter := range []Filter{
					{Field: field, Op: OpEqual, Value: literal}, {Field: field, Op: OpNotEqual, Value: literal},
					{Field: field, Op: OpIn, Value: []any{"ORD-912345678", literal}},
					{Field: field, Op: OpIn, Value: []any{nil, literal}},
				} {
					actual, scannedCount := countRows(inParts, filter)
					expected, allCount := countRows(newMemoryEngine(blocks), filter)
					if !reflect.DeepEqual(actual, expected) {
						t.Errorf("signal=%s filter=%v: rows=%v, expected %v", signal, filter, actual, expected)
					}
					if signal != model.Metrics && filter.Op == OpEqual && literal == literals[0] &&
						scannedCount > allCount/5 {
						t.Errorf("signal=%s filter=%v: scanned_row_count=%d of %d", signal, filter, scannedCount,
							allCount)
					}
				}
			}
		}
	}
}
