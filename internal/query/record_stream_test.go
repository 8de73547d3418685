package query

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/scan"
	"github.com/epochstore/epochstore/internal/waittest"
)

func TestStreamRowsEqualsThePagesOfExecute(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	c := newTestCluster(t, random, Options{})
	// Three slices' worth of rows share the first and the last time, many of them identical.
	for shardID := range model.ShardID(testShardCount) {
		rows := make([]blocktest.Row, 3*firstSliceRows)
		for index := range rows {
			timeNanos := pickOne(random, 0, random.Int64N(testSpanNanos), testSpanNanos)
			rows[index] = blocktest.Row{
				"time": timeNanos, "service": pickOne(random, "a", "b"), "body": fmt.Sprint("line ", random.IntN(5000)),
			}
		}
		c.appendBatch(shardID, blocktest.Build("tenant", model.Logs, rows...))
	}
	c.flush(0)
	snapshot, engine := c.seal(), c.nodes[0].engine
	for name, request := range map[string]Request{
		"ascending": {},
		"descending with a filter": {
			Order: OrderDescending, Filter: []Filter{{Field: "service", Op: OpEqual, Value: "a"}},
		},
		"limit among tied rows":     {Limit: 2 * firstSliceRows},
		"limit in the second slice": {Limit: 4 * firstSliceRows},
		"no rows":                   {Filter: []Filter{{Field: "service", Op: OpEqual, Value: "absent"}}},
		"groups":                    {GroupBy: []string{"time"}, Aggregates: []Aggregate{{Op: OpCount}}},
	} {
		t.Run(name, func(t *testing.T) {
			request.Signal, request.Start, request.End, request.Fields = model.Logs, math.MinInt64,
				math.MaxInt64, []string{"body"}
			if request.Aggregates != nil {
				request.Fields = nil
			}
			var actual []Row
			callCount := 0
			err := engine.StreamRows(t.Context(), snapshot, request, func(rows []Row) error {
				for _, row := range rows {
					actual = append(actual, Row{JSON: bytes.Clone(row.JSON)})
				}
				callCount++
				return nil
			})
			limit := request.Limit
			request.Limit = MaxLimit
			expected := readAllPages(t, []*Engine{engine}, random, snapshot, request)
			if limit > 0 {
				expected = expected[:limit]
			}
			if err != nil || callCount == 0 ||
				!slices.EqualFunc(actual, expected, func(a, b Row) bool { return bytes.Equal(a.JSON, b.JSON) }) {
				t.Fatalf("err=%v call_count=%d row_count=%d, expected the %d rows of Execute",
					err, callCount, len(actual), len(expected))
			}
		})
	}
	errClosed := errors.New("the client has disconnected")
	err := engine.StreamRows(t.Context(), snapshot, Request{Signal: model.Logs, End: math.MaxInt64},
		func([]Row) error { return errClosed })
	if !errors.Is(err, errClosed) {
		t.Errorf("err=%v, expected that of visit", err)
	}
}

func TestStreamRowsReadsAnOversizedSliceInPages(t *testing.T) {
	const rowCount = 2*firstSliceRows + 1
	rows := slices.Repeat(
		[]blocktest.Row{{"time": int64(1), "attr.padding": strings.Repeat("x", scan.MaxSliceBytes/rowCount)}}, rowCount)
	engine := newMemoryEngine([]*block.Block{
		blocktest.Build("tenant", model.Logs, append(rows, blocktest.Row{"time": int64(2)})...),
	})
	countsByTime := map[model.Time]int{}
	err := engine.StreamRows(t.Context(), memorySnapshot, Request{Signal: model.Logs, End: math.MaxInt64},
		func(rows []Row) error {
			for _, row := range rows {
				countsByTime[row.Time]++
			}
			return nil
		})
	if expected := (map[model.Time]int{1: rowCount, 2: 1}); err != nil || !maps.Equal(countsByTime, expected) {
		t.Errorf("err=%v counts_by_time=%v, expected %v", err, countsByTime, expected)
	}
}

func TestStreamRowsExceedsTheMemoryOfAQuery(t *testing.T) {
	var blocks []*block.Block
	const blockCount, blockRowCount = 120, 100
	for blockIndex := range blockCount {
		rows := make([]blocktest.Row, blockRowCount)
		for index := range rows {
			padding := strings.Repeat("x", blockIndex/60*10_000) // The second half has larger rows.
			rows[index] = blocktest.Row{"time": int64(blockIndex*blockRowCount + index), "attr.padding": padding}
		}
		blocks = append(blocks, blocktest.Build("tenant", model.Logs, rows...))
	}
	controller := admission.NewController(admission.Options{MemoryBytes: 32 << 20})
	for limit, expectedCount := range map[int]int{0: blockCount * blockRowCount, 9000: 9000} {
		ctx, admittedRequest := controller.Start(t.Context(), admission.Read, "tenant")
		request, rowCount := Request{Signal: model.Logs, End: math.MaxInt64, Limit: limit}, 0
		err := newMemoryEngine(blocks).StreamRows(ctx, memorySnapshot, request, func(rows []Row) error {
			for _, row := range rows {
				if row.Time != model.Time(rowCount) {
					return fmt.Errorf("row_index=%d has time=%d", rowCount, row.Time)
				}
				rowCount++
			}
			return nil
		})
		if err != nil || rowCount != expectedCount || admittedRequest.GetReservedBytes() != 0 {
			t.Errorf("limit=%d: err=%v row_count=%d reserved_bytes=%d, expected %d rows and no reservation",
				limit, err, rowCount, admittedRequest.GetReservedBytes(), expectedCount)
		}
		admittedRequest.Finish()
	}
}

// Streams that keep what they have read ahead can each wait for the memory of the others.
func TestStreamWaitsForMemoryWithoutHoldingAny(t *testing.T) {
	const rowCount, poolBytes = 80_000, 32 << 20
	rows := make([]blocktest.Row, rowCount)
	for index := range rows {
		rows[index] = blocktest.Row{"time": int64(index)}
	}
	for _, row := range rows[firstSliceRows:][:1000] { // The second slice is read in pages, after the third.
		row["attr.padding"] = strings.Repeat("x", 10_000)
	}
	engine := newMemoryEngine([]*block.Block{blocktest.Build("tenant", model.Logs, rows...)})
	controller := admission.NewController(admission.Options{MemoryBytes: poolBytes})
	ctx, _ := controller.Start(t.Context(), admission.Read, "tenant")
	otherMemory := admission.NewWorkingAccount(ctx)
	var visitedCount atomic.Int64
	result := make(chan error, 1)
	go func() {
		request := Request{Signal: model.Logs, End: math.MaxInt64}
		result <- engine.StreamRows(ctx, memorySnapshot, request, func(rows []Row) error {
			if visitedCount.Load() == 0 {
				time.Sleep(200 * time.Millisecond) // The stream reads ahead. The test passes without that too.
				otherMemory.AddAllocated(poolBytes)
			}
			for _, row := range rows {
				if index := visitedCount.Add(1) - 1; row.Time != model.Time(index) {
					return fmt.Errorf("row_index=%d has time=%d", index, row.Time)
				}
			}
			return nil
		})
	}()
	waittest.WaitUntil(t, time.Minute, "the stream holds no memory", func() bool {
		return len(result) > 0 || visitedCount.Load() > 0 && controller.GetReservedBytes() == poolBytes
	})
	otherMemory.Close()
	if err := <-result; err != nil || visitedCount.Load() != rowCount {
		t.Errorf("err=%v row_count=%d, expected %d", err, visitedCount.Load(), rowCount)
	}
}
