package control

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/consensus"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc/rpctest"
)

type testNode struct {
	*Client
	host *consensus.Host
	stop func()
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startCatalog returns once three nodes are voters of the catalog.
func startCatalog(t *testing.T) (nodes []*testNode) {
	var seeds []string
	for index := range catalog.ReplicaCount {
		transport, logger := rpctest.NewTransport(t, model.NodeID(index+1)), slog.New(slog.DiscardHandler)
		client := NewClient(Options{Transport: transport, Node: catalog.Node{Name: fmt.Sprint(index), Roles: catalog.RoleCatalog}, SeedAddresses: seeds, Logger: logger})
		seeds = append(seeds, client.Self().Address)
		host, err := consensus.Open(consensus.Options{Directory: t.TempDir(), Transport: transport, NewStateMachine: client.NewStateMachine, Logger: logger})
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
		nodes = append(nodes, &testNode{client, host, stop})
	}
	requireSuccess(t, nodes[0].Initialize(t.Context(), nodes[0].host, 1, len(nodes)))
	for deadline := time.Now().Add(time.Minute); len(nodes[0].host.GetGroup(CatalogGroup).Status().Voters) < len(nodes); time.Sleep(retryInterval) {
		if time.Now().After(deadline) {
			t.Fatal("timeout waiting for three voters")
		}
	}
	return nodes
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
