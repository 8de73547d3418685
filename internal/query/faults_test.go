package query

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/dispatch"
	"github.com/epochstore/epochstore/internal/query/scan"
	"github.com/epochstore/epochstore/internal/query/scan/scantest"
	"github.com/epochstore/epochstore/internal/shard"
)

const loadedBatchCount = 24

var countRequest = Request{Signal: model.Logs, End: math.MaxInt64, Aggregates: []Aggregate{{Op: OpCount}}}

// newLoadedCluster returns a cluster with parts and log ranges that hold rowsPerBatch rows of each batch.
func newLoadedCluster(
	t *testing.T, options Options, rowsPerBatch int, newRow func(number int) blocktest.Row,
) (*testCluster, catalog.Snapshot) {
	t.Helper()
	c := newTestCluster(t, rand.New(rand.NewPCG(1, 2)), options)
	for batch := range loadedBatchCount {
		var rows []blocktest.Row
		for number := range rowsPerBatch {
			rows = append(rows, newRow(batch*rowsPerBatch+number))
		}
		shardID := model.ShardID(batch % testShardCount)
		if c.appendBatch(shardID, blocktest.Build("tenant", model.Logs, rows...)); batch < loadedBatchCount/2 {
			c.flush(shardID)
		}
	}
	return c, c.seal()
}

func newNumberedRow(number int) blocktest.Row {
	return blocktest.Row{
		"time": number, "service": "a", "host": fmt.Sprint("h", number%3), "attr.id": number, "attr.parity": number % 2,
	}
}

func TestStalledNodeIsHedged(t *testing.T) {
	c, snapshot := newLoadedCluster(t, Options{HedgeDelay: 10 * time.Millisecond}, 1, newNumberedRow)
	var statistics dispatch.Statistics
	for index, stalledNode := range c.nodes {
		stalledNode.isStalled.Store(true)
		request := countRequest
		request.Start = model.Time(index)
		for _, node := range c.nodes {
			node.engine.ClearCaches()
		}
		result, err := c.nodes[0].engine.Execute(dispatch.WithStatistics(t.Context(), &statistics), snapshot, request)
		if expected := float64(loadedBatchCount - index); err != nil || result.Rows[0].Values[0] != expected {
			t.Fatalf("stalled node=%s: result=%+v err=%v, expected count=%v", stalledNode.id, result, err, expected)
		}
		stalledNode.isStalled.Store(false)
	}
	if statistics.Get(dispatch.CounterRetries) == 0 {
		t.Error("no task was sent to another copy")
	}
}

func TestUnreachableRowsFailTheQuery(t *testing.T) {
	c, snapshot := newLoadedCluster(t, Options{RetryTimeout: 50 * time.Millisecond}, 1, newNumberedRow)
	for _, node := range c.nodes[1:] {
		node.isFailing.Store(true)
	}
	result, err := c.nodes[0].engine.Execute(t.Context(), snapshot, countRequest)
	if !model.HasCode(err, model.CodeUnavailable) {
		t.Errorf("result=%+v err=%v, expected code=unavailable", result, err)
	}
}

func TestUnreachableRowsFailBeforeTheTimeoutOfAClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := scantest.NewStore(nil)
		engine := NewEngine(Options{Transport: store, Catalog: store, Logs: unreachableLog{}, Parts: store})
		ctx, cancel := context.WithTimeout(t.Context(), 7*time.Second) // The last attempt can take 3 s more.
		defer cancel()
		if _, err := engine.Execute(ctx, memorySnapshot, countRequest); !IsUnreadable(err) {
			t.Errorf("err=%v, expected that the rows are unreadable", err)
		}
	})
}

type unreachableLog struct{}

func (unreachableLog) ReadLog(context.Context, model.LogRange, string, model.Signal) ([]shard.Rows, error) {
	return nil, model.Errorf(model.CodeUnavailable, "injected failure")
}

func TestCancellationEndsTheQuery(t *testing.T) {
	c, snapshot := newLoadedCluster(t, Options{}, 1, newNumberedRow)
	for _, node := range c.nodes {
		node.isStalled.Store(true)
	}
	ctx, cancel := context.WithCancel(t.Context())
	c.afterPlan.Store(new(func() { time.AfterFunc(10*time.Millisecond, cancel) }))
	if _, err := c.nodes[0].engine.Execute(ctx, snapshot, countRequest); err == nil {
		t.Error("the cancelled query succeeded")
	}
}

func TestMemoryBudgets(t *testing.T) {
	const poolBytes = 1 << 20
	controller := admission.NewController(admission.Options{MemoryBytes: poolBytes})
	ctx, _ := controller.Start(t.Context(), admission.Read, "tenant")
	c, snapshot := newLoadedCluster(t, Options{}, 200, newNumberedRow)
	engine, request := c.nodes[0].engine, countRequest
	request.GroupBy, request.Limit = []string{"attr.id", "attr.parity", "host"}, MaxLimit
	if _, err := engine.Execute(ctx, snapshot, request); err == nil ||
		!strings.Contains(err.Error(), fmt.Sprint("query_memory_bytes=", poolBytes/4)) {
		t.Errorf("large query: err=%v, expected the limit of one query", err)
	}
	if _, err := engine.Execute(ctx, snapshot, countRequest); err != nil {
		t.Errorf("small query: %v", err)
	}
	_, other := controller.Start(t.Context(), admission.Flush, "")
	_ = other.Reserve(poolBytes)
	if _, err := engine.Execute(ctx, snapshot, countRequest); !model.HasCode(err, model.CodeRateLimited) {
		t.Errorf("full pool: err=%v, expected code=rate_limited", err)
	}
}

func TestWildcardOmitsFieldsWithManyValues(t *testing.T) {
	c, snapshot := newLoadedCluster(t, Options{}, 50, newNumberedRow)
	request := countRequest
	request.GroupBy, request.Filter = []string{"attr.*"}, []Filter{{Field: "service", Op: OpEqual, Value: "a"}}
	for end, expectedCount := range map[model.Time]int{1000: 1002, 1001: 2} {
		request.End, request.Limit = end, MaxLimit
		result, err := c.nodes[0].engine.Execute(t.Context(), snapshot, request)
		if err != nil || len(result.Rows) != expectedCount {
			t.Errorf("%d identifiers: err=%v, or row_count is not %d", end, err, expectedCount)
		}
	}
}

func TestScanContinuesAfterAFullResponse(t *testing.T) {
	c, snapshot := newLoadedCluster(t, Options{}, 2, func(number int) blocktest.Row {
		return blocktest.Row{
			"time": number, "attr.payload": fmt.Sprint(number, strings.Repeat("x", scan.MaxResponseBytes/4)),
		}
	})
	var times []int64
	err := c.nodes[0].engine.Scan(newSerialContext(t), snapshot, ScanRequest{Signal: model.Logs, Times: model.AllTime},
		func(scannedBlock *block.Block) error {
			times = append(times, scannedBlock.GetTimes()...)
			return nil
		})
	if slices.Sort(times); err != nil || len(times) != 2*loadedBatchCount ||
		len(slices.Compact(times)) != 2*loadedBatchCount {
		t.Errorf("times=%v err=%v, expected each of %d rows once", times, err, 2*loadedBatchCount)
	}
}

func TestScanAppliesSelectorAndDistinct(t *testing.T) {
	c, snapshot := newLoadedCluster(t, Options{}, 30, newNumberedRow)
	for _, node := range c.nodes {
		node.engine.RegisterSelector("host", func(host []byte) (Selector, error) {
			return Selector{
				MatchOrigin: func(origin []byte) bool {
					return bytes.Equal(block.GetOriginIdentity(origin).Host, host)
				},
			}, nil
		})
	}
	request := ScanRequest{Signal: model.Logs, Times: model.AllTime, Columns: []string{}, Selector: "host",
		SelectorArgument: []byte("h1"), Distinct: true}
	errStop := errors.New("stop")
	err := c.nodes[0].engine.Scan(t.Context(), snapshot, request, func(scannedBlock *block.Block) error {
		if scannedBlock.RowCount != 1 || scannedBlock.GetOrigin(0).Host != "h1" || len(scannedBlock.Columns) != 2 {
			t.Errorf("rows=%q, expected the time and origin of one row of host=h1", blocktest.FormatRows(scannedBlock))
		}
		return errStop
	})
	if !errors.Is(err, errStop) {
		t.Errorf("err=%v, expected the error of visit", err)
	}
}

func TestPagesOfManyGroupsHaveCompleteCounts(t *testing.T) {
	const rowsPerBatch, groupCount = 2000, 6000
	c, snapshot := newLoadedCluster(t, Options{}, rowsPerBatch, func(number int) blocktest.Row {
		return blocktest.Row{"time": number, "attr.id": number * 7 % groupCount}
	})
	request := countRequest
	request.GroupBy, request.Limit, request.Order = []string{"attr.id"}, 20, OrderDescending
	rows := readAllPages(t, []*Engine{c.nodes[0].engine}, c.random, snapshot, request)
	for index, row := range rows {
		if expected := int64(groupCount - 1 - index); len(rows) != groupCount || row.Group[0] != expected ||
			row.Values[0] != loadedBatchCount*rowsPerBatch/groupCount {
			t.Fatalf("row %d of %d is %s, expected group=%d with all of its rows", index, len(rows), row.JSON, expected)
		}
	}
}

func TestPanicInATaskFailsOnlyItsQuery(t *testing.T) {
	c, snapshot := newLoadedCluster(t, Options{RetryTimeout: time.Nanosecond}, 1, newNumberedRow)
	for _, node := range c.nodes {
		node.engine.RegisterSelector("faulty", func([]byte) (Selector, error) {
			return Selector{MatchOrigin: func([]byte) bool { panic("injected panic") }}, nil
		})
	}
	engine, request := c.nodes[0].engine, ScanRequest{Signal: model.Logs, Times: model.AllTime, Selector: "faulty"}
	if err := engine.Scan(t.Context(), snapshot, request, nil); err == nil ||
		!strings.Contains(err.Error(), "injected panic") {
		t.Errorf("err=%v, expected the cause of the panic", err)
	}
	if result, err := engine.Execute(t.Context(), snapshot, countRequest); err != nil ||
		result.Rows[0].Values[0] != loadedBatchCount {
		t.Errorf("result=%+v err=%v, expected count=%d", result, err, loadedBatchCount)
	}
}

// newSerialContext returns the context of a read that has one CPU slot.
func newSerialContext(tb testing.TB) context.Context {
	ctx, _ := admission.NewController(admission.Options{ProcessorCount: 1}).Start(tb.Context(),
		admission.Read, "tenant")
	return ctx
}
