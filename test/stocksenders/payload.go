package stocksenders

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/ptrace"
)

const metricName = "worker_count"

// payload is the content of one batch, from healthy instances. Its encodings are deterministic, so a retry is exact.
type payload struct {
	history      *History
	instances    []Instance
	batchIndex   int
	paddingBytes int // Of each resource.
}

func (p payload) listTimes(instance Instance) (times [recordsPerBatch]pcommon.Timestamp) {
	for index := range times {
		times[index] = pcommon.NewTimestampFromTime(p.history.getRecordTime(instance, p.batchIndex, index))
	}
	return times
}

func (p payload) fillResource(resource pcommon.Resource, instance Instance) {
	resource.Attributes().PutStr("service.name", instance.Service)
	resource.Attributes().PutStr("service.instance.id", instance.Host)
	resource.Attributes().PutStr("process.command_line", strings.Repeat("x", p.paddingBytes))
}

func (p payload) encodeOTLP(signal string) ([]byte, error) {
	switch signal {
	case "logs":
		return p.encodeLogs()
	case "traces":
		return p.encodeTraces()
	default:
		return p.encodeMetrics()
	}
}

func (p payload) encodeLogs() ([]byte, error) {
	logs := plog.NewLogs()
	for _, instance := range p.instances {
		group := logs.ResourceLogs().AppendEmpty()
		p.fillResource(group.Resource(), instance)
		records := group.ScopeLogs().AppendEmpty().LogRecords()
		for _, recordTime := range p.listTimes(instance) {
			record := records.AppendEmpty()
			record.SetTimestamp(recordTime)
			record.Body().SetStr("payment settled")
		}
	}
	return new(plog.ProtoMarshaler).MarshalLogs(logs)
}

func (p payload) encodeTraces() ([]byte, error) {
	traces := ptrace.NewTraces()
	for _, instance := range p.instances {
		group := traces.ResourceSpans().AppendEmpty()
		p.fillResource(group.Resource(), instance)
		spans := group.ScopeSpans().AppendEmpty().Spans()
		for _, recordTime := range p.listTimes(instance) {
			span, hash := spans.AppendEmpty(), sha256.Sum256(fmt.Appendf(nil, "%s/%d", instance.Host, recordTime))
			span.SetTraceID(pcommon.TraceID(hash[:16]))
			span.SetSpanID(pcommon.SpanID(hash[16:24]))
			span.SetName("POST /pay")
			span.SetKind(ptrace.SpanKindServer)
			span.SetStartTimestamp(recordTime - pcommon.Timestamp(10*time.Millisecond))
			span.SetEndTimestamp(recordTime)
		}
	}
	return new(ptrace.ProtoMarshaler).MarshalTraces(traces)
}

func (p payload) encodeMetrics() ([]byte, error) {
	metrics := pmetric.NewMetrics()
	for _, instance := range p.instances {
		group := metrics.ResourceMetrics().AppendEmpty()
		p.fillResource(group.Resource(), instance)
		metric := group.ScopeMetrics().AppendEmpty().Metrics().AppendEmpty()
		metric.SetName(metricName)
		points := metric.SetEmptyGauge().DataPoints()
		for _, recordTime := range p.listTimes(instance) {
			point := points.AppendEmpty()
			point.SetTimestamp(recordTime)
			point.SetIntValue(1)
		}
	}
	return new(pmetric.ProtoMarshaler).MarshalMetrics(metrics)
}

func (p payload) encodeRemoteWrite() ([]byte, error) {
	var write prompb.WriteRequest
	for _, instance := range p.instances {
		series := prompb.TimeSeries{Labels: []prompb.Label{
			{Name: "__name__", Value: metricName},
			{Name: "instance", Value: instance.Host},
			{Name: "job", Value: instance.Service},
		}}
		for _, recordTime := range p.listTimes(instance) {
			series.Samples = append(series.Samples, prompb.Sample{Value: 1, Timestamp: recordTime.AsTime().UnixMilli()})
		}
		write.Timeseries = append(write.Timeseries, series)
	}
	data, err := write.Marshal()
	return snappy.Encode(nil, data), err
}
