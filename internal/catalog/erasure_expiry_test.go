package catalog

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

func TestErasureRevokesALaterSnapshotOnlyIfThatRetainsAnExpiredPart(t *testing.T) {
	for _, testCase := range []struct{ isFlush, expires, revokes bool }{
		{true, true, true}, {false, true, true}, {true, true, false}, {true, false, true}, {false, false, true},
	} {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			f := newFixture(t)
			part := f.addMergedPart()
			f.beginErasure()
			f.updateErasure(ErasureCommand{EndsStep: true})
			if testCase.revokes {
				f.updateErasure(ErasureCommand{RevokesSnapshots: true})
			}
			if testCase.isFlush {
				part = f.flushPart()
			}
			f.seal(time.Second)
			earlier := f.pin(model.Day)
			if testCase.expires {
				f.mustApply(Command{Rewrite: &RewriteCommand{Inputs: []model.PartID{part.ID}}})
			} else {
				f.mustApply(f.buildMerge(part))
			}
			f.seal(time.Second)
			later := f.pin(model.Day)
			for f.getErasure().Phase != DeletingCopies {
				f.updateErasure(ErasureCommand{EndsStep: true})
			}
			f.expireRecentEpochs()
			parts := f.state.ListParts(f.getErasure().AwaitsDeletionOf)
			if expected := testCase.expires && !testCase.revokes; (len(parts) > 0) != expected {
				t.Errorf("awaited_parts=%+v, expected is_waiting=%t", parts, expected)
			}
			_, err := f.state.GetSnapshot(testTenant, f.parseID(earlier.ID))
			if expected := testCase.expires && testCase.revokes; model.HasCode(err, model.CodeGone) != expected {
				t.Errorf("the earlier snapshot has error=%v, expected is_revoked=%t", err, expected)
			}
			if _, err := f.state.GetSnapshot(testTenant, f.parseID(later.ID)); err != nil {
				t.Errorf("the later snapshot has error=%v", err)
			}
		})
	}
}

func TestFinalizationLetsAnErasureRevokeTheSnapshotOfAnExpiredPart(t *testing.T) {
	f := newFixture(t)
	part := f.addMergedPart()
	f.state.ClusterVersion = model.Version050
	f.beginErasure()
	f.updateErasure(ErasureCommand{EndsStep: true})
	f.updateErasure(ErasureCommand{RevokesSnapshots: true})
	f.seal(time.Second)
	pin := Command{Pin: &PinCommand{Tenant: testTenant, Lease: model.Day, MaxPins: 2}}
	f.mustApply(pin)
	f.mustApply(Command{Rewrite: &RewriteCommand{Inputs: []model.PartID{part.ID}}})
	f.seal(time.Second)
	later := SnapshotReference{CatalogIndex: f.mustApply(pin).Index}
	for f.getErasure().Phase != DeletingCopies {
		f.updateErasure(ErasureCommand{EndsStep: true})
	}
	if f.expireRecentEpochs(); len(f.state.ListParts(f.getErasure().AwaitsDeletionOf)) == 0 {
		t.Fatal("no snapshot retains the expired part")
	}
	f.mustApply(Command{RaiseVersion: &RaiseVersionCommand{}})
	if f.expireRecentEpochs(); len(f.state.ListParts(f.getErasure().AwaitsDeletionOf)) > 0 {
		t.Error("the erasure still waits for the expired part")
	}
	if f.state.findSnapshot(testTenant, later).Epoch == nil {
		t.Error("the erasure has revoked the later snapshot")
	}
}
