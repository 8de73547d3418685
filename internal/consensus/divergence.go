package consensus

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/rpc"
)

const (
	methodCompare = "consensus.compare"
	// maxRememberedTerms limits snapshotMetadata.TermStarts. An entry of an older term cannot be compared.
	maxRememberedTerms = 32
)

// listTermStarts returns the first known entry of each of the last terms up to throughIndex, in ascending order.
func (s *logStore) listTermStarts(throughIndex uint64) []entryID {
	snapshot := s.state.Snapshot
	starts := slices.Clone(snapshot.TermStarts)
	if len(starts) == 0 {
		starts = []entryID{{Term: snapshot.Term, Index: snapshot.Index}}
	}
	for index := s.firstIndex; index <= throughIndex; index++ {
		if term := s.slots[index-s.firstIndex].term; term != starts[len(starts)-1].Term {
			starts = append(starts, entryID{Term: term, Index: index})
		}
	}
	return starts[max(0, len(starts)-maxRememberedTerms):]
}

// excludesEntry reports whether the committed entries, compacted or not, prove that the group's log lacks entry.
func (s *logStore) excludesEntry(entry entryID) bool {
	for _, start := range slices.Backward(s.listTermStarts(s.state.Commit)) {
		if start.Index <= entry.Index {
			return start.Term > entry.Term || (start.Term < entry.Term && entry.Index <= s.state.Commit)
		}
	}
	return false
}

// handleCompare returns the groups whose local replica excludes the caller's entry.
func (h *Host) handleCompare(ctx context.Context, entries map[GroupID]entryID) ([]GroupID, error) {
	return callOnLoop(ctx, h, func() (groups []GroupID) {
		for id, entry := range entries {
			if r := h.replicas[id]; r != nil && r.store.excludesEntry(entry) {
				groups = append(groups, id)
			}
		}
		return groups
	})
}

// CheckDivergence returns ErrDiverged if a reachable node of Options.ListNodes proves that a group has lost an entry
// that this node has committed. A node that is no longer a member gets no appends that would show it.
func (h *Host) CheckDivergence(ctx context.Context) error {
	committedEntries, err := callOnLoop(ctx, h, func() map[GroupID]entryID {
		entries := map[GroupID]entryID{}
		for id, r := range h.replicas {
			term, _ := r.store.Term(r.store.state.Commit) // The commit index is always in range.
			entries[id] = entryID{Term: term, Index: r.store.state.Commit}
		}
		return entries
	})
	if err != nil || h.options.ListNodes == nil {
		return err
	}
	var calls errgroup.Group
	for _, peer := range h.options.ListNodes() {
		calls.Go(func() error {
			groups, _ := rpc.Invoke[map[GroupID]entryID, []GroupID]( // An unreachable peer proves nothing.
				ctx, h.options.Transport, h.resolvePeer(peer), rpc.Control, methodCompare, committedEntries)
			if len(groups) == 0 {
				return nil
			}
			return fmt.Errorf("group=%d has commit_index=%d: %w",
				groups[0], committedEntries[groups[0]].Index, ErrDiverged)
		})
	}
	return calls.Wait()
}
