package coverage

import (
	"context"
	"net"
	"slices"
	"sort"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/porttest"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/shard"
)

// testCluster is one Service per node, connected over loopback. Every node has a replica of every log.
type testCluster struct {
	Catalog
	Shards
	t                testing.TB
	state            *catalog.State
	logs             []shard.History
	services         []*Service
	transferredBytes atomic.Int64
}

func newTestCluster(t testing.TB, nodeCount int, logs []shard.History) *testCluster {
	t.Helper()
	return newClusterAtVersion(t, nodeCount, logs, model.MaxClusterVersion)
}

func newClusterAtVersion(t testing.TB, nodeCount int, logs []shard.History, version model.ClusterVersion) *testCluster {
	t.Helper()
	c := &testCluster{t: t, state: catalog.NewState(), logs: logs}
	c.apply(
		catalog.Command{Initialize: &catalog.InitializeCommand{
			Cluster: catalog.Cluster{ID: 1, ShardCount: len(logs)}, ClusterVersion: version,
		}},
	)
	for index := range nodeCount {
		listener := porttest.Listen(t)
		transport := rpc.NewTransport(rpc.Options{
			Self: model.Peer{
				ID: model.NodeID(index + 1),
			},
			Listener:    countingListener{listener, &c.transferredBytes},
			PeerTimeout: time.Minute,
		})
		t.Cleanup(func() { _ = transport.Close() })
		c.services = append(c.services, NewService(Options{Transport: transport, Catalog: c, Shards: c}))
		c.apply(catalog.Command{RegisterNode: &catalog.Node{
			Peer:       transport.Self(),
			Name:       transport.Self().ID.String(),
			Roles:      catalog.RoleHot,
			MaxVersion: model.MaxClusterVersion,
		}})
	}
	placement := catalog.PlaceCommand{DesiredNodes: map[model.ShardID][]model.NodeID{}}
	for index := range logs {
		placement.DesiredNodes[model.ShardID(index)] = []model.NodeID{
			model.NodeID(index%nodeCount + 1),
			model.NodeID((index+1)%nodeCount + 1),
		}
	}
	c.apply(catalog.Command{Place: &placement})
	return c
}

func (c *testCluster) apply(command catalog.Command) {
	if result := c.state.Apply(c.state.GetIndex()+1, catalog.EncodeCommand(command)); result.Error != nil {
		c.t.Fatalf("command=%+v: %v", command, result.Error)
	}
}

// sealEpoch returns a snapshot of the batches that were received up to wallTime. It first seals the epochs without which
// the time since the previous one would be an outage.
func (c *testCluster) sealEpoch(wallTime int64, silentShards ...model.ShardID) catalog.Snapshot {
	const interval = int64(10 * time.Second)
	for previous := c.state.GetNewestEpoch(); previous != nil && previous.SealedAt+interval < wallTime; {
		previous = c.commitSeal(catalog.SealCommand{WallTime: previous.SealedAt + interval}, silentShards...).Epoch
	}
	return c.commitSeal(catalog.SealCommand{WallTime: wallTime}, silentShards...)
}

// commitSeal adds the reports to command. If its Elapsed is zero, the lease clock advances as much as the wall time.
func (c *testCluster) commitSeal(command catalog.SealCommand, silentShards ...model.ShardID) catalog.Snapshot {
	wallTime := command.WallTime
	if previous := c.state.GetNewestEpoch(); previous == nil {
		command.Elapsed = time.Duration(wallTime-getTime(0)) + getTick(0).Sub(0)
	} else if command.Elapsed == 0 {
		command.Elapsed = time.Duration(wallTime - previous.SealedAt)
	}
	for index, log := range c.logs {
		if slices.Contains(silentShards, model.ShardID(index)) {
			continue
		}
		count := countHeaders(log, wallTime)
		command.Shards = append(
			command.Shards,
			catalog.ShardReport{
				Shard:        model.ShardID(index),
				AppliedIndex: log.Base.Index + uint64(count),
				ReportedAt:   wallTime,
			},
		)
	}
	c.apply(catalog.Command{Seal: &command})
	return c.getNewestSnapshot()
}

func countHeaders(log shard.History, wallTime int64) int {
	return sort.Search(len(log.Headers), func(index int) bool { return log.Headers[index].ReceiveTime > wallTime })
}

// insertCommand adds command to a log after the entries up to wallTime, and renumbers the later ones.
func (c *testCluster) insertCommand(id model.ShardID, wallTime int64, command *shard.Command) {
	log := &c.logs[id]
	log.Headers = slices.Insert(
		log.Headers,
		countHeaders(*log, wallTime),
		&shard.Header{Command: command, ReceiveTime: wallTime},
	)
	for position, header := range log.Headers {
		header.Index = log.Base.Index + uint64(position+1)
	}
}

// transferOrigins copies what each shard has at wallTime a second later, and removes it after another second.
func (c *testCluster) transferOrigins(wallTime int64) {
	for index := range c.logs {
		log := c.logs[index]
		log.Headers = log.Headers[:countHeaders(log, wallTime)]
		for id, transfers := range log.ListTransfers(len(c.logs)) {
			c.insertCommand(id, wallTime+int64(time.Second), &shard.Command{Transfers: transfers})
		}
		removal := &shard.Command{TransferredIndex: log.Base.Index + uint64(len(log.Headers))}
		c.insertCommand(model.ShardID(index), wallTime+int64(2*time.Second), removal)
	}
}

func (c *testCluster) State() *catalog.State { return c.state }

func (c *testCluster) Sync(context.Context) error { return nil }

func (c *testCluster) ReadHistory(_ context.Context, position model.LogPosition) (shard.History, error) {
	log := c.logs[position.Shard]
	return shard.History{Base: log.Base, Headers: log.Headers[:position.Index-log.Base.Index]}, nil
}

// countingListener adds the bytes of both directions of its connections to byteCount.
type countingListener struct {
	net.Listener
	byteCount *atomic.Int64
}

func (l countingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return countingConnection{connection, l.byteCount}, err
}

type countingConnection struct {
	net.Conn
	byteCount *atomic.Int64
}

func (c countingConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.byteCount.Add(int64(count))
	return count, err
}

func (c countingConnection) Write(buffer []byte) (int, error) {
	count, err := c.Conn.Write(buffer)
	c.byteCount.Add(int64(count))
	return count, err
}

func (c *testCluster) getNewestSnapshot() catalog.Snapshot {
	return catalog.Snapshot{Tenant: "tenant", Epoch: c.state.GetNewestEpoch()}
}
