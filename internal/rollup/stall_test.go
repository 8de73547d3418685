//go:build unix

package rollup

import (
	"context"
	"math"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// stallFiles replaces the files of store by named pipes, which block in open until the end of the test.
func (c *testCluster) stallFiles(store *Store) {
	paths, err := filepath.Glob(filepath.Join(store.options.Directory, "*.rollup"))
	c.requireSuccess(err)
	for _, path := range paths {
		c.requireSuccess(os.Remove(path))
		c.requireSuccess(syscall.Mkfifo(path, 0o600))
		c.t.Cleanup(func() {
			if writer, err := os.OpenFile(path, os.O_WRONLY|syscall.O_NONBLOCK, 0); err == nil {
				_ = writer.Close()
			}
		})
	}
	store.ClearCaches()
}

func TestStalledDiskDoesNotBlockReads(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 4)
	c.ingestInOrder(20)
	c.flushAndMerge()
	c.completeAll()
	owner := c.stores[0].FindOwners(testTenants[0], testServices[:1])[0]
	c.stallFiles(c.stores[owner.ID-1])
	snapshot := catalog.Snapshot{Tenant: testTenants[0], Epoch: c.state.GetNewestEpoch()}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for index := range c.stores {
		store := c.stores[(int(owner.ID)+index)%len(c.stores)] // The owner is last.
		services, err := store.ListServices(ctx, snapshot, model.AllTime)
		if err != nil || len(services) != len(testServices) {
			t.Fatalf("node=%s: services=%v err=%v, expected %v", store.self.ID, services, err, testServices)
		}
		store.queries.SetCountIndex(store, 0)
		_, err = store.queries.Execute(ctx, snapshot, query.Request{
			Signal: model.Logs, End: math.MaxInt64, Aggregates: []query.Aggregate{{Op: query.OpCount}},
		})
		c.requireSuccess(err)
	}
	c.verifyStoredReads()
}

func TestStalledJournalDoesNotBlockTheAdvance(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2)
	store := c.stores[0]
	store.journal.mutex.Lock()
	defer store.journal.mutex.Unlock()
	c.appendLogs(c.nowNanos)
	c.sealEpoch()
	results := make(chan error, 1)
	go func() { results <- store.followEpochs(t.Context()) }()
	select {
	case err := <-results:
		c.requireSuccess(err)
	case <-time.After(time.Minute):
		t.Fatal("the advance waits for the journal")
	}
	c.appendLogs(c.nowNanos)
	grid := summary.NewGrid(model.TimeRange{Start: c.nowNanos, End: c.nowNanos + 1}, summary.MinuteNanos)
	c.verifyRead(store, catalog.Snapshot{Tenant: testTenants[0], Epoch: c.sealEpoch()},
		Request{Services: []string{"api"}, Grids: summary.Grids{grid}, Tables: summary.Activity})
}
