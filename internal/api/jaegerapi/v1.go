package jaegerapi

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/api/queryapi"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/semconv"
)

type responseV1 struct {
	Data   any       `json:"data"`
	Total  int       `json:"total"`
	Limit  int       `json:"limit"`
	Offset int       `json:"offset"`
	Errors []errorV1 `json:"errors"`
	// Warnings is not in Jaeger's envelope.
	Warnings []string `json:"warnings,omitempty"`
}

type errorV1 struct {
	Code    int    `json:"code"`
	Message string `json:"msg"`
}

type traceV1 struct {
	TraceID   string               `json:"traceID"`
	Spans     []spanV1             `json:"spans"`
	Processes map[string]processV1 `json:"processes"`
	Warnings  []string             `json:"warnings"`
}

type processV1 struct {
	ServiceName string  `json:"serviceName"`
	Tags        []tagV1 `json:"tags"`
}

type spanV1 struct {
	TraceID        string        `json:"traceID"`
	SpanID         string        `json:"spanID"`
	Flags          uint32        `json:"flags,omitempty"`
	OperationName  string        `json:"operationName"`
	References     []referenceV1 `json:"references"`
	StartMicros    int64         `json:"startTime"`
	DurationMicros int64         `json:"duration"`
	Tags           []tagV1       `json:"tags"`
	Logs           []logV1       `json:"logs"`
	ProcessID      string        `json:"processID"`
	Warnings       []string      `json:"warnings"`
}

type referenceV1 struct {
	Type    string `json:"refType"`
	TraceID string `json:"traceID"`
	SpanID  string `json:"spanID"`
}

type tagV1 struct {
	Key   string `json:"key"`
	Type  string `json:"type"`
	Value any    `json:"value"`
}

type logV1 struct {
	TimeMicros int64   `json:"timestamp"`
	Fields     []tagV1 `json:"fields"`
}

var searchParametersV1 = searchParameters{
	service: []string{"service"}, operation: []string{"operation"}, start: []string{"start"}, end: []string{"end"},
	minDuration: []string{"minDuration"}, maxDuration: []string{"maxDuration"}, limit: []string{"limit"},
	tags: []string{"tags"},
}

func writeErrorV1(writer http.ResponseWriter, _ *http.Request, err error) {
	writeError(writer, err, responseV1{Errors: []errorV1{{api.GetHTTPStatus(err), err.Error()}}})
}

func (h *handler) serveOperationNames(read *queryapi.Read) (any, error) {
	operations, err := h.listOperations(read, read.PathValue("service"), "")
	names := make([]string, len(operations))
	for index := range operations {
		names[index] = operations[index].Name
	}
	return slices.Compact(names), err
}

func (h *handler) serveTraceV1(read *queryapi.Read) ([]byte, error) {
	traces, err := h.findTraces(read, read.PathValue("id"))
	return encodeTracesV1(read.Context(), traces, err)
}

func (h *handler) serveSearchV1(read *queryapi.Read) ([]byte, error) {
	if ids := read.Form["traceID"]; len(ids) > 0 {
		traces, err := h.findTraces(read, ids...)
		return encodeTracesV1(read.Context(), traces, err)
	}
	traces, err := h.searchTraces(read, &searchParametersV1)
	return encodeTracesV1(read.Context(), traces, err)
}

// encodeTracesV1 returns the responseV1 of traces.
func encodeTracesV1(ctx context.Context, traces []*trace, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	encodedTraces, err := encodeEach(ctx, traces, func(source *trace) ([]byte, error) {
		jaegerTrace, err := convertTrace(source)
		if err != nil {
			return nil, err
		}
		return json.Marshal(jaegerTrace)
	})
	if err != nil {
		return nil, err
	}
	envelope, err := json.Marshal(responseV1{Data: []traceV1{}})
	prefix, suffix, _ := bytes.Cut(envelope, []byte("[]"))
	return joinResults(slices.Concat(prefix, []byte("[")), encodedTraces, slices.Concat([]byte("]"), suffix)), err
}

func convertTrace(source *trace) (traceV1, error) {
	spanData, err := source.decodeSpans()
	result := traceV1{TraceID: source.id, Processes: map[string]processV1{}, Warnings: source.listWarnings()}
	for index, resource := range spanData.ResourceSpans().All() {
		processID := "p" + strconv.Itoa(index+1)
		result.Processes[processID] = convertProcess(resource.Resource().Attributes())
		scope := resource.ScopeSpans().At(0)
		for _, span := range scope.Spans().All() {
			result.Spans = append(result.Spans, convertSpan(span, scope.Scope(), processID))
		}
	}
	slices.SortStableFunc(result.Spans, func(a, b spanV1) int { return cmp.Compare(a.StartMicros, b.StartMicros) })
	separateSharedIDs(result.Spans)
	if len(result.Spans) > 0 {
		result.Spans[0].Warnings = result.Warnings // User interfaces show only the warnings of spans.
	}
	return result, err
}

// convertProcess removes service.name from the attributes of a resource.
func convertProcess(attributes pcommon.Map) processV1 {
	var resource semconv.Resource
	for key, value := range attributes.All() {
		if field := resource.FindField([]byte(key)); field != nil && len(*field) == 0 {
			*field = []byte(value.AsString())
		}
	}
	attributes.Remove(semconv.ServiceName)
	return processV1{string(resource.GetIdentity().Service), appendTags([]tagV1{}, attributes)}
}

// separateSharedIDs gives a new ID to each server span that has the ID of a client span, as in Zipkin's model. The
// server span becomes the client span's child, and the parent of the children of the shared ID.
func separateSharedIDs(spans []spanV1) {
	hasKind := func(span *spanV1, kind int) bool {
		return slices.Contains(span.Tags, tagV1{tagKind, "string", semconv.SpanKindNames[kind]})
	}
	isClientID, serverIDs := map[string]bool{}, map[string]string{}
	for index := range spans {
		if hasKind(&spans[index], semconv.KindClient) {
			isClientID[spans[index].SpanID] = true
		}
	}
	sharedIDs := map[int]string{} // By the index of the server span.
	for index := range spans {
		if span := &spans[index]; isClientID[span.SpanID] && hasKind(span, semconv.KindServer) {
			sharedIDs[index] = span.SpanID
			span.SpanID = fmt.Sprintf("%016x", xxh3.HashStringSeed(span.SpanID, uint64(index)))
			serverIDs[sharedIDs[index]] = span.SpanID
		}
	}
	for index := range spans {
		span := &spans[index]
		hasParent := len(span.References) > 0 && span.References[0].Type == childOf
		if sharedID, isServer := sharedIDs[index]; isServer && hasParent {
			span.References[0].SpanID = sharedID
		} else if isServer {
			span.References = slices.Insert(span.References, 0, referenceV1{childOf, span.TraceID, sharedID})
		} else if hasParent {
			span.References[0].SpanID = cmp.Or(serverIDs[span.References[0].SpanID], span.References[0].SpanID)
		}
	}
}

const childOf = "CHILD_OF"

// convertSpan follows OpenTelemetry's mapping to Jaeger.
func convertSpan(span ptrace.Span, scope pcommon.InstrumentationScope, processID string) spanV1 {
	const nanosPerMicro, sampledFlag = 1000, 1
	result := spanV1{
		TraceID: span.TraceID().String(), SpanID: span.SpanID().String(), Flags: span.Flags() & sampledFlag,
		OperationName:  span.Name(),
		StartMicros:    int64(span.StartTimestamp()) / nanosPerMicro,
		DurationMicros: max(0, int64(span.EndTimestamp()-span.StartTimestamp())) / nanosPerMicro,
		References:     []referenceV1{}, Tags: appendTags([]tagV1{}, span.Attributes()),
		Logs: []logV1{}, ProcessID: processID,
	}
	for _, field := range [][2]string{
		{tagKind, formatKind(span.Kind())}, {tagStatusCode, formatStatusCode(span.Status().Code())},
		{tagStatusMessage, span.Status().Message()},
		{tagScopeName, scope.Name()}, {tagScopeVersion, scope.Version()}, {"w3c.tracestate", span.TraceState().AsRaw()},
	} {
		if field[1] != "" {
			result.Tags = append(result.Tags, tagV1{field[0], "string", field[1]})
		}
	}
	if span.Status().Code() == ptrace.StatusCodeError {
		result.Tags = append(result.Tags, tagV1{tagError, "bool", true})
	}
	if !span.ParentSpanID().IsEmpty() {
		result.References = append(result.References,
			referenceV1{childOf, result.TraceID, span.ParentSpanID().String()})
	}
	for _, link := range span.Links().All() {
		if !link.SpanID().IsEmpty() && link.SpanID() == span.ParentSpanID() && link.TraceID() == span.TraceID() {
			continue // As in Jaeger, the parent has one reference.
		}
		result.References = append(result.References,
			referenceV1{"FOLLOWS_FROM", link.TraceID().String(), link.SpanID().String()})
	}
	for _, event := range span.Events().All() {
		fields := appendTags([]tagV1{{"event", "string", event.Name()}}, event.Attributes())
		result.Logs = append(result.Logs, logV1{int64(event.Timestamp()) / nanosPerMicro, fields})
	}
	return result
}

// appendTags uses text for the numbers that JavaScript or JSON cannot represent.
func appendTags(tags []tagV1, attributes pcommon.Map) []tagV1 {
	for key, value := range attributes.All() {
		tag := tagV1{key, "string", value.AsString()}
		switch value.Type() {
		case pcommon.ValueTypeBool:
			tag.Type, tag.Value = "bool", value.Bool()
		case pcommon.ValueTypeBytes:
			tag.Type = "binary"
		case pcommon.ValueTypeInt:
			tag.Type = "int64"
			if value.Int() >= -kernel.MaxSafeInteger && value.Int() <= kernel.MaxSafeInteger {
				tag.Value = value.Int()
			}
		case pcommon.ValueTypeDouble:
			if math.Abs(value.Double()) <= math.MaxFloat64 {
				tag.Type, tag.Value = "float64", value.Double()
			}
		}
		tags = append(tags, tag)
	}
	return tags
}
