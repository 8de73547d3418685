package catalog

import (
	"encoding/hex"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

func TestSnapshotIDOfAnotherReleaseIsReleasableButNotReadable(t *testing.T) {
	for name, prefix := range map[string][]byte{
		"0.3.0": {snapshotIDVersion030}, "next release": {snapshotIDVersion, byte(issuerVersion + 1)},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			pin := f.parseID(f.pin(time.Hour).ID)
			payload := wire.AppendUvarints(prefix, pin.CatalogIndex, 0, uint64(pin.Ordinal), 0)
			signature := signSnapshotID(f.state.GetCluster().Secret, testTenant, payload)
			reference := f.parseID(hex.EncodeToString(append(payload, signature...)))
			if _, err := f.state.GetSnapshot(testTenant, reference); !model.HasCode(err, model.CodeGone) {
				t.Errorf("the read returned error=%v, expected code=%s", err, model.CodeGone)
			}
			f.mustApply(Command{Release: &ReleaseCommand{Pin: reference.CatalogIndex, Ordinal: reference.Ordinal}})
			if pins := f.state.ListSnapshots(testTenant, SnapshotReference{}, 1); len(pins) > 0 {
				t.Errorf("pins=%v remain after the release", pins)
			}
		})
	}
}

func TestSnapshotIDOfAnAbandonedHistoryIsGone(t *testing.T) {
	abandoned, current := newFixture(t), newFixture(t)
	abandoned.seal(time.Second)
	current.seal(time.Minute)
	reference, currentReference := current.parseID(abandoned.pin(time.Hour).ID), current.parseID(current.pin(time.Hour).ID)
	if reference.CatalogIndex != currentReference.CatalogIndex {
		t.Fatalf("references=%+v and %+v, expected equal indexes", reference, currentReference)
	}
	_, readErr := current.state.GetSnapshot(testTenant, reference)
	releaseErr := current.state.CheckHistory(testTenant, reference)
	if !model.HasCode(readErr, model.CodeGone) || !model.HasCode(releaseErr, model.CodeGone) {
		t.Errorf("read_error=%v, release_error=%v, expected code=%s", readErr, releaseErr, model.CodeGone)
	}
}
