//go:build linux

package fault

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/epochstore/epochstore/client"
)

// fault injects one fault, whose main target is nodes[0], and ends it. nodes is all members in random order.
type fault struct {
	name   string
	inject func(c *cluster, nodes []*node)
}

var faults = []fault{
	{"kill", func(c *cluster, nodes []*node) { c.restart(c.holdFault, nodes[0]) }},
	{"kill_two", func(c *cluster, nodes []*node) { c.restart(c.holdFault, nodes[:2]...) }},
	{"kill_all", func(c *cluster, nodes []*node) { c.restart(func() {}, nodes...) }},
	{"kill_all_and_lose_one", injectClusterKillWithLoss},
	{"rolling_restart", injectRollingRestart},
	{"pause", injectPause},
	{"isolate", func(c *cluster, nodes []*node) { c.partition(nodes[:1], nodes[1:], true) }},
	{"split", func(c *cluster, nodes []*node) { c.partition(nodes[:2], nodes[2:], true) }},
	{"bridge", func(c *cluster, nodes []*node) { c.partition(nodes[:2], nodes[3:], true) }},
	{"block_outgoing", func(c *cluster, nodes []*node) { c.partition(nodes[:1], nodes[1:], false) }},
	{"block_incoming", func(c *cluster, nodes []*node) { c.partition(nodes[1:], nodes[:1], false) }},
	{"random_links_and_kill", injectRandomLinksAndKill},
	{"wipe_disk", injectWipe},
	{"roll_back_disk", func(c *cluster, nodes []*node) { injectRollback(c, nodes[0], nodes[:1]) }},
	{"corrupt_parts", injectPartCorruption},
	{"corrupt_log", func(c *cluster, nodes []*node) {
		c.restart(func() { c.corruptFile(selectElement(c, c.listFiles(nodes[0], "raft", "*.wal"))) }, nodes[0])
	}},
	{"tear_log", injectTornLog},
	{"fail_fsync", func(c *cluster, nodes []*node) {
		c.superviseDuring(nodes[0], func() { c.holdSystemFaults(systemFaults{syncError: syscall.EIO}, nodes[:1]) })
	}},
	{"fill_disk", func(c *cluster, nodes []*node) {
		c.holdSystemFaults(systemFaults{writeError: syscall.ENOSPC}, nodes[:1+c.random.IntN(len(nodes))])
	}},
	{"advance_clock", func(c *cluster, nodes []*node) { injectClockJump(c, nodes, 1) }},
	{"rewind_clock", func(c *cluster, nodes []*node) { injectClockJump(c, nodes, -1) }},
	{"kill_object_store", func(c *cluster, _ []*node) {
		c.objectStore.Kill()
		c.holdFault()
		c.require(c.objectStore.Start())
	}},
	{"pause_object_store", func(c *cluster, _ []*node) {
		c.objectStore.SendSignal(syscall.SIGSTOP)
		c.holdFault()
		c.objectStore.SendSignal(syscall.SIGCONT)
	}},
	{"add_and_drain", injectReplacement},
	{"crash_loop_during_compaction", injectCrashLoop},
	{"restart_with_wrong_clocks", injectRestartWithWrongClocks},
	{"restart_with_full_disk", func(c *cluster, nodes []*node) {
		c.superviseDuring(nodes[0], func() {
			c.restart(func() { c.setSystemFaults(nodes[0], systemFaults{writeError: syscall.ENOSPC}) }, nodes[0])
			c.holdSystemFaults(systemFaults{writeError: syscall.ENOSPC}, nodes[:1])
		})
	}},
	{"kill_all_and_roll_back_one", func(c *cluster, nodes []*node) { injectRollback(c, nodes[0], nodes) }},
	{"wipe_disk_without_object_store", func(c *cluster, nodes []*node) {
		c.objectStore.Kill()
		injectWipe(c, nodes)
		c.partition(nodes[1:2], nodes[2:], true)
		c.require(c.objectStore.Start())
	}},
}

func selectElement[Element any](c *cluster, elements []Element) Element {
	return elements[c.random.IntN(len(elements))]
}

// holdFault waits 1 to 9 s, so a fault may end before an election or after the replacement delay.
func (c *cluster) holdFault() {
	time.Sleep(time.Second + time.Duration(c.random.Int64N(int64(8*time.Second))))
}

// restart kills nodes at the same instant, and calls whileStopped before it starts them.
func (c *cluster) restart(whileStopped func(), nodes ...*node) {
	for _, member := range nodes {
		member.SendSignal(syscall.SIGSTOP)
	}
	for _, member := range nodes {
		member.Kill()
	}
	whileStopped()
	for _, member := range nodes {
		c.require(member.Start())
	}
}

func (c *cluster) partition(callers, callees []*node, isSymmetric bool) {
	c.cutLinks(callers, callees, isSymmetric)
	c.holdFault()
	c.network.Heal()
}

func (c *cluster) cutLinks(callers, callees []*node, isSymmetric bool) {
	for _, caller := range callers {
		for _, callee := range callees {
			if c.network.Cut(caller.proxyAddress, callee.proxyAddress); isSymmetric {
				c.network.Cut(callee.proxyAddress, caller.proxyAddress)
			}
		}
	}
}

func (c *cluster) holdSystemFaults(injectedFaults systemFaults, nodes []*node) {
	c.t.Logf("clock_offset=%s sync_errno=%d write_errno=%d node_count=%d",
		injectedFaults.clockOffset, injectedFaults.syncError, injectedFaults.writeError, len(nodes))
	for _, member := range nodes {
		c.setSystemFaults(member, injectedFaults)
	}
	c.holdFault()
	for _, member := range nodes {
		c.setSystemFaults(member, systemFaults{})
	}
}

func injectClusterKillWithLoss(c *cluster, nodes []*node) {
	nodes[0].SendSignal(syscall.SIGSTOP)
	c.restart(nodes[0].Kill, nodes[1:]...)
	c.waitUntil(nodes[0].Name+" is declared lost", 1, func(ctx context.Context) error {
		return c.callNode(nodes[1], func(connection *client.Client) error {
			// An earlier attempt succeeded.
			if err := connection.DeclareLost(ctx, nodes[0].Name); !client.HasStatus(err, 404) {
				return err
			}
			return nil
		})
	})
	c.addNode(nodes[0])
	c.removeNode(nodes[0])
}

func injectRollingRestart(c *cluster, nodes []*node) {
	for _, member := range nodes {
		member.Stop(recoveryTimeout)
		c.require(member.Start())
		c.waitUntil(member.Name+" is ready", 1, func(ctx context.Context) error {
			_, err := c.getStatus(ctx, member)
			return err
		})
	}
}

func injectPause(c *cluster, nodes []*node) {
	nodes[0].SendSignal(syscall.SIGSTOP)
	c.holdFault()
	nodes[0].SendSignal(syscall.SIGCONT)
}

func injectRandomLinksAndKill(c *cluster, nodes []*node) {
	for range 2 * len(nodes) {
		c.network.Cut(selectElement(c, nodes).proxyAddress, selectElement(c, nodes).proxyAddress)
	}
	c.restart(c.holdFault, nodes[0])
	c.holdFault()
	c.network.Heal()
}

func injectWipe(c *cluster, nodes []*node) {
	c.restart(func() { c.require(os.RemoveAll(nodes[0].DataDirectory)) }, nodes[0])
}

// injectRollback restarts the killed nodes with an old disk for target. Killed peers lose the last second of stamps.
func injectRollback(c *cluster, target *node, killedNodes []*node) {
	oldCopy := target.DataDirectory + ".copy"
	c.restart(func() { c.require(os.CopyFS(oldCopy, os.DirFS(target.DataDirectory))) }, target)
	time.Sleep(selectElement(c, []time.Duration{100 * time.Millisecond, time.Second, 6 * time.Second}))
	c.restart(func() {
		c.require(os.RemoveAll(target.DataDirectory))
		c.require(os.Rename(oldCopy, target.DataDirectory))
	}, killedNodes...)
}

// listFiles returns the matching files in a directory of a node, in lexical order.
func (c *cluster) listFiles(member *node, directory, pattern string) (paths []string) {
	_ = filepath.WalkDir(filepath.Join(member.DataDirectory, directory),
		func(path string, entry fs.DirEntry, err error) error {
			if isMatch, _ := filepath.Match(pattern, filepath.Base(path)); err == nil && isMatch && !entry.IsDir() {
				paths = append(paths, path)
			}
			return nil // A running node may delete a file during the walk.
		})
	return paths
}

// corruptFile inverts one byte and returns the new contents, or nil if the file is empty or gone.
func (c *cluster) corruptFile(path string) []byte {
	fraction := c.random.Float64()
	contents, _ := os.ReadFile(path)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return nil
	}
	defer file.Close()
	if len(contents) == 0 {
		return nil
	}
	offset := int(fraction * float64(len(bytes.TrimRight(contents, "\x00")))) // Not in preallocated zeros.
	contents[offset] ^= 0xff
	_, err = file.WriteAt(contents[offset:offset+1], int64(offset))
	c.require(err)
	return contents
}

// injectPartCorruption damages every part file of a running node. Each must be repaired or deleted, unless the catalog
// does not reference it: a crash leaves uncommitted outputs on disk until their reservation expires.
func injectPartCorruption(c *cluster, nodes []*node) {
	const repairIdleTime = 20 * time.Second // Four scrub intervals.
	target, damagedData := nodes[0], map[string][]byte{}
	for _, path := range c.listFiles(target, "parts", "*") {
		damagedData[path] = c.corruptFile(path)
	}
	c.t.Logf("corrupted file_count=%d", len(damagedData))
	for lastRepair := time.Now(); len(damagedData) > 0 &&
		time.Since(lastRepair) < repairIdleTime; time.Sleep(pollInterval) {
		for path, contents := range damagedData {
			if current, err := os.ReadFile(path); err != nil || contents == nil || !bytes.Equal(current, contents) {
				delete(damagedData, path)
				lastRepair = time.Now()
			}
		}
	}
	if len(damagedData) > 0 {
		c.checkFilesAreUnreferenced(target, slices.Sorted(maps.Keys(damagedData)))
	}
}

// checkFilesAreUnreferenced restarts a node without the files. It counts each referenced one as damaged before it is
// ready.
func (c *cluster) checkFilesAreUnreferenced(target *node, paths []string) {
	c.t.Logf("unrepaired file_count=%d", len(paths))
	c.restart(func() {
		for _, path := range paths {
			c.require(os.RemoveAll(path))
		}
	}, target)
	c.waitUntilHealthy()
	c.require(c.callNode(target, func(connection *client.Client) error {
		response, err := connection.Call(c.t.Context(), http.MethodGet, "/metrics", nil, nil)
		if err == nil && !bytes.Contains(response.Body, []byte("\nepochstore_tier_damaged_copies_total 0\n")) {
			err = fmt.Errorf("the catalog references a corrupt file that was not repaired, among paths=%v", paths)
		}
		return err
	}))
}

// injectTornLog leaves either the garbage of an incomplete write, or a last batch that lacks its final sector.
func injectTornLog(c *cluster, nodes []*node) {
	c.restart(func() {
		path := slices.Max(c.listFiles(nodes[0], "raft", "*.wal"))
		contents, err := os.ReadFile(path)
		c.require(err)
		const sectorBytes = 512
		// Without preallocated zeros.
		sectorCount := (len(bytes.TrimRight(contents, "\x00")) + sectorBytes - 1) / sectorBytes
		if c.random.IntN(2) == 0 {
			contents = append(contents[:sectorCount*sectorBytes], bytes.Repeat([]byte{0xa5}, 700)...)
		} else {
			contents = contents[:max(0, sectorCount-1)*sectorBytes]
		}
		c.require(os.WriteFile(path, contents, 0o600))
	}, nodes[0])
}

// superviseDuring lets target exit during inject, and then restarts it as a supervisor would.
func (c *cluster) superviseDuring(target *node, inject func()) {
	target.mayExit.Store(true)
	inject()
	c.waitUntil(target.Name+" is ready", stablePollCount, func(ctx context.Context) error {
		if !target.IsRunning() {
			c.require(target.Start())
		}
		_, err := c.getStatus(ctx, target)
		return err
	})
	target.mayExit.Store(false)
}

// clockOffsets exceed the replacement delay, the lease and the retention.
var clockOffsets = []time.Duration{time.Minute, 3 * time.Hour, 500 * 24 * time.Hour}

// injectClockJump affects one node or all.
func injectClockJump(c *cluster, nodes []*node, direction time.Duration) {
	c.holdSystemFaults(systemFaults{clockOffset: direction * selectElement(c, clockOffsets)},
		selectElement(c, [][]*node{nodes[:1], nodes}))
}

// injectRestartWithWrongClocks leaves no process that has seen the right time.
func injectRestartWithWrongClocks(c *cluster, nodes []*node) {
	injectedFaults := systemFaults{
		clockOffset: selectElement(c, []time.Duration{-1, 1}) * selectElement(c, clockOffsets[1:]),
	}
	c.restart(func() {
		for _, member := range nodes {
			c.setSystemFaults(member, injectedFaults)
		}
	}, nodes...)
	c.holdFault()
	c.holdSystemFaults(injectedFaults, nodes)
}

// injectCrashLoop kills nodes in the middle of flushes, merges, moves and their own recovery.
func injectCrashLoop(c *cluster, nodes []*node) {
	ctx, cancel := context.WithCancel(c.t.Context())
	defer cancel()
	go func() {
		for index := 0; ctx.Err() == nil; index++ {
			_ = c.callNode(nodes[index%len(nodes)], func(connection *client.Client) error {
				return connection.Compact(ctx)
			})
			time.Sleep(pollInterval)
		}
	}()
	for range 12 {
		time.Sleep(time.Duration(c.random.Int64N(int64(2 * time.Second))))
		c.restart(func() {}, selectElement(c, nodes))
	}
}

func injectReplacement(c *cluster, nodes []*node) {
	target := nodes[0]
	c.addNode(target)
	c.waitUntil(target.Name+" is drained", stablePollCount, func(ctx context.Context) error {
		status, err := c.getStatus(ctx, nodes[1])
		index := slices.IndexFunc(status.Nodes, func(other client.NodeStatus) bool { return other.Name == target.Name })
		if err != nil || index < 0 {
			return fmt.Errorf("no status of %s: %w", target.Name, err)
		}
		if !status.Nodes[index].Draining {
			err = c.callNode(nodes[1], func(connection *client.Client) error {
				return connection.SetDraining(ctx, target.Name, true)
			})
		}
		current := status.Nodes[index]
		if err == nil && (!current.Draining || current.Replicas > 0 || current.PartCopies > 0) {
			err = fmt.Errorf("it has status %+v", current)
		}
		return err
	})
	c.removeNode(target)
}
