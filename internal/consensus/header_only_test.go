package consensus

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/epochstore/epochstore/internal/model"
)

// testHeaderFlag marks ASCII data as header-only. The data stays, so that listMachine can compare the replicas.
const testHeaderFlag = 0x80

type testCodec struct{}

func (testCodec) RemovePayload(data []byte) []byte {
	if len(data) == 0 {
		return data
	}
	return append([]byte{data[0] | testHeaderFlag}, data[1:]...)
}

func (testCodec) LacksPayload(data []byte) bool { return len(data) > 0 && data[0]&testHeaderFlag != 0 }

func restorePayload(data []byte) []byte {
	if !(testCodec{}).LacksPayload(data) {
		return data
	}
	return append([]byte{data[0] &^ testHeaderFlag}, data[1:]...)
}

// preferHolders calls PreferHolders on the current and the future replicas.
func (c *testCluster) preferHolders(nodes ...*testNode) {
	rankedVoters := []model.NodeID{}
	for _, node := range nodes {
		rankedVoters = append(rankedVoters, node.peer.ID)
	}
	c.rankedVoters.Store(&rankedVoters)
	for _, node := range c.nodes {
		if group := node.getGroup(testGroup); group != nil {
			group.PreferHolders(rankedVoters)
		}
	}
}

// hasPayload reports whether the log of n has the whole entry at index. It fetches nothing.
func (n *testNode) hasPayload(index uint64) bool {
	group := n.getGroup(testGroup)
	if group == nil {
		return false
	}
	entry, err := group.store.readEntry(index)
	return err == nil && !group.store.isHeaderOnly(entry)
}

func (c *testCluster) waitForCommitIndex(index uint64, nodes ...*testNode) {
	c.t.Helper()
	for _, node := range nodes {
		c.waitUntil(fmt.Sprintf("node=%s has commit_index=%d", node.peer.ID, index), func() bool {
			group := node.getGroup(testGroup)
			return group != nil && group.Status().CommitIndex >= index
		})
	}
}

// splitEntry is a committed entry of which three voters have the payload, and two only the header.
type splitEntry struct {
	index                uint64
	data                 string
	holders, headerNodes []*testNode // The leader is the first of holders.
}

// startGroupWithHolders returns a cluster whose first five nodes are voters. It repeats the commit until no stalled
// holder has caused a fourth copy.
func startGroupWithHolders(t *testing.T, nodeCount int) (c *testCluster, entry splitEntry) {
	c = startCluster(t, nodeCount)
	voters := c.nodes[:5]
	c.reconfigure(testGroup, voters...)
	c.preferHolders(voters...)
	c.waitUntil("two voters have only the header of an entry", func() bool {
		entry.data = fmt.Sprint(corruptibleData, entry.index)
		entry.index = c.commit(testGroup, entry.data)
		c.waitForCommitIndex(entry.index, voters...)
		leader, _ := c.findLeader(testGroup)
		entry.holders, entry.headerNodes = []*testNode{leader}, nil
		for _, node := range voters {
			if !node.hasPayload(entry.index) {
				entry.headerNodes = append(entry.headerNodes, node)
			} else if node != leader {
				entry.holders = append(entry.holders, node)
			}
		}
		return leader != nil && len(entry.headerNodes) == 2
	})
	return c, entry
}

func (c *testCluster) waitForRead(reader *testNode, entry splitEntry) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("node=%s reads index=%d", reader.peer.ID, entry.index), func() bool {
		data, err := reader.readData(entry.index)
		if err == nil && data != entry.data {
			c.t.Fatalf("index=%d has data=%q, expected %q", entry.index, data, entry.data)
		}
		return err == nil
	})
}

func TestGroupWithoutAHolderPreferenceOrWithThreeVotersSendsWholeEntries(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		t.Run(fmt.Sprint("voter_count=", voterCount), func(t *testing.T) {
			c := startCluster(t, voterCount)
			c.reconfigure(testGroup, c.nodes...)
			if voterCount == 3 {
				c.preferHolders(c.nodes...)
			}
			for number := range 2 * holderChoiceTicks {
				index := c.commit(testGroup, fmt.Sprint("entry ", number))
				c.waitForCommitIndex(index, c.nodes...)
				if slices.ContainsFunc(c.nodes, func(node *testNode) bool { return !node.hasPayload(index) }) {
					t.Fatalf("a voter lacks the payload of index=%d", index)
				}
			}
		})
	}
}

func TestHeaderOnlyFollowerReadsFromTheLastHolder(t *testing.T) {
	c, entry := startGroupWithHolders(t, 5)
	stopNodes(entry.holders[:2]...)
	c.partitionNode(entry.holders[2], c.nodes...)
	reader := entry.headerNodes[0]
	if data, err := reader.readData(entry.index); !model.HasCode(err, model.CodeUnavailable) {
		t.Fatalf("a read without a holder returned data=%q and error=%v", data, err)
	}
	if readableIndex := reader.getGroup(testGroup).GetReadableIndex(entry.index - 1); readableIndex != entry.index-1 {
		t.Errorf("readable_index=%d, expected %d", readableIndex, entry.index-1)
	}
	c.network.Heal()
	c.waitForRead(reader, entry)
	c.commit(testGroup, "after the loss of two holders")
}

func TestOneFetchHasARangeOfPayloadsAndSurvivesARestart(t *testing.T) {
	c, entry := startGroupWithHolders(t, 5)
	var lastIndex uint64
	for number := range 50 {
		lastIndex = c.commit(testGroup, fmt.Sprint("entry ", number))
	}
	reader := entry.headerNodes[0]
	c.waitForCommitIndex(lastIndex, c.nodes...)
	c.waitForRead(reader, entry)
	// The holders can have changed, so one peer need not have every payload.
	if testutil.ToFloat64(reader.host.Load().metrics.fetchedPayloadBytes) <= float64(len(entry.data)) {
		t.Error("the read has fetched only its own entry")
	}
	_ = reader.host.Load().callDurably(t.Context(), func() {})
	stopNodes(c.nodes...)
	startNodes(entry.headerNodes...)
	if !reader.hasPayload(entry.index) || entry.headerNodes[1].getGroup(testGroup).store.hasWholeEntry(
		entryID{Term: reader.getGroup(testGroup).Status().Term, Index: entry.index}) {
		t.Error("the replay of the log has changed the form of the entry")
	}
}

func TestReadOfAPayloadThatTheHoldersHaveCompactedIsMoved(t *testing.T) {
	c, entry := startGroupWithHolders(t, 5)
	for _, holder := range entry.holders {
		c.compactOn(holder, holder.peer.Address)
	}
	if data, err := entry.headerNodes[0].readData(entry.index); !model.HasCode(err, model.CodeMoved) {
		t.Errorf("data=%q and error=%v, expected code=%v", data, err, model.CodeMoved)
	}
}

func TestHeaderOnlyLeaderSendsALearnerThePayloads(t *testing.T) {
	c, entry := startGroupWithHolders(t, 7)
	leader := entry.headerNodes[0]
	c.waitUntil("the header-only follower leads", func() bool {
		current, group := c.findLeader(testGroup)
		if group != nil && current != leader {
			group.TransferLeadership(leader.peer.ID)
		}
		return current == leader
	})
	stopNodes(entry.holders[:2]...)
	added := c.nodes[5:]
	c.reconfigure(testGroup, slices.Concat(entry.holders[2:], entry.headerNodes, added)...)
	c.waitForCommitIndex(entry.index, added...)
	for _, node := range added {
		if !node.hasPayload(entry.index) {
			t.Errorf("the added node=%s lacks the payload", node.peer.ID)
		}
	}
}

func TestRemovalOfTwoHoldersLeavesAMajorityWithThePayload(t *testing.T) {
	for _, isLost := range []bool{false, true} {
		t.Run(fmt.Sprint("is_lost=", isLost), func(t *testing.T) {
			c, entry := startGroupWithHolders(t, 5)
			for _, node := range entry.holders[1:] {
				if isLost {
					node.stop()
					node.declareLost()
				}
			}
			c.reconfigure(testGroup, append(entry.headerNodes, entry.holders[0])...)
			stopNodes(c.nodes...)
			startNodes(entry.headerNodes...)
			if !slices.ContainsFunc(entry.headerNodes, func(node *testNode) bool { return node.hasPayload(entry.index) }) {
				t.Error("only one of three voters has the payload on its disk")
			}
		})
	}
}

func TestStalledHoldersAreReplaced(t *testing.T) {
	c, entry := startGroupWithHolders(t, 5)
	for _, holder := range entry.holders[1:] {
		c.partitionNode(holder, c.nodes...)
	}
	index := c.commit(testGroup, "without the holders")
	for _, node := range entry.headerNodes {
		if !node.hasPayload(index) {
			t.Errorf("index=%d is committed, but node=%s lacks its payload", index, node.peer.ID)
		}
	}
	c.waitUntil("the reachable followers are the holders", func() bool {
		leader, _ := c.findLeader(testGroup)
		return leader != nil && leader.checkReplica(func(r *replica) bool {
			return len(r.holders) == 2 && !slices.ContainsFunc(r.holders, func(replicaID uint64) bool {
				return containsNode(listPeers(entry.holders[1:]...), r.remotes[replicaID].peer.ID)
			})
		})
	})
}

func TestFollowerThatCatchesUpIsNoHolder(t *testing.T) {
	c, entry := startGroupWithHolders(t, 5)
	var isHolder bool
	c.waitUntil("a leader has holders, and has sampled the commit", func() bool {
		leader, _ := c.findLeader(testGroup)
		return leader != nil && leader.checkReplica(func(r *replica) bool {
			if r.holders == nil || r.recentCommits[0] < entry.index {
				return false
			}
			// Among followers that are all slow, the one without latency would rank first.
			for _, remote := range r.remotes {
				remote.followerState = followerState{matchIndex: r.recentCommits[0]}
			}
			holder := r.holders[0]
			remote := r.remotes[holder]
			remote.followerState = followerState{matchIndex: 1}
			r.rankedVoters = []model.NodeID{remote.peer.ID}
			r.chooseHolders()
			isHolder = slices.Contains(r.holders, holder)
			return true
		})
	})
	if isHolder {
		t.Error("a follower with match_index=1 and no latency is a holder")
	}
}

// overwriteData changes a byte of the last occurrence of data in the files of a stopped node.
func (n *testNode) overwriteData(data []byte) {
	names, _ := n.disk.ListFiles()
	for _, name := range names {
		file, _ := n.disk.OpenFile(name)
		contents, _ := io.ReadAll(io.NewSectionReader(file, 0, 1<<20))
		if offset := bytes.LastIndex(contents, data); offset >= 0 {
			_, _ = file.WriteAt([]byte("X"), int64(offset+1))
			return
		}
	}
	n.cluster.t.Fatalf("no file of node=%s has data=%q", n.peer.ID, data)
}

func TestStartRestoresACorruptRecordOfEitherForm(t *testing.T) {
	c, entry := startGroupWithHolders(t, 5)
	// Damage to the last batch would count as a torn write.
	c.waitForCommitIndex(c.commit(testGroup, strings.Repeat("x", 1024)), c.nodes...)
	holder, headerNode, otherHeaderNode := entry.holders[1], entry.headerNodes[0], entry.headerNodes[1]
	stopNodes(holder, headerNode, otherHeaderNode)
	headerNode.overwriteData(testCodec{}.RemovePayload([]byte(entry.data)))
	holder.overwriteData([]byte(entry.data))
	startNodes(headerNode, otherHeaderNode, holder)
	if !holder.hasPayload(entry.index) {
		t.Error("the holder has lost its payload")
	}
	c.waitForRead(headerNode, entry)
}

func TestStallTimeoutFollowsTheLatencyOfHolders(t *testing.T) {
	random, timeout := rand.New(rand.NewPCG(1, 1)), minStallTimeout
	for _, meanLatency := range []time.Duration{10 * time.Millisecond, 200 * time.Millisecond, 5 * time.Millisecond} {
		const warmupCount, sampleCount = 3000, 10_000
		stalledCount := 0
		for number := range warmupCount + sampleCount {
			latency := time.Duration(random.ExpFloat64() * float64(meanLatency))
			if number >= warmupCount && latency > timeout {
				stalledCount++
			}
			timeout = adjustStallTimeout(timeout, latency)
		}
		if fraction := float64(stalledCount) / sampleCount; math.Abs(fraction-stalledFraction) > stalledFraction/4 {
			t.Errorf("mean_latency=%s has stalled_fraction=%.3f, expected %.3f", meanLatency, fraction, stalledFraction)
		}
	}
}
