package erasure

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/redact"
)

func TestErasureAwaitsAnotherOnlyForItsOwnValues(t *testing.T) {
	const address = "asha@example.com"
	for name, testCase := range map[string]struct {
		rule                                     redact.Rule
		hasOmittedMatches, isUnlimited, expected bool
	}{
		"same value":                       {redact.Rule{Value: address}, false, false, true},
		"other pattern":                    {redact.Rule{Pattern: `\w+@`}, false, false, true},
		"other value":                      {redact.Rule{Value: "ravi@example.com"}, false, false, false},
		"cards":                            {redact.Rule{Luhn: true}, false, false, false},
		"omitted matches":                  {redact.Rule{Luhn: true}, true, false, true},
		"omitted matches without a limit":  {redact.Rule{Luhn: true}, true, true, false},
		"omitted matches of the same rule": {redact.Rule{Pattern: `\S+@\S+`}, true, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			keys, _ := openKeyStore(t.TempDir())
			service := &Service{state: catalog.NewState(), keys: keys}
			service.options.ListRuleLabels = func(string) []redact.RuleLabels { return nil }
			createErasure := func(id uint64, rule redact.Rule, values ...redact.AttributeValue) *catalog.Erasure {
				record := keyRecord{ID: id, Key: redact.NewKey()}
				if err := keys.add(record); err != nil {
					t.Fatal(err)
				}
				return &catalog.Erasure{
					ID: id, Selector: catalog.Selector{Services: []string{"checkout"}, Times: model.AllTime},
					RuleDigest:  computeRuleDigest([]redact.Rule{rule}),
					SealedRules: sealRules([]redact.Rule{rule}, record.Key), SealedValues: sealValues(values, nil, record.Key),
				}
			}
			others := []*catalog.Erasure{
				createErasure(1, redact.Rule{Pattern: `\S+@\S+`}, redact.AttributeValue{Kind: redact.KindMatch, Text: address}),
			}
			if testCase.rule.Value != "" { // It can also have collected the address by its key.
				others = append(others, createErasure(2, redact.Rule{Attribute: "email"}, redact.AttributeValue{Text: address}))
			}
			erasure := createErasure(3, testCase.rule)
			if testCase.isUnlimited {
				erasure.Selector.Services = nil
			}
			for _, other := range others {
				other.HasOmittedMatches = testCase.hasOmittedMatches
				if actual, err := service.canShareValues(t.Context(), erasure, other); actual != testCase.expected || err != nil {
					t.Errorf("other_id=%d: is_awaited=%t and error=%v, expected %t", other.ID, actual, err, testCase.expected)
				}
			}
		})
	}
}

func TestRuleDigestDependsOnlyOnWhatRulesSelect(t *testing.T) {
	digest := computeRuleDigest([]redact.Rule{{Value: "asha"}, {Attribute: "user.email"}})
	if actual := computeRuleDigest([]redact.Rule{{Attribute: "User_Email", Name: "a"}, {Value: "Asha"}}); actual != digest {
		t.Errorf("digest=%d for the same rules, expected %d", actual, digest)
	}
	if computeRuleDigest([]redact.Rule{{Value: "ravi"}, {Attribute: "user.email"}}) == digest {
		t.Errorf("another value has digest=%d too", digest)
	}
}

func TestTwoErasuresGiveALabelOneMask(t *testing.T) {
	maskLabel := func() string {
		key := redact.NewKey()
		masker, err := openMasker(&catalog.Erasure{SealedRules: sealRules([]redact.Rule{{Value: "asha"}}, key)}, key)
		if err != nil {
			t.Fatal(err)
		}
		return masker.MaskIdentifier("asha")
	}
	var violation error
	if first, second := maskLabel(), maskLabel(); first != second {
		violation = fmt.Errorf("one series gets the masks %s and %s", first, second)
	}
	knownbugtest.ExpectFailure(t, "two_erasures_divide_series", violation)
}
