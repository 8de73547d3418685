package catalog

import (
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/redact"
)

// beginOverlappedErasure begins an erasure with values, and returns its repeat in service once that has reached phase.
func (f *fixture) beginOverlappedErasure(values []SealedValue, service string, phase ErasurePhase) Erasure {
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
	return repeat
}

// cancelOverlappedErasure cancels the first erasure of beginOverlappedErasure, and returns the repeat.
func cancelOverlappedErasure(t *testing.T, values []SealedValue, service string, phase ErasurePhase) Erasure {
	f := newFixture(t)
	repeat := f.beginOverlappedErasure(values, service, phase)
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

func TestRepeatAwaitsTheErasureThatHasCollectedItsValues(t *testing.T) {
	values, matches := []SealedValue{{Kind: redact.KindValue}}, []SealedValue{{Kind: redact.KindMatch}}
	for name, testCase := range map[string]struct {
		values    []SealedValue
		service   string
		isAwaited bool
	}{
		"values":                     {values, "checkout", true},
		"matches":                    {matches, "checkout", true},
		"matches of another service": {matches, "mailer", false},
		"nothing collected":          {nil, "checkout", false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			before := f.beginOverlappedErasure(testCase.values, testCase.service, DeletingCopies)
			if awaited := f.state.ListAwaitedErasures(&before); (len(awaited) > 0) != testCase.isAwaited {
				t.Fatalf("awaited=%+v, expected is_awaited=%t", awaited, testCase.isAwaited)
			}
			if first := f.getErasure(); testCase.isAwaited && before.BarrierEpoch < first.LastChangeEpoch {
				t.Errorf("barrier_epoch=%d revokes no snapshot before last_change_epoch=%d", before.BarrierEpoch, first.LastChangeEpoch)
			}
			for f.seal(time.Second); f.getErasure().Phase < DeletingCopies; {
				f.updateErasure(ErasureCommand{EndsStep: true})
			}
			after, _ := f.state.GetErasure(before.ID)
			if len(f.state.ListAwaitedErasures(&after))+len(f.state.ListAwaitedErasures(f.getErasure())) > 0 {
				t.Error("an erasure awaits one that has masked its derived data")
			}
			if isRestarted := after.MaskedEpoch == f.getErasure().MaskedEpoch && after.Step > before.Step; isRestarted != testCase.isAwaited {
				t.Errorf("repeat=%+v has is_restarted=%t, expected %t", after, isRestarted, testCase.isAwaited)
			}
		})
	}
}

func TestErasureAwaitsNoneThatHasBegunAfterItsScan(t *testing.T) {
	earlier := Erasure{ID: 1, Phase: DeletingCopies, RowsMaskedAt: 10, Selector: Selector{Times: model.AllTime, Services: []string{"checkout"}}}
	for startedAt, expected := range map[int64]bool{10: true, 11: false} {
		later := Erasure{ID: 2, StartedAt: startedAt, Selector: earlier.Selector, SealedValues: []SealedValue{{Kind: redact.KindMatch}}}
		if actual := earlier.awaits(&later); actual != expected {
			t.Errorf("started_at=%d has is_awaited=%t, expected %t", startedAt, actual, expected)
		}
	}
}

func TestRepeatNamesTheErasureThatHasLeftCopies(t *testing.T) {
	changedRows := Selector{Tenant: testTenant, Times: model.TimeRange{Start: 10, End: 20}}
	for name, testCase := range map[string]struct {
		hasOmittedValues bool
		ruleDigest       uint16
		startTime        int64
		expectedID       uint64
	}{
		"same rules":           {true, 1, 0, testErasureID},
		"other rules":          {true, 2, 0, 0},
		"later rows":           {true, 1, 20, 0},
		"complete predecessor": {false, 1, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			part := f.addMergedPart()
			completeErasure := func(erasure Erasure) Erasure {
				for erasure.IsRunning() {
					f.mustApply(Command{Erasure: &ErasureCommand{ID: erasure.ID, Step: erasure.Step, EndsStep: true}})
					erasure, _ = f.state.GetErasure(erasure.ID)
				}
				return erasure
			}
			first := Erasure{ID: testErasureID, RuleDigest: 1, Selector: Selector{Tenant: testTenant, Times: model.AllTime}}
			f.mustApply(Command{Erasure: &ErasureCommand{Begin: &first}})
			f.updateErasure(ErasureCommand{Mask: &MaskCommand{
				Input: part.ID, Output: f.reservePart(1, model.Hot), MaskedRows: 1, ChangedRows: changedRows, HasOmittedValues: testCase.hasOmittedValues,
			}})
			if ended := completeErasure(first); (ended.RuleDigest != 0) != testCase.hasOmittedValues || ended.IncompletePredecessor != 0 {
				t.Errorf("erasure=%+v, expected no predecessor, and a digest only with omitted values", ended)
			}
			repeat := first
			repeat.ID, repeat.RuleDigest, repeat.Selector.Times.Start = first.ID+1, testCase.ruleDigest, testCase.startTime
			f.mustApply(Command{Erasure: &ErasureCommand{Begin: &repeat}})
			if actual := completeErasure(repeat).IncompletePredecessor; actual != testCase.expectedID {
				t.Errorf("predecessor=%d, expected %d", actual, testCase.expectedID)
			}
		})
	}
}

func TestErasureOfMatchesLacksTheValuesOfACanceledAttribute(t *testing.T) {
	for _, hasMatchRules := range []bool{false, true} {
		f := newFixture(t)
		second := f.beginOverlappedErasure([]SealedValue{{Kind: redact.KindValue}}, "checkout", ErasingRows)
		second.ID, second.AttributeHashes, second.HasMatchRules, second.RowsMaskedAt = second.ID+1, nil, hasMatchRules, 1
		f.mustApply(Command{Erasure: &ErasureCommand{Begin: &second}})
		isAwaited := len(f.state.ListAwaitedErasures(&second)) > 0
		if f.state.HasUnfinishedMatches(&second.Selector) {
			t.Error("a running erasure counts as one that has ended early")
		}
		f.updateErasure(ErasureCommand{Cancels: true})
		if second, _ = f.state.GetErasure(second.ID); isAwaited != hasMatchRules || second.HasOmittedMatches != hasMatchRules {
			t.Errorf("has_match_rules=%t gives is_awaited=%t and has_omitted_matches=%t", hasMatchRules, isAwaited, second.HasOmittedMatches)
		}
		if !f.state.HasUnfinishedMatches(&second.Selector) {
			t.Error("a later erasure of matches does not lack the values of the canceled one")
		}
	}
}

func TestRepeatNamesAnErasureThatWasCanceledBeforeItsScanOfLabels(t *testing.T) {
	for _, testCase := range []struct{ derivesLabels, endsScan, isNamed bool }{{true, false, true}, {true, true, false}, {false, false, false}} {
		f := newFixture(t)
		part, rows := f.addMergedPart(), Selector{Tenant: testTenant, Times: model.AllTime}
		first := Erasure{ID: testErasureID, RuleDigest: 1, LacksLabelScan: testCase.derivesLabels, Selector: rows}
		f.mustApply(Command{Erasure: &ErasureCommand{Begin: &first}})
		f.updateErasure(ErasureCommand{Mask: &MaskCommand{Input: part.ID, Output: f.reservePart(1, model.Hot), MaskedRows: 1, ChangedRows: rows}})
		if testCase.endsScan {
			f.updateErasure(ErasureCommand{EndsStep: true})
		}
		f.updateErasure(ErasureCommand{Cancels: true})
		if id := f.state.findIncompletePredecessor(&Erasure{RuleDigest: 1, Selector: rows}); (id == first.ID) != testCase.isNamed {
			t.Errorf("case=%+v has predecessor=%d", testCase, id)
		}
	}
}

func TestOnlyTheLaterOfTwoEqualErasuresWaitsForAScan(t *testing.T) {
	f := newFixture(t)
	findPredecessor := func(id uint64, ruleDigest uint16, services ...string) uint64 {
		erasure := Erasure{ID: id, RuleDigest: ruleDigest, Selector: Selector{Tenant: testTenant, Times: model.AllTime, Services: services}}
		if _, err := f.state.GetErasure(id); err != nil {
			f.mustApply(Command{Erasure: &ErasureCommand{Begin: &erasure}})
		}
		return f.state.FindScanningPredecessor(&erasure)
	}
	const id = testErasureID
	actual := []uint64{
		findPredecessor(id, 1, "checkout"), findPredecessor(id+1, 1, "checkout"), findPredecessor(id+2, 2, "checkout"),
		findPredecessor(id+3, 1, "mailer"), findPredecessor(id, 1, "checkout"),
		findPredecessor(id+4, 1, "checkout", "ledger"), findPredecessor(id+5, 1), // A wider one has rows that no other masks.
	}
	f.updateErasure(ErasureCommand{EndsStep: true})
	if actual, expected := append(actual, findPredecessor(id+1, 1, "checkout")), []uint64{0, id, 0, 0, 0, 0, 0, 0}; !slices.Equal(actual, expected) {
		t.Errorf("predecessors=%v, expected %v", actual, expected)
	}
}
