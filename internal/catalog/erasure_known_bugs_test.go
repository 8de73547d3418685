package catalog

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/redact"
)

func TestErasureWaitsForNoSnapshotAfterItsBarrier(t *testing.T) {
	f := newFixture(t)
	f.beginErasure()
	f.updateErasure(ErasureCommand{EndsStep: true})
	f.updateErasure(ErasureCommand{RevokesSnapshots: true})
	flush := f.flushPart()
	f.seal(time.Second)
	snapshot := f.pin(24 * time.Hour)
	f.mustApply(Command{Rewrite: &RewriteCommand{Inputs: []model.PartID{flush.ID}}})
	f.seal(time.Second)
	for f.getErasure().Phase != DeletingCopies {
		f.updateErasure(ErasureCommand{EndsStep: true})
	}
	f.expireRecentEpochs()
	var violation error
	if part, erasure := f.state.GetPart(flush.ID), f.getErasure(); part != nil && part.EndEpoch <= erasure.MaskedEpoch {
		violation = fmt.Errorf("a snapshot after barrier_epoch=%d keeps the expired part=%d", erasure.BarrierEpoch, part.ID)
	}
	f.mustApply(Command{Release: &ReleaseCommand{Pin: f.parseID(snapshot.ID).CatalogIndex}})
	if f.expireRecentEpochs(); f.state.GetPart(flush.ID) != nil {
		t.Errorf("the expired part=%d remains without a snapshot", flush.ID)
	}
	knownbugtest.ExpectFailure(t, "later_snapshot_delays_erasure", violation)
}

func TestCanceledErasureLeavesNoDoubtAfterACompleteOne(t *testing.T) {
	f := newFixture(t)
	part := f.addMergedPart()
	f.beginErasure()
	f.updateErasure(ErasureCommand{Mask: &MaskCommand{
		Input: part.ID, Output: f.reservePart(1, model.Hot), SealedValues: []SealedValue{{Kind: redact.KindMatch}},
	}})
	f.updateErasure(ErasureCommand{Cancels: true})
	repeat := Erasure{ID: testErasureID + 1, Selector: f.getErasure().Selector, SealedRules: []byte("sealed")}
	f.mustApply(Command{Erasure: &ErasureCommand{Begin: &repeat}})
	for repeat.IsRunning() {
		f.mustApply(Command{Erasure: &ErasureCommand{ID: repeat.ID, Step: repeat.Step, EndsStep: true}})
		repeat, _ = f.state.GetErasure(repeat.ID)
	}
	var violation error
	if f.state.HasUnfinishedMatches(&repeat.Selector) {
		violation = errors.New("later erasures of any rule lack the matches of the canceled one")
	}
	knownbugtest.ExpectFailure(t, "canceled_erasure_makes_others_incomplete", violation)
}
