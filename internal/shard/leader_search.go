package shard

import (
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// The interval between two rounds of a search is its age divided by searchAgePerInterval, up to maxSearchInterval.
const searchAgePerInterval, maxSearchInterval = 8, 500 * time.Millisecond

// leaderSearches limits the rounds of calls to the voters of the shards that have no leader. Each call can carry a whole
// batch, and after a restart the rounds of all waiting batches would starve the elections. The zero value is ready for
// concurrent use.
type leaderSearches struct {
	searches sync.Map // By model.ShardID, the *leaderSearch from a failed round until the next answer of a leader.
}

type leaderSearch struct {
	mutex              sync.Mutex
	startedAt, roundAt time.Time
	firstTarget        model.NodeID // Of the last round.
	reasons            string       // Of the last failed round.
}

// tryStartRound reports whether a call may try the voters of shard now. A change of firstTarget permits that at once. If
// not, reasons says why the last round has failed.
func (s *leaderSearches) tryStartRound(shard model.ShardID, firstTarget model.NodeID) (canStart bool, reasons string) {
	value, exists := s.searches.Load(shard)
	if !exists {
		return true, ""
	}
	search, now := value.(*leaderSearch), time.Now()
	search.mutex.Lock()
	defer search.mutex.Unlock()
	interval := min(now.Sub(search.startedAt)/searchAgePerInterval, maxSearchInterval)
	if firstTarget == search.firstTarget && now.Sub(search.roundAt) < interval {
		return false, search.reasons
	}
	search.roundAt, search.firstTarget = now, firstTarget
	return true, ""
}

func (s *leaderSearches) recordFailure(shard model.ShardID, firstTarget model.NodeID, reasons string) {
	now := time.Now()
	value, _ := s.searches.LoadOrStore(shard, &leaderSearch{startedAt: now, roundAt: now, firstTarget: firstTarget})
	search := value.(*leaderSearch)
	search.mutex.Lock()
	defer search.mutex.Unlock()
	search.reasons = reasons
}

func (s *leaderSearches) recordAnswer(shard model.ShardID) {
	if _, exists := s.searches.Load(shard); exists { // Delete would take a lock for each batch.
		s.searches.Delete(shard)
	}
}
