package rollup

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// sealLogs returns a snapshot with one more log record at timeNanos from each of versionCount new versions.
func (c *testCluster) sealLogs(timeNanos int64, versionCount int) catalog.Snapshot {
	rows := make([]blocktest.Row, versionCount)
	for index := range rows {
		rows[index] = blocktest.Row{
			"time": timeNanos, "service": testServices[0], "version": fmt.Sprint(timeNanos, "-", index),
			"body": "started",
		}
	}
	c.appendBatch(0, blocktest.Build(testTenants[0], model.Logs, rows...))
	return catalog.Snapshot{Tenant: testTenants[0], Epoch: c.sealEpoch()}
}

func newBucketRequest(startNanos int64, cellCount int) Request {
	grid := summary.Grid{StartNanos: startNanos, StepNanos: summary.BucketNanos, CellCount: cellCount}
	return Request{Services: testServices[:1], Grids: summary.Grids{grid}, Tables: storedTables}
}

func TestChunksServeOtherEpochsUntilTheirCellsChange(t *testing.T) {
	c := newTestCluster(t, 1)
	store, startNanos := c.stores[0], model.FloorTime(c.nowNanos, summary.HourNanos)-summary.HourNanos
	request := newBucketRequest(startNanos, 2)
	snapshots := []catalog.Snapshot{c.sealLogs(startNanos, 1)}
	c.verifyRead(store, snapshots[0], request)
	missCount := store.chunks.decoded.GetStatistics().MissCount
	snapshots = append(snapshots, c.sealLogs(startNanos+summary.MinuteNanos, 1))
	c.verifyRead(store, snapshots[1], request)
	if actual := store.chunks.decoded.GetStatistics(); actual.MissCount != missCount || actual.EntryCount != 1 {
		t.Errorf("after a record in another cell, the cache has statistics=%+v, expected miss_count=%d",
			actual, missCount)
	}
	snapshots = append(snapshots, c.sealLogs(startNanos+summary.BucketNanos, 1))
	for _, index := range []int{2, 0, 1, 2} {
		c.verifyRead(store, snapshots[index], request)
	}
}

func TestChunksApplyLimitsToTheCellsOfEachRead(t *testing.T) {
	const versionCount = 150 // Within the limit in one cell, and above it in two.
	c := newTestCluster(t, 1)
	startNanos := model.FloorTime(c.nowNanos, summary.HourNanos) - summary.HourNanos - 2*summary.BucketNanos
	var snapshot catalog.Snapshot
	for cell := range int64(4) {
		snapshot = c.sealLogs(startNanos+cell*summary.BucketNanos, versionCount)
	}
	for firstCell := range int64(4) {
		for cellCount := range 4 {
			c.verifyRead(c.stores[0], snapshot, newBucketRequest(startNanos+firstCell*summary.BucketNanos, cellCount))
		}
	}
}

func TestVisitWithReusedBuffersEqualsRead(t *testing.T) {
	c, random := newTestCluster(t, 1), rand.New(rand.NewPCG(1, 0))
	c.ingestInOrder(100)
	snapshot := catalog.Snapshot{Tenant: testTenants[0], Epoch: c.state.GetNewestEpoch()}
	for range 100 {
		request, expected := generateRequest(random, c.nowNanos), map[string]string{}
		summaries, err := c.stores[0].Read(t.Context(), snapshot, request)
		c.requireSuccess(err)
		for _, decodedSummary := range summaries {
			expected[decodedSummary.Service] = fmt.Sprint(*decodedSummary)
		}
		for _, request.IsCached = range []bool{false, true, true} {
			var mutex sync.Mutex
			actual := map[string]string{}
			c.requireSuccess(
				c.stores[0].Visit(t.Context(), snapshot, request, func(decodedSummary *summary.Summary) error {
					mutex.Lock()
					defer mutex.Unlock()
					actual[decodedSummary.Service] += fmt.Sprint(*decodedSummary)
					return nil
				}))
			if !maps.Equal(actual, expected) {
				t.Fatalf("request=%+v: the summaries of Visit differ from those of Read", request)
			}
		}
	}
}
