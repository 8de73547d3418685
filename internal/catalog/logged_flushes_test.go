package catalog

import (
	"testing"

	"github.com/epochstore/epochstore/internal/model"
)

// flushLoggedParts commits one for each of the entries 1 to count.
func (f *fixture) flushLoggedParts(count uint64) []*Part {
	for after := range count {
		part := f.reservePart(1, model.Hot)
		part.IsInLog = true
		f.mustApply(Command{Flush: &FlushCommand{Log: model.LogRange{After: after, Through: after + 1}, Part: &part}})
	}
	return f.state.ListLoggedFlushes(0)
}

func TestLogIsReleasedByAThirdFileAnObjectAMergeOrAReplacement(t *testing.T) {
	f := newFixture(t)
	parts := f.flushLoggedParts(5)
	expectReleased := func(expected uint64) {
		t.Helper()
		restored := NewState()
		if err := restored.Restore(f.state.CreateCheckpoint().Encode()); err != nil {
			t.Fatal(err)
		}
		for _, state := range []*State{f.state, restored} {
			if index := state.GetReleasedIndex(0); index != expected {
				t.Fatalf("released_index=%d, expected %d", index, expected)
			}
		}
	}
	addCopy := func(part *Part, location Location, removed ...model.CopyID) {
		added := f.mustApply(Command{Reserve: &ReserveCommand{Locations: []Location{location}}}).Locations
		f.mustApply(Command{Relocate: &RelocateCommand{Part: part.ID, Add: added, Remove: removed}})
	}
	addCopy(parts[0], Location{Node: 3}, parts[0].Locations[0].Copy)
	expectReleased(0)
	addCopy(parts[1], Location{Tier: model.Cold})
	expectReleased(0)
	addCopy(parts[0], Location{Node: 1})
	expectReleased(2)

	replace := func(rowCount int) Command {
		return Command{Flush: &FlushCommand{Log: parts[2].Log, Part: new(f.reservePart(rowCount, model.Hot)), Replaces: parts[2].ID}}
	}
	f.expectError(replace(2), model.CodeInvalidArgument)
	f.mustApply(replace(1))
	f.expectError(replace(1), model.CodeConflict)
	expectReleased(3)
	for cut, previous := range parts {
		if part := f.state.FindCoveragePart(0, uint64(cut)); part == nil || part.Log != previous.Log ||
			(part.ID == previous.ID) == (cut == 2) || part.Visibility != previous.Visibility {
			t.Errorf("cut=%d has part=%+v, and had %+v", cut, part, previous)
		}
	}

	f.seal(0)
	f.mustApply(Command{Rewrite: &RewriteCommand{
		Inputs: []model.PartID{parts[3].ID}, Outputs: []Part{f.reservePart(1, model.Cold)},
		Horizon: f.state.PlanMerge(parts[3:4]).Horizon,
	}})
	expectReleased(4)
	f.mustApply(Command{Rewrite: &RewriteCommand{Inputs: []model.PartID{parts[4].ID}}}) // A pin can retain an expired part.
	expectReleased(4)
}

func TestRecoveryGivesUpALoggedFlushOnlyWithItsEntries(t *testing.T) {
	for name, testCase := range map[string]struct {
		command           RecoverCommand
		expectedKeptCount int
	}{
		"the shard has a majority":   {RecoverCommand{}, 2},
		"the shard keeps its log":    {RecoverCommand{Shards: []ShardRecovery{{CommitIndex: 2, LastIndex: 2}}}, 2},
		"the first entry is lost":    {RecoverCommand{CompactedIndexes: map[model.ShardID]uint64{0: 1}}, 1},
		"the shard discards its log": {RecoverCommand{Shards: []ShardRecovery{{}}}, 0},
	} {
		f := newFixture(t)
		f.flushLoggedParts(2)
		testCase.command.Nodes, testCase.command.IsCatalogRecovered = []model.NodeID{1, 2}, true
		lostCount := int(f.state.PreviewRecovery(&testCase.command).LostRowCount)
		f.mustApply(Command{Recover: &testCase.command})
		if keptCount := len(f.state.ListLoggedFlushes(0)); keptCount != testCase.expectedKeptCount || lostCount != 2-keptCount {
			t.Errorf("%s: kept_count=%d and lost_count=%d", name, keptCount, lostCount)
		}
	}
}
