// Package investigateapi serves investigations and the services overview.
package investigateapi

import (
	"cmp"
	"encoding/json"
	"math"
	"net/http"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/api/queryapi"
	"github.com/epochstore/epochstore/internal/investigate"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/investigate/resultstore"
	"github.com/epochstore/epochstore/internal/investigate/steptimer"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/dispatch"
)

const defaultOverviewRange = time.Hour

type handlers struct {
	router  *api.Router
	service *investigate.Service
}

// Register adds the routes to router.
func Register(router *api.Router, service *investigate.Service) {
	h := handlers{router, service}
	handle := func(pattern string, handler api.Handler) {
		router.HandleInClass(pattern, api.ScopeRead, admission.Investigation, api.WriteError, handler)
	}
	handle("POST /api/v1/investigations", h.createInvestigation)
	handle("GET /api/v1/investigations", h.listInvestigations)
	handle("GET /api/v1/investigations/{id}", h.getInvestigation)
	handle("GET /api/v1/investigations/{id}/markdown", h.exportMarkdown)
	router.Handle("GET /api/v1/services", api.ScopeRead, api.WriteError, h.getOverview)
	router.Handle("GET /api/v1/services/names", api.ScopeRead, api.WriteError, h.listServiceNames)
}

func (h handlers) createInvestigation(writer http.ResponseWriter, request *http.Request) error {
	body, err := h.decodeRequest(request)
	if err != nil {
		return err
	}
	startTime, statistics := time.Now(), &dispatch.Statistics{}
	ctx, timer := steptimer.Start(dispatch.WithStatistics(request.Context(), statistics))
	content, err := h.service.Investigate(ctx, api.GetTenant(request), body)
	if err != nil {
		return err
	}
	// The body states a delay of the snapshot as a gap.
	writer.Header().Set(api.SnapshotHeader, gjson.GetBytes(content, "snapshot").Str)
	queryapi.SetStatisticsHeaders(writer.Header(), statistics, time.Since(startTime))
	writer.Header().Add("Server-Timing", timer.FormatServerTiming())
	api.WriteEncodedJSON(writer, http.StatusOK, content)
	return nil
}

func (h handlers) getInvestigation(writer http.ResponseWriter, request *http.Request) error {
	content, err := h.service.Results.Get(request.Context(), api.GetTenant(request), request.PathValue("id"))
	if err != nil {
		return err
	}
	api.WriteEncodedJSON(writer, http.StatusOK, content)
	return nil
}

func (h handlers) exportMarkdown(writer http.ResponseWriter, request *http.Request) error {
	content, err := h.service.Results.Get(request.Context(), api.GetTenant(request), request.PathValue("id"))
	if err != nil {
		return err
	}
	var result report.Result
	if err := json.Unmarshal(content, &result); err != nil {
		return model.Errorf(model.CodeCorrupt, "decode investigation id=%q: %v", request.PathValue("id"), err)
	}
	writer.Header().Set("Content-Type", "text/markdown; charset=utf-8")
	_, _ = writer.Write(report.FormatMarkdown(&result)) // A failure means that the client is gone.
	return nil
}

func (h handlers) listInvestigations(writer http.ResponseWriter, request *http.Request) error {
	before, err := parseTimeParameter(request, "before", model.Time(h.router.GetTime().UnixNano()), math.MaxInt64)
	if err != nil {
		return err
	}
	limit, err := ParseIntegerParameter(request, "limit", resultstore.DefaultListLimit)
	if err != nil {
		return err
	}
	search := request.URL.Query().Get("search")
	entries, err := h.service.Results.List(request.Context(), api.GetTenant(request), search, before, limit)
	if err != nil {
		return err
	}
	return api.WriteJSON(writer, http.StatusOK, map[string]any{"investigations": entries})
}

// ParseRangeParameters returns the query parameters start and end, which default to the hour before now.
func ParseRangeParameters(request *http.Request, now model.Time) (model.TimeRange, error) {
	end, endErr := parseTimeParameter(request, "end", now, now)
	start, startErr := parseTimeParameter(request, "start", now, end-model.Time(defaultOverviewRange))
	return model.TimeRange{Start: int64(start), End: int64(end)}, cmp.Or(endErr, startErr)
}

func (h handlers) listServiceNames(writer http.ResponseWriter, request *http.Request) error {
	snapshot, err := h.router.ResolveSnapshot(request, "")
	if err != nil {
		return err
	}
	api.SetSnapshotHeaders(writer.Header(), snapshot)
	times, err := ParseRangeParameters(request, model.Time(snapshot.Epoch.SealedAt))
	if err != nil {
		return err
	}
	names, err := h.service.ListServiceNames(request.Context(), snapshot, times)
	if err != nil {
		return err
	}
	return api.WriteJSON(writer, http.StatusOK, map[string]any{"names": append([]string{}, names...)})
}

func (h handlers) getOverview(writer http.ResponseWriter, request *http.Request) error {
	snapshot, err := h.router.ResolveSnapshot(request, "")
	if err != nil {
		return err
	}
	api.SetSnapshotHeaders(writer.Header(), snapshot)
	times, err := ParseRangeParameters(request, model.Time(snapshot.Epoch.SealedAt))
	if err != nil {
		return err
	}
	var step time.Duration
	if text := request.URL.Query().Get("step"); text != "" {
		step, err = model.ParseDuration(text)
		if err != nil {
			return model.Errorf(model.CodeInvalidArgument, "step=%q is not a duration such as 30s", text)
		}
	}
	offset, offsetErr := ParseIntegerParameter(request, "offset", 0)
	limit, limitErr := ParseIntegerParameter(request, "limit", 0)
	if err := cmp.Or(offsetErr, limitErr); err != nil {
		return err
	}
	overview, err := h.service.GetOverview(request.Context(), snapshot, investigate.OverviewRequest{
		Services: request.URL.Query()["service"], Search: strings.TrimSpace(request.URL.Query().Get("search")),
		Times: times, StepNanos: int64(step), Offset: offset, Limit: limit,
	})
	if err != nil {
		return err
	}
	return api.WriteJSON(writer, http.StatusOK, overview)
}
