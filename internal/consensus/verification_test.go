package consensus

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/wal"
)

// compactOn returns once node has compacted its log through a new entry.
func (c *testCluster) compactOn(node *testNode, data string) {
	index := c.commit(testGroup, data)
	c.waitForEntry(testGroup, data, node)
	node.getMachine(testGroup).compact()
	c.waitUntil("the log is compacted", func() bool { return node.getGroup(testGroup).Status().SnapshotIndex >= index })
}

func TestRunningHostFindsDamagedFiles(t *testing.T) {
	for _, suffix := range []string{".wal", snapshotSuffix} {
		t.Run(suffix, func(t *testing.T) {
			c := startCluster(t, 3)
			node := c.nodes[0]
			c.compactOn(node, "compacted")
			host := node.host.Load()
			if err := errors.Join(host.CheckFiles(t.Context()), host.VerifyFiles(t.Context())); err != nil {
				t.Fatal(err)
			}
			names, _ := node.disk.ListFiles()
			name := names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, suffix) })]
			file, _ := node.disk.OpenFile(name)
			_, _ = file.WriteAt([]byte("damage"), 2)
			corruptionErr := host.VerifyFiles(t.Context())
			_ = node.disk.Remove(name)
			for _, err := range []error{corruptionErr, host.CheckFiles(t.Context())} {
				if !errors.Is(err, ErrStaleDisk) {
					t.Errorf("error=%v, expected %v", err, ErrStaleDisk)
				}
			}
		})
	}
}

func TestVerificationIgnoresReleasedAndReplacedFiles(t *testing.T) {
	c := startCluster(t, 3)
	node, done := c.nodes[0], make(chan struct{})
	host, failures := node.host.Load(), make(chan error, 1)
	go func() {
		defer close(failures)
		for {
			select {
			case <-done:
				return
			default:
			}
			if err := errors.Join(host.CheckFiles(t.Context()), host.VerifyFiles(t.Context())); err != nil {
				failures <- err
				return
			}
		}
	}()
	for index := 0; host.log.GetStatus().Oldest < 256<<10; index++ {
		c.compactOn(node, strings.Repeat("x", 4000+index))
	}
	close(done)
	if err := <-failures; err != nil {
		t.Error(err)
	}
}

type unreadableDisk struct{ wal.FileSystem }

type unreadableFile struct{ wal.File }

func (d unreadableDisk) OpenFile(name string) (wal.File, error) {
	file, err := d.FileSystem.OpenFile(name)
	return unreadableFile{file}, err
}

func (unreadableFile) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func TestReadErrorIsNoStaleDisk(t *testing.T) {
	c := startCluster(t, 3)
	node := c.nodes[0]
	node.waitForDurableBoot()
	node.stop()
	_, err := Open(Options{FileSystem: unreadableDisk{node.disk}})
	if !errors.Is(err, wal.ErrUnreadable) || errors.Is(err, ErrStaleDisk) {
		t.Errorf("error=%v, expected only %v", err, wal.ErrUnreadable)
	}
}

func TestLostNodeFindsDivergenceOnlyIfItsGroupLacksAnEntry(t *testing.T) {
	for name, hasDiverged := range map[string]bool{"rolled back": true, "intact": false} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3)
			c.mayDiverge.Store(true)
			lost := c.nodes[0]
			if hasDiverged {
				lost, _ = rollBackWithoutWitness(c)
			} else {
				c.commit(testGroup, "acknowledged")
				c.waitForEntry(testGroup, "acknowledged", lost)
				lost.stop()
			}
			lost.declareLost()
			survivors := slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return node == lost })
			c.reconfigure(testGroup, survivors...)
			for _, survivor := range survivors {
				c.compactOn(survivor, "after "+survivor.peer.ID.String())
			}
			host, err := lost.open()
			if err != nil {
				t.Fatal(err)
			}
			clear(host.witness.stamps)
			store := host.stores[testGroup]
			for index := store.firstIndex; index <= store.getLastIndex(); index++ { // A later entry would record this.
				if entry, _ := store.readEntry(index); string(entry.GetData()) == "acknowledged" {
					store.state.Commit = max(store.state.Commit, index)
				}
			}
			host.Start()
			lost.host.Store(host)
			c.waitUntil("the expected result", func() bool {
				return errors.Is(host.CheckDivergence(t.Context()), ErrDiverged) == hasDiverged
			})
		})
	}
}

// stopWithCorruptEntry stops node with a corrupt entry before the last batch of its log, where it would count as torn.
func (c *testCluster) stopWithCorruptEntry(node *testNode) (index uint64) {
	index = c.commit(testGroup, corruptibleData)
	c.corruptEntry(node, index)
	c.commit(testGroup, "later")
	c.waitForEntry(testGroup, "later", c.nodes...)
	node.stop()
	return index
}

// tryOpen returns the error of a start, and leaves the node stopped.
func (n *testNode) tryOpen() error {
	host, err := n.open()
	if err == nil {
		host.Close()
	}
	_ = n.transport.Close()
	return err
}

// corruptEntryHeader changes the byte at offset from the data of the entry that corruptEntry has changed.
func (n *testNode) corruptEntryHeader(offset int) {
	names, _ := n.disk.ListFiles()
	for _, name := range names {
		file, _ := n.disk.OpenFile(name)
		contents, _ := wal.ReadFile(file)
		if start := bytes.Index(contents, []byte("X"+corruptibleData[1:])); start >= 0 {
			_, _ = file.WriteAt([]byte{contents[start+offset] ^ 1}, int64(start+offset))
		}
	}
}

// The offsets of two varints of an entry record from its data.
const entryIndexOffset, entryTypeOffset = -2, -1

func TestLogWithACorruptEntryOpens(t *testing.T) {
	c := startCluster(t, 3)
	node := c.nodes[0]
	index := c.stopWithCorruptEntry(node)
	c.nodes[1].stop()
	c.waitUntil("the log opens", func() bool {
		host, err := node.open()
		if err != nil {
			_ = node.transport.Close()
			return false
		}
		host.Start()
		node.host.Store(host)
		return true
	})
	c.commit(testGroup, "after")
	if data, err := node.readData(index); data != corruptibleData {
		t.Errorf("data=%q and error=%v, expected %q", data, err, corruptibleData)
	}
	if err := node.host.Load().VerifyFiles(t.Context()); err != nil {
		t.Error(err)
	}
}

func TestCorruptEntryIsReplacedOnlyByItsOriginalBytes(t *testing.T) {
	for name, injectFault := range map[string]func(*testCluster){
		"another index": func(c *testCluster) { c.nodes[0].corruptEntryHeader(entryIndexOffset) },
		"another type":  func(c *testCluster) { c.nodes[0].corruptEntryHeader(entryTypeOffset) },
		"no peer":       func(c *testCluster) { stopNodes(c.nodes[1:]...) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3)
			c.stopWithCorruptEntry(c.nodes[0])
			injectFault(c)
			if err := c.nodes[0].tryOpen(); !errors.Is(err, ErrStaleDisk) {
				t.Errorf("error=%v, expected %v", err, ErrStaleDisk)
			}
		})
	}
}

func TestLogWithACorruptRecordHeaderOpens(t *testing.T) {
	c := startCluster(t, 3)
	c.stopWithCorruptEntry(c.nodes[0])
	c.nodes[0].corruptEntryHeader(entryIndexOffset)
	knownbugtest.ExpectFailure(t, "damaged_entry_discards_node", c.nodes[0].tryOpen())
}
