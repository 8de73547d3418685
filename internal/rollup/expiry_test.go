package rollup

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/segment"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

func TestExpiryOfOneSignalKeepsTheCellsOfTheOthers(t *testing.T) {
	c := newTestCluster(t, 1)
	policy := catalog.NewRetentionPolicy(map[string]catalog.SignalPeriods{"": {model.Week, time.Second, model.Week}}, 0)
	c.applyCommand(catalog.Command{SetRetention: &policy})
	c.ingestInOrder(120)
	c.flushAndMerge()
	c.completeAll()
	store, earlier := c.stores[0], catalog.Snapshot{Tenant: testTenants[0], Epoch: c.sealEpoch()}
	c.expireParts(func(entry *catalog.Part) bool { return entry.Segments[0].Signal == model.Traces })
	later := catalog.Snapshot{Tenant: testTenants[0], Epoch: c.sealEpoch()}
	c.completeAll()

	var storedTables summary.Tables
	for _, r := range store.listReplicas() {
		for _, file := range r.getNewestView().segments {
			for layer := range file.OldestByLayer {
				storedTables |= segment.Layer.GetTable(layer)
			}
		}
	}
	if expected := summary.Activity | summary.Templates | summary.HealthMetrics; storedTables&^summary.Instances != expected {
		t.Errorf("the files have tables=%b, expected %b", storedTables, expected)
	}

	times, scanCount := model.TimeRange{Start: c.nowNanos - summary.HourNanos, End: c.nowNanos}, c.countRowScans()
	for _, signal := range []model.Signal{model.Logs, model.Metrics} {
		actual, err := store.ListServices(t.Context(), later, times, signal)
		c.requireSuccess(err)
		expected, err := NewMemoryReader(store.queries).ListServices(t.Context(), later, times, signal)
		if c.requireSuccess(err); len(actual) == 0 || !slices.Equal(actual, expected) {
			t.Errorf("%s have services=%q, expected %q", signal, actual, expected)
		}
	}
	c.verifyRead(store, later, Request{
		Partitions: ListPartitions(), Grids: summary.Grids{summary.NewGrid(times, summary.MinuteNanos)},
		Tables: summary.Templates | summary.HealthMetrics,
	})
	if addedCount := c.countRowScans() - scanCount; addedCount > 0 {
		t.Errorf("reads of the retained signals caused row_scans=%v, expected none", addedCount)
	}
	if services, err := store.ListServices(t.Context(), later, times, model.Traces); len(services) > 0 || err != nil {
		t.Errorf("the expired traces have services=%q and err=%v", services, err)
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range 20 {
		for _, snapshot := range []catalog.Snapshot{earlier, later} {
			c.verifyRead(store, snapshot, generateRequest(random, c.nowNanos))
			c.verifyCount(random, store, snapshot)
		}
	}
}

func TestFileIsTrimmedOnceItsOldestRowsHaveExpired(t *testing.T) {
	c := newTestCluster(t, 1)
	c.ingestInOrder(6)
	c.flushAndMerge()
	c.expireParts(func(*catalog.Part) bool { return true })
	tenant := testTenants[0]
	expiredThrough := c.state.GetExpiredThrough(tenant)
	needsTrimming := func(expiredNanos int64) bool {
		oldest := expiredThrough - expiredNanos
		var file segment.Segment
		file.OldestByTenant = map[string]int64{tenant: oldest}
		file.Extents = map[string]segment.TimeSet{tenant: {{Start: oldest, End: oldest + 7*dayNanos}}}
		return c.stores[0].needsTrimming(&file)
	}
	if !needsTrimming(dayNanos + 1) {
		t.Error("a file keeps cells that have expired over a day ago")
	}
	var violation error
	if !needsTrimming(2 * summary.HourNanos) {
		violation = errors.New("a file keeps cells that have expired 2 hours ago")
	}
	knownbugtest.ExpectFailure(t, "rollups_outlive_retention", violation)
}
