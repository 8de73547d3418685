package consensus

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// maxPrefetchCount exceeds the number of followers of a group.
const maxPrefetchCount = 8

// prefetch is up to maxInflightBytes of applied entries, which a leader reads off the loop for a follower that lags by
// more than one append. On the loop, those reads would delay the commits of all groups. Raft asks again with each
// proposal, acknowledgement and heartbeat. Only the loop uses the fields.
type prefetch struct {
	firstIndex uint64
	entries    []*pb.Entry // Nil until the read has ended.
}

// takePrefetchedEntries returns a prefix of the entries from firstIndex to endIndex, which is empty while they are being
// read. isPrefetched is false if the caller must read them itself.
func (s *logStore) takePrefetchedEntries(firstIndex, endIndex uint64) (entries []*pb.Entry, isPrefetched bool) {
	position := slices.IndexFunc(s.prefetches, func(p *prefetch) bool { return p.firstIndex == firstIndex })
	if position < 0 {
		return nil, s.startPrefetch(firstIndex)
	}
	p := s.prefetches[position]
	if p.entries == nil {
		return nil, true
	}
	count := min(endIndex-firstIndex, uint64(len(p.entries)))
	entries, p.entries, p.firstIndex = slices.Clip(p.entries[:count]), p.entries[count:], firstIndex+count
	if len(p.entries) == 0 {
		s.removePrefetch(p)
	}
	return entries, true
}

// startPrefetch returns false unless the applied entries from firstIndex on exceed one append. Raft reads an applied entry
// only for a follower, and needs any other at once.
func (s *logStore) startPrefetch(firstIndex uint64) bool {
	if firstIndex > s.evictedIndex {
		return false
	}
	h := s.host
	appliedEndIndex := h.replicas[s.group].node.BasicStatus().Applied + 1
	if s.limitEndIndex(firstIndex, appliedEndIndex, maxMessageBytes) >= appliedEndIndex {
		return false
	}
	p, endIndex := &prefetch{firstIndex: firstIndex}, s.limitEndIndex(firstIndex, appliedEndIndex, maxInflightBytes)
	if len(s.prefetches) == maxPrefetchCount {
		s.removePrefetch(s.prefetches[0])
	}
	s.prefetches = append(s.prefetches, p)
	h.startTask(func() {
		// After a compaction, Raft sends a snapshot. After an I/O error, the host has stopped.
		entries, err := s.readConsecutiveEntries(firstIndex, endIndex)
		h.inbox.post(func() {
			if isCorruption(err) {
				s.startRepair(firstIndex + uint64(len(entries)))
			}
			if p.entries = entries; len(entries) == 0 {
				s.removePrefetch(p)
			}
		})
	})
	return true
}

func (s *logStore) removePrefetch(removed *prefetch) {
	s.prefetches = slices.DeleteFunc(s.prefetches, func(p *prefetch) bool { return p == removed })
}
