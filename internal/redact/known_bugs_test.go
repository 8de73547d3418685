package redact_test

import (
	"encoding/base64"
	"fmt"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/redact"
)

// checkAbsence returns an error if maskedText contains value.
func checkAbsence(maskedText, value string) error {
	if strings.Contains(maskedText, value) {
		return fmt.Errorf("masked_text=%q contains value=%q", maskedText, value)
	}
	return nil
}

func TestCardInsideALongerNumberIsMasked(t *testing.T) {
	maskedText := compileRules(t, cardRule).MaskString("pan and expiry " + card + "1227")
	knownbugtest.ExpectFailure(t, "card_inside_longer_number_is_stored", checkAbsence(maskedText, card))
}

func TestCardInBase64IsMasked(t *testing.T) {
	encodedCard := base64.StdEncoding.EncodeToString([]byte(card))
	maskedText := compileRules(t, cardRule).MaskString("payload " + encodedCard)
	knownbugtest.ExpectFailure(t, "encoded_card_is_stored", checkAbsence(maskedText, encodedCard))
}

func TestAttributeValueOfALogBodyIsMaskedInANote(t *testing.T) {
	const value = "asha.rao"
	var collector redact.ValueCollector
	masker := compileRules(t, redact.Rule{Attribute: "user.name"})
	if err := checkAbsence(masker.WithCollector(&collector).MaskString("login user.name="+value), value); err != nil {
		t.Fatal(err)
	}
	for _, collected := range collector.Values {
		masker = masker.WithQuotedValues([]string{collected.Text})
	}
	knownbugtest.ExpectFailure(t, "erasure_misses_value_without_key", checkAbsence(masker.MaskProse("Called "+value), value))
}
