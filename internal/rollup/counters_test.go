package rollup

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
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

func TestReplicasOfASeriesSurviveARestart(t *testing.T) {
	c := newTestCluster(t, 1)
	for offset := -5 * time.Minute; offset < 0; offset += 30 * time.Second {
		c.appendReplicaPoints(offset)
		if offset == -2*time.Minute {
			c.completeAll()
			c.restartAll()
		}
	}
	c.completeAll()
	c.verifyStoredReads()
}
