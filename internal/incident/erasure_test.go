package incident

import (
	"fmt"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/redact"
)

func TestTruncatedCardNumberIsMasked(t *testing.T) {
	const card, prefixLength = "4111111111111111", 15
	masker, err := redact.Compile([]redact.Rule{{Luhn: true}}, redact.NewKey())
	if err != nil {
		t.Fatal(err)
	}
	summary := shortenText(strings.Repeat("x", maxSummaryLength-prefixLength-1)+card+" was declined", maxSummaryLength)
	masked, _, err := maskFields(masker, client.IncidentAlert{Summary: summary})
	if err != nil {
		t.Fatal(err)
	}
	var violation error
	if strings.Contains(masked.Summary, card[:prefixLength]) {
		violation = fmt.Errorf("the masked summary has digit_count=%d of the card number", prefixLength)
	}
	knownbugtest.ExpectFailure(t, "truncated_value_is_not_masked", violation)
}
