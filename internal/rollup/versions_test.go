package rollup

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// versionedCells has the summaries that each Version has stood for.
type versionedCells map[versionedKey][]*summary.Summary

type versionedKey struct {
	tenant    string
	partition Partition
	grid      summary.Grid
	version   Version
}

// verifyVersions checks that a Version of any node and snapshot stands for the same cells.
func (c *testCluster) verifyVersions(known versionedCells, store *Store, snapshot catalog.Snapshot) {
	c.t.Helper()
	end := model.FloorTime(c.nowNanos, 3*summary.MinuteNanos)
	grid := summary.NewGrid(model.TimeRange{Start: end - 10*summary.MinuteNanos, End: end}, summary.MinuteNanos)
	request := Request{
		Partitions: []Partition{GetPartition(snapshot.Tenant, testServices[0])}, Grids: summary.Grids{grid}, Tables: storedTables,
	}
	versions, err := store.GetVersions(c.t.Context(), snapshot, request.Partitions, request.Grids)
	c.requireSuccess(err)
	actual, err := NewMemoryReader(store.queries).Read(c.t.Context(), snapshot, request)
	c.requireSuccess(err)
	key := versionedKey{snapshot.Tenant, request.Partitions[0], grid, versions[0]}
	if expected, exists := known[key]; exists && !reflect.DeepEqual(actual, expected) {
		c.t.Fatalf("node=%s epoch=%d: key=%+v has stood for other cells", store.self.ID, snapshot.Epoch.Number, key)
	}
	known[key] = actual
}

func TestOnlyLateRowsChangeAVersion(t *testing.T) {
	c := newTestCluster(t, 2)
	c.ingestInOrder(20)
	lateNanos := c.nowNanos
	grids := summary.Grids{summary.NewGrid(model.TimeRange{Start: lateNanos - summary.MinuteNanos, End: lateNanos + 1}, summary.MinuteNanos)}
	getVersions := func(epoch *catalog.Epoch) []Version {
		var partitions []Partition
		for _, service := range testServices {
			partitions = append(partitions, GetPartition(testTenants[0], service))
		}
		versions, err := c.stores[0].GetVersions(t.Context(), catalog.Snapshot{Tenant: testTenants[0], Epoch: epoch}, partitions, grids)
		c.requireSuccess(err)
		return versions
	}
	c.ingestInOrder(50)
	expected := getVersions(c.sealEpoch())
	c.ingestInOrder(10)
	if actual := getVersions(c.sealEpoch()); !slices.Equal(actual, expected) {
		t.Errorf("versions=%v after later rows, expected %v", actual, expected)
	}
	for seed := range uint64(5) { // Some batches are of another tenant.
		c.appendBatch(0, generateBatch(rand.New(rand.NewPCG(seed, 0)), lateNanos))
	}
	if actual := getVersions(c.sealEpoch()); slices.Equal(actual, expected) {
		t.Errorf("versions=%v after late rows, expected others", actual)
	}
}
