package health

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

func newHealthyInputs() Inputs {
	inputs := Inputs{
		Shards: []*catalog.Shard{{Voters: []model.NodeID{1, 2, 3}, Leader: 3}},
		Parts: []*catalog.Part{
			{Locations: []catalog.Location{{Node: 1, Tier: model.Hot}, {Node: 2, Tier: model.Hot}}},
		},
		Epoch: &catalog.Epoch{ReportedAt: []int64{0}}, HasColdData: true,
	}
	for index, name := range []string{"a", "b", "c"} {
		inputs.Nodes = append(inputs.Nodes, &catalog.Node{
			Peer: model.Peer{ID: model.NodeID(index + 1)}, Name: name, Up: true,
		})
	}
	return inputs
}

func TestAssess(t *testing.T) {
	testCases := []struct {
		name               string
		change             func(*Inputs)
		expectedProperties [3]bool // Safe, readable, writable.
		expectedKinds      []string
	}{
		{"healthy", func(*Inputs) {}, [3]bool{true, true, true}, nil},
		{
			"clock jump", func(inputs *Inputs) { inputs.EarlyClockJump = 400 * model.Day },
			[3]bool{true, true, true}, []string{"clock_jump"},
		},
		{
			"too few nodes have joined",
			func(inputs *Inputs) { *inputs = Inputs{Nodes: inputs.Nodes, InitialNodeCount: 24} },
			[3]bool{true, false, false}, []string{"no_shards"},
		},
		{
			"one node down", func(inputs *Inputs) { inputs.Nodes[0].Up = false },
			[3]bool{false, true, true}, []string{"node_down", "shard_under_replicated", "part_under_replicated"},
		},
		{
			"two nodes down", func(inputs *Inputs) { inputs.Nodes[0].Up, inputs.Nodes[1].Up = false, false },
			[3]bool{}, []string{"no_quorum", "part_unreachable", "node_down"},
		},
		{
			"full disk", func(inputs *Inputs) {
				inputs.Nodes[2].Disk = catalog.DiskUsage{CapacityBytes: 100, UsedBytes: 99}
			},
			[3]bool{true, true, false}, []string{"disk_full", "ingest_refused"},
		},
		{
			"full disk without parts", func(inputs *Inputs) { inputs.Nodes[0].Disk.CapacityBytes = 1 },
			[3]bool{true, true, true}, []string{"disk_full"},
		},
		{
			"full disks of both followers", func(inputs *Inputs) {
				inputs.Nodes[0].Disk.CapacityBytes, inputs.Nodes[1].Disk.CapacityBytes = 1, 1
			},
			[3]bool{true, true, false}, []string{"disk_full", "ingest_refused"},
		},
		{
			"one node without parts down", func(inputs *Inputs) { inputs.Nodes[2].Up = false },
			[3]bool{false, true, true}, []string{"node_down", "shard_under_replicated"},
		},
		{
			"two catalog voters", func(inputs *Inputs) { inputs.Observations.CatalogVoters = []model.NodeID{1, 2} },
			[3]bool{false, true, true}, []string{"catalog_under_replicated"},
		},
		{
			"replicas that cannot vote", func(inputs *Inputs) {
				inputs.Observations.CatalogVoters = []model.NodeID{1, 2, 3}
				inputs.Failures = map[string]NodeFailures{
					"a": {Rejoining: catalog.RejoiningReplicas{HasCatalog: true, Shards: []model.ShardID{0}}},
				}
			},
			[3]bool{false, true, true}, []string{"catalog_under_replicated", "shard_under_replicated"},
		},
		{
			"failing node", func(inputs *Inputs) { inputs.Observations.Failures = map[model.NodeID]string{1: "EROFS"} },
			[3]bool{false, true, true}, []string{"node_failing", "shard_under_replicated", "part_under_replicated"},
		},
		{
			"failing node under a leader of 0.3.0",
			func(inputs *Inputs) { inputs.Failures = map[string]NodeFailures{"a": {Replicas: "missing log"}} },
			[3]bool{false, true, true}, []string{"node_failing", "shard_under_replicated", "part_under_replicated"},
		},
		{
			"unreachable holders", func(inputs *Inputs) {
				inputs.Failures = map[string]NodeFailures{"a": {Unreachable: "refused"}, "b": {Unreachable: "refused"}}
			},
			[3]bool{}, []string{"node_unreachable", "no_quorum", "part_unreachable"},
		},
		{
			"expired part without a copy",
			func(inputs *Inputs) { inputs.Parts[0] = &catalog.Part{EndEpoch: 1} },
			[3]bool{false, false, true}, []string{"part_unreachable"},
		},
		{
			"cold data without an object store",
			func(inputs *Inputs) { inputs.Failures = map[string]NodeFailures{"b": {LacksObjectStore: true}} },
			[3]bool{true, false, true}, []string{"object_store"},
		},
		{
			"keys file", func(inputs *Inputs) { inputs.Failures = map[string]NodeFailures{"b": {Keys: "denied"}} },
			[3]bool{true, true, true}, []string{"keys_file"},
		},
		{
			"expired certificate",
			func(inputs *Inputs) { inputs.Failures = map[string]NodeFailures{"b": {Certificate: "expired"}} },
			[3]bool{false, true, true}, []string{"node_certificate"},
		},
		{
			"stalled shard", func(inputs *Inputs) { inputs.Epoch.SealedAt = int64(time.Minute) },
			[3]bool{true, true, false}, []string{"shard_stalled"},
		},
		{
			"stalled sealer", func(inputs *Inputs) { inputs.EpochAge = 11 * time.Second },
			[3]bool{true, false, true}, []string{"epoch_stalled"},
		},
		{
			"backlog", func(inputs *Inputs) { inputs.Failures = map[string]NodeFailures{"c": {Backlog: "full"}} },
			[3]bool{true, true, false}, []string{"flush_backlog"},
		},
		{
			"object store",
			func(inputs *Inputs) { inputs.Failures = map[string]NodeFailures{"b": {ObjectStore: "denied"}} },
			[3]bool{true, false, true}, []string{"object_store"},
		},
	}
	for _, testCase := range testCases {
		inputs := newHealthyInputs()
		testCase.change(&inputs)
		actual := Assess(inputs)
		var kinds []string
		for _, problem := range actual.Problems {
			kinds = append(kinds, problem.Kind)
		}
		properties := [3]bool{actual.Safe, actual.Readable, actual.Writable}
		if properties != testCase.expectedProperties || !slices.Equal(kinds, testCase.expectedKinds) {
			t.Errorf("%s: health=%+v, expected %v and kinds=%v",
				testCase.name, actual, testCase.expectedProperties, testCase.expectedKinds)
		}
	}
}

func TestEpochAgeIgnoresTheTimeOfTheSeal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var epoch atomic.Pointer[catalog.Epoch]
		monitor := EpochMonitor{GetNewestEpoch: epoch.Load}
		go monitor.Run(t.Context())
		for index, clockOffset := range []time.Duration{time.Hour, -time.Hour} {
			epoch.Store(&catalog.Epoch{
				Number: model.EpochNumber(index), SealedAt: time.Now().Add(clockOffset).UnixNano(),
			})
			time.Sleep(time.Minute)
			if age, expected := monitor.GetAge(), time.Minute; age > expected || age < expected-epochPollInterval {
				t.Errorf("clock_offset=%s: age=%s, expected %s", clockOffset, age, expected)
			}
		}
	})
}
