package analysisstore

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// defaultStandbyDelay is the time from a tick to the turn of the first standby, and from there to that of the
	// second. It is the timeout of a tick: an earlier turn would multiply the work while the whole cluster is slow.
	defaultStandbyDelay = catalog.MaxAnalysisAge / 2
	standbyCount        = 2
	turnPollInterval    = 250 * time.Millisecond
)

// WaitForTurn reports whether this node should analyze a tick of tenant. Every node calls it at the tick. It returns
// true at once on the analyzer, and on a standby once the tick is overdue or the nodes before that are down.
func (s *Store[Record]) WaitForTurn(ctx context.Context, tenant string, tick int64) bool {
	for start := time.Now(); s.state.GetClusterVersion() >= model.Version070 && catalog.CanHaveAnalysis(tenant); {
		rank := slices.Index(rankAnalyzers(s.state, tenant), s.options.Transport.Self().ID)
		if rank < 0 || rank > standbyCount || s.state.HasAnalysisTick(tenant, tick) {
			return false
		}
		if time.Since(start) >= time.Duration(rank)*s.standbyDelay {
			return true
		}
		if admission.Sleep(ctx, turnPollInterval) != nil {
			return false
		}
	}
	return false
}

// FindAnalyzer returns the node that runs the next tick of tenant.
func (s *Store[Record]) FindAnalyzer(tenant string) (_ model.Peer, exists bool) {
	for _, id := range rankAnalyzers(s.state, tenant) {
		if node := s.state.GetNode(id); node != nil {
			return node.Peer, true
		}
	}
	return model.Peer{}, false
}

// IsOverdue reports whether the ticks of tenant have been slow or have stopped, for less than an hour.
func (s *Store[Record]) IsOverdue(tenant string) bool {
	const minAge, maxAge = 30 * time.Second, time.Hour
	analyses, epoch := s.state.ListAnalyses()[tenant], s.state.GetNewestEpoch()
	if len(analyses) == 0 || epoch == nil {
		return false
	}
	last := analyses[len(analyses)-1]
	age := max(epoch.LeaseTime-last.LeaseTime, time.Duration(epoch.SealedAt-last.SealedAt))
	return age > minAge && age < maxAge
}

// rankAnalyzers returns the nodes that are up: the analyzer of tenant, then its standbys. The last publisher stays the
// analyzer while it is healthy, so a standby that was quicker keeps the role, and so do its warm caches.
func rankAnalyzers(state *catalog.State, tenant string) (ids []model.NodeID) {
	var publisher model.NodeID
	if analyses := state.ListAnalyses()[tenant]; len(analyses) > 0 {
		publisher = analyses[len(analyses)-1].Publisher
	}
	getClass := func(node *catalog.Node) int {
		switch {
		case node.IsDegraded() || node.Draining || node.Lost:
			return 2
		case node.ID != publisher:
			return 1
		}
		return 0
	}
	key := []byte(tenant)
	for _, node := range slices.SortedFunc(slices.Values(state.ListNodes()), func(a, b *catalog.Node) int {
		return cmp.Or(cmp.Compare(getClass(a), getClass(b)),
			cmp.Compare(b.ID.ComputeRendezvousHash(key), a.ID.ComputeRendezvousHash(key)))
	}) {
		if node.Up {
			ids = append(ids, node.ID)
		}
	}
	return ids
}
