package progress

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/prompb"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
)

func TestNamespacesOfFactsAndOrigins(t *testing.T) {
	const resource = `"resource": {"attributes": [{"key": "service.name", "value": {"stringValue": "kube-state-metrics"}},
		{"key": "k8s.pod.name", "value": {"stringValue": "exporter"}},
		{"key": "service.namespace", "value": {"stringValue": "platform"}},
		{"key": "k8s.namespace.name", "value": {"stringValue": "monitoring"}}]}`
	body := fmt.Sprintf(`{"resourceMetrics": [{%s, "scopeMetrics": [{"metrics": [
		{"name": "up", "gauge": {"dataPoints": [{"timeUnixNano": "%[2]d", "asDouble": 1}]}},
		{"name": "kube_pod_status_phase", "gauge": {"dataPoints": [{"timeUnixNano": "%[2]d", "asDouble": 1, "attributes": [
			{"key": "exported_namespace", "value": {"stringValue": "shop"}}, {"key": "namespace", "value": {"stringValue": "monitoring"}},
			{"key": "phase", "value": {"stringValue": "Running"}}, {"key": "pod", "value": {"stringValue": "ledger-0"}}]}]}}]}]}]}`,
		resource, int64(testStartTime))
	metrics, err := new(pmetric.JSONUnmarshaler).UnmarshalMetrics([]byte(body))
	if err != nil {
		t.Fatal(err)
	}
	payload, err := new(pmetric.ProtoMarshaler).MarshalMetrics(metrics)
	if err != nil {
		t.Fatal(err)
	}
	batch, err := otlp.Decode(payload, otlp.Options{Signal: model.Metrics})
	if err != nil {
		t.Fatal(err)
	}
	expected := map[string]Namespace{
		"kube-state-metrics": HashNamespace([]byte("monitoring")), "ledger": 0, "ledger-0": HashNamespace([]byte("shop")),
	}
	actual := map[string]Namespace{}
	for origin := range Collect(batch.Records, Delivery{MaxTime: testStartTime, CollectsFacts: true}).Origins() {
		if fact, isFact := origin.GetFact(); !isFact {
			actual[string(origin.Service)] = origin.Namespace
		} else if fact.Kind == FactObserved {
			actual[string(fact.Name)] = fact.Namespace
		}
	}
	if !maps.Equal(actual, expected) {
		t.Errorf("namespaces=%v, expected %v", actual, expected)
	}
}

func TestKubeStateMetricsStateFacts(t *testing.T) {
	newSample := func(name string, value float64, labels ...string) prompb.TimeSeries {
		series := prompb.TimeSeries{Samples: []prompb.Sample{{Timestamp: testStartTime / 1e6, Value: value}}}
		for _, label := range slices.Sorted(slices.Values(append(labels, "__name__="+name, "job=kube-state-metrics"))) {
			key, text, _ := strings.Cut(label, "=")
			series.Labels = append(series.Labels, prompb.Label{Name: key, Value: text})
		}
		return series
	}
	const phase, terminated = "kube_pod_status_phase", "kube_pod_container_status_terminated"
	marker := newSample(phase, math.Float64frombits(otlp.StaleNaN), "pod=a", "phase=Running")
	kindNames := [...]string{
		FactObserved: "observed", FactObservedEnded: "ended", FactUnlisted: "unlisted", FactScraped: "scraped", FactTargetEnded: "removed",
	}
	for name, testCase := range map[string]struct {
		series   []prompb.TimeSeries
		expected string
	}{
		"phases": {[]prompb.TimeSeries{
			newSample(phase, 1, "pod=a", "phase=Running"), newSample(phase, 0, "pod=a", "phase=Failed"),
			newSample(phase, 1, "pod=b", "phase=Succeeded"), newSample(phase, 1, "pod=c", "phase=Pending"),
		}, ":scraped a:observed b:ended"},
		"containers without honor_labels": {[]prompb.TimeSeries{
			newSample(terminated, 1, "pod=exporter", "container=exporter", "exported_pod=a", "exported_container=app"),
			newSample(terminated, 0, "pod=b", "container=app"),
		}, ":scraped a/app:ended"},
		"a deleted pod":           {[]prompb.TimeSeries{marker, newSample("kube_pod_info", 1, "pod=b")}, ":scraped a:ended"},
		"a failed scrape":         {[]prompb.TimeSeries{marker, newSample("up", 0)}, "a:unlisted"},
		"another target's scrape": {[]prompb.TimeSeries{marker, newSample("kube_pod_info", 1, "pod=b", "instance=other")}, ":scraped a:unlisted"},
		"a removed target":        {[]prompb.TimeSeries{newSample("up", math.Float64frombits(otlp.StaleNaN), "instance=a:80")}, "a:80:removed"},
	} {
		body, err := (&prompb.WriteRequest{Timeseries: testCase.series}).Marshal()
		if err != nil {
			t.Fatal(err)
		}
		batch, err := otlp.Decode(body, otlp.Options{Signal: model.Metrics, Format: otlp.FormatRemoteWrite1})
		if err != nil {
			t.Fatal(err)
		}
		for collectsFacts, expected := range map[bool]string{false: "", true: testCase.expected} {
			var facts []string
			for origin := range Collect(batch.Records, Delivery{MaxTime: testStartTime, IsRemoteWrite: true, CollectsFacts: collectsFacts}).Origins() {
				if fact, isFact := origin.GetFact(); isFact && fact.Time == testStartTime {
					if fact.Kind == FactUnlisted {
						fact.Name = fact.Name[:len(fact.Name)-TargetHashBytes]
					}
					if fact.Kind == FactScraped {
						fact.Name = nil
					}
					facts = append(facts, fmt.Sprintf("%s:%s", fact.Name, kindNames[fact.Kind]))
				}
			}
			if slices.Sort(facts); strings.Join(facts, " ") != expected {
				t.Errorf("%s: collects_facts=%t gives facts=%q, expected %q", name, collectsFacts, facts, expected)
			}
		}
	}
}
