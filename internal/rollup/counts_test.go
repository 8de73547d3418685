package rollup

import (
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/query/dispatch"
	"github.com/epochstore/epochstore/internal/semconv"
)

func TestCountsOfUnusualValuesDoNotDependOnRollups(t *testing.T) {
	for name, value := range map[string]string{
		"empty": "", "long": strings.Repeat("é", 3000), "zero byte": "a\x00b", "control bytes": "a\x01\x02\x1fb",
		"invalid UTF-8": "a\xffb", "number": "12",
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1)
			for _, signal := range model.Signals {
				rows := []blocktest.Row{
					{"service": "api", "host": value, "attr.status": "error"},
					{"service": "api", "host": value + "x"}, {"service": "api" + value}, {"host": "host-1"},
					{"service": "api", "host": "host-2", "source": model.RuleSourcePrefix}, {"service": "sum", "source": model.RuleSourcePrefix},
				}
				for index, row := range rows {
					row["time"] = c.nowNanos
					if signal != model.Logs {
						row["name"] = "requests"
					} else if index < 3 {
						row["body"], row["template"] = value, value+strings.Repeat("x", index)
					}
					c.appendBatch(0, blocktest.Build(testTenants[0], signal, row))
				}
			}
			snapshot, store := catalog.Snapshot{Tenant: testTenants[0], Epoch: c.sealEpoch()}, c.stores[0]
			for _, request := range listCountRequests(value) {
				store.queries.SetCountIndex(nil, 0)
				expected, expectedErr := store.queries.Execute(t.Context(), snapshot, request)
				store.queries.SetCountIndex(store, 0)
				actual, err := store.queries.Execute(t.Context(), snapshot, request)
				if (err == nil) != (expectedErr == nil) || !reflect.DeepEqual(actual, expected) {
					t.Errorf("signal=%s group_by=%v filter=%v: result=%v err=%v, expected %v and %v",
						request.Signal, request.GroupBy, request.Filter, actual, err, expected, expectedErr)
				}
			}
		})
	}
}

func TestCountsByOutcomeEqualThoseOfTheRows(t *testing.T) {
	spansByOutcome := map[string][]blocktest.Row{
		"ok": {{}, {"attr.http.status_code": 200}, {"attr.rpc.grpc.status_code": "OK"}, {"attr.http.status_code": true}},
		"rejected": {
			{"attr.http.response.status_code": 404, "status": 2}, {"attr.http.status_code": "4xx"}, {"attr.rpc.status_code": "NOT_FOUND"},
			{"attr.http.response.status_code": 429, "attr.http.status_code": 500},
		},
		"failed": {
			{"status": 2}, {"attr.http.status_code": 503.0}, {"attr.http.status_code": 200, "attr.rpc.grpc.status_code": 14},
			{"attr.http.response.status_code": "unknown", "attr.http.status_code": 500},
		},
	}
	kindsByService := map[string]int{"server": semconv.KindServer, "unspecified": semconv.KindUnspecified, "negative": -1, "large": 9}
	c := newTestCluster(t, 1)
	for service, kind := range kindsByService {
		for _, span := range slices.Concat(slices.Collect(maps.Values(spansByOutcome))...) {
			span["service"], span["time"], span["name"], span["kind"] = service, c.nowNanos, "GET /", kind
			c.appendBatch(0, blocktest.Build(testTenants[0], model.Traces, span))
		}
	}
	snapshot, store := catalog.Snapshot{Tenant: testTenants[0], Epoch: c.sealEpoch()}, c.stores[0]
	for service := range kindsByService {
		request := query.Request{
			Signal: model.Traces, Start: math.MinInt64, End: math.MaxInt64, GroupBy: []string{"outcome", "kind"},
			Filter: []query.Filter{{Field: "service", Op: query.OpEqual, Value: service}},
			Aggregates: []query.Aggregate{
				{Op: query.OpCount}, {Op: query.OpCount, Filter: []query.Filter{{Field: "outcome", Op: query.OpNotEqual, Value: "OK"}}},
			},
		}
		statistics := new(dispatch.Statistics)
		store.queries.SetCountIndex(store, 0)
		actual, err := store.queries.Execute(dispatch.WithStatistics(t.Context(), statistics), snapshot, request)
		c.requireSuccess(err)
		store.queries.SetCountIndex(nil, 0)
		expected, err := store.queries.Execute(t.Context(), snapshot, request)
		c.requireSuccess(err)
		rowCount := statistics.Get(dispatch.CounterScannedRows)
		if !reflect.DeepEqual(actual, expected) || len(actual.Rows) != len(spansByOutcome) || (rowCount == 0) != (service == "server") {
			t.Fatalf("service=%s: rows=%v with scanned_rows=%d, expected %v", service, actual.Rows, rowCount, expected.Rows)
		}
		for _, row := range actual.Rows {
			if outcome := row.Group[0].(string); int(row.Values[0]) != len(spansByOutcome[outcome]) || (row.Values[1] == 0) != (outcome == "ok") {
				t.Errorf("service=%s: row=%s, expected count=%d", service, row.JSON, len(spansByOutcome[outcome]))
			}
		}
	}
}

// listCountRequests returns count queries that group by, or filter on, each field that rollups have.
func listCountRequests(value string) (requests []query.Request) {
	for _, signal := range model.Signals {
		for _, field := range []string{"service", "host", "template", "status"} {
			request := query.Request{
				Signal: signal, Start: math.MinInt64, End: math.MaxInt64, GroupBy: []string{field},
				Aggregates: []query.Aggregate{{Op: query.OpCount}},
			}
			requests = append(requests, request)
			for _, literal := range []string{value, "api" + value, "error"} {
				for _, filter := range []query.Filter{{Op: query.OpEqual}, {Op: query.OpNotEqual}} {
					filter.Field, filter.Value = field, literal
					request.GroupBy, request.Filter = nil, []query.Filter{filter}
					requests = append(requests, request)
				}
			}
		}
	}
	return requests
}
