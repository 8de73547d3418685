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
	observations.DamagedCopies = ListDamagedCopies(reports)
	observations.HasBucket, observations.IsBucketUnusable = HasObjectStore(reports), len(listBucketReaders(nodes, reports)) == 0
	observations.UnusableNodes = map[model.NodeID]bool{}
	observations.Rejoining = map[model.NodeID]catalog.RejoiningReplicas{}
	for _, node := range nodes {
		report := reports[node.Name]
		observations.UnusableNodes[node.ID] = report.Unreachable != "" || report.Replicas != ""
		observations.Rejoining[node.ID] = report.Rejoining
	}
	return observations
}

// listBucketReaders returns the nodes that have used the bucket since the latest failure of any node began, or none if
// one has found the objects missing. The nodes notice an outage at different times, so an earlier success does not
// refute a failure.
func listBucketReaders(nodes []*catalog.Node, reports map[string]NodeFailures) (readers []model.NodeID) {
	failureAge := time.Duration(math.MaxInt64)
	for _, report := range reports {
		if report.Storage.LacksObjects || report.Storage.IsRestoringObjects {
			return nil
		} else if report.ObjectStore != "" {
			failureAge = min(failureAge, report.ObjectStoreAge)
		}
	}
	for _, node := range nodes {
		if report := reports[node.Name]; node.Up && report.Unreachable == "" && !report.LacksObjectStore &&
			report.ObjectStore == "" && report.ObjectStoreAge <= failureAge {
			readers = append(readers, node.ID)
		}
	}
	return readers
}

func (a *assessment) isHealthy(id model.NodeID) bool { return a.observations.IsHealthy(a.nodes[id]) }

// isSafe reports whether, after the failure of any one more machine, every group would have a majority and every part a
// reachable copy.
func (a *assessment) isSafe(inputs Inputs) bool {
	if voters := a.observations.CatalogVoters; len(voters) > 0 &&
		!a.hasSpareVoter(inputs, a.observations.ListCatalogVoters(a.nodes), len(voters)) {
		return false
	}
	if slices.ContainsFunc(inputs.Shards, func(shard *catalog.Shard) bool {
		return !isUnreported(shard) && !a.hasSpareVoter(inputs, a.observations.ListShardVoters(shard, a.nodes), len(shard.Voters))
	}) {
		return false
	}
	for _, report := range inputs.Failures {
		// A node with an expired certificate loses each connection that breaks.
		if len(report.Storage.DamagedObjects) > 0 || report.Certificate != "" {
			return false
		}
	}
	return a.hasSpareCopies(inputs)
}

// hasSpareVoter reports whether, without any one of usableVoters, another has working links to a majority of voterCount.
func (a *assessment) hasSpareVoter(inputs Inputs, usableVoters []model.NodeID, voterCount int) bool {
	reaches := func(from, to model.NodeID) bool {
		return !slices.Contains(inputs.Failures[a.nodes[from].Name].UnreachableNodes, to)
	}
	canLead := func(leader, failed model.NodeID) bool {
		followerCount := 0
		for _, id := range usableVoters {
			if id != failed && reaches(leader, id) && reaches(id, leader) {
				followerCount++
			}
		}
		return leader != failed && 2*followerCount > voterCount
	}
	return len(usableVoters) > 0 && !slices.ContainsFunc(usableVoters, func(failed model.NodeID) bool {
		return !slices.ContainsFunc(usableVoters, func(leader model.NodeID) bool { return canLead(leader, failed) })
	})
}

// hasSpareCopies reports whether every part keeps a reachable copy without any one node. An object is reachable only
// through a node that can use the bucket.
func (a *assessment) hasSpareCopies(inputs Inputs) bool {
	readers := slices.DeleteFunc(listBucketReaders(inputs.Nodes, inputs.Failures), func(id model.NodeID) bool {
		return !a.isHealthy(id)
	})
	lacksSpareCopy := func(part *catalog.Part) bool {
		holderCount := 0
		if a.observations.HasUsableObject(part) {
			holderCount = len(readers)
		}
		return !part.IsMerged && holderCount+a.observations.CountFiles(part, func(id model.NodeID) bool {
			return a.isHealthy(id) && (holderCount == 0 || !slices.Contains(readers, id))
		}) < 2
	}
	return (!inputs.HasColdData || len(readers) > 1) && !slices.ContainsFunc(inputs.Parts, lacksSpareCopy)
}

// isUnreported is true for a new shard that has not reported its voters yet. It has no data.
func isUnreported(shard *catalog.Shard) bool { return shard.IsPending() && shard.Leader == 0 }
