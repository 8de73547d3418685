package consensus

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// Without an outside stamp, a rebooted replica cannot tell its disk from an old copy. If it and the lost voters are a
// quorum, the group continues without the entries that only they can have had. The host keeps the time of those until
// its caller has stated the gap.

// GetUnverifiedTimes returns the wall times at which the groups can have committed entries that they now lack.
func (h *Host) GetUnverifiedTimes() model.TimeRange {
	h.witness.mutex.Lock()
	defer h.witness.mutex.Unlock()
	return h.witness.unverifiedTimes
}

// ClearUnverifiedTimes forgets statedTimes, a result of GetUnverifiedTimes, unless that has grown since.
func (h *Host) ClearUnverifiedTimes(ctx context.Context, statedTimes model.TimeRange) error {
	return h.callDurably(ctx, func() {
		if h.GetUnverifiedTimes() == statedTimes {
			h.saveUnverifiedTimes(model.TimeRange{})
		}
	})
}

func (h *Host) saveUnverifiedTimes(times model.TimeRange) {
	h.witness.mutex.Lock()
	h.witness.unverifiedTimes = times
	h.witness.mutex.Unlock()
	h.saveHostRecord()
}

// advanceRejoinedTime must precede each host record.
func (h *Host) advanceRejoinedTime() {
	bootNumber := h.witness.getStamp().BootNumber
	for _, store := range h.stores {
		if !store.state.IsRemoved && store.state.RejoinedBoot != bootNumber {
			return
		}
	}
	h.witness.rejoinedTime = time.Now().UnixNano()
}

// recordUnverifiedLoss must precede any vote that relies on the reports.
func (r *replica) recordUnverifiedLoss() {
	h := r.host
	isVerified := h.options.FetchOutsideStamp != nil || r.store.state.RejoinedBoot >= h.volatileStamp.record.FirstIntactBoot
	if r.rejoin.reports == nil || isVerified || !r.formsQuorumWithLostVoters() {
		return
	}
	bootTime := h.witness.startTime.UnixNano()
	startTime := cmp.Or(h.witness.rejoinedTime, bootTime)
	previous := h.GetUnverifiedTimes()
	// The clock can have been set back since startTime.
	if times := previous.Union(model.TimeRange{Start: min(startTime, bootTime), End: max(startTime, bootTime) + 1}); times != previous {
		r.logger.Warn("the group continues without a lost voter, and no bucket verifies that this disk is no old copy",
			"start", model.Time(times.Start), "end", model.Time(times.End))
		h.saveUnverifiedTimes(times)
	}
}

func (r *replica) formsQuorumWithLostVoters() bool {
	state, self := &r.rejoin, r.host.options.Transport.Self().ID
	return slices.ContainsFunc(r.listPossibleMemberships(), func(possible membership) bool {
		voters, lostCount := possible.listPeers(false), 0
		for _, voter := range voters {
			if state.reports[voter.ID].isOfLostDisk && !containsNode(state.suspendedVoters, voter.ID) {
				lostCount++
			}
		}
		return containsNode(voters, self) && HasLostQuorum(len(voters), lostCount, 1)
	})
}
