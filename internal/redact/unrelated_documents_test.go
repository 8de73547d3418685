package redact_test

import (
	"regexp"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/redact"
)

func TestLimitedErasureKeepsTheAlertsOfOtherServices(t *testing.T) {
	const alertFields = `"labels":"{job=\"ledger\", user_email=\"ravi@example.com\"}","summary":"CARD of ravi@example.com`
	masker := compileRules(t, cardRule, redact.Rule{Attribute: "user.email"}).
		WithQuotedValues([]string{"asha@example.com"}).WithScope(redact.Scope{Services: []string{"checkout"}})
	for name, document := range map[string]string{
		"another service": `{"Alerts":[{"service":"ledger",` + alertFields + ` and «asha@example.com»"}]}`,
		"a gap names the service": `{"Alerts":[{"service":"ledger",` + alertFields + `"}],` +
			`"Findings":{"gaps":["checkout lags"]}}`,
		"shared incident": `{"Alerts":[{"service":"checkout","summary":"«CARD»"},{"service":"ledger",` + alertFields + `"}]}`,
		"its cause":       `{"Alerts":[{"service":"ledger",` + alertFields + `","cause":"checkout declines «CARD»"}]}`,
		"longer name": `{"Title":"A in checkout-worker","Alerts":[{"service":"checkout-worker",` + alertFields + `"}],` +
			`"Findings":{"summary":"checkout-worker settles CARD"}}`,
		"its query":  `{"Alerts":[{"service":"ledger","query":"m{job=\"checkout\"}","summary":"«CARD»"}]}`,
		"its job":    `{"Alerts":[{"service":"shop/checkout","summary":"«CARD»"}]}`,
		"other job":  `{"Alerts":[{"service":"shop/checkout-worker","summary":"CARD"}]}`,
		"namespace":  `{"Alerts":[{"service":"checkout/ledger","summary":"CARD"}]}`,
		"no service": `{"Alerts":[{"summary":"«CARD»"}]}`,
	} {
		t.Run(name, func(t *testing.T) {
			removeMarks := strings.NewReplacer("«", "", "»", "", "CARD", card).Replace
			expected := removeMarks(regexp.MustCompile("«.*?»").ReplaceAllString(document, redact.Mask))
			if actual, _ := masker.MaskJSON([]byte(removeMarks(document))); string(actual) != expected {
				t.Errorf("got\n%s, expected\n%s", actual, expected)
			}
		})
	}
}

func TestLimitedErasureCollectsNoValueFromTheEvidenceOfAnotherService(t *testing.T) {
	const report = `{"evidence":[` +
		`{"filter":"service=ledger","rows":[{"group":{"attr.user.email":"ravi@example.com"}}]},` +
		`{"filter":"service=checkout","rows":[{"group":{"attr.user.email":"asha@example.com"}}]}]}`
	var collector redact.ValueCollector
	compileRules(t, redact.Rule{Attribute: "user.email"}).WithScope(redact.Scope{Services: []string{"checkout"}}).
		WithCollector(&collector).MaskJSON([]byte(report))
	if len(collector.Values) != 1 || collector.Values[0].Text != "asha@example.com" {
		t.Errorf("values=%v, expected only that of checkout", collector.Values)
	}
}

func TestLimitedErasureMasksItsCardInTheAlertOfAnotherService(t *testing.T) {
	masker := compileRules(t, cardRule).WithScope(redact.Scope{Services: []string{"a"}})
	rows := buildLogs(t, "note", "declined "+card)
	if _, counts := masker.MaskBlock(rows); counts.Changed != 1 {
		t.Fatalf("counts=%+v, expected one changed row within the scope", counts)
	}
	masker = collectValues(masker, rows)
	maskedDocument, _ := masker.MaskJSON([]byte(`{"Alerts":[{"service":"gateway","summary":"` + card + `"}]}`))
	knownbugtest.ExpectFailure(t, "alert_of_other_service_keeps_erased_match", checkAbsence(string(maskedDocument), card))
}
