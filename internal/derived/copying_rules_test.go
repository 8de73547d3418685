package derived

import (
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

func TestRulesThatCanChangeAValueAreListedForTheSignalThatTheyRead(t *testing.T) {
	const none = model.Traces
	for rule, expectedSignal := range map[string]model.Signal{
		`record: r, expr: 'label_replace(m, "a", "$1", "b", "(.*)@.*")'`:                     model.Metrics,
		`record: r, expr: 'label_join(m, "a", "-", "b", "c")'`:                               model.Metrics,
		`alert: A, expr: m, labels: {customer: "{{ $labels.user }}"}`:                        model.Metrics,
		`alert: A, expr: m, annotations: {summary: '{{ printf "%.4s" $labels.user }}'}`:      model.Metrics,
		`record: r, expr: 'sum by (user) (count_over_time({app="a"} | json [1m]))'`:          model.Logs,
		`record: r, expr: 'sum by (u) (count_over_time({app="a"} | pattern "<u> " [1m]))'`:   model.Logs,
		`alert: A, expr: m, annotations: {summary: "user{{ $labels.id }}"}`:                  model.Metrics,
		`alert: A, expr: m, annotations: {summary: "{{ .Labels.id }}{{ .Labels.b }}"}`:       model.Metrics,
		`alert: A, expr: m, annotations: {summary: "p{{ $value }}ms of {{ $labels.id }}."}`:  none,
		`record: r, expr: 'sum by (user) (m)'`:                                               none,
		`record: r, expr: 'count_over_time({app="a"} |= "json" [1m])'`:                       none,
		`alert: A, expr: m, labels: {team: a}, annotations: {summary: "{{ $labels.user }}"}`: none,
	} {
		content := zstd.EncodeTo(nil, []byte("groups: [{name: g, rules: [{"+rule+"}]}]"))
		files := []catalog.RuleFile{{Tenant: "a", Name: "f", Content: content}, {Tenant: "b", Name: "f", Content: content}}
		for _, signal := range []model.Signal{model.Metrics, model.Logs} {
			selector := catalog.Selector{Tenant: "a", Signals: []model.Signal{signal}}
			names := ListCopyingRules(files, &selector, parser.NewParser(parser.Options{}))
			if len(names) > 1 || (len(names) == 1) != (signal == expectedSignal) {
				t.Errorf("rule=%s has names=%v for signal=%s", rule, names, signal)
			}
		}
	}
}
