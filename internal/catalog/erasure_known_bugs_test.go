package catalog

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/model"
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

func TestRepeatNamesAnErasureWithACollectedValueInARuleFile(t *testing.T) {
	f, rows := newFixture(t), Selector{Tenant: testTenant, Times: model.AllTime}
	repeat := Erasure{ID: 2, RuleDigest: 1, Selector: rows, AttributeHashes: []uint64{1}}
	first := repeat
	first.ID, first.ChangedRows, first.ErasureCounts = 1, rows, ErasureCounts{MaskedRows: 1, HasRuleFileMatches: true}
	f.completeErasure(first)
	var violation error
	if f.completeErasure(repeat).IncompletePredecessor == 0 {
		violation = errors.New("the repeat is complete, although the rule file is unchanged")
	}
	knownbugtest.ExpectFailure(t, "repeat_misses_value_in_rule_file", violation)
}

func TestErasureReportsACopyingRuleThatWasDeletedBeforeFinalization(t *testing.T) {
	f := newFixture(t)
	// Before model.Version070, neither command has CopyingSignals or ReplacedCopyingSignals.
	for _, content := range []string{"label_replace", ""} {
		f.mustApply(Command{SetRuleFile: &RuleFile{Tenant: testTenant, Name: "rules", Content: []byte(content)}})
	}
	var violation error
	rows := Selector{Tenant: testTenant, Times: model.AllTime}
	if f.completeErasure(Erasure{ID: 1, Selector: rows}).RuleRemovalTime == 0 {
		violation = errors.New("the catalog has no time of the removal")
	}
	knownbugtest.ExpectFailure(t, "rule_deleted_before_finalization_keeps_copy", violation)
}
