package erasure

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/redact"
	"github.com/epochstore/epochstore/internal/waittest"
)

func TestDrainWaitsOnlyForEarlierBatches(t *testing.T) {
	var tracker batchTracker
	first := new(sync.RWMutex)
	tracker.current.Store(first)
	endEarlier, isDrained := tracker.begin(), make(chan struct{})
	go func() {
		tracker.drain()
		close(isDrained)
	}()
	waittest.WaitUntil(t, time.Minute, "drain has begun", func() bool { return tracker.current.Load() != first })
	defer tracker.begin()()
	select {
	case <-isDrained:
		t.Fatal("drain has returned during an earlier batch")
	case <-time.After(20 * time.Millisecond):
	}
	endEarlier()
	<-isDrained
}

func TestCursorStopsAtAPartThatHasFailed(t *testing.T) {
	state, parts := newScanState(), []*catalog.Part{{ID: 3}, {ID: 5}, {ID: 9}}
	for index, err := range []error{nil, errors.New("corrupt"), nil} {
		state.recordResult(parts[index], err)
	}
	remaining := slices.Clone(parts)
	if cursor := state.advanceCursor(&remaining); cursor != 4 {
		t.Errorf("cursor=%d, expected 4", cursor)
	}
	state.recordResult(parts[1], nil)
	if cursor := state.advanceCursor(&remaining); cursor != 10 {
		t.Errorf("cursor=%d after the retry, expected 10", cursor)
	}
}

func TestRulesNeedTheKeyWhichSurvivesARestart(t *testing.T) {
	const value = "jane.doe@example.com"
	directory, record := t.TempDir(), keyRecord{ID: 1, Tenant: "payments", Key: redact.NewKey()}
	erasure := &catalog.Erasure{SealedRules: sealRules([]redact.Rule{{Value: value}}, record.Key)}
	if _, err := openMasker(erasure, redact.NewKey()); !model.HasCode(err, model.CodeCorrupt) || bytes.Contains(erasure.SealedRules, []byte(value)) {
		t.Errorf("sealed_rules=%q and error=%v with another key, expected no value and code=%s", erasure.SealedRules, err, model.CodeCorrupt)
	}
	store, _ := openKeyStore(directory)
	tornPath := filepath.Join(directory, keyRecord{ID: 2}.formatFileName())
	if err := errors.Join(store.add(record), os.WriteFile(tornPath, []byte{0xa3}, 0o600)); err != nil {
		t.Fatal(err)
	}
	store, openError := openKeyStore(directory)
	loaded, getError := store.get(record.ID)
	masker, err := openMasker(erasure, loaded.Key)
	if err := errors.Join(openError, getError, err); err != nil || masker.MaskString(value) == value || !store.startupTenants[record.Tenant] {
		t.Errorf("error=%v and startup_tenants=%v, expected a masker of the value for its tenant", err, store.startupTenants)
	}
	if _, err := os.Stat(tornPath); err == nil {
		t.Error("the torn file has not been deleted")
	}
}

func TestValueThatDoesNotDecryptStopsTheErasure(t *testing.T) {
	key := redact.NewKey()
	erasure := &catalog.Erasure{
		SealedRules:  sealRules([]redact.Rule{{Attribute: "user"}}, key),
		SealedValues: sealValues([]redact.AttributeValue{{Text: "asha"}}, nil, key),
	}
	if masker, err := openMasker(erasure, key); err != nil || masker.MaskProse("asha") != redact.Mask {
		t.Errorf("error=%v, expected a masker of the value", err)
	}
	erasure.SealedValues[0].Text[0] ^= 1
	if _, err := openMasker(erasure, key); !model.HasCode(err, model.CodeCorrupt) {
		t.Errorf("error=%v, expected code=%s", err, model.CodeCorrupt)
	}
}

// A worker that has restarted opens its Masker from the erasure of a task, and keeps it until the revision rises.
func TestScanOfRecordedSeriesGetsTheCollectedValues(t *testing.T) {
	key := redact.NewKey()
	for _, masksResults := range []bool{false, true} {
		erasure := catalog.Erasure{
			Selector: catalog.Selector{Services: []string{"checkout"}, Times: model.AllTime}, MasksResults: masksResults,
			SealedRules: sealRules([]redact.Rule{{Attribute: "user"}}, key),
		}
		emptyRevision := getMaskerRevision(&erasure)
		erasure.SealedValues = sealValues([]redact.AttributeValue{{Text: "asha"}}, nil, key)
		erasure.SealedValues = selectNeededValues(&erasure)
		masker, err := openMasker(&erasure, key)
		if err != nil {
			t.Fatal(err)
		}
		if isReloaded := getMaskerRevision(&erasure) > emptyRevision; isReloaded != masksResults {
			t.Errorf("masks_results=%t has is_reloaded=%t for new values", masksResults, isReloaded)
		}
		const text, expected = "user=asha user=ravi", "user=[REDACTED] user=ravi"
		if actual := masker.ForRuleRows().MaskString(text); masksResults && actual != expected {
			t.Errorf("a recorded text=%q became %q, expected %q", text, actual, expected)
		}
	}
}

// The repeat of a canceled erasure masks no row, and lacks the matches of the first.
func TestErasureWithOmittedMatchesExaminesRuleStates(t *testing.T) {
	key := redact.NewKey()
	for _, hasOmittedMatches := range []bool{false, true} {
		erasure := catalog.Erasure{
			Selector: catalog.Selector{Services: []string{"checkout"}, Times: model.AllTime}, Phase: catalog.ErasingDerived,
			SealedRules: sealRules([]redact.Rule{{Pattern: `acct-\d+`}}, key), RowsMaskedAt: 2, RuleDigest: 1,
		}
		erasure.HasOmittedMatches = hasOmittedMatches
		masker, err := openMasker(&erasure, key)
		if err != nil {
			t.Fatal(err)
		}
		var collector redact.ValueCollector
		masker.WithCollector(&collector).ForResult(1).MaskString("acct-7")
		if collector.HasKeptMatches != hasOmittedMatches {
			t.Errorf("has_omitted_matches=%t gives has_kept_matches=%t", hasOmittedMatches, collector.HasKeptMatches)
		}
	}
}

// A node of release 0.5.0 collects no match of the rows that it masks.
func TestErasureFromBeforeFinalizationLeavesNoMatchInAlerts(t *testing.T) {
	key := redact.NewKey()
	for name, testCase := range map[string]struct {
		rowsMaskedAt int64
		ruleDigest   uint16
		isMasked     bool
	}{
		"before finalization":          {0, 0, true},
		"finalization during the scan": {2, 0, true},
		"after finalization":           {2, 1, false},
	} {
		erasure := catalog.Erasure{
			Selector: catalog.Selector{Services: []string{"checkout"}, Times: model.AllTime}, Phase: catalog.ErasingDerived,
			SealedRules:  sealRules([]redact.Rule{{Pattern: `acct-\d+`}}, key),
			RowsMaskedAt: testCase.rowsMaskedAt, RuleDigest: testCase.ruleDigest, ErasureCounts: catalog.ErasureCounts{MaskedRows: 1},
		}
		masker, err := openMasker(&erasure, key)
		if err != nil {
			t.Fatal(err)
		}
		for _, document := range []string{
			`{"Alerts":[{"service":"gateway","summary":"for acct-7"}]}`, `{"Findings":{"summary":"gateway declines acct-7"}}`,
			`{"Alerts":[{"service":"checkout"},{"service":"gateway","summary":"for acct-7"}]}`,
		} {
			if actual, isMasked := masker.MaskJSON([]byte(document)); isMasked != testCase.isMasked {
				t.Errorf("case=%q has document=%s, expected is_masked=%t", name, actual, testCase.isMasked)
			}
		}
	}
}

type unregisteredCatalog struct{ Catalog }

func (unregisteredCatalog) CheckRegistration() error {
	return model.Errorf(model.CodeUnavailable, "the node has not registered")
}

// A node serves the RPC of a scan from the call of New on, which precedes the creation of its other services.
func TestStartingNodeRefusesAScan(t *testing.T) {
	record := keyRecord{ID: 1, Tenant: "payments", Key: redact.NewKey()}
	keys, err := openKeyStore(t.TempDir())
	if err != nil || keys.add(record) != nil {
		t.Fatalf("the key is not stored: error=%v", err)
	}
	service := &Service{state: catalog.NewState(), keys: keys, options: Options{Catalog: unregisteredCatalog{}}}
	erasure := catalog.Erasure{ID: record.ID, SealedRules: sealRules([]redact.Rule{{Luhn: true}}, record.Key)}
	if _, err := service.runScanTask(t.Context(), scanTask{Erasure: erasure}); !model.HasCode(err, model.CodeUnavailable) {
		t.Errorf("error=%v, expected code=%s", err, model.CodeUnavailable)
	}
}
