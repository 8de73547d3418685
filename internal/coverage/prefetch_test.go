package coverage

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/waittest"
)

// newLargeServiceCluster returns four nodes with enough hosts of ledger for prefetching.
func newLargeServiceCluster(t *testing.T) *testCluster {
	var senders []sender
	for index := range minPrefetchedEntryCount {
		senders = append(senders, newDeclaring(fmt.Sprint("host-", index), model.Logs, 2000, 2400))
	}
	return newTestCluster(t, 4, buildLogs(senders))
}

func blockUntilCanceled(ctx context.Context, _ model.Peer, _ []byte) ([]byte, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func (c *testCluster) findService(peer model.Peer) *Service { return c.services[peer.ID-1] }

func TestPrefetchedEpochNeedsNeitherTheShardsNorTheFirstEvaluator(t *testing.T) {
	cluster, reference := newLargeServiceCluster(t), newLargeServiceCluster(t)
	window, services := model.TimeRange{Start: getTime(2100), End: getTime(2300)}, []string{"ledger"}
	key := prefetchKey{"tenant", shard.GetPartition("ledger")}
	evaluators := cluster.services[0].listEvaluators(key.Tenant, key.Partition)
	coordinator := cluster.services[slices.IndexFunc(cluster.services, func(service *Service) bool {
		return !slices.Contains(evaluators, service.options.Transport.Self())
	})]
	if _, err := coordinator.GetOwnCoverage(t.Context(), cluster.sealEpoch(getTime(2200)), services, window); err != nil {
		t.Fatal(err)
	}
	standby := cluster.findService(evaluators[1])
	waittest.WaitUntil(t, time.Minute, "the announcement of the demand", func() bool {
		standby.prefetches.mutex.Lock()
		defer standby.prefetches.mutex.Unlock()
		return standby.prefetches.states[key] != nil
	})
	reference.sealEpoch(getTime(2200))
	for second := 2210; second <= 2290; second += 10 {
		cluster.sealEpoch(getTime(second))
		reference.sealEpoch(getTime(second))
		var prefetches sync.WaitGroup
		standby.startPrefetches(t.Context(), &prefetches)
		prefetches.Wait()
	}
	if count := standby.partitions.GetStatistics().EntryCount; count != prefetchedViewCount {
		t.Errorf("the standby has view_count=%d, expected %d", count, prefetchedViewCount)
	}
	for _, service := range cluster.services {
		service.options.Transport.Handle(changesMethod, blockUntilCanceled)
	}
	cluster.findService(evaluators[0]).options.Transport.Handle(checkMethod, blockUntilCanceled)
	actual, err := coordinator.GetOwnCoverage(t.Context(), cluster.getNewestSnapshot(), services, window)
	expected, expectedErr := reference.services[0].GetOwnCoverage(t.Context(), reference.getNewestSnapshot(), services, window)
	if err != nil || expectedErr != nil || len(actual) != 1 || !reflect.DeepEqual(actual, expected) {
		t.Errorf("coverage=%+v error=%v, expected %+v error=%v", actual, err, expected, expectedErr)
	}
}

func TestFollowerAnswersForAStalledLeader(t *testing.T) {
	cluster := newLargeServiceCluster(t)
	evaluator := cluster.services[3] // It has no replica of shard 0, which has all streams.
	cluster.findService(evaluator.listReplicas(0)[0]).options.Transport.Handle(changesMethod, blockUntilCanceled)
	cluster.findService(evaluator.listReplicas(0)[0]).options.Transport.Handle(historyMethod, blockUntilCanceled)
	epoch := newEpochState(cluster.sealEpoch(getTime(2200)))
	view, err := evaluator.getPartition(t.Context(), &epoch, shard.GetPartition("ledger"))
	if err != nil {
		t.Fatal(err)
	}
	if expected := minPrefetchedEntryCount + 1; view.entryCount != expected {
		t.Errorf("entry_count=%d, expected %d", view.entryCount, expected)
	}
}
