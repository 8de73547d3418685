package query

import (
	"math/rand/v2"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
)

// TestRowsIDDeterminesResults appends late and later rows, flushes and merges, and counts a fixed range after each
// step.
func TestRowsIDDeterminesResults(t *testing.T) {
	const stepCount = 60
	times := model.TimeRange{Start: 0, End: 10 * second}
	request := Request{
		Signal: model.Logs, Start: model.Time(times.Start), End: model.Time(times.End),
		Filter: []Filter{{Field: "service", Op: OpEqual, Value: "cart"}}, Aggregates: []Aggregate{{Op: OpCount}},
	}
	services, err := request.ListServices()
	if err != nil || len(services) != 1 {
		t.Fatalf("ListServices() = %q, %v, expected one service", services, err)
	}
	for seed := range uint64(5) {
		random := rand.New(rand.NewPCG(seed, 0))
		c, countsByID := newTestCluster(t, random, Options{}), map[RowsID]float64{}
		for range stepCount {
			shardID := model.ShardID(random.IntN(testShardCount))
			switch action := random.IntN(6); action {
			case 0:
				c.flushAll()
			case 1:
				c.rewrite()
			default:
				row := blocktest.Row{"time": int64(action-2) * 20 * second, "service": "cart", "body": "text"}
				c.appendBatch(shardID, blocktest.Build("tenant", model.Logs, row))
			}
			snapshot, engine := c.seal(), pickOne(random, c.nodes...).engine
			engine.ClearCaches()
			id, idErr := engine.IdentifyRows(t.Context(), snapshot, model.Logs, services, times)
			result, err := engine.Execute(t.Context(), snapshot, request)
			if idErr != nil || err != nil {
				t.Fatal(idErr, err)
			}
			count := result.Rows[0].Values[0]
			if expected, isKnown := countsByID[id]; isKnown && count != expected {
				t.Fatalf("seed=%d: count=%v under the RowsID of count=%v", seed, count, expected)
			}
			countsByID[id] = count
		}
		if len(countsByID) < 2 || len(countsByID) == stepCount {
			t.Errorf("seed=%d: %d steps have id_count=%d, expected some shared", seed, stepCount, len(countsByID))
		}
	}
}
