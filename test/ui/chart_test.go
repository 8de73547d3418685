package ui_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
)

func TestOnsetIsDrawnOnlyInsideTheAxis(t *testing.T) {
	cluster, _ := startCluster(t, devcluster.Options{NodeCount: 3}, "")
	b := startBrowser(t, cluster.Nodes[0].URL)
	b.open("services")
	b.expectText(".empty", "No matching service")
	// The onsets are before, inside and after the axis.
	b.waitUntil(`import(new URL("static/chart.js", location)).then(({createChart}) =>
		document.body.append(...[0.5e6, 1.5e6, 3e6].map((onset) => Object.assign(
			createChart({title: "", unit: "", start: 1e6, end: 2e6, series: [], onset}), {id: "onset-" + onset}))))`)
	b.expectCount("[id^=onset-]:has(.gridline)", 3)
	b.expectCount("#onset-1500000 .onset", 1)
	b.expectCount(".onset", 1)
}

// addResetCounters adds two counters of 10/s with a point each 2 s. After resetSecond, one falls by decrease, at most to 0.
func addResetCounters(metrics pmetric.Metrics, name string, window client.Window, resetSecond, decrease int) {
	const initialCounterValue = 1_000_000
	for _, host := range []string{"steady", "restarted"} {
		resource := metrics.ResourceMetrics().AppendEmpty()
		resource.Resource().Attributes().PutStr("service.name", "checkout")
		resource.Resource().Attributes().PutStr("host.name", host)
		metric := resource.ScopeMetrics().AppendEmpty().Metrics().AppendEmpty()
		metric.SetName(name)
		metric.SetEmptySum().SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
		for second := 0; second < 600; second += 2 {
			point, value := metric.Sum().DataPoints().AppendEmpty(), initialCounterValue+10*second
			if host == "restarted" && second > resetSecond {
				value -= min(decrease, initialCounterValue+10*resetSecond)
			}
			point.SetTimestamp(pcommon.NewTimestampFromTime(window.Start.Add(time.Duration(second) * time.Second)))
			point.SetIntValue(int64(value))
		}
	}
}

func TestCounterChartKeepsItsRateAcrossAReset(t *testing.T) {
	cluster, store := startCluster(t, devcluster.Options{NodeCount: 3}, "")
	testCases := []struct {
		name                  string
		resetSecond, decrease int
		expectedRates         string // The distinct ones, of steps of 10 s.
	}{
		{"between_steps_total", 298, math.MaxInt, "20"},
		{"inside_step_total", 302, math.MaxInt, "20"},
		{"in_first_step_total", 2, math.MaxInt, "20,null"},
		{"in_last_step_total", 592, math.MaxInt, "20,null"},
		{"clock_skew_total", 298, 50, "15,20"}, // A small decrease is no reset, whose whole value would be an increase.
	}
	window, metrics := getPastWindow(), pmetric.NewMetrics()
	for _, testCase := range testCases {
		addResetCounters(metrics, testCase.name, window, testCase.resetSecond, testCase.decrease)
	}
	body, err := (&pmetric.ProtoMarshaler{}).MarshalMetrics(metrics)
	requireSuccess(t, err)
	sendPayload(t, store, client.StreamKey{Source: "gateway", Signal: client.Metrics}, client.Payload{Body: body})
	b := startBrowser(t, cluster.Nodes[0].URL)
	b.open("metrics?service=checkout&name=inside_step_total&" + encodeWindow(window))
	b.expectText("figure:has(path)", "Rate of inside_step_total")
	for _, testCase := range testCases {
		b.waitUntil(fmt.Sprintf(`(window.rates = "", import(new URL("static/series.js", location)).then(({fetchPanels}) => fetchPanels(
			{signal: "metrics", start: %q, end: %q, filter: [{field: "name", op: "=", value: %q}]}, {fields: []})).then(([{groups}]) => {
				window.rates = [...new Set(groups[0].points.map(([, rate]) => String(rate && Math.round(rate))))].sort().join();
			}))`, window.Start.Format(time.RFC3339), window.End.Format(time.RFC3339), testCase.name))
		b.waitUntil("rates")
		if actual := runAction(b, chromedp.Evaluate[string]("rates")); actual != testCase.expectedRates {
			t.Errorf("name=%s has rates=%s, expected %s", testCase.name, actual, testCase.expectedRates)
		}
	}
}
