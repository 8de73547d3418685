package catalog

// ReplicaCount is the number of voters of each Raft group.
const ReplicaCount = 3

// GetVoterCount returns the number of voters that the shard should have.
func (s *Shard) GetVoterCount() int { return max(len(s.DesiredNodes), ReplicaCount) }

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
	size := ReplicaCount/2 + 1
	for _, shard := range c.shards {
		size = max(size, shard.GetQuorumSize())
	}
	return size
}
