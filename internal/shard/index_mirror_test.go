package shard

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/shard/batchindex"
)

func TestRestartedReplicaTakesNewBatchesWithoutTheFileStore(t *testing.T) {
	cluster, directory := newTestCluster(t), t.TempDir()
	newUntimedBatch := func(id string) testBatch {
		batch := newTestBatch(Metadata{BatchID: id}, "body")
		batch.recordTimes = []int64{0}
		return batch
	}
	cluster.mustSend(t, newUntimedBatch("a"))
	cluster.flushAndRelease(t)
	follower := cluster.nodes[1]
	follower.followCatalog()
	follower.replica.manager.setIndexDirectory(directory)
	obsoletePath := filepath.Join(directory, "obsolete")
	if err := os.WriteFile(obsoletePath, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := follower.replica.manager.updateMirror(t.Context()); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(obsoletePath); err == nil {
		t.Error("an obsolete file remains")
	}
	cluster.isStoreDown = true
	follower.restart()
	follower.replica.manager.setIndexDirectory(directory)
	cluster.replaceLeader()
	if cluster.mustSend(t, newUntimedBatch("b")).IsDuplicate || !cluster.mustSend(t, newUntimedBatch("a")).IsDuplicate {
		t.Error("expected that only batch a is a duplicate")
	}
	cluster.mustSend(t, newTestBatch(Metadata{BatchID: "c"}, "body", time.Minute))
	if _, err := cluster.send(t, newTestBatch(Metadata{BatchID: "a"}, "body", 0)); !model.HasCode(err, model.CodeConflict) {
		t.Errorf("a reused ID got error=%v, expected code=%s", err, model.CodeConflict)
	}
}

func TestSearchContinuesAfterAFlushWithOnlyTheNewFiles(t *testing.T) {
	cluster := newTestCluster(t)
	index := batchindex.New(batchindex.Options{
		Catalog: cluster.leader, Store: cluster.leader, Transport: cluster.transport,
	})
	var search batchindex.Search
	for number := range 3 {
		cluster.mustSend(t, newTestBatch(Metadata{Sequence: uint64(number + 1)}, "body", 0))
		cluster.flushAndRelease(t)
		query := batchindex.Query{Times: batchindex.GetInstant(testStartTime + 1)}
		version := cluster.leader.replica.getIndexVersionLocked()
		if err := index.ContinueSearch(t.Context(), 0, version, query, &search); err != nil {
			t.Fatal(err)
		}
	}
	if cluster.fileReadCount != 3 {
		t.Errorf("file_read_count=%d, expected 3", cluster.fileReadCount)
	}
}
