package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/consensus"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
)

func (c *catalogAccess) followFeed(ctx context.Context, host *consensus.Host) error {
	for ctx.Err() == nil {
		if err := c.pollFeed(ctx); err != nil {
			return err
		}
		switch c.state.GetRetirementReason(c.Self().ID) {
		case catalog.Replaced, catalog.DeclaredLost:
			return c.explainRetirement(ctx, host)
		case catalog.Fenced:
			return consensus.ErrFenced
		case catalog.Removed:
			return ErrRemoved
		}
	}
	return nil
}

// pollFeed applies one response of the leader. It only logs the failure of the request.
func (c *catalogAccess) pollFeed(ctx context.Context) error {
	c.feedMutex.Lock()
	defer c.feedMutex.Unlock()
	after, lane, requestedAt := c.state.GetIndex(), rpc.Control, time.Now()
	if after == 0 {
		lane = rpc.Bulk
	}
	response, err := invokeLeader[uint64, feedResponse](ctx, c, lane, methodFollow, after)
	if err != nil {
		if ctx.Err() == nil {
			c.options.Logger.Warn("waiting for the catalog", "seed_addresses", c.listSeedAddresses(),
				"error", err)
		}
		return nil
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
	c.feedTerm.Store(max(c.feedTerm.Load(), response.Term))
	c.changed.notify()
	return nil
}

// syncAfterRemoval is Sync for a node whose followFeed has ended.
func (c *catalogAccess) syncAfterRemoval(ctx context.Context) error {
	index, err := invokeLeader[struct{}, uint64](ctx, c, rpc.Control, methodGetIndex, struct{}{})
	for err == nil && c.state.GetIndex() < index {
		err = cmp.Or(c.pollFeed(ctx), ctx.Err())
	}
	return err
}

// explainRetirement returns consensus.ErrDiverged, ErrReplaced or ErrRetired.
func (c *catalogAccess) explainRetirement(ctx context.Context, host *consensus.Host) error {
	checkContext, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	if err := host.CheckDivergence(checkContext); errors.Is(err, consensus.ErrDiverged) {
		return err
	}
	if successor := c.state.GetNodeByName(c.options.Node.Name); successor != nil {
		return fmt.Errorf("name=%q belongs to node id=%s at address=%s: %w",
			successor.Name, successor.ID, successor.Address, ErrReplaced)
	}
	return ErrRetired
}

// adoptClusterVersion returns an error if this build cannot run at the cluster's version.
func (c *catalogAccess) adoptClusterVersion() error {
	version := c.state.GetClusterVersion()
	if c.options.SaveClusterVersion != nil {
		if err := c.options.SaveClusterVersion(max(version, model.MinClusterVersion)); err != nil {
			c.options.Logger.Warn("the cluster version could not be saved", "cluster_version", version, "error", err)
		}
	}
	return version.CheckSupported()
}
