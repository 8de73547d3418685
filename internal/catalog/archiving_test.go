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
}
