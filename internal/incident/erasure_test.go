package incident

import (
	"strings"
	"testing"

	"github.com/epochstore/epochstore/client"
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
	if expected := strings.Repeat("x", maxSummaryLength-prefixLength-1) + redact.Mask +
		"…"; masked.Summary != expected {
		t.Errorf("summary=%q, expected %q", masked.Summary, expected)
	}
}
