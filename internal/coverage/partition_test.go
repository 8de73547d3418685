package coverage

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/shard"
)

func TestOnlyFullBuildsOfOneTenantAreSerialized(t *testing.T) {
	cluster := newSenderCluster(t, []sender{newRelayed("a", model.Logs, 0, 200)})
	service := cluster.services[0]
	visitPartition := func(ctx context.Context, tenant string, second int, visit func()) error {
		snapshot := cluster.sealEpoch(getTime(second))
		request := partitionRequest[struct{}]{
			Epoch:      epochState{tenant, snapshot.Epoch.Number, snapshot.Epoch.Cuts, newClock(snapshot), 0, true},
			Selections: []selection{{Partition: shard.GetPartition("ledger")}},
		}
		return request.visitPartitions(ctx, service, func(*partitionView, []string) { visit() })
	}
	if err := visitPartition(t.Context(), "tenant", 100, func() {}); err != nil {
		t.Fatal(err)
	}
	lock := service.getFullBuildLock("tenant")
	if !lock.TryAcquire(1) {
		t.Fatal("the lock is held after the request")
	}
	if err := visitPartition(t.Context(), "tenant", 101, func() {}); err != nil {
		t.Errorf("a request with a cached preceding view has error=%v", err)
	}
	service.ClearCaches()
	if err := visitPartition(t.Context(), "other", 102, func() {}); err != nil {
		t.Errorf("a full build of another tenant has error=%v", err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if err := visitPartition(ctx, "tenant", 103, func() {}); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a second full build has error=%v, expected a timeout", err)
	}
}

func TestLockOfAStalledFullBuildExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, startedAt := &Service{fullBuildLocks: newFullBuildLocks()}, time.Now()
		unlockStalled, _ := service.lockFullBuild(t.Context(), "tenant")
		unlock, err := service.lockFullBuild(t.Context(), "tenant")
		if elapsed := time.Since(startedAt); err != nil || elapsed != fullBuildLockTimeout {
			t.Fatalf("error=%v after elapsed=%s, expected none after %s", err, elapsed, fullBuildLockTimeout)
		}
		defer unlock()
		if unlockStalled(); service.getFullBuildLock("tenant").TryAcquire(1) {
			t.Error("an expired holder has released the lock of the next")
		}
	})
}
