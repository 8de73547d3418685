package upgrade_test

import (
	"bytes"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/epochstore/epochstore/client"
)

// reinterpretedService has the records that this release reads differently from the previous one: a pair of Prometheus
// servers, series that differ only in their scope, events, and a colored level. It sorts after those of senderKinds.
const reinterpretedService = "web"

func (c *mixedCluster) sendReinterpretedRecords() {
	now := pcommon.NewTimestampFromTime(time.Now())
	metrics, logs, traces := pmetric.NewMetrics(), plog.NewLogs(), ptrace.NewTraces()
	metricGroup, logGroup := metrics.ResourceMetrics().AppendEmpty(), logs.ResourceLogs().AppendEmpty()
	spanGroup := traces.ResourceSpans().AppendEmpty()
	for _, resource := range []pcommon.Resource{metricGroup.Resource(), logGroup.Resource(), spanGroup.Resource()} {
		resource.Attributes().PutStr("service.name", reinterpretedService)
	}
	for _, library := range []string{"first", "second"} {
		scope := metricGroup.ScopeMetrics().AppendEmpty()
		scope.Scope().SetName(library)
		metric := scope.Metrics().AppendEmpty()
		metric.SetName("connections")
		points := metric.SetEmptyGauge().DataPoints()
		for index := range 20 {
			point := points.AppendEmpty()
			point.SetTimestamp(now - pcommon.Timestamp(index)*5e9)
			point.SetIntValue(21)
			point.Attributes().PutStr("prometheus_replica", fmt.Sprint(index%2))
		}
	}
	record := logGroup.ScopeLogs().AppendEmpty().LogRecords().AppendEmpty()
	record.SetTimestamp(now)
	record.SetEventName("crash")
	record.Body().SetStr("\x1b[31mERROR\x1b[0m no connection")
	span := spanGroup.ScopeSpans().AppendEmpty().Spans().AppendEmpty()
	span.SetTraceID(pcommon.TraceID{1})
	span.SetSpanID(pcommon.SpanID{1})
	span.SetStartTimestamp(now)
	span.SetEndTimestamp(now)
	span.Events().AppendEmpty().SetName("retry")
	addComparedSpans(traces.ResourceSpans().AppendEmpty(), now)
	bodies := map[client.Signal][]byte{} // The marshalers never fail.
	bodies[client.Metrics], _ = new(pmetric.ProtoMarshaler).MarshalMetrics(metrics)
	bodies[client.Logs], _ = new(plog.ProtoMarshaler).MarshalLogs(logs)
	bodies[client.Traces], _ = new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	for signal, body := range bodies {
		batch := client.Batch{StreamKey: client.StreamKey{Signal: signal}}
		batch.Body = body
		acknowledgement, err := c.store.SendBatch(c.t.Context(), batch)
		requireSuccess(c.t, err)
		c.commitTokens = append(c.commitTokens, acknowledgement.CommitToken)
	}
}

// addComparedSpans adds spans whose failures differ in values that only this release's comparisons test.
func addComparedSpans(group ptrace.ResourceSpans, now pcommon.Timestamp) {
	group.Resource().Attributes().PutStr("service.name", "compared")
	spans := group.ScopeSpans().AppendEmpty().Spans()
	for index := range byte(200) {
		span, code := spans.AppendEmpty(), ptrace.StatusCode(2*(index%2))
		span.SetTraceID(pcommon.TraceID{2, index})
		span.SetSpanID(pcommon.SpanID{1})
		span.SetStartTimestamp(now)
		span.SetEndTimestamp(now)
		span.Status().SetCode(code)
		span.Attributes().PutStr("stack", strings.Repeat(code.String(), 300))
		span.Attributes().PutEmptySlice("codes").AppendEmpty().SetInt(int64(code))
		flags := span.Attributes().PutEmptySlice("flags")
		for range 2 {
			flags.AppendEmpty().SetStr(code.String())
		}
	}
}

// listReinterpretedReads starts with a PromQL sum and a native count of the metrics.
func listReinterpretedReads(snapshot string) []read {
	buildRead := func(path, signal, members string) read {
		return read{Method: http.MethodPost, Path: path, Request: fmt.Appendf(nil,
			`{"snapshot": %q, "signal": %q, "filter": [{"field": "service", "op": "=", "value": %q}]%s}`,
			snapshot, signal, reinterpretedService, members)}
	}
	return []read{
		{Method: http.MethodGet, Path: "/prometheus/api/v1/query?snapshot=" + snapshot + "&query=" +
			url.QueryEscape("sum(last_over_time(connections[1h]))")},
		buildRead("/api/v1/query", "metrics", `, "aggregates": [{"op": "count"}]`),
		buildRead("/api/v1/export?format=csv", "metrics", `, "group_by": ["scope"], "aggregates": [{"op": "count"}]`),
		buildRead("/api/v1/export?format=parquet", "logs", ""),
		buildRead("/api/v1/export?format=jsonl", "traces", ""),
		{Method: http.MethodGet, Path: "/jaeger/api/traces?service=" + reinterpretedService + "&snapshot=" + snapshot},
		{Method: http.MethodGet, Path: "/loki/api/v1/query_range?snapshot=" + snapshot + "&query=" +
			url.QueryEscape(fmt.Sprintf("{service_name=%q}", reinterpretedService))},
	}
}

// checkReinterpretedMetrics expects a new snapshot to count both scopes, and one server of the pair.
func (c *mixedCluster) checkReinterpretedMetrics() {
	snapshot, err := c.store.CreateSnapshot(c.t.Context())
	requireSuccess(c.t, err)
	reads := listReinterpretedReads(snapshot.ID)
	for index, expected := range []string{`,"42"]`, `"values":[20]`} {
		if actual, err := reads[index].send(c.t, c.store); !bytes.Contains(actual, []byte(expected)) {
			c.t.Errorf("%s returned %s and error=%v, expected %s", reads[index].Path, actual, err, expected)
		}
	}
	requireSuccess(c.t, c.store.ReleaseSnapshot(c.t.Context(), snapshot.ID))
}
