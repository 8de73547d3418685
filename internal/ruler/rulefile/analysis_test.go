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
