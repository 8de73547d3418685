package simulation

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/epochstore/epochstore/bench/accuracy/score"
	"github.com/epochstore/epochstore/bench/accuracy/store"
	"github.com/epochstore/epochstore/internal/model"
)

// Telemetry is the instrumentation of a fleet.
type Telemetry struct {
	SamplingRatio      float64 // Of head sampling. Zero disables traces.
	SamplingFactor     Curve   // Optional.
	HasSamplingWeights bool
	HasClientSpans     bool // A call to a peer without traces always has one.
	HasPoolSpans       bool
	PeerKey            string
	HasDimensions      bool // On every server span, instead of only at the entry.

	HasRequestLogs bool // Scheduled logs are always sent.
	HasLogContext  bool // The logs of a request have its trace ID.

	Metrics          *MetricNames // Nil disables metrics.
	ExportInterval   float64
	HasClientMetrics bool

	// BatchInterval, if positive, is the time between the batches of an instance in the last batchedDuration.
	BatchInterval float64
}

const recordsPerBatch, batchedDuration = 4000, 2 * Minute

// recordBuffers holds the unsent records of an instance.
type recordBuffers struct {
	traces      ptrace.Traces
	logs        plog.Logs
	metrics     pmetric.Metrics
	spans       ptrace.SpanSlice
	logRecords  plog.LogRecordSlice
	metricSlice pmetric.MetricSlice
	byName      map[string]pmetric.Metric
	recordCount int
}

func (s *Service) isTraced() bool { return s.Role <= RoleConsumer && !s.IsUntraced }

func (s *simulator) getTimestamp(at float64) pcommon.Timestamp {
	return pcommon.Timestamp(s.startNanos + int64(at*1e9))
}

// putAttributes adds the alternating keys and values of pairs, except empty values.
func putAttributes(attributes pcommon.Map, pairs ...string) {
	attributes.EnsureCapacity(attributes.Len() + len(pairs)/2)
	for index := 0; index < len(pairs); index += 2 {
		if pairs[index+1] != "" {
			attributes.PutStr(pairs[index], pairs[index+1])
		}
	}
}

// reserveRecord returns the buffers for the next record of instance.
func (s *simulator) reserveRecord(instance *Instance) *recordBuffers {
	if instance.buffers != nil && instance.buffers.recordCount >= recordsPerBatch {
		s.flushRecords(instance)
	}
	if instance.buffers == nil {
		b := &recordBuffers{
			traces: ptrace.NewTraces(), logs: plog.NewLogs(), metrics: pmetric.NewMetrics(),
			byName: map[string]pmetric.Metric{},
		}
		spans, logs := b.traces.ResourceSpans().AppendEmpty(), b.logs.ResourceLogs().AppendEmpty()
		metrics := b.metrics.ResourceMetrics().AppendEmpty()
		for _, resource := range []pcommon.Resource{spans.Resource(), logs.Resource(), metrics.Resource()} {
			putAttributes(resource.Attributes(), s.listResource(instance)...)
		}
		b.spans, b.logRecords = spans.ScopeSpans().AppendEmpty().Spans(), logs.ScopeLogs().AppendEmpty().LogRecords()
		b.metricSlice, instance.buffers = metrics.ScopeMetrics().AppendEmpty().Metrics(), b
	}
	instance.buffers.recordCount++
	return instance.buffers
}

// listResource returns the alternating keys and values of the resource attributes of instance.
func (f *Fleet) listResource(instance *Instance) []string {
	names := []string{"service.name", instance.Service.Name, "host.name", instance.GetName()}
	switch {
	case instance.Resource != nil:
		return instance.Resource
	case instance.Service.Role > RoleConsumer:
		return names
	case f.ListPodResource != nil:
		return f.ListPodResource(instance)
	default:
		return append(names, "service.version", instance.Version,
			"k8s.node.name", instance.Node.Name, "cloud.availability_zone", instance.Node.Zone)
	}
}

func (s *simulator) flushRecords(instance *Instance) {
	b := instance.buffers
	if instance.buffers = nil; b == nil || instance.isLagging {
		return
	}
	appendBatch := func(signal model.Signal, recordCount int, marshal func() ([]byte, error)) {
		if recordCount > 0 {
			payload, err := marshal()
			s.err = cmp.Or(s.err, err)
			batch := store.Batch{Stream: store.Stream{Service: instance.Service.Name, Signal: signal}, Payload: payload}
			if s.Telemetry.BatchInterval > 0 {
				batch.ArrivalTime = s.getTimestamp(s.now).AsTime()
			}
			s.output.Batches = append(s.output.Batches, batch)
		}
	}
	appendBatch(model.Traces, b.spans.Len(),
		func() ([]byte, error) { return new(ptrace.ProtoMarshaler).MarshalTraces(b.traces) })
	appendBatch(model.Logs, b.logRecords.Len(),
		func() ([]byte, error) { return new(plog.ProtoMarshaler).MarshalLogs(b.logs) })
	appendBatch(model.Metrics, b.metricSlice.Len(),
		func() ([]byte, error) { return new(pmetric.ProtoMarshaler).MarshalMetrics(b.metrics) })
}

func encodeSpanID(id uint64) (encodedID pcommon.SpanID) {
	binary.BigEndian.PutUint64(encodedID[:], id)
	return encodedID
}

// emitSpan adds a span that ends now. It has an error status if failure is set.
func (s *simulator) emitSpan(
	instance *Instance, context, parent spanContext, kind ptrace.SpanKind, name string, start float64, failure string,
) pcommon.Map {
	span := s.reserveRecord(instance).spans.AppendEmpty()
	span.SetTraceID(context.traceID)
	span.SetSpanID(encodeSpanID(context.spanID))
	span.SetParentSpanID(encodeSpanID(parent.spanID))
	span.TraceState().FromRaw(context.traceState)
	span.SetKind(kind)
	span.SetName(name)
	span.SetStartTimestamp(s.getTimestamp(start))
	span.SetEndTimestamp(s.getTimestamp(s.now))
	if failure != "" {
		span.Status().SetCode(ptrace.StatusCodeError)
		span.Status().SetMessage(failure)
	}
	return span.Attributes()
}

// startTrace returns the context of a new trace of request.
func (s *simulator) startTrace(request *Request) (context spanContext) {
	binary.BigEndian.PutUint64(context.traceID[:], s.random.Uint64())
	binary.BigEndian.PutUint64(context.traceID[8:], s.random.Uint64())
	if request.isSampled && s.Telemetry.HasSamplingWeights {
		context.traceState = fmt.Sprintf("ot=th:%04x", int((1-request.samplingRatio)*(1<<16)))
	}
	return context
}

// emitLog adds a log record, which belongs to v unless that is nil.
func (s *simulator) emitLog(instance *Instance, v *Visit, severity plog.SeverityNumber, body string, attributes ...string) {
	record := s.reserveRecord(instance).logRecords.AppendEmpty()
	record.SetTimestamp(s.getTimestamp(s.now))
	record.SetSeverityNumber(severity)
	record.Body().SetStr(body)
	putAttributes(record.Attributes(), attributes...)
	if v != nil && s.Telemetry.HasLogContext && s.Telemetry.SamplingRatio > 0 && instance.Service.isTraced() {
		record.SetTraceID(v.span.traceID)
		record.SetSpanID(encodeSpanID(v.span.spanID))
	}
}

func (s *simulator) recordVisit(v *Visit) {
	service := v.Instance.Service
	if service.Role > RoleConsumer {
		return
	}
	s.measureVisit(v)
	s.output.Truth.Requests[service.Name] = append(s.output.Truth.Requests[service.Name], score.Request{
		End: int64(s.getTimestamp(s.now)), IsFailed: v.Status >= http.StatusInternalServerError, HasSpan: v.span != v.parent,
	})
	if s.Telemetry.HasRequestLogs && v.Operation != HealthCheck {
		s.logVisit(v)
	}
	if v.span == v.parent {
		return
	}
	failure := ""
	if v.Status >= http.StatusInternalServerError {
		failure = cmp.Or(v.Message, http.StatusText(v.Status))
	}
	if service.Role == RoleConsumer {
		putAttributes(s.emitSpan(v.Instance, v.span, v.parent, ptrace.SpanKindConsumer, "process events", v.Time, failure),
			"messaging.system", "kafka", "messaging.operation.type", "process",
			"messaging.destination.name", service.Name+".events")
		return
	}
	attributes := s.emitSpan(v.Instance, v.span, v.parent, ptrace.SpanKindServer, v.Operation.Name, v.Time, failure)
	attributes.EnsureCapacity(2 + len(v.Request.Values))
	attributes.PutStr("http.route", v.Operation.GetRoute())
	attributes.PutInt("http.response.status_code", int64(v.Status))
	if s.Telemetry.HasDimensions || v.Caller == nil {
		for index, value := range v.Request.Values {
			if !s.Dimensions[index].IsUnrecorded {
				attributes.PutStr(s.Dimensions[index].Key, value)
			}
		}
	}
	if v.SizeKey != "" {
		attributes.PutInt(v.SizeKey, v.Size)
	}
	putAttributes(attributes, v.Attributes...)
}

// GetRoute returns the name without its method.
func (o *Operation) GetRoute() string { return o.Name[strings.IndexByte(o.Name, ' ')+1:] }

func (s *simulator) logVisit(v *Visit) {
	for _, log := range v.Logs {
		s.emitLog(v.Instance, v, log.Severity, log.Body+" id="+strconv.Itoa(s.random.IntN(1e6)), log.Attributes...)
	}
	if v.Message != "" {
		severity := plog.SeverityNumberWarn
		if v.Status >= http.StatusInternalServerError {
			severity = plog.SeverityNumberError
		}
		s.emitLog(v.Instance, v, severity, fmt.Sprintf("%s (after %.0f ms)", v.Message, 1000*(s.now-v.Time)))
	}
}

func (s *simulator) recordPublication(v *Visit, call *Call, span spanContext) {
	if span != v.span {
		putAttributes(s.emitSpan(v.Instance, span, v.span, ptrace.SpanKindProducer, "send events",
			max(v.Time, s.now-networkDelay), ""),
			"messaging.system", "kafka", "messaging.operation.type", "send",
			"messaging.destination.name", call.Callee.Name+".events")
	}
}

func (s *simulator) recordPoolWait(a *runningAttempt, failure string) {
	a.Caller.Instance.poolWaitCount--
	if v := a.Caller; v.span != v.parent && s.Telemetry.HasPoolSpans {
		s.emitSpan(v.Instance, s.startSpan(v.span, true), v.span, ptrace.SpanKindInternal, "pool.acquire", a.Time, failure)
	}
}

func (s *simulator) recordAttempt(a *runningAttempt, status int, failure string) {
	s.measureAttempt(a, cmp.Or(status, http.StatusGatewayTimeout))
	if a.span == a.Caller.span {
		return
	}
	if status >= http.StatusInternalServerError {
		failure = http.StatusText(status)
	}
	attributes := s.emitSpan(a.Caller.Instance, a.span, a.Caller.span, ptrace.SpanKindClient, a.Operation.Name, a.Time, failure)
	switch a.Callee.Role {
	case RoleDatabase:
		putAttributes(attributes, "db.system", cmp.Or(a.Callee.System, "postgresql"), "server.address", a.Callee.GetAddress())
	case RoleCache:
		putAttributes(attributes, "db.system", "redis", "server.address", a.Callee.GetAddress())
	default:
		attributes.EnsureCapacity(2)
		putAttributes(attributes, s.Telemetry.PeerKey, a.Callee.GetAddress())
		if status != 0 {
			attributes.PutInt("http.response.status_code", int64(status))
		}
	}
}
