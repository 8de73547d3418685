package consensus

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
)

// Every node polls every other, so that it has their stamps.
const (
	methodPoll   = "consensus.poll"
	pollInterval = time.Second
	// pollRetryInterval applies after a failed poll, and to the discovery of new peers.
	pollRetryInterval = 200 * time.Millisecond
)

type pollRequest struct {
	From  model.Peer `cbor:"1,keyasint"`
	Stamp stamp      `cbor:"2,keyasint"`
}

type pollResponse struct {
	Stamp stamp `cbor:"1,keyasint"`
	// FirstWitnessedBoot is the number of the caller's oldest boot that the responding process has had contact with.
	FirstWitnessedBoot uint64 `cbor:"6,keyasint,omitempty"`
	IsCallerFenced     bool   `cbor:"7,keyasint,omitempty"` // See ErrFenced.
	// Delay is the longer of the time in the handler and Options.GetRecentStall.
	Delay time.Duration `cbor:"8,keyasint,omitempty"`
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

// runPollers keeps one poller running for each peer.
func (h *Host) runPollers() {
	pollers := map[model.NodeID]context.CancelFunc{}
	for admission.Sleep(h.ctx, pollRetryInterval) == nil {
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
				h.pollTimes.Delete(id)
			}
		}
	}
}

// pollPeer returns the delay before the next poll.
func (h *Host) pollPeer(ctx context.Context, peer model.Peer) time.Duration {
	request := pollRequest{From: h.options.Transport.Self(), Stamp: h.witness.getStamp()}
	startTime := time.Now()
	response, err := rpc.Invoke[pollRequest, pollResponse](
		ctx, h.options.Transport, peer, rpc.Control, methodPoll, request)
	if err == nil && h.options.OnPoll != nil {
		h.options.OnPoll(peer.ID, time.Since(startTime), response.Delay)
	}
	h.forgetTimingIfGone(peer.ID, err)
	if response.IsCallerFenced {
		h.fail(ErrFenced)
	}
	if err != nil || response.Stamp.Position == 0 || h.verifyPeer(ctx, peer, response.Stamp) != nil {
		return pollRetryInterval
	}
	h.pollTimes.Store(peer.ID, time.Now())
	if response.FirstWitnessedBoot != 0 {
		h.inbox.postLazily(func() { h.firstWitnessedBoot = min(h.firstWitnessedBoot, response.FirstWitnessedBoot) })
	}
	return pollInterval
}

func (h *Host) handlePoll(ctx context.Context, request pollRequest) (pollResponse, error) {
	if h.options.IsNodeFenced != nil && h.options.IsNodeFenced(request.From.ID) {
		return pollResponse{IsCallerFenced: true}, nil
	}
	startTime := time.Now()
	h.polledAt.Store(&startTime)
	if err := h.verifyPeer(ctx, request.From, request.Stamp); err != nil {
		return pollResponse{}, err
	}
	response := pollResponse{Stamp: h.witness.getStamp(), FirstWitnessedBoot: h.witness.getFirstBoot(request.From.ID)}
	if h.options.GetRecentStall != nil {
		response.Delay = max(time.Since(startTime), h.options.GetRecentStall())
	}
	return response, nil
}

// GetIncomingPollTime returns when a peer last reached this node at its advertised address, or the zero time.
func (h *Host) GetIncomingPollTime() time.Time {
	if polledAt := h.polledAt.Load(); polledAt != nil {
		return *polledAt
	}
	return time.Time{}
}

// IsBootAccepted reports whether a peer has answered a poll, which it does only after it has verified this boot.
func (h *Host) IsBootAccepted() bool {
	for range h.pollTimes.Range {
		return true
	}
	return false
}

// GetOutgoingPollTime returns when this node last reached a peer, or the zero time.
func (h *Host) GetOutgoingPollTime(id model.NodeID) time.Time {
	value, _ := h.pollTimes.Load(id)
	answeredAt, _ := value.(time.Time)
	return answeredAt
}
