package consensus

import (
	"sync"
	"time"
)

const commitCycleDelay = time.Millisecond

// commitCycle gives Raft the proposals of all groups together, so that they share one fsync, and one envelope and one
// fsync per follower.
type commitCycle struct {
	mutex  sync.Mutex
	groups []*Group // Those with queued proposals.
}

func (h *Host) scheduleProposals(group *Group) {
	h.cycle.mutex.Lock()
	defer h.cycle.mutex.Unlock()
	if h.cycle.groups = append(h.cycle.groups, group); len(h.cycle.groups) == 1 {
		time.AfterFunc(commitCycleDelay, h.runCommitCycle)
	}
}

func (h *Host) runCommitCycle() {
	h.cycle.mutex.Lock()
	groups := h.cycle.groups
	h.cycle.groups = nil
	h.cycle.mutex.Unlock()
	h.inbox.postLazily(func() {
		for _, group := range groups {
			group.replica.stepProposals()
		}
	})
	h.advanceLoop()
}
