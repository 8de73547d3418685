package shard

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
)

// slowStore returns failure for each part that has more than maxRowCount rows.
type slowStore struct {
	FileStore
	maxRowCount    int64
	storedRowCount int64
	failure        error
}

func (s *slowStore) PutPart(ctx context.Context, file part.File, tier model.Tier) (catalog.Part, error) {
	if file.Segments[0].RowCount > s.maxRowCount {
		return catalog.Part{}, s.failure
	}
	s.storedRowCount += file.Segments[0].RowCount
	return s.FileStore.PutPart(ctx, file, tier)
}

func TestBacklogIsFlushedInParts(t *testing.T) {
	const batchCount, bodyBytes = 32, 1000
	for name, testCase := range map[string]struct {
		flushBytes      int64
		maxAttemptCount int
		failure         error
	}{
		"by size": {bodyBytes, 1, context.DeadlineExceeded}, "after timeouts": {1 << 20, 10, context.DeadlineExceeded},
		"without room": {1 << 20, 10, model.Errorf(model.CodeUnavailable, "no disk has room")},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newTestCluster(t)
			for number := range batchCount {
				body := strings.Repeat(string(rune('A'+number)), bodyBytes)
				cluster.mustSend(t, newTestBatch(Metadata{}, body, time.Duration(number)))
			}
			cluster.elect(cluster.nodes[1], 0)
			leader, store := cluster.leader.replica, &slowStore{FileStore: cluster.leader, maxRowCount: 8}
			store.failure = testCase.failure
			leader.manager.options.Store, leader.manager.options.FlushBytes = store, testCase.flushBytes
			for attemptCount := 1; leader.flush(t.Context()) != nil; attemptCount++ {
				if attemptCount == testCase.maxAttemptCount {
					t.Fatalf("attempt_count=%d flushed row_count=%d", attemptCount, store.storedRowCount)
				}
			}
			if store.storedRowCount != batchCount || getFlushedIndex(cluster.leader, 0) != leader.table.Index {
				t.Errorf("row_count=%d and flushed_index=%d, expected %d and %d",
					store.storedRowCount, getFlushedIndex(cluster.leader, 0), batchCount, leader.table.Index)
			}
		})
	}
}

func TestFollowerOfAnIdleShardReleasesItsBuiltRows(t *testing.T) {
	cluster := newTestCluster(t)
	position := cluster.mustSend(t, newTestBatch(Metadata{}, "body", 0)).Position
	cluster.flushAndRelease(t)
	cluster.elect(cluster.leader, 0) // The entry of the new term follows the flushed ones.
	follower := cluster.nodes[1]
	follower.catchUp(uint64(len(cluster.log)))
	manager := follower.replica.manager
	if _, err := manager.ReadLog(t.Context(), model.LogRange{Through: position.Index}, testTenant, model.Logs); err != nil {
		t.Fatal(err)
	}
	follower.followCatalog()
	follower.releaseFlushed()
	if manager.maintainReplicas(time.Now()); manager.GetBacklog().TotalBytes != 0 {
		t.Errorf("backlog=%+v after the release, expected none", manager.GetBacklog())
	}
}

func TestFollowerFlushesItsBuiltRowsOnlyIfTheyFillItsMemtables(t *testing.T) {
	cluster := newTestCluster(t)
	position := cluster.mustSend(t, newTestBatch(Metadata{}, strings.Repeat("x", 1000), 0)).Position
	follower := cluster.nodes[1]
	follower.catchUp(position.Index)
	manager := follower.replica.manager
	if _, err := manager.ReadLog(t.Context(), model.LogRange{Through: position.Index}, testTenant, model.Logs); err != nil {
		t.Fatal(err)
	}
	manager.maintainReplicas(time.Now())
	builtBytes := manager.GetBacklog().TotalBytes
	for _, testCase := range []struct {
		limitBytes    int64
		expectedCount int
	}{{builtBytes * 5 / 2, 0}, {builtBytes * 3 / 2, 1}} {
		manager.options.MemtableBytes = testCase.limitBytes
		if due := manager.maintainReplicas(time.Now()); len(due) != testCase.expectedCount {
			t.Errorf("case=%+v: due_count=%d with built_bytes=%d", testCase, len(due), builtBytes)
		}
	}
	if err := follower.replica.flush(t.Context()); err != nil || getFlushedIndex(follower, 0) != position.Index {
		t.Errorf("flushed_index=%d and error=%v, expected %d", getFlushedIndex(follower, 0), err, position.Index)
	}
}
