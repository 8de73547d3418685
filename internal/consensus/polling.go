package consensus

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
)

// Every node polls every other, so that it has their stamps and sees their processes end.
const (
	methodPoll   = "consensus.poll"
	pollInterval = time.Second
	// shortPollInterval applies to a peer that has fenced a node, or whose process has ended.
	shortPollInterval = 100 * time.Millisecond
	// A node that names a voter in pollResponse.FencedNodes drops that voter's Raft messages for fenceDuration.
	// It names those that have been silent for silenceThreshold.
	fenceDuration    = 500 * time.Millisecond
	silenceThreshold = 2500 * time.Millisecond
)

type pollRequest struct {
	From         model.Peer `cbor:"1,keyasint"`
	Stamp        stamp      `cbor:"2,keyasint"`
	NeedsReports bool       `cbor:"3,keyasint,omitempty"`
	// FirstIntactBoot requests the evidence about the exit of that boot of the caller, or of a later one.
	FirstIntactBoot uint64 `cbor:"4,keyasint,omitempty"`
}

// pollResponse is zero if the host has not started or has stopped.
type pollResponse struct {
	Stamp       stamp              `cbor:"1,keyasint"`
	FencedNodes []model.NodeID     `cbor:"2,keyasint,omitempty"`
	HasReports  bool               `cbor:"3,keyasint,omitempty"`
	Reports     map[GroupID]report `cbor:"4,keyasint,omitempty"`
	Evidence    exitEvidence       `cbor:"5,keyasint,omitempty"` // About the caller, if it was requested.
}

// listVoters returns the other voters of the local replicas.
func (h *Host) listVoters() map[model.NodeID]model.Peer {
	voters := map[model.NodeID]model.Peer{}
	for _, group := range h.ListGroups() {
		for _, voter := range group.Status().Voters {
			voters[voter.ID] = voter
		}
	}
	delete(voters, h.options.Transport.Self().ID)
	return voters
}

func (h *Host) isRejoining() bool {
	return slices.ContainsFunc(h.ListGroups(), func(group *Group) bool { return group.Status().IsRejoining })
}

// runPollers keeps one poller running for each peer.
func (h *Host) runPollers() {
	pollers := map[model.NodeID]context.CancelFunc{}
	for admission.Sleep(h.ctx, 2*shortPollInterval) == nil {
		peers := h.listVoters()
		if h.options.ListNodes != nil {
			for _, peer := range h.options.ListNodes() {
				peers[peer.ID] = peer
			}
		}
		for id, peer := range peers {
			if pollers[id] == nil && id != h.options.Transport.Self().ID {
				ctx, stop := context.WithCancel(h.ctx)
				pollers[id] = stop
				h.goroutines.Go(func() {
					for delay := time.Duration(0); admission.Sleep(ctx, delay) == nil; {
						delay = h.pollPeer(ctx, h.resolvePeer(peer))
					}
				})
			}
		}
		for id, stop := range pollers {
			if _, exists := peers[id]; !exists {
				stop()
				delete(pollers, id)
				h.evidence.deleteObservation(id)
			}
		}
	}
}

// pollPeer returns the delay before the next poll.
func (h *Host) pollPeer(ctx context.Context, peer model.Peer) time.Duration {
	polledAt := time.Now()
	request := pollRequest{
		From: h.options.Transport.Self(), Stamp: h.witness.getStamp(), NeedsReports: h.evidence.needsReportsOf(peer.ID),
	}
	if h.isRejoining() {
		request.FirstIntactBoot = h.volatileStamp.record.FirstIntactBoot
	}
	response, err := rpc.Invoke[pollRequest, pollResponse](
		ctx, h.options.Transport, peer, rpc.Control, methodPoll, request)
	switch {
	case errors.Is(err, rpc.ErrClosedByPeer), err == nil && response.Stamp.Position == 0:
		if h.evidence.recordExit(peer.ID) {
			return shortPollInterval
		}
	case err == nil && h.verifyPeer(ctx, peer, response.Stamp) == nil:
		h.evidence.recordAnswer(peer.ID, polledAt, &response)
		h.evidence.addReceived(response.Evidence)
		if len(response.FencedNodes) > 0 {
			return shortPollInterval
		}
	default:
		return pollInterval / 4 // A starting peer has no handler yet.
	}
	return pollInterval
}

func (h *Host) handlePoll(ctx context.Context, request pollRequest) (pollResponse, error) {
	if !h.isStarted.Load() || h.ctx.Err() != nil {
		return pollResponse{}, nil
	}
	if err := h.verifyPeer(ctx, request.From, request.Stamp); err != nil {
		return pollResponse{}, err
	}
	response := pollResponse{HasReports: request.NeedsReports}
	if !h.isRejoining() { // Until then, the stamp may lack what an earlier boot did.
		response.FencedNodes = h.witness.fenceSilentNodes(maps.Keys(h.listVoters()))
	}
	evidence, exitedBoot := h.evidence.recordBoot(request.From.ID, request.Stamp)
	if request.FirstIntactBoot != 0 && request.FirstIntactBoot <= exitedBoot {
		response.Evidence = evidence
	}
	var err error
	if request.NeedsReports {
		response.Reports, err = callOnLoop(ctx, h, h.createReports)
	}
	if len(response.FencedNodes) > 0 && err == nil {
		err = h.waitForPendingWrites(ctx)
	}
	response.Stamp = h.witness.getStamp()
	return response, err
}

func (h *Host) createReports() map[GroupID]report {
	reports := map[GroupID]report{}
	for group := range h.stores {
		reports[group] = h.createReport(group)
	}
	return reports
}

// waitForPendingWrites returns once the stamp includes the effects of the messages that were admitted before the call.
func (h *Host) waitForPendingWrites(ctx context.Context) error {
	done := make(chan struct{})
	h.inbox.post(func() {
		if h.processDirtyReplicas(); len(h.pendingWrites) == 0 {
			close(done)
		} else {
			h.runWhenDurable(func() { close(done) })
		}
	})
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-h.ctx.Done():
		return context.Cause(h.ctx)
	}
}
