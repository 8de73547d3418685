package catalog

import (
	"slices"

	"github.com/epochstore/epochstore/internal/model"
)

// A logged flush is a flushed part with Part.IsInLog. It has two files instead of three, because the replicas of its
// shard keep its entries, of which three have the payloads. If both files fail, the shard's leader writes the part again.

// maxRetainingDiskLoad is the used fraction of a disk up to which its log can grow by the flushes of one merge.
const maxRetainingDiskLoad = 0.75

// CanRetainLog reports whether the next flush of a shard can be a logged one.
func (s *State) CanRetainLog(id model.ShardID) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.ClusterVersion < model.Version070 || int(id) >= len(s.shards) {
		return false
	}
	shard := s.shards[id]
	return min(len(shard.Voters), len(shard.DesiredNodes)) >= MaxVoterCount &&
		!slices.ContainsFunc(shard.Voters, func(voter model.NodeID) bool {
			node := s.nodes[voter]
			return node == nil || float64(node.Disk.UsedBytes) > maxRetainingDiskLoad*float64(node.Disk.CapacityBytes)
		})
}

// ListLoggedFlushes returns those of a shard, in log order.
func (s *State) ListLoggedFlushes(shard model.ShardID) []*Part {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.DeleteFunc(slices.Clone(s.parts.flushed[shard]), func(part *Part) bool { return !part.IsInLog })
}

// GetReleasedIndex returns the index through which the replicas of a shard can discard their logs. It never decreases.
func (s *State) GetReleasedIndex(shard model.ShardID) uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, part := range s.parts.flushed[shard] {
		if part.IsInLog {
			return part.Log.After
		}
	}
	if int(shard) >= len(s.shards) {
		return 0
	}
	return s.shards[shard].FlushedIndex
}

// keepsLog reports whether part is a logged flush whose entries r leaves in the log.
func (r *RecoverCommand) keepsLog(part *Part) bool {
	return part.IsInLog && r.CompactedIndexes[part.Log.Shard] <= part.Log.After &&
		!slices.ContainsFunc(r.Shards, func(shard ShardRecovery) bool {
			return shard.Shard == part.Log.Shard && shard.LastIndex == 0
		})
}

// releaseLostLogs clears Part.IsInLog where command can have given up the entries.
func (c *contents) releaseLostLogs(command *RecoverCommand) {
	for _, part := range selectParts(c.parts.byID, func(part *Part) bool {
		return part.IsInLog && !command.keepsLog(part)
	}) {
		updatedPart := *part
		updatedPart.IsInLog = false
		c.parts.replace(&updatedPart)
	}
}

// replaceFlush gives the rows of a logged flush another file. The part gets a new ID, because caches identify the bytes
// of a file by it.
func (c *contents) replaceFlush(command *FlushCommand) error {
	previous, output := c.parts.get(command.Replaces), command.Part
	if previous == nil || !previous.IsInLog || previous.Log != command.Log {
		return model.Errorf(model.CodeConflict, "part=%d is no logged flush of log=%+v", command.Replaces, command.Log)
	}
	if previousCount, count := countRows(*previous), countRows(*output); count != previousCount {
		return model.Errorf(model.CodeInvalidArgument, "the replacement of part=%d has row_count=%d, expected %d",
			previous.ID, count, previousCount)
	}
	if err := c.validateOutputs(*output); err != nil {
		return err
	}
	c.deletePart(previous)
	part := *previous
	part.ID, part.CreatedAt, part.IsInLog, part.Locations = c.NextPartID, c.LeaseTime, false, output.Locations
	part.SizeBytes, part.TailBytes, part.Checksum = output.SizeBytes, output.TailBytes, output.Checksum
	c.NextPartID++
	for _, location := range part.Locations {
		delete(c.reservations, location.Copy)
	}
	c.insertPart(&part)
	return nil
}

// hasUnreachableMergeInput reports whether plan reads a merged part of which no node that is up has a file. The log has
// not kept the entries of such a flush.
func (c *contents) hasUnreachableMergeInput(plan *Plan) bool {
	return slices.ContainsFunc(plan.Parts, func(planned PlannedPart) bool {
		return planned.IsMerged && !slices.ContainsFunc(planned.Locations, func(location Location) bool {
			node := c.nodes[location.Node]
			return location.IsObject() || node != nil && node.Up
		})
	})
}
