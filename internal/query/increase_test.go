package query_test

import (
	"math"
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/query/querytest"
	"github.com/epochstore/epochstore/internal/query/scan/scantest"
)

func TestIncreaseSpansResetsAndInterleavedBlocks(t *testing.T) {
	var rows [2][]blocktest.Row
	for index, value := range []any{100, 110.5, math.NaN(), 120, 5, 15, 2, 4} {
		point := blocktest.Row{"time": index + 1, "name": "requests", "value": value}
		rows[index%2] = append(rows[index%2], point)
		rows[0] = append(rows[0], point, blocktest.Row{"time": index + 1, "name": "uptime", "value": index})
	}
	engine := querytest.NewEngine([]*block.Block{
		blocktest.Build("a", model.Metrics, rows[1]...), blocktest.Build("a", model.Metrics, rows[0]...),
	})
	request := query.Request{Signal: model.Metrics, End: 100, GroupBy: []string{"name"}, Aggregates: []query.Aggregate{
		{Op: query.OpIncrease, Field: "value"}, {Op: query.OpIncrease, Field: "count"},
	}}
	epoch := &catalog.Epoch{OldestUnflushed: []int64{0}}
	result, err := engine.Execute(t.Context(), catalog.Snapshot{Tenant: "a", Epoch: epoch}, request)
	if err != nil || len(result.Rows) != 2 || result.Rows[0].Values[0] != 39 || result.Rows[0].Values[1] != 0 ||
		result.Rows[1].Values[0] != 7 {
		t.Errorf("result=%+v err=%v, expected increases of 39 and 7, and 0 without input", result, err)
	}
}

// A repeated aggregate of a part that its range divides is answered from an index.
func TestRepeatedIncreaseOfAPartKeepsItsValue(t *testing.T) {
	var rows []blocktest.Row
	for index := range 100 {
		rows = append(rows, blocktest.Row{"time": index + 1, "name": "requests", "value": 10 * index})
	}
	store := scantest.NewStore(nil)
	if err := store.AddPart(false, blocktest.Build("a", model.Metrics, rows...)); err != nil {
		t.Fatal(err)
	}
	engine := querytest.NewStoreEngine(store)
	for end := 50; end < 55; end++ {
		result, err := engine.Execute(t.Context(), catalog.Snapshot{Tenant: "a", Epoch: scantest.Epoch}, query.Request{
			Signal: model.Metrics, End: model.Time(end), GroupBy: []string{"name"},
			Aggregates: []query.Aggregate{{Op: query.OpIncrease, Field: "value"}},
		})
		if expected := float64(10 * (end - 2)); err != nil || len(result.Rows) != 1 || result.Rows[0].Values[0] != expected {
			t.Errorf("end=%d has result=%+v and err=%v, expected an increase of %g", end, result, err, expected)
		}
	}
}
