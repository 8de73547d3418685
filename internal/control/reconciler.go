package control

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/consensus"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// leaderTransferDelay is how long the preferred leader of a shard must be healthy before it takes over.
	leaderTransferDelay = 5 * time.Second
	// fullDiskTransferDelay separates the attempts of a leader that refuses every batch to hand over.
	fullDiskTransferDelay = 500 * time.Millisecond
)

// reconciler applies the catalog's placement to the local replicas.
type reconciler struct {
	client            *membership
	host              *consensus.Host
	transferableSince map[model.ShardID]time.Time
	savedAddresses    []string
}

func (r *reconciler) reconcile() {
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
	if status.IsLeader && len(desiredNodes) == len(shard.DesiredNodes) {
		group.Reconfigure(desiredNodes)
	}
	successor, delay := chooseSuccessor(state, shard, self, status.CaughtUp)
	since, isWaiting := r.transferableSince[shard.ID]
	switch {
	case !status.IsLeader || successor == 0:
		delete(r.transferableSince, shard.ID)
	case !isWaiting:
		r.transferableSince[shard.ID] = time.Now()
	case time.Since(since) > delay && slices.Contains(status.CaughtUp, successor):
		delete(r.transferableSince, shard.ID)
		group.TransferLeadership(successor)
	}
}

// chooseSuccessor returns the node to which leader should hand over the shard and after what delay, or zero.
func chooseSuccessor(
	state *catalog.State, shard *catalog.Shard, leader model.NodeID, caughtUp []model.NodeID,
) (model.NodeID, time.Duration) {
	canLead := func(id model.NodeID) bool {
		node := state.GetNode(id)
		return id != leader && node != nil && node.Up && !node.Lost && !node.Disk.IsFull()
	}
	if node := state.GetNode(leader); node != nil && node.Disk.IsFull() {
		for _, id := range shard.DesiredNodes {
			if canLead(id) && slices.Contains(caughtUp, id) {
				return id, fullDiskTransferDelay
			}
		}
	} else if preferredNode := shard.DesiredNodes[0]; canLead(preferredNode) {
		return preferredNode, leaderTransferDelay
	}
	return 0, 0
}
