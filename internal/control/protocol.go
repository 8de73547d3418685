// Package control runs the catalog on a cluster. Up to five nodes have a replica of its Raft group, whose leader
// seals epochs and places shards. Client, on every node, follows the change feed into a local catalog.State,
// proposes commands, sends heartbeats and applies the placement to the local replicas.
package control

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/consensus"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/outlier"
)

// CatalogGroup is the Raft group of the catalog.
const CatalogGroup consensus.GroupID = 0

// GetShardGroup returns the Raft group of a shard.
func GetShardGroup(shard model.ShardID) consensus.GroupID { return consensus.GroupID(shard) + 1 }

func getGroupShard(group consensus.GroupID) model.ShardID {
	return model.ShardID(group - GetShardGroup(0))
}

const (
	methodPropose         = "catalog.propose"
	methodFollow          = "catalog.follow"
	methodHeartbeat       = "catalog.heartbeat"
	methodGetIndex        = "catalog.get_index"
	methodWaitForIndex    = "catalog.wait_for_index"
	methodAnnounce        = "catalog.announce"
	methodGetClusterID    = "catalog.get_cluster_id"
	methodListAwaited     = "catalog.list_awaited"
	methodDeclareLost     = "catalog.declare_lost"
	methodGetMaxVersion   = "catalog.get_max_version"
	methodCheckLoss       = "catalog.check_loss"
	methodReserveCreation = "catalog.reserve_creation"
	methodHasLease        = "catalog.has_lease"
	methodReachesAll      = "catalog.reaches_all"
	methodWaitForNode     = "catalog.wait_for_node"
)

const (
	sealInterval      = 500 * time.Millisecond
	heartbeatInterval = 200 * time.Millisecond
	// livenessTimeout is the silence after which a node is down.
	livenessTimeout = 3 * time.Second
	// followTimeout is the longest that the leader holds a feed request.
	followTimeout = time.Second
	// operationTimeout bounds a client operation, including its retries across a leader change.
	operationTimeout = 10 * time.Second
	retryInterval    = 25 * time.Millisecond
)

// ShardReport is the progress of a shard that the node leads.
type ShardReport = catalog.ShardReport

type heartbeat struct {
	Node     model.NodeID
	WallTime int64 // Unix nanoseconds.
	Disk     catalog.DiskUsage
	Shards   []ShardReport
	Refusals []catalog.RefusalKey `cbor:",omitempty"`
	// See reportFence.
	IsFenced      bool     `cbor:",omitempty"`
	SpreadTenants []string `cbor:",omitempty"`
	CatalogIndex  uint64   `cbor:",omitempty"` // Of the sender's copy.
	ReportIndex   *uint64  `cbor:",omitempty"` // See getReportIndex.
	Failure       string   `cbor:",omitempty"` // See Options.CheckFailure.
	// Retention is the sender's configuration, unless that equals the catalog's policy.
	Retention    *catalog.RetentionPolicy `cbor:",omitempty"`
	Load         admission.Load           `cbor:",omitzero"`
	CoreCount    int                      `cbor:",omitempty"`
	IsCatchingUp bool                     `cbor:",omitempty"`
	// See outlier.Member.
	Latencies   outlier.Report `cbor:",omitempty"`
	Unreachable []model.NodeID `cbor:",omitempty"`
}

// feedResponse continues the feed after the requested index with either entries or a checkpoint.
type feedResponse struct {
	Entries    [][]byte `cbor:",omitempty"`
	Checkpoint []byte   `cbor:",omitempty"`
	Term       uint64   `cbor:",omitempty"` // Of the leader.
}

// broadcast wakes all current waiters.
type broadcast struct {
	channel atomic.Pointer[chan struct{}]
}

// getChannel returns a channel that the next notify closes.
func (b *broadcast) getChannel() <-chan struct{} {
	for {
		if channel := b.channel.Load(); channel != nil {
			return *channel
		}
		b.channel.CompareAndSwap(nil, new(make(chan struct{})))
	}
}

func (b *broadcast) notify() {
	if channel := b.channel.Swap(nil); channel != nil {
		close(*channel)
	}
}

// waitUntil returns nil once isSatisfied is true, or the error of ctx.
func (b *broadcast) waitUntil(ctx context.Context, isSatisfied func() bool) error {
	for {
		changeSignal := b.getChannel()
		if isSatisfied() {
			return nil
		}
		select {
		case <-changeSignal:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// runPeriodically calls task at once and then every interval, until ctx ends.
func runPeriodically(ctx context.Context, interval time.Duration, task func()) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		task()
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}
