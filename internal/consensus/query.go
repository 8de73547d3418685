package consensus

import (
	"context"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
)

// methodQuery returns the report that a rejoin needs.
const methodQuery = "consensus.query"

type queryRequest struct {
	From  model.Peer
	Stamp stamp
	Group GroupID
	// MinTerm is a term that the replica must have reached durably before it reports. See fenceMissingVoters.
	MinTerm uint64 `cbor:",omitempty"`
}

// report is the state of a replica. It is zero if the node never had a replica of the group.
type report struct {
	Term             uint64
	LastEntry        entryID
	Membership       membership // Committed.
	LatestMembership membership
	// IsCallerLost means that the group may have continued without entries that only the caller has.
	IsCallerLost bool `cbor:",omitempty"`
	// HeldSuspension is the suspension of the caller's replica that the node witnesses, or zero.
	HeldSuspension suspensionID `cbor:",omitzero"`
	// IsRolledBack means that the replica is known to have forgotten a part of its past. See Host.IsRolledBack.
	IsRolledBack bool `cbor:",omitempty"`
	IsUnverified bool `cbor:",omitempty"` // IsRolledBack can still become true. See Host.IsUnverified.

	isOfLostDisk bool // The report is empty for that reason.
}

func (r *replica) sendQueries() {
	h, minTerm := r.host, r.rejoin.fenceTerm
	peers := r.listOtherVoters()
	if current := r.store.state.Suspension; current != nil && r.rejoin.isWaiting {
		peers = append(peers, current.Witnesses...)
	}
	for _, peer := range peers {
		if r.rejoin.isQueryInFlight[peer.ID] {
			continue
		}
		r.rejoin.isQueryInFlight[peer.ID] = true
		h.goroutines.Go(func() {
			peerReport, err := h.fetchReport(peer, r.group.id, minTerm)
			h.inbox.post(func() {
				if minTerm == r.rejoin.fenceTerm {
					r.receiveReport(peer.ID, peerReport, err)
				} else {
					delete(r.rejoin.isQueryInFlight, peer.ID)
				}
			})
		})
	}
}

// fetchReport returns the report of peer, or an empty one if its disk is lost.
func (h *Host) fetchReport(peer model.Peer, group GroupID, minTerm uint64) (report, error) {
	request := queryRequest{From: h.options.Transport.Self(), Stamp: h.witness.getStamp(), Group: group, MinTerm: minTerm}
	peerReport, err := rpc.Invoke[queryRequest, report](
		h.ctx, h.options.Transport, h.resolvePeer(peer), rpc.Control, methodQuery, request)
	if err == nil {
		return peerReport, nil
	}
	h.forgetTimingIfGone(peer.ID, err)
	if h.isNodeLost(peer.ID) {
		return report{isOfLostDisk: true}, nil
	}
	return report{}, err
}

func (h *Host) handleQuery(ctx context.Context, request queryRequest) (report, error) {
	if err := h.verifyPeer(ctx, request.From, request.Stamp); err != nil {
		return report{}, err
	}
	if err := h.persistPeerBoot(ctx, request.From.ID, request.Stamp); err != nil {
		return report{}, err
	}
	if request.MinTerm != 0 {
		if err := h.callDurably(ctx, func() { h.raiseTerm(request.Group, request.MinTerm) }); err != nil {
			return report{}, err
		}
	}
	return callOnLoop(ctx, h, func() report {
		// The caller may have just started, and can now respond to methodQuery too.
		replica := h.replicas[request.Group]
		if replica != nil && replica.rejoin.mayBeAhead(request.From.ID, maxEntryID) {
			replica.advanceRejoin()
		}
		localReport := h.createReport(request.Group)
		localReport.IsUnverified = h.awaitsVerification(request.Group)
		localReport.IsRolledBack = h.mayHaveForgotten(request.Group)
		localReport.IsCallerLost = h.isNodeLost(request.From.ID)
		localReport.HeldSuspension = h.getHeldSuspension(replicaKey{node: request.From.ID, group: request.Group})
		return localReport
	})
}

// raiseTerm ends the current term of a local replica if it is below minTerm. A leader campaigns again at once.
func (h *Host) raiseTerm(group GroupID, minTerm uint64) {
	const campaignDelayTicks = 2
	r := h.replicas[group]
	if r == nil {
		return
	}
	if status := r.node.BasicStatus(); status.GetTerm() < minTerm {
		if r.leaderTerm != 0 {
			r.timer.earlyCampaignTick = r.timer.tickCount + campaignDelayTicks
		}
		r.stepSyntheticHeartbeat(minTerm, 0)
	}
	r.processReady()
}

func (h *Host) createReport(group GroupID) report {
	if replica := h.replicas[group]; replica != nil {
		replica.processReady()
	}
	store := h.stores[group]
	if store == nil {
		return report{}
	}
	return report{
		Term: store.state.Term, LastEntry: store.getLastEntryID(),
		Membership: store.getMembership(store.state.Commit), LatestMembership: store.getLatestMembership(),
	}
}
