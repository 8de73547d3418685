package rulefile

import (
	"fmt"
	"strings"
	"testing"
	"unicode/utf16"

	"github.com/prometheus/prometheus/promql/parser"
)

const plainFile = `groups:
- name: payments
  interval: 30s
  labels: {team: cards, severity: ticket}
  rules:
  - record: job:requests:rate5m
    expr: |
      sum by (job) (rate(requests_total[5m]))
  - alert: Down
    expr: up == 0
    for: 5m
    labels: {severity: page, priority: 1}
`

func describeFile(content, language string) string {
	groups, err := Parse("rules.yaml", []byte(content), language, parser.NewParser(parser.Options{}))
	if err != nil {
		return err.Error()
	}
	var text strings.Builder
	for _, group := range groups {
		fmt.Fprintf(&text, "%s %s %s:", group.File, group.Name, group.Interval)
		for _, rule := range group.Rules {
			fmt.Fprintf(&text, " %s %q %s %v logs=%t;", rule.GetName(), rule.Expr, rule.For, rule.Labels, rule.LogQuery != nil)
		}
	}
	return text.String()
}

func indentText(text string) string { return "  " + strings.ReplaceAll(text, "\n", "\n  ") + "\n" }

func TestVariantsOfAFileHaveTheSameRules(t *testing.T) {
	const expectedRules = ` payments 30s: job:requests:rate5m "sum by (job) (rate(requests_total[5m]))\n" 0s ` +
		`map[severity:ticket team:cards] logs=false; Down "up == 0" 5m map[priority:1 severity:page team:cards] logs=false;`
	manifest := "apiVersion: monitoring.coreos.com/v1\nkind: PrometheusRule\n" +
		"metadata: {name: cards, namespace: pay, labels: {role: rules}}\nspec:\n" + indentText(plainFile)
	var wideFile []byte
	for _, unit := range utf16.Encode([]rune("\ufeff" + plainFile)) {
		wideFile = append(wideFile, byte(unit), byte(unit>>8))
	}
	for name, testCase := range map[string]struct{ content, expectedSuffix string }{
		"plain":           {plainFile, ""},
		"BOM and CRLF":    {"\ufeff" + strings.ReplaceAll(plainFile, "\n", "\r\n"), ""},
		"UTF-16":          {string(wideFile), ""},
		"empty documents": {"---\n# Source: chart\n---\n" + plainFile + "---\n", ""},
		"Mimir":           {"namespace: pay\n" + plainFile, ""},
		"Thanos":          {plainFile + "  partial_response_strategy: warn\n", ""},
		"merge key":       {strings.Replace(plainFile, "for: 5m", "<<: {for: 5m}", 1), ""},
		"manifest":        {manifest, "/pay/cards"},
		"list":            {"kind: List\nitems:\n-\n" + indentText(manifest), "/pay/cards"},
	} {
		if actual, expected := describeFile(testCase.content, ""), "rules.yaml"+testCase.expectedSuffix+expectedRules; actual != expected {
			t.Errorf("%s: rules=%s, expected %s", name, actual, expected)
		}
	}
}

func TestErrorsNameTheirLine(t *testing.T) {
	edit := func(original, replacement string) string { return strings.Replace(plainFile, original, replacement, 1) }
	for content, expected := range map[string]string{
		edit("up == 0", "up ==="):                           `line 10: rule "Down": 1:6: parse error`,
		edit("up == 0", "up[5m]"):                           `line 10: rule "Down": the result is a range vector`,
		edit("up == 0", `{job="a"}`):                        "line 10: expr is not a string",
		edit("for: 5m", "for: 5 minutes"):                   `line 11: "for": `,
		edit("for: 5m", "For: 5m"):                          `line 11: "For": unknown key`,
		edit("for: 5m", "expr: up"):                         `line 11: mapping key "expr" already defined`,
		edit("for: 5m", "record: up"):                       `line 9: rule "up": only one of`,
		edit("severity: page", `severity: "{{ $x }}"`):      `line 9: rule "Down": label "severity"`,
		edit("page", strings.Repeat("x", 70_000)):           `line 9: rule "Down": a label or annotation has size_bytes=70000`,
		edit("30s", "1ms"):                                  "line 2: group name=\"payments\" has interval=1ms",
		edit("    for", "\tfor"):                            "line 10: found a tab",
		plainFile + "---\n" + plainFile:                     `line 15: group name="payments" is repeated`,
		plainFile + "---\nkind: Deployment\nspec: {a: 1}\n": `line 14: kind="Deployment"`,
		"# nothing\n":                                       "line 1: the file is empty",
		"- alert: Down\n":                                   "line 1: expected a mapping",
	} {
		if actual := describeFile(content, ""); !strings.Contains(actual, "rule file rules.yaml: "+expected) {
			t.Errorf("result=%s, expected the error %s", actual, expected)
		}
	}
}

func TestLanguageIsDetectedOrReportedAsAmbiguous(t *testing.T) {
	const ambiguous = "groups:\n- name: logs\n  rules:\n  - {alert: Quiet, expr: 'rate({app=\"a\"}[5m]) < 1'}\n"
	const logRule = "  - {alert: Errors, expr: 'count_over_time({app=\"a\"} |= \"error\" [5m]) > 0'}\n"
	for _, testCase := range []struct{ content, language, expected string }{
		{ambiguous, "", "line 4: rule \"Quiet\": the expression is valid PromQL and valid LogQL"},
		{ambiguous, LogQL, "logs=true;"},
		{ambiguous, PromQL, "logs=false;"},
		{ambiguous + logRule, "", "logs=true; Errors"},
		{ambiguous + "  - {alert: Down, expr: up == 0}\n", "", "logs=false; Down"},
		{ambiguous + logRule, PromQL, "line 5"},
	} {
		if actual := describeFile(testCase.content, testCase.language); !strings.Contains(actual, testCase.expected) {
			t.Errorf("language=%q: result=%s, expected %s", testCase.language, actual, testCase.expected)
		}
	}
}

func TestEmptyFieldsAreAbsent(t *testing.T) {
	const content = `groups: [{name: a, interval: "", query_offset: '', limit: null, labels: null, rules: [
  {alert: A, record: "", expr: up == 0, for: "", keep_firing_for: "", labels: null, annotations: {}}]}]`
	groups, err := Parse("rules.yaml", []byte(content), "", parser.NewParser(parser.Options{}))
	if err != nil || groups[0].Interval != 0 || groups[0].Rules[0].For != 0 {
		t.Errorf("groups=%v, error=%v", groups, err)
	}
}
