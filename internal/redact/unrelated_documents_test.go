package redact_test

import (
	"encoding/base64"
	"fmt"
	"math"
	"regexp"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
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

func TestDerivedDataOutsideTheScopeLosesExactlyTheMatchesOfItsRows(t *testing.T) {
	const otherCard = "5555555555554444"
	spellCard := func(number string) []string {
		return []string{
			number, number[:4] + " " + number[4:8] + " " + number[8:12] + " " + number[12:],
			number[:4] + "-" + number[4:8] + "-" + number[8:12] + "-" + number[12:], base64.StdEncoding.EncodeToString([]byte(number)),
		}
	}
	type ruleCase struct {
		rules           []redact.Rule
		selected, other []string // The spellings of one value.
	}
	ruleCases := []ruleCase{
		{[]redact.Rule{cardRule}, spellCard(card), spellCard(otherCard)},
		{[]redact.Rule{{Pattern: `tok_\w+`}}, []string{"tok_a1"}, []string{"tok_a12"}},
		{
			[]redact.Rule{{Pattern: `[^\s"\\]+@[^\s"\\]+`}}, []string{"ravi@example.com", "ravi@example.com.", "(ravi@example.com),"},
			[]string{"k.ravi@example.com", "ravi@example.com.au", "avi@example.com.", "ravi@example"},
		},
		{[]redact.Rule{{Pattern: `pin=(?P<value>\w+)`}}, []string{"pin=abcd"}, []string{"pin=efgh"}},
		{
			[]redact.Rule{{Value: "asha@example.com"}, {Value: "ravi@example.com"}},
			[]string{"asha@example.com", "ASHA%40example.com"}, []string{"ravi@example.com"},
		},
	}
	rapid.Check(t, func(generator *rapid.T) {
		current := rapid.SampledFrom(ruleCases).Draw(generator, "rules")
		drawText := func(texts []string) string { return rapid.SampledFrom(texts).Draw(generator, "text") }
		column, text := drawText([]string{"body", "attr.note"}), drawText(current.other)
		masker := collectValues(compileRules(t, current.rules...).WithScope(redact.Scope{
			Services: []string{"checkout"}, UnmaskedUntil: math.MaxInt64, HasAllValues: true,
		}), blocktest.Build("tenant", model.Logs,
			blocktest.Row{"time": 1, "service": "checkout", column: "declined " + drawText(current.selected)},
			blocktest.Row{"time": 1, "service": "ledger", column: "settled " + text}))
		isSelected := rapid.Bool().Draw(generator, "is_selected")
		if isSelected {
			text = drawText(current.selected)
		}
		var collector redact.ValueCollector
		masker = masker.WithCollector(&collector)
		_, isChanged := masker.MaskJSON(fmt.Appendf(nil, drawText([]string{
			`{"Alerts":[{"service":"gateway","summary":"for %s now"}]}`,
			`{"Alerts":[{"service":"checkout"},{"service":"gateway","labels":"{a=\"%s\"}"}]}`,
			`{"Findings":{"summary":"gateway declines %s"}}`,
		}), text))
		_, isLabelChanged := masker.ForResult(1).MaskLabels(map[string]string{"__name__": "r", "reference": text})
		if isChanged != isSelected || isLabelChanged != isSelected || collector.HasKeptMatches == isSelected {
			generator.Fatalf("text=%q has is_document_changed=%v, is_label_changed=%v and has_kept_matches=%v with is_selected=%v",
				text, isChanged, isLabelChanged, collector.HasKeptMatches, isSelected)
		}
	})
}

func TestLimitedErasureCollectsNoValueFromTheResourceOfAnotherService(t *testing.T) {
	var collector redact.ValueCollector
	masker := compileRules(t, cardRule, redact.Rule{Attribute: "instance"}, redact.Rule{Attribute: "service.instance.id"}).
		WithScope(redact.Scope{Services: []string{"checkout"}}).WithCollector(&collector)
	masker.MaskBlock(decodeSeries(t, "sender", encodeSeries(map[string]string{"__name__": "m", "job": "ledger", "instance": "ledger-7"})))
	masker.MaskBlock(blocktest.Build("tenant", model.Logs, blocktest.Row{"time": 1, "service": "ledger", "attr." + card: "a"}))
	if len(collector.Values) > 0 {
		t.Errorf("values=%v, expected none", collector.Values)
	}
}

func TestMatchOfAnotherServiceThatOverlapsACollectedOneIsKeptAndReported(t *testing.T) {
	const address = "asha@example.com"
	valueRule, addressRule, wordRule := redact.Rule{Value: address}, redact.Rule{Pattern: `[\w.+-]+@[\w.-]+`}, redact.Rule{Pattern: `\S+@\S+`}
	for _, testCase := range []struct {
		rule                 redact.Rule
		rowText, summary     string
		isMasked, isReported bool
	}{
		{valueRule, address, "user_" + address, false, true},
		{valueRule, "no address", "user_" + address, false, false},
		{addressRule, address, "/mailboxes/" + address + ".json", false, true},
		{addressRule, address, address + ".", true, false},
		{addressRule, address, "natasha@example.com", false, false},
		{wordRule, "<" + address + ">", "(" + address + "),", true, false},
		{wordRule, "to=" + address, address, false, true},
		{redact.Rule{Pattern: `2001:[0-9a-f:]+`}, "2001:db8::1", "2001:db8::1:5", false, true},
		{redact.Rule{Pattern: `[A-Z][a-z]+( [A-Z][a-z]+)+`}, "Asha Devi Rao", "Devi Rao", false, true},
		{redact.Rule{Pattern: `/accounts/\S+`}, "/accounts/123456/cards/9", "/accounts/123456", false, true},
		{redact.Rule{Pattern: `/accounts/\S+`}, "/accounts/123456/cards/9", "/accounts/list", false, false},
	} {
		var rowCollector, collector redact.ValueCollector
		masker := compileRules(t, testCase.rule).WithScope(redact.Scope{Services: []string{"checkout"}})
		masker.WithCollector(&rowCollector).MaskString(testCase.rowText)
		_, isMasked := masker.WithCollectedValues(rowCollector.Values).WithCollector(&collector).MaskJSON(
			[]byte(`{"Alerts":[{"service":"mailer","summary":"` + testCase.summary + `"}]}`))
		if isMasked != testCase.isMasked || collector.HasLongerAddresses != testCase.isReported {
			t.Errorf("case=%+v has is_masked=%t and is_reported=%t", testCase, isMasked, collector.HasLongerAddresses)
		}
	}
}
