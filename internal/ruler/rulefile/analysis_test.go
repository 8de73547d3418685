package rulefile

import (
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/promql/parser"
)

var testParser = parser.NewParser(parser.Options{})

func parseTestRule(t *testing.T, text string) *Rule {
	t.Helper()
	expression, err := ParseExpression(text, testParser)
	if err != nil {
		t.Fatal(err)
	}
	rule := &Rule{Expression: expression}
	rule.Expr = text
	return rule
}

func TestKeptLabels(t *testing.T) {
	const all = "job instance service_name"
	for text, expected := range map[string]string{ // By selector.
		`rate(a[5m]) / b > 1`:                               all + "," + all,
		`sum by (job) (a) / sum without (instance) (b)`:     "job,job service_name",
		`topk(3, a) or count_values("job", b)`:              ",",
		`a > scalar(b) and on (job) c`:                      all + ",,job",
		`a unless ignoring (instance) absent(b)`:            all + ",",
		`a * on (pod) group_left (job) b`:                   "instance service_name,",
		`a * on (job) group_right () b`:                     "job," + all,
		`a / on (instance) b`:                               "instance,instance",
		`label_replace(a, "instance", "$1", "pod", "(.*)")`: "job service_name",
		`sum by (service_name) (rate({a="b"} |= "c" [1m]))`: "service_name",
		`rate({a="b"} | label_format job="c" [1m])`:         "",
	} {
		var actual []string
		for _, selector := range parseTestRule(t, text).Selectors {
			var names []string
			for _, name := range originLabelNames {
				if selector.KeptLabels.Contains(name) {
					names = append(names, name)
				}
			}
			actual = append(actual, strings.Join(names, " "))
		}
		if strings.Join(actual, ",") != expected {
			t.Errorf("text=%s keeps %q, expected %q", text, actual, expected)
		}
	}
}

func TestFindThreshold(t *testing.T) {
	for text, expected := range map[string]string{ // The limit, the direction, and the slope of the first selector.
		`sum(rate(errors[5m])) / sum(rate(calls[5m])) > (14.4 * 0.01)`: "(14.4 * 0.01) 1 1",
		`(free / size < 0.05 and readonly == 0) unless ignored`:        "0.05 -1 1",
		`1 - good / total >= 0.1`:                                      "0.1 1 -1",
		`3600 < time() - last_success`:                                 "3600 1 -1",
		`count(up) < 3`:                                                "3 -1 0",
		`a * -1 > 5`:                                                   "5 1 0",
		`sum(count_over_time({a="b"} |= "c" [1m])) > 10`:               "10 1 0",
		`up == 0`:    "",
		`a > b`:      "",
		`a > bool 1`: "",
		`absent(a)`:  "",
	} {
		actual := ""
		if found := FindThreshold(parseTestRule(t, text), testParser); found != nil {
			slope := found.Measurement.Selectors[0].Slope
			actual = fmt.Sprint(found.Limit, " ", found.Direction, " ", slope)
		}
		if actual != expected {
			t.Errorf("text=%s has threshold=%q, expected %q", text, actual, expected)
		}
	}
}

func TestMonotonicity(t *testing.T) {
	for expected, texts := range map[Direction][]string{
		1: {
			`count_over_time(a[3d]) > 0`, `sum by (job) (changes(a[3d])) >= 5`, `max(max_over_time(a[3d])) > -3`, `last_over_time(a[3d])`,
			`0 < count_over_time(a[3d])`, `changes(a[3d]) != 0`,
			`sum(increase(a[3d])) > 0`, `count(count_over_time(a[3d]) > 2) > 1`, `resets(a[3d]) > 1 unless absent_over_time(b[5m])`,
			`sum(rate({app="a"} |= "b" [3d])) > 2`, `(sum(count_over_time(a[3d])) or vector(0)) > 2`,
		},
		-1: {
			`absent_over_time(a[3d])`, `absent_over_time(a[3d]) == 1 or absent(count_over_time(b[3d]) > 4)`,
			`absent_over_time({app="a"} |= "b" [3d])`, `(sum(count_over_time({app="a"} |= "b" [3d])) or vector(0)) < 3`,
			`(sum(increase(a[3d])) or vector(0)) == 0`,
		},
		0: {
			`5 > count_over_time(a[3d])`, `max_over_time(a[3d]) != 0`, `count_over_time(a[3d]) != 1`,
			`a > 0`, `absent(a)`, `count_over_time(a[3d]) < 5`, `count_over_time(a[3d]) == 5`, `count_over_time(a[3d]) > bool 0`,
			`increase(a[3d]) > 5`, `avg_over_time(a[3d]) > 0`, `sum_over_time(a[3d]) > 0`, `sum(max_over_time(a[3d])) > 0`,
			`min(count_over_time(a[3d])) > 1`, `topk(1, count_over_time(a[3d]))`, `count_over_time(a[3d] offset 1h) > 0`,
			`count_over_time(a[3d] @ 5) > 0`, `count_over_time(a[3d:1m]) > 0`, `count_over_time(a[3d]) > 0 and b`,
			`count_over_time(a[3d]) unless count_over_time(b[3d])`, `count_over_time(a[3d]) or on (job) count_over_time(b[3d])`,
			`sum(a) > 3 * sum(avg_over_time(a[30d]))`, `sum(predict_linear(a[30d], 3600)) < 0`,
			`(sum by (job) (count_over_time(a[3d])) or vector(0)) < 3`, `(sum(count_over_time(a[3d])) or vector(9)) < 3`,
			`rate({app="a"} | unwrap b [3d]) > 0`, `count_over_time({app="a"} |= "b" [3d] offset 1h) > 0`,
		},
	} {
		for _, text := range texts {
			if actual := FindMonotonicity(parseTestRule(t, text), testParser); actual != expected {
				t.Errorf("expression=%s has monotonicity=%d, expected %d", text, actual, expected)
			}
		}
	}
	rule := parseTestRule(t, `count_over_time(a[3d]) > 0`)
	for template, expected := range map[string]Direction{
		"value": 1, `{{ or $labels.query "unknown" }} values`: 1, "{{ if gt $value 5.0 }}page{{ end }}": 0, "{{.Value}}": 0, `{{query "a"}}`: 0,
	} {
		if rule.Labels = map[string]string{"severity": template}; FindMonotonicity(rule, testParser) != expected {
			t.Errorf("label template=%s does not give monotonicity=%d", template, expected)
		}
	}
}
