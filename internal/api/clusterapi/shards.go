package clusterapi

import (
	"cmp"
	"net/http"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/placement"
)

// countHotNodes includes those that are down, so that a restart changes no recommendation.
func countHotNodes(state *catalog.State) (nodeCount, coreCount int) {
	for _, node := range state.ListNodes() {
		if node.Roles&catalog.RoleHot != 0 && !node.Draining && !node.Lost {
			nodeCount, coreCount = nodeCount+1, coreCount+state.GetWeights().GetCoreCount(node.ID)
		}
	}
	return nodeCount, coreCount
}

// recommendShardCount needs an initialized cluster.
func recommendShardCount(state *catalog.State) int {
	nodeCount, coreCount := countHotNodes(state)
	return placement.RecommendShardCount(state.GetTargetShardCount(), nodeCount, coreCount, catalog.MaxShardCount)
}

// describeShards sets the fields of status about the shards.
func (h handlers) describeShards(status *client.Status, epoch *catalog.Epoch) {
	state := h.Control.State()
	status.TargetShardCount = state.GetTargetShardCount()
	nodeCount, _ := countHotNodes(state)
	if count := recommendShardCount(state); count > status.TargetShardCount &&
		status.TargetShardCount < placement.MinShardsPerNode*nodeCount {
		status.RecommendedShardCount = count
	}
	for _, shard := range state.ListShards()[:len(epoch.Cuts)] {
		description := client.ShardStatus{
			ID: int(shard.ID), Voters: []string{}, Cut: epoch.Cuts[shard.ID], FlushedIndex: shard.FlushedIndex,
			ReportedAt: model.Time(epoch.ReportedAt[shard.ID]).UTC(), Pending: shard.IsPending(),
		}
		for _, id := range shard.Voters {
			if node := state.GetNode(id); node != nil {
				description.Voters = append(description.Voters, node.Name)
			}
		}
		if node := state.GetNode(shard.Leader); node != nil {
			description.Leader = node.Name
		}
		status.Shards = append(status.Shards, description)
	}
}

func (h handlers) addShards(writer http.ResponseWriter, request *http.Request) error {
	var body struct {
		ShardCount int `json:"shard_count"`
	}
	if err := api.DecodeJSON(request, &body); err != nil {
		return err
	}
	if err := h.Control.Sync(request.Context()); err != nil {
		return err
	}
	state := h.Control.State()
	if state.GetShardCount() > 0 {
		body.ShardCount = cmp.Or(body.ShardCount, recommendShardCount(state))
	}
	if nodeCount, _ := countHotNodes(state); body.ShardCount > max(placement.MaxShardsPerNode*nodeCount, state.GetTargetShardCount()) {
		return model.Errorf(model.CodeInvalidArgument, "shard_count=%d exceeds the limit of %d for each of hot_node_count=%d",
			body.ShardCount, placement.MaxShardsPerNode, nodeCount)
	}
	if err := h.Control.AddShards(request.Context(), body.ShardCount); err != nil {
		return err
	}
	return api.WriteJSON(writer, http.StatusOK, body)
}
