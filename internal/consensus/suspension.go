package consensus

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/wal"
)

// A replica and two silent voters of five are a quorum. After a reboot, the replica could not rule out that its disk is
// old and has forgotten what those three committed. So it suspends the two as soon as they are silent, and the other
// two voters witness that. See journal/reboot-during-a-zone-outage.md.
//
// Invariants:
//   - A suspension is created only after a complete rejoin, and is durable before any witness learns of it.
//   - From then on, in this and later boots, the replica drops the messages of the suspended voters, until one witness
//     has released the suspension or is lost.
//   - Only the boot that created a suspension announces it, and never after the start of its release. A witness keeps it
//     in memory only.
//   - So if all witnesses hold the suspension on a replica's disk, that disk has everything that the replica ever did
//     with the suspended voters.

const (
	methodSuspend = "consensus.suspend"
	// suspendedVoterCount is also the number of voters that witness. With one of each, the failure of that witness would
	// keep the replica from the only other voter.
	suspendedVoterCount = 2
	// voterSilenceTimeout has passed once a poll is overdue.
	voterSilenceTimeout = pollInterval * 3 / 2
)

// suspensionID ascends with the suspensions of one node.
type suspensionID struct {
	BootNumber uint64
	Position   wal.Position
}

type suspension struct {
	ID        suspensionID
	Voters    []model.Peer
	Witnesses []model.Peer // The other two voters, and then the node of addZoneWitness, if any.
}

// suspensionPhase is the volatile state of replicaState.Suspension.
type suspensionPhase uint8

const (
	suspensionInherited suspensionPhase = iota // From an earlier boot.
	suspensionSaving
	suspensionAnnounced
	suspensionReleasing
)

type suspendRequest struct {
	From       model.Peer
	Stamp      stamp
	Group      GroupID
	ID         suspensionID
	IsReleased bool
}

type replicaKey struct {
	node  model.NodeID
	group GroupID
}

// pauseTracker finds the pauses of this node. After one, the polls of all peers are overdue, and return one by one.
type pauseTracker struct {
	lastTickTime time.Time
	resumeTime   time.Time // Of the first tick, or the first after the last pause.
}

func (p *pauseTracker) recordTick(now time.Time) {
	if now.Sub(p.lastTickTime) > voterSilenceTimeout-pollInterval {
		p.resumeTime = now
	}
	p.lastTickTime = now
}

func (r *replica) isSuspended(node model.NodeID) bool {
	return r.store.state.Suspension != nil && containsNode(r.store.state.Suspension.Voters, node)
}

func (h *Host) isPeerSilent(node model.NodeID) bool {
	if timing := h.peerTimings[node]; timing != nil && h.tickCount-timing.lastContactTick <= electionTicks {
		return false
	}
	return time.Since(h.GetOutgoingPollTime(node)) > voterSilenceTimeout
}

// partitionVoters divides the other voters by isPeerSilent.
func (r *replica) partitionVoters() (silent, responding []model.Peer) {
	for _, member := range r.membership.Members {
		switch {
		case member.IsLearner || member.ReplicaID == r.store.state.ReplicaID:
		case r.host.isPeerSilent(member.Peer.ID):
			silent = append(silent, member.Peer)
		default:
			responding = append(responding, member.Peer)
		}
	}
	return silent, responding
}

func containsAllNodes(peers, subset []model.Peer) bool {
	return !slices.ContainsFunc(subset, func(peer model.Peer) bool { return !containsNode(peers, peer.ID) })
}

func (r *replica) tickSuspension() {
	current, tickCount := r.store.state.Suspension, r.host.tickCount
	if current == nil && len(r.membership.Members) <= 2*suspendedVoterCount {
		return
	}
	switch {
	case current != nil && r.suspensionPhase == suspensionReleasing:
		if slices.ContainsFunc(current.Witnesses, func(peer model.Peer) bool { return r.host.isNodeLost(peer.ID) }) {
			r.endSuspension(current)
		} else if tickCount%rejoinQueryTicks == 0 {
			r.notifyWitnesses()
		}
	case current != nil && (r.isSuspensionObsolete(current) || r.needsOtherZoneWitness(current)):
		r.suspensionPhase = suspensionReleasing
		r.notifyWitnesses()
	case current == nil || r.suspensionPhase == suspensionInherited:
		r.suspendSilentVoters()
	case r.suspensionPhase == suspensionAnnounced && tickCount%electionTicks == 0: // A witness can have restarted.
		r.notifyWitnesses()
	}
}

// needsOtherZoneWitness reports whether the witness of addZoneWitness has failed, or is missing although a node could be
// it. A change needs a release: an added witness could otherwise end a suspension that the earlier ones still confirm.
func (r *replica) needsOtherZoneWitness(current *suspension) bool {
	h := r.host
	if r.suspensionPhase != suspensionAnnounced || time.Since(h.witness.startTime) <= voterSilenceTimeout {
		return false
	}
	if len(current.Witnesses) > suspendedVoterCount {
		return h.isPeerSilent(current.Witnesses[suspendedVoterCount].ID)
	}
	return h.tickCount%electionTicks == 0 && len(h.addZoneWitness(slices.Clip(current.Witnesses))) > suspendedVoterCount
}

// isSuspensionObsolete reports whether a suspended voter is back, or one of the four voters has left the group.
func (r *replica) isSuspensionObsolete(current *suspension) bool {
	voters := r.store.getLatestMembership().listPeers(false)
	return !containsAllNodes(voters, slices.Concat(current.Voters, current.Witnesses[:suspendedVoterCount])) ||
		slices.ContainsFunc(current.Voters, func(peer model.Peer) bool { return !r.host.isPeerSilent(peer.ID) })
}

// suspendSilentVoters starts a suspension, or renews an inherited one.
func (r *replica) suspendSilentVoters() {
	h, state := r.host, &r.store.state
	silent, witnesses := r.partitionVoters()
	if state.Suspension != nil {
		silent, witnesses = state.Suspension.Voters, state.Suspension.Witnesses
	} else if time.Since(h.pauses.resumeTime) < voterSilenceTimeout {
		return
	}
	if r.rejoin.reports != nil {
		return
	}
	if state.Suspension == nil {
		if len(silent) != suspendedVoterCount || len(witnesses) != suspendedVoterCount {
			r.silenceStartTime = time.Time{}
			return
		}
		if !r.verifyWitnesses(witnesses) {
			return
		}
		witnesses, r.silenceStartTime = h.addZoneWitness(witnesses), time.Time{}
	}
	if r.processReady(); r.isStopped { // The effects of the messages so far must precede the suspension in the log.
		return
	}
	created := &suspension{
		ID:     suspensionID{BootNumber: h.witness.getStamp().BootNumber, Position: h.appendedPosition},
		Voters: silent, Witnesses: witnesses,
	}
	state.Suspension, r.suspensionPhase = created, suspensionSaving
	r.store.saveState()
	h.runWhenDurable(func() {
		if state.Suspension == created && r.suspensionPhase == suspensionSaving {
			r.suspensionPhase = suspensionAnnounced
			r.notifyWitnesses()
		}
	})
}

// verifyWitnesses reports whether witnesses have answered since the other voters became silent. Otherwise they can be cut
// off too, and could not release a suspension. The first call polls them.
func (r *replica) verifyWitnesses(witnesses []model.Peer) bool {
	h := r.host
	if r.silenceStartTime.IsZero() {
		r.silenceStartTime = time.Now()
		for _, peer := range witnesses {
			h.goroutines.Go(func() { h.pollPeer(h.ctx, h.resolvePeer(peer)) })
		}
	}
	return !slices.ContainsFunc(witnesses, func(peer model.Peer) bool {
		return !h.GetOutgoingPollTime(peer.ID).After(r.silenceStartTime)
	})
}

// addZoneWitness adds a responding node of this node's zone unless witnesses has one. It can release the suspension if
// the zone of the other witnesses fails as that of the suspended voters returns.
func (h *Host) addZoneWitness(witnesses []model.Peer) []model.Peer {
	if h.options.ListZoneNodes == nil {
		return witnesses
	}
	zoneNodes := slices.DeleteFunc(h.options.ListZoneNodes(), func(peer model.Peer) bool { return h.isPeerSilent(peer.ID) })
	if slices.ContainsFunc(zoneNodes, func(peer model.Peer) bool { return containsNode(witnesses, peer.ID) }) {
		return witnesses
	}
	return append(witnesses, zoneNodes[:min(len(zoneNodes), 1)]...)
}

// notifyWitnesses announces or releases the suspension. tickSuspension repeats it.
func (r *replica) notifyWitnesses() {
	h, current := r.host, r.store.state.Suspension
	request := suspendRequest{
		From: h.options.Transport.Self(), Stamp: h.witness.getStamp(), Group: r.group.id, ID: current.ID,
		IsReleased: r.suspensionPhase == suspensionReleasing,
	}
	for _, peer := range current.Witnesses {
		h.goroutines.Go(func() {
			_, err := rpc.Invoke[suspendRequest, struct{}](
				h.ctx, h.options.Transport, h.resolvePeer(peer), rpc.Control, methodSuspend, request)
			if err == nil && request.IsReleased {
				h.inbox.post(func() { r.endSuspension(current) })
			}
		})
	}
}

func (r *replica) endSuspension(released *suspension) {
	if !r.isStopped && r.store.state.Suspension == released {
		r.store.state.Suspension = nil
		r.store.saveState()
	}
}

// handleSuspend also records request.Stamp, so this node rejects any disk of the caller that predates the suspension.
func (h *Host) handleSuspend(ctx context.Context, request suspendRequest) (struct{}, error) {
	if err := h.verifyPeer(ctx, request.From, request.Stamp); err != nil {
		return struct{}{}, err
	}
	return callOnLoop(ctx, h, func() struct{} {
		key := replicaKey{node: request.From.ID, group: request.Group}
		heldID := h.witnessedSuspensions[key].ID
		order := cmp.Or(cmp.Compare(request.ID.BootNumber, heldID.BootNumber),
			cmp.Compare(request.ID.Position, heldID.Position))
		if order > 0 || (order == 0 && request.IsReleased) { // Calls can overtake each other.
			h.witnessedSuspensions[key] = request
		}
		return struct{}{}
	})
}

// getHeldSuspension returns the unreleased suspension of a peer's replica, or zero.
func (h *Host) getHeldSuspension(key replicaKey) suspensionID {
	if request := h.witnessedSuspensions[key]; !request.IsReleased {
		return request.ID
	}
	return suspensionID{}
}

// confirmSuspension sets rejoin.suspendedVoters if all witnesses have reported the suspension on disk.
func (r *replica) confirmSuspension() {
	current := r.store.state.Suspension
	if current != nil && !slices.ContainsFunc(current.Witnesses, func(peer model.Peer) bool {
		return r.rejoin.reports[peer.ID].HeldSuspension != current.ID
	}) {
		r.rejoin.suspendedVoters = current.Voters
	}
}
