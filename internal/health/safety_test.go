package health

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

func hasProblem(result client.Health, kind string) bool {
	return slices.ContainsFunc(result.Problems, func(problem client.Problem) bool { return problem.Kind == kind })
}

func TestSafetyFollowsTheVotersThatCanBeReached(t *testing.T) {
	for _, testCase := range []struct {
		voterCount, downCount, rejoiningCount int
		isSafe, isUnderReplicated             bool
	}{
		{5, 0, 0, true, false}, {5, 1, 0, true, true}, {5, 0, 1, true, true}, {5, 2, 0, false, true},
		{5, 1, 1, false, true}, {4, 0, 0, true, true}, {4, 1, 0, false, true}, {3, 0, 0, true, true},
	} {
		voters := []model.NodeID{1, 2, 3, 4, 5}[:testCase.voterCount]
		inputs := Inputs{
			Shards:       []*catalog.Shard{{Voters: voters, DesiredNodes: voters}},
			Observations: catalog.Observations{ShardVoterCount: 5}, Failures: map[string]NodeFailures{},
		}
		for index, id := range voters {
			node := &catalog.Node{Peer: model.Peer{ID: id}, Name: fmt.Sprint(id), Up: index >= testCase.downCount}
			if node.Up && index < testCase.downCount+testCase.rejoiningCount {
				rejoining := catalog.RejoiningReplicas{Shards: []model.ShardID{0}}
				inputs.Failures[node.Name] = NodeFailures{Rejoining: rejoining}
			}
			inputs.Nodes = append(inputs.Nodes, node)
		}
		if result := Assess(inputs); result.Safe != testCase.isSafe ||
			hasProblem(result, "shard_under_replicated") != testCase.isUnderReplicated {
			t.Errorf("%+v: health=%+v", testCase, result)
		}
	}
}

func TestObjectIsACopyOnlyWhileTheBucketWorks(t *testing.T) {
	working, unset := NodeFailures{ObjectStoreAge: 20 * time.Second}, NodeFailures{LacksObjectStore: true}
	newFailure := NodeFailures{ObjectStore: "timeout", ObjectStoreAge: time.Second}
	oldFailure := NodeFailures{ObjectStore: "denied", ObjectStoreAge: time.Hour}
	emptied := oldFailure
	emptied.Storage.LacksObjects = true
	restoring := working
	restoring.Storage.IsRestoringObjects = true
	for name, testCase := range map[string]struct {
		reports  [3]NodeFailures
		isUsable bool
	}{
		"working":                        {[3]NodeFailures{working, working, working}, true},
		"one node is refused":            {[3]NodeFailures{working, working, oldFailure}, true},
		"one node has no bucket":         {[3]NodeFailures{working, working, unset}, true},
		"one node has noticed an outage": {[3]NodeFailures{working, working, newFailure}, false},
		"all nodes are refused":          {[3]NodeFailures{oldFailure, oldFailure, oldFailure}, false},
		"no node has a bucket":           {[3]NodeFailures{unset, unset, unset}, false},
		"one node has found it emptied":  {[3]NodeFailures{working, working, emptied}, false},
		"one node restores objects":      {[3]NodeFailures{working, working, restoring}, false},
	} {
		for fileCount := range 3 {
			inputs := newHealthyInputs()
			inputs.HasColdData, inputs.HasObjects = fileCount == 0, true
			part := inputs.Parts[0]
			part.Locations = append(part.Locations[:fileCount], catalog.Location{Tier: model.Cold})
			inputs.Parts = inputs.Parts[:min(fileCount, 1)]
			inputs.Failures = map[string]NodeFailures{}
			for index, node := range inputs.Nodes {
				inputs.Failures[node.Name] = testCase.reports[index]
			}
			result := Assess(inputs)
			if result.Safe != (testCase.isUsable || fileCount == 2) ||
				!testCase.isUsable && !hasProblem(result, "object_store") && !hasProblem(result, "objects_missing") ||
				hasProblem(result, "part_under_replicated") != (!testCase.isUsable && fileCount == 1) {
				t.Errorf("%s, file_count=%d: health=%+v", name, fileCount, result)
			}
		}
	}
}

func TestObjectIsSafeOnlyIfTheBucketOutlastsAnyNode(t *testing.T) {
	refused, unset := NodeFailures{ObjectStore: "denied", ObjectStoreAge: time.Hour}, NodeFailures{LacksObjectStore: true}
	onlyFirst := map[string]NodeFailures{"a": {}, "b": refused, "c": refused}
	for name, testCase := range map[string]struct {
		reports   map[string]NodeFailures
		fileNodes []model.NodeID
		isSafe    bool
	}{
		"cold, two nodes have the bucket":  {map[string]NodeFailures{"c": refused}, nil, true},
		"cold, the others are refused":     {onlyFirst, nil, false},
		"cold, another one has no bucket":  {map[string]NodeFailures{"b": refused, "c": unset}, nil, false},
		"the same node has the only file":  {onlyFirst, []model.NodeID{1}, false},
		"another node has the only file":   {onlyFirst, []model.NodeID{2}, true},
		"the same and another have a file": {onlyFirst, []model.NodeID{1, 2}, true},
	} {
		inputs := newHealthyInputs()
		inputs.Failures, inputs.HasColdData = testCase.reports, len(testCase.fileNodes) == 0
		locations := []catalog.Location{{Tier: model.Cold}}
		for _, id := range testCase.fileNodes {
			locations = append(locations, catalog.Location{Node: id, Tier: model.Warm})
		}
		if !inputs.HasColdData {
			inputs.Parts[0].Locations = locations
		}
		if result := Assess(inputs); result.Safe != testCase.isSafe {
			t.Errorf("%s: health=%+v", name, result)
		}
	}
}

func TestShardWithoutAQuorumIsReadableOnlyWithItsSealedEntries(t *testing.T) {
	for _, testCase := range []struct {
		upCount                   int
		flushedIndex, commitIndex uint64
		isReadable                bool
	}{{0, 5, 10, false}, {0, 10, 10, true}, {1, 5, 10, true}, {1, 5, 9, false}} {
		inputs := newHealthyInputs()
		inputs.Parts, inputs.Epoch.Cuts, inputs.Shards[0].FlushedIndex = nil, model.Cuts{10}, testCase.flushedIndex
		report := NodeFailures{CommitIndexes: map[model.ShardID]uint64{0: testCase.commitIndex}}
		inputs.Failures = map[string]NodeFailures{"a": report}
		for index, node := range inputs.Nodes {
			node.Up = index < testCase.upCount
		}
		if result := Assess(inputs); result.Readable != testCase.isReadable {
			t.Errorf("%+v: health=%+v", testCase, result)
		}
	}
}

func TestSafetyNeedsALinkedMajorityWithoutAnyNode(t *testing.T) {
	for name, testCase := range map[string]struct {
		voterCount int
		cutLinks   map[string][]model.NodeID
		isSafe     bool
	}{
		"three without a cut":         {3, nil, true},
		"three with a cut":            {3, map[string][]model.NodeID{"2": {3}}, false},
		"a cut to a node of no group": {3, map[string][]model.NodeID{"2": {4}}, true},
		"five with a cut":             {5, map[string][]model.NodeID{"2": {3}}, true},
		"five with two cut zones":     {5, map[string][]model.NodeID{"2": {4, 5}, "3": {4, 5}}, false},
	} {
		voters := []model.NodeID{1, 2, 3, 4, 5}[:testCase.voterCount]
		for _, inputs := range []Inputs{
			{Shards: []*catalog.Shard{{Voters: voters}}}, {Observations: catalog.Observations{CatalogVoters: voters}},
		} {
			inputs.Failures = map[string]NodeFailures{}
			for id := model.NodeID(1); id <= 5; id++ {
				node := &catalog.Node{Peer: model.Peer{ID: id}, Name: fmt.Sprint(uint64(id)), Up: true}
				inputs.Nodes = append(inputs.Nodes, node)
				inputs.Failures[node.Name] = NodeFailures{UnreachableNodes: testCase.cutLinks[node.Name]}
			}
			if result := Assess(inputs); result.Safe != testCase.isSafe {
				t.Errorf("%s: health=%+v", name, result)
			}
		}
	}
}
