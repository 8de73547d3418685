package health

import (
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// AddReports returns observations with what the nodes have reported, by their names, about their replicas, their copies
// and the bucket.
func AddReports(
	observations catalog.Observations, nodes []*catalog.Node, reports map[string]NodeFailures,
) catalog.Observations {
	observations.DamagedCopies, observations.IsBucketUnusable = ListDamagedCopies(reports), isBucketUnusable(reports)
	observations.UnusableNodes = map[model.NodeID]bool{}
	observations.Rejoining = map[model.NodeID]catalog.RejoiningReplicas{}
	for _, node := range nodes {
		report := reports[node.Name]
		observations.UnusableNodes[node.ID] = report.Unreachable != "" || report.Replicas != ""
		observations.Rejoining[node.ID] = report.Rejoining
	}
	return observations
}

// isBucketUnusable is true if a node has found the objects missing, or if none has used the bucket since a failure
// began. The nodes notice an outage at different times, so an earlier success of another node does not refute a
// failure.
func isBucketUnusable(reports map[string]NodeFailures) bool {
	const never = time.Duration(math.MaxInt64)
	successAge, failureAge, hasAnswer := never, never, false
	for _, report := range reports {
		switch hasAnswer = hasAnswer || report.Unreachable == ""; {
		case report.Storage.LacksObjects:
			return true
		case report.Unreachable != "" || report.LacksObjectStore:
		case report.ObjectStore != "":
			failureAge = min(failureAge, report.ObjectStoreAge)
		default:
			successAge = min(successAge, report.ObjectStoreAge)
		}
	}
	return hasAnswer && successAge >= failureAge
}

func (a *assessment) isHealthy(id model.NodeID) bool { return a.observations.IsHealthy(a.nodes[id]) }

// isSafe reports whether, after the failure of any one more machine, every group would have a majority and every part a
// reachable copy.
func (a *assessment) isSafe(inputs Inputs) bool {
	hasSpareVoter := func(usableCount int, voters []model.NodeID) bool { return 2*(usableCount-1) > len(voters) }
	if voters := a.observations.CatalogVoters; len(voters) > 0 &&
		!hasSpareVoter(a.observations.CountCatalogVoters(a.nodes), voters) {
		return false
	}
	if slices.ContainsFunc(inputs.Shards, func(shard *catalog.Shard) bool {
		return !isUnreported(shard) && !hasSpareVoter(a.observations.CountShardVoters(shard, a.nodes), shard.Voters)
	}) {
		return false
	}
	for _, report := range inputs.Failures {
		// A node with an expired certificate loses each connection that breaks.
		if len(report.Storage.DamagedObjects) > 0 || report.Certificate != "" {
			return false
		}
	}
	return (!inputs.HasColdData || !a.observations.IsBucketUnusable) &&
		!slices.ContainsFunc(inputs.Parts, func(part *catalog.Part) bool {
			return !part.IsMerged && !a.observations.IsReplicated(part, a.isHealthy)
		})
}

// isUnreported is true for a new shard that has not reported its voters yet. It has no data.
func isUnreported(shard *catalog.Shard) bool { return shard.IsPending() && shard.Leader == 0 }
