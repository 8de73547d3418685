package catalog

import (
	"cmp"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
)

// Shards are added by splitting the hash range of each one, the parent, into equal parts. The parent keeps the first, and
// a new shard, its child, gets each other. Rows stay where they are. A child reads the batch index files that its parent
// had flushed by then, and shard.replica.splitShard hands it the streams.

// MaxShardCount limits the shards of a cluster.
const MaxShardCount = 4096

// AddShardsCommand raises the number of shards to a multiple. The next PlaceCommand creates the children.
type AddShardsCommand struct {
	ShardCount int
}

// FinishSplitCommand routes batches to the children of Shard, which have flushed the streams that they got from it.
type FinishSplitCommand struct {
	Shard model.ShardID
	Range model.HashRange // Shard.TargetRange.
	// Index is one from which Shard has neither batches nor streams of its children. It must be flushed.
	Index uint64
}

// Lineage tells where a shard has its hash range from. It is zero for an initial shard.
type Lineage struct {
	Parent      model.ShardID
	ParentRange model.HashRange // Before the split.
	// ParentIndex is the flushed index of Parent at the end of the split, or zero until then.
	ParentIndex uint64
}

// IsPending reports whether s is a child that takes no batches yet.
func (s *Shard) IsPending() bool { return s.isChild() && s.Lineage.ParentIndex == 0 }

func (s *Shard) isChild() bool { return s.Lineage.ParentRange.Count != 0 }

func (s *scalars) getTargetShardCount() int {
	if len(s.AddedShardCounts) == 0 {
		return s.Cluster.ShardCount
	}
	return s.AddedShardCounts[len(s.AddedShardCounts)-1]
}

// GetTargetShardCount returns the number of shards, with those that are about to be created.
func (s *State) GetTargetShardCount() int {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.getTargetShardCount()
}

func (c *contents) isAddingShards() bool {
	return len(c.AddedShardCounts) > 0 &&
		(len(c.shards) < c.getTargetShardCount() || slices.ContainsFunc(c.shards, (*Shard).IsPending))
}

func (c *contents) addShards(command *AddShardsCommand) error {
	switch count, target := len(c.shards), command.ShardCount; {
	case count == 0:
		return model.Errorf(model.CodeConflict, "the cluster has no shards yet; repeat `epochstore admin init` instead")
	case target == c.getTargetShardCount():
		return nil
	case c.isAddingShards():
		return model.Errorf(model.CodeConflict, "the change to shard_count=%d has not finished", c.getTargetShardCount())
	case target < count || target%count != 0 || target > MaxShardCount:
		return model.Errorf(model.CodeInvalidArgument,
			"shard_count=%d must be a multiple of the current %d, and at most %d", target, count, MaxShardCount)
	case c.Backups.UnfinishedImport != nil:
		return model.Errorf(model.CodeConflict, "the restore of the backup with key=%s has not finished",
			c.Backups.UnfinishedImport.Key)
	}
	c.AddedShardCounts = append(slices.Clip(c.AddedShardCounts), command.ShardCount)
	return nil
}

// createShards appends the shards up to the target count, without their placement.
func (c *contents) createShards() {
	count, target := len(c.shards), c.getTargetShardCount()
	for id := count; id < target; id++ {
		shard := &Shard{ID: model.ShardID(id)}
		if count > 0 {
			shard = c.newChildShard(id, count)
		}
		c.shards = append(c.shards, shard)
	}
	for id := range count {
		parent := *c.shards[id]
		parent.TargetRange, c.shards[id] = c.getHashRange(&parent).GetPart(0, target/count), &parent
	}
}

// newChildShard returns the shard with the given ID, in a cluster that has had parentCount shards.
func (c *contents) newChildShard(id, parentCount int) *Shard {
	parent := c.shards[id%parentCount]
	lineage := Lineage{Parent: parent.ID, ParentRange: c.getHashRange(parent)}
	return &Shard{
		ID: model.ShardID(id), Lineage: lineage,
		Range: lineage.ParentRange.GetPart(id/parentCount, c.getTargetShardCount()/parentCount),
	}
}

func (c *contents) listPendingChildren(parent model.ShardID) []*Shard {
	return slices.DeleteFunc(slices.Clone(c.shards), func(shard *Shard) bool {
		return !shard.IsPending() || shard.Lineage.Parent != parent
	})
}

// ListPendingChildren returns the shards to which parent has yet to hand over.
func (s *State) ListPendingChildren(parent model.ShardID) []*Shard {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.listPendingChildren(parent)
}

func (c *contents) finishSplit(command *FinishSplitCommand) error {
	if int(command.Shard) >= len(c.shards) || command.Range.Count == 0 || c.shards[command.Shard].TargetRange != command.Range {
		return model.Errorf(model.CodeConflict, "shard=%d is not being split to range=%v", command.Shard, command.Range)
	}
	parent := *c.shards[command.Shard]
	if parent.FlushedIndex < command.Index {
		return model.Errorf(model.CodeConflict, "shard=%d has flushed_index=%d, expected at least %d",
			parent.ID, parent.FlushedIndex, command.Index)
	}
	for _, pendingChild := range c.listPendingChildren(parent.ID) {
		child := *pendingChild
		child.Lineage.ParentIndex, c.shards[child.ID] = parent.FlushedIndex, &child
		if parent.Recovery.Index != 0 { // Its streams can still have to skip lost sequences.
			child.Recovery = RecoveryPoint{max(child.Recovery.Index, 1), max(child.Recovery.LeaseTime, parent.Recovery.LeaseTime)}
		}
	}
	parent.Range, parent.TargetRange, c.shards[parent.ID] = parent.TargetRange, model.HashRange{}, &parent
	return nil
}

// listInheritedIndexes returns the batch index files of the ancestors of shard that overlap times and can have its keys.
func (c *contents) listInheritedIndexes(shard *Shard, times model.TimeRange) (parts []*Part) {
	for ; shard.isChild(); shard = c.shards[shard.Lineage.Parent] {
		endIndex := cmp.Or(shard.Lineage.ParentIndex, math.MaxUint64)
		for _, part := range c.parts.batchIndexes[shardKey{shard: shard.Lineage.Parent}] {
			if part.Log.After < endIndex && part.Times.Overlaps(times) {
				parts = append(parts, part)
			}
		}
	}
	return parts
}

// labelIndexesByRange names each batch index file of l by the hashes that its shard had at its first entry, because
// another cluster knows no Lineage.
func (l *BackupListing) labelIndexesByRange(current *scalars, shards []*Shard) {
	lineages := map[model.ShardID][]Lineage{} // By parent, the oldest first.
	for _, shard := range shards[current.Cluster.ShardCount:] {
		lineages[shard.Lineage.Parent] = append(lineages[shard.Lineage.Parent], shard.Lineage)
	}
	for index, part := range l.Parts {
		if part.Kind != BatchIndex || part.ShardCount != 0 {
			continue
		}
		hashes := current.getHashRange(shards[part.Log.Shard])
		for _, lineage := range slices.Backward(lineages[part.Log.Shard]) {
			if part.Log.After < lineage.ParentIndex {
				hashes = lineage.ParentRange
			}
		}
		if hashes.Count != current.Cluster.ShardCount {
			labeledPart := *part
			labeledPart.Log.Shard, labeledPart.ShardCount, l.Parts[index] = model.ShardID(hashes.Index), hashes.Count, &labeledPart
		}
	}
	for _, count := range current.AddedShardCounts {
		l.Metadata.FormerShardings = append(slices.Clip(l.Metadata.FormerShardings), Sharding{ShardCount: count})
	}
}
