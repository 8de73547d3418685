package catalog

import (
	"slices"

	"github.com/epochstore/epochstore/internal/model"
)

// The limits of the number of voters of a Raft group.
const (
	MinVoterCount = 3
	MaxVoterCount = 5
)

// GetCatalogVoterCount returns the number of voters that the catalog should have.
func (o Observations) GetCatalogVoterCount() int { return max(o.CatalogVoterCount, MinVoterCount) }

// GetShardVoterCount returns the number of voters that shard should have. It exceeds Shard.GetVoterCount if the shard
// was created or enlarged while members were down, or still has five voters: those that leave can have the only
// payloads of some entries.
func (o Observations) GetShardVoterCount(shard *Shard) int {
	if len(shard.Voters) >= MaxVoterCount {
		return MaxVoterCount
	}
	return max(o.ShardVoterCount, shard.GetVoterCount())
}

// GetVoterCount returns the number of voters that the shard should have.
func (s *Shard) GetVoterCount() int { return max(len(s.DesiredNodes), MinVoterCount) }

// RankHolders orders the other desired nodes of shard by their suitability to get whole log entries from leader. The
// first of each other zone precedes the rest, so that the loss of a zone leaves two copies. The result is not nil.
func (s *State) RankHolders(shard *Shard, leader model.NodeID) []model.NodeID {
	getZone := func(id model.NodeID) string {
		if node := s.GetNode(id); node != nil {
			return node.Zone
		}
		return ""
	}
	preferred, others, zones := []model.NodeID{}, []model.NodeID(nil), []string{getZone(leader)}
	for _, id := range shard.DesiredNodes {
		switch zone := getZone(id); {
		case id == leader:
		case slices.Contains(zones, zone):
			others = append(others, id)
		default:
			preferred, zones = append(preferred, id), append(zones, zone)
		}
	}
	return append(preferred, others...)
}

// ListHolders returns the followers of shard that get whole log entries at once, unless they are slow.
func (s *State) ListHolders(shard *Shard) []model.NodeID {
	voters := slices.DeleteFunc(s.RankHolders(shard, shard.Leader), func(id model.NodeID) bool {
		return !slices.Contains(shard.Voters, id)
	})
	return voters[:min(len(voters), len(shard.Voters)/2)]
}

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
