package rollup

import (
	"testing"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// verifyRowCount compares CountStoredRows with a query, and reports whether the count was known.
func (c *testCluster) verifyRowCount(store *Store, snapshot catalog.Snapshot) bool {
	c.t.Helper()
	times, services := model.TimeRange{Start: c.nowNanos - 12*summary.MinuteNanos, End: c.nowNanos}, testServices[:3]
	actual, isKnown, err := store.CountStoredRows(c.t.Context(), snapshot, model.Logs, services, times)
	c.requireSuccess(err)
	times = summary.AlignTimes(times, summary.BucketNanos)
	result, err := store.queries.Execute(c.t.Context(), snapshot, query.Request{
		Signal: model.Logs, Start: model.Time(times.Start), End: model.Time(times.End), Limit: query.MaxLimit,
		Filter: []query.Filter{{Field: "service", Op: query.OpIn, Value: services}},
	})
	c.requireSuccess(err)
	if isKnown && actual != int64(len(result.Rows)) {
		c.t.Fatalf("epoch=%d: row_count=%d, expected %d", snapshot.Epoch.Number, actual, len(result.Rows))
	}
	return isKnown
}

func TestEveryNodeCountsRowsWithoutAScan(t *testing.T) {
	c := newTestCluster(t, 4)
	c.ingestInOrder(20)
	for _, store := range c.stores {
		if !c.verifyRowCount(store, catalog.Snapshot{Tenant: testTenants[0], Epoch: c.state.GetNewestEpoch()}) {
			t.Errorf("node=%s does not know the count", store.self.ID)
		}
	}
}
