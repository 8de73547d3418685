package mover

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/rpc/rpctest"
	"github.com/epochstore/epochstore/internal/tier/disk"
	"github.com/epochstore/epochstore/internal/tier/placer"
	"github.com/epochstore/epochstore/internal/waittest"
)

// getSpareNode returns the first node without a copy of entry.
func (c *testCluster) getSpareNode(entry *catalog.Part) *testNode {
	return c.nodes[slices.IndexFunc(c.nodes, func(node *testNode) bool {
		return isAbsentFrom(node, placer.MinFileCount)(entry)
	})]
}

func TestMoveOfASecondPlannerIsRefused(t *testing.T) {
	for _, version := range []model.ClusterVersion{model.Version040, model.Version050} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			c := newTestClusterAtVersion(t, version, longHotAge, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
			c.createRewrittenParts(1)
			entry := c.listLiveParts()[0]
			targets := []catalog.Location{{Node: c.getSpareNode(entry).NodeID}}
			executor := c.getNode(entry.Locations[0].Node)
			// The second move needs its kept copy, which the first one turns into garbage.
			c.getNode(entry.Locations[1].Node).stopMover()
			_, err := executor.runMove(t.Context(), move{Part: entry, Kept: entry.Locations[:1], Targets: targets})
			requireSuccess(t, err)
			_, err = executor.runMove(t.Context(), move{Part: entry, Kept: entry.Locations[1:], Targets: targets})
			if !model.HasCode(err, model.CodeConflict) {
				t.Errorf("the outdated move returned error=%v, expected a conflict", err)
			}
		})
	}
}

func TestRepairAvoidsADiskThatRefusesCopies(t *testing.T) {
	for name, testCase := range map[string]struct {
		nodeCount, lostCount, partCount int
	}{
		"second file": {4, 2, 1},
		"third file":  {4, 1, 5},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, longHotAge,
				repeatNode(testCase.nodeCount, nodeConfig{roles: hotAndWarm, lacksObjectStore: true, zone: "first"})...)
			c.createRewrittenParts(testCase.partCount)
			// The catalog prefers this node for its zone, but no write to it succeeds.
			c.mustCommit(catalog.Command{RegisterNode: &catalog.Node{
				Peer: rpctest.NewTransport(t, 5).Self(), Name: "failing", Zone: "second", Roles: hotAndWarm,
				MaxVersion: model.MaxClusterVersion,
			}})
			lostFiles := c.listLiveParts()[0].ListFiles()[:testCase.lostCount]
			for _, file := range lostFiles {
				c.getNode(file.Node).stop()
			}
			for _, file := range lostFiles {
				c.setLiveness(c.getNode(file.Node), false, true)
			}
			for _, file := range lostFiles {
				c.waitForAllParts("no copy is on the lost node",
					isAbsentFrom(c.getNode(file.Node), testCase.nodeCount-testCase.lostCount))
			}
		})
	}
}

func TestBatchIndexGetsASecondZoneOnAHalfFullDisk(t *testing.T) {
	const capacityBytes = 1 << 20
	c := newTestCluster(t, longHotAge, repeatNode(2, nodeConfig{roles: hotAndWarm, zone: "first"})...)
	data := make([]byte, capacityBytes*55/100)
	flushedFile, err := part.Encode(nil, part.Options{})
	requireSuccess(t, err)
	putPart := func(file part.File) catalog.Part {
		entry, err := c.nodes[0].store.PutPart(t.Context(), file, model.Hot)
		requireSuccess(t, err)
		return entry
	}
	c.mustCommit(catalog.Command{Flush: &catalog.FlushCommand{
		Log: model.LogRange{Through: 1}, Part: new(putPart(flushedFile)),
		BatchIndexes: []catalog.Part{putPart(part.File{Data: data, Checksum: xxh3.Hash(data)})},
	}})
	c.waitUntil("only the batch index remains", func() bool {
		c.advanceTime(time.Minute)
		return len(c.state.ListLocalParts()) == 1
	})
	c.advanceTime(time.Hour)
	remoteNode := c.addNode(nodeConfig{roles: hotAndWarm, zone: "second", capacityBytes: capacityBytes})
	c.waitUntil("the batch index has a copy in the second zone", func() bool {
		return len(remoteNode.listLocalCopies()) == 1
	})
}

func TestRunningNodeThatIsLostGetsNoCopyAndPlansNothing(t *testing.T) {
	c := newTestCluster(t, longHotAge, repeatNode(4, nodeConfig{roles: hotAndWarm, lacksObjectStore: true})...)
	c.createRewrittenParts(5)
	c.setLiveness(c.nodes[0], true, true)
	hasAllFilesElsewhere := isAbsentFrom(c.nodes[0], catalog.MaxFileCount)
	if entry := c.flush(0, c.buildBlock("a", 0, 1)); !hasAllFilesElsewhere(entry) || c.nodes[0].isPlanner() {
		t.Errorf("locations=%+v, planner=%s, expected neither on the lost node", entry.Locations, c.nodes[0].getPlannerID())
	}
	c.waitForAllParts("no copy is on the lost node", hasAllFilesElsewhere)
	if c.setLiveness(c.nodes[0], true, false); !c.nodes[0].isPlanner() {
		t.Error("the node does not plan after its recovery")
	}
}

// flipBit corrupts one byte of a file.
func (c *testCluster) flipBit(location catalog.Location, offset int64) {
	data, err := os.ReadFile(c.getCopyPath(location))
	requireSuccess(c.t, err)
	data[offset] ^= 1
	requireSuccess(c.t, os.WriteFile(c.getCopyPath(location), data, 0o600))
}

func TestCorruptFileBesideALostNodeLosesNoRow(t *testing.T) {
	for _, stage := range []string{"flushed", "merged without a bucket", "warm without a bucket"} {
		t.Run(stage, func(t *testing.T) {
			c := newTestCluster(t, Options{ScrubInterval: time.Hour, MergeDelay: time.Hour},
				repeatNode(3, nodeConfig{roles: hotAndWarm, lacksObjectStore: stage != "flushed"})...)
			c.flush(0, c.buildBlock("a", 0, 100))
			if stage != "flushed" {
				c.compact()
			}
			if stage == "warm without a bucket" {
				c.advanceTime(7 * time.Hour)
				c.waitUntil("the part is warm", func() bool { return c.listLiveParts()[0].GetTier() == model.Warm })
			}
			entry := c.listLiveParts()[0]
			c.flipBit(entry.Locations[0], (entry.SizeBytes-entry.TailBytes)/4)
			c.destroyNodes(entry.Locations[1].Node)
			reader := c.getNode(entry.Locations[0].Node)
			reader.store.ClearCaches()
			c.verifyNewestRows(reader)
		})
	}
}

func TestSpareThirdFilesTakeNoCapacityFromOtherParts(t *testing.T) {
	const capacityBytes = 200_000
	c := newTestCluster(t, Options{MergeDelay: time.Hour},
		repeatNode(3, nodeConfig{roles: hotAndWarm, lacksObjectStore: true, capacityBytes: capacityBytes})...)
	// Three files of each part would take over 90% of the disks.
	for sumSizes(c.listLiveParts()) < capacityBytes*92/100 {
		c.flush(0, c.buildBlock("a", 0, 200))
		c.waitUntil("the disks are below the threshold of an eviction", func() bool {
			return !slices.ContainsFunc(c.nodes, func(node *testNode) bool {
				return float64(node.store.GetDiskUsage().UsedBytes) > (placer.EvictionFraction+0.05)*capacityBytes
			})
		})
	}
	c.waitForAllParts("no part has one file", func(entry *catalog.Part) bool { return len(entry.Locations) > 1 })
	c.verifyNewestRows(c.nodes[0])
}

func TestFilesThatAreCorruptInDifferentRangesRestoreEachOther(t *testing.T) {
	c := newTestCluster(t, Options{ScrubInterval: time.Hour, MergeDelay: time.Hour},
		repeatNode(2, nodeConfig{roles: hotAndWarm})...)
	entry := c.flush(0, c.buildBlock("a", 0, 100), c.buildBlock("b", 0, 100))
	restartedNode := c.getNode(entry.Locations[0].Node)
	restartedNode.stop()
	for index := range int64(6) {
		c.flipBit(entry.Locations[index%2], entry.SizeBytes*(index+1)/8)
	}
	c.startNode(restartedNode, nodeConfig{roles: hotAndWarm})
	c.waitUntil("both files are intact", func() bool { return c.hasIntactCopies(entry.ID) })
	c.verifyNewestRows(restartedNode)
}

func TestIntactRangesOfTheLastCopyStayReadable(t *testing.T) {
	c := newTestCluster(t, Options{ScrubInterval: time.Hour}, repeatNode(2, nodeConfig{roles: hotAndWarm})...)
	for _, node := range c.nodes {
		node.stopMover()
	}
	entry := c.flush(0, c.buildBlock("a", 0, 100), c.buildBlock("b", 0, 100))
	c.addNode(nodeConfig{roles: catalog.RoleCatalog}).stopMover()
	c.flipBit(entry.Locations[0], (entry.SizeBytes-entry.TailBytes)/4) // In the first block.
	if c.getNode(entry.Locations[0].Node).disk.VerifyCopy(disk.IdentifyCopy(entry, entry.Locations[0])) == nil {
		t.Fatal("the copy is intact")
	}
	lostNode := c.getNode(entry.Locations[1].Node)
	lostNode.stop()
	c.setLiveness(lostNode, false, true)
	for _, node := range slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return node == lostNode }) {
		var reader *part.Reader
		waittest.WaitForSuccess(t, waitTimeout, func() (err error) {
			if reader, err = node.store.OpenPart(t.Context(), entry); err == nil {
				_, err = reader.ReadBlock(t.Context(), 1, nil)
			}
			return err
		})
		if _, err := reader.ReadBlock(t.Context(), 0, nil); !model.HasCode(err, model.CodeUnavailable) {
			t.Errorf("the corrupt block has error=%v, expected code=%s", err, model.CodeUnavailable)
		}
	}
}
