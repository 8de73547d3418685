package rollup

import (
	"math"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/query/dispatch"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// compareWithRows returns the result of request for service, and whether the rollups have answered it.
func (c *testCluster) compareWithRows(
	t *testing.T, epoch *catalog.Epoch, service string, request query.Request,
) (_ []query.Row, isIndexed bool) {
	t.Helper()
	request.Signal, request.Start, request.End = model.Traces, math.MinInt64, math.MaxInt64
	request.Filter = append([]query.Filter{{Field: "service", Op: query.OpEqual, Value: service}}, request.Filter...)
	snapshot, store := catalog.Snapshot{Tenant: testTenants[0], Epoch: epoch}, c.stores[0]
	statistics := new(dispatch.Statistics)
	store.queries.ClearCaches()
	store.queries.SetCountIndex(store, 0)
	actual, err := store.queries.Execute(dispatch.WithStatistics(t.Context(), statistics), snapshot, request)
	c.requireSuccess(err)
	store.queries.SetCountIndex(nil, 0)
	expected, err := store.queries.Execute(t.Context(), snapshot, request)
	c.requireSuccess(err)
	if !reflect.DeepEqual(listRowTexts(actual.Rows), listRowTexts(expected.Rows)) {
		t.Errorf("request=%+v: rows=%s, expected %s", request, listRowTexts(actual.Rows), listRowTexts(expected.Rows))
	}
	return actual.Rows, statistics.Get(dispatch.CounterScannedRows) == 0
}

func listRowTexts(rows []query.Row) (texts []string) {
	for _, row := range rows {
		texts = append(texts, string(row.JSON))
	}
	return texts
}

func drawSpan(random *rand.Rand, nowNanos int64) blocktest.Row {
	span := blocktest.Row{"service": "api", "time": nowNanos - random.Int64N(3*summary.BucketNanos)}
	for _, column := range []struct {
		name   string
		values []any
	}{
		{"kind", []any{
			semconv.KindServer, semconv.KindClient, semconv.KindInternal, semconv.KindProducer, semconv.KindConsumer,
		}},
		{"name", []any{"GET /orders/17", "GET /orders/8731a", "GET /", "BLPOP jobs", "pool.acquire", "", "a\x00b", nil}},
		{"duration_ns", []any{-5, 0, 999, 1500, random.Int64N(1e10), nil}},
		{"parent_span_id", []any{0, 7, nil}},
		{"status", []any{2, nil, nil}},
		{"attr.http.status_code", []any{404, 200, nil}},
		{"attr.peer.service", []any{"ledger", "", 3, nil, nil, nil}},
		{"attr.service.peer.name", []any{"tax", "", nil, nil, nil}},
		{"attr.server.address", []any{"localhost", "db.internal", nil}},
		{"attr.db.system", []any{"redis", nil}},
		{"attr.messaging.system", []any{"kafka", nil, nil}},
		{"attr.messaging.operation", []any{"receive", "publish", nil, nil}},
	} {
		if value := column.values[random.IntN(len(column.values))]; value != nil {
			span[column.name] = value
		}
	}
	return span
}

func TestCountsAndDurationsByOperationEqualThoseOfTheRows(t *testing.T) {
	c, random := newTestCluster(t, 1), rand.New(rand.NewPCG(1, 2))
	for range 20 {
		spans := make([]blocktest.Row, 100)
		for index := range spans {
			spans[index] = drawSpan(random, c.nowNanos)
		}
		c.appendBatch(0, blocktest.Build(testTenants[0], model.Traces, spans...))
	}
	epoch := c.sealEpoch()
	filterEqual := func(field, value string) []query.Filter {
		return []query.Filter{{Field: field, Op: query.OpEqual, Value: value}}
	}
	count, mean := query.Aggregate{Op: query.OpCount}, query.Aggregate{Op: query.OpAvg, Field: "duration_us"}
	failedCount, failedMean := count, mean
	failedCount.Filter, failedMean.Filter = filterEqual("outcome", "failed"), filterEqual("outcome", "failed")
	ledgerSum := query.Aggregate{Op: query.OpSum, Field: "duration_us", Filter: filterEqual("peer", "ledger")}
	all := []query.Aggregate{count, mean, failedCount, ledgerSum}
	for _, testCase := range []struct {
		request   query.Request
		isIndexed bool
	}{
		{query.Request{GroupBy: []string{"kind", "operation", "peer"}, Aggregates: all, Limit: 1000}, true},
		{query.Request{Filter: filterEqual("operation", "GET /orders/"+summary.NameMask), Aggregates: all}, true},
		{query.Request{Filter: filterEqual("peer", "db.internal"), Aggregates: all}, true},
		{query.Request{GroupBy: []string{"outcome", "peer"}, Aggregates: []query.Aggregate{count}}, true},
		{query.Request{GroupBy: []string{"outcome"}, Aggregates: all}, false},
		{query.Request{Filter: filterEqual("outcome", "ok"), Aggregates: all}, false},
		{query.Request{Aggregates: []query.Aggregate{failedMean}}, false},
	} {
		if rows, isIndexed := c.compareWithRows(t, epoch, "api", testCase.request); isIndexed != testCase.isIndexed ||
			len(rows) == 0 {
			t.Errorf("request=%+v: row_count=%d, is_indexed=%t, expected rows and %t",
				testCase.request, len(rows), isIndexed, testCase.isIndexed)
		}
	}
}

func TestOperationsThatTheRollupsCannotStateAreReadFromTheRows(t *testing.T) {
	const spanCount = 2100 // Their microseconds wrap an int64 around to a positive number.
	spansByService := map[string]func(index int) blocktest.Row{
		"no start":  func(int) blocktest.Row { return blocktest.Row{"duration_ns": int64(math.MaxInt64 / 2100 * 2048)} },
		"separator": func(int) blocktest.Row { return blocktest.Row{"attr.peer.service": "a\x01b"} },
		"overflow": func(index int) blocktest.Row {
			return blocktest.Row{"name": string([]rune{'a' + rune(index%26), 'a' + rune(index/26%26)})}
		},
	}
	c := newTestCluster(t, 1)
	for service, newSpan := range spansByService {
		spans := make([]blocktest.Row, spanCount)
		for index := range spans {
			spans[index] = newSpan(index)
			spans[index]["service"], spans[index]["time"], spans[index]["kind"] = service, c.nowNanos, semconv.KindClient
		}
		c.appendBatch(0, blocktest.Build(testTenants[0], model.Traces, spans...))
	}
	epoch := c.sealEpoch()
	for service := range spansByService {
		request := query.Request{
			GroupBy: []string{"operation", "peer"}, Aggregates: []query.Aggregate{{Op: query.OpAvg, Field: "duration_us"}},
		}
		if _, isIndexed := c.compareWithRows(t, epoch, service, request); isIndexed {
			t.Errorf("the rollups have answered for service=%q", service)
		}
	}
}
