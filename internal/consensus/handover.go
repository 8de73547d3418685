package consensus

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
)

// methodStopping announces that the sender accepts no leadership until its next boot.
const methodStopping = "consensus.stopping"

// TransferAllLeadership moves every leadership to another voter before a graceful shutdown, and stops this node from
// campaigning. It returns when that is done, when the other voters are stopping too, when ctx ends or after
// ElectionTimeout.
func (h *Host) TransferAllLeadership(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, h.options.ElectionTimeout)
	defer cancel()
	transferring, _ := callOnLoop(ctx, h, h.startShutdown)
	for len(transferring) > 0 && admission.Sleep(ctx, h.getTickInterval()/4) == nil {
		previous := transferring
		transferring, _ = callOnLoop(ctx, h, func() []*replica {
			return slices.DeleteFunc(previous, (*replica).isHandoverOver)
		})
	}
}

// startShutdown returns the replicas that have started a transfer.
func (h *Host) startShutdown() (transferring []*replica) {
	h.isShuttingDown = true
	peers := map[model.Peer]struct{}{}
	for _, replica := range h.replicas {
		for _, peer := range replica.listOtherVoters() {
			peers[h.resolvePeer(peer)] = struct{}{}
		}
		if replica.leaderTerm != 0 && replica.yieldLeadership(nil) {
			transferring = append(transferring, replica)
		}
	}
	for peer := range peers {
		// Without methodStopping, a leadership transfer to this node times out.
		_ = h.options.Transport.Send(peer, rpc.Control, methodStopping)
	}
	return transferring
}

func (h *Host) handleStopping(from model.Peer, _ []byte) {
	h.inbox.post(func() {
		if timing := h.peerTimings[from.ID]; timing != nil {
			timing.isStopping = true
		}
	})
}

func (h *Host) isPeerStopping(node model.NodeID) bool {
	timing := h.peerTimings[node]
	return timing != nil && timing.isStopping
}

// isHandoverOver reports whether another voter leads, or none can.
func (r *replica) isHandoverOver() bool {
	if leader := r.group.Status().Leader.ID; leader != 0 && leader != r.host.options.Transport.Self().ID {
		return true
	}
	runningCount := 0
	for _, voter := range r.membership.listPeers(false) {
		if voter.ID != r.host.options.Transport.Self().ID && !r.host.isPeerStopping(voter.ID) {
			runningCount++
		}
	}
	return runningCount == 0
}

// yieldLeadership starts a transfer to a random caught-up voter among targets, or among all if targets is nil.
// It prefers the holders.
func (r *replica) yieldLeadership(targets []model.Peer) (isStarted bool) {
	caughtUp := r.listCaughtUpNodes()
	candidates := slices.DeleteFunc(slices.Clone(r.membership.Members), func(candidate member) bool {
		return candidate.IsLearner || candidate.ReplicaID == r.store.state.ReplicaID ||
			r.host.isPeerStopping(candidate.Peer.ID) ||
			!slices.Contains(caughtUp, candidate.Peer.ID) ||
			(targets != nil && !containsNode(targets, candidate.Peer.ID))
	})
	if holders := slices.DeleteFunc(slices.Clone(candidates), func(candidate member) bool {
		return !slices.Contains(r.holders, candidate.ReplicaID)
	}); len(holders) > 0 {
		candidates = holders
	}
	if len(candidates) > 0 {
		r.stepProposals()
		r.transferStartTick = r.host.tickCount
		r.node.TransferLeader(candidates[rand.IntN(len(candidates))].ReplicaID)
		r.sendAllDeferred() // The transfer waits until its target has every entry.
		r.markDirty()
	}
	return len(candidates) > 0
}
