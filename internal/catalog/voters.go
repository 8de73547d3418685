package catalog

// The limits of the number of voters of a Raft group.
const (
	MinVoterCount = 3
	MaxVoterCount = 5
)

// GetCatalogVoterCount returns the number of voters that the catalog should have.
func (o Observations) GetCatalogVoterCount() int { return max(o.CatalogVoterCount, MinVoterCount) }

// GetShardVoterCount returns the number of voters that shard should have. It exceeds Shard.GetVoterCount if the shard
// was created or enlarged while members were down.
func (o Observations) GetShardVoterCount(shard *Shard) int {
	return max(o.ShardVoterCount, shard.GetVoterCount())
}

// GetVoterCount returns the number of voters that the shard should have.
func (s *Shard) GetVoterCount() int { return max(len(s.DesiredNodes), MinVoterCount) }

// GetQuorumSize returns the number of machines that have a batch of the shard when it is acknowledged.
func (s *Shard) GetQuorumSize() int { return s.GetVoterCount()/2 + 1 }

// GetQuorumSize returns the highest Shard.GetQuorumSize. A file without an object needs as many copies to be as durable
// as the log.
func (s *State) GetQuorumSize() int {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.getQuorumSize()
}

func (c *contents) getQuorumSize() int {
	size := MinVoterCount/2 + 1
	for _, shard := range c.shards {
		size = max(size, shard.GetQuorumSize())
	}
	return size
}
