package catalog

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/redact"
)

func TestRepeatWithOtherRulesNamesTheErasureThatHasLeftCopies(t *testing.T) {
	allRows := Selector{Tenant: testTenant, Times: model.AllTime}
	logRows := Selector{Tenant: testTenant, Times: model.AllTime, Signals: []model.Signal{model.Logs}}
	spanRows := Selector{Tenant: testTenant, Times: model.AllTime, Signals: []model.Signal{model.Traces}}
	keptLabel := Erasure{LabelMatches: redact.LabelMatches{Derived: []string{"user"}}}
	omittedValues := Erasure{ErasureCounts: ErasureCounts{HasOmittedValues: true}}
	overlappingMatch := Erasure{ErasureCounts: ErasureCounts{HasLongerAddresses: true}}
	hashes := []uint64{redact.HashKey("user")}
	for name, testCase := range map[string]struct {
		first, repeat Erasure
		expectedID    uint64
	}{
		"kept label":                   {keptLabel, Erasure{Selector: allRows}, 1},
		"kept label of other rows":     {keptLabel, Erasure{Selector: spanRows}, 0},
		"erasure of the kept label":    {keptLabel, Erasure{Selector: allRows, AttributeHashes: hashes}, 0},
		"limited erasure of the label": {keptLabel, Erasure{Selector: logRows, AttributeHashes: hashes}, 1},
		"omitted values by attribute":  {omittedValues, Erasure{Selector: allRows, AttributeHashes: hashes}, 1},
		"omitted values by value":      {omittedValues, Erasure{Selector: allRows}, 0},
		"overlapping match":            {overlappingMatch, Erasure{Selector: logRows}, 1},
		"complete predecessor":         {Erasure{}, Erasure{Selector: logRows, AttributeHashes: hashes}, 0},
	} {
		f, first, repeat := newFixture(t), testCase.first, testCase.repeat
		first.ID, first.RuleDigest, first.Selector, first.ChangedRows, first.MaskedRows = 1, 1, logRows, logRows, 1
		repeat.ID, repeat.RuleDigest = 2, 2
		f.completeErasure(first)
		if id := f.completeErasure(repeat).IncompletePredecessor; id != testCase.expectedID {
			t.Errorf("case=%q has predecessor=%d, expected %d", name, id, testCase.expectedID)
		}
	}
}

func TestErasureReportsTheRemovalOfACopyingRule(t *testing.T) {
	logs, oldContent, newContent := []model.Signal{model.Logs}, []byte("old"), []byte("new")
	copyingFile, plainFile := RuleFile{Content: oldContent, CopyingSignals: logs}, RuleFile{Content: oldContent}
	allRows := Selector{Times: model.AllTime}
	laterRows := Selector{Times: model.TimeRange{Start: testStartTime + int64(3*time.Hour), End: model.AllTime.End}}
	for name, testCase := range map[string]struct {
		file, replacement RuleFile
		selector          Selector
		isReported        bool
	}{
		"deleted":             {copyingFile, RuleFile{}, allRows, true},
		"changed":             {copyingFile, RuleFile{Content: newContent}, allRows, true},
		"from an old release": {plainFile, RuleFile{ReplacedCopyingSignals: logs}, allRows, true},
		"unchanged":           {copyingFile, copyingFile, allRows, false},
		"no copying rule":     {plainFile, RuleFile{}, allRows, false},
		"later rows":          {copyingFile, RuleFile{}, laterRows, false},
		"other signal": {
			copyingFile, RuleFile{}, Selector{Times: model.AllTime, Signals: []model.Signal{model.Metrics}}, false,
		},
	} {
		source, restored := newFixture(t), newFixture(t)
		source.seal(time.Second)
		for _, file := range []RuleFile{testCase.file, testCase.replacement} {
			file.Tenant, file.Name = testTenant, "rules"
			source.mustApply(Command{SetRuleFile: &file})
		}
		source.state.Backups.Point = &RestorePoint{}
		metadata := source.state.getBackupMetadata()
		restored.state.importMetadata(&metadata)
		testCase.selector.Tenant = testTenant
		for cluster, f := range map[string]*fixture{"source": source, "restored": restored} {
			removalTime := f.completeErasure(Erasure{ID: 1, Selector: testCase.selector}).RuleRemovalTime
			if (removalTime != 0) != testCase.isReported {
				t.Errorf("case=%q has removal_time=%d in cluster=%s, expected is_reported=%v",
					name, removalTime, cluster, testCase.isReported)
			}
		}
	}
}
