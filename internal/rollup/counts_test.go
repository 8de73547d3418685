package rollup

import (
	"math"
	"reflect"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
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
