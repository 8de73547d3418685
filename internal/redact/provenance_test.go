package redact_test

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/redact"
)

// collectValues returns masker with the values that an erasure collects from rows.
func collectValues(masker *redact.Masker, rows *block.Block) *redact.Masker {
	var collector redact.ValueCollector
	masker.WithCollector(&collector).MaskBlock(rows)
	return masker.WithCollectedValues(collector.Values)
}

func encodeSeries(seriesLabels map[string]string) []byte {
	payload, _ := (&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{{
		Labels:  prompb.FromLabels(labels.FromMap(seriesLabels), nil),
		Samples: []prompb.Sample{{Timestamp: 1, Value: 1}},
	}}}).Marshal()
	return payload
}

func decodeSeries(t failer, source string, payload []byte) *block.Block {
	batch, err := otlp.Decode(payload,
		otlp.Options{Format: otlp.FormatRemoteWrite1, Signal: model.Metrics, Source: source})
	if err != nil {
		t.Fatalf("Decode: %v", err)
	}
	return batch.Records.ToBlock()
}

func TestReportLosesWhatAnyKindOfRuleHasMaskedInARow(t *testing.T) {
	rapid.Check(t, func(generator *rapid.T) {
		value := rapid.StringMatching(`asha[a-z]{2,6}`).Draw(generator, "value")
		testCase := rapid.SampledFrom([]struct {
			rule                redact.Rule
			column, text, quote string
		}{
			{redact.Rule{Pattern: `^asha[a-z]+$`}, "attr.account", "%s", "with account=%s fail"},
			{redact.Rule{Pattern: `revision=(?P<value>\S+)`}, "body", "loaded revision=%s", "the change %s"},
			{redact.Rule{Attribute: "revision"}, "body", "loaded revision=%s", "the change %s"},
			{redact.Rule{Value: value + "/12345"}, "name", "GET /users/%s/12345/a", "GET /users/%s/<*>/a"},
			{redact.Rule{Value: value + "/12345"}, "name", "GET /7/%s/12345/a", "^GET /[^/]+/%s/[^/]+/a$"},
		}).Draw(generator, "case")
		masker := collectValues(compileRules(t, testCase.rule), blocktest.Build("tenant", model.Logs,
			blocktest.Row{"time": 1, "service": "a", testCase.column: fmt.Sprintf(testCase.text, value)}))
		otherQuote := fmt.Sprintf(testCase.quote, "ravi")
		actual := masker.MaskProse(fmt.Sprintf(testCase.quote, value) + "; " + otherQuote)
		if strings.Contains(actual, value) || !strings.HasSuffix(actual, otherQuote) {
			generator.Fatalf("text=%q, expected no value=%s and the suffix %q", actual, value, otherQuote)
		}
	})
}

func TestManyShortNumbersAreMaskedOnlyBesideTheirKey(t *testing.T) {
	masker, values := compileRules(t, redact.Rule{Attribute: "card.cvv"}), []string{"123456"}
	checkProseMasks(t, masker.WithQuotedValues([]string{"412", "1.42"}), "Version «1.42», build «412»")
	for number := 100; number < 1000; number++ {
		values = append(values, fmt.Sprint(number))
	}
	masker = masker.WithQuotedValues(values)
	checkProseMasks(t, masker, "Rolled back PR 412 for card.cvv=«737» of «123456»; p99 was 850 ms.")
	if actual, isChanged := masker.MaskJSON([]byte(`{"filter":[{"field":"code","value":503}]}`)); isChanged {
		t.Errorf("got %s, expected no change", actual)
	}
}

func TestLimitedErasureKeepsTheIncidentOfAnotherService(t *testing.T) {
	const incident = `{"Title":"SERVICE fails with merchant.id=«m77»",` +
		`"Alerts":[{"labels":"{merchant_id=\"«m77»\"}"},{"labels":"{merchant_id=\"‹m11›\"}"}],` +
		`"Findings":{"summary":"SERVICE fails with merchant.id=«m77», «CARD» and ‹m11›"},` +
		`"Entries":[{"text":"Asked billing about merchant.id=‹m55› and ‹CARD›"}]}`
	masker := compileRules(t, cardRule, redact.Rule{Attribute: "merchant.id"}).WithQuotedValues([]string{"m11"}).
		WithScope(redact.Scope{Services: []string{"billing"}})
	removeMarks := strings.NewReplacer("«", "", "»", "", "‹", "", "›", "", "CARD", card).Replace
	for service, expression := range map[string]string{"billing": "«.*?»|‹.*?›", "ledger": "‹.*?›"} {
		text := strings.ReplaceAll(incident, "SERVICE", service)
		actual, _ := masker.MaskJSON([]byte(removeMarks(text)))
		expected := removeMarks(regexp.MustCompile(expression).ReplaceAllString(text, redact.Mask))
		if string(actual) != expected {
			t.Errorf("got\n%s, expected\n%s", actual, expected)
		}
	}
}

func TestResultsOfRulesLoseOnlyTheValuesOfTheScope(t *testing.T) {
	const selectedValue = "asha@example.com"
	scope := redact.Scope{Services: []string{"checkout"}, ResultTimes: model.AllTime}
	rapid.Check(t, func(generator *rapid.T) {
		drawText := func(texts ...string) string { return rapid.SampledFrom(texts).Draw(generator, "text") }
		rule := rapid.SampledFrom([]redact.Rule{
			{Value: selectedValue}, {Pattern: `\w+@example\.com`}, {Attribute: "user.email"},
		}).Draw(generator, "rule")
		masker := collectValues(compileRules(t, rule).WithScope(scope), decodeSeries(generator, "sender",
			encodeSeries(map[string]string{"__name__": "m", "job": "checkout", "user_email": selectedValue})))
		source, job := drawText("sender", model.RuleSourcePrefix+"a"), drawText("", "checkout", "ledger")
		value := drawText(selectedValue, "ravi@example.com", "x")
		payload := encodeSeries(map[string]string{"__name__": "r", "job": job, "user_email": value})
		isSelected := value == selectedValue && job != "ledger"
		_, counts := masker.ForRuleRows().MaskBlock(decodeSeries(generator, source, payload))
		_, isChanged := masker.ForRuleRows().MaskPayload(otlp.FormatRemoteWrite1, model.Metrics, payload)
		if isChanged != isSelected || (counts.Changed > 0) != (isSelected && source != "sender") {
			generator.Fatalf("is_payload_changed=%v and changed_row_count=%d with is_selected=%v", isChanged,
				counts.Changed, isSelected)
		}
	})
}

func TestRecordedLabelThatCanBeACopyIsReported(t *testing.T) {
	masker := compileRules(t, redact.Rule{Attribute: "user"}, redact.Rule{Pattern: `acct-\d+`}).
		WithCollectedValues([]redact.AttributeValue{{Text: "asha.rao@example.com"}, {Text: "4711"}}).
		WithScope(redact.Scope{Services: []string{"checkout"}, ResultTimes: model.AllTime}).ForRuleRows()
	payload := encodeSeries(map[string]string{
		"__name__": "r", "whole": "Asha.Rao@example.com", "longer": "to:asha.rao@example.com", "part": "asha.rao",
		"number": "4711", "other": "ravi", "user": "ravi", "account": "acct-7", "le": "4711",
	})
	for _, testCase := range []struct {
		source         string
		uncollectedEnd int64
		expected       []string
	}{
		{model.RuleSourcePrefix + "a", math.MinInt64, []string{"longer", "number", "part", "whole"}},
		{model.RuleSourcePrefix + "a", math.MaxInt64, []string{"account", "longer", "number", "part", "user", "whole"}},
		{"sender", math.MaxInt64, nil},
	} {
		actual := masker.FindCopiedLabels(decodeSeries(t, testCase.source, payload), testCase.uncollectedEnd).Derived
		if !slices.Equal(actual, testCase.expected) {
			t.Errorf("case=%+v has labels=%v", testCase, actual)
		}
	}
}
