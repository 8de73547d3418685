package catalog

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

func TestErasedTimesOutlastRestores(t *testing.T) {
	erasedTimes, otherTimes := model.TimeRange{Start: 10, End: 20}, model.TimeRange{Start: 30, End: 40}
	original := newFixture(t)
	original.state.Erasures = []Erasure{{Selector: Selector{Tenant: testTenant}, ChangedTimes: erasedTimes}}
	restore := func(source *fixture, hasErasedTimes bool) *fixture {
		source.state.Backups.Point = &RestorePoint{}
		metadata, restored := source.state.getBackupMetadata(), newFixture(t)
		metadata.Erasures, metadata.HasErasedTimes = nil, hasErasedTimes && metadata.HasErasedTimes
		restored.seal(time.Second)
		restored.mustApply(Command{Import: &ImportCommand{SourceCluster: 99, Metadata: &metadata}})
		return restored
	}
	state := restore(restore(original, true), true).state
	if !state.CanHaveErasedRows(testTenant, erasedTimes) || state.CanHaveErasedRows(testTenant, otherTimes) ||
		state.CanHaveErasedRows("other", erasedTimes) {
		t.Errorf("erased_times=%v, expected only %v of tenant=%s", state.ErasedTimes, erasedTimes, testTenant)
	}
	if !restore(original, false).state.CanHaveErasedRows("other", otherTimes) {
		t.Error("a backup of an earlier release excludes erased rows")
	}
}
