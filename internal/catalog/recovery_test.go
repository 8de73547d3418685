package catalog

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

func TestRecoveryStatesTheLossOfPartsAndEndsAllSnapshots(t *testing.T) {
	f := newFixture(t)
	part, times := f.reservePart(5, model.Hot), model.TimeRange{Start: testStartTime - 9, End: testStartTime - 3}
	part.Segments[0].Times = times
	f.mustApply(Command{Flush: &FlushCommand{Log: model.LogRange{Through: 1}, Part: &part}})
	f.seal(time.Second)
	snapshot := f.pin(time.Hour)
	command := RecoverCommand{Nodes: []model.NodeID{part.Locations[0].Node, part.Locations[1].Node}}
	f.expectError(Command{Recover: &command}, model.CodeConflict)

	command.IsCatalogRecovered = true
	if effects := f.state.PreviewRecovery(&command); effects.LostRowCount != 5 || effects.LostParts.Files != 1 {
		t.Errorf("effects=%+v, expected the loss of one part with 5 rows", effects)
	}
	unknownCopy := f.state.NextCopyID
	f.mustApply(Command{Recover: &command})
	checkpoint := f.state.CreateCheckpoint().Encode()
	if err := f.state.Restore(checkpoint); err != nil || !bytes.Equal(f.state.CreateCheckpoint().Encode(), checkpoint) {
		t.Fatalf("the checkpoint does not restore the state: error=%v", err)
	}
	for range collectionPeriod {
		f.seal(time.Second)
	}
	if _, err := f.state.GetSnapshot(testTenant, f.parseID(snapshot.ID)); !model.HasCode(err, model.CodeGone) {
		t.Errorf("the earlier snapshot gives error=%v, expected code=%s", err, model.CodeGone)
	}
	newest, expected := f.state.GetNewestEpoch(), []model.TimeRange{times}
	for name, periods := range map[string][2][]model.TimeRange{
		"losses":                     {f.state.ListLosses(newest, testTenant), expected},
		"losses of another tenant":   {f.state.ListLosses(newest, "other"), nil},
		"losses of an earlier epoch": {f.state.ListLosses(snapshot.Epoch, testTenant), nil},
		"discarded times":            {f.state.ListDiscardedTimes(snapshot.Epoch.Number), expected},
		"those of a lost epoch":      {f.state.ListDiscardedTimes(snapshot.Epoch.Number + 1), {model.AllTime}},
		"those of a later epoch":     {f.state.ListDiscardedTimes(newest.Number), nil},
	} {
		if !slices.Equal(periods[0], periods[1]) {
			t.Errorf("%s: periods=%v, expected %v", name, periods[0], periods[1])
		}
	}
	if !f.state.IsCopyKnown(unknownCopy) {
		t.Errorf("copy=%d of a lost command counts as an orphan", unknownCopy)
	}
}

func TestRecoveryIsNeededForALostPartThatOnlyAPinReads(t *testing.T) {
	f := newFixture(t)
	part := f.flushPart()
	f.seal(time.Second)
	f.pin(time.Hour)
	f.mustApply(Command{Rewrite: &RewriteCommand{Inputs: []model.PartID{part.ID}}})
	effects := f.state.PreviewRecovery(&RecoverCommand{Nodes: []model.NodeID{1, 2, 3}})
	if !effects.LosesReadableParts || len(effects.Losses) > 0 {
		t.Errorf("effects=%+v, expected the end of the snapshots without a gap", effects)
	}
}
