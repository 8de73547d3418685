package control

import (
	"cmp"
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/placement"
)

// rebalanceMoveLimit is the number of healthy shard replicas that move at a time.
const rebalanceMoveLimit = 2

func (l *leader) placeGroups(ctx context.Context) {
	state := l.replica.state
	nodes := state.ListNodes()
	failedZones, delaysZoneRepair := l.replica.client.assessZones(nodes)
	getOptions := func(role catalog.Roles, maxVoterCount int) placement.Options {
		if state.GetClusterVersion() < model.Version050 {
			maxVoterCount = catalog.MinVoterCount
		}
		return placement.Options{
			Role: role, VoterCount: min(placement.ComputeVoterCount(nodes, role), maxVoterCount), FailedZones: failedZones,
		}
	}
	catalogVoterCount := l.placeCatalog(nodes, getOptions(catalog.RoleCatalog, catalog.MaxVoterCount))
	if catalogVoterCount >= catalog.MinVoterCount || state.GetShardCount() > 0 {
		options := getOptions(catalog.RoleHot, l.replica.client.options.MaxShardVoters)
		options.DelaysZoneRepair = delaysZoneRepair
		l.placeShards(ctx, nodes, options)
	}
}

// placeCatalog reconfigures the catalog's own group and returns its number of voters.
func (l *leader) placeCatalog(nodes []*catalog.Node, options placement.Options) int {
	status := l.replica.group.Status()
	if l.replica.state.GetNode(status.Leader.ID) == nil {
		return 0 // The first node has not registered yet.
	}
	if l.catalogMembers == nil {
		l.catalogMembers = listPeerIDs(status.Voters)
	}
	if haveSameNodes(listPeerIDs(status.Voters), l.catalogMembers) && len(status.Voters) == options.VoterCount {
		options.MoveLimit = 1
	}
	l.catalogMembers = placement.PlaceGroups(nodes, [][]model.NodeID{l.catalogMembers}, options)[0]
	l.catalogVoterCount.Store(int64(options.VoterCount))
	l.replica.group.Reconfigure(listPeers(l.replica.state, l.catalogMembers))
	return len(status.Voters)
}

func (l *leader) placeShards(ctx context.Context, nodes []*catalog.Node, options placement.Options) {
	cluster, shards := l.replica.state.GetCluster(), l.replica.state.ListShards()
	current := make([][]model.NodeID, l.replica.state.GetTargetShardCount())
	options.MoveLimit = rebalanceMoveLimit
	l.shardVoterCount.Store(int64(options.VoterCount))
	for index, shard := range shards {
		current[index], options.Leaders = shard.DesiredNodes, append(options.Leaders, shard.Leader)
		if !haveSameNodes(shard.Voters, shard.DesiredNodes) {
			options.MoveLimit--
		}
	}
	options.Weights = l.updateWeights(ctx, nodes)
	changes := map[model.ShardID][]model.NodeID{}
	for index, desiredNodes := range placement.PlaceGroups(nodes, current, options) {
		lacksInitialNodes := len(shards) == 0 && len(nodes) < cluster.InitialNodeCount
		if index >= len(shards) && (lacksInitialNodes || len(desiredNodes) < catalog.MinVoterCount) {
			break
		}
		if !slices.Equal(desiredNodes, current[index]) {
			changes[model.ShardID(index)] = desiredNodes
		}
	}
	if len(changes) > 0 {
		l.propose(ctx, catalog.Command{Place: &catalog.PlaceCommand{DesiredNodes: changes}})
	}
}

// updateWeights commits any change of the catalog's weights, and returns them.
func (l *leader) updateWeights(ctx context.Context, nodes []*catalog.Node) catalog.Weights {
	state := l.replica.state
	weights := catalog.Weights{CoreCounts: map[model.NodeID]int{}}
	for _, node := range nodes {
		if count := cmp.Or(l.getHeartbeat(node.ID).coreCount, state.GetWeights().CoreCounts[node.ID]); count != 0 {
			weights.CoreCounts[node.ID] = count
		}
	}
	if state.GetClusterVersion() >= model.Version050 && !weights.Equal(state.GetWeights()) {
		l.propose(ctx, catalog.Command{SetWeights: &weights})
	}
	return state.GetWeights()
}
