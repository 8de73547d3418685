package query

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
)

// flushConsecutiveParts stores rows whose time is their number, in parts that overlap their neighbors.
func flushConsecutiveParts(c *testCluster, partCount, rowsPerPart int) {
	for partIndex := range partCount {
		rows := make([]blocktest.Row, rowsPerPart)
		for index := range rows {
			rows[index] = blocktest.Row{"time": int64(partIndex*rowsPerPart/2 + index), "service": "a", "body": "line"}
		}
		c.appendBatch(0, blocktest.Build("tenant", model.Logs, rows...))
		c.seal()
		c.flush(0)
	}
}

func TestLimitEndsThePlan(t *testing.T) {
	const partCount, stepPartCount = 60, 4
	c := newTestCluster(t, rand.New(rand.NewPCG(1, 0)), Options{})
	flushConsecutiveParts(c, partCount, 10)
	snapshot, engine := c.seal(), c.nodes[0].engine
	engine.maxStepPartCount = stepPartCount
	for _, order := range []string{OrderAscending, OrderDescending} {
		c.plannedPartCount.Store(0)
		result, err := engine.Execute(t.Context(), snapshot,
			Request{Signal: model.Logs, Start: math.MinInt64, End: math.MaxInt64, Order: order, Limit: 5})
		if err != nil || len(result.Rows) != 5 {
			t.Fatalf("order=%s: result=%+v error=%v, expected 5 rows", order, result, err)
		}
		if count := c.plannedPartCount.Load(); count > stepPartCount {
			t.Errorf("order=%s: planned_part_count=%d, expected at most %d", order, count, stepPartCount)
		}
	}
}

func TestStreamOfManyStepsHasTheRowsOfOne(t *testing.T) {
	const partCount, rowsPerPart = 12, 3000
	c := newTestCluster(t, rand.New(rand.NewPCG(1, 0)), Options{})
	flushConsecutiveParts(c, partCount, rowsPerPart)
	snapshot, engine := c.seal(), c.nodes[0].engine
	streamRows := func(request Request, stepPartCount int64) (rows [][]byte) {
		engine.maxStepPartCount = stepPartCount
		request.Signal, request.Start, request.End = model.Logs, math.MinInt64, math.MaxInt64
		err := engine.StreamRows(t.Context(), snapshot, request, func(page []Row) error {
			for _, row := range page {
				rows = append(rows, bytes.Clone(row.JSON))
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
		return rows
	}
	for expectedCount, request := range map[int]Request{
		partCount * rowsPerPart: {}, 2*firstSliceRows + 1: {Order: OrderDescending, Limit: 2*firstSliceRows + 1},
	} {
		actual, expected := streamRows(request, 1), streamRows(request, maxStepPartCount)
		if len(expected) != expectedCount || !slices.EqualFunc(actual, expected, bytes.Equal) {
			t.Errorf("request=%+v has row_count=%d in many steps and %d in one, expected %d equal rows",
				request, len(actual), len(expected), expectedCount)
		}
	}
}
