package mover

import (
	"cmp"
	"context"
	"slices"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objsim"
	"github.com/epochstore/epochstore/internal/objstore"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/tier/bucket"
	"github.com/epochstore/epochstore/internal/waittest"
)

// setObject creates or deletes an object, which every later request sees.
func (c *testCluster) setObject(key string, mustExist bool) {
	c.simulator.SetFaults(objsim.Faults{})
	if mustExist {
		requireSuccess(c.t, c.objects.Put(c.t.Context(), key, []byte("data")))
	} else {
		requireSuccess(c.t, c.objects.Delete(c.t.Context(), key))
	}
}

func (c *testCluster) acceptLoss(lostParts ...*catalog.Part) {
	for _, entry := range lostParts {
		c.setObject(bucket.GetObjectKey(entry.Locations[0].Copy), false)
	}
	c.setObject(c.nodes[0].bucket.FormatClusterKey(bucket.AcceptLossKeyFormat), true)
}

func TestBatchIndexIsLostOnlyWithAcceptanceAndAllItsRows(t *testing.T) {
	c := newTestCluster(t, Options{}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.flush(0, c.buildBlock("a", 30*day, 10), c.buildBlock("a", 0, 10))
	c.compact()
	for _, node := range c.nodes {
		node.stopMover()
	}
	store := c.nodes[0].store
	rows := c.state.ListParts(func(entry *catalog.Part) bool { return entry.GetTier() == model.Cold })[0]
	locations, err := store.Put(t.Context(), []byte("index"), model.Cold)
	requireSuccess(t, err)
	index := &catalog.Part{BeginEpoch: c.state.GetNewestEpoch().Number, Times: rows.Times, Locations: locations}
	setObject := c.setObject
	requireKept := func(reason string, index *catalog.Part) {
		t.Helper()
		node := c.addNode(nodeConfig{roles: catalog.RoleCatalog}) // A node remembers each loss.
		node.stopMover()
		store = node.store
		if store.IsLostWithRows(t.Context(), index, catalog.Selector{}) {
			t.Fatalf("the index counts as lost although %s", reason)
		}
	}
	indexKey, rowsKey := bucket.GetObjectKey(locations[0].Copy), bucket.GetObjectKey(rows.Locations[0].Copy)
	setObject(indexKey, false)
	setObject(rowsKey, false)
	requireKept("the loss is not accepted", index)
	setObject(store.Bucket.FormatClusterKey(bucket.AcceptLossKeyFormat), true)
	c.advanceTime(0)
	c.flush(0, c.buildBlock("a", 30*day, 10)) // A resent batch is no row of the index.
	c.waitUntil("the index is lost", func() bool { return store.IsLostWithRows(t.Context(), index, catalog.Selector{}) })

	recentIndex := *index
	recentIndex.Times.End = c.getTime().UnixNano()
	requireKept("rows are on disks", &recentIndex)
	setObject(rowsKey, true)
	requireKept("rows are in the bucket", index)
	for _, selector := range []catalog.Selector{{Tenant: "b"}, {Tenant: "a", Services: []string{"unknown"}}} {
		selector.Times = model.AllTime
		c.waitUntil("the rows of others keep no index", func() bool { return store.IsLostWithRows(t.Context(), index, selector) })
	}
	if store.IsLostWithRows(t.Context(), index, catalog.Selector{Tenant: "a", Times: model.AllTime}) {
		t.Error("the index counts as lost although its tenant has rows")
	}
	setObject(rowsKey, false)
	setObject(indexKey, true)
	requireKept("its object exists", index)
}

func TestEachNodeForgetsALossOnceItsObjectReturns(t *testing.T) {
	c, _ := restorePoints(t, "host")
	entry := c.listLiveParts()[0]
	restoreObject := c.acceptReversibleLoss(entry)
	for _, node := range c.nodes {
		c.waitUntil("the object is lost", func() bool { return node.store.IsLost(t.Context(), entry) })
	}
	c.setObject(c.nodes[0].bucket.FormatClusterKey(bucket.AcceptLossKeyFormat), false)
	if !c.nodes[0].store.IsLost(t.Context(), entry) {
		t.Error("the loss has ended with the deletion of its acceptance")
	}
	restoreObject()
	for _, node := range c.nodes {
		c.waitUntil("the object is not lost", func() bool {
			return !node.store.IsLost(t.Context(), entry) && !node.bucket.IsKnownLost(entry)
		})
	}
}

func TestCompactionOmitsALostPart(t *testing.T) {
	c := newTestCluster(t, Options{}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.flush(0, c.buildBlock("a", 30*day, 10))
	c.compact()
	c.acceptLoss(c.listLiveParts()...)
	for range 2 {
		c.flush(0, c.buildBlock("a", 30*day, 10))
		waittest.WaitForSuccess(t, waitTimeout, func() error { return c.nodes[0].Compact(t.Context()) })
	}
	if parts := c.listLiveParts(); len(parts) != 2 || parts[1].Segments[0].RowCount != 20 {
		t.Errorf("parts=%v, expected the lost one, and one with the 20 later rows", listPartIDs(parts))
	}
}

func TestObjectThatBecomesVisibleIsNotLost(t *testing.T) {
	c := newTestCluster(t, Options{}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.expectObjectWrite(c.nodes[0])
	c.acceptLoss()
	store, entry := c.nodes[0].store, &catalog.Part{Locations: []catalog.Location{{Copy: 1, Tier: model.Cold}}}
	if _, err := store.Bucket.RemoveLostParts(t.Context(), []*catalog.Part{entry}, 0); err == nil {
		t.Fatal("the first lookup of a missing object has decided whether it is lost")
	}
	c.setObject(bucket.GetObjectKey(1), true)
	if store.IsLost(t.Context(), entry) {
		t.Error("one failed lookup makes an object lost")
	}
	c.setObject(bucket.GetObjectKey(1), false)
	store = c.addNode(nodeConfig{lacksObjectStore: true}).store
	c.waitUntil("a node without a bucket finds the loss", func() bool { return store.IsLost(t.Context(), entry) })
}

func TestPartOfAManifestFileKeepsABatchIndexUntilItIsLost(t *testing.T) {
	var archivedParts []catalog.Part
	c := newTestCluster(t, Options{}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.listManifestParts = func(context.Context, *catalog.Part) ([]catalog.Part, error) { return archivedParts, nil }
	blocks := []*block.Block{c.buildBlock("a", 30*day, 1), c.buildBlock("a", 40*day, 2), c.buildBlock("a", 0, 4)}
	c.flush(0, blocks...)
	c.compact()
	for _, node := range c.nodes {
		node.stopMover()
	}
	store := c.nodes[0].store
	coldParts := slices.DeleteFunc(c.listLiveParts(), func(entry *catalog.Part) bool {
		return entry.GetTier() != model.Cold
	})
	slices.SortFunc(coldParts, func(left, right *catalog.Part) int {
		return cmp.Compare(left.Times.Start, right.Times.Start)
	})
	archivedParts = []catalog.Part{*coldParts[0]}
	c.advanceTime(2 * catalog.RecentEpochLifetime)
	locations, err := store.Put(t.Context(), []byte("manifest"), model.Cold)
	requireSuccess(t, err)
	c.mustCommit(catalog.Command{Archive: &catalog.ArchiveCommand{
		Inputs: archivedParts, Manifest: catalog.Part{Segments: coldParts[0].Segments, Locations: locations},
	}})
	c.acceptLoss(coldParts[1])
	c.waitUntil("the part is lost", func() bool { return store.IsLost(t.Context(), coldParts[1]) })
	index := &catalog.Part{BeginEpoch: c.state.GetNewestEpoch().Number, Times: coldParts[1].Times,
		Locations: coldParts[1].Locations}
	if store.IsLostWithRows(t.Context(), index, catalog.Selector{}) {
		t.Error("a surviving part in a manifest file does not keep the index")
	}
	c.acceptLoss(coldParts[0])
	c.waitUntil("a manifest file whose parts are lost keeps no index", func() bool {
		return store.IsLostWithRows(t.Context(), index, catalog.Selector{})
	})
}

func TestDamagedBatchIndexIsReportedAfterOneRead(t *testing.T) {
	c := newTestCluster(t, Options{ScrubInterval: testPollInterval, HotAge: 1, WarmAge: 1},
		repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	store := c.nodes[0].store
	for index, mustExist := range []bool{true, false} {
		entry := c.flushBatchIndex(model.Cold, c.buildBlock("a", 0, 1))
		c.setObject(bucket.GetObjectKey(entry.Locations[0].Copy), mustExist)
		ctx, cancel := context.WithTimeout(t.Context(), store.Bucket.Client.GetRetryTimeout()/4)
		_, err := store.ReadFile(ctx, entry)
		cancel()
		if err == nil {
			t.Fatal("the damaged file is readable")
		}
		c.waitForDamagedObjects(index + 1)
	}
}

// flushBatchIndex commits rows, and returns their batch index file.
func (c *testCluster) flushBatchIndex(tier model.Tier, rows *block.Block) *catalog.Part {
	store, after := c.nodes[0].store, c.state.GetShard(0).FlushedIndex
	file, err := part.Encode([]*block.Block{blocktest.AddLogIndex(rows, after+1)}, part.Options{})
	requireSuccess(c.t, err)
	entry, err := store.PutPart(c.t.Context(), file, model.Hot)
	requireSuccess(c.t, err)
	index := catalog.Part{Times: file.Times, SizeBytes: 4, Checksum: xxh3.HashString("keys")}
	waittest.WaitForSuccess(c.t, waitTimeout, func() error {
		index.Locations, err = store.Put(c.t.Context(), []byte("keys"), tier)
		return err
	})
	c.mustCommit(catalog.Command{Flush: &catalog.FlushCommand{
		Log: model.LogRange{After: after, Through: after + 1}, Part: &entry, BatchIndexes: []catalog.Part{index},
	}})
	c.advanceTime(0)
	return c.state.ListParts(func(entry *catalog.Part) bool {
		return entry.Kind == catalog.BatchIndex && entry.Log.After == after
	})[0]
}

func TestBatchIndexExpiresOnlyWithItsRows(t *testing.T) {
	c := newTestCluster(t, Options{}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	index := c.flushBatchIndex(model.Hot, c.buildBlock("a", 396*day-time.Hour, 1))
	c.flush(0, c.buildBlock("a", 396*day-3*time.Hour, 1))
	c.compact()
	c.advanceTime(2 * time.Hour)
	c.compact()
	if c.state.GetPart(index.ID) == nil {
		t.Fatal("the batch index has expired before its row, which shares a part with a newer one")
	}
	c.advanceTime(2 * time.Hour)
	c.waitUntil("everything has expired", func() bool { return len(c.listLiveParts()) == 0 })
}

func TestBatchDoesNotWaitForTheRetryTimeoutOfAMissingObject(t *testing.T) {
	c := newTestCluster(t, Options{}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.expectObjectWrite(c.nodes[0])
	c.acceptLoss()
	store := c.nodes[0].store
	c.nodes[0].stopMover()
	var err error
	store.Bucket.Client, err = objstore.New(objstore.Options{URL: c.objectURL, RetryTimeout: time.Hour})
	requireSuccess(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	if store.IsLost(ctx, &catalog.Part{Locations: []catalog.Location{{Copy: 1, Tier: model.Cold}}}) || ctx.Err() != nil {
		t.Errorf("context_error=%v, expected the answer that the object is not lost yet", ctx.Err())
	}
}
