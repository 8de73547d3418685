package catalog

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

func TestPartsOnBothSidesOfAPinShareNoManifestFile(t *testing.T) {
	f := newFixture(t)
	earlier := f.addColdPart()
	epoch := f.pin(model.Week).Epoch
	later := f.addColdPart()
	f.seal(2 * RecentEpochLifetime)
	f.expectError(Command{Archive: &ArchiveCommand{
		Inputs: []Part{*earlier, *later}, Manifest: f.reservePart(2, model.Cold),
	}}, model.CodeConflict)

	straddling := *later
	straddling.FirstRowEpoch = epoch.Number
	if _, isArchivable := f.state.FindArchiveGroup(&straddling); isArchivable {
		t.Error("a part of which the pin reads some rows is archivable")
	}

	f.mustApply(Command{Archive: &ArchiveCommand{Inputs: []Part{*later}, Manifest: f.reservePart(1, model.Cold)}})
	f.seal(time.Second)
	if pinned, newest := f.countPlannedRows(epoch), f.countPlannedRows(f.state.GetNewestEpoch()); pinned != 1 || newest != 2 {
		t.Errorf("the pin has row_count=%d and the newest epoch %d, expected 1 and 2", pinned, newest)
	}

	// An unarchived part has the BeginEpoch of its manifest file, which is zero.
	manifest := f.state.ListParts(func(part *Part) bool { return part.Kind == Manifest })[0]
	f.mustApply(Command{Unarchive: &ArchiveCommand{Inputs: []Part{*later}, Manifest: *manifest}})
	unarchived := f.state.ListParts(func(part *Part) bool { return part.ID > manifest.ID })[0]
	f.mustApply(Command{Archive: &ArchiveCommand{Inputs: []Part{*unarchived}, Manifest: f.reservePart(1, model.Cold)}})
	if pinned := f.countPlannedRows(epoch); pinned != 1 {
		t.Errorf("the pin has row_count=%d after a second archiving, expected 1", pinned)
	}
}

func TestUnarchivedPartsOfARestoredFileAreNeverMerged(t *testing.T) {
	f, listed := newFixture(t), buildBackupParts(1)
	manifest := listed[0]
	manifest.Kind, manifest.Level, manifest.Locations = Manifest, FinalLevel, []Location{{Copy: 99, Tier: model.Cold}}
	f.mustApply(Command{Import: &ImportCommand{SourceCluster: 2, Parts: []Part{manifest}}})
	command := Command{Unarchive: &ArchiveCommand{Inputs: listed, Manifest: manifest}}
	f.mustApply(command)
	if parts := f.state.ListParts((*Part).IsLive); len(parts) != 1 || parts[0].Kind != Rewritten ||
		parts[0].Level != FinalLevel {
		t.Errorf("parts=%+v, expected the listed one with level=%d", parts, FinalLevel)
	}
	if version := command.getRequiredVersion(); version != model.Version070 {
		t.Errorf("required_version=%d, expected %d", version, model.Version070)
	}
}
