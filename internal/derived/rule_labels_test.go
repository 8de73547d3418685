package derived

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/redact"
)

const (
	erasedAddress = "asha.rao@example.com"
	ruleSource    = model.RuleSourcePrefix + "a"
)

type labelMap = map[string]string

var emailRule = redact.Rule{Attribute: "user.email"}

// prepareResultMasker returns the Masker of the scan of results, after that of one log line of checkout.
func prepareResultMasker(t *testing.T, rule redact.Rule, services []string, line string, rules ...any) *redact.Masker {
	t.Helper()
	return scanRows(t, rule, services, buildLine(line), rules...)
}

func buildLine(line string) *block.Block {
	return blocktest.Build("tenant", model.Logs, blocktest.Row{"time": 1, "service": "checkout", "body": line})
}

// scanRows returns the Masker of the scan of results, after that of rows.
func scanRows(t *testing.T, rule redact.Rule, services []string, rows *block.Block, rules ...any) *redact.Masker {
	t.Helper()
	content, _ := json.Marshal(map[string]any{"groups": []any{map[string]any{"name": "g", "rules": rules}}})
	ruleLabels := ListRuleLabels([]catalog.RuleFile{{Name: "a", Content: zstd.EncodeTo(nil, content)}}, "",
		parser.NewParser(parser.Options{}))
	masker, err := redact.Compile([]redact.Rule{rule}, []byte("key"))
	if err != nil || len(ruleLabels) != len(rules) {
		t.Fatalf("rule_labels=%v and error=%v, expected rule_count=%d", ruleLabels, err, len(rules))
	}
	masker = masker.WithRuleLabels(ruleLabels).WithScope(redact.Scope{Services: services, ResultTimes: model.AllTime})
	var collector redact.ValueCollector
	maskedRows, counts := masker.WithCollector(&collector).MaskBlock(rows)
	if err := masker.WithCollector(&collector).CollectCopies(t.Context(), rows, maskedRows, counts); err != nil {
		t.Fatal(err)
	}
	return masker.WithCollectedValues(collector.Values).ForRuleRows()
}

func encodeSeries(seriesLabels labelMap) []byte {
	payload, _ := (&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{{
		Labels: prompb.FromLabels(labels.FromMap(seriesLabels), nil), Samples: []prompb.Sample{{Timestamp: 1, Value: 1}},
	}}}).Marshal()
	return payload
}

func decodeSeries(t *testing.T, source string, payload []byte) *block.Block {
	t.Helper()
	batch, err := otlp.Decode(payload, otlp.Options{Format: otlp.FormatRemoteWrite1, Signal: model.Metrics, Source: source})
	if err != nil {
		t.Fatal(err)
	}
	return batch.Records.ToBlock()
}

// listReportedLabels searches results, and a series of a sender with sentLabels.
func listReportedLabels(t *testing.T, masker *redact.Masker, results *block.Block, gaps redact.CollectionGaps, sentLabels labelMap) []string {
	t.Helper()
	sentLabels["__name__"] = "m"
	sentMatches := masker.FindLabelMatches(decodeSeries(t, "sender", encodeSeries(sentLabels)), gaps)
	return sentMatches.Union(masker.FindLabelMatches(results, gaps)).ListUnexplained()
}

func newRecordingRule(name, expression string) any {
	return labelMap{"record": name, "expr": expression}
}

func newLogRule(stages string) []any {
	return []any{newRecordingRule("r", `sum by (copy) (count_over_time({service_name=~".+"} | `+stages+` [1m]))`)}
}

func TestLabelThatARuleDerivesLosesTheErasedValue(t *testing.T) {
	const card, emailLine = "4111111111111111", "user.email=" + erasedAddress
	newMetricRule := func(expression string) []any { return []any{newRecordingRule("r", expression)} }
	testCases := []struct {
		name                        string
		rule                        redact.Rule
		rules                       []any
		line, label, value, pattern string // pattern is the masked value, with * for the mask.
	}{
		{"label_replace", emailRule, newMetricRule(`label_replace(m, "copy", "$1", "user_email", "(.*)")`), emailLine, "copy", erasedAddress, "*"},
		{"label_join", emailRule, newMetricRule(`label_join(m, "copy", "/", "zone", "user_email")`), emailLine, "copy", "a/" + erasedAddress, "a/*"},
		{"two rules", emailRule, []any{
			newRecordingRule("r", `label_replace(first, "copy", "$1", "who", "(.*)")`),
			newRecordingRule("first", `label_replace(m, "who", "$1", "user_email", "(.*)")`),
		}, emailLine, "copy", erasedAddress, "*"},
		{"kept by another rule", emailRule, []any{
			newRecordingRule("r", `sum by (copy) (first)`),
			newRecordingRule("first", `label_replace(m, "copy", "$1", "user_email", "(.*)")`),
		}, emailLine, "copy", erasedAddress, "*"},
		{"template", emailRule, []any{map[string]any{
			"alert": "r", "expr": "m > 1", "labels": labelMap{"copy": "u={{ $labels.user_email | urlquery }}"},
		}}, emailLine, "copy", "u=asha.rao%40example.com", "u=*"},
		{"JSON path", emailRule, newLogRule(`json copy="request.user[\"email\"]"`), emailLine, "copy", erasedAddress, "*"},
		{"key of the stream", emailRule, newLogRule(`json`), emailLine, "user_email_extracted", erasedAddress, "*"},
		{"label_format", emailRule, newLogRule(`logfmt | label_format copy=user_email`), emailLine, "copy", erasedAddress, "*"},
		{"card", redact.Rule{Luhn: true}, newLogRule(`logfmt`), "copy=" + card, "copy", card, "*"},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			masker := prepareResultMasker(t, testCase.rule, []string{"checkout"}, testCase.line, testCase.rules...)
			series := labelMap{"__name__": "r", testCase.label: testCase.value, "zone": "asha.rao"}
			actual, _ := masker.MaskLabels(series)
			prefix := strings.TrimSuffix(testCase.pattern, "*")
			if mask, hasPrefix := strings.CutPrefix(actual[testCase.label], prefix); !hasPrefix || actual["zone"] != series["zone"] ||
				!strings.HasPrefix(mask, "[REDACTED:") || !strings.HasSuffix(mask, "]") {
				t.Fatalf("labels=%v, expected %s=%s and no other change", actual, testCase.label, testCase.pattern)
			}
			payload, _ := masker.MaskPayload(otlp.FormatRemoteWrite1, model.Metrics, encodeSeries(series))
			rows, _ := masker.MaskBlock(decodeSeries(t, ruleSource, encodeSeries(series)))
			expectedRows := blocktest.FormatRows(decodeSeries(t, ruleSource, encodeSeries(actual)))
			for _, maskedRows := range []*block.Block{rows, decodeSeries(t, ruleSource, payload)} {
				if actualRows := blocktest.FormatRows(maskedRows); !slices.Equal(actualRows, expectedRows) {
					t.Errorf("rows=%v, expected %v", actualRows, expectedRows)
				}
			}
			if names := listReportedLabels(t, masker, rows, redact.CollectionGaps{}, labelMap{"zone": series["zone"]}); len(names) > 0 {
				t.Errorf("labels=%v are unexplained, expected none", names)
			}
			for source, changes := range map[string]labelMap{
				"sender": {}, ruleSource: {"job": "ledger"}, ruleSource + "b": {testCase.label: "5555555555554444"},
			} {
				other := maps.Clone(series)
				maps.Copy(other, changes)
				if _, counts := masker.MaskBlock(decodeSeries(t, source, encodeSeries(other))); counts.Changed > 0 {
					t.Errorf("labels=%v of source=%s are masked, expected no change", other, source)
				}
			}
		})
	}
}

func TestOnlyRecordedLabelsOfUnknownOriginAreReported(t *testing.T) {
	rules := []any{
		map[string]any{"record": "fixed", "expr": "m", "labels": labelMap{"owner": erasedAddress}},
		newRecordingRule("kept", "sum by (login) (m)"),
		newRecordingRule("other", `label_replace(m, "alias", "$1", "login", "(.*)")`),
		newRecordingRule("copied", `label_replace(m, "copy", "$1", "user_email", "(.*)")`),
		newRecordingRule("same_label", `label_replace(m, "copy", "$1", "login", "(.*)")`),
		newRecordingRule("moved", `label_replace(m, "instance", "$1", "user_email", "(.*)")`),
	}
	masker := prepareResultMasker(t, emailRule, nil, "user.email="+erasedAddress, rules...)
	sentMatches := masker.FindLabelMatches(decodeSeries(t, "sender", encodeSeries(labelMap{"__name__": "m", "login": erasedAddress})), redact.CollectionGaps{})
	for _, testCase := range []struct {
		name, metric, label, value string
		isReported                 bool
	}{
		{"fixed label", "fixed", "owner", erasedAddress, false},
		{"label of a sender", "kept", "login", erasedAddress, false},
		{"copy of another label", "other", "alias", erasedAddress, false},
		{"name of a copy in another rule", "same_label", "copy", erasedAddress, false},
		{"another value", "deleted", "customer", "ravi@example.com", false},
		{"deleted rule", "deleted", "customer", "for " + erasedAddress, true},
		{"changed rule", "kept", "customer", erasedAddress, true},
		{"default of a copy", "copied", "copy", "anonymous", false},
		{"substring of the value", "copied", "copy", "example", false},
		{"name of a sender", "moved", "instance", erasedAddress, true},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			series := labelMap{"__name__": testCase.metric, testCase.label: testCase.value}
			rows, counts := masker.MaskBlock(decodeSeries(t, ruleSource, encodeSeries(series)))
			names := sentMatches.Union(masker.FindLabelMatches(rows, redact.CollectionGaps{})).ListUnexplained()
			if counts.Changed > 0 || slices.Equal(names, []string{testCase.label}) != testCase.isReported || len(names) > 1 {
				t.Errorf("changed_row_count=%d and labels=%v, expected 0 and is_reported=%v", counts.Changed, names, testCase.isReported)
			}
		})
	}
}

// eraseRecordedLabel returns whether masker changes the label of the series r, and whether it reports that label.
func eraseRecordedLabel(t *testing.T, masker *redact.Masker, label, value string) (isMasked, isReported bool) {
	t.Helper()
	series := labelMap{"__name__": "r", label: value}
	_, isAlertMasked := masker.MaskLabels(series)
	rows, counts := masker.MaskBlock(decodeSeries(t, ruleSource, encodeSeries(series)))
	return isAlertMasked || counts.Changed > 0, slices.Contains(masker.FindLabelMatches(rows, redact.CollectionGaps{}).ListUnexplained(), label)
}

func TestLabelWhoseSourceIsOnlyPossibleIsNeverMasked(t *testing.T) {
	idRule, contextRule := redact.Rule{Attribute: "id"}, redact.Rule{Pattern: `id=(?P<value>\w+)`}
	for name, testCase := range map[string]struct {
		rule  redact.Rule
		rules []any
		label string
	}{
		"pattern parser":     {idRule, newLogRule(`pattern "<_> <copy>"`), "copy"},
		"regexp":             {idRule, newLogRule(`regexp " (?P<copy>.+)"`), "copy"},
		"copy of a capture":  {idRule, newLogRule(`pattern "<_> <first>" | label_format copy=first`), "copy"},
		"suffix of a key":    {idRule, newLogRule(`json`), "order_id"},
		"context in a log":   {contextRule, newLogRule(`logfmt`), "copy"},
		"context in a label": {contextRule, []any{newRecordingRule("r", `label_replace(m, "copy", "$1", "pod", "(.*)-.*")`)}, "copy"},
	} {
		t.Run(name, func(t *testing.T) {
			masker := prepareResultMasker(t, testCase.rule, nil, "id=500 id=admin", testCase.rules...)
			for value, expected := range map[string]bool{"500": false, "200": false, "admin": true} {
				if isMasked, isReported := eraseRecordedLabel(t, masker, testCase.label, value); isMasked || isReported != expected {
					t.Errorf("value=%s has is_masked=%v and is_reported=%v, expected false and %v", value, isMasked, isReported, expected)
				}
			}
		})
	}
	masker := prepareResultMasker(t, idRule, nil, "id=admin", newLogRule(`pattern "<_> <copy>"`)...)
	if isMasked, isReported := eraseRecordedLabel(t, masker, "copy", "/admin/users"); isMasked || isReported {
		t.Errorf("a path has is_masked=%v and is_reported=%v, expected neither", isMasked, isReported)
	}
}
