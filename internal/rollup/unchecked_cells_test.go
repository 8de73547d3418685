package rollup

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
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

// appendCounterRows appends a point of two counters that rise by 1 a second. That of "api" is followed by a row with
// only an exemplar, and that of "db" has its resource attributes in an order that depends on index.
func (c *testCluster) appendCounterRows(index int, offset time.Duration) {
	timeNanos, value := c.nowNanos+int64(offset), 100_000+offset.Seconds()
	var resource []byte
	keys := []string{"service.name", "team", "tier"}
	for position := range keys {
		resource = block.AppendKeyValue(resource, 1, keys[(position+index)%len(keys)], block.NewString("db"))
	}
	origin := block.AppendOriginScope(block.AppendOriginResource(nil, "", resource, nil), nil, nil)
	rows := []blocktest.Row{
		{"service": "api", "time": timeNanos, "value": value},
		{"service": "api", "time": timeNanos + 1e9, "extra": []byte("exemplar")},
		{"origin": origin, "time": timeNanos, "value": value},
		{"service": findColocatedService(testTenants[0], "db"), "time": timeNanos, "value": value},
	}
	for _, row := range rows {
		row["name"], row["remote_write"] = "errors_total", true
	}
	c.appendBatch(0, blocktest.Build(testTenants[0], model.Metrics, append(rows, blocktest.Row{
		"time": timeNanos, "name": otlp.MetadataSeriesName, "remote_write": true,
	})...))
	c.sealEpoch()
}

func TestUpgradeCorrectsCountersWithExemplarsOrReorderedResources(t *testing.T) {
	plainService := findColocatedService(testTenants[0], "db")
	for _, restarts := range []bool{false, true} {
		c := newTestClusterAtVersion(t, 2, model.Version050)
		readTotals := func(snapshot catalog.Snapshot, service string) (increase float64, pointCount int64) {
			times := model.TimeRange{Start: c.nowNanos - summary.HourNanos, End: c.nowNanos + summary.HourNanos}
			request := Request{
				Services: []string{service}, Grids: summary.Grids{summary.NewGrid(times, summary.MinuteNanos)},
				Tables: pointTables,
			}
			for _, store := range c.stores {
				c.verifyRead(store, snapshot, request)
			}
			summaries, err := c.stores[0].Read(t.Context(), snapshot, request)
			c.requireSuccess(err)
			for _, decoded := range summaries {
				for index, cell := range decoded.Activity {
					for _, metric := range decoded.HealthMetrics {
						increase += metric.Cells[index].GetSum()
					}
					pointCount += cell.PointCount
				}
			}
			return increase, pointCount
		}
		for index := range 6 {
			if c.appendCounterRows(index, time.Duration(index-40)*time.Minute); index == 2 {
				c.flushAndMerge()
			}
		}
		c.appendCounterRows(0, -2*time.Minute)
		c.completeAll()
		oldSnapshot := catalog.Snapshot{Tenant: testTenants[0], Epoch: c.state.GetNewestEpoch()}
		oldIncrease, _ := readTotals(oldSnapshot, "api")

		c.applyCommand(catalog.Command{RaiseVersion: &catalog.RaiseVersionCommand{}})
		c.sealEpoch()
		if restarts {
			c.completeAll()
			c.restartAll()
			c.runOnAll((*Store).updateReplicas)
		}
		readTotals(oldSnapshot, "api") // It must not count as the check.
		c.appendCounterRows(1, -time.Minute)
		c.completeAll()
		for range 2 {
			snapshot := catalog.Snapshot{Tenant: testTenants[0], Epoch: c.state.GetNewestEpoch()}
			for _, service := range []string{"api", "db", plainService} {
				if increase, pointCount := readTotals(snapshot, service); increase != 360 || pointCount != 8 {
					t.Errorf("service=%s has increase=%v and point_count=%d, expected 360 and 8",
						service, increase, pointCount)
				}
			}
			if _, pointCount := readTotals(snapshot, block.UnknownService); pointCount != 0 {
				t.Errorf("metadata counts as point_count=%d, expected 0", pointCount)
			}
			for _, gap := range c.stores[0].replicas[GetPartition(testTenants[0], "db")].Load().getNewestView().gaps {
				// The first point of any stream after the upgrade has no known predecessor, so its minute is rebuilt.
				if gap.Service == plainService && gap.Times.GetBounds().Start < c.nowNanos-summary.MinuteNanos {
					t.Errorf("service=%q has a gap, although no rule affects it", gap.Service)
				}
			}
			c.completeAll()
		}
		if increase, _ := readTotals(oldSnapshot, "api"); increase != oldIncrease {
			t.Errorf("the old snapshot has increase=%v, expected %v as before", increase, oldIncrease)
		}
	}
}

func TestUpgradeAddsGaugesThatAreNamedAsRates(t *testing.T) {
	checkUpgradeAddsSeries(t, "requests_per_second", 0)
}

func TestUpgradeAddsTheLabelsOfQueuesAndPools(t *testing.T) {
	checkUpgradeAddsSeries(t, "queue_depth", 1)
	checkUpgradeAddsSeries(t, "go_sql_in_use_connections", 1)
}

func TestUpgradeAddsTheMetricsOfProducts(t *testing.T) {
	checkUpgradeAddsSeries(t, "nginx_ingress_controller_requests", 0)
	checkUpgradeAddsSeries(t, "pg_stat_database_numbackends", 1)
	checkUpgradeAddsSeries(t, "pg_settings_max_connections", 1)
}

// checkUpgradeAddsSeries fails unless the health metric of the gauge name with labelCount labels exists only from model.Version060.
func checkUpgradeAddsSeries(t *testing.T, name string, labelCount int) {
	t.Helper()
	c := newTestClusterAtVersion(t, 2, model.Version050)
	appendPoint := func(offset time.Duration) {
		c.appendBatch(0, blocktest.Build(testTenants[0], model.Metrics, blocktest.Row{
			"service": "api", "time": c.nowNanos + int64(offset), "name": name, "value": 5.0, "attr.queue": "pay", "attr.db_name": "a",
		}))
		c.sealEpoch()
	}
	verifyPointCount := func(epoch *catalog.Epoch, expectedCount int64) {
		t.Helper()
		snapshot := catalog.Snapshot{Tenant: testTenants[0], Epoch: epoch}
		times := model.TimeRange{Start: c.nowNanos - summary.HourNanos, End: c.nowNanos + summary.HourNanos}
		request := Request{
			Services: []string{"api"}, Grids: summary.Grids{summary.NewGrid(times, summary.MinuteNanos)}, Tables: pointTables,
		}
		for _, store := range c.stores {
			c.verifyRead(store, snapshot, request)
		}
		summaries, err := c.stores[0].Read(t.Context(), snapshot, request)
		c.requireSuccess(err)
		var total summary.MetricCell
		for _, metric := range summaries[0].HealthMetrics {
			for _, cell := range metric.Cells {
				if len(metric.Labels) == labelCount {
					total.Add(&cell)
				}
			}
		}
		if total.Count != expectedCount {
			t.Errorf("cluster_version=%d has point_count=%d, expected %d", epoch.ClusterVersion, total.Count, expectedCount)
		}
	}
	appendPoint(-40 * time.Minute)
	c.flushAndMerge()
	appendPoint(-2 * time.Minute)
	c.completeAll()
	oldEpoch := c.state.GetNewestEpoch()
	verifyPointCount(oldEpoch, 0)

	c.applyCommand(catalog.Command{RaiseVersion: &catalog.RaiseVersionCommand{}})
	c.sealEpoch()
	appendPoint(-time.Minute)
	for range 2 {
		c.completeAll()
		verifyPointCount(c.state.GetNewestEpoch(), 3)
	}
	verifyPointCount(oldEpoch, 0)
}
