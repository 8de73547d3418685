package shard

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc/rpctest"
	"github.com/epochstore/epochstore/internal/tier"
)

// The merge policy of package batchindex.
const (
	mergeFanIn        = 8
	maxSmallFileCount = 40
	partitionIdleTime = time.Hour
)

// setIndexDirectory also empties the cache of the batch index.
func (m *Manager) setIndexDirectory(directory string) {
	m.options.IndexDirectory = directory
	m.batchIndex = newBatchIndex(&m.options)
}

// loseIndexObjects also empties the cache of the batch index.
func (m *Manager) loseIndexObjects(areRowsLost bool) {
	m.options.Store = storeWithLoss{m.options.Store, areRowsLost}
	m.batchIndex = newBatchIndex(&m.options)
}

func newUntimedTestBatch(id string) testBatch {
	batch := newTestBatch(Metadata{BatchID: id}, "body")
	batch.recordTimes = []int64{0}
	return batch
}

// moveIndexesToBucket changes only the catalog, so the fake store has none of the objects.
func (c *fakeCluster) moveIndexesToBucket(t *testing.T) {
	for _, entry := range c.catalog.ListBatchIndexes(0, model.AllTime) {
		locations := c.applyCommand(catalog.Command{
			Reserve: &catalog.ReserveCommand{Locations: []catalog.Location{{Tier: model.Cold}}},
		}).Locations
		if err := c.leader.commitCommand(catalog.Command{Relocate: &catalog.RelocateCommand{
			Part: entry.ID, Add: locations, Remove: []model.CopyID{entry.Locations[0].Copy, entry.Locations[1].Copy},
		}}); err != nil {
			t.Fatal(err)
		}
	}
	c.isStoreDown = true
}

func TestNewReplicaReadsTheBatchIndexFromAnother(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.mustSend(t, newUntimedTestBatch("a"))
	cluster.flushAndRelease(t)
	holder, transport := cluster.nodes[2], rpctest.NewTransport(t, 3)
	for id := model.NodeID(2); id <= 3; id++ { // Node 2 fails each call, because its address is that of node 3.
		cluster.applyCommand(catalog.Command{RegisterNode: &catalog.Node{
			Peer: model.Peer{ID: id, Address: transport.Self().Address}, Name: id.String(),
			MaxVersion: model.MaxClusterVersion,
		}})
	}
	holder.followCatalog()
	manager := NewManager(Options{Transport: transport, Catalog: holder, Store: holder, IndexDirectory: t.TempDir()})
	manager.addReplica(0, holder)
	if err := manager.updateMirror(t.Context()); err != nil {
		t.Fatal(err)
	}
	cluster.moveIndexesToBucket(t)

	newcomer, directory := cluster.nodes[1], t.TempDir()
	newcomer.followCatalog()
	newcomer.restart()
	newcomer.replica.manager.setIndexDirectory(directory)
	cluster.replaceLeader()
	if cluster.mustSend(t, newUntimedTestBatch("b")).IsDuplicate ||
		!cluster.mustSend(t, newUntimedTestBatch("a")).IsDuplicate {
		t.Error("expected that only batch a is a duplicate")
	}
	newcomer.replica.manager.setIndexDirectory(directory)
	if err := newcomer.replica.manager.updateMirror(t.Context()); err != nil {
		t.Errorf("the new replica has no copy of its own: %v", err)
	}
}

func (n *fakeNode) IsLost(context.Context, *catalog.Part) bool { return false }
func (n *fakeNode) IsLostWithRows(context.Context, *catalog.Part, catalog.Selector) bool {
	return false
}

func (n *fakeNode) CheckParts(context.Context, tier.PartQuery) error { return nil }

func (n *fakeNode) FinalizeAbsences(_ context.Context, parts []*catalog.Part) error {
	command := catalog.AbsenceCommand{IsFinal: true}
	for _, entry := range parts {
		command.Lost = append(command.Lost, entry.ID)
	}
	return n.commitCommand(catalog.Command{Absence: &command})
}

// storeWithLoss has lost all objects of the batch index, and with isLost also their rows.
type storeWithLoss struct {
	FileStore
	isLost bool
}

func (s storeWithLoss) IsLost(context.Context, *catalog.Part) bool { return true }

func (s storeWithLoss) IsLostWithRows(context.Context, *catalog.Part, catalog.Selector) bool {
	return s.isLost
}

func TestBatchIndexIsSkippedOnlyIfLostWithItsRows(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.mustSend(t, newUntimedTestBatch("a"))
	cluster.flushAndRelease(t)
	cluster.moveIndexesToBucket(t)
	manager := cluster.leader.replica.manager
	manager.setIndexDirectory("")
	if _, err := cluster.send(t, newUntimedTestBatch("a")); !model.HasCode(err, model.CodeUnavailable) {
		t.Fatalf("a retry got error=%v, expected code=%s", err, model.CodeUnavailable)
	}
	manager.loseIndexObjects(false)
	if _, err := cluster.send(t, newUntimedTestBatch("a")); !model.HasCode(err, model.CodeUnavailable) {
		t.Fatalf("with surviving rows, a retry got error=%v, expected code=%s", err, model.CodeUnavailable)
	}
	manager.loseIndexObjects(true)
	if cluster.mustSend(t, newUntimedTestBatch("a")).IsDuplicate ||
		!cluster.mustSend(t, newUntimedTestBatch("a")).IsDuplicate {
		t.Error("expected that the resent batch is stored once")
	}
	manager.setIndexDirectory(t.TempDir())
	err := manager.updateMirror(t.Context())
	if files, _ := os.ReadDir(manager.options.IndexDirectory); err != nil || len(files) > 0 {
		t.Errorf("error=%v and copies=%v, expected no copy of a lost file", err, files)
	}
}

func TestMergeKeepsTheEntryOfALostBatchIndex(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.mustSend(t, newUntimedTestBatch("a"))
	cluster.flushAndRelease(t)
	cluster.moveIndexesToBucket(t)
	manager := cluster.leader.replica.manager
	manager.loseIndexObjects(true)
	lostID := cluster.catalog.ListBatchIndexes(0, model.AllTime)[0].ID
	for _, body := range []string{"b", "c"} {
		cluster.mustSend(t, newUntimedTestBatch(body)) // The first finds the file lost, and caches its substitute.
		cluster.isStoreDown = false
		cluster.flushAndRelease(t)
	}
	cluster.applyCommand(catalog.Command{Seal: &catalog.SealCommand{Elapsed: partitionIdleTime}})
	cluster.leader.followCatalog()
	inputs := cluster.catalog.ListBatchIndexes(0, model.AllTime)
	if err := manager.batchIndex.MergeFiles(t.Context(), 0); err != nil {
		t.Fatal(err)
	}
	files := cluster.catalog.ListBatchIndexes(0, model.AllTime)
	if len(files) >= len(inputs) || cluster.catalog.GetPart(lostID) == nil {
		t.Errorf("file_count=%d of input_count=%d, expected a merge that keeps id=%d", len(files), len(inputs), lostID)
	}
}
