package consensus

import (
	"slices"

	"github.com/epochstore/epochstore/internal/wire"
)

// A disk that was rolled back goes unnoticed if every peer that has seen its later state is down or rolled back too. A
// stamp that is stored outside the nodes is one more witness. The node keeps a disk that lacks it, because all disks
// can have been restored together. Its replicas instead tell the other voters that they can have forgotten entries,
// until they have rejoined.

// EncodeOutsideStamp returns the value for Options.FetchOutsideStamp of later boots. It is nil before this boot is
// durable, and while IsRolledBack, because the stored one is the evidence of that.
func (h *Host) EncodeOutsideStamp() []byte {
	current := h.witness.getStamp()
	if current.Position == 0 || h.IsRolledBack() {
		return nil
	}
	return wire.Marshal(current)
}

// IsRolledBack reports whether the disk lacks the outside stamp, and some replica has not rejoined since.
func (h *Host) IsRolledBack() bool { return h.isRolledBack.Load() }

// checkOutsideStamp fetches no stamp if the volatileStamp covers all replicas.
func (h *Host) checkOutsideStamp() {
	hasUnprovenStore := false
	for _, store := range h.stores {
		hasUnprovenStore = hasUnprovenStore ||
			!store.state.IsRemoved && store.state.RejoinedBoot < h.volatileStamp.record.FirstIntactBoot
	}
	if !hasUnprovenStore || h.options.FetchOutsideStamp == nil {
		return
	}
	var saved stamp
	if data := h.options.FetchOutsideStamp(); len(data) > 0 && wire.Unmarshal(data, &saved) == nil &&
		!h.witness.containsStamp(saved) {
		h.isRolledBack.Store(true)
		h.options.Logger.Warn("the data directory is an old copy, so its replicas wait for more voters",
			"missing_boot_number", saved.BootNumber, "missing_position", saved.Position)
	}
}

// mayHaveForgotten reports whether the replica of a group, which need not exist, is on a disk that is known to be old.
func (h *Host) mayHaveForgotten(id GroupID) bool {
	r := h.replicas[id]
	return h.IsRolledBack() && (r == nil || r.rejoin.reports != nil)
}

// clearRollbackIfRejoined must run on the loop.
func (h *Host) clearRollbackIfRejoined() {
	for id := range h.replicas {
		if h.mayHaveForgotten(id) {
			return
		}
	}
	h.isRolledBack.Store(false)
}

// hasLostQuorum reports whether the lost disks and those that are known to be old include a quorum. An entry can then
// be on no remaining disk, so only a recovery, which states that gap, may continue the group.
func (r *replica) hasLostQuorum() bool {
	self := r.host.options.Transport.Self().ID
	return r.rejoin.reports != nil && slices.ContainsFunc(r.listPossibleMemberships(), func(possible membership) bool {
		voters, lostCount, oldCount := possible.listPeers(false), 0, 0
		for _, voter := range voters {
			switch peerReport := r.rejoin.reports[voter.ID]; {
			case peerReport.isOfLostDisk:
				lostCount++
			case peerReport.IsRolledBack || voter.ID == self && r.host.IsRolledBack():
				oldCount++
			}
		}
		return HasLostQuorum(len(voters), lostCount, oldCount)
	})
}

// HasLostQuorum reports whether lostCount lost disks, and oldCount that are known to be old, can have been all that had
// an entry. Without a lost one, the disks can be copies of a cluster that was stopped.
func HasLostQuorum(voterCount, lostCount, oldCount int) bool {
	return lostCount > 0 && oldCount > 0 && lostCount+oldCount > voterCount/2
}
