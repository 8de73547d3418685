package ui_test

import (
	"fmt"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
)

// buildSparseDeltas returns one error 50 minutes before end, and 10 a second in the last 10 minutes.
func buildSparseDeltas(end time.Time) pmetric.Metrics {
	metrics := pmetric.NewMetrics()
	resource := metrics.ResourceMetrics().AppendEmpty()
	resource.Resource().Attributes().PutStr("service.name", "checkout")
	metric := resource.ScopeMetrics().AppendEmpty().Metrics().AppendEmpty()
	metric.SetName("errors")
	metric.SetEmptySum().SetAggregationTemporality(pmetric.AggregationTemporalityDelta)
	appendDelta := func(ageMinutes int, value int64) {
		point, pointEnd := metric.Sum().DataPoints().AppendEmpty(), end.Add(-time.Duration(ageMinutes)*time.Minute)
		point.SetStartTimestamp(pcommon.NewTimestampFromTime(pointEnd.Add(-time.Minute)))
		point.SetTimestamp(pcommon.NewTimestampFromTime(pointEnd))
		point.SetIntValue(value)
	}
	appendDelta(50, 1)
	for ageMinutes := range 10 {
		appendDelta(ageMinutes, 600)
	}
	return metrics
}

// buildDelayedTrace returns a root at start, and its child 2 hours later.
func buildDelayedTrace(start time.Time) ptrace.Traces {
	traces := ptrace.NewTraces()
	for index := range byte(2) {
		span := traces.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans().AppendEmpty()
		span.SetTraceID(pcommon.TraceID{15: 1})
		span.SetSpanID(pcommon.SpanID{7: index + 1})
		span.SetParentSpanID(pcommon.SpanID{7: index})
		span.SetStartTimestamp(pcommon.NewTimestampFromTime(start.Add(time.Duration(index) * 2 * time.Hour)))
		span.SetEndTimestamp(span.StartTimestamp() + 1e9)
	}
	return traces
}

func TestPagesOmitNoRecords(t *testing.T) {
	cluster, store := startCluster(t, devcluster.Options{NodeCount: 3}, "")
	window := getPastWindow()
	window.Start = window.End.Add(-time.Hour)

	t.Run("sparse deltas", func(t *testing.T) {
		body, err := (&pmetric.ProtoMarshaler{}).MarshalMetrics(buildSparseDeltas(window.End.Add(-30 * time.Second)))
		requireSuccess(t, err)
		sendPayload(t, store, client.StreamKey{Source: "gateway", Signal: client.Metrics}, client.Payload{Body: body})
		b := startBrowser(t, cluster.Nodes[0].URL)
		b.open("metrics?service=checkout&name=errors&" + encodeWindow(window))
		b.expectText("figure:has(path)", "errors")
		for share, expected := range map[float64]string{0.5: "errors: 0/s", 0.92: "errors: 10/s"} {
			b.waitUntil(fmt.Sprintf(`(chart => chart.dispatchEvent(new PointerEvent("pointermove",
				{clientX: chart.getBoundingClientRect().x + %v * chart.getBoundingClientRect().width})))(
				document.querySelector(".chart"))`, share))
			b.expectText(".tooltip", expected)
		}
	})

	t.Run("delayed span", func(t *testing.T) {
		body, err := (&ptrace.ProtoMarshaler{}).MarshalTraces(buildDelayedTrace(window.Start))
		requireSuccess(t, err)
		sendPayload(t, store, client.StreamKey{Source: "gateway", Signal: client.Traces}, client.Payload{Body: body})
		b := startBrowser(t, cluster.Nodes[0].URL)
		b.open("traces?" + encodeWindow(window))
		b.waitUntil(`(link => (link?.click(), link !== null))(document.querySelector("a[href*='0000000000000001']"))`)
		b.expectText("main", "spans: 2")
	})

	// Below and above 2^53. As a float, the successor of the second equals it.
	for _, paymentID := range []int64{1876543210987654, 1876543210987654400} {
		t.Run(fmt.Sprint("integer ", paymentID), func(t *testing.T) {
			logs := plog.NewLogs()
			for offset := range int64(2) {
				record := appendLog(logs, "checkout", "host-1", window.Start, fmt.Sprint("payment-", offset))
				record.Attributes().PutInt("id", paymentID+offset)
			}
			sendLogs(t, store, fmt.Sprint("gateway-", paymentID), logs, time.Time{})
			b := startBrowser(t, cluster.Nodes[0].URL)
			b.open("logs?" + encodeWindow(window))
			b.submitForm("Search", map[string]string{"condition": fmt.Sprint("attr.id = ", paymentID+1)})
			b.expectText(".records tr:only-child", "payment-1")
			b.clickElement("summary", "payment-1")
			b.waitUntil(`(link => (link?.click(), link !== undefined))([...document.querySelectorAll("dd a")].find(
				({ text, parentNode }) => text === "exclude" && parentNode.previousSibling.textContent === "attr.id"))`)
			b.expectText(".empty", "No record matches")
		})
	}
}
