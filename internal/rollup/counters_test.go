package rollup

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/segment"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// appendPoint appends a point of a cumulative counter at an offset from the current time.
func (c *testCluster) appendPoint(service string, offset time.Duration) {
	c.appendBatch(0, blocktest.Build(testTenants[0], model.Metrics, blocktest.Row{
		"service": service, "time": c.nowNanos + int64(offset), "value": 1000 + offset.Seconds(),
		"name": "errors_total", "kind": block.Sum, "monotonic": true, "temporality": block.Cumulative,
	}))
}

func TestPointMissedDuringARestartCorrectsItsSuccessor(t *testing.T) {
	c := newTestCluster(t, 1)
	c.appendPoint("api", 0)
	c.flushAndMerge()
	c.completeAll()
	c.restartAll()
	c.appendPoint("api", -3*time.Minute)
	c.flushAndMerge()
	c.completeAll()
	c.verifyStoredReads()
}

func TestFutureDatedPointCausesNoGapInOtherServices(t *testing.T) {
	c := newTestCluster(t, 1)
	c.appendPoint(findColocatedService(testTenants[0], "api"), 50*time.Minute)
	c.flushAndMerge()
	c.restartAll()
	c.completeAll()
	c.runOnAll((*Store).maintainReplicas)
	c.nowNanos += int64(10 * time.Minute)
	c.appendPoint("api", 0)
	c.sealEpoch()
	c.verifyStoredReads()
}

func TestRebuildKeepsAGapOfALaterEpoch(t *testing.T) {
	r := newReplica(0)
	r.setCurrent(true)
	gap := newGap("tenant", "api", summary.HealthMetrics, segment.TimeSet{{End: summary.MinuteNanos}})
	for _, isRepeated := range []bool{true, false} {
		r.addEpoch(&position{Epoch: r.position.Epoch + 1}, nil, []*segment.Region{gap})
		r.beginRebuild(r.position.Epoch)
		if isRepeated {
			r.addEpoch(&position{Epoch: r.position.Epoch + 1}, nil, []*segment.Region{gap})
		}
		r.finishRebuild(new(segment.Builder).Build(segment.Regions{gap}))
		if hasGap := len(r.getNewestView().gaps) > 0; hasGap != isRepeated {
			t.Errorf("has_gap=%t after a rebuild during which the gap was repeated=%t", hasGap, isRepeated)
		}
	}
}

// appendReplicaPoints appends a point of a counter from each of two Prometheus servers, the later one first.
func (c *testCluster) appendReplicaPoints(offset time.Duration) {
	for index, pointOffset := range []time.Duration{offset + time.Second, offset} {
		c.appendBatch(0, blocktest.Build(testTenants[0], model.Metrics, blocktest.Row{
			"service": "api", "time": c.nowNanos + int64(pointOffset), "value": 1000 + pointOffset.Seconds(),
			"name": "errors_total", "remote_write": true, "attr.__replica__": fmt.Sprint(index),
		}))
		c.sealEpoch()
	}
}

func TestReplicasOfASeriesSurviveARestartAndAnUpgrade(t *testing.T) {
	c := newTestCluster(t, 1)
	c.appendPoint(findColocatedService(testTenants[0], "api"), -time.Minute)
	for offset := -5 * time.Minute; offset < 0; offset += 30 * time.Second {
		c.appendReplicaPoints(offset)
		if offset == -2*time.Minute {
			c.completeAll()
			c.restartAll()
		}
	}
	c.completeAll()
	c.verifyStoredReads()
	r := c.stores[0].replicas[GetPartition(testTenants[0], "api")].Load()
	finalizedEpoch := &catalog.Epoch{ClusterVersion: model.Version050}
	r.counters.oldVersionTime = c.nowNanos
	gaps := r.counters.listUpgradeGaps(finalizedEpoch, r.getNewestView)
	if len(gaps) != 1 || gaps[0].Service != "api" || !gaps[0].Times.GetBounds().Contains(c.nowNanos-int64(time.Minute)) {
		t.Fatalf("gaps=%v after the upgrade, expected the earlier cells of the service with replicas", gaps)
	}
	planner := rebuildPlanner{rebuilder: c.stores[0].rebuilder, peers: map[Partition][]peerReplica{
		r.partition: {{node: model.Peer{ID: 2}, floors: c.stores[0].floors.Load()}},
	}}
	if jobs := planner.planGap(r.partition, gaps, gaps[0], segment.FinestLayers); len(jobs) != 1 || !jobs[0].usesRows {
		t.Errorf("jobs=%+v, expected one that reads rows, because the peer's cells can count both replicas", jobs)
	}
	if gaps := r.counters.listUpgradeGaps(finalizedEpoch, r.getNewestView); len(gaps) > 0 {
		t.Errorf("gaps=%v in the next epoch, expected none", gaps)
	}
}

// The cells and the counter state of release 0.4.0 do not tell which series have replicas.
func TestUpgradeDiscardsDoubledCellsBeforeTheNextScrape(t *testing.T) {
	c := newTestCluster(t, 1)
	c.appendReplicaPoints(-2 * time.Minute)
	c.appendReplicaPoints(-time.Minute)
	c.completeAll()
	r := c.stores[0].replicas[GetPartition(testTenants[0], "api")].Load()
	oldState := r.counters.captureState()
	oldState.OldVersionTime, oldState.Services[0].Replicas = c.nowNanos, nil
	var counters counterState
	counters.restoreState(oldState)
	var violation error
	if len(counters.listUpgradeGaps(&catalog.Epoch{ClusterVersion: model.Version050}, r.getNewestView)) == 0 {
		violation = errors.New("the cells that count both replicas stay in use")
	}
	knownbugtest.ExpectFailure(t, "upgraded_pair_counts_twice", violation)
}
