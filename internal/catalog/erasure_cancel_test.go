package catalog

import (
	"errors"
	"testing"

	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/redact"
)

// cancelOverlappedErasure cancels an erasure with values when its repeat in service has reached phase, and returns the repeat.
func cancelOverlappedErasure(t *testing.T, values []SealedValue, service string, phase ErasurePhase) Erasure {
	f := newFixture(t)
	part := f.addMergedPart()
	first := Erasure{
		ID: testErasureID, AttributeHashes: []uint64{1},
		Selector: Selector{Tenant: testTenant, Times: model.AllTime, Services: []string{"checkout"}},
	}
	f.mustApply(Command{Erasure: &ErasureCommand{Begin: &first}})
	f.updateErasure(ErasureCommand{Mask: &MaskCommand{Input: part.ID, Output: f.reservePart(1, model.Hot), SealedValues: values}})
	repeat := first
	repeat.ID, repeat.Selector.Services = first.ID+1, []string{service}
	f.mustApply(Command{Erasure: &ErasureCommand{Begin: &repeat}})
	for repeat.Phase < phase {
		f.mustApply(Command{Erasure: &ErasureCommand{ID: repeat.ID, Step: repeat.Step, EndsStep: true}})
		repeat, _ = f.state.GetErasure(repeat.ID)
	}
	f.updateErasure(ErasureCommand{Cancels: true})
	repeat, _ = f.state.GetErasure(repeat.ID)
	return repeat
}

func TestCancelUpdatesTheRunningErasuresOfItsRows(t *testing.T) {
	values, matches := []SealedValue{{Kind: redact.KindValue}}, []SealedValue{{Kind: redact.KindMatch}}
	for _, testCase := range []struct {
		name     string
		values   []SealedValue
		service  string
		phase    ErasurePhase
		expected ErasureCounts
	}{
		{"values", values, "checkout", ErasingRows, ErasureCounts{LacksEarlierValues: true}},
		{"values without derived rows", values, "checkout", DeletingCopies, ErasureCounts{}},
		{"values of another service", values, "mailer", ErasingRows, ErasureCounts{}},
		{"matches", matches, "checkout", ErasingRows, ErasureCounts{HasOmittedMatches: true}},
		{"matches after the scan", matches, "checkout", DeletingCopies, ErasureCounts{HasOmittedMatches: true, HasUnattributedMatches: true}},
		{"matches of another service", matches, "mailer", DeletingCopies, ErasureCounts{}},
		{"nothing collected", nil, "checkout", ErasingDerived, ErasureCounts{}},
	} {
		if actual := cancelOverlappedErasure(t, testCase.values, testCase.service, testCase.phase).ErasureCounts; actual != testCase.expected {
			t.Errorf("case=%q has counts=%+v, expected %+v", testCase.name, actual, testCase.expected)
		}
	}
}

func TestCancelUpdatesARepeatThatHasEnded(t *testing.T) {
	var violation error
	if !cancelOverlappedErasure(t, []SealedValue{{Kind: redact.KindMatch}}, "checkout", ErasureComplete).HasUnattributedMatches {
		violation = errors.New("the repeat is complete without the matches of the canceled erasure")
	}
	knownbugtest.ExpectFailure(t, "repeat_ends_before_cancel", violation)
}
