package shard

import (
	"context"
	"encoding/binary"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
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
	if expected := xxh3.Hash(retry.entry.payload.Body); binary.BigEndian.Uint64(retry.digest[8:]) != expected {
		t.Errorf("routing_hash=%x, expected %x", retry.digest, expected)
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
	request := newLookupRequest(retry, Route{Source: batch.Stream.Source})
	receipt, err := cluster.leader.replica.manager.handleLookup(t.Context(), request)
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

func TestConcurrentAttemptsOnTwoRoutesAreStoredOnce(t *testing.T) {
	for _, hasElection := range []bool{false, true} {
		cluster, storedCount := newTestCluster(t), 0
		cluster.onCommit = func(*fakeEntry, Receipt) { storedCount++ }
		manager := cluster.leader.replica.manager
		manager.setLeaderHint(0, cluster.transport.Self())
		sendAttempt := func(source, formerSource string) (Receipt, error) {
			stream := testStream
			stream.Source = source
			batch := cluster.decodeBatch(newTestBatch(Metadata{Stream: stream, BatchID: "id"}, "body", 0))
			batch.FormerRoutes = []Route{{Source: formerSource}}
			return manager.Append(t.Context(), Route{}, func() (*Batch, error) { return batch, nil })
		}
		lookupCount := 0
		rpc.Register(cluster.transport, lookupMethod,
			func(ctx context.Context, request lookupRequest) (lookupResponse, error) {
				response, err := manager.handleLookup(ctx, request)
				if lookupCount++; lookupCount == 1 { // The second attempt runs while this response is in transit.
					if hasElection {
						cluster.elect(cluster.leader, 0)
					}
					_, _ = sendAttempt("b", "a") // Either attempt may be refused.
				}
				return response, err
			})
		_, _ = sendAttempt("a", "b")
		for _, sources := range [][2]string{{"a", "b"}, {"b", "a"}} {
			if receipt, err := sendAttempt(sources[0], sources[1]); err != nil || !receipt.IsDuplicate {
				t.Errorf("has_election=%t: receipt=%+v error=%v, expected a duplicate", hasElection, receipt, err)
			}
		}
		if storedCount != 1 {
			t.Errorf("has_election=%t: stored_count=%d, expected 1", hasElection, storedCount)
		}
	}
}

func TestExpiredBatchOfAFormerRouteStoresItsMissingRows(t *testing.T) {
	for storedCount := range 3 {
		cluster, source := newTestCluster(t), newTestBatch(Metadata{BatchID: "a"}, "body", 0, 1)
		cluster.raiseVersion()
		manager := cluster.leader.replica.manager
		manager.setLeaderHint(0, cluster.transport.Self())
		rpc.Register(cluster.transport, lookupMethod, manager.handleLookup)
		resend := func(source testBatch) (isDuplicate bool, rejectedCount int64) {
			source.Stream.Source = "renamed"
			batch := cluster.decodeBatch(source)
			batch.FormerRoutes = []Route{{Source: testStream.Source}}
			receipt, err := manager.Append(t.Context(), Route{}, func() (*Batch, error) { return batch, nil })
			if err != nil {
				t.Fatal(err)
			}
			return receipt.IsDuplicate, batch.Counts.RejectedCount
		}
		cluster.mustSend(t, source)
		cluster.flushAndRelease(t)
		cluster.expireRows(t, source.recordTimes[:2-storedCount], source.recordTimes[2-storedCount:])
		if isDuplicate, rejectedCount := resend(source); isDuplicate != (storedCount == 2) || rejectedCount != 0 ||
			!isDuplicate && !slices.Equal(cluster.listLastEntryTimes(t), source.recordTimes[:2-storedCount]) {
			t.Errorf("stored_count=%d: is_duplicate=%t rejected_count=%d", storedCount, isDuplicate, rejectedCount)
		}
		if isDuplicate, rejectedCount := resend(source); !isDuplicate || rejectedCount != 0 {
			t.Errorf("stored_count=%d: the next retry has is_duplicate=%t rejected_count=%d",
				storedCount, isDuplicate, rejectedCount)
		}
		source.BatchID = "unflushed"
		cluster.mustSend(t, source)
		if isDuplicate, rejectedCount := resend(source); !isDuplicate || rejectedCount != 0 {
			t.Errorf("the retry of an unflushed batch has is_duplicate=%t rejected_count=%d", isDuplicate, rejectedCount)
		}
	}
}

func TestUntimedRowOfAFormerRouteIsLocatedByItsReceiveTime(t *testing.T) {
	for _, isRowStored := range []bool{true, false} {
		cluster, source := newTestCluster(t), newTestBatch(Metadata{BatchID: "a"}, "body", time.Second)
		source.recordTimes = append(source.recordTimes, 0)
		source.receiveTime = testStartTime
		cluster.mustSend(t, source)
		cluster.flushAndRelease(t)
		expiredTime := source.receiveTime
		if isRowStored {
			expiredTime--
		}
		cluster.expireRows(t, []int64{expiredTime}, []int64{expiredTime + 1, source.recordTimes[0]})
		manager := cluster.leader.replica.manager
		manager.setLeaderHint(0, cluster.transport.Self())
		rpc.Register(cluster.transport, lookupMethod, manager.handleLookup)
		source.Stream.Source, source.receiveTime = "renamed", source.receiveTime+int64(time.Minute)
		batch := cluster.decodeBatch(source)
		batch.FormerRoutes = []Route{{Source: testStream.Source}}
		receipt, err := manager.Append(t.Context(), Route{}, func() (*Batch, error) { return batch, nil })
		if err != nil || receipt.IsDuplicate != isRowStored || batch.Counts.RejectedCount != 0 {
			t.Errorf("is_row_stored=%t: receipt=%+v counts=%+v error=%v", isRowStored, receipt, batch.Counts, err)
		}
	}
}
