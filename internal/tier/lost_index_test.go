package tier

import (
	"testing"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

func TestBatchIndexIsLostOnlyWithAcceptanceAndAllItsRows(t *testing.T) {
	c := newTestCluster(t, MoverOptions{}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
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
	setObject := func(key string, mustExist bool) {
		if mustExist {
			requireSuccess(t, c.objects.Put(t.Context(), key, []byte("data")))
		} else {
			requireSuccess(t, c.objects.Delete(t.Context(), key))
		}
		c.waitUntil("the change of the object is visible", func() bool {
			exists, err := c.objects.HasKeyPerURL(t.Context(), []string{key})
			return err == nil && exists == mustExist
		})
	}
	requireKept := func(reason string, index *catalog.Part) {
		t.Helper()
		store.lostObjects.Clear()
		if store.IsLostWithRows(t.Context(), index) {
			t.Fatalf("the index counts as lost although %s", reason)
		}
	}
	indexKey, rowsKey := GetObjectKey(locations[0].Copy), GetObjectKey(rows.Locations[0].Copy)
	setObject(indexKey, false)
	setObject(rowsKey, false)
	requireKept("the loss is not accepted", index)
	setObject(store.formatClusterKey(acceptLossKeyFormat), true)
	c.advanceTime(0)
	c.flush(0, c.buildBlock("a", 30*day, 10)) // A resent batch is no row of the index.
	c.waitUntil("the index is lost", func() bool { return store.IsLostWithRows(t.Context(), index) })

	recentIndex := *index
	recentIndex.Times.End = c.getTime().UnixNano()
	requireKept("rows are on disks", &recentIndex)
	setObject(rowsKey, true)
	requireKept("rows are in the bucket", index)
	setObject(rowsKey, false)
	setObject(indexKey, true)
	requireKept("its object exists", index)
}
