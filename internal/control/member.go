package control

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/consensus"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
)

const (
	maxShardCount = 4096
	// firstIDBits is the size of the random first part and copy ID.
	firstIDBits = 52
)

var (
	// ErrReplaced means that another data directory has taken this node's name, or that this one was declared lost.
	ErrReplaced = errors.New("this data directory was declared lost, or replaced by another with the same node name")
	// ErrRemoved means that an operator removed this node.
	ErrRemoved = errors.New(
		"this node was removed from the cluster; start it with an empty data directory to add it again")
)

// Run joins the cluster and keeps this node a member, until ctx ends or the node is retired.
func (c *Client) Run(ctx context.Context, host *consensus.Host) error {
	c.host.Store(host)
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return c.followFeed(ctx) })
	tasks.Go(func() error {
		c.announceAddress(ctx)
		return nil
	})
	tasks.Go(func() error {
		index, err := c.register(ctx)
		if err != nil {
			return err
		}
		tasks.Go(func() error {
			c.sendHeartbeats(ctx, host)
			return nil
		})
		c.completeRegistration(ctx, index)
		reconciler := reconciler{client: c, host: host, transferableSince: map[model.ShardID]time.Time{}}
		runPeriodically(ctx, heartbeatInterval, reconciler.reconcile)
		return nil
	})
	return tasks.Wait()
}

// Initialize creates a new cluster with this node as its first member, or replaces shardCount and nodeCount if its
// cluster has no shards yet. Otherwise it fails if this node or a reachable seed already belongs to a cluster.
func (c *Client) Initialize(ctx context.Context, host *consensus.Host, shardCount, nodeCount int) error {
	if shardCount < 1 || shardCount > maxShardCount || nodeCount < catalog.ReplicaCount {
		return model.Errorf(model.CodeInvalidArgument,
			"shard_count=%d must be 1 to %d, and node_count=%d must be at least %d",
			shardCount, maxShardCount, nodeCount, catalog.ReplicaCount)
	}
	if c.state.GetCluster().ID != 0 && c.state.GetShardCount() == 0 {
		return c.commit(ctx, catalog.Command{
			SetInitialSize: &catalog.SetInitialSizeCommand{ShardCount: shardCount, NodeCount: nodeCount},
		})
	}
	if c.options.Node.Roles&catalog.RoleCatalog == 0 {
		return model.Errorf(model.CodeInvalidArgument,
			"node name=%q lacks the catalog role, so it cannot create the cluster", c.options.Node.Name)
	}
	for _, address := range append([]string{c.Self().Address}, c.options.SeedAddresses...) {
		id, err := rpc.Invoke[struct{}, uint64](ctx, c.options.Transport, model.Peer{Address: address}, rpc.Control,
			methodGetClusterID, struct{}{})
		if err == nil && id != 0 {
			return model.Errorf(model.CodeConflict, "the node at address=%s already belongs to cluster id=%016x",
				address, id)
		}
	}
	if err := host.CreateGroup(CatalogGroup, []model.Peer{c.Self()}); err != nil {
		return err
	}
	random := make([]byte, 40)
	_, _ = rand.Read(random) // It never fails.
	cluster := catalog.Cluster{ID: binary.LittleEndian.Uint64(random) | 1, Secret: random[8:], ShardCount: shardCount,
		InitialNodeCount: nodeCount}
	return c.commit(ctx, catalog.Command{Initialize: &catalog.InitializeCommand{
		Cluster: cluster, WallTime: time.Now().UnixNano(), ClusterVersion: model.MaxClusterVersion,
		FirstID: cluster.ID>>(64-firstIDBits) | 1,
	}})
}

func (c *Client) followFeed(ctx context.Context) error {
	for ctx.Err() == nil {
		after, lane, requestedAt := c.state.GetIndex(), rpc.Control, time.Now()
		if after == 0 {
			lane = rpc.Bulk
		}
		response, err := invokeLeader[uint64, feedResponse](ctx, c, lane, methodFollow, after)
		if err != nil {
			if ctx.Err() == nil {
				c.options.Logger.Warn("waiting for the catalog", "seed_addresses", c.options.SeedAddresses,
					"error", err)
			}
			continue
		}
		if response.Checkpoint != nil {
			if err := c.state.Restore(response.Checkpoint); err != nil {
				return err
			}
		}
		for offset, entry := range response.Entries {
			if c.state.GetClusterVersion() <= model.MaxClusterVersion {
				c.state.Apply(after+1+uint64(offset), entry)
			}
		}
		if err := c.adoptClusterVersion(); err != nil {
			return err
		}
		c.feedTime.Store(&requestedAt)
		c.changed.notify()
		switch c.state.GetRetirementReason(c.Self().ID) {
		case catalog.Replaced, catalog.DeclaredLost:
			return ErrReplaced
		case catalog.Removed:
			return ErrRemoved
		}
	}
	return nil
}

// adoptClusterVersion returns an error if this build cannot run at the cluster's version.
func (c *Client) adoptClusterVersion() error {
	version := c.state.GetClusterVersion()
	if c.options.SaveClusterVersion != nil {
		if err := c.options.SaveClusterVersion(version); err != nil {
			c.options.Logger.Warn("the cluster version could not be saved", "cluster_version", version, "error", err)
		}
	}
	return version.CheckSupported()
}

// register returns the catalog index of this process's registration, or zero if ctx ends.
func (c *Client) register(ctx context.Context) (uint64, error) {
	if c.changed.waitUntil(ctx, func() bool { return c.state.GetCluster().ID != 0 }) != nil {
		return 0, nil
	}
	clusterID := c.state.GetCluster().ID
	if c.getClusterID() != clusterID {
		return 0, fmt.Errorf("the data directory belongs to cluster id=%016x, but the seeds belong to id=%016x",
			c.options.ClusterID, clusterID)
	}
	c.options.Transport.SetClusterID(clusterID)
	if c.options.ClusterID == 0 {
		if err := c.saveMembership(nil); err != nil {
			return 0, err
		}
	}
	for ctx.Err() == nil {
		result, err := c.submit(ctx, catalog.Command{RegisterNode: &c.options.Node})
		if err == nil {
			return result.Index, nil
		}
		if model.HasCode(err, model.CodeInvalidArgument) {
			return 0, err
		}
		c.options.Logger.Warn("the node could not register", "error", err)
		select {
		case <-time.After(sealInterval):
		case <-ctx.Done():
		}
	}
	return 0, nil
}

// completeRegistration makes IsRegistered true once the cluster time is known, and the newest epoch does not predate an
// upgrade.
func (c *Client) completeRegistration(ctx context.Context, index uint64) {
	err := c.changed.waitUntil(ctx, func() bool {
		epoch := c.state.GetNewestEpoch()
		return c.clock.IsKnown() && (epoch == nil || epoch.ClusterVersion >= model.MinClusterVersion)
	})
	if err == nil {
		c.registration.Store(index)
		c.changed.notify()
	}
}

func (c *Client) saveMembership(addresses []string) error {
	if c.options.SaveMembership == nil {
		return nil
	}
	return c.options.SaveMembership(c.getClusterID(), addresses)
}

// buildHeartbeat dates each report at the last confirmation of its leadership.
func (c *Client) buildHeartbeat(host *consensus.Host, now time.Time, reportTime int64) heartbeat {
	// The times and CatalogIndex are read first, so that each report includes every batch acknowledged before them.
	message := heartbeat{Node: c.Self().ID, WallTime: c.readWallClock(now), CatalogIndex: c.state.GetIndex()}
	message.Refusals = c.refusals.listKeys()
	if c.options.ReportDisk != nil {
		message.Disk = c.options.ReportDisk()
	}
	c.fence.prepareHeartbeat(&message, func() (reports []ShardReport) {
		if c.options.ReportShards == nil || reportTime == 0 {
			return nil
		}
		statuses := map[consensus.GroupID]consensus.Status{}
		for _, group := range host.ListGroups() {
			statuses[group.ID()] = group.Status()
		}
		for _, report := range c.options.ReportShards() {
			if status := statuses[GetShardGroup(report.Shard)]; status.IsLeader {
				report.ReportedAt = reportTime - int64(max(now.Sub(status.ConfirmedAt), 0))
				report.Leader, report.Voters = message.Node, listPeerIDs(status.Voters)
				reports = append(reports, report)
			}
		}
		return reports
	})
	if c.options.ListSpreadTenants != nil {
		message.SpreadTenants = c.options.ListSpreadTenants()
	}
	return message
}

func (c *Client) sendHeartbeat(ctx context.Context, host *consensus.Host) {
	now, reportTime := time.Now(), c.clock.GetLowerBound()
	message := c.buildHeartbeat(host, now, reportTime)
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	// The next heartbeat supersedes a lost one.
	grant, err := invokeLeader[heartbeat, leaseGrant](ctx, c, rpc.Control, methodHeartbeat, message)
	c.fence.finishHeartbeat(&message, err == nil)
	if err != nil || time.Since(now) > livenessTimeout { // A pause of this process has outdated the response.
		return
	}
	c.refusals.removeKeysBefore(now.Add(-livenessTimeout)) // A leader can fail before it seals them.
	c.renewLease(grant, now)
	if grant.ClusterTime != 0 {
		c.clock.SetTime(grant.ClusterTime)
		if reportTime == 0 {
			c.changed.notify()
		}
	}
}
