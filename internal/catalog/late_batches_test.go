package catalog

import (
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

func TestLateBatchesOfAFencedNodeAreStatedOnce(t *testing.T) {
	f := newFixtureAtVersion(t, 1, model.Version060)
	recoveryTime, lateTime := testStartTime+int64(time.Minute), testStartTime+int64(model.Day)
	command := Command{LateBatches: &LateBatchesCommand{
		Node: 1, LastTimes: map[string]int64{"late": lateTime, "early": recoveryTime - 1},
	}}
	f.expectError(command, model.CodeConflict)
	f.mustApply(Command{Recover: &RecoverCommand{
		Nodes: []model.NodeID{1}, WallTime: recoveryTime, IsCatalogRecovered: true,
	}})
	earlierEpoch := f.state.GetNewestEpoch()
	f.mustApply(command)
	f.mustApply(command)
	f.seal(time.Second)
	expected := []model.TimeRange{{Start: recoveryTime, End: lateTime + 1}}
	if actual := f.state.ListLosses(f.state.GetNewestEpoch(), "late"); !slices.Equal(actual, expected) {
		t.Errorf("losses=%v, expected %v", actual, expected)
	}
	if len(f.state.Losses) != 1 || len(f.state.ListLosses(earlierEpoch, "late")) > 0 {
		t.Errorf("losses=%v, expected one, from the next epoch on", f.state.Losses)
	}
}
