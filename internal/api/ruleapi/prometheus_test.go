package ruleapi

import (
	"net/url"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/epochstore/epochstore/client"
)

func TestParametersSelectRules(t *testing.T) {
	for query, expected := range map[string]string{
		"": "ratio Down Slow", "type=Record": "ratio", "type=alert&file[]=a": "Down", "rule_group[]=second": "Slow",
		"rule_name[]=Slow&rule_name[]=ratio": "ratio Slow", `match[]={team="cards"}`: "Down",
		"type=other": "invalid", "match[]={": "invalid", "group_limit=-1": "invalid",
	} {
		parameters, _ := url.ParseQuery(query)
		filter, err := handlers{parser: parser.NewParser(parser.Options{})}.parseFilter(parameters)
		var names []string
		for _, group := range filter.selectGroups([]client.RuleGroup{
			{File: "a", Name: "first", Rules: []client.Rule{
				{Name: "ratio", Type: "recording"}, {Name: "Down", Type: "alerting", Labels: map[string]string{"team": "cards"}},
			}},
			{File: "b", Name: "second", Rules: []client.Rule{{Name: "Slow", Type: "alerting"}}},
		}) {
			for _, rule := range group.Rules {
				names = append(names, rule.Name)
			}
		}
		if err != nil {
			names = []string{"invalid"}
		}
		if actual := strings.Join(names, " "); actual != expected {
			t.Errorf("query=%s selects %q, expected %q", query, actual, expected)
		}
	}
}
