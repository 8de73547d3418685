package main

import (
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/ptrace"
)

// encodeBatch returns records as an OTLP protobuf request of signal.
func encodeBatch(signal string, records []record) ([]byte, error) {
	switch signal {
	case "traces":
		traces := ptrace.NewTraces()
		for _, group := range groupByResource(records) {
			resource := traces.ResourceSpans().AppendEmpty()
			fillResource(resource.Resource(), group[0])
			spans := resource.ScopeSpans().AppendEmpty().Spans()
			for _, r := range group {
				fillSpan(spans.AppendEmpty(), r)
			}
		}
		return (&ptrace.ProtoMarshaler{}).MarshalTraces(traces)
	case "logs":
		logs := plog.NewLogs()
		for _, group := range groupByResource(records) {
			resource := logs.ResourceLogs().AppendEmpty()
			fillResource(resource.Resource(), group[0])
			logRecords := resource.ScopeLogs().AppendEmpty().LogRecords()
			for _, r := range group {
				log := logRecords.AppendEmpty()
				log.SetTimestamp(pcommon.NewTimestampFromTime(r.time))
				log.SetSeverityNumber(r.severity)
				log.SetTraceID(r.traceID)
				log.Body().SetStr(r.text)
			}
		}
		return (&plog.ProtoMarshaler{}).MarshalLogs(logs)
	default:
		metrics := pmetric.NewMetrics()
		for _, group := range groupByResource(records) {
			resource := metrics.ResourceMetrics().AppendEmpty()
			fillResource(resource.Resource(), group[0])
			scopeMetrics := resource.ScopeMetrics().AppendEmpty().Metrics()
			for _, r := range group {
				fillMetric(scopeMetrics.AppendEmpty(), r)
			}
		}
		return (&pmetric.ProtoMarshaler{}).MarshalMetrics(metrics)
	}
}

// groupByResource groups records by host and version, in order of first appearance.
func groupByResource(records []record) [][]record {
	var groups [][]record
	indexes := map[identity]int{}
	for _, r := range records {
		key := r.identity
		if _, exists := indexes[key]; !exists {
			indexes[key] = len(groups)
			groups = append(groups, nil)
		}
		groups[indexes[key]] = append(groups[indexes[key]], r)
	}
	return groups
}

func putAttributes(attributes pcommon.Map, keysAndValues []string) {
	for index := 0; index < len(keysAndValues); index += 2 {
		attributes.PutStr(keysAndValues[index], keysAndValues[index+1])
	}
}

func fillResource(resource pcommon.Resource, r record) {
	putAttributes(resource.Attributes(), []string{
		"service.name", r.host.service.name, "service.version", r.identity.version, "host.name", r.identity.name,
		"cloud.availability_zone", r.host.zone,
	})
}

func fillSpan(span ptrace.Span, r record) {
	span.SetName(r.text)
	span.SetKind(r.kind)
	span.SetTraceID(r.traceID)
	span.SetSpanID(r.spanID)
	span.SetParentSpanID(r.parentID)
	span.SetStartTimestamp(pcommon.NewTimestampFromTime(r.start))
	span.SetEndTimestamp(pcommon.NewTimestampFromTime(r.time))
	putAttributes(span.Attributes(), r.attributes)
	if r.isFailed {
		span.Status().SetCode(ptrace.StatusCodeError)
	}
}

func fillMetric(metric pmetric.Metric, r record) {
	metric.SetName(r.text)
	if r.buckets != nil {
		metric.SetUnit("s")
		metric.SetEmptyHistogram().SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
		point := metric.Histogram().DataPoints().AppendEmpty()
		point.SetStartTimestamp(pcommon.NewTimestampFromTime(r.start))
		point.SetTimestamp(pcommon.NewTimestampFromTime(r.time))
		point.ExplicitBounds().FromRaw(histogramBounds)
		point.BucketCounts().FromRaw(r.buckets)
		point.SetSum(r.value)
		for _, count := range r.buckets {
			point.SetCount(point.Count() + count)
		}
		return
	}
	var point pmetric.NumberDataPoint
	if r.isCounter {
		metric.SetEmptySum().SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
		metric.Sum().SetIsMonotonic(true)
		point = metric.Sum().DataPoints().AppendEmpty()
		point.SetStartTimestamp(pcommon.NewTimestampFromTime(r.start))
	} else {
		point = metric.SetEmptyGauge().DataPoints().AppendEmpty()
	}
	point.SetTimestamp(pcommon.NewTimestampFromTime(r.time))
	point.SetDoubleValue(r.value)
	putAttributes(point.Attributes(), r.attributes)
}
