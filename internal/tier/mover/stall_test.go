package mover

import (
	"context"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/rpc/rpctest"
	"github.com/epochstore/epochstore/internal/tier/disk"
	"github.com/epochstore/epochstore/internal/tier/member"
	"github.com/epochstore/epochstore/internal/tier/placer"
)

// stallPath makes each open of path block until the test ends.
func stallPath(t *testing.T, path string) {
	pipePath := path + ".pipe" // The node can delete path.
	requireSuccess(t, unix.Mkfifo(pipePath, 0o600))
	_ = os.Remove(path)
	requireSuccess(t, os.Link(pipePath, path))
	t.Cleanup(func() {
		file, err := os.OpenFile(pipePath, os.O_RDWR, 0)
		requireSuccess(t, err)
		_ = os.Remove(path)
		requireSuccess(t, file.Close())
	})
}

// requireCompletion fails if call does not succeed within waitTimeout.
func requireCompletion(t *testing.T, call func() error) {
	t.Helper()
	result := make(chan error, 1)
	go func() { result <- call() }()
	select {
	case err := <-result:
		requireSuccess(t, err)
	case <-time.After(waitTimeout):
		t.Fatalf("the call has not returned within timeout=%s", waitTimeout)
	}
}

// stalledDiskTimeout must elapse for the stalled path, and for no other one on a loaded machine.
const stalledDiskTimeout = waitTimeout / 10

func TestNewPartAvoidsAStalledDisk(t *testing.T) {
	for name, writerIndex := range map[string]int{"local": 0, "remote": 1} {
		t.Run(name, func(t *testing.T) {
			// The placement needs the first node for its zone.
			c := newTestCluster(t, longHotAge, nodeConfig{roles: hotAndWarm, zone: "first", diskTimeout: stalledDiskTimeout},
				nodeConfig{roles: hotAndWarm, zone: "second"}, nodeConfig{roles: hotAndWarm, zone: "second"})
			stalledStore := c.nodes[0].store
			locations, err := c.ReserveCopies(t.Context(), []catalog.Location{{Tier: model.Cold}})
			requireSuccess(t, err)
			for offset := range model.CopyID(placer.MinFileCount) {
				stallPath(t, stalledStore.Disk.GetPath(locations[0].Copy+1+offset, disk.TemporarySuffix))
			}
			requireCompletion(t, func() error {
				locations, err = c.nodes[writerIndex].store.Put(t.Context(), []byte("data"), model.Hot)
				return err
			})
			_, exists := placer.FindLocation(locations, stalledStore.NodeID)
			if exists || len(locations) != placer.MinFileCount {
				t.Errorf("locations=%+v, expected the two other nodes", locations)
			}
		})
	}
}

func TestReadOfAStalledDiskUsesTheOtherCopy(t *testing.T) {
	c := newTestCluster(t, longHotAge, repeatNode(2, nodeConfig{roles: hotAndWarm})...)
	c.createRewrittenParts(1)
	entry, stalledNode := c.listLiveParts()[0], c.nodes[1]
	stalledNode.stop()
	c.startNode(stalledNode, nodeConfig{roles: hotAndWarm, diskTimeout: stalledDiskTimeout})
	location, _ := placer.FindLocation(entry.Locations, stalledNode.NodeID)
	stallPath(t, c.getCopyPath(location))
	requireCompletion(t, func() error {
		if _, err := c.readRows(stalledNode.store, c.state.GetNewestEpoch()); err != nil {
			return err
		}
		_, err := stalledNode.store.ReadFile(t.Context(), entry)
		return err
	})
}

func TestCallEndsWhenItsNodeIsLost(t *testing.T) {
	c := newTestCluster(t, longHotAge, nodeConfig{roles: hotAndWarm})
	transport := rpctest.NewTransport(t, 2)
	c.mustCommit(catalog.Command{RegisterNode: &catalog.Node{
		Peer: transport.Self(), Name: "hung", MaxVersion: model.MaxClusterVersion,
	}})
	rpc.Register(transport, mergeMethod, func(ctx context.Context, _ mergeTask) (struct{}, error) {
		c.mustCommit(catalog.Command{Seal: &catalog.SealCommand{
			WallTime: c.getTime().UnixNano(), Nodes: []catalog.NodeStatus{{ID: 2, Up: true, Lost: true}},
		}})
		<-ctx.Done()
		return struct{}{}, ctx.Err()
	})
	requireCompletion(t, func() error {
		_, err := member.Invoke[mergeTask, struct{}](t.Context(), c.nodes[0].Node, 2, mergeMethod, mergeTask{})
		if !model.HasCode(err, model.CodeUnavailable) {
			t.Errorf("error=%v, expected code=%s", err, model.CodeUnavailable)
		}
		return nil
	})
}
