package main

import (
	"crypto/sha256"
	"fmt"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/ptrace"
)

const metricName = "promise_serial"

// getTraceID returns the ID that all spans of a batch share.
func getTraceID(describedBatch batch) pcommon.TraceID {
	hash := sha256.Sum256(fmt.Appendf(nil, "%s/%d", describedBatch.Stream, describedBatch.Index))
	return pcommon.TraceID(hash[:16])
}

func getLogBody(streamName string, serial int64) string {
	return fmt.Sprintf("payment %d settled with reference %s",
		serial, computeDigest(fmt.Appendf(nil, "%s/%d", streamName, serial)))
}

// encodePayload returns the OTLP request of a batch. It is deterministic, so a retry is exact.
func (s *stream) encodePayload(describedBatch batch) []byte {
	encode := map[string]func(batch) ([]byte, error){
		"logs": s.encodeLogs, "traces": s.encodeTraces, "metrics": s.encodeMetrics,
	}[s.signal]
	payload, err := encode(describedBatch)
	if err != nil {
		panic(fmt.Sprintf("encode batch=%+v: %v", describedBatch, err))
	}
	return payload
}

func (s *stream) hasFaultyRelease(describedBatch batch) bool {
	return s.releaseTime != 0 && describedBatch.Watermark > s.releaseTime
}

func (s *stream) fillResource(resource pcommon.Resource, describedBatch batch) {
	version := "1.0"
	if s.hasFaultyRelease(describedBatch) {
		version = "2.0"
	}
	resource.Attributes().PutStr("service.name", s.service)
	resource.Attributes().PutStr("service.version", version)
	resource.Attributes().PutStr("host.name", s.source)
}

func (s *stream) encodeLogs(describedBatch batch) ([]byte, error) {
	logs := plog.NewLogs()
	resource := logs.ResourceLogs().AppendEmpty()
	s.fillResource(resource.Resource(), describedBatch)
	records := resource.ScopeLogs().AppendEmpty().LogRecords()
	for serial := describedBatch.LastSerial - describedBatch.RecordCount +
		1; serial <= describedBatch.LastSerial; serial++ {
		record := records.AppendEmpty()
		record.SetTimestamp(pcommon.Timestamp(describedBatch.getRecordTime(serial)))
		record.Body().SetStr(getLogBody(s.name, serial))
		record.Attributes().PutInt("serial", serial)
		record.SetSeverityText("INFO")
		if s.hasFaultyRelease(describedBatch) && serial%2 == 0 {
			record.SetSeverityText("ERROR")
		}
	}
	if s.usesJSON {
		return new(plog.JSONMarshaler).MarshalLogs(logs)
	}
	return new(plog.ProtoMarshaler).MarshalLogs(logs)
}

func (s *stream) encodeTraces(describedBatch batch) ([]byte, error) {
	traces := ptrace.NewTraces()
	resource := traces.ResourceSpans().AppendEmpty()
	s.fillResource(resource.Resource(), describedBatch)
	spans := resource.ScopeSpans().AppendEmpty().Spans()
	for serial := describedBatch.LastSerial - describedBatch.RecordCount +
		1; serial <= describedBatch.LastSerial; serial++ {
		span, endTime := spans.AppendEmpty(), describedBatch.getRecordTime(serial)
		span.SetTraceID(getTraceID(describedBatch))
		span.SetSpanID(pcommon.SpanID{
			1, 0, 0, 0, byte(serial >> 24), byte(serial >> 16), byte(serial >> 8), byte(serial),
		})
		span.SetName("POST /pay")
		span.SetKind(ptrace.SpanKindServer)
		span.SetStartTimestamp(pcommon.Timestamp(endTime - (10+serial%7)*int64(time.Millisecond)))
		span.SetEndTimestamp(pcommon.Timestamp(endTime))
		span.Attributes().PutInt("serial", serial)
		if s.hasFaultyRelease(describedBatch) && serial%2 == 0 {
			span.Status().SetCode(ptrace.StatusCodeError)
		}
	}
	if s.usesJSON {
		return new(ptrace.JSONMarshaler).MarshalTraces(traces)
	}
	return new(ptrace.ProtoMarshaler).MarshalTraces(traces)
}

func (s *stream) encodeMetrics(describedBatch batch) ([]byte, error) {
	metrics := pmetric.NewMetrics()
	resource := metrics.ResourceMetrics().AppendEmpty()
	s.fillResource(resource.Resource(), describedBatch)
	metric := resource.ScopeMetrics().AppendEmpty().Metrics().AppendEmpty()
	metric.SetName(metricName)
	points := metric.SetEmptyGauge().DataPoints()
	for serial := describedBatch.LastSerial - describedBatch.RecordCount +
		1; serial <= describedBatch.LastSerial; serial++ {
		point := points.AppendEmpty()
		point.SetTimestamp(pcommon.Timestamp(describedBatch.getRecordTime(serial)))
		point.SetIntValue(serial)
	}
	if s.usesJSON {
		return new(pmetric.JSONMarshaler).MarshalMetrics(metrics)
	}
	return new(pmetric.ProtoMarshaler).MarshalMetrics(metrics)
}
