package consensus

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/rpc/rpctest"
	"github.com/epochstore/epochstore/internal/waittest"
	"github.com/epochstore/epochstore/internal/wal/waltest"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	testElectionTimeout = 300 * time.Millisecond
	testGroup           = GroupID(1)
	waitTimeout         = 30 * time.Second
)

// listMachine is a StateMachine whose state is the list of its entries. It reports any divergence from the entries
// that other replicas applied.
type listMachine struct {
	cluster *testCluster
	group   *Group

	mutex   sync.Mutex
	entries []string
}

func (m *listMachine) Apply(index, _ uint64, data []byte, local any) any {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	data = restorePayload(data)
	m.entries = append(m.entries, string(data))
	agreedData, _ := m.cluster.appliedEntries.LoadOrStore([2]uint64{uint64(m.group.ID()), index}, string(data))
	hasDiverged := agreedData != string(data) && !m.cluster.mayDiverge.Load()
	if index != uint64(len(m.entries)) || hasDiverged || (local != nil && local != string(data)) {
		m.cluster.t.Errorf("group=%d applied index=%d data=%.20q local=%.20q, expected index=%d data=%.20q",
			m.group.ID(), index, data, local, len(m.entries), agreedData)
	}
	return index
}

func (m *listMachine) Restore(index uint64, snapshot []byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.entries = nil
	if err := wire.Unmarshal(snapshot, &m.entries); err != nil || uint64(len(m.entries)) != index {
		m.cluster.t.Errorf("restored entry_count=%d error=%v, expected %d entries", len(m.entries), err, index)
	}
}

func (m *listMachine) OnLeadershipChange(isLeader bool, term uint64) {
	if !isLeader {
		return
	}
	if _, exists := m.cluster.leaderTerms.LoadOrStore([2]uint64{uint64(m.group.ID()), term}, true); exists {
		m.cluster.t.Errorf("group=%d has two leaders in term=%d", m.group.ID(), term)
	}
}

func (m *listMachine) Close() {}

func (m *listMachine) listEntries() []string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clone(m.entries)
}

func (m *listMachine) compact() {
	entries := m.listEntries()
	m.group.Compact(uint64(len(entries)), wire.Marshal(entries))
}

type testNode struct {
	lacksBucket   bool // From its next start on.
	cluster       *testCluster
	peer          model.Peer
	disk          *waltest.FileSystem
	transport     *rpc.Transport
	listenAddress atomic.Value
	host          atomic.Pointer[Host] // Nil while the node is stopped.
	machines      sync.Map
	zonePeer      atomic.Pointer[model.Peer] // The other node of its zone, or nil.
	spareBytesSum atomic.Int64               // Of all calls of Options.OnSpareChange.

	outsideStamp      []byte
	outsideStampDelay time.Duration
	isStampUnreadable atomic.Bool
	isStampInvisible  atomic.Bool
}

type testCluster struct {
	t               *testing.T
	network         *rpctest.Network
	random          *rand.Rand
	nodes           []*testNode
	electionTimeout time.Duration
	clusterID       uint64 // Rejects the calls of another test's proxy to a port that was reused.
	stampDirectory  string
	lostNodes       sync.Map // Keys are model.NodeID.
	witnessedPeers  sync.Map // Keys are model.Peer.
	appliedEntries  sync.Map
	mayDiverge      atomic.Bool // The test exceeds the fault model.
	leaderTerms     sync.Map
	newAddresses    sync.Map // By node ID, for Options.ResolveAddress.

	rankedVoters atomic.Pointer[[]model.NodeID] // See preferHolders.
}

// startCluster starts nodeCount nodes and creates testGroup on the first three.
func startCluster(t *testing.T, nodeCount int) *testCluster {
	t.Helper()
	return startClusterWithTimeout(t, nodeCount, testElectionTimeout)
}

func startClusterWithTimeout(t *testing.T, nodeCount int, electionTimeout time.Duration) *testCluster {
	t.Helper()
	t.Parallel()
	return startClusterOnNetwork(t, rpctest.NewNetwork(), nodeCount, electionTimeout)
}

func startClusterOnNetwork(
	t *testing.T, network *rpctest.Network, nodeCount int, electionTimeout time.Duration,
) *testCluster {
	t.Helper()
	c := &testCluster{
		t: t, network: network, random: rand.New(rand.NewPCG(1, 1)), electionTimeout: electionTimeout,
		stampDirectory: t.TempDir(), clusterID: rand.Uint64() | 1,
	}
	t.Cleanup(c.network.Close)
	for index := range nodeCount {
		node := &testNode{cluster: c, disk: waltest.NewFileSystem()}
		address := c.network.AddProxy(t, func() string { return node.listenAddress.Load().(string) })
		node.peer = model.Peer{ID: model.NodeID(index + 1), Address: address}
		c.nodes = append(c.nodes, node)
		node.start()
		t.Cleanup(node.stop)
	}
	c.createGroup(testGroup, c.nodes[:3]...)
	return c
}

func listPeers(nodes ...*testNode) (peers []model.Peer) {
	for _, node := range nodes {
		peers = append(peers, node.peer)
	}
	return peers
}

func (c *testCluster) createGroup(id GroupID, nodes ...*testNode) {
	for _, node := range nodes {
		if err := node.host.Load().CreateGroup(id, listPeers(nodes...)); err != nil {
			c.t.Fatal(err)
		}
	}
}

func (n *testNode) getStampPath() string {
	return filepath.Join(n.cluster.stampDirectory, n.peer.ID.String())
}

func (n *testNode) open() (*Host, error) {
	listener := n.cluster.network.Listen(n.cluster.t)
	n.cluster.witnessedPeers.Store(n.peer, true)
	n.listenAddress.Store(listener.Addr().String())
	n.transport = rpc.NewTransport(rpc.Options{
		Self: n.peer, ClusterID: n.cluster.clusterID, Listener: listener, PeerTimeout: 2 * n.cluster.electionTimeout,
		Dial: n.cluster.network.Dial,
	})
	isLost := func(id model.NodeID) bool {
		_, exists := n.cluster.lostNodes.Load(id)
		return exists
	}
	fetchOutsideStamp := n.fetchOutsideStamp
	if n.lacksBucket {
		fetchOutsideStamp = nil
	}
	return Open(Options{
		FileSystem: n.disk, Transport: n.transport, SegmentBytes: 32 << 10,
		ElectionTimeout: n.cluster.electionTimeout, StampPath: n.getStampPath(),
		IsNodeLost: isLost, IsNodeRetired: isLost, Payloads: testCodec{},
		FetchOutsideStamp: fetchOutsideStamp, OutsideStampDelay: n.outsideStampDelay,
		OnSpareChange: func(sizeBytes int64) { n.spareBytesSum.Add(sizeBytes) },
		ResolveAddress: func(id model.NodeID) string {
			address, _ := n.cluster.newAddresses.LoadOrStore(id, "")
			return address.(string)
		},
		ListZoneNodes: func() []model.Peer {
			if peer := n.zonePeer.Load(); peer != nil {
				return []model.Peer{*peer}
			}
			return nil
		},
		ListNodes: func() (peers []model.Peer) {
			for peer := range n.cluster.witnessedPeers.Range {
				peers = append(peers, peer.(model.Peer))
			}
			return peers
		},
		Logger: slog.New(slog.NewTextHandler(n.cluster.t.Output(), nil)).With("self", n.peer.ID),
		NewStateMachine: func(group *Group) StateMachine {
			machine := &listMachine{cluster: n.cluster, group: group}
			n.machines.Store(group.ID(), machine)
			if rankedVoters := n.cluster.rankedVoters.Load(); rankedVoters != nil {
				group.PreferHolders(*rankedVoters)
			}
			return machine
		},
	})
}

func (n *testNode) start() {
	host, err := n.open()
	if err != nil {
		n.cluster.t.Fatal(err)
	}
	host.Start()
	n.host.Store(host)
}

// stop simulates a power loss.
func (n *testNode) stop() {
	if host := n.host.Swap(nil); host != nil {
		_ = n.transport.Close()
		n.disk = n.disk.CloneAfterPowerLoss(n.cluster.random)
		_ = host.Close()
	}
}

func (n *testNode) declareLost() {
	n.cluster.lostNodes.Store(n.peer.ID, true)
	n.cluster.witnessedPeers.Delete(n.peer)
}

// replaceDisk restarts the node with an empty disk and a new ID.
func (n *testNode) replaceDisk() {
	n.stop()
	n.declareLost()
	n.peer.ID, n.disk = n.peer.ID+100, waltest.NewFileSystem()
	n.start()
}

func (n *testNode) getGroup(id GroupID) *Group {
	if host := n.host.Load(); host != nil {
		return host.GetGroup(id)
	}
	return nil
}

func (n *testNode) getMachine(id GroupID) *listMachine {
	machine, _ := n.machines.Load(id)
	stateMachine, _ := machine.(*listMachine)
	return stateMachine
}

func (n *testNode) waitForFatal() error {
	select {
	case err := <-n.host.Load().Fatal():
		return err
	case <-time.After(waitTimeout):
		return nil
	}
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	defer func() {
		if c.t.Failed() {
			c.logReplicas()
		}
	}()
	waittest.WaitUntil(c.t, waitTimeout, description, condition)
}

func (c *testCluster) logReplicas() {
	for _, node := range c.nodes {
		if host := node.host.Load(); host != nil {
			lines, err := callOnLoop(c.t.Context(), host, func() (lines string) {
				for id, replica := range host.replicas {
					lines += fmt.Sprintf("\ngroup=%d raft=%s suspension=%+v rejoin=%+v", id, replica.node.Status(),
						replica.store.state.Suspension, replica.rejoin)
				}
				return lines
			})
			c.t.Logf("node=%s error=%v%s", node.peer.ID, err, lines)
		}
	}
}

// findLeader returns the leader with the highest term, or nil.
func (c *testCluster) findLeader(id GroupID) (leaderNode *testNode, leader *Group) {
	for _, node := range c.nodes {
		group := node.getGroup(id)
		if group != nil && group.Status().IsLeader && (leader == nil || group.Status().Term > leader.Status().Term) {
			leaderNode, leader = node, group
		}
	}
	return leaderNode, leader
}

// waitForRoles returns the leader of testGroup and the other two of the first three nodes.
func (c *testCluster) waitForRoles() (leader, follower, otherFollower *testNode) {
	c.t.Helper()
	c.waitUntil("a leader exists", func() bool {
		leader, _ = c.findLeader(testGroup)
		return leader != nil
	})
	followers := slices.DeleteFunc(slices.Clone(c.nodes[:3]), func(node *testNode) bool { return node == leader })
	return leader, followers[0], followers[1]
}

// tryCommit returns the index of data, or zero if it was not acknowledged.
func (c *testCluster) tryCommit(id GroupID, data string) uint64 {
	_, leader := c.findLeader(id)
	if leader == nil {
		return 0
	}
	proposal, err := leader.Propose([]byte(data), data)
	if err != nil {
		return 0
	}
	ctx, cancel := context.WithTimeout(context.Background(), 3*testElectionTimeout)
	defer cancel()
	result, _ := proposal.Wait(ctx)
	index, _ := result.(uint64)
	return index
}

func (c *testCluster) commit(id GroupID, data string) (index uint64) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("group=%d commits data=%.20q", id, data), func() bool {
		index = c.tryCommit(id, data)
		return index != 0
	})
	return index
}

func (c *testCluster) waitForEntry(id GroupID, data string, nodes ...*testNode) {
	c.t.Helper()
	for _, node := range nodes {
		c.waitUntil(fmt.Sprintf("node=%s applies data=%.20q", node.peer.ID, data), func() bool {
			machine := node.getMachine(id)
			return machine != nil && slices.Contains(machine.listEntries(), data)
		})
	}
}

func (c *testCluster) reconfigure(id GroupID, nodes ...*testNode) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("group=%d has voters=%v", id, listPeers(nodes...)), func() bool {
		_, leader := c.findLeader(id)
		if leader == nil {
			return false
		}
		leader.Reconfigure(listPeers(nodes...))
		status := leader.Status()
		return len(status.Learners) == 0 && len(status.Voters) == len(nodes) &&
			!slices.ContainsFunc(nodes, func(node *testNode) bool { return !slices.Contains(status.Voters, node.peer) })
	})
}

func (c *testCluster) partitionNode(node *testNode, others ...*testNode) {
	for _, other := range others {
		c.network.Cut(node.peer.Address, other.peer.Address)
		c.network.Cut(other.peer.Address, node.peer.Address)
	}
}

// expectNoCommit fails if testGroup acknowledges an entry within several election timeouts.
func (c *testCluster) expectNoCommit() {
	c.t.Helper()
	for deadline := time.Now().Add(8 * testElectionTimeout); time.Now().Before(deadline); time.Sleep(10 *
		time.Millisecond) {
		if index := c.tryCommit(testGroup, "unexpected"); index != 0 {
			c.t.Fatalf("index=%d was acknowledged, expected no commit", index)
		}
	}
}
