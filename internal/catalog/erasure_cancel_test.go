package catalog

import (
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
		{"matches", matches, "checkout", ErasingRows, ErasureCounts{HasOmittedMatches: true, LacksEarlierValues: true}},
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
			f := newFixtureAtVersion(t, testShardCount, model.Version060) // Its log must replay as it first applied.
			before := f.beginOverlappedErasure(testCase.values, testCase.service, DeletingCopies)
			if before.awaits(f.getErasure()) != testCase.isAwaited {
				t.Fatalf("repeat=%+v, expected is_awaited=%t", before, testCase.isAwaited)
			}
			if first := f.getErasure(); testCase.isAwaited && before.BarrierEpoch < first.LastChangeEpoch {
				t.Errorf("barrier_epoch=%d revokes no snapshot before last_change_epoch=%d", before.BarrierEpoch, first.LastChangeEpoch)
			}
			for f.seal(time.Second); f.getErasure().Phase < DeletingCopies; {
				f.updateErasure(ErasureCommand{EndsStep: true})
			}
			after, _ := f.state.GetErasure(before.ID)
			if after.awaits(f.getErasure()) || f.getErasure().awaits(&after) {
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
		"other rules":          {true, 2, 0, testErasureID},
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
		isAwaited := second.awaits(f.getErasure())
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
		f := newFixtureAtVersion(t, testShardCount, model.Version060)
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

// completeErasure begins erasure unless it exists, and returns it once it has ended.
func (f *fixture) completeErasure(erasure Erasure) Erasure {
	if _, err := f.state.GetErasure(erasure.ID); err != nil {
		f.mustApply(Command{Erasure: &ErasureCommand{Begin: &erasure}})
	}
	for {
		if erasure, _ = f.state.GetErasure(erasure.ID); !erasure.IsRunning() {
			return erasure
		}
		f.mustApply(Command{Erasure: &ErasureCommand{ID: erasure.ID, Step: erasure.Step, EndsStep: true}})
	}
}

func TestErasureFollowsOnlyTheEarlierOnesOfItsTenant(t *testing.T) {
	f := newFixture(t)
	f.beginErasure()
	second, other := Erasure{ID: 2, Selector: Selector{Tenant: testTenant}}, Erasure{ID: 3, Selector: Selector{Tenant: "b"}}
	f.mustApply(Command{Erasure: &ErasureCommand{Begin: &second}})
	f.mustApply(Command{Erasure: &ErasureCommand{Begin: &other}})
	for ; f.getErasure().IsRunning(); f.updateErasure(ErasureCommand{EndsStep: true}) {
		isScanDelayed := f.state.FindPredecessor(&second, DeletingCopies) != nil
		if isScanDelayed != (f.getErasure().Phase < DeletingCopies) || f.state.FindPredecessor(&second, ErasureComplete) == nil ||
			f.state.FindPredecessor(&other, ErasureComplete) != nil || f.state.FindPredecessor(f.getErasure(), ErasureComplete) != nil {
			t.Errorf("a predecessor is wrong while the first erasure has phase=%d", f.getErasure().Phase)
		}
	}
}

func TestOnlyASecondCancelLeavesTheQuotesOfMaskedRows(t *testing.T) {
	for cancelCount, leavesQuotes := range map[int]bool{1: false, 2: true} {
		f := newFixture(t)
		part, unscannedPart := f.addMergedPart(), f.addMergedPart()
		f.beginErasure()
		f.updateErasure(ErasureCommand{Mask: &MaskCommand{
			Input: part.ID, Output: f.reservePart(1, model.Hot), MaskedRows: 1, SealedValues: []SealedValue{{Kind: redact.KindMatch}},
		}})
		for range cancelCount {
			f.updateErasure(ErasureCommand{Cancels: true})
		}
		first := *f.getErasure()
		if first.IsRunning() == leavesQuotes || first.IsPending(unscannedPart) || first.BarrierEpoch < first.LastChangeEpoch {
			t.Errorf("cancel_count=%d gives erasure=%+v", cancelCount, first)
		}
		if first = f.completeErasure(first); first.Phase != ErasureCanceled {
			t.Errorf("cancel_count=%d ends with phase=%d", cancelCount, first.Phase)
		}
		second := Erasure{ID: first.ID + 1, Selector: first.Selector, AttributeHashes: []uint64{1}}
		f.mustApply(Command{Erasure: &ErasureCommand{Begin: &second}})
		second, _ = f.state.GetErasure(second.ID)
		if second.LacksEarlierValues != leavesQuotes || f.state.HasUnfinishedMatches(&second.Selector) != leavesQuotes {
			t.Errorf("after cancel_count=%d, erasure=%+v, expected leaves_quotes=%t", cancelCount, second, leavesQuotes)
		}
	}
}

func TestRepeatIsCompleteOnceTheKeptLabelIsErased(t *testing.T) {
	for attribute, expectedID := range map[string]uint64{"user": 0, "other": 1} {
		f, rows := newFixture(t), Selector{Tenant: testTenant, Times: model.AllTime}
		f.completeErasure(Erasure{
			ID: 1, RuleDigest: 1, Selector: rows, ChangedRows: rows, ErasureCounts: ErasureCounts{MaskedRows: 1},
			LabelMatches: redact.LabelMatches{Derived: []string{"user"}},
		})
		f.completeErasure(Erasure{ID: 2, RuleDigest: 2, Selector: rows, AttributeHashes: []uint64{redact.HashKey(attribute)}})
		if id := f.completeErasure(Erasure{ID: 3, RuleDigest: 1, Selector: rows}).IncompletePredecessor; id != expectedID {
			t.Errorf("after the erasure of attribute=%s, predecessor=%d, expected %d", attribute, id, expectedID)
		}
	}
}

func TestErasureWithOtherRulesLacksTheValuesThatAnEarlierOneHasOmitted(t *testing.T) {
	f, rows := newFixture(t), Selector{Tenant: testTenant, Times: model.AllTime}
	f.completeErasure(Erasure{
		ID: 1, Selector: rows, AttributeHashes: []uint64{1}, ErasureCounts: ErasureCounts{MaskedRows: 1, HasOmittedValues: true},
	})
	f.mustApply(Command{Erasure: &ErasureCommand{Begin: &Erasure{ID: 2, Selector: rows, AttributeHashes: []uint64{1, 2}}}})
	if second, _ := f.state.GetErasure(2); !second.LacksEarlierValues {
		t.Errorf("erasure=%+v does not lack earlier values", second)
	}
}
