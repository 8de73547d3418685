package catalog

import "github.com/epochstore/epochstore/internal/model"

// GetInitialShardCount returns the number of shards that the cluster was created with, or zero until they exist.
func (s *State) GetInitialShardCount() int {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return min(len(s.shards), s.Cluster.ShardCount)
}

// LocateHash returns the shard that takes the batches with a routing hash.
func (s *State) LocateHash(hash uint64) model.ShardID {
	return model.ShardID(model.FindHashRange(hash, s.GetInitialShardCount()).Index)
}

// GetUnleasedSpreadTime returns the time until which batches of named sources can have been spread without a lease that
// their shards know, in Unix nanoseconds, or zero. It is that of the upgrade to model.Version050, or of a later recovery.
func (s *State) GetUnleasedSpreadTime() int64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.UnleasedSpreadTime
}
