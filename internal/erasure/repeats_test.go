package erasure

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/redact"
)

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
	knownbugtest.ExpectFailure(t, "repeat_after_cancel_divides_series", violation)
}
