package consensus

import (
	"bytes"
	"context"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/model"
)

const corruptibleData = "corruptible"

// corruptEntry changes a byte of the entry at index, which has corruptibleData, in the files of node.
func (c *testCluster) corruptEntry(node *testNode, index uint64) {
	c.t.Helper()
	c.waitForEntry(testGroup, corruptibleData, node)
	// Raft learns of an apply after the state machine. Until then, a read of the corrupt entry stops the host.
	c.waitUntil("Raft counts the entry as applied", func() bool {
		return node.checkReplica(func(r *replica) bool { return r.node.BasicStatus().Applied >= index })
	})
	c.waitUntil("the entry is read from the corrupt file", func() bool {
		names, _ := node.disk.ListFiles()
		for _, name := range names {
			file, _ := node.disk.OpenFile(name)
			contents, _ := io.ReadAll(io.NewSectionReader(file, 0, 1<<20))
			if offset := bytes.LastIndex(contents, []byte(corruptibleData)); offset >= 0 {
				_, _ = file.WriteAt([]byte("X"), int64(offset))
			}
		}
		_, err := node.getGroup(testGroup).store.readEntry(index)
		return isCorruption(err)
	})
}

func (n *testNode) readData(index uint64) (data string, err error) {
	err = n.getGroup(testGroup).ReadEntries(index-1, index, func(_, _ uint64, entryData []byte) error {
		data = string(entryData)
		return nil
	})
	return data, err
}

func (n *testNode) expectRunning() {
	n.cluster.t.Helper()
	if err := context.Cause(n.host.Load().ctx); err != nil {
		n.cluster.t.Fatal(err)
	}
}

func TestCorruptEntryIsReadFromAPeer(t *testing.T) {
	c := startCluster(t, 3)
	node, index := c.nodes[0], c.commit(testGroup, corruptibleData)
	c.waitForEntry(testGroup, corruptibleData, c.nodes...)
	c.corruptEntry(node, index)
	c.corruptEntry(c.nodes[1], index)
	c.nodes[2].stop()
	if data, err := node.readData(index); !model.HasCode(err, model.CodeUnavailable) {
		t.Fatalf("a read without an intact copy returned data=%q and error=%v", data, err)
	}
	node.expectRunning()
	c.commit(testGroup, "without the intact node")
	c.nodes[2].start()
	c.waitUntil("the entry is readable", func() bool {
		data, _ := node.readData(index)
		return data == corruptibleData
	})
	c.nodes[2].stop()
	if data, err := c.nodes[1].readData(index); data != corruptibleData {
		t.Fatalf("a read beside the repaired node returned data=%q and error=%v", data, err)
	}
}

func TestLeaderSendsAFollowerThePeersCopyOfACorruptEntry(t *testing.T) {
	c := startCluster(t, 3)
	_, _, lateNode := c.waitForRoles()
	lateNode.stop()
	index := c.commit(testGroup, corruptibleData)
	c.commit(testGroup, strings.Repeat("x", eagerApplyResponseBytes))
	leader, _, _ := c.waitForRoles()
	c.corruptEntry(leader, index)
	c.waitUntil("Raft knows that the entry is applied", func() bool {
		host := leader.host.Load()
		appliedIndex, _ := callOnLoop(t.Context(), host, func() uint64 {
			return host.replicas[testGroup].node.BasicStatus().Applied
		})
		return appliedIndex >= index
	})
	lateNode.start()
	c.waitForEntry(testGroup, corruptibleData, lateNode)
	leader.expectRunning()
}

func TestSegmentWithACorruptEntryIsReleased(t *testing.T) {
	const otherGroup = testGroup + 1
	c := startCluster(t, 3)
	c.createGroup(otherGroup, c.nodes...)
	node, index := c.nodes[0], c.commit(testGroup, corruptibleData)
	c.corruptEntry(node, index)
	c.waitUntil("the files are intact", func() bool {
		node.expectRunning()
		data := strings.Repeat("x", 16<<10)
		c.commit(otherGroup, data)
		node.getMachine(otherGroup).compact()
		return node.host.Load().VerifyFiles(t.Context()) == nil
	})
	node.stop()
	node.start()
	c.waitUntil("the entry is replayed", func() bool {
		return slices.Contains(node.getMachine(testGroup).listEntries(), corruptibleData)
	})
}

func TestLeaderWithACorruptSnapshotLetsAnotherVoterSendOne(t *testing.T) {
	c := startCluster(t, 3)
	_, _, lateNode := c.waitForRoles()
	lateNode.stop()
	for _, node := range c.nodes {
		if node != lateNode {
			c.compactOn(node, node.peer.Address)
		}
	}
	leader, _, _ := c.waitForRoles()
	snapshots, _ := leader.host.Load().listSnapshots(t.Context())
	file, _ := leader.disk.OpenFile(formatSnapshotName(snapshots[0].FileID))
	_, _ = file.WriteAt([]byte("corrupt"), 0)
	lateNode.start()
	c.waitForEntry(testGroup, leader.peer.Address, lateNode)
	leader.expectRunning()
}
