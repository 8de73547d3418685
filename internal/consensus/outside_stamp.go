package consensus

import (
	"context"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/wire"
)

// A disk that was rolled back goes unnoticed if every peer that has seen its later state is down or rolled back too. A
// stamp that is stored outside the nodes is one more witness. The node keeps a disk that lacks it, because all disks
// can have been restored together. Its replicas instead tell the other voters that they can have forgotten entries,
// until they have rejoined. A disk whose stamp cannot be read yet counts as old only beside a lost one, so that a
// reboot alone never waits for that storage.

const (
	// firstFetchTimeout bounds the delay that an outage of the storage adds to Open.
	firstFetchTimeout = 2 * time.Second
	// refetchTicks is the retry interval of a fetch that has failed, or whose result can be stale.
	refetchTicks = 2 * electionTicks
)

// EncodeOutsideStamp returns the value for Options.FetchOutsideStamp of later boots. It is nil before this boot is
// durable, and while IsRolledBack or IsUnverified, because the stored one can be the only evidence of a rollback.
func (h *Host) EncodeOutsideStamp() []byte {
	current := h.witness.getStamp()
	if current.Position == 0 || h.IsUnverified() || h.IsRolledBack() {
		return nil
	}
	return wire.Marshal(current)
}

// IsRolledBack reports whether the disk lacks the outside stamp, and some replica has not rejoined since.
func (h *Host) IsRolledBack() bool { return h.isRolledBack.Load() }

// HasFoundRollback reports whether IsRolledBack has been true during this boot.
func (h *Host) HasFoundRollback() bool { return h.hasFoundRollback.Load() }

// IsUnverified reports whether the last outside stamp of the earlier boots is still unknown, and some replica has not
// rejoined. If a rollback ends that state, IsRolledBack is true first.
func (h *Host) IsUnverified() bool { return h.isUnverified.Load() }

// startOutsideStampCheck fetches no stamp if the volatileStamp covers all replicas.
func (h *Host) startOutsideStampCheck() {
	hasUnprovenStore := false
	for _, store := range h.stores {
		hasUnprovenStore = hasUnprovenStore ||
			!store.state.IsRemoved && store.state.RejoinedBoot < h.volatileStamp.record.FirstIntactBoot
	}
	if !hasUnprovenStore || h.options.FetchOutsideStamp == nil {
		return
	}
	h.isUnverified.Store(true)
	ctx, cancel := context.WithTimeout(h.ctx, firstFetchTimeout)
	defer cancel()
	isDone, err := h.checkOutsideStamp(ctx)
	if err != nil {
		h.options.Logger.Warn("cannot verify yet that the data directory is current", "error", err)
	}
	h.goroutines.Go(func() {
		for !isDone && admission.Sleep(h.ctx, refetchTicks*h.getTickInterval()) == nil {
			isDone, _ = h.checkOutsideStamp(h.ctx)
		}
	})
}

// checkOutsideStamp is done if the disk lacks the stamp, or if no later stamp of an earlier boot can become visible.
func (h *Host) checkOutsideStamp(ctx context.Context) (isDone bool, _ error) {
	isDone = time.Since(h.witness.startTime) >= h.options.OutsideStampDelay
	data, err := h.options.FetchOutsideStamp(ctx)
	if err != nil {
		return false, err
	}
	var saved stamp
	if len(data) > 0 && wire.Unmarshal(data, &saved) == nil && !h.witness.containsStamp(saved) {
		isDone = true
		h.isRolledBack.Store(true)
		h.hasFoundRollback.Store(true)
		h.options.Logger.Warn("the data directory is an old copy, so its replicas wait for more voters",
			"missing_boot_number", saved.BootNumber, "missing_position", saved.Position)
	}
	if isDone {
		h.isUnverified.Store(false)
	}
	return isDone, nil
}

// mayHaveForgotten reports whether the replica of a group, which need not exist, is on a disk that is known to be old.
func (h *Host) mayHaveForgotten(id GroupID) bool {
	r := h.replicas[id]
	return h.IsRolledBack() && (r == nil || r.rejoin.reports != nil)
}

// awaitsVerification reports whether mayHaveForgotten can still become true.
func (h *Host) awaitsVerification(id GroupID) bool {
	r := h.replicas[id]
	return h.IsUnverified() && (r == nil || r.rejoin.reports != nil && !r.isProvenIntact())
}

// clearRollbackIfRejoined must run on the loop.
func (h *Host) clearRollbackIfRejoined() {
	if !h.IsUnverified() && !h.IsRolledBack() {
		return
	}
	for _, r := range h.replicas {
		if r.rejoin.reports != nil {
			return
		}
	}
	h.isUnverified.Store(false)
	h.isRolledBack.Store(false)
}

// hasLostQuorum reports whether the lost disks and those that are old or unverified include a quorum. An entry can then
// be on no remaining disk, so only their verification or a recovery, which states that gap, may continue the group.
func (r *replica) hasLostQuorum() bool {
	h, id := r.host, r.group.id
	return r.rejoin.reports != nil && slices.ContainsFunc(r.listPossibleMemberships(), func(possible membership) bool {
		voters, lostCount, oldCount := possible.listPeers(false), 0, 0
		for _, voter := range voters {
			switch peerReport := r.rejoin.reports[voter.ID]; {
			case peerReport.isOfLostDisk:
				lostCount++
			case peerReport.IsUnverified || peerReport.IsRolledBack,
				voter.ID == h.options.Transport.Self().ID && (h.awaitsVerification(id) || h.IsRolledBack()):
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
