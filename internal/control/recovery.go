package control

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
)

const (
	methodGetInventory = "catalog.get_inventory"
	methodRecover      = "catalog.recover"
	methodRecoverGroup = "catalog.recover_group"
	methodSetLeader    = "catalog.set_leader"
	// recoveryTimeout bounds a recovery, which continues if its caller disconnects.
	recoveryTimeout = 3 * time.Minute
)

// RecoveryRequest asks to continue without the named nodes. Without names, it finishes an interrupted recovery, and gives
// up the parts that have no copy.
type RecoveryRequest struct {
	NodeNames   []string
	AcceptsLoss bool // Otherwise nothing changes.
}

// RecoveryReport describes a recovery.
type RecoveryReport struct {
	catalog.RecoveryEffects
	BucketFindings
	// SilentHolders are the names of further nodes that do not answer, and without which parts are unreadable.
	SilentHolders []string
	CatalogSource string // The name of the node from which the catalog restarts, or "" if it has a majority.
	Shards        []RecoveredShard
	// EndsSnapshots is false if the cluster can do without the nodes, which are then only declared lost.
	EndsSnapshots bool
}

// RecoveredShard is a shard that has lost its majority.
type RecoveredShard struct {
	ID     model.ShardID
	Source string // The name of the node on which it restarts.
	HasLog bool   // Otherwise it continues from its last flush.
}

// recoverer restarts the groups that have lost their majority. The catalog commits what a shard gives up before the
// shard restarts, and each step leaves a state from which a repeated request continues.
type recoverer struct {
	client *catalogAccess
	bucket RecoveryBucket // Nil without an object store.
	slot   chan struct{}  // Has an element during a recovery.
}

func newRecoverer(client *catalogAccess) *recoverer {
	r, transport := &recoverer{client: client, slot: make(chan struct{}, 1)}, client.options.Transport
	rpc.Register(transport, methodGetInventory, r.getInventory)
	rpc.Register(transport, methodRecover, r.coordinateRecovery)
	rpc.Register(transport, methodRecoverGroup, r.recoverGroup)
	rpc.Register(transport, methodSetLeader, func(_ context.Context, leader model.Peer) (struct{}, error) {
		client.leaderHint.Store(&leader)
		return struct{}{}, nil
	})
	return r
}

// Recover describes and, if request.AcceptsLoss, runs the recovery from the permanent loss of some nodes. It needs no
// leader of the catalog.
func (r *recoverer) Recover(ctx context.Context, request RecoveryRequest) (RecoveryReport, error) {
	inventories := slices.Collect(maps.Values(r.collectInventories(ctx, nil)))
	if len(inventories) == 0 {
		return RecoveryReport{}, model.Errorf(model.CodeUnavailable, "no node has described its replicas")
	}
	// Concurrent requests choose the same coordinator: the catalog's leader, or else the node with its newest state.
	coordinator := slices.MaxFunc(inventories, func(a, b inventory) int {
		return cmp.Or(cmp.Compare(a.CatalogIndex, b.CatalogIndex), cmp.Compare(a.Node.ID, b.Node.ID))
	}).Node
	if r.client.HasReadLease() {
		coordinator = r.client.chooseTarget(model.Peer{})
	}
	return rpc.Invoke[RecoveryRequest, RecoveryReport](
		ctx, r.client.options.Transport, coordinator, rpc.Control, methodRecover, request)
}

func (r *recoverer) getInventory(ctx context.Context, lostPeers []model.Peer) (result inventory, err error) {
	c := r.client
	host := c.host.Load()
	if host == nil {
		return result, model.Errorf(model.CodeUnavailable, "the node is starting")
	}
	result.Node, result.CatalogIndex = c.Self(), c.getNewestState().GetIndex()
	result.Copy.LastTerm, result.Copy.LastIndex = c.feedTerm.Load(), c.state.GetIndex()
	result.ReachedNodes = make([]model.NodeID, len(lostPeers))
	err = admission.ForEach(ctx, len(lostPeers), len(lostPeers), func(ctx context.Context, index int) error {
		if c.isReachable(ctx, lostPeers[index]) {
			result.ReachedNodes[index] = lostPeers[index].ID
		}
		return nil
	})
	if err == nil {
		result.Replicas, err = host.SummarizeReplicas(ctx)
	}
	if err == nil && !c.HasReadLease() {
		result.CatalogTail, err = host.ReadLogTail(ctx, CatalogGroup, result.CatalogIndex)
	}
	result.Watermarks = map[model.ShardID]map[string]int64{}
	result.WatermarksWithoutLog = map[model.ShardID]map[string]int64{}
	for group, summary := range result.Replicas {
		if group == CatalogGroup {
			continue
		}
		shard := getGroupShard(group)
		result.Watermarks[shard] = c.options.ListOldestWatermarks(shard, false)
		if len(summary.HeaderOnly) > 0 {
			result.WatermarksWithoutLog[shard] = c.options.ListOldestWatermarks(shard, true)
		}
	}
	return result, err
}

func (r *recoverer) collectInventories(ctx context.Context, lostPeers []model.Peer) map[model.NodeID]inventory {
	inventories := map[model.NodeID]inventory{}
	for _, response := range invokeAll[[]model.Peer, inventory](ctx, r.client, methodGetInventory, lostPeers) {
		if response.Node.ID != 0 && !r.client.IsNodeRetired(response.Node.ID) {
			inventories[response.Node.ID] = response
		}
	}
	return inventories
}

func resolveLostNodes(state *catalog.State, names []string) (peers []model.Peer, _ error) {
	if state.GetNewestEpoch() == nil {
		return nil, model.Errorf(model.CodeConflict, "no reachable node has a replica or a copy of the catalog with "+
			"an epoch; check --join, or create a new cluster and run `epochstore admin restore`")
	}
	if version := state.GetClusterVersion(); version < model.Version050 {
		return nil, model.Errorf(model.CodeConflict, "a recovery needs cluster_version=%d, but the cluster has %d",
			model.Version050, version)
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		node := state.GetNodeByName(name)
		if node == nil {
			return nil, model.Errorf(model.CodeNotFound, "no member has name=%q; omit the nodes that are already "+
				"removed, as after an interrupted recovery", name)
		}
		peers = append(peers, node.Peer)
	}
	return peers, nil
}

func (r *recoverer) coordinateRecovery(ctx context.Context, request RecoveryRequest) (RecoveryReport, error) {
	select {
	case r.slot <- struct{}{}:
		defer func() { <-r.slot }()
	case <-ctx.Done():
		return RecoveryReport{}, ctx.Err()
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), recoveryTimeout)
	defer cancel()
	lostPeers, err := resolveLostNodes(r.client.getNewestState(), request.NodeNames)
	if err != nil {
		return RecoveryReport{}, err
	}
	plan, err := r.planRecovery(ctx, lostPeers, r.client.HasReadLease())
	if err != nil {
		return RecoveryReport{}, err
	}
	findings, err := r.prepareBucket(ctx, &plan, request.AcceptsLoss && r.describePlan(plan).EndsSnapshots)
	if found := plan.command; err == nil && request.AcceptsLoss && r.bucket != nil {
		// The survivors can have had contact with a lost node during the fencing.
		plan, err = r.planRecovery(ctx, lostPeers, r.client.HasReadLease())
		plan.command.DeletedObjects, plan.command.LaterRules = found.DeletedObjects, found.LaterRules
	}
	if err != nil {
		return RecoveryReport{}, err
	}
	preview := r.describePlan(plan)
	preview.BucketFindings = findings
	if !request.AcceptsLoss {
		return preview, nil
	}
	if err := r.restartCatalog(ctx, plan); err != nil {
		return RecoveryReport{}, fmt.Errorf("restart the catalog: %w", err)
	}
	report, err := r.restartShards(ctx, lostPeers)
	report.CatalogSource, report.BucketFindings = preview.CatalogSource, findings
	if plan.catalog != nil { // Its first command has already given up the parts.
		report.RecoveryEffects, report.EndsSnapshots = preview.Combine(report.RecoveryEffects), true
	}
	return report, err
}

func (r *recoverer) planRecovery(ctx context.Context, lostPeers []model.Peer, hasLeader bool) (recoveryPlan, error) {
	planner := recoveryPlanner{lostNodes: listPeerIDs(lostPeers), inventories: r.collectInventories(ctx, lostPeers)}
	if hasLeader { // The state must have every flush after which a replica has compacted its log.
		if err := r.client.Sync(ctx); err != nil {
			return recoveryPlan{}, err
		}
	}
	planner.state = r.client.getNewestState()
	for _, response := range planner.inventories {
		for _, id := range response.ReachedNodes {
			if node := planner.state.GetNode(id); node != nil {
				return recoveryPlan{}, catalog.NewRunningNodeError(node)
			}
		}
	}
	plan, err := planner.buildPlan()
	plan.command.WallTime = cmp.Or(r.client.clock.GetLowerBound(), time.Now().UnixNano())
	return plan, err
}

func (r *recoverer) describePlan(plan recoveryPlan) RecoveryReport {
	state := plan.state
	getName := func(peer model.Peer) string {
		if node := state.GetNode(peer.ID); node != nil {
			return node.Name
		}
		return peer.Address
	}
	report := RecoveryReport{RecoveryEffects: state.PreviewRecovery(&plan.command), SilentHolders: plan.silentHolders}
	if plan.catalog != nil {
		report.CatalogSource = getName(plan.catalog.Source)
	}
	for _, shard := range plan.shards {
		report.Shards = append(report.Shards,
			RecoveredShard{ID: getGroupShard(shard.Group), Source: getName(shard.Source), HasLog: !shard.UsesSnapshot})
	}
	report.EndsSnapshots = plan.catalog != nil || len(report.Losses) > 0 || report.LosesReadableParts
	return report
}

// restartCatalog returns once the catalog has a leader.
func (r *recoverer) restartCatalog(ctx context.Context, plan recoveryPlan) error {
	c := r.client
	if plan.catalog == nil {
		for _, id := range plan.command.Nodes { // Restarted voters can be waiting for it.
			invokeAll[model.NodeID, struct{}](ctx, c, methodDeclareLost, id)
		}
		return c.Sync(ctx)
	}
	command := catalog.Command{Recover: &catalog.RecoverCommand{
		Nodes: plan.command.Nodes, WallTime: plan.command.WallTime, IsCatalogRecovered: true,
		CompactedIndexes: plan.command.CompactedIndexes, DeletedObjects: plan.command.DeletedObjects,
		LaterRules: plan.command.LaterRules,
	}}
	plan.catalog.Entry = catalog.EncodeCommand(command)
	if err := r.invokeSource(ctx, *plan.catalog); err != nil {
		return err
	}
	invokeAll[model.Peer, struct{}](ctx, c, methodSetLeader, plan.catalog.Source) // It can lack the catalog role.
	return c.Sync(ctx)
}

func (r *recoverer) restartShards(ctx context.Context, lostPeers []model.Peer) (RecoveryReport, error) {
	c := r.client
	plan, err := r.planRecovery(ctx, lostPeers, true)
	if err != nil {
		return RecoveryReport{}, err
	}
	report := r.describePlan(plan)
	if !report.EndsSnapshots {
		for _, peer := range lostPeers {
			err = cmp.Or(err, c.commit(ctx, catalog.Command{DeclareLost: &catalog.DeclareLostCommand{Node: peer.ID}}))
		}
		return report, err
	}
	result, err := c.submit(ctx, catalog.Command{Recover: &plan.command})
	if err == nil {
		err = c.waitForLeaseHolders(ctx, result.Index) // No node may read a restarted log under an earlier epoch.
	}
	if err != nil {
		return report, err
	}
	return report, admission.ForEach(ctx, len(plan.shards), len(plan.shards), func(ctx context.Context, index int) error {
		shard := plan.shards[index]
		shard.MinIndex = c.state.GetShard(getGroupShard(shard.Group)).Recovery.Index
		return r.invokeSource(ctx, shard)
	})
}

func (r *recoverer) invokeSource(ctx context.Context, request groupRecovery) error {
	_, err := rpc.Invoke[groupRecovery, struct{}](
		ctx, r.client.options.Transport, request.Source, rpc.Control, methodRecoverGroup, request)
	return err
}

func (r *recoverer) recoverGroup(ctx context.Context, request groupRecovery) (struct{}, error) {
	c := r.client
	switch {
	case !request.UsesSnapshot:
	case request.Group == CatalogGroup: // Without a leader, the copy does not change.
		request.MinIndex, request.Snapshot = c.state.GetIndex(), c.state.CreateCheckpoint().Encode()
	default:
		if err := c.Sync(ctx); err != nil { // The node can have just started.
			return struct{}{}, err
		}
		request.Snapshot = c.options.EncodeShardSnapshot(getGroupShard(request.Group), request.MinIndex)
	}
	return struct{}{}, c.host.Load().RecoverGroup(ctx, request.Recovery)
}
