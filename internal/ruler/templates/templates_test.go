package templates

import (
	"context"
	"errors"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/template"
)

var (
	testSample      = promql.Sample{Metric: labels.FromStrings("instance", "db-1:9100", "job", "a{b}"), F: 1234.5}
	testEnvironment = &Environment{
		ExternalLabels: map[string]string{"region": "south"}, ExternalURL: &url.URL{Scheme: "https", Host: "store.example"},
		Time: time.UnixMilli(0),
		RunQuery: func(_ context.Context, text string, _ time.Time) (promql.Vector, error) {
			if text == "none" {
				return nil, nil
			}
			return promql.Vector{testSample, {Metric: labels.FromStrings("instance", text), F: 2}}, nil
		},
	}
)

func expandText(ctx context.Context, t *testing.T, text string) (string, error) {
	t.Helper()
	compiled, err := Compile("Test", text)
	if err != nil {
		t.Fatalf("text=%q: %v", text, err)
	}
	return compiled.Expand(ctx, testEnvironment, testSample)
}

func TestResultsEqualThoseOfPrometheus(t *testing.T) {
	for _, text := range []string{
		"constant } \"text\"\r\n",
		`{{ $labels.instance }} {{ $labels.missing }} {{ $labels }} {{ .Value }} {{ $externalLabels.region }} {{ $externalURL }}`,
		`up{ {{- $labels.job -}} } é\ ` + "`\x00\xff\n" + `{{/* a comment */}}`,
		`{{ $value | humanize }} {{ humanizePercentage 1 }} {{ printf "%.2f %5d %.1000s %%" $value 3 $labels.job }} {{ printf "%*d" 4 2 }}`,
		`{{ reReplaceAll "(.*):\\d+" "$1" $labels.instance | toUpper }} {{ if match "^db" $labels.instance }}yes{{ end }}`,
		`{{ with query "none" }}some{{ else with query "a" }}{{ . | first | value }}{{ end }} {{ (query "b" | first).Labels.job }}`,
		`{{ range $index, $row := query "c" | sortByLabel "instance" }}{{ if $index }}{{ break }}{{ end }}{{ $row.Labels }}{{ end }}`,
		`{{ range 3 }}{{ if eq . 1 }}{{ continue }}{{ else if gt $value 1.0 }}{{ . }}{{ end }}{{ end }}{{ range query "none" }}{{ else }}-{{ end }}`,
		`{{ define "row" }}{{ .arg0 }}={{ .arg1 }}{{ .missing }}{{ end }}{{ template "row" (args "a" $value) }}{{ block "b" . }}x{{ end }}`,
		`{{ $x := 1 }}{{ $x = or $labels.missing $labels.job }}{{ $x }} {{ and 0 (index $labels 1) }} {{ (toTime 86400).Format "2006-01-02" }}`,
		`{{ $time := toTime $value }}{{ $time.Format $labels.job }} {{ $time }} {{ len $labels }} {{ print nil }}`,
	} {
		data := template.AlertTemplateData(testSample.Metric.Map(), testEnvironment.ExternalLabels, "https://store.example", testSample)
		expected, err := template.NewTemplateExpander(t.Context(), variables+text, "test", data, 0, testEnvironment.RunQuery,
			testEnvironment.ExternalURL, nil).Expand()
		if actual, limitErr := expandText(t.Context(), t, text); actual != expected || err != nil || limitErr != nil {
			t.Errorf("text=%q gives %q with error=%v, expected %q with error=%v", text, actual, limitErr, expected, err)
		}
	}
	if actual, err := expandText(t.Context(), t, `{{ query "none" | first }}`); err != nil || !strings.HasPrefix(actual, "<error expanding") {
		t.Errorf("a failed template gives %q with error=%v, expected the failure as its text", actual, err)
	}
}

func TestLimitsEndAnExpansion(t *testing.T) {
	const largeText = `{{ $x := printf "%100000s" "" }}`
	for name, text := range map[string]string{
		"empty loop":         `{{ $n := 1000000000000 }}{{ range $n }}{{ end }}`,
		"nested loops":       strings.Repeat(`{{ range $labels }}`, 60) + strings.Repeat(`{{ end }}`, 60),
		"output":             `{{ range 10000 }}` + strings.Repeat("x", 10000) + `{{ end }}`,
		"recursion":          `{{ define "a" }}{{ template "a" }}{{ end }}{{ template "a" }}`,
		"doubled text":       `{{ $x := "x" }}{{ range 60 }}{{ $x = print $x $x }}{{ end }}`,
		"doubled map":        `{{ $x := args }}{{ range 60 }}{{ $x = args $x $x }}{{ end }}{{ $x }}`,
		"many arguments":     largeText + `{{ len (print` + strings.Repeat(" $x", 20000) + `) }}`,
		"many fields":        largeText + `{{ $y := args $x }}{{ len (print` + strings.Repeat(" $y.arg0", 8000) + `) }}`,
		"padding":            `{{ printf "` + strings.Repeat("%999999[1]d", 5000) + `" 1 }}`,
		"repeated argument":  largeText + `{{ printf "` + strings.Repeat("%[1]s", 10000) + `" $x }}`,
		"replacement":        largeText + `{{ reReplaceAll "" $x (slice $x 0 10000) }}`,
		"quadratic matching": largeText + `{{ reReplaceAll " *x| " "" $x }}`,
		"large program":      largeText + `{{ match "` + strings.Repeat(" {1000}", 50) + `x" $x }}`,
		"large pattern":      largeText + `{{ match $x "" }}`,
	} {
		if actual, err := expandText(t.Context(), t, text); err == nil {
			t.Errorf("%s gives %.100q, expected the error of a limit", name, actual)
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := expandText(ctx, t, `{{ $value }}`); !errors.Is(err, context.Canceled) {
		t.Errorf("error=%v, expected that of the context", err)
	}
}
