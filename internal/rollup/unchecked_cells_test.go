package rollup

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// verifyPairCount checks on each node that the points of appendReplicaPoints in the last 3 hours add up to
// expectedCount, and that all cells equal those of the rows.
func (c *testCluster) verifyPairCount(snapshot catalog.Snapshot, expectedCount int64) {
	c.t.Helper()
	times := model.TimeRange{Start: c.nowNanos - 3*summary.HourNanos, End: c.nowNanos + summary.HourNanos}
	for _, store := range c.stores {
		for _, stepNanos := range []int64{summary.HourNanos, summary.MinuteNanos} {
			request := Request{
				Services: []string{"api"}, Grids: summary.Grids{summary.NewGrid(times, stepNanos)}, Tables: summary.HealthMetrics,
			}
			c.verifyRead(store, snapshot, request)
			summaries, err := store.Read(c.t.Context(), snapshot, request)
			c.requireSuccess(err)
			var total summary.MetricCell
			for _, cell := range summaries[0].HealthMetrics[0].Cells {
				total.Add(&cell)
			}
			if total.Count != expectedCount {
				c.t.Fatalf("node=%s counts %d points under cluster_version=%d, expected %d",
					store.self.ID, total.Count, snapshot.Epoch.ClusterVersion, expectedCount)
			}
		}
	}
}

func TestUpgradeCountsAPairOnceFromTheFirstNewEpoch(t *testing.T) {
	const scrapeCount = 4
	testCases := map[string]func(c *testCluster) (addedScrapeCount int64){
		"no later scrape": func(*testCluster) int64 { return 0 },
		"scrape before the first read": func(c *testCluster) int64 {
			c.appendReplicaPoints(-20 * time.Second)
			return 1
		},
		"restart before the first read": func(c *testCluster) int64 {
			c.completeAll()
			c.restartAll()
			c.runOnAll((*Store).updateReplicas)
			return 0
		},
		"copy to a new node before the first read": func(c *testCluster) int64 {
			c.completeAll()
			c.addNode()
			c.completeAll()
			if len(c.stores[0].replicas[GetPartition(testTenants[0], "api")].Load().getUnchecked()) == 0 {
				c.t.Error("the copy caused a check of the whole history")
			}
			return 0
		},
	}
	for name, runAfterUpgrade := range testCases {
		t.Run(name, func(t *testing.T) {
			c := newTestClusterAtVersion(t, 1, model.Version040)
			c.appendPoint(findColocatedService(testTenants[0], "api"), -time.Minute)
			c.appendReplicaPoints(-2 * time.Hour)
			c.appendReplicaPoints(-119 * time.Minute)
			c.flushAndMerge()
			c.appendReplicaPoints(-time.Minute)
			c.appendReplicaPoints(-40 * time.Second)
			c.completeAll()
			oldSnapshot := catalog.Snapshot{Tenant: testTenants[0], Epoch: c.state.GetNewestEpoch()}
			c.verifyPairCount(oldSnapshot, 2*scrapeCount)

			c.applyCommand(catalog.Command{RaiseVersion: &catalog.RaiseVersionCommand{}})
			c.sealEpoch()
			const startCount = 2 // At the start of a series, the other server's point precedes the preferred one's.
			expectedCount := scrapeCount + startCount + runAfterUpgrade(c)
			c.verifyPairCount(catalog.Snapshot{Tenant: testTenants[0], Epoch: c.state.GetNewestEpoch()}, expectedCount)
			for _, gap := range c.stores[0].replicas[GetPartition(testTenants[0], "api")].Load().getNewestView().gaps {
				if gap.Service != "api" {
					t.Errorf("service=%q has a gap, expected only the service with a pair", gap.Service)
				}
			}
			c.completeAll()
			c.appendReplicaPoints(0)
			c.completeAll()
			c.verifyPairCount(catalog.Snapshot{Tenant: testTenants[0], Epoch: c.state.GetNewestEpoch()}, expectedCount+1)
			c.verifyStoredReads()
			c.verifyPairCount(oldSnapshot, 2*scrapeCount)
		})
	}
}
