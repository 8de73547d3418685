package catalog

import (
	"cmp"

	"github.com/epochstore/epochstore/internal/model"
)

// GetInitialShardCount returns the number of shards that the cluster was created with, or zero until they exist.
func (s *State) GetInitialShardCount() int {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return min(len(s.shards), s.Cluster.ShardCount)
}

// LocateHash returns the shard that takes the batches with a routing hash.
func (s *State) LocateHash(hash uint64) (owner model.ShardID) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	s.visitOwners(hash, func(shard *Shard) {
		if !shard.IsPending() {
			owner = shard.ID
		}
	})
	return owner
}

// ListOwners returns the shards that have taken, take or are about to take the batches with a routing hash.
func (s *State) ListOwners(hash uint64) (owners []model.ShardID) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	s.visitOwners(hash, func(shard *Shard) { owners = append(owners, shard.ID) })
	return owners
}

// visitOwners calls visit for the initial shard of hash, and then for each child to which a split passes it.
func (c *contents) visitOwners(hash uint64, visit func(*Shard)) {
	if len(c.shards) == 0 {
		return
	}
	count := c.Cluster.ShardCount
	owner := model.FindHashRange(hash, count).Index
	visit(c.shards[owner])
	for _, nextCount := range c.AddedShardCounts {
		factor := nextCount / count
		if part := model.FindHashRange(hash, nextCount).Index % factor; part != 0 && nextCount <= len(c.shards) {
			owner += part * count // See newChildShard.
			visit(c.shards[owner])
		}
		count = nextCount
	}
}

// getHashRange returns the routing hashes of shard.
func (s *scalars) getHashRange(shard *Shard) model.HashRange {
	return cmp.Or(shard.Range, model.HashRange{Index: int(shard.ID), Count: s.Cluster.ShardCount})
}

// GetUnleasedSpreadTime returns the time until which batches of named sources can have been spread without a lease that
// their shards know, in Unix nanoseconds, or zero. It is that of the upgrade to model.Version050, or of a later recovery.
func (s *State) GetUnleasedSpreadTime() int64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.UnleasedSpreadTime
}
