package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/knownbugtest"
)

// The first batch leaves the stream as an anonymous one with a watermark did in 0.3.0.
func TestAnonymousClosureEndsAStreamThatItsSenderDeclaredBeforeTheUpgrade(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.mustSend(t, newTestBatch(Metadata{IsDeclared: true, Watermark: testStartTime, DeliveryID: 1}, "a", 0))
	cluster.mustSend(t, newTestBatch(Metadata{IsAnonymous: true, IsClosed: true, DeliveryID: 2}, "a", time.Second))
	leader := cluster.leader.replica
	var violation error
	if stream := leader.base.Advance(leader.headers, leader.table.Index).Streams[testStream]; !stream.IsClosed {
		violation = fmt.Errorf("stream=%+v is open", stream)
	}
	knownbugtest.ExpectFailure(t, "closure_without_watermark_misses_upgraded_stream", violation)
}
