package control

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/consensus"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// firstIDBits is the size of the random first part and copy ID.
	firstIDBits = 52
	// defaultDuplicateTimeout outlasts the graceful shutdown of a node whose replacement starts at once.
	defaultDuplicateTimeout = 10 * time.Second
)

var (
	// ErrRetired means that this data directory was declared lost or replaced, and that no member has its name.
	ErrRetired = errors.New("this data directory was declared lost or replaced")
	// ErrReplaced means that this data directory is retired, and that another has its name.
	ErrReplaced = errors.New("another data directory has replaced this one, which is left unchanged; to use this " +
		"one again, first stop the other node and run `epochstore admin declare-lost` for its name")
	// ErrRemoved means that an operator removed this node.
	ErrRemoved = errors.New(
		"this node was removed from the cluster; start it with an empty data directory to add it again")
)

// membership creates a cluster, or registers this node in one.
type membership struct {
	*catalogAccess
	creation     creationReservation
	registration atomic.Uint64 // Catalog index at which this process registered, or zero.
	// registrationRefusal is why the last registration failed, or nil.
	registrationRefusal atomic.Pointer[error]
	isDuplicate         atomic.Bool
	// duplicateTimeout is how long another node may keep running under this node's name before this is a duplicate.
	duplicateTimeout time.Duration
}

// Initialize creates a new cluster with this node as its first member, or replaces shardCount and nodeCount if its
// cluster has no shards yet. Otherwise it fails if this node or a reachable seed already belongs to a cluster.
func (c *membership) Initialize(ctx context.Context, host *consensus.Host, shardCount, nodeCount int) error {
	if shardCount < 1 || shardCount > catalog.MaxShardCount || nodeCount < catalog.MinVoterCount {
		return model.Errorf(model.CodeInvalidArgument,
			"shard_count=%d must be 1 to %d, and node_count=%d must be at least %d",
			shardCount, catalog.MaxShardCount, nodeCount, catalog.MinVoterCount)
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
	awaitsRestore := c.options.CanHaveBackup != nil && c.options.CanHaveBackup(ctx)
	if err := c.reserveCreation(ctx); err != nil {
		return err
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
		FirstID: cluster.ID>>(64-firstIDBits) | 1, AwaitsRestore: awaitsRestore,
	}})
}

// register returns the catalog index of this process's registration, or zero if ctx ends.
func (c *membership) register(ctx context.Context) (uint64, error) {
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
	var firstConflictTime time.Time
	for ctx.Err() == nil {
		attemptTime := time.Now()
		index, err := c.submitRegistration(ctx)
		if model.HasCode(err, model.CodeInvalidArgument) {
			return 0, err
		}
		if err == nil {
			c.registrationRefusal.Store(nil)
			return index, c.setDuplicate(false)
		}
		if model.HasCode(err, model.CodeConflict) {
			firstConflictTime = cmp.Or(firstConflictTime, attemptTime)
			if attemptTime.Sub(firstConflictTime) >= c.duplicateTimeout {
				err = errors.Join(err, c.setDuplicate(true))
			}
		}
		if previous := c.registrationRefusal.Swap(&err); previous == nil || (*previous).Error() != err.Error() {
			c.options.Logger.Warn("the node could not register", "error", err)
		}
		select {
		case <-time.After(sealInterval):
		case <-ctx.Done():
		}
	}
	return 0, nil
}

// restoreRegistration registers again whenever a copy of this data directory has registered at another address. The
// other nodes reject one of the two once they reach it. A process that they have never reached may be the copy, so it
// first waits for duplicateTimeout.
func (c *membership) restoreRegistration(ctx context.Context, getIncomingPollTime func() time.Time) {
	registeredAt := time.Now()
	runPeriodically(ctx, heartbeatInterval, func() {
		node := c.state.GetNode(c.Self().ID)
		if node == nil || node.Address == c.options.Node.Address ||
			getIncomingPollTime().IsZero() && time.Since(registeredAt) < c.duplicateTimeout {
			return
		}
		_, err := c.submitRegistration(ctx)
		c.options.Logger.Warn("a copy of this data directory has registered, so the node registered again",
			"copy_address", node.Address, "error", err)
		registeredAt = time.Now()
	})
}

func (c *membership) setDuplicate(isDuplicate bool) error {
	if c.isDuplicate.Swap(isDuplicate) == isDuplicate || c.options.SaveDuplicate == nil {
		return nil
	}
	return c.options.SaveDuplicate(isDuplicate)
}

// submitRegistration lets a duplicate register only under a free name, because it would otherwise displace the member at
// that node's next pause or restart.
func (c *membership) submitRegistration(ctx context.Context) (uint64, error) {
	if holder := c.state.GetNodeByName(c.options.Node.Name); c.isDuplicate.Load() && holder != nil &&
		holder.ID != c.Self().ID {
		return 0, model.Errorf(model.CodeConflict, "node id=%s at address=%s has run under name=%q beside this one; "+
			"to replace it, stop it and run `epochstore admin declare-lost %s`",
			holder.ID, holder.Address, holder.Name, holder.Name)
	}
	result, err := c.submit(ctx, catalog.Command{RegisterNode: &c.options.Node})
	if err != nil {
		return 0, err
	}
	return result.Index, nil
}

// CheckRegistration returns nil if IsRegistered, and otherwise CodeUnavailable with what the node waits for.
func (c *membership) CheckRegistration() error {
	if c.IsRegistered() {
		return nil
	}
	if err := c.options.Transport.GetHandshakeFailure(); err != nil {
		return model.Errorf(model.CodeUnavailable, "%v; check security.node_tls and the release of both nodes; "+
			"apart from that, %s", err, c.describeRegistrationWait())
	}
	return model.Errorf(model.CodeUnavailable, "%s", c.describeRegistrationWait())
}

func (c *membership) describeRegistrationWait() string {
	awaited, refusal := c.describeAwaitedNode(), c.registrationRefusal.Load()
	switch {
	case awaited != "":
		return awaited
	case refusal != nil:
		return fmt.Sprintf("this node cannot register: %v", *refusal)
	case c.state.GetCluster().ID != 0 && c.state.GetClusterVersion() < model.MinClusterVersion:
		return c.describeUnsupportedVersion()
	case c.getClusterID() != 0:
		return "this node has not reached a leader of the catalog since its start; that needs a majority of the " +
			"catalog's voters, and a current address in --join"
	}
	return "the node has not joined a cluster; check --join, or create one with `epochstore admin init`"
}

// completeRegistration makes IsRegistered true once the cluster time is known, and the newest epoch does not predate an
// upgrade.
func (c *membership) completeRegistration(ctx context.Context, index uint64) {
	err := c.changed.waitUntil(ctx, func() bool {
		epoch := c.state.GetNewestEpoch()
		return c.clock.IsKnown() && (epoch == nil || epoch.ClusterVersion >= model.MinClusterVersion)
	})
	if err == nil {
		c.registration.Store(index)
		c.changed.notify()
	}
}

func (c *membership) saveMembership(addresses []string) error {
	c.savedAddresses.Store(&addresses)
	if c.options.SaveMembership == nil {
		return nil
	}
	return c.options.SaveMembership(c.getClusterID(), addresses)
}

// IsRegistered reports whether State includes this process's registration, and so is no older than the process.
func (c *membership) IsRegistered() bool { return c.registration.Load() != 0 }

func (c *membership) waitForRegistration(ctx context.Context) error {
	if c.waitUntil(ctx, "this node has not registered", c.IsRegistered) != nil {
		return c.CheckRegistration()
	}
	return nil
}
