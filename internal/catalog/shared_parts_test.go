package catalog

import (
	"testing"

	"github.com/epochstore/epochstore/internal/model"
)

func TestStatesShareOnlyEqualParts(t *testing.T) {
	replica, follower, restored := newFixture(t), newFixture(t), NewState()
	ShareParts(replica.state, follower.state)
	for index, rowCounts := range [][2]int{{1, 1}, {1, 2}} {
		log := model.LogRange{After: uint64(index), Through: uint64(index + 1)}
		for position, f := range []*fixture{replica, follower} {
			f.mustApply(Command{Flush: &FlushCommand{Log: log, Part: new(f.reservePart(rowCounts[position], model.Hot))}})
		}
		isShared := replica.state.FindCoveragePart(0, log.After) == follower.state.FindCoveragePart(0, log.After)
		if isShared != (rowCounts[0] == rowCounts[1]) {
			t.Errorf("parts with row_counts=%v have is_shared=%t", rowCounts, isShared)
		}
	}
	ShareParts(replica.state, restored)
	if err := restored.Restore(replica.state.CreateCheckpoint().Encode()); err != nil ||
		restored.FindCoveragePart(0, 0) != replica.state.FindCoveragePart(0, 0) {
		t.Errorf("a restored state has error=%v or its own part, expected a shared one", err)
	}
}

func TestMergeCandidatesAreTheLiveFlushedAndSmallParts(t *testing.T) {
	f := newFixture(t)
	f.mustApply(Command{Flush: &FlushCommand{Log: model.LogRange{Through: 1}, Part: new(f.reservePart(2, model.Hot))}})
	candidates := f.state.ListMergeCandidates()
	if len(candidates) != 1 {
		t.Fatalf("candidates=%+v, expected the flushed part", candidates)
	}
	small, large := f.reservePart(1, model.Hot), f.reservePart(1, model.Hot)
	large.SizeBytes = MaxSmallPartBytes
	f.mustApply(Command{Rewrite: &RewriteCommand{Inputs: []model.PartID{candidates[0].ID}, Outputs: []Part{small, large}}})
	if candidates = f.state.ListMergeCandidates(); len(candidates) != 1 || candidates[0].Locations[0] != small.Locations[0] {
		t.Errorf("candidates=%+v, expected the small output", candidates)
	}
}
