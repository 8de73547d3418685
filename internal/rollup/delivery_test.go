package rollup

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/waittest"
)

// prepareCuts makes the leader of each shard deliver its entries after preparedIndexes, which it updates.
func (c *testCluster) prepareCuts(preparedIndexes *[testShardCount]uint64) {
	rangesByLeader := map[*Store][]model.LogRange{}
	for index, entries := range c.logs {
		leader, shardID := c.stores[index%len(c.stores)], model.ShardID(index)
		after := max(preparedIndexes[index], c.state.GetNewestEpoch().Cuts.GetIndex(shardID))
		if preparedIndexes[index] = uint64(len(entries)); after < preparedIndexes[index] {
			rangesByLeader[leader] = append(rangesByLeader[leader],
				model.LogRange{Shard: shardID, After: after, Through: preparedIndexes[index]})
		}
	}
	for leader, ranges := range rangesByLeader {
		leader.PrepareCuts(c.t.Context(), ranges)
	}
}

func (c *testCluster) appendToAllShards(random *rand.Rand) {
	for index := range 3 * testShardCount {
		c.nowNanos += int64(time.Second)
		c.appendBatch(index%testShardCount, generateBatch(random, c.nowNanos))
	}
}

// deliverToAll appends batches, and returns once all nodes have their partials. Each leader must know the subscriptions.
func (c *testCluster) deliverToAll(random *rand.Rand, preparedIndexes *[testShardCount]uint64) {
	starts := *preparedIndexes
	c.appendToAllShards(random)
	c.prepareCuts(preparedIndexes)
	for _, store := range c.stores {
		for index, after := range starts {
			waittest.WaitUntil(c.t, time.Minute, "the delivery has arrived", func() bool {
				_, hasSubscription := c.stores[index%len(c.stores)].subscriptions.Load(store.self.ID)
				return hasSubscription && store.inbox.Contains(newDeliveryKey(
					model.LogRange{Shard: model.ShardID(index), After: after}, 0))
			})
		}
	}
}

func (c *testCluster) countRequestedRanges() (count float64) {
	for _, store := range c.stores {
		count += testutil.ToFloat64(store.metrics.requestedRanges)
	}
	return count
}

// stalledLogs blocks each read until its context ends.
type stalledLogs struct{ started chan struct{} }

func (l stalledLogs) VisitAllRows(ctx context.Context, _ model.LogRange, _ func([]shard.Rows) error) error {
	wakeTask(l.started)
	<-ctx.Done()
	return ctx.Err()
}

func TestReplicasReachAnEpochWithoutCallingALeader(t *testing.T) {
	c, random := newTestCluster(t, 2), rand.New(rand.NewPCG(1, 1))
	var preparedIndexes [testShardCount]uint64
	c.deliverToAll(random, &preparedIndexes) // The leaders learn the subscriptions.
	c.sealEpoch()
	c.runOnAll((*Store).followEpochs)
	c.runOnAll((*Store).writeCheckpoint)
	initialCount := c.countRequestedRanges()
	for deliveryCount := 1; deliveryCount <= 3; deliveryCount++ {
		for range deliveryCount {
			c.deliverToAll(random, &preparedIndexes)
		}
		c.sealEpoch()
		c.verifyStoredReads()
	}
	c.runOnAll((*Store).followEpochs)
	if addedCount := c.countRequestedRanges() - initialCount; addedCount != 0 {
		t.Errorf("requested_ranges=%v, expected 0", addedCount)
	}
	c.restartAll()
	c.runOnAll((*Store).updateReplicas)
	c.verifyStoredReads()
	if count := c.countRequestedRanges(); count != 0 {
		t.Errorf("requested_ranges=%v after the replay of the journal, expected 0", count)
	}
}

func TestFollowerSummarizesForAStalledLeader(t *testing.T) {
	c, random := newTestCluster(t, 3), rand.New(rand.NewPCG(1, 1))
	leader, logs := c.stores[1], stalledLogs{make(chan struct{}, 1)}
	leader.logs = logs
	c.appendToAllShards(random)
	ctx, cancel := context.WithCancel(t.Context())
	var preparation sync.WaitGroup
	defer preparation.Wait()
	defer cancel()
	preparation.Go(func() { leader.PrepareCuts(ctx, []model.LogRange{{Shard: 1, Through: uint64(len(c.logs[1]))}}) })
	<-logs.started
	leader.preparingSince.Store(new(time.Now().Add(-maxPreparationTime)))
	c.sealEpoch()
	c.runOnAll((*Store).followEpochs)
	c.verifyStoredReads()
}

// The leader prepares no cut, so it does not refuse the requests.
func TestRequestToAStalledLeaderIsRepeatedOnAFollower(t *testing.T) {
	c, random := newTestCluster(t, 3), rand.New(rand.NewPCG(1, 1))
	c.stores[1].logs = stalledLogs{make(chan struct{}, 1)}
	c.appendToAllShards(random)
	c.sealEpoch()
	c.runOnAll((*Store).followEpochs)
	c.verifyStoredReads()
	if delay := c.stores[0].getHedgeDelay(c.stores[1].self.ID, nil, 0); delay != slowHolderHedgeDelay {
		t.Errorf("the next hedge has delay=%s, expected %s", delay, slowHolderHedgeDelay)
	}
}

func TestStalledReplicaDoesNotDelayACut(t *testing.T) {
	c, random := newTestCluster(t, 3), rand.New(rand.NewPCG(1, 1))
	callResults := make(chan error, 1)
	isReleased := make(chan struct{})
	c.stores[2].options.Transport.Handle(deliveryMethod, func(ctx context.Context, _ model.Peer, _ []byte) ([]byte, error) {
		<-isReleased
		callResults <- ctx.Err()
		return nil, nil
	})
	c.appendToAllShards(random)
	c.stores[0].PrepareCuts(t.Context(), []model.LogRange{{Through: uint64(len(c.logs[0]))}})
	close(isReleased)
	if err := <-callResults; err != nil {
		t.Errorf("PrepareCuts returned after the delivery had failed with error=%v, expected before", err)
	}
}

func TestDeliveryBeforeARecoveryIsNotUsed(t *testing.T) {
	c, random := newTestCluster(t, 1), rand.New(rand.NewPCG(1, 1))
	var preparedIndexes [testShardCount]uint64
	c.deliverToAll(random, &preparedIndexes)
	previous := newPosition(c.sealEpoch(), 0)
	c.deliverToAll(random, &preparedIndexes)
	store, next := c.stores[0], newPosition(c.sealEpoch(), 0)
	for recoveryEpoch, expectedCount := range []int{0, testShardCount} {
		next.RecoveryEpoch = model.EpochNumber(recoveryEpoch)
		record := &advance{Positions: []*position{next}}
		remaining := store.addDeliveredPartials(record, store.listReplicas(), listEpochRanges(previous, record.Positions))
		if len(remaining) != expectedCount {
			t.Errorf("recovery_epoch=%d: remaining_ranges=%v, expected %d", recoveryEpoch, remaining, expectedCount)
		}
	}
}
