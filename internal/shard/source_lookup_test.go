package shard

import (
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/model"
)

func TestDigestYieldsTheSourceAndKeyOfVersion1(t *testing.T) {
	c := &fakeCluster{reporter: t}
	decodeBatch := func(source string) *Batch {
		return c.decodeBatch(testBatch{
			Metadata: Metadata{Stream: model.StreamKey{Tenant: "tenant", Source: source, Signal: model.Logs}},
			body:     strings.Repeat("x", 40_000), recordTimes: []int64{testStartTime + 1}, receiveTime: testStartTime,
		})
	}
	original, retry := decodeBatch("@shared-1"), decodeBatch("@shared-2")
	if expected := xxh3.Hash(retry.entry.payload.Body); retry.digest.Lo != expected {
		t.Errorf("routing_hash=%x, expected %x", retry.digest.Lo, expected)
	}
	if key := retry.hashContentKey(original.entry.header.Stream); key != original.entry.contentKey {
		t.Errorf("content_key=%x, expected %x", key, original.entry.contentKey)
	}
}

func TestLookupFindsAnUntimedBatchWhoseRetryHasAWatermark(t *testing.T) {
	cluster, batch := newTestCluster(t), newTestBatch(Metadata{BatchID: "a"}, "body")
	batch.recordTimes = []int64{0}
	cluster.mustSend(t, batch)
	cluster.flushAndRelease(t)
	cluster.replaceLeader()
	batch.IsDeclared, batch.Watermark = true, testStartTime
	retry := cluster.decodeBatch(batch)
	retry.FormerRoute = &Route{Source: batch.Stream.Source}
	receipt, err := cluster.leader.replica.manager.handleLookup(t.Context(), newLookupRequest(retry))
	if err != nil || !receipt.IsDuplicate {
		t.Errorf("receipt=%+v error=%v, expected a duplicate", receipt, err)
	}
}

func TestDeposedLeaderAnswersNoLookup(t *testing.T) {
	cluster := newTestCluster(t)
	manager := cluster.leader.replica.manager
	cluster.beforeCommit = func() {
		cluster.beforeCommit = nil
		cluster.elect(cluster.nodes[1], 0)
	}
	if _, err := manager.handleLookup(t.Context(), lookupRequest{}); !model.HasCode(err, model.CodeNotLeader) {
		t.Errorf("error=%v, expected code=%s", err, model.CodeNotLeader)
	}
}
