package syntax

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/epochstore/epochstore/internal/model"
)

var treeComparers = cmp.Options{
	cmp.Comparer(func(a, b *labels.Matcher) bool { return fmt.Sprint(a) == fmt.Sprint(b) }),
	cmp.Comparer(func(a, b *regexp.Regexp) bool { return a.String() == b.String() }),
}

func newEquality(name, value string) *LabelFilter {
	return &LabelFilter{Matcher: labels.MustNewMatcher(labels.MatchEqual, name, value)}
}

func newCombination(operator string, operands ...*LabelFilter) *LabelFilter {
	return &LabelFilter{Operator: operator, Operands: operands}
}

func TestParseStages(t *testing.T) {
	a, b, c := newEquality("a", "1"), newEquality("b", "2"), newEquality("c", "3")
	for text, expected := range map[string]Stage{
		`|= "a\n\"b"`:              &LineFilter{Values: []string{"a\n\"b"}},
		"!= `a\\n` or \"b\"":       &LineFilter{IsNegated: true, Values: []string{`a\n`, "b"}},
		"|~ \"a#b\" # a comment\n": &LineFilter{Kind: LineRegexp, Values: []string{"a#b"}},
		`!> "<_> GET <_>"`: &LineFilter{Kind: LinePattern, IsNegated: true,
			Values: []string{"<_> GET <_>"}},
		`|json`:                           &JSONParser{},
		`| json id="user.ids[0]"`:         &JSONParser{Paths: []Assignment{{Name: "id", Value: "user.ids[0]"}}},
		`| logfmt --strict --keep-empty`:  &LogfmtParser{IsStrict: true, KeepsEmpty: true},
		`| regexp "(?P<code>[0-9]+)"`:     &RegexpParser{regexp.MustCompile("(?P<code>[0-9]+)")},
		`| pattern "<method> <_>"`:        &PatternParser{"<method> <_>"},
		`| unpack`:                        &Unpack{},
		`| decolorize`:                    &Decolorize{},
		`| line_format "{{.a}} | {{.b}}"`: &LineFormat{"{{.a}} | {{.b}}"},
		`| label_format a=b, c="{{.d}}"`:  &LabelFormat{[]Assignment{{"a", "b", true}, {"c", "{{.d}}", false}}},
		`| keep a="1", b="2"`: &LabelSelection{IsKeep: true,
			Matchers: []*labels.Matcher{a.Matcher, b.Matcher}},
		`| status >= 500`:            &LabelFilter{Operator: ">=", Name: "status", Number: 500},
		`| change < -1.5`:            &LabelFilter{Operator: "<", Name: "change", Number: -1.5},
		`| took > 1m30s`:             &LabelFilter{Operator: ">", Name: "took", Number: 90, Unit: UnitSeconds},
		`| size <= 2KiB`:             &LabelFilter{Operator: "<=", Name: "size", Number: 2048, Unit: UnitBytes},
		`| json="1"`:                 newEquality("json", "1"),
		`| a="1", b="2"`:             newCombination("and", a, b),
		`| a="1" or b="2" and c="3"`: newCombination("or", a, newCombination("and", b, c)),
		`| (a="1" or b="2") c="3"`:   newCombination("and", newCombination("or", a, b), c),
	} {
		parsedQuery, err := Parse(`{a="1"} ` + text)
		if err != nil {
			t.Errorf("%s: %v", text, err)
			continue
		}
		expectedQuery := &LogQuery{Matchers: []*labels.Matcher{a.Matcher}, Stages: []Stage{expected}}
		expectedQuery.RegexBytes = parsedQuery.Log.RegexBytes // An estimate, which is not part of the tree.
		if difference := cmp.Diff(expectedQuery, parsedQuery.Log, treeComparers); difference != "" {
			t.Errorf("%s (-expected +actual):\n%s", text, difference)
		}
	}
}

func TestParseRangeAggregations(t *testing.T) {
	unwrapQuery := LogQuery{Stages: []Stage{&Unwrap{"took", UnitSeconds}}}
	for text, expected := range map[string]RangeAggregation{
		`rate({}[5m])`:                      {Function: "rate", Range: 5 * time.Minute},
		`count_over_time({}[1s] offset 1d)`: {Function: "count_over_time", Range: time.Second, Offset: 24 * time.Hour},
		`bytes_rate({}[1m] | unpack)`: {
			Function: "bytes_rate", Range: time.Minute, Log: LogQuery{Stages: []Stage{&Unpack{}}},
		},
		`quantile_over_time(0.9, {} | unwrap duration(took) [1m]) without (a, b)`: {
			Function: "quantile_over_time", Quantile: 0.9, Range: time.Minute, Log: unwrapQuery,
			Grouping: &Grouping{Names: []string{"a", "b"}, IsWithout: true},
		},
	} {
		parsedQuery, err := Parse("topk(3, " + text + ") > 1")
		if err != nil || len(parsedQuery.Ranges) != 1 {
			t.Errorf("%s: query=%+v err=%v, expected one range aggregation", text, parsedQuery, err)
			continue
		}
		expected.Text = text
		for name, actual := range parsedQuery.Ranges {
			if difference := cmp.Diff(&expected, actual, treeComparers); difference != "" {
				t.Errorf("%s (-expected +actual):\n%s", text, difference)
			}
			if strings.ReplaceAll(parsedQuery.PromQL, " ", "") != "topk(3,"+name+")>1" {
				t.Errorf("%s has promql=%q, expected name=%s in its place", text, parsedQuery.PromQL, name)
			}
		}
	}
}

func TestParseErrorsNameTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		`{a="1"`:                                "found the end",
		`{a=1}`:                                 "offset=3",
		`{a=~"("}`:                              "missing closing )",
		`{} |= "\d"`:                            "invalid escape sequence",
		`{} |= ip("10.0.0.0/8")`:                "ip() filter is not supported",
		`{} | xml`:                              "stage=xml is not supported",
		`{} | status > "500"`:                   "needs a number, duration or size",
		`{} | size > 5zz`:                       `value="5zz" is not a number`,
		`{} | regexp "(a)"`:                     "no named group",
		`{} | label_format a=b, a=c`:            "label=a twice",
		`{} | unwrap a`:                         "only in a range aggregation",
		`rate({}[0s])`:                          "must be positive",
		`rate({}[1m]) by (a)`:                   "does not take by or without",
		`rate_counter({} | unwrap a [1m])`:      "rate_counter is not supported",
		`sum_over_time({}[1m])`:                 "needs an unwrap stage",
		`count_over_time({} | unwrap a [1m])`:   "does not take an unwrap stage",
		`rate({} | unwrap hex(a) [1m])`:         "conversion=hex",
		`rate({} | unwrap a | json [1m])`:       "only label filters can follow unwrap",
		`quantile_over_time(2,{}|unwrap a[1m])`: "quantile=2 is outside",
		`{} | ` + strings.Repeat("(", 1000):     "nested more than",
		strings.Repeat(" ", maxQueryBytes+1):    "the limit is",
	} {
		_, err := Parse(text)
		if !model.HasCode(err, model.CodeInvalidArgument) || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.60s: err=%v, expected %q", text, err, expected)
		}
	}
}
