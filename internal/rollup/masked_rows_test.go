package rollup

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objstore"
	"github.com/epochstore/epochstore/internal/redact"
)

const erasedName = "zqxjkvwerased"

// ingestErasedName seals epochs that have name in a span, a log template and the label of a counter.
func (c *testCluster) ingestErasedName(epochCount int, name string) {
	for range epochCount {
		for _, service := range testServices[:2] {
			for signal, row := range map[model.Signal]blocktest.Row{
				model.Traces: {"name": "GET " + name, "kind": 2}, model.Logs: {"body": "refused " + name},
				model.Metrics: {
					"name": "errors_total", "kind": block.Sum, "monotonic": true, "temporality": block.Cumulative,
					"value": float64(c.nowNanos / 1e9 % 3000), "attr.user": name,
				},
			} {
				row["time"], row["service"] = c.nowNanos, service
				c.appendBatch(0, blocktest.Build(testTenants[0], signal, row))
			}
		}
		c.appendBatch(1, blocktest.Build("\x00audit", model.Logs, blocktest.Row{"time": c.nowNanos, "body": "query " + name}))
		c.ingestInOrder(1)
	}
}

// maskPart does what the scan of the erasure with ID 1 does.
func (c *testCluster) maskPart(masker *redact.Masker, entry *catalog.Part, listsServices bool) {
	reader, err := c.OpenPart(c.t.Context(), entry)
	c.requireSuccess(err)
	var changedRows catalog.Selector
	file, err := reader.ReplaceBlocks(c.t.Context(), func(blockIndex int) (*block.Block, error) {
		rows, err := reader.ReadBlock(c.t.Context(), blockIndex, nil)
		if err == nil && rows.Tenant == testTenants[0] {
			if rows, counts := masker.MaskBlock(rows); counts.Changed > 0 {
				changedRows = changedRows.Include(catalog.Selector{Tenant: rows.Tenant, Times: counts.ChangedTimes})
				if listsServices {
					changedRows.Services = testServices[:2]
				}
				return rows, nil
			}
		}
		return nil, err
	})
	if c.requireSuccess(err); file != nil {
		mask := &catalog.MaskCommand{Input: entry.ID, Output: c.storePart(*file), ChangedRows: changedRows}
		c.applyCommand(catalog.Command{Erasure: &catalog.ErasureCommand{ID: 1, Mask: mask}})
	}
}

func (c *testCluster) listCopiesOfErasedName() (names []string) {
	for _, store := range c.stores {
		paths, _ := filepath.Glob(filepath.Join(store.options.Directory, "*"))
		for _, path := range paths {
			if data, _ := os.ReadFile(path); bytes.Contains(data, []byte(erasedName)) {
				names = append(names, path)
			}
		}
	}
	var objects []objstore.Object
	c.requireSuccess(c.bucket.List(c.t.Context(), "", func(object objstore.Object) { objects = append(objects, object) }))
	for _, object := range objects {
		if data, _ := c.bucket.ReadRange(c.t.Context(), object.Key, 0, object.SizeBytes); bytes.Contains(data, []byte(erasedName)) {
			names = append(names, object.Key)
		}
	}
	return names
}

func TestErasureChangesNoSnapshotAndLeavesNoCell(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed_", seed), func(t *testing.T) {
			t.Parallel()
			c, random := newTestCluster(t, 3), rand.New(rand.NewPCG(seed, 0))
			selector := catalog.Selector{Tenant: testTenants[0], Times: model.AllTime}
			c.ingestErasedName(20, erasedName)
			c.flushAndMerge()
			c.completeAll()
			if names := c.listCopiesOfErasedName(); len(names) < 4 {
				t.Fatalf("before the erasure only %q have the name, expected files and objects", names)
			}
			masker, err := redact.Compile([]redact.Rule{{Value: erasedName}}, nil)
			c.requireSuccess(err)
			c.applyCommand(catalog.Command{Erasure: &catalog.ErasureCommand{Begin: &catalog.Erasure{ID: 1, Selector: selector}}})
			snapshots := []catalog.Snapshot{{Tenant: selector.Tenant, Epoch: c.sealEpoch()}}
			verifyReads := func() {
				snapshots = append(snapshots, catalog.Snapshot{Tenant: selector.Tenant, Epoch: c.sealEpoch()})
				for _, snapshot := range []catalog.Snapshot{snapshots[random.IntN(len(snapshots))], snapshots[len(snapshots)-1]} {
					for _, store := range c.stores {
						c.verifyRead(store, snapshot, generateRequest(random, c.nowNanos))
					}
				}
			}
			for _, entry := range c.state.ListParts(func(entry *catalog.Part) bool { return entry.IsLive() && entry.Kind == catalog.Rewritten }) {
				c.maskPart(masker, entry, seed%2 == 1)
				if random.IntN(3) == 0 && seed/2 != 1 {
					verifyReads()
				}
			}
			c.applyCommand(catalog.Command{Erasure: &catalog.ErasureCommand{ID: 1, EndsStep: true}})
			switch seed / 2 {
			case 0: // The replicas follow, and rebuild before the purge.
				c.completeAll()
				c.ingestErasedName(2, masker.MaskIdentifier(erasedName))
			case 1: // They attach after an absence.
				c.sealEpochAfter(catalog.RecentEpochLifetime + time.Second)
				snapshots = nil
				c.restartAll()
			case 2: // They download the cells from before the erasure.
				c.sealEpoch()
				c.deleteAllRollups()
				c.runOnAll((*Store).updateReplicas)
				c.runOnAll((*Store).downloadInBackground)
			}
			c.runOnAll((*Store).followEpochs)
			c.runOnAll((*Store).updateReplicas)
			verifyReads()
			c.runOnAll((*Store).followEpochs)
			erasure, _ := c.state.GetErasure(1)
			for _, store := range c.stores {
				_ = store.PurgeErasure(erasure) // It only queues the work.
				c.requireSuccess(store.runPurges(t.Context()))
				c.requireSuccess(store.PurgeErasure(erasure))
			}
			if names := c.listCopiesOfErasedName(); len(names) > 0 {
				t.Errorf("after the purge, %q have the name", names)
			}
			verifyReads()
			c.completeAll()
			c.verifyStoredReads()
		})
	}
}
