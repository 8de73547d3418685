package catalog

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

func TestExtensionKeepsOnePinOfABatch(t *testing.T) {
	f := newFixture(t)
	pin := f.mustApply(Command{Pin: &PinCommand{Tenant: testTenant, Lease: time.Hour, MaxPins: 9, Count: 3}}).Index
	extend := func(ordinal uint8, lease time.Duration) Command {
		return Command{ExtendPin: &ExtendPinCommand{Tenant: testTenant, Pin: pin, Ordinal: ordinal, Lease: lease, MaxCount: 1}}
	}
	f.mustApply(extend(0, model.Day))
	f.expectError(extend(1, model.Day), model.CodeConflict)
	f.mustApply(extend(0, 0))
	f.mustApply(extend(2, model.Day))
	f.mustApply(Command{Release: &ReleaseCommand{Pin: pin, Ordinal: 2}})
	f.mustApply(extend(1, time.Minute))
	f.mustApply(extend(1, model.Day))
	f.seal(time.Second)
	f.seal(model.Day - time.Second)
	snapshots := f.state.ListSnapshots(testTenant, SnapshotReference{}, 9)
	if len(snapshots) != 1 || f.parseID(snapshots[0].ID).Ordinal != 1 || snapshots[0].ExpiresAt != int64(model.Day) {
		t.Fatalf("snapshots=%+v, expected only ordinal=1 with its extended expiry", snapshots)
	}
	f.expectError(extend(0, model.Day), model.CodeGone)
	if f.seal(time.Second); f.state.HasPins(snapshots[0].Epoch.Number) || f.state.ComputeStatistics().PinCount != 0 {
		t.Error("the pin has outlasted its extension")
	}
}

func TestAnExtensionDoesNotShortenThatOfAnotherHolder(t *testing.T) {
	f := newFixture(t)
	pin := f.mustApply(Command{Pin: &PinCommand{Tenant: testTenant, Lease: time.Hour, MaxPins: 9, Count: 1}}).Index
	for index, lease := range []time.Duration{model.Day, time.Second, 0} {
		holder := []string{"first", "second", "second"}[index]
		f.mustApply(Command{ExtendPin: &ExtendPinCommand{Tenant: testTenant, Pin: pin, Lease: lease, MaxCount: 2, Holder: holder}})
	}
	f.seal(time.Second)
	f.seal(model.Day - time.Second)
	if snapshots := f.state.ListSnapshots(testTenant, SnapshotReference{}, 9); len(snapshots) != 1 {
		t.Errorf("snapshots=%+v, expected that of the longest extension", snapshots)
	}
}
