package jaegerapi

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/api/queryapi"
	"github.com/epochstore/epochstore/internal/model"
)

// warningsAttribute is the span attribute in which version 3 carries warnings.
const warningsAttribute = "@jaeger@warnings"

var searchParametersV3 = searchParameters{
	service:     []string{"query.service_name", "query.serviceName"},
	operation:   []string{"query.operation_name", "query.operationName"},
	start:       []string{"query.start_time_min", "query.startTimeMin"},
	end:         []string{"query.start_time_max", "query.startTimeMax"},
	minDuration: []string{"query.duration_min", "query.durationMin"},
	maxDuration: []string{"query.duration_max", "query.durationMax"},
	limit:       []string{"query.search_depth", "query.searchDepth", "query.num_traces", "query.numTraces"},
	tags:        []string{"query.attributes"},
}

func writeErrorV3(writer http.ResponseWriter, _ *http.Request, err error) {
	writeError(writer, err, map[string]any{
		"error": map[string]any{"httpCode": api.GetHTTPStatus(err), "message": err.Error()},
	})
}

func (h *handler) serveServicesV3(read *queryapi.Read) ([]byte, error) {
	services, err := h.listServices(read)
	if err != nil {
		return nil, err
	}
	return json.Marshal(map[string]any{"services": services})
}

func (h *handler) serveOperationsV3(read *queryapi.Read) ([]byte, error) {
	operations, err := h.serveOperations(read)
	if err != nil {
		return nil, err
	}
	return json.Marshal(map[string]any{"operations": operations})
}

func (h *handler) serveTraceV3(read *queryapi.Read) ([]byte, error) {
	traces, err := h.findTraces(read, read.PathValue("id"))
	return encodeTraces(read.Context(), traces, err)
}

func (h *handler) serveSearchV3(read *queryapi.Read) ([]byte, error) {
	traces, err := h.searchTraces(read, &searchParametersV3)
	if err == nil && len(traces) == 0 {
		err = model.Errorf(model.CodeNotFound, "No traces found") // Clients recognize this text.
	}
	return encodeTraces(read.Context(), traces, err)
}

// encodeTraces returns the traces as OTLP JSON.
func encodeTraces(ctx context.Context, traces []*trace, err error) ([]byte, error) {
	const prefix, suffix = `{"resourceSpans":[`, `]}`
	if err != nil {
		return nil, err
	}
	resources, err := encodeEach(ctx, traces, func(current *trace) ([]byte, error) {
		spanData, err := current.decodeSpans()
		if err != nil {
			return nil, err
		}
		if warnings := current.listWarnings(); len(warnings) > 0 {
			values := spanData.ResourceSpans().At(0).ScopeSpans().At(0).Spans().At(0).Attributes().PutEmptySlice(warningsAttribute)
			for _, warning := range warnings {
				values.AppendEmpty().SetStr(warning)
			}
		}
		data, err := new(ptrace.JSONMarshaler).MarshalTraces(spanData)
		data = bytes.TrimSuffix(bytes.TrimPrefix(data, []byte(prefix)), []byte(suffix))
		return bytes.ToValidUTF8(data, []byte("\uFFFD")), err
	})
	if err != nil {
		return nil, err
	}
	return joinResults([]byte(`{"result":`+prefix), resources, []byte(suffix+"}")), nil
}
