package ui_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
)

func TestLogSearch(t *testing.T) {
	cluster, store := startCluster(t, devcluster.Options{NodeCount: 3}, "")
	logs, start := plog.NewLogs(), time.Now().Add(-2*time.Minute)
	for index := range 250 {
		body := fmt.Sprintf("payment %03d was accepted by the acquirer", index)
		appendLog(logs, "loyalty", "host-1", start.Add(time.Duration(index)), body)
	}
	record := appendLog(logs, "checkout", "host-2", start, "Card DECLINED (code 51) "+markup)
	record.SetSeverityNumber(plog.SeverityNumberError)
	record.Attributes().PutInt("http.status_code", 402)
	sendLogs(t, store, "gateway", logs, time.Time{})
	b := startBrowser(t, cluster.Nodes[0].URL)

	for _, values := range []map[string]string{
		{"search": `declined "(code 51)"`, "start": "-15m"}, {"severity": "error", "start": "3w"},
		{"service": "Checkout", "start": "2h ago"}, {"condition": "attr.http.status_code=402"},
	} {
		b.open("logs")
		b.submitForm("Search", values)
		b.expectText("main:not(:has(img, b)) tr:only-child code", markup)
	}
	b.clickElement("summary", "DECLINED")
	b.expectText("dd", "host-2")
	b.checkLayout("logs")
	b.followLink("dd:nth-of-type(2) a", "exclude")
	b.expectText(".empty", "No record matches")
	b.followLink(".chip", "402")
	b.expectCount(".records tbody tr", 100)
	b.run(chromedp.Click(chromedp.CSS("[name=service]")))
	b.expectCount("datalist [value=loyalty]", 1)
	b.submitForm("Search", map[string]string{"condition": "colour = red"})
	b.expectText(".field:has([name=condition]) .field-error", "colour")

	b.run(chromedp.EmulateViewport(phoneWidth, viewportHeight))
	b.waitUntil(`document.querySelector(".records summary").clientWidth > 0.8 * innerWidth`)

	snapshot, err := store.CreateSnapshot(t.Context())
	requireSuccess(t, err)
	b.open("logs?service=loyalty&snapshot=" + snapshot.ID)
	b.expectText("tr:last-child", "payment 150")
	requireSuccess(t, store.ReleaseSnapshot(t.Context(), snapshot.ID))
	b.followLink("a", "Next page")
	b.expectText("body:has(#snapshot-notice:not([hidden])) tr:first-child", "payment 149")
	b.followLink("a", "Next page")
	b.expectText("tr:first-child", "payment 049")
	b.followLink("a", "First page")
	b.expectText("tr:first-child", "payment 249")

	b.open("logs?severity=fatal")
	b.expectText("[name=severity] :checked", "fatal")
	b.submitForm("Search", map[string]string{"severity": "", "condition": "attr.http.status_code exists"})
	b.expectCount(".records tbody tr", 1)
	b.submitForm("Search", map[string]string{"condition": "attr.http.status_code not exists"})
	b.expectText(".empty", "No record matches")

	b.open("logs")
	b.expectCount(".records tbody tr", 100)
	b.waitUntil(`(window.originalFetch = fetch, window.fetch = () => Promise.reject(new TypeError()))`)
	b.waitUntil(`document.querySelector("[name=search]").value = "declined"`)
	b.clickElement("button.primary", "Search")
	b.expectText("form .error", "unreachable")
	b.waitUntil(`window.fetch = originalFetch`)
	b.followLink("form button", "Retry")
	b.expectText("tr:only-child", "DECLINED")

	b.open("services")
	b.submitForm("Show", map[string]string{"start": "3w"})
	b.expectText(".field:has([name=start]) .field-error", "7 days")
	b.open("investigate?service=loyalty&start=3w")
	b.expectText("figcaption", "Requests")
}

// buildSums returns a counter of 2/s per host that is reset once, and a sum of about 1 MiB that is not monotonic.
func buildSums(window client.Window) pmetric.Metrics {
	const hostCount, intervalSeconds, pointCount, resetIndex = 12, 15, 39, 30
	metrics := pmetric.NewMetrics()
	for hostIndex := range hostCount {
		resource := metrics.ResourceMetrics().AppendEmpty()
		resource.Resource().Attributes().PutStr("service.name", "checkout")
		resource.Resource().Attributes().PutStr("host.name", fmt.Sprint("host-", hostIndex))
		for name, unit := range map[string]string{"orders": "{order}", "memory": "By"} {
			metric := resource.ScopeMetrics().AppendEmpty().Metrics().AppendEmpty()
			metric.SetName(name)
			metric.SetUnit(unit)
			metric.SetEmptySum().SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
			metric.Sum().SetIsMonotonic(name == "orders")
			for index := range pointCount {
				point := metric.Sum().DataPoints().AppendEmpty()
				offset := time.Duration(index*intervalSeconds+hostIndex) * time.Second
				point.SetTimestamp(pcommon.NewTimestampFromTime(window.Start.Add(offset)))
				values := map[string]int{"orders": index % resetIndex * 2 * intervalSeconds, "memory": 1<<20 + index%2}
				point.SetIntValue(int64(values[name]))
			}
		}
	}
	return metrics
}

// buildAmbiguousSums returns two counters that differ only in their resource, and a burst without an interval.
func buildAmbiguousSums(window client.Window) pmetric.Metrics {
	metrics := pmetric.NewMetrics()
	addSum := func(database, name string, temporality pmetric.AggregationTemporality, valuesBySecond map[int]int) {
		resource := metrics.ResourceMetrics().AppendEmpty()
		resource.Resource().Attributes().PutStr("service.name", "checkout")
		resource.Resource().Attributes().PutStr("database", database)
		metric := resource.ScopeMetrics().AppendEmpty().Metrics().AppendEmpty()
		metric.SetName(name)
		metric.SetEmptySum().SetAggregationTemporality(temporality)
		for second, value := range valuesBySecond {
			point := metric.Sum().DataPoints().AppendEmpty()
			point.SetTimestamp(pcommon.NewTimestampFromTime(window.Start.Add(time.Duration(second) * time.Second)))
			point.SetIntValue(int64(value))
		}
	}
	archive, payments := map[int]int{}, map[int]int{}
	for second := 0; second < 580; second += 10 {
		archive[second], payments[second] = 1_000_000+second, 100*second
	}
	addSum("archive", "commits", pmetric.AggregationTemporalityCumulative, archive)
	addSum("payments", "commits", pmetric.AggregationTemporalityCumulative, payments)
	addSum("payments", "errors", pmetric.AggregationTemporalityDelta, map[int]int{5: 1, 555: 600})
	return metrics
}

func TestChartsSeparateResourcesAndKeepBurstsInTheirStep(t *testing.T) {
	cluster, store := startCluster(t, devcluster.Options{NodeCount: 3}, "")
	window := getPastWindow()
	body, err := (&pmetric.ProtoMarshaler{}).MarshalMetrics(buildAmbiguousSums(window))
	requireSuccess(t, err)
	sendPayload(t, store, client.StreamKey{Source: "gateway", Signal: client.Metrics}, client.Payload{Body: body})
	b := startBrowser(t, cluster.Nodes[0].URL)
	for name, expected := range map[string]string{"commits": "Rate of commits: 101/s", "errors": "Rate of errors: 0/s"} {
		b.open("metrics?service=checkout&name=" + name + "&" + encodeWindow(window))
		b.expectText("figure:has(path)", name)
		b.waitUntil(`document.querySelector(".chart").dispatchEvent(new PointerEvent("pointermove", {clientX: 300}))`)
		b.expectText(".tooltip", expected)
	}
	// Only the steps of the two deltas have a rate.
	b.open("metrics?service=checkout&name=errors&" + encodeWindow(window))
	b.expectText("figure:has(path)", "errors")
	b.waitUntil(`(chart => {
		const {x, width} = chart.getBoundingClientRect(), rates = new Set();
		for (let offset = 0; offset < width; offset++) {
			chart.dispatchEvent(new PointerEvent("pointermove", {clientX: x + offset}));
			rates.add(/errors: (.*?)\/s/.exec(document.querySelector(".tooltip")?.textContent ?? "")?.[1] ?? "0");
		}
		return rates.size === 3;
	})(document.querySelector(".chart"))`)
	b.waitUntil(`import(new URL("static/filters.js", location)).then(({parseCondition}) =>
		document.body.append(Object.assign(document.createElement("p"),
			{id: "operator", textContent: parseCondition("service <> cart").op})))`)
	b.expectText("#operator", "!=")
}

func TestMetricChartsShowRatesAndUnits(t *testing.T) {
	cluster, store := startCluster(t, devcluster.Options{NodeCount: 3}, "")
	window := getPastWindow()
	body, err := (&pmetric.ProtoMarshaler{}).MarshalMetrics(buildSums(window))
	requireSuccess(t, err)
	sendPayload(t, store, client.StreamKey{Source: "gateway", Signal: client.Metrics}, client.Payload{Body: body})
	b, view := startBrowser(t, cluster.Nodes[0].URL), "metrics?service=checkout&"+encodeWindow(window)
	expectedTooltips := map[string]string{"orders": "Rate of orders: 24/s", "memory": "Mean of memory: 1.0 MiB"}
	for name, expected := range expectedTooltips {
		b.open(view)
		b.followLink("td a", name)
		b.expectText("figure:has(path)", name)
		for _, x := range []int{90, 300, 320, 340} {
			b.waitUntil(fmt.Sprintf(
				`document.querySelector(".chart").dispatchEvent(new PointerEvent("pointermove", {clientX: %d}))`, x))
			b.expectText(".tooltip", expected)
		}
	}
	b.open(view + "&name=orders&group=host&cause=host-9")
	b.expectText(".legend .cause-series:first-child", "host-9 (cause)")
	b.expectCount(".chart path", 12)
	b.checkLayout("metrics")
}
