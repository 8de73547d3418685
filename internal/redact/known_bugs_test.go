package redact_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/logtemplate"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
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

func TestNameOfASenderIsMasked(t *testing.T) {
	rows, _ := compileRules(t, cardRule).MaskBlock(decodeSeries(t, "till-"+card, encodeSeries(map[string]string{"__name__": "m"})))
	knownbugtest.ExpectFailure(t, "sender_name_is_not_masked", checkAbsence(rows.GetOrigin(0).Source, card))
}

func TestTruncatedTextWithoutAMatchIsKept(t *testing.T) {
	const text = "could not reserve stock because the warehouse gateway closed the connection…"
	maskedText := compileRules(t, redact.Rule{Pattern: `.*password.*`}).MaskProse(text)
	knownbugtest.ExpectFailure(t, "truncation_masks_unmatched_text", checkAbsence(maskedText, redact.Mask))
}

func TestCutValueOfATemplateWithoutAQuotedLineIsMasked(t *testing.T) {
	const value = "Asha Devi Rao"
	template := logtemplate.Append(nil, []byte("the card of the customer with the following full name "+value))
	document := fmt.Appendf(nil, `{"evidence":[{"field":"template","op":"=","value":%q}]}`, template)
	maskedDocument, _ := compileRules(t, redact.Rule{Pattern: value}).MaskJSON(document)
	knownbugtest.ExpectFailure(t, "redaction_is_not_retroactive", checkAbsence(string(maskedDocument), "Asha"))
}

func TestValueInAnUnusualSpellingIsMasked(t *testing.T) {
	const address = "asha@example.com"
	for rule, texts := range map[redact.Rule][]string{
		{Attribute: "email"}: {
			"AND u.email = '" + address + "'", `WHERE u.email = "` + address + `"`, `1, "x email=""` + address + `"" y", 2`,
			"email=N'a b " + address,
		},
		{Value: address}: {"-u" + address, "^I" + address, "\x1b(B" + address, `b'\n\x10` + address + `2\x04'`},
	} {
		for _, text := range texts {
			knownbugtest.ExpectFailure(t, "unusual_spelling_keeps_value", checkAbsence(compileRules(t, rule).MaskString(text), address))
		}
	}
}

func TestRuleKeepsATemplateWhoseLinesHaveNoMatch(t *testing.T) {
	const body = "could not refresh the session because the server has refused the token"
	document, _ := json.Marshal(map[string]string{
		"example": "login failed token=zq7Secret9x", "template": string(logtemplate.Append(nil, []byte(body))),
	})
	maskedDocument, _ := compileRules(t, redact.Rule{Pattern: `token=\w+`}).MaskJSON(document)
	if err := checkAbsence(string(maskedDocument), "the "+redact.Mask); err != nil {
		t.Error(err)
	}
}

func TestMaskOfALabelConfirmsNoGuess(t *testing.T) {
	masker := compileRules(t, redact.Rule{Attribute: "cvv"})
	maskLabel := func(value string) string {
		payload := encodeSeries(map[string]string{"__name__": "m", "cvv": value})
		maskedPayload, _ := masker.MaskPayload(otlp.FormatRemoteWrite1, model.Metrics, payload)
		return string(maskedPayload)
	}
	var violation error
	if stored := maskLabel("737"); maskLabel("737") == stored && maskLabel("738") != stored {
		violation = errors.New("only the right guess gets the stored mask")
	}
	knownbugtest.ExpectFailure(t, "mask_confirms_guess", violation)
}
