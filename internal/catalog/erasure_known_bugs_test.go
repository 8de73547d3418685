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

func TestErasureWaitsForNoSnapshotOfAnotherTenant(t *testing.T) {
	f := newFixture(t)
	f.beginErasure()
	f.updateErasure(ErasureCommand{EndsStep: true})
	f.updateErasure(ErasureCommand{RevokesSnapshots: true})
	flush := f.flushPart()
	f.seal(time.Second)
	f.mustApply(Command{Pin: &PinCommand{Tenant: "other", Lease: model.Day, MaxPins: 1}})
	pinIndex := f.state.GetIndex()
	f.mustApply(Command{Rewrite: &RewriteCommand{Inputs: []model.PartID{flush.ID}}})
	f.seal(time.Second)
	for f.getErasure().Phase != DeletingCopies {
		f.updateErasure(ErasureCommand{EndsStep: true})
	}
	f.expireRecentEpochs()
	var violation error
	if parts := f.state.ListParts(f.getErasure().AwaitsDeletionOf); len(parts) > 0 {
		violation = fmt.Errorf("the snapshot of another tenant keeps the expired part=%d", parts[0].ID)
	}
	f.mustApply(Command{Release: &ReleaseCommand{Pin: pinIndex}})
	if f.expireRecentEpochs(); f.state.GetPart(flush.ID) != nil {
		t.Errorf("the expired part=%d remains without a snapshot", flush.ID)
	}
	knownbugtest.ExpectFailure(t, "other_tenant_delays_erasure", violation)
}

func TestRepeatWithOtherRulesNamesTheErasureThatHasLeftCopies(t *testing.T) {
	rows := Selector{Tenant: testTenant, Times: model.AllTime}
	first := Erasure{
		ID: 1, Phase: ErasureComplete, RuleDigest: 1, ChangedRows: rows, ErasureCounts: ErasureCounts{MaskedRows: 1},
		LabelMatches: redact.LabelMatches{Derived: []string{"user"}},
	}
	var state contents
	state.Erasures = []Erasure{first}
	if state.findIncompletePredecessor(&Erasure{ID: 2, RuleDigest: 1, Selector: rows}) != first.ID {
		t.Fatal("a repeat with the same rules has no predecessor")
	}
	var violation error
	if state.findIncompletePredecessor(&Erasure{ID: 2, RuleDigest: 2, Selector: rows}) == 0 {
		violation = errors.New("a repeat that selects the same values with other rules is complete")
	}
	knownbugtest.ExpectFailure(t, "repeat_with_other_rules_is_complete", violation)
}

func TestRepeatNamesAnIncompleteErasureFromBeforeFinalization(t *testing.T) {
	rows := Selector{Tenant: testTenant, Times: model.AllTime}
	var state contents
	state.Erasures = []Erasure{{ID: 1, Phase: ErasureComplete, ChangedRows: rows, ErasureCounts: ErasureCounts{MaskedRows: 1, HasOmittedValues: true}}}
	var violation error
	if state.findIncompletePredecessor(&Erasure{ID: 2, RuleDigest: 1, Selector: rows}) == 0 {
		violation = errors.New("the repeat is complete, because the first has no digest of its rules")
	}
	knownbugtest.ExpectFailure(t, "repeat_after_finalization_is_complete", violation)
}
