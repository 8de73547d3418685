package placement

import (
	"slices"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// ChooseLeaders returns the node that should lead each shard, or zero. That is the preferred leader if it passes canLead,
// and otherwise the member with the fewest leaderships that does.
func ChooseLeaders(shards []*catalog.Shard, canLead func(model.NodeID) bool) []model.NodeID {
	leaders, leaderCounts := make([]model.NodeID, len(shards)), map[model.NodeID]int{}
	for index, shard := range shards {
		if preferredNode := shard.DesiredNodes[0]; canLead(preferredNode) {
			leaders[index] = preferredNode
			leaderCounts[preferredNode]++
		}
	}
	for index, shard := range shards {
		if leaders[index] != 0 {
			continue
		}
		candidates := slices.DeleteFunc(slices.Clone(shard.DesiredNodes), func(id model.NodeID) bool { return !canLead(id) })
		if len(candidates) > 0 {
			leaders[index] = slices.MinFunc(candidates, func(a, b model.NodeID) int { return leaderCounts[a] - leaderCounts[b] })
			leaderCounts[leaders[index]]++
		}
	}
	return leaders
}
