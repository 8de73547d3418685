package outlier

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// A node becomes degraded at a score of 1, and recovers below recoveryScore.
	recoveryScore = 0.5
	// nodesPerSlowNode caps the nodes that are degraded for their latencies, to the share of one zone.
	nodesPerSlowNode = 3
	// A node stays degraded for minDuration, times backoffFactor for each relapse within relapsePeriod of a recovery.
	minDuration, maxDuration = 10 * time.Second, 10 * time.Minute
	backoffFactor            = 4
	relapsePeriod            = 5 * time.Minute
)

// Member is a node that is up, and its last heartbeat.
type Member struct {
	*catalog.Node
	Report       Report
	Unreachable  []model.NodeID // The nodes that are up, and that it has failed to reach for several seconds.
	LeadsCatalog bool
}

// ListChanges returns the new state of each of members that becomes degraded or recovers at leaseTime.
func ListChanges(members []*Member, leaseTime time.Duration) map[model.NodeID]catalog.Degradation {
	linkReasons := coverCutLinks(members)
	var degraded, candidates []*Member
	findings := map[*Member]finding{}
	for _, member := range members {
		findings[member] = compareLatencies(member, members)
		switch state, score := member.Degradation, findings[member].score; {
		case linkReasons[member.ID] != "":
		case member.IsDegraded() && (score >= recoveryScore || leaseTime-state.ChangedAt < state.MinDuration):
			degraded = append(degraded, member)
		case score >= 1:
			candidates = append(candidates, member)
		}
	}
	// A degraded node yields its position only to one that is far slower, or once it only waits for MinDuration.
	getPriority := func(member *Member) float64 {
		if score := findings[member].score; member.IsDegraded() && score >= recoveryScore {
			return minLatencyRatio * score
		}
		return findings[member].score
	}
	candidates = append(degraded, candidates...)
	slices.SortStableFunc(candidates, func(a, b *Member) int { return cmp.Compare(getPriority(b), getPriority(a)) })
	maxCount := min(max(len(members)/nodesPerSlowNode, 1), max((len(members)-1)/2-len(linkReasons), 0))
	candidates = candidates[:min(len(candidates), maxCount)]
	changes := map[model.NodeID]catalog.Degradation{}
	for _, member := range members {
		switch isSelected := linkReasons[member.ID] != "" || slices.Contains(candidates, member); {
		case isSelected && !member.IsDegraded():
			changes[member.ID] = catalog.Degradation{
				Reason: cmp.Or(linkReasons[member.ID], findings[member].reason), MinDuration: member.computeMinDuration(leaseTime),
			}
		case !isSelected && member.IsDegraded():
			changes[member.ID] = catalog.Degradation{MinDuration: member.Degradation.MinDuration}
		}
	}
	return changes
}

func (m *Member) computeMinDuration(leaseTime time.Duration) time.Duration {
	if previous := m.Degradation; leaseTime-previous.ChangedAt < relapsePeriod {
		return min(max(backoffFactor*previous.MinDuration, minDuration), maxDuration)
	}
	return minDuration
}
