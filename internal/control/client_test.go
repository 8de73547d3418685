package control

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/consensus"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/porttest"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/rpc/rpctest"
	"github.com/epochstore/epochstore/internal/waittest"
	"github.com/epochstore/epochstore/internal/wal"
)

type testNode struct {
	*Client
	host       *consensus.Host
	stop       func()
	isDiskFull *atomic.Bool
	network    *rpctest.Network
	disk       *hangingDisk
}

// emptyMachine is the state machine of a shard without data.
type emptyMachine struct{}

func (emptyMachine) Apply(uint64, uint64, []byte, any) any { return nil }
func (emptyMachine) Restore(uint64, []byte)                {}
func (emptyMachine) OnLeadershipChange(bool, uint64)       {}
func (emptyMachine) Close()                                {}

func waitUntil(t *testing.T, description string, isSatisfied func() bool) {
	t.Helper()
	waittest.WaitUntil(t, time.Minute, description, isSatisfied)
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newProxiedTransport(t *testing.T, network *rpctest.Network, id model.NodeID) *rpc.Transport {
	listener := porttest.Listen(t)
	address := network.AddProxy(t, listener.Addr().String)
	return rpc.NewTransport(rpc.Options{Self: model.Peer{ID: id, Address: address}, Listener: listener})
}

// startCatalog returns once three nodes are voters of the catalog.
func startCatalog(t *testing.T) []*testNode { return startConfiguredCatalog(t, func(int, *Client) {}) }

// startConfiguredCatalog is startCatalog with a call of configure before each client runs.
func startConfiguredCatalog(t *testing.T, configure func(index int, client *Client)) []*testNode {
	nodes := startNodes(t, configure)
	requireSuccess(t, nodes[0].Initialize(t.Context(), nodes[0].host, 1, len(nodes)))
	waitUntil(t, "three voters", func() bool {
		return len(nodes[0].host.GetGroup(CatalogGroup).Status().Voters) == len(nodes)
	})
	return nodes
}

// startNodes returns three nodes that belong to no cluster.
func startNodes(t *testing.T, configure func(index int, client *Client)) []*testNode {
	return startNodesOfCount(t, catalog.MinVoterCount, configure)
}

func startNodesOfCount(t *testing.T, nodeCount int, configure func(index int, client *Client)) (nodes []*testNode) {
	var seeds []string
	network := rpctest.NewNetwork()
	t.Cleanup(network.Close)
	for index := range nodeCount {
		transport, logger := newProxiedTransport(t, network, model.NodeID(index+1)), slog.New(slog.DiscardHandler)
		isDiskFull := new(atomic.Bool)
		client := NewClient(Options{
			Transport:     transport,
			Node:          catalog.Node{Name: fmt.Sprint(index), Roles: catalog.RoleCatalog | catalog.RoleHot},
			SeedAddresses: seeds, Logger: logger,
			// The two states differ by less than the change of usage that a seal records.
			ReportDisk: func() catalog.DiskUsage {
				usage := catalog.DiskUsage{CapacityBytes: 1 << 40, UsedBytes: 1<<40 - 1<<30}
				if isDiskFull.Load() {
					usage.UsedBytes = usage.CapacityBytes
				}
				return usage
			},
		})
		configure(index, client)
		newStateMachine := func(group *consensus.Group) consensus.StateMachine {
			if group.ID() == CatalogGroup {
				return client.NewStateMachine(group)
			}
			return emptyMachine{}
		}
		seeds = append(seeds, client.Self().Address)
		directory, err := wal.OpenDirectory(t.TempDir())
		requireSuccess(t, err)
		disk := &hangingDisk{FileSystem: directory}
		host, err := consensus.Open(consensus.Options{
			FileSystem: disk, Transport: transport, NewStateMachine: newStateMachine, Logger: logger,
		})
		requireSuccess(t, err)
		host.Start()
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { _ = client.Run(ctx, host) })
		stop := sync.OnceFunc(func() {
			cancel()
			running.Wait()
			_ = host.Close()
			_ = transport.Close()
		})
		t.Cleanup(stop)
		nodes = append(nodes, &testNode{client, host, stop, isDiskFull, network, disk})
	}
	return nodes
}

func TestRepeatedInitializeReplacesTheCountsUntilShardsExist(t *testing.T) {
	nodes := startNodes(t, func(int, *Client) {})
	requireSuccess(t, nodes[0].Initialize(t.Context(), nodes[0].host, 60, 30))
	node := nodes[1]
	waitUntil(t, "all nodes have joined", func() bool { return len(node.State().ListNodes()) == len(nodes) })
	clusterID := node.State().GetCluster().ID
	requireSuccess(t, node.Initialize(t.Context(), node.host, 2, len(nodes)))
	waitUntil(t, "the shards exist", func() bool { return node.State().GetShardCount() == 2 })
	lateCommand := catalog.Command{SetInitialSize: &catalog.SetInitialSizeCommand{ShardCount: 4, NodeCount: 3}}
	for _, err := range []error{node.Initialize(t.Context(), node.host, 4, 3), node.commit(t.Context(), lateCommand)} {
		if !model.HasCode(err, model.CodeConflict) {
			t.Errorf("error=%v, expected a conflict", err)
		}
	}
	if actual := node.State().GetCluster(); actual.ID != clusterID || actual.ShardCount != 2 {
		t.Errorf("id=%x shard_count=%d, expected id=%x shard_count=2", actual.ID, actual.ShardCount, clusterID)
	}
}

func TestSyncNeedsAQuorum(t *testing.T) {
	nodes := startCatalog(t)
	var calls sync.WaitGroup
	for index := range 30 {
		calls.Go(func() {
			writer, reader := nodes[index%len(nodes)], nodes[(index+1)%len(nodes)]
			result, err := writer.submit(t.Context(), catalog.Command{ConfirmDeleted: &catalog.ConfirmDeletedCommand{}})
			if err == nil {
				err = reader.Sync(t.Context())
			}
			if actual := reader.State().GetIndex(); err != nil || actual < result.Index {
				t.Errorf("after Sync, index=%d and error=%v, expected at least %d", actual, err, result.Index)
			}
		})
	}
	calls.Wait()

	// Until its quorum check, the remaining node believes that it leads, like a deposed leader behind a partition.
	remaining := nodes[max(0, slices.IndexFunc(nodes, (*testNode).IsLeader))]
	for _, node := range nodes {
		if node != remaining {
			node.stop()
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if remaining.Sync(ctx) == nil {
		t.Error("Sync succeeded without a quorum")
	}
}

func TestIsolatedNodeRefusesReadsOfItsNewestEpoch(t *testing.T) {
	t.Parallel()
	nodes := startCatalog(t)
	canResolve := func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := nodes[2].ResolveSnapshot(ctx, "tenant", "")
		return err == nil
	}
	waitUntil(t, "the first epoch", canResolve)
	nodes[0].stop()
	nodes[1].stop()
	waitUntil(t, "a refusal", func() bool { return !canResolve() })
}

func TestLeaderHandsOverWhileItsDiskIsFull(t *testing.T) {
	t.Parallel()
	nodes := startCatalog(t)
	state := nodes[0].State()
	waitUntil(t, "the placement of the shard", func() bool { return len(state.ListShards()) > 0 })
	firstLeader := nodes[state.GetShard(0).DesiredNodes[0]-1]
	isLeader := func(node *testNode) bool {
		group := node.host.GetGroup(GetShardGroup(0))
		return group != nil && group.Status().IsLeader
	}
	waitUntil(t, "the first leader", func() bool { return isLeader(firstLeader) })

	firstLeader.isDiskFull.Store(true)
	waitUntil(t, "another leader", func() bool {
		return slices.ContainsFunc(nodes, func(node *testNode) bool {
			return node != firstLeader && isLeader(node)
		}) &&
			state.GetNode(firstLeader.Self().ID).Disk.IsFull()
	})
	if canLead(state.GetNode(firstLeader.Self().ID)) {
		t.Errorf("node=%s, whose disk is full, can get the leadership back", firstLeader.Self().ID)
	}

	firstLeader.isDiskFull.Store(false)
	waitUntil(t, "the node can lead again", func() bool { return canLead(state.GetNode(firstLeader.Self().ID)) })
}
