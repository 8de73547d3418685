package catalog

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

// TestPackedPartsKeepEveryField draws each field by reflection, so it fails if a new field of Part is not encoded.
func TestPackedPartsKeepEveryField(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var parts partTree
		for _, part := range rapid.SliceOf(rapid.Make[Part]()).Draw(t, "parts") {
			parts.Set(part.ID, &part)
		}
		var actual []*Part
		packedData := packParts(&parts)
		err := unpackParts(packedData, checkpointVersion, func(part *Part) { actual = append(actual, part) })
		if err != nil {
			t.Fatal(err)
		}
		if difference := cmp.Diff(parts.Values(), actual, cmpopts.EquateEmpty()); difference != "" {
			t.Fatalf("the unpacked parts differ:\n%s", difference)
		}
		if len(packedData) > 0 && !model.HasCode(
			unpackParts(packedData[:len(packedData)-1], checkpointVersion, func(*Part) {}), model.CodeCorrupt) {
			t.Fatal("truncated input is not reported as corrupt")
		}
	})
}

func newFixtureWithColdPart(t *testing.T) *fixture {
	f := newFixture(t)
	part := Part{ID: 1, Kind: Rewritten, Segments: []model.Segment{{Tenant: testTenant}}, Locations: []Location{
		{Copy: 1, Tier: model.Cold},
	}}
	f.mustApply(Command{Import: &ImportCommand{SourceCluster: 2, Parts: []Part{part}}})
	return f
}

func TestRestoreReadsVersion1(t *testing.T) {
	f := newFixtureWithColdPart(t)
	checkpoint := f.state.CreateCheckpoint()
	checkpoint.Version, checkpoint.Parts = 1, checkpoint.parts.Values()
	restoredState := NewState()
	if err := restoredState.Restore(wire.Marshal(checkpoint)); err != nil {
		t.Fatal(err)
	}
	if !reflect.DeepEqual(restoredState.GetPart(1), f.state.GetPart(1)) {
		t.Errorf("the restored part is %+v, expected %+v", restoredState.GetPart(1), f.state.GetPart(1))
	}
}

func TestCheckpointIgnoresLaterCommands(t *testing.T) {
	f := newFixtureWithColdPart(t)
	expected, checkpoint := f.state.CreateCheckpoint().Encode(), f.state.CreateCheckpoint()
	f.mustApply(Command{Rewrite: &RewriteCommand{Inputs: []model.PartID{1}}})
	if !bytes.Equal(checkpoint.Encode(), expected) {
		t.Error("a command after CreateCheckpoint changed the encoding")
	}
}

func TestEpochExpiresAfterItsLastPin(t *testing.T) {
	f := newFixture(t)
	pinnedEpoch, snapshots := f.state.GetNewestEpoch(), []Snapshot{f.pin(time.Hour), f.pin(time.Hour)}
	f.seal(0)
	unpinnedEpoch := f.state.GetNewestEpoch()
	if err := f.state.Restore(f.state.CreateCheckpoint().Encode()); err != nil {
		t.Fatal(err)
	}
	for _, snapshot := range snapshots {
		f.seal(RecentEpochLifetime + time.Second)
		if f.state.GetEpoch(pinnedEpoch.Number) == nil || f.state.GetEpoch(unpinnedEpoch.Number) != nil {
			t.Fatalf("the oldest epoch is %d, expected only the pinned epoch=%d to remain",
				f.state.GetOldestEpoch().Number, pinnedEpoch.Number)
		}
		f.mustApply(Command{Release: &ReleaseCommand{Pin: f.parseID(snapshot.ID).CatalogIndex}})
	}
	if f.seal(0); f.state.GetEpoch(pinnedEpoch.Number) != nil {
		t.Errorf("epoch=%d is readable after the release of its last pin", pinnedEpoch.Number)
	}
}

func TestScanHoldsNoLock(t *testing.T) {
	f := newFixtureWithColdPart(t)
	parts := f.state.ListParts(func(part *Part) bool {
		f.mustApply(Command{Rewrite: &RewriteCommand{Inputs: []model.PartID{part.ID}}})
		return true
	})
	if len(parts) != 1 || !parts[0].IsLive() {
		t.Errorf("the scan returned parts=%+v, expected the live part", parts)
	}
}
