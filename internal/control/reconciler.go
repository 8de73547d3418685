package control

import (
	"slices"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/consensus"
	"github.com/epochstore/epochstore/internal/model"
)

// reconciler applies the catalog's placement to the local replicas.
type reconciler struct {
	client          *membership
	host            *consensus.Host
	savedAddresses  []string
	degradedNodeIDs []model.NodeID
}

func (r *reconciler) reconcile() {
	r.abortDegradedCalls()
	for _, shard := range r.client.state.ListShards() {
		r.reconcileShard(shard)
	}
	var addresses []string
	for _, node := range r.client.state.ListNodes() {
		if node.Roles&catalog.RoleCatalog != 0 {
			addresses = append(addresses, node.Address)
		}
	}
	if !slices.Equal(addresses, r.savedAddresses) && r.client.saveMembership(addresses) == nil {
		r.savedAddresses = addresses
	}
}

func (r *reconciler) reconcileShard(shard *catalog.Shard) {
	self, state := r.client.Self().ID, r.client.state
	group := r.host.GetGroup(GetShardGroup(shard.ID))
	if group == nil {
		if slices.Contains(shard.DesiredNodes, self) && slices.Contains(listPeerIDs(shard.InitialMembers), self) {
			if err := r.host.CreateGroup(GetShardGroup(shard.ID), shard.InitialMembers); err != nil {
				r.client.options.Logger.Warn("the shard replica could not be created", "shard", shard.ID, "error", err)
			}
		}
		return
	}
	status, desiredNodes := group.Status(), listPeers(state, shard.DesiredNodes)
	if state.GetClusterVersion() >= model.Version070 { // It must precede Reconfigure.
		group.PreferHolders(state.RankHolders(shard, self))
	}
	if status.IsLeader && len(desiredNodes) == len(shard.DesiredNodes) {
		group.Reconfigure(desiredNodes)
	}
}
