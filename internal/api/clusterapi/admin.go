package clusterapi

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/health"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/placement"
)

func (h handlers) getStatus(writer http.ResponseWriter, request *http.Request) error {
	failures := make(chan map[string]health.NodeFailures, 1) // Both calls can wait for the same silent node.
	queriedNodes := h.Control.State().ListNodes()
	go func() { failures <- h.ListFailures(request.Context(), queriedNodes) }()
	awaitedNodes := h.Control.ListAwaitedNodes(request.Context())
	var blockingNames []string
	for _, node := range awaitedNodes {
		if node.BlocksCatalog {
			blockingNames = append(blockingNames, node.Name)
		}
	}
	if len(blockingNames) > 0 && !h.Control.HasReadLease() {
		return model.Errorf(model.CodeUnavailable, "%s", control.DescribeWait(blockingNames...))
	}
	// A node that cannot reach the catalog must not report its last known state as the cluster's.
	if err := h.Control.Sync(request.Context()); err != nil {
		return fmt.Errorf("this node cannot reach a quorum of the catalog, so it serves no reads and no data becomes "+
			"visible; start the catalog nodes that are down, or ask another node: %w", err)
	}
	state := h.Control.State()
	nodes, nodeFailures := state.ListNodes(), <-failures
	maps.Copy(nodeFailures, h.ListFailures(request.Context(), listUnqueriedNodes(nodes, queriedNodes)))
	observations := health.AddReports(h.Control.GetObservations(), nodes, nodeFailures)
	statistics := state.ComputeObservedStatistics(observations)
	response := client.Status{
		Nodes: listNodeStatuses(state, observations), Shards: []client.ShardStatus{}, Tiers: map[string]client.TierUsage{},
		BatchIndexes:    client.TierUsage(statistics.BatchIndexes),
		PinnedOnlyBytes: statistics.PinnedOnlyBytes, SupersededBytes: statistics.SupersededBytes,
		Snapshots: statistics.PinCount, UnderReplicated: statistics.UnderReplicated,
		ClusterVersion: int(state.GetClusterVersion()), AwaitedNodes: describeAwaitedNodes(awaitedNodes),
	}
	response.Health = health.Assess(health.Inputs{
		Nodes: nodes, Shards: state.ListShards(), Parts: state.ListLocalParts(),
		Epoch: state.GetNewestEpoch(), Observations: observations,
		Failures: nodeFailures, HasColdData: statistics.Tiers[model.Cold].Files > 0,
		EpochAge: h.Epochs.GetAge(), InitialNodeCount: state.GetCluster().InitialNodeCount,
		EarlyClockJump: state.GetEarlyClockJump(), HasObjects: statistics.Objects.Files > 0,
	})
	if health.HasObjectStore(nodeFailures) {
		response.ObjectStore = &client.ObjectStoreStatus{
			Versioning: health.DescribeVersioning(nodeFailures), Objects: client.TierUsage(statistics.Objects),
			AwaitingUpload: client.TierUsage(statistics.AwaitingUpload),
		}
	}
	for tier, usage := range statistics.Tiers {
		response.Tiers[model.Tier(tier).String()] = client.TierUsage(usage)
	}
	if epoch := state.GetNewestEpoch(); epoch != nil {
		response.Epoch, response.SealedAt = uint64(epoch.Number), model.Time(epoch.SealedAt).UTC()
		h.describeShards(&response, epoch)
	}
	return api.WriteJSON(writer, http.StatusOK, response)
}

// listUnqueriedNodes returns the nodes that a catalog from before its Sync has lacked or listed as down. Without a report,
// they would count as healthy.
func listUnqueriedNodes(nodes, queriedNodes []*catalog.Node) []*catalog.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node *catalog.Node) bool {
		return slices.ContainsFunc(queriedNodes, func(queried *catalog.Node) bool { return queried.ID == node.ID && queried.Up })
	})
}

func describeAwaitedNodes(nodes []control.AwaitedNode) []client.AwaitedNode {
	descriptions := make([]client.AwaitedNode, len(nodes))
	for index, node := range nodes {
		shards := []int{}
		for _, shard := range node.BlockedShards {
			shards = append(shards, int(shard))
		}
		descriptions[index] = client.AwaitedNode{
			Name: node.Name, BlocksCatalog: node.BlocksCatalog, BlockedShards: shards,
		}
	}
	return descriptions
}

func listNodeStatuses(state *catalog.State, observations catalog.Observations) []client.NodeStatus {
	copyCounts := map[model.NodeID]int{}
	for _, part := range state.ListLocalParts() {
		for _, location := range part.Locations {
			copyCounts[location.Node]++
		}
	}
	statuses, shards := []client.NodeStatus{}, state.ListShards()
	for _, node := range state.ListNodes() {
		status := client.NodeStatus{
			Name: node.Name, Up: node.Up, ID: node.ID.String(), URL: node.URL, Zone: node.Zone,
			Roles: node.Roles.ListNames(), Draining: node.Draining, Degraded: node.GetDegradationReason(),
			MaxVersion: int(node.MaxVersion), DrainBlockers: listDrainBlockers(state, node),
			PartCopies: copyCounts[node.ID], DiskUsedBytes: node.Disk.UsedBytes,
			DiskCapacityBytes: node.Disk.CapacityBytes, DiskPressure: node.Disk.Pressure,
		}
		if observations.HasCatalogReplica(node.ID) {
			status.Replicas++
		}
		for _, shard := range shards {
			if slices.Contains(shard.Voters, node.ID) {
				status.Replicas++
			}
			if shard.Leader == node.ID {
				status.Leaders++
			}
		}
		statuses = append(statuses, status)
	}
	return statuses
}

func listDrainBlockers(state *catalog.State, node *catalog.Node) []string {
	if !node.Draining {
		return nil
	}
	return placement.ListDrainBlockers(node, state.ListNodes(), state.ListShards(), state.ListPartsOnNode(node.ID))
}

type initializeRequest struct {
	ShardCount int `json:"shard_count"`
	NodeCount  int `json:"node_count"`
}

func (h handlers) initializeCluster(writer http.ResponseWriter, request *http.Request) error {
	var body initializeRequest
	if err := api.DecodeJSON(request, &body); err != nil {
		return err
	}
	nodeCount := cmp.Or(body.NodeCount, catalog.MinVoterCount)
	return writeEmptyResult(writer,
		h.Initialize(request.Context(), cmp.Or(body.ShardCount, placement.MinShardsPerNode*nodeCount), nodeCount))
}

func (h handlers) compact(writer http.ResponseWriter, request *http.Request) error {
	if err := h.Compact(request.Context()); err != nil {
		return model.Errorf(model.CodeUnavailable, "compact: %v", err)
	}
	return writeEmptyResult(writer, nil)
}

func (h handlers) clearCaches(writer http.ResponseWriter, _ *http.Request) error {
	h.ClearCaches()
	return writeEmptyResult(writer, nil)
}

func (h handlers) setDraining(writer http.ResponseWriter, request *http.Request) error {
	return writeEmptyResult(writer,
		h.Control.SetDraining(request.Context(), request.PathValue("name"), request.Method == http.MethodPost))
}

func (h handlers) removeNode(writer http.ResponseWriter, request *http.Request) error {
	return writeEmptyResult(writer, h.Control.RemoveNode(request.Context(), request.PathValue("name")))
}

func (h handlers) declareLost(writer http.ResponseWriter, request *http.Request) error {
	text := cmp.Or(request.URL.Query().Get("abandon_data"), "false")
	abandonsData, err := strconv.ParseBool(text)
	if err != nil {
		return model.Errorf(model.CodeInvalidArgument, "abandon_data=%q is neither true nor false", text)
	}
	return writeEmptyResult(writer, h.Control.DeclareLost(request.Context(), request.PathValue("name"), abandonsData))
}

func (h handlers) finalizeUpgrade(writer http.ResponseWriter, request *http.Request) error {
	return writeEmptyResult(writer, h.Control.RaiseVersion(request.Context()))
}
