package control

import (
	"context"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/placement"
)

// rebalanceMoveLimit is the number of healthy shard replicas that move at a time.
const rebalanceMoveLimit = 2

func (l *leader) placeGroups(ctx context.Context) {
	state := l.replica.state
	nodes := state.ListNodes()
	failedZones := l.zones.ListFailedZones(nodes, time.Now())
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
		l.placeShards(ctx, nodes, getOptions(catalog.RoleHot, l.replica.client.options.MaxShardVoters))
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
	for index, shard := range shards {
		current[index], options.Leaders = shard.DesiredNodes, append(options.Leaders, shard.Leader)
		if !haveSameNodes(shard.Voters, shard.DesiredNodes) {
			options.MoveLimit--
		}
	}
	writeLoads, meanLoad := l.measureLoads(nodes)
	options.ShedCounts = l.shedder.UpdateShedCounts(admission.ComputeOverloads(writeLoads), options.Leaders, time.Now())
	options.DelaysZoneRepair = l.zones.ShouldDelayRepair(meanLoad, time.Now())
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

// measureLoads returns the write load of each node that can lead shards, and the mean of their whole loads.
func (l *leader) measureLoads(nodes []*catalog.Node) (writeLoads map[model.NodeID]float64, meanLoad float64) {
	writeLoads = map[model.NodeID]float64{}
	for _, node := range nodes {
		if load := l.getHeartbeat(node.ID).load; node.IsEligible(catalog.RoleHot) && canLead(node) {
			writeLoads[node.ID], meanLoad = load.Write, meanLoad+load.GetTotal()
		}
	}
	return writeLoads, meanLoad / float64(max(len(writeLoads), 1))
}
