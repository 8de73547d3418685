package redact_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/logtemplate"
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

func TestValueThatATemplateHasCutIsMasked(t *testing.T) {
	const value = "Asha Devi Rao"
	template := logtemplate.Append(nil, []byte("the card of the customer with the following full name "+value))
	maskedText := compileRules(t, redact.Rule{Value: value}).MaskProse(string(template))
	knownbugtest.ExpectFailure(t, "template_keeps_words_of_value", checkAbsence(maskedText, "Asha"))
}
