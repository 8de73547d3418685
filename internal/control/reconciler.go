package control

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/consensus"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/placement"
)

const (
	// leaderTransferDelay is how long the preferred leader of a shard must be healthy before it takes over.
	leaderTransferDelay = 5 * time.Second
	// urgentTransferDelay separates the attempts of a node that must not lead to hand over.
	urgentTransferDelay = 500 * time.Millisecond
	// maxTransferDelay bounds the wait for a cheap transfer. It exceeds the default interval between flushes.
	maxTransferDelay = 45 * time.Second
	// maxCheapEntryCount is the unflushed log that a successor decodes in about half a second.
	maxCheapEntryCount = 2000
)

// pendingTransfer is a leadership that another node should have.
type pendingTransfer struct {
	since        time.Time
	flushedIndex uint64 // Of the shard, at the last call of isCheap.
}

// isCheap reports whether a transfer for balance would now delay little else. The group has its final voters, the successor
// is not catching up, and it would decode few entries, as right after a flush.
func (p *pendingTransfer) isCheap(shard *catalog.Shard, appliedIndex uint64, isSuccessorCatchingUp bool) bool {
	hasFlushed := shard.FlushedIndex > p.flushedIndex
	p.flushedIndex = shard.FlushedIndex
	return !isSuccessorCatchingUp && haveSameNodes(shard.Voters, shard.DesiredNodes) &&
		(hasFlushed || appliedIndex <= shard.FlushedIndex+maxCheapEntryCount)
}

// reconciler applies the catalog's placement to the local replicas.
type reconciler struct {
	client          *membership
	host            *consensus.Host
	links           *linkMonitor
	transfers       map[model.ShardID]*pendingTransfer
	startedAt       time.Time
	savedAddresses  []string
	degradedNodeIDs []model.NodeID
}

func (r *reconciler) reconcile() {
	r.abortDegradedCalls()
	shards, connectedPeers := r.client.state.ListShards(), r.links.listConnectedPeers()
	isCandidate := func(id model.NodeID) bool {
		// A leader that is cut off from the catalog commits batches that no epoch includes.
		return canLead(r.client.state.GetNode(id)) && (len(connectedPeers) == 0 || slices.Contains(connectedPeers, id))
	}
	for index, desiredLeader := range placement.ChooseLeaders(shards, isCandidate) {
		r.reconcileShard(shards[index], desiredLeader, isCandidate)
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

func (r *reconciler) reconcileShard(
	shard *catalog.Shard, desiredLeader model.NodeID, isCandidate func(model.NodeID) bool,
) {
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
	successor, delay := desiredLeader, leaderTransferDelay
	switch preferredNode := state.GetNode(shard.DesiredNodes[0]); {
	case !isCandidate(self):
		successor, delay = chooseUrgentSuccessor(shard, desiredLeader, status.CaughtUp, isCandidate), urgentTransferDelay
		if successor == 0 { // A slow leader is better than one that does not reach the catalog, or some readers.
			connectedPeers := slices.Concat(r.links.listConnectedPeers(), r.links.listRelayPeers())
			successor = chooseUrgentSuccessor(shard, desiredLeader, status.CaughtUp,
				func(id model.NodeID) bool { return slices.Contains(connectedPeers, id) })
		}
	case successor == self || preferredNode == nil || !preferredNode.Up: // It returns or is replaced soon.
		successor = 0
	}
	switch transfer := r.transfers[shard.ID]; {
	case !status.IsLeader || successor == 0:
		delete(r.transfers, shard.ID)
	case transfer == nil:
		r.transfers[shard.ID] = &pendingTransfer{since: time.Now(), flushedIndex: shard.FlushedIndex}
	default:
		isCatchingUp := slices.Contains(r.client.GetObservations().CatchingUp, successor)
		// After a restart of all nodes, the first ones have won most elections, and no leader has decoded its log.
		canWait := isCandidate(self) && slices.Contains(shard.DesiredNodes, self) && time.Since(r.startedAt) > maxTransferDelay
		if !transfer.isCheap(shard, status.AppliedIndex, isCatchingUp) && canWait && !r.isSaturated() {
			delay = maxTransferDelay
		}
		if time.Since(transfer.since) > delay && slices.Contains(status.CaughtUp, successor) {
			delete(r.transfers, shard.ID)
			group.TransferLeadership(successor)
		}
	}
}

func (r *reconciler) isSaturated() bool {
	return r.client.options.Admission.GetLoad().IsBehind()
}

// chooseUrgentSuccessor returns desiredLeader if that is caught up, else another candidate that is, or zero.
func chooseUrgentSuccessor(
	shard *catalog.Shard, desiredLeader model.NodeID, caughtUp []model.NodeID, isCandidate func(model.NodeID) bool,
) model.NodeID {
	for _, id := range slices.Concat([]model.NodeID{desiredLeader}, shard.DesiredNodes) {
		if isCandidate(id) && slices.Contains(caughtUp, id) {
			return id
		}
	}
	return 0
}

func canLead(node *catalog.Node) bool {
	return node != nil && node.Up && !node.Lost && !node.Disk.IsFull() && !node.IsDegraded()
}
