package catalog

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/model"
)

// newRetirementFixture has shards with the voters 1 to 3, and a part on the nodes 1 and 2.
func newRetirementFixture(t *testing.T, downNodes ...model.NodeID) *fixture {
	f := newFixture(t)
	f.mustApply(Command{RaiseVersion: &RaiseVersionCommand{}})
	f.flushPart()
	seal := SealCommand{WallTime: testStartTime}
	for shard := range model.ShardID(testShardCount) {
		seal.Shards = append(seal.Shards,
			ShardReport{Shard: shard, AppliedIndex: 1, Leader: 3, Voters: []model.NodeID{1, 2, 3}})
	}
	for _, id := range downNodes {
		seal.Nodes = append(seal.Nodes, NodeStatus{ID: id})
	}
	f.mustApply(Command{Seal: &seal})
	return f
}

func TestStateMachineRetiresNoRunningOrNeededNode(t *testing.T) {
	replace := Command{RegisterNode: newTestNode(4, "node-1")}
	declareLost := func(id model.NodeID) Command { return Command{DeclareLost: &DeclareLostCommand{Node: id}} }
	f := newRetirementFixture(t)
	f.expectError(replace, model.CodeConflict)
	f.expectError(declareLost(1), model.CodeConflict)

	f = newRetirementFixture(t, 1, 3)
	f.expectError(replace, model.CodeUnavailable)
	f.mustApply(declareLost(3))
	f.expectError(declareLost(1), model.CodeConflict)

	newRetirementFixture(t, 1).mustApply(replace)
}

func TestLossMustLeaveTheCatalogAMajority(t *testing.T) {
	f := newRetirementFixture(t, 1)
	observations := Observations{CatalogVoters: []model.NodeID{1, 2, 99}} // The last is no member.
	if err := f.state.CheckRedundancy(f.state.GetNode(1), DeclaredLost, observations); err == nil {
		t.Error("the catalog would keep one of three voters")
	}
}

func TestNewMemberAwaitsOnlyTheRepairsOfItsRoles(t *testing.T) {
	f := newRetirementFixture(t, 1)
	observations := Observations{CatalogVoters: []model.NodeID{2, 3, 4}}
	f.mustApply(Command{RegisterNode: newTestNode(4, "node-1")})
	for _, voters := range [][]model.NodeID{nil, {1, 2, 3, 4}} {
		if f.state.DescribePendingRepair(RoleCatalog, Observations{CatalogVoters: voters}) == "" {
			t.Errorf("no repair is pending with catalog voters=%v", voters)
		}
	}
	for roles, expected := range map[Roles]bool{RoleCatalog: false, RoleHot: true, RoleWarm: true} {
		if actual := f.state.DescribePendingRepair(roles, observations); (actual != "") != expected {
			t.Errorf("roles=%v: pending repair=%q, expected one: %t", roles.ListNames(), actual, expected)
		}
	}
}

func TestNewMemberAwaitsTheThirdFileOfAPartWithFiveVoters(t *testing.T) {
	for _, testCase := range []struct {
		voterCount int
		usedBytes  int64
		isPending  bool
	}{{5, 0, true}, {3, 0, false}, {5, 90, false}} {
		f := newRetirementFixture(t)
		voters := []model.NodeID{1, 2, 3, 4, 5}[:testCase.voterCount]
		for _, id := range voters {
			node := newTestNode(id, fmt.Sprint("node-", id))
			node.Roles, node.Disk = RoleHot, DiskUsage{CapacityBytes: 100, UsedBytes: testCase.usedBytes}
			f.mustApply(Command{RegisterNode: node})
		}
		f.state.shards[0].DesiredNodes, f.state.shards[0].Voters = voters, voters
		object := f.mustApply(Command{Reserve: &ReserveCommand{Locations: []Location{{Tier: model.Cold}}}}).Locations
		f.mustApply(Command{Relocate: &RelocateCommand{Part: f.state.ListLocalParts()[0].ID, Add: object}})
		f.flushPart()
		if repair := f.state.DescribePendingRepair(RoleWarm, Observations{}); (repair != "") != testCase.isPending {
			t.Errorf("%+v: pending repair=%q", testCase, repair)
		}
	}
}

func TestRunningNodeWithTheOnlyFileOfAPartMustBeDrained(t *testing.T) {
	f := newFixture(t)
	f.state.ClusterVersion = model.Version050
	f.mustApply(Command{RegisterNode: newTestNode(4, "node-4")})
	f.mustApply(Command{Seal: &SealCommand{WallTime: testStartTime, Nodes: []NodeStatus{{ID: 4, Up: true}}}})
	part := f.flushPart()
	reserve := ReserveCommand{Locations: []Location{{Tier: model.Warm, Node: 4}, {Tier: model.Cold}}}
	f.mustApply(Command{Relocate: &RelocateCommand{
		Part: part.ID, Add: f.mustApply(Command{Reserve: &reserve}).Locations,
		Remove: []model.CopyID{part.Locations[0].Copy, part.Locations[1].Copy},
	}})
	removal := Command{RemoveNode: &RemoveNodeCommand{Name: "node-4"}}
	f.expectError(removal, model.CodeConflict)
	f.mustApply(Command{Seal: &SealCommand{WallTime: testStartTime, Nodes: []NodeStatus{{ID: 4, Lost: true}}}})
	f.mustApply(removal)
}
