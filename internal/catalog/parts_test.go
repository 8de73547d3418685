package catalog

import (
	"testing"

	"github.com/epochstore/epochstore/internal/model"
)

func TestRelocationKeepsOneCopyOnEachOfTwoNodes(t *testing.T) {
	for _, testCase := range []struct {
		name       string
		added      []Location
		removed    []int // Indexes of the copies, which are on nodes 1 and 2.
		lostNode   model.NodeID
		minVersion model.ClusterVersion // From which it is accepted. Zero is never.
	}{
		{name: "move of one copy", added: []Location{{Node: 3}}, removed: []int{0}, minVersion: model.Version040},
		{name: "move to the bucket", added: []Location{{Tier: model.Cold}}, removed: []int{0, 1}, minVersion: model.Version040},
		{name: "removal of a damaged copy", removed: []int{0}, minVersion: model.Version040},
		{name: "both copies on one node", added: []Location{{Node: 2}}, removed: []int{0}},
		{name: "one copy remains", added: []Location{{Node: 3}}, removed: []int{0, 1}},
		{name: "repeated repair", added: []Location{{Node: 2}}},
		{name: "third copy", added: []Location{{Node: 3}}, minVersion: model.Version050},
		{name: "two objects", added: []Location{{Tier: model.Cold}, {Tier: model.Cold}}},
		{name: "an object and two files on one node", added: []Location{{Tier: model.Cold}, {Node: 2}}},
		{name: "an object and files in two tiers", added: []Location{{Tier: model.Cold}, {Tier: model.Warm, Node: 3}}},
		{
			name: "a file beside an object", added: []Location{{Tier: model.Cold}}, removed: []int{0},
			minVersion: model.Version050,
		},
		{name: "only a lost node's copy remains", removed: []int{0}, lostNode: 2},
	} {
		for _, version := range []model.ClusterVersion{model.Version030, model.Version040, model.Version050} {
			f := newFixture(t)
			f.state.ClusterVersion = version
			part := f.flushPart()
			f.mustApply(Command{Seal: &SealCommand{Nodes: []NodeStatus{{ID: testCase.lostNode, Lost: true}}}})
			command := RelocateCommand{
				Part: part.ID, Add: f.mustApply(Command{Reserve: &ReserveCommand{Locations: testCase.added}}).Locations,
			}
			for _, index := range testCase.removed {
				command.Remove = append(command.Remove, part.Locations[index].Copy)
			}
			// A log of 0.3.0 must replay with its original results.
			isExpected := (testCase.minVersion != 0 && version >= testCase.minVersion) || version == model.Version030
			if err := f.apply(Command{Relocate: &command}).Error; (err == nil) != isExpected {
				t.Errorf("%s at version=%d: error=%v, expected is_accepted=%t", testCase.name, version, err, isExpected)
			}
		}
	}
}

func TestPartWithoutACopyAcceptsOne(t *testing.T) {
	f := newFixture(t)
	f.state.ClusterVersion = model.Version040
	part := f.flushPart()
	f.state.retireNode(1, DeclaredLost)
	f.state.retireNode(2, DeclaredLost)
	locations := f.mustApply(Command{Reserve: &ReserveCommand{Locations: []Location{{Node: 3}}}}).Locations
	f.mustApply(Command{Relocate: &RelocateCommand{Part: part.ID, Add: locations}})
}

func TestPartWithADamagedCopyIsUnderReplicated(t *testing.T) {
	f := newFixture(t)
	observations := Observations{DamagedCopies: map[model.CopyID]bool{f.flushPart().Locations[0].Copy: true}}
	expectedCount := f.state.ComputeStatistics().UnderReplicated + 1
	if count := f.state.ComputeObservedStatistics(observations).UnderReplicated; count != expectedCount {
		t.Errorf("under_replicated=%d, expected %d", count, expectedCount)
	}
}
