package catalog

import (
	"testing"

	"github.com/epochstore/epochstore/internal/model"
)

func TestLimitedErasureAlsoScansTheResultsOfRules(t *testing.T) {
	for name, testCase := range map[string]struct {
		version                          model.ClusterVersion
		isLimited, hasRules, expectsScan bool
	}{
		"limited":   {model.Version060, true, true, true},
		"unlimited": {model.Version060, false, true, false},
		"no rules":  {model.Version060, true, false, false},
		"0.5.0":     {model.Version050, true, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixtureAtVersion(t, testShardCount, testCase.version)
			part, selector := f.addMergedPart(), Selector{Tenant: testTenant, Times: model.AllTime}
			if testCase.isLimited {
				selector.Services = []string{"checkout"}
			}
			if testCase.hasRules {
				f.mustApply(Command{SetRuleFile: &RuleFile{Tenant: testTenant, Name: "a", Content: []byte("a")}})
			}
			f.mustApply(Command{Erasure: &ErasureCommand{Begin: &Erasure{ID: testErasureID, Selector: selector}}})
			f.updateErasure(ErasureCommand{Fence: &ErasureFence{}})
			f.maskPart(part)
			f.updateErasure(ErasureCommand{EndsStep: true})
			if erasure := f.getErasure(); (erasure.Phase == ErasingRows) != testCase.expectsScan {
				t.Fatalf("phase=%d after the first scan, expected a second one: %v", erasure.Phase,
					testCase.expectsScan)
			}
			if !testCase.expectsScan {
				return
			}
			f.updateErasure(ErasureCommand{Fence: &ErasureFence{}})
			results := *part
			results.Segments = []model.Segment{{
				Tenant: testTenant, Signal: model.Metrics, FirstService: "z", LastService: "z", Times: model.AllTime,
			}}
			if !f.getErasure().IsPending(&results) {
				t.Error("the second scan skips the metrics of another service")
			}
			if f.updateErasure(ErasureCommand{EndsStep: true}); f.getErasure().Phase != AwaitingSnapshots {
				t.Errorf("phase=%d after the second scan, expected %d", f.getErasure().Phase, AwaitingSnapshots)
			}
		})
	}
}
