package control

import (
	"context"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
)

func (c *Client) registerHandlers() {
	transport := c.options.Transport
	rpc.Register(transport, methodPropose, func(ctx context.Context, entry []byte) (catalog.Result, error) {
		local, err := c.getLocalLeader()
		if err != nil {
			return catalog.Result{}, err
		}
		return local.proposeChecked(ctx, entry)
	})
	rpc.Register(transport, methodHeartbeat, func(_ context.Context, message heartbeat) (leaseGrant, error) {
		local, err := c.getLocalLeader()
		if err != nil {
			return leaseGrant{}, err
		}
		return local.receiveHeartbeat(message), nil
	})
	rpc.Register(transport, methodGetIndex, func(ctx context.Context, _ struct{}) (uint64, error) {
		local, err := c.getLocalLeader()
		if err != nil {
			return 0, err
		}
		return local.confirmIndex(ctx)
	})
	rpc.Register(transport, methodAnnounce, c.receiveAnnouncement)
	rpc.Register(transport, methodListAwaited, c.listLocallyAwaitedNodes)
	rpc.Register(transport, methodDeclareLost, c.receiveLossDeclaration)
	rpc.Register(transport, methodCheckLoss, c.checkLoss)
	rpc.Register(transport, methodReportLateBatches,
		func(ctx context.Context, command catalog.LateBatchesCommand) (struct{}, error) {
			return struct{}{}, c.CommitLateBatches(ctx, command)
		})
	rpc.Register(transport, methodReserveCreation, c.creation.reserve)
	rpc.Register(transport, methodWaitForNode, func(ctx context.Context, request nodeIndex) (struct{}, error) {
		local, err := c.getLocalLeader()
		if err != nil {
			return struct{}{}, err
		}
		return struct{}{}, local.waitForNode(ctx, request)
	})
	rpc.Register(transport, methodFollow, c.serveFeed)
	c.registerFenceHandlers()
	rpc.Register(transport, methodWaitForIndex, func(ctx context.Context, index uint64) (struct{}, error) {
		return struct{}{}, c.WaitForIndex(ctx, index)
	})
	rpc.Register(transport, methodGetMaxVersion, func(context.Context, struct{}) (model.ClusterVersion, error) {
		return model.MaxClusterVersion, nil
	})
	rpc.Register(transport, methodHasLease, func(context.Context, struct{}) (bool, error) { return c.HasReadLease(), nil })
	rpc.Register(transport, methodGetClusterID, func(context.Context, struct{}) (uint64, error) {
		return c.getClusterID(), nil
	})
}

// getLocalLeader returns the leader if it is on this node, and otherwise CodeNotLeader with the best hint.
func (c *catalogAccess) getLocalLeader() (*leader, error) {
	hint := *c.leaderHint.Load()
	if local := c.replica.Load(); local != nil {
		if current := local.leader.Load(); current != nil {
			return current, nil
		}
		hint = local.group.Status().Leader
	}
	message := "the catalog has no reachable leader"
	if host := c.host.Load(); host != nil && host.IsDiskStalled() {
		message += "; the node at address=" + c.Self().Address + " cannot write to its disk, which is full or failing"
	}
	return nil, &model.Error{Code: model.CodeNotLeader, Message: message, Leader: hint}
}

func (c *catalogAccess) serveFeed(ctx context.Context, after uint64) (feedResponse, error) {
	local, err := c.getLocalLeader()
	if err != nil {
		return feedResponse{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, followTimeout)
	defer cancel()
	// A timeout of ctx yields an empty response, after which the follower repeats the request.
	_ = local.replica.applied.waitUntil(ctx, func() bool {
		return local.replica.state.GetIndex() > after || local.replica.leader.Load() != local
	})
	response := local.replica.readFeed(after)
	response.Term = local.term
	return response, nil
}
