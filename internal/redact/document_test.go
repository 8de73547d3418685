package redact_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/redact"
)

func TestDocumentsLoseTheValuesAndKeepTheirStructure(t *testing.T) {
	for _, testCase := range []struct {
		name               string
		rule               redact.Rule
		document, expected string
	}{
		{
			"card", cardRule,
			`{"summary":"a\u003cCARD","bytes":CARD,"group":{"attr.pan":CARD},"attributes":{"pan":["CARD"]},"e":"\u003c"}`,
			`{"summary":"a\u003c[REDACTED]","bytes":CARD,"group":{"attr.pan":null},"attributes":{"pan":["[REDACTED]"]},"e":"\u003c"}`,
		},
		{
			"pattern that matches times, IDs and field names", redact.Rule{Pattern: `[0-9a-z]{4}`},
			`{"id":"abcd","start":"2027-01-09T20:00:00Z","verdict":"cause_found","count":1234,"text":"a 1234"}`,
			`{"id":"abcd","start":"2027-01-09T20:00:00Z","verdict":"cause_found","count":1234,"text":"a [REDACTED]"}`,
		},
		{
			"IDs that are from records", cardRule,
			`{"id":"CARD","reports":[{"id":"CARD"}],"triggers":[{"id":"CARD"}],` +
				`"rows":[{"attr.pan":4.111111111111111e+15}]}`,
			`{"id":"CARD","reports":[{"id":"CARD"}],"triggers":[{"id":"[REDACTED]"}],"rows":[{"attr.pan":null}]}`,
		},
		{
			"attribute with its values", redact.Rule{Attribute: "user.name"},
			`{"summary":"Requests with user.name=asha fail; so do ravi's.","attributes":{"user.name":"asha"},` +
				`"filter":[{"field":"attr.user.name","op":"in","value":["ravi"]},{"field":"host","op":"=","value":"h"}]}`,
			`{"summary":"Requests with user.name=[REDACTED] fail; so do [REDACTED]'s.","attributes":{"user.name":"[REDACTED]"},` +
				`"filter":[{"field":"attr.user.name","op":"in","value":["[REDACTED]"]},{"field":"host","op":"=","value":"h"}]}`,
		},
		{
			"attribute in labels and in a sentence", redact.Rule{Attribute: "user.name"},
			`{"labels":"{user_name=\"asha rao\", z=\"1\"}","summary":"asha rao and ravi fail","impact":"With user.name=ravi."}`,
			`{"labels":"{user_name=\"[REDACTED]\", z=\"1\"}","summary":"[REDACTED] and [REDACTED] fail",` +
				`"impact":"With user.name=[REDACTED]."}`,
		},
		{
			"attribute in text alone", redact.Rule{Attribute: "user.name"},
			`{"a":"Requests with user.name=asha fail.\nNext line","b":"{user_name=~\"asha\"}",` +
				`"c":"by user.name, and superuser.name=x"}`,
			`{"a":"Requests with user.name=[REDACTED] fail.\nNext line","b":"{user_name=~\"[REDACTED]\"}",` +
				`"c":"by user.name, and superuser.name=x"}`,
		},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			masker := compileRules(t, testCase.rule)
			actual, _ := masker.MaskJSON([]byte(strings.ReplaceAll(testCase.document, "CARD", card)))
			if expected := strings.ReplaceAll(testCase.expected, "CARD", card); string(actual) != expected {
				t.Errorf("got\n%s, expected\n%s", actual, expected)
			}
			if again, isChanged := masker.MaskJSON(actual); isChanged {
				t.Errorf("a second pass returned %s", again)
			}
		})
	}
}

func TestUnquotedValueWithASpaceIsMaskedWholeOnlyIfARowHasIt(t *testing.T) {
	const document = `{"a":"Requests with user.name=asha rao fail.\nNext line"}`
	for rowValue, expectedOperand := range map[string]string{"asha rao": redact.Mask, "ravi": redact.Mask + " rao"} {
		masker := compileRules(t, redact.Rule{Attribute: "user.name"}).WithQuotedValues([]string{rowValue})
		actual, _ := masker.MaskJSON([]byte(document))
		if expected := strings.Replace(document, "asha rao", expectedOperand, 1); string(actual) != expected {
			t.Errorf("row_value=%q gives %s, expected %s", rowValue, actual, expected)
		}
	}
}

func TestQueriesOfMaskedRowsKeepTheirMasks(t *testing.T) {
	const document = `{"filter":[{"field":"attr.user","op":"regex","value":"^\\[REDACTED:abcdefghijklmnop\\]$"}],` +
		`"labels":"{user=~\"\\\\[REDACTED\\\\]|\\\\[REDACTED:abcdefghijklmnop\\\\]\"}"}`
	if actual, isChanged := compileRules(t, redact.Rule{Attribute: "user"}).MaskJSON([]byte(document)); isChanged {
		t.Errorf("got %s, expected %s", actual, document)
	}
}

func TestOnlyTheStoreTruncatesValues(t *testing.T) {
	text := strings.Repeat("x ", 40) + "asha@exa…"
	actual, _ := compileRules(t, redact.Rule{Value: "asha@example.com"}).MaskJSON(
		[]byte(`{"Entries":[{"text":"` + text + `"}],"records":[{"text":"` + text + `"}]}`))
	expected := `{"Entries":[{"text":"` + text + `"}],"records":[{"text":"` +
		strings.Replace(text, "asha@exa", redact.Mask, 1) + `"}]}`
	if string(actual) != expected {
		t.Errorf("got %s, expected %s", actual, expected)
	}
}

func TestDocumentYieldsOnlyTheValuesThatRowsHadUnderTheKey(t *testing.T) {
	var collector redact.ValueCollector
	compileRules(t, redact.Rule{Attribute: "name"}).WithCollector(&collector).MaskJSON([]byte(
		`{"rows":[{"attr.name":"asha","resource.service.name":"checkout"}],"field":"attr.name","value":"error"}`))
	if len(collector.Values) != 1 || collector.Values[0].Text != "asha" {
		t.Errorf("values=%v, expected only asha", collector.Values)
	}
}

func TestErasureCollectsATemplateThatHasCutItsValue(t *testing.T) {
	const sentence = "the card of the customer with the following full name"
	var records []string
	for _, body := range []string{sentence + " Asha Devi Rao", "Asha Devi Rao has paid",
		sentence + " and so on Asha Devi Rao"} {
		records = append(records, `{"timeUnixNano":"1","body":{"stringValue":"`+body+`"}}`)
	}
	payload := convertJSON(t, model.Logs,
		`{"resourceLogs":[{"scopeLogs":[{"logRecords":[`+strings.Join(records, ",")+`]}]}]}`)
	var collector redact.ValueCollector
	masker := compileRules(t, redact.Rule{Value: "Asha Devi Rao"}).WithCollector(&collector)
	masker.MaskBlock(decodePayload(t, otlp.FormatOTLP, model.Logs, payload))
	expected := []redact.AttributeValue{{Kind: redact.KindMatch, Text: "Asha Devi Rao"}, {Text: sentence + " Asha Devi"}}
	if !slices.Equal(collector.Values, expected) {
		t.Errorf("values=%v, expected only the match and the first template", collector.Values)
	}
}

func TestShortKeySelectsNoOtherFieldOfADocument(t *testing.T) {
	masker := compileRules(t, redact.Rule{Attribute: "name"}, redact.Rule{Attribute: "id"})
	const document = `{"summary":"ledger fails POST with merchant.id=m77 and id=VALUE","group":{"name":"POST"},` +
		`"attributes":{"change.id":"abc123","id":"VALUE"},` +
		`"row":{"resource.service.name":"ledger","attr.name":"VALUE"},` +
		`"filter":[{"field":"name","value":"POST"},{"field":"attr.merchant.id","value":"m77"},` +
		`{"field":"resource.id","value":"VALUE"}]}`
	actual, _ := masker.MaskJSON([]byte(document))
	if expected := strings.ReplaceAll(document, "VALUE", redact.Mask); string(actual) != expected {
		t.Errorf("got\n%s, expected\n%s", actual, expected)
	}
	// In a person's query, the field can be the key of a map.
	checkProseMasks(t, masker, `{"field":"attr.user.name","value":"«asha»"}`, `attr.user.name=«asha» service.name=a`,
		`{"field":"name","value":"POST"}`)
}

func TestNameOfASenderIsSearchedForTheCollectedValues(t *testing.T) {
	hasValue := compileRules(t, cardRule, redact.Rule{Attribute: "account"}, redact.Rule{Value: "ravi@example.com"}).
		WithQuotedValues([]string{"acct77", "500"}).NewNameMatcher()
	for name, expected := range map[string]bool{
		"till-acct77": true, "till-" + card: true, "ravi@example.com-1": true, "account=a": true, "till-acct778": false, "node-500": false,
	} {
		if actual := hasValue(name); actual != expected {
			t.Errorf("name=%s has has_value=%v, expected %v", name, actual, expected)
		}
	}
}

func TestTruncatedQuoteIsKeptIfItsSourceHasNoMatch(t *testing.T) {
	const quote = "could not reserve stock because the warehouse gateway closed the connection"
	const summary = `"summary":"checkout logs ` + quote + `… rose."`
	ruleMasker := compileRules(t, redact.Rule{Pattern: `.*password.*`})
	for _, testCase := range []struct {
		name, sources string
		isMasked      bool
	}{
		{"source without a match", `"` + quote + ` early"`, false},
		{"source and longer quote", `"` + quote + ` early on","` + quote + ` early…"`, false},
		{"match after the truncation", `"` + quote + ` for password x"`, true},
		{"match in one of two sources", `"` + quote + ` early","` + quote + ` for password x"`, true},
		{"truncated source", `"` + quote + ` early…"`, true},
		{"no source", `"order placed"`, true},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			report, entry := []byte(`{`+summary+`,"examples":[`+testCase.sources+`]}`), []byte(`{`+summary+`}`)
			for _, masker := range []*redact.Masker{ruleMasker, ruleMasker.WithCollectedValues(nil)} {
				maskedReport, _ := masker.MaskJSON(report)
				maskedEntry, _ := masker.WithValuesOf(report).MaskJSON(entry)
				for _, actual := range []string{string(maskedReport), string(maskedEntry)} {
					if isMasked := !strings.Contains(actual, summary); isMasked != testCase.isMasked {
						t.Errorf("document=%s, expected is_masked=%t", actual, testCase.isMasked)
					}
				}
			}
		})
	}
}
