package catalog

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// addColdPart returns a merged part with only an object, which the newest epoch includes.
func (f *fixture) addColdPart() *Part {
	input := f.flushPart()
	f.seal(time.Second)
	f.mustApply(Command{Rewrite: &RewriteCommand{
		Inputs: []model.PartID{input.ID}, Outputs: []Part{f.reservePart(1, model.Cold)},
	}})
	f.seal(time.Second)
	return f.state.GetPart(input.ID + 1)
}

// countPlannedRows counts the rows in the parts and manifest files of a plan.
func (f *fixture) countPlannedRows(epoch *Epoch) (rowCount int64) {
	plan, err := f.state.BuildPlan(epoch, Selector{Tenant: testTenant, Times: model.AllTime})
	if err != nil {
		f.reporter.Fatalf("BuildPlan: %v", err)
	}
	for _, planned := range plan.Parts {
		rowCount += countRows(*planned.Part)
	}
	for _, manifest := range plan.Manifests {
		rowCount += countRows(*manifest)
	}
	return rowCount
}

func TestAbsenceChangesNoSealedEpoch(t *testing.T) {
	f := newFixture(t)
	part := f.addColdPart()
	ids, epochs := []model.PartID{part.ID}, []*Epoch{f.pin(time.Hour).Epoch}
	for _, command := range []AbsenceCommand{{Lost: ids}, {Returned: ids}} {
		f.mustApply(Command{Absence: &command})
		f.seal(time.Second)
		previous, next := epochs[len(epochs)-1], f.pin(time.Hour).Epoch
		if changes := f.state.ListRowChanges(previous.Number, next.Number); len(changes) != 1 ||
			changes[0].ChangedRows.Times != part.Times || changes[0].ChangedRows.Tenant != testTenant {
			t.Errorf("command=%+v has changes=%+v, expected the rows of the part", command, changes)
		}
		epochs = append(epochs, next)
	}
	f.seal(2 * RecentEpochLifetime)
	for index, expectedCount := range []int64{1, 0, 1} {
		if count := f.countPlannedRows(epochs[index]); count != expectedCount {
			t.Errorf("epoch_index=%d has row_count=%d, expected %d", index, count, expectedCount)
		}
	}
	if len(f.state.ListLosses(epochs[0], testTenant)) != 0 || len(f.state.ListLosses(epochs[1], "other")) != 0 ||
		!slices.Equal(f.state.ListLosses(epochs[1], testTenant), []model.TimeRange{part.Times}) {
		t.Errorf("losses=%+v, expected one of the part from epoch=%d", f.state.Losses, epochs[1].Number)
	}

	// Both of these would change the rows of the epoch that omits the part.
	if f.state.IsMergeable(f.state.GetPart(part.ID)) {
		t.Error("the part is mergeable")
	}
	f.expectError(Command{Rewrite: &RewriteCommand{
		Inputs: ids, Outputs: []Part{f.reservePart(1, model.Cold)}, Horizon: epochs[0].Number,
	}}, model.CodeConflict)
}

func TestRepeatedAbsencesChangeNoSealedEpoch(t *testing.T) {
	f := newFixture(t)
	ids, epochs := []model.PartID{f.addColdPart().ID}, []*Epoch{f.pin(time.Hour).Epoch}
	for _, command := range []AbsenceCommand{
		{Lost: ids}, {Returned: ids}, {Lost: ids, IsFinal: true}, {Returned: ids}, {Returned: ids, AcceptsDuplicates: true},
		{Lost: ids}, {Returned: ids},
	} {
		f.mustApply(Command{Absence: &command})
		f.seal(time.Second)
		epochs = append(epochs, f.pin(time.Hour).Epoch)
	}
	f.seal(2 * RecentEpochLifetime)
	for index, expectedCount := range []int64{1, 0, 1, 0, 0, 1, 0, 1} {
		if count := f.countPlannedRows(epochs[index]); count != expectedCount {
			t.Errorf("epoch_index=%d has row_count=%d, expected %d", index, count, expectedCount)
		}
	}
	expected, unpacked := f.state.GetPart(ids[0]), Absence{}
	err := unpackParts(packPartList([]Part{*expected}), checkpointVersion, func(part *Part) {
		unpacked = part.GetAbsence()
	})
	if err != nil || !reflect.DeepEqual(unpacked, expected.GetAbsence()) {
		t.Errorf("unpacked absence=%+v error=%v, expected %+v", unpacked, err, expected.GetAbsence())
	}

	f.seal(2 * time.Hour)
	f.seal(2 * RecentEpochLifetime)
	f.mustApply(Command{Absence: &AbsenceCommand{Lost: ids}})
	if ranges := f.state.GetPart(ids[0]).GetAbsence().EarlierRanges; len(ranges) != 0 {
		t.Errorf("earlier_ranges=%v after the expiry of all pins, expected none", ranges)
	}
}

func TestFinalAbsenceOutlastsAReturnAndAnImport(t *testing.T) {
	f := newFixture(t)
	ids := []model.PartID{f.addColdPart().ID}
	f.mustApply(Command{Absence: &AbsenceCommand{Lost: ids, IsFinal: true}})
	f.mustApply(Command{Absence: &AbsenceCommand{Returned: ids}})
	restored, packedParts := newFixture(t), packPartList([]Part{*f.state.GetPart(ids[0])})
	if err := unpackParts(packedParts, checkpointVersion, func(part *Part) {
		restored.mustApply(Command{Import: &ImportCommand{SourceCluster: 99, Parts: []Part{*part}}})
	}); err != nil {
		t.Fatal(err)
	}
	for _, cluster := range []*fixture{f, restored} {
		cluster.seal(time.Second)
		if count := cluster.countPlannedRows(cluster.state.GetNewestEpoch()); count != 0 ||
			!cluster.state.GetPart(ids[0]).GetAbsence().IsFinal {
			t.Errorf("row_count=%d part=%+v, expected a final absence", count, cluster.state.GetPart(ids[0]))
		}
	}
}

func TestRecoveryBeforeVersion060CanHaveLostAnyEarlierIndex(t *testing.T) {
	for version, isExpected := range map[model.ClusterVersion]bool{model.Version050: true, model.Version060: false} {
		f := newFixtureAtVersion(t, 1, version)
		f.seal(time.Second)
		recoveryTime := testStartTime + int64(time.Minute)
		f.mustApply(Command{Recover: &RecoverCommand{WallTime: recoveryTime, Shards: []ShardRecovery{{}}}})
		for offset, canBeLost := range map[time.Duration]bool{-time.Hour: isExpected, time.Hour: false} {
			times := model.TimeRange{Start: recoveryTime + int64(offset), End: recoveryTime + int64(offset) + 1}
			if epoch := f.state.FindLostIndexEpoch(times); (epoch != 0) != canBeLost {
				t.Errorf("version=%d offset=%s: lost_epoch=%d, expected a lost index: %t", version, offset, epoch, canBeLost)
			}
		}
	}
}

func TestResentPartReturnsOnlyByACurrentComparison(t *testing.T) {
	f := newFixture(t)
	part := f.addColdPart()
	ids, before := []model.PartID{part.ID}, f.pin(time.Hour).Epoch
	beginReturn := func() *ComparedPart {
		f.mustApply(Command{Absence: &AbsenceCommand{Lost: ids, ResendEpoch: before.Number + 1}})
		f.mustApply(Command{Absence: &AbsenceCommand{Returned: ids}})
		return &ComparedPart{ID: part.ID, ReturnIndex: f.state.GetPart(part.ID).GetAbsence().ReturnIndex,
			ResentRowCount: 1}
	}
	outdated, current := beginReturn(), beginReturn()
	expected, unpacked := f.state.GetPart(part.ID), Absence{}
	err := unpackParts(packPartList([]Part{*expected}), checkpointVersion, func(part *Part) {
		unpacked = part.GetAbsence()
	})
	if err != nil || !expected.IsAbsent() || !reflect.DeepEqual(unpacked, expected.GetAbsence()) {
		t.Errorf("unpacked absence=%+v error=%v, expected the open absence=%+v", unpacked, err, expected.GetAbsence())
	}
	f.expectError(Command{Absence: &AbsenceCommand{Compared: outdated}}, model.CodeConflict)
	miscounted := ComparedPart{ID: part.ID, ReturnIndex: current.ReturnIndex, ResentRowCount: 2}
	f.expectError(Command{Absence: &AbsenceCommand{Compared: &miscounted}}, model.CodeInvalidArgument)
	f.mustApply(Command{Absence: &AbsenceCommand{Compared: current}})
	f.seal(2 * RecentEpochLifetime)
	if beforeCount, count := f.countPlannedRows(before), f.countPlannedRows(f.state.GetNewestEpoch()); beforeCount != 1 || count != 0 {
		t.Errorf("row_count=%d before the loss and row_count=%d after it, expected 1 and 0", beforeCount, count)
	}
}
