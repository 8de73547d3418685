// Package jaegerapi serves Jaeger's HTTP query APIs, versions 1 and 3, under /jaeger/api/.
package jaegerapi

import (
	"encoding/json"
	"math"
	"net/http"
	"time"

	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/api/queryapi"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/query/kernel"
)

// The listings of services and operations have no time parameters in Jaeger's API.
const (
	listingLookback = 14 * 24 * time.Hour
	// recentLookback suffices for the operations of a service that is still running.
	recentLookback = 24 * time.Hour
)

type handler struct{ engine *query.Engine }

// Register adds the Jaeger routes to router, and lets engine execute the trace searches of any node.
func Register(router *api.Router, engine *query.Engine) {
	engine.RegisterSelector(selectorName, compileTagSelector)
	engine.RegisterSelector(spanSelectorName, func([]byte) (query.Selector, error) {
		return query.Selector{Reduce: encodeSpans}, nil
	})
	h := &handler{engine}
	for path, serve := range map[string]func(*queryapi.Read) (any, error){
		"services":                      func(read *queryapi.Read) (any, error) { return h.listServices(read) },
		"services/{service}/operations": h.serveOperationNames, "operations": func(read *queryapi.Read) (any, error) {
			return h.serveOperations(read)
		},
	} {
		router.Handle("GET /jaeger/api/"+path, api.ScopeRead, writeErrorV1,
			queryapi.NewReadHandler(router, func(read *queryapi.Read) ([]byte, error) {
				data, err := serve(read)
				if err != nil {
					return nil, err
				}
				return json.Marshal(responseV1{Data: data})
			}))
	}
	router.Handle("GET /jaeger/api/dependencies", api.ScopeRead, writeErrorV1,
		queryapi.NewReadHandler(router, h.serveDependencies))
	router.Handle("GET /jaeger/api/traces", api.ScopeRead, writeErrorV1,
		queryapi.NewReadHandler(router, h.serveSearchV1))
	router.Handle("GET /jaeger/api/traces/{id}",
		api.ScopeRead, writeErrorV1, queryapi.NewReadHandler(router, h.serveTraceV1))
	for path, serve := range map[string]func(*queryapi.Read) ([]byte, error){
		"services": h.serveServicesV3, "operations": h.serveOperationsV3, "traces": h.serveSearchV3,
		"traces/{id}": h.serveTraceV3,
	} {
		router.Handle("GET /jaeger/api/v3/"+path, api.ScopeRead, writeErrorV3, queryapi.NewReadHandler(router, serve))
	}
}

func writeError(writer http.ResponseWriter, err error, body any) {
	api.SetErrorHeaders(writer.Header(), err)
	// The body has only strings and integers, so its encoding cannot fail.
	_ = api.WriteJSON(writer, api.GetHTTPStatus(err), body)
}

// findName returns the first of the alternative names of a parameter that the request has, or else the first.
func findName(read *queryapi.Read, names ...string) string {
	for _, name := range names {
		if read.Form.Has(name) {
			return name
		}
	}
	return names[0]
}

func parseListingTimes(read *queryapi.Read, lookback time.Duration) model.TimeRange {
	return model.TimeRange{
		Start: read.ParseTime("start", read.NowNanos-int64(lookback)), End: read.ParseTime("end", math.MaxInt64),
	}
}

func (h *handler) listServices(read *queryapi.Read) ([]string, error) {
	times := parseListingTimes(read, listingLookback)
	if read.Err != nil {
		return nil, read.Err
	}
	services, err := h.engine.ListServices(read.Context(), read.Snapshot, times, model.Traces)
	return append([]string{}, services...), err
}

type operation struct {
	Name     string `json:"name"`
	SpanKind string `json:"spanKind"`
}

// listOperations returns operations sorted by name. An empty spanKind selects all.
func (h *handler) listOperations(read *queryapi.Read, service, spanKind string) ([]operation, error) {
	request := query.Request{
		Signal: model.Traces, Filter: []query.Filter{{Field: kernel.FieldService, Op: query.OpEqual, Value: service}},
		GroupBy: []string{block.ColumnName, block.ColumnKind}, Aggregates: []query.Aggregate{{Op: query.OpCount}},
		Limit: query.MaxLimit,
	}
	if spanKind != "" {
		request.Filter = append(request.Filter,
			query.Filter{Field: block.ColumnKind, Op: query.OpEqual, Value: spanKind})
	}
	operations := []operation{}
	for _, lookback := range []time.Duration{recentLookback, listingLookback} {
		times := parseListingTimes(read, lookback)
		if read.Err != nil || len(operations) > 0 {
			break
		}
		request.Start, request.End = model.Time(times.Start), model.Time(times.End)
		result, err := h.engine.Execute(read.Context(), read.Snapshot, request)
		if err != nil {
			return nil, err
		}
		for _, row := range result.Rows {
			name, _ := row.Group[0].(string)
			kind, _ := row.Group[1].(string)
			operations = append(operations, operation{name, kind})
		}
	}
	return operations, read.Err
}

func (h *handler) serveOperations(read *queryapi.Read) ([]operation, error) {
	return h.listOperations(read, read.GetRequired("service"), read.Form.Get(findName(read, "spanKind", "span_kind")))
}
